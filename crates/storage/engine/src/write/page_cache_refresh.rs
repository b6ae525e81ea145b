//! Keeps the page cache current, so that a read near the tip needs no file at all.
//!
//! A view's *recent* memtables are the end of the log, whether or not they have been flushed. The
//! invariant is that **a cached page lacks no change from before the recent memtables.** So a read
//! takes the cached page and applies what the recent memtables have after it. Compaction, which
//! replaces files and makes their cached blocks useless, does not touch any of this.
//!
//! The oldest recent memtable is *retired* once no read is asking for a position within it, as the
//! [read watermark](crate::state::read_watermark) tells. Its records are first applied to those of
//! its pages that are cached. Before that, the page cache's *floor* is raised to the memtable's end.
//! A page that was built below the floor is not cached, so none can slip in behind that pass.
//!
//! The record cache has the same invariant, and the same pass keeps it: **an item lacks no change
//! from before the recent memtables.** Only this pass makes items, and only while the tenant's reads
//! miss the page cache.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tidewell_cache::{ItemChanges, PageCache, PageChain, RecordCache};
use tidewell_types::{Error, Lsn, PAGE_BYTES, Page, PageNo, Redo};
use tokio::time::{Instant, sleep, timeout};

use crate::memtable::{ChainTooLong, Memtable, MemtableChain, VersionList};
use crate::shared::time_slice::TimeSlice;
use crate::state::attachment::Attachment;
use crate::state::read_watermark::WINDOW;
use crate::state::reader::Reader;
use crate::state::view::View;
use crate::sync::ArcSwap;

/// Every read looks in each recent memtable, so a tenant that flushes without pause keeps few.
const MAX_RECENT: usize = 16;
/// Most reads that hold a view are over by then.
const READ_TIME: Duration = Duration::from_millis(50);
const LARGE_BYTES: u64 = 4 << 20;
const SAMPLE: usize = 128;
/// In pages that are not kept. On a busy thread each yield takes milliseconds, for which the
/// memtable keeps its memory.
const WORK_PER_TURN: usize = 2048;
/// What a kept page counts for, or an item of the record cache. Either may have to be packed again.
const CACHED_PAGE_WORK: usize = 16;
/// How many pages ahead a kept one is asked for.
const PAGES_AHEAD: usize = 4;
/// Records are cached if the tenant has had one miss for this many pages that a memtable changes.
/// Eight times fewer misses do not pay for keeping the cached ones current.
const CHANGED_PAGES_PER_MISS: u64 = 16;

/// Whether these pages are kept and far from eviction, and the tenant's reads have needed no file lately.
pub fn will_stay_cached(
    attachment: &Attachment,
    pages: impl ExactSizeIterator<Item = PageNo>,
) -> bool {
    let (view, step) = (attachment.reader.view.load(), pages.len().div_ceil(SAMPLE).max(1));
    attachment.reader.traffic.reads_only_memory()
        && view.page_cache.as_ref().is_some_and(|kept| {
            let missing = pages.step_by(step).filter(|&page| kept.changed_at(page).is_none());
            kept.is_safe() && missing.count() <= SAMPLE / 64
        })
}

/// A standing job that retires frozen memtables, oldest first.
pub async fn refresh_when_woken(attachment: Arc<Attachment>) -> Result<(), Error> {
    loop {
        let woken = attachment.wake.page_cache_refresh.notified();
        let oldest_end =
            attachment.reader.view.load().recent.first().and_then(|oldest| oldest.end());
        match oldest_end {
            None => woken.await,
            Some(end) if is_due(&attachment, end) => Box::pin(retire(&attachment)).await,
            Some(_) => {
                tracing::trace!(target: "overload", "keeping a memtable for late reads");
                drop(Box::pin(timeout(WINDOW / 2, woken)).await);
            }
        }
    }
}

