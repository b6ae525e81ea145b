//! Evicted files that wait to be written over.
//!
//! Removing a large file makes the file system discard its blocks, which stalls the device's reads for
//! milliseconds. A full cache removes as much as it writes, so it hands the files on instead. Their
//! room is set aside from the budget, and their names are temporary, so a restart removes them.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::extent::{EXTENT_BYTES, SMALL_BYTES, footprint};

pub struct Spares {
    room_bytes: u64,
    /// Each with the bytes that it held.
    files: Mutex<Vec<(PathBuf, u64)>>,
    numbers: AtomicU64,
}

impl Spares {
    pub fn for_disk(disk_bytes: u64) -> Spares {
        let share = (disk_bytes / 128).min(16 * footprint(EXTENT_BYTES));
        let room_bytes = if share > SMALL_BYTES { share } else { 0 };
        Spares { room_bytes, files: Mutex::default(), numbers: AtomicU64::new(0) }
    }

    pub fn room_bytes(&self) -> u64 {
        self.room_bytes
    }

    /// If a file of this size is worth keeping and there is room, `set_aside` renames it by a new number.
    pub fn keep(
        &self,
        bytes: u64,
        set_aside: impl FnOnce(u64) -> Option<PathBuf>,
    ) -> Option<PathBuf> {
        if bytes < SMALL_BYTES {
            return None;
        }
        let mut files = self.files.lock();
        let held: u64 = files.iter().map(|&(_, bytes)| footprint(bytes)).sum();
        if held + footprint(bytes) > self.room_bytes {
            return None;
        }
        let path = set_aside(self.numbers.fetch_add(1, Relaxed))?;
        files.push((path.clone(), bytes));
        Some(path)
    }

    /// The largest file that so many bytes would cover wholly.
    pub fn take(&self, bytes: u64) -> Option<PathBuf> {
        if bytes < SMALL_BYTES {
            return None;
        }
        let mut files = self.files.lock();
        let covered = (0..files.len()).rev().filter(|&at| files[at].1 <= bytes);
        let best = covered.max_by_key(|&at| files[at].1)?;
        Some(files.remove(best).0)
    }

    /// Calls `remove` unless the file has been taken. Its room is free only once that has succeeded.
    pub fn give_up(&self, path: &Path, remove: impl FnOnce() -> bool) {
        let mut files = self.files.lock();
        if let Some(at) = files.iter().position(|(other, _)| other == path)
            && remove()
        {
            files.remove(at);
        }
    }
}
