//! Decides when to look for a tenant's orphans. Listing costs money, so it is done only after
//! something has happened that can leave one: an earlier attachment, or writing in this one.

use std::sync::Arc;
use std::time::Duration;

use tidewell_index::{SweepError, Swept};
use tidewell_types::Error;
use tokio::time::sleep;

use crate::state::attachment::Attachment;

/// Late enough for the requests of the attachment before to have landed, and for a restart's
/// reads to have had the link to themselves.
const AFTER_ATTACH: Duration = Duration::from_secs(15 * 60);
const AFTER_WRITING: Duration = Duration::from_secs(12 * 60 * 60);

/// A standing job. Each wait is stretched by up to its own length, to spread the tenants out.
pub async fn sweep_now_and_then(attachment: Arc<Attachment>) -> Result<(), Error> {
    let is_first_attachment = attachment.generation.0 == attachment.namespace.incarnation.0;
    let mut wait = (!is_first_attachment).then_some(AFTER_ATTACH);
    loop {
        if wait.is_none() {
            attachment.wake.sweeper.notified().await;
        }
        sleep(wait.unwrap_or(AFTER_WRITING).mul_f64(1.0 + attachment.context.jitter())).await;
        wait = Box::pin(sweep(&attachment)).await.is_err().then_some(AFTER_ATTACH);
    }
}

pub async fn sweep(attachment: &Attachment) -> Result<Swept, Error> {
    attachment.writer.sweeper.sweep().await.map_err(|error| match error {
        SweepError::Fenced { stored, .. } => attachment.fenced(stored),
        SweepError::Unavailable(_) => Error::unavailable(error),
        SweepError::Corrupt(_) | SweepError::RolledBack { .. } => Error::corrupt(error),
    })
}
