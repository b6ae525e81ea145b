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

    /// Starts a charge, unless that would take the sum past `limit_bytes`.
    pub fn try_charge(&self, bytes: u64, limit_bytes: u64) -> Option<Charge> {
        let add = |sum: u64| Some(sum + bytes).filter(|&sum| sum <= limit_bytes);
        self.0.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add).ok()?;
        Some(Charge { meter: self.clone(), bytes })
    }
}

impl Charge {
    /// Its size.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// What it counts against.
    pub fn meter(&self) -> &Meter {
        &self.meter
    }

    /// Makes it larger.
    pub fn add(&mut self, bytes: u64) {
        self.bytes += bytes;
        self.meter.0.fetch_add(bytes, Ordering::Relaxed);
    }

    /// Makes it smaller by `bytes`, or else empty.
    pub fn release(&mut self, bytes: u64) {
        let bytes = bytes.min(self.bytes);
        self.bytes -= bytes;
        self.meter.0.fetch_sub(bytes, Ordering::Relaxed);
    }

    /// Makes it this large.
    pub fn set(&mut self, bytes: u64) {
        self.add(bytes.saturating_sub(self.bytes));
        self.release(self.bytes - bytes);
    }

    /// Takes over another charge on the same meter, whose sum does not change even for a moment.
    pub fn absorb(&mut self, mut other: Charge) {
        debug_assert!(Arc::ptr_eq(&self.meter.0, &other.meter.0));
        self.bytes += std::mem::take(&mut other.bytes);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.meter.0.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}
