//! Expands each drop into a base of zeros for every page in its range that has any contents.
//!
//! So no layer, memtable or cache ever holds a range, and nothing that reads them knows about drops.
//! Images leave out pages of zeros, which is what frees the bytes.
//!
//! A page gets zeros only from the first drop after each time that it was written. So the output is
//! bounded by the stored pages and the append's own records, however many drops overlap.

use std::collections::BTreeSet;
use std::iter::Peekable;
use std::ops::Range;

use tidewell_cache::Error;
use tidewell_types::{Change, LogRecord, PageNo};

use super::sorted_log::SortedLog;
use super::stored_pages::StoredPages;

/// A sweep over the pages that an append changes. Changes are known by their offsets in the append,
/// which rise in the order in which they apply.
pub struct Expansion<'a, Changes: Iterator> {
    log: &'a SortedLog<'a>,
    /// A drop comes among the changes to its first page.
    changes: Peekable<Changes>,
    stored: StoredPages<'a>,
    page: PageNo,
    /// The last change that gave `page` contents, unless it has none. Stored contents count as offset 0.
    written_at: Option<u32>,
    /// The drops that have begun. Some may have ended below `page`.
    drops: BTreeSet<u32>,
    /// The highest page that those reach.
    last_dropped: Option<PageNo>,
}

impl<'a, Changes: Iterator<Item = (u32, LogRecord<'a>)>> Expansion<'a, Changes> {
    /// `changes` are the [records](SortedLog::records) of `log`.
    pub fn new(log: &'a SortedLog<'a>, changes: Changes, stored: StoredPages<'a>) -> Self {
        let (changes, drops) = (changes.peekable(), BTreeSet::new());
        Expansion {
            log,
            changes,
            stored,
            page: PageNo(0),
            written_at: None,
            drops,
            last_dropped: None,
        }
    }

    /// The next version in a layer's order, and whether it is a drop of its page.
    pub async fn next(&mut self) -> Result<Option<(LogRecord<'a>, bool)>, Error> {
        loop {
            let page = self.page;
            let next = self.changes.peek().copied().filter(|(_, change)| change.page == page);
            let until = next.map_or(u32::MAX, |(offset, _)| offset);
            if let Some(since) = self.written_at
                && let Some(drop) = self.first_drop(since..until).await
            {
                self.written_at = None;
                return Ok(Some((LogRecord { page, ..drop }, true)));
            }
            let Some((offset, change)) = next else {
                if !self.turn_page().await? {
                    return Ok(None);
                }
                continue;
            };
            self.changes.next();
            let Some(last_page) = Change::dropped_through(change.record) else {
                self.written_at = Some(offset);
                return Ok(Some((change, false)));
            };
            // An append may have millions of drops that affect nothing.
            tokio::task::consume_budget().await;
            if self.last_dropped < Some(page) && self.stored.first_from(page).await? == Some(page) {
                self.written_at.get_or_insert(0);
            }
            self.drops.insert(offset);
            self.last_dropped = self.last_dropped.max(Some(last_page));
        }
    }

    /// Moves to the next page that has a change of its own, or is stored and dropped. False at the end.
    async fn turn_page(&mut self) -> Result<bool, Error> {
        let mut stored = None;
        if Some(self.page) < self.last_dropped {
            let next = self.stored.first_from(PageNo(self.page.0 + 1)).await?;
            stored = next.filter(|_| next <= self.last_dropped);
        }
        let changed = self.changes.peek().map(|(_, change)| change.page);
        let Some(page) = stored.into_iter().chain(changed).min() else { return Ok(false) };
        (self.page, self.written_at) = (page, (stored == Some(page)).then_some(0));
        Ok(true)
    }

    /// The first drop of the current page among the changes at `offsets`.
    async fn first_drop(&mut self, offsets: Range<u32>) -> Option<LogRecord<'a>> {
        loop {
            let &offset = self.drops.range(offsets.clone()).next()?;
            let drop = self.log.record_at(offset);
            if Change::dropped_through(drop.record) >= Some(self.page) {
                return Some(drop);
            }
            self.drops.remove(&offset);
            tokio::task::consume_budget().await;
        }
    }
}
