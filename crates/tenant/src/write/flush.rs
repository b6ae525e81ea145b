//! Makes log durable: freeze the memtable, write it as a stratum, upload that, commit it.
//!
//! Each frozen layer goes through these steps by itself, so they overlap and finish in any order.
//! Only the commit is ordered: it takes the gap-free run of uploaded strata that follows the
//! durable position, so a slow or failed flush can never be passed over.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tidewell_cache::{EXTENT_BYTES, Staged};
use tidewell_memory::PROCESS_MEMORY;
use tidewell_remote::{Edit, Upload, UploadError, Uploaded};
use tidewell_types::{Error, Lsn, PageNo};
use tokio::time::{Instant, sleep_until, timeout};

use crate::memtable::Memtable;
use crate::shared::context::Context;
use crate::state::attachment::Attachment;
use crate::state::log::{ActiveMemtable, Log, Ready};
use crate::write::inline_image::write_deferred_images;
use crate::write::run_writer::{Destination, RunWriter, Written};

/// Cutting chains may need the store, and a flush must not.
const DEFERRED_IMAGES_LIMIT: Duration = Duration::from_secs(1);
/// An upload holds a few parts at a time.
const UPLOAD_BUFFER_BYTES: u64 = 5 * EXTENT_BYTES;
/// How many versions are copied before the output is drained.
const VERSIONS_PER_STEP: usize = 64;
/// Flushes that are asked for wait while this many are unfinished, and then go together.
const MAX_UNSAVED: usize = 8;

/// Closes the memtable, if there is one, and starts to flush it. If an append is adding records
/// to the layer, this happens when that append ends.
pub fn freeze(attachment: &Arc<Attachment>, log: &mut Log) {
    log.is_freeze_due = log.is_inserting;
    if let Some(stretch) = log.open.take_if(|_| !log.is_inserting) {
        let end = log.ingested.lsn;
        stretch.layer.freeze(end);
        log.carry_over = stretch.layer.carry_over();
        drop(attachment.spawn(|attachment| flush(attachment, stretch, end)));
        attachment.wake.page_cache_refresh.notify_one();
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
        if attachment.view.load().unsaved.len() <= MAX_UNSAVED {
            let mut log = attachment.log.lock();
            if log.open.as_ref().is_some_and(|open| open.layer.start() < lsn) {
                freeze(attachment, &mut log);
            }
        }
        let progress = attachment.wait_for_commit(deadline, durable).await?;
        if progress.durable.lsn == durable {
            let message = format!("the log is durable up to {durable}, and is still being saved");
            return Err(Error::unavailable(message));
        }
    }
}

/// A standing job that bounds the age of the memtable.
///
/// Each tenant has its own moment in the period. A timer that began with the first write would
/// make tenants that start together flush together for ever. A flush for want of memory moves the
/// moment to its own, or the timer would pay for a second, nearly empty flush soon after it.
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
            let mut log = attachment.log.lock();
            match log.flushed_for_memory_at.take() {
                Some(flushed_for_memory_at) => due = flushed_for_memory_at + period,
                None => break freeze(&attachment, &mut log),
            }
        }
    }
}

/// Flushes the memtable for want of memory.
pub fn flush_for_memory(attachment: &Arc<Attachment>) {
    let mut log = attachment.log.lock();
    log.flushed_for_memory_at = Some(Instant::now());
    freeze(attachment, &mut log);
}

async fn flush(
    attachment: Arc<Attachment>,
    stretch: ActiveMemtable,
    end: Lsn,
) -> Result<(), Error> {
    let (ActiveMemtable { layer, undurable }, context) = (stretch, &attachment.context);
    // The cuts that are left need bytes from the disk, where they would queue behind the readers.
    if !context.disk_pressure.is_high() {
        let _ = timeout(DEFERRED_IMAGES_LIMIT, write_deferred_images(&attachment, &layer)).await;
    }
    let Written { stratum, waiting, copies, .. } = write(&attachment, &layer, end).await;
    attachment.view.rcu(|view| view.with_flushed(&stratum));
    layer.charge_to(&context.retained_memory);
    drop(layer);
    context.metrics.flushes.inc();
    context.metrics.flushed_bytes.inc_by(stratum.bytes());

    let uploads = waiting.into_iter().map(|(staged, begun)| upload(&attachment, staged, begun));
    let uploads: Vec<_> = uploads.collect();
    let uploaded = try_join_all(uploads).await?;
    attachment.keep_copies(copies);
    attachment.log.lock().ready.insert(stratum.start(), Ready { stratum, uploaded, undurable });
    commit_ready(&attachment).await
}

async fn write(attachment: &Attachment, layer: &Memtable, end: Lsn) -> Written {
    let _turn = attachment.context.flush_turns.acquire().await;
    PROCESS_MEMORY.wait_for_room().await;
    let mut sorted = layer.pages().await;
    let mut output = RunWriter::new(attachment, Destination::Pinned, layer.memory_bytes());
    output.skip_the_disk_if_cached(sorted.sample.iter().copied());
    attachment.traffic.forget_file_reads();
    output.reach(PageNo(0)).await;
    while let Some(pages) = sorted.next_batch() {
        for (at, &(page, history)) in pages.iter().enumerate() {
            layer.prefetch_after(&pages[at..]);
            output.reach(page).await;
            for run in layer.runs(history).into_iter().rev() {
                for step in layer.versions(run).chunks(VERSIONS_PER_STEP) {
                    output.add_from(layer, page, step);
                    output.drain().await;
                }
            }
        }
    }
    output.finish(layer.start(), end).await
}

/// Without these bytes the durable position can never move again, so failing ends the attachment.
async fn upload(
    attachment: &Attachment,
    staged: Staged,
    mut upload: Upload,
) -> Result<Uploaded, Error> {
    let Context { upload_memory, store, disk_pressure, .. } = &*attachment.context;
    let buffer_bytes = staged.layer().bytes.min(UPLOAD_BUFFER_BYTES);
    let _share = attachment.upload_share.borrow(buffer_bytes).await;
    let _memory = upload_memory.borrow(buffer_bytes).await;
    loop {
        for number in 0..staged.pieces() {
            let piece = staged.piece(number).await.map_err(|lost| attachment.abandon(&lost))?;
            upload.push(piece).await;
        }
        match upload.finish(staged.layer().clone()).await {
            Ok(uploaded) => {
                staged.release(disk_pressure.is_high());
                return Ok(uploaded);
            }
            Err(UploadError::PartsLost(object)) => upload = store.upload(object),
            Err(error) => return Err(attachment.abandon(&error)),
        }
    }
}

async fn commit_ready(attachment: &Attachment) -> Result<(), Error> {
    let mut committer = attachment.committer.lock().await;
    let (ready, marks) = attachment.log.lock().take_ready(committer.index().durable().lsn);
    if ready.is_empty() {
        return Ok(());
    }
    let (mut edit, mut undurable_until_committed) = (Edit { marks, ..Edit::default() }, Vec::new());
    for Ready { stratum, uploaded, undurable } in ready {
        edit.add.push(stratum);
        edit.uploaded.extend(uploaded);
        undurable_until_committed.extend(undurable);
    }
    attachment.commit_with(&mut committer, edit, undurable_until_committed).await
}
