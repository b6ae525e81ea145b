//! The two passes over an append's entries. The first checks them, and the second packs their records.

use bytes::Bytes;
use smallvec::{SmallVec, smallvec};
use tidewell_pages::{Batch, Footprint};
use tidewell_resources::PROCESS_MEMORY;
use tidewell_types::{Bookmark, Change, Error, LogRecord, LogScanner, Mark, PageNo, Redo};
use tokio::task::{JoinError, yield_now};

use crate::audit::Tally;
use crate::memtable::WriterTimes;
use crate::shared::context::Context;
use crate::shared::time_slice::RECORDS_PER_SLICE;
use crate::write::admission::Need;

/// A batch ends with the records of one time slice, whose cuts usually fit another, or with this much log,
/// which takes about half a millisecond to compress.
pub const BATCH_BYTES: usize = 256 << 10;
/// A batch takes the record that fills it, however long that is.
const MOST_BATCH_BYTES: usize = BATCH_BYTES + u16::MAX as usize;

/// What the first pass over an append finds.
pub struct Survey {
    pub reached: Mark,
    pub need: Need,
    /// Its changes, apart from drops.
    pub tally: Tally,
    /// The highest page that it drops.
    pub last_dropped: Option<PageNo>,
    pub has_only_drops: bool,
    /// The records and times of an append that is not large.
    pub only_batch: Option<(Batch, WriterTimes)>,
    /// Where each batch begins, and how much log it has.
    pub batches: Batches,
}

pub type Batches = SmallVec<[(Bookmark, usize); 1]>;

/// Checks every record.
pub async fn survey(context: &Context, previous: Mark, entries: &[u8]) -> Result<Survey, Error> {
    PROCESS_MEMORY.wait_for_room().await;
    if entries.len() < MOST_BATCH_BYTES
        && let Some(survey) = survey_one_batch(context, previous, entries)?
    {
        return Ok(survey);
    }
    Box::pin(survey_in_batches(context, previous, entries)).await
}

/// Checks and packs the records in one pass. `None` if they are more than one batch.
fn survey_one_batch(
    context: &Context,
    previous: Mark,
    entries: &[u8],
) -> Result<Option<Survey>, Error> {
    let mut scanner = LogScanner::new(previous, entries);
    let (mut checks, mut batch) = (Checks::default(), new_batch(entries.len()));
    let start = scanner.bookmark();
    let times = scan_batch(&mut scanner, true, |change| {
        checks.add(&*context.redo, change)?;
        push(context, &mut batch, entries, change);
        Ok(())
    })?;
    Ok((scanner.bytes_left() == 0).then(|| {
        let (log_bytes, time_bytes) = (entries.len() as u64, times.memtable_bytes());
        let memory_bytes = checks.footprint.bytes() + time_bytes;
        let need = Need { log_bytes, memory_bytes, is_large: false };
        let batches = smallvec![(start, entries.len())];
        checks.finish(scanner.mark(), need, Some((batch, times)), batches)
    }))
}

async fn survey_in_batches(
    context: &Context,
    previous: Mark,
    entries: &[u8],
) -> Result<Survey, Error> {
    let mut scanner = LogScanner::new(previous, entries);
    let footprint = Footprint::for_wal(entries.len(), context.config.seed);
    let mut checks = Checks { footprint, ..Checks::default() };
    let (mut time_bytes, mut batches) = (0, Batches::new());
    while scanner.bytes_left() > 0 {
        yield_now().await;
        let (start, bytes_before) = (scanner.bookmark(), scanner.bytes_left());
        let check = |change| checks.add(&*context.redo, change);
        time_bytes += scan_batch(&mut scanner, batches.is_empty(), check)?.memtable_bytes();
        batches.push((start, bytes_before - scanner.bytes_left()));
    }
    // The entries are kept until they are inserted, even if their caller has gone.
    let log_bytes = entries.len() as u64;
    let memory_bytes = checks.footprint.bytes() + time_bytes + log_bytes;
    let need = Need { log_bytes, memory_bytes, is_large: true };
    Ok(checks.finish(scanner.mark(), need, None, batches))
}

