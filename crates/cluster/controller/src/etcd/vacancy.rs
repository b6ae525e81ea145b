//! Decides when no other controller can be leading.
//!
//! A missing leader's key proves nothing. A member of etcd that wakes from a stall revokes leases
//! that are alive, an operator can delete the key, and a wiped or restored etcd forgets it. Two
//! leaders at once could each have an owner serve the same tenant. So a term is over only when its
//! leader has resigned, or when the leader's own lease has run out.
//!
//! The leader writes a [`TermNote`] with its claim and its resignation. It renews its lease by reading
//! its key and that note, which leaves no trace. So a lease is counted from a read that shows that such
//! renewals have stopped: the key is gone, or a follower has *challenged* the note. A controller that
//! has not watched without a break waits for the longest lease that a leader can have.
//!
//! The wait comes before the claim. So the end of any term proves that all earlier ones are over.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// What a leader says of its term. The note outlasts the leader's key.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct TermNote {
    /// The etcd lease of the leader's key, which identifies the term.
    pub(super) lease_id: i64,
    /// For how long after a renewal the leader may act. A resignation says 0.
    pub(super) lease_ms: u64,
    /// A follower has set this, and no renewal counts until the leader has cleared it.
    pub(super) is_challenged: bool,
}

/// What one linearizable read of the leader's key and the note showed.
#[derive(Clone, Copy)]
pub(super) struct Observation {
    /// The revision of the whole of etcd.
    pub(super) revision: i64,
    /// The etcd lease of the leader's key, if the key exists.
    pub(super) holder: Option<i64>,
    /// `None` if the note is missing or damaged.
    pub(super) note: Option<TermNote>,
    /// The revision of the note's last write, or 0.
    pub(super) note_revision: i64,
}

impl Observation {
    /// Whether nobody has claimed the key since the `earlier` read, which found it missing.
    pub(super) fn is_same_vacancy(&self, earlier: &Observation) -> bool {
        self.holder.is_none()
            && (self.note, self.note_revision) == (earlier.note, earlier.note_revision)
            && self.revision >= earlier.revision
    }

    fn noted_term(&self) -> Option<i64> {
        self.note.map(|note| note.lease_id)
    }

    /// The note may have been damaged or deleted, and then says nothing of the leader's lease.
    fn has_leader_without_note(&self) -> bool {
        self.holder.is_some() && self.holder != self.noted_term()
    }
}

pub(super) struct Vacancy {
    /// Two reads that are this far apart could hide a whole term, and a restore that erased it.
    longest_gap: Duration,
    longest_lease: Duration,
    is_assumed_clear: bool,
    last: Option<Look>,
}

#[derive(Clone, Copy)]
struct Look {
    asked: Instant,
    seen: Observation,
    /// From when no controller can be leading, unless a lease has been renewed since.
    clear_at: Instant,
}

impl Vacancy {
    pub(super) fn new(longest_gap: Duration, longest_lease: Duration) -> Vacancy {
        Vacancy { longest_gap, longest_lease, is_assumed_clear: false, last: None }
    }

    /// Lets the next read that finds no leader's key count as proof.
    pub(super) fn assume_clear(&mut self) {
        self.is_assumed_clear = true;
    }

    pub(super) fn last_seen(&self) -> Option<Observation> {
        self.last.map(|look| look.seen)
    }

    /// The etcd lease of the leader's key, if the last read found a challenge that has been unanswered
    /// for a whole lease. That leader can no longer act, but etcd may keep its key for another 0.5 s.
    pub(super) fn lapsed_holder(&self) -> Option<i64> {
        let Look { asked, seen, clear_at } = self.last?;
        let note = seen.note.filter(|note| note.is_challenged && clear_at <= asked)?;
        seen.holder.filter(|&holder| holder == note.lease_id)
    }

    /// Takes in a read, and says whether this controller may claim the leader's key. The claim must
    /// be conditional on the note being unchanged.
    pub(super) fn observe(&mut self, read: Range<Instant>, seen: Observation) -> bool {
        // A revision falls only if etcd has lost its data.
        let is_set_back = self.last.is_some_and(|last| seen.revision < last.seen.revision);
        let is_unbroken = |last: &Look| read.end - last.asked < self.longest_gap && !is_set_back;
        let clear_at = if std::mem::take(&mut self.is_assumed_clear) && seen.holder.is_none() {
            read.end
        } else {
            let known = self.last.filter(is_unbroken).and_then(|it| it.end_of_term(seen, read.end));
            let begun = self.last.map_or(read.end, |last| last.clear_at);
            known.unwrap_or(begun.max(read.end + self.longest_lease))
        };
        self.last = Some(Look { asked: read.start, seen, clear_at });
        seen.holder.is_none() && clear_at <= read.end
    }
}

