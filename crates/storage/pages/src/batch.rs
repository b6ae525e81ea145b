//! Adds WAL to a table. A batch is made ready with no lock, which is when its bases are packed.
//!
//! Records become findable one at a time. That is safe because no read is let in above the ingested
//! LSN, which rises only when a whole append has been inserted.

use std::ops::Range;

use tidewell_types::{Lsn, PageNo};

use crate::entry::Entry;
use crate::page_set::ChangedPage;
use crate::pool::{PagePool, entry_in};
use crate::prefetch::prefetch;
use crate::span::{Base, HEADER_BYTES, Span};
use crate::table::PageTable;

/// The memory that this many records will need is prefetched together.
const RECORDS_AT_ONCE: usize = 32;

/// Versions that are ready to be inserted. Its records stay in the WAL that they were found in.
#[derive(Default)]
pub struct Batch(Vec<Change>);

struct Change {
    page: PageNo,
    lsn: Lsn,
    /// Where its record is in the WAL.
    record: Range<u32>,
    base: Option<Base>,
}

/// What an insertion has added.
#[derive(Debug, Default)]
pub struct Inserted {
    /// About all the memory that it has taken.
    pub memory_bytes: u64,
    /// Its part in [`PageTable::tail_bytes`], once it has been flushed.
    pub tail_bytes: u64,
    /// Where chains have grown long, each page's in order.
    pub long_chains: Vec<(PageNo, Lsn)>,
}

impl Batch {
    /// With room for so many records.
    pub fn with_capacity(records: usize) -> Batch {
        Batch(Vec::with_capacity(records))
    }

    /// How many versions it has.
    pub fn versions(&self) -> usize {
        self.0.len()
    }

    /// Adds a record that is part of `wal`.
    #[inline]
    pub fn push_record(&mut self, page: PageNo, lsn: Lsn, wal: &[u8], record: &[u8]) {
        let start = (record.as_ptr().addr() - wal.as_ptr().addr()) as u32;
        self.0.push(Change { page, lsn, record: start..start + record.len() as u32, base: None });
    }

    /// Packs and adds a base record.
    pub fn push_base(&mut self, page: PageNo, lsn: Lsn, pool: &PagePool, record: &[u8]) {
        self.0.push(Change { page, lsn, record: 0..0, base: Some(pool.pack_base(record)) });
    }
}

impl PageTable {
    /// Inserts a batch whose records are in `wal`. Its LSNs must not be below any that its pages have.
    /// It adds to `changed` the pages that had not changed above `since`.
    pub fn insert(
        &self,
        mut batch: Batch,
        wal: &[u8],
        (changed, since): (&mut impl Extend<ChangedPage>, Lsn),
    ) -> Inserted {
        let (mut inserted, pool) = (Inserted::default(), &*self.pool);
        for changes in batch.0.chunks_mut(RECORDS_AT_ONCE) {
            if changes.len() > 1 {
                self.prefetch_tail_ends(changes);
            }
            for Change { page, lsn, record, base } in changes {
                let (page, lsn, mut memory_bytes) = (*page, *lsn, 0);
                let mut leaves = self.lock(page);
                let entry = match entry_in(&mut leaves, &self.owner, page) {
                    Some(entry) => entry,
                    None => {
                        let new = Entry::unchanged_above(self.floor());
                        memory_bytes += pool.add_entry(&mut leaves, &self.owner, page, new);
                        entry_in(&mut leaves, &self.owner, page).expect("it has just been added")
                    }
                };
                let (is_first, earlier_end) = (entry.changed_at <= since, entry.newest.tail_end());
                if let Some(base) = base.take() {
                    memory_bytes += base.memory_bytes() + size_of::<Span>();
                    entry.push_base(lsn, base);
                } else {
                    let record = &wal[record.start as usize..record.end as usize];
                    let has_room = entry.newest.has_room_for(lsn, record);
                    let capacity = if has_room { entry.newest.tail_capacity() } else { 0 };
                    if entry.push_record(&pool.arena, lsn, record) {
                        inserted.long_chains.push((page, lsn));
                    }
                    memory_bytes += entry.newest.tail_capacity() - capacity;
                    inserted.tail_bytes += (HEADER_BYTES + record.len()) as u64;
                }
                drop(leaves);
                changed.extend(is_first.then_some(ChangedPage { page, earlier_end }));
                inserted.memory_bytes += memory_bytes as u64;
            }
        }
        inserted.long_chains.dedup();
        inserted
    }

    /// A tail that has no room for its record is about to be copied whole.
    fn prefetch_tail_ends(&self, changes: &[Change]) {
        let pages = changes.iter().map(|it| (self, it.page, it.record.len()));
        prefetch(pages, |entry, record_bytes, batch| {
            let Some(tail) = entry.newest.tail.as_ref().filter(|_| record_bytes > 0) else {
                return;
            };
            let (start, added_bytes) = (tail.as_ptr().addr(), HEADER_BYTES + record_bytes);
            match tail.len() + added_bytes <= tail.capacity() {
                true => batch.add_at(start + tail.len(), added_bytes),
                false => batch.add_at(start, tail.len()),
            }
        });
    }
}
