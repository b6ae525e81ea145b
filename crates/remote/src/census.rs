//! Tells from the bucket alone which tenants there are, for a controller that cannot trust its records.

use tidewell_types::{Generation, Incarnation, TenantName};

use crate::index::{Decoded, encode_tombstone};
use crate::keys;
use crate::store::{Failure, Store, Tries};
use crate::stored::{Corruption, Found, IndexKey};

/// Every name that has an index, and whether that is a tombstone. It reads no index.
pub async fn census(store: &Store) -> Result<Vec<(TenantName, bool)>, Failure> {
    let listed = store.list(None, keys::INDEXES, Tries::Many).await;
    let listed = listed.inspect_err(|why| tracing::warn!(%why, "cannot list the indexes"))?;
    let names = listed.into_iter().filter_map(|object| {
        let tenant = keys::parse_index(&object.key)?;
        // A root's nonce alone is longer than the longest generation.
        let largest_tombstone = encode_tombstone(&tenant, Generation(u64::MAX)).len() as u64;
        Some((tenant, object.bytes <= largest_tombstone))
    });
    Ok(names.collect())
}

/// What a name's index says of its tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    /// The tenant that has the name, unless the index is a tombstone or missing.
    pub incarnation: Option<Incarnation>,
    /// The generation in the index, or 0 if the index is missing.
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
