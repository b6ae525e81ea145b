//! Frees the versions in the page table that reads have passed.
//!
//! A flushed memtable is *retired* once no read is asking for a position within it, as the
//! [read watermark](crate::state::read_watermark) tells. That frees the spans which its bases have
//! replaced, and leaves the rest of its memory to the cache. A tenant that nobody reads keeps nothing.
//!
//! Once all the memtables below new images have been retired, a *fold* frees the records that those
//! images cover. Their job has replaced the cached bases already.

use std::ops::RangeInclusive;
use std::sync::Arc;

use tidewell_pages::{Damaged, LeafNo, PageTable};
use tidewell_resources::Meter;
use tidewell_types::{Error, Lsn, PageNo};
use tokio::time::{Instant, timeout};

use crate::state::attachment::Attachment;
use crate::state::read_watermark::WINDOW;
use crate::state::reader::Reader;

/// Each view has a list of them, so a tenant that flushes without pause keeps few.
const MAX_RECENT: usize = 64;
/// Going through this many leaves takes a few hundred microseconds.
const LEAVES_PER_TURN: usize = 32;

/// A standing job that retires flushed memtables, oldest first, and folds the page table.
pub async fn retire_when_woken(attachment: Arc<Attachment>) -> Result<(), Error> {
    let reader = &attachment.reader;
    let mut folded = reader.view.load().newest_image;
    loop {
        let woken = attachment.wake.retire.notified();
        let (images, oldest) = {
            let view = reader.view.load();
            (view.newest_image, view.recent.first().map(|it| (it.start(), it.end())))
        };
        if images > folded && oldest.is_none_or(|(start, _)| start >= images) {
            folded = images;
            Box::pin(for_each_leaf(&attachment, &[all_pages()], PageTable::fold, images)).await?;
        }
        match oldest.and_then(|(_, end)| end).filter(|&end| end <= reader.pages.flushed()) {
            None => woken.await,
            Some(end) if is_due(&attachment, end) => Box::pin(retire(&attachment, end)).await?,
            Some(_) => {
                tracing::trace!(target: "overload", "keeping a memtable for late reads");
                drop(Box::pin(timeout(WINDOW / 2, woken)).await);
            }
        }
    }
}

/// Whether reads and image jobs have passed the oldest recent memtable, which ends at `end`, or else the
/// tenant cannot afford to wait for them. It may keep as much of the memory for late reads as is still free.
fn is_due(attachment: &Attachment, end: Lsn) -> bool {
    let Reader { context, watermark, view, pages, .. } = &attachment.reader;
    watermark.tick(Instant::now(), attachment.progress().ingested.lsn);
    pages.note_read_from(watermark.get());
    let needed = watermark.get().min(pages.imaging());
    let recent = &view.load().recent;
    let frozen = recent.iter().filter(|layer| layer.end().is_some());
    needed >= end
        || recent.len() > MAX_RECENT
        || attachment.writer.log.lock().written_through.is_some()
        || frozen.map(|layer| layer.memory_bytes()).sum::<u64>() > context.free_retained_bytes()
}

async fn retire(attachment: &Attachment, end: Lsn) -> Result<(), Error> {
    let Reader { context, view, pages, traffic, .. } = &attachment.reader;
    let (memtable, is_in_use) = (view.load().recent[0].clone(), traffic.is_in_use());
    view.rcu(|view| view.with_oldest_retired());
    pages.note_passed(end);
    for (count, (leaf, changed)) in (1_usize..).zip(memtable.leaves()) {
        match is_in_use {
            true => pages.trim(leaf, changed.iter().map(|it| it.page)),
            false => pages.shed(leaf, end).map_err(|Damaged| attachment.abandon_as_damaged())?,
        }
        if count.is_multiple_of(LEAVES_PER_TURN) {
            context.give_way().await;
        }
    }
    // A slow read may keep its view for long, but the memory is the cache's now.
    memtable.charge_to(&Meter::default());
    context.memory_wanted.notify_one();
    Ok(())
}

/// Drops all of the tenant's cached pages, and the records that have been flushed.
pub async fn shed_flushed(attachment: &Attachment) -> Result<(), Error> {
    for_each_leaf(attachment, &[all_pages()], PageTable::shed, attachment.reader.pages.flushed())
        .await
}

/// Removes the `changed` pages from the table of a tenant that has no memtable, since the log up to `lsn`
/// is about to pass it by. The table then takes no new page until that log can be read.
pub async fn forget_up_to(
    attachment: &Attachment,
    changed: &[RangeInclusive<PageNo>],
    lsn: Lsn,
) -> Result<(), Error> {
    let pages = &attachment.reader.pages;
    pages.raise_floor(lsn);
    for_each_leaf(attachment, changed, PageTable::forget, pages.flushed()).await
}

fn all_pages() -> RangeInclusive<PageNo> {
    PageNo(0)..=PageNo(u64::MAX)
}

async fn for_each_leaf(
    attachment: &Attachment,
    ranges: &[RangeInclusive<PageNo>],
    free: fn(&PageTable, LeafNo, Lsn) -> Result<(), Damaged>,
    lsn: Lsn,
) -> Result<(), Error> {
    let pages = &attachment.reader.pages;
    let mut count = 0_usize;
    for range in ranges {
        for leaf in pages.leaves(range.clone()) {
            free(pages, leaf, lsn).map_err(|Damaged| attachment.abandon_as_damaged())?;
            count += 1;
            if count.is_multiple_of(LEAVES_PER_TURN) {
                attachment.context.give_way().await;
            }
        }
    }
    Ok(())
}
