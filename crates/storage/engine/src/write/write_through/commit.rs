//! Joins the layers of an append's parts into one stratum, and commits that.
//!
//! The page table sees none of its records. So all earlier memtables are retired first, and the
//! table forgets the changed pages before the commit.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewell_index::Edit;
use tidewell_layer::{Stratum, Tile, TimeRange};
use tidewell_types::Error;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

use super::abandoned::remove_uploads;
use super::upload::refuse;
use crate::audit::Tally;
use crate::compact::uncut;
use crate::state::attachment::Attachment;
use crate::state::log::Log;
use crate::state::pending_append::{CheckedPart, PartUpload, UploadedPart};
use crate::write::limits::full;
use crate::write::retire::forget_up_to;

const POLL: Duration = Duration::from_millis(1);
/// Uploads are kept this long for their writer's next request, beside the time that it may take to arrive.
const KEPT_FOR: Duration = Duration::from_secs(60);
const SLOWEST_BYTES_PER_SECOND: u64 = 8 << 10;

/// Runs for as long as the pending append that has `ended` lasts.
pub async fn collect_and_commit(
    attachment: Arc<Attachment>,
    uploads: UnboundedReceiver<PartUpload>,
    ended: CancellationToken,
) -> Result<(), Error> {
    let ready = async {
        let (whole, uploaded) = collect(&attachment, uploads).await?;
        let taken: Tally = {
            let log = attachment.writer.log.lock();
            let own = log.written_through.as_ref().filter(|_| !ended.is_cancelled())?;
            own.parts.iter().map(|part| part.tally).sum()
        };
        taken.compare(whole.tally).map_err(|why| refuse(&attachment, &why)).ok()?;
        while !attachment.reader.view.load().recent.is_empty() {
            sleep(POLL).await;
        }
        let requested = wait_for_request(&attachment, &uploaded.stratum, &ended);
        _ = timeout(kept_for(&whole.last), requested).await;
        Some((whole, uploaded))
    };
    let ready = ended.run_until_cancelled(ready).await.flatten();
    let received_ms = {
        let mut log = attachment.writer.log.lock();
        log.written_through.take_if(|own| !ended.is_cancelled() && own.committing().is_none());
        log.written_through.as_ref().map(|own| own.received_ms)
    };
    let Some((Whole { last, log_bytes, .. }, all)) = ready.filter(|_| !ended.is_cancelled()) else {
        Box::pin(remove_uploads(&attachment)).await;
        return Ok(());
    };
    let UploadedPart {
        mut stratum,
        uploaded,
        copies,
        has_long_chain,
        changed,
        is_undated,
        index_memory: _until_committed,
    } = all;
    // Its time list may be that of an earlier request or part, and the stratum's range overrules it.
    if let Some(unix_ms) = received_ms.filter(|_| is_undated) {
        stratum = stratum.with_times(Some(TimeRange { lowest_ms: unix_ms, highest_ms: unix_ms }));
    }
    if has_long_chain {
        uncut::cut_later(&attachment, &stratum);
    }
    Box::pin(forget_up_to(&attachment, &changed, last.end.lsn)).await?;
    attachment.changed_ranges.note_all(last.end.lsn);

    let metrics = &attachment.context.metrics;
    metrics.flushes.inc();
    metrics.flushed_bytes.inc_by(stratum.bytes());
    metrics.ingested_bytes.inc_by(log_bytes);
    attachment.reader.traffic.record_log(log_bytes as usize);
    let mut edit = Edit { add: vec![stratum], uploaded, marks: vec![last.end], ..Edit::default() };
    edit.used.log_bytes = log_bytes;
    attachment.commit(edit).await.map(|()| attachment.keep_copies(copies))
}

/// An append all of whose parts have come.
struct Whole {
    last: CheckedPart,
    log_bytes: u64,
    /// The changes in the layers that have been joined.
    tally: Tally,
}

/// Gives `None` if an upload is given up, or the writer falls silent.
async fn collect(
    attachment: &Attachment,
    mut uploads: UnboundedReceiver<PartUpload>,
) -> Option<(Whole, UploadedPart)> {
    let (mut last, upload) = uploads.recv().await?;
    let mut all = upload.await.ok()??;
    let (mut tiles, mut log_bytes) = (all.stratum.tiles().to_vec(), last.log_bytes);
    let (mut dropped_pages, mut tally) = (all.stratum.dropped_pages(), last.tally);
    while !last.part.is_last {
        let (part, upload) = tokio::select! {
            biased;
            next = uploads.recv() => next?,
            () = wait_for_silence(attachment, kept_for(&last)) => return None,
        };
        let UploadedPart { stratum, uploaded, has_long_chain, changed, index_memory, .. } =
            upload.await.ok()??;
        tiles.extend(stratum.tiles().iter().map(|tile| Tile {
            first_page: tile.first_page.max(part.pages[0]),
            layer: tile.layer.clone(),
        }));
        tally += part.tally;
        dropped_pages += stratum.dropped_pages();
        all.index_memory.absorb(index_memory);
        all.uploaded.extend(uploaded);
        all.changed.extend(changed);
        all.has_long_chain |= has_long_chain;
        (last, log_bytes) = (part, log_bytes + part.log_bytes);
    }
    all.stratum = all.stratum.with_tiles(tiles).expect("parts ascend by page");
    all.stratum = all.stratum.with_dropped_pages(dropped_pages);
    Some((Whole { last, log_bytes, tally }, all))
}

/// How long the writer may take to send another part of that size.
fn kept_for(part: &CheckedPart) -> Duration {
    KEPT_FOR + Duration::from_secs(part.log_bytes / SLOWEST_BYTES_PER_SECOND)
}

/// Returns once `period` has passed, both from now and since the writer was last heard.
async fn wait_for_silence(attachment: &Attachment, period: Duration) {
    let mut since = Some(Instant::now());
    while let Some(heard_at) = since.filter(|it| it.elapsed() < period) {
        sleep_until(heard_at + period).await;
        since = attachment.writer.log.lock().written_through.as_ref().map(|it| it.heard_at);
    }
}

/// Returns once a request has waited for the commit of `stratum`, or the append has `ended`.
async fn wait_for_request(attachment: &Attachment, stratum: &Stratum, ended: &CancellationToken) {
    loop {
        {
            let log = &mut *attachment.writer.log.lock();
            let own = log.written_through.as_mut().filter(|_| !ended.is_cancelled());
            let Some(own) = own.filter(|own| own.committing().is_none()) else { return };
            own.ready.get_or_insert_with(|| stratum.clone());
            if own.is_awaited() {
                return begin_if_ready(attachment, log);
            }
        }
        sleep(100 * POLL).await;
    }
}

/// Decides a pending append that is ready and awaited. Either it can no longer be given up, or it
/// ends because its drops would [waste](crate::state::drop_run) too much.
pub fn begin_if_ready(attachment: &Attachment, log: &mut Log) {
    let Some(pending) = &log.written_through else { return };
    let Some(stratum) = pending.ready.as_ref().filter(|_| pending.committing().is_none()) else {
        return;
    };
    if pending.has_only_drops() {
        let is_full = !log.size_limit.has_room();
        if is_full && !log.drop_run.allows(stratum) {
            _ = pending.failure.set(full(attachment));
            log.written_through = None;
            return;
        }
        log.drop_run.extend(stratum, is_full);
    }
    pending.is_committing.store(true, Relaxed);
}
