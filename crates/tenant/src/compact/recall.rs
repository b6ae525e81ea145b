//! Makes images at the tip from kept pages, so that a busy tenant's log is never read back.
//!
//! Kept pages move on with the log, and images are of one position. So the job freezes the open layer,
//! and *holds* the pages at its end while it copies them: no layer retires, and no reader refreshes a
//! page beyond it. A hold changes no answer, here or for readers. A page that is not kept, or has moved
//! on all the same, is read from its layers.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use itertools::Itertools;
use tidewell_layer::{Stratum, Version};
use tidewell_residency::Error;
use tidewell_types::{Lsn, PAGE_BYTES, Page, PageNo};
use tokio::sync::MutexGuard;
use tokio::time::{Instant, sleep};

use super::image::spans_of;
use crate::attachment::Attachment;
use crate::flush::freeze;
use crate::output::{Destination, Output};
use crate::read::{peek_kept, read_from_layers};
use crate::view::View;

/// Reading more than one page in this many from its layers costs more than scanning them all.
const MISSING_SHARE: usize = 32;
const SAMPLE: usize = 512;
/// How many pages are being read at once, for the sake of those that are not kept.
const CONCURRENT_PAGES: usize = 32;
/// The log stays in memory during a hold, and every read looks through it.
const LONGEST_HOLD: Duration = Duration::from_secs(10);
const HOLD_POLL: Duration = Duration::from_millis(20);

/// Keeps a tenant's kept pages from moving beyond a position, until it is dropped.
pub struct Hold<'a> {
    attachment: &'a Attachment,
    pub lsn: Lsn,
    pub deadline: Instant,
    _no_retiring: MutexGuard<'a, ()>,
}

impl Hold<'_> {
    /// Holds at the end of the log, which it begins to flush.
    pub async fn begin(attachment: &Arc<Attachment>) -> Hold<'_> {
        let _no_retiring = attachment.retiring.lock().await;
        let mut log = attachment.log.lock();
        let lsn = log.ingested.lsn;
        attachment.view.rcu(|view| View { held_at: Some(lsn), ..View::clone(view) });
        freeze(attachment, &mut log);
        Hold { attachment, lsn, deadline: Instant::now() + LONGEST_HOLD, _no_retiring }
    }

    /// Resolves when it has lasted too long, or the log needs its memory.
    pub async fn overstayed(&self) {
        while Instant::now() < self.deadline && !self.attachment.context.log_is_nearly_full() {
            sleep(HOLD_POLL).await;
        }
    }
}

impl Drop for Hold<'_> {
    fn drop(&mut self) {
        self.attachment.view.rcu(|view| View { held_at: None, ..View::clone(view) });
    }
}

/// Whether nearly all the pages of these strata are kept.
pub async fn is_kept(
    attachment: &Attachment,
    base: Option<&Stratum>,
    deltas: &[Stratum],
) -> Result<bool, Error> {
    let Some(kept) = attachment.view.load().kept.clone() else { return Ok(false) };
    // This spares a tenant that is far from it the loading of all its tables.
    if kept.pages() * 2 * (PAGE_BYTES as u64) < base.map_or(0, Stratum::bytes) {
        return Ok(false);
    }
    let most = 2 * kept.pages() as usize;
    let pages = pages_of(attachment, base, deltas, most).await?;
    let sample = pages.iter().step_by(pages.len().div_ceil(SAMPLE).max(1));
    let missing = sample.clone().filter(|&&page| kept.changed_at(page).is_none()).count();
    Ok(pages.len() <= most && missing * MISSING_SHARE <= sample.len())
}

/// Adds to `output` every page as of the end of `deltas`, which follow `base`.
pub async fn recall_images<'a>(
    attachment: &'a Attachment,
    base: Option<&Stratum>,
    deltas: &[Stratum],
) -> Result<Output<'a>, Error> {
    let redo = &*attachment.context.redo;
    let lsn = deltas.last().expect("an image is planned above deltas").end();
    let changed = pages_of(attachment, None, deltas, usize::MAX).await?;
    let expected_bytes = base.unwrap_or(&deltas[0]).bytes();
    let mut output = Output::new(attachment, Destination::DiskAndStore, expected_bytes);
    for (span, old_layer) in spans_of(base) {
        let changed = &changed[..changed.partition_point(|page| page <= span.end())];
        let changed = &changed[changed.partition_point(|page| page < span.start())..];
        let mut pages = changed.to_vec();
        if let Some(layer) = old_layer {
            if changed.is_empty() {
                output.share(*span.start(), layer).await;
                continue;
            }
            let table = attachment.context.residency.table_for_scan(layer).await?;
            pages = table.pages().filter(|page| span.contains(page)).merge(pages).dedup().collect();
        }
        output.reach(*span.start()).await;
        let reads = stream::iter(pages).map(|page| page_at(attachment, page, lsn));
        let mut reads = reads.buffered(CONCURRENT_PAGES);
        while let Some((page, contents)) = reads.next().await.transpose()? {
            if *contents != [0; PAGE_BYTES] {
                output.reach(page).await;
                output.add(Version { page, lsn, record: &redo.base_of(&contents) });
                output.drain().await;
            }
        }
    }
    Ok(output)
}

async fn page_at(
    attachment: &Attachment,
    page: PageNo,
    lsn: Lsn,
) -> Result<(PageNo, Box<Page>), Error> {
    let (context, mut contents) = (&attachment.context, Box::new([0; PAGE_BYTES]));
    if !peek_kept(context, &attachment.view.load(), page, lsn, &mut contents) {
        let saved = View::of_saved(attachment.view.load().index.clone());
        Box::pin(read_from_layers(context, &saved, page, lsn, &mut contents)).await?;
    }
    Ok((page, contents))
}

/// Every page that has a version in these strata, in order. It stops early once it has over `most`.
async fn pages_of(
    attachment: &Attachment,
    base: Option<&Stratum>,
    deltas: &[Stratum],
    most: usize,
) -> Result<Vec<PageNo>, Error> {
    let mut pages = Vec::new();
    for stratum in Vec::from_iter(base.into_iter().chain(deltas)) {
        let mut more = Vec::new();
        for tile in stratum.tiles() {
            more.extend(attachment.context.residency.table_for_scan(&tile.layer).await?.pages());
            if more.len() > most {
                return Ok(more);
            }
        }
        pages = pages.into_iter().merge(more).dedup().collect();
        if pages.len() > most {
            break;
        }
        tokio::task::yield_now().await;
    }
    Ok(pages)
}
