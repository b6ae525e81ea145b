//! What makes a write survive a power cut. Tests replace it with a disk that can lose power.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;

use super::file::FileError;

/// The two calls that order writes to a disk.
pub trait Durability: Send + Sync {
    /// Returns once the file's bytes are on the disk. Its name need not be.
    fn sync_file(&self, file: &File) -> io::Result<()>;

    /// Returns once the names in the directory are on the disk.
    fn sync_directory(&self, directory: &Path) -> io::Result<()>;

    /// Whether those calls wait for a disk, and so need a thread of their own.
    fn blocks(&self) -> bool {
        true
    }
}

/// Waits for the disk.
pub struct Synced;

impl Durability for Synced {
    fn sync_file(&self, file: &File) -> io::Result<()> {
        file.sync_data()
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        File::open(directory)?.sync_all()
    }
}

/// Leaves everything to the kernel, which is enough to survive `kill -9`.
pub struct Unsynced;

impl Durability for Unsynced {
    fn sync_file(&self, _: &File) -> io::Result<()> {
        Ok(())
    }

    fn sync_directory(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn blocks(&self) -> bool {
        false
    }
}

/// Syncs `directory` and the path to it, any part of which may have just been created.
pub fn sync_path(durability: &dyn Durability, directory: &Path) -> Result<(), FileError> {
    let directory = directory.canonicalize().map_err(FileError::at(directory))?;
    for ancestor in directory.ancestors() {
        match durability.sync_directory(ancestor) {
            // This process cannot have created anything in such a directory.
            Err(error) if ancestor != directory && is_not_ours(&error) => break,
            outcome => outcome.map_err(FileError::at(ancestor))?,
        }
    }
    Ok(())
}

fn is_not_ours(error: &io::Error) -> bool {
    use ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
    matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem | InvalidInput)
}

#[cfg(test)]
mod tests;
