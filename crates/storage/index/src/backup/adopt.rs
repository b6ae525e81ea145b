//! Makes a backup, or any other copy of a bucket, the bucket of a new cluster.
//!
//! A bucket in which a server has written only gets a new label, whatever its old label says. For a
//! backup, each name is first set to its copy in the newest manifest:
//!
//! 1. Claim the label, which stops backups and earlier adoptions.
//! 2. Choose each name's place, above all that the backup holds or has announced.
//! 3. Check the claim. No place then depends on what a later adoption or its cluster has written.
//! 4. Create a released attach index at each place. If this is late, it lands below a later run's.
//! 5. Create the label that directly follows the claim.
//!
//! No server starts before step 5, so a run may be paused or killed at any step, and repeated.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_layer::Layer;
use tidewell_store::{Found, ReadError, Store, Tries};
use tidewell_types::{Generation, Incarnation, IndexState, Nonce, TenantName};

use super::BackupError;
use super::announcement::read_announced;
use super::manifest::{Entry, Manifest};
use super::provenance::{find_servers_head, has_been_served, keep_copied_heads};
use crate::attach::FORCED_GENERATION_ROOM;
use crate::borrowers::write_borrower_key;
use crate::errors::{Corruption, IndexError};
use crate::index::{Borrower, Header, Root, first_number_after_loss};
use crate::keys;
use crate::label::{self, Label, LabelError, Succession, UNSEEN_GENERATIONS, has_keys};
use crate::name_key::list_names_by_any_key;
use crate::stored::Indexes;

pub(super) const NAMES_IN_FLIGHT: usize = 128;

/// What an operator has told an adoption.
#[derive(Clone, Copy, Debug, Default)]
pub struct AdoptOptions<'a> {
    /// The new cluster's name, if it is not to be the former one's.
    pub name: Option<&'a str>,
    /// The adoption goes ahead although the indexes of these tenants are damaged. The new cluster may
    /// delete the layers that they have borrowed.
    pub given_up: &'a [TenantName],
    /// Whether the caller keeps the controllers of the bucket's cluster from leading.
    pub holds_leader_lock: bool,
}

/// Gives the bucket at `url` to a new cluster. If the bucket is a backup, that cluster has the
/// tenants of its newest manifest.
pub async fn adopt(store: &Store, url: &str, name: Option<&str>) -> Result<Label, BackupError> {
    adopt_with(store, url, AdoptOptions { name, ..AdoptOptions::default() }).await
}

/// As [`adopt`], with all options.
pub async fn adopt_with(
    store: &Store,
    url: &str,
    AdoptOptions { name, given_up, holds_leader_lock }: AdoptOptions<'_>,
) -> Result<Label, BackupError> {
    let mut succession = Succession::begin(store, url).await?;
    // An idle cluster writes nothing, so only the lock can show that this bucket's has stopped.
    // An endpoint that the label does not list may well lead to the same store.
    if let Ok(label) = &succession.former
        && label.check_url(url).is_ok()
        && !holds_leader_lock
        && (has_been_served(store, url).await?
            || find_servers_head(store, url, Some(label)).await?.is_some())
    {
        return Err(BackupError::MayBeRunning { url: url.to_owned(), owner: label.id });
    }
    let has_manifests = has_keys(store, keys::MANIFESTS).await?;
    let may_be_backup = match &succession.former {
        Ok(label) if label.is_backup => true,
        // This is a backup that was copied to a labelled prefix, or a cluster without its name keys.
        Ok(_) => has_manifests && !has_keys(store, keys::NAMES).await?,
        Err(LabelError::UnlabelledBackup { .. }) => true,
        Err(LabelError::Damaged { .. }) => has_manifests,
        Err(LabelError::Unlabelled { .. }) if has_manifests => true,
        Err(error) => return Err(error.clone().into()),
    };
    if may_be_backup
        && !has_been_served(store, url).await?
        && find_servers_head(store, url, succession.former.as_ref().ok()).await?.is_none()
    {
        Box::pin(Adoption { store, url, given_up }.apply_manifest(&mut succession)).await?;
    } else if has_manifests {
        keep_copied_heads(store, url).await?;
    }
    Ok(succession.finish(name).await?)
}

