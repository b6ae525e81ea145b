//! Brings what several pages need into the processor's cache, so that their waits overlap.
//!
//! A page is three dependent loads away: its bucket, its entry and its bytes. A load that is waited
//! for alone takes about 300 ns, and one among many a tenth of that.

use tidewell_resources::{PrefetchBatch, prefetch_for_writing, prefetch_memory};
use tidewell_types::{Lsn, PageNo};

use crate::entry::Entry;
use crate::leaf::LeafNo;
use crate::pool::entry_in;
use crate::table::PageTable;

/// Hints at the bases and tails that reads of these pages at these LSNs will copy.
///
/// The processor would follow a base by itself only if that were read in order, and its checksum reads
/// four parts at once.
pub fn prefetch_pages<'a>(pages: impl Iterator<Item = (&'a PageTable, PageNo, Lsn)> + Clone) {
    prefetch(pages, |entry, lsn, batch| {
        entry.older_spans().inspect(|&older| batch.add(older));
        if lsn >= entry.newest.start {
            entry.newest.base.as_ref().inspect(|base| batch.add(&base.0[..]));
            entry.newest.tail.as_deref().inspect(|&tail| batch.add(tail));
        }
    });
}

/// Hints at the buckets of `pages`, then at their entries, and then at what `hint` finds in those.
pub fn prefetch<'a, T>(
    pages: impl Iterator<Item = (&'a PageTable, PageNo, T)> + Clone,
    mut hint: impl FnMut(&Entry, T, &mut PrefetchBatch),
) {
    for (table, page, _) in pages.clone() {
        prefetch_for_writing(std::ptr::from_ref(table.bucket(LeafNo::of(page))).addr());
    }
    let batch = &mut PrefetchBatch::default();
    for (table, page, _) in pages.clone() {
        look_at(table, page, |entry| batch.add(entry));
    }
    batch.issue();
    for (table, page, more) in pages {
        look_at(table, page, |entry| hint(entry, more, batch));
    }
    batch.issue();
}

/// Hints at `entries`, then at their lists of older spans, and then at the first spans of those.
pub fn prefetch_older_spans(entries: &[Entry]) {
    prefetch_memory(entries);
    let lists = || entries.iter().filter_map(Entry::older_spans);
    let batch = &mut PrefetchBatch::default();
    lists().for_each(|list| batch.add(list));
    batch.issue();
    lists().map(|list| list.as_slices().0).for_each(|all| batch.add(&all[..all.len().min(4)]));
    batch.issue();
}

#[inline]
fn look_at(table: &PageTable, page: PageNo, look: impl FnOnce(&Entry)) {
    if let Some(mut leaves) = table.bucket(LeafNo::of(page)).0.try_lock()
        && let Some(entry) = entry_in(&mut leaves, &table.owner, page)
    {
        look(entry);
    }
}
