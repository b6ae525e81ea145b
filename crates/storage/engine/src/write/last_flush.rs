//! The last flush, with which every planned end of an attachment begins (rule 11).
//!
//! From the start of that flush, the owner acknowledges nothing that it will not save. Appends
//! wait until the attachment has ended, or the flush has failed.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tidewell_index::Edit;
use tidewell_protocol::control::Outcome;
use tidewell_types::{Error, Lsn, SuccessorId};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::state::cancel_flag::ReadRefusal;
use crate::state::writer::{AppendTurn, DurableOnly};
use crate::tenant::Tenant;
use crate::write::flush::flush_through;

/// A backlog is given up once the store has confirmed none of it for this long.
const PROGRESS_LIMIT: Duration = Duration::from_secs(60);
/// How long a backlog that has been cleared is kept away, for the leader or the user to try again.
const RETRY_TIME: Duration = Duration::from_secs(10);

/// Proves that all acknowledged log is durable. Appends wait for as long as this is kept.
pub struct LastFlush {
    tenant: Tenant,
    _turn: AppendTurn,
}

impl Drop for LastFlush {
    /// Appends look only at the flag, which the thread that has ended the attachment may have yet to set.
    fn drop(&mut self) {
        self.tenant.0.cancel_flag.catch_up_with(&self.tenant.0.ended);
    }
}

impl Tenant {
    /// Stops taking log, and saves it. If that fails, it takes log again.
    pub(crate) async fn last_flush(&self, limit: Duration) -> Result<LastFlush, Error> {
        let save = async {
            let turn = self.0.writer.appending.clone().lock_owned().await;
            let proof = LastFlush { tenant: self.clone(), _turn: turn };
            self.flush(None, limit).await.map(|_| proof)
        };
        timeout(limit, save)
            .await
            .map_err(|_| late())
            .flatten()
            .inspect_err(|_| self.clear_backlog())
    }

    /// The same, but the commit that saves the last of the log names a successor (rule 20).
    ///
    /// Once that commit has been sent it may land at any time, so the `limit` no longer counts.
    pub(crate) async fn last_commit(
        &self,
        successor: SuccessorId,
        limit: Duration,
    ) -> Result<(LastFlush, Outcome), Error> {
        let (writer, deadline) = (&self.0.writer, Instant::now() + limit);
        let turn = timeout_at(deadline, writer.appending.clone().lock_owned()).await;
        let proof = LastFlush { tenant: self.clone(), _turn: turn.map_err(|_| late())? };
        *writer.successor.lock() = Some(successor);
        let save = async {
            self.flush(None, limit).await?;
            self.0.spawn(|it| async move { it.commit(Edit::default()).await }).await
        };
        let mut confirmed = pin!(self.0.ended.run_until_cancelled(writer.handed_over.wait()));
        tokio::select! { biased; _ = &mut confirmed => {}, _ = timeout_at(deadline, save) => {
            if writer.successor.lock().take().is_some() {
                self.clear_backlog();
                return Err(late());
            }
            confirmed.await;
        }}
        let outcome = writer.handed_over.get().ok_or_else(|| self.0.moved())?;
        Ok((proof, Outcome::clone(outcome)))
    }

    /// For a flush that ran out of time. It keeps writers from refilling the backlog while the store
    /// works that off, so that a later try finds none. A store that confirms nothing holds no writer.
    pub(crate) fn clear_backlog(&self) {
        let tenant = self.clone();
        drop(self.0.spawn(|_| async move {
            let durable_only = Arc::new(DurableOnly);
            while !tenant.is_durable(tenant.progress().ingested.lsn) {
                let next = Lsn(tenant.progress().durable.lsn.0.saturating_add(1));
                let next = next.min(tenant.progress().ingested.lsn);
                flush_through(&tenant.0, next, Instant::now() + PROGRESS_LIMIT).await?;
                *tenant.0.writer.appending.lock().await = Arc::downgrade(&durable_only);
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

fn late() -> Error {
    Error::unavailable("the tenant's log could not be saved in time")
}
