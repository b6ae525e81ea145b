//! Compaction: keeps reads shallow and files few, and drops history below the horizon.
//!
//! A job reads committed strata, or [proven copies](from_tails) of them, and uploads its output as it goes.
//! Readers see nothing of it before its one commit, so a job that fails or is cut short leaves only
//! unnamed objects behind.
//!
//! A long job holds up nobody. Jobs share the server's memory in [turns](turn), and a tenant's new
//! deltas are merged beside its own long job. Such a merge takes only strata above that job's inputs.
//! It is abandoned if it outlasts that job and images are due, since those are far cheaper.

mod beneath;
pub mod buffers;
mod from_tails;
mod image;
pub mod inline_run;
mod job;
mod merge;
mod plan;
pub mod policy;
mod refusal;
mod scan;
pub mod scheduler;
mod turn;
pub mod uncut;

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tidewell_layer::Stratum;
use tidewell_types::{Error, Lsn};
use tokio::sync::oneshot;
use tokio::time::{sleep, sleep_until, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use self::job::FirstTurn;
use self::plan::{
    MAX_DEPTH, Plan, Postponement, Strata, above_damage, are_images_due, leave_room, plan_above,
    plan_around, plan_thorough,
};
use self::policy::Debt;
use self::turn::{FINISHING_TURN, SHORTEST_TURN};
use crate::state::attachment::Attachment;
use crate::state::damage::Place;

const RETRY_AFTER: Duration = Duration::from_secs(2);
/// A job that waits for its turn looks at its tenant again this often.
const REVIEW_PERIOD: Duration = Duration::from_millis(500);

/// Who wants a job done.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Requester {
    Server,
    /// Somebody is waiting for the answer.
    Operator,
    /// The merge of an inline run, which does not queue.
    InlineRun,
}

impl Requester {
    fn urgency(self, attachment: &Attachment) -> Debt {
        match self {
            Requester::Server => debt(attachment),
            Requester::Operator | Requester::InlineRun => Debt::SLOWS_INGEST,
        }
    }
}

/// Which merges may run beside a job.
#[derive(Clone, Copy)]
struct Beside<'a> {
    /// They take only deltas above this position.
    floor: Lsn,
    most_bytes: u64,
    /// Beside a job that should be short, they wait until it has proved slow and the tenant is deep.
    is_job_long: bool,
    /// If the job is itself a merge beside others, this tells when the first of those has ended.
    first_ended: Option<&'a CancellationToken>,
}

/// A standing job.
pub async fn compact_when_woken(attachment: Arc<Attachment>) -> Result<(), Error> {
    let (context, mut postponement) = (&attachment.context, Postponement::default());
    loop {
        let (damaged, retry_at) = attachment.damage.to_avoid().unzip();
        if !is_job_due(&attachment, damaged) {
            let woken = attachment.wake.compactor.notified();
            match retry_at {
                Some(retry_at) => drop(Box::pin(timeout_at(retry_at, woken)).await),
                None => woken.await,
            }
            continue;
        }
        sleep_until(context.started + context.config.compaction_delay).await;
        drop(context.compaction_paused.subscribe().wait_for(|&paused| !paused).await);
        if let Err(error) = Box::pin(compact_once(&attachment, &mut postponement)).await {
            attachment.check_live()?;
            sleep(pause_after(&attachment, &error)).await;
        }
    }
}

/// Makes images at `tip`, which is durable, merges small files, and drops what has expired.
pub async fn compact_thoroughly(attachment: Arc<Attachment>, tip: Lsn) -> Result<(), Error> {
    // The answer does not wait for a merge that is still running beside the last step.
    let (answer, answered) = oneshot::channel();
    drop(attachment.spawn(|attachment| async move {
        let _alone = attachment.compacting.lock().await;
        // The horizon may have passed `tip` by now, and the steps make images there too.
        let horizon = attachment.progress().horizon;
        inline_run::release_all(&attachment).await;
        let floor = tip.max(horizon);
        let beside = Beside { floor, most_bytes: u64::MAX, is_job_long: true, first_ended: None };
        let steps = take_thorough_steps(&attachment, horizon, tip);
        merge_beside(&attachment, beside, steps.map(|result| drop(answer.send(result)))).await;
        Ok(())
    }));
    answered.await.unwrap_or_else(|_| Err(attachment.moved()))
}

