//! Changes the endpoints that a label permits.
//!
//! Fencing rests on conditional writes, and those bind only within one store. A replica has the same
//! name, objects and label, so nothing that is merely read can tell it from the original. A race can:
//! of two conditional writes to one key, one store lets exactly one win, and two stores let both.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tidewell_store::{Failure, Operation, ReadError, Store};

use super::{Label, LabelError, Membership, create, read_label, request, revise};

const RACES: usize = 100;
/// With few in flight, the two writes of a race leave at nearly the same moment.
const RACES_IN_FLIGHT: usize = 4;

/// Permits the endpoint of `new`, once it has proved to lead to the same store as `permitted`.
pub async fn add_endpoint(
    permitted: &Store,
    new: &Store,
    membership: &Membership<'_>,
) -> Result<Label, LabelError> {
    let label = read_label(permitted, membership.url).await?;
    label.check_membership(membership)?;
    label.check_endpoint(permitted)?;
    prove_same_store(permitted, new).await?;
    let endpoint = name_of(new);
    change_endpoints(permitted, membership, |label| {
        if !label.endpoints.contains(&endpoint) {
            label.endpoints.push(endpoint.clone());
        }
    })
    .await
}

/// Withdraws the endpoint of `former`, to which nothing is sent. Servers check the label only as they
/// start, so those that are running are not affected.
pub async fn remove_endpoint(
    permitted: &Store,
    former: &Store,
    membership: &Membership<'_>,
) -> Result<Label, LabelError> {
    let endpoint = name_of(former);
    let label = read_label(permitted, membership.url).await?;
    label.check_endpoint(permitted)?;
    if endpoint == name_of(permitted) {
        return Err(LabelError::EndpointInUse { endpoint });
    }
    if !label.endpoints.contains(&endpoint) {
        return Err(LabelError::NoSuchEndpoint { endpoint });
    }
    change_endpoints(permitted, membership, |label| label.endpoints.retain(|it| *it != endpoint))
        .await
}

/// Makes the endpoint of `store` the only one. This is for a store whose address has changed, so
/// that no race is possible. The caller vouches that it is the same store.
pub async fn reset_endpoints(
    store: &Store,
    membership: &Membership<'_>,
) -> Result<Label, LabelError> {
    // If there is no label, this tells why.
    read_label(store, membership.url).await?;
    change_endpoints(store, membership, |label| label.endpoints = vec![name_of(store)]).await
}

async fn change_endpoints(
    store: &Store,
    membership: &Membership<'_>,
    change: impl Fn(&mut Label),
) -> Result<Label, LabelError> {
    let url = membership.url;
    revise(store, |newest| {
        let newest = newest.ok_or_else(|| LabelError::Unlabelled { url: url.to_owned() })?;
        let mut label = newest.into_label(url)?;
        label.check_membership(membership)?;
        change(&mut label);
        Ok(label)
    })
    .await
}

async fn prove_same_store(permitted: &Store, new: &Store) -> Result<(), LabelError> {
    let nonce = permitted.nonce();
    let keys: Vec<_> = (0..RACES).map(|race| format!("probes/race-{nonce:032x}-{race}")).collect();
    let race = async |key: String| {
        let (first, second) =
            tokio::try_join!(wins(permitted, &key, b"permitted\n"), wins(new, &key, b"new\n"))?;
        if first == second {
            let permitted = name_of(permitted);
            return Err(LabelError::Replica { endpoint: name_of(new), permitted });
        }
        Ok(())
    };
    let races = stream::iter(keys.clone()).map(race).buffer_unordered(RACES_IN_FLIGHT);
    let verdict: Result<(), LabelError> = races.try_collect().await;

    // Keys that are left behind do no harm.
    let tidy = async |store: &Store| {
        _ = store.send(request(Operation::Delete, &keys[0]), || store.bucket().delete(&keys)).await;
    };
    tidy(permitted).await;
    if matches!(verdict, Err(LabelError::Replica { .. })) {
        tidy(new).await;
    }
    verdict
}

/// Whether a write through `store` counts as committed, by the same test as an index does.
async fn wins(store: &Store, key: &str, body: &'static [u8]) -> Result<bool, LabelError> {
    if create(store, key, Bytes::from_static(body).into()).await? {
        return Ok(true);
    }
    match store.get(request(Operation::Get, key), 64).await {
        Ok((_, stored, _)) => Ok(stored == body),
        // An endpoint that forwards writes, and serves reads from a replica, does this.
        Err(Failure::Missing) => Ok(true),
        Err(why) => Err(ReadError::unavailable(key, why).into()),
    }
}

fn name_of(store: &Store) -> String {
    store.endpoint().unwrap_or("memory").to_owned()
}
