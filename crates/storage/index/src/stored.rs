//! Reads an index from the store, and replaces its root.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use tidewell_resources::Charge;
use tidewell_types::{Error, Floor, Generation, Malformed, TenantName};

use crate::index::{
    Chunk, ChunkRef, Decoded, Index, IndexBudget, LayerMap, NoRoom, Root, decode_chunk, decode_root,
};
use crate::keys;
use crate::markers::Markers;
pub(crate) use crate::store::Found;
use crate::store::{
    Condition, Lane, Operation, Payload, ReadError, Request, Store, Tries, Version,
};

/// Bounds what a stray object can make a reader hold. No commit writes a larger root.
///
/// A chunk needs no such constant: the root gives its size, however large a stratum has made it.
const MOST_ROOT_BYTES: u64 = 64 << 20;
/// The size assumed for a root that has not been read yet.
const USUAL_ROOT_BYTES: u64 = 16 << 10;
const CHUNKS_IN_FLIGHT: usize = 64;

/// Part of an index is missing from the store, or cannot be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{key} {}: {why}", if self.is_damage() { "is corrupt" } else { "cannot be read here" })]
pub struct Corruption {
    /// The root or the chunk.
    pub key: String,
    /// What is wrong with it.
    pub why: Malformed,
}

impl Corruption {
    /// False if the index is only of a later format, which a later version can read.
    pub fn is_damage(&self) -> bool {
        self.why != Malformed::LATER_FORMAT
    }

    /// What a client or the controller is told.
    pub fn refusal(&self) -> Error {
        if self.is_damage() { Error::corrupt(self) } else { Error::unavailable(self) }
    }
}

const MISSING: Malformed = Malformed("it is missing from the store");

impl<T> Found<T> {
    /// The condition under which a write replaces exactly this.
    pub(crate) fn condition(&self) -> Condition {
        match self {
            Found::Missing => Condition::Absent,
            Found::Unreadable(version, _) | Found::Whole(version, _) => {
                Condition::Matches(version.clone())
            }
        }
    }

    pub(crate) fn required(self, key: impl FnOnce() -> String) -> Result<(Version, T), Corruption> {
        match self {
            Found::Missing => Err(Corruption { key: key(), why: MISSING }),
            Found::Unreadable(_, why) => Err(Corruption { key: key(), why }),
            Found::Whole(version, whole) => Ok((version, whole)),
        }
    }
}

/// Why an index could not be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IndexError {
    /// No tenant has ever had this name.
    #[error("tenant {0} has no index")]
    Missing(TenantName),
    /// The index is a tombstone.
    #[error("tenant {tenant} was deleted in generation {stored}")]
    Deleted {
        /// The tenant.
        tenant: TenantName,
        /// The tombstone's generation.
        stored: Generation,
    },
    /// It is damaged.
    #[error(transparent)]
    Corrupt(#[from] Corruption),
    /// The store gave no answer.
    #[error(transparent)]
    Unavailable(#[from] ReadError),
}

/// Whether an attachment still owns its tenant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ownership {
    /// It did when the index was read.
    Current,
    /// It never will again.
    Fenced {
        /// The generation in the index.
        stored: Generation,
        /// Whether its incarnation of the tenant has been deleted.
        deleted: bool,
    },
    /// The index is missing or unreadable.
    Corrupt(Corruption),
}

impl Ownership {
    /// What `stored` means for the attachment that wrote `index`.
    pub(crate) fn judge(index: &Index, stored: &Decoded) -> Ownership {
        let deleted = match stored {
            Decoded::Live(root) if root.head.same_owner(index.head()) => return Ownership::Current,
            Decoded::Live(root) => root.head.namespace != *index.namespace(),
            Decoded::Tombstone { .. } => true,
        };
        Ownership::Fenced { stored: stored.generation(), deleted }
    }
}

/// Whether the attachment that wrote `index` still owns the tenant, by a GET of the root and a
/// listing of the floor markers. Those show a successor even if an old root has been put back.
///
/// An earlier root of the same attachment counts as current, so this is no ground for a deletion.
pub async fn check_owner(store: &Store, index: &Index) -> Result<Ownership, ReadError> {
    Ok(check_owner_and_floor(store, index).await?.0)
}

/// As [`check_owner`], and also says where the stored index is, if it can be read.
pub(crate) async fn check_owner_and_floor(
    store: &Store,
    index: &Index,
) -> Result<(Ownership, Option<Floor>), ReadError> {
    let tenant = &index.namespace().tenant;
    let (found, markers) = tokio::join!(
        biased;
        IndexKey { store, tenant }.try_read(Tries::Few),
        Markers::try_list(store, tenant, Tries::Few),
    );
    let markers = markers.map_err(|why| ReadError::unavailable(&keys::floors_of(tenant), why));
    let found = found?.required(|| keys::index(tenant));
    let floor = found.as_ref().ok().map(|(_, stored)| stored.floor());
    let ownership = match found {
        Ok((_, stored)) => match Ownership::judge(index, &stored) {
            Ownership::Current => match markers?.generation() {
                stored if stored > index.generation() => {
                    Ownership::Fenced { stored, deleted: false }
                }
                _ => Ownership::Current,
            },
            fenced => fenced,
        },
        // Only a later attachment can have written that.
        Err(later) if !later.is_damage() => {
            Ownership::Fenced { stored: index.generation(), deleted: false }
        }
        Err(corruption) => Ownership::Corrupt(corruption),
    };
    Ok((ownership, floor))
}

