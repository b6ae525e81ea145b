//! What an earlier run of the upgrade has done to a name, and what has happened to the name since.

use bytes::Bytes;
use tidewell_store::{Condition, Failure, Found, Operation, ReadError};
use tidewell_types::IndexState;

use super::frozen_root::read_old_root;
use super::markers::stop_marker_key;
use super::put;
use crate::index::Header;
use crate::label::{LABELS, LabelError, has_keys};
use crate::stored::Indexes;

/// A step of a name's conversion, which a key records.
#[derive(Clone, Copy)]
pub(super) enum Step {
    /// The root is frozen, and the stop marker is about to be written.
    Begun,
    /// The name has had an index.
    Done,
}

/// Which versions have changed a name since it was converted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ChangedBy {
    NewAtMost,
    /// An operator has put the old root back, and has run the first version on it.
    Old,
    Both,
}

impl Step {
    fn key(self, indexes: Indexes<'_>) -> String {
        let step = match self {
            Step::Begun => "begun",
            Step::Done => "done",
        };
        format!("conversions/{}/{step}", indexes.tenant)
    }

    pub(super) async fn record(self, indexes: Indexes<'_>) -> Result<(), LabelError> {
        put(indexes, &self.key(indexes), Bytes::from_static(b"\n"), Condition::Absent)
            .await
            .map(drop)
    }
}

/// Whether an upgrade has given the name an index, so that its old root is out of date.
pub(crate) async fn was_converted(indexes: Indexes<'_>) -> Result<bool, ReadError> {
    // Earlier versions recorded no steps, and labelled the bucket once every name had its index.
    Ok(exists(indexes, &Step::Done.key(indexes)).await?
        || exists(indexes, &stop_marker_key(indexes.tenant)).await?
            && !exists(indexes, &Step::Begun.key(indexes)).await?
            && has_keys(indexes.store, LABELS).await?)
}

pub(super) async fn exists(indexes: Indexes<'_>, key: &str) -> Result<bool, ReadError> {
    match indexes.store.get(indexes.request(Operation::Get, key, 0), 0).await {
        Ok(_) => Ok(true),
        Err(Failure::Missing) => Ok(false),
        Err(why) => Err(ReadError::unavailable(key, why)),
    }
}

/// Compares the old root and `head` with the index that the last conversion wrote. Returns `None` if
/// the name has no old root.
pub(super) async fn find_changes(
    indexes: Indexes<'_>,
    head: &Header,
) -> Result<Option<ChangedBy>, ReadError> {
    let Some(old) = read_old_root(indexes).await? else { return Ok(None) };
    let old = &old.root.header;
    let Some(base) = find_converted(indexes, head).await? else {
        return Ok(Some(ChangedBy::NewAtMost));
    };
    let is_old_ahead = old.generation >= base.generation
        || old.incarnation == base.incarnation && old.durable().lsn > base.durable().lsn;
    let tenant_of = |header: &Header| (header.state, header.incarnation, header.durable());
    Ok(Some(match (is_old_ahead, tenant_of(head) == tenant_of(&base)) {
        (false, _) => ChangedBy::NewAtMost,
        (true, true) => ChangedBy::Old,
        (true, false) => ChangedBy::Both,
    }))
}

/// The newest attach index that no server wrote. `None` if that is lost, or if it is damaged and the
/// operator has since given the old root up.
async fn find_converted(indexes: Indexes<'_>, head: &Header) -> Result<Option<Header>, ReadError> {
    let ancestry = indexes.ancestry_back_to(head, 1).await?;
    for ancestor in ancestry.iter().rev() {
        match indexes.read(ancestor.attach_number).await? {
            Found::Whole(_, root) if root.header.state == IndexState::Damaged => return Ok(None),
            Found::Whole(_, root) if root.header.is_released => return Ok(Some(root.header)),
            Found::Whole(..) => {}
            Found::Missing | Found::Unreadable(..) => return Ok(None),
        }
    }
    let was_unused = ancestry.first().is_some_and(|first| first.attach_number == 1);
    Ok(was_unused.then(|| Header::unused(head.tenant().clone())))
}
