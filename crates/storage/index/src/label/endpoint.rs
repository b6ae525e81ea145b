//! Changes the endpoints that a label permits.
//!
//! Fencing rests on conditional writes, and those bind only within one store. A replica has the same
//! name, objects and label, so nothing that is merely read can tell it from the original. A race can:
//! of two conditional writes to one key, one store lets exactly one win, and two stores let both.
//!
//! That holds only if the writes *arrive* together, since the winner's object is otherwise replicated
//! in time to refuse the other write. So the loser of each race gets a head start in the next, and the
//! proof needs many races whose winner changes with 2 ms of head start.

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tidewell_store::{Found, Operation, ReadError, Store};
use tidewell_types::Malformed;
use tokio::time::sleep;

use super::{Label, LabelError, Membership, create, read_label, request, revise};

/// What the two endpoints write.
const PERMITTED: &[u8] = b"permitted\n";
const NEW: &[u8] = b"new\n";
/// How many series of races run side by side.
const SERIES: usize = 4;
/// A series ends once a step of at most `CLOSE_STEP_MS` has changed the winner this often.
const CLOSE_RACES: u32 = 8;
const CLOSE_STEP_MS: i64 = 2;
const MOST_RACES: u32 = 250;
/// The resolution of the timer.
const SMALLEST_STEP_MS: i64 = 1;
const LONGEST_HEAD_START_MS: i64 = 10_000;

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
    let (nonce, keys) = (permitted.nonce(), Mutex::new(Vec::new()));
    let next_key = || {
        let mut keys = keys.lock();
        let key = format!("probes/race-{nonce:032x}-{}", keys.len());
        keys.push(key.clone());
        key
    };
    let verdict = try_join_all((0..SERIES).map(|_| run_series(permitted, new, next_key))).await;

    // Keys that are left behind do no harm.
    let keys = keys.into_inner();
    let tidy = async |store: &Store| {
        _ = store.send(request(Operation::Delete, &keys[0]), || store.bucket().delete(&keys)).await;
    };
    tidy(permitted).await;
    if matches!(verdict, Err(LabelError::Replica { .. } | LabelError::NoCloseRace { .. })) {
        tidy(new).await;
    }
    verdict.map(drop)
}

/// Looks for the head start at which the two writes arrive together, and races there.
async fn run_series(
    permitted: &Store,
    new: &Store,
    next_key: impl Fn() -> String,
) -> Result<(), LabelError> {
    // The head start is the new endpoint's. A negative one is the permitted endpoint's.
    let (mut head_start_ms, mut step_ms) = (0, SMALLEST_STEP_MS);
    let (mut last_winner, mut has_winner_changed, mut close_races) = (None, false, 0);
    for _ in 0..MOST_RACES {
        let key = next_key();
        let write_after = async |delay_ms: i64, store, body| {
            sleep(Duration::from_millis(delay_ms.max(0).unsigned_abs())).await;
            wins(store, &key, body).await
        };
        let (permitted_wins, new_wins) = tokio::try_join!(
            write_after(head_start_ms, permitted, PERMITTED),
            write_after(-head_start_ms, new, NEW),
        )?;
        if permitted_wins == new_wins {
            return Err(LabelError::Replica {
                endpoint: name_of(new),
                permitted: name_of(permitted),
            });
        }
        if last_winner.replace(new_wins) == Some(permitted_wins) {
            close_races += u32::from(step_ms <= CLOSE_STEP_MS);
            (step_ms, has_winner_changed) = ((step_ms / 2).max(SMALLEST_STEP_MS), true);
        } else {
            // The step still grows after the first change, in case jitter has misled the search.
            step_ms += if has_winner_changed { step_ms / 4 + 1 } else { step_ms };
        }
        if close_races == CLOSE_RACES {
            return Ok(());
        }
        head_start_ms += if new_wins { -step_ms } else { step_ms };
        if head_start_ms.abs() > LONGEST_HEAD_START_MS {
            break;
        }
    }
    Err(LabelError::NoCloseRace { endpoint: name_of(new), permitted: name_of(permitted) })
}

/// Whether a write through `store` counts as committed, by the same test as an index does.
async fn wins(store: &Store, key: &str, body: &'static [u8]) -> Result<bool, LabelError> {
    if create(store, key, Bytes::from_static(body).into()).await? {
        return Ok(true);
    }
    let is_own = |stored: &[u8]| match stored {
        PERMITTED | NEW => Ok(stored == body),
        _ => Err(Malformed("neither endpoint wrote that")),
    };
    match store.get_decoded(request(Operation::Get, key), 64, is_own).await? {
        Found::Whole(_, is_own) => Ok(is_own),
        // An endpoint that forwards writes, and serves reads from a replica, does this.
        Found::Missing => Ok(true),
        Found::Unreadable(_, why) => Err(ReadError::unavailable(key, why).into()),
    }
}

fn name_of(store: &Store) -> String {
    store.endpoint().unwrap_or("memory").to_owned()
}
