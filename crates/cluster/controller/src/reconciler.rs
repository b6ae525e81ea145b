//! Makes the calls and the revocations that the names' states ask for.
//!
//! Each name has at most one call under way. The call is repeated for as long as the state asks for
//! it, and dropped as soon as the state asks for another, so a frozen server holds up nothing that
//! has moved on. The loop remembers nothing that matters.

mod batches;

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_protocol::control::Outcome;
use tidewell_types::{Error, ServerId, TenantName};
use tokio::sync::oneshot::error::TryRecvError;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use crate::ledger::Ledger;
use crate::metrics::Metrics;
use crate::placement::Placement;
use crate::probe::WATCH_PERIOD;
use crate::revoker::Revoker;
use crate::servers::Servers;
use crate::tenant::{Action, Call, Event, obstacle_error};

/// How often to look for servers that have fallen silent or come back.
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// A leader that is short of cores reviews more rarely, so that heartbeats get the ledger in between.
const REST_PER_REVIEW_TIME: u32 = 8;
const LONGEST_REST: Duration = Duration::from_secs(2);
const FIRST_RETRY: Duration = Duration::from_millis(5);
const SLOWEST_RETRY: Duration = Duration::from_secs(2);
/// How long the first read of a head may take. Each slow read doubles this for the next.
const FIRST_READ_LIMIT: Duration = Duration::from_secs(2);
const MOST_DOUBLINGS: u32 = 9;

/// The calls to a server that queue together.
///
/// A head that the store does not answer for occupies one of the server's connections to the store,
/// and a small server has only 112 for all its attaches and commits. The two lanes of reads together
/// are therefore narrower than that.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Lane {
    Orders,
    /// Purges are slow, and nobody is waiting for them.
    Purges,
    Reads,
    /// Reads of the heads whose last read was slow, which must not hold up the others.
    SlowReads,
}

impl Lane {
    fn of(action: &Action, was_slow: bool) -> Lane {
        match action {
            Action::Purge => Lane::Purges,
            Action::Inspect if was_slow => Lane::SlowReads,
            Action::Inspect => Lane::Reads,
            _ => Lane::Orders,
        }
    }

    /// Each call takes a connection, so the lanes of a large cluster are narrower.
    fn width(self, servers: usize) -> usize {
        match self {
            Lane::Orders => (4096 / servers.next_power_of_two()).clamp(16, 256),
            Lane::Reads => 64,
            Lane::Purges | Lane::SlowReads => 16,
        }
    }
}

#[derive(Clone, Default)]
pub(crate) struct Lanes(Arc<Mutex<Queues>>);

type Queues = HashMap<(ServerId, Lane, usize), Arc<Semaphore>>;

impl Lanes {
    fn queue(&self, server: ServerId, lane: Lane, servers: usize) -> Arc<Semaphore> {
        let width = lane.width(servers);
        let new = || Arc::new(Semaphore::new(width));
        self.0.lock().entry((server, lane, width)).or_insert_with(new).clone()
    }
}

#[derive(Clone)]
pub(crate) struct Reconciler {
    pub(crate) ledger: Arc<Ledger>,
    pub(crate) servers: Servers,
    pub(crate) revoker: Arc<Revoker>,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) lanes: Lanes,
}

/// A name's call, from when the loop asks for it until it has ended.
struct PendingCall {
    name: TenantName,
    call: Call,
    /// The size of the cluster at that time.
    servers: usize,
    /// Nothing is sent on this. The loop drops its end to call the call off, and sees when this end is dropped.
    wanted: oneshot::Sender<()>,
}

