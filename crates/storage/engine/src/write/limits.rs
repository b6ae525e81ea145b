//! Holds appends to the tenant's own limits: on log a second, and on stored bytes.
//!
//! Every append and every part passes [`check_limits`] just before it is taken, by whichever route, and
//! is [charged](charge_log) when it is taken. Only drops need a [second check](crate::state::drop_run),
//! since what they store is not known until they have been written.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewell_types::{Error, Mark, TenantLimits};
use tokio::time::{Instant, sleep_until};

use crate::state::attachment::Attachment;
use crate::state::log::Log;
use crate::state::pending_append::CheckedPart;
use crate::state::rate_limit::over_rate;
use crate::state::size_limit::counted_bytes;
use crate::write::flush::flush_through;

/// No append begins an upload while those of so many that were given up are still in the bucket.
const MOST_UNSWEPT_APPENDS: u32 = 2;
/// How often a part that waits for the rate shows that its writer is still there.
const RATE_POLL: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(50);

pub fn limits_of(attachment: &Attachment) -> TenantLimits {
    attachment.reader.view.load().index_load.limits
}

/// Waits until the tenant's limits allow `part` of an append after `previous`, or refuses it by
/// `deadline`. A part that will not be taken passes: a copy, or one that continues nothing.
/// `may_upload` tells whether it may be [written through](crate::write::write_through).
pub async fn check_limits(
    attachment: &Arc<Attachment>,
    previous: Mark,
    part: &CheckedPart,
    may_upload: bool,
    deadline: Instant,
) -> Result<(), Error> {
    if limits_of(attachment).is_unlimited() {
        return Ok(());
    }
    Box::pin(async {
        // Anything may have changed during a wait, so each is followed by all checks again.
        while is_next(&attachment.writer.log.lock(), previous, part) {
            if !part.has_only_drops {
                if !check_size_after_parts(attachment, part)? {
                    pause_until("the earlier parts must be uploaded", attachment, deadline).await?;
                    continue;
                }
                check_size(attachment, previous, deadline).await?;
            }
            if !(wait_for_rate(attachment, part, deadline).await?
                || may_upload
                    && part.part.number == 0
                    && wait_for_sweep(attachment, deadline).await?)
            {
                break;
            }
        }
        Ok(())
    })
    .await
}

/// Whether `part` is new, and continues the log or the entry that is pending.
fn is_next(log: &Log, previous: Mark, part: &CheckedPart) -> bool {
    let pending = log.written_through.as_ref();
    log.ingested == previous
        && match part.part.number {
            0 => !pending.is_some_and(|it| it.has(part)),
            _ => pending.is_some_and(|it| it.part_before(part.part).is_some()),
        }
}

/// Waits until the tenant has earned the log that it was [charged](charge_log) for, and tells whether
/// that took any time.
async fn wait_for_rate(
    attachment: &Attachment,
    part: &CheckedPart,
    deadline: Instant,
) -> Result<bool, Error> {
    let mut has_waited = false;
    while let Some(limit) = limits_of(attachment).log_bytes_per_second
        && let delay = attachment.log_rate.delay()
        && !delay.is_zero()
    {
        if !std::mem::replace(&mut has_waited, true) {
            attachment.context.metrics.rate_limited_appends.inc();
        }
        let now = Instant::now();
        if let Some(pending) = &mut attachment.writer.log.lock().written_through
            && pending.part_before(part.part).is_some()
        {
            pending.heard_at = now;
        }
        attachment.check_live()?;
        // Even a wait that is too short is made, or the writer would send its append again at once.
        if now >= deadline {
            return Err(over_rate("log_bytes_per_second", limit, delay));
        }
        let pause = sleep_until(deadline.min(now + delay.min(RATE_POLL)));
        attachment.ended.run_until_cancelled(pause).await;
    }
    Ok(has_waited)
}

/// Pauses if the uploads of too many abandoned appends are still stored, and tells whether it did.
async fn wait_for_sweep(attachment: &Attachment, deadline: Instant) -> Result<bool, Error> {
    if attachment.writer.log.lock().unswept_appends < MOST_UNSWEPT_APPENDS {
        return Ok(false);
    }
    pause_until("the uploads of unfinished appends must be deleted", attachment, deadline).await?;
    Ok(true)
}

/// Pauses briefly for what is `awaited`, or refuses the append if its deadline has passed.
async fn pause_until(
    awaited: &str,
    attachment: &Attachment,
    deadline: Instant,
) -> Result<(), Error> {
    attachment.check_live()?;
    if Instant::now() >= deadline {
        return Err(Error::overloaded(format!("under the limit stored_bytes, {awaited} first")));
    }
    sleep_until(deadline.min(Instant::now() + POLL)).await;
    Ok(())
}

/// Only log that is taken is charged, so a retry costs the tenant nothing.
pub fn charge_log(attachment: &Attachment, log_bytes: u64) {
    if let Some(limit) = limits_of(attachment).log_bytes_per_second {
        attachment.log_rate.charge(log_bytes, limit);
    }
}

/// Gives up the entry that `part` continues, if its earlier parts have used up the tenant's room. Gives
/// false if only the end of their uploads will tell.
fn check_size_after_parts(attachment: &Attachment, part: &CheckedPart) -> Result<bool, Error> {
    let Log { written_through, size_limit, .. } = &mut *attachment.writer.log.lock();
    let pending = written_through.as_mut().filter(|it| it.part_before(part.part).is_some());
    let Some(pending) = pending else { return Ok(true) };
    // Unlike a look at the count, this also orders the load after the uploads' last writes.
    let is_uploading = Arc::get_mut(&mut pending.uploading).is_none();
    let taken_bytes = pending.stored_bytes.load(Relaxed);
    if size_limit.has_room_after(taken_bytes) {
        return Ok(true);
    }
    if is_uploading {
        pending.heard_at = Instant::now();
        return Ok(false);
    }
    *written_through = None;
    Err(full(attachment))
}

/// Refuses an append after `previous` if the tenant is full. Only a flush tells how much room the
/// earlier log takes, so all of that is durable by then. A log that has moved on is left to the caller.
async fn check_size(
    attachment: &Arc<Attachment>,
    previous: Mark,
    deadline: Instant,
) -> Result<(), Error> {
    let lacks_room = || {
        let log = attachment.writer.log.lock();
        log.ingested == previous && !log.size_limit.has_room()
    };
    if lacks_room() {
        // After `unavailable`, the writer could not tell that its append has changed nothing.
        if flush_through(attachment, previous.lsn, deadline).await.is_err() {
            attachment.check_live()?;
            return Err(Error::overloaded(
                "near the limit stored_bytes, earlier log must be saved first",
            ));
        }
        if lacks_room() {
            // After `full`, a writer may give up every append of its own that has been answered.
            let log = attachment.writer.log.lock();
            let is_committing =
                log.written_through.as_ref().is_some_and(|it| it.committing().is_some());
            if is_committing || log.ingested != previous {
                return Err(Error::overloaded("another append to this log is being saved"));
            }
            return Err(full(attachment));
        }
    }
    Ok(())
}

pub fn full(attachment: &Attachment) -> Error {
    let view = attachment.reader.view.load();
    let Some(limit) = view.index_load.limits.stored_bytes else {
        return Error::overloaded("the tenant's limit stored_bytes is being changed");
    };
    attachment.context.metrics.full_appends.inc();
    Error::full(format!(
        "the tenant stores {} bytes, and its limit stored_bytes of {limit} leaves no room for this \
         append; retry only once it has shrunk, by drops of pages that it stores or a higher \
         horizon, or the limit is raised",
        counted_bytes(&view.index)
    ))
}
