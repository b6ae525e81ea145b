//! Remembers where the parts of each tenant lay in memory when it was last read.
//!
//! Those parts form a chain of seven pointers, from the registry to a memtable's directory, and a read
//! would wait for each in turn. With their addresses it can ask for all of them at once.
//!
//! The addresses are only prefetched and never followed. So it is harmless if they are stale, torn, or
//! those of another tenant whose name has the same hash.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use foldhash::fast::FixedState;
use tidewell_resources::PrefetchBatch;

use crate::state::view::View;
use crate::tenant::Tenant;

/// A word has an address in these bits, and the length of that part above them.
const ADDRESS_BITS: u32 = 48;

/// Only the pages of this that have been used take memory.
static FOOTPRINTS: [Footprint; 1 << 14] = [const { Footprint([const { AtomicUsize::new(0) }; _]) }; _];

/// The view comes first. The other parts seldom move unless that does.
#[repr(align(128))]
pub struct Footprint([AtomicUsize; 16]);

impl Footprint {
    pub fn of(tenant: &str) -> &'static Footprint {
        &FOOTPRINTS[FixedState::default().hash_one(tenant) as usize % FOOTPRINTS.len()]
    }

    /// Hints at the parts that were last [recorded](Footprint::record).
    pub fn prefetch(&self, batch: &mut PrefetchBatch) {
        for word in self.0.iter().map(|word| word.load(Relaxed)) {
            batch.add_at(word % (1 << ADDRESS_BITS), word >> ADDRESS_BITS);
        }
    }

    /// Notes the parts of `tenant`, unless it has them already. `view` is the tenant's current one.
    pub fn record(&self, tenant: &Tenant, view: &View) {
        if self.0[0].load(Relaxed) % (1 << ADDRESS_BITS) == std::ptr::from_ref(view).addr() {
            return;
        }
        let parts = &mut PrefetchBatch::default();
        parts.add(view);
        parts.add(tenant);
        tenant.0.add_parts_to(parts);
        parts.add(&view.recent[..]);
        view.recent.last().inspect(|open| open.add_parts_to(parts));
        view.tails.iter().for_each(|tails| tails.add_parts_to(parts));
        view.page_cache.iter().for_each(|bases| bases.add_parts_to(parts));
        let words = parts.ranges().iter().map(|(address, bytes)| address | bytes << ADDRESS_BITS);
        for (place, word) in self.0.iter().zip(words.chain(std::iter::repeat(0))) {
            place.store(word, Relaxed);
        }
    }
}
