//! Makes images at the tip from cached pages, so that a busy tenant's log is never read back.
//!
//! Cached pages move on with the log, and images are of one position. So the job freezes the memtable,
//! and *holds* the pages at its end while it copies them: no layer retires, and no reader refreshes a
//! page beyond it. That costs memory and slows reads, so the copy waits for nothing, and is written
//! afterwards. A hold changes no answer. A page that the copy lacks is read from its layers.
//!
//! A sample of the copy is [compared with the layers](crate::write::verify) before anything is written.

use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use itertools::Itertools;
use tidewell_cache::Error;
use tidewell_layer::{Stratum, Version};
use tidewell_types::{Lsn, PAGE_BYTES, Page, PageNo, Record};

use super::image::spans_of;
use crate::memtable::{CarryOver, Memtable, ParsedBatch};
use crate::read::{peek_cached, read_from_layers};
use crate::shared::time_slice::TimeSlice;
use crate::state::attachment::Attachment;
use crate::state::view::View;
use crate::write::flush::freeze;
use crate::write::run_writer::{Destination, RunWriter, Written};
use crate::write::verify::matches_layers;

/// Reading more than one page in this many from its layers costs more than scanning them all.
const MISSING_SHARE: usize = 32;
const SAMPLE: usize = 512;
const PAGES_PER_TURN: usize = 64;
/// How many pages are being read at once, for the sake of those that were not copied.
const CONCURRENT_PAGES: usize = 32;

/// Pages as of one position, each as a base. They count as retained memory.
pub struct Snapshot {
    pub lsn: Lsn,
    pages: Memtable,
}

struct Hold<'a>(&'a Attachment);

impl Drop for Hold<'_> {
    fn drop(&mut self) {
        self.0.view.rcu(|view| View { held_at: None, ..View::clone(view) });
    }
}

/// The pages of these strata, if nearly all are kept and there is room for a copy of them.
pub async fn cached_pages(
    attachment: &Attachment,
    base: Option<&Stratum>,
    deltas: &[Stratum],
) -> Option<Vec<PageNo>> {
    let (kept, bytes) =
        (attachment.view.load().page_cache.clone()?, base.map_or(0, Stratum::bytes));
    // This spares a tenant that is far from it the loading of all its tables.
    if kept.pages() * 2 * (PAGE_BYTES as u64) < bytes
        || !attachment.context.can_afford_snapshot(bytes, 0)
    {
        return None;
    }
    let most = 2 * kept.pages() as usize;
    let pages = pages_of(attachment, base, deltas, most).await.ok()?;
    let sample = pages.iter().step_by(pages.len().div_ceil(SAMPLE).max(1));
    let missing = sample.clone().filter(|&&page| kept.changed_at(page).is_none()).count();
    (pages.len() <= most && missing * MISSING_SHARE <= sample.len()).then_some(pages)
}

/// Copies `pages` as of the end of the log, which it begins to flush. `None` if too many have gone.
pub async fn take_snapshot(attachment: &Arc<Attachment>, pages: &[PageNo]) -> Option<Snapshot> {
    let (context, _no_retiring) = (&attachment.context, attachment.retiring.lock().await);
    let (lsn, _hold) = {
        let _no_appending = attachment.appending.lock().await;
        let mut log = attachment.log.lock();
        let lsn = log.ingested.lsn;
        attachment.view.rcu(|view| View { held_at: Some(lsn), ..View::clone(view) });
        freeze(attachment, &mut log);
        (lsn, Hold(attachment))
    };
    let (chunks, mut contents) = (context.cache.chunks(), Box::new([0; PAGE_BYTES]));
    let copy = Memtable::new(Lsn(0), CarryOver::default(), chunks, &context.retained_memory);
    let slice = TimeSlice::default();
    for some in pages.chunks(PAGES_PER_TURN) {
        let (view, mut batch) =
            (attachment.view.load_full(), ParsedBatch::for_log(some.len() * PAGE_BYTES));
        for &page in some {
            slice.yield_if_spent().await;
            if peek_cached(context, &view, page, lsn, &mut contents, &slice) {
                batch.push(page, lsn, &context.redo.base_of(&contents), true);
            }
        }
        copy.insert(&batch);
        attachment.context.give_way().await;
    }
    let missing = pages.len() - copy.page_count() as usize;
    (missing * MISSING_SHARE <= 2 * pages.len()).then_some(Snapshot { lsn, pages: copy })
}

