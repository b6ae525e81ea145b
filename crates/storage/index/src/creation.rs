//! Announces each creation in the bucket before it is sent, so that a leader whose records lack it can
//! still keep it out (rule D8).

use bytes::Bytes;
use tidewell_types::{FloorSet, Generation, TenantName};

use crate::census::identify;
use crate::keys;
use crate::store::{Lane, Store, Tries};
use crate::tombstone::{fence_creations, insist};

/// Announces the creation in `generation`, however long that takes. False if there is no need, because
/// the name has a tenant: the order can then only adopt that, and rule D6 keeps it from a later tombstone.
pub async fn announce_creation(store: &Store, tenant: &TenantName, generation: Generation) -> bool {
    if identify(store, tenant).await.is_ok_and(|found| found.incarnation.is_some()) {
        return false;
    }
    let key = keys::creation(tenant, generation);
    store.put(Lane::Index, tenant, &key, Bytes::from_static(b"\n").into()).await;
    true
}

/// Removes the announcement of a creation that has landed or never can.
pub async fn forget_creation(store: &Store, tenant: &TenantName, generation: Generation) {
    store.delete(Some(tenant), &[keys::creation(tenant, generation)]).await;
}

/// Keeps out every creation of the name that has been announced, and every one up to `ordered`, unless
/// one has landed. It returns the generations to [forget](forget_creation), and repeating it is harmless.
pub async fn fence_announced_creations(
    store: &Store,
    tenant: &TenantName,
    ordered: Option<Generation>,
    floors: &FloorSet,
) -> Vec<Generation> {
    let prefix = keys::creations_of(tenant);
    let listed = insist(store, || store.list(Some(tenant), &prefix, Tries::ForEver)).await;
    let announced = listed.iter().filter_map(|object| Some(keys::parse_creation(&object.key)?.1));
    let announced: Vec<_> = announced.collect();
    if let Some(&last) = announced.iter().chain(&ordered).max() {
        fence_creations(store, tenant, last, floors).await;
    }
    announced
}
