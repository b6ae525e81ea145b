//! The files under `layers/`. Every call blocks, apart from [`Disk::read_on_ring`].
//!
//! Nothing is synced, and no file is trusted: whatever is read is checked by the caller.

use std::fs::File;
use std::hash::Hash;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

use bytes::Bytes;
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, UnitWeighter};
use rustix::io::Errno;

use crate::disk::extent_table::Site;
use crate::extent::{ExtentFile, ExtentKey, padded, size_class};
use crate::io::aligned::{ALIGNMENT, AlignedBuffer, aligned_buffer};
use crate::io::file_system::{DirectoryId, FileSystem, OpenFile};
use crate::io::queue::{DiskQueue, Turn};
use crate::io::uring::{self, Opener, Outcome, Transfer};

/// Files are spread over directories because each directory has one lock.
const DIRECTORIES: u8 = 16;
/// Fewer names than this are parsed too soon to be worth another thread.
const NAMES_PER_THREAD: usize = 10_000;

/// A bounded map that many threads read without waiting for each other.
pub type SharedMap<K, V> = Cache<K, V, UnitWeighter, FixedState>;

pub fn shared_map<K: Eq + Hash, V: Clone>(capacity: usize) -> SharedMap<K, V> {
    // The defaults depend on the machine and on addresses, which a simulation cannot replay.
    let mut options = OptionsBuilder::new();
    options.shards(64).estimated_items_capacity(capacity).weight_capacity(capacity as u64);
    let options = options.build().expect("every required option is set");
    Cache::with_options(options, UnitWeighter, FixedState::default(), Default::default())
}

/// What a descriptor is open on. The members of a bundle share one.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Inode {
    Alone(ExtentKey),
    Bundle(u64),
}

/// The bytes of a write. They can be taken back while it hangs, and it then fails at its next piece.
pub struct Payload(Mutex<Option<Bytes>>);

impl Payload {
    pub fn new(data: Bytes) -> Payload {
        Payload(Mutex::new(Some(data)))
    }

    pub fn withdraw(&self) {
        self.0.lock().take();
    }

    /// Fills `piece` with the bytes from `start` on, and with zeros where they end.
    fn copy(&self, start: usize, piece: &mut [u8]) -> io::Result<()> {
        let data = self.0.lock().clone().ok_or(Errno::CANCELED)?;
        let rest = &data[start.min(data.len())..];
        let (copied, padding) = piece.split_at_mut(rest.len().min(piece.len()));
        copied.copy_from_slice(&rest[..copied.len()]);
        padding.fill(0);
        Ok(())
    }
}

pub struct Disk {
    root: PathBuf,
    files: Arc<dyn FileSystem>,
    descriptors: SharedMap<Inode, Arc<dyn OpenFile>>,
    /// Whether the last change showed that the file system [needs repair](needs_repair).
    is_broken: AtomicBool,
    /// Temporary files that a failed write could not remove, as on a disk that is unmounted.
    leftovers: Mutex<Vec<PathBuf>>,
    /// The [identity](FileSystem::identity) of the directory whose files are all accounted for.
    identity: Mutex<Option<DirectoryId>>,
    queue: Arc<DiskQueue>,
}

impl Disk {
    /// Opens `root` and lists its files without opening any. Whatever else is there, such as
    /// temporary files, is removed.
    pub fn open(
        files: Arc<dyn FileSystem>,
        root: &Path,
        open_files: usize,
        queue: Arc<DiskQueue>,
    ) -> io::Result<(Disk, Vec<ExtentFile>)> {
        let directories: Vec<_> = (0..DIRECTORIES).map(|number| directory(root, number)).collect();
        let paths = files.list(&directories)?;
        let mut found = Vec::with_capacity(paths.len());
        for (path, file) in paths.iter().zip(recognise(&paths, &directories)) {
            match file {
                Some(file) => found.push(file),
                None => {
                    if let Err(error) = files.remove(path) {
                        tracing::warn!(?path, %error, "could not remove a stray file");
                    }
                }
            }
        }
        let (root, descriptors) = (root.to_owned(), shared_map(open_files));
        let (leftovers, identity) = (Mutex::default(), Mutex::new(files.identity()));
        Ok((
            Disk { root, files, descriptors, is_broken: false.into(), leftovers, identity, queue },
            found,
        ))
    }

