//! Carries out one plan, in as many [turns](super::turn) as it takes, and commits the result.
//!
//! Between turns a job holds no buffer, only the layers that it has uploaded. Those cover all the
//! pages below some page, and the next turn opens the inputs at that page. So a turn that fails or is
//! cut short loses two layers at most. If the store loses a layer's parts, the next turn begins there.
//!
//! Thousands of jobs can wait for a turn, in no budget. So the futures of their steps are boxed.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{BoxFuture, Either, select, try_join_all};
use tidewell_index::Edit;
use tidewell_layer::{Layer, ObjectName, Stratum, StratumKind, Tile};
use tidewell_types::{Error, ErrorCode, PageNo};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::buffers::{Buffers, FULL_JOB_BYTES};
use super::depth::JobProgress;
use super::imaging::Imaging;
use super::plan::{BYTES_PER_READ, Plan};
use super::requester::Requester;
use super::scheduler::JobPermit;
use super::turn::{Halt, REVIEW_PERIOD, Turn, Unreadable};
use super::{RETRY_AFTER, image, merge, parts, refusal};
use crate::audit::{Audit, Unaccounted};
use crate::state::attachment::Attachment;
use crate::state::view::View;
use crate::write::retire::shed_flushed;
use crate::write::run_writer::{Destination, RunWriter, Written, WrittenPart};

/// A turn that makes no progress for this long has stalled. It is twice the store's deadline for a part.
const STALL: Duration = Duration::from_secs(12);
/// After this many stalls in a row, a job queues behind even those of the shallowest tenants.
const MOST_DOUBLINGS: u32 = 6;
/// A layer that has ended this many turns, while the store gave the index, [may be damaged](refusal).
const MOST_REFUSALS: usize = 3;

struct Job<'a> {
    attachment: &'a Attachment,
    requester: Requester,
    plan: &'a Plan,
    view: &'a View,
    progress: &'a JobProgress<'a>,
    output: RunWriter<'a>,
    /// The memory that its next turn asks for.
    wanted_bytes: u64,
    /// The first page that its uploaded layers do not cover.
    next_page: PageNo,
    began: Instant,
    /// When `next_page` last rose.
    advanced_at: Instant,
    /// The layer that was unavailable in each turn since then.
    refused: Vec<ObjectName>,
    /// How long a turn may seem to stall. Above [`STALL`], it needs the scheduler's one place for that.
    patience: Duration,
    /// How many turns in a row have stalled.
    stalls: u32,
    first_turn: FirstTurn<'a>,
}

/// What a job that was admitted as it was planned has for its first turn.
#[derive(Default)]
pub struct FirstTurn<'a> {
    permit: Option<JobPermit<'a>>,
    claim: Option<Imaging<'a>>,
}

/// Waits for the first turn of the job that `next_plan` gives, unless it gives none. It plans again
/// as it waits, so that one job covers the flushes that arrive meanwhile. Otherwise a long queue would
/// fill with small jobs that each leave their tenant nearly as deep as they found it.
pub async fn plan_first_turn(
    attachment: &Attachment,
    mut next_plan: impl FnMut() -> Option<Plan>,
) -> Option<(Plan, FirstTurn<'_>)> {
    let (reader, due_at, mut claim) = (&attachment.reader, Instant::now(), None);
    loop {
        let (durable, plan) = (attachment.progress().durable.lsn, next_plan()?);
        let Some(end) = plan.end() else { return Some((plan, FirstTurn::default())) };
        claim = match &plan {
            Plan::Image { deltas, .. } if end >= durable => {
                claim.or_else(|| Imaging::claim(reader, deltas[0].start()))
            }
            _ => None,
        };
        if let Some(claim) = &claim {
            if end < reader.pages.imaging() && due_at.elapsed() < STALL {
                Box::pin(attachment.wait_for_commit(due_at + STALL, durable)).await.ok()?;
                continue;
            }
            claim.move_to(end);
        }
        let bytes = Buffers::wanted_bytes(plan.input_bytes());
        if let Some(permit) = try_admit(attachment, bytes, Requester::Server, due_at).await {
            return Some((plan, FirstTurn { permit: Some(permit), claim }));
        }
    }
}

