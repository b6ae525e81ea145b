//! The memory of one memtable. Nothing in it moves or is freed before the whole is.
//!
//! It deals in addresses, so that a reader gets from one part to the next without a table of chunks.
//! Such a table would double the cache misses of a read. Only [`segment`](super::segment) follows them.

use std::ops::Range;

use tidewell_resources::{CHUNK_BYTES, Chunk, ChunkPool, prefetch_memory_at};

/// Every address and size that it gives out is a multiple of this.
pub const WORD_BYTES: usize = 8;
/// An address fits this many bits. Linux maps nothing higher unless it is asked to.
pub const ADDRESS_BITS: u32 = 48;
const HINTED_BYTES: usize = 128;
const SMALLEST_CHUNK_BYTES: usize = 512;
/// Thousands of tenants trickle, so an arena grows by this share of its size until that is half a chunk.
const GROWTH_SHARE: usize = 8;

pub struct Arena {
    pool: ChunkPool,
    pooled: Vec<Chunk>,
    /// Only the capacity of these is used.
    small: Vec<Vec<u64>>,
    /// What is left of an earlier chunk, and of the newest.
    free: [Range<usize>; 2],
    memory_bytes: usize,
}

impl Arena {
    pub fn new(pool: ChunkPool) -> Arena {
        Arena { pool, pooled: Vec::new(), small: Vec::new(), free: [0..0, 0..0], memory_bytes: 0 }
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// Hints at what will be allotted for the next `records`.
    pub fn prefetch(&self, records: usize) {
        self.free.iter().for_each(|free| {
            prefetch_memory_at(free.start, free.len().min(records * HINTED_BYTES))
        });
    }

    /// Addresses with no defined contents that nobody else has: `wanted_bytes` of them, or the end of
    /// a chunk if that has `least_bytes`.
    #[inline]
    pub fn allot(&mut self, least_bytes: usize, wanted_bytes: usize) -> Range<usize> {
        let wanted_bytes = wanted_bytes.max(least_bytes).next_multiple_of(WORD_BYTES);
        if self.free.iter().all(|free| free.len() < least_bytes) {
            self.grow(wanted_bytes);
        }
        let free = &mut self.free[usize::from(self.free[0].len() < least_bytes)];
        let allotted = free.start..free.end.min(free.start + wanted_bytes);
        free.start = allotted.end;
        allotted
    }

    #[cold]
    fn grow(&mut self, least_bytes: usize) {
        let bytes = least_bytes.max(self.memory_bytes / GROWTH_SHARE).max(SMALLEST_CHUNK_BYTES);
        let (start, bytes) = if bytes >= CHUNK_BYTES / 2 && least_bytes <= CHUNK_BYTES {
            (self.pooled.push_mut(self.pool.take()).as_mut_ptr().expose_provenance(), CHUNK_BYTES)
        } else {
            // The allocator has four sizes for each power of two, and would waste the difference.
            let bytes = bytes.next_multiple_of(bytes.next_power_of_two() / 8);
            let words = self.small.push_mut(Vec::with_capacity(bytes / WORD_BYTES));
            (words.as_mut_ptr().expose_provenance(), bytes)
        };
        assert!((start + bytes) as u64 >> ADDRESS_BITS == 0, "the address {start:#x} is too high");
        self.memory_bytes += bytes;
        let rest = std::mem::replace(&mut self.free[1], start..start + bytes);
        if rest.len() > self.free[0].len() {
            self.free[0] = rest;
        }
    }
}
