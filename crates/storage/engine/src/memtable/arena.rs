//! Words that one thread adds to while others read them, with no lock.
//!
//! Nothing is ever moved or freed before the whole is. A reader may look at any word whose address it
//! has been given. Words that hold a record's bytes are written once, before their address is shown to
//! anybody, so they are copied and read as plain bytes. Only the model checker goes word by word.

use tidewell_resources::{CHUNK_BYTES, ChunkPool, Words};

use self::as_bytes::{read_bytes, write_bytes};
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

    /// Allots words for `bytes`, which nothing may change afterwards.
    #[inline]
    pub fn store(&self, fill: &mut Fill, bytes: &[u8]) -> Address {
        let count = bytes.len().div_ceil(WORD_BYTES);
        let address = self.allot(fill, count);
        write_bytes(self.words(address, count), bytes);
        address
    }

    /// Shows `look` the `length` bytes for which [`Arena::store`] returned `address`.
    #[inline]
    pub fn with_bytes<T>(
        &self,
        address: Address,
        length: usize,
        look: impl FnOnce(&[u8]) -> T,
    ) -> T {
        look(&read_bytes(self.words(address, length.div_ceil(WORD_BYTES)))[..length])
    }

    #[inline]
    pub fn words(&self, address: Address, count: usize) -> &[AtomicU64] {
        let (chunk, offset) = (address as usize / CHUNK_WORDS, address as usize % CHUNK_WORDS);
        &self.chunks[chunk][offset..offset + count]
    }
}

#[cfg(not(feature = "loom"))]
#[expect(
    unsafe_code,
    reason = "copying word by word was a twentieth of the cost of a small record"
)]
mod as_bytes {
    use super::AtomicU64;

    #[inline]
    pub fn write_bytes(words: &[AtomicU64], bytes: &[u8]) {
        assert!(bytes.len() <= size_of_val(words));
        // SAFETY: atomics may be written through a shared reference, and these have just been
        // allotted, so no other thread has their address.
        unsafe { words.as_ptr().cast::<u8>().cast_mut().copy_from(bytes.as_ptr(), bytes.len()) }
    }

    #[inline]
    pub fn read_bytes(words: &[AtomicU64]) -> &[u8] {
        // SAFETY: the words are initialised, and were last written before their address was published.
        unsafe { std::slice::from_raw_parts(words.as_ptr().cast(), size_of_val(words)) }
    }
}

#[cfg(feature = "loom")]
mod as_bytes {
    use std::sync::atomic::Ordering::Relaxed;

    use super::{AtomicU64, WORD_BYTES};

    pub fn write_bytes(words: &[AtomicU64], bytes: &[u8]) {
        for (word, piece) in words.iter().zip(bytes.chunks(WORD_BYTES)) {
            word.store(piece.iter().rev().fold(0, |all, &it| all << 8 | u64::from(it)), Relaxed);
        }
    }

    pub fn read_bytes(words: &[AtomicU64]) -> Vec<u8> {
        words.iter().flat_map(|word| word.load(Relaxed).to_le_bytes()).collect()
    }
}