    pub fn sector_bytes(&self) -> usize {
        self.files.sector_bytes()
    }

    /// Opens a file by its name, since a descriptor would outlast its erasure.
    pub fn look_up(&self, file: &ExtentFile) -> io::Result<()> {
        self.files.open(&self.path(file)).map(drop)
    }

    /// No file stays open on a file system that needs repair, or it could not be unmounted.
    fn close_if_broken(&self, inode: Inode) {
        if self.is_broken.load(SeqCst) {
            self.descriptors.remove(&inode);
        }
    }

    fn note_change<T>(&self, outcome: io::Result<T>) -> io::Result<T> {
        let is_broken = outcome.as_ref().is_err_and(needs_repair);
        if !self.is_broken.swap(is_broken, SeqCst) && is_broken {
            self.descriptors.clear();
        }
        outcome
    }

    /// `range` counts from the start of the extent, and may go on into the rest of its bundle.
    pub fn read(&self, file: &ExtentFile, range: Range<u64>, turn: &mut Turn) -> io::Result<Bytes> {
        let (inode, range) = locate(file, range);
        let descriptor =
            self.descriptors.get_or_insert_with(&inode, || self.files.open(&self.path(file)))?;
        self.close_if_broken(inode);
        let (mut span, mut filled) = (AlignedBuffer::around(range, self.files.sector_bytes()), 0);
        let target = &mut span.buffer[span.target.clone()];
        turn.in_pieces(target.len(), |piece| {
            let offset = span.offset + piece.start as u64;
            filled += descriptor.read(&mut target[piece], offset)?;
            Ok(())
        })?;
        span.into_wanted(filled)
    }

    /// Queues a small read if this thread has a ring with room.
    pub fn read_on_ring(
        self: &Arc<Self>,
        file: &Arc<ExtentFile>,
        range: Range<u64>,
    ) -> Option<impl Future<Output = Outcome> + use<>> {
        if !uring::has_room() {
            return None;
        }
        let ((_, range), sector_bytes) = (locate(file, range), self.files.sector_bytes());
        let outcome =
            uring::read(Transfer { opener: self.clone(), file: file.clone(), range, sector_bytes });
        Some(async { outcome.await.unwrap_or_else(|_| Outcome::Read(Err(Errno::CANCELED.into()))) })
    }

    /// Writes an extent, or leaves nothing. It gets its name last.
    pub fn write(&self, site: &Site, data: &Payload, turn: &mut Turn) -> io::Result<()> {
        self.empty_if_swapped()?;
        let Site { file, neighbour, spare } = site;
        if let Some(neighbour) = neighbour {
            return self.write_beside(neighbour, file, data, turn);
        }
        self.remove_leftovers();
        let path = self.path(file);
        let (temporary, bytes) = match (spare, file.slot) {
            // No byte of the extent that was there may stay.
            (Some(spare), _) => (self.path(spare), size_class(file.bytes)),
            // A bundle is written in full now, so that its blocks lie together on the device.
            (None, Some(slot)) => (path.with_added_extension("tmp"), slot.bundle_bytes),
            (None, None) => (path.with_added_extension("tmp"), padded(file.bytes)),
        };
        let reused = spare.as_ref().and_then(|_| self.files.open_to_write(&temporary).ok());
        let opened = reused.map_or_else(|| self.files.create(&temporary), Ok);
        let may_exist = spare.is_some() || opened.is_ok();
        let written = opened
            .and_then(|descriptor| fill(&*descriptor, 0, data, bytes as usize, turn))
            .and_then(|()| self.files.rename(&temporary, &path));
        if written.is_err() && self.unlink(&temporary).is_err() && may_exist {
            self.leftovers.lock().push(temporary);
        }
        self.note_change(written)
    }

