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
//! A cut that needs a file is left to the job too, and so are the page's later cuts until its base has
//! arrived. The append does not wait for those, since a slow disk must not hold the WAL back. Only when
//! a read of the page would take more than a time slice is a cut [overdue](OverdueCuts).
//!
//! The records of a chain are in the page table. So a cut reads nothing if its base is there too, and
//! otherwise one block.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;
use tidewell_pages::{BaseKind, Cursor, LONG_CHAIN, Walk};
use tidewell_types::{Error, Lsn, PAGE_BYTES, PageNo};
use tokio::time::{Instant, sleep, timeout};

use crate::compact::depth::COSTLY_DEPTH;
use crate::memtable::Memtable;
use crate::read::{PageRead, ReadError};
use crate::shared::config::Config;
use crate::shared::time_slice::{RECORDS_PER_SLICE, TimeSlice};
use crate::state::attachment::Attachment;
use crate::state::reader::Reader;
use crate::state::view::View;
use crate::write::verify::{cached_page, check_cached_page};

/// Cuts that need the disk or the store overlap. The others finish in order, one at a time.
const CONCURRENT_CUTS: usize = 16;
const CONCURRENT_OVERDUE_CUTS: usize = 64;
/// A tenant that keeps up has fewer layers than this above its images.
const MOST_LAYERS: usize = 32;
/// How often cuts that are waiting look whether their memtable has been flushed without them.
const FLUSH_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// An append waits this long for its overdue cuts, which is enough for two requests to the store.
const OVERDUE_LIMIT: Duration = Duration::from_millis(250);
/// If that was not enough, no append of its tenant waits for this long, so an outage costs little log.
const PAUSE_AFTER_LIMIT: Duration = Duration::from_millis(2250);

/// The cuts of an append whose pages have outrun the job by thousands of records. The job has them too.
#[derive(Default)]
#[must_use]
pub struct OverdueCuts(BTreeMap<PageNo, Vec<Lsn>>);

