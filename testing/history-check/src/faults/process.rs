//! Faults of the servers, the controllers and the store.

use std::fmt::Debug;
use std::time::Duration;

use fastrand::Rng;
use tidewell_emulator::{ControlError, Faults, Hold, Method};
use tidewell_local::Node;
use tidewell_protocol::http::Migrate;
use tidewell_types::ServerId;
use tokio::time::sleep;

use super::backups::{Backups, path_of};
use super::deck::{Deck, End};
use super::disk;
use super::timing::{LONGEST_FAULT_MS, NEGLECT};
use crate::api::Api;
use crate::network::{Cut, Party};
use crate::site::{Site, insist};
use crate::stage::{Stage, dawdle};

#[derive(Clone, Copy, Debug)]
pub(super) enum Fault {
    Kill,
    Terminate,
    Pause,
    Wipe,
    /// A restart on a copy of the directory that was taken some faults ago. For a controller it is
    /// any of several, even one from before an earlier restoration.
    OldDisk,
    /// A restart on an old copy of another server's directory.
    ForeignDisk,
    /// A restart with a mistyped prefix, and then with the right one.
    WrongBucket,
    DamageWhileUp,
    DamageWhileDown,
    /// The store refuses one server, or everyone.
    CutOff,
    /// A gateway answers in the store's place, mostly with a 404 page.
    Gateway,
    /// The store fails, garbles, throttles and stalls far more than it usually does.
    Storm,
    /// A server's commits land after it has been killed and replaced.
    LateCommits,
    /// A server's commits land, and it is killed before it hears so.
    UnheardCommits,
    /// A server's deletions land after it has been killed and replaced.
    LateDeletions,
    /// Nothing passes to or from it.
    Partition,
    /// Nothing reaches it, though what it sends arrives.
    Deaf,
    /// Nothing that it sends arrives, though it hears all.
    Mute,
    /// Only clients reach it, so it goes on serving after it has been replaced.
    AloneWithClients,
    /// One direction or both fail between it and one kind of peer.
    OneLink,
}

use Fault::*;

pub(super) const OF_SERVERS: &[Fault] = &[
    Kill,
    Terminate,
    Pause,
    Wipe,
    OldDisk,
    ForeignDisk,
    WrongBucket,
    DamageWhileUp,
    DamageWhileDown,
    CutOff,
    Gateway,
    Storm,
    LateCommits,
    UnheardCommits,
    LateDeletions,
    Partition,
    Deaf,
    Mute,
    AloneWithClients,
    OneLink,
];
pub(super) const OF_A_LONE_CONTROLLER: &[Fault] = &[Kill, Pause, Wipe, OldDisk, Partition, OneLink];
pub(super) const OF_SEVERAL_CONTROLLERS: &[Fault] =
    &[Kill, Terminate, Pause, Partition, Deaf, Mute, AloneWithClients, OneLink];
/// The store is the truth, so it is never wiped or set back.
pub(super) const OF_THE_STORE: &[Fault] = &[Kill, Pause, CutOff, Gateway, Storm];

pub(super) struct Lane<'a> {
    pub stage: &'a Stage,
    pub site: &'a Site,
    /// One lane has all the controllers, so that one is always left to take over.
    pub node: Node,
    pub rng: Rng,
    /// Only a controller's lane has any.
    pub backups: Backups,
    /// Whether it is still dealing the faults that even the shortest run has.
    pub is_early: bool,
}

