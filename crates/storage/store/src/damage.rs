//! Tells an object that is damaged in the store from one whose bytes are garbled in transit.
//!
//! The store verified each object's CRC-32C when it was written, and reports it on request. If that
//! checksum shows that the store holds other bytes than those which arrived, the fault is in
//! transit, however often it repeats. The read then fails as unavailable, and never as corrupt.
//!
//! The checksum alone cannot condemn a range of a layer, because the damage may lie in another
//! range. So the same bad bytes must also arrive several times. Some objects have no checksum, such
//! as those that another tool has copied. Their bad bytes must arrive too often for it to be chance.

use bytes::Bytes;
use futures::future::try_join_all;
use tidewell_layer::{Layer, checksum};
use tidewell_types::Malformed;

use crate::bucket::{Condition, Failure, ObjectInfo, Version};
use crate::client::Store;
use crate::link::{Lane, Request, Tries};
use crate::metrics::Operation;
use crate::read::{Priority, ReadError};

/// How many equal bad replies make the reader ask the store for its checksum.
const EQUAL_BAD_REPLIES: u32 = 3;
/// How many condemn an object that has no checksum. If every reply of 100 bytes has a random one of
/// them garbled, that happens to one read in 10^10.
const EQUAL_BAD_REPLIES_WITHOUT_CHECKSUM: u32 = 8;
/// How many bad replies a read takes before it fails as unavailable.
const MOST_BAD_REPLIES: u32 = 2 * EQUAL_BAD_REPLIES_WITHOUT_CHECKSUM;
/// An object without a checksum gets its further replies together, if it is no larger than this.
const SMALL_OBJECT_BYTES: u64 = 1 << 20;
/// Bounds what a stray object can make a reader hold. No commit writes a larger index object.
pub const MOST_INDEX_BYTES: u64 = 64 << 20;

/// What a key was found to hold.
pub enum Found<T> {
    /// There is no such object.
    Missing,
    /// This version cannot be decoded.
    Unreadable(Version, Malformed),
    /// This version has these contents.
    Whole(Version, T),
}

impl<T> Found<T> {
    /// The condition under which a write replaces exactly this.
    pub fn condition(&self) -> Condition {
        match self {
            Found::Missing => Condition::Absent,
            Found::Unreadable(version, _) | Found::Whole(version, _) => {
                Condition::Matches(version.clone())
            }
        }
    }
}

/// The checksums of the replies to one read that have failed their check.
#[derive(Default)]
struct BadReplies(Vec<u32>);

impl BadReplies {
    fn count(&self) -> u32 {
        self.0.len() as u32
    }

    /// Counts a bad reply, and says whether it has now come often enough to suspect the object.
    /// The equal replies need not be consecutive, since those of a damaged object get garbled too.
    fn note(&mut self, checksum: u32) -> bool {
        self.0.push(checksum);
        self.equal_to_last() >= EQUAL_BAD_REPLIES
    }

    /// Whether a suspect object is damaged. `proves` tells that from the `stored` checksum, if any.
    fn condemn(&self, stored: Option<u32>, proves: impl FnOnce(u32) -> bool) -> bool {
        stored.map_or(self.equal_to_last() >= EQUAL_BAD_REPLIES_WITHOUT_CHECKSUM, proves)
    }

    fn equal_to_last(&self) -> u32 {
        self.0.iter().filter(|&earlier| Some(earlier) == self.0.last()).count() as u32
    }
}

/// The evidence that one reader has against a layer. Nothing else may call a layer's bytes damaged.
pub struct LayerEvidence<'a> {
    store: &'a Store,
    layer: &'a Layer,
    priority: Priority,
    bad: BadReplies,
}

impl LayerEvidence<'_> {
    /// Counts a reply with this `checksum` that has failed its check for the reason `why`.
    ///
    /// It returns the damage once that is proven, and `None` if the reader should try again.
    pub async fn weigh(
        &mut self,
        checksum: u32,
        why: Malformed,
    ) -> Result<Option<Malformed>, ReadError> {
        let (layer, key) = (self.layer, self.layer.key());
        if self.bad.note(checksum) {
            let request = Request {
                operation: Operation::Get,
                lane: if self.priority == Priority::Reader { Lane::Read } else { Lane::Background },
                tenant: Some(&layer.object.namespace.tenant),
                key: &key,
                bytes: 0,
                tries: Tries::Few,
            };
            let stored = self.store.stored_checksum(request, layer).await;
            let stored = stored.map_err(|why| ReadError::new(&key, why))?;
            if why == Malformed::LATER_FORMAT {
                return match stored.is_none_or(|it| it == layer.checksum) {
                    true => Err(ReadError::unavailable(&key, why)),
                    false => Ok(Some(Malformed("its footer is damaged"))),
                };
            }
            if self.bad.condemn(stored, |stored| stored != layer.checksum) {
                return Ok(Some(why));
            }
        }
        if self.bad.count() < MOST_BAD_REPLIES { Ok(None) } else { Err(garbled(&key)) }
    }
}

