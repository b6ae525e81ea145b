//! One object's file: its bytes, its [`Meta`] as JSON, and that JSON's length (u32, little-endian).
//!
//! A file is written under a temporary name and renamed when whole, and never changes afterwards.
//! So a process that dies leaves the old object or the new one, and an open reader keeps its own.
//! The bytes are synced before the rename, so a power cut does not leave a torn file either.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::durability::Durability;
use crate::clock::unix_seconds;
use crate::forged::ForgedLayer;

/// The extension of a file that is still being written.
pub const DRAFT_EXTENSION: &str = "tmp";

/// A file or directory of the store could not be used.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct FileError {
    path: PathBuf,
    cause: io::Error,
}

impl FileError {
    pub(crate) fn at(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self { path: path.to_owned(), cause }
    }
}

/// All that is known of an object, apart from its bytes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Meta {
    pub key: Arc<str>,
    pub size: u64,
    pub etag: String,
    pub modified_unix_s: u64,
    /// The CRC-32C that its writer gave, and that was verified.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub crc32c: Option<u32>,
    /// What computes its bytes, if it has no file.
    #[serde(skip)]
    pub forged: Option<ForgedLayer>,
}

impl Meta {
    /// What it takes of the emulator's directory.
    pub fn stored_bytes(&self) -> u64 {
        if self.forged.is_some() { 0 } else { self.size }
    }

    /// In whole seconds, as S3 keeps it.
    pub fn modified(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(self.modified_unix_s)
    }

    pub fn load(path: &Path) -> io::Result<Self> {
        let damaged = || io::Error::new(io::ErrorKind::InvalidData, "not a whole object");
        let file = File::open(path)?;
        let end = file.metadata()?.len().checked_sub(4).ok_or_else(damaged)?;
        let mut length = [0; 4];
        file.read_exact_at(&mut length, end)?;
        let size = end.checked_sub(u32::from_le_bytes(length).into()).ok_or_else(damaged)?;
        let meta = serde_json::from_slice::<Self>(&read(&file, size..end)?).ok();
        meta.filter(|meta| meta.size == size).ok_or_else(damaged)
    }
}

/// One version of an object, open for reading.
pub struct Object {
    pub meta: Arc<Meta>,
    body: Body,
}

enum Body {
    File(File, PathBuf),
    Forged(ForgedLayer),
}

impl Object {
    pub fn open(path: PathBuf, meta: Arc<Meta>) -> Result<Self, FileError> {
        let body = match meta.forged.clone() {
            Some(layer) => Body::Forged(layer),
            None => Body::File(File::open(&path).map_err(FileError::at(&path))?, path),
        };
        Ok(Self { meta, body })
    }

    pub fn read(&self, range: Range<u64>) -> Result<Bytes, FileError> {
        match &self.body {
            Body::File(file, path) => read(file, range).map_err(FileError::at(path)),
            Body::Forged(layer) => Ok(layer.read(range).into()),
        }
    }

    /// The CRC-32C of the bytes that the file has now. Blocks while it reads them.
    pub fn compute_crc32c(self) -> Result<u32, FileError> {
        let (size, mut digest) = (self.meta.size, Digest::new(CrcAlgorithm::Crc32Iscsi));
        for piece in self.pieces(0..size) {
            digest.update(&piece?);
        }
        Ok(digest.finalize() as u32)
    }

    /// Reads `range` lazily, in pieces that stay in the processor's cache until they are used.
    pub fn pieces(self, range: Range<u64>) -> impl Iterator<Item = Result<Bytes, FileError>> {
        const PIECE_BYTES: u64 = 256 << 10;
        // A forged block index is computed whole for any piece of it.
        let bytes = if self.meta.forged.is_some() { 8 * PIECE_BYTES } else { PIECE_BYTES };
        let end = range.end;
        range.step_by(bytes as usize).map(move |at| self.read(at..end.min(at + bytes)))
    }
}

fn read(file: &File, range: Range<u64>) -> io::Result<Bytes> {
    let length = (range.end - range.start) as usize;
    let mut bytes = Vec::with_capacity(length);
    while bytes.len() < length {
        let offset = range.start + bytes.len() as u64;
        if rustix::io::pread(file, rustix::buffer::spare_capacity(&mut bytes), offset)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    bytes.truncate(length);
    Ok(bytes.into())
}

/// An object that is being written. Its file is removed unless it is published.
pub struct Draft {
    key: Arc<str>,
    file: File,
    path: TemporaryPath,
    size: u64,
    hasher: Box<Xxh3>,
    etag_suffix: String,
    /// How far ahead the clock is that dates it.
    pub clock_skew_seconds: i64,
    pub crc32c: Option<u32>,
}

/// An object that is whole, and not yet visible.
pub struct Sealed {
    pub meta: Arc<Meta>,
    file: File,
    path: TemporaryPath,
}

/// Removal is in `Drop` because a draft is abandoned wherever its request fails or is cancelled.
struct TemporaryPath {
    path: PathBuf,
    renamed: bool,
}

impl Drop for TemporaryPath {
    fn drop(&mut self) {
        if !self.renamed {
            // The next start removes whatever this leaves.
            let _ = fs::remove_file(&self.path);
        }
    }
}

impl Draft {
    pub fn create(key: &str, path: PathBuf) -> Result<Self, FileError> {
        Ok(Self {
            key: key.into(),
            file: File::create_new(&path).map_err(FileError::at(&path))?,
            path: TemporaryPath { path, renamed: false },
            size: 0,
            hasher: Box::default(),
            etag_suffix: String::new(),
            clock_skew_seconds: 0,
            crc32c: None,
        })
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<(), FileError> {
        self.hasher.update(bytes);
        self.size += bytes.len() as u64;
        self.file.write_all(bytes).map_err(FileError::at(&self.path.path))
    }

    /// As in S3, the ETag of a multipart object ends with the number of its parts.
    pub fn mark_multipart(&mut self, parts: usize) {
        self.etag_suffix = format!("-{parts}");
    }

    pub fn seal(mut self, durability: &dyn Durability) -> Result<Sealed, FileError> {
        let meta = Meta {
            key: self.key,
            size: self.size,
            etag: format!("{:032x}{}", self.hasher.digest128(), self.etag_suffix),
            modified_unix_s: unix_seconds(self.clock_skew_seconds),
            crc32c: self.crc32c,
            forged: None,
        };
        let mut write_trailer = || {
            let mut trailer = serde_json::to_vec(&meta)?;
            trailer.extend((trailer.len() as u32).to_le_bytes());
            self.file.write_all(&trailer)?;
            durability.sync_file(&self.file)
        };
        write_trailer().map_err(FileError::at(&self.path.path))?;
        Ok(Sealed { meta: Arc::new(meta), file: self.file, path: self.path })
    }
}

impl Sealed {
    /// Puts the file at `path`, in place of whatever is there.
    pub fn publish(mut self, path: PathBuf) -> Result<Object, FileError> {
        fs::rename(&self.path.path, &path).map_err(FileError::at(&path))?;
        self.path.renamed = true;
        Ok(Object { meta: self.meta, body: Body::File(self.file, path) })
    }
}
