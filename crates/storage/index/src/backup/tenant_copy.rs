//! Copies one tenant's head, and the objects that it names, to a backup.
//!
//! The owner goes on committing, and may delete an object before it has been copied. The copy then
//! starts again from the new head, and keeps what it has. After three such attempts it asks the
//! owner to pin its head.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use futures::{StreamExt, TryStreamExt, stream};
use tidewell_store::{
    Condition, Found, Lane, Listed, MOST_INDEX_BYTES, Operation, ReadError, Tries, Version,
};
use tidewell_types::{Error, IndexState, Malformed, TenantName};
use tokio::sync::Semaphore;

use super::announcement::{announce, highest_of_each};
use super::lineage::is_another_tenant;
use super::manifest::Entry;
use super::needed::{KeptObjects, Needed};
use super::single_flight::SingleFlight;
use super::{Backup, BackupError};
use crate::errors::{Corruption, IndexError, ROLLED_BACK, Required};
use crate::index::{Header, Index, Root};
use crate::keys;
use crate::layer_copy::{COPIES_IN_FLIGHT, checksum_of_stored, copy_layer_if};
use crate::restore::find_newest_undamaged;
use crate::stored::Indexes;

const ATTEMPTS_WITHOUT_A_PIN: u32 = 3;
const MOST_ATTEMPTS: u32 = 8;
/// An attempt holds the index, the backup's earlier one, and the keys of both.
const MEMORY_PER_INDEX_BYTE: u64 = 4;
const BEHIND_THE_BACKUP: Malformed = Malformed(
    "the backup has it, but the bucket has gone back to a head that does not descend from it; \
     keep this backup to restore from, and make new ones elsewhere",
);
const BEHIND_ITS_OWNER: Malformed =
    Malformed("the owner has confirmed a later index, which the bucket no longer has");
const WRITTEN_MEANWHILE: Malformed =
    Malformed("another run has written other bytes under this key");

/// What has become of a name in a run.
pub(super) enum Outcome {
    Copied(Copied),
    /// The name has no tenant.
    Vacant,
    Failed {
        error: BackupError,
        /// Whether the name's earlier copy is of a deleted tenant, if the source shows that.
        is_deleted: Option<bool>,
    },
}

/// A complete copy of a tenant.
pub(super) struct Copied {
    pub(super) entry: Entry,
    /// Whether the name's earlier copy, if it has one, is of another tenant.
    pub(super) is_another_tenant: bool,
}

pub(super) struct TenantCopy<'a> {
    backup: &'a Backup<'a>,
    from: Indexes<'a>,
    to: Indexes<'a>,
    /// What the last manifest has of the tenant.
    earlier: Option<Entry>,
    kept: &'a KeptObjects<'a>,
    /// One permit for each byte.
    index_memory: &'a Semaphore,
    flights: &'a SingleFlight,
    /// The keys whose objects were checked when they were put into the backup.
    verified: HashSet<String>,
}

impl<'a> TenantCopy<'a> {
    pub(super) fn new(
        backup: &'a Backup<'a>,
        tenant: &'a TenantName,
        earlier: Option<Entry>,
        kept: &'a KeptObjects<'a>,
        index_memory: &'a Semaphore,
        flights: &'a SingleFlight,
    ) -> Self {
        let from = Indexes { store: backup.from, tenant, tries: Tries::Many };
        let to = Indexes { store: backup.to, ..from };
        let verified = HashSet::default();
        TenantCopy { backup, from, to, earlier, kept, index_memory, flights, verified }
    }

    pub(super) async fn run(mut self) -> Outcome {
        match self.copy_head().await {
            Ok(copied) => copied.map_or(Outcome::Vacant, Outcome::Copied),
            Err(error) if self.backup.is_ended_by(&error) => {
                Outcome::Failed { error, is_deleted: None }
            }
            Err(error) => Outcome::Failed { error, is_deleted: self.has_successor().await },
        }
    }

    /// Whether the name's live tenant is unrelated to its earlier copy. Though it cannot be copied,
    /// it may have been undeleted, or have taken the name, since the last run.
    async fn has_successor(&self) -> Option<bool> {
        let earlier = self.earlier?.receipt;
        let number = find_newest_undamaged(self.from.store, self.from.tenant).await.ok()?;
        let Found::Whole(_, Root { header, .. }) = self.from.read(number).await.ok()? else {
            return None;
        };
        if number <= earlier.number || header.state != IndexState::Live {
            return None;
        }
        if !self.follows_another_tenant(&header).await.ok()? {
            return Some(false);
        }
        let copy = self.earlier?.read_root(self.to).await.ok().map(|root| root.header);
        is_another_tenant(self.from, &header, copy, earlier).await.ok()?
    }

