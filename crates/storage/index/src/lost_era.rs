//! Notices that a bucket has lost the label and the record of its last era (rule 17).
//!
//! The bucket would otherwise pass for the cluster before, whose heads are still in it. Keys that end in
//! an unknown id prove nothing by themselves, since another cluster's backup may have brought them. But
//! a cluster never deletes a name's first index of an era (rule 7), and a backup seldom copies that one.
//! If a backup could have, something else must tie the era to this bucket.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_store::{Era, Eras, Found, ReadError, Store, Tries};
use tidewell_types::{ClusterId, Generation, IndexState, TenantName};

use crate::backup::{is_by_adoption, read_manifest};
use crate::index::{Header, Root};
use crate::keys;
use crate::label::{LabelError, find_label, has_keys};
use crate::recorded::Recorded;
use crate::stored::Indexes;

const NAMES_IN_FLIGHT: usize = 128;

/// Fails if a cluster has committed in this bucket in an era that `store` does not know. It looks at
/// the name `only`, or else at all.
pub async fn check_eras(
    store: &Store,
    url: &str,
    recorded: &Recorded,
    only: Option<&TenantName>,
) -> Result<(), LabelError> {
    let names = match only {
        Some(tenant) => vec![tenant.clone()],
        None => {
            let folders = store.list_folders(keys::INDEXES, Tries::Many).await;
            let folders = folders.map_err(|why| ReadError::unavailable(keys::INDEXES, why))?;
            Vec::from_iter(folders.iter().filter_map(|folder| folder.parse().ok()))
        }
    };
    let copied = &ids_of(&read_manifest(store, url).await?.eras);
    let is_only_a_backup = !has_keys(store, keys::NAMES).await?;
    let mut excused = ids_of(&store.eras());
    excused.extend(copied.iter().filter(|_| is_only_a_backup));
    let excused = &excused;
    let is_labelled = match find_label(store, url).await {
        Err(error @ LabelError::Unavailable(_)) => return Err(error),
        label => label.is_ok_and(|label| !label.is_backup),
    };
    // Nothing says whose such a bucket is, so only a manifest can explain an era in it.
    let is_ownerless = !is_labelled && store.eras().last_cluster().is_none();

    let check = |tenant: TenantName| async move {
        for (cluster, numbers) in list_by_era(store, &tenant).await? {
            // An adoption that was interrupted before it had recorded its era leaves one index.
            let (&[_, .., first], false) = (&numbers[..], excused.contains(&cluster)) else {
                continue;
            };
            let era = Era { first: Generation(0), cluster: Some(cluster), restored_unix_ms: 0 };
            let own = Indexes { store, tenant: &tenant, tries: Tries::Many };
            let unknown = Indexes { store: &store.with_eras(Eras(vec![era])), ..own };
            if let Found::Whole(_, Root { header, .. }) = unknown.read(first).await?
                && (header.state != IndexState::Live
                    || is_by_adoption(&header)
                        && (recorded.receipts.contains_key(&cluster)
                            || is_ownerless && !copied.contains(&cluster)
                            || continues_head(own, &header).await?))
            {
                return Err(LabelError::LostEra { url: url.to_owned(), cluster });
            }
        }
        Ok(())
    };
    stream::iter(names).map(Ok).try_for_each_concurrent(NAMES_IN_FLIGHT, check).await
}

/// Whether `first` follows the name's head, with which its adoption has then fenced this very bucket.
async fn continues_head(indexes: Indexes<'_>, first: &Header) -> Result<bool, ReadError> {
    let head = indexes.read_head(None).await?.and_then(|head| head.root.ok());
    let fence = first.ancestry.iter().nth_back(1);
    Ok(head.is_some_and(|head| Some(&head.header.attachment()) == fence))
}

fn ids_of(eras: &Eras) -> BTreeSet<ClusterId> {
    eras.0.iter().filter_map(|era| era.cluster).collect()
}

/// The numbers of a name's indexes, highest first, by the id that ends their keys.
async fn list_by_era(
    store: &Store,
    tenant: &TenantName,
) -> Result<BTreeMap<ClusterId, Vec<u64>>, ReadError> {
    let prefix = keys::indexes_of(tenant);
    let listed = store.with_stored_keys().list(Some(tenant), &prefix, Tries::Many).await;
    let mut numbers = BTreeMap::<_, Vec<_>>::new();
    for object in listed.map_err(|why| ReadError::unavailable(&prefix, why))? {
        if let Some((plain, ending)) = object.key.rsplit_once('.')
            && let (Some((_, number)), Ok(cluster)) = (keys::parse_index(plain), ending.parse())
        {
            numbers.entry(cluster).or_default().push(number);
        }
    }
    Ok(numbers)
}