/// The generation and the number of the index with which a name begins in the new cluster.
#[derive(Clone, Copy)]
struct Place {
    generation: Generation,
    number: u64,
}

type Borrowers = BTreeMap<TenantName, Vec<Borrower>>;

#[derive(Clone, Copy)]
struct Adoption<'a> {
    store: &'a Store,
    url: &'a str,
    given_up: &'a [TenantName],
}

impl<'a> Adoption<'a> {
    /// Takes steps 1 to 4.
    async fn apply_manifest(self, succession: &mut Succession<'_>) -> Result<(), BackupError> {
        let Adoption { store, url, .. } = self;
        // A backup that is refused stays unclaimed, so that the next run can repair it.
        let checked = Manifest::read_required(store, url).await?;
        let mut borrowers = self.find_borrowers(&checked).await?;
        store.probe().await?;
        succession.claim().await?;
        let manifest = Manifest::read_required(store, url).await?;
        if manifest != checked {
            borrowers = self.find_borrowers(&manifest).await?;
        }

        let announced = read_announced(store).await?;
        let mut names = list_names_by_any_key(store).await?;
        names.extend(
            manifest.entries.keys().chain(borrowers.keys()).chain(announced.keys()).cloned(),
        );
        names.extend(manifest.other_names.keys().cloned());
        let floor = succession.generation_floor;
        let choose = |tenant| {
            let copied = manifest.entries.get(tenant).map(|entry| entry.receipt.generation);
            let reached = announced.get(tenant).max(manifest.other_names.get(tenant));
            self.choose_place(tenant, reached.copied().max(copied), floor)
        };
        let choices = stream::iter(Vec::from_iter(names.iter().map(choose)));
        let places: Vec<_> = choices.buffered(NAMES_IN_FLIGHT).try_collect().await?;
        // Servers check the label only as they start, so an empty cluster may have been running.
        if has_been_served(store, url).await? {
            return Err(succession.overtaken().into());
        }
        succession.check_claim().await?;

        let create = |(tenant, &place)| {
            let borrowers = borrowers.get(tenant).cloned().unwrap_or_default();
            self.create_index(tenant, manifest.entries.get(tenant), borrowers, place)
        };
        let creations = stream::iter(names.iter().zip(&places)).map(create);
        if !creations.buffer_unordered(NAMES_IN_FLIGHT).try_all(std::future::ready).await? {
            return Err(succession.overtaken().into());
        }
        // A later backup of the former cluster may have names that this one lacks.
        succession.first_generation = floor;
        // A name may lose every index and receipt. A forced attach then knows only the floor.
        let highest = places.iter().map(|it| it.generation).fold(floor, Ord::max);
        succession.generation_floor = Generation(highest.0.saturating_add(FORCED_GENERATION_ROOM));
        Ok(())
    }

