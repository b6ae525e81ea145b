//! The records of an append in a layer's order, for 4 bytes each and without a copy of any.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tidewell_types::{LogRecord, LogScanner, Mark};

use crate::shared::context::Context;
use crate::shared::time_slice::RECORDS_PER_SLICE;

/// Scanning or packing this much log takes up to half a millisecond.
pub const BYTES_PER_SLICE: usize = 256 << 10;

/// Encoded entries that have been checked, with the offsets of their changes.
pub struct SortedLog<'a> {
    pub entries: &'a [u8],
    /// The first change of each entry.
    first_changes: Vec<u32>,
    /// Each is sorted by itself, in one time slice.
    runs: Vec<Box<[u32]>>,
}

impl<'a> SortedLog<'a> {
    pub async fn of(context: &Context, previous: Mark, entries: &'a [u8]) -> SortedLog<'a> {
        let mut sorted = SortedLog { entries, first_changes: Vec::new(), runs: Vec::new() };
        let (mut scanner, mut lsn) = (LogScanner::new(previous, entries), previous.lsn);
        while scanner.bytes_left() > 0 {
            let (bytes_before, mut run) = (scanner.bytes_left(), Vec::new());
            while run.len() < RECORDS_PER_SLICE
                && bytes_before - scanner.bytes_left() < BYTES_PER_SLICE
                && let Some(record) = scanner.try_next().expect("the entries have been checked")
            {
                let offset = (entries.len() - scanner.bytes_left() - record.change_bytes()) as u32;
                if std::mem::replace(&mut lsn, record.lsn) != record.lsn {
                    sorted.first_changes.push(offset);
                }
                run.push((record.page, offset));
            }
            run.sort_unstable();
            sorted.runs.push(run.iter().map(|&(_, offset)| offset).collect());
            context.give_way().await;
        }
        sorted
    }

    /// By page, and for each page in the order of the log.
    pub fn records(&self) -> impl Iterator<Item = LogRecord<'a>> + Send {
        let head = |run: usize, at: usize| {
            let &offset = self.runs[run].get(at)?;
            Some(Reverse((self.record_at(offset).page, offset, run, at)))
        };
        let mut heads = BinaryHeap::from_iter((0..self.runs.len()).filter_map(|run| head(run, 0)));
        std::iter::from_fn(move || {
            let Reverse((_, offset, run, at)) = heads.pop()?;
            heads.extend(head(run, at + 1));
            Some(self.record_at(offset))
        })
    }

    fn record_at(&self, offset: u32) -> LogRecord<'a> {
        let entry = self.first_changes.partition_point(|&first| first <= offset) - 1;
        LogRecord::at(self.entries, self.first_changes[entry] as usize, offset as usize)
            .expect("a scanner has found it there")
    }
}
