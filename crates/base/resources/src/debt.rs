//! The one measure of how far a server's compaction is behind.
//!
//! What lies above the tenants' newest images has a target in memory and one on the disk. The *debt* is
//! the share by which the fuller of the two is overdrawn: 0 on target, and 1 at twice the target.
//! Whatever paces compaction or slows writers for its sake is a function of this number.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// See the module's description.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct Debt(f64);

impl Debt {
    /// Beyond this, the writers who cause it are slowed.
    pub const SLOWING: Debt = Debt(1.0);

    /// The debt of an overdraft by this `share`. It ends at 2, so that what it scales stays bounded.
    pub fn new(share: f64) -> Debt {
        Debt(if share > 0.0 { share.min(2.0) } else { 0.0 })
    }

    /// From 0 to 2.
    pub fn share(self) -> f64 {
        self.0
    }

    /// The larger of two.
    pub fn max(self, other: Debt) -> Debt {
        Debt(self.0.max(other.0))
    }

    /// The smaller of two.
    pub fn min(self, other: Debt) -> Debt {
        Debt(self.0.min(other.0))
    }

    /// Whether it is more than a server that keeps up ever has, for choices that cannot be made by degrees.
    pub fn is_late(self) -> bool {
        self.0 > 0.5
    }
}

/// A server's present debt, which one task sets and any thread reads.
#[derive(Debug, Default)]
pub struct DebtGauge(AtomicU64);

impl DebtGauge {
    /// What was last set.
    pub fn get(&self) -> Debt {
        Debt(f64::from_bits(self.0.load(Relaxed)))
    }

    /// Replaces it.
    pub fn set(&self, debt: Debt) {
        self.0.store(debt.0.to_bits(), Relaxed);
    }
}
