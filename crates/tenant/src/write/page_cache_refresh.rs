//! Keeps materialized pages current, so that a read near the tip needs no file at all.
//!
//! A view's *recent* layers are the end of the log, in memory. What always holds is that **a kept
//! page lacks no change from before the recent layers.** So a read takes the cached page and applies
//! what the recent layers have after it. Compaction, which replaces files and makes their cached
//! blocks useless, does not touch any of this.
//!
//! Before a layer stops being recent, its records are applied to those of its pages that are kept.
//! The *floor* is raised to its end first, and a page that was built below the floor is not kept,
//! so none can slip in behind that pass.

use std::sync::Arc;
use std::time::Duration;

use tidewell_cache::{PageCache, Pending};
use tidewell_layer::Version;
use tidewell_types::{Error, Lsn, PAGE_BYTES, Page, PageNo, Redo};

use crate::memtable::{Memtable, VersionList};
use crate::shared::time_slice::TimeSlice;
use crate::state::attachment::Attachment;
use crate::state::view::View;
use crate::sync::ArcSwap;

/// Computes read a little behind the tip, where a page that has been brought forward is no use.
const LINGER: Duration = Duration::from_millis(300);
/// Every read looks in each recent layer, so a tenant that flushes without pause keeps few.
const MAX_LINGERING: usize = 4;
/// Most reads that hold a view are over by then.
const READ_TIME: Duration = Duration::from_millis(50);
const LARGE_BYTES: u64 = 4 << 20;
const SAMPLE: usize = 128;
const PAGES_PER_TURN: usize = 128;
/// How many pages ahead a kept one is asked for.
const PAGES_AHEAD: usize = 4;

/// Whether these pages are kept and far from eviction, and the tenant's reads have needed no file lately.
pub fn will_stay_cached(
    attachment: &Attachment,
    pages: impl ExactSizeIterator<Item = PageNo>,
) -> bool {
    let (view, step) = (attachment.view.load(), pages.len().div_ceil(SAMPLE).max(1));
    attachment.traffic.reads_only_memory()
        && view.page_cache.as_ref().is_some_and(|kept| {
            let missing = pages.step_by(step).filter(|&page| kept.changed_at(page).is_none());
            kept.is_safe() && missing.count() <= SAMPLE / 64
        })
}

/// A job for each layer that is frozen. It retires the oldest, which is that one or is frozen too.
pub async fn retire_a_layer(attachment: Arc<Attachment>) -> Result<(), Error> {
    if attachment.view.load().recent.len() <= MAX_LINGERING {
        tokio::time::sleep(LINGER).await;
    }
    let alone = attachment.retiring.lock().await;
    let context = &attachment.context;
    let layer = retire_oldest(&attachment.view, &*context.redo, || context.give_way()).await;
    drop(alone);
    // Freeing a large layer takes milliseconds, so a reader should not be the last to let go.
    if layer.memory_bytes() > LARGE_BYTES {
        tokio::time::sleep(READ_TIME).await;
    }
    Ok(())
}

/// Applies the oldest recent layer to the cached pages, and then takes it out of the `current` view.
pub async fn retire_oldest<Pause: Future<Output = ()>>(
    current: &ArcSwap<View>,
    redo: &dyn Redo,
    give_way: impl Fn() -> Pause,
) -> Arc<Memtable> {
    let layer = current.load().recent[0].clone();
    let end = layer.end().expect("layers are frozen in order");
    let pages = || current.load().page_cache.clone().expect("an attachment's view keeps pages");
    pages().raise_floor(end);

    // If an eviction begins a new set after this, all its pages will be from above the floor.
    let pages = pages();
    let mut scratch = Box::new([0; PAGE_BYTES]);
    let (changed, slice) = (layer.pages().await, TimeSlice::default());
    for at in 0..changed.len() {
        changed.get(at + PAGES_AHEAD).inspect(|&&(page, _)| pages.prefetch(page));
        layer.prefetch_after(&changed[at..]);
        slice.spend(advance(redo, &layer, &pages, changed[at], &mut scratch)).await;
        if (at + 1) % PAGES_PER_TURN == 0 {
            give_way().await;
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
    scratch: &mut Page,
) -> usize {
    let chain_after = |changed_at| {
        let chain = layer.short_chain_in(history, changed_at, Lsn(u64::MAX));
        chain.inspect_err(|_| pages.remove(page)).ok()?
    };
    let Some(changed_at) = pages.changed_at(page) else { return 0 };
    let Some(chain) = chain_after(changed_at) else { return 0 };
    if chain.has_base {
        pages.replace(page, layer.apply(redo, page, &chain.versions, scratch), scratch);
        return chain.versions.len();
    }
    let mut pending = Pending::default();
    let push = |version: Version| pending.push(version.lsn, version.record).ok_or(());
    if layer.visit(page, &chain.versions, push).is_ok() && pages.extend(page, changed_at, &pending)
    {
        return chain.versions.len();
    }
    if let Some(changed_at) = pages.peek(redo, page, scratch)
        && let Some(chain) = chain_after(changed_at)
    {
        pages.replace(page, layer.apply(redo, page, &chain.versions, scratch), scratch);
    }
    chain.versions.len()
}
