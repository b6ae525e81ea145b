//! Appends to a tenant's log: all of an append or none of it, held back when there is no room.
//!
//! An append can have five million records, so it is parsed and inserted in batches, and yields
//! between them. Readers see none of its records until the ingested position rises after the last.
//! An append of one batch takes effect in one step. A longer one is inserted by a task of its own,
//! which finishes even if the caller stops waiting.
//!
//! A longer append is parsed twice, and only one batch is kept at a time. The first pass checks the
//! records and works out what they will take, which is [admitted](crate::write::admission) before the
//! second pass inserts them. A writer has one append in flight, so that pass bounds its tenant's rate,
//! and it packs the next batches on other threads meanwhile.
//!
//! An append that no memtable can take, or that has a drop, is [written through](write_through).

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::MutexGuard;
use smallvec::SmallVec;
use tidewell_resources::{Charge, PROCESS_MEMORY};
use tidewell_types::{
    Bookmark, Change, Digest, Error, LogRecord, LogScanner, Lsn, Mark, PageNo, Part, Redo,
    ThrottleCause,
};
use tokio::runtime::Handle;
use tokio::sync::OwnedMutexGuard;
use tokio::task::{JoinError, yield_now};
use tokio::time::{Instant, sleep_until, timeout};

use crate::memtable::{Memtable, PageCounter, ParsedBatch, WriterTimes, most_bytes_for_record};
use crate::shared::context::Context;
use crate::shared::time_slice::RECORDS_PER_SLICE;
use crate::state::attachment::Attachment;
use crate::state::log::{ActiveMemtable, Log, MARK_BYTES, MEMTABLE_BYTES};
use crate::state::pending_append::CheckedPart;
use crate::state::reader::Progress;
use crate::write::admission::{Admission, Need, is_very_large, try_admit};
use crate::write::backpressure::{Decision, WritePressure, decide};
use crate::write::limits::{charge_log, check_size, limits_of, wait_for_rate};
use crate::write::write_through::{self, Offer, Waiter};
use crate::write::{flush, inline_image};

