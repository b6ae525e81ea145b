//! The pages that have changed in one stretch of the WAL.
//!
//! An append only adds to the end of a list, since searching an ordered set would wait for memory at
//! every page. The list is sorted when it is flushed. It is kept in chunks, so that no step copies or
//! sorts millions of pages.

use std::sync::Arc;

use itertools::Itertools;
use smallvec::SmallVec;
use tidewell_types::PageNo;

use crate::leaf::LeafNo;
use crate::span::TailEnd;

/// Sorting this many takes a few hundred microseconds.
const PAGES_PER_CHUNK: usize = 16 << 10;
/// A chunk grows by doubling.
pub const BYTES_PER_PAGE: usize = 2 * size_of::<ChangedPage>();

/// A page, and where its first change in the stretch went.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChangedPage {
    /// The page.
    pub page: PageNo,
    pub(crate) earlier_end: TailEnd,
}

/// The changed pages of one leaf, in order.
pub type ChangedLeaf = SmallVec<[ChangedPage; 8]>;

/// See the module's description. A clone shares all but the newest chunk, which sorting closes.
#[derive(Clone, Default)]
pub struct PageSet {
    closed_chunks: Vec<Arc<Vec<ChangedPage>>>,
    newest_chunk: Vec<ChangedPage>,
    closed_pages: usize,
}

impl Extend<ChangedPage> for PageSet {
    /// None of the pages may be in the set already.
    fn extend<I: IntoIterator<Item = ChangedPage>>(&mut self, pages: I) {
        for page in pages {
            if self.newest_chunk.len() == PAGES_PER_CHUNK {
                self.close_chunk();
            }
            self.newest_chunk.push(page);
        }
    }
}

impl PageSet {
    /// How many pages it has.
    pub fn pages(&self) -> usize {
        self.closed_pages + self.newest_chunk.len()
    }

    /// Where the next page will probably go.
    pub fn end_address(&self) -> usize {
        self.newest_chunk.as_ptr_range().end.addr()
    }

    fn close_chunk(&mut self) {
        self.closed_pages += self.newest_chunk.len();
        self.closed_chunks.push(std::mem::take(&mut self.newest_chunk).into());
    }

    /// The most memory that they take.
    pub fn memory_bytes(&self) -> usize {
        self.pages() * BYTES_PER_PAGE
    }

    /// Sorts the chunk with this number, and tells whether there is another after it.
    pub fn sort_chunk(&mut self, number: usize) -> bool {
        if !self.newest_chunk.is_empty() {
            self.close_chunk();
        }
        if let Some(chunk) = self.closed_chunks.get_mut(number) {
            Arc::make_mut(chunk).sort_unstable_by_key(|it| it.page);
        }
        number + 1 < self.closed_chunks.len()
    }

    /// Its pages, in no order.
    pub fn into_pages(self) -> impl Iterator<Item = PageNo> {
        self.into_chunks().flatten().map(|it| it.page)
    }

    /// Its pages in order and by leaf. Every chunk must have been [sorted](PageSet::sort_chunk).
    pub fn into_leaves(self) -> impl Iterator<Item = (LeafNo, ChangedLeaf)> {
        let is_before: fn(&ChangedPage, &ChangedPage) -> bool = |a, b| a.page < b.page;
        self.into_chunks().kmerge_by(is_before).peekable().batching(|pages| {
            let leaf = LeafNo::of(pages.peek()?.page);
            Some((leaf, pages.peeking_take_while(|it| LeafNo::of(it.page) == leaf).collect()))
        })
    }

    fn into_chunks(self) -> impl Iterator<Item = impl Iterator<Item = ChangedPage>> {
        let newest = Some(self.newest_chunk).filter(|it| !it.is_empty()).map(Arc::new);
        let chunks = self.closed_chunks.into_iter().chain(newest);
        chunks.map(|chunk| (0..chunk.len()).map(move |at| chunk[at]))
    }
}

#[cfg(all(test, not(feature = "loom")))]
mod tests {
    use super::*;

    #[test]
    fn the_pages_of_several_chunks_come_back_in_order_and_by_leaf() {
        let pages = Vec::from_iter((0..5 * PAGES_PER_CHUNK as u64 / 2).map(|it| PageNo(3 * it)));
        let (mut shuffled, mut set) = (pages.clone(), PageSet::default());
        fastrand::Rng::with_seed(1).shuffle(&mut shuffled);
        for some in shuffled.chunks(1000) {
            set.extend(
                some.iter().map(|&page| ChangedPage { page, earlier_end: TailEnd::default() }),
            );
        }
        let unsorted = set.clone();
        assert_eq!((0..).take_while(|&chunk| set.sort_chunk(chunk)).count(), 2);
        assert_eq!(set.pages(), pages.len());
        let leaves =
            set.into_leaves().map(|(leaf, own)| (leaf, own.iter().map(|it| it.page).collect()));
        let expected = pages.chunk_by(|a, b| LeafNo::of(*a) == LeafNo::of(*b));
        assert!(leaves.eq(expected.map(|own| (LeafNo::of(own[0]), own.to_vec()))));
        assert!(unsorted.into_pages().eq(shuffled));
    }
}
