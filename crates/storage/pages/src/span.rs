//! A span: a base, and the records above it in one contiguous tail.
//!
//! ```text
//! base   = packed_page checksum:u32
//! tail   = record*
//! record = lsn:u48 length:u16 bytes{length}
//! ```
//!
//! A record keeps the low 48 bits of its LSN, and the span's start gives the rest.
//!
//! Bases and tails can stay in memory for days and then become durable images. So both have a
//! CRC-32C, which is verified at every use.

use std::cell::RefCell;

use crc_fast::crc32_iscsi;
use tidewell_resources::{Arena, Buffer};
use tidewell_types::Lsn;

use crate::spill::Place;

pub const HEADER_BYTES: usize = size_of::<u64>();
const LSN_BITS: u32 = 48;
const LSN_MASK: u64 = (1 << LSN_BITS) - 1;
/// A longer chain goes on in another span, which bounds what is copied or checked under a lock.
pub const MOST_TAIL_BYTES: usize = 16 << 10;

/// A base or a tail has failed its checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the versions of a page were damaged in memory")]
pub struct Damaged;

/// A whole page in its packed form, in the pool's memory.
pub struct Base(pub(crate) Buffer);

impl Base {
    pub(crate) fn of_packed(arena: &Arena, packed: &[u8]) -> Base {
        Base(arena.copy_of(&[packed, &crc32_iscsi(packed).to_le_bytes()]))
    }

    pub(crate) fn of_record(arena: &Arena, record: &[u8], pack: fn(&[u8], &mut Vec<u8>)) -> Base {
        thread_local!(static PACKED: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
        PACKED.with_borrow_mut(|packed| {
            packed.clear();
            pack(record, packed);
            Base::of_packed(arena, packed)
        })
    }

    /// The memory that it takes.
    pub fn memory_bytes(&self) -> usize {
        self.0.capacity()
    }

    #[inline]
    pub(crate) fn packed(&self) -> Result<&[u8], Damaged> {
        let (packed, checksum) = self.0.split_last_chunk().ok_or(Damaged)?;
        (crc32_iscsi(packed).to_le_bytes() == *checksum).then_some(packed).ok_or(Damaged)
    }
}

/// What lies beneath a span's tail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// A base in the WAL. Records of its own entry may follow it.
    Logged,
    /// The page as of the span's start, which a flush writes to bound the page's chain.
    Materialized,
    /// The page as of the span's start, which a flush does not write.
    Cached,
    /// The span before, whose tail had no more room.
    Continued,
}

pub struct Span {
    /// No record of the tail is lower, and no record of an earlier span is higher.
    pub start: Lsn,
    /// `None` in a continued span, or if only the layers have it.
    pub base: Option<Base>,
    /// Where its base has been [spilled](crate::spill).
    pub place: Option<Place>,
    pub tail: Option<Buffer>,
    tail_checksum: u32,
    pub records: u16,
    pub origin: Origin,
    /// Whether a reader has computed its base, which then serves only other readers.
    pub is_computed: bool,
}

impl Span {
    pub fn new(start: Lsn, origin: Origin, base: Option<Base>) -> Span {
        let (place, tail, is_computed) = (None, None, false);
        Span { start, base, place, tail, tail_checksum: 0, records: 0, origin, is_computed }
    }

    pub fn tail_bytes(&self) -> usize {
        self.tail.as_ref().map_or(0, |tail| tail.len())
    }

    pub fn tail_capacity(&self) -> usize {
        self.tail.as_ref().map_or(0, Buffer::capacity)
    }

    #[inline]
    pub fn has_room_for(&self, lsn: Lsn, record: &[u8]) -> bool {
        self.tail_bytes() + HEADER_BYTES + record.len() <= MOST_TAIL_BYTES
            && lsn.0 - self.start.0 <= LSN_MASK
    }

