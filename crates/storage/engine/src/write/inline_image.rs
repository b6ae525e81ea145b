//! Cuts long chains while they are still in memory.
//!
//! When a page has had many records since its last base, the newest is replaced by the page
//! itself. The flush writes that like any other record, so this one step bounds reads at the tip
//! and, for ever after, in the past. It changes no answer, so it may fail or come late.
//!
//! A cut becomes durable and stands for all the records below it. So it is built from a base
//! that is proven to be current, and never from a page that a reader has computed.
//!
//! The append itself makes every cut that needs only memory. A job that fell behind would make
//! reads dearer, and they would leave it still less time. Only an append that must not yield leaves
//! such cuts to the job, when it has more of them than fit one time slice.
//!
//! The records of a chain are in the memtables and the page's tail. So a cut reads nothing if its base
//! is cached, and otherwise one block.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;
use tidewell_types::{Error, Lsn, PAGE_BYTES, Page, PageNo};
use tokio::time::sleep;

use crate::memtable::{LONG_CHAIN, Memtable};
use crate::read::{peek_cached, read_from_layers, stale_view};
use crate::shared::config::Config;
use crate::shared::context::Context;
use crate::shared::time_slice::TimeSlice;
use crate::state::attachment::Attachment;
use crate::state::view::View;
use crate::write::verify::check_cached_page;

/// Cuts that need the disk or the store overlap. The others finish in order, one at a time.
const CONCURRENT_CUTS: usize = 16;
/// How often cuts that are waiting look whether their memtable has been flushed without them, or their
/// view is in the way.
const FLUSH_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Makes those of `cuts` that need no waiting, until one time slice is spent, and leaves the others
/// to [`write_images_when_woken`]. All the records at their positions must have been inserted.
pub fn cut_within_one_slice(attachment: &Attachment, layer: &Memtable, cuts: Vec<(PageNo, Lsn)>) {
    let slice = TimeSlice::default();
    cuts.into_iter().for_each(|(page, lsn)| cut_or_defer(attachment, layer, page, lsn, &slice));
}

/// As [`cut_within_one_slice`], but takes as many time slices as the cuts need.
pub async fn cut_in_slices(attachment: &Attachment, layer: &Memtable, cuts: Vec<(PageNo, Lsn)>) {
    let slice = TimeSlice::default();
    // A large entry makes a chain long many times over, and all those cuts are the same.
    for (page, lsn) in cuts.into_iter().unique() {
        slice.yield_if_spent().await;
        cut_or_defer(attachment, layer, page, lsn, &slice);
    }
}

fn cut_or_defer(
    attachment: &Attachment,
    layer: &Memtable,
    page: PageNo,
    lsn: Lsn,
    slice: &TimeSlice,
) {
    // A cut that has begun gets a whole slice, so that it is not given up near its end.
    let own_slice = TimeSlice::default();
    let is_made = !slice.is_spent()
        && is_in_memory(attachment, page, lsn)
        && cut(attachment, layer, page, lsn, &own_slice).now_or_never().is_some();
    slice.charge(own_slice.records().max(LONG_CHAIN.into()));
    if !is_made {
        layer.defer_cut(page, lsn);
        attachment.wake.inline_images.notify_one();
    }
}

/// Whether the cut is likely to need no file.
fn is_in_memory(attachment: &Attachment, page: PageNo, lsn: Lsn) -> bool {
    let view = attachment.reader.view.load();
    let has_base = |layer: &Memtable| matches!(layer.short_chain(page, Lsn(0), lsn), Ok(Some(chain)) if chain.has_base);
    let has_proven_base = || {
        let (bases, tails) = view.page_cache.as_ref().zip(view.tails.as_ref())?;
        let needed = tails.of(page).ok()?.anchor.max(tails.start()).max(Lsn(1));
        Some(bases.proven_through(page)? >= needed)
    };
    view.recent.iter().rev().chain(view.open_layers()).any(|layer| has_base(layer))
        || has_proven_base() == Some(true)
}

/// A standing job.
pub async fn write_images_when_woken(attachment: Arc<Attachment>) -> Result<(), Error> {
    loop {
        attachment.wake.inline_images.notified().await;
        Box::pin(condense(&attachment)).await;
    }
}