async fn take_thorough_steps(attachment: &Attachment, horizon: Lsn, tip: Lsn) -> Result<(), Error> {
    let next_step = || {
        let view = attachment.reader.view.load();
        plan_thorough(view.compactable(), horizon, tip, attachment.layer_bytes())
    };
    while let Some(plan) = next_step() {
        job::run(attachment, &plan, Requester::Operator, FirstTurn::default(), pending().boxed())
            .await?;
    }
    Ok(())
}

/// Deltas that damage keeps compaction from covering do not count.
fn debt(attachment: &Attachment) -> Debt {
    let view = attachment.reader.view.load();
    let sound = || above_damage(view.compactable(), attachment.damage.highest());
    Debt::by_depth(sound()).max(Debt::by_reads(sound(), attachment.reader.traffic.excess_reads()))
}

/// The debt that back-pressure goes by. While compaction is paused there is none. The inline run
/// counts only if it takes the tenant to the limit of its depth.
pub fn debt_against_ingest(attachment: &Attachment) -> Debt {
    let view = attachment.reader.view.load();
    if view.index_load.is_shallow || *attachment.context.compaction_paused.borrow() {
        return Debt::default();
    }
    let with_run = weigh(attachment, view.index.map().iter());
    if with_run >= Debt::STOPS_INGEST { with_run } else { weigh(attachment, view.compactable()) }
}

fn debt_by_size(attachment: &Attachment) -> Debt {
    weigh(attachment, attachment.reader.view.load().compactable())
}

fn weigh<'a>(attachment: &Attachment, strata: impl Strata<'a>) -> Debt {
    let sound = above_damage(strata, attachment.damage.highest());
    Debt::by_size(sound, attachment.context.config.layer_bytes, *attachment.backlog_end.lock())
}

fn is_job_due(attachment: &Attachment, damaged: Option<Place>) -> bool {
    next_plan(attachment, damaged, &mut Postponement::default()).is_some()
}

fn next_plan(
    attachment: &Attachment,
    damaged: Option<Place>,
    postponement: &mut Postponement,
) -> Option<Plan> {
    let view = attachment.reader.view.load();
    let (strata, horizon, layer_bytes) =
        (view.compactable(), view.horizon, attachment.layer_bytes());
    match damaged {
        Some(damaged) => plan_around(strata, horizon, layer_bytes, damaged),
        // Without a writer, each merge before a long job brings it nearer and makes room above it.
        None if attachment.progress().ingested.lsn <= *attachment.backlog_end.lock() => {
            plan::plan(strata, horizon, layer_bytes)
        }
        None => (postponement.plan(strata.clone(), horizon, layer_bytes))
            .map(|plan| leave_room(plan, strata, layer_bytes)),
    }
}

async fn compact_once(
    attachment: &Attachment,
    postponement: &mut Postponement,
) -> Result<(), Error> {
    let _alone = attachment.compacting.lock().await;
    let so_far = *postponement;
    let plan = || {
        // Only the plan that is carried out counts.
        *postponement = so_far;
        next_plan(attachment, attachment.damage.to_avoid().map(|(place, _)| place), postponement)
    };
    let Some((plan, first_turn)) = job::plan_first_turn(attachment, plan).await else {
        return Ok(());
    };
    run_with_merges(attachment, plan, first_turn, u64::MAX, None).await
}

