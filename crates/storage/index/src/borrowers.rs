//! Finds out which of a name's layers its branches still need (rules B4 to B6).
//!
//! A lender's index says only *who* may borrow. *What* they borrow is read from their own indexes.
//! A tenant gains foreign layers only in its first commit, and from an index that lists it. So a
//! layer that no descendant names, while none is waiting for that commit, can never be named again,
//! and the verdict stays true however late anybody acts on it.
//!
//! Only that verdict needs the whole walk. A sweep ends its walk once every candidate is spared, and
//! begins the next one at the descendants that spared them. Otherwise each name of a purged chain would
//! read all the heads below it, at every purge.
//!
//! The walk needs no receipts. A head that has gone back either looks pending, or names every foreign
//! layer that the lost indexes named, and so all that they can have lent on.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewell_layer::{Layer, Namespace};
use tidewell_store::{Lane, Operation, ReadError, Store, Tries};
use tidewell_types::{IndexState, TenantName};
use tokio::time::timeout;

use crate::errors::{Corruption, IndexError, MARKED_DAMAGED, Required};
use crate::index::{Borrower, Header, MOST_BORROWERS, Root};
use crate::keys;
use crate::layer_copy::READS_IN_FLIGHT;
use crate::stored::Indexes;

/// Requests for a name wait for its release, and a later one can do the pruning as well.
const PRUNING_LIMIT: Duration = Duration::from_secs(5);

/// Why a walk could not tell what is borrowed.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Doubt {
    #[error("the branch {0} is still being made")]
    Pending(TenantName),
    #[error(transparent)]
    Unreadable(#[from] IndexError),
}

/// A borrower, and the branches that lead from it to one descendant.
type Path = Vec<Arc<Namespace>>;

/// The descendants at which the last walks found borrowed layers. They only tell where to look first.
#[derive(Default)]
pub(crate) struct Holders(Mutex<Vec<Path>>);

/// The objects that a walk is to spare if they are borrowed.
pub(crate) trait Suspects: Sync {
    fn spare(&self, layer: &Layer);
    fn are_all_spared(&self) -> bool;
}

/// For a walk that only asks who borrows.
impl Suspects for () {
    fn spare(&self, _: &Layer) {}

    fn are_all_spared(&self) -> bool {
        true
    }
}

/// Spares every suspect that `borrowers` or their descendants name, and returns the borrowers below
/// which nothing is borrowed any more.
pub(crate) async fn walk(
    store: &Store,
    borrowers: Vec<Borrower>,
    suspects: &dyn Suspects,
    holders: &Holders,
) -> Result<Vec<Borrower>, Doubt> {
    let former = &std::mem::take(&mut *holders.0.lock());
    let walks = stream::iter(borrowers).map(|borrower| async move {
        let found = walk_below(store, &borrower.child, suspects, former).await?;
        let is_returned = found.is_empty();
        holders.0.lock().extend(found);
        Ok(is_returned.then_some(borrower))
    });
    let verdicts: Result<Vec<_>, Doubt> = walks.buffered(READS_IN_FLIGHT).try_collect().await;
    Ok(verdicts?.into_iter().flatten().collect())
}

/// Returns some of those among `top` and its descendants that name a layer from above `top`, if any does.
async fn walk_below(
    store: &Store,
    top: &Arc<Namespace>,
    suspects: &dyn Suspects,
    former: &[Path],
) -> Result<Vec<Path>, Doubt> {
    let mut holders = Vec::new();
    // The walk itself begins at `top`, and meets whatever doubt these give.
    for path in former.iter().filter(|path| path.len() > 1 && path[0] == *top) {
        if let Ok((true, _)) = visit_last(store, path, suspects).await {
            holders.push(path.clone());
            if suspects.are_all_spared() {
                return Ok(holders);
            }
        }
    }
    holders.clear();
    let mut paths = vec![vec![top.clone()]];
    while let Some(path) = paths.pop() {
        let (borrows, below) = visit_last(store, &path, suspects).await?;
        paths.extend(below.into_iter().map(|it| [&path[..], &[it.child]].concat()));
        if borrows {
            holders.push(path);
            if suspects.are_all_spared() {
                break;
            }
        }
    }
    Ok(holders)
}

/// Returns whether the last tenant of `path` names a layer from above the first, and its own borrowers.
async fn visit_last(
    store: &Store,
    path: &[Arc<Namespace>],
    suspects: &dyn Suspects,
) -> Result<(bool, Vec<Borrower>), Doubt> {
    let (namespace, mut borrows) = (&path[path.len() - 1], false);
    let indexes = Indexes { store, tenant: &namespace.tenant, tries: Tries::Many };
    let head = read_settled_head(indexes, namespace).await?;
    let mut below = head.header.borrowers.clone();
    if head.header.has_unknown_lists {
        below = indexes.list_borrowers().await.map_err(IndexError::from)?;
    }
    let visit = |layer: &Layer| {
        borrows |= !path.contains(&layer.object.namespace);
        suspects.spare(layer);
    };
    visit_namespace(indexes, head, namespace, visit).await?;
    below.retain(|it| it.lender == *namespace && !path.contains(&it.child));
    Ok((borrows, below))
}

