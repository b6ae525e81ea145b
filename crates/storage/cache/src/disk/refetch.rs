//! Notices extents that readers want back soon after their eviction: the sign of too small a disk.

use std::time::Duration;

use foldhash::fast::FixedState;
use indexmap::IndexMap;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::extent::ExtentKey;

const SOON: Duration = Duration::from_secs(600);
/// Half a terabyte of whole extents.
const MOST_REMEMBERED: usize = 1 << 16;

#[derive(Default)]
pub struct Evicted(Mutex<IndexMap<ExtentKey, Instant, FixedState>>);

impl Evicted {
    pub fn note(&self, key: ExtentKey) {
        let mut evicted = self.0.lock();
        if evicted.len() >= MOST_REMEMBERED {
            evicted.drain(..MOST_REMEMBERED / 4);
        }
        evicted.insert(key, Instant::now());
    }

    /// Whether this is the first that a reader has asked for it since a recent eviction.
    pub fn is_missed(&self, key: ExtentKey) -> bool {
        self.0.lock().swap_remove(&key).is_some_and(|evicted| evicted.elapsed() < SOON)
    }
}