/// Gives up after a short time. Asking again with the same `due_at` keeps the job's place in the
/// queue, or moves it up if its tenant's depth has grown.
async fn try_admit<'a>(
    attachment: &'a Attachment,
    bytes: u64,
    requester: Requester,
    due_at: Instant,
) -> Option<JobPermit<'a>> {
    let turn = attachment.context.compactions.admit(bytes, due_at, requester.handicap(attachment));
    timeout(REVIEW_PERIOD, turn).await.ok()
}

/// Once it is `superseded`, a job that has not begun to commit ends
/// without effect. So does a merge that finds [too many runs](Halt::TooManyRuns) of one page.
pub async fn run<'a>(
    attachment: &'a Arc<Attachment>,
    plan: &Plan,
    requester: Requester,
    first_turn: FirstTurn<'a>,
    superseded: BoxFuture<'_, ()>,
) -> Result<(), Error> {
    // Not the whole view, which would keep memtables in memory for as long as the job runs.
    let view = &View::of_saved(attachment.reader.view.load().index.clone());
    let (Some(first), Some(last)) = (plan.inputs().next(), plan.inputs().last()) else {
        return Box::pin(commit(attachment, plan, None, false)).await;
    };
    let (start, expected_bytes) = match plan {
        Plan::Image { .. } => (last.end(), first.bytes()),
        _ => (first.start(), plan.input_bytes()),
    };
    let is_past = is_under_an_image(view, plan);
    let destination = match plan {
        _ if is_past => Destination::Store,
        Plan::Image { base, .. } if attachment.writes_images_around(base.as_ref(), start) => {
            Destination::AroundDisk
        }
        _ => Destination::DiskAndStore,
    };
    let progress = JobProgress::new(
        attachment,
        plan.input_bytes(),
        if is_past { 0 } else { plan.deltas_saved() },
    );
    let task = Task { requester, destination, expected_bytes };
    let write = async {
        match count_parts(attachment, plan) {
            1 => Ok(vec![task.write(attachment, plan, view, &progress, first_turn).await?]),
            count => {
                drop(first_turn);
                Box::pin(task.write_in_parts(attachment, plan, view, &progress, count)).await
            }
        }
    };
    let parts = match select(pin!(write), superseded).await {
        Either::Left((Ok(parts), _)) => Ok(parts),
        Either::Left((Err(halt), _)) => Err(Some(halt)),
        Either::Right(_) => Err(None),
    };
    let written = match parts {
        Ok(parts) => {
            let audit = Audit::of_strata(plan.inputs());
            let mut output = Box::new(RunWriter::new(attachment, destination, 0, audit));
            parts.into_iter().for_each(|part| output.append(part));
            Box::pin(output.finish(start, last.end())).await
        }
        Err(Some(Halt::Unaccounted(why))) => Err(why),
        Err(Some(Halt::Unreadable(failure))) => {
            return Err(Box::pin(give_up(attachment, plan, requester, failure)).await);
        }
        Err(_) => {
            attachment.wake.sweeper.notify_one();
            return Ok(());
        }
    };
    match written {
        Ok(written) => Box::pin(commit(attachment, plan, Some(written), is_past)).await,
        Err(why) => Err(Box::pin(refuse(attachment, plan, &why)).await),
    }
}

/// The image layers that will be shared take no work.
fn count_parts(attachment: &Attachment, plan: &Plan) -> usize {
    let config = &attachment.context.config;
    let is_image = matches!(plan, Plan::Image { .. });
    let shared_bytes = if is_image { attachment.demand().shared_bytes } else { 0 };
    let count = plan.input_bytes().saturating_sub(shared_bytes) / config.job_part_bytes;
    (count as usize).min(config.concurrent_flushes).max(1)
}

