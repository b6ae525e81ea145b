//! A small map from time to log position.
//!
//! A stamp says that by the end of its second the durable position had reached its own. Dropping a
//! stamp leaves the others true and can only lower an answer, which errs towards keeping history.

use tidewell_types::{Lsn, Malformed};

/// With this many, stamps of a month of commits lie a few percent of their age apart.
pub(super) const MOST_STAMPS: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Stamp {
    pub(super) seconds: u64,
    pub(super) lsn: Lsn,
}

/// Stamps whose times and positions both rise strictly.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Timeline(Vec<Stamp>);

impl Timeline {
    pub(super) fn new(stamps: Vec<Stamp>) -> Result<Self, Malformed> {
        if !stamps.is_sorted_by(|old, new| old.seconds < new.seconds && old.lsn < new.lsn) {
            return Err(Malformed("its time stamps are out of order"));
        }
        Ok(Timeline(stamps))
    }

    pub(super) fn stamps(&self) -> &[Stamp] {
        &self.0
    }

    pub(super) fn lsn_at(&self, seconds: u64) -> Option<Lsn> {
        self.0[..self.0.partition_point(|stamp| stamp.seconds <= seconds)].last().map(|s| s.lsn)
    }

    /// Notes that `lsn` is durable now, and forgets what lies wholly below `horizon`.
    pub(super) fn stamp(&mut self, seconds: u64, lsn: Lsn, horizon: Lsn) {
        // Stamps of this second are outdone. Later ones came from a clock that was ahead.
        self.0.truncate(self.0.partition_point(|stamp| stamp.seconds < seconds));
        if self.0.last().is_none_or(|last| last.lsn < lsn) {
            self.0.push(Stamp { seconds, lsn });
        }
        self.0.drain(..self.0.partition_point(|stamp| stamp.lsn <= horizon).saturating_sub(1));
        if self.0.len() > MOST_STAMPS {
            // Drop the stamp that leaves the smallest gap for its age.
            let gap = |at: usize| {
                let (older, newer) = (self.0[at - 1].seconds, self.0[at + 1].seconds);
                (newer - older) as f64 / ((seconds - newer) as f64 + 1.0)
            };
            if let Some(at) = (1..self.0.len() - 1).min_by(|&a, &b| gap(a).total_cmp(&gap(b))) {
                self.0.remove(at);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: u64 = 24 * 60 * 60;

    #[test]
    fn a_month_of_commits_is_never_overstated_and_at_most_a_tenth_of_its_age_behind() {
        let (mut timeline, now) = (Timeline::default(), 30 * DAY);
        for seconds in (0..=now).step_by(60) {
            timeline.stamp(seconds, Lsn(seconds), Lsn(0));
        }
        assert_eq!(timeline.stamps().len(), MOST_STAMPS);
        for asked in (0..=now).step_by(60) {
            let found = timeline.lsn_at(asked).unwrap().0;
            assert!(found <= asked && asked - found <= (now - asked) / 10, "{asked}: {found}");
        }
    }

    #[test]
    fn a_stamp_from_a_clock_that_was_ahead_gives_way_to_the_next() {
        let mut timeline = Timeline::default();
        timeline.stamp(100, Lsn(1), Lsn(0));
        timeline.stamp(365 * DAY, Lsn(2), Lsn(0));
        timeline.stamp(200, Lsn(3), Lsn(0));
        let answers = [99, 199, 200].map(|seconds| timeline.lsn_at(seconds));
        assert_eq!(answers, [None, Some(Lsn(1)), Some(Lsn(3))]);
    }
}
