//! Where things are in the bucket.

use std::sync::Arc;

use tidewell_layer::{Namespace, ObjectName};
use tidewell_types::{Generation, RevocationId, TenantName};

pub use tidewell_layer::index_key as index;
pub use tidewell_store::without_era;

use crate::index::Borrower;

/// What the key of every index starts with.
pub const INDEXES: &str = "index/";
/// What every name key starts with. Before indexes had numbers, these keys held the roots.
pub const NAMES: &str = "indexes/";
/// What the key of every chunk, and of every layer that is not inline, starts with.
pub const OBJECTS: &str = "objects/";
/// What the key of every heat map starts with.
pub const HEAT: &str = "heat/";
/// What the key of every revocation starts with.
pub const REVOKED: &str = "revoked/";
/// What the key of every manifest of a backup starts with.
pub const MANIFESTS: &str = "manifests/";
/// What the key of every announcement in a backup starts with.
pub const ANNOUNCED: &str = "announced/";
/// The prefixes under which a server writes and deletes. Under [`NAMES`] it only writes.
pub const WRITTEN_AND_DELETED: [&str; 4] = [INDEXES, OBJECTS, HEAT, REVOKED];
/// What the key of every chunk ends with.
pub const CHUNK_SUFFIX: &str = ".chunk";

/// The key of a label, a manifest or a record of eras. The newest sorts first.
pub(crate) fn numbered(prefix: &str, number: u64) -> String {
    format!("{prefix}{:016x}", u64::MAX - number)
}

/// The number in such a key. `None` for any other key.
pub(crate) fn number_in(prefix: &str, key: &str) -> Option<u64> {
    let number = u64::MAX - u64::from_str_radix(key.strip_prefix(prefix)?, 16).ok()?;
    (numbered(prefix, number) == key && number < u64::MAX).then_some(number)
}

/// What the keys of all indexes of a name start with.
pub fn indexes_of(tenant: &TenantName) -> String {
    format!("{INDEXES}{tenant}/")
}

/// The name and the number in the key of an index. `None` for any other key.
pub fn parse_index(key: &str) -> Option<(TenantName, u64)> {
    let (tenant, digits) = key.strip_prefix(INDEXES)?.split_once('/')?;
    let tenant = tenant.parse().ok()?;
    let number = u64::MAX - u64::from_str_radix(digits, 16).ok()?;
    (number != 0 && index(&tenant, number) == key).then_some((tenant, number))
}

/// The key that shows that a name has been used.
pub fn name(tenant: &TenantName) -> String {
    format!("{NAMES}{tenant}")
}

/// The name in a name key. `None` for any other key.
pub fn parse_name(key: &str) -> Option<TenantName> {
    key.strip_prefix(NAMES)?.parse().ok()
}

/// What the keys of the objects in all namespaces of a name start with.
pub fn objects_of(tenant: &TenantName) -> String {
    format!("{OBJECTS}{tenant}/")
}

/// What the keys of all layers that a name has written start with. Inline layers lie in its indexes.
pub fn layer_prefixes_of(tenant: &TenantName) -> [String; 2] {
    [objects_of(tenant), indexes_of(tenant)]
}

/// The key of a chunk of an index.
pub fn chunk(name: &ObjectName) -> String {
    format!("{name}{CHUNK_SUFFIX}")
}

/// The name in the key of a layer or a chunk. `None` for a key that Tidewell would not write.
pub fn parse_object(key: &str) -> Option<ObjectName> {
    let plain = key.strip_suffix(CHUNK_SUFFIX).unwrap_or(key);
    let (tenant, rest) = plain.strip_prefix(OBJECTS)?.split_once('/')?;
    let (created, rest) = rest.split_once('/')?;
    let (generation, counter) = rest.split_once('-')?;
    let namespace = Namespace { tenant: tenant.parse().ok()?, created: created.parse().ok()? };
    let name = ObjectName {
        namespace: Arc::new(namespace),
        generation: generation.parse().ok()?,
        counter: counter.parse().ok()?,
    };
    // Earlier upgrades left a byte under the highest generation, which is no layer.
    (name.to_string() == plain && name.generation.0 < u64::MAX).then_some(name)
}

/// What the keys of the borrowers of all namespaces of a name start with.
pub fn borrowers_of(tenant: &TenantName) -> String {
    format!("{OBJECTS}{tenant}/borrowers/")
}

/// The key of the empty object that records a borrower.
pub fn borrower(Borrower { lender, child }: &Borrower) -> String {
    format!("{}{}/{}/{}", borrowers_of(&lender.tenant), lender.created, child.tenant, child.created)
}

/// The borrower that a key records. `None` for any other key.
pub fn parse_borrower(key: &str) -> Option<Borrower> {
    let (lender, rest) = key.strip_prefix(OBJECTS)?.split_once("/borrowers/")?;
    let (lender_created, child) = rest.split_once('/')?;
    let (child, child_created) = child.split_once('/')?;
    let namespace = |tenant: &str, created: &str| {
        Some(Arc::new(Namespace { tenant: tenant.parse().ok()?, created: created.parse().ok()? }))
    };
    let parsed = Borrower {
        lender: namespace(lender, lender_created)?,
        child: namespace(child, child_created)?,
    };
    (borrower(&parsed) == key).then_some(parsed)
}

/// What the keys of the heat maps of all namespaces of a name start with.
pub fn heat_of(tenant: &TenantName) -> String {
    format!("{HEAT}{tenant}/")
}

/// The key of a tenant's heat map.
pub fn heat(Namespace { tenant, created }: &Namespace) -> String {
    format!("{HEAT}{tenant}/{created}")
}

/// The [`Namespace::created`] in the key of a heat map. `None` for any other key.
pub fn parse_heat(key: &str) -> Option<Generation> {
    let (tenant, created) = key.strip_prefix(HEAT)?.split_once('/')?;
    let namespace = Namespace { tenant: tenant.parse().ok()?, created: created.parse().ok()? };
    (heat(&namespace) == key).then_some(namespace.created)
}

/// The key of a revocation.
pub fn revocation(id: RevocationId) -> String {
    format!("{REVOKED}{id}")
}

/// The id in the key of a revocation. `None` for any other key.
pub fn parse_revocation(key: &str) -> Option<RevocationId> {
    key.strip_prefix(REVOKED)?.parse().ok().filter(|&id| revocation(id) == key)
}
