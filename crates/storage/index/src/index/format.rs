//! The bytes of roots, tombstones and chunks. `docs/formats.md` describes them field by field.
//!
//! Decoding trusts nothing: it allocates only for fields that it has read, never for a count.

use std::sync::Arc;

use bytes::Bytes;
use tidewell_layer::{Layer, LayerId, Namespace, ObjectName, PageMask, Stratum, Tile};
use tidewell_types::{
    Cursor, Digest, Floor, Generation, Lsn, Malformed, Mark, PageNo, Retention, TenantName,
    TenantSettings, put_varint,
};

use super::footprint;
use super::map::ChunkRef;
use super::snapshot::{Head, RECENT_MARKS};
use super::timeline::{MOST_STAMPS, Stamp, Timeline, Written};

const MAGIC: &[u8; 4] = b"TWIX";
const VERSION: u8 = 1;
/// A root of this version is one of the first, followed by its measured times.
const MEASURED_ROOT_VERSION: u8 = 2;
const ROOT: u8 = 0;
const TOMBSTONE: u8 = 1;
const CHUNK: u8 = 2;

const TOO_LARGE: Malformed = Malformed("a number is too large for its field");

/// A live tenant's root, before its chunks are read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Root {
    pub(crate) head: Head,
    pub(crate) chunks: Vec<ChunkRef>,
    pub(crate) top: Vec<Stratum>,
    /// When the store wrote it, by the store's clock, if it was read from there.
    pub(crate) modified_seconds: Option<u64>,
}

impl Root {
    /// As [`Index::memory_bytes`](super::Index::memory_bytes).
    pub(crate) fn memory_bytes(&self) -> u64 {
        footprint::memory_bytes(self.chunks.iter(), &self.top)
    }
}

/// What the key of an index can hold.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Decoded {
    Live(Root),
    Tombstone { tenant: TenantName, generation: Generation },
}

impl Decoded {
    pub(crate) fn tenant(&self) -> &TenantName {
        match self {
            Decoded::Live(root) => &root.head.namespace.tenant,
            Decoded::Tombstone { tenant, .. } => tenant,
        }
    }

    pub(crate) fn floor(&self) -> Floor {
        match self {
            Decoded::Live(root) => root.head.floor(),
            Decoded::Tombstone { generation, .. } => (*generation, 0).into(),
        }
    }

    pub(crate) fn generation(&self) -> Generation {
        match self {
            Decoded::Live(root) => root.head.generation,
            Decoded::Tombstone { generation, .. } => *generation,
        }
    }
}

fn begin(kind: u8) -> Vec<u8> {
    let version = if kind == ROOT { MEASURED_ROOT_VERSION } else { VERSION };
    [&MAGIC[..], &[version, kind]].concat()
}

fn seal(mut out: Vec<u8>) -> (Bytes, u32) {
    let checksum = crc_fast::crc32_iscsi(&out);
    out.extend_from_slice(&checksum.to_le_bytes());
    (out.into(), checksum)
}

/// The version, the kind, the fields and the checksum of a body that is whole.
fn unseal(body: &[u8]) -> Result<(u8, u8, Cursor<'_>, u32), Malformed> {
    let (content, checksum) = body.split_last_chunk().ok_or(Malformed("it is too short"))?;
    let (mut fields, checksum) = (Cursor::new(content), u32::from_le_bytes(*checksum));
    if crc_fast::crc32_iscsi(content) != checksum {
        return Err(Malformed("its checksum is wrong"));
    }
    if fields.take(MAGIC.len())? != MAGIC {
        return Err(Malformed("it is not part of an index"));
    }
    match (fields.u8()?, fields.u8()?) {
        (0, _) => Err(Malformed("its format is of another version")),
        (VERSION, kind @ ..=CHUNK) => Ok((VERSION, kind, fields, checksum)),
        (MEASURED_ROOT_VERSION, ROOT) => Ok((MEASURED_ROOT_VERSION, ROOT, fields, checksum)),
        _ => Err(Malformed::LATER_FORMAT),
    }
}

