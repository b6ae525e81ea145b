//! Holds appends to the tenant's own limits: on log a second, and on stored bytes.

use std::sync::Arc;

use tidewell_types::{Error, Mark, TenantLimits};
use tokio::time::{Instant, sleep_until};

use crate::state::attachment::Attachment;
use crate::state::rate_limit::over_rate;
use crate::write::flush::flush_through;

pub fn limits_of(attachment: &Attachment) -> TenantLimits {
    attachment.reader.view.load().index_load.limits
}

/// Waits until the tenant has earned the log that it was [charged](charge_log) for.
pub async fn wait_for_rate(attachment: &Attachment, deadline: Instant) -> Result<(), Error> {
    let Some(limit) = limits_of(attachment).log_bytes_per_second else { return Ok(()) };
    let delay = attachment.log_rate.delay();
    if delay.is_zero() {
        return Ok(());
    }
    attachment.context.metrics.rate_limited_appends.inc();
    // Even a wait that is too short is made, or the writer would send its append again at once.
    let due = Instant::now() + delay;
    attachment.ended.run_until_cancelled(sleep_until(due.min(deadline))).await;
    attachment.check_live()?;
    if due > deadline {
        return Err(over_rate("log_bytes_per_second", limit, due - deadline));
    }
    Ok(())
}

/// Only log that is taken is charged, so a retry costs the tenant nothing.
pub fn charge_log(attachment: &Attachment, log_bytes: u64) {
    if let Some(limit) = limits_of(attachment).log_bytes_per_second {
        attachment.log_rate.charge(log_bytes, limit);
    }
}

/// Refuses an append after `previous` if the tenant is full. Only a flush tells how much room the
/// earlier log takes, so all of that is durable by then. A log that has moved on is left to the caller.
pub async fn check_size(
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
         append; retry only once it has shrunk, by drops or a higher horizon, or the limit is raised",
        view.index.map().bytes()
    ))
}
