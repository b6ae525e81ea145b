//! Tells the heads that a backup has copied into a bucket from those that a server has written there.
//!
//! The label cannot tell, since it may have been deleted or overwritten. Nor can a head's number, since
//! an interrupted run leaves heads beyond the manifest. The evidence is what no run copies: name keys,
//! indexes that have no tenant, and an attach index unless it is the head at that moment.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_store::{Found, ReadError, Store, Tries};
use tidewell_types::{Generation, IndexState, TenantName};

use super::BackupError;
use super::adopt::NAMES_IN_FLIGHT;
use super::announcement::read_announced;
use super::manifest::{Entry, Manifest};
use crate::errors::IndexError;
use crate::index::{Header, first_number_after_loss};
use crate::keys;
use crate::label::{Label, LabelError, find_label, has_keys, read_backup_series};
use crate::name_key::{list_names, list_names_by_any_key};
use crate::restore::check_objects;
use crate::stored::Indexes;

/// Whether the bucket's record of eras shows that it is a cluster's, whichever backup has been copied
/// into it: it has been adopted, or has a head in an era that is not the backup's.
pub(crate) async fn has_used_own_era(store: &Store, url: &str) -> Result<bool, ReadError> {
    let Some(own) = store.eras().last_cluster() else { return Ok(false) };
    if store.first_generation() > Generation(0) {
        return Ok(true);
    }
    if read_manifest(store, url).await?.eras.last_cluster() == Some(own) {
        return Ok(false);
    }
    has_any_head(store).await
}

async fn has_any_head(store: &Store) -> Result<bool, ReadError> {
    let has_head = |tenant: TenantName| async move {
        Ok(Indexes { store, tenant: &tenant, tries: Tries::Many }.list_head().await?.is_some())
    };
    let checks = stream::iter(list_names_by_any_key(store).await?).map(has_head);
    checks.buffered(NAMES_IN_FLIGHT).try_any(std::future::ready).await
}

/// Whether a name key shows that a server has written to the bucket, whose manifests are then out of
/// date. An adoption writes such a key only for a name whose head is its own.
pub(crate) async fn has_been_served(store: &Store, url: &str) -> Result<bool, ReadError> {
    let names = list_names(store).await?;
    let manifest = &read_manifest(store, url).await?;
    let is_source = match find_label(store, url).await {
        Err(LabelError::Unavailable(why)) => return Err(why),
        label => label.is_ok_and(|label| label.has_url(url)),
    };
    let check = |tenant| async move {
        let name = Name::new(store, tenant, manifest);
        let is_as_copied = match name.indexes.read_head(None).await?.map(|head| head.root) {
            Some(Ok(root)) if is_by_adoption(&root.header) => return Ok(false),
            Some(Ok(root)) => {
                name.entry.is_some_and(|entry| entry.receipt == root.header.receipt())
                    || !is_source && name.looks_copied(&root.header).await?
            }
            Some(Err(_)) => false,
            None => true,
        };
        // The adoptions of earlier versions wrote a plain name key before their index.
        Ok(!(is_as_copied && name.indexes.has_plain_name_key().await?))
    };
    let checks = stream::iter(Vec::from_iter(names.iter().map(check)));
    checks.buffered(NAMES_IN_FLIGHT).try_any(std::future::ready).await
}