/// Reads the head of a borrower's name, once the borrower has been made or can no longer be.
async fn read_settled_head(indexes: Indexes<'_>, child: &Namespace) -> Result<Root, Doubt> {
    let head = Box::pin(indexes.read_head(None)).await.map_err(IndexError::from)?;
    let head = head.ok_or_else(|| IndexError::Missing(child.tenant.clone()))?;
    let root = head.root.map_err(IndexError::from)?;
    let header = &root.header;
    if header.state == IndexState::Damaged {
        return Err(IndexError::from(Corruption { key: header.key(), why: MARKED_DAMAGED }).into());
    }
    let is_pending = header.generation == child.created && header.is_attach_index();
    if is_pending || header.generation < child.created {
        return Err(Doubt::Pending(child.tenant.clone()));
    }
    Ok(root)
}

/// Visits the layers that the head and its retired indexes name for one tenant of their name.
async fn visit_namespace(
    indexes: Indexes<'_>,
    head: Root,
    namespace: &Namespace,
    mut visit: impl FnMut(&Layer),
) -> Result<(), IndexError> {
    for retired in head.header.retired.iter().filter(|it| it.created == namespace.created) {
        let key = || keys::index(indexes.tenant, retired.number);
        let (_, root) = indexes.read(retired.number).await?.required(key)?;
        indexes.visit_layers(root, &mut visit).await?;
    }
    if *head.header.namespace == *namespace {
        indexes.visit_layers(head, visit).await?;
    }
    Ok(())
}

/// Drops from `header` the borrowers that borrow nothing any more, if that can be found out.
pub(crate) async fn prune(store: &Store, header: &mut Header) {
    let holders = Holders::default();
    let walk = walk(store, header.borrowers.clone(), &(), &holders);
    if let Ok(Ok(returned)) = timeout(PRUNING_LIMIT, walk).await {
        header.borrowers.retain(|borrower| !returned.contains(borrower));
    }
}

/// Writes the key from which a forced change learns of a borrower, however long that takes (rule B7).
pub async fn write_borrower_key(store: &Store, borrower: &Borrower) {
    let key = keys::borrower(borrower);
    store.put(Lane::Index, &borrower.lender.tenant, &key, Bytes::new().into()).await;
}

impl Indexes<'_> {
    /// The name's borrowers by their keys, which outlast the loss of any index.
    pub(crate) async fn list_borrowers(self) -> Result<Vec<Borrower>, ReadError> {
        let prefix = keys::borrowers_of(self.tenant);
        let listed = self.store.list_as(self.request(Operation::List, &prefix, 0)).await;
        let listed = listed.map_err(|why| ReadError::unavailable(&prefix, why))?;
        Ok(listed.iter().filter_map(|object| keys::parse_borrower(&object.key)).collect())
    }
}

impl Header {
    /// Whether a commit can list `borrower`. The branches of the name's other tenants do not count, and
    /// neither do the earlier states of a branch.
    pub fn can_lend_to(&self, borrower: &Borrower) -> bool {
        !self.lacks_room_for(borrower) || self.displaced_by(borrower).is_some()
    }

    /// What leaves a full list, so that `borrower` fits: a branch of another tenant of the name, or else one
    /// whose name has borrowed again, as in a reset. Its key stands for it from then on (rule B7).
    pub(crate) fn displaced_by(&self, borrower: &Borrower) -> Option<&Borrower> {
        if !self.lacks_room_for(borrower) {
            return None;
        }
        let mut later_names = BTreeSet::from([&borrower.child.tenant]);
        let other = self.borrowers.iter().find(|it| it.lender != borrower.lender);
        other.or_else(|| self.borrowers.iter().rfind(|it| !later_names.insert(&it.child.tenant)))
    }

    fn lacks_room_for(&self, borrower: &Borrower) -> bool {
        self.borrowers.len() >= MOST_BORROWERS && !self.borrowers.contains(borrower)
    }

    /// Lists these borrowers too. If they do not all fit, their keys must be consulted from then on.
    pub(crate) fn add_borrowers(&mut self, borrowers: Vec<Borrower>) {
        for borrower in borrowers {
            if self.borrowers.contains(&borrower) {
                continue;
            }
            match self.borrowers.len() < MOST_BORROWERS {
                true => self.borrowers.push(borrower),
                false => self.has_unknown_lists = true,
            }
        }
    }
}
