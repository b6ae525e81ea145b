//! Prepares the index of a restore, by copying the layers of another index to new keys.
//!
//! No deletion that is still on its way can reach the new keys. A restore that fails or is dropped
//! leaves the old tenant as it was, and its copies are orphans for the next sweep.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures::{StreamExt, TryStreamExt};
use tidewell_layer::{Layer, ObjectName, Stratum, Tile};
use tidewell_store::{Found, Listed, ReadError, Store, Tries};
use tidewell_types::{Error, IndexState, Lsn, Malformed, TenantName};

use crate::attach::Attached;
use crate::change::{ChangeError, check_has_tenant};
use crate::commit::CommitError;
use crate::errors::{Corruption, IndexError, MISSING, Required};
use crate::index::{Header, Index, LayerMap, Rejection, RetiredFor, Source, lay_out};
use crate::keys;
use crate::layer_copy::{COPIES_IN_FLIGHT, READS_IN_FLIGHT, copy_layer, verify_layer};
use crate::stored::Indexes;

/// The number of a name's newest index whose root is neither unreadable nor marked as damaged.
/// Only a forced restore may pass over the indexes above it (rule 15). It may be a tombstone.
pub async fn find_newest_undamaged(store: &Store, tenant: &TenantName) -> Result<u64, IndexError> {
    let indexes = Indexes { store, tenant, tries: Tries::Many };
    let prefix = keys::indexes_of(tenant);
    let mut pages = pin!(store.list_pages(tenant, &prefix));
    let mut unreadable = None;
    let mut upgraded = None;
    while let Some(page) = pages.try_next().await? {
        let numbered = page.into_iter().filter_map(|it| Some((keys::parse_index(&it.key)?.1, it)));
        let read = |(number, listed): (u64, Listed)| async move {
            indexes.read_listed(number, listed.bytes).await.map(|found| (number, listed, found))
        };
        let reads = Vec::from_iter(numbered.map(read));
        let mut reads = futures::stream::iter(reads).buffered(READS_IN_FLIGHT);
        while let Some((number, listed, found)) = reads.try_next().await? {
            match found {
                Found::Whole(_, root) if root.header.state != IndexState::Damaged => {
                    return Ok(number);
                }
                // The upgrade marks an index as damaged if its root had gone back. That index is
                // then all that there is.
                Found::Whole(_, root) if root.header.is_released => {
                    upgraded = upgraded.or(Some(number))
                }
                Found::Unreadable(_, why @ Malformed::LATER_FORMAT) => {
                    return Err(Corruption { key: listed.key, why }.into());
                }
                Found::Unreadable(_, why) => unreadable = Some(Corruption { key: listed.key, why }),
                Found::Whole(..) | Found::Missing => {}
            }
        }
    }
    upgraded.ok_or_else(|| unreadable.map_or(IndexError::Missing(tenant.clone()), Into::into))
}

/// Fails unless this index describes a tenant, and the store lists every object that it names.
/// It writes nothing, so a restore that is bound to fail need not disturb the name.
pub async fn check_restorable(
    store: &Store,
    tenant: &TenantName,
    number: u64,
) -> Result<(), Error> {
    let indexes = Indexes { store, tenant, tries: Tries::Many };
    match indexes.read(number).await.map_err(Error::unavailable)? {
        Found::Missing => return Err(Error::invalid(format!("{tenant} has no index {number}"))),
        Found::Whole(_, root) => check_has_tenant(&root.header)?,
        Found::Unreadable(..) => {}
    }
    check_objects(indexes, number).await.map_err(|error| error.refusal())
}

/// Downloads every layer of `index`, and fails if a restore could not copy it.
pub async fn verify_layers(store: &Store, index: &Index) -> Result<(), Error> {
    check_has_tenant(index.header())?;
    let mut seen = HashSet::default();
    let layers = index.map().iter().flat_map(Stratum::tiles).map(|tile| &tile.layer);
    let layers = Vec::from_iter(layers.filter(|layer| seen.insert(&layer.object)).cloned());
    let verify = |layer: Arc<Layer>| async move { verify_layer(store, &layer).await };
    let all =
        futures::stream::iter(layers).map(Ok).try_for_each_concurrent(COPIES_IN_FLIGHT, verify);
    all.await.map_err(|error| error.refusal())
}

