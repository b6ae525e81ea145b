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
/// The pause after a sweep that has failed doubles, up to this many times [`SETTLES_IN`].
const LONGEST_PAUSE: u32 = 15 * 60;

/// Returns once a sweep has succeeded, or another caller has taken that on.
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
    let (unswept, mut pause) = (|| attachment.writer.log.lock().unswept_appends, 1);
    loop {
        let covered = unswept();
        sleep(SETTLES_IN).await;
        let has_failed = sweep(attachment).await.is_err();
        {
            // What a sweep fails to remove counts as one append, which alone holds up no other.
            let mut log = attachment.writer.log.lock();
            log.unswept_appends -= covered - u32::from(has_failed);
            if log.unswept_appends == 0 {
                return;
            }
        }
        pause = if has_failed { LONGEST_PAUSE.min(2 * pause) } else { 1 };
        for _ in (1..pause).take_while(|_| unswept() == 1) {
            sleep(SETTLES_IN).await;
        }
    }
}
