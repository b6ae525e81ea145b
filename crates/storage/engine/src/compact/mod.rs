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
pub mod depth;
mod from_tails;
mod image;
pub mod inline_run;
mod job;
pub mod load_tails;
mod merge;
mod plan;
mod readahead;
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
use tokio::time::{sleep, sleep_until, timeout_at};
use tokio_util::sync::CancellationToken;

use self::depth::URGENT_DEPTH;
use self::job::FirstTurn;
pub use self::plan::{Demand, TopSizes};
use self::plan::{Plan, are_images_due, plan_above, plan_around, plan_thorough};
use crate::state::attachment::Attachment;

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
    /// A load of tails. It does not queue either, and reads with the priority of the readers that it relieves.
    Readers,
}

impl Requester {
    fn urgency(self, attachment: &Attachment) -> usize {
        match self {
            Requester::Server => depth::urgency(attachment),
            Requester::Operator | Requester::InlineRun | Requester::Readers => URGENT_DEPTH,
        }
    }
}

/// Which merges may run beside a job.
#[derive(Clone, Copy)]
struct Beside<'a> {
    /// They take only deltas above this position.
    floor: Lsn,
    most_bytes: u64,
    /// If the job is itself a merge beside others, this tells when the first of those has ended.
    first_ended: Option<&'a CancellationToken>,
}

/// A standing job.
pub async fn compact_when_woken(attachment: Arc<Attachment>) -> Result<(), Error> {
    let context = &attachment.context;
    loop {
        let retry_at = attachment.damage.to_avoid().map(|(_, retry_at)| retry_at);
        if next_plan(&attachment).is_none() {
            let woken = async {
                tokio::select! {
                    biased;
                    () = attachment.wake.compactor.notified() => {}
                    () = attachment.reader.traffic.excess_reads_grew.notified() => {}
                }
            };
            match retry_at {
                Some(retry_at) => drop(Box::pin(timeout_at(retry_at, woken)).await),
                None => woken.await,
            }
            continue;
        }
        sleep_until(context.started + context.config.compaction_delay).await;
        drop(context.compaction_paused.subscribe().wait_for(|&paused| !paused).await);
        if let Err(error) = Box::pin(compact_once(&attachment)).await {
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
        let beside = Beside { floor, most_bytes: u64::MAX, first_ended: None };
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

fn next_plan(attachment: &Attachment) -> Option<Plan> {
    let view = attachment.reader.view.load();
    let (strata, layer_bytes) = (view.compactable(), attachment.layer_bytes());
    let demand = attachment.demand();
    match attachment.damage.to_avoid() {
        Some((damaged, _)) => plan_around(strata, view.horizon, layer_bytes, demand, damaged),
        None => plan::plan(strata, view.horizon, layer_bytes, demand),
    }
    .or_else(|| uncut::plan(attachment, &view))
    // A branch copies nothing until it has log of its own. What it inherits never holds its log back.
    .filter(|plan| matches!(plan, Plan::Collect(_)) || !view.index.is_unwritten_branch())
}

async fn compact_once(attachment: &Attachment) -> Result<(), Error> {
    let _alone = attachment.compacting.lock().await;
    let admitted = job::plan_first_turn(attachment, || next_plan(attachment)).await;
    let Some((plan, first_turn)) = admitted else { return Ok(()) };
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
        merge_beside(attachment, Beside { floor, most_bytes, first_ended }, job).await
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
        && are_images_due(attachment.reader.view.load().compactable(), end, attachment.demand())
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
        let floor = beside.floor.max(damaged.unwrap_or_default());
        let plan = plan_above(view.compactable(), floor, beside.most_bytes, attachment.demand())?;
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