/// Reads a tenant's whole index without attaching it. Its owner may be committing meanwhile.
pub async fn read_index(store: &Store, tenant: &TenantName) -> Result<Index, IndexError> {
    let (key, mut failed_at) = (IndexKey { store, tenant }, None);
    loop {
        let (version, stored) = match key.try_read(Tries::Many).await? {
            Found::Missing => return Err(IndexError::Missing(tenant.clone())),
            found => found.required(|| keys::index(tenant))?,
        };
        let Decoded::Live(root) = stored else {
            let (tenant, stored) = (tenant.clone(), stored.generation());
            return Err(IndexError::Deleted { tenant, stored });
        };
        // A chunk may have been deleted since the root was read, unless that root is still current.
        match failed_at.take() {
            Some((failed, corruption)) if failed == version => return Err(corruption),
            _ => {}
        }
        match key.load(root, Tries::Many).await {
            Err(corruption @ IndexError::Corrupt(_)) => failed_at = Some((version, corruption)),
            result => return result,
        }
    }
}

/// Sets aside the memory for [`read_index`]. `None` if the store shows no index that could be read.
pub async fn reserve_for_index(
    store: &Store,
    tenant: &TenantName,
    budget: IndexBudget<'_>,
) -> Result<Option<Charge>, NoRoom> {
    match (IndexKey { store, tenant }).try_read(Tries::Few).await {
        Ok(Found::Whole(_, Decoded::Live(root))) => budget.reserve(root.memory_bytes()).map(Some),
        _ => Ok(None),
    }
}

/// One tenant's index in the store.
#[derive(Clone, Copy)]
pub(crate) struct IndexKey<'a> {
    pub(crate) store: &'a Store,
    pub(crate) tenant: &'a TenantName,
}

impl<'a> IndexKey<'a> {
    fn request(self, operation: Operation, key: &'a str, bytes: u64, tries: Tries) -> Request<'a> {
        Request { operation, lane: Lane::Index, tenant: Some(self.tenant), key, bytes, tries }
    }

    /// Reads the root, however long that takes.
    pub(crate) async fn read(self) -> Found<Decoded> {
        loop {
            match self.try_read(Tries::ForEver).await {
                Ok(found) => return found,
                Err(_) => self.store.pause(u32::MAX).await,
            }
        }
    }

    pub(crate) async fn try_read(self, tries: Tries) -> Result<Found<Decoded>, ReadError> {
        let decode = |body: &[u8], modified_seconds| match decode_root(body)? {
            Decoded::Live(root) if root.head.namespace.tenant == *self.tenant => {
                Ok(Decoded::Live(Root { modified_seconds, ..root }))
            }
            decoded if decoded.tenant() == self.tenant => Ok(decoded),
            _ => Err(Malformed("it is another tenant's index")),
        };
        let key = keys::index(self.tenant);
        let request = self.request(Operation::Get, &key, USUAL_ROOT_BYTES, tries);
        self.store.get_dated(request, MOST_ROOT_BYTES, decode).await
    }

    /// Sends a root until the store either takes it or says that `condition` does not hold.
    ///
    /// `None` does not mean that the root was never stored: an earlier attempt may have landed.
    pub(crate) async fn replace(self, body: &Bytes, condition: &Condition) -> Option<Version> {
        let key = keys::index(self.tenant);
        let request = self.request(Operation::Put, &key, body.len() as u64, Tries::ForEver);
        let payload = Payload::from(body.clone());
        let put = || self.store.bucket().put(&key, payload.clone(), condition.clone());
        self.store.send(request, put).await.ok()
    }

    /// Reads the chunks that `root` names, and checks the whole.
    pub(crate) async fn load(self, root: Root, tries: Tries) -> Result<Index, IndexError> {
        let Root { head, chunks, top, .. } = root;
        let chunks = futures::stream::iter(chunks).map(|stored| self.load_chunk(stored, tries));
        let chunks = chunks.buffered(CHUNKS_IN_FLIGHT).try_collect().await?;
        let index = LayerMap::assemble(chunks, top).and_then(|map| Index::new(head, map));
        Ok(index.map_err(|why| Corruption { key: keys::index(self.tenant), why })?)
    }

    async fn load_chunk(self, stored: ChunkRef, tries: Tries) -> Result<Chunk, IndexError> {
        let decode = |body: &[u8]| match decode_chunk(body)? {
            (strata, checksum) if checksum == stored.checksum => Ok(strata),
            _ => Err(Malformed("it is not the chunk that the root names")),
        };
        let key = stored.key();
        let request = self.request(Operation::Get, &key, stored.bytes, tries);
        let found = self.store.get_decoded(request, stored.bytes, decode).await?;
        let (_, strata) = found.required(|| key)?;
        Ok(Chunk { stored, strata: strata.into() })
    }
}

/// Fails unless [`IndexKey::try_read`] would accept `root`.
pub(crate) fn check_root_is_readable(root: &[u8]) -> Result<(), Malformed> {
    if root.len() as u64 > MOST_ROOT_BYTES {
        return Err(Malformed("its root is too large"));
    }
    decode_root(root).map(drop)
}
