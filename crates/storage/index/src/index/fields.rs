//! The envelope and the small fields that roots, chunks and revocations are made of.
//!
//! Decoding trusts nothing: it allocates only for fields that it has read, never for a count.

use std::sync::Arc;

use bytes::Bytes;
use tidewell_layer::{Namespace, ObjectName};
use tidewell_types::{Cursor, Generation, Malformed, TenantName, put_varint};

const MAGIC: &[u8; 4] = b"TWIX";

pub(crate) const TOO_LARGE: Malformed = Malformed("a number is too large for its field");

/// The contents of an envelope whose checksum is right.
pub(crate) struct Envelope<'a> {
    pub(crate) version: u8,
    pub(crate) kind: u8,
    pub(crate) fields: Cursor<'a>,
    pub(crate) checksum: u32,
}

/// Starts an envelope. The caller appends the fields, and then calls [`seal`].
pub(crate) fn begin(version: u8, kind: u8) -> Vec<u8> {
    [&MAGIC[..], &[version, kind]].concat()
}

/// Appends the checksum, and also returns it.
pub(crate) fn seal(mut out: Vec<u8>) -> (Bytes, u32) {
    let checksum = crc_fast::crc32_iscsi(&out);
    out.extend_from_slice(&checksum.to_le_bytes());
    (out.into(), checksum)
}

pub(crate) fn unseal(body: &[u8]) -> Result<Envelope<'_>, Malformed> {
    let (content, checksum) = body.split_last_chunk().ok_or(Malformed("it is too short"))?;
    let checksum = u32::from_le_bytes(*checksum);
    if crc_fast::crc32_iscsi(content) != checksum {
        return Err(Malformed("its checksum is wrong"));
    }
    let mut fields = Cursor::new(content);
    if fields.take(MAGIC.len())? != MAGIC {
        return Err(Malformed("it is not part of an index"));
    }
    Ok(Envelope { version: fields.u8()?, kind: fields.u8()?, fields, checksum })
}

pub(crate) fn put_numbers<const N: usize>(out: &mut Vec<u8>, numbers: [u64; N]) {
    numbers.into_iter().for_each(|number| put_varint(out, number));
}

/// Reads a count, and then that many items.
pub(crate) fn list<'a, T>(
    fields: &mut Cursor<'a>,
    most: usize,
    mut item: impl FnMut(&mut Cursor<'a>) -> Result<T, Malformed>,
) -> Result<Vec<T>, Malformed> {
    let count = fields.varint()?;
    if count > most as u64 {
        return Err(Malformed("a list is too long"));
    }
    let mut items = (0..count).map(|_| item(fields)).collect::<Result<Vec<_>, _>>()?;
    items.shrink_to_fit();
    Ok(items)
}

/// Writes a number as its distance above the one before.
pub(crate) fn put_step(out: &mut Vec<u8>, previous: &mut u64, number: u64) {
    put_varint(out, number - std::mem::replace(previous, number));
}

pub(crate) fn step(fields: &mut Cursor<'_>, previous: &mut u64) -> Result<u64, Malformed> {
    *previous = previous.checked_add(fields.varint()?).ok_or(TOO_LARGE)?;
    Ok(*previous)
}

pub(crate) fn put_tenant(out: &mut Vec<u8>, tenant: &TenantName) {
    put_varint(out, tenant.as_str().len() as u64);
    out.extend_from_slice(tenant.as_str().as_bytes());
}

pub(crate) fn tenant(fields: &mut Cursor<'_>) -> Result<TenantName, Malformed> {
    let length = usize::try_from(fields.varint()?).map_err(|_| TOO_LARGE)?;
    let name = str::from_utf8(fields.take(length)?).ok().and_then(|name| name.parse().ok());
    name.ok_or(Malformed("a tenant's name is not valid"))
}

pub(crate) fn put_namespace(out: &mut Vec<u8>, namespace: &Namespace) {
    put_tenant(out, &namespace.tenant);
    put_varint(out, namespace.created.0);
}

pub(crate) fn namespace(fields: &mut Cursor<'_>) -> Result<Arc<Namespace>, Malformed> {
    Ok(Arc::new(Namespace { tenant: tenant(fields)?, created: Generation(fields.varint()?) }))
}

pub(crate) fn object_name(
    fields: &mut Cursor<'_>,
    owner: &Arc<Namespace>,
) -> Result<ObjectName, Malformed> {
    let generation = Generation(fields.varint()?);
    let counter = fields.varint()?;
    Ok(ObjectName { namespace: owner.clone(), generation, counter })
}
