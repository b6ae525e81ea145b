//! Commits the change that the leader orders as the first commit of an attachment (rule 11).

use std::sync::Arc;
use std::time::Duration;

use tidewell_index::{
    Attached, BackupError, ChangeError, Committer, Header, Rewind, TenantChange, backup_url,
    check_restorable, find_in_backup, find_newest_undamaged, lookup, read_index_at, verify_layers,
};
use tidewell_protocol::control::{
    Change, CheckRestore, Commit, ORDER_LIMIT, Outcome, RestoreSource,
};
use tidewell_store::Store;
use tidewell_types::{Error, Receipt, TenantName};
use tokio::time::{Instant, timeout, timeout_at};

use super::Host;
use super::outcome::refused;
use super::slot::Slot;

/// How long a backup has to give its manifest and the tenant's root. The leader waits 30 s for the check.
const BACKUP_PATIENCE: Duration = Duration::from_secs(15);

impl Host {
    /// A failure is given as the answer to the leader's order.
    pub(super) async fn commit_change(
        &self,
        slot: &Slot,
        attached: Attached,
        order: &Commit,
    ) -> Result<Box<Committer>, Outcome> {
        let change = self.prepare(attached.header(), order).await.map_err(refused)?;
        let attached = attached.ordered_at(order.unix_ms);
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
        Ok(match &order.change {
            Change::Create(settings) => TenantChange::Create(*settings),
            &Change::Branch { ref parent, loan, lsn, is_at_end } => {
                TenantChange::Branch { parent: parent.clone(), loan, lsn, is_at_end }
            }
            &Change::Reset { ref parent, loan, may_change_parent, grace_ms } => {
                let grace = (grace_ms > 0).then(|| Duration::from_millis(grace_ms));
                TenantChange::Reset { parent: parent.clone(), loan, may_change_parent, grace }
            }
            Change::Restore { source, grace_ms } if let Some(to) = as_rewind(source) => {
                TenantChange::Rewind { to, grace: Some(Duration::from_millis(*grace_ms)) }
            }
            Change::Delete { grace_ms } => {
                TenantChange::Delete { grace: grace_ms.map(Duration::from_millis) }
            }
            Change::Purge { incarnation } => TenantChange::Purge(*incarnation),
            Change::Undelete { index } => TenantChange::Undelete(Some(*index)),
            Change::Restore { source, grace_ms } => {
                let (store, number, named_until_unix_ms) =
                    self.find_restore_source(header.tenant(), source).await?;
                let index = read_index_at(&store, header.tenant(), number).await;
                let index = index.map_err(|error| error.refusal())?;
                let grace = Some(Duration::from_millis(*grace_ms));
                TenantChange::Restore { store, index: Arc::new(index), grace, named_until_unix_ms }
            }
            Change::Release => {
                TenantChange::Release { expire_by_seconds: Some(order.unix_ms / 1000) }
            }
        })
    }

    /// Finds out whether a restore could succeed, before the name is disturbed for it (rule 11).
    pub async fn check_restore(&self, order: CheckRestore) -> Result<(), Outcome> {
        let CheckRestore { tenant, source } = order;
        if let Some(rewind) = as_rewind(&source) {
            let found = lookup(&self.context.store, &tenant, &[]).await;
            // The leader reads the head too, and tells of a name that is unused or corrupt.
            let header = found.map_err(|error| refused(Error::unavailable(error)))?.head;
            return header.ok().flatten().map_or(Ok(()), |it| rewind.check(&it)).map_err(refused);
        }
        let deadline = Instant::now() + ORDER_LIMIT;
        let found = timeout(BACKUP_PATIENCE, self.find_restore_source(&tenant, &source)).await;
        let (store, number, _) = match (found, &source) {
            (Ok(found), _) => found.map_err(refused)?,
            (Err(_), RestoreSource::Backup(url)) => {
                return Err(refused(Error::unavailable(format!(
                    "the backup {url} does not answer"
                ))));
            }
            (Err(_), _) => return Ok(()),
        };
        // A very large source takes longer to list. The restore itself then finds any fault.
        let listed = timeout_at(deadline, check_restorable(&store, &tenant, number)).await;
        let Ok(Err(error)) = listed else { return Ok(()) };
        match self.find_restore_source(&tenant, &source).await {
            // A living owner has committed since, and may have dropped what seemed to be missing.
            Ok((_, newer, _)) if newer != number => Ok(()),
            _ => Err(refused(error)),
        }
    }

    /// Reads all that the slot is to restore after a forced attach. Once that has been written, the
    /// lost index could no longer be put back (rule 15). Returns the receipt of the source's index,
    /// whose layers are not read again if it is the `verified` one.
    pub(super) async fn verify_source(
        &self,
        slot: &Slot,
        source: &RestoreSource,
        verified: Option<Receipt>,
    ) -> Result<Receipt, Error> {
        let (store, number, _) = self.find_restore_source(&slot.name, source).await?;
        let index = read_index_at(&store, &slot.name, number).await;
        let index = index.map_err(|error| error.refusal())?;
        let memory = self.index_budget(slot).map(|budget| budget.reserve(index.memory_bytes()));
        let _memory = memory.transpose().map_err(|error| error.refusal())?;
        let receipt = index.header().receipt();
        if verified != Some(receipt) {
            verify_layers(&store, &index).await?;
        }
        Ok(receipt)
    }

    /// The store that has the index to restore, and the number of that index. A backup also tells
    /// until when its tenant had the name.
    async fn find_restore_source(
        &self,
        tenant: &TenantName,
        source: &RestoreSource,
    ) -> Result<(Store, u64, Option<u64>), Error> {
        let store = self.context.store.clone();
        let number = match source {
            RestoreSource::Backup(source) => {
                let url = backup_url(source);
                let store =
                    Store::open_backup(url, store.options().clone()).map_err(Error::invalid)?;
                let found = find_in_backup(&store, source, tenant).await;
                let (number, named_until_unix_ms) = found.map_err(BackupError::refusal)?;
                return Ok((store, number, Some(named_until_unix_ms)));
            }
            RestoreSource::Index(number) => *number,
            RestoreSource::Newest => {
                find_newest_undamaged(&store, tenant).await.map_err(|error| error.refusal())?
            }
            RestoreSource::Position(_) | RestoreSource::Undo => {
                return Err(Error::invalid("the tenant's own history is not copied"));
            }
        };
        Ok((store, number, None))
    }
}

fn as_rewind(source: &RestoreSource) -> Option<Rewind> {
    match *source {
        RestoreSource::Position(lsn) => Some(Rewind::To(lsn)),
        RestoreSource::Undo => Some(Rewind::Undo),
        RestoreSource::Backup(_) | RestoreSource::Index(_) | RestoreSource::Newest => None,
    }
}
