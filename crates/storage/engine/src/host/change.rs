//! Commits the change that the leader orders as the first commit of an attachment (rule 11).

use std::sync::Arc;
use std::time::Duration;

use tidewell_index::{
    Attached, ChangeError, Committer, Header, Index, IndexError, Store, TenantChange, read_index,
    read_index_at, read_newest_undamaged,
};
use tidewell_protocol::control::{Change, Commit, Outcome, RestoreSource};
use tidewell_types::Error;

use super::Host;
use super::attach::refused;
use super::slot::Slot;

impl Host {
    /// A failure is given as the answer to the leader's order.
    pub(super) async fn commit_change(
        &self,
        slot: &Slot,
        attached: Attached,
        order: &Commit,
    ) -> Result<Box<Committer>, Outcome> {
        let change = self.prepare(attached.header(), order).await.map_err(refused)?;
        let committed = attached.change(change, self.index_budget(slot)).await;
        let committer = committed.map_err(|error| match error {
            ChangeError::Fenced { .. } => Outcome::Ended { opened: None },
            ChangeError::Refused(error) => refused(error),
            ChangeError::Corrupt(error) => refused(error.refusal()),
            ChangeError::NoRoom(error) => refused(error.refusal()),
            ChangeError::Unavailable(error) => refused(Error::unavailable(error)),
        })?;
        self.receipts().record(committer.index().header(), &[]);
        Ok(Box::new(committer))
    }

    async fn prepare(&self, header: &Header, order: &Commit) -> Result<TenantChange, Error> {
        // A grace counts from the later of the two clocks (R4).
        let own_clock = (self.context.store.options().wall_clock)();
        let leader_is_ahead = Duration::from_millis(order.unix_ms).saturating_sub(own_clock);
        let grace = |grace_ms| Duration::from_millis(grace_ms).saturating_add(leader_is_ahead);
        Ok(match &order.change {
            Change::Create(settings) => TenantChange::Create(*settings),
            Change::Delete { grace_ms } => TenantChange::Delete { grace: grace_ms.map(grace) },
            Change::Undelete { index } => TenantChange::Undelete(Some(*index)),
            Change::Restore { source, grace_ms } => {
                let (store, index) = self.read_restore_source(header, source).await?;
                let grace = Some(grace(*grace_ms));
                TenantChange::Restore { store, index: Arc::new(index), grace }
            }
            Change::Release => {
                TenantChange::Release { expire_by_seconds: Some(order.unix_ms / 1000) }
            }
        })
    }

    async fn read_restore_source(
        &self,
        header: &Header,
        source: &RestoreSource,
    ) -> Result<(Store, Index), Error> {
        let mut store = self.context.store.clone();
        let index = match source {
            RestoreSource::Backup(url) => {
                store = Store::open(url, store.options().clone()).map_err(Error::invalid)?;
                read_index(&store, header.tenant()).await
            }
            RestoreSource::Index(number) => read_index_at(&store, header.tenant(), *number).await,
            RestoreSource::Newest => read_newest_undamaged(&store, header.tenant()).await,
        };
        let index = index.map_err(|error| match error {
            IndexError::Corrupt(corruption) => corruption.refusal(),
            IndexError::Unavailable(_) => Error::unavailable(error),
            _ => Error::invalid(error),
        })?;
        Ok((store, index))
    }
}