/// A batch ends with this many records, so that the cuts which it causes usually fit a time slice.
const BATCH_RECORDS: usize = RECORDS_PER_SLICE / 2;
/// A batch also ends with this much log, which takes about half a millisecond to compress.
const BATCH_BYTES: usize = 256 << 10;
/// A batch takes the record that fills it, however long that is.
const MOST_BATCH_BYTES: usize = BATCH_BYTES + u16::MAX as usize;
/// One append is packed on at most this many threads, and on at most two thirds of its runtime's.
const MOST_PACKING_THREADS: usize = 4;
/// An append that is held asks again after an eighth of the time that it has waited, within these
/// bounds. Thousands can be held through an outage.
const HELD_POLL: RangeInclusive<Duration> = Duration::from_millis(2)..=Duration::from_millis(100);
/// Log that is sent again after a failover is held to the tenant's rate too. So a memtable is flushed
/// once that would take this long.
const RESEND_SECONDS: u64 = 5;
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
    entries: Bytes,
    wait: Duration,
) -> Result<Progress, Error> {
    let progress @ Progress { ingested, .. } = attachment.progress();
    let previous = Mark { lsn: after, digest: digest.unwrap_or(ingested.digest) };
    let log_bytes = entries.len() as u64;
    let mut wait = wait;
    // This comes before the parsing, so that a writer which is held and retries costs little.
    if previous == ingested && !entries.is_empty() {
        let decision = decide(&WritePressure::on(attachment), log_bytes);
        if decision != Decision::Admit && !may_go_round(attachment, decision, log_bytes) {
            wait -= Box::pin(throttle(attachment, decision, log_bytes, wait)).await?.min(wait);
        }
    }
    let Survey { reached, need, pages, last_dropped, has_only_drops, mut only_batch, batches } =
        survey(&attachment.context, previous, &entries).await?;
    check_end(reached, end_digest, highest)?;
    check_continues(attachment, previous, ingested)?;
    if entries.is_empty() {
        return Ok(progress);
    }
    if !limits_of(attachment).is_unlimited() {
        let deadline = Instant::now() + wait;
        Box::pin(wait_for_rate(attachment, deadline)).await?;
        if !has_only_drops {
            Box::pin(check_size(attachment, previous, deadline)).await?;
        }
        wait = deadline - Instant::now();
    }
    // A large append has been parsed for so long that back-pressure has to be asked again.
    let is_ordinary = !need.is_large && last_dropped.is_none();
    let admission = match is_ordinary.then(|| try_admit(&attachment.context, need)) {
        Some(Ok(admission)) => admission,
        _ => {
            only_batch = None;
            let (marks, deadline) = ([previous, reached], Instant::now() + wait);
            match Box::pin(wait_for_admission(
                attachment,
                marks,
                &entries,
                need,
                last_dropped,
                wait,
            ))
            .await?
            {
                Route::Memtable(admission) => {
                    wait = deadline - Instant::now();
                    admission
                }
                Route::Store(waiter) => {
                    drop(entries);
                    return Box::pin(waiter.wait(attachment, deadline)).await;
                }
            }
        }
    };
    let Admission { undurable, mut memory } = admission;

    let turn = take_turn(attachment, wait).await?;
    if let Some((batch, times)) = only_batch {
        let open = attachment.writer.log.lock().open.as_ref().map(|open| open.layer.clone());
        if let Some(layer) = open {
            layer.reserve_pages(batch.len()).await;
        }
        let layer = begin_insert(attachment, previous)?;
        let long_chains = layer.insert(&batch);
        batch.recycle();
        layer.add_times(&times, attachment.context.store.unix_ms());
        drop(memory);
        let overdue = inline_image::cut_within_one_slice(attachment, &layer, long_chains);
        let progress = finish_insert(attachment, reached, undurable);
        if !overdue.is_empty() {
            drop(turn);
            Box::pin(overdue.make(attachment, &layer)).await;
        }
        return Ok(progress);
    }
    let layer = begin_insert(attachment, previous)?;
    let attachment = attachment.clone();
    let insertion = tokio::spawn(async move {
        let _turn = turn;
        let long_chains =
            insert_in_slices(&attachment, &layer, &entries, batches, pages, &mut memory).await?;
        drop((entries, memory));
        inline_image::cut_in_slices(&attachment, &layer, long_chains).await;
        attachment.check_live()?;
        Ok(finish_insert(&attachment, reached, undurable))
    });
    joined(insertion.await)?
}

/// The result of a task. Its panic is passed on.
fn joined<T>(outcome: Result<T, JoinError>) -> Result<T, Error> {
    match outcome {
        Ok(result) => Ok(result),
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_) => Err(Error::unavailable("the server is stopping")),
    }
}

/// Waits up to `wait` for the right to extend the log. An owner that is stopping for a deletion or a
/// restore keeps that right throughout its last flush.
async fn take_turn(attachment: &Attachment, wait: Duration) -> Result<OwnedMutexGuard<()>, Error> {
    let appending = &attachment.writer.appending;
    // The runtime's own budget must not turn an append that can be answered at once into a task.
    if let Ok(turn) = appending.clone().try_lock_owned() {
        return Ok(turn);
    }
    let busy = |_| Error::unavailable("another append, a deletion or a restore holds up this log");
    Box::pin(timeout(wait, appending.clone().lock_owned())).await.map_err(busy)
}

/// Where an append goes that has been admitted.
enum Route {
    Memtable(Admission),
    Store(Waiter),
}

/// Locks the log, if an append after `previous` may begin.
fn lock_for_append(attachment: &Attachment, previous: Mark) -> Result<MutexGuard<'_, Log>, Error> {
    let mut log = attachment.writer.log.lock();
    check_continues(attachment, previous, log.ingested)?;
    log.written_through.take_if(|pending| pending.is_idle());
    if log.written_through.is_some() {
        return Err(Error::overloaded("another append to this log is being saved"));
    }
    if !log.size_limit.has_room() {
        return Err(Error::overloaded("the tenant neared its limit stored_bytes meanwhile"));
    }
    Ok(log)
}

