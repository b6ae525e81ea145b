//! The pages of a frozen memtable in order, a few thousand at a time.
//!
//! There can be five million, and a list of them would take two fifths as much as the memtable. So each
//! *piece* of the directory is sorted by itself, as two bytes a page, and the pieces are merged on demand.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::quality::FixedState;
use tidewell_resources::{PROCESS_MEMORY, prefetch_memory};
use tidewell_types::PageNo;
use tokio::task::yield_now;

use super::page_index::{ENTRIES_PER_SLICE, PageIndex};
use super::{Memtable, VersionList};

/// A piece has this many entries, of which at most two thirds are used on average.
const PIECE_ENTRIES: usize = ENTRIES_PER_SLICE / 2 * 3;
/// How far ahead the entries of a piece are asked for.
const ENTRIES_AHEAD: usize = 4;
/// A sample has all the pages, or from about this many to twice as many.
const SAMPLE_PAGES: usize = 512;

pub struct SortedPages<'a> {
    memtable: &'a Memtable,
    directory: Arc<PageIndex>,
    /// For each piece, the offsets of the entries that are not in `heads` yet, by page.
    pieces: Vec<std::vec::IntoIter<u16>>,
    /// The next page of each piece, with that piece's number and the page's word.
    heads: BinaryHeap<Reverse<(PageNo, usize, u64)>>,
    /// Some of the pages, in order. The choice does not depend on the directory's random hash.
    pub sample: Vec<PageNo>,
}

impl<'a> SortedPages<'a> {
    /// Sorts the `count` pages of `memtable`, which must get no further ones.
    pub async fn of(memtable: &'a Memtable, count: usize) -> SortedPages<'a> {
        let directory = memtable.directory.load_full();
        let highest_sampled = u64::MAX / (count / SAMPLE_PAGES).max(1) as u64;
        let is_sampled = |page: &PageNo| FixedState::default().hash_one(page) <= highest_sampled;
        let (mut pieces, mut sample) = (Vec::new(), Vec::new());
        for entries in directory.entries().chunks(PIECE_ENTRIES) {
            if !pieces.is_empty() {
                yield_now().await;
                PROCESS_MEMORY.wait_for_room().await;
            }
            let used = entries.iter().zip(0..).filter_map(|(it, at)| Some((it.get()?.0, at)));
            let mut used: Vec<(PageNo, u16)> = used.collect();
            used.sort_unstable_by_key(|&(page, _)| page);
            let room = 4 * SAMPLE_PAGES - sample.len();
            sample.extend(used.iter().map(|&(page, _)| page).filter(is_sampled).take(room));
            pieces.push(Vec::from_iter(used.iter().map(|&(_, at)| at)).into_iter());
        }
        sample.sort_unstable();
        let mut sorted =
            SortedPages { memtable, directory, pieces, heads: BinaryHeap::new(), sample };
        (0..sorted.pieces.len()).for_each(|piece| sorted.advance(piece));
        sorted
    }

    /// The next pages.
    pub fn next_batch(&mut self) -> Option<Vec<(PageNo, VersionList<'a>)>> {
        let mut batch = Vec::new();
        while batch.len() < ENTRIES_PER_SLICE
            && let Some(Reverse((page, piece, word))) = self.heads.pop()
        {
            batch.push((page, self.memtable.history_at(word)));
            self.advance(piece);
        }
        (!batch.is_empty()).then_some(batch)
    }

    fn advance(&mut self, piece: usize) {
        if let Some(offset) = self.pieces[piece].next() {
            let entries = &self.directory.entries()[piece * PIECE_ENTRIES..];
            let later = self.pieces[piece].as_slice().get(ENTRIES_AHEAD);
            later.inspect(|&&later| prefetch_memory(&entries[usize::from(later)]));
            let (page, [word, _]) =
                entries[usize::from(offset)].get().expect("an entry is never removed");
            self.heads.push(Reverse((page, piece, word)));
        }
    }
}
