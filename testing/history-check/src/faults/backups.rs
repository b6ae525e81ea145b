//! Backups of the controller's records, which are restored in any order.

use std::path::{Path, PathBuf};

use fastrand::Rng;

const MOST_KEPT: usize = 4;

/// Chooses among numbered copies. A new one replaces any earlier one, so some grow very old.
#[derive(Default)]
pub(super) struct Backups {
    kept: usize,
}

impl Backups {
    /// The number that the next backup is to have.
    pub fn next(&mut self, rng: &mut Rng) -> usize {
        if self.kept == MOST_KEPT {
            return self.any(rng);
        }
        self.kept += 1;
        self.kept - 1
    }

    /// The number of a backup to restore. One must have been taken.
    pub fn any(&self, rng: &mut Rng) -> usize {
        rng.usize(..self.kept)
    }
}

/// Where that backup of `dir` is kept.
pub(super) fn path_of(dir: &Path, number: usize) -> PathBuf {
    dir.with_extension(format!("backup-{number}"))
}
