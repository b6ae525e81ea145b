//! Makes the servers agree with the wanted placement.
//!
//! Each name has at most one call under way: the one that its record asks for now. The call is
//! repeated until it is answered, and dropped as soon as the record asks for another, so a frozen
//! server holds up nothing that has moved on. The loop remembers nothing that matters.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tidewell_protocol::control::{Ended, Outcome};
use tidewell_types::{Error, ErrorCode, ServerId, TenantName};
use tokio::sync::Semaphore;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::ledger::Ledger;
use crate::metrics::Metrics;
use crate::placement::{Action, Call, Placement, is_lack_of_room, is_later_format};
use crate::servers::Servers;

/// How often to look for servers that have fallen silent or come back.
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
const FIRST_RETRY: Duration = Duration::from_millis(20);
const SLOWEST_RETRY: Duration = Duration::from_secs(2);
const CALLS_PER_SERVER: usize = 256;
/// Purges are slow and nobody is waiting, so they queue apart from the other calls.
const PURGES_PER_SERVER: usize = 16;

#[derive(Clone)]
pub(crate) struct Converger {
    pub(crate) ledger: Arc<Ledger>,
    pub(crate) servers: Servers,
    pub(crate) metrics: Arc<Metrics>,
}

impl Converger {
    /// Runs until the ledger is closed. Dropping it ends every call.
    pub(crate) async fn run(&self) -> Result<(), Error> {
        let mut under_way: HashMap<TenantName, (Call, AbortOnDropHandle<Result<(), Error>>)> =
            HashMap::new();
        let mut lanes: HashMap<(ServerId, bool), Arc<Semaphore>> = HashMap::new();
        let mut review = interval(REVIEW_INTERVAL);
        review.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let stirred = tokio::select! {
                biased;
                _ = review.tick() => {
                    // A record may ask again for the very call that was just answered. This comes
                    // before the records are read, so that they include each such answer.
                    under_way.retain(|_, (_, task)| !task.is_finished());
                    None
                }
                names = self.ledger.stirred() => Some(names),
            };
            let wanted = self.ledger.with(|placement| {
                let now = Instant::now();
                let mut names: Vec<_> = match stirred {
                    Some(names) => names.into_iter().collect(),
                    None => {
                        self.metrics.failed_over.inc_by(placement.fail_over(now) as u64);
                        placement.end_rests(now);
                        placement.forget_old_refusals(now);
                        placement.save_floors(now);
                        placement.end_acceptances();
                        placement.judge_lineages();
                        placement.unfinished().cloned().collect()
                    }
                };
                names.sort_by_cached_key(|name| Reverse(placement.weight(name)));
                names.iter().for_each(|name| placement.hand_over_if_stuck(name, now));
                let with_call = |name| (placement.next_call(&name, now), name);
                names.into_iter().map(with_call).collect::<Vec<_>>()
            });
            for (call, name) in wanted.await? {
                let Some(call) = call else {
                    under_way.remove(&name);
                    continue;
                };
                if under_way.get(&name).is_none_or(|(current, _)| *current != call) {
                    let is_purge = matches!(call.action, Action::Purge { .. });
                    let width = if is_purge { PURGES_PER_SERVER } else { CALLS_PER_SERVER };
                    let lane = lanes.entry((call.run.server, is_purge));
                    let lane = lane.or_insert_with(|| Arc::new(Semaphore::new(width))).clone();
                    let task = tokio::spawn(self.clone().insist(call.clone(), lane));
                    under_way.insert(name, (call, AbortOnDropHandle::new(task)));
                }
            }
        }
    }

    /// Lets a new owner open if its predecessor has ended, and has a tombstone outlast every lease.
    async fn settle_leases(&self, call: &Call, outcome: Option<Outcome>) -> Result<(), Error> {
        if let Some(Outcome::Ended { incarnation, generation }) = outcome
            && let Some(owner) =
                self.ledger.with(|it| it.successor(&call.tenant, generation)).await?
        {
            let ended = Ended { tenant: call.tenant.clone(), incarnation, generation };
            _ = self.servers.tell_ended(&owner, &ended).await;
        }
        if let Some(wait) = call.wait_for_leases(outcome) {
            sleep(wait).await;
        }
        Ok(())
    }

    async fn insist(self, call: Call, lane: Arc<Semaphore>) -> Result<(), Error> {
        let mut pause = FIRST_RETRY;
        loop {
            let floors = self.ledger.with(|it| it.floors_to_order(&call.tenant)).await?;
            let permit = lane.acquire().await;
            let answer = self.servers.call(&call, floors).await;
            drop(permit);
            self.metrics.calls.inc();
            let why = match answer {
                Ok(outcome) => {
                    self.settle_leases(&call, outcome).await?;
                    return self
                        .ledger
                        .with(|placement| placement.answered(&call, outcome, Instant::now()))
                        .await;
                }
                Err(why) => why,
            };
            self.metrics.failed_calls.inc();
            if pause == FIRST_RETRY {
                let Call { tenant, action, run, .. } = &call;
                tracing::warn!(%tenant, ?action, server = %run.server, "{why}; trying until it works");
            }
            let is_lasting =
                why.code == ErrorCode::Corrupt || is_later_format(&why) || is_lack_of_room(&why);
            let note = |placement: &mut Placement| {
                if is_lack_of_room(&why) {
                    placement.note_lack_of_room(&call.tenant, call.run.server, Instant::now());
                }
                placement.failed(&call, why);
            };
            self.ledger.with(note).await?;
            if is_lasting {
                self.ledger.wake(&call.tenant);
            }
            sleep(pause).await;
            pause = SLOWEST_RETRY.min(pause * 2);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use serde_json::{from_value, json};
    use tidewell_net::Network;
    use tokio::io::AsyncReadExt;
    use tokio::net::TcpListener;
    use tokio::time::timeout;
    use tokio_util::sync::CancellationToken;

    use super::*;
    use crate::servers::tests::{answer, take_request};
    use crate::{Embedded, Lease, Records, Timing};

    const HOUR: Duration = Duration::from_secs(3600);

    #[tokio::test]
    async fn a_call_that_is_wanted_again_just_after_its_answer_is_made_again() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let timing = Timing {
            silence: HOUR,
            failover: HOUR,
            hold: HOUR,
            handover: HOUR,
            operation: HOUR,
            rebalance: HOUR,
            second_purge: HOUR,
        };
        let placement = Placement::new(Records::default(), timing, Instant::now());
        let ledger = Arc::new(Ledger::new(placement, Lease::ENDLESS, CancellationToken::new()));
        let (dir, saver) = (tempfile::tempdir().unwrap(), ledger.clone());
        let mut storage = Embedded::open(dir.path()).unwrap();
        tokio::spawn(async move { saver.keep_saving(&mut storage).await });
        let claim = async |server: u32, generation: u64| {
            let holding = json!([{"tenant": "a", "incarnation": 1, "generation": generation}]);
            let run =
                json!({"server": server, "boot": 1, "address": "", "url": url, "holding": holding});
            let run = from_value(run).unwrap();
            ledger
                .with(|placement| placement.register(&run, Instant::now()))
                .await
                .unwrap()
                .unwrap();
        };
        claim(1, 2).await;
        let servers = Servers::new(&Network::default(), Default::default()).unwrap();
        let converger = Converger { ledger: ledger.clone(), servers, metrics: Arc::default() };
        let mut running = pin!(converger.run());

        // The loop runs only until a call comes, so it never sees that the detach was not wanted.
        for _ in 0..2 {
            claim(0, 1).await;
            let mut detach = tokio::select! {
                ended = &mut running => panic!("the loop ended: {ended:?}"),
                call = timeout(HOUR / 60, listener.accept()) => call.expect("no detach came").unwrap().0,
            };
            let crcs = take_request(&mut detach).await.unwrap();
            while detach.read_u8().await.unwrap() != b'}' {}
            answer(&mut detach, crcs, 200, "connection: close\r\n", "null").await;
            while ledger.with(|placement| placement.unfinished().len()).await.unwrap() > 0 {
                tokio::task::yield_now().await;
            }
        }
    }
}
