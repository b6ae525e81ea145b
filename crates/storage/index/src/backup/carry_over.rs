//! Continues every head of a cluster's bucket in a new era, since the bucket may be a copy whose
//! original lives on.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_store::{Store, Tries};
use tidewell_types::{Generation, IndexState, Nonce, Receipt, TenantName};

use super::BackupError;
use super::adopt::{NAMES_IN_FLIGHT, create_first_root, create_root, generation_above};
use crate::index::{Header, Root};
use crate::label::Relabelling;
use crate::lookup::Examined;
use crate::name_key::list_names_by_any_key;
use crate::recorded::Receipts;
use crate::stored::{Head, Indexes};

/// Takes steps 1 and 2 of an adoption. Returns the bucket as the new cluster sees it, and its names.
pub(super) async fn carry_heads_over(
    store: &Store,
    receipts: &Receipts,
    relabelling: &mut Relabelling<'_>,
) -> Result<(Store, BTreeSet<TenantName>), BackupError> {
    let receipts_of = |tenant: &TenantName| receipts.get(tenant).map_or(&[][..], Vec::as_slice);
    let list_names = async || {
        let mut names = list_names_by_any_key(store).await?;
        names.extend(receipts.keys().cloned());
        Ok::<_, BackupError>(names)
    };
    // A bucket that is refused stays unclaimed, so that its cluster can go on.
    let reach = |tenant: TenantName| async move {
        let indexes = Indexes { store, tenant: &tenant, tries: Tries::Many };
        let base = read_base(indexes, receipts_of(&tenant)).await?;
        let newest_object = indexes.newest_object().await?;
        let head = base.map(|it| reach_of(&it.root.header));
        Ok::<_, BackupError>(head.max(newest_object))
    };
    let reached = stream::iter(list_names().await?).map(reach);
    let reached: Vec<_> = reached.buffer_unordered(NAMES_IN_FLIGHT).try_collect().await?;
    store.probe().await?;
    relabelling.claim(false).await?;

    let lost = receipts.values().flatten().map(|it| it.generation.max(generation_above(it.number)));
    let highest = reached.into_iter().flatten().chain(lost).max().unwrap_or_default();
    let next = &relabelling.next_era(store, highest, store.restored_unix_ms());
    let relabelling = &*relabelling;
    let carry = |tenant: TenantName| async move {
        let indexes = Indexes { store, tenant: &tenant, tries: Tries::Many };
        let Some(base) = fence(indexes, receipts_of(&tenant)).await? else { return Ok(None) };
        // A forced attach before the claim may have jumped into the new era. A repeat begins above it.
        if reach_of(&base.header) > next.first_generation() {
            return Err(relabelling.overtaken().into());
        }
        create_first_root(next, &continued(base, Indexes { store: next, ..indexes })).await?;
        Ok::<_, BackupError>(Some(tenant))
    };
    let carried = stream::iter(list_names().await?).map(carry);
    let carried: Vec<_> = carried.buffer_unordered(NAMES_IN_FLIGHT).try_collect().await?;
    Ok((next.clone(), carried.into_iter().flatten().collect()))
}

/// The lowest generation at which an era can follow this index.
fn reach_of(header: &Header) -> Generation {
    header.generation.max(generation_above(header.number))
}

/// What a name continues from.
struct Base {
    /// The head, which is marked as damaged if the name is corrupt.
    root: Root,
    /// Whether an attachment may commit the index that follows it. On a corrupt name, that is a forced
    /// one, or the owner of an unreadable head. Otherwise that number is a lost index's, and is left free.
    needs_fence: bool,
}

/// `None` if there is nothing to continue.
async fn read_base(
    indexes: Indexes<'_>,
    receipts: &[Receipt],
) -> Result<Option<Base>, BackupError> {
    let Examined { head, corruption } = Box::pin(indexes.examine(receipts)).await?;
    let is_unreadable = head.as_ref().is_some_and(|head| head.root.is_err());
    let mut root = match head {
        Some(Head { root: Ok(root), .. }) => root,
        Some(Head { root: Err(later), .. }) if !later.is_damage() => return Err(later.into()),
        Some(Head { number, .. }) => Root::empty(Header { number, ..indexes.unused().header }),
        None if corruption.as_ref().is_some_and(|it| it.is_damage()) => indexes.unused(),
        None => return Ok(None),
    };
    let is_forced = root.header.state == IndexState::Damaged && !root.header.is_released;
    if corruption.is_some() && root.header.state != IndexState::Damaged {
        (root.header.state, root.header.is_released) = (IndexState::Damaged, false);
    }
    Ok(Some(Base { root, needs_fence: corruption.is_none() || is_forced || is_unreadable }))
}

/// Attaches the name in the former era (rule 5), and returns its last index there. A server that was
/// left running would otherwise go on reporting commits which the new cluster never sees.
async fn fence(indexes: Indexes<'_>, receipts: &[Receipt]) -> Result<Option<Root>, BackupError> {
    loop {
        let mut root = match read_base(indexes, receipts).await? {
            Some(Base { root, needs_fence: true }) => root,
            base => return Ok(base.map(|it| it.root)),
        };
        let generation = Generation(root.header.generation.0.saturating_add(1));
        root.header = root.header.attached(generation, Nonce(indexes.store.nonce()));
        if create_root(indexes.store, &root).await?
            && indexes.list_head().await?.is_some_and(|(head, _)| head == root.header.number)
        {
            return Ok(Some(root));
        }
    }
}

/// The attach index that follows `base` as the name's first in the era of `next`.
fn continued(base: Root, next: Indexes<'_>) -> Root {
    let is_released = base.header.is_released || base.header.state != IndexState::Damaged;
    let skipped = Header { number: next.first_number() - 1, ..base.header };
    let header = skipped.attached(next.store.first_generation(), Nonce(next.store.nonce()));
    Root { header: Header { is_released, ..header }, ..base }
}
