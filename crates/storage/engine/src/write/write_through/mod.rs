//! Saves an append before it is ingested, with no memtable. Such an append is *written through*.
//!
//! This is how an entry in parts is taken, and also an append that has a [drop](drops), or that is very large
//! and finds no room in a memtable. Those count as a single part. Each part is sorted where it lies and uploaded as layers.
//! Parts ascend by page, so their layers lie side by side in one ordinary stratum, and nothing else
//! has to know about parts. One commit makes that stratum durable and ingested together.
//!
//! - The first part is taken only when all earlier log is durable.
//! - A part is taken once it has its memory, and its upload outlasts the request. A copy of a part
//!   changes nothing, and a copy of the last one waits for the commit.
//! - The commit begins only while a request waits for it. So `overloaded` means that the log is unchanged.
//! - Any other append ends a [pending](PendingAppend) one that is idle, and is otherwise held.
//! - A part that continues no pending append is a `conflict`, and its writer starts again.

mod abandoned;
mod commit;
mod drops;
mod parts;
mod sorted_log;
pub mod stored_pages;
mod turn;
mod upload;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::TryFutureExt;
use tidewell_types::{Error, Mark, ThrottleCause};
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::ingest::check_continues;
use crate::state::attachment::Attachment;
use crate::state::log::Log;
use crate::state::pending_append::{CheckedPart, PendingAppend};
use crate::state::reader::Progress;
use crate::write::backpressure::{Decision, WritePressure, decide};
use crate::write::flush;
use crate::write::limits::charge_log;

/// How many parts of one entry are uploaded at once.
const CONCURRENT_PARTS: usize = 4;

/// What has become of a part that was offered.
pub enum Offer {
    /// It should be offered again after a pause.
    Held(ThrottleCause),
    /// It has been taken, and more parts must follow.
    Taken,
    /// It has been taken, and completes the append.
    Complete(Waiter),
}

/// The one request that waits for the commit of a pending append, which no other can replace meanwhile.
pub struct Waiter {
    is_committing: Arc<AtomicBool>,
    ended: CancellationToken,
    failure: Arc<OnceLock<Error>>,
    marks: [Mark; 2],
}

/// Offers a `part` whose `entries` have been checked, of an append that continues `previous`. They
/// come with the time at which they arrived, which dates those that their writer has not.
pub fn offer(
    attachment: &Arc<Attachment>,
    previous: Mark,
    part: CheckedPart,
    entries: &(Bytes, u64),
) -> Result<Offer, Error> {
    let decision = decide(&WritePressure::on(attachment), part.log_bytes);
    let appending = attachment.writer.appending.try_lock();
    let log = &mut *attachment.writer.log.lock();
    check_continues(attachment, previous, log.ingested)?;
    if !log.written_through.as_ref().is_some_and(|pending| pending.has(&part)) {
        let held = match part.part.number {
            0 if appending.is_err() => Some(ThrottleCause::UndurableLog),
            0 => make_way(attachment, log, decision),
            _ => check_next(attachment, log, &part).map(|()| None)?,
        };
        if let Some(cause) = held.or_else(|| take(attachment, log, part, entries).err()) {
            return Ok(Offer::Held(cause));
        }
    }
    let pending = log.written_through.as_mut().expect("it has the part");
    pending.heard_at = Instant::now();
    if !part.part.is_last {
        return Ok(Offer::Taken);
    }
    if pending.is_awaited() {
        return Ok(Offer::Held(ThrottleCause::UndurableLog));
    }
    if pending.committing().is_none() {
        pending.received_ms = entries.1;
    }
    let (is_committing, ended) = (pending.is_committing.clone(), pending.ended.clone());
    let failure = pending.failure.clone();
    // If it is ready, even a copy that cannot wait begins the commit.
    commit::begin_if_ready(attachment, log);
    Ok(Offer::Complete(Waiter { is_committing, ended, failure, marks: [previous, part.end] }))
}

/// Prepares `log` for a first part, and says what that must still wait for. The budgets for log do
/// not hold it, since it takes nothing of them.
fn make_way(
    attachment: &Arc<Attachment>,
    log: &mut Log,
    decision: Decision,
) -> Option<ThrottleCause> {
    if let Decision::Hold(cause @ (ThrottleCause::Compaction | ThrottleCause::IndexMemory)) =
        decision
    {
        return Some(cause);
    }
    log.written_through.take_if(|pending| pending.is_idle());
    flush::freeze(attachment, log);
    let is_clear = log.written_through.is_none() && attachment.progress().durable == log.ingested;
    (!is_clear).then_some(ThrottleCause::UndurableLog)
}

