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

impl Memtable {
    /// Adds the times of the next entries. Those that their writer has not dated get `now_ms`.
    pub fn add_times(&self, times: &WriterTimes, now_ms: u64) {
        let writer = &mut *self.writer.lock();
        for &(end, unix_ms) in &times.0 {
            let run = TimeRun { end, unix_ms: unix_ms.unwrap_or(now_ms) };
            let last = writer.times.last_mut().and_then(|chunk| chunk.last_mut());
            if let Some(last) = last.filter(|last| last.unix_ms == run.unix_ms) {
                last.end = end;
                continue;
            }
            match writer.times.last_mut() {
                Some(chunk) if chunk.len() < RUNS_PER_CHUNK => chunk.push(run),
                _ => writer.times.push(vec![run]),
            }
            writer.memory.add(TIME_RUN_BYTES);
        }
    }

    /// Its runs in the order of the log, one chunk at a time. While an append is being inserted, they
    /// can reach above the ingested position.
    pub fn times(&self) -> impl Iterator<Item = Vec<TimeRun>> {
        (0..).map_while(|chunk: usize| self.writer.lock().times.get(chunk).cloned())
    }
}
