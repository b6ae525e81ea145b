//! Makes a backup, or any other copy of a bucket, the bucket of a new cluster.
//!
//! The new cluster begins an era, so no other cluster has the keys that it writes (rule 17):
//!
//! 1. Claim the label, which stops servers, backups and earlier adoptions.
//! 2. Create each name's first index in the new era. In a backup, it continues the copy in the newest
//!    manifest. In a bucket that has been a cluster's, it continues the head, whatever the label says.
//! 3. Record the era. Until then, nobody else can see those indexes.
//! 4. Write the name keys, and the label that directly follows the claim.
//!
//! No server starts before the end of step 4, so a run may be paused or killed at any step. A repeat
//! after step 3 finds a cluster's bucket, and begins another era.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_layer::Layer;
use tidewell_store::{Found, NUMBERS_PER_GENERATION, Store, Tries};
use tidewell_types::{Generation, Incarnation, IndexState, Malformed, Nonce, TenantName};

use super::carry_over::carry_heads_over;
use super::manifest::{Entry, Manifest};
use super::provenance::{
    check_copied_heads, check_tenants_are_visible, find_servers_head, has_been_served,
    has_used_own_era,
};
use super::{BackupError, checked_unix_ms};
use crate::borrowers::write_borrower_key;
use crate::errors::{Corruption, IndexError};
use crate::index::{Borrower, Header, Root};
use crate::keys;
use crate::label::{self, Label, LabelError, Relabelling, has_keys};
use crate::name_key::list_names_by_any_key;
use crate::recorded::{Receipts, Recorded};
use crate::stored::Indexes;

pub(super) const NAMES_IN_FLIGHT: usize = 128;
const NOT_AS_WRITTEN: Malformed = Malformed("the store holds other bytes than the adoption sent");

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
    /// Their records. A name whose head has gone back from a receipt in them stays corrupt.
    pub recorded: Option<&'a Recorded>,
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
    AdoptOptions { name, given_up, holds_leader_lock, recorded }: AdoptOptions<'_>,
) -> Result<Label, BackupError> {
    let mut relabelling = Relabelling::begin(store, url).await?;
    // An idle cluster writes nothing, so only the lock can show that this bucket's has stopped.
    // An endpoint that the label does not list may well lead to the same store.
    if let Ok(label) = &relabelling.former
        && label.check_url(url).is_ok()
        && !holds_leader_lock
        && (has_been_served(store, url).await?
            || find_servers_head(store, url, Some(label)).await?.is_some())
    {
        return Err(BackupError::MayBeRunning { url: url.to_owned(), owner: label.id });
    }
    let has_manifests = has_keys(store, keys::MANIFESTS).await?;
    let may_be_backup = match &relabelling.former {
        Ok(label) if label.is_backup => true,
        Ok(label) if label.claim.is_some() => false,
        // This is a backup that was copied to a labelled prefix, or a cluster without its name keys.
        Ok(_) => has_manifests && !has_keys(store, keys::NAMES).await?,
        Err(LabelError::UnlabelledBackup { .. }) => true,
        Err(LabelError::Damaged { .. }) => has_manifests,
        Err(LabelError::Unlabelled { .. }) if has_manifests => true,
        Err(error) => return Err(error.clone().into()),
    };
    let is_backup = may_be_backup
        && !has_used_own_era(store, url).await?
        && !has_been_served(store, url).await?
        && find_servers_head(store, url, relabelling.former.as_ref().ok()).await?.is_none();
    let (next, names) = if is_backup {
        Box::pin(apply_manifest(store, url, given_up, &mut relabelling)).await?
    } else {
        check_tenants_are_visible(store, url).await?;
        if has_manifests {
            check_copied_heads(store, url).await?;
        }
        let labelled = relabelling.former.as_ref().ok().filter(|it| !it.is_backup).map(|it| it.id);
        let receipts = match recorded {
            Some(recorded) => recorded.binding_receipts(store, labelled).await?,
            None => Receipts::new(),
        };
        Box::pin(carry_heads_over(store, &receipts, &mut relabelling)).await?
    };
    relabelling.begin_era(&next).await?;
    let write_key = |tenant: TenantName| async move {
        let written =
            Indexes { store, tenant: &tenant, tries: Tries::Many }.replace_lost_name_key();
        written.await.map_err(|why| LabelError::NotWritten { key: keys::name(&tenant), why })
    };
    stream::iter(names).map(Ok).try_for_each_concurrent(NAMES_IN_FLIGHT, write_key).await?;
    Ok(relabelling.finish(name).await?)
}

