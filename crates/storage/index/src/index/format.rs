//! The bytes of index objects and chunks. `docs/formats.md` describes them field by field.

use std::num::NonZeroU64;

use bytes::Bytes;
use tidewell_layer::Stratum;
use tidewell_types::{
    Cursor, Digest, Generation, Incarnation, IndexState, Lsn, Malformed, Mark, Nonce, Retention,
    SuccessorId, TenantId, TenantLimits, TenantSettings, UsageCounts, put_varint,
};

use super::fields::{
    Envelope, begin, list, namespace, object_name, put_namespace, put_numbers, put_step, seal,
    step, unseal,
};
use super::footprint;
use super::header::{
    Ancestor, Borrower, Header, MOST_ANCESTORS, MOST_BORROWERS, MOST_RETIRED, RECENT_MARKS,
    RestoredFrom, Retired, RetiredFor, Source,
};
use super::map::ChunkRef;
use super::strata_format::{StrataLayout, put_strata, strata};
use super::succession::Succession;
use super::timeline::Timeline;

/// Versions 1 and 2 are the roots from before indexes had numbers, and version 3 is the name key.
const VERSION: u8 = 4;
const OLD_CHUNK_VERSION: u8 = 1;
const ROOT: u8 = 0;
const CHUNK: u8 = 2;

const IS_RELEASED: u64 = 1;
const HAS_UNKNOWN_LISTS: u64 = 2;
const HAS_SOURCE: u64 = 4;
const IS_RESTORED: u64 = 8;
const HAS_USAGE: u64 = 16;
const HAS_LIMITS: u64 = 32;
const HAS_SUCCESSION: u64 = 64;
/// Only an index without an id has this.
const HAS_ORIGIN: u64 = 128;
const HAS_ID: u64 = 256;
const HAS_GAPS: u64 = 512;
const HAS_SUCCESSOR: u64 = 1024;
const HAS_NAMED: u64 = 2048;
const HAS_EXPIRY: u64 = 4096;
const HAS_COMMITS: u64 = 8192;

/// A state or a reason is stored as its position in one of these lists.
const STATES: [IndexState; 5] = [
    IndexState::Live,
    IndexState::Pending,
    IndexState::Failed,
    IndexState::Tombstone,
    IndexState::Damaged,
];
const REASONS: [RetiredFor; 3] = [RetiredFor::Deletion, RetiredFor::Restore, RetiredFor::Backup];

/// An index before its chunks are read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Root {
    pub(crate) header: Header,
    pub(crate) chunks: Vec<ChunkRef>,
    pub(crate) top: Vec<Stratum>,
}

impl Root {
    /// A root that names no layers.
    pub(crate) fn empty(header: Header) -> Root {
        Root { header, chunks: Vec::new(), top: Vec::new() }
    }

    /// As [`Index::memory_bytes`](super::Index::memory_bytes).
    pub(crate) fn memory_bytes(&self) -> u64 {
        footprint::memory_bytes(self.chunks.iter(), &self.top)
    }

    /// As [`encode_root`].
    pub(crate) fn encode(&self) -> Bytes {
        encode_root(&self.header, self.chunks.iter(), &self.top)
    }
}

/// The root and its length: all of an index object but the inline layer, which comes before.
pub(crate) fn encode_root<'a>(
    header: &Header,
    chunks: impl ExactSizeIterator<Item = &'a ChunkRef>,
    top: &[Stratum],
) -> Bytes {
    let mut out = begin(VERSION, ROOT);
    put_header(&mut out, header);
    put_varint(&mut out, chunks.len() as u64);
    for ChunkRef { name, bytes, checksum } in chunks {
        put_numbers(&mut out, [name.generation.0, name.counter, *bytes]);
        out.extend_from_slice(&checksum.to_le_bytes());
    }
    put_strata(&mut out, top);
    let mut out = Vec::from(seal(out).0);
    out.extend_from_slice(&(out.len() as u32).to_le_bytes());
    out.into()
}

/// Reads the root from an index object, or from any part of its end that holds the whole root.
pub(crate) fn decode_root(object: &[u8]) -> Result<Root, Malformed> {
    let (rest, length) = object.split_last_chunk().ok_or(Malformed("it is too short"))?;
    let start = rest.len().checked_sub(u32::from_le_bytes(*length) as usize);
    let start = start.ok_or(Malformed("it does not end with the length of a root"))?;
    let Envelope { version, kind, mut fields, .. } = unseal(&rest[start..])?;
    match (version, kind) {
        (VERSION, ROOT) => {}
        (..=VERSION, _) => return Err(Malformed("it does not end with a root")),
        _ => return Err(Malformed::LATER_FORMAT),
    }
    let header = header(&mut fields)?;
    let chunks = list(&mut fields, usize::MAX, |fields| {
        let name = object_name(fields, &header.namespace)?;
        Ok(ChunkRef { name, bytes: fields.varint()?, checksum: fields.u32()? })
    })?;
    let top = strata(&mut fields, StrataLayout::WithFlags)?;
    fields.finish().map(|()| Root { header, chunks, top })
}

