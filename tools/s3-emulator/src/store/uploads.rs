//! Multipart uploads, kept as objects of a second, hidden bucket so that they survive restarts too.
//!
//! An upload is open exactly while its marker, `open/KEY\0ID`, exists; its parts are
//! `part/ID/NUMBER`. It is completed or aborted at most once, because both remove the marker under
//! one lock. Parts without a marker are garbage.

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::SystemTime;

use crc_fast::{CrcAlgorithm, Digest};
use parking_lot::Mutex;

use super::bucket::{Bucket, PutError, PutRules};
use super::durability::Durability;
use super::file::{Draft, FileError, Meta};
use super::listing::ListQuery;

const MIN_PART_BYTES: u64 = 5 << 20;

#[derive(Debug, thiserror::Error)]
pub enum UploadError {
    #[error("no such upload is open")]
    NotOpen,
    #[error("part {0} was not uploaded with that ETag and checksum")]
    UnknownPart(i32),
    #[error("the parts are missing or not in rising order")]
    BadOrder,
    #[error("part {0} is not the last, and is smaller than 5 MiB")]
    PartTooSmall(i32),
    #[error("the parts together do not have the CRC-32C given")]
    WrongChecksum,
    #[error("a CRC-32C needs an upload that was created with that algorithm and FULL_OBJECT")]
    ChecksumNotAnnounced,
    #[error(transparent)]
    Put(#[from] PutError),
    #[error(transparent)]
    File(#[from] FileError),
}

pub struct OpenUpload {
    pub key: String,
    pub id: String,
    pub started: SystemTime,
}

/// What a request to complete an upload says of one part.
pub struct Part {
    pub number: i32,
    pub etag: String,
    pub crc32c: Option<u32>,
}

/// What a request to complete an upload says of the object.
pub struct Completion {
    pub parts: Vec<Part>,
    pub crc32c: Option<u32>,
}

pub struct Uploads {
    hidden: Bucket,
    closing: Mutex<()>,
    /// Starts at the time in nanoseconds, so that ids rise across restarts.
    next_id: AtomicU64,
}

fn marker(key: &str, id: &str) -> String {
    format!("open/{key}\0{id}")
}

fn part(id: &str, number: i32) -> String {
    format!("part/{id}/{number}")
}

impl Uploads {
    pub fn open(dir: PathBuf, durability: Arc<dyn Durability>) -> Result<Self, FileError> {
        let now_ns = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        let hidden = Bucket::open(dir, Arc::default(), durability)?;
        let uploads = Self { hidden, closing: Mutex::new(()), next_id: AtomicU64::new(now_ns) };
        let open: HashSet<String> = uploads.list("").map(|upload| upload.id).collect();
        for part in uploads.hidden.list(&ListQuery::all_under("part/")).into_objects() {
            if !part.key.split('/').nth(1).is_some_and(|id| open.contains(id)) {
                uploads.hidden.delete(&part.key, None)?;
            }
        }
        Ok(uploads)
    }

    /// The open uploads of keys with this prefix, by key and then by age.
    pub fn list(&self, prefix: &str) -> impl Iterator<Item = OpenUpload> + use<> {
        let markers = self.hidden.list(&ListQuery::all_under(&format!("open/{prefix}")));
        markers.into_objects().filter_map(|meta| {
            let (key, id) = meta.key.strip_prefix("open/")?.rsplit_once('\0')?;
            Some(OpenUpload { key: key.to_owned(), id: id.to_owned(), started: meta.modified() })
        })
    }

    /// Returns the new upload's id. The marker has a CRC-32C exactly if the object is to have one.
    pub fn start(&self, key: &str, with_crc32c: bool) -> Result<String, UploadError> {
        let id = format!("{:016x}", self.next_id.fetch_add(1, Relaxed));
        let mut draft = self.hidden.draft(&marker(key, &id))?;
        draft.crc32c = with_crc32c.then_some(0);
        self.hidden.put(draft, &PutRules::default())?;
        Ok(id)
    }

    pub fn draft_part(&self, id: &str, number: i32) -> Result<Draft, FileError> {
        self.hidden.draft(&part(id, number))
    }

    pub fn put_part(&self, key: &str, id: &str, draft: Draft) -> Result<Arc<Meta>, UploadError> {
        let _closing = self.closing.lock();
        self.check_takes(key, id, draft.crc32c)?;
        Ok(self.hidden.put(draft, &PutRules::default())?)
    }

    /// Joins the parts into an object of `objects`. Blocks while it copies.
    pub fn complete(
        &self,
        key: &str,
        id: &str,
        Completion { parts, crc32c }: &Completion,
        objects: &Bucket,
        rules: &PutRules,
    ) -> Result<Arc<Meta>, UploadError> {
        self.check_takes(key, id, *crc32c)?;
        if parts.is_empty() || !parts.is_sorted_by(|left, right| left.number < right.number) {
            return Err(UploadError::BadOrder);
        }
        let mut draft = objects.draft(key)?;
        draft.mark_multipart(parts.len());
        let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
        for (index, Part { number, etag, crc32c }) in parts.iter().enumerate() {
            let part = self.hidden.get(&part(id, *number))?.filter(|part| {
                part.meta.etag == *etag && (crc32c.is_none() || part.meta.crc32c == *crc32c)
            });
            let part = part.ok_or(UploadError::UnknownPart(*number))?;
            let size = part.meta.size;
            if size < MIN_PART_BYTES && index + 1 < parts.len() {
                return Err(UploadError::PartTooSmall(*number));
            }
            for piece in part.pieces(0..size) {
                let piece = piece?;
                digest.update(&piece);
                draft.append(&piece)?;
            }
        }
        if crc32c.is_some_and(|crc32c| u64::from(crc32c) != digest.finalize()) {
            return Err(UploadError::WrongChecksum);
        }
        draft.crc32c = *crc32c;
        self.close(key, id, || objects.put(draft, rules))
    }

    pub fn abort(&self, key: &str, id: &str) -> Result<(), UploadError> {
        self.close(key, id, || Ok(()))
    }

    fn check_open(&self, key: &str, id: &str) -> Result<(), UploadError> {
        self.hidden.head(&marker(key, id)).map(drop).ok_or(UploadError::NotOpen)
    }

    /// Fails unless the upload is open, and was created to take `crc32c` if there is one.
    fn check_takes(&self, key: &str, id: &str, crc32c: Option<u32>) -> Result<(), UploadError> {
        let marker = self.hidden.head(&marker(key, id)).ok_or(UploadError::NotOpen)?;
        if crc32c.is_some() && marker.crc32c.is_none() {
            return Err(UploadError::ChecksumNotAnnounced);
        }
        Ok(())
    }

    /// Ends the upload, if it is still open and `last_step` succeeds.
    fn close<T>(
        &self,
        key: &str,
        id: &str,
        last_step: impl FnOnce() -> Result<T, PutError>,
    ) -> Result<T, UploadError> {
        let closing = self.closing.lock();
        self.check_open(key, id)?;
        let outcome = last_step()?;
        self.hidden.delete(&marker(key, id), None)?;
        drop(closing);
        for part in self.hidden.list(&ListQuery::all_under(&format!("part/{id}/"))).into_objects() {
            self.hidden.delete(&part.key, None)?;
        }
        Ok(outcome)
    }
}
