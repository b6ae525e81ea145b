//! Fetches the rows that an index scan is about to look up, many at a time.
//!
//! SQLite asks for one page after another, so each row would take a round trip, and on a cold tenant a
//! wait for the store. Once two such rows were named by one index leaf, the entries around them are looked
//! up in the same table, a level of its tree at a time. A wrong guess only fetches pages in vain.

use std::collections::VecDeque;

use crate::btree::{INTERIOR_TABLE, LEAF_INDEX, LEAF_TABLE, Node};
use crate::layout::locate;
use crate::snapshot::{Fetched, Snapshot};

const REMEMBERED_INDEX_LEAVES: usize = 4;
const REMEMBERED_INTERIOR_PAGES: usize = 512;
/// SQLite's own limit. A damaged tree could have a cycle.
const MAX_DEPTH: usize = 20;
/// Each row that misses multiplies the number of rows to fetch by this, or divides it if the row
/// is from another index leaf.
const GROWTH: usize = 4;

/// All numbers here are SQLite's, whose pages may be smaller than the tenant's.
#[derive(Default)]
pub struct IndexPrefetch {
    /// The newest come first.
    index_leaves: VecDeque<u32>,
    interior_pages: VecDeque<u32>,
    scan: Option<Scan>,
}

/// The index leaf that named the last row to miss.
#[derive(Clone, Copy)]
struct Scan {
    leaf: u32,
    rows_ahead: usize,
}

impl IndexPrefetch {
    /// Notes a whole page that SQLite has read. `before` is what had been fetched until that read.
    pub async fn on_read(
        &mut self,
        snapshot: &mut Snapshot,
        number: u32,
        page: Node<'_>,
        before: Fetched,
    ) {
        let has_missed = snapshot.fetched.requests > before.requests;
        if page.is(LEAF_INDEX) {
            remember(&mut self.index_leaves, number, REMEMBERED_INDEX_LEAVES);
        } else if page.is(INTERIOR_TABLE) {
            remember(&mut self.interior_pages, number, REMEMBERED_INTERIOR_PAGES);
        } else if page.is(LEAF_TABLE) && has_missed {
            let mut tree = Tree { snapshot, page_bytes: page.0.len() };
            if let Some(rowids) = self.next_rowids(&tree, page) {
                let root = self.root_above(&tree, number);
                Box::pin(tree.fetch_rows(root, rowids)).await;
            }
        }
    }

    pub fn end_transaction(&mut self) {
        self.scan = None;
    }

    /// The rows on both sides, in an index, of the one for which `table_leaf` was read. Those that the
    /// scan has passed are cached, so its direction need not be known.
    fn next_rowids(&mut self, tree: &Tree, table_leaf: Node) -> Option<Vec<i64>> {
        let last_scan = self.scan.take();
        let found = Vec::from_iter(table_leaf.rowids());
        let (leaf, entry, rowids) = self.index_leaves.iter().find_map(|&leaf| {
            let rowids = Vec::from_iter(tree.node(leaf)?.indexed_rowids());
            let entry = rowids.iter().position(|rowid| found.binary_search(rowid).is_ok())?;
            Some((leaf, entry, rowids))
        })?;
        let rows_ahead = match last_scan {
            Some(last) if last.leaf == leaf => last.rows_ahead.max(1) * GROWTH,
            Some(last) => last.rows_ahead / GROWTH,
            None => 0,
        };
        let rows_ahead = rows_ahead.min(tree.snapshot.max_batch_pages());
        let around = entry.saturating_sub(rows_ahead)..rowids.len().min(entry + 1 + rows_ahead);
        self.scan = Some(Scan { leaf, rows_ahead });
        (rows_ahead > 0).then(|| rowids[around].to_vec())
    }

    fn root_above(&mut self, tree: &Tree, mut page: u32) -> u32 {
        for _ in 0..MAX_DEPTH {
            let is_parent = |node: Node| node.children().any(|(child, _)| child == page);
            let mut known = self.interior_pages.iter().copied();
            let Some(parent) = known.find(|&it| tree.node(it).is_some_and(is_parent)) else {
                break;
            };
            // SQLite keeps the root in its own cache, and would never read it again.
            remember(&mut self.interior_pages, parent, REMEMBERED_INTERIOR_PAGES);
            page = parent;
        }
        page
    }
}

fn remember(pages: &mut VecDeque<u32>, number: u32, limit: usize) {
    pages.retain(|&other| other != number);
    pages.push_front(number);
    pages.truncate(limit);
}

/// A snapshot's pages, by SQLite's numbers.
struct Tree<'a> {
    snapshot: &'a mut Snapshot,
    page_bytes: usize,
}

impl Tree<'_> {
    fn offset(&self, number: u32) -> u64 {
        u64::from(number.saturating_sub(1)) * self.page_bytes as u64
    }

    /// `None` unless the page is in memory, and within one of the tenant's.
    fn node(&self, number: u32) -> Option<Node<'_>> {
        let (page, start) = locate(self.offset(number));
        self.snapshot.at_hand(page)?.get(start..start + self.page_bytes).map(Node)
    }

    async fn fetch_rows(&mut self, root: u32, rowids: Vec<i64>) {
        let mut cursors = Vec::from_iter(rowids.into_iter().map(|rowid| (root, rowid)));
        for _ in 0..MAX_DEPTH {
            let descend = |(page, rowid)| {
                let (child, _) = self.node(page)?.children().find(|&(_, last)| rowid <= last)?;
                Some((child, rowid))
            };
            cursors = cursors.into_iter().filter_map(descend).collect();
            let pages = cursors.iter().map(|&(page, _)| locate(self.offset(page)).0).collect();
            // If a page is really needed, its own read reports the error.
            if cursors.is_empty() || self.snapshot.prefetch(pages).await.is_err() {
                break;
            }
        }
    }
}