/// What the first pass over an append finds.
struct Survey {
    reached: Mark,
    need: Need,
    /// About how many pages a large append changes.
    pages: usize,
    /// The highest page that it drops.
    last_dropped: Option<PageNo>,
    has_only_drops: bool,
    /// The records and times of an append that is not large.
    only_batch: Option<(ParsedBatch, WriterTimes)>,
    /// Where each batch begins, and how much log it has.
    batches: Batches,
}

type Batches = SmallVec<[(Bookmark, usize); 1]>;

/// Checks every record.
async fn survey(context: &Context, previous: Mark, entries: &[u8]) -> Result<Survey, Error> {
    let (redo, mut scanner) = (&*context.redo, LogScanner::new(previous, entries));
    let (log_bytes, mut records, mut memory_bytes) = (entries.len() as u64, 0, 0);
    let (mut last_dropped, mut has_only_drops) = (None, true);
    let mut check = |change: LogRecord| {
        records += 1;
        memory_bytes += most_bytes_for_record(change.record.len());
        check_record(redo, change, &mut last_dropped).map(|is_drop| has_only_drops &= is_drop)
    };
    PROCESS_MEMORY.wait_for_room().await;
    let mut counter = None;
    let (mut time_bytes, mut batches) = (0, Batches::new());
    let mut start_counter = || PageCounter::for_log(entries.len(), context.config.seed);
    if entries.len() < MOST_BATCH_BYTES {
        let (mut batch, start) = (ParsedBatch::for_log(entries.len()), scanner.bookmark());
        let times = scan_batch(&mut scanner, |it| {
            check(it).map(|()| batch.push(it.page, it.lsn, it.record, redo.is_base(it.record)))
        })?;
        time_bytes = times.memtable_bytes();
        batches.push((start, entries.len() - scanner.bytes_left()));
        if scanner.bytes_left() == 0 {
            let need = Need { log_bytes, memory_bytes: memory_bytes + time_bytes, is_large: false };
            let only_batch = Some((batch, times));
            return Ok(Survey {
                reached: scanner.mark(),
                need,
                pages: 0,
                last_dropped,
                has_only_drops,
                only_batch,
                batches,
            });
        }
        batch.pages().for_each(|page| counter.get_or_insert_with(&mut start_counter).add(page));
        batch.recycle();
    }
    let mut counter = counter.unwrap_or_else(start_counter);
    while scanner.bytes_left() > 0 {
        yield_now().await;
        let (start, bytes_before) = (scanner.bookmark(), scanner.bytes_left());
        let times = scan_batch(&mut scanner, |it| check(it).map(|()| counter.add(it.page)))?;
        time_bytes += times.memtable_bytes();
        batches.push((start, bytes_before - scanner.bytes_left()));
    }
    // The entries are kept until they are inserted, even if their caller has gone.
    let need =
        Need { log_bytes, memory_bytes: memory_bytes + time_bytes + log_bytes, is_large: true };
    let pages = counter.pages().min(records);
    Ok(Survey {
        reached: scanner.mark(),
        need,
        pages,
        last_dropped,
        has_only_drops,
        only_batch: None,
        batches,
    })
}

/// Shows `visit` the records of the next batch, and returns their times.
fn scan_batch<'a>(
    scanner: &mut LogScanner<'a>,
    mut visit: impl FnMut(LogRecord<'a>) -> Result<(), Error>,
) -> Result<WriterTimes, Error> {
    let (bytes_before, mut records) = (scanner.bytes_left(), 0);
    let mut times = WriterTimes::default();
    while records < BATCH_RECORDS
        && bytes_before - scanner.bytes_left() < BATCH_BYTES
        && let Some(record) = scanner.try_next()?
    {
        visit(record)?;
        times.note(record.lsn, scanner.unix_ms());
        records += 1;
    }
    if scanner.bytes_left() == 0 {
        // This fails if the last entry has fewer changes than it announced.
        scanner.try_next()?;
    }
    Ok(times)
}

