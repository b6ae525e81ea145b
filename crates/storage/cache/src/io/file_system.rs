//! The few things that the cache asks of a file system, so that a simulation can stand in for it.
//!
//! Every call blocks, and is made from inside [`FileSystem::run`] once the server has started.

use std::fmt::Debug;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io;
use std::io::ErrorKind::{NotADirectory, NotFound};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::SystemTime;

use rustix::fs::{
    AtFlags, CWD, Mode, OFlags, ResolveFlags, StatxFlags, fcntl_setfl, openat2, statx,
};
use rustix::io::Errno;
use tokio::runtime::{Handle, RuntimeFlavor};

use crate::io::aligned::ALIGNMENT;
use crate::io::mount::Mount;

/// The files hold every tenant's pages, so only the server's own user may have them.
const FILE_MODE: u32 = 0o600;
const DIRECTORY_MODE: u32 = 0o700;

/// A directory's device, and its time of birth if that is kept. Two disks can get one device number in turn.
pub type DirectoryId = (u64, Option<SystemTime>);

/// A file system.
pub trait FileSystem: Debug + Send + Sync {
    /// Runs work that blocks, soon, without holding up the runtime's tasks.
    fn run(&self, runtime: &Handle, work: Box<dyn FnOnce() + Send>);

    /// As [`FileSystem::run`], for work that only reads. It may be served while changes hang.
    fn run_read(&self, runtime: &Handle, work: Box<dyn FnOnce() + Send>) {
        self.run(runtime, work);
    }

    /// Everything in these directories. Those that do not exist are made, if they can be.
    fn list(&self, directories: &[PathBuf]) -> io::Result<Vec<PathBuf>>;

    /// Tells apart the directories that the cache's path may lead to as disks are mounted there.
    /// `None` if that is not known now.
    fn identity(&self) -> Option<DirectoryId> {
        None
    }

    /// Opens a file for reading.
    fn open(&self, path: &Path) -> io::Result<Arc<dyn OpenFile>>;

    /// As [`FileSystem::open`], if that is sure not to block. It may be called from anywhere.
    fn open_at_once(&self, _path: &Path) -> Option<Arc<dyn OpenFile>> {
        None
    }

    /// What reads must be aligned to. It grows if a disk with larger sectors is mounted.
    fn sector_bytes(&self) -> usize {
        ALIGNMENT
    }

    /// Makes an empty file for writing, and its directory if somebody has erased that.
    fn create(&self, path: &Path) -> io::Result<Arc<dyn OpenFile>>;

    /// Opens a file for writing, and leaves what is in it.
    fn open_to_write(&self, path: &Path) -> io::Result<Arc<dyn OpenFile>>;

    /// Gives a file another name as well. A power cut may undo it.
    fn link(&self, from: &Path, to: &Path) -> io::Result<()>;

    /// Renames a file. A power cut may undo it.
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;

    /// Removes a file. A power cut may undo it.
    fn remove(&self, path: &Path) -> io::Result<()>;
}

/// An open file. Buffers, offsets and lengths are aligned for direct I/O.
pub trait OpenFile: Send + Sync {
    /// Reads until the buffer is full or the file ends, and says how much that was.
    fn read(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize>;

    /// Writes all the bytes. A power cut may undo any part of that.
    fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()>;

    /// The operating system's own file, if it is one, which a ring can read.
    fn descriptor(self: Arc<Self>) -> Option<Arc<File>>;
}

/// The machine's own file system.
///
/// Reads and writes bypass the page cache where it allows that, so that the server's memory is its
/// own to budget.
#[derive(Debug)]
pub struct LocalFiles {
    flags: OFlags,
    sector_bytes: AtomicUsize,
    pool: Option<Handle>,
    directory: PathBuf,
    mount: Mount,
}

impl LocalFiles {
    /// Makes `directory`, and finds out what the file system under it can do.
    pub fn under(directory: &Path) -> io::Result<Arc<LocalFiles>> {
        make_directory(directory)?;
        Ok(LocalFiles::with_pool(directory, None))
    }

    /// As [`LocalFiles::under`], but a `directory` that cannot be made is left for a later write to make.
    ///
    /// A runtime of several threads has other uses for its blocking threads, which a disk that hangs
    /// would all keep. So its calls run on those of `pool`.
    pub fn with_pool(directory: &Path, pool: Option<Handle>) -> Arc<LocalFiles> {
        let _ = make_directory(directory);
        // This also hides what an earlier version left open inside it.
        if let Err(error) = fs::set_permissions(directory, Permissions::from_mode(DIRECTORY_MODE)) {
            tracing::warn!(?directory, %error, "cannot keep other users out of the cache");
        }
        let probe = directory.join("probe.tmp");
        let (flags, mount) = (OFlags::DIRECT | OFlags::NOATIME, Mount::of(directory));
        let mut files = LocalFiles {
            flags,
            sector_bytes: ALIGNMENT.into(),
            pool,
            directory: directory.to_owned(),
            mount,
        };
        let opened = files.options().append(true).create(true).open(&probe);
        if let Ok(probe) = &opened {
            files.sector_bytes = sector_bytes_of(probe).into();
        }
        let _ = fs::remove_file(probe);
        if opened.is_err_and(|error| Errno::from_io_error(&error) == Some(Errno::INVAL)) {
            tracing::warn!(
                ?directory,
                "no direct I/O here, so the page cache will hold layers too"
            );
            files.flags.remove(OFlags::DIRECT);
        }
        Arc::new(files)
    }