impl OverdueCuts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Makes them, unless that takes too long. Each page needs its files only for its first.
    pub async fn make(self, attachment: &Arc<Attachment>, layer: &Memtable) {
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
    attachment: &Arc<Attachment>,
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
pub async fn cut_in_slices(
    attachment: &Arc<Attachment>,
    layer: &Memtable,
    cuts: Vec<(PageNo, Lsn)>,
) {
    let (slice, mut overdue) = (TimeSlice::default(), OverdueCuts::default());
    // A large entry makes a chain long many times over, and all those cuts are the same.
    for (page, lsn) in cuts.into_iter().unique() {
        slice.yield_if_spent().await;
        cut_or_defer(attachment, layer, (page, lsn), &slice, &mut overdue);
    }
    overdue.make(attachment, layer).await;
}

fn cut_or_defer(
    attachment: &Arc<Attachment>,
    layer: &Memtable,
    (page, lsn): (PageNo, Lsn),
    slice: &TimeSlice,
    overdue: &mut OverdueCuts,
) {
    // Chains grow without bound while there is no room, so even looking at them would be dear.
    if !has_room_for_cut(attachment, layer) {
        return;
    }
    let is_behind = overdue.0.contains_key(&page);
    if !is_behind && !slice.is_spent() && try_cut(attachment, layer, page, lsn, slice) {
        return;
    }
    layer.defer_cut(page, lsn);
    attachment.wake.inline_images.notify_one();
    if is_behind || attachment.reader.pages.chain_records(page, lsn) > RECORDS_PER_SLICE {
        overdue.0.entry(page).or_default().push(lsn);
    }
}

/// Makes a cut if that needs no waiting.
fn try_cut(
    attachment: &Arc<Attachment>,
    layer: &Memtable,
    page: PageNo,
    lsn: Lsn,
    slice: &TimeSlice,
) -> bool {
    // A cut that has begun gets a whole slice, so that it is not given up near its end.
    let own_slice = TimeSlice::default();
    let is_made = is_in_memory(attachment, page, lsn)
        && cut(attachment, layer, page, lsn, &own_slice).now_or_never().is_some();
    slice.charge(own_slice.records());
    is_made
}

/// Whether the cut needs no file.
fn is_in_memory(attachment: &Attachment, page: PageNo, lsn: Lsn) -> bool {
    attachment.reader.pages.lacks(page, Cursor::ProvenBase, lsn).is_none()
}

/// A standing job.
pub async fn write_images_when_woken(attachment: Arc<Attachment>) -> Result<(), Error> {
    loop {
        attachment.wake.inline_images.notified().await;
        Box::pin(condense(&attachment)).await;
    }
}

/// Makes every cut that is waiting, in all the tenant's memtables.
async fn condense(attachment: &Arc<Attachment>) {
    // One memtable's cuts can take long, and must not keep the others.
    let layers: Vec<_> = attachment.reader.view.load().open_layers().map(Arc::downgrade).collect();
    for layer in layers.iter().filter_map(Weak::upgrade) {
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
pub async fn write_deferred_images(attachment: &Arc<Attachment>, layer: &Memtable) {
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

async fn cut(
    attachment: &Arc<Attachment>,
    layer: &Memtable,
    page: PageNo,
    lsn: Lsn,
    slice: &TimeSlice,
) {
    slice.yield_if_spent().await;
    let context = &attachment.context;
    let pages = &attachment.reader.pages;
    let is_wanted = || has_room_for_cut(attachment, layer) && !pages.is_materialized(page, lsn);
    if !is_wanted() {
        return;
    }
    let is_cold = !is_in_memory(attachment, page, lsn);
    if is_cold && is_left_to_a_merge(attachment, layer, page, lsn) {
        return;
    }
    let _turn = if is_cold { context.cold_cut_turns.acquire().await.ok() } else { None };
    let view = attachment.reader.view.load_full();
    // The horizon of a view that has moved on from the layer may be above `lsn`.
    if !is_open(&view, layer) {
        return;
    }
    let cached = is_cold.then(|| cached_page(attachment, page, lsn)).flatten();
    let mut contents = Box::new([0; PAGE_BYTES]);
    let read = PageRead::new(&attachment.reader, (page, lsn), &mut contents, slice);
    match Box::pin(read.run(&view, Cursor::ProvenBase)).await {
        Ok(_) => cached.map(|it| check_cached_page(attachment, (page, lsn), &it, &contents)),
        Err(ReadError::Damaged) => return drop(attachment.abandon_as_damaged()),
        Err(_) => return,
    };
    if is_wanted() {
        if has_size_limit(attachment) {
            attachment.writer.log.lock().size_limit.record_cut();
        }
        let base = pages.pack_materialized(page, lsn, &context.redo.base_of(&contents));
        layer.charge_cut(base.memory_bytes() as u64);
        if pages.put_base(page, lsn, BaseKind::Materialized, base).is_err() {
            attachment.abandon_as_damaged();
        }
        context.metrics.inline_images.inc();
        context.metrics.cold_cuts.inc_by(is_cold.into());
    }
}

/// Whether the page trickles through so many layers that the merge which is due will cut it for far less.
///
/// A page keeps the length of its chain when it loses its tail. Its cut then reads a block of each layer
/// on the threads that compaction needs, so every flush would make cuts dearer and compaction slower.
fn is_left_to_a_merge(attachment: &Attachment, layer: &Memtable, page: PageNo, lsn: Lsn) -> bool {
    let Reader { context, pages, view, .. } = &attachment.reader;
    let Some(lacked) = pages.lacks(page, Cursor::ProvenBase, lsn) else { return false };
    let layers = if context.debt().is_late() { COSTLY_DEPTH } else { MOST_LAYERS };
    let (view, mut records) = (view.load(), 0);
    pages.walk(page, Cursor::After(layer.start()), lsn, |_| records += 1) == Ok(Walk::Done)
        && records * layers < LONG_CHAIN.into()
        && view.sources(page, lacked.max(view.newest_image)).nth(layers).is_some()
}

/// Nothing has reserved memory for cuts, and they go on after their appends have been answered.
fn has_room_for_cut(attachment: &Arc<Attachment>, layer: &Memtable) -> bool {
    let context = &attachment.context;
    let log_bytes = context.needed_log_memory_bytes() + context.reserved_memory.bytes();
    layer.cut_bytes() < context.config.most_cut_bytes()
        && log_bytes < Config::log_memory_that_stops_cuts(context.log_limit_bytes())
        && (!has_size_limit(attachment)
            || attachment.writer.log.lock().size_limit.has_room_for_cuts(1))
}

fn has_size_limit(attachment: &Arc<Attachment>) -> bool {
    attachment.reader.view.load().index_load.limits.stored_bytes.is_some()
}
