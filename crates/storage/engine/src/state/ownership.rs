//! How requests and commits wait for an attachment's [lease](super::lease), and how a lease that
//! has lapsed is restarted from the store (S4).
//!
//! An attachment makes one head check at a time, and callers that overlap share it.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tidewell_index::Ownership;
use tidewell_types::{Error, SERVING_LEASE};
use tokio::time::{Instant, sleep, timeout};

use crate::shared::check_window::{CheckPermit, Urgency};
use crate::state::attachment::Attachment;

/// A request waits this long for a lapsed lease, even if it asked not to wait for log.
const SHORTEST_LEASE_WAIT: Duration = Duration::from_secs(2);
/// That wait is counted in steps, so that a time in which the process did not run costs only one.
const WAIT_STEP: Duration = Duration::from_millis(250);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);
/// A revoked attachment checks its head only to learn of its successor, and need not hurry.
const PAUSE_WHILE_REVOKED: Duration = Duration::from_millis(500);

/// Why a lease was not restarted.
#[derive(Clone, Copy)]
pub enum NotRestarted {
    Revoked,
    /// The store did not answer, or the attachment has ended.
    Failed,
}

impl NotRestarted {
    pub fn retry_after(self) -> Duration {
        match self {
            NotRestarted::Revoked => PAUSE_WHILE_REVOKED,
            NotRestarted::Failed => PAUSE_AFTER_FAILURE,
        }
    }
}

impl Attachment {
    /// Whether a request that arrived at `arrived` may be answered now (S1).
    pub fn may_answer(&self, arrived: Instant) -> Result<bool, Error> {
        Ok(self.has_lease(arrived)? && !self.writer.lease.is_after_last(arrived))
    }

    fn has_lease(&self, time: Instant) -> Result<bool, Error> {
        self.check_live_for_read()?;
        let lease = &self.writer.lease;
        match lease.covers(time) {
            false if lease.is_closed() => Err(self.moved()),
            is_covered => Ok(is_covered),
        }
    }

    /// Waits until the request may be answered, for about `wait`.
    pub async fn wait_for_lease(
        self: &Arc<Self>,
        arrived: Instant,
        wait: Duration,
    ) -> Result<(), Error> {
        let lease = &self.writer.lease;
        let mut waited = Duration::ZERO;
        loop {
            let changed = lease.changed();
            if self.may_answer(arrived)? {
                return Ok(());
            }
            let has_opened = lease.has_opened();
            let limit = if has_opened { wait.max(SHORTEST_LEASE_WAIT) } else { wait };
            if waited >= limit {
                return Err(self.lacks_lease(has_opened));
            }
            if has_opened && !lease.is_after_last(arrived) {
                self.restart_lease_in_background();
            }
            let step = WAIT_STEP.min(limit - waited);
            let began = Instant::now();
            _ = timeout(step, self.ended.run_until_cancelled(changed)).await;
            waited += began.elapsed().min(step);
        }
    }

    fn lacks_lease(&self, has_opened: bool) -> Error {
        let name = &self.namespace.tenant;
        Error::unavailable(match has_opened {
            true if self.writer.lease.is_after_last(Instant::now()) => {
                format!("{name} is being handed over")
            }
            true => format!("neither the store nor the leader says that {name} is still here"),
            false => format!("{name} waits for its former owner's lease to run out"),
        })
    }

    /// Makes one attempt, unless one is under way. The requests that still wait start the next.
    fn restart_lease_in_background(self: &Arc<Self>) {
        if self.writer.is_restarting_lease.swap(true, SeqCst) {
            return;
        }
        drop(self.spawn(|attachment| async move {
            Box::pin(attachment.try_to_cover(Instant::now())).await;
            attachment.writer.is_restarting_lease.store(false, SeqCst);
            attachment.writer.lease.wake_waiters();
            Ok(())
        }));
    }

    /// Returns once the attachment may begin or report a commit (rule 6): it has opened, and its
    /// lease covers the time of this call. It fails only if the attachment has ended.
    pub async fn confirm_lease(&self) -> Result<(), Error> {
        let asked = Instant::now();
        while !self.has_lease(asked)? {
            let attempt = async {
                self.writer.lease.opened().await;
                self.try_to_cover(asked).await;
            };
            Box::pin(self.ended.run_until_cancelled(attempt)).await.ok_or_else(|| self.moved())?;
        }
        Ok(())
    }

    /// Makes one attempt to restart the lease, and gives it up if the leader's renewal comes first.
    async fn try_to_cover(&self, time: Instant) {
        let lease = &self.writer.lease;
        let covered = async {
            loop {
                let changed = lease.changed();
                if lease.covers(time) {
                    break;
                }
                changed.await;
            }
        };
        let attempt = async {
            if let Err(setback) = self.restart_lease(shortly_before(time), Urgency::Awaited).await {
                sleep(setback.retry_after()).await;
            }
        };
        tokio::select! { biased; () = covered => {}, () = attempt => {} }
    }

