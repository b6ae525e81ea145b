//! What an append will take in a memtable, worked out from its records before any is inserted.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use tidewell_types::PageNo;

use super::segment::most_arena_bytes;

/// What a page takes of a directory that is two thirds full.
const DIRECTORY_BYTES: usize = 36;

/// The most that a memtable needs for a record of this length. It needs less if the record compresses.
pub fn most_bytes_for_record(length: usize) -> u64 {
    let [first_bytes, later_bytes] = most_arena_bytes(length);
    later_bytes.max(first_bytes + DIRECTORY_BYTES) as u64
}

/// Estimates how many different pages an append changes, by linear counting (Whang and others).
///
/// The directory is then made once, at its final size. One that grew step by step would end up to half
/// too large, and exist twice while it was copied.
pub struct PageCounter {
    bits: Vec<u64>,
    set_bits: usize,
    hasher: FixedState,
}

impl PageCounter {
    /// A counter for this much log, which takes a 64th as much. Clients must not know `seed`.
    pub fn for_log(bytes: usize, seed: u64) -> PageCounter {
        let bits = vec![0; bytes / 8 / 64 + 1];
        PageCounter { bits, set_bits: 0, hasher: FixedState::with_seed(seed) }
    }

    pub fn add(&mut self, page: PageNo) {
        let bit = ((u128::from(self.hasher.hash_one(page)) * 64 * self.bits.len() as u128) >> 64)
            as usize;
        let (word, mask) = (&mut self.bits[bit / 64], 1 << (bit % 64));
        self.set_bits += usize::from(*word & mask == 0);
        *word |= mask;
    }

    /// A little above the true number. There are more bits than records, so some bits are always clear.
    pub fn pages(&self) -> usize {
        let all = 64.0 * self.bits.len() as f64;
        let estimate = all * (all / (all - self.set_bits as f64)).ln();
        (estimate + 4.0 * all.sqrt()) as usize
    }
}
