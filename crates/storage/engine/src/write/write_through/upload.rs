//! Turns one part into layers in the store.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use tidewell_cache::EXTENT_BYTES;
use tidewell_index::UploadError;
use tidewell_layer::Version;
use tidewell_pages::{LONG_CHAIN, LeafNo};
use tidewell_types::{
    Error, LogRecord, Lsn, Mark, PACKABLE_BYTES, PAGE_BYTES, PageNo, Record, pack,
};
use tokio::time::{Instant, sleep};

use super::drops::Expansion;
use super::sorted_log::{BYTES_PER_SLICE, SortedLog};
use super::stored_pages::StoredPages;
use crate::audit::{Audit, Origin, Unaccounted};
use crate::shared::time_slice::RECORDS_PER_SLICE;
use crate::state::attachment::Attachment;
use crate::state::pending_append::{CheckedPart, UploadedPart};
use crate::write::run_writer::{Destination, RunWriter, Written, upload_empty_layer};

/// An upload that has made no progress for this long is given up, if another tenant waits for its memory.
const STALLED_AFTER: Duration = Duration::from_secs(60);
const REVIEW_PERIOD: Duration = Duration::from_secs(5);
/// A full layer of zeros takes 5 MiB while it is written, and the one before it 2.5 MiB while it is uploaded.
const ZEROS_BYTES: u64 = 8 << 20;
/// What a layer takes in memory until its commit: its tile, the proof of its upload, and its name's claim.
const UNCOMMITTED_LAYER_BYTES: u64 = 384;
/// A whole append names its pages in up to this many ranges. Each part of an entry has one.
const MAX_CHANGED_RANGES: usize = 4096;

/// What the commit must know of the versions that have been written.
#[derive(Default)]
struct Summary {
    has_long_chain: bool,
    changed: Vec<RangeInclusive<PageNo>>,
}

impl Summary {
    /// Pages must ascend. The page table forgets whole leaves, so those of one leaf share a range.
    fn note_changed(&mut self, page: PageNo, max_ranges: usize) {
        let is_full = self.changed.len() >= max_ranges;
        match self.changed.last_mut() {
            Some(last)
                if is_full
                    || last.end().0 + 1 == page.0
                    || LeafNo::of(*last.end()) == LeafNo::of(page) =>
            {
                *last = *last.start()..=page;
            }
            _ => self.changed.push(page..=page),
        }
    }
}

/// The most that the upload of a part takes: the log itself, 4 bytes for each 14 to sort its records, and
/// one layer's table and the extents on their way. Drops add their zeros, and the set of those that
/// overlap, which is smaller than their log.
pub fn memory_bytes(&CheckedPart { log_bytes, last_dropped, .. }: &CheckedPart) -> u64 {
    let drop_bytes = last_dropped.map_or(0, |_| ZEROS_BYTES + log_bytes);
    log_bytes + log_bytes / 3 + log_bytes.min(3 * EXTENT_BYTES) + drop_bytes
}

/// Uploads the `entries` of a part whose stratum begins at `start`. Gives `None` if it has stalled in
/// somebody's way, has ended the attachment, or has set `failure`. The log has only drops between
/// `drops_start` and `start`, and `layers` counts the layers of all parts.
pub async fn upload(
    attachment: Arc<Attachment>,
    start: Lsn,
    drops_start: Lsn,
    part: CheckedPart,
    (entries, received_ms): (Bytes, u64),
    failure: Arc<OnceLock<Error>>,
    layers: Arc<AtomicUsize>,
) -> Option<UploadedPart> {
    let (context, has_advanced) = (&attachment.context, AtomicBool::new(false));
    let upload = async {
        let previous = Mark { lsn: start, digest: part.part.after };
        let sorted = SortedLog::of(context, previous, &entries, received_ms).await;
        loop {
            let (Written { stratum, uploaded, copies, .. }, Summary { has_long_chain, changed }) =
                match write(&attachment, &sorted, start, drops_start, &part, &layers, &has_advanced)
                    .await
                {
                    Ok((Ok(written), summary)) => (written, summary),
                    Ok((Err(why), _)) => {
                        refuse(&attachment, &why);
                        return None;
                    }
                    Err(error) => {
                        _ = failure.set(attachment.explain(error).await);
                        return None;
                    }
                };
            let is_undated = sorted.is_undated;
            match uploaded.into_iter().collect::<Result<Vec<_>, _>>() {
                Ok(uploaded) => {
                    let inline = uploaded.iter().filter(|it| it.is_inline());
                    let bytes = stratum.tiles().len() as u64 * UNCOMMITTED_LAYER_BYTES
                        + inline.map(|it| it.layer().bytes).sum::<u64>()
                        + size_of_val(&changed[..]) as u64;
                    let index_memory = context.index_memory.charge(bytes);
                    return Some(UploadedPart {
                        stratum,
                        uploaded,
                        copies,
                        has_long_chain,
                        changed,
                        is_undated,
                        index_memory,
                    });
                }
                // Its bytes are gone, so the part is written again. A sweep removes the other layers.
                Err(UploadError::PartsLost(_)) => {}
                Err(error) => {
                    attachment.abandon(&error);
                    return None;
                }
            }
        }
    };
    let in_the_way = async {
        let mut advanced_at = Instant::now();
        while advanced_at.elapsed() < STALLED_AFTER || !context.write_through_memory.has_waiters() {
            sleep(REVIEW_PERIOD).await;
            if has_advanced.swap(false, Relaxed) {
                advanced_at = Instant::now();
            }
        }
    };
    tokio::select! {
        biased;
        uploaded = upload => uploaded,
        () = in_the_way => {
            stand_aside(&attachment, start, part.end.lsn);
            None
        }
    }
}

