//! The pages that a memtable changes in a stretch of the log.

use tidewell_types::{Lsn, PageNo};
use tokio::task::yield_now;

use super::Memtable;

/// Looking at the chains of this many pages takes a few hundred microseconds.
const PAGES_PER_SLICE: usize = 1024;

impl Memtable {
    /// Up to `most` of the pages that have a version above `after` and up to `through`, in no order.
    /// `through` must have been ingested, and later log may be inserted meanwhile.
    pub async fn changed_pages(&self, after: Lsn, through: Lsn, most: usize) -> Vec<PageNo> {
        let (directory, mut changed) = (self.directory.load_full(), Vec::new());
        for (seen, (page, [word, _])) in directory.iter().enumerate() {
            if changed.len() == most {
                break;
            }
            if !matches!(self.short_chain_in(self.history_at(word), after, through), Ok(None)) {
                changed.push(page);
            }
            if (seen + 1).is_multiple_of(PAGES_PER_SLICE) {
                yield_now().await;
            }
        }
        changed
    }
}
