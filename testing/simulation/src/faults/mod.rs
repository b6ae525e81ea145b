//! What befalls a cluster. Faults overlap freely, and each seed has only some of the kinds.
//!
//! With fewer kinds each comes more often, and none is always hidden by another.

mod scenarios;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use tidewell_index::keys;

use crate::cluster::Cluster;
use crate::dice::{self, chance, number, one_of, scale};
use crate::disk::{self, Health};
use crate::plan::Build;
use crate::store::{self, Kind, Spring, Trap, Weather, WrongBucket};
use crate::tally::{count, trace};
use crate::world::{self, Host};
use crate::{etcd, model, network};

/// Longer than a controller's lease, as any real restoration is.
const RESTORATION: u64 = 4000;

type Fault = fn(&mut Nemesis, &mut Cluster);
type Undo = Box<dyn FnOnce(&mut Cluster)>;

const FAULTS: &[(&str, Fault)] = &[
    ("server: killed", |_, cluster| cluster.crash(cluster.plan.any_server(), a_while(), false)),
    ("server: power cut", |_, cluster| cluster.crash(cluster.plan.any_server(), a_while(), true)),
    ("server: terminated", |_, cluster| cluster.node(cluster.plan.any_server()).shutdown.cancel()),
    ("server: paused", |it, cluster| it.pause(cluster.plan.any_server(), cluster, true)),
    ("server: suspended with its clock", |it, cluster| {
        model::clocks::suspended();
        it.pause(cluster.plan.any_server(), cluster, false)
    }),
    ("server: killed as it sends a request", |it, cluster| it.trap(cluster, Spring::Kill)),
    ("server: restarted on a wrong bucket", |_, cluster| {
        let host = cluster.plan.any_server();
        cluster.crash(host, scale(2000), false);
        cluster.node(host).wrong_bucket = Some(WrongBucket::any());
    }),
    ("controller: killed", |_, cluster| {
        cluster.crash(cluster.plan.any_controller(), a_while(), chance(0.5))
    }),
    ("controller: terminated", |_, cluster| {
        cluster.node(cluster.plan.any_controller()).shutdown.cancel()
    }),
    ("controller: paused", |it, cluster| it.pause(cluster.plan.any_controller(), cluster, true)),
    ("client: paused", |it, cluster| it.pause(cluster.plan.any_client(), cluster, true)),
    ("etcd: down", |_, cluster| cluster.crash(Host::Etcd, a_while(), chance(0.5))),
    ("etcd: paused", |it, cluster| it.pause(Host::Etcd, cluster, true)),
    ("etcd: restored from a backup", |it, cluster| restore_etcd(cluster, one_of(&it.backups))),
    ("etcd: wiped", |_, cluster| restore_etcd(cluster, etcd::Data::default())),
    ("etcd: set back to before a failover", Nemesis::forget_a_failover),
    ("etcd: its records lost in the middle of a move", Nemesis::forget_a_move),
    ("etcd: restored to the middle of a creation or deletion", |_, cluster| {
        restore_etcd(cluster, etcd::any_timely_backup().unwrap_or_default())
    }),
    DELETION_RECALLED,
    REVOCATION_FORGOTTEN,
    ("cluster: every power cut at once", |_, cluster| {
        cluster.plan.nodes().into_iter().for_each(|host| cluster.crash(host, scale(4000), true));
    }),
    ("disk: wiped", |_, cluster| {
        replace_disk(cluster, cluster.plan.any_server(), disk::Copy::default())
    }),
    ("disk: an old one put back", |it, cluster| {
        replace_disk(cluster, cluster.plan.any_server(), one_of(&it.old_disks))
    }),
    ("disk: erased while in use", |_, cluster| cluster.node(cluster.plan.any_server()).disk.wipe()),
    ("disk: bit rot", |_, cluster| {
        let disk = &cluster.node(cluster.plan.any_server()).disk;
        (0..scale(32)).for_each(|_| disk.rot());
    }),
    ("disk: full", |it, cluster| it.ail(cluster, Health { is_full: true, ..Health::default() })),
    ("disk: failing", |it, cluster| {
        it.ail(cluster, Health { errors: one_of(&[0.05, 0.3, 1.0]), ..Health::default() })
    }),
    ("disk: garbling", |it, cluster| {
        it.ail(cluster, Health { garbling: one_of(&[0.2, 1.0]), ..Health::default() })
    }),
    ("disk: slow", |it, cluster| {
        it.ail(cluster, Health { extra_delay: scale(4000), ..Health::default() })
    }),
    ("disk: hung", |it, cluster| {
        let host = cluster.plan.any_server();
        cluster.node(host).disk.set_health(Health::hung(number(0..3)));
        // It often outlasts the watchdog's patience and a failover together.
        let mend =
            move |cluster: &mut Cluster| cluster.node(host).disk.set_health(Health::default());
        it.undo_after(number(1000..30_000), mend);
    }),
    ("disk: set to die in the middle of a change", |it, cluster| {
        it.ail(cluster, Health { changes_left: Some(scale(12)), ..Health::default() })
    }),
    REUSE_CUT_SHORT,
    ("network: a server cut off", |it, cluster| {
        it.part(&[cluster.plan.any_server()], &everyone(cluster), true)
    }),
    ("network: a server cut off from the controllers", |it, cluster| {
        it.part(&[cluster.plan.any_server()], &controllers(cluster), true)
    }),
    ("network: a server cut off from the leader", |it, cluster| {
        it.part(&[cluster.plan.any_server()], &[cluster.leader()], true)
    }),
    LEADER_REFUSED,
    ("network: a server cut off from the store", |it, cluster| {
        it.part(&[cluster.plan.any_server()], &[Host::Store], true)
    }),
    ("network: a server left alone with one client", |it, cluster| {
        let (island, rest) =
            ([cluster.plan.any_server(), cluster.plan.any_client()], everyone(cluster));
        it.part(
            &island,
            &rest.into_iter().filter(|host| !island.contains(host)).collect::<Vec<_>>(),
            true,
        );
    }),
    ("network: a controller cut off from etcd", |it, cluster| {
        it.part(&[cluster.plan.any_controller()], &[Host::Etcd], true)
    }),
    ("network: split in two", |it, cluster| it.split(cluster, true)),
    ("network: split one way", |it, cluster| it.split(cluster, false)),
    ("network: connections reset", |_, cluster| network::reset_all(one_of(&everyone(cluster)))),
    ("network: some connections stalled", |_, cluster| {
        network::stall_some(one_of(&everyone(cluster)), 20_000)
    }),
    ("clock: a jump", Nemesis::jump_a_clock),
    ("store: down", |it, cluster| {
        it.storm(cluster, Weather { refusals: 1.0, ..cluster.plan.climate })
    }),
    ("store: behind a gateway that has no route", |it, cluster| {
        it.storm(cluster, Weather { foreign_404s: 1.0, ..cluster.plan.climate })
    }),
    ("store: throttling", |it, cluster| {
        it.storm(cluster, Weather { refusals: 0.6, ..cluster.plan.climate })
    }),
    ("store: full", |it, cluster| {
        it.storm(cluster, Weather { is_full: true, ..cluster.plan.climate })
    }),
    ("store: slow", |it, cluster| {
        it.storm(
            cluster,
            Weather { longest_delay: 2000, bytes_a_millisecond: 100, ..cluster.plan.climate },
        )
    }),
    ("store: far worse", |it, cluster| {
        it.storm(
            cluster,
            Weather { errors: 0.4, stalls: 0.2, garbling: 0.2, ..cluster.plan.climate },
        )
    }),
    ("store: requests held", |it, cluster| it.trap(cluster, Spring::HoldRequests)),
    ("store: replies withheld", |it, cluster| it.trap(cluster, Spring::LoseReplies)),
    ATTACH_OUTRUN,
    ("store: a stale copy laid over the bucket", |it, _| {
        store::with(|store| store.contents.restore(one_of(&it.bucket_backups)))
    }),
    ("store: some layers archived", Nemesis::archive_layers),
    ("store: one tenant's uploads stuck", Nemesis::stall_a_prefix),
    ("store: unfinished uploads lost", |_, _| store::with(|store| store.contents.uploads.clear())),
];

