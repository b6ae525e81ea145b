//! Where things are in the bucket.

use std::sync::Arc;

use tidewell_layer::{Namespace, ObjectName};
use tidewell_types::{Floor, Generation, Incarnation, TenantName};

/// The key of the bucket's label.
pub const LABEL: &str = "cluster";
/// What the key of every index starts with.
pub const INDEXES: &str = "indexes/";
/// What the key of every layer and chunk starts with.
pub const OBJECTS: &str = "objects/";
/// What the key of every heat map starts with.
pub const HEAT: &str = "heat/";
/// What the key of every floor marker starts with.
pub const FLOORS: &str = "floors/";
/// What the key of every announcement of a creation starts with.
pub const CREATIONS: &str = "creations/";
/// What comes before the number in the key of an origin.
const ORIGIN: &str = "0-origin-";
/// What the key of every chunk ends with.
pub const CHUNK_SUFFIX: &str = ".chunk";

/// The key that a server writes to show that its endpoint leads to the cluster's store.
pub fn challenge(number: u64) -> String {
    format!("probes/challenge-{number}")
}

/// The key of a tenant's index.
pub fn index(tenant: &TenantName) -> String {
    format!("{INDEXES}{tenant}")
}

/// The tenant in the key of an index. `None` for any other key.
pub fn parse_index(key: &str) -> Option<TenantName> {
    key.strip_prefix(INDEXES)?.parse().ok()
}

/// What the keys of all objects of all incarnations of a tenant start with.
pub fn objects_of(tenant: &TenantName) -> String {
    format!("{OBJECTS}{tenant}/")
}

/// The key of a chunk of an index.
pub fn chunk(name: &ObjectName) -> String {
    format!("{name}{CHUNK_SUFFIX}")
}

/// What the keys of the heat maps of all incarnations of a tenant start with.
pub fn heat_of(tenant: &TenantName) -> String {
    format!("{HEAT}{tenant}/")
}

/// The key of a tenant's heat map.
pub fn heat(Namespace { tenant, created: incarnation }: &Namespace) -> String {
    format!("{HEAT}{tenant}/{incarnation}")
}

/// The incarnation in the key of a heat map. `None` for any other key.
pub fn parse_heat(key: &str) -> Option<Incarnation> {
    let (tenant, rest) = key.strip_prefix(HEAT)?.split_once('/')?;
    let namespace = Namespace { tenant: tenant.parse().ok()?, created: rest.parse().ok()? };
    (heat(&namespace) == key).then_some(tidewell_types::Incarnation(namespace.created.0))
}

/// What the keys of all floor markers of a name start with.
pub fn floors_of(tenant: &TenantName) -> String {
    format!("{FLOORS}{tenant}/")
}

/// The key of a floor marker.
pub fn floor(tenant: &TenantName, Floor { generation, sequence, .. }: Floor) -> String {
    format!("{FLOORS}{tenant}/{generation}-{sequence}")
}

/// The floor in the key of a marker. `None` for any other key.
pub fn parse_floor(key: &str) -> Option<Floor> {
    parse_marker(key).map(|(_, floor)| floor)
}

/// The name and the floor in the key of a marker. `None` for any other key.
pub fn parse_marker(key: &str) -> Option<(TenantName, Floor)> {
    let (tenant, rest) = key.strip_prefix(FLOORS)?.split_once('/')?;
    let (generation, sequence) = rest.split_once('-')?;
    let marked = Floor::from((generation.parse().ok()?, sequence.parse().ok()?));
    let tenant = tenant.parse().ok()?;
    (floor(&tenant, marked) == key).then_some((tenant, marked))
}

/// The key of a name's origin. It lies among the floor markers, so that their listing shows it.
pub fn origin(tenant: &TenantName, origin: u64) -> String {
    format!("{FLOORS}{tenant}/{ORIGIN}{origin}")
}

/// The number in the key of an origin. `None` for any other key.
pub fn parse_origin(key: &str) -> Option<u64> {
    key.strip_prefix(FLOORS)?.split_once('/')?.1.strip_prefix(ORIGIN)?.parse().ok()
}

/// What the keys that announce creations of a name start with.
pub fn creations_of(tenant: &TenantName) -> String {
    format!("{CREATIONS}{tenant}/")
}

/// The key that announces a creation.
pub fn creation(tenant: &TenantName, generation: Generation) -> String {
    format!("{CREATIONS}{tenant}/{generation}")
}

/// The creation that a key announces. `None` for any other key.
pub fn parse_creation(key: &str) -> Option<(TenantName, Generation)> {
    let (tenant, generation) = key.strip_prefix(CREATIONS)?.split_once('/')?;
    let (tenant, generation) = (tenant.parse().ok()?, generation.parse().ok()?);
    (creation(&tenant, generation) == key).then_some((tenant, generation))
}

/// The name in the key of a layer or a chunk. `None` for a key that Tidewell would not write.
pub fn parse_object(key: &str) -> Option<ObjectName> {
    let plain = key.strip_suffix(CHUNK_SUFFIX).unwrap_or(key);
    let (tenant, rest) = plain.strip_prefix(OBJECTS)?.split_once('/')?;
    let (incarnation, rest) = rest.split_once('/')?;
    let (generation, counter) = rest.split_once('-')?;
    let (tenant, incarnation) = (tenant.parse().ok()?, incarnation.parse().ok()?);
    let name = ObjectName {
        namespace: Arc::new(Namespace { tenant, created: incarnation }),
        generation: generation.parse().ok()?,
        counter: counter.parse().ok()?,
    };
    (name.to_string() == plain).then_some(name)
}
