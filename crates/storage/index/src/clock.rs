//! The clocks by which history expires. Any of them may be wrong.
//!
//! There are three: the local wall clock, the store's, and the monotonic clock, which gives the
//! *measured time*. History expires only once it is old by all three, so no wall clock can erase it,
//! however wrong it is and for however long. The times of log entries play no part in this.

use std::time::Duration;

use tidewell_store::Store;
use tidewell_types::Lsn;
use tokio::time::Instant;

use crate::index::{Index, Moment, Timeline};

/// An idle owner saves its measured time within this, and then whenever it has held the tenant twice
/// as long, but at least daily. That is 14 requests a second for 4,000 tenants that attach together.
const FIRST_SAVE: Duration = Duration::from_mins(10);
/// Each attachment in a row that has saved nothing halves that, down to a few seconds.
const MOST_HALVINGS: usize = 7;
const LONGEST_UNSAVED: Duration = Duration::from_hours(24);

/// An attachment's count of measured time, which continues the count in the root that it took over.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Tenure {
    began: Instant,
    inherited_ms: u64,
    /// Its first save of measured time is due within this.
    first_save: Duration,
}

impl Tenure {
    /// That of an attachment which begins now. The timeline must have been written before now, so
    /// that no time is counted twice.
    pub(crate) fn begin(inherited: &Timeline) -> Tenure {
        let inherited_ms = inherited.measured_ms();
        Tenure { began: Instant::now(), inherited_ms, first_save: FIRST_SAVE }
    }

    /// The same, after so many attachments in a row that made no commit.
    pub(crate) fn after_unsaved(self, attachments: usize) -> Tenure {
        Tenure { first_save: FIRST_SAVE / (1 << attachments.min(MOST_HALVINGS)), ..self }
    }

    pub(crate) fn now(&self, store: &Store) -> Moment {
        let local_ms = store.unix_ms();
        let local_seconds = local_ms / 1000;
        let store_seconds = store.bucket().clock_seconds().unwrap_or(local_seconds);
        Moment {
            measured_ms: self.inherited_ms.saturating_add(self.began.elapsed().as_millis() as u64),
            local_ms,
            earliest_seconds: local_seconds.min(store_seconds),
            latest_seconds: local_seconds.max(store_seconds),
        }
    }
}

impl Index {
    /// When its owner should commit, if only to save the time that it has measured. A change of
    /// owner then loses at most ten minutes of that, or else at most half and at most a day.
    pub fn measured_time_due(&self) -> Option<Instant> {
        let tenure = self.tenure()?;
        let header = self.header();
        let saved_ms = header.timeline.measured_ms().saturating_sub(tenure.inherited_ms);
        let saved = Duration::from_millis(saved_ms);
        // The nonce is random, and keeps tenants that were attached together from committing together.
        let share = 512 + (header.nonce().0 % 512) as u32;
        let least = if saved.is_zero() { tenure.first_save } else { FIRST_SAVE };
        Some(tenure.began + saved + saved.clamp(least, LONGEST_UNSAVED) * share / 1024)
    }
}

impl Index {
    /// Where the tenant's retention lets its horizon go now. It makes no request.
    ///
    /// The answer is between the index's horizon and its durable position.
    pub fn retention_horizon_now(&self, store: &Store) -> Lsn {
        // It takes both wall clocks to know a time that has been reached.
        let tenure = self.tenure().filter(|_| store.bucket().clock_seconds().is_some());
        self.retention_horizon(tenure.map(|tenure| tenure.now(store)))
    }
}
