//! Gives the heap's free memory back to the system, without keeping the reclaimer from the cache.
//!
//! A trim can make the process grow before it makes it shrink. The allocator withdraws all its free
//! memory from reuse at once, and then returns it piece by piece, which takes up to a second.
//! Meanwhile every short-lived buffer takes new pages. So a trim is no answer to short memory while
//! the cache can give way, and the reclaimer must stay free to shrink the cache during one.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_engine::Fit;
use tokio::time::Instant;

/// The heap is looked at, and so trimmed, at most this often.
const REVIEW_PERIOD: Duration = Duration::from_millis(10);
/// The heap is trimmed when this share of the budget has lain free in it for [`UNUSED_TIME`]. So a
/// steady load takes no page faults, and the cache regains what a burst took.
const UNUSED_SHARE: u64 = 24;
const UNUSED_TIME: Duration = Duration::from_secs(4);
/// It is trimmed at once when this share is free, as after an outage, or the cache would make way for it.
const EXCESS_SHARE: u64 = 10;

/// What a server needs of the allocator, which must not give memory back by itself.
#[derive(Clone, Copy)]
pub struct Heap {
    /// The free memory that it is keeping.
    pub free_bytes: fn() -> u64,
    /// Gives that back to the system.
    pub trim: fn(),
}

pub struct HeapTrimmer {
    heap: Heap,
    budget_bytes: u64,
    /// Asks the trimmer's own thread for a trim.
    requests: SyncSender<()>,
    /// Held during a trim, since the allocator would return from a second one at once.
    trimming: Arc<Mutex<()>>,
    reviewed_at: Instant,
    /// When the heap last had little free memory.
    full_at: Instant,
}

impl HeapTrimmer {
    /// Starts its thread, which ends when this is dropped.
    pub fn start(heap: Heap, budget_bytes: u64) -> io::Result<HeapTrimmer> {
        let ((requests, requested), trimming) = (sync_channel(1), Arc::new(Mutex::new(())));
        let alone = trimming.clone();
        thread::Builder::new().name("heap-trimmer".into()).spawn(move || {
            for () in requested {
                let _alone = alone.lock();
                // The request may have come during the trim before.
                if (heap.free_bytes)() >= budget_bytes / UNUSED_SHARE {
                    (heap.trim)();
                }
            }
        })?;
        let now = Instant::now();
        Ok(HeapTrimmer { heap, budget_bytes, requests, trimming, reviewed_at: now, full_at: now })
    }

    /// Has the heap trimmed if that is due. The caller waits for it only if, by its last `fit`, memory
    /// is needed and the cache has nothing more to give.
    pub fn review(&mut self, is_short: bool, fit: Fit) {
        if self.reviewed_at.elapsed() < REVIEW_PERIOD {
            return;
        }
        let free_bytes = (self.heap.free_bytes)();
        if !fit.is_shrinking && (is_short || fit.shortage > 0.0) {
            let _alone = self.trimming.lock();
            (self.heap.trim)();
            self.full_at = Instant::now();
        } else if free_bytes < self.budget_bytes / UNUSED_SHARE {
            self.full_at = Instant::now();
        } else if free_bytes > self.budget_bytes / EXCESS_SHARE
            || self.full_at.elapsed() >= UNUSED_TIME
        {
            let _ = self.requests.try_send(());
            self.full_at = Instant::now();
        }
        self.reviewed_at = Instant::now();
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::sync::Barrier;

    use tokio::time::advance;

    use super::*;

    const BUDGET_BYTES: u64 = 8_000_000_000;
    const SHRINKING: Fit = Fit { is_shrinking: true, shortage: 0.0, slack_bytes: 0 };

    #[tokio::test(start_paused = true)]
    async fn short_memory_comes_from_the_cache_before_it_comes_from_a_trim() {
        thread_local!(static TRIMS: Cell<u32> = const { Cell::new(0) });
        let heap = Heap { free_bytes: || 130_000_000, trim: || TRIMS.set(TRIMS.get() + 1) };
        let mut trimmer = HeapTrimmer::start(heap, BUDGET_BYTES).unwrap();
        let drained = Fit { is_shrinking: false, ..SHRINKING };
        for (is_short, fit, trims) in [
            (true, SHRINKING, 0),
            (false, drained, 0),
            (true, drained, 1),
            (false, Fit { shortage: 0.5, ..drained }, 2),
        ] {
            advance(REVIEW_PERIOD).await;
            trimmer.review(is_short, fit);
            assert_eq!(TRIMS.get(), trims, "{is_short}, {fit:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_reclaimer_goes_on_while_unused_memory_is_trimmed() {
        static BEGUN_OR_ENDED: Barrier = Barrier::new(2);
        let trim = || {
            assert_eq!(thread::current().name(), Some("heap-trimmer"));
            BEGUN_OR_ENDED.wait();
            BEGUN_OR_ENDED.wait();
        };
        let heap = Heap { free_bytes: || BUDGET_BYTES / UNUSED_SHARE, trim };
        let mut trimmer = HeapTrimmer::start(heap, BUDGET_BYTES).unwrap();
        advance(UNUSED_TIME).await;
        trimmer.review(false, SHRINKING);
        BEGUN_OR_ENDED.wait();
        advance(REVIEW_PERIOD).await;
        trimmer.review(true, SHRINKING);
        BEGUN_OR_ENDED.wait();
    }
}
