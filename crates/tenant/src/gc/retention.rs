//! Moves the horizon of a tenant that makes no commits of its own to carry it along.

use std::sync::Arc;
use std::time::Duration;

use tidewell_remote::Edit;
use tidewell_types::Error;
use tokio::time::timeout;

use crate::state::attachment::Attachment;

/// The horizon of an idle tenant moves in about this many steps, each costing a request.
const STEPS: u64 = 30;
const LONGEST_STEP_SECONDS: u64 = 24 * 60 * 60;

/// A standing job. It sleeps for good once there is no history left to expire.
pub async fn expire_while_idle(attachment: Arc<Attachment>) -> Result<(), Error> {
    loop {
        let committed = attachment.wake.retention.notified();
        let progress = attachment.progress();
        let retention = attachment.view.load().index.settings().retention;
        if progress.horizon >= retention.highest_horizon(progress.durable.lsn) {
            committed.await;
            continue;
        }
        let step =
            Duration::from_secs((retention.min_seconds() / STEPS).clamp(1, LONGEST_STEP_SECONDS));
        if timeout(step, committed).await.is_err() && has_expired_history(&attachment) {
            Box::pin(attachment.commit(Edit::default())).await?;
        }
    }
}

fn has_expired_history(attachment: &Attachment) -> bool {
    let index = &attachment.view.load().index;
    attachment.context.store.retention_horizon(index) > index.horizon()
}
