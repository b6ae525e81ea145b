//! Lets an upload that has missed its deadline go on beside its retries.
//!
//! A deadline cannot tell an upload that has vanished from one that shares a slow link. The retries
//! are for the first case. In the second, they would only send again what has already arrived.

use std::pin::{Pin, pin};

use tokio::sync::{Mutex, SemaphorePermit};

use crate::bucket::Failure;
use crate::client::Store;

/// The attempts at one write that does no harm by landing twice.
pub struct Attempts<'a, F> {
    store: &'a Store,
    /// The oldest that has not ended. It ends with this value at the latest.
    oldest: Mutex<Option<(Pin<Box<F>>, SemaphorePermit<'a>)>>,
}

impl<'a, T, F: Future<Output = Result<T, Failure>>> Attempts<'a, F> {
    /// None has been made yet.
    pub fn new(store: &'a Store) -> Self {
        Attempts { store, oldest: Mutex::new(None) }
    }

    /// Makes `attempt`, and also succeeds if an earlier one does meanwhile.
    pub async fn make(&self, attempt: F) -> Result<T, Failure> {
        let mut oldest = self.oldest.lock().await;
        if let Some((overdue, _)) = &mut *oldest {
            let mut attempt = pin!(attempt);
            let outcome = tokio::select! {
                biased;
                outcome = overdue => outcome,
                outcome = &mut attempt => return outcome,
            };
            *oldest = None;
            return if outcome.is_ok() { outcome } else { attempt.await };
        }
        let Some(permit) = self.store.0.link.leave_to_be_overdue() else { return attempt.await };
        let outcome = oldest.insert((Box::pin(attempt), permit)).0.as_mut().await;
        *oldest = None;
        outcome
    }
}