/// Writes every page as of the snapshot, where `deltas` must end. They follow `base`.
/// `None` if the snapshot has proved wrong.
pub async fn write_snapshot(
    attachment: &Attachment,
    snapshot: Snapshot,
    base: Option<&Stratum>,
    deltas: &[Stratum],
) -> Result<Option<Written>, Error> {
    let (redo, lsn) = (&*attachment.context.redo, snapshot.lsn);
    let changed = pages_of(attachment, None, deltas, usize::MAX).await?;
    if !sample_matches_layers(attachment, &snapshot, &changed).await? {
        return Ok(None);
    }
    let expected_bytes = base.unwrap_or(&deltas[0]).bytes();
    let mut output = RunWriter::new(attachment, Destination::DiskAndStore, expected_bytes);
    output.skip_the_disk_if_cached(changed.iter().copied());
    for (span, old_layer) in spans_of(base) {
        let changed = &changed[..changed.partition_point(|page| page <= span.end())];
        let changed = &changed[changed.partition_point(|page| page < span.start())..];
        let mut pages = changed.to_vec();
        if let Some(layer) = old_layer {
            if changed.is_empty() {
                output.share(*span.start(), layer).await;
                continue;
            }
            let table = attachment.context.cache.table_for_scan(layer).await?;
            pages = table.pages().filter(|page| span.contains(page)).merge(pages).dedup().collect();
        }
        output.reach(*span.start()).await;
        let slice = TimeSlice::default();
        let reads = stream::iter(pages).map(|page| page_at(attachment, &snapshot, page, &slice));
        let mut reads = reads.buffered(CONCURRENT_PAGES);
        while let Some((page, contents)) = reads.next().await.transpose()? {
            if *contents != [0; PAGE_BYTES] {
                output.reach(page).await;
                match snapshot.pages.chain(page, Lsn(0), lsn) {
                    Some(packed) => output.add_from(&snapshot.pages, page, &packed.versions),
                    None => {
                        let record = Record::Plain(&redo.base_of(&contents));
                        output.add(Version { page, lsn, record });
                    }
                }
                output.drain().await;
            }
        }
    }
    drop(snapshot);
    Ok(Some(output.finish(lsn, lsn).await))
}

/// Compares random pages of the snapshot with the saved layers, which must reach its position. They are
/// drawn from the `changed` pages, since the cache has had to keep those current.
async fn sample_matches_layers(
    attachment: &Attachment,
    snapshot: &Snapshot,
    changed: &[PageNo],
) -> Result<bool, Error> {
    let (context, slice) = (&attachment.context, &TimeSlice::default());
    let saved = &View::of_saved(attachment.view.load().index.clone());
    // One page is drawn from each of so many equal parts of the list.
    let parts = context.config.verified_snapshot_pages;
    let parts = changed.chunks(changed.len().div_ceil(parts.max(1)).max(1)).take(parts);
    let sample = parts.map(|part| part[(context.jitter() * part.len() as f64) as usize]);
    let verify = |page| async move {
        let (_, mut contents) = page_at(attachment, snapshot, page, slice).await?;
        matches_layers(attachment, saved, page, snapshot.lsn, &mut contents, slice).await
    };
    Ok(!try_join_all(Vec::from_iter(sample.map(verify))).await?.contains(&false))
}

async fn page_at(
    attachment: &Attachment,
    Snapshot { lsn, pages }: &Snapshot,
    page: PageNo,
    slice: &TimeSlice,
) -> Result<(PageNo, Box<Page>), Error> {
    slice.yield_if_spent().await;
    let (context, mut contents) = (&attachment.context, Box::new([0; PAGE_BYTES]));
    if let Some(chain) = pages.chain(page, Lsn(0), *lsn) {
        pages.apply(&*context.redo, page, &chain.versions, &mut contents);
    } else if !peek_cached(context, &attachment.view.load(), page, *lsn, &mut contents, slice) {
        let saved = View::of_saved(attachment.view.load().index.clone());
        Box::pin(read_from_layers(context, &saved, page, *lsn, &mut contents, slice)).await?;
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
            more.extend(attachment.context.cache.table_for_scan(&tile.layer).await?.pages());
            if more.len() > most {
                return Ok(more);
            }
        }
        pages = pages.into_iter().merge(more).dedup().collect();
        if pages.len() > most {
            break;
        }
        attachment.context.give_way().await;
    }
    Ok(pages)
}