impl Look {
    /// When the latest term ends, if this look and the next one can tell.
    fn end_of_term(&self, next: Observation, now: Instant) -> Option<Instant> {
        if self.seen.has_leader_without_note() || next.has_leader_without_note() {
            return None;
        }
        let is_unchanged =
            (next.note, next.note_revision) == (self.seen.note, self.seen.note_revision);
        let has_key = self.seen.holder.or(next.holder).is_some();
        if is_unchanged && (!has_key || next.note?.is_challenged || next.note?.lease_ms == 0) {
            return Some(self.clear_at);
        }
        match next.note?.lease_ms {
            0 => (next.noted_term() == self.seen.noted_term()).then_some(now),
            lease_ms => Some(self.clear_at.max(now + Duration::from_millis(lease_ms))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WIPED: Observation =
        Observation { revision: 1, holder: None, note: None, note_revision: 0 };

    /// A leader with a lease of 3 s has written its note in this revision.
    fn led(revision: i64) -> Observation {
        let note = Some(TermNote { lease_id: 9, lease_ms: 3000, is_challenged: false });
        Observation { revision, holder: Some(9), note, note_revision: revision }
    }

    fn challenged(revision: i64) -> Observation {
        let note = led(revision).note.map(|note| TermNote { is_challenged: true, ..note });
        Observation { note, ..led(revision) }
    }

    fn without_key(seen: Observation) -> Observation {
        Observation { revision: seen.revision + 1, holder: None, ..seen }
    }

    fn resigned(revision: i64) -> Observation {
        let note = Some(TermNote { lease_id: 9, lease_ms: 0, is_challenged: false });
        Observation { holder: None, note, ..led(revision) }
    }

    /// The second of the first claim. The controller sees `before` in each second up to 10, and
    /// `after` in each one from `from` on. Its own lease is 2 s, and the longest is 5 s.
    fn first_claim(before: fn(i64) -> Observation, from: u64, after: Observation) -> Option<u64> {
        let seconds = Duration::from_secs;
        let (mut vacancy, start) = (Vacancy::new(seconds(2), seconds(5)), Instant::now());
        let watched = (0..=10).map(|second| (second, before(second as i64)));
        let claim = watched
            .chain((from..30).map(|second| (second, after)))
            .find(|&(at, seen)| vacancy.observe(start + seconds(at)..start + seconds(at), seen));
        claim.map(|look| look.0)
    }

    #[test]
    fn a_controller_that_watched_the_leader_resign_stands_at_once() {
        assert_eq!(first_claim(led, 11, resigned(11)), Some(11));
    }

    #[test]
    fn a_vanished_key_is_claimed_once_the_leaders_last_renewal_has_run_out() {
        assert_eq!(first_claim(|_| led(1), 11, without_key(led(1))), Some(14));
        let crashed = |second| if second < 9 { led(1) } else { challenged(2) };
        assert_eq!(first_claim(crashed, 11, without_key(challenged(2))), Some(12));
        assert_eq!(first_claim(crashed, 11, without_key(led(3))), Some(14), "it has answered");
        assert_eq!(first_claim(crashed, 11, without_key(challenged(4))), Some(14), "in between");
    }

    #[test]
    fn a_controller_that_may_have_missed_a_renewal_waits_for_the_longest_lease() {
        assert_eq!(first_claim(|_| WIPED, 11, WIPED), Some(5), "it has just started");
        assert_eq!(first_claim(|_| resigned(4), 11, WIPED), Some(5), "it may see a snapshot");
        assert_eq!(first_claim(led, 11, WIPED), Some(16), "etcd was wiped");
        assert_eq!(first_claim(led, 11, resigned(4)), Some(16), "etcd was restored");
        assert_eq!(first_claim(led, 15, resigned(11)), Some(20), "it was away");
        let wiped_again = |second| if second < 2 { resigned(4) } else { WIPED };
        assert_eq!(first_claim(wiped_again, 11, WIPED), Some(7), "etcd was wiped in the wait");
        let bare = Observation { revision: 11, ..WIPED };
        assert_eq!(first_claim(led, 11, bare), Some(16), "both keys were deleted");
        let unnoted = |_| Observation { holder: Some(9), ..WIPED };
        assert_eq!(first_claim(unnoted, 11, bare), Some(16), "the leader's note was lost");
    }
}
