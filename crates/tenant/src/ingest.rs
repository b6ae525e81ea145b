//! Appends to a tenant's log: all of an append or none of it, held back when there is no room.

use std::sync::Arc;
use std::time::Duration;

use tidewell_types::{Digest, Error, LogRecord, Lsn, Mark, Redo, scan_log};
use tokio::time::{sleep, timeout};

use crate::attachment::{Attachment, Progress};
use crate::log::{Log, Stretch};
use crate::open::{OpenLayer, Parcels};
use crate::{compact, condense, flush};

/// How often an append that waits for room looks again.
const ROOM_POLL: Duration = Duration::from_millis(2);

/// Appends encoded `entries` after the position `after`, whose digest is checked if it is given.
/// The progress that it returns has this append's end as its ingested mark.
pub async fn append(
    attachment: &Arc<Attachment>,
    highest: Lsn,
    after: Lsn,
    digest: Option<Digest>,
    entries: &[u8],
    wait: Duration,
) -> Result<Progress, Error> {
    let progress @ Progress { ingested, .. } = attachment.progress();
    let previous = Mark { lsn: after, digest: digest.unwrap_or(ingested.digest) };
    let (reached, records) = parse(&*attachment.context.redo, previous, entries)?;
    if reached.lsn > highest {
        let message = format!("this caller's append may reach {highest}, and not {}", reached.lsn);
        return Err(Error::invalid(message));
    }
    check_continues(attachment, previous, ingested)?;
    if records.is_empty() {
        return Ok(progress);
    }
    if !server_has_room(attachment) || !tenant_has_room(attachment) {
        attachment.context.metrics.held_appends.inc();
        let room = attachment.ended.run_until_cancelled(wait_for_room(attachment));
        Box::pin(timeout(wait, room)).await.map_err(|_| {
            Error::overloaded("flushes, uploads or compaction have fallen behind the log")
        })?;
    }

    let mut log = attachment.log.lock();
    check_continues(attachment, previous, log.ingested)?;
    let stretch = open_stretch(attachment, &mut log);
    let long_chains = stretch.layer.insert(&records);
    condense::cut_or_defer(attachment, &stretch.layer, long_chains);
    stretch.undurable.iter_mut().for_each(|charge| charge.add(entries.len() as u64));
    let is_full = stretch.undurable[0].bytes() >= flush_bytes(attachment);
    log.ingested = reached;
    log.marks.push_back(reached);
    attachment.publish_ingested(reached);
    attachment.context.metrics.ingested_bytes.inc_by(entries.len() as u64);
    attachment.traffic.note_log(entries.len());
    if is_full {
        flush::freeze(attachment, &mut log);
    }
    Ok(attachment.progress())
}

fn parse(redo: &dyn Redo, previous: Mark, entries: &[u8]) -> Result<(Mark, Parcels), Error> {
    let mut records = Parcels::for_log(entries.len());
    let reached = scan_log(previous, entries, |LogRecord { lsn, page, record }| {
        let invalid = |why| Error::invalid(format!("the change to page {page} at {lsn}: {why}"));
        redo.check(record).map_err(invalid)?;
        records.push(page, lsn, record, redo.is_base(record));
        Ok(())
    })?;
    Ok((reached, records))
}

fn check_continues(attachment: &Attachment, previous: Mark, ingested: Mark) -> Result<(), Error> {
    attachment.check_live()?;
    if previous != ingested {
        return Err(Error::conflict(format!("the log ends at {ingested}, not at {previous}")));
    }
    Ok(())
}

fn open_stretch<'a>(attachment: &Attachment, log: &'a mut Log) -> &'a mut Stretch {
    let Log { open, legacy, ingested, .. } = log;
    open.get_or_insert_with(|| {
        let context = &attachment.context;
        let (legacy, chunks) = (std::mem::take(legacy), context.residency.chunks());
        let layer = Arc::new(OpenLayer::new(ingested.lsn, legacy, chunks, &context.layer_memory));
        attachment.view.rcu(|view| view.with_open(layer.clone()));
        attachment.wake.flush_timer.notify_one();
        context.memory_wanted.notify_one();
        Stretch { layer, undurable: [context.undurable.charge(0), attachment.undurable.charge(0)] }
    })
}

/// Always below the tenant's own limit, or a tenant could wait for a flush that never starts.
fn flush_bytes(attachment: &Attachment) -> u64 {
    let config = &attachment.context.config;
    attachment.layer_bytes().min(config.open_memory_target().min(config.open_log_target()) / 2)
}

/// Any room is enough, since the append's bytes are in memory already. So one of any size gets in.
fn server_has_room(Attachment { context, .. }: &Attachment) -> bool {
    context.log_memory_bytes() <= context.config.log_memory_bytes
        && context.undurable.bytes() <= context.config.max_undurable_bytes
}

/// These limits hold back the one tenant that is too fast, before all the others are.
fn tenant_has_room(attachment: &Attachment) -> bool {
    attachment.undurable.bytes() <= attachment.context.config.max_undurable_bytes / 2
        && !compact::is_outrun(attachment)
}

async fn wait_for_room(attachment: &Attachment) {
    while !tenant_has_room(attachment) {
        sleep(ROOM_POLL).await;
    }
    let _first = attachment.context.room_queue.lock().await;
    while !server_has_room(attachment) {
        sleep(ROOM_POLL).await;
    }
}