const ZONE_FAULTS: &[(&str, Fault)] = &[
    ("zone: lost", |_, cluster| {
        let (downtime, loses_power) = (a_while(), chance(0.7));
        cluster.plan.any_zone().into_iter().for_each(|it| cluster.crash(it, downtime, loses_power));
    }),
    ("zone: cut off, perhaps with etcd, the store or a client", |it, cluster| {
        let mut island = cluster.plan.any_zone();
        let company = [Host::Etcd, cluster.plan.any_client()];
        island.extend(company.into_iter().filter(|_| chance(0.5)));
        let (mut rest, keeps_store) = (everyone(cluster), chance(0.5));
        rest.retain(|&host| !(island.contains(&host) || keeps_store && host == Host::Store));
        it.part(&island, &rest, true);
    }),
];

const REUSE_CUT_SHORT: (&str, Fault) = ("disk: set to die as it reuses a file", |it, cluster| {
    it.ail(cluster, Health { dies_at_a_reuse: true, ..Health::default() })
});

const NO_ROOM: (&str, Fault) = ("server: restarted with no room for indexes", Nemesis::cramp);

const OWNER_STRANDED: (&str, Fault) =
    ("network: an owner left with one client until it is replaced", Nemesis::strand_an_owner);

const DELETION_RECALLED: (&str, Fault) =
    ("etcd: set back and then forward around a deletion", Nemesis::forget_and_recall_a_deletion);