/// Whether reads have passed the oldest recent memtable, which ends at `end`, or else the tenant
/// cannot afford to wait for them. It may keep as much of the log's memory as is still free.
fn is_due(attachment: &Attachment, end: Lsn) -> bool {
    let Reader { context, watermark, view, .. } = &attachment.reader;
    watermark.tick(Instant::now(), attachment.progress().ingested.lsn);
    let recent = &view.load().recent;
    let frozen = recent.iter().filter(|layer| layer.end().is_some());
    let free_bytes = context.log_limit_bytes().saturating_sub(context.log_memory_bytes());
    watermark.get() >= end
        || recent.len() > MAX_RECENT
        || recent.iter().any(|layer| layer.is_lent)
        || attachment.writer.log.lock().written_through.is_some()
        || frozen.map(|layer| layer.memory_bytes()).sum::<u64>() > free_bytes
}

async fn retire(attachment: &Attachment) {
    let context = &attachment.context;
    let (view, misses) =
        (attachment.reader.view.load_full(), attachment.reader.traffic.take_misses() as u64);
    let (worth, cost) = (misses * CHANGED_PAGES_PER_MISS, view.recent[0].page_count());
    if 8 * worth < cost && view.record_cache.as_ref().is_some_and(|cache| !cache.is_empty()) {
        attachment.reader.view.rcu(|view| view.without_cached_records());
    }
    drop(view);
    let give_way = || context.give_way();
    let layer =
        retire_oldest(&attachment.reader.view, &*context.redo, worth >= cost, give_way).await;
    // Freeing a large layer takes milliseconds, so a reader should not be the last to let go.
    if layer.memory_bytes() > LARGE_BYTES {
        tokio::spawn(sleep(READ_TIME).map(|()| drop(layer)));
    }
}

/// Applies the oldest recent layer to the cached pages, and then takes it out of the `current` view.
/// The record cache gets new items only if `caches_records` is set.
pub async fn retire_oldest<Pause: Future<Output = ()>>(
    current: &ArcSwap<View>,
    redo: &dyn Redo,
    caches_records: bool,
    give_way: impl Fn() -> Pause,
) -> Arc<Memtable> {
    let layer = current.load().recent[0].clone();
    let end = layer.end().expect("layers are frozen in order");
    let pages = || current.load().page_cache.clone().expect("an attachment's view keeps pages");
    pages().raise_floor(end);

    // If an eviction begins a new set after this, all its pages will be from above the floor.
    let pages = pages();
    let (records, newest_image) =
        (current.load().record_cache.clone(), current.load().newest_image);
    let records = records.filter(|records| caches_records || !records.is_empty());
    let mut scratch = (Box::new([0; PAGE_BYTES]), PageChain::default(), ItemChanges::default());
    let (mut sorted, slice) = (layer.pages().await, TimeSlice::default());
    let item_of = |&(page, _): &(PageNo, _)| RecordCache::item_of(page);
    while let Some(changed) = sorted.next_batch() {
        let (mut at, mut uncached, mut work) = (0, 0, 0);
        for neighbours in changed.chunk_by(|a, b| item_of(a) == item_of(b)) {
            for &page in neighbours {
                changed.get(at + PAGES_AHEAD).inspect(|&&(page, _)| {
                    pages.prefetch(page);
                    records.iter().for_each(|records| records.prefetch(page));
                });
                // Records that nothing will look at are not worth fetching from memory.
                if records.is_some() || uncached < PAGES_AHEAD {
                    layer.prefetch_after(&changed[at..]);
                }
                let changes = advance(redo, &layer, &pages, page, &mut scratch.0, &mut scratch.1);
                uncached = if changes == 0 { uncached + 1 } else { 0 };
                slice.spend(changes).await;
                at += 1;
                work += if changes == 0 { 1 } else { CACHED_PAGE_WORK };
                if work >= WORK_PER_TURN {
                    work = 0;
                    give_way().await;
                }
            }
            let item = item_of(&neighbours[0]);
            if let Some(records) = records.as_ref().filter(|it| caches_records || it.has(item)) {
                slice.spend(collect_changes(&layer, end, neighbours, &mut scratch.2)).await;
                records.add(item, layer.start()..end, &scratch.2, newest_image);
                work += CACHED_PAGE_WORK;
            }
        }
    }
    current.rcu(|view| view.without_oldest_recent());
    layer
}

