//! How an attachment proves that it still owns its tenant, and so keeps its [lease](super::lease).

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tidewell_index::{Ownership, check_owner};
use tidewell_types::Error;
use tokio::time::{Instant, sleep, timeout_at};

use crate::state::attachment::Attachment;
use crate::state::lease::{SHORTEST_RENEWAL_WAIT, Sending};

/// With less than this left, a request starts a read of the index. The leader's lists come so often
/// that this happens only when several in a row are missing.
const RENEWAL_MARGIN: Duration = Duration::from_millis(700);
const RENEWAL_RETRY: Duration = Duration::from_millis(100);

impl Attachment {
    /// Returns once the lease is valid. It fails only if the attachment has ended.
    pub async fn confirm_lease(&self) -> Result<(), Error> {
        while !self.writer.lease.lasts_beyond(Instant::now()) && self.check_owner().await.is_err() {
            self.check_live()?;
            sleep(RENEWAL_RETRY).await;
        }
        Ok(())
    }

    /// Reads the stored index, and renews the lease. It ends the attachment if another has replaced
    /// it, or if the index is unreadable and so shows no owner. Callers that overlap share a request.
    pub async fn check_owner(&self) -> Result<(), Error> {
        let asked = Instant::now();
        let mut checked = self.writer.owner_checked.lock().await;
        self.check_live()?;
        if checked.is_some_and(|began| began > asked) {
            return Ok(());
        }
        let (read, index) = (Sending::now(&self.context), self.reader.view.load().index.clone());
        match check_owner(&self.context.store, &index).await.map_err(Error::unavailable)? {
            Ownership::Current => *checked = Some(read.at),
            Ownership::Fenced { stored, .. } => return Err(self.fenced(stored)),
            Ownership::Corrupt(why) => {
                self.abandon(&why);
                return Err(Error::corrupt(why));
            }
        }
        self.writer.lease.renew_by_store(read);
        Ok(())
    }

    /// Starts a check of the owner, unless one is under way.
    pub fn suspect_replacement(self: &Arc<Self>) {
        if self.writer.owner_checked.try_lock().is_ok() {
            drop(self.spawn(|attachment| async move { attachment.check_owner().await }));
        }
    }
}

/// Whether a request passes now. It starts a renewal if the lease is nearly over.
pub fn passes(attachment: &Arc<Attachment>, arrived: Instant) -> Result<bool, Error> {
    let lease = &attachment.writer.lease;
    attachment.check_live_for_read()?;
    if lease.is_closed.load(SeqCst) {
        return Err(attachment.moved());
    }
    if !lease.lasts_beyond(arrived + RENEWAL_MARGIN)
        && !lease.is_renewing.load(SeqCst)
        && !lease.is_renewing.swap(true, SeqCst)
    {
        drop(attachment.spawn(renew));
    }
    Ok(lease.lasts_beyond(arrived)
        && (lease.has_opened_by(arrived) || lease.has_opened_by(Instant::now())))
}

/// Waits until a request passes, for about `wait`.
pub async fn wait_to_pass(
    attachment: &Arc<Attachment>,
    arrived: Instant,
    wait: Duration,
) -> Result<(), Error> {
    let (lease, name, began) =
        (&attachment.writer.lease, &attachment.namespace.tenant, Instant::now());
    loop {
        let changed = pin!(lease.changed.notified());
        let now = Instant::now();
        let opens = lease.origin + Duration::from_nanos(lease.opens_nanos.load(SeqCst));
        if passes(attachment, arrived)? {
            return Ok(());
        }
        let until = if now < opens {
            if now >= began + wait {
                let why = format!("{name} waits for its former owner's lease to run out");
                return Err(Error::unavailable(why));
            }
            opens.min(began + wait)
        } else {
            let deadline = began + wait.max(SHORTEST_RENEWAL_WAIT);
            if now >= deadline {
                let why =
                    format!("neither the store nor the leader says that {name} is still here");
                return Err(Error::unavailable(why));
            }
            deadline
        };
        _ = timeout_at(until, attachment.ended.run_until_cancelled(changed)).await;
    }
}

/// Reads the index once. If that is not enough, the requests that wait start another read.
async fn renew(attachment: Arc<Attachment>) -> Result<(), Error> {
    let (lease, turn) = (&attachment.writer.lease, attachment.context.lease_turns.acquire().await);
    let has_failed = !lease.lasts_beyond(Instant::now() + RENEWAL_MARGIN)
        && attachment.check_owner().await.is_err();
    drop(turn);
    if has_failed {
        sleep(RENEWAL_RETRY).await;
    }
    lease.is_renewing.store(false, SeqCst);
    lease.changed.notify_waiters();
    Ok(())
}