/// Takes steps 1 and 2 in a backup. Returns the bucket as the new cluster sees it, and its names.
async fn apply_manifest(
    store: &Store,
    url: &str,
    given_up: &[TenantName],
    relabelling: &mut Relabelling<'_>,
) -> Result<(Store, BTreeSet<TenantName>), BackupError> {
    // A backup that is refused stays unclaimed, so that the next run can repair it.
    let checked = Manifest::read_required(store, url).await?;
    let former = &store.with_eras(checked.eras.clone());
    let adoption = Adoption { store: former, given_up };
    let mut survey = adoption.survey(&checked).await?;
    store.probe().await?;
    relabelling.claim(true).await?;
    let manifest = Manifest::read_required(store, url).await?;
    if manifest != checked {
        former.set_eras(manifest.eras.clone());
        survey = adoption.survey(&manifest).await?;
    }

    // Every name gets an index, so that a sweep removes whatever else the backup has under it.
    let mut names = list_names_by_any_key(former).await?;
    names.extend(manifest.entries.keys().chain(survey.borrowers.keys()).cloned());
    // An empty cluster may have been running, and may have attached a name before the claim.
    if has_been_served(store, url).await? {
        return Err(relabelling.overtaken().into());
    }
    relabelling.check_claim().await?;

    let now_ms = store.unix_ms().max(store.latest_wall_seconds().saturating_mul(1000));
    let next = relabelling.next_era(former, survey.highest, now_ms);
    let adopted_unix_ms = checked_unix_ms(store);
    let create = |tenant| {
        let gap = [manifest.copied_unix_ms(tenant), adopted_unix_ms];
        let borrowers = survey.borrowers.get(tenant).cloned().unwrap_or_default();
        adoption.create_index(&next, tenant, manifest.entries.get(tenant), borrowers, gap)
    };
    let creations = stream::iter(Vec::from_iter(names.iter().map(create)));
    creations.buffer_unordered(NAMES_IN_FLIGHT).try_collect::<()>().await?;
    Ok((next, names))
}

/// The lowest generation whose era would hold an index of this number.
pub(super) fn generation_above(number: u64) -> Generation {
    Generation(number / NUMBERS_PER_GENERATION + 1)
}

/// Stores an index unless another has taken its key, and returns whether it is stored.
/// Unlike a server's write, this one gives up in an outage, since somebody is waiting.
pub(super) async fn create_root(store: &Store, root: &Root) -> Result<bool, BackupError> {
    let Root { header, .. } = root;
    let indexes = Indexes { store, tenant: header.tenant(), tries: Tries::Many };
    Ok(label::create(store, &header.key(), root.encode().into()).await?
        || matches!(indexes.read(header.number).await?, Found::Whole(_, it) if it.header == *header))
}

/// Stores a name's first index in the era that `next` ends with.
pub(super) async fn create_first_root(next: &Store, root: &Root) -> Result<(), BackupError> {
    match create_root(next, root).await? {
        true => Ok(()),
        false => Err(Corruption { key: root.header.key(), why: NOT_AS_WRITTEN }.into()),
    }
}

/// What the indexes in a manifest name.
#[derive(Default)]
struct Survey {
    /// The borrowers of each name.
    borrowers: BTreeMap<TenantName, Vec<Borrower>>,
    /// No era that begins above this holds any of those indexes, or their objects.
    highest: Generation,
}

