//! Shows whether two endpoints lead to one store: a key that is written through one must be found
//! through the other at once. Nothing that is only read can show that, since a replica has it too.

use bytes::Bytes;

use crate::keys;
use crate::store::{Condition, Failure, Lane, Operation, ReadError, Request, Store, Tries};

const BODY: Bytes = Bytes::from_static(b"\n");

/// Writes a key that no store has yet, however long that takes, and returns its number.
pub async fn write_challenge(store: &Store) -> u64 {
    let challenge = store.nonce() as u64;
    let key = keys::challenge(challenge);
    let put = || store.bucket().put(&key, BODY.into(), Condition::None);
    store.insist(request(Operation::Put, &key, Tries::ForEver), put).await;
    challenge
}

/// Whether this store has the key. Only the store's own word counts as "no".
pub async fn has_challenge(store: &Store, challenge: u64) -> Result<bool, ReadError> {
    let key = keys::challenge(challenge);
    match store.get(request(Operation::Get, &key, Tries::Many), 0).await {
        Ok(_) => Ok(true),
        Err(Failure::Missing) => Ok(false),
        Err(why) => Err(ReadError::unavailable(&key, why)),
    }
}

/// Deletes the key. One that is left behind does no harm.
pub async fn forget_challenge(store: &Store, challenge: u64) {
    store.delete(None, &[keys::challenge(challenge)]).await;
}

fn request(operation: Operation, key: &str, tries: Tries) -> Request<'_> {
    Request { operation, lane: Lane::Index, tenant: None, key, bytes: BODY.len() as u64, tries }
}
