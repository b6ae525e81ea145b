//! The last flush, with which every planned end of an attachment begins (rule 11).
//!
//! From the start of that flush, the owner acknowledges nothing that it will not save. At first
//! appends wait. If they are let in again while a [`Departure`] lasts, each one is
//! [written through](super::write_through), so no client hears of it before it is durable.

use std::sync::Arc;
use std::time::Duration;

use tidewell_types::{Error, Lsn};
use tokio::time::{Instant, sleep, timeout};

use crate::state::cancel_flag::ReadRefusal;
use crate::state::writer::{AppendTurn, Departure};
use crate::tenant::Tenant;
use crate::write::flush::flush_through;

/// A backlog is given up once the store has confirmed none of it for this long.
const PROGRESS_LIMIT: Duration = Duration::from_secs(60);
/// How long a backlog that has been cleared is kept away, for the leader or the user to try again.
const RETRY_TIME: Duration = Duration::from_secs(10);

/// Proves that all acknowledged log is durable. Appends wait for as long as this is kept.
pub struct LastFlush(AppendTurn);

impl LastFlush {
    /// Keeps the proof true after this is dropped, for as long as the result is kept.
    pub fn departure(&mut self) -> Arc<Departure> {
        let departure = self.0.upgrade().unwrap_or_default();
        *self.0 = Arc::downgrade(&departure);
        departure
    }
}

impl Tenant {
    /// Stops taking log, and saves it. If that fails, it takes log again.
    pub(crate) async fn last_flush(&self, limit: Duration) -> Result<LastFlush, Error> {
        let save = async {
            let turn = self.0.writer.appending.clone().lock_owned().await;
            self.flush(None, limit).await?;
            Ok(LastFlush(turn))
        };
        let late = |_| Error::unavailable("the tenant's log could not be saved in time");
        timeout(limit, save).await.map_err(late).flatten().inspect_err(|_| self.clear_backlog())
    }

    /// For a flush that ran out of time. It keeps writers from refilling the backlog while the store
    /// works that off, so that a later try finds none. A store that confirms nothing holds no writer.
    pub(crate) fn clear_backlog(&self) {
        let tenant = self.clone();
        drop(self.0.spawn(|_| async move {
            let mut _departure = None;
            while !tenant.is_durable(tenant.progress().ingested.lsn) {
                let next = Lsn(tenant.progress().durable.lsn.0.saturating_add(1));
                let next = next.min(tenant.progress().ingested.lsn);
                flush_through(&tenant.0, next, Instant::now() + PROGRESS_LIMIT).await?;
                let turn = tenant.0.writer.appending.clone().lock_owned().await;
                _departure = Some(LastFlush(turn).departure());
            }
            sleep(RETRY_TIME).await;
            Ok(())
        }));
    }

    /// Saves the usage so far. Reads go on meanwhile.
    pub(crate) async fn save_usage_within(&self, limit: Duration) -> Result<(), Error> {
        let late = |_| Error::unavailable("the tenant's usage could not be saved in time");
        timeout(limit, self.save_usage()).await.map_err(late)?
    }

    /// Saves the usage, which stays complete for as long as the result is kept.
    pub(crate) async fn save_last_usage(&self, limit: Duration) -> Result<ReadRefusal, Error> {
        // Reads are refused only once the store has taken a commit, so an outage stops none.
        self.save_usage_within(limit).await?;
        let refusal = self.0.cancel_flag.refuse_reads();
        self.save_usage_within(limit).await.map(|()| refusal)
    }
}
