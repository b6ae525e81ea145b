//! Expires the retired indexes of a live tenant, which a deletion, a restore or a backup has kept.
//!
//! An expiry is a commit, and only the sweep after it deletes anything. So no clock can make an
//! undelete find layers missing. The leader's clock must have passed the expiry, and the committer
//! demands the same of the server's and the store's.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewell_index::Edit;
use tidewell_types::Error;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::sweep::sweep_once_through;
use crate::state::attachment::Attachment;

/// The leader's clock may be set, so it is looked at this often. That takes no request. A commit that
/// has expired nothing, because the clocks disagree, is repeated after pauses that double up to this.
const REVIEW_PERIOD: Duration = Duration::from_secs(60 * 60);

/// A standing job. It sleeps without a timer while no index is retired.
pub async fn expire_retired_indexes(attachment: Arc<Attachment>) -> Result<(), Error> {
    let expired = Notify::new();
    // A sweep may fail or hang for long, and must not hold up the next expiry.
    let sweep_after_each = async {
        loop {
            expired.notified().await;
            Box::pin(sweep_once_through(&attachment, &expired)).await;
        }
    };
    tokio::select! {
        biased;
        ended = expire_when_due(&attachment, &expired) => ended,
        never = sweep_after_each => never,
    }
}

async fn expire_when_due(attachment: &Attachment, expired: &Notify) -> Result<(), Error> {
    let mut commits = attachment.commits();
    loop {
        match first_expiry_seconds(attachment) {
            Some(seconds) => Box::pin(expire_or_wait(attachment, seconds, expired)).await?,
            None => drop(commits.changed().await),
        }
    }
}

async fn expire_or_wait(
    attachment: &Attachment,
    expiry_seconds: u64,
    expired: &Notify,
) -> Result<(), Error> {
    let leader_seconds = attachment.context.leader_unix_ms.load(Relaxed) / 1000;
    if leader_seconds < expiry_seconds {
        // Until the first heartbeat is answered, nothing is known of how long is left.
        let left_seconds = if leader_seconds == 0 { 1 } else { expiry_seconds - leader_seconds };
        sleep(REVIEW_PERIOD.min(Duration::from_secs(left_seconds))).await;
        return Ok(());
    }
    attachment.commit(Edit { expire_by_seconds: Some(leader_seconds), ..Edit::default() }).await?;
    if first_expiry_seconds(attachment) == Some(expiry_seconds) {
        let overdue = Duration::from_secs(leader_seconds - expiry_seconds + 1);
        sleep(REVIEW_PERIOD.min(overdue)).await;
    } else {
        expired.notify_one();
    }
    Ok(())
}

fn first_expiry_seconds(attachment: &Attachment) -> Option<u64> {
    attachment.reader.view.load().index.header().next_expiry_seconds()
}