const REVOCATION_FORGOTTEN: (&str, Fault) =
    ("etcd: set back during the wait for a revocation", Nemesis::forget_a_revocation);

const LEADER_REFUSED: (&str, Fault) =
    ("network: a server's proxy refuses the leader", Nemesis::refuse_the_leader);

const ATTACH_OUTRUN: (&str, Fault) =
    ("store: an attach held while the owner commits", Nemesis::outrun_an_attach);

/// These take many steps, which other faults nearly always upset. So some runs begin with one of them
/// alone, in addition to their plan's duration.
const OPENINGS: &[(&str, Fault)] = &[
    ("etcd: set back to before a move that has ended", Nemesis::forget_a_finished_move),
    DELETION_RECALLED,
    REVOCATION_FORGOTTEN,
    LEADER_REFUSED,
];

pub struct Nemesis {
    /// By when they are due, and then by their order.
    undoings: BTreeMap<(u64, usize), Undo>,
    set: usize,
    backups: Vec<etcd::Data>,
    old_disks: Vec<disk::Copy>,
    bucket_backups: Vec<store::Backup>,
}

impl Nemesis {
    /// Runs the cluster under faults for its plan's duration, and then undoes them all.
    pub fn torment(cluster: &mut Cluster) {
        let mut nemesis = Nemesis {
            undoings: BTreeMap::new(),
            set: 0,
            backups: vec![etcd::Data::default()],
            old_disks: vec![disk::Copy::default()],
            bucket_backups: vec![store::Backup::new()],
        };
        if chance(0.02) {
            count("fault: store: conditions ignored at the start");
            store::with(|store| {
                (store.ignores_conditions, store.ever_ignored_conditions) = (true, true)
            });
            cluster.run_for(2000);
            store::with(|store| store.ignores_conditions = false);
        }
        if chance(0.6) {
            nemesis.run_for(cluster, 6000);
            nemesis.strike(cluster, one_of(OPENINGS));
        }
        let mut kinds: Vec<_> = (0..2 + scale(24)).map(|_| one_of(FAULTS)).collect();
        if cluster.plan.tenants[0].build == Build::Churning {
            kinds.extend(vec![REUSE_CUT_SHORT; kinds.len()]);
        }
        if cluster.plan.tenants[0].is_deleted_by_force {
            kinds.extend(vec![NO_ROOM; kinds.len() / 2]);
        }
        if cluster.plan.strands_owners {
            kinds.extend(vec![OWNER_STRANDED; 2 * kinds.len()]);
        }
        if cluster.plan.zones > 0 {
            kinds.extend(ZONE_FAULTS.repeat(kinds.len() / 2));
        }
        let (longest_gap, end) =
            (one_of(&[1000, 3000, 3000, 8000]), world::now() + cluster.plan.duration);
        nemesis.run_for(cluster, 1000);
        while world::now() < end {
            nemesis.run_for(cluster, number(1..longest_gap));
            nemesis.strike(cluster, one_of(&kinds));
            if chance(0.3) {
                nemesis.backups.push(etcd::backup());
                nemesis.old_disks.push(cluster.node(cluster.plan.any_server()).disk.copy());
                nemesis.bucket_backups.push(store::with(|store| store.contents.copy("")));
            }
        }
        nemesis.run_for(cluster, scale(4000));
        nemesis.undoings.into_values().for_each(|undo| undo(cluster));
    }

