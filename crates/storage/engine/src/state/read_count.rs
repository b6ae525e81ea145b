//! Counts a tenant's reads exactly, without a write to memory that threads share.
//!
//! Each thread has a table that only it writes, and each tenant has the same place in all of them.
//! A thread's counts for 4,000 tenants take 32 KB. They are added up when somebody asks.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{LazyLock, OnceLock};

use parking_lot::Mutex;
use thread_local::ThreadLocal;
use tidewell_resources::prefetch_memory;

/// Smaller segments would share their cache lines with other allocations.
const FIRST_PLACE: usize = 256;

static TABLES: LazyLock<ThreadLocal<Table>> = LazyLock::new(ThreadLocal::new);
static NEXT_PLACE: AtomicUsize = AtomicUsize::new(FIRST_PLACE);
static FREE_PLACES: Mutex<Vec<usize>> = Mutex::new(Vec::new());

/// Segment `n` has the 2^n places from 2^n on, so a table grows without moving a count.
type Table = [OnceLock<Box<[AtomicU64]>>; 32];

pub struct ReadCount {
    segment: u32,
    offset: u32,
}

impl Default for ReadCount {
    fn default() -> ReadCount {
        let place = FREE_PLACES.lock().pop().unwrap_or_else(|| NEXT_PLACE.fetch_add(1, Relaxed));
        let segment = place.ilog2();
        ReadCount { segment, offset: (place - (1 << segment)) as u32 }
    }
}

impl ReadCount {
    pub fn add(&self, reads: u64) {
        let own = self.of_this_thread();
        own.store(own.load(Relaxed) + reads, Relaxed);
    }

    pub fn prefetch(&self) {
        prefetch_memory(self.of_this_thread());
    }

    pub fn get(&self) -> u64 {
        self.of_all_threads().map(|count| count.load(Relaxed)).sum()
    }

    fn of_this_thread(&self) -> &AtomicU64 {
        let zeros = || (0..1usize << self.segment).map(|_| AtomicU64::new(0)).collect();
        &TABLES.get_or_default()[self.segment as usize].get_or_init(zeros)[self.offset as usize]
    }

    fn of_all_threads(&self) -> impl Iterator<Item = &AtomicU64> {
        let segments = TABLES.iter().filter_map(|table| table[self.segment as usize].get());
        segments.map(|segment| &segment[self.offset as usize])
    }
}

impl Drop for ReadCount {
    fn drop(&mut self) {
        self.of_all_threads().for_each(|count| count.store(0, Relaxed));
        FREE_PLACES.lock().push((1 << self.segment) + self.offset as usize);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_are_exact_across_threads_and_a_reused_place_starts_from_zero() {
        for _ in 0..2 {
            let counts = Vec::from_iter((0..1000).map(|_| ReadCount::default()));
            std::thread::scope(|scope| {
                for _ in 0..4 {
                    scope.spawn(|| counts.iter().zip(0..).for_each(|(count, n)| count.add(n)));
                }
            });
            assert!(counts.iter().zip(0..).all(|(count, n)| count.get() == 4 * n));
        }
    }
}
