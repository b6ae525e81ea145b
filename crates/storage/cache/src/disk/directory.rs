//! The files under `layers/`. Every call blocks, apart from [`Disk::read_on_ring`].
//!
//! No file is trusted: whatever is read is checked by the caller, against checksums that are tied to
//! the layer and the offset. So nothing is synced, and a file that a power cut tears costs a download.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, UnitWeighter};
use rustix::io::Errno;
use tokio::runtime::Handle;

use crate::disk::recycled_files::{RecycledFile, RecycledFiles};
use crate::disk::watchdog::{Call, Lane, Watchdog};
use crate::extent::{ExtentFile, ExtentKey, size_class};
use crate::io::aligned::{ALIGNMENT, AlignedBuffer, aligned_buffer};
use crate::io::file_system::{FileSystem, OpenFile};
use crate::io::throttle::{IoThrottle, LARGEST_PIECE_BYTES};
use crate::io::uring::{self, Opener, Outcome, Transfer};

/// Files are spread over directories because each directory has one lock.
const DIRECTORIES: u8 = 16;
/// Fewer names than this are parsed too soon to be worth another thread.
const NAMES_PER_THREAD: usize = 10_000;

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
    descriptors: Cache<Inode, Arc<dyn OpenFile>, UnitWeighter, FixedState>,
    bulk: IoThrottle,
    spares: RecycledFiles,
    /// Held while a spare is removed, so that a write which needs its room can wait for that.
    removing_a_spare: Mutex<()>,
    /// Temporary files that a failed write could not remove, as on a disk that is unmounted.
    leftovers: Mutex<Vec<PathBuf>>,
    watchdog: Arc<Watchdog>,
}

impl Disk {
    /// Opens `root` and lists its files without opening any. Whatever else is there, such as
    /// temporary files, is removed.
    pub fn open(
        files: Arc<dyn FileSystem>,
        root: &Path,
        open_files: usize,
        spares: RecycledFiles,
        watchdog: Arc<Watchdog>,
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
        // The defaults depend on the machine and on addresses, which a simulation cannot replay.
        let mut options = OptionsBuilder::new();
        options.shards(64).estimated_items_capacity(open_files).weight_capacity(open_files as u64);
        let options = options.build().expect("every required option is set");
        let descriptors =
            Cache::with_options(options, UnitWeighter, FixedState::default(), Default::default());
        let disk = Disk {
            root: root.to_owned(),
            files,
            descriptors,
            bulk: IoThrottle::default(),
            spares,
            removing_a_spare: Mutex::default(),
            leftovers: Mutex::default(),
            watchdog,
        };
        Ok((disk, found))
    }

    /// Runs `work`, which may make the calls that block, off the runtime's own threads.
    pub fn run(&self, runtime: &Handle, lane: Lane, work: impl FnOnce(&mut Call) + Send + 'static) {
        let mut call = self.watchdog.begin(lane);
        let work = Box::new(move || work(&mut call));
        match lane {
            Lane::Reads => self.files.run_read(runtime, work),
            Lane::Changes => self.files.run(runtime, work),
        }
    }

    pub fn watchdog(&self) -> &Watchdog {
        &self.watchdog
    }

