//! Tells from the bucket alone which tenants there are, for a controller that cannot trust its records.

use tidewell_types::{Generation, Incarnation, TenantName};

use crate::index::{Decoded, encode_tombstone};
use crate::keys;
use crate::store::{Failure, Store, Tries};
use crate::stored::{Corruption, Found, IndexKey};

/// Every name that has an index, and whether that is a tombstone. It reads no index.
pub async fn census(store: &Store) -> Result<Vec<(TenantName, bool)>, Failure> {
    let listed = store.list(None, keys::INDEXES, Tries::Many).await?;
    let names = listed.into_iter().filter_map(|object| {
        let tenant: TenantName = object.key.strip_prefix(keys::INDEXES)?.parse().ok()?;
        // A root's nonce alone is longer than the longest generation.
        let largest_tombstone = encode_tombstone(&tenant, Generation(u64::MAX)).len() as u64;
        Some((tenant, object.bytes <= largest_tombstone))
    });
    Ok(names.collect())
}

/// The incarnation and generation of the tenant that has this name now, however long that takes.
pub async fn identify(
    store: &Store,
    tenant: &TenantName,
) -> Result<Option<(Incarnation, Generation)>, Corruption> {
    let found = IndexKey { store, tenant }.read().await;
    if matches!(found, Found::Missing) {
        return Ok(None);
    }
    Ok(match found.required(|| keys::index(tenant))?.1 {
        Decoded::Live(root) => Some((root.head.namespace.incarnation, root.head.generation)),
        Decoded::Tombstone { .. } => None,
    })
}
