//! Tells from the bucket alone which tenants there are, for a controller that cannot trust its records.

use std::collections::BTreeMap;

use tidewell_types::{Generation, Incarnation, TenantName};

use crate::index::{Decoded, encode_tombstone};
use crate::keys;
use crate::markers::Markers;
use crate::store::{Failure, Store, Tries};
use crate::stored::{Corruption, Found, IndexKey};
use crate::tombstone::newest_object;

/// Every name that has an index or an object, and whether its index is a tombstone. It reads no index.
///
/// A name whose creation is announced counts as living, so that it is looked up before it is denied.
pub async fn census(store: &Store) -> Result<Vec<(TenantName, bool)>, Failure> {
    // This comes first, since an announcement is removed once its index is there.
    let announced = store.list(None, keys::CREATIONS, Tries::Many).await;
    let announced =
        announced.inspect_err(|why| tracing::warn!(%why, "cannot list the creations"))?;
    let listed = tokio::try_join!(
        store.list(None, keys::INDEXES, Tries::Many),
        store.list_folders(keys::OBJECTS, Tries::Many),
    );
    let (indexes, folders) =
        listed.inspect_err(|why| tracing::warn!(%why, "cannot list the indexes"))?;
    let mut names = BTreeMap::from_iter(indexes.into_iter().filter_map(|object| {
        let tenant = keys::parse_index(&object.key)?;
        // A root's nonce alone is longer than the longest generation.
        let largest_tombstone = encode_tombstone(&tenant, Generation(u64::MAX)).len() as u64;
        Some((tenant, object.bytes <= largest_tombstone))
    }));
    names.extend(announced.iter().filter_map(|it| Some((keys::parse_creation(&it.key)?.0, false))));
    for tenant in folders.iter().filter_map(|folder| folder.parse().ok()) {
        // A folder may hold only stray keys.
        if !names.contains_key(&tenant)
            && newest_object(IndexKey { store, tenant: &tenant }).await.is_some()
        {
            names.insert(tenant, false);
        }
    }
    Ok(names.into_iter().collect())
}

/// What the bucket says of a name's tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    /// The tenant that has the name, unless it is free.
    pub incarnation: Option<Incarnation>,
    /// A generation that the index has reached, or 0 if the name has never been used.
    pub generation: Generation,
}

/// Reads which tenant has this name now, however long that takes.
pub async fn identify(store: &Store, tenant: &TenantName) -> Result<Identity, Corruption> {
    let found = IndexKey { store, tenant }.read().await;
    if matches!(found, Found::Missing) {
        return Ok(Identity { incarnation: None, generation: Generation(0) });
    }
    let (_, decoded) = found.required(|| keys::index(tenant))?;
    let incarnation = match &decoded {
        Decoded::Live(root) => Some(root.head.namespace.incarnation),
        Decoded::Tombstone { .. } => None,
    };
    Ok(Identity { incarnation, generation: decoded.generation() })
}

/// As [`identify`], but it goes by the name's objects if they are newer than its index. An attachment
/// writes objects only after its index, so that index is then lost or has gone back.
pub async fn identify_with_objects(
    store: &Store,
    tenant: &TenantName,
) -> Result<Identity, Corruption> {
    let newest = async { Ok(newest_object(IndexKey { store, tenant }).await) };
    let (indexed, newest) = tokio::try_join!(identify(store, tenant), newest)?;
    // The tombstone may be another tenant's than the objects. An attach will report that.
    if let (None, Some((incarnation, generation))) = (indexed.incarnation, newest)
        && let Some(floor) = Markers::list(store, tenant).await.floor_of_mixed_tenants()
        && indexed.generation < floor.generation
    {
        let generation = generation.max(indexed.generation);
        return Ok(Identity { incarnation: Some(incarnation), generation });
    }
    // Every incarnation that a tombstone has ended is below its generation.
    let least = indexed.incarnation.unwrap_or(Incarnation(indexed.generation.0));
    // An accepted rollback to an earlier tenant leaves a later one's objects, of lower generations.
    Ok(match newest.filter(|&(its, generation)| its >= least && generation > indexed.generation) {
        Some((later, generation)) => Identity { incarnation: Some(later), generation },
        None => indexed,
    })
}