    /// Stops servers in order and kills controllers, neither of which may lose acknowledged log.
    pub fn restart_in_order(cluster: &mut Cluster) {
        let end = world::now() + cluster.plan.duration;
        while world::now() < end {
            cluster.run_for(number(2000..16_000));
            if chance(0.6) {
                count("fault: server: terminated");
                cluster.node(cluster.plan.any_server()).shutdown.cancel();
            } else {
                count("fault: controller: killed");
                cluster.crash(cluster.leader(), a_while(), false);
            }
        }
    }

    fn strike(&mut self, cluster: &mut Cluster, (name, fault): (&str, Fault)) {
        trace!("FAULT {name}");
        count(&format!("fault: {name}"));
        fault(self, cluster);
    }

    fn run_for(&mut self, cluster: &mut Cluster, duration: u64) {
        let end = world::now() + duration;
        while let Some(next) = self.undoings.first_entry().filter(|next| next.key().0 <= end) {
            cluster.run_for(next.key().0 - world::now());
            next.remove()(cluster);
        }
        cluster.run_for(end - world::now());
    }

    fn undo_later(&mut self, undo: impl FnOnce(&mut Cluster) + 'static) {
        self.undo_after(a_while(), undo);
    }

    fn undo_after(&mut self, duration: u64, undo: impl FnOnce(&mut Cluster) + 'static) {
        trace!("for {duration} ms");
        self.set += 1;
        self.undoings.insert((world::now() + duration, self.set), Box::new(undo));
    }

    fn pause(&mut self, host: Host, cluster: &mut Cluster, clock_runs: bool) {
        trace!("{host:?} is paused");
        cluster.machines.pause(host);
        self.undo_later(move |cluster| cluster.machines.resume(host, clock_runs));
    }

    fn ail(&mut self, cluster: &mut Cluster, health: Health) {
        let host = cluster.plan.any_server();
        trace!("{host:?} has {health:?}");
        cluster.node(host).disk.set_health(health);
        self.undo_later(move |cluster| cluster.node(host).disk.set_health(Health::default()));
    }

    fn part(&mut self, these: &[Host], those: &[Host], both_ways: bool) {
        self.part_for(a_while(), these, those, both_ways);
    }

    fn part_for(&mut self, duration: u64, these: &[Host], those: &[Host], both_ways: bool) {
        trace!("{these:?} cannot reach {those:?}");
        let pairs = these.iter().flat_map(|&from| those.iter().map(move |&to| (from, to)));
        let back = pairs.clone().map(|(from, to)| (to, from)).filter(|_| both_ways);
        let cuts: Vec<_> = pairs.chain(back).collect();
        cuts.iter().for_each(|&(from, to)| network::cut(from, to));
        self.undo_after(duration, |_| {
            cuts.into_iter().for_each(|(from, to)| network::mend(from, to))
        });
    }

    /// The server goes on answering its clients, though to the leader it seems to have crashed.
    fn refuse_the_leader(&mut self, cluster: &mut Cluster) {
        let server = cluster.plan.any_server();
        let leader = cluster.leader();
        trace!("{server:?} refuses {leader:?}");
        network::refuse(server, leader);
        self.undo_later(move |_| network::admit(server, leader));
    }

    fn split(&mut self, cluster: &Cluster, both_ways: bool) {
        let (these, those): (Vec<_>, Vec<_>) =
            everyone(cluster).into_iter().partition(|_| chance(0.5));
        self.part(&these, &those, both_ways);
    }

