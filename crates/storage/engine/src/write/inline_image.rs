//! Cuts long chains while they are still in memory.
//!
//! When a page has had many records since its last base, the newest is followed by the page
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
//! A cut that needs a file is left to the job too. If the page needs another before that one is made,
//! it is [overdue](OverdueCuts), and the append waits for it. So log cannot outrun its cuts.
//!
//! The records of a chain are in the memtables and the page's tail. So a cut reads nothing if its base
//! is cached, and otherwise one block.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;
use tidewell_types::{Error, Lsn, PAGE_BYTES, Page, PageNo};
use tokio::time::{Instant, sleep, timeout};

use crate::compact::depth::COSTLY_DEPTH;
use crate::memtable::{LONG_CHAIN, Memtable};
use crate::read::{peek_cached, read_from_layers, stale_view};
use crate::shared::config::Config;
use crate::shared::time_slice::TimeSlice;
use crate::state::attachment::Attachment;
use crate::state::view::View;
use crate::write::verify::check_cached_page;

/// Cuts that need the disk or the store overlap. The others finish in order, one at a time.
const CONCURRENT_CUTS: usize = 16;
const CONCURRENT_OVERDUE_CUTS: usize = 64;
/// A tenant that keeps up has fewer layers than this above its images.
const MOST_LAYERS: usize = 32;
/// How often cuts that are waiting look whether their memtable has been flushed without them, or their
/// view is in the way.
const FLUSH_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// An append waits this long for its overdue cuts, which is enough for two requests to the store.
const OVERDUE_LIMIT: Duration = Duration::from_millis(250);
/// If that was not enough, no append of its tenant waits for this long, so an outage costs little log.
const PAUSE_AFTER_LIMIT: Duration = Duration::from_millis(2250);

/// The cuts of an append whose pages still lack the cut before. They have been left to the job too.
#[derive(Default)]
#[must_use]
pub struct OverdueCuts(BTreeMap<PageNo, Vec<Lsn>>);

impl OverdueCuts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Makes them, unless that takes too long. Each page needs its files only for its first.
    pub async fn make(self, attachment: &Attachment, layer: &Memtable) {
        let waits_from = &attachment.appends_wait_for_cuts_from;
        if Instant::now() < *waits_from.lock() {
            return;
        }
        let slice = &TimeSlice::default();
        let firsts = Vec::from_iter(self.0.iter().map(|(&page, cuts)| (page, cuts[0])));
        let firsts =
            stream::iter(firsts).map(|(page, lsn)| cut(attachment, layer, page, lsn, slice));
        let firsts = firsts.buffer_unordered(CONCURRENT_OVERDUE_CUTS).collect::<()>();
        if timeout(OVERDUE_LIMIT, firsts).await.is_err() {
            *waits_from.lock() = Instant::now() + PAUSE_AFTER_LIMIT;
        }
        for (page, cuts) in self.0 {
            for lsn in cuts.into_iter().skip(1) {
                slice.yield_if_spent().await;
                if !try_cut(attachment, layer, page, lsn, slice) {
                    break;
                }
            }
        }
    }
}

/// Makes those of `cuts` that need no waiting, until one time slice is spent, and leaves the others
/// to [`write_images_when_woken`]. All the records at their positions must have been inserted.
pub fn cut_within_one_slice(
    attachment: &Attachment,
    layer: &Memtable,
    cuts: Vec<(PageNo, Lsn)>,
) -> OverdueCuts {
    let (slice, mut overdue) = (TimeSlice::default(), OverdueCuts::default());
    for (page, lsn) in cuts {
        cut_or_defer(attachment, layer, (page, lsn), &slice, &mut overdue);
    }
    overdue
}

/// As [`cut_within_one_slice`], but takes as many time slices as the cuts need, and makes the overdue ones.
pub async fn cut_in_slices(attachment: &Attachment, layer: &Memtable, cuts: Vec<(PageNo, Lsn)>) {
    let (slice, mut overdue) = (TimeSlice::default(), OverdueCuts::default());
    // A large entry makes a chain long many times over, and all those cuts are the same.
    for (page, lsn) in cuts.into_iter().unique() {
        slice.yield_if_spent().await;
        cut_or_defer(attachment, layer, (page, lsn), &slice, &mut overdue);
    }
    overdue.make(attachment, layer).await;
}

fn cut_or_defer(
    attachment: &Attachment,
    layer: &Memtable,
    (page, lsn): (PageNo, Lsn),
    slice: &TimeSlice,
    overdue: &mut OverdueCuts,
) {
    // Chains grow without bound while there is no room, so even looking at them would be dear.
    if !has_room_for_cut(attachment, layer) {
        return;
    }
    if let Some(records) = short_chain_above_images(&attachment.reader.view.load(), page) {
        return layer.correct_chain(page, records);
    }
    let is_behind = overdue.0.contains_key(&page);
    if !is_behind && !slice.is_spent() && try_cut(attachment, layer, page, lsn, slice) {
        return;
    }
    layer.defer_cut(page, lsn);
    attachment.wake.inline_images.notify_one();
    if is_behind || records_in(layer, page, lsn).is_none_or(|records| records > LONG_CHAIN.into()) {
        overdue.0.entry(page).or_default().push(lsn);
    }
}

