//! The files under `layers/`. Every call blocks, apart from [`Disk::read_on_ring`].
//!
//! Reads and writes bypass the page cache where the file system allows it, so that the server's
//! memory is its own to budget. No file is trusted: whatever is read is checked by the caller.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use rustix::fs::OFlags;
use rustix::io::Errno;

use crate::extent::{ExtentFile, ExtentKey};
use crate::ring::{self, Transfer};
use crate::span::{ALIGNMENT, Span, aligned_buffer};

/// A read that queues behind a transfer of this size is barely delayed.
const TRANSFER_BYTES: usize = 256 << 10;
/// When reads fill the device, writes that went one at a time would fall behind the log.
const LONGEST_TURN_WAIT: Duration = Duration::from_millis(2);
/// Files are spread over directories because each directory has one lock.
const DIRECTORIES: u8 = 16;

pub struct Disk {
    root: PathBuf,
    direct: OFlags,
    descriptors: Cache<ExtentKey, Arc<File>>,
    /// Lets one large write reach the device at a time, while that keeps up.
    write_turn: Mutex<()>,
}

impl Disk {
    /// Opens `root` and lists its files without opening any. Whatever else is there, such as
    /// temporary files, is removed.
    pub fn open(root: &Path, open_files: usize) -> io::Result<(Disk, Vec<ExtentFile>)> {
        let files = std::thread::scope(|scope| {
            let listings: Vec<_> =
                (0..DIRECTORIES).map(|number| scope.spawn(move || list(root, number))).collect();
            let listings = listings.into_iter().map(|listing| listing.join().expect("no panic"));
            listings.collect::<io::Result<Vec<_>>>()
        })?;
        let disk = Disk {
            root: root.to_owned(),
            direct: direct_flag(root),
            descriptors: Cache::new(open_files),
            write_turn: Mutex::new(()),
        };
        Ok((disk, files.into_iter().flatten().collect()))
    }

    pub fn read(&self, file: &ExtentFile, range: Range<u64>) -> io::Result<Bytes> {
        let descriptor = self.descriptors.get_or_insert_with(&file.key, || {
            self.options().read(true).open(self.path(file)).map(Arc::new)
        })?;
        let (mut span, mut filled) = (Span::around(range), 0);
        for transfer in span.buffer[span.target.clone()].chunks_mut(TRANSFER_BYTES) {
            filled += descriptor.read_at(transfer, span.offset + filled as u64)?;
        }
        span.into_wanted(filled)
    }

    /// Starts a small read of a file that is open already, if this thread has a ring with room.
    pub fn read_on_ring(
        &self,
        file: &Arc<ExtentFile>,
        range: Range<u64>,
    ) -> Option<impl Future<Output = io::Result<Bytes>> + use<>> {
        if range.end - range.start > TRANSFER_BYTES as u64 || !ring::has_room() {
            return None;
        }
        let descriptor = self.descriptors.get(&file.key)?;
        let filled = ring::read(Transfer { descriptor, _file: file.clone(), range });
        Some(async move { filled.await.map_err(|_| Errno::CANCELED)? })
    }

    /// Writes a whole file, or leaves nothing.
    ///
    /// The directory is not synced. A rename that a power cut undoes costs a download, and a
    /// restart drops everything that was not uploaded anyway.
    pub fn write(&self, file: &ExtentFile, data: &[u8]) -> io::Result<()> {
        let path = self.path(file);
        let temporary = path.with_added_extension("tmp");
        let written = self.fill(&temporary, data).and_then(|()| fs::rename(&temporary, &path));
        if written.is_err() {
            let _ = fs::remove_file(&temporary);
        }
        written
    }

    pub fn remove(&self, file: &ExtentFile) -> io::Result<()> {
        self.descriptors.remove(&file.key);
        match fs::remove_file(self.path(file)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }

    fn fill(&self, path: &Path, data: &[u8]) -> io::Result<()> {
        let create = || self.options().write(true).create(true).truncate(true).open(path);
        let descriptor = create().or_else(|error| match path.parent() {
            // Somebody has erased the cache, perhaps to free the disk.
            Some(directory) if error.kind() == io::ErrorKind::NotFound => {
                fs::create_dir_all(directory).and_then(|()| create())
            }
            _ => Err(error),
        })?;
        let (mut buffer, aligned) = aligned_buffer(data.len().min(TRANSFER_BYTES));
        let buffer = &mut buffer[aligned];
        for (number, transfer) in data.chunks(TRANSFER_BYTES).enumerate() {
            // The last block is padded. The file's name has its true length.
            let padded = &mut buffer[..transfer.len().next_multiple_of(ALIGNMENT)];
            padded[..transfer.len()].copy_from_slice(transfer);
            padded[transfer.len()..].fill(0);
            let _turn = (transfer.len() == TRANSFER_BYTES)
                .then(|| self.write_turn.try_lock_for(LONGEST_TURN_WAIT));
            descriptor.write_all_at(padded, (number * TRANSFER_BYTES) as u64)?;
        }
        descriptor.sync_data()
    }

    fn options(&self) -> fs::OpenOptions {
        let mut options = File::options();
        options.custom_flags(self.direct.bits() as i32);
        options
    }

    fn path(&self, file: &ExtentFile) -> PathBuf {
        directory(&self.root, directory_of(file)).join(file.to_string())
    }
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

fn directory_of(file: &ExtentFile) -> u8 {
    file.key.layer.0[0] % DIRECTORIES
}

fn directory(root: &Path, number: u8) -> PathBuf {
    root.join(format!("{number:02x}"))
}

fn list(root: &Path, number: u8) -> io::Result<Vec<ExtentFile>> {
    let directory = directory(root, number);
    fs::create_dir_all(&directory)?;
    let mut files = Vec::new();
    for entry in fs::read_dir(&directory)? {
        let entry = entry?;
        match entry.file_name().to_str().and_then(ExtentFile::parse) {
            Some(file) if directory_of(&file) == number => files.push(file),
            _ => {
                if let Err(error) = fs::remove_file(entry.path()) {
                    tracing::warn!(path = ?entry.path(), %error, "could not remove a stray file");
                }
            }
        }
    }
    Ok(files)
}

/// `O_DIRECT`, unless the file system under `root` refuses it.
fn direct_flag(root: &Path) -> OFlags {
    let probe = directory(root, 0).join("probe.tmp");
    let flags = OFlags::DIRECT.bits() as i32;
    let opened = File::options().append(true).create(true).custom_flags(flags).open(&probe);
    let _ = fs::remove_file(probe);
    if opened.is_err_and(|error| Errno::from_io_error(&error) == Some(Errno::INVAL)) {
        tracing::warn!(?root, "no direct I/O here, so the page cache will hold layers too");
        return OFlags::empty();
    }
    OFlags::DIRECT
}
