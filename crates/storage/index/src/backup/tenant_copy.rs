//! Copies one tenant's head, and the objects that it names, to a backup.
//!
//! The owner goes on committing, and may delete an object before it has been copied. The copy then
//! starts again from the new head, and keeps what it has. After three such attempts it asks the
//! owner to pin its head.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use futures::{StreamExt, TryStreamExt, stream};
use tidewell_layer::{Layer, Stratum, checksum};
use tidewell_store::{Lane, Listed, MOST_INDEX_BYTES, Operation, ReadError, Tries};
use tidewell_types::{Error, IndexState, Malformed, TenantName};
use tokio::sync::Semaphore;

use super::manifest::Entry;
use super::{Backup, BackupError};
use crate::errors::{Corruption, IndexError, ROLLED_BACK, Required, WRONG_CHECKSUM};
use crate::index::{ChunkRef, Header, Index, Root, decode_chunk, decode_root};
use crate::keys;
use crate::layer_copy::{COPIES_IN_FLIGHT, copy_layer};
use crate::stored::{Indexes, USUAL_INDEX_BYTES};

const ATTEMPTS_WITHOUT_A_PIN: u32 = 3;
const MOST_ATTEMPTS: u32 = 8;
/// An attempt holds the index, the backup's earlier one, and the keys of both.
const MEMORY_PER_INDEX_BYTE: u64 = 4;
const BEHIND_THE_BACKUP: Malformed = Malformed(
    "the backup has it, but the bucket has gone back to a head that does not descend from it; \
     keep this backup to restore from, and make new ones elsewhere",
);

