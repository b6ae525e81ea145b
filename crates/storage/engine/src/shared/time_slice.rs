//! Time slices for work whose size a client chooses.
//!
//! Tenants share threads, and a task keeps its thread until it yields. Any loop over records or
//! pages that a client can make long therefore counts its work in a [`TimeSlice`], and yields when
//! the slice is spent. Work is counted in records and not by the clock, so that a simulation
//! replays and a read from memory needs no clock.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::ready;

use tidewell_cache::StoreAdmission;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::shared::load_memory::Borrower;

/// The records that a task handles before it yields. A small record takes about 50 ns, and one of
/// 8 KB up to 3 µs, so a slice lasts between 0.1 and 6 ms.
pub const RECORDS_PER_SLICE: usize = 2048;
/// Loading a block or a table costs about as much as this many records. It takes a future of its
/// own, and its bytes are checked and copied to memory that may cause page faults.
const RECORDS_PER_LOAD: usize = 8;
/// The blocks that one task loads at once, about 8 MB. A read of 256 pages can need 230 MB, whose
/// downloads would all queue ahead of other tenants' on the background threads.
const BLOCKS_AT_ONCE: usize = 1024;
/// The layers that one task loads from at once. A read of 256 pages can need thousands, and each
/// fetch is a task on the background threads. The largest read still fits if each page needs one.
const LAYERS_AT_ONCE: usize = 256;

/// The work that one task has done since it last yielded.
///
/// Futures that the task runs concurrently share one `TimeSlice`, and all of them stop when it is
/// spent. The counters are atomic only so that such a task can move between threads.
pub struct TimeSlice {
    records: AtomicUsize,
    /// How many slices have ended.
    number: AtomicUsize,
    /// How many more blocks the task may load. A layer counts as several.
    blocks: Semaphore,
    /// On whose account it loads them.
    pub borrower: Borrower,
    /// For a request of many pages that lie under many layers.
    pub deep_turns: Option<Box<Semaphore>>,
    /// For a request that may be refused a wait for the store.
    pub store_admission: Option<Box<dyn StoreAdmission>>,
}

impl Default for TimeSlice {
    fn default() -> TimeSlice {
        let (blocks, borrower) = (Semaphore::new(BLOCKS_AT_ONCE), Borrower::Background);
        TimeSlice {
            records: AtomicUsize::new(0),
            number: AtomicUsize::new(0),
            blocks,
            borrower,
            deep_turns: None,
            store_admission: None,
        }
    }
}

impl TimeSlice {
    /// For a client's read. The default is for background work.
    pub fn of_request() -> TimeSlice {
        TimeSlice { borrower: Borrower::Request, ..TimeSlice::default() }
    }

    /// How many slices have ended.
    pub fn number(&self) -> usize {
        self.number.load(Relaxed)
    }

    /// Counts work that costs about as much as handling this many records.
    pub fn charge(&self, records: usize) {
        self.records.store(self.records() + records, Relaxed);
    }

    /// Counts the loading of this many blocks or tables.
    pub fn charge_loads(&self, loads: usize) {
        self.charge(loads * RECORDS_PER_LOAD);
    }

    /// The work that has been counted in the current slice.
    pub fn records(&self) -> usize {
        self.records.load(Relaxed)
    }

    pub fn is_spent(&self) -> bool {
        self.records() >= RECORDS_PER_SLICE
    }

    /// Lets the thread's other tasks run if the slice is spent, and then begins the next slice.
    pub async fn yield_if_spent(&self) {
        while self.is_spent() {
            let number = self.number.load(Relaxed);
            tokio::task::yield_now().await;
            // Of the futures that yielded together, only the first to resume begins a slice.
            if self.number.load(Relaxed) == number {
                self.number.store(number + 1, Relaxed);
                self.records.store(0, Relaxed);
            }
        }
    }

    /// Runs `work`, which computes as soon as a wait of its own ends, but never in a spent slice.
    pub async fn run_in_turns<T>(&self, work: impl Future<Output = T>) -> T {
        let (mut work, mut pause) = (pin!(work), pin!(self.yield_if_spent()));
        poll_fn(|context| {
            ready!(pause.as_mut().poll(context));
            pause.set(self.yield_if_spent());
            work.as_mut().poll(context)
        })
        .await
    }

    /// Waits until the task may load from this many `layers`, with this many `blocks` in all. The
    /// loads may go on for as long as the result is held.
    pub async fn reserve_loads(&self, layers: usize, blocks: usize) -> Option<SemaphorePermit<'_>> {
        let blocks = blocks.max(layers * (BLOCKS_AT_ONCE / LAYERS_AT_ONCE));
        let permits = blocks.min(BLOCKS_AT_ONCE) as u32;
        // Trying first keeps the runtime's own budget from making a read of memory yield.
        match self.blocks.try_acquire_many(permits) {
            Ok(reserved) => Some(reserved),
            Err(_) => self.blocks.acquire_many(permits).await.ok(),
        }
    }

    /// Counts work that has just been done, and yields if that has spent the slice.
    pub async fn spend(&self, records: usize) {
        self.charge(records);
        self.yield_if_spent().await;
    }
}