/// Returns the layer that the records go to, which stays open until [`finish_insert`].
fn begin_insert(attachment: &Arc<Attachment>, previous: Mark) -> Result<Arc<Memtable>, Error> {
    let mut log = lock_for_append(attachment, previous)?;
    log.is_inserting = true;
    Ok(open_stretch(attachment, &mut log).layer.clone())
}

/// Inserts records that change about so many `pages`, and releases what is `reserved` for them as the
/// layer takes it. Returns where chains have grown long. It stops half way only if the attachment
/// has ended, after which nothing reads or flushes the layer.
async fn insert_in_slices(
    attachment: &Attachment,
    layer: &Memtable,
    entries: &Bytes,
    batches: Batches,
    pages: usize,
    reserved: &mut Charge,
) -> Result<Vec<(PageNo, Lsn)>, Error> {
    let (redo, mut layer_bytes) = (&attachment.context.redo, layer.memory_bytes());
    if pages as u64 > layer.page_count() {
        layer.reserve_pages(pages + BATCH_RECORDS).await;
    }
    let mut long_chains = Vec::new();
    let now_ms = attachment.context.store.unix_ms();
    let threads =
        (Handle::current().metrics().num_workers() * 2 / 3).clamp(1, MOST_PACKING_THREADS);
    let parse = |(start, bytes): (Bookmark, usize)| {
        let (redo, entries) = (redo.clone(), entries.clone());
        let parse = async move { parse_batch(&*redo, LogScanner::resume(start, &entries), bytes) };
        // A batch of small records has little to pack, and would cost more to hand over.
        let is_handed_over = threads > 1 && bytes >= BATCH_BYTES / 2;
        async move { if is_handed_over { joined(tokio::spawn(parse).await) } else { Ok(parse.await) } }
    };
    let mut parsed = stream::iter(batches).map(parse).buffered(threads);
    while let Some((batch, times)) = parsed.next().await.transpose()? {
        PROCESS_MEMORY.wait_for_room().await;
        attachment.check_live()?;
        layer.reserve_pages(batch.len()).await;
        long_chains.extend(layer.insert(&batch));
        batch.recycle();
        layer.add_times(&times, now_ms);
        let bytes_before = std::mem::replace(&mut layer_bytes, layer.memory_bytes());
        reserved.release(layer_bytes - bytes_before);
        yield_now().await;
    }
    Ok(long_chains)
}

/// Packs the next batch, which has so many `bytes` of log.
fn parse_batch(
    redo: &dyn Redo,
    mut scanner: LogScanner,
    bytes: usize,
) -> (ParsedBatch, WriterTimes) {
    let mut batch = ParsedBatch::for_log(bytes);
    let push = |LogRecord { lsn, page, record }| {
        batch.push(page, lsn, record, redo.is_base(record));
        Ok(())
    };
    let times = scan_batch(&mut scanner, push).expect("the first pass has read the same bytes");
    (batch, times)
}

/// Shows readers the records that have been inserted, whose log is charged as `undurable`.
fn finish_insert(attachment: &Arc<Attachment>, reached: Mark, undurable: Charge) -> Progress {
    let (mut log, log_bytes) = (attachment.writer.log.lock(), undurable.bytes());
    let stretch = log.open.as_mut().expect("a layer is not frozen during an insertion");
    stretch.undurable[0].absorb(undurable);
    stretch.undurable[1].add(log_bytes);
    stretch.add_bookkeeping(MARK_BYTES);
    let is_full = stretch.undurable[0].bytes() >= flush_bytes(attachment);
    (log.ingested, log.is_inserting) = (reached, false);
    log.marks.push_back(reached);
    log.size_limit.record_append(log_bytes);
    charge_log(attachment, log_bytes);
    attachment.reader.publish_ingested(reached);
    attachment.context.metrics.ingested_bytes.inc_by(log_bytes);
    attachment.reader.traffic.record_log(log_bytes as usize);
    attachment.context.memory_wanted.notify_one();
    if is_full || log.is_freeze_due {
        flush::freeze(attachment, &mut log);
    }
    attachment.progress()
}

