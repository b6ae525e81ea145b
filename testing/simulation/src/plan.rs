//! What one seed's cluster and load are like.
//!
//! Nearly everything varies, and budgets are tiny, so that a few megabytes of log meet every limit.

use tidewell_types::{Lsn, PageNo, Retention, TenantName, TenantSettings};

use crate::dice::{chance, index, number, one_of, scale};
use crate::network::Quality;
use crate::overload::Limits;
use crate::store::Weather;
use crate::world::Host;

pub const DEFAULT_INDEX_DELETION_DELAY: u64 = 120_000;
const POSITIONS_A_PAGE: u64 = 100;
/// More tenants than any other plan has.
const HERD: u64 = 8;

/// Whether its servers at times have no room for any index, and its tenants are deleted by force.
pub fn is_cramped_seed(seed: u64) -> bool {
    seed % 200 == 197
}

/// Whether it is sure to have a [churning](Build::Churning) tenant.
pub fn is_churning_seed(seed: u64) -> bool {
    seed % 200 == 196
}

/// Whether its tenants are branched from each other and restored.
pub fn is_branching_seed(seed: u64) -> bool {
    (176..196).contains(&(seed % 200))
}

/// Whether its machines are in three zones, which fail as a whole.
pub fn is_zoned_seed(seed: u64) -> bool {
    (166..176).contains(&(seed % 200))
}

/// Whether its owners are often [stranded](Plan::strands_owners).
pub fn is_stranding_seed(seed: u64) -> bool {
    (162..166).contains(&(seed % 200))
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub servers: u8,
    /// Servers and controllers are dealt to this many zones in turn. With 0 they have none.
    pub zones: u8,
    pub controllers: u8,
    pub clients: u8,
    pub tenants: Vec<TenantPlan>,
    /// How long faults and load go on.
    pub duration: u64,
    /// The longest that a timer may be late.
    pub stride: u64,
    pub network: Quality,
    pub climate: Weather,
    /// Whether servers answer without a lease, so that fencing and the clients' rules are put to work.
    pub ignores_leases: bool,
    /// Whether most faults leave an owner alone with some of its clients until it has been replaced.
    pub strands_owners: bool,
    /// How long a superseded index is kept. It is mostly so short that indexes are deleted during
    /// the faults.
    pub index_deletion_delay: u64,
    /// How long a deleted tenant can be undeleted.
    pub grace_seconds: u64,
    /// The server's budgets in an overload run. Otherwise each start of a server draws its own.
    pub limits: Option<Limits>,
}

#[derive(Clone, Debug)]
pub struct TenantPlan {
    pub name: TenantName,
    pub pages: Vec<PageNo>,
    /// Those of its first incarnation. Each later one has a retention of its own.
    pub settings: TenantSettings,
    pub build: Build,
    pub dating: Dating,
    /// Two writers that never resend, in place of the library's. Their log forks.
    pub has_rivals: bool,
    /// Whether its rivals are five writers that take turns by the write lock.
    pub has_write_lock: bool,
    /// Whether its log has drops, and a replica asks which pages have changed.
    pub has_drops: bool,
    /// Whether its compute continues a log without saving it first, and so can write to an owner that
    /// has lost the store.
    pub continues_unsaved_log: bool,
    /// Whether it is deleted and created again and again.
    pub is_mortal: bool,
    pub is_deleted_by_force: bool,
    /// The names that it may be branched from. If there are any, it is also restored now and then.
    pub relatives: Vec<TenantName>,
    /// The longest pause of its writers and readers.
    pub pace: u64,
}

