//! Counts one tenant's reads and log, so that the controller can place it by its load.
//!
//! A busy tenant is read on every core at once, and one shared counter would bounce between them.
//! So each thread counts reads by itself, and books a whole batch to whichever tenant completes it.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

/// A prime, so that tenants which are read in rotation seldom fall in step with it.
const READS_PER_BATCH: u64 = 61;
/// The store could answer this many between two flushes.
const FEW_FILE_READS: usize = 128;
/// A read may need this many files even just after a compaction.
const SHALLOW_FILES: usize = 2;

/// What a tenant has been asked to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Traffic {
    /// An estimate of the pages that were read.
    pub reads: u64,
    /// The log that was taken.
    pub ingested_bytes: u64,
}

#[derive(Default)]
pub struct TrafficCounter {
    reads: AtomicU64,
    ingested_bytes: AtomicU64,
    /// Recent reads that had to wait for a file.
    file_reads: AtomicUsize,
    /// Reads of files that compaction would have spared, since the last one.
    excess_reads: AtomicU64,
}

impl TrafficCounter {
    pub fn record_reads(&self, pages: usize) {
        thread_local!(static UNBOOKED: Cell<u64> = const { Cell::new(0) });
        let reads = UNBOOKED.get() + pages as u64;
        UNBOOKED.set(reads % READS_PER_BATCH);
        if reads >= READS_PER_BATCH {
            self.reads.fetch_add(reads - reads % READS_PER_BATCH, Relaxed);
        }
    }

    pub fn record_log(&self, bytes: usize) {
        self.ingested_bytes.fetch_add(bytes as u64, Relaxed);
    }

    /// Notes a read that had to wait for a file.
    pub fn record_miss(&self) {
        self.file_reads.fetch_add(1, Relaxed);
    }

    /// Notes that a read above the newest images needed so many files.
    pub fn record_depth(&self, files: usize) {
        if files > SHALLOW_FILES {
            self.excess_reads.fetch_add((files - SHALLOW_FILES) as u64, Relaxed);
        }
    }

    /// How many reads of files a compaction would have spared.
    pub fn excess_reads(&self) -> u64 {
        self.excess_reads.load(Relaxed)
    }

    pub fn forget_excess_reads(&self) {
        self.excess_reads.store(0, Relaxed);
    }

    /// Whether next to none of its reads have waited for a file lately.
    pub fn reads_only_memory(&self) -> bool {
        self.file_reads.load(Relaxed) <= FEW_FILE_READS
    }

    pub fn has_read_files(&self) -> bool {
        self.file_reads.load(Relaxed) > 0
    }

    /// Halves the count of those reads, at each flush.
    pub fn forget_file_reads(&self) {
        self.file_reads.store(self.file_reads.load(Relaxed) / 2, Relaxed);
    }

    pub fn take(&self) -> Traffic {
        let [reads, ingested_bytes] =
            [&self.reads, &self.ingested_bytes].map(|it| it.swap(0, Relaxed));
        Traffic { reads, ingested_bytes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_are_booked_to_tenants_in_proportion() {
        let [busy, calm] = <[TrafficCounter; 2]>::default();
        for _ in 0..100 * READS_PER_BATCH {
            busy.record_reads(3);
            calm.record_reads(1);
        }
        let reads = [&busy, &calm, &busy].map(|counter| counter.take().reads / READS_PER_BATCH);
        assert_eq!(reads, [300, 100, 0]);
    }
}
