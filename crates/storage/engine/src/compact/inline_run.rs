//! Merges the inline layers of a tenant that commits often, outside the compaction queue.
//!
//! Each small flush adds one inline layer. If the planner saw them, it would start a job for every six
//! commits, and their number alone would slow the tenant's appends. So the newest inline layers form
//! the view's *inline run*, which the planner does not see and which delays no append. It counts
//! only towards the hard limit on a tenant's depth.
//!
//! One task for each tenant empties that run in one of two ways. It replaces the layers by their
//! merge, or it *releases* them to the planner as ordinary deltas. It releases them when the tenant
//! has stopped committing, and whenever a merge fails or is slow. So this module needs no retries,
//! and a tenant whose merges cannot run is slowed by its depth as usual.

use std::sync::Arc;
use std::time::Duration;

use tidewell_index::Edit;
use tidewell_layer::Stratum;
use tidewell_types::{Error, Lsn, PageNo};
use tokio::time::timeout;

use super::depth::JobProgress;
use super::merge;
use super::plan::LEAST_INPUTS;
use super::requester::Requester;
use super::turn::{Halt, Turn};
use crate::audit::Audit;
use crate::state::attachment::Attachment;
use crate::state::view::{View, is_inline};
use crate::write::run_writer::{Destination, RunWriter, Written};

/// A run is merged once it has this many layers, or this many bytes.
const RUN_LAYERS: usize = 32;
const RUN_BYTES: u64 = 4 << 20;
/// A merge that has fallen behind takes up to this many runs at once. It is given up if this many
/// further runs of layers arrive before its output is uploaded.
const MOST_RUNS: usize = 4;
/// A merge is also given up if its output has not been uploaded after this long.
const MERGE_LIMIT: Duration = Duration::from_secs(10);
/// A run that has not grown for this long is released.
const QUIET_PERIOD: Duration = Duration::from_secs(2);
/// What a merge takes beside three times its input: a table, a task and a decoded block for each layer.
const OVERHEAD_BYTES_PER_LAYER: u64 = 24 << 10;

#[derive(Debug, PartialEq, Eq)]
enum Step {
    /// Merge this many of the oldest strata.
    Merge(usize),
    /// Release this many of them.
    Release(usize),
    Wait,
}

/// Decides from the strata of the run, oldest first. Each is its size, if it is a small inline layer.
/// A merge can have `share_bytes` of memory.
fn next_step(run: impl Iterator<Item = Option<u64>>, share_bytes: u64) -> Step {
    let most_bytes = (share_bytes / 3).clamp(RUN_BYTES, MOST_RUNS as u64 * RUN_BYTES);
    let mut layers = 0;
    let mut bytes = 0;
    for stratum in run {
        match stratum {
            // A larger flush has ended the inline layers, and must not wait for more of them.
            None if layers < LEAST_INPUTS && bytes < RUN_BYTES => return Step::Release(layers + 1),
            None => return Step::Merge(layers),
            Some(inline_bytes) => bytes += inline_bytes,
        }
        layers += 1;
        if layers == MOST_RUNS * RUN_LAYERS || bytes >= most_bytes {
            break;
        }
    }
    if layers >= RUN_LAYERS || bytes >= RUN_BYTES { Step::Merge(layers) } else { Step::Wait }
}

/// A standing job. It sleeps without a timer while the run is empty.
pub async fn merge_when_woken(attachment: Arc<Attachment>) -> Result<(), Error> {
    loop {
        attachment.wake.inline_run.notified().await;
        Box::pin(empty_the_run(&attachment)).await?;
    }
}

/// Releases the whole run, after any merge that is under way.
pub async fn release_all(attachment: &Attachment) {
    let _alone = attachment.merging_inline_run.lock().await;
    release(attachment, attachment.progress().durable.lsn);
}

async fn empty_the_run(attachment: &Arc<Attachment>) -> Result<(), Error> {
    loop {
        let alone = attachment.merging_inline_run.lock().await;
        let run = attachment.reader.view.load().inline_run();
        if run.is_empty() {
            return Ok(());
        }
        let is_paused = *attachment.context.compaction_paused.borrow();
        let layer_bytes = attachment.context.config.layer_bytes;
        let is_small = |stratum: &Stratum| {
            is_inline(stratum) && stratum.bytes() <= layer_bytes / RUN_LAYERS as u64
        };
        let sizes = run.iter().map(|stratum| is_small(stratum).then(|| stratum.bytes()));
        match next_step(sizes, attachment.context.inline_merge_share_bytes()) {
            Step::Merge(count) if !is_paused => merge(attachment, &run[..count]).await?,
            Step::Merge(count) | Step::Release(count) => release(attachment, run[count - 1].end()),
            Step::Wait => {
                drop((alone, run));
                if timeout(QUIET_PERIOD, attachment.wake.inline_run.notified()).await.is_err() {
                    release_all(attachment).await;
                }
            }
        }
    }
}

fn release(attachment: &Attachment, end: Lsn) {
    attachment.reader.view.rcu(|view| view.with_inline_run_above(end));
    attachment.wake.compactor.notify_one();
    attachment.reader.wake_commit_watchers();
}

