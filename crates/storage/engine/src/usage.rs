//! Reports what a tenant has used, for billing.
//!
//! Every commit adds the counts since the one before to the index. So saved counts never fall, and a
//! successor cannot count anything twice. No timer commits for their sake.

use std::sync::Arc;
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