#[derive(Clone, Copy)]
struct Adoption<'a> {
    /// The backup, with the eras of its manifest.
    store: &'a Store,
    given_up: &'a [TenantName],
}

impl<'a> Adoption<'a> {
    fn indexes(self, tenant: &'a TenantName) -> Indexes<'a> {
        Indexes { store: self.store, tenant, tries: Tries::Many }
    }

    /// The heads were copied at different times, and a deleted parent's was not copied at all, so their
    /// own lists of borrowers prove nothing. Each branch is listed by every ancestor whose layers it names.
    async fn survey(self, manifest: &Manifest) -> Result<Survey, BackupError> {
        let find = |(tenant, entry)| self.find_lenders(tenant, entry);
        let finds = Vec::from_iter(manifest.entries.iter().map(find));
        let found: Vec<_> = stream::iter(finds).buffered(NAMES_IN_FLIGHT).try_collect().await?;
        let mut survey = Survey::default();
        for (borrowers, highest) in found {
            survey.highest = survey.highest.max(highest);
            for borrower in borrowers {
                survey.borrowers.entry(borrower.lender.tenant.clone()).or_default().push(borrower);
            }
        }
        Ok(survey)
    }

    /// It reads the chunks of every tenant, so that none is found damaged only after the adoption.
    /// It also returns the tenant's part of [`Survey::highest`].
    async fn find_lenders(
        self,
        tenant: &TenantName,
        entry: &Entry,
    ) -> Result<(Vec<Borrower>, Generation), BackupError> {
        let mut highest = entry.receipt.generation.max(generation_above(entry.receipt.number));
        let root = self.read_copy(tenant, Some(entry)).await?;
        let child = root.header.namespace.clone();
        // The parent always lists it, so that a damaged chunk stops that parent's sweeps.
        let mut lenders = vec![child.clone()];
        lenders.extend(root.header.source.iter().map(|source| source.namespace.clone()));
        let note = |layer: &Layer| {
            let inline = keys::parse_index(&layer.key()).map_or(0, |(_, number)| number);
            highest = highest.max(layer.object.generation).max(generation_above(inline));
            if !lenders.contains(&layer.object.namespace) {
                lenders.push(layer.object.namespace.clone());
            }
        };
        match self.indexes(tenant).visit_layers(root, note).await {
            Err(IndexError::Corrupt(damage)) => self.give_up(tenant, damage)?,
            visited => visited?,
        }
        let borrowers = lenders.drain(1..).map(|lender| Borrower { lender, child: child.clone() });
        Ok((borrowers.collect(), highest))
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

    /// `gap` runs from the tenant's copy to the adoption. The name may have had another tenant in it.
    async fn create_index(
        self,
        next: &Store,
        tenant: &TenantName,
        entry: Option<&Entry>,
        borrowers: Vec<Borrower>,
        gap: [u64; 2],
    ) -> Result<(), BackupError> {
        let (store, generation) = (self.store, next.first_generation());
        let Root { header: copied, chunks, top } = self.read_copy(tenant, entry).await?;
        let number = Indexes { store: next, ..self.indexes(tenant) }.first_number();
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
        // The expiry may have been lifted or put off since the backup.
        header.settings.expires_unix_ms = None;
        if header.state == IndexState::Tombstone {
            // The former cluster may have had a tenant of this name until now.
            header.succession.deleted_unix_ms = next.restored_unix_ms();
        } else {
            header.succession.gaps = header.succession.gaps.with([gap]);
        }
        let write_key = |borrower| write_borrower_key(store, borrower);
        stream::iter(&borrowers).for_each_concurrent(NAMES_IN_FLIGHT, write_key).await;
        header.add_borrowers(borrowers);
        create_first_root(next, &Root { header, chunks, top }).await
    }
}
