//! What is done to the bank. After each fault, transfers must be saved again before the next.

use std::collections::BTreeMap;
use std::time::Duration;

use rustix::process::Signal;
use tidewell_emulator::Faults;
use tidewell_local::Node;
use tidewell_protocol::http::Migrate;
use tidewell_types::ServerId;
use tokio::time::{Instant, sleep};

use super::clients::{Clients, WRITERS};
use crate::rig::Rig;

/// How many transfers are saved between two faults.
const TRANSFERS: usize = 15;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Restart,
    Wipe,
    Failover,
    PauseServer,
    Migrate,
    /// The old owner is not told.
    ForceMigrate,
    KillWriter,
    KillWritersAndServer,
    /// The others carry on from a server that has lost the paused writer's log.
    PauseWriterAndRestart,
    StoreErrors,
    CompactAndEvict,
}

const FAULTS: [Fault; 11] = {
    use Fault::*;
    [
        Restart,
        Wipe,
        Failover,
        PauseServer,
        Migrate,
        ForceMigrate,
        KillWriter,
        KillWritersAndServer,
        PauseWriterAndRestart,
        StoreErrors,
        CompactAndEvict,
    ]
};

/// Injects every fault once, in a random order, and again until `least` has passed. Then it stops
/// the clients.
pub async fn inject(
    rig: &Rig,
    clients: &Clients,
    seed: u64,
    least: Duration,
) -> BTreeMap<Fault, u32> {
    let (mut random, start) = (fastrand::Rng::with_seed(seed), Instant::now());
    let mut counts = BTreeMap::new();
    rig.store().set_faults(&slow_store()).await.unwrap();
    while counts.is_empty() || start.elapsed() < least {
        let mut round = FAULTS;
        random.shuffle(&mut round);
        for fault in round {
            clients.progress(TRANSFERS).await;
            sleep(Duration::from_millis(random.u64(..30))).await;
            inject_one(rig, clients, fault, &mut random).await;
            *counts.entry(fault).or_default() += 1;
        }
    }
    clients.progress(TRANSFERS).await;
    clients.stop.cancel();
    counts
}

/// Nearly always, some commit is then ingested and not yet durable.
fn slow_store() -> Faults {
    Faults { latency_ms: 5.0, latency_p99_ms: 40.0, ..Faults::default() }
}

async fn inject_one(rig: &Rig, clients: &Clients, fault: Fault, random: &mut fastrand::Rng) {
    let tenant = rig.tenant("bank");
    let ServerId(number) = tenant.route().await.unwrap().server;
    let (owner, victim) = (Node::Server(number), random.usize(..WRITERS.len()));
    let signal_victim = |signal| {
        clients.with_writers(|writer, process| {
            if writer == victim {
                process.signal(signal);
            }
        })
    };
    match fault {
        Fault::Restart => rig.restart(owner).await,
        Fault::Wipe => rig.wipe(owner).await,
        Fault::Failover => {
            rig.cluster.kill(owner).await;
            clients.progress(TRANSFERS).await;
            rig.wipe(owner).await;
        }
        Fault::PauseServer => {
            rig.cluster.pause(owner).await.unwrap();
            clients.progress(TRANSFERS).await;
            rig.cluster.resume(owner).unwrap();
        }
        Fault::Migrate | Fault::ForceMigrate => {
            let servers = rig.cluster.nodes().filter(|it| matches!(it, Node::Server(_))).count();
            let server = ServerId((number + 1) % servers as u32);
            let migrate = Migrate { server, force: fault == Fault::ForceMigrate };
            rig.client.migrate(tenant.name(), &migrate).await.unwrap();
        }
        Fault::KillWriter => signal_victim(Signal::KILL),
        Fault::KillWritersAndServer => {
            clients.with_writers(|_, process| process.signal(Signal::KILL));
            rig.wipe(owner).await;
        }
        Fault::PauseWriterAndRestart => {
            signal_victim(Signal::STOP);
            rig.restart(owner).await;
            clients.progress(TRANSFERS).await;
            signal_victim(Signal::CONT);
        }
        Fault::StoreErrors => {
            let failing = Faults { put_error: 0.2, get_error: 0.2, ..slow_store() };
            rig.store().set_faults(&failing).await.unwrap();
            clients.progress(TRANSFERS).await;
            rig.store().set_faults(&slow_store()).await.unwrap();
        }
        Fault::CompactAndEvict => {
            tenant.compact().await.unwrap();
            tenant.evict().await.unwrap();
        }
    }
}