/// Checks the mark that an append has `reached` against its writer's digest and its caller's rights.
pub fn check_end(reached: Mark, end_digest: Option<Digest>, highest: Lsn) -> Result<(), Error> {
    if end_digest.is_some_and(|expected| expected != reached.digest) {
        return Err(Error::unavailable(
            "the entries do not lead to the digest that came with them",
        ));
    }
    if reached.lsn > highest {
        let message = format!("this caller's append may reach {highest}, and not {}", reached.lsn);
        return Err(Error::invalid(message));
    }
    Ok(())
}

/// Checks a change and tells whether it is a drop, to whose last page it raises `last_dropped`. Only a
/// record that `redo` refuses can be one, so other log pays nothing for drops.
#[inline]
pub fn check_record(
    redo: &dyn Redo,
    LogRecord { lsn, page, record }: LogRecord,
    last_dropped: &mut Option<PageNo>,
) -> Result<bool, Error> {
    let check_drop = |why| {
        let last_page = Change::dropped_through(record).ok_or(why)?;
        *last_dropped = Some(last_page).max(*last_dropped);
        Change::<Bytes>::Drop { last_page }.check_at(page).map(|_| true)
    };
    redo.check(record)
        .map(|()| false)
        .or_else(check_drop)
        .map_err(|why| Error::invalid(format!("the change to page {page} at {lsn}: {why}")))
}

pub fn check_continues(
    attachment: &Attachment,
    previous: Mark,
    ingested: Mark,
) -> Result<(), Error> {
    attachment.check_live_for_read()?;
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
        attachment.reader.view.rcu(|view| view.with_open(layer.clone()));
        attachment.wake.flush_timer.notify_one();
        attachment.writer.lag.record_opened(ingested.lsn);
        ActiveMemtable {
            layer,
            opened_at: Instant::now(),
            undurable: [context.undurable.charge(0), attachment.writer.undurable.charge(0)],
            bookkeeping: attachment.charge_bookkeeping(MEMTABLE_BYTES),
        }
    })
}

/// Always below the tenant's own limit, or a tenant could wait for a flush that never starts.
fn flush_bytes(attachment: &Attachment) -> u64 {
    let config = &attachment.context.config;
    let by_rate = limits_of(attachment).log_bytes_per_second;
    let by_rate = by_rate.map_or(u64::MAX, |rate| rate.get().saturating_mul(RESEND_SECONDS));
    attachment
        .layer_bytes()
        .min(by_rate)
        .min(config.open_memory_target().min(config.open_log_target()) / 2)
}

/// Carries out `decision`, asks again for as long as that is to hold the append, and returns how long
/// it has waited.
async fn throttle(
    attachment: &Arc<Attachment>,
    mut decision: Decision,
    append_bytes: u64,
    wait: Duration,
) -> Result<Duration, Error> {
    let began = Instant::now();
    count_throttled(&attachment.context, decision);
    while let Decision::Hold(cause) = decision {
        hold(attachment, cause, append_bytes, began, wait).await?;
        decision = decide(&WritePressure::on(attachment), append_bytes);
    }
    if let Decision::Delay(delay, _) = decision
        && delay >= SHORTEST_DELAY
    {
        sleep_until(began + delay.min(wait)).await;
    }
    Ok(began.elapsed())
}

