//! Finds the id, the settings and the kept states that a forced change can go on with (rule 15).
//!
//! Force gives up the states of the name's last tenant, and spares its earlier tenants. The head's
//! list may be unreadable, and lost indexes may have expired a state and deleted its objects. So the
//! list is taken from the newest undamaged index, and each state in it is checked.
//!
//! That index must not be older than the last change to the list. So a change that alters which
//! states force would spare is committed twice, and either copy can be lost.

use tidewell_store::{ReadError, Store, Version};
use tidewell_types::IndexState;

use super::{ChangeError, settings_after_restore};
use crate::attach::Attached;
use crate::commit::{CommitError, encode_checked, settle};
use crate::errors::{IndexError, Required};
use crate::index::{Borrower, Header, Index, Retired, Root, Succession};
use crate::keys;
use crate::restore::{check_objects, find_newest_undamaged};
use crate::stored::Indexes;

/// What a forced restore reads. The fields are those of [`TenantChange::Restore`](super::TenantChange).
pub(super) struct RestoreSource<'a> {
    pub(super) store: &'a Store,
    pub(super) header: &'a Header,
    pub(super) named_until_unix_ms: Option<u64>,
}

impl Attached {
    /// The name's newest index that is not damaged, however long it takes to tell.
    pub(super) async fn read_newest_undamaged(&self) -> Option<Header> {
        let indexes = self.indexes();
        let read_newest = || async {
            read_root(indexes, find_newest_undamaged(indexes.store, indexes.tenant).await?).await
        };
        Some(self.store.retry_forever(|| unless_damaged(read_newest())).await?.header)
    }

    /// Gives `next`, the index of a forced restore, the tenant and the settings of `last_known`, as a
    /// sound name would keep them. It takes the id of the source only if that is known to be this cluster's.
    pub(super) fn keep_tenant_by_force(
        &self,
        next: &mut Header,
        last_known: Option<&Header>,
        RestoreSource { store, header: source, named_until_unix_ms }: RestoreSource<'_>,
    ) {
        let (previous, now_ms) = (self.header(), self.now_ms());
        let era = self.store.eras().last_cluster();
        let is_own = named_until_unix_ms.is_none()
            || era.is_some() && era == store.eras().last_cluster()
            || last_known.is_some_and(|known| {
                known.succession.id == source.succession.id
                    || source.ancestry.contains(&known.attachment())
            });
        // A source that is newer may show that the lost indexes gave the name to another tenant.
        let is_outdated = |known: &Header| is_own && source.number > known.number;
        let kept = last_known.filter(|it| it.state == IndexState::Live && !is_outdated(it));
        if let Some(known) = kept {
            next.settings = settings_after_restore(known, source);
            // A lost index may have lifted the expiry.
            next.settings.expires_unix_ms = None;
        }
        next.succession = match kept {
            Some(known) => match named_until_unix_ms.filter(|_| known.would_import(source)) {
                Some(until) => known.succession.importing(source.succession, until, now_ms),
                None => known.succession,
            },
            None if is_own => Succession::after(previous, IndexState::Live, source, now_ms),
            None => Succession {
                id: previous.nonce().into(),
                tokens_from_unix_ms: now_ms,
                named_unix_ms: now_ms,
                ..Succession::default()
            },
        };
    }

    /// The states of earlier tenants that are still whole, however long it takes to tell. Those of
    /// the last tenant go even if it seems deleted, since a lost index may have undeleted or purged it.
    pub(super) async fn salvage_kept_states(&self, last_known: Option<&Header>) -> Vec<Retired> {
        let (indexes, Some(header)) = (self.indexes(), last_known) else { return Vec::new() };
        let given_up = self.namespaces_of_tenant(header, header.namespace.created).await;
        let mut whole = Vec::new();
        for &state in header.kept_states().filter(|it| !given_up.contains(&it.created)) {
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

/// The kept states in other namespaces than the name's last. They include those of all earlier tenants.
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
