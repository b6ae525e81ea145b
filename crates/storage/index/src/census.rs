//! Tells from the bucket alone which tenants there are, for a controller that cannot trust its records.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use tidewell_types::{FloorSet, Generation, Incarnation, TenantName};

use crate::index::{Decoded, encode_tombstone};
use crate::keys;
use crate::store::{Failure, Store, Tries};
use crate::stored::{Corruption, Found, IndexKey};
use crate::tombstone::newest_object;
use crate::traces::Traces;

const NAMES_IN_FLIGHT: usize = 32;
/// How long a census spends on all tombstones together. Every creation waits for the census, whereas a
/// name that it leaves unjudged costs only one lookup, for which no other name waits.
const TOMBSTONES_LIMIT: Duration = Duration::from_secs(2);

/// What a census makes of a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NameState {
    /// It has a tenant, or may have one.
    Living,
    /// Its index is a tombstone, and it has no objects.
    Purged,
    /// Its index is a tombstone of this generation, and it still has objects.
    Unpurged(Generation),
}

/// Every name that has an index or an object. It reads only the tombstones of names that have objects.
///
/// A name whose creation is announced counts as living, so that it is looked up before it is denied.
/// So does one whose tombstone is found to have gone back, or could not be judged in time.
pub async fn census(store: &Store) -> Result<Vec<(TenantName, NameState)>, Failure> {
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
        let is_tombstone = object.bytes <= largest_tombstone;
        Some((tenant, if is_tombstone { NameState::Purged } else { NameState::Living }))
    }));
    let announced = announced.iter().filter_map(|it| keys::parse_creation(&it.key));
    names.extend(announced.map(|(tenant, _)| (tenant, NameState::Living)));
    let mut unpurged = Vec::new();
    for tenant in folders.iter().filter_map(|folder| folder.parse::<TenantName>().ok()) {
        if names.get(&tenant) == Some(&NameState::Purged) {
            names.insert(tenant.clone(), NameState::Living);
            unpurged.push(tenant);
            continue;
        }
        // A folder may hold only stray keys.
        if !names.contains_key(&tenant)
            && newest_object(IndexKey { store, tenant: &tenant }).await.is_some()
        {
            names.insert(tenant, NameState::Living);
        }
    }
    let checks = futures::stream::iter(unpurged).map(|tenant| async move {
        let state = match identify_with_objects(store, &tenant, &FloorSet::default()).await {
            Ok(Identity { incarnation: None, generation }) => NameState::Unpurged(generation),
            _ => NameState::Living,
        };
        (tenant, state)
    });
    let limit = tokio::time::sleep(TOMBSTONES_LIMIT);
    names.extend(
        checks.buffer_unordered(NAMES_IN_FLIGHT).take_until(limit).collect::<Vec<_>>().await,
    );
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
    identity_in(IndexKey { store, tenant }.read().await, tenant)
}

fn identity_in(found: Found<Decoded>, tenant: &TenantName) -> Result<Identity, Corruption> {
    if matches!(found, Found::Missing) {
        return Ok(Identity { incarnation: None, generation: Generation(0) });
    }
    let (_, decoded) = found.required(|| keys::index(tenant))?;
    let incarnation = match &decoded {
        Decoded::Live(root) => Some(tidewell_types::Incarnation(root.head.namespace.created.0)),
        Decoded::Tombstone { .. } => None,
    };
    Ok(Identity { incarnation, generation: decoded.generation() })
}

/// As [`identify`], but it goes by the name's objects if they are newer than its index, and takes no
/// tombstone that has gone back for a free name.
///
/// The incarnation is then a guess. The attach that follows reports the damage, or else finds that the
/// index is another tenant's by now, and the name is looked up again.
pub async fn identify_with_objects(
    store: &Store,
    tenant: &TenantName,
    floors: &FloorSet,
) -> Result<Identity, Corruption> {
    let (traces, found) = Traces::read(IndexKey { store, tenant }, floors).await;
    let has_gone_back = matches!(&found, Found::Whole(_, index) if traces.refute(index));
    let indexed = identity_in(found, tenant)?;
    // An accepted rollback to an earlier tenant leaves a later one's objects, of lower generations.
    Ok(match traces.newest_object.filter(|&(_, generation)| generation > indexed.generation) {
        Some((later, generation)) => Identity { incarnation: Some(later), generation },
        None if has_gone_back && indexed.incarnation.is_none() => {
            let next = Incarnation(indexed.generation.0.saturating_add(1));
            let guess = traces.newest_object.map_or(next, |(incarnation, _)| incarnation);
            Identity { incarnation: Some(guess), ..indexed }
        }
        None => indexed,
    })
}