/// Runs a job, and beside it merges of up to `most_bytes`.
fn run_with_merges<'a>(
    attachment: &'a Attachment,
    plan: Plan,
    first_turn: FirstTurn<'a>,
    most_bytes: u64,
    first_ended: Option<&'a CancellationToken>,
) -> BoxFuture<'a, Result<(), Error>> {
    Box::pin(async move {
        let end = plan.inputs().last().map(Stratum::end);
        let superseded = match first_ended.zip(end) {
            Some((first_ended, end)) => images_wait_for(attachment, first_ended, end).boxed(),
            None => pending().boxed(),
        };
        let job = Box::pin(job::run(attachment, &plan, Requester::Server, first_turn, superseded));
        let Some(floor) = end else { return job.await };
        let is_job_long = plan.is_long(attachment.layer_bytes());
        merge_beside(attachment, Beside { floor, most_bytes, is_job_long, first_ended }, job).await
    })
}

/// Resolves when only merges keep the tenant from the images that would cover its deltas up to `end`.
async fn images_wait_for(attachment: &Attachment, first_ended: &CancellationToken, end: Lsn) {
    let mut commits = attachment.commits();
    first_ended.cancelled().await;
    while !would_be_covered(attachment, end) {
        drop(commits.changed().await);
    }
}

fn would_be_covered(attachment: &Attachment, end: Lsn) -> bool {
    attachment.damage.to_avoid().is_none()
        && are_images_due(attachment.reader.view.load().compactable(), end)
}

/// Merges the flushes that arrive during `job`. Such a merge may be long too, and so has merges beside
/// it. Those are at most half its size, so that the whole ends soon after `job`.
async fn merge_beside<T>(
    attachment: &Attachment,
    beside: Beside<'_>,
    job: impl Future<Output = T>,
) -> T {
    let done = CancellationToken::new();
    let job = async {
        let _done = done.drop_guard_ref();
        job.await
    };
    let merges = async {
        if !beside.is_job_long {
            // Merges would take turns with it, and cut the chains that it may be about to cover.
            let is_nearly_slowed = async {
                sleep(SHORTEST_TURN).await;
                while debt_by_size(attachment) < Debt::URGENT {
                    sleep(REVIEW_PERIOD).await;
                }
            };
            done.run_until_cancelled(Box::pin(timeout(FINISHING_TURN, is_nearly_slowed))).await;
        }
        while let Some((plan, first_turn)) =
            done.run_until_cancelled(next_merge(attachment, beside)).await
        {
            let (most_bytes, first_ended) =
                (plan.input_bytes() / 2, beside.first_ended.or(Some(&done)));
            if let Err(error) =
                run_with_merges(attachment, plan, first_turn, most_bytes, first_ended).await
            {
                done.run_until_cancelled(sleep(pause_after(attachment, &error))).await;
            }
        }
    };
    tokio::join!(biased; job, merges).0
}

/// Waits until a merge is due beside a job, and for its first turn.
async fn next_merge<'a>(attachment: &'a Attachment, beside: Beside<'_>) -> (Plan, FirstTurn<'a>) {
    let (context, mut commits) = (&attachment.context, attachment.commits());
    sleep_until(context.started + context.config.compaction_delay).await;
    let plan = || {
        let view = attachment.reader.view.load();
        let damaged = attachment.damage.to_avoid().map(|(place, _)| place.end());
        let is_due = beside.is_job_long || view.deltas_on_top(MAX_DEPTH) == MAX_DEPTH;
        let floor = beside.floor.max(damaged.unwrap_or_default());
        let plan = is_due.then(|| plan_above(view.compactable(), floor, beside.most_bytes))??;
        // It would be abandoned at once, and planned again.
        let is_superseded = beside.first_ended.is_some_and(CancellationToken::is_cancelled)
            && would_be_covered(attachment, plan.inputs().last()?.end());
        (!is_superseded).then_some(plan)
    };
    loop {
        drop(context.compaction_paused.subscribe().wait_for(|&paused| !paused).await);
        if let Some(admitted) = Box::pin(job::plan_first_turn(attachment, plan)).await {
            return admitted;
        }
        drop(commits.changed().await);
    }
}

/// Reports a job's failure, and says how long to wait before the next.
fn pause_after(attachment: &Attachment, error: &Error) -> Duration {
    tracing::warn!(tenant = %attachment.namespace.tenant, %error, "a compaction failed");
    RETRY_AFTER.mul_f64(1.0 + attachment.context.jitter())
}