/// What the parts of a job have in common.
#[derive(Clone, Copy)]
struct Task {
    requester: Requester,
    destination: Destination,
    expected_bytes: u64,
}

impl Task {
    /// Writes and uploads the part that `progress` is of.
    async fn write<'a>(
        self,
        attachment: &'a Attachment,
        plan: &'a Plan,
        view: &'a View,
        progress: &'a JobProgress<'a>,
        first_turn: FirstTurn<'a>,
    ) -> Result<WrittenPart, Halt> {
        let (Task { requester, destination, expected_bytes }, first) = (self, progress.part.first);
        let audit = Audit::of_part(plan.inputs(), first);
        let mut job = Job {
            attachment,
            requester,
            plan,
            view,
            progress,
            output: RunWriter::new(attachment, destination, expected_bytes, audit),
            wanted_bytes: Buffers::wanted_bytes(progress.input_bytes),
            next_page: first,
            began: Instant::now(),
            advanced_at: Instant::now(),
            refused: Vec::new(),
            patience: STALL,
            stalls: 0,
            first_turn,
        };
        job.write().await?;
        Ok(job.output.into_part())
    }

    /// Gives each part a task of its own. The first that fails ends the others.
    async fn write_in_parts(
        self,
        attachment: &Arc<Attachment>,
        plan: &Plan,
        view: &View,
        whole: &JobProgress<'_>,
        count: usize,
    ) -> Result<Vec<WrittenPart>, Halt> {
        let parts = parts::divide(plan, count);
        let (bytes, deltas) = (whole.input_bytes / parts.len() as u64, whole.deltas / parts.len());
        let write = |part| async move {
            let (own, plan, view) = (attachment.clone(), plan.clone(), view.clone());
            let task = attachment.context.background.spawn(async move {
                let mut progress = JobProgress::new(&own, bytes, deltas);
                progress.part = part;
                self.write(&own, &plan, &view, &progress, FirstTurn::default()).await
            });
            match AbortOnDropHandle::new(task).await {
                Ok(written) => written.inspect(|_| whole.cover(bytes)),
                Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                // The runtime is shutting down, and will drop this task too.
                Err(_) => std::future::pending().await,
            }
        };
        try_join_all(parts.into_iter().map(write)).await
    }
}

/// Notes that the output of `plan` has failed its audit. The same job would most likely fail again, so its
/// inputs are left alone for a while, as if they were damaged.
async fn refuse(attachment: &Attachment, plan: &Plan, why: &Unaccounted) -> Error {
    let is_merge = matches!(plan, Plan::Merge(_));
    why.report(attachment, if is_merge { "merge" } else { "images" });
    attachment.wake.sweeper.notify_one();
    plan.inputs().last().inspect(|top| attachment.damage.note(top, attachment.context.jitter()));
    if !is_merge {
        // The job may have been misled by what the page table had.
        _ = shed_flushed(attachment).await;
    }
    Error::corrupt(format!("a compaction's output was refused, and nothing has changed: {why}"))
}

/// Notes what has ended the job, and says what to report.
async fn give_up(
    attachment: &Attachment,
    plan: &Plan,
    requester: Requester,
    Unreadable { object, error }: Unreadable,
) -> Error {
    // No commit will say that there may be orphans.
    attachment.wake.sweeper.notify_one();
    let is_refused = error.unreadable().is_none() && requester == Requester::Server;
    let error = attachment.explain(error).await;
    let has_it = |stratum: &&Stratum| stratum.tiles().iter().any(|it| it.layer.object == object);
    if let Some(stratum) = plan.inputs().find(has_it)
        && (error.code == ErrorCode::Corrupt
            || is_refused && refusal::is_damage(attachment, stratum).await)
    {
        attachment.damage.note(stratum, attachment.context.jitter());
    }
    error
}