    fn indexes(self, tenant: &'a TenantName) -> Indexes<'a> {
        Indexes { store: self.store, tenant, tries: Tries::Many }
    }

    /// The borrowers of each name. The heads were copied at different times, and a deleted parent's was
    /// not copied at all, so their own lists prove nothing. Each branch is listed by every ancestor whose
    /// layers it names.
    async fn find_borrowers(self, manifest: &Manifest) -> Result<Borrowers, BackupError> {
        let find = |(tenant, entry)| self.find_lenders(tenant, entry);
        let finds = Vec::from_iter(manifest.entries.iter().map(find));
        let found: Vec<_> = stream::iter(finds).buffered(NAMES_IN_FLIGHT).try_collect().await?;
        let mut borrowers = Borrowers::new();
        for borrower in found.into_iter().flatten() {
            borrowers.entry(borrower.lender.tenant.clone()).or_default().push(borrower);
        }
        Ok(borrowers)
    }

    /// It reads the chunks of every tenant, so that none is found damaged only after the adoption.
    async fn find_lenders(
        self,
        tenant: &TenantName,
        entry: &Entry,
    ) -> Result<Vec<Borrower>, BackupError> {
        let root = self.read_copy(tenant, Some(entry)).await?;
        let child = root.header.namespace.clone();
        // The parent always lists it, so that a damaged chunk stops that parent's sweeps.
        let mut lenders = vec![child.clone()];
        lenders.extend(root.header.source.iter().map(|source| source.namespace.clone()));
        let note = |layer: &Layer| {
            if !lenders.contains(&layer.object.namespace) {
                lenders.push(layer.object.namespace.clone());
            }
        };
        match self.indexes(tenant).visit_layers(root, note).await {
            Err(IndexError::Corrupt(damage)) => self.give_up(tenant, damage)?,
            visited => visited?,
        }
        Ok(lenders.drain(1..).map(|lender| Borrower { lender, child: child.clone() }).collect())
    }

    /// The root that a name is to continue from.
    async fn read_copy(
        self,
        tenant: &TenantName,
        entry: Option<&Entry>,
    ) -> Result<Root, BackupError> {
        let tombstone = Header::unused(tenant.clone());
        let Some(entry) = entry.filter(|entry| !entry.is_deleted) else {
            return Ok(Root::empty(tombstone));
        };
        match entry.read_root(self.indexes(tenant)).await {
            Err(IndexError::Corrupt(damage)) if damage.is_damage() => {
                self.give_up(tenant, damage)?;
                Ok(Root::empty(Header { state: IndexState::Damaged, ..tombstone }))
            }
            root => Ok(root?),
        }
    }

    /// Nothing shows whose layers a damaged index names, so the new cluster could not keep them.
    fn give_up(self, tenant: &TenantName, damage: Corruption) -> Result<(), BackupError> {
        match self.given_up.contains(tenant) {
            true => Ok(()),
            false => Err(BackupError::DamagedCopy { tenant: tenant.clone(), damage }),
        }
    }

    /// Its inputs only rise, so a later run never chooses a lower place than an earlier one.
    async fn choose_place(
        self,
        tenant: &TenantName,
        recorded: Option<Generation>,
        floor: Generation,
    ) -> Result<Place, ReadError> {
        let indexes = self.indexes(tenant);
        let (head, newest_object) = tokio::try_join!(biased; Box::pin(indexes.read_head(None)), Box::pin(indexes.newest_object()))?;
        let next_number = head.as_ref().map_or(1, |head| head.number.saturating_add(1));
        let stored = head.and_then(|head| Some(head.root.ok()?.header.generation));
        let recorded = recorded.map(|it| Generation(it.0.saturating_add(UNSEEN_GENERATIONS)));
        let stored = stored.max(newest_object).max(recorded).unwrap_or_default();
        let generation = floor.max(Generation(stored.0.saturating_add(1)));
        Ok(Place { generation, number: next_number.max(first_number_after_loss(generation)) })
    }

    /// Returns false if another run has taken the place.
    async fn create_index(
        self,
        tenant: &TenantName,
        entry: Option<&Entry>,
        borrowers: Vec<Borrower>,
        Place { generation, number }: Place,
    ) -> Result<bool, BackupError> {
        let (store, indexes) = (self.store, self.indexes(tenant));
        let Root { header: copied, chunks, top } = self.read_copy(tenant, entry).await?;
        let base = Header { number: number - 1, ..Header::unused(tenant.clone()) };
        // The former cluster's clients and delayed requests name another incarnation or version.
        let mut header = Header {
            namespace: copied.namespace.clone(),
            incarnation: Incarnation(generation.0),
            state: copied.state,
            is_released: true,
            version: generation.0,
            usage: copied.usage,
            ..base.attached(generation, Nonce(store.nonce())).with_tenant_of(&copied)
        };
        if header.state == IndexState::Tombstone {
            // The former cluster may have had a tenant of this name until now.
            header.succession.deleted_unix_ms =
                store.unix_ms().max(store.latest_wall_seconds().saturating_mul(1000));
        }
        let write_key = |borrower| write_borrower_key(store, borrower);
        stream::iter(&borrowers).for_each_concurrent(NAMES_IN_FLIGHT, write_key).await;
        header.add_borrowers(borrowers);
        let root = Root { header, chunks, top };
        // Unlike a server's write, this one gives up in an outage, since somebody is waiting.
        let is_stored = label::create(store, &root.header.key(), root.encode().into()).await?
            || matches!(indexes.read(number).await?, Found::Whole(_, it) if it.header == root.header);
        if is_stored {
            indexes.mark_name_as_indexed().await;
        }
        Ok(is_stored)
    }
}
