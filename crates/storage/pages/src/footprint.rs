//! What an append will take in a table, worked out from its records before any is inserted.
//!
//! It assumes that the table has none of their pages yet. A tail or a leaf that is there already takes
//! less on average, although one record can make it grow by a whole step.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use tidewell_types::PageNo;

use crate::entry::Entry;
use crate::leaf::{GROWTH, LeafNo};
use crate::page_set::BYTES_PER_PAGE;
use crate::pool::LEAF_BYTES;
use crate::span::HEADER_BYTES;

/// A tail has room for this much more than its records, and for an eighth of those.
const TAIL_ROOM_BYTES: usize = 256;

/// See the module's description. The default takes every record for one of a new page, unless it has
/// the page of the record before. That is cheaper, and good enough for a thousand records.
#[derive(Default)]
pub struct Footprint {
    record_bytes: usize,
    pages: DistinctCounter,
    leaves: DistinctCounter,
}

impl Footprint {
    /// For so many bytes of WAL. Clients must not know `seed`.
    pub fn for_wal(bytes: usize, seed: u64) -> Footprint {
        // A record has at least 8 bytes, so there are more bits than records.
        let words = bytes / 8 / 64;
        let counter = || DistinctCounter {
            bits: vec![0; words],
            hasher: FixedState::with_seed(seed),
            ..DistinctCounter::default()
        };
        Footprint { record_bytes: 0, pages: counter(), leaves: counter() }
    }

    /// Counts the next record.
    #[inline]
    pub fn add(&mut self, page: PageNo, record_bytes: usize) {
        self.record_bytes += HEADER_BYTES + record_bytes;
        self.pages.add(page.0);
        self.leaves.add(LeafNo::of(page).0);
    }

    /// The memory that the records will take.
    pub fn bytes(&self) -> u64 {
        let (pages, leaves) = (self.pages.most(), self.leaves.most());
        let spare_entries = pages.saturating_sub(leaves).min((GROWTH - 1) * leaves);
        let tails = self.record_bytes + self.record_bytes / 8 + pages * TAIL_ROOM_BYTES;
        let entries = (pages + spare_entries) * size_of::<Entry>();
        (tails + entries + pages * BYTES_PER_PAGE + leaves * LEAF_BYTES) as u64
    }
}

/// Bounds how many different numbers it has seen: by their runs, and by linear counting (Whang and
/// others) if it has any bits.
#[derive(Default)]
struct DistinctCounter {
    previous: Option<u64>,
    runs: usize,
    bits: Vec<u64>,
    hasher: FixedState,
}

impl DistinctCounter {
    #[inline]
    fn add(&mut self, number: u64) {
        if self.previous.replace(number) == Some(number) {
            return;
        }
        self.runs += 1;
        if !self.bits.is_empty() {
            let hash = u128::from(self.hasher.hash_one(number));
            let bit = ((hash * 64 * self.bits.len() as u128) >> u64::BITS) as usize;
            self.bits[bit / 64] |= 1 << (bit % 64);
        }
    }

    /// A little above the true number.
    fn most(&self) -> usize {
        let all = 64.0 * self.bits.len() as f64;
        match self.bits.iter().map(|word| u64::from(word.count_zeros())).sum::<u64>() {
            0 => self.runs,
            clear => self.runs.min((all * (all / clear as f64).ln() + 4.0 * all.sqrt()) as usize),
        }
    }
}
