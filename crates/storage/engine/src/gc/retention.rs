//! Moves the horizon of a tenant that makes no commits of its own to carry it along, and saves the
//! time that its owner has measured.

use std::sync::Arc;
use std::time::Duration;

use tidewell_index::Edit;
use tidewell_types::Error;
use tokio::time::{Instant, timeout_at};

use crate::state::attachment::Attachment;

/// The horizon of an idle tenant moves in about this many steps, each costing a request.
const STEPS: u64 = 30;
const LONGEST_STEP_SECONDS: u64 = 24 * 60 * 60;

/// A standing job. It sleeps for good once there is no history left to expire.
pub async fn expire_while_idle(attachment: Arc<Attachment>) -> Result<(), Error> {
    loop {
        let committed = attachment.wake.retention.notified();
        let progress = attachment.progress();
        let retention = attachment.reader.view.load().index.settings().retention;
        if progress.horizon >= retention.highest_horizon(progress.durable.lsn) {
            committed.await;
            continue;
        }
        let step =
            Duration::from_secs((retention.min_seconds() / STEPS).clamp(1, LONGEST_STEP_SECONDS));
        let (next_step, save) =
            (Instant::now() + step, attachment.reader.view.load().index.measured_time_due());
        let next_look = save.map_or(next_step, |save| save.min(next_step));
        if timeout_at(next_look, committed).await.is_err() && needs_commit(&attachment) {
            Box::pin(attachment.commit(Edit::default())).await?;
        }
    }
}

/// Moves the horizon as far as the retention allows, without waiting for the next step.
pub async fn expire_now(attachment: &Attachment) -> Result<(), Error> {
    let due = attachment.reader.view.load().index.retention_horizon_now(&attachment.context.store);
    if due > attachment.progress().horizon {
        Box::pin(attachment.commit(Edit::default())).await?;
    }
    Ok(())
}

/// Whether history has expired, or has aged by more than a change of owner should forget.
fn needs_commit(attachment: &Attachment) -> bool {
    let index = &attachment.reader.view.load().index;
    let may_expire =
        index.horizon() < index.settings().retention.highest_horizon(index.durable().lsn);
    index.retention_horizon_now(&attachment.context.store) > index.horizon()
        || may_expire && index.measured_time_due().is_some_and(|due| due <= Instant::now())
}