impl<'a> Job<'a> {
    /// Returns when all the output has been uploaded.
    async fn write(&mut self) -> Result<(), Halt> {
        loop {
            let outcome = self.take_turn().await;
            let reached = match (self.output.stop(), &outcome) {
                (Some(unsaved), _) => unsaved,
                (None, Some(Ok(()))) => return Ok(()),
                (None, Some(Err(Halt::Paused(next)))) => *next,
                (None, _) => self.next_page,
            };
            self.output.rewind(reached);
            if reached > self.next_page {
                (self.next_page, self.advanced_at) = (reached, Instant::now());
                self.refused.clear();
                self.stalls = 0;
            }
            self.stalls = if outcome.is_none() { self.stalls + 1 } else { 0 };
            let pause = match outcome {
                Some(Err(Halt::Paused(next))) if next == reached => {
                    tracing::debug!(page = %reached, "a compaction gives way to another");
                    continue;
                }
                // The store has lost the parts of a layer.
                Some(Ok(()) | Err(Halt::Paused(_))) => RETRY_AFTER,
                Some(Err(Halt::Unreadable(failure))) => self.pause_after(failure)?,
                Some(Err(Halt::Outgrown)) => continue,
                Some(Err(halt @ (Halt::TooManyRuns | Halt::Unaccounted(_)))) => return Err(halt),
                None => {
                    let tenant = &self.attachment.namespace.tenant;
                    tracing::warn!(%tenant, "a compaction has stalled, and gives way to others");
                    STALL
                }
            };
            sleep(pause.mul_f64(1.0 + self.attachment.context.jitter())).await;
        }
    }

    /// `None` if the turn has stalled.
    async fn take_turn(&mut self) -> Option<Result<(), Halt>> {
        let mut permit = self.admit().await;
        // A slow link looks like a stall, so the patience must grow for the job to end at all.
        let is_patient = self.patience > STALL && permit.take_place_for_slow_job();
        let patience = if is_patient { self.patience } else { STALL };
        let turn = &Turn::begin(self.attachment, self.requester, permit.bytes(), self.progress);
        self.output.hold_at_most(turn.buffers.output_bytes, turn.buffers.uploads);
        let (output, from, claim) =
            (&mut self.output, self.next_page, self.first_turn.claim.take());
        let work = Box::pin(async {
            let outcome = match self.plan {
                Plan::Image { base, deltas } => {
                    let next =
                        image::write_images(turn, claim, output, base.as_ref(), deltas, from)
                            .await?;
                    next.map_or(Ok(()), |page| Err(Halt::Paused(page)))
                }
                plan => {
                    let deltas = Vec::from_iter(plan.inputs());
                    merge::write_merged(turn, output, self.view, &deltas, from).await
                }
            };
            if matches!(outcome, Err(Halt::Outgrown)) || turn.is_outgrown_by(output) {
                self.wanted_bytes = FULL_JOB_BYTES;
            }
            let next = match outcome {
                Ok(()) => turn.part().end,
                Err(Halt::Paused(next)) => Some(next),
                Err(_) => return outcome,
            };
            output.audit_below(turn, next).await?;
            turn.table_copies.keep_from(None);
            output.upload_all().await;
            outcome
        });
        tokio::select! {
            biased;
            outcome = work => Some(outcome),
            () = Box::pin(turn.stalled(&mut permit, patience)) => {
                self.patience = self.patience.max(2 * patience);
                None
            }
        }
    }