    /// `range` counts from the start of the extent, and may go on into the rest of its bundle.
    pub fn read(&self, file: &ExtentFile, range: Range<u64>, call: &mut Call) -> io::Result<Bytes> {
        let (inode, range) = locate(file, range);
        let descriptor =
            self.descriptors.get_or_insert_with(&inode, || self.files.open(&self.path(file)))?;
        let (mut span, mut filled) = (AlignedBuffer::around(range, self.files.sector_bytes()), 0);
        let target = &mut span.buffer[span.target.clone()];
        self.bulk.in_pieces(target.len(), |piece| {
            let offset = span.offset + piece.start as u64;
            filled += descriptor.read(&mut target[piece], offset)?;
            call.renew();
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
        if range.end - range.start > LARGEST_PIECE_BYTES as u64 || !uring::has_room() {
            return None;
        }
        let ((_, range), sector_bytes) = (locate(file, range), self.files.sector_bytes());
        let outcome =
            uring::read(Transfer { opener: self.clone(), file: file.clone(), range, sector_bytes });
        Some(async { outcome.await.unwrap_or_else(|_| Outcome::Read(Err(Errno::CANCELED.into()))) })
    }

    /// Writes a whole file, or leaves nothing.
    ///
    /// It takes a spare of its size if there is one. Otherwise it first removes spares for as long as
    /// they and the extents together are `over_budget`.
    pub fn write(
        &self,
        file: &ExtentFile,
        data: &Payload,
        over_budget: impl Fn() -> bool,
        call: &mut Call,
    ) -> io::Result<()> {
        self.remove_leftovers();
        let path = self.path(file);
        // A bundle is written in full now, so that its blocks lie together on the device.
        let bytes = file.slot.map_or(size_class(file.bytes), |slot| slot.bundle_bytes);
        let spare = self.spares.take(bytes).map(|spare| spare.path);
        let excess = || over_budget().then(|| self.spares.take_most_plentiful())?;
        while spare.is_none() && over_budget() && self.remove_spare(excess)? {
            call.renew();
        }
        let reused = spare.as_ref().map(|spare| self.reopen(spare));
        let is_spare = spare.is_some();
        let temporary = spare.unwrap_or_else(|| path.with_added_extension("tmp"));
        let opened = reused.unwrap_or_else(|| self.files.create(&temporary));
        let may_exist = is_spare || opened.is_ok();
        let written = opened
            .and_then(|descriptor| self.fill(&*descriptor, 0, data, bytes as usize, call))
            .and_then(|()| self.files.rename(&temporary, &path));
        if written.is_err() && self.unlink(&temporary).is_err() && may_exist {
            self.leftovers.lock().push(temporary);
        }
        written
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

    /// Writes a file into the bundle that `neighbour` is in. It gets its name last.
    pub fn write_beside(
        &self,
        neighbour: &ExtentFile,
        file: &ExtentFile,
        data: &Payload,
        call: &mut Call,
    ) -> io::Result<()> {
        let bundle = self.path(neighbour);
        let bytes = (file.bytes as usize).next_multiple_of(self.files.sector_bytes());
        self.fill(&*self.files.open_to_write(&bundle)?, file.offset(), data, bytes, call)?;
        self.files.link(&bundle, &self.path(file))
    }

    pub fn remove(&self, file: &ExtentFile) -> io::Result<()> {
        self.descriptors.remove(&inode_of(file));
        self.unlink(&self.path(file))
    }

    pub fn spares(&self) -> &RecycledFiles {
        &self.spares
    }

    /// Takes a file's name away and keeps it as a spare. False if that was not done.
    pub fn set_aside(&self, file: &ExtentFile) -> bool {
        let path = self.path(file);
        self.descriptors.remove(&inode_of(file));
        let spare = self.spares.admit(&path, file.bytes);
        let renamed = spare.filter(|spare| self.files.rename(&path, &spare.path).is_ok());
        renamed.map(|spare| self.spares.put(spare)).is_some()
    }

    /// Removes a spare that has waited for `age`. False if there is none, or the disk refuses.
    pub fn remove_spare_older_than(&self, age: Duration) -> bool {
        self.remove_spare(|| self.spares.take_older_than(age)).unwrap_or(false)
    }

    /// False if `take` finds none.
    fn remove_spare(&self, take: impl FnOnce() -> Option<RecycledFile>) -> io::Result<bool> {
        let _removing = self.removing_a_spare.lock();
        let Some(spare) = take() else { return Ok(false) };
        self.unlink(&spare.path).map(|()| true).inspect_err(|_| self.spares.put(spare))
    }

    /// A power cut may give the file its old name back. That name still says what room it takes.
    fn reopen(&self, spare: &Path) -> io::Result<Arc<dyn OpenFile>> {
        self.files.open_to_write(spare).or_else(|_| {
            // Creating it where it is would only empty it, and it would still be that file.
            self.unlink(spare)?;
            self.files.create(spare)
        })
    }

    fn unlink(&self, path: &Path) -> io::Result<()> {
        match self.files.remove(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }

    /// Writes `data` at `offset`, and zeros after it up to `bytes`.
    fn fill(
        &self,
        descriptor: &dyn OpenFile,
        offset: u64,
        data: &Payload,
        bytes: usize,
        call: &mut Call,
    ) -> io::Result<()> {
        let (mut buffer, aligned) = aligned_buffer(bytes.min(LARGEST_PIECE_BYTES), ALIGNMENT);
        let buffer = &mut buffer[aligned];
        self.bulk.in_pieces(bytes, |piece| {
            // The file's name has the extent's true length.
            let padded = &mut buffer[..piece.len()];
            data.copy(piece.start, padded)?;
            descriptor.write(padded, offset + piece.start as u64).map(|()| call.renew())
        })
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
            Some(opened)
        });
        descriptor?.descriptor()
    }

    fn begin_read(&self) -> Call {
        self.watchdog.begin(Lane::Reads)
    }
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

#[cfg(all(test, not(feature = "loom")))]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;

    use tidewell_layer::LayerId;

    use super::*;
    use crate::LocalFiles;

    /// To mount a disk takes privileges, so a link to another file system stands in for the mount.
    #[tokio::test]
    async fn a_write_that_an_unmount_cuts_short_leaves_no_file_behind_for_good() {
        let home = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap());
        let (home, device) = (home.unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
        let root = home.path().join("layers");
        symlink(device.path(), &root).unwrap();
        let (files, spares) = (LocalFiles::under(&root).unwrap(), RecycledFiles::within(0));
        let watchdog = Watchdog::new(Handle::current(), Default::default());
        let (disk, _) = Disk::open(files, &root, 64, spares, watchdog.clone()).unwrap();
        let data = Payload::new(Bytes::from_static(b"data"));
        let write = |number| {
            let key = ExtentKey { layer: LayerId([0; 16]), number };
            let file = ExtentFile::alone("t".parse().unwrap(), key, 4);
            disk.write(&file, &data, || false, &mut watchdog.begin(Lane::Changes))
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
