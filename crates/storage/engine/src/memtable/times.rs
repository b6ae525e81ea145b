//! The times of the entries in a memtable.

use smallvec::SmallVec;
use tidewell_types::{Lsn, TimeRun};

use super::Memtable;

const TIME_RUN_BYTES: u64 = size_of::<TimeRun>() as u64;
/// The runs are kept in chunks, so that no step copies millions of them under the lock.
const RUNS_PER_CHUNK: usize = 1024;

/// The runs of some consecutive entries, with the time that their writer gave them, if any.
#[derive(Default)]
pub struct WriterTimes(SmallVec<[(Lsn, Option<u64>); 1]>);

impl WriterTimes {
    /// Notes a record of the entry at `lsn`.
    #[inline]
    pub fn note(&mut self, lsn: Lsn, unix_ms: Option<u64>) {
        match self.0.last_mut() {
            Some(last) if last.1 == unix_ms => last.0 = lsn,
            _ => self.0.push((lsn, unix_ms)),
        }
    }

    pub fn memtable_bytes(&self) -> u64 {
        self.0.len() as u64 * TIME_RUN_BYTES
    }
}

/// The runs of a memtable, in the order of the log.
#[derive(Default)]
pub(super) struct Times {
    full_chunks: Vec<Vec<TimeRun>>,
    newest_chunk: Vec<TimeRun>,
}

impl Times {
    /// Adds the times of the next entries, and returns the memory that they take.
    pub fn add(&mut self, times: &WriterTimes, now_ms: u64) -> u64 {
        let runs = times.0.iter().map(|&(end, ms)| TimeRun { end, unix_ms: ms.unwrap_or(now_ms) });
        runs.filter(|&run| self.push(run)).count() as u64 * TIME_RUN_BYTES
    }

    /// Where its last run lies in memory.
    pub fn last_address(&self) -> usize {
        self.newest_chunk.last().map_or(self.newest_chunk.as_ptr(), std::ptr::from_ref).addr()
    }

    /// Returns false if `run` has only extended the last one.
    fn push(&mut self, run: TimeRun) -> bool {
        if let Some(last) = self.newest_chunk.last_mut().filter(|it| it.unix_ms == run.unix_ms) {
            last.end = run.end;
            return false;
        }
        if self.newest_chunk.len() == RUNS_PER_CHUNK {
            self.full_chunks.push(std::mem::take(&mut self.newest_chunk));
        }
        self.newest_chunk.push(run);
        true
    }

    fn chunk(&self, number: usize) -> Option<&Vec<TimeRun>> {
        let is_newest = number == self.full_chunks.len() && !self.newest_chunk.is_empty();
        if is_newest { Some(&self.newest_chunk) } else { self.full_chunks.get(number) }
    }
}

impl Memtable {
    /// Its runs in the order of the log, one chunk at a time. While an append is being inserted, they
    /// can reach above the ingested position.
    pub fn times(&self) -> impl Iterator<Item = Vec<TimeRun>> {
        (0..).map_while(|chunk| self.contents.lock().times.chunk(chunk).cloned())
    }
}
