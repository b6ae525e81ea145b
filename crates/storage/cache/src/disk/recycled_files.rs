//! Spares: files that are no longer needed and wait to be written over.
//!
//! Creating a file allocates blocks, and removing one discards them. Both hold up the device's reads,
//! and writing over a file in place does neither. Files come in a few [sizes](size_class), so a write
//! can usually take a spare of exactly its size.
//!
//! Spares have a share of the budget, and also use whatever room the extents leave free. Their names
//! are temporary, so a restart removes them.

use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_resources::{Charge, Meter};
use tokio::time::Instant;

use crate::extent::{EXTENT_BYTES, SMALL_BYTES, footprint, size_class};

/// This bounds the memory that spares take, and the time that a restart spends on removing them.
const MOST_SPARES: usize = 1024;

#[derive(Default)]
pub struct RecycledFiles {
    room_bytes: u64,
    held: Meter,
    next_name: AtomicU64,
    /// The spares of each size, oldest first.
    by_size: Mutex<BTreeMap<u64, VecDeque<RecycledFile>>>,
}

/// Its room is free again once this is dropped.
pub struct RecycledFile {
    pub path: PathBuf,
    bytes: u64,
    since: Instant,
    _room: Charge,
}

impl RecycledFiles {
    pub fn within(most_bytes: u64) -> RecycledFiles {
        let share = most_bytes.min(32 * footprint(EXTENT_BYTES));
        let room_bytes = if share > SMALL_BYTES { share } else { 0 };
        RecycledFiles { room_bytes, ..RecycledFiles::default() }
    }

    /// The share of the budget that only spares may use.
    pub fn room_bytes(&self) -> u64 {
        self.room_bytes
    }

    /// What the spares take beyond their share.
    pub fn borrowed_bytes(&self) -> u64 {
        self.held.bytes().saturating_sub(self.room_bytes)
    }

    pub fn count(&self) -> usize {
        self.by_size.lock().values().map(VecDeque::len).sum()
    }

    /// A new name for the file at `path`, which holds an extent of `bytes`, if it is worth keeping.
    pub fn admit(&self, path: &Path, bytes: u64) -> Option<RecycledFile> {
        (self.room_bytes > 0 && self.count() < MOST_SPARES).then(|| RecycledFile {
            path: path
                .with_file_name(format!("spare-{}.tmp", self.next_name.fetch_add(1, Relaxed))),
            bytes: size_class(bytes),
            since: Instant::now(),
            _room: self.held.charge(footprint(bytes)),
        })
    }

    pub fn put(&self, spare: RecycledFile) {
        self.by_size.lock().entry(spare.bytes).or_default().push_back(spare);
    }

    /// The oldest spare that is exactly `bytes` long.
    pub fn take(&self, bytes: u64) -> Option<RecycledFile> {
        self.by_size.lock().get_mut(&bytes)?.pop_front()
    }

    /// A spare of the size that takes the most room, which is the least likely to be missed.
    pub fn take_most_plentiful(&self) -> Option<RecycledFile> {
        let mut by_size = self.by_size.lock();
        let (_, spares) = by_size.iter_mut().max_by_key(|(size, all)| *size * all.len() as u64)?;
        spares.pop_front()
    }

    pub fn has_older_than(&self, age: Duration) -> bool {
        self.by_size.lock().values().any(|spares| has_older_than(spares, age))
    }

    pub fn take_older_than(&self, age: Duration) -> Option<RecycledFile> {
        self.by_size.lock().values_mut().find(|spares| has_older_than(spares, age))?.pop_front()
    }
}

fn has_older_than(spares: &VecDeque<RecycledFile>, age: Duration) -> bool {
    spares.front().is_some_and(|oldest| oldest.since.elapsed() >= age)
}
