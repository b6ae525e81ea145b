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

use parking_lot::Mutex;

use super::bucket::{Bucket, PutError, PutRules};
use super::file::{Draft, FileError, Meta};
use super::listing::ListQuery;

const MIN_PART_BYTES: u64 = 5 << 20;

#[derive(Debug, thiserror::Error)]
pub enum UploadError {
    #[error("no such upload is open")]
    NotOpen,
    #[error("part {0} was not uploaded with that ETag")]
    UnknownPart(i32),
    #[error("the parts are missing or not in rising order")]
    BadOrder,
    #[error("part {0} is not the last, and is smaller than 5 MiB")]
    PartTooSmall(i32),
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
    pub fn open(dir: PathBuf) -> Result<Self, FileError> {
        let now_ns = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        let hidden = Bucket::open(dir, Arc::default())?;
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

    /// Returns the new upload's id.
    pub fn start(&self, key: &str) -> Result<String, UploadError> {
        let id = format!("{:016x}", self.next_id.fetch_add(1, Relaxed));
        self.hidden.put(self.hidden.draft(&marker(key, &id))?, &PutRules::default())?;
        Ok(id)
    }

    pub fn draft_part(&self, id: &str, number: i32) -> Result<Draft, FileError> {
        self.hidden.draft(&part(id, number))
    }

    pub fn put_part(&self, key: &str, id: &str, draft: Draft) -> Result<Arc<Meta>, UploadError> {
        let _closing = self.closing.lock();
        self.check_open(key, id)?;
        Ok(self.hidden.put(draft, &PutRules::default())?)
    }

    /// Joins `parts`, given as number and ETag, into an object of `objects`. Blocks while it copies.
    pub fn complete(
        &self,
        key: &str,
        id: &str,
        parts: &[(i32, String)],
        objects: &Bucket,
        rules: &PutRules,
    ) -> Result<Arc<Meta>, UploadError> {
        self.check_open(key, id)?;
        if parts.is_empty() || !parts.is_sorted_by(|left, right| left.0 < right.0) {
            return Err(UploadError::BadOrder);
        }
        let mut draft = objects.draft(key)?;
        draft.mark_multipart(parts.len());
        for (index, (number, etag)) in parts.iter().enumerate() {
            let part = self.hidden.get(&part(id, *number))?.filter(|part| part.meta.etag == *etag);
            let part = part.ok_or(UploadError::UnknownPart(*number))?;
            let size = part.meta.size;
            if size < MIN_PART_BYTES && index + 1 < parts.len() {
                return Err(UploadError::PartTooSmall(*number));
            }
            for piece in part.pieces(0..size) {
                draft.append(&piece?)?;
            }
        }
        self.close(key, id, || objects.put(draft, rules))
    }

    pub fn abort(&self, key: &str, id: &str) -> Result<(), UploadError> {
        self.close(key, id, || Ok(()))
    }

    fn check_open(&self, key: &str, id: &str) -> Result<(), UploadError> {
        self.hidden.head(&marker(key, id)).map(drop).ok_or(UploadError::NotOpen)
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