fn put_numbers<const N: usize>(out: &mut Vec<u8>, numbers: [u64; N]) {
    numbers.into_iter().for_each(|number| put_varint(out, number));
}

/// Reads a count, and then that many items.
fn list<'a, T>(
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
fn put_step(out: &mut Vec<u8>, previous: &mut u64, number: u64) {
    put_varint(out, number - std::mem::replace(previous, number));
}

fn step(fields: &mut Cursor<'_>, previous: &mut u64) -> Result<u64, Malformed> {
    *previous = previous.checked_add(fields.varint()?).ok_or(TOO_LARGE)?;
    Ok(*previous)
}

fn put_tenant(out: &mut Vec<u8>, tenant: &TenantName) {
    put_varint(out, tenant.as_str().len() as u64);
    out.extend_from_slice(tenant.as_str().as_bytes());
}

fn tenant(fields: &mut Cursor<'_>) -> Result<TenantName, Malformed> {
    let length = usize::try_from(fields.varint()?).map_err(|_| TOO_LARGE)?;
    let name = str::from_utf8(fields.take(length)?).ok().and_then(|name| name.parse().ok());
    name.ok_or(Malformed("a tenant's name is not valid"))
}

fn put_namespace(out: &mut Vec<u8>, namespace: &Namespace) {
    put_tenant(out, &namespace.tenant);
    put_varint(out, namespace.created.0);
}

fn namespace(fields: &mut Cursor<'_>) -> Result<Arc<Namespace>, Malformed> {
    Ok(Arc::new(Namespace { tenant: tenant(fields)?, created: Generation(fields.varint()?) }))
}

/// Writes a run in which each stratum starts where the one before it ends.
fn put_strata(out: &mut Vec<u8>, strata: &[Stratum]) {
    let (mut namespaces, mut body) = (Vec::<&Arc<Namespace>>::new(), Vec::new());
    let mut end = strata.first().map_or(0, |first| first.start().0);
    put_numbers(&mut body, [end, strata.len() as u64]);
    for stratum in strata {
        put_step(&mut body, &mut end, stratum.end().0);
        put_varint(&mut body, stratum.tiles().len() as u64);
        let mut page = 0;
        for Tile { first_page, layer } in stratum.tiles() {
            let ObjectName { namespace, generation, counter } = &layer.object;
            let owner = namespaces.iter().position(|&known| known == namespace);
            let owner = owner.unwrap_or_else(|| {
                namespaces.push(namespace);
                namespaces.len() - 1
            });
            put_step(&mut body, &mut page, first_page.0);
            put_numbers(&mut body, [owner as u64, generation.0, *counter]);
            body.extend_from_slice(&layer.id.0);
            put_numbers(&mut body, [layer.bytes, layer.tail_bytes.into()]);
            body.extend_from_slice(&layer.checksum.to_le_bytes());
            body.extend_from_slice(&layer.mask.0.to_le_bytes());
        }
    }
    put_varint(out, namespaces.len() as u64);
    namespaces.into_iter().for_each(|namespace| put_namespace(out, namespace));
    out.append(&mut body);
}

fn strata(fields: &mut Cursor<'_>) -> Result<Vec<Stratum>, Malformed> {
    let namespaces = list(fields, 1024, namespace)?;
    let mut end = fields.varint()?;
    list(fields, usize::MAX, |fields| {
        let (start, end, mut page) = (end, step(fields, &mut end)?, 0);
        let tiles = list(fields, usize::MAX, |fields| {
            let first_page = PageNo(step(fields, &mut page)?);
            Ok(Tile { first_page, layer: Arc::new(layer(fields, &namespaces)?) })
        })?;
        Stratum::new(Lsn(start), Lsn(end), tiles)
    })
}

