//! A leaf: the entries of up to 64 adjacent pages of one tenant, which share a lock.
//!
//! Only the pages that have an entry take room. A bitmap says which those are, and a page's rank in
//! the bitmap is its place in the array.

use std::sync::Arc;

use tidewell_types::PageNo;

use crate::entry::Entry;
use crate::table::Owner;

const LEAF_PAGES: u64 = u64::BITS as u64;
/// The array grows by this many entries at a time, once it has as many.
pub const GROWTH: usize = 8;

/// The number of a leaf within its tenant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LeafNo(pub(crate) u64);

impl LeafNo {
    /// The leaf that `page` belongs to.
    #[inline]
    pub fn of(page: PageNo) -> LeafNo {
        LeafNo(page.0 / LEAF_PAGES)
    }

    /// Deals leaves out evenly among so many `shards`.
    #[inline]
    pub fn shard_among(self, shards: usize) -> usize {
        // Multiples of the golden ratio are spread evenly, and this needs no division.
        ((u128::from(self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15)) * shards as u128) >> u64::BITS)
            as usize
    }

    /// Its pages whose bits are set in `mask`, in order.
    pub(crate) fn pages(self, mut mask: u64) -> impl Iterator<Item = PageNo> + Clone {
        std::iter::from_fn(move || {
            let lowest = (mask != 0).then(|| mask.trailing_zeros())?;
            mask &= mask - 1;
            Some(PageNo(self.0 * LEAF_PAGES + u64::from(lowest)))
        })
    }
}

#[inline]
pub fn bit_of(page: PageNo) -> u64 {
    1 << (page.0 % LEAF_PAGES)
}

pub struct Leaf {
    pub owner: Arc<Owner>,
    pub number: LeafNo,
    pub present: u64,
    entries: Vec<Entry>,
}

impl Leaf {
    pub fn new(owner: Arc<Owner>, number: LeafNo) -> Leaf {
        Leaf { owner, number, present: 0, entries: Vec::new() }
    }

    /// The memory of its array.
    pub fn memory_bytes(&self) -> usize {
        self.entries.capacity() * size_of::<Entry>()
    }

    /// The place of `page` in the array, until an entry is added or removed.
    #[inline]
    pub fn rank(&self, page: PageNo) -> usize {
        (self.present & (bit_of(page) - 1)).count_ones() as usize
    }

    #[inline]
    pub fn has(&self, page: PageNo) -> bool {
        self.present & bit_of(page) != 0
    }

    /// Finding an entry does not touch its memory.
    #[inline]
    pub fn get(&mut self, page: PageNo) -> Option<&mut Entry> {
        let rank = self.has(page).then(|| self.rank(page))?;
        self.entries.get_mut(rank)
    }

    /// The entry with this [rank](Leaf::rank).
    #[inline]
    pub fn at(&mut self, rank: usize) -> &mut Entry {
        &mut self.entries[rank]
    }

    /// `page` must have no entry yet.
    pub fn insert(&mut self, page: PageNo, entry: Entry) {
        if self.entries.len() == self.entries.capacity() {
            self.entries.reserve_exact(self.entries.len().clamp(1, GROWTH));
        }
        self.entries.insert(self.rank(page), entry);
        self.present |= bit_of(page);
    }

    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// Removes the entries that `keep` refuses.
    pub fn retain(&mut self, mut keep: impl FnMut(PageNo, &mut Entry) -> bool) {
        let mut pages = self.number.pages(self.present);
        self.entries.retain_mut(|entry| {
            let page = pages.next().expect("each entry has a bit");
            let is_kept = keep(page, entry);
            self.present ^= if is_kept { 0 } else { bit_of(page) };
            is_kept
        });
        if self.entries.len() <= self.entries.capacity() / 2 {
            self.entries.shrink_to_fit();
        }
    }
}