/// Holds an append until it is admitted, or until another copy of it has been, or for `wait`.
async fn wait_for_admission(
    attachment: &Arc<Attachment>,
    [previous, end]: [Mark; 2],
    entries: &Bytes,
    need @ Need { log_bytes, .. }: Need,
    last_dropped: Option<PageNo>,
    wait: Duration,
) -> Result<Route, Error> {
    let (began, mut is_counted) = (Instant::now(), false);
    let entries = &(entries.clone(), attachment.context.store.unix_ms());
    let part = Part { number: 0, after: previous.digest, is_last: true };
    let only_part =
        CheckedPart { part, end, pages: [PageNo(0); 2], last_dropped, unix_ms: None, log_bytes };
    let may_write_through = || last_dropped.is_some() || is_very_large(&attachment.context, need);
    loop {
        check_continues(attachment, previous, attachment.progress().ingested)?;
        let admitted = match decide(&WritePressure::on(attachment), log_bytes) {
            Decision::Hold(cause) => Err(cause),
            _ if last_dropped.is_some() => Err(ThrottleCause::UndurableLog),
            _ => try_admit(&attachment.context, need),
        };
        let cause = match admitted {
            Ok(admission) => return Ok(Route::Memtable(admission)),
            Err(cause) if !may_write_through() => cause,
            Err(_) => match write_through::offer(attachment, previous, only_part, entries)? {
                Offer::Held(cause) => cause,
                Offer::Complete(waiter) => return Ok(Route::Store(waiter)),
                Offer::Taken => unreachable!("the only part is the last"),
            },
        };
        if !std::mem::replace(&mut is_counted, true) {
            count_throttled(&attachment.context, Decision::Hold(cause));
        }
        hold(attachment, cause, need.log_bytes, began, wait).await?;
    }
}

/// Whether an append is held only for the memory that other tenants' log takes, and may be written
/// through instead. The arrival of a very large one can itself get that budget cut, at every attempt.
fn may_go_round(attachment: &Attachment, decision: Decision, append_bytes: u64) -> bool {
    decision == Decision::Hold(ThrottleCause::LogMemory)
        && append_bytes
            > (attachment.context.config.log_memory_bytes / 8).max(2 * BATCH_BYTES as u64)
        && attachment.writer.undurable.bytes() == 0
}

fn count_throttled(Context { metrics, .. }: &Context, decision: Decision) {
    decision.cause().inspect(|&cause| _ = metrics.throttled_appends[cause as usize].inc());
    metrics.held_appends.inc_by(matches!(decision, Decision::Hold(_)).into());
}

/// Pauses an append that has been held since `began`, or refuses it if that has lasted for `wait`.
/// A very large one is also refused once the process runs out of memory, since that frees its entries.
pub async fn hold(
    attachment: &Arc<Attachment>,
    cause: ThrottleCause,
    append_bytes: u64,
    began: Instant,
    wait: Duration,
) -> Result<(), Error> {
    attachment.check_live()?;
    flush_if_nothing_else_would(attachment, cause);
    let is_very_large = append_bytes > attachment.context.config.log_memory_bytes / 8;
    if began.elapsed() >= wait || is_very_large && PROCESS_MEMORY.cut_percent() > 0 {
        return Err(Error::overloaded(format!("the tenant is held back because {cause}")));
    }
    let pause = (began.elapsed() / 8).clamp(*HELD_POLL.start(), *HELD_POLL.end());
    sleep_until((Instant::now() + pause).min(began + wait)).await;
    Ok(())
}

/// A large holder that is held for the log in its own memtable would wait for the timer to flush
/// that. Small holders are left alone, since thousands of tiny flushes would free next to nothing.
fn flush_if_nothing_else_would(attachment: &Arc<Attachment>, cause: ThrottleCause) {
    let is_large = attachment.writer.undurable.bytes() >= attachment.context.undurable.bytes() / 8;
    if is_large
        && cause != ThrottleCause::Compaction
        && attachment.reader.view.load().unsaved.len() == 1
    {
        flush::flush_for_memory(attachment);
    }
}
