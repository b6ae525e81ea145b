//! Makes a backup, or any other copy of a bucket, the bucket of a new cluster.
//!
//! Each name of a backup gets a released attach index above every number that the backup can hold.
//! The label is written last, so no server starts early, and an interrupted run can be repeated.

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_store::{Store, Tries};
use tidewell_types::{Generation, Incarnation, IndexState, Nonce};

use super::BackupError;
use super::manifest::{Entry, Manifest};
use crate::errors::IndexError;
use crate::index::{Header, Root, first_number_after_loss};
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
        let adopt_one =
            |tenant| adopt_name(Indexes { store, tenant, tries: Tries::Many }, entries.get(tenant));
        stream::iter(&names).map(Ok).try_for_each_concurrent(NAMES_IN_FLIGHT, adopt_one).await?;
    }
    Ok(adopt_label(store, url, name).await?)
}

async fn adopt_name(indexes: Indexes<'_>, entry: Option<&Entry>) -> Result<(), BackupError> {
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
    let header = Header {
        namespace: copied.namespace.clone(),
        incarnation: Incarnation(generation.0),
        state: copied.state,
        is_released: true,
        version: generation.0,
        ..base.attached(generation, Nonce(store.nonce())).with_tenant_of(&copied)
    };
    indexes.create_name_key().await;
    // If the key is taken, an earlier attempt of this request has created the index.
    label::create(store, &header.key(), Root { header, chunks, top }.encode().into()).await?;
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
