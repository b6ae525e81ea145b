//! Replaces an old root by a name key that holds it, so that no old server can change it any more.
//!
//! The name key's fields are the Unix second in which the store wrote the root, and the root's bytes.
//! There are no bytes if the root was missing. A damaged root is kept as it was found. It is left
//! in place if the store has no checksum to show that the damage did not happen in transit.

use bytes::Bytes;
use parking_lot::Mutex;
use tidewell_layer::checksum;
use tidewell_store::{Found, MOST_INDEX_BYTES, Operation, ReadError};
use tidewell_types::{Malformed, TenantName};

use super::old_root::OldRoot;
use super::put;
use crate::errors::MISSING;
use crate::index::fields::{Envelope, begin, seal, unseal};
use crate::keys;
use crate::label::LabelError;
use crate::name_key::{FROZEN_ROOT, INDEXED, NAME_KEY_VERSION, PLAIN};
use crate::stored::Indexes;

/// Leaves room for the name key's own fields. No old version wrote a root of nearly this size.
const MOST_ROOT_BYTES: usize = MOST_INDEX_BYTES as usize - 64;

/// What a name's key holds, once no old server can change it.
pub(super) enum Frozen {
    /// The old root, or why it cannot be read.
    Root(Result<Box<OldRoot>, Malformed>),
    /// This version wrote the key, for a new name.
    NeverHadRoot,
    /// A later version wrote the key, so it is left alone.
    LaterFormat,
}

pub(super) async fn freeze(indexes: Indexes<'_>) -> Result<Frozen, LabelError> {
    let Indexes { store, tenant, .. } = indexes;
    let key = keys::name(tenant);
    loop {
        // The store's reader tells damage from garbling in transit, but drops the damaged bytes.
        let last_reply = Mutex::new((Vec::new(), None));
        let decode = |body: &[u8], modified_seconds| {
            *last_reply.lock() =
                (body[..body.len().min(MOST_ROOT_BYTES)].to_vec(), modified_seconds);
            decode_name_key(body, tenant)
        };
        let request = indexes.request(Operation::Get, &key, 0);
        let found = store.get_dated(request, MOST_INDEX_BYTES, decode).await?;
        let ((body, modified_seconds), condition) = (last_reply.into_inner(), found.condition());
        match found {
            Found::Whole(_, Some(frozen)) => return Ok(frozen),
            Found::Unreadable(_, why) if why != Malformed::LATER_FORMAT => {
                let stored = store.head(request).await;
                let stored = stored.map_err(|why| ReadError::unavailable(&key, why))?;
                if stored.checksum != Some(checksum(&body)) {
                    return Ok(Frozen::Root(Err(why)));
                }
            }
            _ => {}
        }
        let modified_seconds = modified_seconds.unwrap_or_else(|| store.latest_wall_seconds());
        let old = decode_root(&body, tenant, modified_seconds);
        if old.as_ref().is_err_and(|why| *why == Malformed::LATER_FORMAT) {
            return Ok(Frozen::LaterFormat);
        }
        if put(indexes, &key, encode_name_key(&body, modified_seconds), condition).await? {
            return Ok(Frozen::Root(old));
        }
        // An old owner has committed meanwhile, or an earlier attempt of this write has landed.
        store.pause(1).await;
    }
}

/// The name's old root, frozen or not, if it has one that can be read.
pub(super) async fn read_old_root(indexes: Indexes<'_>) -> Result<Option<Box<OldRoot>>, ReadError> {
    let Indexes { store, tenant, .. } = indexes;
    let decode = |body: &[u8]| {
        Ok(decode_name_key(body, tenant)?
            .unwrap_or_else(|| Frozen::Root(decode_root(body, tenant, 0))))
    };
    let key = keys::name(tenant);
    match store
        .get_decoded(indexes.request(Operation::Get, &key, 0), MOST_INDEX_BYTES, decode)
        .await?
    {
        Found::Whole(_, Frozen::Root(root)) => Ok(root.ok()),
        _ => Ok(None),
    }
}

fn encode_name_key(root: &[u8], modified_seconds: u64) -> Bytes {
    let mut out = begin(NAME_KEY_VERSION, FROZEN_ROOT);
    out.extend_from_slice(&modified_seconds.to_le_bytes());
    out.extend_from_slice(root);
    seal(out).0
}

/// `None` means that `body` is still an old root.
fn decode_name_key(body: &[u8], tenant: &TenantName) -> Result<Option<Frozen>, Malformed> {
    let Envelope { version, kind, mut fields, .. } = unseal(body)?;
    Ok(match (version, kind) {
        (..NAME_KEY_VERSION, _) => None,
        (NAME_KEY_VERSION, PLAIN | INDEXED) => Some(Frozen::NeverHadRoot),
        (NAME_KEY_VERSION, FROZEN_ROOT) => {
            let modified_seconds = fields.u64()?;
            Some(Frozen::Root(decode_root(fields.rest(), tenant, modified_seconds)))
        }
        _ => Some(Frozen::LaterFormat),
    })
}

fn decode_root(
    body: &[u8],
    tenant: &TenantName,
    modified_seconds: u64,
) -> Result<Box<OldRoot>, Malformed> {
    if body.is_empty() {
        return Err(MISSING);
    }
    let old = OldRoot::decode(body, modified_seconds)?;
    if old.root.header.tenant() != tenant {
        return Err(Malformed("it is another tenant's root"));
    }
    Ok(Box::new(old))
}
