//! Counts one tenant's reads and log, so that the controller can place it by its load.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::state::read_count::ReadCount;

/// Reads are reported in whole batches, which keeps calm tenants out of most reports.
const READS_PER_BATCH: u64 = 61;
/// The planner looks at a tenant again after this many excess reads.
const EXCESS_READS_PER_REVIEW: u64 = 64;

/// A tenant is in use for this long after a read.
const IN_USE_FOR: Duration = Duration::from_secs(600);

/// What a tenant has been asked to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Traffic {
    /// The pages that were read, in whole batches.
    pub reads: u64,
    /// The log that was taken.
    pub ingested_bytes: u64,
    /// The reads of files beyond the first of each miss.
    pub extra_reads: u64,
    /// What its compactions have read.
    pub compacted_bytes: u64,
}

#[derive(Default)]
pub struct TrafficCounter {
    pub reads: ReadCount,
    /// Requests that return no page.
    pub other_requests: AtomicU64,
    reported_reads: AtomicU64,
    ingested_bytes: AtomicU64,
    extra_reads: AtomicU64,
    compacted_bytes: AtomicU64,
    /// The count of reads when it was last looked at, and when it was last seen to have grown.
    last_read: Mutex<(u64, Option<Instant>)>,
    /// Reads of files that compaction would have spared, and that have paid for no job yet.
    excess_reads: AtomicU64,
    pub excess_reads_grew: Notify,
}

impl TrafficCounter {
    pub fn record_reads(&self, pages: usize) {
        self.reads.add(pages as u64);
    }

    pub fn record_log(&self, bytes: usize) {
        self.ingested_bytes.fetch_add(bytes as u64, Relaxed);
    }

    pub fn record_compaction(&self, read_bytes: u64) {
        self.compacted_bytes.fetch_add(read_bytes, Relaxed);
    }

    /// Notes that a read above the newest images needed so many files.
    pub fn record_depth(&self, files: usize) {
        if let excess @ 1.. = files.saturating_sub(1) as u64 {
            self.extra_reads.fetch_add(excess, Relaxed);
            let before = self.excess_reads.fetch_add(excess, Relaxed);
            if before % EXCESS_READS_PER_REVIEW + excess >= EXCESS_READS_PER_REVIEW {
                self.excess_reads_grew.notify_one();
            }
        }
    }

    /// How many reads of files a compaction would have spared.
    pub fn excess_reads(&self) -> u64 {
        self.excess_reads.load(Relaxed)
    }

    pub fn forget_excess_reads(&self, most: u64) {
        self.excess_reads.fetch_sub(most.min(self.excess_reads()), Relaxed);
    }

    /// Whether the tenant has been read lately.
    pub fn is_in_use(&self) -> bool {
        let (last_read, reads) = (&mut *self.last_read.lock(), self.reads.get());
        if reads != last_read.0 {
            *last_read = (reads, Some(Instant::now()));
        }
        last_read.1.is_some_and(|at| at.elapsed() < IN_USE_FOR)
    }

    /// Makes it unused until its next read.
    pub fn forget_use(&self) {
        *self.last_read.lock() = (self.reads.get(), None);
    }

    pub fn take(&self) -> Traffic {
        let total = self.reads.get() / READS_PER_BATCH * READS_PER_BATCH;
        let reads = total.saturating_sub(self.reported_reads.fetch_max(total, Relaxed));
        let [ingested_bytes, extra_reads, compacted_bytes] =
            [&self.ingested_bytes, &self.extra_reads, &self.compacted_bytes]
                .map(|count| count.swap(0, Relaxed));
        Traffic { reads, ingested_bytes, extra_reads, compacted_bytes }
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