/// A name whose head a server may have written here, so that the manifest would set it back. It needs
/// no name keys. `label` is the one in force, if that can be read.
pub(super) async fn find_servers_head(
    store: &Store,
    url: &str,
    label: Option<&Label>,
) -> Result<Option<TenantName>, ReadError> {
    let manifest = &read_manifest(store, url).await?;
    let announced = &read_announced(store).await?;
    // An unreadable label above a backup's own may be a cluster's.
    let has_clusters_label = match label {
        Some(label) => !label.is_backup,
        None => read_backup_series(store).await?.is_some(),
    };
    // Only a prefix that `init` has labelled for another cluster may never have had a server.
    let may_be_unused = |label: &Label| {
        label.generation_floor == Generation(0) && manifest.cluster.is_some_and(|it| it != label.id)
    };
    let check = |tenant: TenantName| async move {
        let name = Name::new(store, &tenant, manifest);
        if !name.has_head_beyond_its_copy().await? {
            return Ok(None);
        }
        let head = Box::pin(name.indexes.read_head(None)).await?;
        let is_unannounced = |head: &Header| is_unannounced(head, manifest, announced);
        let is_servers = match (head.map(|it| it.root), label.filter(|it| !it.is_backup)) {
            (Some(Ok(root)), _) if is_by_adoption(&root.header) => false,
            (Some(Ok(root)), None) if !has_clusters_label => {
                name.has_begun_here(&root.header).await?
                    || is_unannounced(&root.header) && name.has_committed_here(&root.header).await?
            }
            (Some(Ok(root)), Some(label)) if may_be_unused(label) => {
                is_unannounced(&root.header) || name.has_committed_here(&root.header).await?
            }
            (head, _) => head.is_some() && has_clusters_label,
        };
        Ok::<_, ReadError>(is_servers.then_some(tenant))
    };
    let checks = stream::iter(list_names_by_any_key(store).await?).map(check);
    let found: Vec<_> = checks.buffered(NAMES_IN_FLIGHT).try_collect().await?;
    Ok(found.into_iter().flatten().next())
}

/// Fails if the bucket's last era has no head, although the bucket holds tenants. They have then been
/// copied into a prefix that has the eras of another cluster, and the new one would see none of them.
pub(super) async fn check_tenants_are_visible(store: &Store, url: &str) -> Result<(), BackupError> {
    if has_keys(store, keys::NAMES).await? || has_any_head(store).await? {
        return Ok(());
    }
    let has_tenants = has_keys(&store.with_stored_keys(), keys::INDEXES).await?
        || Manifest::read(store, url).await?.is_some_and(|it| !it.entries.is_empty());
    if has_tenants { Err(BackupError::OtherEras { url: url.to_owned() }) } else { Ok(()) }
}

/// Fails unless a cluster's bucket may keep the heads that have come from a backup. Each must be
/// whole, and no deleted tenant's. If no head is newer than the backup, that is the better source.
pub(super) async fn check_copied_heads(store: &Store, url: &str) -> Result<(), BackupError> {
    let manifest = &read_manifest(store, url).await?;
    let announced = &read_announced(store).await?;
    let with_key = &BTreeSet::from_iter(list_names(store).await?);
    // The versions that did not name the cluster in a manifest had no eras either.
    let is_of_another_era = manifest.eras.last_cluster() != store.eras().last_cluster()
        || manifest.cluster.is_none() && !store.eras().0.is_empty();
    // Such a backup has none of this cluster's heads, so its numbers say nothing.
    let is_unrelated = store
        .eras()
        .last_cluster()
        .is_some_and(|own| manifest.eras.0.iter().all(|era| era.cluster != Some(own)));
    let mixed = |tenant| BackupError::Mixed { url: url.to_owned(), tenant };
    let check = |tenant: TenantName| async move {
        let name = Name::new(store, &tenant, manifest);
        let Some(Ok(root)) = name.indexes.read_head(None).await?.map(|head| head.root) else {
            return Ok((false, None));
        };
        let is_copied = !with_key.contains(&tenant)
            && root.header.state == IndexState::Live
            && !is_by_adoption(&root.header)
            || name.lacks_attach_indexes(&root.header).await?;
        let is_from_another_backup =
            is_of_another_era || is_unannounced(&root.header, manifest, announced);
        if is_copied
            && (!is_from_another_backup && name.is_deleted_tenants(&root.header).await?
                || !name.is_whole(&root.header).await?)
        {
            return Err(mixed(tenant));
        }
        Ok((is_unrelated || root.header.number > name.copied_number(), is_copied.then_some(tenant)))
    };
    let checks = stream::iter(list_names_by_any_key(store).await?).map(check);
    let heads: Vec<_> = checks.buffered(NAMES_IN_FLIGHT).try_collect().await?;
    if !heads.iter().any(|&(is_newer, _)| is_newer)
        && let Some(tenant) = heads.into_iter().find_map(|(_, copied)| copied)
    {
        return Err(mixed(tenant));
    }
    Ok(())
}

