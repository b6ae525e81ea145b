//! The bytes of an open layer's records, end to end in chunks, with the long ones compressed.
//!
//! Images are a few of a log's records and most of its bytes. Whatever the log does not take, the
//! cache gets.

use std::cell::RefCell;
use std::ops::Range;

use tidewell_residency::{CHUNK_BYTES, Chunk, Chunks, MAX_GROWTH_BYTES, pack, unpack};
use tidewell_types::{Lsn, PageNo};

/// A shorter record gains too little from being compressed by itself.
const PACKED_BYTES: Range<usize> = 1 << 10..u16::MAX as usize - MAX_GROWTH_BYTES;
const SMALLEST_CHUNK_BYTES: usize = 512;
const IS_BASE: u32 = 1;
const IS_PACKED: u32 = 2;
const FLAG_BITS: u32 = 2;

/// A record as it will be stored.
#[derive(Clone, Copy)]
pub struct Parcel<'a> {
    pub page: PageNo,
    pub lsn: Lsn,
    bytes: &'a [u8],
    flags: u32,
}

/// Records that are being made ready, which needs no lock.
#[derive(Default)]
pub struct Parcels {
    bytes: Vec<u8>,
    labels: Vec<(PageNo, Lsn, u16, u32)>,
}

impl Parcels {
    /// With room for this much encoded log.
    pub fn for_log(bytes: usize) -> Parcels {
        Parcels { bytes: Vec::with_capacity(bytes), labels: Vec::with_capacity(bytes / 128) }
    }

    /// The length of `record` must fit 16 bits, as it does in the log.
    pub fn push(&mut self, page: PageNo, lsn: Lsn, record: &[u8], is_base: bool) {
        let (start, mut flags) = (self.bytes.len(), if is_base { IS_BASE } else { 0 });
        if PACKED_BYTES.contains(&record.len()) {
            pack(record, &mut self.bytes);
            flags |= IS_PACKED;
        } else {
            self.bytes.extend_from_slice(record);
        }
        self.labels.push((page, lsn, (self.bytes.len() - start) as u16, flags));
    }

    pub fn len(&self) -> usize {
        self.labels.len()
    }

    pub fn is_empty(&self) -> bool {
        self.labels.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = Parcel<'_>> {
        self.labels.iter().scan(&self.bytes[..], |rest, &(page, lsn, length, flags)| {
            Some(Parcel { page, lsn, bytes: rest.split_off(..usize::from(length))?, flags })
        })
    }
}

/// Where a record is stored.
#[derive(Clone, Copy)]
pub struct Place {
    chunk_and_flags: u32,
    offset: u16,
    length: u16,
}

impl Place {
    pub fn is_base(self) -> bool {
        self.chunk_and_flags & IS_BASE != 0
    }
}

pub struct Records {
    pool: Chunks,
    chunks: Vec<Chunk>,
    /// How much of the last chunk is used.
    filled: usize,
    memory_bytes: usize,
}

impl Records {
    pub fn new(pool: Chunks) -> Records {
        Records { pool, chunks: Vec::new(), filled: 0, memory_bytes: 0 }
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn add(&mut self, Parcel { bytes, flags, .. }: Parcel) -> Place {
        if self.chunks.last().is_none_or(|last| self.filled + bytes.len().max(1) > last.len()) {
            // Thousands of tenants trickle, so chunks start small and double.
            let wanted = self.memory_bytes.max(bytes.len()).max(SMALLEST_CHUNK_BYTES);
            let chunk =
                if wanted < CHUNK_BYTES / 2 { Chunk::small(wanted) } else { self.pool.take() };
            (self.filled, self.memory_bytes) = (0, self.memory_bytes + chunk.len());
            self.chunks.push(chunk);
        }
        let (chunk, offset) = (self.chunks.len() - 1, self.filled);
        self.filled += bytes.len();
        self.chunks[chunk][offset..self.filled].copy_from_slice(bytes);
        let chunk_and_flags = (chunk as u32) << FLAG_BITS | flags;
        Place { chunk_and_flags, offset: offset as u16, length: bytes.len() as u16 }
    }

    /// A page's records lie all over memory. Touching them first lets their cache misses overlap.
    pub fn touch(&self, places: impl Iterator<Item = Place>) {
        let lines = places.map(|place| self.stored(place)).map(|bytes| {
            bytes.iter().step_by(64).chain(bytes.last()).fold(0, |all, byte| all | byte)
        });
        std::hint::black_box(lines.fold(0, |all, byte| all | byte));
    }

    /// Shows `look` the record as it was in the log.
    pub fn with<T>(&self, place: Place, look: impl FnOnce(&[u8]) -> T) -> T {
        if place.chunk_and_flags & IS_PACKED == 0 {
            return look(self.stored(place));
        }
        thread_local!(static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; PACKED_BYTES.end]));
        SCRATCH.with_borrow_mut(|scratch| look(unpack(self.stored(place), scratch)))
    }

    fn stored(&self, Place { chunk_and_flags, offset, length }: Place) -> &[u8] {
        &self.chunks[(chunk_and_flags >> FLAG_BITS) as usize][offset.into()..][..length.into()]
    }
}
