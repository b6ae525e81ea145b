//! Joins the layers of an append's parts into one stratum, and commits that.
//!
//! The cached bases and the tails [follow the log through memtables](crate::write::retire). So all
//! earlier memtables are retired first, and the caches are emptied before the commit.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewell_index::Edit;
use tidewell_layer::Tile;
use tidewell_types::Error;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::compact::uncut;
use crate::state::attachment::Attachment;
use crate::state::pending_append::{CheckedPart, PartUpload, UploadedPart};
use crate::write::limits::charge_log;

const POLL: Duration = Duration::from_millis(10);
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
        let (whole, uploaded) = collect(uploads).await?;
        while !attachment.reader.view.load().recent.is_empty() {
            sleep(POLL).await;
        }
        _ = timeout(kept_for(&whole.last), wait_for_request(&attachment, &ended)).await;
        Some((whole, uploaded))
    };
    let ready = ended.run_until_cancelled(ready).await.flatten();
    {
        let mut log = attachment.writer.log.lock();
        log.written_through.take_if(|own| !ended.is_cancelled() && own.committing().is_none());
    }
    let Some((Whole { last, log_bytes }, all)) = ready.filter(|_| !ended.is_cancelled()) else {
        attachment.wake.sweeper.notify_one();
        return Ok(());
    };
    let UploadedPart { stratum, uploaded, has_long_chain } = all;
    if has_long_chain {
        uncut::cut_later(&attachment, &stratum);
    }
    // The new page cache takes no page until the append can be read.
    attachment.reader.view.rcu(|view| view.with_caches_restarted_at(last.end.lsn));

    let metrics = &attachment.context.metrics;
    metrics.flushes.inc();
    metrics.flushed_bytes.inc_by(stratum.bytes());
    metrics.ingested_bytes.inc_by(log_bytes);
    attachment.reader.traffic.record_log(log_bytes as usize);
    charge_log(&attachment, log_bytes);
    let mut edit = Edit { add: vec![stratum], uploaded, marks: vec![last.end], ..Edit::default() };
    edit.used.log_bytes = log_bytes;
    attachment.commit(edit).await
}

/// An append all of whose parts have come.
struct Whole {
    last: CheckedPart,
    log_bytes: u64,
}

/// Gives `None` if an upload is given up, or the writer falls silent.
async fn collect(mut uploads: UnboundedReceiver<PartUpload>) -> Option<(Whole, UploadedPart)> {
    let (mut last, upload) = uploads.recv().await?;
    let mut all = upload.await.ok()??;
    let (mut tiles, mut log_bytes) = (all.stratum.tiles().to_vec(), last.log_bytes);
    let mut dropped_pages = all.stratum.dropped_pages();
    while !last.part.is_last {
        let (part, upload) = timeout(kept_for(&last), uploads.recv()).await.ok()??;
        let UploadedPart { stratum, uploaded, has_long_chain } = upload.await.ok()??;
        tiles.extend(stratum.tiles().iter().map(|tile| Tile {
            first_page: tile.first_page.max(part.pages[0]),
            layer: tile.layer.clone(),
        }));
        dropped_pages += stratum.dropped_pages();
        // The last part dates the entry, of which nothing can be read before.
        all.stratum = all.stratum.with_times(stratum.times());
        all.uploaded.extend(uploaded);
        all.has_long_chain |= has_long_chain;
        (last, log_bytes) = (part, log_bytes + part.log_bytes);
    }
    all.stratum = all.stratum.with_tiles(tiles).expect("parts ascend by page");
    all.stratum = all.stratum.with_dropped_pages(dropped_pages);
    Some((Whole { last, log_bytes }, all))
}

/// How long the writer may take to send another part of that size.
fn kept_for(part: &CheckedPart) -> Duration {
    KEPT_FOR + Duration::from_secs(part.log_bytes / SLOWEST_BYTES_PER_SECOND)
}

/// Returns once a request has waited for the commit, from when on the append cannot be given up.
async fn wait_for_request(attachment: &Attachment, ended: &CancellationToken) {
    loop {
        if let Some(own) = attachment.writer.log.lock().written_through.as_mut()
            && !ended.is_cancelled()
        {
            own.is_ready = true;
            own.is_committing.fetch_or(own.is_awaited(), Relaxed);
            if own.committing().is_some() {
                return;
            }
        }
        sleep(10 * POLL).await;
    }
}