/// It keeps only hashes of the keys, since no memory has been reserved for this index.
pub(crate) async fn check_objects(indexes: Indexes<'_>, number: u64) -> Result<(), IndexError> {
    let Indexes { store, tenant, .. } = indexes;
    let hash = |key: &str| xxhash_rust::xxh3::xxh3_64(key.as_bytes());
    let mut names = BTreeSet::from([tenant.clone()]);
    let (_, root) = indexes.read(number).await?.required(|| keys::index(tenant, number))?;
    if root.header.source.is_some() {
        let note_lender = |layer: &Layer| _ = names.insert(layer.object.namespace.tenant.clone());
        indexes.visit_layers(root, note_lender).await?;
    }
    let mut listed = HashSet::default();
    for prefix in Vec::from_iter(names.iter().flat_map(keys::layer_prefixes_of)) {
        let mut pages = pin!(store.list_pages(tenant, &prefix));
        while let Some(page) = pages.try_next().await? {
            listed.extend(page.iter().map(|object| hash(&object.key)));
        }
    }
    let mut missing = None;
    let note = |key: String| {
        if !listed.contains(&hash(&key)) {
            missing = Some(Corruption { key, why: MISSING });
        }
    };
    indexes.visit_stored_keys(number, note).await?;
    missing.map_or(Ok(()), |missing| Err(missing.into()))
}

impl Attached {
    /// The header of the index that restores `source`.
    pub(crate) fn restored(
        &self,
        source: &Header,
        grace: Option<Duration>,
        named_until_unix_ms: Option<u64>,
    ) -> Result<Header, Error> {
        let mut next = self.changed(IndexState::Live, source);
        if let Some(until) = named_until_unix_ms.filter(|_| self.header().would_import(source)) {
            next.succession = next.succession.importing(source.succession, until, self.now_ms());
        }
        self.retire_in(&mut next, RetiredFor::Restore, grace)?;
        if self.header().state != IndexState::Live {
            next.namespace = self.new_namespace();
            next.usage = Default::default();
        }
        next.marks = vec![self.fresh_mark(source.durable().lsn)];
        next.source = self.parent_after_restore(source);
        next.restored_from = Some(source.as_restore_source());
        Ok(next)
    }

    /// A live branch stays a branch of its parent, although it borrows nothing any more. It has no WAL in
    /// common with that parent if `restored` was not branched from it.
    fn parent_after_restore(&self, restored: &Header) -> Option<Source> {
        let own =
            self.header().source.clone().filter(|_| self.header().state == IndexState::Live)?;
        let is_same_branch = restored.succession.id == self.header().succession.id;
        let same =
            restored.source.clone().filter(|it| is_same_branch && it.namespace == own.namespace);
        same.or(Some(Source { branch_point: Lsn(0), history_from: Lsn(0), ..own }))
    }

    /// Copies the layers of `source` into the namespace of `header`, and writes the chunks that name them.
    pub(crate) async fn copy_layers(
        &self,
        from: &Store,
        source: &Index,
        header: &Header,
        names_used: &mut u64,
    ) -> Result<LayerMap, ChangeError> {
        let mut next_name = || ObjectName {
            namespace: header.namespace.clone(),
            generation: header.generation,
            counter: std::mem::replace(names_used, *names_used + 1),
        };
        let mut seen = HashSet::default();
        let mut jobs = Vec::new();
        for Tile { layer, .. } in source.map().iter().flat_map(Stratum::tiles) {
            if seen.insert(&layer.object) {
                jobs.push((layer.clone(), next_name()));
            }
        }
        let copy = |(layer, name): (Arc<Layer>, ObjectName)| async move {
            let copy = copy_layer(from, &self.store, &layer, name).await.map_err(failed_copy)?;
            Ok::<_, ChangeError>((layer.object.clone(), copy))
        };
        let copies = futures::stream::iter(jobs).map(copy).buffer_unordered(COPIES_IN_FLIGHT);
        let copies: HashMap<_, _> = copies.try_collect().await?;
        let laid_out = with_copies(source, &copies).and_then(|strata| lay_out(strata, next_name));
        let (map, chunks) = laid_out.map_err(CommitError::Rejected)?;
        self.indexes().write_chunks(chunks).await;
        Ok(map)
    }
}

/// A denial is final, since each repeat of the restore would stop the tenant again.
fn failed_copy(error: IndexError) -> ChangeError {
    match error {
        IndexError::Unavailable(ReadError::Unavailable { key, why, is_denied: true }) => {
            Error::invalid(format!("{key} of the restore's source cannot be read: {why}")).into()
        }
        other => other.into(),
    }
}

fn with_copies(
    source: &Index,
    copies: &HashMap<ObjectName, Arc<Layer>>,
) -> Result<Vec<Stratum>, Rejection> {
    let copy = |tile: &Tile| Tile {
        first_page: tile.first_page,
        layer: copies[&tile.layer.object].clone(),
    };
    let strata = source.map().iter().map(|it| it.with_tiles(it.tiles().iter().map(copy).collect()));
    Ok(strata.collect::<Result<_, _>>()?)
}
