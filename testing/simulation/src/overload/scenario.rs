//! What one overload run is like: its server's limits, its tenants and its disturbance.

use tidewell_types::{PageNo, Retention, TenantSettings};

use crate::dice::{number, one_of};
use crate::network::Quality;
use crate::plan::{Build, DEFAULT_INDEX_DELETION_DELAY, Dating, Plan, TenantPlan};
use crate::store::Weather;

/// One seed in this many is an overload run. The seed's number decides that, and not a random
/// draw, so that these runs change nothing about the other seeds.
const SEEDS_PER_RUN: u64 = 200;
const MODEST_TENANTS: usize = 3;
/// The modest tenants' pages together take 15 MB, and the cache has at most 9.6 MB.
const MODEST_PAGES: u64 = 600;
const BULK_PAGES: u64 = 64;

pub fn is_overload_seed(seed: u64) -> bool {
    seed % SEEDS_PER_RUN == SEEDS_PER_RUN - 1 || is_hang_seed(seed)
}

/// As many seeds again have a disk that hangs for their disturbance.
fn is_hang_seed(seed: u64) -> bool {
    seed % SEEDS_PER_RUN == SEEDS_PER_RUN - 2
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disturbance {
    /// The server's process is stopped, and its clock runs on.
    Pause,
    /// The disk takes [`Disturbance::SLOWDOWN`] times as long for everything.
    SlowDisk,
    /// The disk hangs, in [this way](crate::disk::Health::hung), and the load must go on meanwhile.
    HungDisk(u64),
    /// The store refuses every request. Only these runs have a bulk writer.
    StoreOutage,
    /// The clients send this many times as many reads.
    Surge(u64),
    /// The readers fall this many milliseconds behind the tip, and stay there.
    LateReaders(u64),
}

impl Disturbance {
    pub const SLOWDOWN: f64 = 10.0;

    pub fn label(self) -> &'static str {
        match self {
            Disturbance::Pause => "the server paused",
            Disturbance::SlowDisk => "the disk ten times slower",
            Disturbance::HungDisk(_) => "the disk hung",
            Disturbance::StoreOutage => "the store down beside a bulk writer",
            Disturbance::Surge(_) => "a surge of reads",
            Disturbance::LateReaders(_) => "readers fell behind for good",
        }
    }
}

/// The server's budgets. They are in proportion to a load that is cheap to simulate.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub memory_mb: u32,
    pub max_undurable_bytes: u64,
    /// The size of each budget for requests that wait.
    pub waiting_bytes: u64,
    pub link_mb_s: u32,
}

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub limits: Limits,
    /// The share of the disk's time that the undisturbed load takes.
    pub utilization: f64,
    /// How many milliseconds behind the tip the readers are at first.
    pub read_lag: u64,
    /// How many milliseconds a read may take, with its retries.
    pub read_deadline: u64,
    pub disturbance: Disturbance,
    /// How many milliseconds the disturbance lasts.
    pub duration: u64,
}

impl Scenario {
    /// Consecutive overload seeds take the disturbances in turn, so any five have them all.
    pub fn draw(seed: u64) -> Scenario {
        let (disturbance, duration) = match seed / SEEDS_PER_RUN % 5 {
            _ if is_hang_seed(seed) => {
                (Disturbance::HungDisk(seed / SEEDS_PER_RUN), number(10_000..=15_000))
            }
            0 => (Disturbance::Pause, number(1000..=3000)),
            1 => (Disturbance::SlowDisk, number(2000..=4000)),
            2 => (Disturbance::StoreOutage, number(3000..=5000)),
            3 => (Disturbance::Surge(number(2..=4)), number(1000..=3000)),
            _ => (Disturbance::LateReaders(number(1000..=3000)), 0),
        };
        Scenario {
            limits: Limits {
                memory_mb: 32,
                max_undurable_bytes: 2_500_000,
                waiting_bytes: one_of(&[1_000_000, 4_000_000, 64_000_000]),
                link_mb_s: one_of(&[4, 16]),
            },
            utilization: number(50..=70) as f64 / 100.0,
            read_lag: number(20..=200),
            read_deadline: one_of(&[2000, 10_000]),
            disturbance,
            duration,
        }
    }

    /// How many milliseconds of the disk's work the disturbance leaves undone, at the most.
    pub fn backlog(&self) -> f64 {
        let excess = match self.disturbance {
            Disturbance::Pause | Disturbance::StoreOutage => self.utilization,
            Disturbance::SlowDisk => self.utilization - 1.0 / Disturbance::SLOWDOWN,
            Disturbance::Surge(factor) => self.utilization * factor as f64 - 1.0,
            Disturbance::LateReaders(_) | Disturbance::HungDisk(_) => 0.0,
        };
        excess * self.duration as f64
    }

    /// One server and one controller, with a network and a store that have no faults of their own.
    pub fn plan(&self) -> Plan {
        let tenant = |name: String, pages, layer_bytes, build| TenantPlan {
            name: name.parse().expect("it is a valid name"),
            pages: (0..pages).map(PageNo).collect(),
            settings: TenantSettings {
                layer_bytes: Some(layer_bytes),
                retention: Retention::default(),
                ..Default::default()
            },
            build,
            dating: Dating::Server,
            has_rivals: false,
            continues_unsaved_log: false,
            is_mortal: false,
            is_deleted_by_force: false,
            has_write_lock: false,
            has_drops: false,
            relatives: Vec::new(),
            pace: 50,
        };
        let modest = (0..MODEST_TENANTS)
            .map(|it| tenant(format!("modest{it}"), MODEST_PAGES, 12_000, Build::Small));
        let bulk = (self.disturbance == Disturbance::StoreOutage)
            .then(|| tenant("bulk".into(), BULK_PAGES, 250_000, Build::Churning));
        Plan {
            servers: 1,
            zones: 0,
            controllers: 1,
            clients: 1,
            tenants: modest.chain(bulk).collect(),
            duration: self.duration,
            stride: 10,
            network: Quality { longest_delay: 1, loss: 0.0, window_bytes: 1 << 20 },
            climate: Weather { longest_delay: 10, ..Weather::default() },
            ignores_leases: false,
            strands_owners: false,
            index_deletion_delay: DEFAULT_INDEX_DELETION_DELAY,
            grace_seconds: 0,
            limits: Some(self.limits),
        }
    }
}