    /// Removes the files of a disk that has taken another's place, since no account covers them. That
    /// includes a disk which has come back: removals that found nothing meanwhile counted as done.
    fn empty_if_swapped(&self) -> io::Result<()> {
        let Some(now) = self.files.identity() else { return Ok(()) };
        let mut known = self.identity.lock();
        if known.is_some_and(|known| known != now) {
            tracing::warn!(directory = ?self.root, "emptying a directory that has replaced the cache's");
            self.descriptors.clear();
            remove_all(&*self.files, &self.root)?;
            // Listing it may have made the directory.
            *known = self.files.identity().or(Some(now));
        }
        known.get_or_insert(now);
        Ok(())
    }

    pub fn has_leftovers(&self) -> bool {
        !self.leftovers.lock().is_empty()
    }

    /// Their room is no longer counted, so they must go before a write takes it.
    pub fn remove_leftovers(&self) {
        let next = || self.leftovers.lock().pop();
        while let Some(path) = next() {
            if self.unlink(&path).is_err() {
                return self.leftovers.lock().insert(0, path);
            }
        }
    }

    /// Writes a file into the bundle that `neighbour` is in.
    fn write_beside(
        &self,
        neighbour: &ExtentFile,
        file: &ExtentFile,
        data: &Payload,
        turn: &mut Turn,
    ) -> io::Result<()> {
        let bundle = self.path(neighbour);
        let bytes = (file.bytes as usize).next_multiple_of(self.files.sector_bytes());
        fill(&*self.files.open_to_write(&bundle)?, file.offset(), data, bytes, turn)?;
        self.files.link(&bundle, &self.path(file))
    }

    pub fn remove(&self, file: &ExtentFile) -> io::Result<()> {
        self.descriptors.remove(&inode_of(file));
        self.note_change(self.unlink(&self.path(file)))
    }

    /// Gives a file the name of a spare in place of its own.
    pub fn set_aside(&self, file: &ExtentFile, spare: &ExtentFile) -> io::Result<()> {
        self.descriptors.remove(&inode_of(file));
        self.files.rename(&self.path(file), &self.path(spare))
    }

    fn unlink(&self, path: &Path) -> io::Result<()> {
        match self.files.remove(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => self.empty_if_swapped(),
            removed => removed,
        }
    }

    fn path(&self, file: &ExtentFile) -> PathBuf {
        directory(&self.root, directory_of(file)).join(file.to_string())
    }
}

impl Opener for Disk {
    fn open_at_once(&self, file: &ExtentFile) -> Option<Arc<File>> {
        let inode = inode_of(file);
        let descriptor = self.descriptors.get(&inode).or_else(|| {
            let opened = self.files.open_at_once(&self.path(file))?;
            self.descriptors.insert(inode, opened.clone());
            self.close_if_broken(inode);
            Some(opened)
        });
        descriptor?.descriptor()
    }

    fn queue(&self) -> &Arc<DiskQueue> {
        &self.queue
    }
}

/// Writes `data` at `offset`, and zeros after it up to `bytes`.
fn fill(
    descriptor: &dyn OpenFile,
    offset: u64,
    data: &Payload,
    bytes: usize,
    turn: &mut Turn,
) -> io::Result<()> {
    let (mut buffer, mut aligned) = (Vec::new(), 0..0);
    turn.in_pieces(bytes, |piece| {
        if aligned.len() < piece.len() {
            (buffer, aligned) = aligned_buffer(piece.len(), ALIGNMENT);
        }
        let padded = &mut buffer[aligned.start..][..piece.len()];
        data.copy(piece.start, padded)?;
        descriptor.write(padded, offset + piece.start as u64)
    })
}

/// Removes every file under `root`.
pub fn remove_all(files: &dyn FileSystem, root: &Path) -> io::Result<()> {
    let directories: Vec<_> = (0..DIRECTORIES).map(|number| directory(root, number)).collect();
    let is_no_file = |error: &io::Error| {
        matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::IsADirectory)
    };
    let remove =
        |path: &PathBuf| files.remove(path).or_else(|it| is_no_file(&it).then_some(()).ok_or(it));
    files.list(&directories)?.iter().try_for_each(remove)
}

