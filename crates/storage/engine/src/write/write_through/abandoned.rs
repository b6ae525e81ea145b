//! Removes the uploads of an append that was given up.
//!
//! They are ordinary orphans, but their writer can make them at will and no index counts them. So a tenant
//! that has a limit on stored bytes is swept at once, and [waits](crate::write::limits) if it gives up
//! appends faster than that. A sweep also finds the layers and multipart uploads that were half done.

use std::time::Duration;

use tokio::time::sleep;

use crate::gc::sweep::sweep;
use crate::state::attachment::Attachment;
use crate::write::limits::limits_of;

/// Lets the cancelled uploads give up their names, and their last requests land.
const SETTLES_IN: Duration = Duration::from_secs(1);

/// What a sweep fails to remove here is left to the standing job.
pub async fn remove_uploads(attachment: &Attachment) {
    attachment.wake.sweeper.notify_one();
    if limits_of(attachment).stored_bytes.is_none() {
        return;
    }
    {
        let mut log = attachment.writer.log.lock();
        log.unswept_appends += 1;
        // The first caller sweeps for all.
        if log.unswept_appends > 1 {
            return;
        }
    }
    let mut covered = 1;
    while covered > 0 {
        sleep(SETTLES_IN).await;
        _ = sweep(attachment).await;
        let mut log = attachment.writer.log.lock();
        log.unswept_appends -= covered;
        covered = log.unswept_appends;
    }
}
