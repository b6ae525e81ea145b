//! The lock on the server's directory, and a file system that makes changes only under it.
//!
//! - A change that shows the file system to need repair gives the lock up, since an open file would keep
//!   the operator from unmounting it. The next change takes the lock again, or fails.
//! - No call to the disk keeps the lock alive, since a call that hangs outlasts the server's stop.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use tidewell_cache::{DirectoryId, FileSystem, Mount, OpenFile, needs_repair};
use tokio::runtime::Handle;
use tokio::sync::SetOnce;

/// The lock on the directory, once this process has had it. Until then the directory may be another's.
pub type Lock = Arc<SetOnce<Held>>;

/// Unlocks the directory when it is dropped.
#[derive(Debug)]
pub struct Held {
    file: Mutex<Option<File>>,
    pub(crate) locker: Arc<Locker>,
}

/// Takes a [`Lock`] and gives it up, without keeping it alive. Its calls block.
#[derive(Debug)]
pub struct Locker {
    directory: PathBuf,
    lock: Weak<SetOnce<Held>>,
    mount: OnceLock<Mount>,
    /// Threads that took the lock at once would refuse each other.
    taking: Mutex<()>,
}

impl Locker {
    pub fn new(directory: PathBuf, lock: &Lock) -> Arc<Locker> {
        let (mount, taking) = Default::default();
        Arc::new(Locker { directory, lock: Arc::downgrade(lock), mount, taking })
    }

    /// Takes the lock, unless this process has it.
    pub fn take(self: &Arc<Self>) -> io::Result<()> {
        let slot = || self.lock.upgrade().ok_or_else(|| io::Error::other("the server has stopped"));
        let _taking = self.taking.lock();
        if slot()?.get().is_some_and(|held| held.file.lock().is_some()) {
            return Ok(());
        }
        self.mount.get_or_init(|| Mount::of(&self.directory)).check()?;
        let file = Some(lock(&self.directory)?);
        let slot = slot()?;
        match slot.get() {
            Some(held) => *held.file.lock() = file,
            None => _ = slot.set(Held { file: Mutex::new(file), locker: self.clone() }),
        }
        Ok(())
    }

    /// Makes a change in the directory, under the lock.
    pub fn change<T>(self: &Arc<Self>, change: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        self.take()?;
        let outcome = change();
        if outcome.as_ref().is_err_and(needs_repair) {
            drop(self.lock.upgrade().and_then(|slot| slot.get()?.file.lock().take()));
        }
        outcome
    }
}

pub(super) fn lock(directory: &Path) -> io::Result<File> {
    fs::create_dir_all(directory)?;
    let path = directory.join("lock");
    let opened = File::options().append(true).create(true).open(&path);
    // The files of a read-only disk still serve reads.
    let lock = opened.or_else(|why| match why.kind() {
        io::ErrorKind::ReadOnlyFilesystem => File::open(&path).map_err(|_| why),
        _ => Err(why),
    })?;
    lock.try_lock()?;
    Ok(lock)
}

/// Passes every change of `files` through `locker`.
#[derive(Debug)]
pub struct LockedFiles {
    pub files: Arc<dyn FileSystem>,
    pub locker: Arc<Locker>,
}

impl FileSystem for LockedFiles {
    fn run(&self, runtime: &Handle, work: Box<dyn FnOnce() + Send>) {
        self.files.run(runtime, work)
    }

    fn run_read(&self, runtime: &Handle, work: Box<dyn FnOnce() + Send>) {
        self.files.run_read(runtime, work)
    }

    fn list(&self, directories: &[PathBuf]) -> io::Result<Vec<PathBuf>> {
        self.files.list(directories)
    }

    fn identity(&self) -> Option<DirectoryId> {
        self.files.identity()
    }

    fn open(&self, path: &Path) -> io::Result<Arc<dyn OpenFile>> {
        self.files.open(path)
    }

    fn open_at_once(&self, path: &Path) -> Option<Arc<dyn OpenFile>> {
        self.files.open_at_once(path)
    }

    fn sector_bytes(&self) -> usize {
        self.files.sector_bytes()
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn OpenFile>> {
        self.locker.change(|| self.files.create(path))
    }

    fn open_to_write(&self, path: &Path) -> io::Result<Arc<dyn OpenFile>> {
        self.locker.change(|| self.files.open_to_write(path))
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.locker.change(|| self.files.link(from, to))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.locker.change(|| self.files.rename(from, to))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.locker.change(|| self.files.remove(path))
    }
}
