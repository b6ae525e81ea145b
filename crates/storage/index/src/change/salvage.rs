//! Finds the deleted and replaced states that a forced change can go on keeping (rule 15).
//!
//! Force gives up the states of the name's last tenant, and spares its earlier tenants. The head's
//! list may be unreadable, and lost indexes may have expired a state and deleted its objects. So the
//! list is taken from the newest undamaged index, and each state in it is checked.
//!
//! That index must not be older than the last change to the list. So a change that alters which
//! states force would spare is committed twice, and either copy can be lost.

use tidewell_store::{ReadError, Version};
use tidewell_types::IndexState;

use super::ChangeError;
use crate::attach::Attached;
use crate::commit::{CommitError, encode_checked, settle};
use crate::errors::{IndexError, Required};
use crate::index::{Borrower, Header, Index, Retired, Root};
use crate::keys;
use crate::restore::{check_objects, find_newest_undamaged};
use crate::stored::Indexes;

impl Attached {
    /// The states of earlier tenants that are still whole, however long it takes to tell. Those of
    /// the last tenant go even if it seems deleted, since a lost index may have undeleted or purged it.
    pub(super) async fn salvage_kept_states(&self) -> Vec<Retired> {
        let indexes = self.indexes();
        let read_newest = || async {
            read_root(indexes, find_newest_undamaged(indexes.store, indexes.tenant).await?).await
        };
        let newest = self.store.retry_forever(|| unless_damaged(read_newest())).await;
        let Some(Root { header, .. }) = newest else { return Vec::new() };
        let mut whole = Vec::new();
        for state in earlier_states(&header) {
            let check = || unless_damaged(is_whole(indexes, state.number));
            if self.store.retry_forever(check).await == Some(true) {
                whole.push(state);
            }
        }
        whole
    }

    /// Whether salvage would find other states than `change` lists, if that index were lost.
    pub(super) fn needs_second_copy(&self, change: &Header) -> bool {
        match self.header().state {
            // Salvage passes over a damaged attach index, and a sweep may remove what lies below it.
            IndexState::Damaged => !earlier_states(change).is_empty(),
            _ => earlier_states(change) != earlier_states(self.header()),
        }
    }

    /// Commits the next index, which says the same as `first`. The change has already been made, so
    /// no failure here is a refusal: each leaves the outcome to the next attach.
    pub(super) async fn commit_second_copy(
        &self,
        first: &Index,
    ) -> Result<(Index, Version), ChangeError> {
        let unsettled = || ChangeError::Fenced { stored: first.generation() };
        let copy =
            Index::new(first.header().next(), first.map().clone()).map_err(|_| unsettled())?;
        let root = encode_checked(&copy).map_err(|_| unsettled())?;
        match settle(self.indexes(), copy.header(), &root.into()).await {
            Ok(version) => Ok((copy, version)),
            Err(fenced @ CommitError::Fenced { .. }) => Err(fenced.into()),
            Err(_) => Err(unsettled()),
        }
    }
}

/// The kept states of other tenants than the name's last.
fn earlier_states(header: &Header) -> Vec<Retired> {
    header.kept_states().filter(|it| it.created != header.namespace.created).copied().collect()
}

/// Fails only if the store gave no answer.
async fn unless_damaged<T>(
    read: impl Future<Output = Result<T, IndexError>>,
) -> Result<Option<T>, ReadError> {
    match read.await {
        Err(IndexError::Unavailable(why)) => Err(why),
        outcome => Ok(outcome.ok()),
    }
}

async fn read_root(indexes: Indexes<'_>, number: u64) -> Result<Root, IndexError> {
    Ok(indexes.read(number).await?.required(|| keys::index(indexes.tenant, number))?.1)
}

/// Whether all that an index names is stored, and its parent still spares what it borrows (rule B7).
async fn is_whole(indexes: Indexes<'_>, number: u64) -> Result<bool, IndexError> {
    check_objects(indexes, number).await?;
    let root = read_root(indexes, number).await?;
    let Some(source) = &root.header.source else { return Ok(true) };
    let loan = Borrower { lender: source.namespace.clone(), child: root.header.namespace.clone() };
    let mut borrows = false;
    indexes.visit_layers(root, |layer| borrows |= layer.object.namespace != loan.child).await?;
    let parent = Indexes { tenant: &loan.lender.tenant, ..indexes };
    Ok(!borrows || parent.list_borrowers().await?.contains(&loan))
}