/// Gives `page`, if it is kept, the changes that `layer` has for it, and returns how many those are.
///
/// A page with too many changes is dropped instead, and the next read builds it in time slices.
fn advance(
    redo: &dyn Redo,
    layer: &Memtable,
    pages: &PageCache,
    (page, history): (PageNo, VersionList),
    contents: &mut Page,
    copy: &mut PageChain,
) -> usize {
    let chain_after = |changed_at| {
        let chain = layer.short_chain_in(history, changed_at, Lsn(u64::MAX));
        chain.inspect_err(|_| pages.remove(page)).ok()?
    };
    let repack = |versions: &[_], contents: &mut Page| {
        let changed_at = layer.apply(redo, page, versions, contents);
        pages.replace(page, changed_at, &PageChain::of(redo, contents));
    };
    let Some(cached_at) = pages.changed_at(page) else { return 0 };
    let Some(MemtableChain { versions, has_base }) = chain_after(cached_at) else { return 0 };
    let changed_at = versions.last().expect("a chain is not empty").lsn;
    copy.clear();
    layer.for_each(page, &versions, |version| copy.push(version.lsn, version.record));
    if copy.is_whole() {
        pages.replace(page, changed_at, copy);
    } else if has_base {
        repack(&versions, contents);
    } else if !pages.extend(page, cached_at, changed_at, copy)
        && let Some(cached_at) = pages.peek(redo, page, contents)
        && let Some(chain) = chain_after(cached_at)
    {
        repack(&chain.versions, contents);
    }
    versions.len()
}

/// Writes to `changes` what `layer`, which ends at `end`, has for the pages of one item of the record
/// cache, and returns how many records that is.
///
/// A page with a base is left to the layer's file, where one read finds the base with all that follows.
/// So is a chain that no item would keep, before more of it is copied: it can have megabytes.
fn collect_changes(
    layer: &Memtable,
    end: Lsn,
    pages: &[(PageNo, VersionList)],
    changes: &mut ItemChanges,
) -> usize {
    changes.clear();
    let mut collect = |&(page, history)| match layer.short_chain_in(history, Lsn(0), end) {
        Ok(Some(MemtableChain { versions, has_base: false })) => {
            let full_at = changes.bytes() + ItemChanges::MAX_CHAIN_BYTES;
            let copied = layer.visit(page, &versions, |it| {
                changes.add_record(page, it.lsn, it.record.stored());
                if changes.bytes() < full_at { Ok(()) } else { Err(ChainTooLong) }
            });
            if copied.is_err() {
                changes.start_at(page, end);
            }
            versions.len()
        }
        _ => {
            changes.start_at(page, end);
            1
        }
    };
    pages.iter().map(&mut collect).sum()
}

#[cfg(all(test, not(feature = "loom")))]
mod tests {
    use tidewell_resources::{ChunkPool, Meter};

    use super::*;
    use crate::memtable::{CarryOver, ParsedBatch};

    #[tokio::test]
    async fn only_the_start_of_a_chain_that_no_item_would_keep_is_copied() {
        let layer =
            Memtable::new(Lsn(0), CarryOver::default(), &ChunkPool::default(), &Meter::default());
        let (mut batch, mut changes) = (ParsedBatch::default(), ItemChanges::default());
        (1..=100).for_each(|lsn| batch.push(PageNo(0), Lsn(lsn), &[1; 8000], false));
        layer.insert(&batch);
        collect_changes(&layer, Lsn(100), &layer.pages().await.next_batch().unwrap(), &mut changes);
        assert!(changes.bytes() < 2 * ItemChanges::MAX_CHAIN_BYTES, "{}", changes.bytes());
    }
}
