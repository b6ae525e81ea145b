//! Words that one thread adds to while others read them, with no lock.
//!
//! Nothing is ever moved or freed before the whole is. A reader may look at any word whose address it
//! has been given.

use tidewell_memory::{CHUNK_BYTES, ChunkPool, Words};

use crate::sync::AtomicU64;

pub const WORD_BYTES: usize = 8;
/// The most that can be allotted at once.
const CHUNK_WORDS: usize = CHUNK_BYTES / WORD_BYTES;
const SMALLEST_CHUNK_WORDS: usize = 64;

/// Where some words begin. There are enough for 32 GiB.
pub type Address = u32;

pub struct Arena {
    pool: ChunkPool,
    chunks: boxcar::Vec<Words>,
}

/// How far an arena is filled. Only its writer has one.
#[derive(Default)]
pub struct Fill {
    next: usize,
    end: usize,
    pub memory_bytes: usize,
}

impl Arena {
    pub fn new(pool: ChunkPool) -> Arena {
        Arena { pool, chunks: boxcar::Vec::new() }
    }

    /// Words with no defined contents.
    pub fn allot(&self, fill: &mut Fill, count: usize) -> Address {
        if fill.next + count.max(1) > fill.end {
            // Thousands of tenants trickle, so chunks start small and grow.
            let wanted = (fill.memory_bytes / WORD_BYTES / 2).max(count).max(SMALLEST_CHUNK_WORDS);
            let chunk = if wanted < CHUNK_WORDS / 8 {
                Words::small(wanted)
            } else {
                self.pool.take().into()
            };
            let length = chunk.len();
            fill.memory_bytes += length * WORD_BYTES;
            fill.next = self.chunks.push(chunk) * CHUNK_WORDS;
            fill.end = fill.next + length;
        }
        fill.next += count;
        Address::try_from(fill.next - count).expect("a layer is frozen long before that")
    }

    #[inline]
    pub fn words(&self, address: Address, count: usize) -> &[AtomicU64] {
        let (chunk, offset) = (address as usize / CHUNK_WORDS, address as usize % CHUNK_WORDS);
        &self.chunks[chunk][offset..offset + count]
    }
}
