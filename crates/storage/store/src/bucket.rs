//! The few requests that Tidewell makes of an object store.
//!
//! No call repeats a request. Retries, timeouts and limits all live above this trait.
//! `object_store`'s own trait would not do: it cannot send one part of an upload again, list
//! unfinished uploads or tell the store's time, and it reports a 409 as a failed condition.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;

use crate::payload::Payload;

/// Why a request did not succeed. Only the first three say anything about the bucket.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// The object, that range of it, the multipart upload or one of its parts does not exist.
    #[error("it does not exist")]
    Missing,
    /// The condition of a write did not hold, and this request changed nothing.
    #[error("its condition did not hold")]
    ConditionFailed,
    /// The store carried out a deletion, except for some of its keys.
    #[error("the store did not delete {} of the objects: {why}", keys.len())]
    NotDeleted {
        /// The keys that it refused.
        keys: Vec<String>,
        /// Its reason for the first of them.
        why: String,
    },
    /// The bytes that reached the store did not have their checksum, so nothing was written.
    #[error("the bytes that reached the store did not match their checksum")]
    ChecksumMismatch,
    /// The credentials or the bucket are wrong, or the store cannot do this.
    #[error("the store refused: {0}")]
    Denied(String),
    /// No answer came in time. A write may have landed, or may still land.
    #[error("the store did not answer in time")]
    TimedOut,
    /// Anything else. A write may have landed, or may still land.
    #[error("{0}")]
    Unsettled(String),
}

impl Failure {
    /// Whether this is the store's answer, as opposed to the lack of one.
    pub fn is_answer(&self) -> bool {
        matches!(self, Failure::Missing | Failure::ConditionFailed | Failure::NotDeleted { .. })
    }
}

/// The store's token for one state of an object: its ETag.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version(pub String);

impl Version {
    /// The ETag in a form that can be compared between a listing and a reply's header. Stores
    /// differ in whether they quote an ETag, and a proxy that compresses makes it weak.
    pub fn bare(&self) -> &str {
        self.0.trim_start_matches("W/").trim_matches('"')
    }
}

/// What must hold for a write to happen.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Condition {
    /// Nothing.
    None,
    /// The key has no object.
    Absent,
    /// The object is still this version.
    Matches(Version),
}

/// The answer to a GET, whose bytes may still be on their way.
pub struct Body {
    /// The version that is being read.
    pub version: Version,
    /// The size of the whole object.
    pub object_bytes: u64,
    /// When the store wrote this version, in Unix seconds by its own clock, if it says.
    pub modified_seconds: Option<u64>,
    /// The part of the range asked for that the object has.
    pub pieces: BoxStream<'static, Result<Bytes, Failure>>,
}

/// The answer to a HEAD.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ObjectInfo {
    /// The current version.
    pub version: Version,
    /// Its size.
    pub bytes: u64,
    /// The CRC-32C of the bytes that the store holds, if the store keeps one for this object.
    pub checksum: Option<u32>,
}

/// The store's acknowledgement of one part of a multipart upload.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredPart {
    /// The part's ETag.
    pub tag: String,
    /// The CRC-32C that the part was sent with.
    pub checksum: u32,
}

/// One object of a listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    /// Its key.
    pub key: String,
    /// Its size.
    pub bytes: u64,
    /// Its ETag.
    pub version: Version,
}

/// A multipart upload that was begun, and neither completed nor aborted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
pub struct UnfinishedUpload {
    /// The key that it would write.
    pub key: String,
    /// The store's name for it.
    pub id: String,
}

/// A bucket, or the part of one under a prefix. Prefixes of listings end in `/`.
#[async_trait]
pub trait Bucket: Send + Sync + 'static {
    /// The store's URL and region, as a label lists them. A bucket in memory has none.
    fn endpoint(&self) -> Option<&str> {
        None
    }

    /// Reads an object, or a range of it that is not empty.
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Body, Failure>;

    /// Describes an object without reading it.
    async fn head(&self, key: &str) -> Result<ObjectInfo, Failure>;

    /// Writes one object, if the bytes that arrive have the payload's checksum.
    async fn put(
        &self,
        key: &str,
        payload: Payload,
        condition: Condition,
    ) -> Result<Version, Failure>;

    /// Deletes up to 1,000 objects. An object that does not exist is no error.
    async fn delete(&self, keys: &[String]) -> Result<(), Failure>;

    /// One page of the folders under `prefix`, which are the texts between it and a key's next `/`.
    /// The token is as for [`Bucket::list`].
    async fn list_folders(
        &self,
        prefix: &str,
        token: Option<&str>,
    ) -> Result<(Vec<String>, Option<String>), Failure> {
        // This is for buckets in memory. S3 is asked with a delimiter, and skips a folder's keys.
        let (page, next) = self.list(prefix, None, token, None).await?;
        let folder = |key: &str| Some(key.strip_prefix(prefix)?.split_once('/')?.0.to_owned());
        Ok((page.iter().filter_map(|object| folder(&object.key)).collect(), next))
    }

    /// One page of the objects under `prefix` that follow `after`, from where `token` says.
    /// It has at most `most_keys` objects, if that is given.
    ///
    /// A page may be short or empty. Unless it is the last, it comes with the token for the next.
    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        token: Option<&str>,
        most_keys: Option<usize>,
    ) -> Result<(Vec<Listed>, Option<String>), Failure>;

    /// Begins a multipart upload.
    async fn begin_upload(&self, key: &str) -> Result<UnfinishedUpload, Failure>;

    /// Writes a part, counted from 0, if the bytes that arrive have the payload's checksum.
    async fn put_part(
        &self,
        upload: &UnfinishedUpload,
        part: usize,
        payload: Payload,
    ) -> Result<StoredPart, Failure>;

    /// Makes the object out of these parts, if the whole has `checksum` and `condition` holds.
    /// An upload that the store will never complete is [`Failure::Missing`].
    async fn complete_upload(
        &self,
        upload: &UnfinishedUpload,
        parts: &[StoredPart],
        checksum: u32,
        condition: Condition,
    ) -> Result<(), Failure>;

    /// Discards an upload and its parts.
    async fn abort_upload(&self, upload: &UnfinishedUpload) -> Result<(), Failure>;

    /// One page of the unfinished uploads under `prefix`, and the `after` of the next page, if any.
    async fn list_uploads(
        &self,
        prefix: &str,
        after: Option<&UnfinishedUpload>,
    ) -> Result<(Vec<UnfinishedUpload>, Option<UnfinishedUpload>), Failure>;

    /// Finds out how the store must be asked for the uploads in a folder, from one that is in `folder`.
    async fn learn_to_list_uploads(
        &self,
        _folder: &str,
        _upload: &UnfinishedUpload,
    ) -> Result<(), Failure> {
        Ok(())
    }

    /// From now on, makes the signature of each PUT and each part cover its bytes, if requests have
    /// signatures. A store may verify those although it ignores checksums. This makes no request.
    fn sign_payloads(&self) {}

    /// The store's clock in Unix seconds, if a successful reply has shown it. This makes no request.
    fn clock_seconds(&self) -> Option<u64>;
}