/// Whether a change failed in a way that the operator may have to unmount the file system to mend.
pub fn needs_repair(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::ReadOnlyFilesystem
        || matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::UCLEAN | Errno::BADMSG))
}

/// Whether an error is about this process, and says nothing against the file.
pub fn is_transient(error: &io::Error) -> bool {
    matches!(
        Errno::from_io_error(error),
        Some(
            Errno::MFILE
                | Errno::NFILE
                | Errno::NOMEM
                | Errno::CANCELED
                | Errno::INTR
                | Errno::AGAIN
        )
    )
}

/// What each path is, if it is an extent in its proper directory.
fn recognise(
    paths: &[PathBuf],
    directories: &[PathBuf],
) -> impl Iterator<Item = Option<ExtentFile>> {
    let one = |path: &PathBuf| {
        let file = ExtentFile::parse(path.file_name()?.to_str()?)?;
        (path.parent()? == directories[usize::from(directory_of(&file))]).then_some(file)
    };
    let some = |paths: &[PathBuf]| Vec::from_iter(paths.iter().map(one));
    let mut shares = paths.chunks(NAMES_PER_THREAD.max(paths.len().div_ceil(DIRECTORIES.into())));
    let shares = thread::scope(|scope| {
        let own = shares.next().unwrap_or_default();
        let others: Vec<_> = shares.map(|share| scope.spawn(move || some(share))).collect();
        let others = others.into_iter().map(|other| other.join().expect("no panic"));
        Vec::from_iter([some(own)].into_iter().chain(others))
    });
    shares.into_iter().flatten()
}

fn inode_of(file: &ExtentFile) -> Inode {
    file.slot.map_or(Inode::Alone(file.key), |slot| Inode::Bundle(slot.bundle))
}

fn locate(file: &ExtentFile, range: Range<u64>) -> (Inode, Range<u64>) {
    (inode_of(file), file.offset() + range.start..file.offset() + range.end)
}

fn directory_of(file: &ExtentFile) -> u8 {
    file.key.layer.0[0] % DIRECTORIES
}

fn directory(root: &Path, number: u8) -> PathBuf {
    root.join(format!("{number:02x}"))
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;

    use tidewell_layer::LayerId;
    use tokio::runtime::Handle;

    use super::*;
    use crate::LocalFiles;
    use crate::disk::watchdog::{Lane, Watchdog};

    /// To mount a disk takes privileges, so a link to another file system stands in for the mount.
    #[tokio::test]
    async fn a_write_that_an_unmount_cuts_short_leaves_no_file_behind_for_good() {
        let home = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap());
        let (home, device) = (home.unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
        let root = home.path().join("layers");
        symlink(device.path(), &root).unwrap();
        let files = LocalFiles::under(&root).unwrap();
        let watchdog = Watchdog::new(Handle::current(), Default::default());
        let queue = DiskQueue::new(files.clone(), watchdog, Handle::current());
        let (disk, _) = Disk::open(files, &root, 64, queue.clone()).unwrap();
        let data = Payload::new(Bytes::from_static(b"data"));
        let write = |number| {
            let key = ExtentKey { layer: LayerId([0; 16]), number };
            let file = ExtentFile::alone("t".parse().unwrap(), key, 4);
            let site = Site { file, neighbour: None, spare: None };
            disk.write(&site, &data, &mut queue.turn(Lane::Changes))
        };
        let count_files = || fs::read_dir(directory(device.path(), 0)).unwrap().count();

        thread::scope(|scope| {
            // The write waits for its bytes, once it has made its file.
            let (held, writing) = (data.0.lock(), scope.spawn(|| write(0)));
            while count_files() == 0 && !writing.is_finished() {
                thread::yield_now();
            }
            fs::remove_file(&root).unwrap();
            drop(held);
            assert!(writing.join().unwrap().is_err());
        });
        assert!(write(1).is_err());
        symlink(device.path(), &root).unwrap();
        write(2).unwrap();
        assert_eq!(count_files(), 1);
    }
}
