//! The objects that a copy needs, and those that a run must not replace.

use foldhash::{HashMap, HashSet};
use futures::{StreamExt, stream};
use tidewell_layer::{Layer, Stratum, checksum};
use tidewell_store::{Store, Tries};
use tidewell_types::{Generation, Malformed, Nonce, TenantName};
use tokio::sync::OnceCell;
use xxhash_rust::xxh3::xxh3_64;

use super::manifest::{Entry, Manifest};
use super::{BackupError, TENANTS_IN_FLIGHT};
use crate::errors::{Corruption, IndexError, WRONG_CHECKSUM};
use crate::index::{ChunkRef, Header, Index, decode_chunk, decode_root};
use crate::stored::{Indexes, USUAL_INDEX_BYTES};

const KEY_USED_AGAIN: Malformed = Malformed(
    "an earlier copy needs other bytes under this key, so the bucket has gone back; keep this \
     backup to restore from, and make new ones elsewhere",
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
    url: &'a str,
    /// The newest one, with the first free number and the run's series.
    manifest: &'a Manifest,
    /// Set once that number has been taken.
    fence: OnceCell<()>,
    /// The fingerprint of each object, by the hash of its key.
    fingerprints: OnceCell<HashMap<u64, u64>>,
}

impl<'a> KeptObjects<'a> {
    pub(super) fn new(store: &'a Store, url: &'a str, manifest: &'a Manifest) -> Self {
        KeptObjects { store, url, manifest, fence: OnceCell::new(), fingerprints: OnceCell::new() }
    }

    /// The series of the backup on which the run began.
    pub(super) fn series(&self) -> Nonce {
        self.manifest.series.unwrap_or_default()
    }

    /// The number for the run's manifest.
    pub(super) fn next_number(&self) -> u64 {
        self.manifest.number + u64::from(self.fence.initialized())
    }

    /// Fails if a copy needs another object than `new` under `key`. If no copy needs the key, a run
    /// that is still under way may, so all such runs are kept from finishing.
    pub(super) async fn prepare_replacement(
        &self,
        key: &str,
        new: Needed<'_>,
    ) -> Result<(), BackupError> {
        let fingerprints = self.fingerprints.get_or_try_init(|| Box::pin(self.read())).await?;
        match fingerprints.get(&xxh3_64(key.as_bytes())) {
            Some(&kept) if kept != new.fingerprint() => {
                Err(Corruption { key: key.to_owned(), why: KEY_USED_AGAIN }.into())
            }
            Some(_) => Ok(()),
            None => self.fence.get_or_try_init(|| Box::pin(self.take_number())).await.copied(),
        }
    }

    /// Takes the number that other runs are to write, by a manifest that readers pass over.
    async fn take_number(&self) -> Result<(), BackupError> {
        let fence = Manifest { series: Some(Nonce(self.store.nonce())), ..self.manifest.clone() };
        fence.create(self.store, self.url, self.series()).await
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
