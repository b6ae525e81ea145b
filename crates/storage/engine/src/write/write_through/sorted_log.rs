//! The records of an append in a layer's order, for 4 bytes each and without a copy of any.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tidewell_types::{Cursor, EntryHeader, LogRecord, LogScanner, Mark, TimeRun};

use crate::shared::context::Context;
use crate::shared::time_slice::RECORDS_PER_SLICE;

/// Scanning or packing this much log takes up to half a millisecond.
pub const BYTES_PER_SLICE: usize = 256 << 10;

/// Encoded entries that have been checked, with the offsets of their changes.
pub struct SortedLog<'a> {
    pub entries: &'a [u8],
    /// Where each entry begins.
    entry_starts: Vec<u32>,
    /// The time of the entries that their writer has not dated.
    received_ms: u64,
    /// Whether that is all of them.
    pub is_undated: bool,
    /// Each is sorted by itself, in one time slice.
    runs: Vec<Box<[u32]>>,
}

impl<'a> SortedLog<'a> {
    pub async fn of(
        context: &Context,
        previous: Mark,
        entries: &'a [u8],
        received_ms: u64,
    ) -> SortedLog<'a> {
        let mut sorted = SortedLog {
            entries,
            entry_starts: Vec::new(),
            received_ms,
            is_undated: true,
            runs: Vec::new(),
        };
        let (mut scanner, mut lsn) = (LogScanner::new(previous, entries), previous.lsn);
        while scanner.bytes_left() > 0 {
            let (bytes_before, mut run) = (scanner.bytes_left(), Vec::new());
            while run.len() < RECORDS_PER_SLICE
                && bytes_before - scanner.bytes_left() < BYTES_PER_SLICE
                && let start = entries.len() - scanner.bytes_left()
                && let Some(record) = scanner.try_next().expect("the entries have been checked")
            {
                let offset = (entries.len() - scanner.bytes_left() - record.change_bytes()) as u32;
                if std::mem::replace(&mut lsn, record.lsn) != record.lsn {
                    sorted.entry_starts.push(start as u32);
                    sorted.is_undated &= scanner.unix_ms().is_none();
                }
                run.push((record.page, offset));
            }
            run.sort_unstable();
            sorted.runs.push(run.iter().map(|&(_, offset)| offset).collect());
            context.give_way().await;
        }
        sorted
    }

    /// By page, and for each page in the order of the log. Each comes with its offset.
    pub fn records(&self) -> impl Iterator<Item = (u32, LogRecord<'a>)> + Send {
        let head = |run: usize, at: usize| {
            let &offset = self.runs[run].get(at)?;
            Some(Reverse((self.record_at(offset).page, offset, run, at)))
        };
        let mut heads = BinaryHeap::from_iter((0..self.runs.len()).filter_map(|run| head(run, 0)));
        std::iter::from_fn(move || {
            let Reverse((_, offset, run, at)) = heads.pop()?;
            heads.extend(head(run, at + 1));
            Some((offset, self.record_at(offset)))
        })
    }

    /// The times of the entries in the order of the log, for one time slice of entries at a time.
    pub fn times(&self) -> impl Iterator<Item = Vec<TimeRun>> + Send {
        let run_at = |&start: &u32| {
            let header = EntryHeader::decode(&mut Cursor::new(&self.entries[start as usize..]));
            let EntryHeader { lsn, unix_ms, .. } = header.expect("a scanner has found it there");
            TimeRun { end: lsn, unix_ms: unix_ms.unwrap_or(self.received_ms) }
        };
        self.entry_starts.chunks(RECORDS_PER_SLICE).map(move |starts| {
            let entries = Vec::from_iter(starts.iter().map(run_at));
            entries.chunk_by(|a, b| a.unix_ms == b.unix_ms).map(|run| run[run.len() - 1]).collect()
        })
    }

    pub fn record_at(&self, offset: u32) -> LogRecord<'a> {
        let entry = self.entry_starts.partition_point(|&start| start <= offset) - 1;
        LogRecord::at(self.entries, self.entry_starts[entry] as usize, offset as usize)
            .expect("a scanner has found it there")
    }
}
