//! Counts bytes that are held, so that none can be forgotten on an early return.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// The sum of its living [`Charge`]s. Clones share the sum.
#[derive(Clone, Debug, Default)]
pub struct Meter(Arc<AtomicU64>);

/// Bytes that count against a [`Meter`] until this is dropped.
#[derive(Debug)]
pub struct Charge {
    meter: Meter,
    bytes: u64,
}

impl Meter {
    /// What is charged now.
    pub fn bytes(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    /// Starts a charge.
    pub fn charge(&self, bytes: u64) -> Charge {
        let mut charge = Charge { meter: self.clone(), bytes: 0 };
        charge.add(bytes);
        charge
    }
}

impl Charge {
    /// Its size.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Makes it larger.
    pub fn add(&mut self, bytes: u64) {
        self.bytes += bytes;
        self.meter.0.fetch_add(bytes, Ordering::Relaxed);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.meter.0.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}