impl Lane<'_> {
    pub async fn run(mut self, mut deck: Deck<Fault>, end: &End) {
        self.keep_copy().await;
        while let Some(fault) = deck.deal(end).await {
            if self.node.is_controller() {
                self.node = self.choose_controller().await;
            }
            self.stage.injected(format!("{}: {fault:?}", self.role()), self.node);
            self.revive_if_crashed().await;
            self.suffer(fault).await;
            self.is_early = deck.has_share_left();
        }
        let kin = |it: &Node| *it == self.node || it.is_controller() && self.node.is_controller();
        for node in self.site.cluster.nodes().filter(kin).collect::<Vec<_>>() {
            self.node = node;
            self.revive_if_crashed().await;
        }
    }

    fn role(&self) -> &'static str {
        match self.node {
            Node::Emulator => "emulator",
            Node::Server(_) => "server",
            Node::Controller | Node::OtherController(_) => "controller",
        }
    }

    /// Mostly the leader.
    async fn choose_controller(&mut self) -> Node {
        let cluster = &self.site.cluster;
        let all: Vec<_> = cluster.nodes().filter(|node| node.is_controller()).collect();
        let url = Api::new(&self.stage.door, self.rng.fork()).leader().await.unwrap_or_default();
        let leader = all.iter().copied().find(|node| cluster.url_of(*node) == url);
        leader.filter(|_| self.rng.u8(..4) > 0).unwrap_or(all[self.rng.usize(..all.len())])
    }

    async fn suffer(&mut self, fault: Fault) {
        let Lane { stage, site: Site { cluster, .. }, node, .. } = *self;
        let _amnesia =
            (node.is_controller() && matches!(fault, Wipe | OldDisk)).then(|| stage.amnesia());
        match fault {
            Kill => {
                cluster.kill(node).await;
                self.keep_copy().await;
            }
            Terminate => cluster.stop(node).await,
            Pause => self.must(cluster.pause(node).await),
            Wipe if node.is_controller() => {
                cluster.kill(node).await;
                self.keep_copy().await;
                self.must(cluster.wipe(node).await);
            }
            OldDisk if node.is_controller() => {
                cluster.kill(node).await;
                let (dir, staged) = (cluster.dir_of(node), self.old_copy());
                let restored = path_of(&dir, self.backups.any(&mut self.rng));
                // The backup that is taken now may replace the one that is restored.
                self.must(disk::copy(restored, staged.clone()).await);
                self.keep_copy().await;
                self.must(disk::copy(staged, dir).await);
            }
            Wipe => self.must(cluster.wipe(node).await),
            OldDisk => {
                cluster.kill(node).await;
                self.must(disk::copy(self.old_copy(), cluster.dir_of(node)).await);
            }
            ForeignDisk => {
                cluster.kill(node).await;
                let other = Node::from(stage.any_server(&mut self.rng));
                let copy = cluster.dir_of(other).with_extension("old");
                self.must(disk::copy(copy, cluster.dir_of(node)).await);
            }
            WrongBucket => {
                cluster.kill(node).await;
                self.must(cluster.start_on(node, &format!("{}/typo", cluster.store_url())).await);
                self.linger().await;
                if cluster.get(node, "/readyz").await.is_ok() {
                    stage.broke(format!("{node} was admitted with a wrong bucket"));
                }
                cluster.kill(node).await;
                return self.start().await;
            }
            Partition | Deaf | Mute | AloneWithClients | OneLink => return self.sever(fault).await,
            DamageWhileUp | DamageWhileDown => {
                if let DamageWhileDown = fault {
                    cluster.kill(node).await;
                }
                let (layers, rng) = (cluster.dir_of(node).join("layers"), self.rng.fork());
                self.must(disk::damage(layers, rng).await);
            }
            Gateway => return self.mistreat(gateway).await,
            CutOff => return self.mistreat(|faults| Faults { down: true, ..faults }).await,
            Storm => return self.mistreat(storm).await,
            LateCommits => return self.hold(Hold::before(Method::Put, "index/")).await,
            UnheardCommits => return self.hold(Hold::after(Method::Put, "index/")).await,
            LateDeletions => return self.hold(Hold::before(Method::Delete, "objects/")).await,
        }
        self.linger().await;
        match fault {
            Pause => self.must(cluster.resume(node)),
            DamageWhileUp => {}
            _ => self.start().await,
        }
    }

    async fn sever(&mut self, fault: Fault) {
        let Lane { site, node, .. } = *self;
        let is_kin = |other: Node| node.is_controller() == other.is_controller();
        let strangers = site.cluster.nodes().filter(|it| *it != Node::Emulator && !is_kin(*it));
        let keeper = if node.is_controller() { Party::Etcd } else { Party::Node(Node::Emulator) };
        let kinds = [vec![Party::Clients], strangers.map(Party::Node).collect(), vec![keeper]];
        let (peers, inwards, outwards) = match fault {
            AloneWithClients => (kinds[1..].concat(), true, true),
            OneLink => {
                let ways = self.rng.u8(1..=3);
                (kinds[self.rng.usize(..kinds.len())].clone(), ways & 1 != 0, ways & 2 != 0)
            }
            _ => (kinds.concat(), !matches!(fault, Mute), !matches!(fault, Deaf)),
        };
        let cut = Cut { party: Party::Node(node), peers, inwards, outwards };
        site.network.cut(cut.clone());
        self.linger().await;
        site.network.heal(&cut);
    }

    /// Lets a fault last. Meanwhile some of a server's tenants may be taken from it by force, or
    /// it may be left to the controller.
    async fn linger(&mut self) {
        let one_in = match self.node.is_controller() {
            true if self.is_early => 3,
            true => 6,
            false => 5,
        };
        if self.node != Node::Emulator && self.rng.u8(..one_in) == 0 {
            self.stage.injected(format!("{}: long fault", self.role()), self.node);
            return sleep(NEGLECT).await;
        }
        let mut rng = self.rng.fork();
        tokio::join!(dawdle(&mut rng, LONGEST_FAULT_MS), self.evacuate());
    }

    async fn evacuate(&mut self) {
        let Node::Server(id) = self.node else { return };
        let client = self.stage.client(self.rng.u64(..), Duration::from_secs(1));
        let mut routes = client.list_tenants().await.unwrap_or_default();
        routes.retain(|route| route.server == ServerId(id));
        let server = self.stage.server_but(ServerId(id), &mut self.rng);
        let count = self.rng.usize(..4);
        for route in self.rng.choose_multiple(routes, count) {
            if client.migrate(&route.tenant, &Migrate { server, force: true }).await.is_ok() {
                let what = format!("{} to server-{server}", route.tenant);
                self.stage.injected("operator: forced move off a failing server", what);
            }
        }
    }

    /// Worsens the store for a while: for this lane's server, or for all.
    async fn mistreat(&mut self, worsen: fn(Faults) -> Faults) {
        let (store, key) = (&self.site.store, self.node.to_string());
        if self.node == Node::Emulator {
            let Some(usual) = insist(|| store.faults()).await else { return };
            insist(|| async { store.set_faults(&worsen(usual)).await }).await;
            self.linger().await;
            self.undo(|| store.set_faults(&usual)).await;
        } else {
            let faults = worsen(Faults::default());
            insist(|| store.set_faults_for(&key, &faults)).await;
            self.linger().await;
            self.undo(|| store.clear_faults_for(&key)).await;
        }
    }

    /// Holds a server's requests, and lets them go once another process has taken its place.
    async fn hold(&mut self, hold: Hold) {
        let Lane { site: Site { store, cluster, .. }, node, .. } = *self;
        let key = node.to_string();
        // Each attempt may place a hold, even one that is never answered.
        insist(|| store.hold(hold.clone().sent_by(&key))).await;
        self.linger().await;
        cluster.kill(node).await;
        let mut rng = self.rng.fork();
        let release = async {
            dawdle(&mut rng, LONGEST_FAULT_MS).await;
            self.undo(|| store.release_all_for(&key)).await;
        };
        tokio::join!(self.start(), release);
    }

    /// Ends a fault of the store. One that stayed would look like a cluster that does not recover.
    async fn undo<F: Future<Output = Result<(), ControlError>>>(&self, call: impl Fn() -> F) {
        self.must(insist(call).await.ok_or("the emulator did not confirm the end of a fault"));
    }

    /// A running process's directory is copied too: that is what a snapshot of its disk would hold.
    async fn keep_copy(&mut self) {
        let dir = self.site.cluster.dir_of(self.node);
        if self.node != Node::Emulator && dir.exists() {
            let copy = match self.node.is_controller() {
                true => path_of(&dir, self.backups.next(&mut self.rng)),
                false => self.old_copy(),
            };
            self.must(disk::copy(dir, copy).await);
        }
    }

    fn old_copy(&self) -> std::path::PathBuf {
        self.site.cluster.dir_of(self.node).with_extension("old")
    }

    async fn revive_if_crashed(&self) {
        let Lane { stage, site: Site { cluster, .. }, node, .. } = *self;
        if cluster.pid(node).is_none() {
            stage.broke(format!("{node} ended by itself: {}", cluster.ended(node).await));
            self.start().await;
        }
    }

    async fn start(&self) {
        if let Err(why) = self.site.cluster.start(self.node).await {
            self.stage.broke(format!("the run is abandoned: {why}"));
            self.stage.abandoned.cancel();
        }
    }

    fn must(&self, outcome: Result<(), impl Debug>) {
        outcome.unwrap_or_else(|why| self.stage.broke(format!("{}: {why:?}", self.node)));
    }
}

fn gateway(usual: Faults) -> Faults {
    Faults { foreign_404: 0.6, foreign_200: 0.4, redirect: 0.4, ..usual }
}

fn storm(usual: Faults) -> Faults {
    Faults {
        latency_ms: 20.0,
        latency_p99_ms: 400.0,
        conn_mb_s: 2.0,
        link_mb_s: 5.0,
        max_rps: 200.0,
        get_error: 0.2,
        put_error: 0.3,
        corrupt: 0.1,
        corrupt_upload: 0.1,
        short_page: 0.6,
        conflict: 0.3,
        non_atomic_listings: true,
        stall: 0.05,
        stall_s: 6.0,
        ..usual
    }
}
