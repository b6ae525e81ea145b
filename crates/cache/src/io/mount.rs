//! Keeps the cache off the file system beneath its disk, once that has been unmounted.
//!
//! The same path then leads to a directory that nobody has locked, on a disk that was not sized for it.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{self, Path, PathBuf};

/// What a directory's disk was mounted over. Both calls block.
#[derive(Debug)]
pub struct Mount {
    directory: PathBuf,
    /// The devices on the way to the directory, apart from its own.
    beneath: Vec<u64>,
}

impl Mount {
    /// As it is now. The directory need not exist.
    pub fn of(directory: &Path) -> Mount {
        let directory = path::absolute(directory).unwrap_or_else(|_| directory.to_owned());
        let mut beneath = Vec::from_iter(devices(&directory));
        let own = beneath.first().copied();
        beneath.retain(|&device| Some(device) != own);
        Mount { directory, beneath }
    }

    /// Fails while the disk is unmounted. Another that is mounted in its place will do.
    pub fn check(&self) -> io::Result<()> {
        let is_beneath = |device| self.beneath.contains(&device);
        match !self.beneath.is_empty() && devices(&self.directory).next().is_some_and(is_beneath) {
            true => Err(io::Error::other("the disk is no longer mounted")),
            false => Ok(()),
        }
    }
}

/// Those of `directory` and its ancestors, as far as they can be told.
fn devices(directory: &Path) -> impl Iterator<Item = u64> {
    directory.ancestors().filter_map(|it| Some(it.metadata().ok()?.dev()))
}