    fn options(&self) -> fs::OpenOptions {
        let mut options = File::options();
        options.custom_flags(self.flags.bits() as i32).mode(FILE_MODE);
        options
    }
}

/// What direct I/O on `file` must be aligned to.
fn sector_bytes_of(file: &File) -> usize {
    match statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN) {
        Ok(status) if status.stx_dio_offset_align > 0 => {
            status.stx_dio_offset_align.max(status.stx_dio_mem_align) as usize
        }
        _ => ALIGNMENT,
    }
}

fn make_directory(directory: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(DIRECTORY_MODE).create(directory)
}

impl FileSystem for LocalFiles {
    fn run(&self, runtime: &Handle, work: Box<dyn FnOnce() + Send>) {
        let is_shared = runtime.runtime_flavor() == RuntimeFlavor::MultiThread;
        self.pool.as_ref().filter(|_| is_shared).unwrap_or(runtime).spawn_blocking(work);
    }

    fn list(&self, directories: &[PathBuf]) -> io::Result<Vec<PathBuf>> {
        self.mount.check()?;
        let list = |directory: &PathBuf| -> io::Result<Vec<_>> {
            let _ = make_directory(directory);
            match fs::read_dir(directory) {
                Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(Vec::new()),
                entries => entries?.map(|entry| Ok(entry?.path())).collect(),
            }
        };
        let listings = std::thread::scope(|scope| {
            let listings: Vec<_> =
                directories.iter().map(|directory| scope.spawn(|| list(directory))).collect();
            let listings = listings.into_iter().map(|listing| listing.join().expect("no panic"));
            listings.collect::<io::Result<Vec<_>>>()
        })?;
        Ok(listings.into_iter().flatten().collect())
    }

    fn identity(&self) -> Option<DirectoryId> {
        let found = self.directory.ancestors().find_map(|it| match it.metadata() {
            Err(error) if error.kind() == NotFound => None,
            found => Some(found),
        });
        let found = found?.ok()?;
        (!self.mount.is_beneath(found.dev())).then(|| (found.dev(), found.created().ok()))
    }

    fn open(&self, path: &Path) -> io::Result<Arc<dyn OpenFile>> {
        // Only a file's owner may spare it the note of when it was read.
        let plainly = |_| {
            let flags = self.flags.difference(OFlags::NOATIME);
            File::options().read(true).custom_flags(flags.bits() as i32).open(path)
        };
        Ok(Arc::new(self.options().read(true).open(path).or_else(plainly)?))
    }

    fn open_at_once(&self, path: &Path) -> Option<Arc<dyn OpenFile>> {
        // Without `NONBLOCK`, another process's lease on the file or a pipe in its place would block.
        let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NONBLOCK | self.flags;
        let opened = openat2(CWD, path, flags, Mode::empty(), ResolveFlags::CACHED).ok()?;
        fcntl_setfl(&opened, self.flags).ok()?;
        Some(Arc::new(File::from(opened)))
    }

    fn sector_bytes(&self) -> usize {
        self.sector_bytes.load(Relaxed)
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn OpenFile>> {
        self.mount.check()?;
        let create = || self.options().write(true).create(true).truncate(true).open(path);
        let file = create().or_else(|error| match path.parent() {
            Some(directory) if error.kind() == NotFound => {
                make_directory(directory).and_then(|()| create())
            }
            _ => Err(error),
        })?;
        // This may be another disk than the last. Only files that were made here are read from it.
        self.sector_bytes.fetch_max(sector_bytes_of(&file), Relaxed);
        Ok(Arc::new(file))
    }

    fn open_to_write(&self, path: &Path) -> io::Result<Arc<dyn OpenFile>> {
        self.mount.check()?;
        Ok(Arc::new(self.options().write(true).open(path)?))
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.mount.check()?;
        fs::hard_link(from, to)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.mount.check()?;
        fs::rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.mount.check()?;
        // If the disk has been unmounted just now, the file is not found although it is still there.
        fs::remove_file(path).or_else(|error| self.mount.check().and(Err(error)))
    }
}

impl OpenFile for File {
    fn read(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.read_at(buffer, offset)
    }

    fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn descriptor(self: Arc<Self>) -> Option<Arc<File>> {
        Some(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// To mount a disk takes privileges, so the earlier disk is one with sectors of a byte.
    #[test]
    fn a_disk_with_larger_sectors_is_noticed_with_its_first_file() {
        let directory = tempfile::tempdir().unwrap();
        let files = LocalFiles::under(directory.path()).unwrap();
        let sector_bytes = files.sector_bytes.swap(1, Relaxed);
        files.create(&directory.path().join("first")).unwrap();
        assert_eq!(files.sector_bytes(), sector_bytes);
    }
}
