//! Evicted files that wait to be written over.
//!
//! Removing a large file makes the file system discard its blocks, which stalls the device's reads for
//! milliseconds. A full cache removes as much as it writes, so it hands the files on instead, and
//! shortens those that nobody takes a little at a time.
//!
//! Their room is set aside from the budget, and their names are temporary, so a restart removes them.

use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use crate::extent::{EXTENT_BYTES, SMALL_BYTES, footprint};
use tidewell_resources::{Charge, Meter};

pub struct RecycledFiles {
    room_bytes: u64,
    held: Meter,
    /// Oldest first, and how many there have been.
    files: Mutex<(Vec<RecycledFile>, u64)>,
}

/// Its room is free again once this is dropped.
pub struct RecycledFile {
    pub path: PathBuf,
    pub bytes: u64,
    room: Charge,
}

impl RecycledFiles {
    pub fn within(most_bytes: u64) -> RecycledFiles {
        let share = most_bytes.min(32 * footprint(EXTENT_BYTES));
        let room_bytes = if share > SMALL_BYTES { share } else { 0 };
        RecycledFiles { room_bytes, held: Meter::default(), files: Mutex::default() }
    }

    pub fn room_bytes(&self) -> u64 {
        self.room_bytes
    }

    pub fn are_crowded(&self) -> bool {
        self.held.bytes() > self.room_bytes / 2
    }

    pub fn is_empty(&self) -> bool {
        self.files.lock().0.is_empty()
    }

    /// A new name for the file at `path`, if there is room for it.
    pub fn admit(&self, path: &Path, bytes: u64) -> Option<RecycledFile> {
        let (_, count) = &mut *self.files.lock();
        *count += 1;
        (self.held.bytes() + footprint(bytes) <= self.room_bytes).then(|| RecycledFile {
            path: path.with_file_name(format!("spare-{count}.tmp")),
            bytes,
            room: self.held.charge(footprint(bytes)),
        })
    }

    pub fn put(&self, spare: RecycledFile) {
        self.files.lock().0.push(spare);
    }

    /// Returns a file that was [taken](RecycledFiles::take_oldest) and is now `bytes` long.
    pub fn put_back(&self, mut spare: RecycledFile, bytes: u64) {
        (spare.bytes, spare.room) = (bytes, self.held.charge(footprint(bytes)));
        self.files.lock().0.insert(0, spare);
    }

    /// The largest file that so many bytes would cover wholly.
    pub fn take_covered_by(&self, bytes: u64) -> Option<RecycledFile> {
        let (files, _) = &mut *self.files.lock();
        let covered = (0..files.len()).filter(|&at| files[at].bytes <= bytes);
        Some(files.remove(covered.max_by_key(|&at| files[at].bytes)?))
    }

    pub fn take_oldest(&self) -> Option<RecycledFile> {
        let (files, _) = &mut *self.files.lock();
        (!files.is_empty()).then(|| files.remove(0))
    }
}
