//! A small map from time to log position.
//!
//! A stamp says that by the end of its second the durable position had reached its own. Dropping a
//! stamp leaves the others true and can only lower an answer, which errs towards keeping history.
//!
//! A proposal cannot know when it will land, so it carries only a *pending* stamp. Its owner stamps
//! the position in memory once the commit is confirmed, and the next commit stores that. If there is
//! no next commit, the next attach takes the time at which the store wrote the root.

use tidewell_types::{Lsn, Malformed};

use crate::clock::MOST_SKEW_SECONDS;

/// With this many, stamps of a month of commits lie a few percent of their age apart.
pub(super) const MOST_STAMPS: usize = 256;
/// Added to the time of a pending stamp when it is stored: about 35,000 years.
const PENDING: u64 = 1 << 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Stamp {
    pub(super) seconds: u64,
    pub(super) lsn: Lsn,
}

/// When something happens, in Unix seconds.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StampTime {
    /// A time that has certainly not been passed.
    pub(crate) seconds: u64,
    /// The time if a recent step of the clocks was a fault. Otherwise about the same.
    pub(crate) believed_seconds: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Timeline {
    /// Their times and positions both rise strictly.
    stamps: Vec<Stamp>,
    /// When the commit that makes a later position durable was proposed. It answers nothing.
    pending: Option<Stamp>,
}

impl Timeline {
    /// From what [`Timeline::stored`] gave.
    pub(super) fn new(mut stamps: Vec<Stamp>) -> Result<Self, Malformed> {
        if !stamps.is_sorted_by(|old, new| old.seconds < new.seconds && old.lsn < new.lsn) {
            return Err(Malformed("its time stamps are out of order"));
        }
        let pending = stamps.pop_if(|last| last.seconds >= PENDING);
        if stamps.last().is_some_and(|last| last.seconds >= PENDING) {
            return Err(Malformed("it has two pending time stamps"));
        }
        let pending = pending.map(|stamp| Stamp { seconds: stamp.seconds - PENDING, ..stamp });
        Ok(Timeline { stamps, pending })
    }

    pub(super) fn stored(&self) -> Vec<Stamp> {
        let pending = self.pending.map(|stamp| Stamp { seconds: stamp.seconds + PENDING, ..stamp });
        self.stamps.iter().copied().chain(pending).collect()
    }

    pub(super) fn lsn_at(&self, seconds: u64) -> Option<Lsn> {
        let reached = self.stamps.partition_point(|stamp| stamp.seconds <= seconds);
        self.stamps[..reached].last().map(|stamp| stamp.lsn)
    }

    /// The latest time that an earlier owner's clocks are known to have shown.
    pub(crate) fn last_seconds(&self) -> u64 {
        self.times().max().unwrap_or(0)
    }

    /// The times of all stamps, oldest first, with the pending one.
    pub(crate) fn times(&self) -> impl Iterator<Item = u64> {
        self.stamps.iter().chain(&self.pending).map(|stamp| stamp.seconds)
    }

    /// Notes that a commit of `durable` is proposed, and forgets what lies wholly below `horizon`.
    pub(super) fn propose(&mut self, now: Option<StampTime>, durable: Lsn, horizon: Lsn) {
        self.pending = None;
        if let Some(now) = now.filter(|now| now.seconds < PENDING) {
            self.stamps.retain(|stamp| stamp.seconds <= now.seconds);
            if self.stamps.last().is_none_or(|last| last.lsn < durable) {
                self.make_room(now);
                self.pending = Some(Stamp { seconds: now.seconds, lsn: durable });
            }
        }
        let expired = self.stamps.partition_point(|stamp| stamp.lsn <= horizon);
        self.stamps.drain(..expired.saturating_sub(1));
    }

    /// Notes that `durable` is durable by now. The caller vouches that any later stamp is wrong.
    pub(crate) fn stamp(&mut self, now: Option<StampTime>, durable: Lsn) {
        self.pending = None;
        let Some(now) = now.filter(|now| now.seconds < PENDING) else { return };
        // A stamp of this second is outdone.
        self.stamps.retain(|stamp| stamp.seconds < now.seconds);
        if self.stamps.last().is_none_or(|last| last.lsn < durable) {
            self.make_room(now);
            self.stamps.push(Stamp { seconds: now.seconds, lsn: durable });
        }
    }

    /// Dates the last commit of an earlier owner, which the store wrote in `modified_seconds`.
    pub(crate) fn inherit(
        &mut self,
        now: Option<StampTime>,
        modified_seconds: Option<u64>,
        durable: Lsn,
    ) {
        let proposed = self.pending.filter(|pending| pending.lsn == durable);
        let landed = proposed.zip(modified_seconds).and_then(|(proposed, modified)| {
            // A write becomes visible a moment after the store has dated it.
            let landed = proposed.seconds.max(modified.saturating_add(1));
            let is_prompt = landed - proposed.seconds <= MOST_SKEW_SECONDS;
            match now {
                Some(now) => Some(StampTime { seconds: landed.min(now.seconds), ..now }),
                None => {
                    is_prompt.then_some(StampTime { seconds: landed, believed_seconds: landed })
                }
            }
        });
        self.stamp(landed.or(now), durable);
    }

    /// Drops the stamp that leaves the smallest gap for its age, if no more would fit.
    fn make_room(&mut self, now: StampTime) {
        if self.stamps.len() < MOST_STAMPS {
            return;
        }
        let gap = |at: usize| {
            let (older, newer) = (self.stamps[at - 1].seconds, self.stamps[at + 1].seconds);
            // Measured from a time in the future, all true stamps would seem old and go first.
            let age = now.believed_seconds.checked_sub(newer);
            let age = age.unwrap_or(now.seconds.saturating_sub(newer));
            (newer - older) as f64 / (age as f64 + 1.0)
        };
        if let Some(at) = (1..self.stamps.len() - 1).min_by(|&a, &b| gap(a).total_cmp(&gap(b))) {
            self.stamps.remove(at);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: u64 = 24 * 60 * 60;

    fn at(seconds: u64) -> Option<StampTime> {
        Some(StampTime { seconds, believed_seconds: seconds })
    }

    #[test]
    fn a_month_of_commits_is_never_overstated_and_at_most_a_tenth_of_its_age_behind() {
        let (mut timeline, now) = (Timeline::default(), 30 * DAY);
        for seconds in (0..=now).step_by(60) {
            timeline.propose(at(seconds), Lsn(seconds), Lsn(0));
            timeline.stamp(at(seconds), Lsn(seconds));
        }
        assert_eq!(timeline.stored().len(), MOST_STAMPS);
        for asked in (0..=now).step_by(60) {
            let found = timeline.lsn_at(asked).unwrap().0;
            assert!(found <= asked && asked - found <= (now - asked) / 10, "{asked}: {found}");
        }
    }

    /// What a version without pending stamps makes of one is a stamp that is never reached.
    #[test]
    fn a_pending_stamp_is_stored_as_one_of_the_far_future_and_answers_nothing() {
        let mut timeline = Timeline::default();
        timeline.stamp(at(100), Lsn(1));
        timeline.propose(at(200), Lsn(2), Lsn(0));
        assert!(timeline.stored()[1].seconds > 10_000 * 365 * DAY);
        assert_eq!(Timeline::new(timeline.stored()).unwrap(), timeline);
        assert_eq!(timeline.lsn_at(u64::MAX), Some(Lsn(1)));
    }
}