    /// The record's length must fit 16 bits, as it does in the WAL.
    #[inline]
    pub fn push(&mut self, arena: &Arena, lsn: Lsn, record: &[u8]) {
        let header = lsn.0 & LSN_MASK | (record.len() as u64) << LSN_BITS;
        arena.append(&mut self.tail, &[&header.to_le_bytes(), record]);
        // Reading the copy would wait for the tail's memory, which is usually cold.
        self.tail_checksum = crate::checksum::extend(self.tail_checksum, header, record);
        self.records += 1;
    }

    #[inline]
    pub fn records(&self) -> Result<Records<'_>, Damaged> {
        let tail = self.tail.as_deref().unwrap_or_default();
        let is_intact = tail.is_empty() || crc32_iscsi(tail) == self.tail_checksum;
        is_intact.then_some(Records { start: self.start, rest: tail }).ok_or(Damaged)
    }

    /// Moves the records above `lsn` to a new span with no base, which starts at the last record
    /// that stays. `None` if none would stay.
    pub fn split_after(&mut self, arena: &Arena, lsn: Lsn) -> Result<Option<Span>, Damaged> {
        // A tail that stays as it is will be verified at its next use.
        let mut unverified =
            Records { start: self.start, rest: self.tail.as_deref().unwrap_or_default() };
        if unverified.next().is_some_and(|(first, _)| first > lsn) {
            return Ok(None);
        }
        let (mut records, mut kept, mut kept_bytes, mut last) = (self.records()?, 0, 0, None);
        let whole = records.rest;
        while let Some((at, _)) = records.next().filter(|&(at, _)| at <= lsn) {
            (kept, kept_bytes, last) = (kept + 1, whole.len() - records.rest.len(), Some(at));
        }
        let Some(start) = last else { return Ok(None) };
        let mut later = Span::new(start, Origin::Cached, None);
        if kept < self.records {
            let (lower, upper) = whole.split_at(kept_bytes);
            arena.append(&mut later.tail, &[upper]);
            (later.tail_checksum, later.records) = (crc32_iscsi(upper), self.records - kept);
            (self.tail, self.tail_checksum) = (Some(arena.copy_of(&[lower])), crc32_iscsi(lower));
            self.records = kept;
        }
        Ok(Some(later))
    }
}

/// Where a tail ended at some time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TailEnd {
    checksum: u32,
    bytes: u16,
    /// A tail that is split or extended downwards gets another start.
    start_hash: u16,
}

impl Span {
    #[inline]
    pub fn tail_end(&self) -> TailEnd {
        let (bytes, start_hash) = (self.tail_bytes() as u16, self.start_hash());
        TailEnd { checksum: self.tail_checksum, bytes, start_hash }
    }

    /// What has probably been added to the tail since `end`.
    #[inline]
    pub fn bytes_after(&self, end: TailEnd) -> Option<&[u8]> {
        self.tail
            .as_deref()?
            .get(end.bytes.into()..)
            .filter(|_| end.start_hash == self.start_hash())
    }

    /// The records that have been added since `end`, without a look at the earlier ones. `None` if they
    /// do not take the checksum from there to where it is now, as when the tail has been split meanwhile.
    #[inline]
    pub fn records_after(&self, end: TailEnd) -> Option<Records<'_>> {
        let rest = self.bytes_after(end)?;
        let (&header, bytes) = rest.split_first_chunk()?;
        let checksum = crate::checksum::extend(end.checksum, u64::from_le_bytes(header), bytes);
        (checksum == self.tail_checksum).then_some(Records { start: self.start, rest })
    }

    #[inline]
    fn start_hash(&self) -> u16 {
        (self.start.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> LSN_BITS) as u16
    }
}

/// The records of a tail that has passed its checksum, with their LSNs.
pub struct Records<'a> {
    start: Lsn,
    rest: &'a [u8],
}

impl<'a> Iterator for Records<'a> {
    type Item = (Lsn, &'a [u8]);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let (header, rest) = self.rest.split_first_chunk()?;
        let header = u64::from_le_bytes(*header);
        let record;
        (record, self.rest) = rest.split_at_checked((header >> LSN_BITS) as usize)?;
        Some((Lsn(self.start.0 + (header.wrapping_sub(self.start.0) & LSN_MASK)), record))
    }
}
