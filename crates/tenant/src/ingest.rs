//! Appends to a tenant's log: all of an append or none of it, held back when there is no room.
//!
//! An append can have five million records, so it is parsed and inserted in batches, and yields
//! between them. Readers see none of its records until the ingested position rises after the last.
//! An append of one batch takes effect in one step. A longer one is inserted by a task of its own,
//! which finishes even if the caller stops waiting.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use tidewell_memory::PROCESS_MEMORY;
use tidewell_types::{
    Digest, Error, LogRecord, LogScanner, Lsn, Mark, PageNo, Redo, ThrottleCause,
};
use tokio::task::coop::unconstrained;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until};

use crate::memtable::{Memtable, ParsedBatch};
use crate::shared::time_slice::RECORDS_PER_SLICE;
use crate::state::attachment::{Attachment, Progress};
use crate::state::log::{ActiveMemtable, Log};
use crate::write::backpressure::{Decision, WritePressure, decide};
use crate::write::flush;
use crate::write::inline_image;

/// A batch ends with this many records, so that the cuts which it causes usually fit a time slice.
const BATCH_RECORDS: usize = RECORDS_PER_SLICE / 2;
/// A batch also ends with this much log, which takes about half a millisecond to compress.
const BATCH_BYTES: usize = 256 << 10;
/// An append that is held asks again after an eighth of the time that it has waited, within these
/// bounds. Thousands can be held through an outage.
const HELD_POLL: RangeInclusive<Duration> = Duration::from_millis(2)..=Duration::from_millis(100);
/// Timers are no finer than this, so a shorter delay is not worth a sleep.
const SHORTEST_DELAY: Duration = Duration::from_millis(1);

/// Appends encoded `entries` after the position `after`, whose digest is checked if it is given.
/// The progress that it returns has this append's end as its ingested mark.
pub async fn append(
    attachment: &Arc<Attachment>,
    highest: Lsn,
    after: Lsn,
    digest: Option<Digest>,
    end_digest: Option<Digest>,
    entries: &[u8],
    wait: Duration,
) -> Result<Progress, Error> {
    let progress @ Progress { ingested, .. } = attachment.progress();
    let previous = Mark { lsn: after, digest: digest.unwrap_or(ingested.digest) };
    // This comes before the parsing, so that an append which waits has no second copy in memory.
    if previous == ingested && !entries.is_empty() {
        let decision = decide(&WritePressure::on(attachment), entries.len() as u64);
        if decision != Decision::Admit {
            Box::pin(throttle(attachment, decision, entries.len() as u64, wait)).await?;
        }
    }
    let (reached, batches) = parse(&*attachment.context.redo, previous, entries).await?;
    if end_digest.is_some_and(|expected| expected != reached.digest) {
        return Err(Error::unavailable(
            "the entries do not lead to the digest that came with them",
        ));
    }
    if reached.lsn > highest {
        let message = format!("this caller's append may reach {highest}, and not {}", reached.lsn);
        return Err(Error::invalid(message));
    }
    check_continues(attachment, previous, ingested)?;
    if batches.is_empty() {
        return Ok(progress);
    }

    // The runtime's own budget must not turn an append that can be answered at once into a task.
    let turn = unconstrained(attachment.appending.clone().lock_owned()).await;
    let log_bytes = entries.len();
    if let [batch] = &batches[..] {
        let open = attachment.log.lock().open.as_ref().map(|open| open.layer.clone());
        if let Some(layer) = open {
            layer.reserve_pages(batch.len()).await;
        }
        let layer = begin_insert(attachment, previous)?;
        inline_image::cut_within_one_slice(attachment, &layer, layer.insert(batch));
        return Ok(finish_insert(attachment, reached, log_bytes));
    }
    let (layer, attachment) = (begin_insert(attachment, previous)?, attachment.clone());
    let insertion = tokio::spawn(async move {
        let _turn = turn;
        let long_chains = insert_in_slices(&attachment, &layer, batches).await?;
        inline_image::cut_in_slices(&attachment, &layer, long_chains).await;
        attachment.check_live()?;
        Ok(finish_insert(&attachment, reached, log_bytes))
    });
    match insertion.await {
        Ok(progress) => progress,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_) => Err(Error::unavailable("the server is stopping")),
    }
}

/// Checks every record, and returns the mark that the entries reach with their records in batches.
async fn parse(
    redo: &dyn Redo,
    previous: Mark,
    entries: &[u8],
) -> Result<(Mark, Vec<ParsedBatch>), Error> {
    let (mut scanner, mut batches) = (LogScanner::new(previous, entries), Vec::new());
    let mut expected_bytes = BATCH_BYTES;
    loop {
        PROCESS_MEMORY.wait_for_room().await;
        let bytes_before = scanner.bytes_left();
        let mut batch = ParsedBatch::for_log(expected_bytes.min(bytes_before));
        while batch.len() < BATCH_RECORDS
            && bytes_before - scanner.bytes_left() < BATCH_BYTES
            && let Some(LogRecord { lsn, page, record }) = scanner.try_next()?
        {
            let invalid =
                |why| Error::invalid(format!("the change to page {page} at {lsn}: {why}"));
            redo.check(record).map_err(invalid)?;
            batch.push(page, lsn, record, redo.is_base(record));
        }
        expected_bytes = bytes_before - scanner.bytes_left();
        batches.extend((!batch.is_empty()).then_some(batch));
        if scanner.bytes_left() == 0 {
            // This fails if the last entry has fewer changes than it announced.
            scanner.try_next()?;
            return Ok((scanner.mark(), batches));
        }
        yield_now().await;
    }
}