/// Makes every cut that is waiting, in all the tenant's memtables.
async fn condense(attachment: &Attachment) {
    // One memtable's cuts can take long, and must not keep the others.
    let layers: Vec<_> = attachment.reader.view.load().open_layers().map(Arc::downgrade).collect();
    for layer in layers.iter().filter_map(Weak::upgrade) {
        // Cuts that wait for the store or the disk hold a view, and so all its memtables.
        let flushed = async {
            while is_open(&attachment.reader.view.load(), &layer) {
                sleep(FLUSH_CHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = flushed => {}
            () = write_deferred_images(attachment, &layer) => {}
        }
    }
}

fn is_open(view: &View, layer: &Memtable) -> bool {
    view.open_layers().any(|open| std::ptr::eq(&**open, layer))
}

/// Returns when every cut that was waiting in `layer` has been made.
pub async fn write_deferred_images(attachment: &Attachment, layer: &Memtable) {
    // Taking turns by the batch lets a flush in, however fast new cuts arrive.
    loop {
        let _turn = attachment.imaging.lock().await;
        let batch = std::iter::from_fn(|| layer.next_cut()).take(16 * CONCURRENT_CUTS);
        let (batch, slice) = (Vec::from_iter(batch), TimeSlice::default());
        if batch.is_empty() {
            return;
        }
        let cuts = stream::iter(batch).map(|(page, lsn)| cut(attachment, layer, page, lsn, &slice));
        cuts.buffer_unordered(CONCURRENT_CUTS).collect::<()>().await;
        attachment.context.give_way().await;
    }
}

async fn cut(attachment: &Attachment, layer: &Memtable, page: PageNo, lsn: Lsn, slice: &TimeSlice) {
    slice.yield_if_spent().await;
    let context = &attachment.context;
    if !has_room_for_cut(context, layer) {
        return;
    }
    let is_cold = !is_in_memory(attachment, page, lsn);
    let _turn = if is_cold { context.cold_cut_turns.acquire().await.ok() } else { None };
    loop {
        let view = attachment.reader.view.load_full();
        let mut contents = Box::new([0; PAGE_BYTES]);
        // A view that has moved on from the layer may no longer reach back to `lsn`.
        if !is_open(&view, layer) {
            return;
        }
        let built = tokio::select! {
            biased;
            built = build(attachment, &view, layer, (page, lsn), &mut contents, slice) => built,
            () = wait_until_in_the_way(attachment, &view) => continue,
        };
        if built.is_ok() && has_room_for_cut(context, layer) {
            layer.cut(page, lsn, &context.redo.base_of(&contents));
            context.metrics.inline_images.inc();
            context.metrics.cold_cuts.inc_by(is_cold.into());
        }
        return;
    }
}

/// Returns once `view` keeps a retired memtable whose memory [others need](stale_view).
async fn wait_until_in_the_way(attachment: &Attachment, view: &View) {
    loop {
        Box::pin(sleep(FLUSH_CHECK_INTERVAL)).await;
        if stale_view::is_in_the_way(&attachment.reader, view) {
            return;
        }
    }
}

/// Nothing has reserved memory for cuts, and they go on after their appends have been answered.
fn has_room_for_cut(context: &Context, layer: &Memtable) -> bool {
    let log_bytes = context.needed_log_memory_bytes() + context.reserved_memory.bytes();
    layer.cut_bytes() < context.config.most_cut_bytes()
        && log_bytes < Config::log_memory_that_stops_cuts(context.log_limit_bytes())
}

/// Builds the page from the nearest base.
async fn build(
    attachment: &Attachment,
    view: &View,
    layer: &Memtable,
    (page, lsn): (PageNo, Lsn),
    contents: &mut Page,
    slice: &TimeSlice,
) -> Result<(), tidewell_cache::Error> {
    let context = &attachment.context;
    let chain = layer.short_chain(page, Lsn(0), lsn).ok().flatten();
    if let Some(chain) = chain.filter(|chain| chain.has_base) {
        slice.charge(chain.versions.len());
        layer.apply(&*context.redo, page, &chain.versions, contents);
    } else if !peek_cached(&*context.redo, view, page, lsn, contents, slice)
        .is_some_and(|built| built.is_proven)
    {
        Box::pin(read_from_layers(context, &view.uncached(), page, lsn, contents, slice)).await?;
        check_cached_page(attachment, view, (page, lsn), contents, slice);
    }
    Ok(())
}