/// An object that an index needs.
#[derive(Clone, Copy)]
enum Needed<'a> {
    Head(&'a Header),
    Chunk(&'a ChunkRef),
    Layer(&'a Layer),
}

impl<'a> Needed<'a> {
    /// All that `index` needs, with the keys. Newer layers come first, since they are merged sooner.
    fn by(index: &'a Index) -> impl Iterator<Item = (String, Needed<'a>)> {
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
    fn bytes(self) -> u64 {
        match self {
            Needed::Head(_) => USUAL_INDEX_BYTES,
            Needed::Chunk(chunk) => chunk.bytes,
            Needed::Layer(layer) => layer.bytes,
        }
    }

    fn may_have_size(self, bytes: u64) -> bool {
        match self {
            Needed::Head(_) => true,
            Needed::Layer(layer) if layer.is_inline() => bytes > layer.bytes,
            _ => bytes == self.bytes(),
        }
    }

    /// Checks a chunk or an index object. A deleted index's number can come back with other bytes.
    fn check(self, body: &[u8]) -> Result<(), Malformed> {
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
}

pub(super) struct TenantCopy<'a> {
    backup: &'a Backup<'a>,
    from: Indexes<'a>,
    to: Indexes<'a>,
    /// What the last manifest has of the tenant.
    earlier: Option<Entry>,
    /// One permit for each byte.
    index_memory: &'a Semaphore,
    /// The keys whose objects were checked when they were put into the backup.
    verified: HashSet<String>,
}

impl<'a> TenantCopy<'a> {
    pub(super) fn new(
        backup: &'a Backup<'a>,
        tenant: &'a TenantName,
        earlier: Option<Entry>,
        index_memory: &'a Semaphore,
    ) -> Self {
        let from = Indexes { store: backup.from, tenant, tries: Tries::Many };
        let to = Indexes { store: backup.to, ..from };
        TenantCopy { backup, from, to, earlier, index_memory, verified: HashSet::default() }
    }

    /// Returns the entry for the manifest, or `None` if the name has no tenant.
    pub(super) async fn run(mut self) -> Result<Option<Entry>, BackupError> {
        let Backup { pinner, .. } = *self.backup;
        let tenant = self.from.tenant;
        let mut lost_before = HashSet::default();
        let mut pin_failure = Error::unavailable("its pins were dropped");
        for attempt in 1..=MOST_ATTEMPTS {
            let mut pin = None;
            if attempt > ATTEMPTS_WITHOUT_A_PIN {
                pin = pinner.pin(tenant).await.map_err(|error| pin_failure = error).ok();
            }
            let outcome = self.attempt(pin).await;
            if let Some(number) = pin
                && let Err(error) = pinner.unpin(tenant, number).await
            {
                tracing::warn!(%tenant, %error, "a pin stays until it expires");
            }
            let (entry, lost) = outcome?;
            if lost.is_empty() {
                return Ok(entry);
            }
            // An object that a later head still names was not dropped by any commit.
            if let Some(damage) = lost.iter().find(|it| lost_before.contains(&it.key)) {
                return Err(damage.clone().into());
            }
            lost_before = lost.into_iter().map(|it| it.key).collect();
        }
        Err(BackupError::Outrun(pin_failure))
    }

    /// Copies the pinned index, or else the head. The entry counts only if no object was lost.
    async fn attempt(
        &mut self,
        pin: Option<u64>,
    ) -> Result<(Option<Entry>, Vec<Corruption>), IndexError> {
        let Some(mut root) = self.read_live_head().await? else { return Ok((None, Vec::new())) };
        if let Some(number) = pin.filter(|&number| root.header.has_pin(number)) {
            let key = || keys::index(self.from.tenant, number);
            (_, root) = self.from.read(number).await?.required(key)?;
        }
        let header = &root.header;
        let entry =
            Entry { receipt: header.receipt(), durable: header.durable().lsn, is_deleted: false };
        let limit = u64::from(self.to.store.options().copy_memory_bytes);
        let bytes = root.memory_bytes().saturating_mul(MEMORY_PER_INDEX_BYTE).min(limit);
        let _memory = self.index_memory.acquire_many(bytes as u32).await;
        let lost = match self.from.load(root).await {
            Ok(index) => self.copy_objects(&index).await?,
            Err(IndexError::Corrupt(chunk)) => vec![chunk],
            Err(error) => return Err(error),
        };
        Ok((Some(entry), lost))
    }

    /// A head that does not descend from the backup's may have other bytes under the same keys.
    async fn read_live_head(&self) -> Result<Option<Root>, IndexError> {
        let receipt = self.earlier.map(|entry| entry.receipt);
        let examined = self.from.examine(receipt.as_slice()).await?;
        match examined.corruption {
            Some(Corruption { key, why: ROLLED_BACK }) => {
                Err(Corruption { key, why: BEHIND_THE_BACKUP }.into())
            }
            Some(corruption) => Err(corruption.into()),
            None => {
                let root = examined.head.map(|head| head.root).transpose()?;
                Ok(root.filter(|root| root.header.state == IndexState::Live))
            }
        }
    }

    /// Copies what the backup lacks, and returns the objects that the source no longer has intact.
    async fn copy_objects(&mut self, index: &Index) -> Result<Vec<Corruption>, IndexError> {
        let needs = Vec::from_iter(Needed::by(index));
        let (absent, earlier) = tokio::join!(biased; self.find_absent(&needs), self.earlier_keys());
        let absent = absent?;
        self.verified.extend(earlier);
        let ensure = async |(key, needed): &(String, Needed<'_>)| {
            if absent.contains(key) || !self.is_verified(key, *needed).await {
                self.copy(key, *needed).await?;
            }
            Ok(key.clone())
        };
        let mut copies = stream::iter(&needs).map(&ensure).buffer_unordered(COPIES_IN_FLIGHT);
        let mut copied = Vec::new();
        let mut lost = Vec::new();
        while let Some(outcome) = copies.next().await {
            match outcome {
                Ok(key) => copied.push(key),
                Err(IndexError::Corrupt(object)) => lost.push(object),
                Err(error) => return Err(error),
            }
        }
        drop(copies);
        self.verified.extend(copied);
        Ok(lost)
    }

    /// The keys that the backup does not have with the right size.
    async fn find_absent(
        &self,
        needs: &[(String, Needed<'_>)],
    ) -> Result<HashSet<String>, ReadError> {
        let Indexes { store, tenant, .. } = self.to;
        let mut absent = HashMap::from_iter(needs.iter().cloned());
        let lenders = needs.iter().filter_map(|(_, needed)| match needed {
            Needed::Layer(layer) => Some(&layer.object.namespace.tenant),
            _ => None,
        });
        let names = BTreeSet::from_iter(lenders.chain([tenant]));
        for prefix in Vec::from_iter(names.into_iter().flat_map(keys::layer_prefixes_of)) {
            let mut pages = pin!(store.list_pages(tenant, &prefix));
            while absent.keys().any(|key| key.starts_with(&prefix))
                && let Some(page) = pages.try_next().await?
            {
                for Listed { key, bytes, .. } in page {
                    if absent.get(&key).is_some_and(|needed| needed.may_have_size(bytes)) {
                        absent.remove(&key);
                    }
                }
            }
        }
        Ok(absent.into_keys().collect())
    }

    /// What the last run has verified. If that cannot be read, each object is checked again.
    async fn earlier_keys(&self) -> Vec<String> {
        let load = async { self.to.load(self.earlier?.read_root(self.to).await.ok()?).await.ok() };
        load.await.iter().flat_map(Needed::by).map(|(key, _)| key).collect()
    }

    /// A run that was killed may have left the object. The store's checksum then spares a new copy.
    async fn is_verified(&self, key: &str, needed: Needed<'_>) -> bool {
        match needed {
            _ if self.verified.contains(key) => true,
            Needed::Layer(layer) if !layer.is_inline() => {
                let stored = self.to.store.head(self.to.request(Operation::Get, key, 0)).await;
                stored.is_ok_and(|stored| stored.checksum == Some(layer.checksum))
            }
            _ => false,
        }
    }

    async fn copy(&self, key: &str, needed: Needed<'_>) -> Result<(), IndexError> {
        let bytes = match needed {
            Needed::Layer(layer) if !layer.is_inline() => {
                copy_layer(self.from.store, self.to.store, layer, layer.object.clone()).await?.bytes
            }
            _ => self.copy_whole(key, needed).await?,
        };
        self.backup.progress.objects.fetch_add(1, Relaxed);
        self.backup.progress.bytes.fetch_add(bytes, Relaxed);
        Ok(())
    }

    /// Copies a small object by one GET and one PUT, and returns its size.
    async fn copy_whole(&self, key: &str, needed: Needed<'_>) -> Result<u64, IndexError> {
        let _memory = self.to.store.reserve_for_copy(2 * needed.bytes()).await;
        let request = self.from.request(Operation::Get, key, needed.bytes());
        let checked = |body: &[u8]| needed.check(body).map(|()| Bytes::copy_from_slice(body));
        let found = self.from.store.get_decoded(request, MOST_INDEX_BYTES, checked).await?;
        let (_, body) = found.required(|| key.to_owned())?;
        let bytes = body.len() as u64;
        self.to.store.put(Lane::Upload, self.to.tenant, key, body.into()).await;
        Ok(bytes)
    }
}