/// Ends the attachment, as after a flush that is refused. All the log before the append is durable.
pub fn refuse(attachment: &Attachment, why: &Unaccounted) {
    why.report(attachment, "write-through");
    attachment.abandon(why);
}

/// Keeps the tenant out of the queue for memory until the store has taken an empty layer of it, which
/// a sweep removes. A writer that insists would otherwise be in the way for a minute at every turn.
fn stand_aside(attachment: &Arc<Attachment>, start: Lsn, end: Lsn) {
    if std::mem::replace(&mut attachment.writer.log.lock().has_stalled_upload, true) {
        return;
    }
    drop(attachment.spawn(|attachment| async move {
        upload_empty_layer(&attachment, start, end).await;
        attachment.writer.log.lock().has_stalled_upload = false;
        attachment.wake.sweeper.notify_one();
        Ok(())
    }));
}

async fn write(
    attachment: &Attachment,
    sorted: &SortedLog<'_>,
    start: Lsn,
    drops_start: Lsn,
    part: &CheckedPart,
    layers: &AtomicUsize,
    has_advanced: &AtomicBool,
) -> Result<(Result<Written, Unaccounted>, Summary), tidewell_cache::Error> {
    let (context, mut packed) = (&attachment.context, Vec::new());
    let audit = Audit::of_log(part.tally);
    let is_whole = part.part.number == 0 && part.part.is_last;
    // Such an append is usually small, and the next drop will read its table.
    let is_drop = is_whole && part.last_dropped.is_some();
    let destination = if is_drop { Destination::StoreThenDisk } else { Destination::Store };
    let mut output =
        RunWriter::new(attachment, destination, part.log_bytes, audit).for_part(layers);
    output.reach(PageNo(0)).await;
    // A stratum's times are in its first layer.
    for runs in sorted.times().take_while(|_| part.part.number == 0) {
        output.add_times(&runs).await;
        context.give_way().await;
    }
    let (mut reached, mut turn_records, mut turn_bytes) = (None, 0, 0);
    let (mut chain, mut summary) = (0u8, Summary::default());
    let stored = StoredPages::new(attachment, part.last_dropped.unwrap_or(PageNo(0)), drops_start);
    let (mut expansion, mut zeros) = (Expansion::new(sorted, sorted.records(), stored), Vec::new());
    pack(&context.redo.base_of(&[0; PAGE_BYTES]), &mut zeros);
    while let Some((LogRecord { lsn, page, record }, is_dropped)) = expansion.next().await? {
        // The writer counts only what is left of a record once it is packed.
        (turn_records, turn_bytes) = (turn_records + 1, turn_bytes + record.len());
        if turn_records >= RECORDS_PER_SLICE || turn_bytes >= BYTES_PER_SLICE {
            (turn_records, turn_bytes) = (0, 0);
            has_advanced.store(true, Relaxed);
            context.give_way().await;
        }
        // The first page stays in the first layer, which the commit moves up to it.
        if reached != Some(page) {
            if reached.replace(page).is_some() {
                output.reach(page).await;
            }
            summary.note_changed(page, if is_whole { MAX_CHANGED_RANGES } else { 1 });
            chain = 0;
        }
        let is_base = is_dropped || context.redo.is_base(record);
        chain = if is_base { 0 } else { chain.saturating_add(1) };
        summary.has_long_chain |= chain >= LONG_CHAIN;
        let record = if is_dropped {
            output.dropped_pages += 1;
            Record::PackedBase(&zeros)
        } else if is_base && PACKABLE_BYTES.contains(&record.len()) {
            packed.clear();
            pack(record, &mut packed);
            Record::PackedBase(&packed)
        } else {
            Record::Plain(record)
        };
        let origin = if is_dropped { Origin::Drop } else { Origin::Input };
        output.add(Version { page, lsn, record }, origin);
        output.drain().await;
    }
    let written = match is_drop {
        true => output.finish_inline(start, part.end.lsn).await,
        false => output.finish(start, part.end.lsn).await,
    };
    Ok((written, summary))
}