/// Begins the upload of the next part, if there is memory for it.
fn take(
    attachment: &Arc<Attachment>,
    log: &mut Log,
    part: CheckedPart,
    entries: &(Bytes, u64),
) -> Result<(), ThrottleCause> {
    if log.has_stalled_upload {
        return Err(ThrottleCause::UndurableLog);
    }
    let bytes = upload::memory_bytes(&part);
    let memory = match log.written_through.as_ref().map(|it| Arc::strong_count(&it.uploading) - 1) {
        None | Some(0) => turn::reserve_or_queue(attachment, log, bytes),
        Some(CONCURRENT_PARTS..) => None,
        // A place in the queue could get its own earlier parts given up as being in the way.
        Some(_) => {
            attachment.context.write_through_memory.try_reserve(&attachment.namespace.tenant, bytes)
        }
    };
    let (memory, previous) = (memory.ok_or(ThrottleCause::LogMemory)?, log.ingested);
    let pending = log.written_through.get_or_insert_with(|| {
        let (sender, uploads) = mpsc::unbounded_channel();
        let pending = PendingAppend::new(sender);
        let ended = pending.ended.clone();
        drop(attachment.spawn(|attachment| commit::collect_and_commit(attachment, uploads, ended)));
        attachment.wake.retire.notify_one();
        pending
    });
    let held = (memory, pending.uploading.clone());
    let upload = upload::upload(
        attachment.clone(),
        previous.lsn,
        log.drop_run.start_before(previous.lsn),
        part,
        entries.clone(),
        pending.failure.clone(),
        pending.layers.clone(),
    );
    let stored_bytes = pending.stored_bytes.clone();
    stored_bytes.fetch_add(part.log_bytes, Relaxed);
    let upload = attachment.context.background.spawn(async move {
        let _held = held;
        let uploaded = upload.await?;
        stored_bytes.fetch_sub(part.log_bytes.saturating_sub(uploaded.stratum.bytes()), Relaxed);
        Some(uploaded)
    });
    pending.parts.push(part);
    charge_log(attachment, part.log_bytes);
    // The receiver is gone only if the attachment has ended.
    _ = pending.uploads.send((part, AbortOnDropHandle::new(upload)));
    Ok(())
}

impl Waiter {
    /// Answers the append by `deadline`.
    pub async fn wait(self, attachment: &Attachment, deadline: Instant) -> Result<Progress, Error> {
        let [previous, reached] = self.marks;
        // The commit may have landed although the attachment has ended.
        let committed =
            || attachment.wait_for_commit(deadline, previous.lsn).map_err(Error::in_doubt);
        self.ended.run_until_cancelled(committed()).await.transpose()?;
        {
            let mut log = attachment.writer.log.lock();
            if !self.is_committing.load(Relaxed) {
                if let Some(own) =
                    log.written_through.as_mut().filter(|_| !self.ended.is_cancelled())
                {
                    own.heard_at = Instant::now();
                }
                if let Some(failure) = self.failure.get() {
                    return Err(failure.clone());
                }
                // The commit would begin under this lock.
                drop(self);
                return Err(Error::overloaded(
                    "the append must be saved first; send it again to go on",
                ));
            }
        }
        let Progress { durable, horizon, .. } = committed().await?;
        if durable.lsn <= previous.lsn {
            return Err(Error::unavailable("the store has not confirmed the append's commit yet"));
        }
        Ok(Progress { ingested: reached, durable: reached, horizon: horizon.min(reached.lsn) })
    }
}

/// Fails unless `next`, which has not been taken, continues the pending append of `log`.
fn check_next(
    attachment: &Arc<Attachment>,
    log: &mut Log,
    next: &CheckedPart,
) -> Result<(), Error> {
    let number = next.part.number;
    if log.written_through.is_none() && log.unswept_appends == 0 {
        // An earlier owner may have uploaded the parts before it.
        drop(attachment.spawn(|attachment| async move {
            abandoned::remove_uploads(&attachment).await;
            Ok(())
        }));
    }
    // Its writer will start again, and must not find the first parts taken as copies once more.
    log.written_through.take_if(|pending| pending.is_revised_by(next.part));
    let pending = log.written_through.as_mut();
    let Some((before, pending)) = pending.and_then(|it| Some((*it.part_before(next.part)?, it)))
    else {
        return Err(Error::conflict(format!(
            "this server does not have the parts before part {number}; send the entry again from part 0"
        )));
    };
    if (next.end.lsn, next.unix_ms) != (before.end.lsn, before.unix_ms) {
        return Err(Error::invalid("all parts of an entry must have the same position and time"));
    }
    let (lowest, highest_before) = (next.pages[0], before.pages[1]);
    if lowest <= highest_before {
        return Err(Error::invalid(format!(
            "parts must ascend by page, but part {number} changes page {lowest} \
             and the one before it page {highest_before}"
        )));
    }
    pending.heard_at = Instant::now();
    Ok(())
}
