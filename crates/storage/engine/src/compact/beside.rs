//! Keeps a tenant's long job from postponing what its newest deltas need.
//!
//! | The job | Beside it run | It is abandoned when |
//! |---|---|---|
//! | Images of the top | Merges above its inputs | |
//! | A merge or a fold of the top | The same | Images are due that would cover its inputs |
//! | A merge or a fold under an image | All jobs of the top | Its inputs can be collected |
//!
//! No two of a tenant's running jobs have a delta in common, and none removes what another reads.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tidewell_types::{Error, Lsn};
use tokio::time::{sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

use super::job::{self, FirstTurn, is_under_an_image};
use super::plan::{Plan, are_images_due, is_garbage, plan_above};
use super::requester::Requester;
use super::turn::REVIEW_PERIOD;
use super::{pause_after, plan_for_horizon};
use crate::state::attachment::Attachment;

/// About how fast a job reads its inputs.
const SCAN_BYTES_PER_SECOND: u64 = 50 << 20;
/// An abandoned job leaves its uploads to a sweep, so one that has become needless may go on this long.
const TIME_TO_FINISH: Duration = Duration::from_secs(1);

/// Which jobs may run beside another.
#[derive(Clone, Copy)]
pub enum Beside<'a> {
    /// All that lie above the newest image.
    Top,
    Merges {
        /// They take only deltas above this position.
        floor: Lsn,
        most_bytes: u64,
        /// If the job is itself a merge beside others, this tells when the first of those has ended.
        first_ended: Option<&'a CancellationToken>,
    },
}

/// Runs a job, and others beside it. Beside a job of the top, those have up to `most_bytes`.
pub fn run<'a>(
    attachment: &'a Arc<Attachment>,
    plan: Plan,
    mut first_turn: FirstTurn<'a>,
    most_bytes: u64,
    first_ended: Option<&'a CancellationToken>,
) -> BoxFuture<'a, Result<(), Error>> {
    Box::pin(async move {
        let run_job = |first_turn, needless| {
            Box::pin(job::run(attachment, &plan, Requester::Server, first_turn, needless))
        };
        let Some(end) = plan.end() else { return run_job(first_turn, pending().boxed()).await };
        let is_past = is_under_an_image(&attachment.reader.view.load(), &plan);
        let is_merge = matches!(plan, Plan::Merge(_));
        let is_fold = !is_merge
            && end <= attachment.progress().horizon
            && (is_past || !would_be_covered(attachment, end));
        let is_needless = move || match is_past {
            true => can_be_collected(attachment, end),
            false => {
                first_ended.is_none_or(CancellationToken::is_cancelled)
                    && would_be_covered(attachment, end)
            }
        };
        let job = async {
            // A moving horizon frees the same deltas for nothing once it reaches the next images. So a
            // fold first waits for as long as it would take.
            if is_fold && let seconds @ 1.. = plan.input_bytes() / SCAN_BYTES_PER_SECOND {
                first_turn = FirstTurn::default();
                if timeout(Duration::from_secs(seconds), wait_until(is_needless)).await.is_ok() {
                    return Ok(());
                }
            }
            let needless = match is_merge || is_fold {
                true => wait_until(is_needless).then(|()| sleep(TIME_TO_FINISH)).boxed(),
                false => pending().boxed(),
            };
            run_job(first_turn, needless).await
        };
        let beside = match is_past {
            true => Beside::Top,
            false => Beside::Merges { floor: end, most_bytes, first_ended },
        };
        beside.run_during(attachment, job).await
    })
}

impl Beside<'_> {
    /// Runs the jobs that come due during `job`. A merge may be long too, and so has merges beside it.
    /// Those are at most half its size, so that the whole ends soon after `job`.
    pub async fn run_during<T>(
        self,
        attachment: &Arc<Attachment>,
        job: impl Future<Output = T>,
    ) -> T {
        let done = CancellationToken::new();
        let job = async {
            let _done = done.drop_guard_ref();
            job.await
        };
        let others = async {
            while let Some((plan, first_turn)) =
                done.run_until_cancelled(self.next_job(attachment)).await
            {
                let (most_bytes, first_ended) = match self {
                    Beside::Top => (u64::MAX, None),
                    Beside::Merges { first_ended, .. } => {
                        (plan.input_bytes() / 2, first_ended.or(Some(&done)))
                    }
                };
                if let Err(error) = run(attachment, plan, first_turn, most_bytes, first_ended).await
                {
                    done.run_until_cancelled(sleep(pause_after(attachment, &error))).await;
                }
            }
        };
        tokio::join!(biased; job, others).0
    }

    /// Waits until a job is due, and for its first turn.
    async fn next_job(self, attachment: &Attachment) -> (Plan, FirstTurn<'_>) {
        let (context, mut commits) = (&attachment.context, attachment.commits());
        sleep_until(context.started + context.config.compaction_delay).await;
        loop {
            drop(context.compaction_paused.subscribe().wait_for(|&paused| !paused).await);
            let plan = || self.plan(attachment);
            if let Some(admitted) = Box::pin(job::plan_first_turn(attachment, plan)).await {
                return admitted;
            }
            // No commit tells of what the host or readers have asked for.
            drop(timeout(REVIEW_PERIOD, commits.changed()).await);
        }
    }

    fn plan(self, attachment: &Attachment) -> Option<Plan> {
        let view = attachment.reader.view.load();
        let Beside::Merges { floor, most_bytes, first_ended } = self else {
            let plan = plan_for_horizon(attachment, &view, Lsn(0))?;
            return (!is_under_an_image(&view, &plan)).then_some(plan);
        };
        // The next images will cover the merge, and other tenants' images need its turn.
        if attachment.context.debt().is_late() && view.index_load.is_shallow {
            return None;
        }
        let damaged = attachment.damage.to_avoid().map(|(place, _)| place.end());
        let floor = floor.max(damaged.unwrap_or_default());
        let plan = plan_above(view.compactable(), floor, most_bytes, attachment.demand())?;
        // It would be abandoned, and planned again.
        let is_needless = first_ended.is_some_and(CancellationToken::is_cancelled)
            && would_be_covered(attachment, plan.end()?);
        (!is_needless).then_some(plan)
    }
}

async fn wait_until(condition: impl Fn() -> bool) {
    while !condition() {
        sleep(REVIEW_PERIOD).await;
    }
}

fn would_be_covered(attachment: &Attachment, end: Lsn) -> bool {
    attachment.damage.to_avoid().is_none()
        && are_images_due(attachment.reader.view.load().compactable(), end, attachment.demand())
}

fn can_be_collected(attachment: &Attachment, end: Lsn) -> bool {
    let view = attachment.reader.view.load();
    is_garbage(view.compactable(), end, view.horizon)
}