/// Returns the layer that the records go to, which stays open until [`finish_insert`].
fn begin_insert(attachment: &Attachment, previous: Mark) -> Result<Arc<Memtable>, Error> {
    let mut log = attachment.log.lock();
    check_continues(attachment, previous, log.ingested)?;
    log.is_inserting = true;
    Ok(open_stretch(attachment, &mut log).layer.clone())
}

/// Returns where chains have grown long. It stops half way only if the attachment has ended, after
/// which nothing reads or flushes the layer.
async fn insert_in_slices(
    attachment: &Attachment,
    layer: &Memtable,
    batches: Vec<ParsedBatch>,
) -> Result<Vec<(PageNo, Lsn)>, Error> {
    let mut long_chains = Vec::new();
    for batch in batches {
        PROCESS_MEMORY.wait_for_room().await;
        attachment.check_live()?;
        layer.reserve_pages(batch.len()).await;
        long_chains.extend(layer.insert(&batch));
        yield_now().await;
    }
    Ok(long_chains)
}

/// Shows readers the records that have been inserted, which took `log_bytes` of log.
fn finish_insert(attachment: &Arc<Attachment>, reached: Mark, log_bytes: usize) -> Progress {
    let mut log = attachment.log.lock();
    let stretch = log.open.as_mut().expect("a layer is not frozen during an insertion");
    stretch.undurable.iter_mut().for_each(|charge| charge.add(log_bytes as u64));
    let is_full = stretch.undurable[0].bytes() >= flush_bytes(attachment);
    (log.ingested, log.is_inserting) = (reached, false);
    log.marks.push_back(reached);
    attachment.publish_ingested(reached);
    attachment.context.metrics.ingested_bytes.inc_by(log_bytes as u64);
    attachment.traffic.record_log(log_bytes);
    attachment.context.memory_wanted.notify_one();
    if is_full || log.is_freeze_due {
        flush::freeze(attachment, &mut log);
    }
    attachment.progress()
}

fn check_continues(attachment: &Attachment, previous: Mark, ingested: Mark) -> Result<(), Error> {
    attachment.check_live()?;
    if previous != ingested {
        return Err(Error::conflict(format!("the log ends at {ingested}, not at {previous}")));
    }
    Ok(())
}

fn open_stretch<'a>(attachment: &Attachment, log: &'a mut Log) -> &'a mut ActiveMemtable {
    let Log { open, carry_over, ingested, .. } = log;
    open.get_or_insert_with(|| {
        let context = &attachment.context;
        let (carry_over, chunks) = (std::mem::take(carry_over), context.cache.chunks());
        let layer =
            Arc::new(Memtable::new(ingested.lsn, carry_over, chunks, &context.layer_memory));
        attachment.view.rcu(|view| view.with_open(layer.clone()));
        attachment.wake.flush_timer.notify_one();
        ActiveMemtable {
            layer,
            undurable: [context.undurable.charge(0), attachment.undurable.charge(0)],
        }
    })
}

/// Always below the tenant's own limit, or a tenant could wait for a flush that never starts.
fn flush_bytes(attachment: &Attachment) -> u64 {
    let config = &attachment.context.config;
    attachment.layer_bytes().min(config.open_memory_target().min(config.open_log_target()) / 2)
}

/// Carries out `decision`, and asks again for as long as that is to hold the append. An append is
/// refused only if it is still held after `wait`.
async fn throttle(
    attachment: &Arc<Attachment>,
    mut decision: Decision,
    append_bytes: u64,
    wait: Duration,
) -> Result<(), Error> {
    let (metrics, began) = (&attachment.context.metrics, Instant::now());
    decision.cause().inspect(|&cause| _ = metrics.throttled_appends[cause as usize].inc());
    metrics.held_appends.inc_by(matches!(decision, Decision::Hold(_)).into());
    while let Decision::Hold(cause) = decision {
        attachment.check_live()?;
        flush_if_nothing_else_would(attachment, cause);
        if began.elapsed() >= wait {
            return Err(Error::overloaded(format!("the tenant is held back because {cause}")));
        }
        let pause = (began.elapsed() / 8).clamp(*HELD_POLL.start(), *HELD_POLL.end());
        sleep_until((Instant::now() + pause).min(began + wait)).await;
        decision = decide(&WritePressure::on(attachment), append_bytes);
    }
    if let Decision::Delay(delay, _) = decision
        && delay >= SHORTEST_DELAY
    {
        sleep_until(began + delay.min(wait)).await;
    }
    Ok(())
}

/// A large holder that is held for the log in its own memtable would wait for the timer to flush
/// that. Small holders are left alone, since thousands of tiny flushes would free next to nothing.
fn flush_if_nothing_else_would(attachment: &Arc<Attachment>, cause: ThrottleCause) {
    let is_large = attachment.undurable.bytes() >= attachment.context.undurable.bytes() / 8;
    if is_large && cause != ThrottleCause::Compaction && attachment.view.load().unsaved.len() == 1 {
        flush::flush_for_memory(attachment);
    }
}
