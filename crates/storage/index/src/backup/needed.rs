//! The objects that a copy needs, and those that a run must not replace.

use foldhash::{HashMap, HashSet};
use futures::{StreamExt, stream};
use tidewell_layer::{Layer, Stratum, checksum};
use tidewell_store::{Found, MOST_INDEX_BYTES, Operation, ReadError, Store, Tries};
use tidewell_types::{Generation, Malformed, Nonce, TenantName};
use tokio::sync::OnceCell;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::manifest::{Entry, Manifest};
use super::{BackupError, TENANTS_IN_FLIGHT};
use crate::errors::{Corruption, IndexError, WRONG_CHECKSUM};
use crate::index::{ChunkRef, Header, Index, decode_chunk, decode_root};
use crate::label::request;
use crate::stored::{Indexes, USUAL_INDEX_BYTES};

const KEY_USED_AGAIN: Malformed = Malformed(
    "an earlier copy needs other bytes under this key, so the bucket has gone back; keep this \
     backup to restore from, and make new ones elsewhere",
);
const KEY_LEFT_OVER: Malformed = Malformed(
    "the backup has other bytes under this key, so it is damaged there or the bucket has gone back; \
     delete it from the backup while no run is under way, or make new backups elsewhere",
);

/// An object that an index needs.
#[derive(Clone, Copy)]
pub(super) enum Needed<'a> {
    Head(&'a Header),
    Chunk(&'a ChunkRef),
    Layer(&'a Layer),
}

impl<'a> Needed<'a> {
    /// All that `index` needs, with the keys. Newer layers come first, since they are merged sooner.
    pub(super) fn by(index: &'a Index) -> impl Iterator<Item = (String, Needed<'a>)> {
        let tiles = index.map().iter().rev().flat_map(Stratum::tiles);
        let layers = tiles.map(|tile| (tile.layer.key(), Needed::Layer(&tile.layer)));
        let chunks = index.map().chunks().map(|chunk| (chunk.key(), Needed::Chunk(chunk)));
        // A head that has an inline layer is copied as that layer, which checks more.
        let head = (index.header().key(), Needed::Head(index.header()));
        let head = layers.clone().all(|(key, _)| key != head.0).then_some(head);
        let mut seen = HashSet::default();
        head.into_iter().chain(chunks).chain(layers).filter(move |it| seen.insert(it.0.clone()))
    }

    /// About the size of the object.
    pub(super) fn bytes(self) -> u64 {
        match self {
            Needed::Head(_) => USUAL_INDEX_BYTES,
            Needed::Chunk(chunk) => chunk.bytes,
            Needed::Layer(layer) => layer.bytes,
        }
    }

    pub(super) fn may_have_size(self, bytes: u64) -> bool {
        match self {
            Needed::Head(_) => true,
            Needed::Layer(layer) if layer.is_inline() => bytes > layer.bytes,
            _ => bytes == self.bytes(),
        }
    }

    /// Checks a chunk or an index object. A deleted index's number can come back with other bytes.
    pub(super) fn check(self, body: &[u8]) -> Result<(), Malformed> {
        let is_right = match self {
            Needed::Head(header) => decode_root(body)?.header == *header,
            Needed::Chunk(chunk) => decode_chunk(body)?.1 == chunk.checksum,
            Needed::Layer(layer) => {
                decode_root(body)?;
                body.get(..layer.bytes as usize).map(checksum) == Some(layer.checksum)
            }
        };
        if is_right { Ok(()) } else { Err(WRONG_CHECKSUM) }
    }

    /// The name under which the object lies, and the generation that wrote it.
    pub(super) fn writer(self) -> (&'a TenantName, Generation) {
        match self {
            Needed::Head(header) => (header.tenant(), header.generation),
            Needed::Chunk(ChunkRef { name: object, .. }) | Needed::Layer(Layer { object, .. }) => {
                (&object.namespace.tenant, object.generation)
            }
        }
    }

    /// Tells this object under `key` from any other.
    pub(super) fn identity(self, key: &str) -> u64 {
        xxh3_64_with_seed(key.as_bytes(), self.fingerprint())
    }

    /// Tells apart the objects that two histories have written under one key.
    fn fingerprint(self) -> u64 {
        match self {
            Needed::Head(header) => header.nonce().0 as u64,
            Needed::Chunk(chunk) => chunk.checksum.into(),
            Needed::Layer(layer) => layer.bytes << 32 | u64::from(layer.checksum),
        }
    }
}

/// The objects that the copies in a manifest need.
///
/// A bucket that has gone back uses keys again, and branches share keys, so one tenant's receipt
/// cannot protect them. The indexes are read only once a run is about to replace an object.
pub(super) struct KeptObjects<'a> {
    store: &'a Store,
    /// The newest one, with the run's series.
    manifest: &'a Manifest,
    /// The fingerprint of each object, by the hash of its key.
    fingerprints: OnceCell<HashMap<u64, u64>>,
}

impl<'a> KeptObjects<'a> {
    pub(super) fn new(store: &'a Store, manifest: &'a Manifest) -> Self {
        KeptObjects { store, manifest, fingerprints: OnceCell::new() }
    }

    /// The series of the backup on which the run began.
    pub(super) fn series(&self) -> Nonce {
        self.manifest.series.unwrap_or_default()
    }

    /// Fails unless `new` may replace the other bytes that are stored under `key`. A PUT can land at any
    /// time, so it must only ever replace bytes that no run, earlier or later, can accept for a copy.
    pub(super) async fn check_replacement(
        &self,
        key: &str,
        new: Needed<'_>,
    ) -> Result<(), BackupError> {
        let fingerprints = self.fingerprints.get_or_try_init(|| Box::pin(self.read())).await?;
        let why = match fingerprints.get(&xxh3_64(key.as_bytes())) {
            Some(&kept) if kept == new.fingerprint() => return Ok(()),
            Some(_) => KEY_USED_AGAIN,
            None if self.is_unreadable(key, new).await? => return Ok(()),
            None => KEY_LEFT_OVER,
        };
        Err(Corruption { key: key.to_owned(), why }.into())
    }

    /// Whether the stored object fails its own checksum. Only an index or a chunk has one.
    async fn is_unreadable(&self, key: &str, new: Needed<'_>) -> Result<bool, ReadError> {
        let decode: fn(&[u8]) -> Result<(), Malformed> = match new {
            Needed::Layer(layer) if !layer.is_inline() => return Ok(false),
            Needed::Chunk(_) => |body| decode_chunk(body).map(drop),
            Needed::Head(_) | Needed::Layer(_) => |body| decode_root(body).map(drop),
        };
        let _memory = self.store.reserve_for_copy(new.bytes()).await;
        let found = self.store.get_decoded(request(Operation::Get, key), MOST_INDEX_BYTES, decode);
        Ok(!matches!(found.await?, Found::Whole(..)))
    }

    async fn read(&self) -> Result<HashMap<u64, u64>, IndexError> {
        let read_root = |(tenant, entry): (_, &'a Entry)| async move {
            let indexes = Indexes { store: self.store, tenant, tries: Tries::Many };
            (indexes, entry.read_root(indexes).await)
        };
        let reads = Vec::from_iter(self.manifest.copies().map(read_root));
        let mut roots = stream::iter(reads).buffered(TENANTS_IN_FLIGHT);
        let mut fingerprints = HashMap::default();
        while let Some((indexes, root)) = roots.next().await {
            match async { indexes.load(root?).await }.await {
                Ok(index) => fingerprints.extend(
                    Needed::by(&index).map(|(key, it)| (xxh3_64(key.as_bytes()), it.fingerprint())),
                ),
                // The run may be about to repair this very index.
                Err(IndexError::Corrupt(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(fingerprints)
    }
}