    /// Makes the check of S4, with a read of the revocations that was sent after `since`, unless
    /// such a check has passed already. The attachment must have opened.
    pub async fn restart_lease(
        &self,
        since: Instant,
        urgency: Urgency,
    ) -> Result<(), NotRestarted> {
        let context = &self.context;
        let permit = context.check_window.enter(urgency).await;
        let mut checks = self.writer.head_checks.lock().await;
        let since = self.writer.lease.awake_since(since);
        if checks.lease_from.is_some_and(|sent| sent > since) {
            return Ok(());
        }
        let since = since.max(shortly_before(Instant::now()));
        let read = context.revocations.read_from_store(&context.store, since).await;
        let read = read.map_err(|_| NotRestarted::Failed)?;
        checks.last_began = Some(self.check_head(permit).await.map_err(|_| NotRestarted::Failed)?);
        if read.covers(&self.namespace.tenant, self.generation) {
            return Err(NotRestarted::Revoked);
        }
        checks.lease_from = Some(read.sent);
        self.writer.lease.run_from(read.sent);
        Ok(())
    }

    /// Makes a head check, which by itself gives no lease. It ends the attachment if another has
    /// replaced it, or if the head is unreadable or has gone back.
    pub async fn check_owner(&self) -> Result<(), Error> {
        self.check_owner_since(Instant::now()).await
    }

    /// Notes that a registration has just been answered, and makes the head check that clients will need
    /// because of it. If the first client had to make it, the store might be down by then.
    pub fn note_new_session(self: &Arc<Self>) {
        let since = Instant::now();
        *self.writer.registered_at.lock() = Some(since);
        drop(self.spawn(|attachment| async move {
            let registered_at = &attachment.writer.registered_at;
            loop {
                // The checks that restart leases go first, and then serve for this one too.
                sleep(SERVING_LEASE).await;
                if *registered_at.lock() != Some(since)
                    || attachment.check_head_since(since, Urgency::Background).await.is_ok()
                {
                    return Ok(());
                }
            }
        }));
    }

    /// See [`Tenant::check_owner`](crate::Tenant::check_owner).
    pub async fn check_owner_for_client(
        &self,
        is_confirmed: bool,
        wait: Duration,
    ) -> Result<(), Error> {
        let since =
            if is_confirmed { *self.writer.registered_at.lock() } else { Some(Instant::now()) };
        let Some(since) = since else { return self.check_live() };
        timeout(wait, self.check_owner_since(since)).await.map_err(|_| {
            let name = &self.namespace.tenant;
            Error::unavailable(format!("the store has yet to confirm that {name} is still here"))
        })?
    }

    /// Passes if a head check that began after `asked` has passed.
    async fn check_owner_since(&self, asked: Instant) -> Result<(), Error> {
        let _only_caller = self.writer.checking_owner.lock().await;
        self.check_head_since(asked, Urgency::Awaited).await
    }

    async fn check_head_since(&self, asked: Instant, urgency: Urgency) -> Result<(), Error> {
        let permit = self.context.check_window.enter(urgency).await;
        let mut checks = self.writer.head_checks.lock().await;
        if checks.last_began.is_none_or(|began| began <= asked) {
            checks.last_began = Some(self.check_head(permit).await?);
        }
        self.writer.registered_at.lock().take_if(|registered_at| *registered_at <= asked);
        self.check_live()
    }

    /// Starts a head check, unless one is under way.
    pub fn suspect_replacement(self: &Arc<Self>) {
        if self.writer.checking_owner.try_lock().is_ok() {
            drop(self.spawn(|attachment| async move { attachment.check_owner().await }));
        }
    }

    /// Returns when the check began.
    async fn check_head(&self, permit: CheckPermit<'_>) -> Result<Instant, Error> {
        self.check_live()?;
        let began = Instant::now();
        self.context.metrics.head_checks.inc();
        let ownership = self.writer.head_checker.check_head().await;
        permit.finish(ownership.is_ok(), began.elapsed());
        match ownership.map_err(Error::unavailable)? {
            Ownership::Current => Ok(began),
            Ownership::Fenced { stored } => Err(self.fenced(stored)),
            Ownership::Corrupt(why) => {
                self.abandon(&why);
                Err(Error::corrupt(why))
            }
        }
    }
}

/// A read of the revocations that is this recent still earns most of a lease, so tenants share it.
fn shortly_before(time: Instant) -> Instant {
    time.checked_sub(SERVING_LEASE / 4).unwrap_or(time)
}