    /// Strikes one server, or all.
    fn storm(&mut self, cluster: &Cluster, weather: Weather) {
        let hosts =
            if chance(0.5) { cluster.plan.nodes() } else { vec![cluster.plan.any_server()] };
        trace!("for {hosts:?}");
        store::with(|store| store.weather.extend(hosts.iter().map(|&host| (host, weather))));
        self.undo_later(move |_| {
            store::with(|store| store.weather.retain(|it, _| !hosts.contains(it)))
        });
    }

    fn archive_layers(&mut self, _: &mut Cluster) {
        let objects = store::with(|store| store.contents.copy(keys::OBJECTS));
        let layers = objects.into_iter().map(|(key, _)| key).filter(|key| !key.ends_with(".chunk"));
        let archived = layers.filter(|_| chance(0.3)).collect();
        store::with(|store| store.archived = archived);
        self.undo_after(number(5000..30_000), |_| store::with(|store| store.archived.clear()));
    }

    fn stall_a_prefix(&mut self, cluster: &mut Cluster) {
        let prefix = format!("{}{}/", keys::OBJECTS, one_of(&cluster.plan.tenants).name);
        store::with(|store| store.stuck_prefixes.push(prefix.clone()));
        self.undo_after(number(5000..30_000), move |_| {
            store::with(|store| store.stuck_prefixes.retain(|it| *it != prefix))
        });
    }

    fn trap(&mut self, cluster: &Cluster, spring: Spring) {
        use Kind::{Delete, List, Read, Write, WriteIndex};
        let kind = one_of(&[WriteIndex, WriteIndex, Write, Delete, Read, List]);
        self.trap_for(a_while(), cluster.plan.any_server(), Trap { kind, spring });
    }

    fn trap_for(&mut self, duration: u64, host: Host, trap: Trap) {
        trace!("each {:?} of {host:?}", trap.kind);
        store::with(|store| store.traps.insert(host, trap));
        self.undo_after(duration, move |_| _ = store::with(|store| store.traps.remove(&host)));
    }

    /// Strikes one server, the store, or everything at once, as a bad source of time does.
    fn jump_a_clock(&mut self, cluster: &mut Cluster) {
        let skew = dice::scale(1 << 28) as i64 * one_of(&[-1, 1]);
        let all = Vec::from_iter((0..cluster.plan.servers).map(Host::Server));
        let (what, servers, strikes_the_store) = match number(0..3) {
            0 => ("a server's", vec![cluster.plan.any_server()], false),
            1 => ("the store's", Vec::new(), true),
            _ => ("every", all, true),
        };
        trace!("{what} by {skew} s");
        count(&format!("fault: {what} clock was {}", if skew < 0 { "behind" } else { "ahead" }));
        if !servers.is_empty() {
            model::clocks::server_clock_stepped(skew);
        }
        let clocks = Vec::from_iter(servers.iter().map(|&it| cluster.node(it).clock_skew.clone()));
        let set = move |skew| {
            clocks.iter().for_each(|clock| clock.store(skew, Relaxed));
            if strikes_the_store {
                store::with(|store| store.contents.clock_skew = skew);
            }
        };
        set(skew);
        self.undo_later(move |_| set(0));
    }
}

/// Often less than a failover takes, and often more.
fn a_while() -> u64 {
    if chance(0.5) { scale(4000) } else { number(3000..15_000) }
}

fn everyone(cluster: &Cluster) -> Vec<Host> {
    let clients = (0..cluster.plan.clients).map(Host::Client);
    cluster.plan.nodes().into_iter().chain(clients).chain([Host::Store]).collect()
}

fn controllers(cluster: &Cluster) -> Vec<Host> {
    (0..cluster.plan.controllers).map(Host::Controller).collect()
}

fn restore_etcd(cluster: &mut Cluster, data: etcd::Data) {
    cluster.crash(Host::Etcd, RESTORATION, false);
    etcd::restore(data);
}

/// An old disk may even be another server's.
fn replace_disk(cluster: &mut Cluster, host: Host, files: disk::Copy) {
    cluster.crash(host, a_while(), false);
    cluster.node(host).disk.restore(files);
}