/// What has been learnt of the records so far.
#[derive(Default)]
struct Checks {
    footprint: Footprint,
    tally: Tally,
    last_dropped: Option<PageNo>,
    has_other_changes: bool,
}

impl Checks {
    #[inline(always)]
    fn add(&mut self, redo: &dyn Redo, change: LogRecord) -> Result<(), Error> {
        self.footprint.add(change.page, change.record.len());
        if !check_record(redo, change, &mut self.last_dropped)? {
            self.has_other_changes = true;
            self.tally.add(change.page, change.lsn);
        }
        Ok(())
    }

    fn finish(
        self,
        reached: Mark,
        need: Need,
        only_batch: Option<(Batch, WriterTimes)>,
        batches: Batches,
    ) -> Survey {
        let Checks { tally, last_dropped, has_other_changes, .. } = self;
        let has_only_drops = !has_other_changes;
        Survey { reached, need, tally, last_dropped, has_only_drops, only_batch, batches }
    }
}

/// A batch with room for the records that are usual in so many bytes of WAL.
fn new_batch(bytes: usize) -> Batch {
    Batch::with_capacity((bytes / 64 + 1).min(RECORDS_PER_SLICE))
}

/// Adds a record of `entries` to a batch. A base is packed now, and any other is copied only once it is inserted.
#[inline(always)]
fn push(context: &Context, batch: &mut Batch, entries: &[u8], change: LogRecord) {
    let LogRecord { lsn, page, record } = change;
    match context.redo.is_base(record) {
        true => batch.push_base(page, lsn, &context.page_pool, record),
        false => batch.push_record(page, lsn, entries, record),
    }
}

/// Shows `visit` the records of the next batch, and returns their times. Unless the batch
/// `is_first`, its entries must be dated like the one that the scanner has read last.
fn scan_batch<'a>(
    scanner: &mut LogScanner<'a>,
    is_first: bool,
    mut visit: impl FnMut(LogRecord<'a>) -> Result<(), Error>,
) -> Result<WriterTimes, Error> {
    let (bytes_before, mut records) = (scanner.bytes_left(), 0);
    let mut times = WriterTimes::default();
    let mut was_dated = (!is_first).then(|| scanner.unix_ms().is_some());
    while records < RECORDS_PER_SLICE
        && bytes_before - scanner.bytes_left() < BATCH_BYTES
        && let Some(record) = scanner.try_next()?
    {
        // A repeated append can take over its first attempt's layer, whose times can then be
        // corrected only all together.
        let is_dated = scanner.unix_ms().is_some();
        if was_dated.replace(is_dated) == Some(!is_dated) {
            let lsn = record.lsn;
            let why =
                format!("an append must date all its entries or none; begin another at {lsn}");
            return Err(Error::invalid(why));
        }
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

/// Packs the records of the pages that `is_wanted` in one of the batches that [`survey`] has found.
pub fn parse_batch(
    context: &Context,
    entries: &[u8],
    (start, bytes): (Bookmark, usize),
    is_wanted: impl Fn(PageNo) -> bool,
) -> (Batch, WriterTimes) {
    let (mut batch, mut scanner) = (new_batch(bytes), LogScanner::resume(start, entries));
    let add = |change: LogRecord| {
        if is_wanted(change.page) {
            push(context, &mut batch, entries, change);
        }
        Ok(())
    };
    let times =
        scan_batch(&mut scanner, true, add).expect("the first pass has read the same bytes");
    (batch, times)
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

/// The result of a task. Its panic is passed on.
pub fn joined<T>(outcome: Result<T, JoinError>) -> Result<T, Error> {
    match outcome {
        Ok(result) => Ok(result),
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_) => Err(Error::unavailable("the server is stopping")),
    }
}