/// The body, and the checksum by which the root knows it.
pub(super) fn encode_chunk(strata: &[Stratum]) -> (Bytes, u32) {
    let mut out = begin(VERSION, CHUNK);
    put_strata(&mut out, strata);
    seal(out)
}

/// The strata, and the checksum by which the root knows them.
pub(crate) fn decode_chunk(body: &[u8]) -> Result<(Vec<Stratum>, u32), Malformed> {
    let Envelope { version, kind, mut fields, checksum } = unseal(body)?;
    let layout = match (version, kind) {
        (VERSION, CHUNK) => StrataLayout::WithFlags,
        (OLD_CHUNK_VERSION, CHUNK) => StrataLayout::WithoutFlags,
        (..=VERSION, _) => return Err(Malformed("it is not a chunk")),
        _ => return Err(Malformed::LATER_FORMAT),
    };
    let strata = strata(&mut fields, layout)?;
    if strata.is_empty() {
        return Err(Malformed("it is an empty chunk"));
    }
    fields.finish().map(|()| (strata, checksum))
}

fn put_header(out: &mut Vec<u8>, header: &Header) {
    let Succession { id, tokens_from_unix_ms, named_unix_ms, deleted_unix_ms, gaps } =
        header.succession;
    let has_succession = (tokens_from_unix_ms, deleted_unix_ms) != (0, 0);
    let UsageCounts { reads, log_bytes, store_requests, commits, other_requests } = header.usage;
    let TenantLimits { reads_per_second, log_bytes_per_second, stored_bytes, commits_per_second } =
        header.settings.limits;
    let or_zero = |limit: Option<NonZeroU64>| limit.map_or(0, NonZeroU64::get);
    let usage = [reads, log_bytes, store_requests];
    let limits = [reads_per_second, log_bytes_per_second, stored_bytes].map(or_zero);
    let commits = [commits, other_requests, or_zero(commits_per_second)];
    let flags = [
        (IS_RELEASED, header.is_released),
        (HAS_UNKNOWN_LISTS, header.has_unknown_lists),
        (HAS_SOURCE, header.source.is_some()),
        (IS_RESTORED, header.restored_from.is_some()),
        (HAS_USAGE, usage != [0; 3]),
        (HAS_LIMITS, limits != [0; 3]),
        (HAS_SUCCESSION, has_succession),
        (HAS_ID, true),
        (HAS_GAPS, !gaps.is_empty()),
        (HAS_SUCCESSOR, header.successor.is_some()),
        (HAS_NAMED, named_unix_ms != 0),
        (HAS_EXPIRY, header.settings.expires_unix_ms.is_some()),
        (HAS_COMMITS, commits != [0; 3]),
    ];
    put_varint(out, flags.into_iter().filter_map(|(flag, is_set)| is_set.then_some(flag)).sum());
    put_varint(out, header.number);
    put_choice(out, &STATES, header.state);
    put_namespace(out, &header.namespace);
    put_numbers(out, [header.incarnation.0, header.generation.0, header.version]);
    put_varint(out, header.void_below.0);
    put_ancestry(out, &header.ancestry);
    put_varint(out, header.retired.len() as u64);
    header.retired.iter().for_each(|retired| put_retired(out, retired));
    put_varint(out, header.borrowers.len() as u64);
    for Borrower { lender, child } in &header.borrowers {
        put_namespace(out, lender);
        put_namespace(out, child);
    }
    if let Some(source) = &header.source {
        put_namespace(out, &source.namespace);
        put_numbers(out, [source.incarnation.0, source.branch_point.0, source.history_from.0]);
    }
    if let Some(from) = &header.restored_from {
        put_numbers(out, [from.incarnation.0, from.number, from.lsn.0]);
        out.extend_from_slice(&from.nonce.0.to_le_bytes());
    }
    put_varint(out, header.horizon.0);
    put_settings(out, header.settings);
    put_marks(out, &header.marks);
    header.timeline.encode(out);
    if usage != [0; 3] {
        put_numbers(out, usage);
    }
    if limits != [0; 3] {
        put_numbers(out, limits);
        put_varint(out, header.promised_log_bytes);
    }
    if has_succession {
        put_numbers(out, [tokens_from_unix_ms, deleted_unix_ms]);
    }
    out.extend_from_slice(&id.0.to_le_bytes());
    if !gaps.is_empty() {
        put_varint(out, gaps.iter().count() as u64);
        gaps.iter().for_each(|gap| put_numbers(out, gap));
    }
    out.extend(header.successor.iter().flat_map(|id| id.0.to_le_bytes()));
    if named_unix_ms != 0 {
        put_varint(out, named_unix_ms);
    }
    header.settings.expires_unix_ms.inspect(|unix_ms| put_varint(out, unix_ms.get()));
    if commits != [0; 3] {
        put_numbers(out, commits);
    }
}

