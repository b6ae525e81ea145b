//! Guesses how often an item in memory will be read.
//!
//! An item that is close to eviction is read once or twice a minute, so its own history says next to
//! nothing. Its *group* says much more: the blocks of one layer. So the
//! guess starts from the group's hits for each item, and the item's own hits then scale it.

use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};

/// An item's own hits say as much as its group's once it has this many.
const GROUP_WEIGHT: f32 = 3.0;
/// A group that has had no chance yet is taken to have one hit among this many items.
const IMAGINED_ITEMS: f32 = 10.0;
/// Hits lose this share in each epoch, and so half in four.
const FADING: f32 = 0.84;
pub const HITS_PER_SAMPLE: u32 = 16;
/// From this count on, sampling is accurate to about a tenth.
const BUSY_GROUP_HITS: f32 = 1024.0;

/// Time as the cache knows it, which passes only when it is used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Epoch(pub u32);

/// A count in which old hits fade.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hits {
    count: f32,
    as_of: Epoch,
}

impl Hits {
    fn at(self, now: Epoch) -> f32 {
        // Another thread may have seen a later epoch.
        match now.0.wrapping_sub(self.as_of.0).cast_signed() {
            ..=0 => self.count,
            epochs => self.count * FADING.powi(epochs.min(256)),
        }
    }

    pub fn and_one(self, now: Epoch) -> Hits {
        Hits { count: self.at(now) + 1.0, as_of: now }
    }
}

/// What the items of one owner have in common.
#[derive(Debug)]
pub struct CacheGroup {
    /// No two groups of one cache have the same.
    pub serial: u64,
    /// Its [`Hits`]. Threads that race lose a few, which is cheaper than waiting for each other.
    hits: AtomicU64,
    items: AtomicU32,
    is_abandoned: AtomicBool,
}

impl CacheGroup {
    pub fn new(serial: u64) -> CacheGroup {
        CacheGroup { serial, hits: 0.into(), items: 0.into(), is_abandoned: false.into() }
    }

    /// One hit in [`HITS_PER_SAMPLE`] `is_sampled`. A busy group counts only those, since every read
    /// of its items needs the cache line that a count takes from the other cores.
    pub fn record_hit(&self, now: Epoch, is_sampled: bool) {
        let count = match self.hits().at(now) {
            count if count < BUSY_GROUP_HITS => count + 1.0,
            count if is_sampled => count + HITS_PER_SAMPLE as f32,
            _ => return,
        };
        self.hits.store(u64::from(count.to_bits()) << 32 | u64::from(now.0), Relaxed);
    }

    pub fn record_arrival(&self) {
        self.items.fetch_add(1, Relaxed);
    }

    pub fn record_departure(&self) {
        self.items.fetch_sub(1, Relaxed);
    }

    pub fn items(&self) -> u32 {
        self.items.load(Relaxed)
    }

    /// Nothing will ask for its items again.
    pub fn abandon(&self) {
        self.is_abandoned.store(true, Relaxed);
    }

    /// How many hits to expect of one of its items, which has had `own`.
    pub fn worth(&self, own: Hits, now: Epoch) -> f32 {
        if self.is_abandoned.load(Relaxed) {
            return 0.0;
        }
        let (usual, own) = (self.usual_worth(now), own.at(now));
        // The mean of a gamma prior after these hits. A scan must not drag a hot item down with it.
        ((own + GROUP_WEIGHT) / (1.0 + GROUP_WEIGHT / usual)).max(own - GROUP_WEIGHT / 2.0)
    }

    /// The same for an item of which nothing is known.
    fn usual_worth(&self, now: Epoch) -> f32 {
        (self.hits().at(now) + 1.0) / (self.items() as f32 + IMAGINED_ITEMS)
    }

    fn hits(&self) -> Hits {
        let bits = self.hits.load(Relaxed);
        Hits { count: f32::from_bits((bits >> 32) as u32), as_of: Epoch(bits as u32) }
    }
}
