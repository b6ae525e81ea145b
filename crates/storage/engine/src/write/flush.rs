//! Makes log durable: freeze the memtable, write it as a stratum, upload that, commit it.
//!
//! Each frozen layer goes through these steps by itself, so they overlap and finish in any order.
//! Only the commit is ordered: it takes the gap-free run of uploaded strata that follows the
//! durable position, so a slow or failed flush can never be passed over.
//!
//! A small flush is not uploaded. Its commit carries it as an *inline layer*, so it is durable after one
//! request. A commit carries only one such layer. So small flushes that are asked for during another
//! one share a memtable and the next commit (group commit), and any that still meet are uploaded.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_cache::Staged;
use tidewell_index::{Edit, Upload, UploadError, Uploaded};
use tidewell_layer::Version;
use tidewell_pages::{Damaged, Walk};
use tidewell_resources::{Charge, PROCESS_MEMORY};
use tidewell_types::{Error, Lsn, PageNo, Record};
use tokio::time::{Instant, sleep_until, timeout};

use crate::audit::{Audit, Origin, Tally};
use crate::compact::uncut;
use crate::memtable::Memtable;
use crate::state::attachment::Attachment;
use crate::state::log::{
    ActiveMemtable, FLUSH_BYTES, INLINE_COMMIT_BYTES, LAYER_BYTES, Log, Ready,
};
use crate::write::flush_memory::FlushMemory;
use crate::write::inline_image::write_deferred_images;
use crate::write::run_writer::{Destination, RunWriter, Written};

/// Cutting chains may need the disk or the store. A disk that hangs must cost a flush under a second.
const DEFERRED_IMAGES_LIMIT: Duration = Duration::from_millis(750);
/// How many layers of one flush are uploaded at once. No tenant gets more connections than this.
const CONCURRENT_UPLOADS: usize = 64;
/// Flushes that are asked for wait while this many are unfinished, and then go together. While the
/// memory for log is full, they wait for any unfinished one.
const MAX_UNSAVED: usize = 8;

/// Closes the memtable, if there is one, and starts to flush it. If an append is adding records
/// to the layer, this happens when that append ends.
pub fn freeze(attachment: &Arc<Attachment>, log: &mut Log) {
    log.is_freeze_due = log.is_inserting;
    if let Some(mut stretch) = log.open.take_if(|_| !log.is_inserting) {
        let end = log.ingested.lsn;
        stretch.layer.freeze(end);
        log.is_flush_queued = false;
        // Appends must not be admitted to the memory that its commit is about to need.
        let mut for_commit = attachment.context.bookkeeping.charge(0);
        if is_small(attachment, &stretch) {
            log.small_flush_end = end;
            for_commit.add(INLINE_COMMIT_BYTES);
        }
        stretch.add_bookkeeping(FLUSH_BYTES);
        drop(attachment.spawn(|attachment| flush(attachment, stretch, end, for_commit)));
    }
}

/// Makes the log durable up to `lsn`, which has been ingested.
pub async fn flush_through(
    attachment: &Arc<Attachment>,
    lsn: Lsn,
    deadline: Instant,
) -> Result<(), Error> {
    loop {
        let durable = attachment.progress().durable.lsn;
        if durable >= lsn {
            return Ok(());
        }
        request_flush(attachment, lsn);
        let progress = attachment.wait_for_commit(deadline, durable).await?;
        if progress.durable.lsn == durable {
            let message = format!("the log is durable up to {durable}, and is still being saved");
            return Err(Error::unavailable(message));
        }
    }
}

/// Begins the flush of the open memtable if that holds `lsn`, or queues it behind the next commit.
pub fn request_flush(attachment: &Arc<Attachment>, lsn: Lsn) {
    let context = &attachment.context;
    let has_room = context.needed_log_memory_bytes() + FLUSH_BYTES <= context.log_limit_bytes();
    let mut log = attachment.writer.log.lock();
    let Some(open) = log.open.as_ref().filter(|open| open.layer.start() < lsn) else { return };
    // A commit looks at the flag after it has changed the view and the marks, so it cannot miss it.
    if attachment.reader.view.load().unsaved.len() > if has_room { MAX_UNSAVED } else { 1 }
        || is_small(attachment, open) && attachment.progress().durable.lsn < log.small_flush_end
    {
        log.is_flush_queued = true;
    } else {
        freeze(attachment, &mut log);
    }
}

/// Whether it is likely to become an inline layer.
fn is_small(attachment: &Attachment, memtable: &ActiveMemtable) -> bool {
    memtable.undurable[0].bytes() <= attachment.context.config.inline_layer_bytes
}