fn header(fields: &mut Cursor<'_>) -> Result<Header, Malformed> {
    let flags = fields.varint()?;
    if flags >= 2 * HAS_COMMITS {
        return Err(Malformed::LATER_FORMAT);
    }
    let number = fields.varint()?;
    let mut header = Header {
        is_released: flags & IS_RELEASED != 0,
        successor: None,
        has_unknown_lists: flags & HAS_UNKNOWN_LISTS != 0,
        number,
        state: choice(fields, &STATES)?,
        namespace: namespace(fields)?,
        incarnation: Incarnation(fields.varint()?),
        generation: Generation(fields.varint()?),
        version: fields.varint()?,
        void_below: Generation(fields.varint()?),
        ancestry: ancestry(fields, number)?,
        retired: list(fields, MOST_RETIRED, retired)?,
        borrowers: list(fields, MOST_BORROWERS, |fields| {
            Ok(Borrower { lender: namespace(fields)?, child: namespace(fields)? })
        })?,
        source: (flags & HAS_SOURCE != 0).then(|| source(fields)).transpose()?,
        restored_from: (flags & IS_RESTORED != 0).then(|| restored_from(fields)).transpose()?,
        horizon: Lsn(fields.varint()?),
        settings: settings(fields)?,
        marks: marks(fields)?,
        timeline: Box::new(Timeline::decode(fields)?),
        usage: UsageCounts::default(),
        promised_log_bytes: 0,
        succession: Succession::default(),
    };
    if flags & HAS_USAGE != 0 {
        header.usage = UsageCounts {
            reads: fields.varint()?,
            log_bytes: fields.varint()?,
            store_requests: fields.varint()?,
            ..UsageCounts::default()
        };
    }
    if flags & HAS_LIMITS != 0 {
        let mut limit = || fields.varint().map(NonZeroU64::new);
        header.settings.limits = TenantLimits {
            reads_per_second: limit()?,
            log_bytes_per_second: limit()?,
            stored_bytes: limit()?,
            commits_per_second: None,
        };
        if header.settings.limits.is_unlimited() {
            return Err(Malformed("it announces limits and has none"));
        }
        header.promised_log_bytes = fields.varint()?;
    }
    if flags & HAS_SUCCESSION != 0 {
        header.succession.tokens_from_unix_ms = fields.varint()?;
        header.succession.deleted_unix_ms = fields.varint()?;
    }
    let origin = (flags & HAS_ORIGIN != 0).then(|| fields.varint().map(Generation)).transpose()?;
    header.succession.id = match flags & HAS_ID {
        0 => header.derived_id(origin.unwrap_or(header.namespace.created)),
        _ => TenantId(fields.u64()?),
    };
    if flags & HAS_GAPS != 0 {
        for _ in 0..fields.varint()? {
            let gap = [fields.varint()?, fields.varint()?];
            header.succession.gaps = header.succession.gaps.with([gap]);
        }
    }
    header.successor =
        (flags & HAS_SUCCESSOR != 0).then(|| fields.u32().map(SuccessorId)).transpose()?;
    if flags & HAS_NAMED != 0 {
        header.succession.named_unix_ms = fields.varint()?;
    }
    if flags & HAS_EXPIRY != 0 {
        let unix_ms = NonZeroU64::new(fields.varint()?).ok_or(Malformed("its expiry is 0"))?;
        header.settings.expires_unix_ms = Some(unix_ms);
    }
    if flags & HAS_COMMITS != 0 {
        (header.usage.commits, header.usage.other_requests) = (fields.varint()?, fields.varint()?);
        header.settings.limits.commits_per_second = NonZeroU64::new(fields.varint()?);
    }
    Ok(header)
}

fn put_choice<T: PartialEq>(out: &mut Vec<u8>, choices: &[T], chosen: T) {
    out.push(choices.iter().take_while(|&choice| *choice != chosen).count() as u8);
}

/// The checksum has been verified, so an unknown choice is a later version's, and is not damage.
fn choice<T: Copy>(fields: &mut Cursor<'_>, choices: &[T]) -> Result<T, Malformed> {
    choices.get(usize::from(fields.u8()?)).copied().ok_or(Malformed::LATER_FORMAT)
}