    /// Waits for its turn. Each stall in a row doubles how far back it queues, so a job that stays
    /// stuck yields to all that can work.
    async fn admit(&mut self) -> JobPermit<'a> {
        let due_at = Instant::now() + STALL * ((1 << self.stalls.min(MOST_DOUBLINGS)) - 1);
        loop {
            if let Some(permit) = self.first_turn.permit.take() {
                return permit;
            }
            self.first_turn.permit =
                try_admit(self.attachment, self.wanted_bytes, self.requester, due_at).await;
        }
    }

    /// How long to wait before the next turn, unless the job gives up. Giving up loses all its work,
    /// so it first waits for as long as that work has taken.
    fn pause_after(&mut self, failure: Unreadable) -> Result<Duration, Unreadable> {
        self.refused.push(failure.object.clone());
        let refusals = self.refused.iter().filter(|&object| *object == failure.object).count();
        let is_hopeless = (refusals >= MOST_REFUSALS || self.requester == Requester::Operator)
            && self.advanced_at.elapsed() >= self.advanced_at - self.began;
        match is_hopeless || failure.error.unreadable().is_some() {
            true => Err(failure),
            false => Ok(RETRY_AFTER * (1 << (refusals - 1).min(4))),
        }
    }
}

async fn commit(
    attachment: &Attachment,
    plan: &Plan,
    written: Option<Written>,
    is_past: bool,
) -> Result<(), Error> {
    let context = &attachment.context;
    let (mut edit, mut to_cool, mut new_copies) = (Edit::default(), Vec::new(), Vec::new());
    if let Plan::Collect(strata) | Plan::Merge(strata) = plan {
        edit.remove = strata.clone();
    }
    if let Some(Written { stratum, uploaded, copies, .. }) = written {
        let uploaded: Vec<_> =
            uploaded.into_iter().collect::<Result<_, _>>().map_err(Error::unavailable)?;
        let new_bytes = uploaded.iter().map(|uploaded| uploaded.layer().bytes).sum();
        context.metrics.compacted_bytes.inc_by(new_bytes);
        if !is_past && stratum.kind() == StratumKind::Image {
            to_cool = covered_layers(plan, &stratum);
        }
        (edit.add, edit.uploaded, new_copies) = (vec![stratum], uploaded, copies);
    }
    let images = edit.add.first().filter(|it| !is_past && it.kind() == StratumKind::Image).cloned();
    attachment.commit(edit).await?;
    images.inspect(|images| attachment.note_images(images));
    attachment.keep_copies(new_copies);
    context.metrics.compactions.inc();
    match plan {
        Plan::Image { .. } if !is_past => {
            attachment.wants_images.store(false, Relaxed);
            *attachment.imaged_at.lock() = Instant::now();
            attachment.reader.traffic.forget_excess_reads(u64::MAX);
        }
        Plan::Merge(_) if !is_past => {
            attachment.reader.traffic.forget_excess_reads(plan.cost_bytes() / BYTES_PER_READ);
        }
        _ => {}
    }
    to_cool.retain(|layer| !context.is_lent_here(layer, &attachment.namespace.tenant));
    to_cool.iter().for_each(|layer| context.cache.demote(layer));
    Ok(())
}

/// Whether only reads of the past will need what `plan` makes.
pub fn is_under_an_image(view: &View, plan: &Plan) -> bool {
    let end = plan.end();
    let mut above = view.index.map().iter().rev().take_while(|stratum| Some(stratum.end()) >= end);
    above.any(|stratum| stratum.kind() == StratumKind::Image)
}

/// The inputs of `images` that it does not share, and that reads at the tip no longer need.
fn covered_layers(plan: &Plan, images: &Stratum) -> Vec<Arc<Layer>> {
    let is_covered = |tile: &&Tile| images.layer_for(tile.first_page) != &tile.layer;
    plan.inputs().flat_map(Stratum::tiles).filter(is_covered).map(|it| it.layer.clone()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn future_bytes<'a, F>(
        _: fn(&'a Arc<Attachment>, &'a Plan, Requester, FirstTurn<'a>, BoxFuture<'a, ()>) -> F,
    ) -> usize {
        size_of::<F>()
    }

    /// Their memory would otherwise get the budgets cut, so that still fewer of them run.
    #[test]
    fn the_jobs_of_4000_tenants_take_little_memory_while_they_wait() {
        let bytes = 4000 * future_bytes(run);
        assert!(bytes < 8 << 20, "{bytes}");
    }
}