/// The length of the page's chain, if that begins at the newest images and is not long yet. A memtable
/// counts on across images, so it asks too early for the next cut of most pages.
fn short_chain_above_images(view: &View, page: PageNo) -> Option<u8> {
    let (images, end) = (view.newest_image, Lsn(u64::MAX));
    let tails = view.tails_for(end).filter(|tails| tails.start() <= images)?;
    if view.recent_below(end).any(|layer| layer.last_base(page, end).is_some()) {
        return None;
    }
    let tail = tails.of(page).ok().filter(|tail| tail.anchor <= images)?;
    let mut records = tail.records(images, end).count();
    for layer in view.recent_below(end) {
        records += layer.short_chain(page, images, end).ok()?.map_or(0, |it| it.versions.len());
    }
    u8::try_from(records).ok().filter(|&records| records < LONG_CHAIN)
}

/// Makes a cut if that needs no waiting.
fn try_cut(
    attachment: &Attachment,
    layer: &Memtable,
    page: PageNo,
    lsn: Lsn,
    slice: &TimeSlice,
) -> bool {
    // A cut that has begun gets a whole slice, so that it is not given up near its end.
    let own_slice = TimeSlice::default();
    let is_made = is_in_memory(attachment, page, lsn)
        && cut(attachment, layer, page, lsn, &own_slice).now_or_never().is_some();
    slice.charge(own_slice.records().max(LONG_CHAIN.into()));
    is_made
}

/// How many records follow the page's last base in `layer`, unless they are very many.
fn records_in(layer: &Memtable, page: PageNo, lsn: Lsn) -> Option<usize> {
    let chain = layer.short_chain(page, Lsn(0), lsn).ok()?;
    Some(chain.map_or(0, |chain| chain.versions.len() - usize::from(chain.has_base)))
}

/// Whether the cut is likely to need no file.
fn is_in_memory(attachment: &Attachment, page: PageNo, lsn: Lsn) -> bool {
    let view = attachment.reader.view.load();
    let has_proven_base = || {
        let (bases, tails) = view.page_cache.as_ref().zip(view.tails.as_ref())?;
        let needed = tails.of(page).ok()?.anchor.max(tails.start()).max(Lsn(1));
        Some(bases.proven_through(page)? >= needed)
    };
    view.recent.iter().rev().chain(view.open_layers()).any(|it| it.last_base(page, lsn).is_some())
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
    let is_wanted = || has_room_for_cut(attachment, layer) && !layer.ends_with_base(page, lsn);
    if !is_wanted() {
        return;
    }
    let is_cold = !is_in_memory(attachment, page, lsn);
    if is_cold && is_left_to_a_merge(attachment, layer, page, lsn) {
        return;
    }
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
        if built.is_ok()
            && is_wanted()
            && (!has_size_limit(attachment)
                || attachment.writer.log.lock().size_limit.reserve_cut_in_memtable(layer.start()))
        {
            layer.cut(page, lsn, &context.redo.base_of(&contents));
            context.metrics.inline_images.inc();
            context.metrics.cold_cuts.inc_by(is_cold.into());
        }
        return;
    }
}

/// Whether the page trickles through so many layers that the merge which is due will cut it for far less.
///
/// While compaction is late, fewer are enough, unless the tails cover them. Such a cut reads a block of each
/// layer on the threads that compaction needs, so every flush would make cuts dearer and compaction slower.
fn is_left_to_a_merge(attachment: &Attachment, layer: &Memtable, page: PageNo, lsn: Lsn) -> bool {
    let Some(records) = records_in(layer, page, lsn) else { return false };
    let view = attachment.reader.view.load();
    let trickles_through = |layers: usize, below: Lsn| {
        records * layers < LONG_CHAIN.into() && view.sources(page, below).nth(layers).is_some()
    };
    let below_tails = view.tails_for(lsn).map_or(lsn, |tails| tails.start().max(view.newest_image));
    trickles_through(MOST_LAYERS, lsn)
        || attachment.context.cache.is_compaction_late()
            && trickles_through(COSTLY_DEPTH, below_tails)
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
fn has_room_for_cut(attachment: &Attachment, layer: &Memtable) -> bool {
    let context = &attachment.context;
    let log_bytes = context.needed_log_memory_bytes() + context.reserved_memory.bytes();
    layer.cut_bytes() < context.config.most_cut_bytes()
        && log_bytes < Config::log_memory_that_stops_cuts(context.log_limit_bytes())
        && (!has_size_limit(attachment)
            || attachment.writer.log.lock().size_limit.has_room_for_cut())
}

fn has_size_limit(attachment: &Attachment) -> bool {
    attachment.reader.view.load().index_load.limits.stored_bytes.is_some()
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
