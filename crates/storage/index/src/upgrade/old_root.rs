//! Reads the roots and tombstones of versions 1 and 2, which `docs/formats.md` describes.

use tidewell_types::{Cursor, Generation, Incarnation, IndexState, Lsn, Malformed, Nonce};

use crate::index::fields::{Envelope, list, namespace, object_name, step, tenant, unseal};
use crate::index::{
    ChunkRef, Header, Root, Stamp, StrataLayout, Timeline, marks, settings, strata,
};

const ROOT: u8 = 0;
const TOMBSTONE: u8 = 1;
/// A root of this version is one of version 1, followed by its measured times.
const MEASURED_VERSION: u8 = 2;

/// An old root or tombstone.
pub(super) struct OldRoot {
    /// Its contents. The header has neither a number nor an ancestry.
    pub(super) root: Root,
    /// Every write of a tenant's root raised this. A tombstone's is 0.
    pub(super) sequence: u64,
}

impl OldRoot {
    /// The store says that it wrote `body` in `modified_seconds`, which dates the last commit.
    pub(super) fn decode(body: &[u8], modified_seconds: u64) -> Result<OldRoot, Malformed> {
        let Envelope { version, kind, mut fields, .. } = unseal(body)?;
        let old = match (version, kind) {
            (1 | MEASURED_VERSION, ROOT) => live_root(&mut fields, version, modified_seconds)?,
            (1, TOMBSTONE) => {
                let unused = Header::unused(tenant(&mut fields)?);
                let header = Header { generation: Generation(fields.varint()?), ..unused };
                OldRoot { root: Root::empty(header), sequence: 0 }
            }
            _ => return Err(Malformed("it is neither a root nor a tombstone")),
        };
        fields.finish().map(|()| old)
    }
}

fn live_root(
    fields: &mut Cursor<'_>,
    version: u8,
    modified_seconds: u64,
) -> Result<OldRoot, Malformed> {
    let namespace = namespace(fields)?;
    let generation = Generation(fields.varint()?);
    let sequence = fields.varint()?;
    let nonce = Nonce(fields.u128()?);
    let mut header = Header {
        state: IndexState::Live,
        namespace: namespace.clone(),
        incarnation: Incarnation(namespace.created.0),
        generation,
        horizon: Lsn(fields.varint()?),
        settings: settings(fields)?,
        marks: marks(fields)?,
        ..Header::unused(namespace.tenant.clone())
    };
    header.succession.id = nonce.into();
    let mut stamps = stamps(fields)?;
    let chunks = list(fields, usize::MAX, |fields| {
        let name = object_name(fields, &namespace)?;
        Ok(ChunkRef { name, bytes: fields.varint()?, checksum: fields.u32()? })
    })?;
    let top = strata(fields, StrataLayout::WithoutFlags)?;
    let measured_ms =
        if version == MEASURED_VERSION { measured_times(fields, &mut stamps)? } else { 0 };
    let durable = header.durable().lsn;
    *header.timeline = Timeline::upgraded(&stamps, measured_ms, durable, modified_seconds);
    Ok(OldRoot { root: Root { header, chunks, top }, sequence })
}

fn stamps(fields: &mut Cursor<'_>) -> Result<Vec<Stamp>, Malformed> {
    let mut seconds = 0;
    let mut lsn = 0;
    list(fields, usize::MAX, |fields| {
        let seconds = step(fields, &mut seconds)?;
        Ok(Stamp { seconds, lsn: Lsn(step(fields, &mut lsn)?), measured_ms: 0 })
    })
}

/// Fills in the measured time of each stamp, and returns the root's own.
fn measured_times(fields: &mut Cursor<'_>, stamps: &mut [Stamp]) -> Result<u64, Malformed> {
    let root_measured_ms = fields.varint()?;
    let _reached_seconds = fields.varint()?;
    let _store_lag_seconds = fields.varint()?;
    let mut measured_ms = 0;
    for stamp in stamps {
        stamp.measured_ms = step(fields, &mut measured_ms)?;
        let _doubt_from_seconds = fields.varint()?;
    }
    Ok(root_measured_ms)
}