/// A standing job that bounds the age of the memtable.
///
/// Each tenant has its own moment in the period. A timer that began with the first write would
/// make tenants that start together flush together for ever. A flush for want of memory moves the
/// moment to its own, or the timer would pay for a second, nearly empty flush soon after it.
///
/// A flush that is due waits for the tenant's earlier ones, before which it could not be committed
/// anyway. So however long the store is down, the timer leaves a tenant with one unfinished flush.
pub async fn flush_by_age(attachment: Arc<Attachment>) -> Result<(), Error> {
    let context = &attachment.context;
    let period = context.config.flush_period();
    let mut due = context.started + period.mul_f64(1.0 - context.jitter());
    loop {
        attachment.wake.flush_timer.notified().await;
        if let Some(late) = Instant::now().checked_duration_since(due) {
            due += period * (late.div_duration_f64(period) as u32 + 1);
        }
        loop {
            sleep_until(due).await;
            Box::pin(wait_for_earlier_flushes(&attachment)).await?;
            let mut log = attachment.writer.log.lock();
            match log.flushed_for_memory_at.take() {
                Some(flushed_for_memory_at) => due = flushed_for_memory_at + period,
                None => break freeze(&attachment, &mut log),
            }
        }
    }
}

async fn wait_for_earlier_flushes(attachment: &Attachment) -> Result<(), Error> {
    loop {
        let durable = attachment.progress().durable.lsn;
        if attachment
            .writer
            .log
            .lock()
            .open
            .as_ref()
            .is_none_or(|open| open.layer.start() <= durable)
        {
            return Ok(());
        }
        let deadline = Instant::now() + attachment.context.config.flush_period();
        attachment.wait_for_commit(deadline, durable).await?;
    }
}

/// Flushes the memtable for want of memory.
pub fn flush_for_memory(attachment: &Arc<Attachment>) {
    let mut log = attachment.writer.log.lock();
    log.flushed_for_memory_at = Some(Instant::now());
    freeze(attachment, &mut log);
}

/// Each step is boxed, so that a flush which waits for the store keeps only the state of its uploads.
async fn flush(
    attachment: Arc<Attachment>,
    stretch: ActiveMemtable,
    end: Lsn,
    for_commit: Charge,
) -> Result<(), Error> {
    let (ActiveMemtable { layer, tally, undurable, mut bookkeeping, .. }, context) =
        (stretch, &attachment.context);
    let cuts = Box::pin(timeout(DEFERRED_IMAGES_LIMIT, write_deferred_images(&attachment, &layer)));
    // A cut that is made from here on may come too late for the stratum.
    let is_uncut = cuts.await.is_err();
    let Written { stratum, waiting, copies, .. } = {
        let _turn = context.flush_turns.acquire().await;
        let is_local = !attachment.writes_flush_around(undurable[0].bytes(), end);
        Box::pin(write(&attachment, &layer, tally, end, Destination::Pinned { is_local })).await?
    };
    let pages = layer.leaves().flat_map(|(_, pages)| pages).map(|it| it.page);
    Box::pin(attachment.changed_ranges.note(pages, end)).await;
    let further_layers = waiting.len().saturating_sub(1) as u64;
    bookkeeping.iter_mut().for_each(|charge| charge.add(further_layers * LAYER_BYTES));
    layer.charge_to(&context.retained_memory);
    attachment.reader.publish_flushed(&layer, &stratum);
    attachment.wake.retire.notify_one();
    if is_uncut {
        uncut::cut_later(&attachment, &stratum);
    }
    drop(layer);
    context.metrics.flushes.inc();
    context.metrics.flushed_bytes.inc_by(stratum.bytes());

    let ready = Ready {
        stratum,
        log_bytes: undurable[0].bytes(),
        uploaded: Vec::new(),
        pinned: None,
        copies,
        charges: undurable.into_iter().chain(bookkeeping).collect(),
    };
    drop(for_commit);
    queue_for_commit(&attachment, ready, waiting).await?;
    commit_ready(&attachment).await
}

