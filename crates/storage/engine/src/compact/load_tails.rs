//! Gives a page table the tails that it lacks, by one scan of the deltas above its images.
//!
//! A tenant lacks them after an attach, a written-through append, or shedding. Each miss then reads a
//! block of every delta that has changed its page. The scan begins once those reads have cost as much as
//! it will, so the total is at most twice that of the best choice in hindsight.
//!
//! A load writes nothing, and does not wait in the queue of compactions, which is longest after an overload.
//! If it fails or comes too late, the table keeps its floor.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewell_layer::Layer;
use tidewell_pages::{LoadedTail, MOST_TAIL_BYTES};
use tidewell_types::{Error, Lsn, Malformed, PageNo};
use tokio::time::sleep;

use super::depth::JobProgress;
use super::requester::Requester;
use super::scan::{Scan, ScanInput, layers_from};
use super::turn::{Turn, Unreadable};
use crate::shared::context::{CONCURRENT_TAIL_LOADS, Context};
use crate::state::attachment::Attachment;
use crate::state::view::View;

/// One read of a file pays for scanning this many local bytes.
const LOCAL_BYTES_PER_READ: u64 = 32 << 10;
/// It pays for fewer remote ones, since a scan that waits for the store keeps its turn for long.
const REMOTE_BYTES_PER_READ: u64 = 2 << 10;
/// Opening a layer costs as much as this many reads.
const READS_PER_LAYER: u64 = 4;
/// The price is worked out anew whenever the payments have doubled, or grown by this much.
const MOST_READS_PER_REVIEW: u64 = 4096;
/// The most deltas that are scanned, which bounds the memory. A deeper tenant needs compaction anyway.
const MOST_DELTAS: usize = 256;
/// The time between a load that was given up and the next.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);

/// Notes that a read at `lsn` has needed so many `files`.
pub fn record_read(attachment: &Arc<Attachment>, view: &View, lsn: Lsn, files: usize) {
    let is_spared = files > 1
        && missing_stretch(view, attachment.reader.pages.floor()).is_some_and(|it| it.start < lsn);
    if is_spared && attachment.reader.tail_load.pay(files as u64 - 1) {
        drop(attachment.spawn(|attachment| Box::pin(review(attachment))));
    }
}

/// The log between the newest images and the table's `floor`, if there is any and it can be loaded.
fn missing_stretch(view: &View, floor: Lsn) -> Option<Range<Lsn>> {
    let stretch = view.newest_image..floor;
    let can_be_loaded = stretch.end <= view.durable && view.deltas_above_image <= MOST_DELTAS;
    (can_be_loaded && !stretch.is_empty()).then_some(stretch)
}

/// That stretch, and the deltas that hold it, oldest first.
fn plan(attachment: &Attachment, floor: Lsn) -> Option<(Range<Lsn>, Vec<ScanInput>)> {
    let view = attachment.reader.view.load();
    let stretch = missing_stretch(&view, floor).filter(|_| has_room(&attachment.context))?;
    let downward = view.index.map().iter().rev().take_while(|it| it.end() > stretch.start);
    let deltas = downward.filter(|delta| delta.start() < stretch.end);
    let mut inputs = Vec::from_iter(deltas.map(|delta| layers_from(delta, PageNo(0))));
    inputs.reverse();
    Some((stretch, inputs))
}

/// Loads leave most of the cache to bases, and so stop well below the point at which tails are evicted.
fn has_room(context: &Context) -> bool {
    context.page_pool.tail_bytes() < context.tail_target_bytes.load(Relaxed) / 2 * 3
}

/// What a load would cost, in reads of files.
async fn price(attachment: &Attachment) -> Option<u64> {
    let of_layer = |layer: &Layer| {
        let local_bytes = attachment.context.cache.local_bytes(layer);
        let remote_bytes = layer.bytes - local_bytes;
        READS_PER_LAYER + local_bytes / LOCAL_BYTES_PER_READ + remote_bytes / REMOTE_BYTES_PER_READ
    };
    let mut price = 0;
    for layer in plan(attachment, attachment.reader.pages.floor())?
        .1
        .into_iter()
        .flat_map(|input| input.layers)
    {
        price += of_layer(&layer);
        tokio::task::coop::consume_budget().await;
    }
    Some(price)
}

/// Loads the tails if reads have paid for that.
async fn review(attachment: Arc<Attachment>) -> Result<(), Error> {
    let Attachment { context, reader, .. } = &*attachment;
    let price = price(&attachment).await.unwrap_or(u64::MAX);
    let paid = reader.tail_load.paid();
    if paid < price {
        // The price falls as layers reach the disk, and room may come free.
        reader.tail_load.review_again_at(price.min(paid + paid.min(MOST_READS_PER_REVIEW)));
        return Ok(());
    }
    let loaded = {
        let _turn = context.tail_load_turns.acquire().await;
        load(&attachment).await
    };
    if let Ok(true) = loaded.inspect_err(|why| tracing::debug!(?why, "loading no tails")) {
        context.metrics.loaded_tails.inc();
        reader.traffic.forget_excess_reads(u64::MAX);
    } else {
        sleep(PAUSE_AFTER_FAILURE).await;
    }
    reader.tail_load.start_over();
    Ok(())
}

/// False if no tails are missing any more, or they do not fit.
async fn load(attachment: &Attachment) -> Result<bool, Unreadable> {
    let (context, table) = (&attachment.context, &attachment.reader.pages);
    let Some((stretch, inputs)) = plan(attachment, table.begin_load()) else { return Ok(false) };
    let window_bytes = context.config.compaction_memory_bytes / 8 / CONCURRENT_TAIL_LOADS as u64;
    let progress = JobProgress::new(attachment, 0, 0);
    let turn = Turn::begin(attachment, Requester::Readers, window_bytes, &progress);
    let mut scan = Scan::open(&turn, inputs, PageNo(0), window_bytes).await?;
    while let Some(page) = scan.next_page() {
        let mut tail = LoadedTail::above(stretch.start);
        while let Some((version, layer)) = scan.next_of(page).await? {
            let (lsn, record) = (version.lsn, version.record);
            if lsn > stretch.end {
                continue;
            }
            if record.is_base(&*context.redo) || tail.bytes() > MOST_TAIL_BYTES {
                tail = LoadedTail::above(lsn);
                continue;
            }
            // Readers trust the records of a tail, so each is checked as it was at ingest.
            let invalid = |_| Unreadable::corrupt(layer, Malformed("a record is invalid"));
            context.redo.check(record.stored()).map_err(invalid)?;
            tail.push(&context.page_pool, lsn, record.stored());
        }
        if table.load(page, stretch.end, tail).is_err() || !has_room(context) {
            return Ok(false);
        }
        context.memory_wanted.notify_one();
    }
    // An image job that has found the floor low enough relies on its never falling.
    let is_imaging = attachment.reader.is_imaging.lock();
    Ok((!*is_imaging).then(|| table.finish_load(stretch.start)).is_some())
}