/// Who gives a tenant's entries their times.
#[derive(Clone, Copy, Debug)]
pub enum Dating {
    Server,
    Writer,
    /// A writer whose clock is now and then wrong by seconds.
    ErraticWriter,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Build {
    Small,
    /// So many tiny layers that its index needs chunks.
    Fragmented,
    /// Layers of this many pages, which are downloaded for a crowd or even have several extents.
    Bulky(usize),
    /// It keeps beginning new pages, and a reader follows, so that they are kept.
    Growing,
    /// It is rewritten again and again, on disks that hold a few copies. So evicted files are reused.
    Churning,
    /// Its entries have thousands of tiny changes. So appends are inserted in batches, and some
    /// chains are too long to be cut or read in one step.
    Hostile,
}

/// Lower seeds have no drops, so that those which tests name keep their workloads.
pub fn is_dropping_seed(seed: u64) -> bool {
    seed >= 100_000 && seed.is_multiple_of(3)
}

/// Lower seeds keep their workloads likewise.
pub fn is_locking_seed(seed: u64) -> bool {
    seed >= 10_000_000_000 && seed.is_multiple_of(7)
}

/// Whether all its changes of owner are planned. Lower seeds keep their workloads likewise.
pub fn is_orderly_seed(seed: u64) -> bool {
    seed >= 20_000_000_000 && seed % 200 < 20
}

impl Plan {
    pub fn draw() -> Plan {
        let mut tenants: Vec<_> =
            (0..scale(4)).map(|number| TenantPlan::draw(number, Build::Small)).collect();
        match number(0..200) {
            0..6 => tenants[0] = TenantPlan::draw(0, Build::Fragmented),
            6..16 => tenants[0] = TenantPlan::draw(0, Build::Bulky(index(100..300))),
            16 => tenants[0] = TenantPlan::draw(0, Build::Bulky(index(1100..2200))),
            17..37 => tenants[0] = TenantPlan::draw(0, Build::Growing),
            37..45 => tenants[0] = TenantPlan::draw(0, Build::Churning),
            45..53 => tenants = (0..HERD).map(|it| TenantPlan::draw(it, Build::Growing)).collect(),
            190..200 => tenants[0] = TenantPlan::draw(0, Build::Hostile),
            _ => {}
        }
        let often = |chances: &[f64]| one_of(&[&[0.0; 3], chances].concat());
        let is_small = matches!(tenants[0].build, Build::Small | Build::Growing);
        Plan {
            servers: one_of(&[1, 2, 2, 3, 3, 3, 4]),
            zones: 0,
            controllers: one_of(&[1, 1, 2, 2, 3]),
            clients: 2,
            tenants,
            duration: number(10_000..45_000),
            stride: one_of(&[10, 25, 50, 50]),
            network: Quality {
                longest_delay: one_of(&[1, 2, 8, 40]),
                loss: often(&[0.001, 0.01]),
                window_bytes: if is_small { one_of(&[5000, 64 << 10, 1 << 20]) } else { 4 << 20 },
            },
            climate: Weather {
                longest_delay: one_of(if is_small { &[2, 10, 50, 200] } else { &[2, 10] }),
                bytes_a_millisecond: one_of(if is_small {
                    &[0, 0, 1000, 20_000]
                } else {
                    &[0, 20_000]
                }),
                refusals: often(&[0.01, 0.05]),
                errors: often(&[0.02, 0.1]),
                stalls: often(&[0.003, 0.02]),
                longest_stall: 30_000,
                garbling: often(&[0.01, 0.05]),
                foreign_404s: often(&[0.01, 0.05]),
                short_pages: often(&[0.2, 0.6]),
                conflicts: often(&[0.05, 0.3]),
                duplicates: often(&[0.02, 0.2]),
                non_atomic_listings: often(&[0.5, 1.0, 1.0]),
                is_full: false,
            },
            ignores_leases: chance(0.3),
            strands_owners: false,
            index_deletion_delay: match chance(0.03) {
                true => DEFAULT_INDEX_DELETION_DELAY,
                false => one_of(&[4000, 4000, 8000]),
            },
            grace_seconds: one_of(&[2, 10, 7 * 24 * 3600]),
            limits: None,
        }
    }

    pub fn draw_churning() -> Plan {
        let mut plans = std::iter::repeat_with(Plan::draw);
        plans.find(|plan| plan.tenants[0].build == Build::Churning).expect("they never end")
    }

    /// Nothing here makes a server fail, though the store may be slow enough to outlast a hand-over's pause.
    pub fn draw_orderly() -> Plan {
        let plan = Plan::draw_branching();
        Plan {
            servers: number(2..5) as u8,
            network: Quality { loss: 0.0, ..plan.network },
            climate: Weather { longest_delay: one_of(&[10, 50, 200, 600]), ..Weather::default() },
            ignores_leases: false,
            ..plan
        }
    }

    pub fn draw_zoned() -> Plan {
        Plan { servers: number(3..7) as u8, zones: 3, controllers: 3, ..Plan::draw() }
    }

    /// Replaced owners go on answering from logs that have forked, so only the client's own checks
    /// keep it from wrong bytes.
    pub fn draw_stranding() -> Plan {
        let forking = |number| TenantPlan {
            settings: TenantSettings::default(),
            has_rivals: true,
            continues_unsaved_log: true,
            is_mortal: false,
            pace: one_of(&[300, 1000]),
            ..TenantPlan::draw(number, Build::Small)
        };
        Plan {
            servers: number(2..4) as u8,
            tenants: (0..number(2..5)).map(forking).collect(),
            ignores_leases: true,
            strands_owners: true,
            ..Plan::draw()
        }
    }

    pub fn draw_cramped() -> Plan {
        let doomed = |number| TenantPlan {
            is_mortal: true,
            is_deleted_by_force: true,
            ..TenantPlan::draw(number, Build::Small)
        };
        Plan { tenants: (0..number(1..5)).map(doomed).collect(), ..Plan::draw() }
    }

