//! Reports what a tenant has used, for billing.
//!
//! Every commit adds the counts since the one before to the index. So saved counts never fall, and a
//! successor cannot count anything twice. A tenant that makes no commits
//! [gets one for their sake](Tenant::save_usage_if_stale) once it has been used enough.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use foldhash::HashSet;
use tidewell_index::{Edit, Index};
use tidewell_protocol::http::TenantUsage;
use tidewell_types::{Error, PAGE_BYTES, UsageCounts};
use tokio::time::timeout;

use crate::state::attachment::Attachment;
use crate::state::size_limit::counted_bytes;
use crate::tenant::Tenant;
use crate::write::write_through::stored_pages::StoredPages;

/// Nothing waits longer for a count of pages.
const PATIENCE: Duration = Duration::from_secs(1);
/// A tenant that is hardly used must not cost a PUT every few minutes.
const REQUESTS_WORTH_A_PUT: u64 = 100;

impl Tenant {
    /// Its usage. This writes nothing to the store.
    pub async fn usage(&self) -> Result<TenantUsage, Error> {
        let counted = async {
            drop(self.0.counting_pages.lock().await);
            self.0.spawn(count_pages).await
        };
        // The other figures must not depend on the layers being readable.
        _ = timeout(PATIENCE, counted).await;
        self.0.check_live()?;
        let index = self.index();
        let saved = index.header().usage;
        Ok(TenantUsage {
            tenant: self.namespace().tenant.clone(),
            created: self.namespace().created,
            generation: self.generation(),
            saved,
            unsaved: UsageCounts {
                log_bytes: self.undurable_bytes(),
                ..self.0.requests_since(saved)
            },
            logical_bytes: self.0.page_count.lock().map(|(_, pages)| pages * PAGE_BYTES as u64),
            stored_bytes: index.map().bytes(),
            own_bytes: own_bytes(&index),
            counted_bytes: counted_bytes(&index),
        })
    }

    pub(crate) fn unsaved_usage(&self) -> UsageCounts {
        let requests = self.0.requests_since(self.index().header().usage);
        UsageCounts { log_bytes: self.undurable_bytes(), ..requests }
    }

    /// Counts a client's request that returns no page.
    pub fn count_request(&self) {
        self.0.reader.traffic.other_requests.fetch_add(1, Relaxed);
    }

    /// Begins to save its counts, if it has made no commit since the last call and they are worth a PUT.
    pub fn save_usage_if_stale(&self) {
        let index = self.index();
        let is_stale = self.0.usage_seen_at.swap(index.number(), Relaxed) == index.number();
        let unsaved = self.0.requests_since(index.header().usage);
        if is_stale && unsaved.reads + unsaved.other_requests >= REQUESTS_WORTH_A_PUT {
            drop(self.0.spawn(async |attachment: Arc<Attachment>| {
                // A commit that is under way, however long an outage makes it, is followed by no other.
                let Ok(mut committer) = attachment.writer.committer.try_lock() else {
                    return Ok(());
                };
                attachment.commit_with(&mut committer, Edit::default(), || ()).await
            }));
        }
    }

    /// Commits its counts of reads and requests, if they are [worth that](UsageCounts::is_worth_saving).
    pub async fn save_usage(&self) -> Result<(), Error> {
        if !self.0.requests_since(self.index().header().usage).is_worth_saving() {
            return Ok(());
        }
        let save = async |attachment: Arc<Attachment>| {
            let mut committer = attachment.writer.committer.lock().await;
            if !attachment.requests_since(committer.index().header().usage).is_worth_saving() {
                return Ok(());
            }
            attachment.commit_with(&mut committer, Edit::default(), || ()).await
        };
        self.0.spawn(save).await
    }
}

fn own_bytes(index: &Index) -> u64 {
    if index.header().source.is_none() {
        return index.map().bytes();
    }
    let layers = index.map().iter().flat_map(|it| it.tiles()).map(|tile| &tile.layer);
    // Image strata share layers.
    let mut seen = HashSet::default();
    let own = layers.filter(|it| it.object.namespace == *index.namespace() && seen.insert(it.id));
    own.map(|layer| layer.bytes).sum()
}

/// Counts the stored pages, unless that is being done or they cannot have changed.
async fn count_pages(attachment: Arc<Attachment>) -> Result<(), Error> {
    let Ok(_counting) = attachment.counting_pages.try_lock() else { return Ok(()) };
    let state = {
        let view = attachment.reader.view.load();
        [view.durable, view.newest_image]
    };
    if attachment.page_count.lock().is_some_and(|(counted_in, _)| counted_in == state) {
        return Ok(());
    }
    let _turn = attachment.context.page_count_turns.acquire().await;
    let pages = StoredPages::count(&attachment).await.map_err(Error::unavailable)?;
    *attachment.page_count.lock() = Some((state, pages));
    Ok(())
}