fn layer(fields: &mut Cursor<'_>, namespaces: &[Arc<Namespace>]) -> Result<Layer, Malformed> {
    let owner = usize::try_from(fields.varint()?).ok().and_then(|at| namespaces.get(at));
    Ok(Layer {
        object: object_name(fields, owner.ok_or(Malformed("a layer has no namespace"))?)?,
        place: Default::default(),
        id: LayerId(fields.u128()?.to_le_bytes()),
        bytes: fields.varint()?,
        tail_bytes: fields.varint()?.try_into().map_err(|_| TOO_LARGE)?,
        checksum: fields.u32()?,
        mask: PageMask(fields.u64()?),
    })
}

fn object_name(fields: &mut Cursor<'_>, owner: &Arc<Namespace>) -> Result<ObjectName, Malformed> {
    let (generation, counter) = (Generation(fields.varint()?), fields.varint()?);
    Ok(ObjectName { namespace: owner.clone(), generation, counter })
}

fn put_head(out: &mut Vec<u8>, head: &Head) {
    put_namespace(out, &head.namespace);
    put_numbers(out, [head.generation.0, head.sequence]);
    out.extend_from_slice(&head.nonce.to_le_bytes());
    put_varint(out, head.horizon.0);
    match head.settings.layer_bytes {
        None => put_varint(out, 0),
        Some(bytes) => put_numbers(out, [1, bytes]),
    }
    match head.settings.retention {
        Retention::Seconds(seconds) => put_numbers(out, [0, seconds]),
        Retention::Positions { positions, min_seconds } => {
            put_numbers(out, [2, positions, min_seconds])
        }
    }
    put_varint(out, head.marks.len() as u64);
    let mut lsn = 0;
    for mark in &head.marks {
        put_step(out, &mut lsn, mark.lsn.0);
        out.extend_from_slice(&mark.digest.0.to_le_bytes());
    }
    let stamps = head.timeline.stored();
    put_varint(out, stamps.len() as u64);
    let (mut seconds, mut lsn) = (0, 0);
    for stamp in stamps {
        put_step(out, &mut seconds, stamp.seconds);
        put_step(out, &mut lsn, stamp.lsn.0);
    }
}

fn head(fields: &mut Cursor<'_>) -> Result<Head, Malformed> {
    // Kinds of setting have been added with no new version, and the checksum has been verified.
    let unknown = Malformed::LATER_FORMAT;
    let namespace = namespace(fields)?;
    let (generation, sequence) = (Generation(fields.varint()?), fields.varint()?);
    let (nonce, horizon) = (fields.u128()?, Lsn(fields.varint()?));
    let layer_bytes = match fields.varint()? {
        0 => None,
        1 => Some(fields.varint()?),
        _ => return Err(unknown),
    };
    let retention = match fields.varint()? {
        0 => Retention::Seconds(fields.varint()?),
        // Written before retention by positions had a minimum period.
        1 => Retention::positions(fields.varint()?),
        2 => Retention::Positions { positions: fields.varint()?, min_seconds: fields.varint()? },
        _ => return Err(unknown),
    };
    let mut lsn = 0;
    let marks = list(fields, RECENT_MARKS, |fields| {
        Ok(Mark { lsn: Lsn(step(fields, &mut lsn)?), digest: Digest(fields.u64()?) })
    })?;
    if marks.is_empty() || !marks.is_sorted_by(|older, newer| older.lsn < newer.lsn) {
        return Err(Malformed("its marks do not rise to a durable one"));
    }
    let (mut seconds, mut lsn) = (0, 0);
    let stamps = list(fields, MOST_STAMPS, |fields| {
        let (seconds, lsn) = (step(fields, &mut seconds)?, Lsn(step(fields, &mut lsn)?));
        Ok(Stamp { seconds, lsn, ..Stamp::default() })
    })?;
    let timeline = Box::new(Timeline::new(stamps, None)?);
    let settings = TenantSettings { layer_bytes, retention };
    Ok(Head { namespace, generation, nonce, sequence, horizon, settings, marks, timeline })
}

