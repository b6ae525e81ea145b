//! Asks which pages have changed, so that a reader can keep its copies of the others.

use std::sync::Arc;
use std::time::Duration;

use tidewell_protocol::wire::{Operation, Response};
use tidewell_types::{ChangedPages, Error, LogStretch};
use tokio::time::Instant;

use crate::read::Position;
use crate::routes::Owner;
use crate::tenant::{Retries, Tenant, Timing, misfit};

impl Tenant {
    /// The pages that the entries above `after` and up to `through` have changed, or why the server
    /// cannot list them. It waits for `through` as a read does.
    ///
    /// If `after` names a generation, only that generation lists pages, because another may have a
    /// different log up to there. So give a bare `Lsn` for a position that was durable when it was read.
    /// An answer that shows undurable WAL for the first time has the route [checked](Tenant::check_route).
    pub async fn changed_pages(
        &self,
        after: impl Into<Position>,
        through: impl Into<Position>,
    ) -> Result<ChangedPages, Error> {
        self.ask_for_changed_pages(after.into(), Some(through.into()), Duration::MAX).await
    }

    /// As [`Tenant::changed_pages`], up to the end of the log. It first waits up to `wait` for an entry
    /// above `after`. If none comes, the answer ends at `after` and has no pages.
    pub async fn wait_for_changed_pages(
        &self,
        after: impl Into<Position>,
        wait: Duration,
    ) -> Result<ChangedPages, Error> {
        let (after, began) = (after.into(), Instant::now());
        loop {
            let left = wait.saturating_sub(began.elapsed());
            let changed = self.ask_for_changed_pages(after, None, left).await?;
            if changed.through > after.lsn || changed.pages.is_err() || began.elapsed() >= wait {
                return Ok(changed);
            }
        }
    }

    async fn ask_for_changed_pages(
        &self,
        after: Position,
        through: Option<Position>,
        longest_wait: Duration,
    ) -> Result<ChangedPages, Error> {
        let floor = after.generation.max(through.unwrap_or(after).generation);
        let stretch = LogStretch {
            after: after.lsn,
            after_generation: Some(after.generation).filter(|generation| generation.0 > 0),
            through: through.map(|through| through.lsn),
        };
        // The caller has had the WAL up to a position that names a generation from its writer.
        let named = [Some(after), through].into_iter().flatten().filter(|at| at.generation.0 > 0);
        let known = named.map(|at| at.lsn).max().unwrap_or_default();
        let deadline = Instant::now() + self.context.deadline;
        let ask = |owner: Arc<Owner>, timing: Timing| async move {
            let timing = Timing { wait: timing.wait.min(longest_wait), ..timing };
            match self.send_above(floor, &owner, Operation::ChangedPages(stretch), timing).await? {
                Response::ChangedPages(changed) => {
                    let ChangedPages { generation, through, durable, .. } = changed;
                    if through > durable.max(known) {
                        self.check_undurable(&owner, generation, through, deadline).await?;
                    }
                    Ok(changed)
                }
                _ => Err(misfit(&owner)),
            }
        };
        self.persist(Retries::Unbudgeted, deadline, ask).await.0
    }
}
