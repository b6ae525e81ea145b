//! An ordered set of pages, with one bitmap for each leaf.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use tidewell_types::PageNo;

use crate::leaf::{LeafNo, bit_of};

/// What a leaf takes in a B-tree whose nodes are half full.
pub const BYTES_PER_LEAF: usize = 40;

/// See the module's description.
#[derive(Default)]
pub struct PageSet {
    leaves: BTreeMap<LeafNo, u64>,
    pages: usize,
}

impl Extend<PageNo> for PageSet {
    fn extend<I: IntoIterator<Item = PageNo>>(&mut self, pages: I) {
        pages.into_iter().for_each(|page| _ = self.insert(page));
    }
}

impl PageSet {
    /// Adds a page, and returns the memory that this has taken.
    #[inline]
    pub fn insert(&mut self, page: PageNo) -> usize {
        let mask = self.leaves.entry(LeafNo::of(page)).or_default();
        let before = std::mem::replace(mask, *mask | bit_of(page));
        self.pages += usize::from(before != *mask);
        if before == 0 { BYTES_PER_LEAF } else { 0 }
    }

    /// How many pages it has.
    pub fn pages(&self) -> usize {
        self.pages
    }

    /// Its first leaf above `previous`, with that leaf's pages in order. So a long loop over a shared
    /// set need not hold its lock.
    pub fn next_leaf(
        &self,
        previous: Option<LeafNo>,
    ) -> Option<(LeafNo, impl Iterator<Item = PageNo> + Clone + use<>)> {
        let mut later = self.leaves.range((previous.map_or(Unbounded, Excluded), Unbounded));
        later.next().map(|(&leaf, &mask)| (leaf, leaf.pages(mask)))
    }
}
