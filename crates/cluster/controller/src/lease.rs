//! For how long a controller can be sure that no other leads.
//!
//! No record depends on this, since the storage itself refuses a former leader's saves. It keeps one
//! that was frozen from answering with routes that have changed, denying tenants that are new, or
//! renewing the serving lease of an owner that has been replaced.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_resources::SuspendDetector;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

/// A controller's right to lead. Once it has ended, it never holds again.
#[derive(Clone, Debug)]
pub struct LeaderLease(Option<Arc<Timed>>);

#[derive(Debug)]
struct Timed {
    length: Duration,
    /// When the last confirmed renewal was sent.
    renewed: Mutex<Instant>,
    given_up: CancellationToken,
    suspensions: SuspendDetector,
}

impl Timed {
    fn is_running(&self, renewed: Instant) -> bool {
        Instant::now() < renewed + self.length
    }
}

impl LeaderLease {
    /// That of the only controller.
    pub const ENDLESS: LeaderLease = LeaderLease(None);

    /// `suspensions` must have been watching since before `start`.
    pub(crate) fn starting(
        start: Instant,
        length: Duration,
        suspensions: SuspendDetector,
    ) -> LeaderLease {
        let (renewed, given_up) = (Mutex::new(start), CancellationToken::new());
        LeaderLease(Some(Arc::new(Timed { length, renewed, given_up, suspensions })))
    }

    /// Lets the lease run from `sent`, unless it has run out: work that found it so was given up.
    pub(crate) fn renew(&self, sent: Instant) {
        let Some(timed) = &self.0 else { return };
        let mut renewed = timed.renewed.lock();
        if timed.is_running(*renewed) {
            *renewed = sent.max(*renewed);
        }
    }

    /// Ends the lease before its time.
    pub(crate) fn give_up(&self) {
        self.0.iter().for_each(|timed| timed.given_up.cancel());
    }

    /// Whether its time has passed on the monotonic clock.
    pub(crate) fn has_run_out(&self) -> bool {
        self.0.as_ref().is_some_and(|timed| !timed.is_running(*timed.renewed.lock()))
    }

    /// Whether another clock shows that the monotonic clock may have stood still during the lease.
    pub(crate) fn was_suspended(&self) -> bool {
        self.0.as_ref().is_some_and(|timed| timed.suspensions.last_resume().is_some())
    }

    pub(crate) fn holds(&self) -> bool {
        let is_given_up = self.0.as_ref().is_some_and(|timed| timed.given_up.is_cancelled());
        !(is_given_up || self.has_run_out() || self.was_suspended())
    }

    /// Waits until the lease has ended.
    pub async fn ended(&self) {
        let Some(timed) = &self.0 else { return std::future::pending().await };
        while self.holds() {
            let end = *timed.renewed.lock() + timed.length;
            timed.given_up.run_until_cancelled(sleep_until(end)).await;
        }
    }
}