    /// Returns `None` if the name has no tenant.
    async fn copy_head(&mut self) -> Result<Option<Copied>, BackupError> {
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
            let (copied, lost) = outcome?;
            if lost.is_empty() {
                return Ok(copied);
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
    ) -> Result<(Option<Copied>, Vec<Corruption>), BackupError> {
        let Some(mut root) = self.read_live_head().await? else { return Ok((None, Vec::new())) };
        if let Some(number) = pin.filter(|&number| root.header.has_pin(number)) {
            let key = || keys::index(self.from.tenant, number);
            (_, root) = self.from.read(number).await?.required(key)?;
        }
        let header = &root.header;
        let entry =
            Entry { receipt: header.receipt(), durable: header.durable().lsn, is_deleted: false };
        let is_another_tenant = self.follows_another_tenant(header).await?;
        let limit = u64::from(self.to.store.options().copy_memory_bytes);
        let bytes = root.memory_bytes().saturating_mul(MEMORY_PER_INDEX_BYTE).min(limit);
        let _memory = self.index_memory.acquire_many(bytes as u32).await;
        let lost = match self.from.load(root).await {
            Ok(index) => self.copy_objects(&index).await?,
            Err(IndexError::Corrupt(chunk)) => vec![chunk],
            Err(error) => return Err(error.into()),
        };
        Ok((Some(Copied { entry, is_another_tenant }), lost))
    }

    /// Whether the name's earlier copy is of another tenant than the one that `header` describes.
    async fn follows_another_tenant(&self, header: &Header) -> Result<bool, IndexError> {
        let is_older = |entry: &Entry| entry.receipt.generation.0 < header.incarnation.0;
        let Some(earlier) = self.earlier.filter(is_older) else { return Ok(false) };
        match earlier.read_root(self.to).await {
            Ok(root) => Ok(root.header.namespace != header.namespace),
            Err(IndexError::Corrupt(_)) => {
                Ok(earlier.receipt.generation < header.namespace.created)
            }
            Err(error) => Err(error),
        }
    }

    /// A head that does not descend from the backup's may have other bytes under the same keys.
    async fn read_live_head(&self) -> Result<Option<Root>, BackupError> {
        let confirmed = match self.backup.witness {
            Some(witness) => witness.confirmed_head(self.from.tenant).await,
            None => Ok(None),
        };
        let confirmed = confirmed.map_err(BackupError::KnownCorrupt)?;
        let receipt = self.earlier.map(|entry| entry.receipt);
        let examined = self.from.examine(receipt.as_slice()).await?;
        match examined.corruption {
            Some(Corruption { key, why: ROLLED_BACK }) => {
                Err(Corruption { key, why: BEHIND_THE_BACKUP }.into())
            }
            Some(corruption) => Err(corruption.into()),
            None => {
                let root = examined.head.map(|head| head.root).transpose()?;
                let unused = Header::unused(self.from.tenant.clone());
                let header = root.as_ref().map_or(&unused, |root| &root.header);
                if confirmed.is_some_and(|confirmed| confirmed.is_ahead_of(header)) {
                    let key = root.map_or(keys::indexes_of(self.from.tenant), |it| it.header.key());
                    return Err(Corruption { key, why: BEHIND_ITS_OWNER }.into());
                }
                Ok(root.filter(|root| root.header.state == IndexState::Live))
            }
        }
    }

    /// Copies what the backup lacks, and returns the objects that the source no longer has intact.
    async fn copy_objects(&mut self, index: &Index) -> Result<Vec<Corruption>, BackupError> {
        let needs = Vec::from_iter(Needed::by(index));
        // The earlier copy's run has announced this generation.
        if self.earlier.is_none_or(|entry| entry.receipt.generation != index.generation()) {
            let all = needs.iter().map(|it| it.1).chain([Needed::Head(index.header())]);
            let names = highest_of_each(all.map(Needed::writer));
            announce(self.to.store, self.backup.to_url, self.kept.series(), names).await?;
        }
        let (stored, earlier) = tokio::join!(biased; self.list_stored(&needs), self.earlier_keys());
        let stored = stored?;
        self.verified.extend(earlier);
        let ensure = async |(key, needed): &(String, Needed<'_>)| {
            let listed = stored.get(key);
            if !(self.verified.contains(key) && listed.is_some_and(|it| needed.may_have_size(it.0)))
            {
                let store = Box::pin(self.store_object(key, *needed, listed));
                self.flights.once(needed.identity(key), store).await?;
            }
            Ok::<_, BackupError>(key.clone())
        };
        let mut copies = stream::iter(&needs).map(&ensure).buffer_unordered(COPIES_IN_FLIGHT);
        let mut copied = Vec::new();
        let mut lost = Vec::new();
        while let Some(outcome) = copies.next().await {
            match outcome {
                Ok(key) => copied.push(key),
                Err(BackupError::Index(IndexError::Corrupt(object))) => lost.push(object),
                Err(error) => return Err(error),
            }
        }
        drop(copies);
        self.verified.extend(copied);
        Ok(lost)
    }

    /// Makes sure that the backup has an object, of which it has `listed` the size and the ETag.
    async fn store_object(
        &self,
        key: &str,
        needed: Needed<'_>,
        listed: Option<&(u64, Version)>,
    ) -> Result<(), BackupError> {
        // Each write names what it replaces, since a later run may have written the key by then.
        let mut condition = Condition::Absent;
        if let Some((bytes, version)) = listed {
            if needed.may_have_size(*bytes) && self.is_stored(key, needed).await {
                return Ok(());
            }
            self.kept.check_replacement(key, needed).await?;
            condition = Condition::Matches(version.clone());
        }
        if self.copy(key, needed, &condition).await? || self.is_stored(key, needed).await {
            return Ok(());
        }
        Err(Corruption { key: key.to_owned(), why: WRITTEN_MEANWHILE }.into())
    }

    /// The sizes and ETags of those of the objects that the backup has.
    async fn list_stored(
        &self,
        needs: &[(String, Needed<'_>)],
    ) -> Result<HashMap<String, (u64, Version)>, ReadError> {
        let Indexes { store, tenant, .. } = self.to;
        let mut unseen = HashSet::from_iter(needs.iter().map(|(key, _)| key.as_str()));
        let mut stored = HashMap::default();
        let names = BTreeSet::from_iter(needs.iter().map(|(_, needed)| needed.writer().0));
        for prefix in Vec::from_iter(names.into_iter().flat_map(keys::layer_prefixes_of)) {
            let mut pages = pin!(store.list_pages(tenant, &prefix));
            while unseen.iter().any(|key| key.starts_with(&prefix))
                && let Some(page) = pages.try_next().await?
            {
                for Listed { key, bytes, version } in page {
                    if unseen.remove(key.as_str()) {
                        stored.insert(key, (bytes, version));
                    }
                }
            }
        }
        Ok(stored)
    }

    /// What the last run has verified. If that cannot be read, each object is checked again.
    async fn earlier_keys(&self) -> Vec<String> {
        let load = async { self.to.load(self.earlier?.read_root(self.to).await.ok()?).await.ok() };
        load.await.iter().flat_map(Needed::by).map(|(key, _)| key).collect()
    }

    /// A run that was killed, or the copy of a related branch, may have left the object.
    async fn is_stored(&self, key: &str, needed: Needed<'_>) -> bool {
        match needed {
            Needed::Layer(layer) if !layer.is_inline() => {
                let stored = self.to.store.head(self.to.request(Operation::Get, key, 0)).await;
                let checksum = match stored.map(|stored| stored.checksum) {
                    Ok(None) => checksum_of_stored(self.to.store, layer).await.ok(),
                    checksum => checksum.ok().flatten(),
                };
                checksum == Some(layer.checksum)
            }
            _ => {
                let _memory = self.to.store.reserve_for_copy(needed.bytes()).await;
                let request = self.to.request(Operation::Get, key, needed.bytes());
                let found =
                    self.to.store.get_decoded(request, MOST_INDEX_BYTES, |it| needed.check(it));
                matches!(found.await, Ok(Found::Whole(..)))
            }
        }
    }

    /// Returns whether `condition` held.
    async fn copy(
        &self,
        key: &str,
        needed: Needed<'_>,
        condition: &Condition,
    ) -> Result<bool, IndexError> {
        let (has_held, bytes) = match needed {
            Needed::Layer(layer) if !layer.is_inline() => {
                let (from, to, copy) = (self.from.store, self.to.store, Arc::new(layer.clone()));
                (copy_layer_if(from, to, layer, &copy, condition).await?, layer.bytes)
            }
            _ => self.copy_whole(key, needed, condition).await?,
        };
        self.backup.progress.objects.fetch_add(1, Relaxed);
        self.backup.progress.bytes.fetch_add(bytes, Relaxed);
        Ok(has_held)
    }

    /// Copies a small object by one GET and one PUT, and also returns its size.
    async fn copy_whole(
        &self,
        key: &str,
        needed: Needed<'_>,
        condition: &Condition,
    ) -> Result<(bool, u64), IndexError> {
        let _memory = self.to.store.reserve_for_copy(2 * needed.bytes()).await;
        let request = self.from.request(Operation::Get, key, needed.bytes());
        let checked = |body: &[u8]| needed.check(body).map(|()| Bytes::copy_from_slice(body));
        let found = self.from.store.get_decoded(request, MOST_INDEX_BYTES, checked).await?;
        let (_, body) = found.required(|| key.to_owned())?;
        let bytes = body.len() as u64;
        let put = self.to.store.put_if(Lane::Upload, self.to.tenant, key, body.into(), condition);
        Ok((put.await, bytes))
    }
}
