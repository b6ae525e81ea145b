//! Compaction: keeps reads shallow and files few, and drops history below the horizon.
//!
//! A job reads committed strata, or [proven copies](from_memory) of them, and uploads its output as it goes.
//! Readers see nothing of it before its one commit, so a job that fails or is cut short leaves only
//! unnamed objects behind.
//!
//! A long job holds up nobody. Jobs share the server's memory in [turns](turn), and a tenant's own
//! long job has [others beside it](beside). A large job runs in [parts].

mod beneath;
mod beside;
pub mod buffers;
pub mod depth;
mod from_memory;
mod image;
mod imaging;
pub mod inline_run;
mod job;
pub mod load_tails;
mod merge;
pub mod overhang;
mod page_history;
pub mod parts;
mod plan;
mod readahead;
mod refusal;
mod requester;
mod scan;
pub mod scheduler;
pub mod turn;
pub mod uncut;

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tidewell_types::{Error, Lsn};
use tokio::sync::oneshot;
use tokio::time::{sleep, sleep_until, timeout_at};

use self::beside::Beside;
use self::job::FirstTurn;
pub use self::merge::MAX_CHAIN;
pub use self::plan::{BYTES_PER_READ, Demand, TopSizes};
use self::plan::{Plan, plan_around, plan_thorough};
use self::requester::Requester;
use crate::gc::retention::expire_now;
use crate::state::attachment::Attachment;
use crate::state::view::View;

const RETRY_AFTER: Duration = Duration::from_secs(2);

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
    expire_now(&attachment).await?;
    // The answer does not wait for a merge that is still running beside the last step.
    let (answer, answered) = oneshot::channel();
    drop(attachment.spawn(|attachment| async move {
        let _alone = attachment.compacting.lock().await;
        // The horizon may have passed `tip` by now, and the steps make images there too.
        let horizon = attachment.progress().horizon;
        inline_run::release_all(&attachment).await;
        let floor = tip.max(horizon);
        let beside = Beside::Merges { floor, most_bytes: u64::MAX, first_ended: None };
        let steps = take_thorough_steps(&attachment, horizon, tip);
        beside.run_during(&attachment, steps.map(|result| drop(answer.send(result)))).await;
        Ok(())
    }));
    answered.await.unwrap_or_else(|_| Err(attachment.moved()))
}

async fn take_thorough_steps(
    attachment: &Arc<Attachment>,
    horizon: Lsn,
    tip: Lsn,
) -> Result<(), Error> {
    let next_step = || {
        let view = attachment.reader.view.load();
        plan_thorough(view.compactable(), horizon, tip, attachment.layer_bytes())
            .or_else(|| overhang::plan(&view.index, None))
    };
    while let Some(plan) = next_step() {
        job::run(attachment, &plan, Requester::Operator, FirstTurn::default(), pending().boxed())
            .await?;
    }
    Ok(())
}

fn next_plan(attachment: &Attachment) -> Option<Plan> {
    let view = attachment.reader.view.load();
    plan_for_horizon(attachment, &view, view.horizon)
}

fn plan_for_horizon(attachment: &Attachment, view: &View, horizon: Lsn) -> Option<Plan> {
    let (strata, layer_bytes) = (view.compactable(), attachment.layer_bytes());
    let demand = attachment.demand();
    match attachment.damage.to_avoid() {
        Some((damaged, _)) => plan_around(strata, horizon, layer_bytes, demand, damaged),
        None => plan::plan(strata, horizon, layer_bytes, demand),
    }
    .or_else(|| uncut::plan(attachment, view))
    // A branch copies nothing until it has log of its own. What it inherits never holds its log back.
    .filter(|plan| matches!(plan, Plan::Collect(_)) || !view.index.is_unwritten_branch())
}

async fn compact_once(attachment: &Arc<Attachment>) -> Result<(), Error> {
    let _alone = attachment.compacting.lock().await;
    let admitted = job::plan_first_turn(attachment, || next_plan(attachment)).await;
    let Some((plan, first_turn)) = admitted else { return Ok(()) };
    beside::run(attachment, plan, first_turn, u64::MAX, None).await
}

/// Reports a job's failure, and says how long to wait before the next.
fn pause_after(attachment: &Attachment, error: &Error) -> Duration {
    tracing::warn!(tenant = %attachment.namespace.tenant, %error, "a compaction failed");
    RETRY_AFTER.mul_f64(1.0 + attachment.context.jitter())
}