/// Replaces `inputs` by their merge, or else releases them.
async fn merge(attachment: &Arc<Attachment>, inputs: &[Stratum]) -> Result<(), Error> {
    let written = tokio::select! {
        biased;
        written = Box::pin(write_merged(attachment, inputs)) => written,
        _ = timeout(MERGE_LIMIT, wait_until_overtaken(attachment, inputs.len())) => None,
    };
    let Some(Written { stratum, uploaded, copies, .. }) = written else {
        attachment.wake.sweeper.notify_one();
        release(attachment, inputs[inputs.len() - 1].end());
        return Ok(());
    };
    let metrics = &attachment.context.metrics;
    metrics.compacted_bytes.inc_by(stratum.bytes());
    let uploaded = uploaded.into_iter().flatten().collect();
    let edit = Edit { uploaded, remove: inputs.to_vec(), add: vec![stratum], ..Edit::default() };
    Box::pin(attachment.commit_with_the_next(edit, QUIET_PERIOD)).await?;
    attachment.keep_copies(copies);
    metrics.inline_merges.inc();
    Ok(())
}

async fn wait_until_overtaken(attachment: &Attachment, inputs: usize) {
    let mut commits = attachment.commits();
    while attachment.reader.view.load().inline_run_length() < inputs + MOST_RUNS * RUN_LAYERS {
        drop(commits.changed().await);
    }
}

/// Returns when the output has been uploaded. `None` if a read, an upload or the audit has failed, or
/// the merge needs more memory than it can have here.
async fn write_merged(attachment: &Attachment, inputs: &[Stratum]) -> Option<Written> {
    let input_bytes: u64 = inputs.iter().map(Stratum::bytes).sum();
    let mut memory_bytes = 3 * input_bytes + inputs.len() as u64 * OVERHEAD_BYTES_PER_LAYER;
    let share_bytes = attachment.context.inline_merge_share_bytes();
    let mut written = write_within(attachment, inputs, memory_bytes).await;
    while matches!(written, Err(Halt::Outgrown)) && memory_bytes < share_bytes {
        // A tenant with small layers may have uploaded some.
        attachment.wake.sweeper.notify_one();
        memory_bytes = share_bytes.min(4 * memory_bytes);
        written = write_within(attachment, inputs, memory_bytes).await;
    }
    if let Err(Halt::Unaccounted(why)) = &written {
        why.report(attachment, "inline merge");
    }
    written.ok().filter(|written| written.uploaded.iter().all(Result::is_ok))
}

async fn write_within(
    attachment: &Attachment,
    inputs: &[Stratum],
    memory_bytes: u64,
) -> Result<Written, Halt> {
    let input_bytes: u64 = inputs.iter().map(Stratum::bytes).sum();
    let _memory = attachment.context.reserve_for_inline_merge(memory_bytes).await;
    let view = View::of_saved(attachment.reader.view.load().index.clone());
    let progress = JobProgress::new(attachment, input_bytes, 0);
    let turn = Turn::begin(attachment, Requester::InlineRun, memory_bytes, &progress);
    let audit = Audit::of_strata(inputs);
    // A slow disk would otherwise have every run released, and the commits slowed by their depth.
    let mut output = RunWriter::new(attachment, Destination::StoreThenDisk, input_bytes, audit);
    output.hold_at_most(turn.buffers.output_bytes, turn.buffers.uploads);
    let deltas = Vec::from_iter(inputs);
    merge::write_merged(&turn, &mut output, &view, &deltas, PageNo(0)).await?;
    output.audit_below(&turn, None).await?;
    Ok(output.finish(inputs[0].start(), inputs[inputs.len() - 1].end()).await?)
}

#[cfg(test)]
mod tests {
    use std::iter::repeat_n;

    use super::*;

    #[test]
    fn a_run_is_merged_at_32_layers_or_4_mib_and_one_merge_takes_at_most_four_runs() {
        let step = |layers, bytes| next_step(repeat_n(Some(bytes), layers), u64::MAX);
        assert_eq!([step(31, 100), step(3, 1 << 20)], [Step::Wait, Step::Wait]);
        assert_eq!([step(32, 100), step(4, 1 << 20)], [Step::Merge(32), Step::Merge(4)]);
        assert_eq!([step(500, 100), step(50, 1 << 20)], [Step::Merge(128), Step::Merge(16)]);
    }

    #[test]
    fn a_merge_that_has_fallen_behind_takes_no_more_than_its_memory_allows() {
        assert_eq!(next_step(repeat_n(Some(1 << 20), 50), 18 << 20), Step::Merge(6));
    }

    #[test]
    fn a_larger_flush_ends_the_run_beneath_it() {
        let step =
            |layers| next_step(repeat_n(Some(100), layers).chain([None, Some(100)]), u64::MAX);
        assert_eq!(
            [step(LEAST_INPUTS - 1), step(LEAST_INPUTS)],
            [Step::Release(LEAST_INPUTS), Step::Merge(LEAST_INPUTS)]
        );
    }
}
