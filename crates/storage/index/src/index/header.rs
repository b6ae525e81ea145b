//! Everything that an index says apart from its strata.
//!
//! A name's first header is made by [`Header::unused`], and every other by [`Header::next`] from the
//! one before. So no index can forget the ancestry, the borrowers or the retired indexes.

use std::sync::Arc;

use serde::{Serialize, Serializer};
use tidewell_layer::Namespace;
pub use tidewell_types::MOST_RETIRED;
use tidewell_types::{
    Generation, Incarnation, IndexState, Lsn, Mark, Nonce, Receipt, SuccessorId, TenantName,
    TenantSettings, UsageCounts,
};

use super::moment::Moment;
use super::succession::Succession;
use super::timeline::Timeline;

/// How many ends of appends an index remembers.
pub(crate) const RECENT_MARKS: usize = 32;
/// How many attachments an index lists, including its own.
pub(crate) const MOST_ANCESTORS: usize = 32;
/// The most borrowers that an index lists.
pub const MOST_BORROWERS: usize = 1000;
/// Backups that were killed leave their pins. Those must not fill the list of retired indexes.
const MOST_PINS: usize = 8;

/// A number above all that a name can have used before `generation`, which is a time in
/// milliseconds. No name commits once in each microsecond.
pub(crate) fn first_number_after_loss(generation: Generation) -> u64 {
    generation.0.saturating_mul(tidewell_store::NUMBERS_PER_GENERATION).min(u64::MAX / 2)
}

/// See the module's description.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    /// The tenant's name and the directory of its objects. A tombstone keeps the last tenant's.
    pub namespace: Arc<Namespace>,
    /// Which history of the name this is. A tombstone keeps the last tenant's, or has 0.
    pub incarnation: Incarnation,
    /// The generation of the attachment that wrote the index.
    pub generation: Generation,
    /// The index's number. A name's first is 1, except in a restored cluster.
    pub number: u64,
    /// Whether the name has a tenant.
    pub state: IndexState,
    /// Whether it is certain that no owner can still answer for the name (rule S7).
    pub is_released: bool,
    /// The process to which the owner has handed the tenant over with this index, its last (rule 20).
    pub successor: Option<SuccessorId>,
    /// Rises with every change of settings, creation, deletion, restore and undelete (rule 16).
    pub version: u64,
    /// Receipts of lower generations are void, because an operator gave them up (rule 15).
    pub void_below: Generation,
    /// The lowest position that can be read.
    pub horizon: Lsn,
    /// What the tenant's owner chose.
    pub settings: TenantSettings,
    /// What the tenant has used. A restore keeps it, and a tombstone keeps the last tenant's.
    pub usage: UsageCounts,
    /// Under a limit on stored bytes: an append that begins within this much log of the durable
    /// position may have been acknowledged, so the next owner must take it.
    pub promised_log_bytes: u64,
    /// The tenant's id, and which tokens are for it.
    pub succession: Succession,
    /// Earlier indexes whose objects are kept, oldest first.
    pub retired: Vec<Retired>,
    /// What this incarnation was restored or undeleted from.
    pub restored_from: Option<RestoredFrom>,
    /// What the tenant was branched from.
    pub source: Option<Source>,
    /// The branches that may name this name's layers.
    pub borrowers: Vec<Borrower>,
    /// Whether `borrowers` had no room for all that a forced change or an adoption found.
    pub(crate) has_unknown_lists: bool,
    /// The latest attachments, oldest first. In a stored index the last is its own.
    pub(crate) ancestry: Vec<Ancestor>,
    /// Never empty. They rise, and the last is the durable one.
    pub(crate) marks: Vec<Mark>,
    pub(crate) timeline: Box<Timeline>,
}

/// An attachment from which an index descends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Ancestor {
    /// The number of its attach index.
    pub attach_number: u64,
    /// Its nonce.
    pub nonce: Nonce,
}

/// An earlier index that is kept, with all that it names, until a commit expires it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Retired {
    /// Its number.
    pub number: u64,
    /// Why it is kept.
    pub reason: RetiredFor,
    /// None of its objects has a higher generation.
    pub highest_generation: Generation,
    /// The Unix second from which it may be expired.
    pub expires_seconds: u64,
    /// The generation that created its namespace.
    pub created: Generation,
    /// Its incarnation.
    pub incarnation: Incarnation,
    /// Its durable position.
    pub durable: Lsn,
}

/// Why an index was retired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RetiredFor {
    /// Its tenant was deleted, and can be undeleted.
    Deletion,
    /// A restore replaced it.
    Restore,
    /// A backup is copying it.
    Backup,
}

/// Identifies the index that a restore or an undelete was made from, so that a repeated request can
/// tell that it has succeeded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct RestoredFrom {
    /// That index's incarnation.
    pub incarnation: Incarnation,
    /// Its number, which may be one in another bucket.
    pub number: u64,
    /// The nonce of the attachment that wrote it.
    pub nonce: Nonce,
    /// The position up to which its history was taken.
    pub lsn: Lsn,
}