fn put_times(out: &mut Vec<u8>, timeline: &Timeline) {
    let Written { measured_ms, reached_seconds, store_lag_seconds } = timeline.written();
    put_numbers(out, [measured_ms, reached_seconds, store_lag_seconds]);
    let mut measured_ms = 0;
    for stamp in timeline.stored() {
        put_step(out, &mut measured_ms, stamp.measured_ms);
        put_varint(out, stamp.doubt_from.unwrap_or(0));
    }
}

/// Completes the timeline that the head of the root gave.
fn times(fields: &mut Cursor<'_>, timeline: &Timeline) -> Result<Timeline, Malformed> {
    let written = Written {
        measured_ms: fields.varint()?,
        reached_seconds: fields.varint()?,
        store_lag_seconds: fields.varint()?,
    };
    let (mut stamps, mut measured_ms) = (timeline.stored(), 0);
    for stamp in &mut stamps {
        stamp.measured_ms = step(fields, &mut measured_ms)?;
        stamp.doubt_from = Some(fields.varint()?).filter(|&from| from != 0);
    }
    Timeline::new(stamps, Some(written))
}

pub(crate) fn encode_root<'a>(
    head: &Head,
    chunks: impl ExactSizeIterator<Item = &'a ChunkRef>,
    top: &[Stratum],
) -> Bytes {
    let mut out = begin(ROOT);
    put_head(&mut out, head);
    put_varint(&mut out, chunks.len() as u64);
    for ChunkRef { name, bytes, checksum } in chunks {
        put_numbers(&mut out, [name.generation.0, name.counter, *bytes]);
        out.extend_from_slice(&checksum.to_le_bytes());
    }
    put_strata(&mut out, top);
    put_times(&mut out, &head.timeline);
    seal(out).0
}

pub(crate) fn encode_tombstone(tenant: &TenantName, generation: Generation) -> Bytes {
    let mut out = begin(TOMBSTONE);
    put_tenant(&mut out, tenant);
    put_varint(&mut out, generation.0);
    seal(out).0
}

pub(crate) fn decode_root(body: &[u8]) -> Result<Decoded, Malformed> {
    let (version, kind, mut fields, _) = unseal(body)?;
    let decoded = match kind {
        ROOT => {
            let mut head = head(&mut fields)?;
            let chunks = list(&mut fields, usize::MAX, |fields| {
                let name = object_name(fields, &head.namespace)?;
                Ok(ChunkRef { name, bytes: fields.varint()?, checksum: fields.u32()? })
            })?;
            let top = strata(&mut fields)?;
            if version == MEASURED_ROOT_VERSION {
                *head.timeline = times(&mut fields, &head.timeline)?;
            }
            Decoded::Live(Root { head, chunks, top, modified_seconds: None })
        }
        TOMBSTONE => {
            let tenant = tenant(&mut fields)?;
            Decoded::Tombstone { tenant, generation: Generation(fields.varint()?) }
        }
        _ => return Err(Malformed("it is neither a root nor a tombstone")),
    };
    fields.finish().map(|()| decoded)
}

/// The body, and the checksum by which the root knows it.
pub(super) fn encode_chunk(strata: &[Stratum]) -> (Bytes, u32) {
    let mut out = begin(CHUNK);
    put_strata(&mut out, strata);
    seal(out)
}

/// The strata, and the checksum by which the root knows them.
pub(crate) fn decode_chunk(body: &[u8]) -> Result<(Vec<Stratum>, u32), Malformed> {
    let (_, kind, mut fields, checksum) = unseal(body)?;
    if kind != CHUNK {
        return Err(Malformed("it is not a chunk"));
    }
    let strata = strata(&mut fields)?;
    if strata.is_empty() {
        return Err(Malformed("it is an empty chunk"));
    }
    fields.finish().map(|()| (strata, checksum))
}
