//! The faults of a run.
//!
//! Each process has a lane that rests, does one fault to it and undoes that again, so faults of
//! different processes overlap at random. A lane deals from a shuffled deck, and goes on past the
//! run's end until it has dealt its share: the shortest run still meets every kind of fault.

mod disk;

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use futures::future::join_all;
use tidewell_emulator::{ControlError, Faults, Hold, Method};
use tidewell_local::Node;
use tidewell_protocol::http::Migrate;
use tidewell_types::ServerId;
use tokio::time::{Instant, sleep, timeout};

use crate::stage::{PATIENCE, SERVERS, Stage, dawdle};

/// The emulator's flags for the faults that it always has, after a restart too.
pub(crate) const EVERYDAY_FAULTS: &str = "--latency-ms 2 --latency-p99-ms 30 --conn-mb-s 90 \
    --link-mb-s 500 --get-error 0.02 --put-error 0.02 --corrupt 0.01 --stall 0.001 --stall-s 3";
const LONGEST_FAULT_MS: u64 = 3000;
/// Long enough for the controller to fail a server's tenants over by itself.
const NEGLECT: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Terminate,
    Pause,
    Wipe,
    /// A restart on a copy of the directory that was taken some faults ago.
    OldDisk,
    DamageWhileUp,
    DamageWhileDown,
    /// The store refuses one server, or everyone.
    CutOff,
    /// The store fails, garbles, throttles and stalls far more than it usually does.
    Storm,
    /// A server's commits land after it has been killed and replaced.
    LateCommits,
    /// A server's commits land, and it is killed before it hears so.
    UnheardCommits,
    /// A server's deletions land after it has been killed and replaced.
    LateDeletions,
}

use Fault::*;

const OF_SERVERS: [Fault; 12] = [
    Kill,
    Terminate,
    Pause,
    Wipe,
    OldDisk,
    DamageWhileUp,
    DamageWhileDown,
    CutOff,
    Storm,
    LateCommits,
    UnheardCommits,
    LateDeletions,
];
const OF_THE_CONTROLLER: [Fault; 4] = [Kill, Pause, Wipe, OldDisk];
/// The store is the truth, so it is never wiped or set back.
const OF_THE_STORE: [Fault; 4] = [Kill, Pause, CutOff, Storm];

/// Does faults until `end`, and returns once each is undone and every process runs.
pub(crate) async fn inject(stage: &Arc<Stage>, rng: &mut Rng, end: Instant) {
    let mut of_servers = OF_SERVERS;
    rng.shuffle(&mut of_servers);
    let shares = of_servers.chunks(OF_SERVERS.len() / SERVERS as usize);
    let servers = (0..).zip(shares).map(|(id, share)| (Node::Server(id), share, &OF_SERVERS[..]));
    let others = [(Node::Controller, &OF_THE_CONTROLLER), (Node::Emulator, &OF_THE_STORE)];
    let lanes = servers.chain(others.map(|(node, deck)| (node, &deck[..], &deck[..])));
    let lanes = lanes.map(|(node, share, deck)| {
        Lane { stage, node, rng: rng.fork() }.run(share.to_vec(), deck, end)
    });
    let lanes = join_all(lanes.collect::<Vec<_>>());
    let movers = join_all([(); 2].map(|()| move_tenants(stage, rng.fork())));
    tokio::select! { _ = lanes => {} _ = movers => {} }
}

/// Moves tenants for ever, whatever state their old and new owners are in.
async fn move_tenants(stage: &Stage, mut rng: Rng) {
    let client = stage.client(rng.u64(..), Duration::from_secs(1));
    loop {
        dawdle(&mut rng, 1000).await;
        let name = &stage.subjects[rng.usize(..stage.subjects.len())].name;
        let migrate = Migrate { server: ServerId(rng.u32(..SERVERS)), force: rng.bool() };
        if client.migrate(name, &migrate).await.is_ok() {
            let kind = if migrate.force { "operator: forced move" } else { "operator: move" };
            stage.injected(kind, format!("{name} to server-{}", migrate.server));
        }
    }
}

struct Lane<'a> {
    stage: &'a Stage,
    node: Node,
    rng: Rng,
}

