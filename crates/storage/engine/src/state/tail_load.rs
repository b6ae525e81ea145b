//! What a tenant's reads have paid towards [loading its tails](crate::compact::load_tails).

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// No load is cheaper than this many reads of files.
const LEAST_PRICE: u64 = 32;

#[derive(Default)]
pub struct TailLoad {
    /// The reads of files that tails would have spared.
    paid: AtomicU64,
    /// A review is due once this much is paid. It is `u64::MAX` during a review.
    review_at: AtomicU64,
}

impl TailLoad {
    /// Counts `reads`. If this returns true, the caller must review the load, and nobody else is asked
    /// to until [`TailLoad::review_again_at`] is called.
    pub fn pay(&self, reads: u64) -> bool {
        let paid = self.paid.fetch_add(reads, Relaxed) + reads;
        let begin = |review_at: u64| (paid >= review_at.max(LEAST_PRICE)).then_some(u64::MAX);
        self.review_at.fetch_update(Relaxed, Relaxed, begin).is_ok()
    }

    pub fn paid(&self) -> u64 {
        self.paid.load(Relaxed)
    }

    /// Ends a review that has led to a load, whether or not that succeeded.
    pub fn start_over(&self) {
        self.paid.store(0, Relaxed);
        self.review_again_at(0);
    }

    pub fn review_again_at(&self, paid: u64) {
        self.review_at.store(paid, Relaxed);
    }
}
