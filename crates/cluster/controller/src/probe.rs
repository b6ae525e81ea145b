//! Asks every server each second whether it is there, and at once if its heartbeat is late.
//!
//! Heartbeats show only that a server can open connections, and clients need it to accept them.
//! While clients report that they cannot reach some server, the ports for clients are probed too.
//! While they keep looking up a server's tenants, it is checked that its address leads to no other.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tidewell_protocol::control::HEARTBEAT_PERIOD;
use tidewell_types::{Error, ServerId};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use crate::ledger::Ledger;
use crate::servers::Servers;

const PERIOD: Duration = Duration::from_secs(1);
/// How often the leader looks for late heartbeats, and judges their servers.
pub(crate) const WATCH_PERIOD: Duration = Duration::from_millis(25);
/// A leader that keeps heartbeats waiting for this long makes gaps in them.
const LAG: Duration = Duration::from_millis(400);

/// Waits as a heartbeat does, for a thread and then for the ledger, and notes when that takes long.
pub(crate) async fn keep_watching_own_lag(ledger: Arc<Ledger>) -> Result<(), Error> {
    let mut due = Instant::now();
    loop {
        sleep_until(due).await;
        ledger.without_waiting(|placement| {
            let now = Instant::now();
            if now - due >= LAG {
                tracing::warn!(lag = ?(now - due), "the leader is behind, and takes no silence for a failure");
                placement.roster_mut().note_own_lag(now);
            }
            due = now + HEARTBEAT_PERIOD;
        })?;
    }
}

/// Runs until the ledger is closed. Each server has one question open, for at most `patience`.
pub(crate) async fn keep_probing(
    ledger: &Arc<Ledger>,
    servers: &Servers,
    patience: Duration,
) -> Result<(), Error> {
    let mut open: HashMap<ServerId, AbortOnDropHandle<_>> = HashMap::new();
    let mut connecting: HashMap<ServerId, AbortOnDropHandle<_>> = HashMap::new();
    let mut checking: HashMap<ServerId, AbortOnDropHandle<_>> = HashMap::new();
    let mut next_round = Instant::now();
    loop {
        let now = Instant::now();
        let is_round = now >= next_round;
        let runs = ledger.without_waiting(|it| match is_round {
            true => it.roster().runs(),
            false => it.roster().runs_unaccounted_for(now),
        })?;
        open.retain(|_, question| !question.is_finished());
        for run in runs {
            let (id, ledger, servers) = (run.server, ledger.clone(), servers.clone());
            let question = async move {
                let probed = servers.probe(&run, patience).await;
                ledger.with(|it| it.roster_mut().probed(&run, probed, Instant::now())).await
            };
            open.entry(id).or_insert_with(|| AbortOnDropHandle::new(tokio::spawn(question)));
        }
        if !is_round {
            sleep(WATCH_PERIOD).await;
            continue;
        }
        next_round = now + PERIOD;
        let ports = ledger.with(|it| it.roster().client_ports_to_probe(Instant::now())).await?;
        connecting.retain(|_, probe| !probe.is_finished());
        for (run, address) in ports {
            let (id, ledger, servers) = (run.server, ledger.clone(), servers.clone());
            let probe = async move {
                let has_greeted = servers.probe_client_port(&address, patience).await;
                ledger
                    .with(|it| {
                        it.roster_mut().probed_client_port(&run, has_greeted, Instant::now())
                    })
                    .await
            };
            connecting.entry(id).or_insert_with(|| AbortOnDropHandle::new(tokio::spawn(probe)));
        }
        let addresses = ledger.with(|it| it.roster().addresses_to_check(Instant::now())).await?;
        checking.retain(|_, check| !check.is_finished());
        for (run, address) in addresses {
            let (id, ledger, servers) = (run.server, ledger.clone(), servers.clone());
            let check = async move {
                let is_wrong = servers.leads_to_another(&address, &run, patience).await;
                ledger
                    .with(|it| it.roster_mut().checked_address(&run, is_wrong, Instant::now()))
                    .await
            };
            checking.entry(id).or_insert_with(|| AbortOnDropHandle::new(tokio::spawn(check)));
        }
    }
}