fn put_ancestry(out: &mut Vec<u8>, ancestry: &[Ancestor]) {
    put_varint(out, ancestry.len() as u64);
    let mut number = 0;
    for ancestor in ancestry {
        put_step(out, &mut number, ancestor.attach_number);
        out.extend_from_slice(&ancestor.nonce.0.to_le_bytes());
    }
}

fn ancestry(fields: &mut Cursor<'_>, own_number: u64) -> Result<Vec<Ancestor>, Malformed> {
    let mut number = 0;
    let ancestry = list(fields, MOST_ANCESTORS, |fields| {
        Ok(Ancestor { attach_number: step(fields, &mut number)?, nonce: Nonce(fields.u128()?) })
    })?;
    let rises = ancestry.is_sorted_by(|older, newer| older.attach_number < newer.attach_number);
    if !rises || number > own_number || ancestry.first().is_none_or(|it| it.attach_number == 0) {
        return Err(Malformed("its ancestry does not rise to its own attachment"));
    }
    Ok(ancestry)
}

fn put_retired(out: &mut Vec<u8>, retired: &Retired) {
    put_choice(out, &REASONS, retired.reason);
    put_numbers(out, [retired.number, retired.highest_generation.0, retired.expires_seconds]);
    put_numbers(out, [retired.created.0, retired.incarnation.0, retired.durable.0]);
}

fn retired(fields: &mut Cursor<'_>) -> Result<Retired, Malformed> {
    Ok(Retired {
        reason: choice(fields, &REASONS)?,
        number: fields.varint()?,
        highest_generation: Generation(fields.varint()?),
        expires_seconds: fields.varint()?,
        created: Generation(fields.varint()?),
        incarnation: Incarnation(fields.varint()?),
        durable: Lsn(fields.varint()?),
    })
}

fn source(fields: &mut Cursor<'_>) -> Result<Source, Malformed> {
    Ok(Source {
        namespace: namespace(fields)?,
        incarnation: Incarnation(fields.varint()?),
        branch_point: Lsn(fields.varint()?),
        history_from: Lsn(fields.varint()?),
    })
}

fn restored_from(fields: &mut Cursor<'_>) -> Result<RestoredFrom, Malformed> {
    Ok(RestoredFrom {
        incarnation: Incarnation(fields.varint()?),
        number: fields.varint()?,
        lsn: Lsn(fields.varint()?),
        nonce: Nonce(fields.u128()?),
    })
}

fn put_settings(out: &mut Vec<u8>, settings: TenantSettings) {
    match settings.layer_bytes {
        None => put_varint(out, 0),
        Some(bytes) => put_numbers(out, [1, bytes]),
    }
    match settings.retention {
        Retention::Seconds(seconds) => put_numbers(out, [0, seconds]),
        Retention::Positions { positions, min_seconds } => {
            put_numbers(out, [2, positions, min_seconds])
        }
    }
}

/// Settings other than limits and the expiry are stored in the same way in every version.
pub(crate) fn settings(fields: &mut Cursor<'_>) -> Result<TenantSettings, Malformed> {
    let layer_bytes = match fields.varint()? {
        0 => None,
        1 => Some(fields.varint()?),
        _ => return Err(Malformed::LATER_FORMAT),
    };
    let retention = match fields.varint()? {
        0 => Retention::Seconds(fields.varint()?),
        // Written before retention by positions had a minimum period.
        1 => Retention::positions(fields.varint()?),
        2 => Retention::Positions { positions: fields.varint()?, min_seconds: fields.varint()? },
        _ => return Err(Malformed::LATER_FORMAT),
    };
    Ok(TenantSettings { layer_bytes, retention, ..TenantSettings::default() })
}

fn put_marks(out: &mut Vec<u8>, marks: &[Mark]) {
    put_varint(out, marks.len() as u64);
    let mut lsn = 0;
    for mark in marks {
        put_step(out, &mut lsn, mark.lsn.0);
        out.extend_from_slice(&mark.digest.0.to_le_bytes());
    }
}

/// Marks are stored in the same way in every version.
pub(crate) fn marks(fields: &mut Cursor<'_>) -> Result<Vec<Mark>, Malformed> {
    let mut lsn = 0;
    let marks = list(fields, RECENT_MARKS, |fields| {
        Ok(Mark { lsn: Lsn(step(fields, &mut lsn)?), digest: Digest(fields.u64()?) })
    })?;
    if marks.is_empty() || !marks.is_sorted_by(|older, newer| older.lsn < newer.lsn) {
        return Err(Malformed("its marks do not rise to a durable one"));
    }
    Ok(marks)
}
