//! Loads the pages of reads that wait for a new attachment to open.
//!
//! Such an attachment may answer nothing (S1), and nothing is answered here: a page is only brought
//! into the caches, where its read finds it afterwards. No usage or rate limit is charged.
//!
//! A tenant's first page brings the block indexes and the small layers that its other pages need too.
//! So it is loaded alone, and does not queue behind other tenants' further pages.

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;

use tidewell_pages::Cursor;
use tidewell_types::{Lsn, PAGE_BYTES, PageNo};

use crate::read::PageRead;
use crate::shared::time_slice::TimeSlice;
use crate::tenant::Tenant;

/// Fewer than make a stampede, so that no preload waits for the download of a whole layer.
const PAGES_AT_ONCE: usize = 24;

impl Tenant {
    /// Caches as many of `pages` as it can begin to load before the attachment opens or ends.
    pub async fn preload_until_opened(&self, lsn: Lsn, pages: &[PageNo]) {
        let (attachment, heat) = (&self.0, &self.0.heat);
        let mut opened =
            pin!(attachment.ended.run_until_cancelled(attachment.writer.lease.opened()));
        for &page in pages {
            // A tenant's own turns come first, so that no backlog fills the queue for the server's.
            let turns = async {
                let own = heat.preload_turns.acquire().await;
                let queue = usize::from(heat.has_preloaded.load(Relaxed));
                (own, attachment.context.preload_turns[queue].acquire().await)
            };
            let _turns =
                tokio::select! { biased; _ = &mut opened => return, turns = turns => turns };
            attachment.ended.run_until_cancelled(Box::pin(self.preload(lsn, page))).await;
            if !heat.has_preloaded.swap(true, Relaxed) {
                heat.preload_turns.add_permits(PAGES_AT_ONCE - 1);
            }
        }
    }

    /// Log that has yet to be sent again will be in memory, so it is not waited for. A failure is
    /// left for the read to find.
    async fn preload(&self, lsn: Lsn, page: PageNo) {
        let lsn = lsn.min(self.progress().ingested.lsn);
        // As for any read, the view must be loaded after the position was seen to be ingested.
        let is_wanted = self.has_ingested(lsn) && !self.has_cached(lsn, &[page]);
        let view = self.0.reader.view.load_full();
        if !is_wanted || lsn < view.horizon {
            return;
        }
        let _counted = self.0.reader.storage_reads.token();
        let (mut out, slice) = ([0; PAGE_BYTES], TimeSlice::of_request());
        let read = PageRead::new(&self.0.reader, (page, lsn), &mut out, &slice);
        _ = read.packed(true, &view).run(&view, Cursor::Base).await;
    }
}
