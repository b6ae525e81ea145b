//! Finds the deleted and replaced states that a forced change can go on keeping (rule 15).
//!
//! Force gives up the states of the name's last tenant, and spares its earlier tenants. The head's
//! list may be unreadable, and lost indexes may have expired a state and deleted its objects. So the
//! list is taken from the newest undamaged index, and each state in it is checked.

use tidewell_store::ReadError;

use crate::attach::Attached;
use crate::errors::{IndexError, Required};
use crate::index::{Borrower, Retired, Root};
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
        let is_earlier = |state: &Retired| state.created != header.namespace.created;
        let mut whole = Vec::new();
        for state in Vec::from_iter(header.kept_states().copied().filter(is_earlier)) {
            let check = || unless_damaged(is_whole(indexes, state.number));
            if self.store.retry_forever(check).await == Some(true) {
                whole.push(state);
            }
        }
        whole
    }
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