impl Lane<'_> {
    async fn run(mut self, mut share: Vec<Fault>, deck: &[Fault], end: Instant) {
        self.keep_copy().await;
        self.rng.shuffle(&mut share);
        while !share.is_empty() || Instant::now() < end {
            // The store's faults stop everyone, so in a long run they are the rarest.
            let rare = share.is_empty() && self.node == Node::Emulator;
            dawdle(&mut self.rng, if rare { 20_000 } else { 6000 }).await;
            let fault = share.pop().unwrap_or_else(|| deck[self.rng.usize(..deck.len())]);
            let role = self.node.to_string();
            let role = role.split('-').next().unwrap_or_default();
            self.stage.injected(format!("{role}: {fault:?}"), self.node);
            self.revive_if_crashed().await;
            self.suffer(fault).await;
        }
        self.revive_if_crashed().await;
    }

    async fn suffer(&mut self, fault: Fault) {
        let Lane { stage, node, .. } = *self;
        let (cluster, began) = (&stage.cluster, stage.start.elapsed());
        match fault {
            Kill => {
                cluster.kill(node).await;
                self.keep_copy().await;
            }
            Terminate => cluster.stop(node).await,
            Pause => self.must(cluster.pause(node).await),
            Wipe => self.must(cluster.wipe(node).await),
            OldDisk => {
                cluster.kill(node).await;
                self.must(disk::copy(self.old_copy(), cluster.dir_of(node)).await);
            }
            DamageWhileUp | DamageWhileDown => {
                if let DamageWhileDown = fault {
                    cluster.kill(node).await;
                }
                let (layers, rng) = (cluster.dir_of(node).join("layers"), self.rng.fork());
                self.must(disk::damage(layers, rng).await);
            }
            CutOff => return self.mistreat(|faults| Faults { down: true, ..faults }).await,
            Storm => return self.mistreat(storm).await,
            LateCommits => return self.hold(Hold::before(Method::Put, "indexes/")).await,
            UnheardCommits => return self.hold(Hold::after(Method::Put, "indexes/")).await,
            LateDeletions => return self.hold(Hold::before(Method::Delete, "objects/")).await,
        }
        self.linger().await;
        match fault {
            Pause => self.must(cluster.resume(node)),
            DamageWhileUp => {}
            _ => self.must(cluster.start(node).await),
        }
        if let (Wipe, Node::Controller) = (fault, node) {
            stage.create_tenants().await;
            stage.record.lock().amnesia.push(began..stage.start.elapsed());
        }
    }

    /// Lets a fault last. Meanwhile some of a server's tenants may be taken from it by force, or
    /// it may be left to the controller.
    async fn linger(&mut self) {
        if matches!(self.node, Node::Server(_)) && self.rng.u8(..5) == 0 {
            self.stage.injected("server: fault left to the controller", self.node);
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
        let server = ServerId((id + self.rng.u32(1..SERVERS)) % SERVERS);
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
        let (store, key) = (&self.stage.store, self.node.to_string());
        if self.node == Node::Emulator {
            let Some(usual) = self.insist(|| store.faults()).await else { return };
            self.insist(|| async { store.set_faults(&worsen(usual)).await }).await;
            self.linger().await;
            self.insist(|| store.set_faults(&usual)).await;
        } else {
            let faults = worsen(Faults::default());
            self.insist(|| store.set_faults_for(&key, &faults)).await;
            self.linger().await;
            self.insist(|| store.clear_faults_for(&key)).await;
        }
    }

    /// Holds a server's requests, and lets them go once another process has taken its place.
    async fn hold(&mut self, hold: Hold) {
        let Lane { stage: Stage { store, cluster, .. }, node, .. } = *self;
        let hold = hold.sent_by(node.to_string());
        let Some(id) = self.insist(|| store.hold(hold.clone())).await else { return };
        self.linger().await;
        cluster.kill(node).await;
        let mut rng = self.rng.fork();
        let release = async {
            dawdle(&mut rng, LONGEST_FAULT_MS).await;
            // A store that was restarted meanwhile has forgotten the hold, and refuses.
            self.insist(|| store.release(id)).await;
        };
        self.must(tokio::join!(cluster.start(node), release).0);
    }

    /// Repeats a call to the emulator, which its own lane may have killed, until it is answered.
    async fn insist<T, F>(&self, call: impl Fn() -> F) -> Option<T>
    where
        F: Future<Output = Result<T, ControlError>>,
    {
        let answered = async {
            loop {
                match call().await {
                    Err(ControlError::Unreachable(_)) => sleep(Duration::from_millis(50)).await,
                    outcome => return outcome.ok(),
                }
            }
        };
        timeout(PATIENCE, answered).await.ok().flatten()
    }

    /// A running process's directory is copied too: that is what a snapshot of its disk would hold.
    async fn keep_copy(&self) {
        if self.node != Node::Emulator {
            self.must(disk::copy(self.stage.cluster.dir_of(self.node), self.old_copy()).await);
        }
    }

    fn old_copy(&self) -> std::path::PathBuf {
        self.stage.cluster.dir_of(self.node).with_extension("old")
    }

    async fn revive_if_crashed(&self) {
        let Lane { stage, node, .. } = *self;
        if stage.cluster.pid(node).is_none() {
            stage.broke(format!("{node} ended by itself: {}", stage.cluster.ended(node).await));
            self.must(stage.cluster.start(node).await);
        }
    }

    fn must(&self, outcome: Result<(), impl Debug>) {
        outcome.unwrap_or_else(|why| self.stage.broke(format!("{}: {why:?}", self.node)));
    }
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
        stall: 0.05,
        stall_s: 6.0,
        ..usual
    }
}