/// What a branch was made from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Source {
    /// The parent.
    #[serde(serialize_with = "serialize_namespace")]
    pub namespace: Arc<Namespace>,
    /// The parent's incarnation at the time.
    pub incarnation: Incarnation,
    /// The last position that the two have in common. A restore of the branch can lower it.
    pub branch_point: Lsn,
    /// The branch's first horizon.
    pub history_from: Lsn,
}

/// The tenant `child` may name layers of `lender`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Borrower {
    /// The parent.
    #[serde(serialize_with = "serialize_namespace")]
    pub lender: Arc<Namespace>,
    /// The branch, whose namespace has the generation of the attachment that makes it.
    #[serde(serialize_with = "serialize_namespace")]
    pub child: Arc<Namespace>,
}

fn serialize_namespace<S: Serializer>(it: &Arc<Namespace>, out: S) -> Result<S::Ok, S::Error> {
    out.collect_str(&format_args!("{}/{}", it.tenant, it.created))
}

/// The list of retired indexes has no room for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the name already keeps {MOST_RETIRED} deleted or replaced states; wait until one expires, or \
     delete with --purge"
)]
pub struct TooManyRetired;

impl Header {
    /// What a name's first index follows: a tombstone of number 0, which is never stored.
    pub(crate) fn unused(tenant: TenantName) -> Header {
        Header {
            namespace: Arc::new(Namespace { tenant, created: Generation(0) }),
            incarnation: Incarnation(0),
            generation: Generation(0),
            number: 0,
            state: IndexState::Tombstone,
            is_released: true,
            successor: None,
            version: 0,
            void_below: Generation(0),
            horizon: Lsn(0),
            settings: TenantSettings::default(),
            usage: UsageCounts::default(),
            promised_log_bytes: 0,
            succession: Succession::default(),
            retired: Vec::new(),
            restored_from: None,
            source: None,
            borrowers: Vec::new(),
            has_unknown_lists: false,
            ancestry: Vec::new(),
            marks: vec![Mark::default()],
            timeline: Box::default(),
        }
    }

    /// The header of the next index, before whatever that index changes.
    ///
    /// Its number depends only on this index, so all who follow this index compete for one key.
    /// After a forced attach it skips the numbers that a lost history can have used (rule 15).
    pub(crate) fn next(&self) -> Header {
        let is_forced = self.state == IndexState::Damaged && !self.is_released;
        let least = if is_forced { first_number_after_loss(self.generation) } else { 0 };
        let number = self.number.saturating_add(1).max(least);
        Header { number, successor: None, ..self.clone() }
    }

    /// The header of the attach index that follows this index.
    pub(crate) fn attached(&self, generation: Generation, nonce: Nonce) -> Header {
        let mut next = Header { generation, is_released: false, ..self.next() };
        next.ancestry.drain(..(self.ancestry.len() + 1).saturating_sub(MOST_ANCESTORS));
        next.ancestry.push(Ancestor { attach_number: next.number, nonce });
        next
    }

    /// Replaces what describes the tenant by `other`'s, and keeps what describes the name.
    pub(crate) fn with_tenant_of(self, other: &Header) -> Header {
        Header {
            horizon: other.horizon,
            settings: other.settings,
            promised_log_bytes: 0,
            succession: self.succession_with(other),
            restored_from: other.restored_from,
            source: other.source.clone(),
            marks: other.marks.clone(),
            timeline: other.timeline.clone(),
            ..self
        }
    }

    /// Adds `previous`, which this index directly follows, to the retired indexes.
    pub(crate) fn retire(
        &mut self,
        previous: &Header,
        reason: RetiredFor,
        expires_seconds: u64,
    ) -> Result<(), TooManyRetired> {
        let mut pins = self.retired.iter().filter(|it| it.reason == RetiredFor::Backup);
        if let Some(oldest) = pins.nth_back(MOST_PINS - 1) {
            self.unpin(oldest.number);
        }
        if self.retired.len() >= MOST_RETIRED {
            return Err(TooManyRetired);
        }
        // An undelete or an undo takes the newest state that is still kept. If an earlier one
        // outlasted this, it would bring back the wrong tenant or the wrong history.
        let is_state = |reason| reason != RetiredFor::Backup;
        let earlier = self.retired.iter().filter(|it| is_state(reason) && is_state(it.reason));
        let expires_seconds = earlier.map(|it| it.expires_seconds).fold(expires_seconds, u64::max);
        // An attach index names nothing of its own generation.
        let highest = previous.generation.0.saturating_sub(previous.is_attach_index().into());
        self.retired.push(Retired {
            number: previous.number,
            reason,
            highest_generation: Generation(highest),
            expires_seconds,
            created: previous.namespace.created,
            incarnation: previous.incarnation,
            durable: previous.durable().lsn,
        });
        Ok(())
    }

    /// The retired indexes of deletions and restores, oldest first. The others are pins.
    pub fn kept_states(&self) -> impl DoubleEndedIterator<Item = &Retired> {
        self.retired.iter().filter(|it| it.reason != RetiredFor::Backup)
    }

