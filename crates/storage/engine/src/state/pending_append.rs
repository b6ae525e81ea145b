//! The state of an append that is being [written through](crate::write::write_through).

use std::sync::Arc;
use std::time::Duration;

use tidewell_types::Mark;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};

/// The store may be down if an append has not begun its commit after this long.
pub const STALLED_AFTER: Duration = Duration::from_secs(10);

/// An append that is being written through. Dropping it ends the upload.
pub struct Pending {
    pub start: Mark,
    pub end: Mark,
    /// The request that waits for it has a clone.
    pub waiter: Arc<()>,
    pub began: Instant,
    /// Whether it lacks only a request that waits for it.
    pub is_ready: bool,
    pub is_committing: bool,
    /// Cancelled if its upload has given the loan back, once a new one can begin.
    pub restart: CancellationToken,
    pub _upload: DropGuard,
}

/// The one request that waits for a [`Pending`] append, which cannot be ended meanwhile.
pub struct Waiter {
    pub count: Arc<()>,
    pub restart: CancellationToken,
}

impl Pending {
    /// Whether nobody waits for it, and it can still be given up.
    pub fn is_idle(&self) -> bool {
        !self.is_committing && Arc::strong_count(&self.waiter) == 1
    }

    /// Lets a copy of its append, which lies between these `marks`, wait for it, unless it has stalled
    /// and the copy `fits_memtable`. If it is ready, even a copy that cannot wait begins the commit.
    pub fn join(&mut self, marks: [Mark; 2], fits_memtable: bool) -> Option<Waiter> {
        let is_stalled = self.began.elapsed() >= STALLED_AFTER;
        let is_useless = is_stalled && fits_memtable || self.restart.is_cancelled();
        if [self.start, self.end] != marks || !self.is_idle() || is_useless {
            return None;
        }
        self.is_committing = self.is_ready;
        Some(Waiter { count: self.waiter.clone(), restart: self.restart.clone() })
    }
}
