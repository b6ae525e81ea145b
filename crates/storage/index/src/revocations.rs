//! The bucket's copies of the revocations (rules S3 to S5). Each call gives up after a few attempts,
//! because its caller is racing a lease.

use bytes::Bytes;
use tidewell_store::{
    Condition, Failure, Found, Lane, Operation, Payload, ReadError, Request, Store, Tries,
};
use tidewell_types::{Generation, Malformed, Revocation, RevocationId, put_varint};

use crate::index::fields::{Envelope, begin, list, put_tenant, seal, tenant, unseal};
use crate::keys;

const VERSION: u8 = 4;
const KIND: u8 = 3;
/// The longest name and the longest generation for each entry, and the envelope.
const MOST_BYTES: u64 = 74 * Revocation::MOST_NAMES as u64 + 64;

/// What the key of a revocation holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoredRevocation {
    /// The revocation.
    Whole(Revocation),
    /// It has been removed since it was listed.
    Removed,
    /// It is damaged, or of a later format. It must be taken to cover every attachment.
    Unreadable,
}

fn request(operation: Operation, key: &str, bytes: u64) -> Request<'_> {
    Request { operation, lane: Lane::Index, tenant: None, key, bytes, tries: Tries::Few }
}

/// Stores a revocation. Repeating that is harmless. After a failure it may still land.
pub async fn write_revocation(store: &Store, revocation: &Revocation) -> Result<(), Failure> {
    let key = keys::revocation(revocation.id);
    let payload = Payload::from(encode(revocation));
    let put = || store.bucket().put(&key, payload.clone(), Condition::None);
    store.send(request(Operation::Put, &key, payload.bytes()), put).await.map(drop)
}

/// The revocations that are in the bucket.
pub async fn list_revocations(store: &Store) -> Result<Vec<RevocationId>, ReadError> {
    let listed = store.list_as(request(Operation::List, keys::REVOKED, 0)).await;
    let listed = listed.map_err(|why| ReadError::unavailable(keys::REVOKED, why))?;
    Ok(listed.iter().filter_map(|object| keys::parse_revocation(&object.key)).collect())
}

/// Reads one revocation.
pub async fn read_revocation(
    store: &Store,
    id: RevocationId,
) -> Result<StoredRevocation, ReadError> {
    let key = keys::revocation(id);
    let request = request(Operation::Get, &key, 0);
    Ok(match store.get_decoded(request, MOST_BYTES, |body| decode(id, body)).await? {
        Found::Whole(_, revocation) => StoredRevocation::Whole(revocation),
        Found::Missing => StoredRevocation::Removed,
        Found::Unreadable(..) => StoredRevocation::Unreadable,
    })
}

/// Removes one revocation. It is no error if there is none.
pub async fn remove_revocation(store: &Store, id: RevocationId) -> Result<(), Failure> {
    let keys = [keys::revocation(id)];
    let request = request(Operation::Delete, &keys[0], 0);
    store.send(request, || store.bucket().delete(&keys)).await
}

fn encode(revocation: &Revocation) -> Bytes {
    let mut out = begin(VERSION, KIND);
    out.extend_from_slice(&revocation.id.0.to_le_bytes());
    put_varint(&mut out, revocation.names.len() as u64);
    for (tenant, generation) in &revocation.names {
        put_tenant(&mut out, tenant);
        put_varint(&mut out, generation.0);
    }
    out.extend(revocation.claimant_url.iter().flat_map(|url| url.bytes()));
    seal(out).0
}

fn decode(id: RevocationId, body: &[u8]) -> Result<Revocation, Malformed> {
    let Envelope { version, kind, mut fields, .. } = unseal(body)?;
    if (version, kind) != (VERSION, KIND) || fields.u128()? != id.0 {
        return Err(Malformed("it is not the revocation that its key names"));
    }
    let names = list(&mut fields, usize::MAX, |fields| {
        Ok((tenant(fields)?, Generation(fields.varint()?)))
    })?;
    let url = str::from_utf8(fields.rest()).map_err(|_| Malformed("its URL is not text"))?;
    if !url.is_empty() && !names.is_empty() {
        return Err(Malformed("it has both names and a URL"));
    }
    let claimant_url = (!url.is_empty()).then(|| url.to_owned());
    Ok(Revocation { id, names: names.into_iter().collect(), claimant_url })
}