/// Adds a stratum to the log's ready ones: at once if it can be inline, and otherwise when the layers
/// that are `waiting` have been uploaded.
async fn queue_for_commit(
    attachment: &Attachment,
    mut ready: Ready,
    mut waiting: Vec<(Staged, Upload)>,
) -> Result<(), Error> {
    let context = &attachment.context;
    if let [tile] = ready.stratum.tiles()
        && tile.layer.bytes <= context.config.inline_layer_bytes
        && let mut log = attachment.writer.log.lock()
        && log.ready.values().all(|other| other.pinned.is_none())
        && let Some((staged, upload)) = waiting.pop()
    {
        let inline = upload.into_inline(staged.layer().clone(), staged.pieces().collect());
        ready.uploaded.push(inline.map_err(|error| attachment.abandon(&error))?);
        ready.pinned = Some(staged);
        ready.charges.extend(attachment.charge_bookkeeping(INLINE_COMMIT_BYTES));
        log.ready.insert(ready.stratum.start(), ready);
        context.metrics.inline_flushes.inc();
        return Ok(());
    }
    let upload = |(staged, begun)| Box::pin(upload(attachment, staged, begun));
    let uploads = stream::iter(waiting.into_boxed_slice()).map(upload);
    let uploaded: Vec<_> = uploads.buffer_unordered(CONCURRENT_UPLOADS).try_collect().await?;
    ready.uploaded.extend(uploaded);
    attachment.keep_copies(std::mem::take(&mut ready.copies));
    attachment.writer.log.lock().ready.insert(ready.stratum.start(), ready);
    Ok(())
}

async fn write(
    attachment: &Attachment,
    layer: &Arc<Memtable>,
    expected: Tally,
    end: Lsn,
    destination: Destination,
) -> Result<Written, Error> {
    PROCESS_MEMORY.wait_for_room().await;
    let (mut memory, table) =
        (FlushMemory::new(&attachment.context, layer), &attachment.reader.pages);
    let audit = Audit::of_log(expected);
    let mut output = RunWriter::new(attachment, destination, layer.memory_bytes(), audit);
    output.reach(PageNo(0)).await;
    for runs in layer.times() {
        output.add_times(&runs).await;
    }
    layer.sort_pages().await;
    for (_, pages) in layer.leaves() {
        table.prefetch_changes(&pages, layer.start());
        for changed in pages {
            output.reach(changed.page).await;
            let add = |version: Version| output.add_known(version, false, Origin::Input);
            let mut step = table.walk_new_records(changed, layer.start(), end, add);
            loop {
                if output.is_turn_over() {
                    memory.wait_for_room().await;
                    output.drain().await;
                }
                // The table lacks nothing that is not flushed. If it did, the audit would tell.
                let Walk::More(from) = step else { break };
                let add = |version: Version, is_materialized| {
                    let origin = if is_materialized { Origin::Cut } else { Origin::Input };
                    let is_base = matches!(version.record, Record::PackedBase(_));
                    output.add_known(version, is_base, origin);
                };
                let walked = table.walk_log(changed.page, from, end, add);
                step = walked.map_err(|Damaged| attachment.abandon_as_damaged())?;
            }
        }
    }
    output.finish(layer.start(), end).await.map_err(|why| {
        // The page table may be what is wrong, and the writer still has its log.
        why.report(attachment, "flush");
        attachment.abandon(&why)
    })
}

/// Without these bytes the durable position can never move again, so failing ends the attachment.
async fn upload(
    attachment: &Attachment,
    staged: Staged,
    mut upload: Upload,
) -> Result<Uploaded, Error> {
    loop {
        for piece in staged.pieces() {
            upload.push(piece).await;
        }
        match upload.finish(staged.layer().clone()).await {
            Ok(uploaded) => {
                attachment.context.limit_write_behind();
                return Ok(uploaded);
            }
            Err(UploadError::PartsLost(object)) => {
                upload = Upload::new(&attachment.context.store, object)
            }
            Err(error) => return Err(attachment.abandon(&error)),
        }
    }
}

async fn commit_ready(attachment: &Arc<Attachment>) -> Result<(), Error> {
    let mut committer = attachment.writer.committer.lock().await;
    let (ready, marks) = attachment.writer.log.lock().take_ready(committer.index().durable().lsn);
    if ready.is_empty() {
        return Ok(());
    }
    let mut edit = Edit { marks, ..Edit::default() };
    let mut until_committed = Vec::new();
    let mut inline_copies = Vec::new();
    for Ready { stratum, log_bytes, uploaded, pinned, copies, charges } in ready {
        edit.add.push(stratum);
        edit.used.log_bytes += log_bytes;
        edit.uploaded.extend(uploaded);
        until_committed.push((pinned, charges));
        inline_copies.extend(copies);
    }
    let saved = || {
        drop(until_committed);
        attachment.keep_copies(inline_copies);
        attachment.context.limit_write_behind();
    };
    Box::pin(attachment.commit_with(&mut committer, edit, saved)).await?;
    let mut log = attachment.writer.log.lock();
    if log.is_flush_queued {
        freeze(attachment, &mut log);
    }
    Ok(())
}