/// The newest manifest. It is empty if that is missing or damaged.
pub(crate) async fn read_manifest(store: &Store, url: &str) -> Result<Manifest, ReadError> {
    match Manifest::read(store, url).await {
        Err(BackupError::Index(IndexError::Unavailable(why))) => Err(why),
        manifest => Ok(manifest.ok().flatten().unwrap_or_default()),
    }
}

/// Whether no run of this backup can have copied `head`. The versions that name the cluster in a
/// manifest also announce what they copy.
fn is_unannounced(
    head: &Header,
    manifest: &Manifest,
    announced: &BTreeMap<TenantName, Generation>,
) -> bool {
    let tenant = head.tenant();
    let copied = manifest.entries.get(tenant).map(|entry| &entry.receipt.generation);
    let recorded = announced.get(tenant).max(copied);
    manifest.cluster.is_some() && Some(&head.generation) > recorded
}

pub(crate) fn is_by_adoption(header: &Header) -> bool {
    header.is_released
        && header.is_attach_index()
        && header.number >= first_number_after_loss(header.generation)
}

/// A name's indexes, and what the manifest has of it.
#[derive(Clone, Copy)]
struct Name<'a> {
    indexes: Indexes<'a>,
    entry: Option<&'a Entry>,
}

impl<'a> Name<'a> {
    fn new(store: &'a Store, tenant: &'a TenantName, manifest: &'a Manifest) -> Self {
        let indexes = Indexes { store, tenant, tries: Tries::Many };
        Name { indexes, entry: manifest.entries.get(tenant) }
    }

    fn copied_number(self) -> u64 {
        self.entry.map_or(0, |entry| entry.receipt.number)
    }

    async fn has_head_beyond_its_copy(self) -> Result<bool, ReadError> {
        Ok(self.indexes.list_head().await?.is_some_and(|(number, _)| number > self.copied_number()))
    }

    async fn has_index(self, number: u64) -> Result<bool, ReadError> {
        Ok(!matches!(self.indexes.read(number).await?, Found::Missing))
    }

    /// A cluster never deletes them (rule 7).
    async fn lacks_attach_indexes(self, head: &Header) -> Result<bool, ReadError> {
        for ancestor in head.ancestry.iter().rev().take(2) {
            if !self.has_index(ancestor.attach_number).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn looks_copied(self, head: &Header) -> Result<bool, ReadError> {
        Ok(self.lacks_attach_indexes(head).await? && !self.has_committed_here(head).await?)
    }

    /// Whether an attachment that began after the copy has committed, and has its attach index here.
    async fn has_committed_here(self, head: &Header) -> Result<bool, ReadError> {
        let mut last = head.number;
        for ancestor in
            self.indexes.ancestry_back_to(head, self.copied_number()).await?.iter().rev()
        {
            let first = ancestor.attach_number;
            if self.copied_number() < first && first < last && self.has_index(first).await? {
                return Ok(true);
            }
            last = first.saturating_sub(1);
        }
        Ok(false)
    }

    /// Whether the first index of the head's history is here, although no run can have copied it. A
    /// run copies only live tenants, and only heads that descend from the name's earlier copy.
    async fn has_begun_here(self, head: &Header) -> Result<bool, ReadError> {
        let ancestry = self.indexes.ancestry_back_to(head, 0).await?;
        let Some(oldest) = ancestry.first() else { return Ok(false) };
        let Found::Whole(_, root) = self.indexes.read(oldest.attach_number).await? else {
            return Ok(false);
        };
        let Header { ancestry, state, number, .. } = root.header;
        let follows_copy = self.entry.is_some_and(|entry| entry.receipt.number < number);
        Ok(ancestry.len() == 1 && (state != IndexState::Live || follows_copy))
    }

    /// A head without an entry may be a purged parent's, which was copied for the sake of a branch.
    async fn is_deleted_tenants(self, head: &Header) -> Result<bool, ReadError> {
        Ok(self.entry.is_none_or(|it| it.is_deleted) && !self.has_committed_here(head).await?)
    }

    async fn is_whole(self, head: &Header) -> Result<bool, IndexError> {
        match Box::pin(check_objects(self.indexes, head.number)).await {
            Err(IndexError::Corrupt(_)) => Ok(false),
            checked => checked.map(|()| true),
        }
    }
}
