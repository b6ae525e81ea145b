//! Keeps the cache off the file system beneath its disk, once that has been unmounted.
//!
//! The same path then leads to a directory that nobody has locked, on a disk that was not sized for it.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{self, Path, PathBuf};

/// What a directory's disk was mounted over. Making and checking it both block.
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
        // A link's target has ancestors of its own.
        for target in directory.ancestors().filter_map(|it| it.canonicalize().ok()) {
            beneath.extend(devices(&target));
        }
        let own = beneath.first().copied();
        beneath.retain(|&device| Some(device) != own);
        Mount { directory, beneath }
    }

    /// Whether the disk was mounted over `device`.
    pub fn is_beneath(&self, device: u64) -> bool {
        self.beneath.contains(&device)
    }

    /// Fails while the disk is unmounted. Another that is mounted in its place will do.
    pub fn check(&self) -> io::Result<()> {
        let is_beneath = |device| self.is_beneath(device);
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

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;

    use super::*;

    /// To mount a disk takes privileges, so the link is turned to where it would then lead.
    #[test]
    fn a_link_to_a_mount_point_shows_what_the_disk_was_mounted_over() {
        let (home, disk) = (tempfile::tempdir().unwrap(), Path::new("/dev/shm"));
        let link = home.path().join("link");
        symlink(disk, &link).unwrap();
        let mount = Mount::of(&link.join("not-made-yet"));
        mount.check().unwrap();

        fs::remove_file(&link).and_then(|()| symlink("/dev", &link)).unwrap();
        let is_mounted = devices(disk).next() != devices(&link).next();
        assert_eq!(mount.check().is_err(), is_mounted);
    }
}