    /// Its tenants share their pages and their kind of clock, since each may inherit another's log.
    pub fn draw_branching() -> Plan {
        let first = TenantPlan::draw(0, if chance(0.1) { Build::Fragmented } else { Build::Small });
        let name = |ordinal| format!("t{ordinal}").parse().expect("it is a valid name");
        let names: Vec<TenantName> = (0..number(3..5)).map(name).collect();
        let relative = |name: &TenantName| TenantPlan {
            name: name.clone(),
            has_rivals: chance(0.5),
            is_mortal: chance(0.8),
            relatives: if *name == first.name && chance(0.7) { Vec::new() } else { names.clone() },
            pace: if first.build == Build::Small { first.pace.min(1000) } else { first.pace },
            ..first.clone()
        };
        let is_alike = |plan: &Plan| plan.tenants[0].build == first.build;
        let plan = std::iter::repeat_with(Plan::draw).find(is_alike).expect("they never end");
        Plan {
            tenants: names.iter().map(relative).collect(),
            duration: number(30_000..60_000),
            ..plan
        }
    }

    /// Whether it has many growing tenants, so that their compactions meet.
    pub fn is_herd(&self) -> bool {
        self.tenants.len() == HERD as usize
    }

    /// Whether the controllers are told which bucket is the cluster's.
    pub fn names_bucket(&self) -> bool {
        self.limits.is_some() || self.duration.is_multiple_of(2)
    }

    pub fn any_server(&self) -> Host {
        Host::Server(number(0..self.servers.into()) as u8)
    }

    /// The servers and controllers of one zone.
    pub fn any_zone(&self) -> Vec<Host> {
        let zone = number(0..self.zones.into()) as u8;
        let within = |count| (zone..count).step_by(self.zones.into());
        let servers = within(self.servers).map(Host::Server);
        servers.chain(within(self.controllers).map(Host::Controller)).collect()
    }

    pub fn any_controller(&self) -> Host {
        Host::Controller(number(0..self.controllers.into()) as u8)
    }

    pub fn any_client(&self) -> Host {
        Host::Client(number(0..self.clients.into()) as u8)
    }

    /// The machines that run Tidewell, and etcd.
    pub fn nodes(&self) -> Vec<Host> {
        let servers = (0..self.servers).map(Host::Server);
        servers.chain((0..self.controllers).map(Host::Controller)).chain([Host::Etcd]).collect()
    }
}

impl TenantPlan {
    /// The pages that a growing tenant has begun by `lsn`.
    pub fn begun_by(&self, lsn: Lsn) -> &[PageNo] {
        &self.pages[..self.pages.len().min(1 + (lsn.0 / POSITIONS_A_PAGE) as usize)]
    }

    fn draw(ordinal: u64, build: Build) -> TenantPlan {
        let (count, layer_bytes) = match build {
            Build::Small => {
                (scale(48), one_of(&[None, Some(1), Some(10_000), Some(40_000), Some(200_000)]))
            }
            Build::Fragmented => (number(100..200), Some(1)),
            Build::Bulky(pages) => (pages as u64, None),
            Build::Growing => (number(40..120), Some(one_of(&[1, 2000, 10_000]))),
            Build::Hostile => (scale(48), one_of(&[None, None, Some(40_000)])),
            Build::Churning => (number(135..150), None),
        };
        let gap = one_of(&[1, 1, 700, u64::MAX / count]);
        let first = one_of(&[0, u64::MAX - gap * (count - 1)]);
        let retention = draw_retention();
        TenantPlan {
            name: format!("t{ordinal}").parse().expect("it is a valid name"),
            pages: (0..count).map(|step| PageNo(first + step * gap)).collect(),
            settings: TenantSettings { layer_bytes, retention, ..Default::default() },
            build,
            dating: one_of(&[
                Dating::Server,
                Dating::Server,
                Dating::Writer,
                Dating::ErraticWriter,
            ]),
            has_rivals: chance(0.5),
            continues_unsaved_log: false,
            is_mortal: build == Build::Small && chance(0.2),
            is_deleted_by_force: false,
            has_write_lock: false,
            has_drops: false,
            relatives: Vec::new(),
            pace: match build {
                Build::Small => one_of(&[300, 1000, 1000, 4000]),
                Build::Growing => one_of(&[100, 300]),
                Build::Hostile => one_of(&[1000, 4000]),
                _ => 4000,
            },
        }
    }
}

pub fn draw_retention() -> Retention {
    match number(0..5) {
        0 => {
            // Half of these have a minimum period, which the same draw decides.
            let positions = scale(4000) - 1;
            Retention::Positions { positions, min_seconds: positions % 2 * (positions % 8) }
        }
        1 => Retention::Seconds(scale(16)),
        _ => Retention::default(),
    }
}