impl Reconciler {
    /// Runs until the ledger is closed. Dropping it ends every call.
    pub(crate) async fn run(&self) -> Result<(), Error> {
        let mut under_way: HashMap<TenantName, (Call, oneshot::Receiver<()>)> = HashMap::new();
        let mut revoking = JoinSet::new();
        let mut review = interval(REVIEW_INTERVAL);
        review.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut watch = interval(WATCH_PERIOD);
        watch.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let touched = tokio::select! {
                biased;
                _ = review.tick() => {
                    // A state may ask again for the very call whose task has just ended.
                    under_way.retain(|_, (_, end)| end.try_recv() == Err(TryRecvError::Empty));
                    while revoking.try_join_next().is_some() {}
                    None
                }
                _ = watch.tick() => Some(Vec::new()),
                names = self.ledger.touched() => Some(Vec::from_iter(names)),
            };
            let is_review = touched.is_none();
            let plan = self.ledger.with(|placement| {
                let now = Instant::now();
                let mut revocations = placement.revoke_suspects(now);
                self.metrics.failed_over.inc_by(placement.fail_over_suspects(now) as u64);
                let mut names = touched.unwrap_or_else(|| self.review(placement, now));
                names.sort_by_cached_key(|name| Reverse(placement.weight(name).rank()));
                names.iter().for_each(|name| placement.hand_over_if_stuck(name, now));
                revocations.extend(placement.make_revocations(&names, now));
                let with_call = |name| (placement.next_call(&name, now), name);
                let mut calls = Vec::from_iter(names.into_iter().map(with_call));
                calls.retain(|(call, name)| call.as_ref() != under_way.get(name).map(|it| &it.0));
                let with_order = |(call, name): (Option<Call>, _)| {
                    (call.as_ref().and_then(|it| placement.attach_order(&name, it)), call, name)
                };
                let calls = Vec::from_iter(calls.into_iter().map(with_order));
                (revocations, calls, placement.roster().size(), now.elapsed())
            });
            let (revocations, calls, servers, planning_time) = plan.await?;
            let rest = LONGEST_REST.min(planning_time * REST_PER_REVIEW_TIME);
            if is_review && rest > REVIEW_INTERVAL {
                review.reset_after(rest);
            }
            for revocation in revocations {
                revoking.spawn(self.revoker.clone().carry_out(revocation));
            }
            let mut new_calls = Vec::new();
            for (order, call, name) in calls {
                under_way.remove(&name);
                let Some(call) = call else { continue };
                let (wanted, end) = oneshot::channel();
                under_way.insert(name.clone(), (call.clone(), end));
                new_calls.push((PendingCall { name, call, servers, wanted }, order));
            }
            self.begin_all(new_calls);
        }
    }

    /// Does what has become due, and returns the next of the names that have work left.
    fn review(&self, placement: &mut Placement, now: Instant) -> Vec<TenantName> {
        self.metrics.failed_over.inc_by(placement.fail_over(now) as u64);
        placement.review(now);
        placement.next_to_review()
    }

    fn begin_alone(
        &self,
        PendingCall { name, call, servers, mut wanted }: PendingCall,
        delay: Duration,
    ) {
        let reconciler = self.clone();
        let repeating = async move {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            reconciler.repeat(name, call, servers).await
        };
        tokio::spawn(async move {
            tokio::select! { biased; () = wanted.closed() => {}, _ = Box::pin(repeating) => {} }
        });
    }

    /// Makes a call again and again, until the name no longer asks for it.
    async fn repeat(self, name: TenantName, call: Call, servers: usize) -> Result<(), Error> {
        let mut pause = FIRST_RETRY;
        let mut has_warned = false;
        let mut slow_calls = 0;
        loop {
            let queue =
                self.lanes.queue(call.run.server, Lane::of(&call.action, slow_calls > 0), servers);
            let permit = queue.acquire().await;
            // This also checks that the controller still leads, as a change demands (rule 11).
            let details = self.ledger.without_waiting(|placement| {
                placement.next_call(&name, Instant::now()).filter(|wanted| *wanted == call)?;
                Some((placement.tenant(&name)?.receipts(), placement.unix_ms()))
            });
            let Some((receipts, unix_ms)) = details? else { return Ok(()) };
            let began = Instant::now();
            let answer = self.servers.call(&name, &call, &receipts, unix_ms);
            let answer = match call.action {
                Action::Inspect => {
                    let limit = FIRST_READ_LIMIT * (1 << MOST_DOUBLINGS.min(slow_calls));
                    let late = |_| Err(Error::unavailable("its head was not read in time"));
                    timeout(limit, answer).await.unwrap_or_else(late)
                }
                _ => answer.await,
            };
            drop(permit);
            slow_calls = if began.elapsed() < FIRST_READ_LIMIT { 0 } else { slow_calls + 1 };
            self.metrics.calls.inc();
            let failure = match &answer {
                Ok(Outcome::Blocked(obstacle)) => Some(obstacle_error(obstacle)),
                answer => answer.as_ref().err().cloned(),
            };
            if let Some(why) = failure {
                self.metrics.failed_calls.inc();
                if !has_warned {
                    let Call { action, run, .. } = &call;
                    tracing::warn!(tenant = %name, ?action, server = %run.server, "{why}");
                    has_warned = true;
                }
            }
            self.ledger.without_waiting(|placement| {
                let now = Instant::now();
                match &answer {
                    Ok(outcome) => placement.answered(&name, &call, &receipts, outcome, now),
                    Err(why) => placement.apply(&name, Event::Failed(why.clone()), now),
                }
            })?;
            sleep(pause).await;
            pause = SLOWEST_RETRY.min(pause * 2);
        }
    }
}
