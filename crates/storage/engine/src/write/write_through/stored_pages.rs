//! Finds the pages that may have contents at the durable position, in order and from tables alone.
//!
//! Those are the pages of the newest images and of the deltas above them. There can be billions, so
//! only a window of them is in memory at a time.

use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;
use tidewell_cache::Error;
use tidewell_layer::{StratumKind, Tile};
use tidewell_types::{Lsn, PageNo};

use crate::state::attachment::Attachment;

/// Taking this many pages from a table takes a few hundred microseconds.
const WINDOW_PAGES: usize = 16 << 10;
const CONCURRENT_TABLES: usize = 4;

/// The durable position must not move while this is in use.
pub struct StoredPages<'a> {
    attachment: &'a Attachment,
    /// No page above this one is looked for.
    last_page: PageNo,
    /// The log has only drops above this position, so a page that a delta changes there is empty.
    drops_start: Lsn,
    /// All the stored pages from the last that was asked for up to `window_end`.
    window: Vec<PageNo>,
    window_end: Option<PageNo>,
}

impl<'a> StoredPages<'a> {
    pub fn new(attachment: &'a Attachment, last_page: PageNo, drops_start: Lsn) -> Self {
        StoredPages { attachment, last_page, drops_start, window: Vec::new(), window_end: None }
    }

    /// The first stored page at or above `from`, which must not fall from one call to the next.
    pub async fn first_from(&mut self, from: PageNo) -> Result<Option<PageNo>, Error> {
        if self.window_end < Some(from) {
            Box::pin(self.load_window(from)).await?;
        }
        loop {
            let first = self.window.get(self.window.partition_point(|&page| page < from));
            match (first, self.window_end) {
                (None, Some(end)) if end < self.last_page => {
                    Box::pin(self.load_window(PageNo(end.0 + 1))).await?;
                }
                _ => return Ok(first.copied()),
            }
        }
    }

    /// Counts all stored pages. A page that becomes durable meanwhile may or may not count.
    pub async fn count(attachment: &Attachment) -> Result<u64, Error> {
        let mut pages = StoredPages::new(attachment, PageNo(u64::MAX), Lsn(u64::MAX));
        let (mut count, mut next) = (0, Some(0));
        while let Some(from) = next {
            pages.load_window(PageNo(from)).await?;
            count += pages.window.len() as u64;
            next = pages.window_end.and_then(|end| end.0.checked_add(1));
        }
        Ok(count)
    }

    /// A window ends with a page that some layer has, or else with `last_page`.
    async fn load_window(&mut self, from: PageNo) -> Result<(), Error> {
        let (context, tiles) = (&self.attachment.context, self.tiles_from(from));
        let load = |at: usize| context.cache.table_for_scan(&tiles[at].0.layer).boxed();
        let mut tables = stream::iter(0..tiles.len()).map(load).buffered(CONCURRENT_TABLES);
        let (mut window, mut end) = (Vec::new(), self.last_page);
        for (tile, stratum_end, has_recent_drops) in &tiles {
            if tile.first_page > end {
                break;
            }
            let table = tables.next().await.expect("each tile has a table")?;
            let is_emptied = |page| {
                *has_recent_drops
                    && table.chain(page, *stratum_end).and_then(|it| it.base)
                        > Some(self.drops_start)
            };
            // Of a page's duplicates, one that says that it is empty sorts first, and is kept.
            let own =
                table.pages_at(from..=end, *stratum_end).map(|page| (page, !is_emptied(page)));
            let pages = window.into_iter().merge(own).dedup_by(|a, b| a.0 == b.0);
            window = pages.take(WINDOW_PAGES).collect();
            end = window.get(WINDOW_PAGES - 1).map_or(end, |&(page, _)| page);
            context.give_way().await;
        }
        let pages = window.into_iter().filter_map(|(page, is_stored)| is_stored.then_some(page));
        (self.window, self.window_end) = (pages.collect(), Some(end));
        Ok(())
    }

    /// The tiles that may have pages from `from` on, by their first page. Each comes with the end of
    /// its stratum, since a branch or a restore may have cut its layer's later versions off, and with
    /// whether that stratum is a delta that reaches above `drops_start`.
    fn tiles_from(&self, from: PageNo) -> Vec<(Tile, Lsn, bool)> {
        let mut found = Vec::new();
        for stratum in self.attachment.reader.view.load().index.map().iter().rev() {
            let covering = |page| stratum.tiles().partition_point(|it| it.first_page <= page) - 1;
            let tiles = &stratum.tiles()[covering(from)..=covering(self.last_page)];
            let has_recent_drops =
                stratum.kind() == StratumKind::Delta && stratum.end() > self.drops_start;
            found.extend(tiles.iter().map(|tile| (tile.clone(), stratum.end(), has_recent_drops)));
            if stratum.kind() == StratumKind::Image {
                break;
            }
        }
        found.sort_by_key(|(tile, ..)| tile.first_page);
        found
    }
}
