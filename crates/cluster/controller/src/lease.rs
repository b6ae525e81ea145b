//! For how long a controller can be sure that no other leads.
//!
//! No record depends on this, since the storage itself refuses a former leader's saves. It keeps one
//! that was frozen from answering with routes that have changed, denying tenants that are new, or
//! renewing the serving lease of an owner that has been replaced.

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

/// A controller's right to lead.
#[derive(Clone, Debug)]
pub struct Lease(Option<watch::Receiver<Instant>>);

impl Lease {
    /// That of the only controller.
    pub const ENDLESS: Lease = Lease(None);

    /// A lease that ends at whichever time was last sent.
    pub(crate) fn until(end: Instant) -> (Lease, watch::Sender<Instant>) {
        let (renewals, end) = watch::channel(end);
        (Lease(Some(end)), renewals)
    }

    pub(crate) fn holds(&self) -> bool {
        self.0.as_ref().is_none_or(|end| Instant::now() < *end.borrow())
    }

    /// Waits until the lease has run out.
    pub async fn ended(&self) {
        let Some(mut renewed) = self.0.clone() else { return std::future::pending().await };
        while self.holds() {
            let end = *renewed.borrow_and_update();
            tokio::select! { biased; Ok(()) = renewed.changed() => {} () = sleep_until(end) => {} }
        }
    }
}
