//! What the control API says, as JSON under `/_emulator/`.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// `CLOCK_MONOTONIC` in nanoseconds: the clock of the change feed, shared by a machine's processes.
pub fn monotonic_ns() -> u64 {
    let now = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64
}

/// What a request does. This is not its HTTP method: a batch delete, for one, is a POST.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Method {
    /// Reads an object, or a range of it.
    Get,
    /// Reads an object's size and ETag.
    Head,
    /// Lists objects or multipart uploads. Its key is the prefix.
    List,
    /// Makes an object: a PUT, or the completion of a multipart upload.
    Put,
    /// Starts a multipart upload, or adds a part to one.
    Part,
    /// Deletes one object or a batch, or aborts a multipart upload.
    Delete,
}

/// One client's attempts since the emulator started, failed ones included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// GETs and HEADs.
    pub gets: u64,
    /// PUTs, and each request of a multipart upload.
    pub puts: u64,
    /// Pages of listings.
    pub lists: u64,
    /// Delete requests. A batch is one.
    pub deletes: u64,
    /// Bytes of objects sent to the client.
    pub get_bytes: u64,
    /// Bytes of objects and parts received from it.
    pub put_bytes: u64,
}

/// What the store holds, and what was asked of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    /// By access key id.
    pub clients: BTreeMap<String, Counters>,
    /// Objects held.
    pub objects: u64,
    /// Their bytes. The parts of unfinished uploads are not among them.
    pub bytes: u64,
    /// Multipart uploads that were neither completed nor aborted.
    pub open_uploads: u64,
    /// Whether a write was ever refused for passing `max_mb`.
    pub outgrew_limit: bool,
}

impl Stats {
    /// One client's counters, which are zero if it has sent nothing.
    pub fn client(&self, access_key: &str) -> Counters {
        self.clients.get(access_key).copied().unwrap_or_default()
    }

    /// The sum over all clients.
    pub fn total(&self) -> Counters {
        self.clients.values().fold(Counters::default(), |sum, client| Counters {
            gets: sum.gets + client.gets,
            puts: sum.puts + client.puts,
            lists: sum.lists + client.lists,
            deletes: sum.deletes + client.deletes,
            get_bytes: sum.get_bytes + client.get_bytes,
            put_bytes: sum.put_bytes + client.put_bytes,
        })
    }
}

/// A line of the request log. A batch delete has one for each key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedRequest {
    /// Who sent it.
    pub access_key: String,
    /// What it does.
    pub method: Method,
    /// The object's key, or a listing's prefix.
    pub key: String,
    /// The `Range` header, such as `bytes=0-99` or `bytes=-100`.
    pub range: Option<String>,
    /// The reply's status; none while the request is open, or if its reply was lost.
    pub status: Option<u16>,
    /// The bytes of the object that have moved so far, either way.
    pub bytes: u64,
}

/// Where a hold stops a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// It has arrived whole, and has had no effect.
    Before,
    /// It has run, and its reply is withheld.
    After,
}

/// Which requests to stop until they are released.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hold {
    /// Where to stop them.
    pub stage: Stage,
    /// Only this client's.
    pub access_key: Option<String>,
    /// Only those of this kind.
    pub method: Option<Method>,
    /// Only those with a key that starts so. One such key holds a whole batch delete.
    /// As in a shell's `PREFIX*`, a folder's hidden keys do not match. So `index/` lets
    /// `index/.probe` pass, with which a starting server tests its permissions.
    #[serde(default)]
    pub key_prefix: String,
    /// Only the first so many, so that a retry can overtake the request that it repeats.
    pub limit: Option<usize>,
}

impl Hold {
    /// Holds anyone's requests before they take effect.
    pub fn before(method: Method, key_prefix: impl Into<String>) -> Self {
        let (method, key_prefix) = (Some(method), key_prefix.into());
        Self { stage: Stage::Before, access_key: None, method, key_prefix, limit: None }
    }

    /// Lets anyone's requests take effect, and withholds their replies.
    pub fn after(method: Method, key_prefix: impl Into<String>) -> Self {
        Self { stage: Stage::After, ..Self::before(method, key_prefix) }
    }

    /// Narrows the hold to one client.
    pub fn sent_by(self, access_key: impl Into<String>) -> Self {
        Self { access_key: Some(access_key.into()), ..self }
    }

    /// Narrows the hold to the first `count` requests that match.
    pub fn first(self, count: usize) -> Self {
        Self { limit: Some(count), ..self }
    }
}

/// Names a hold that is in place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HoldId(pub(crate) u64);

/// Which puts carry their body in the change feed: those whose key matches any of these.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FeedFilter {
    /// Such as `index/`.
    pub body_prefixes: Vec<String>,
    /// Such as `.chunk`. One more extension may follow in the key.
    pub body_suffixes: Vec<String>,
    /// Keeps only the last so many bytes of each body. An index has its root at its end, after an
    /// inline layer of up to 1 MiB that would soon fill the feed. Bodies that are chosen by their
    /// suffix are kept whole.
    pub body_tail_bytes: Option<u64>,
}

/// What a change did to its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    /// Made or replaced an object.
    Put,
    /// Removed an object that was there.
    Delete,
}

/// A put or a delete that took effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// Its place in the feed: 0, 1, 2 and so on.
    pub sequence: u64,
    /// When, by [`monotonic_ns`]: after its request arrived, and before anyone could see it.
    pub at_ns: u64,
    /// What it did.
    pub kind: ChangeKind,
    /// The object's key.
    pub key: String,
    /// The size of the object put or removed.
    pub size: u64,
    /// Who sent it; none for direct access.
    pub access_key: Option<String>,
    /// What was put, or its end, if the [`FeedFilter`] asks for it. Base64 in JSON.
    #[serde(with = "base64_body")]
    pub body: Option<Bytes>,
}

/// A stretch of the change feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    /// In the order of effect. Empty only when the reader has caught up.
    pub changes: Vec<Change>,
    /// The cursor for the next read.
    pub next: u64,
    /// No change that is still to be read has an earlier `at_ns`.
    pub complete_before_ns: u64,
}

/// An object in a direct listing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectInfo {
    /// Its key.
    pub key: String,
    /// Its size in bytes.
    pub size: u64,
    /// Its ETag, without quotes.
    pub etag: String,
}

mod base64_body {
    use base64::prelude::{BASE64_STANDARD, Engine};
    use bytes::Bytes;
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

    pub fn serialize<S: Serializer>(body: &Option<Bytes>, to: S) -> Result<S::Ok, S::Error> {
        body.as_ref().map(|body| BASE64_STANDARD.encode(body)).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Bytes>, D::Error> {
        let decode = |text| BASE64_STANDARD.decode(text).map(Bytes::from).map_err(D::Error::custom);
        Option::<String>::deserialize(from)?.map(decode).transpose()
    }
}
