//! The short way by which a flush gets most pages' versions.
//!
//! A page usually has a few new records at the end of a long tail that has been flushed before. A
//! [walk](PageTable::walk) would load, verify and skip all the old ones. Here the tail is taken up where
//! it ended before the page's first change.

use tidewell_layer::Version;
use tidewell_types::{Lsn, Record};

use crate::page_set::ChangedPage;
use crate::pool::entry_in;
use crate::prefetch::prefetch;
use crate::table::PageTable;
use crate::walk::{Cursor, Walk};

impl PageTable {
    /// Hints at the versions above `after` of pages whose first change above that has been noted.
    pub fn prefetch_changes(&self, pages: &[ChangedPage], after: Lsn) {
        prefetch(pages.iter().map(|it| (self, it.page, it.earlier_end)), |entry, end, batch| {
            let mut tail = entry.newest.tail.as_deref().unwrap_or_default();
            if entry.newest.start > after {
                entry.newest.base.as_ref().inspect(|base| batch.add(&base.0[..]));
            } else {
                tail = entry.newest.bytes_after(end).unwrap_or(tail);
            }
            batch.add(tail);
        });
    }

    /// The first step of a walk [after](Cursor::After) the LSN above which `changed` was noted. It shows
    /// nothing unless it can show everything, and it shows no base.
    #[inline]
    pub fn walk_new_records(
        &self,
        ChangedPage { page, earlier_end }: ChangedPage,
        after: Lsn,
        through: Lsn,
        mut visit: impl FnMut(Version),
    ) -> Walk {
        let mut leaves = self.lock(page);
        let span = entry_in(&mut leaves, &self.owner, page).map(|entry| &entry.newest);
        let span = span.filter(|span| span.start <= after);
        let Some(records) = span.and_then(|span| span.records_after(earlier_end)) else {
            return Walk::More(Cursor::After(after));
        };
        for (lsn, record) in records.filter(|&(lsn, _)| after < lsn && lsn <= through) {
            visit(Version { page, lsn, record: Record::Plain(record) });
        }
        Walk::Done
    }
}