impl Store {
    /// No evidence yet, for a reader that streams `layer` and so cannot use [`Store::read_checked`].
    pub fn evidence_against<'a>(
        &'a self,
        layer: &'a Layer,
        priority: Priority,
    ) -> LayerEvidence<'a> {
        LayerEvidence { store: self, layer, priority, bad: BadReplies::default() }
    }

    /// Repeats `fetch`, which reads part of `layer` from the store, until `check` accepts a reply.
    ///
    /// The inner error means that the layer is damaged in the store. The outer error is one of
    /// `fetch`, or a [`ReadError`] that `store_error` has converted.
    pub async fn read_checked<T, E, F: Future<Output = Result<Bytes, E>>>(
        &self,
        layer: &Layer,
        priority: Priority,
        fetch: impl Fn() -> F,
        check: impl Fn(&Bytes) -> Result<T, Malformed>,
        store_error: impl Fn(ReadError) -> E,
    ) -> Result<Result<T, Malformed>, E> {
        let mut evidence = self.evidence_against(layer, priority);
        loop {
            let reply = fetch().await?;
            let why = match check(&reply) {
                Ok(value) => return Ok(Ok(value)),
                Err(why) => why,
            };
            let verdict = evidence.weigh(checksum(&reply), why).await;
            if let Some(damage) = verdict.map_err(&store_error)? {
                return Ok(Err(damage));
            }
        }
    }

    /// The checksum of the bytes that the store holds in a layer's place, if it can be known.
    async fn stored_checksum(
        &self,
        request: Request<'_>,
        layer: &Layer,
    ) -> Result<Option<u32>, Failure> {
        let stored = self.head(request).await?;
        if !layer.is_inline() || stored.checksum.is_none() || stored.bytes > MOST_INDEX_BYTES {
            return Ok(stored.checksum);
        }
        // The store's checksum also covers the root that follows the layer.
        let (_, body, _) =
            self.get(Request { bytes: stored.bytes, ..request }, stored.bytes).await?;
        if stored.checksum != Some(checksum(&body)) {
            return Err(Failure::Unsettled("it keeps arriving damaged".into()));
        }
        Ok(Some(checksum(body.get(..layer.bytes as usize).ok_or(Failure::Missing)?)))
    }

    /// Reads and decodes a whole object. One of more than `most_bytes` is unreadable.
    pub async fn get_decoded<T>(
        &self,
        request: Request<'_>,
        most_bytes: u64,
        decode: impl Fn(&[u8]) -> Result<T, Malformed>,
    ) -> Result<Found<T>, ReadError> {
        self.get_dated(request, most_bytes, |body, _| decode(body)).await
    }

    /// The same for a `decode` that is also told when the store wrote the object.
    pub async fn get_dated<T>(
        &self,
        request: Request<'_>,
        most_bytes: u64,
        decode: impl Fn(&[u8], Option<u64>) -> Result<T, Malformed>,
    ) -> Result<Found<T>, ReadError> {
        match self.decode_or_condemn(request, most_bytes, decode).await {
            Ok(Some(found)) => Ok(found),
            Ok(None) => Err(garbled(request.key)),
            Err(Failure::Missing) => Ok(Found::Missing),
            Err(failure) => Err(ReadError::new(request.key, failure)),
        }
    }

    /// `None` means that every reply was garbled.
    async fn decode_or_condemn<T>(
        &self,
        request: Request<'_>,
        most_bytes: u64,
        decode: impl Fn(&[u8], Option<u64>) -> Result<T, Malformed>,
    ) -> Result<Option<Found<T>>, Failure> {
        let (mut bad, mut without_checksum) = (BadReplies::default(), None::<ObjectInfo>);
        while bad.count() < MOST_BAD_REPLIES {
            let copies = match &without_checksum {
                Some(stored) if stored.bytes <= SMALL_OBJECT_BYTES => {
                    EQUAL_BAD_REPLIES_WITHOUT_CHECKSUM - EQUAL_BAD_REPLIES
                }
                _ => 1,
            };
            let replies = try_join_all((0..copies).map(|_| self.get(request, most_bytes)));
            for (version, body, modified_seconds) in replies.await? {
                let why = match decode(&body, modified_seconds) {
                    Ok(whole) => return Ok(Some(Found::Whole(version, whole))),
                    Err(why) => why,
                };
                let arrived = checksum(&body);
                if !bad.note(arrived) {
                    continue;
                }
                let stored = match without_checksum.filter(|stored| stored.version == version) {
                    Some(stored) => stored,
                    None => self.head(request).await?,
                };
                let arrived_intact = bad.condemn(stored.checksum, |stored| stored == arrived);
                if stored.version == version && (arrived_intact || stored.bytes > most_bytes) {
                    return Ok(Some(Found::Unreadable(version, why)));
                }
                without_checksum = stored.checksum.is_none().then_some(stored);
            }
            self.pause(bad.count().min(3)).await;
        }
        Ok(None)
    }

    /// Describes an object without reading it.
    pub async fn head(&self, request: Request<'_>) -> Result<ObjectInfo, Failure> {
        self.send(Request { bytes: 0, ..request }, || self.bucket().head(request.key)).await
    }
}

fn garbled(key: &str) -> ReadError {
    ReadError::unavailable(key, "it keeps arriving damaged")
}
