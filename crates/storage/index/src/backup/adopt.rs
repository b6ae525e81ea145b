//! Makes a backup, or any other copy of a bucket, the bucket of a new cluster.
//!
//! Each name of a backup gets a released attach index above every number that the backup can hold.
//! The label is written last, so no server starts early, and an interrupted run can be repeated.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_layer::Layer;
use tidewell_store::{Store, Tries};
use tidewell_types::{Generation, Incarnation, IndexState, Nonce, TenantName};

use super::BackupError;
use super::manifest::{Entry, Manifest};
use crate::borrowers::write_borrower_key;
use crate::errors::IndexError;
use crate::index::{Borrower, Header, Root, first_number_after_loss};
use crate::label::{self, Label, LabelError, adopt_label, read_label};
use crate::name_key::list_names_by_any_key;
use crate::stored::Indexes;

const NAMES_IN_FLIGHT: usize = 128;

/// Gives the bucket at `url` to a new cluster. If the bucket is a backup, that cluster has the
/// tenants of its newest manifest. Nothing else may be using the bucket.
pub async fn adopt(store: &Store, url: &str, name: Option<&str>) -> Result<Label, BackupError> {
    let manifest = match read_label(store, url).await {
        Ok(label) if label.is_backup => Some(Manifest::read_required(store, url).await?),
        // A backup has only one label, and its adoption writes the second.
        Err(LabelError::Damaged { key, .. }) if key == label::key_of(1) => {
            Manifest::read(store, url).await?
        }
        Ok(_) | Err(LabelError::Damaged { .. }) => None,
        Err(error) => return Err(error.into()),
    };
    if let Some(Manifest { entries, .. }) = manifest {
        let mut names = list_names_by_any_key(store).await?;
        names.extend(entries.keys().cloned());
        let borrowers = find_borrowers(store, &entries).await?;
        names.extend(borrowers.keys().cloned());
        let adopt_one = |tenant| {
            let borrowers = borrowers.get(tenant).cloned().unwrap_or_default();
            adopt_name(
                Indexes { store, tenant, tries: Tries::Many },
                entries.get(tenant),
                borrowers,
            )
        };
        stream::iter(&names).map(Ok).try_for_each_concurrent(NAMES_IN_FLIGHT, adopt_one).await?;
    }
    Ok(adopt_label(store, url, name).await?)
}

/// The borrowers of each name. The heads were copied at different times, and a deleted parent's was
/// not copied at all, so their own lists prove nothing. Each branch is listed by every ancestor whose
/// layers it names.
async fn find_borrowers(
    store: &Store,
    entries: &BTreeMap<TenantName, Entry>,
) -> Result<BTreeMap<TenantName, Vec<Borrower>>, IndexError> {
    let find = |(tenant, entry)| find_lenders(Indexes { store, tenant, tries: Tries::Many }, entry);
    let finds = Vec::from_iter(entries.iter().map(find));
    let found: Vec<_> = stream::iter(finds).buffered(NAMES_IN_FLIGHT).try_collect().await?;
    let mut borrowers = BTreeMap::<_, Vec<_>>::new();
    for borrower in found.into_iter().flatten() {
        borrowers.entry(borrower.lender.tenant.clone()).or_default().push(borrower);
    }
    Ok(borrowers)
}

async fn find_lenders(indexes: Indexes<'_>, entry: &Entry) -> Result<Vec<Borrower>, IndexError> {
    let root = read_copy(indexes, Some(entry)).await?;
    if root.header.source.is_none() {
        return Ok(Vec::new());
    }
    let child = root.header.namespace.clone();
    let mut lenders = vec![child.clone()];
    // The parent always lists it, so that a damaged chunk stops that parent's sweeps.
    lenders.extend(root.header.source.iter().map(|source| source.namespace.clone()));
    let note = |layer: &Layer| {
        if !lenders.contains(&layer.object.namespace) {
            lenders.push(layer.object.namespace.clone());
        }
    };
    match indexes.visit_layers(root, note).await {
        Ok(()) | Err(IndexError::Corrupt(_)) => {}
        Err(error) => return Err(error),
    }
    Ok(lenders.drain(1..).map(|lender| Borrower { lender, child: child.clone() }).collect())
}

async fn adopt_name(
    indexes: Indexes<'_>,
    entry: Option<&Entry>,
    borrowers: Vec<Borrower>,
) -> Result<(), BackupError> {
    let Indexes { store, tenant, .. } = indexes;
    let (Root { header: copied, chunks, top }, highest, newest_object) = tokio::try_join!(
        biased;
        read_copy(indexes, entry),
        async { Ok(indexes.read_head(None).await?) },
        async { Ok(indexes.newest_object().await?) },
    )?;
    let highest_number = highest.as_ref().map_or(0, |head| head.number);
    let stored = highest.and_then(|head| Some(head.root.ok()?.header.generation));
    let stored = stored.max(newest_object).unwrap_or_default().max(copied.generation);
    // The time is above whatever the former cluster has used since the backup (rule 15). So that
    // cluster's clients and delayed requests name another incarnation or version.
    let generation = Generation(store.unix_ms().max(stored.0.saturating_add(1)));
    let below = highest_number.max(first_number_after_loss(generation) - 1);
    let base = Header { number: below, ..Header::unused(tenant.clone()) };
    let mut header = Header {
        namespace: copied.namespace.clone(),
        incarnation: Incarnation(generation.0),
        state: copied.state,
        is_released: true,
        version: generation.0,
        usage: copied.usage,
        ..base.attached(generation, Nonce(store.nonce())).with_tenant_of(&copied)
    };
    let write_key = |borrower| write_borrower_key(store, borrower);
    stream::iter(&borrowers).for_each_concurrent(NAMES_IN_FLIGHT, write_key).await;
    header.add_borrowers(borrowers);
    indexes.create_name_key().await;
    // If the key is taken, an earlier attempt of this request has created the index.
    label::create(store, &header.key(), Root { header, chunks, top }.encode().into()).await?;
    indexes.mark_name_as_indexed().await;
    Ok(())
}

/// The root that a name is to continue from. One damaged root must not keep the other tenants out.
async fn read_copy(indexes: Indexes<'_>, entry: Option<&Entry>) -> Result<Root, IndexError> {
    let tombstone = Header::unused(indexes.tenant.clone());
    let Some(entry) = entry.filter(|entry| !entry.is_deleted) else {
        return Ok(Root::empty(tombstone));
    };
    match entry.read_root(indexes).await {
        Err(IndexError::Corrupt(error)) if error.is_damage() => {
            tracing::error!(tenant = %indexes.tenant, %error, "this tenant will not be served");
            Ok(Root::empty(Header { state: IndexState::Damaged, ..tombstone }))
        }
        root => root,
    }
}
