//! The pages of a frozen memtable in order, a few thousand at a time.
//!
//! There can be five million, and a list of them would take two fifths as much as the memtable. So each
//! *piece* of the directory is sorted by itself, as two bytes a page, and the pieces are merged on demand.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use tidewell_resources::{PROCESS_MEMORY, prefetch_memory};
use tidewell_types::PageNo;
use tokio::task::yield_now;

use super::page_index::{ENTRIES_PER_SLICE, PageIndex};
use super::{Memtable, VersionList};

/// A piece has this many entries, of which at most two thirds are used on average.
const PIECE_ENTRIES: usize = ENTRIES_PER_SLICE / 2 * 3;
/// How far ahead the entries of a piece are asked for.
const ENTRIES_AHEAD: usize = 4;

pub struct SortedPages<'a> {
    memtable: &'a Memtable,
    directory: Arc<PageIndex>,
    /// For each piece, the offsets of the entries that are not in `heads` yet, by page.
    pieces: Vec<std::vec::IntoIter<u16>>,
    /// The next page of each piece, with that piece's number and the page's word.
    heads: BinaryHeap<Reverse<(PageNo, usize, u64)>>,
}

impl<'a> SortedPages<'a> {
    /// Sorts the pages of `memtable`, which must get no further ones.
    pub async fn of(memtable: &'a Memtable) -> SortedPages<'a> {
        let directory = memtable.directory.load_full();
        let mut pieces = Vec::new();
        for entries in directory.entries().chunks(PIECE_ENTRIES) {
            if !pieces.is_empty() {
                yield_now().await;
                PROCESS_MEMORY.wait_for_room().await;
            }
            let used = entries.iter().zip(0..).filter_map(|(it, at)| Some((it.get()?.0, at)));
            let mut used: Vec<(PageNo, u16)> = used.collect();
            used.sort_unstable_by_key(|&(page, _)| page);
            pieces.push(Vec::from_iter(used.iter().map(|&(_, at)| at)).into_iter());
        }
        let mut sorted = SortedPages { memtable, directory, pieces, heads: BinaryHeap::new() };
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