    /// Whether the tenant's expiry has come, and a deletion would not be refused.
    pub fn is_due_for_deletion(&self, now_unix_ms: u64) -> bool {
        self.settings.expires_unix_ms.is_some_and(|at| at.get() <= now_unix_ms)
            && self.has_room_for_deletion()
    }

    /// Whether the state that a deletion keeps would fit in the list.
    pub fn has_room_for_deletion(&self) -> bool {
        self.kept_states().count() < MOST_RETIRED
    }

    /// Whether another pin fits in the list, if need be in place of the oldest.
    pub fn has_room_for_pin(&self) -> bool {
        self.retired.len() < MOST_RETIRED || self.kept_states().count() + MOST_PINS <= MOST_RETIRED
    }

    /// Whether the index of this number is retired for a backup.
    pub fn has_pin(&self, number: u64) -> bool {
        self.retired.iter().any(|it| it.number == number && it.reason == RetiredFor::Backup)
    }

    pub(crate) fn unpin(&mut self, number: u64) {
        self.retired.retain(|it| it.number != number || it.reason != RetiredFor::Backup);
    }

    /// Drops the retired indexes whose time is over by the leader's clock and by both of `now`'s.
    pub(crate) fn expire(&mut self, leader_seconds: Option<u64>, now: Moment) {
        if let Some(seconds) = leader_seconds {
            self.retired.retain(|it| it.expires_seconds > seconds.min(now.earliest_seconds));
        }
    }

    /// The tenant's name.
    pub fn tenant(&self) -> &TenantName {
        &self.namespace.tenant
    }

    /// The index's key.
    pub fn key(&self) -> String {
        crate::keys::index(self.tenant(), self.number)
    }

    /// The end of the log that is saved.
    pub fn durable(&self) -> Mark {
        self.marks.last().copied().unwrap_or_default()
    }

    /// The index's receipt (rule 13).
    pub fn receipt(&self) -> Receipt {
        let Ancestor { attach_number, nonce } = self.attachment();
        Receipt { generation: self.generation, nonce, attach_number, number: self.number }
    }

    /// What an index records if it is restored from the whole of this one.
    pub fn as_restore_source(&self) -> RestoredFrom {
        RestoredFrom {
            incarnation: self.incarnation,
            number: self.number,
            nonce: self.nonce(),
            lsn: self.durable().lsn,
        }
    }

    /// The Unix second from which the first of the retired indexes may be expired.
    pub fn next_expiry_seconds(&self) -> Option<u64> {
        self.retired.iter().map(|retired| retired.expires_seconds).min()
    }

    /// What an undelete would bring back: the retired index of this number, or else the tenant that
    /// was deleted last.
    pub fn undeletable(&self, number: Option<u64>) -> Option<&Retired> {
        self.retired.iter().rfind(|it| {
            number.map_or(it.reason == RetiredFor::Deletion, |number| number == it.number)
        })
    }

    /// Whether this is the first index of its attachment, which is never deleted (rule 7).
    pub fn is_attach_index(&self) -> bool {
        self.attachment().attach_number == self.number
    }

    pub(crate) fn attachment(&self) -> Ancestor {
        self.ancestry.last().copied().unwrap_or_default()
    }

    pub(crate) fn nonce(&self) -> Nonce {
        self.attachment().nonce
    }

    /// Whether another tenant may name this name's layers.
    pub fn may_have_borrowers(&self) -> bool {
        self.has_unknown_lists || !self.borrowers.is_empty()
    }

    /// How many attachments in a row, just before this one, made no commit.
    pub(crate) fn attachments_without_commit(&self) -> usize {
        let pairs = self.ancestry.windows(2).rev();
        pairs.take_while(|pair| pair[0].attach_number + 1 == pair[1].attach_number).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deleted_tenant_is_kept_for_as_long_as_an_earlier_one_of_its_name() {
        let previous = Header::unused("shop".parse().unwrap());
        let mut header = previous.clone();
        for expires_seconds in [5000, 100, 9000] {
            header.retire(&previous, RetiredFor::Deletion, expires_seconds).unwrap();
        }
        header.retire(&previous, RetiredFor::Backup, 200).unwrap();
        let expiries = Vec::from_iter(header.retired.iter().map(|it| it.expires_seconds));
        assert_eq!(expiries, [5000, 5000, 9000, 200]);
    }

    #[test]
    fn no_state_expires_before_one_that_an_earlier_restore_replaced() {
        let previous = Header::unused("shop".parse().unwrap());
        let mut header = previous.clone();
        header.retire(&previous, RetiredFor::Restore, 5000).unwrap();
        header.retire(&previous, RetiredFor::Backup, 9000).unwrap();
        header.retire(&previous, RetiredFor::Restore, 300).unwrap();
        header.retire(&previous, RetiredFor::Deletion, 100).unwrap();
        let expiries = Vec::from_iter(header.retired.iter().map(|it| it.expires_seconds));
        assert_eq!(expiries, [5000, 9000, 5000, 5000]);
    }
}
