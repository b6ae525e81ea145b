//! A small map from time to log position.
//!
//! A stamp says that the durable position had reached its own by the end of its second, and also by
//! its *measured time*. Dropping a stamp leaves the others true and can only lower an answer, which
//! errs towards keeping history.
//!
//! Measured time is what the tenant's owners have counted on their monotonic clocks, one after the
//! other. It never runs faster than the true time, whatever the wall clocks say. So it bounds the
//! age of a stamp from below, and dates a stamp afterwards that wrong clocks had left in the future.
//!
//! A proposal cannot know when it will land, so it carries only a *pending* stamp. Its owner stamps
//! the position in memory once the commit is confirmed, and the next commit stores that. If there is
//! no next commit, the next attach takes the time at which the store wrote the root.

use tidewell_types::{Lsn, Malformed};

use crate::clock::{LEAST_DOUBT_SECONDS, MOST_SKEW_SECONDS, Moment, TOLERANCE_SECONDS, WallTime};

/// With this many, stamps of a month of commits lie a few percent of their age apart.
pub(super) const MOST_STAMPS: usize = 256;
/// Added to the time of a pending stamp when it is stored: about 35,000 years.
const PENDING: u64 = 1 << 40;
/// While no clock can be trusted, a stamp's time is this plus its measured seconds.
pub(crate) const UNDATED: u64 = 1 << 39;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Stamp {
    pub(super) seconds: u64,
    pub(super) lsn: Lsn,
    pub(super) measured_ms: u64,
    /// From when the previous stamp may have been out of date, if that is in doubt.
    pub(super) doubt_from: Option<u64>,
}

impl Stamp {
    fn earliest_seconds(&self) -> u64 {
        self.doubt_from.unwrap_or(self.seconds)
    }

    /// The same, if it may belong as early as `seconds`.
    fn doubted_from(self, seconds: u64) -> Stamp {
        // The format keeps 0 for a stamp that is not in doubt.
        let from = self.earliest_seconds().min(seconds).max(1);
        let is_in_doubt = self.seconds.saturating_sub(from) >= LEAST_DOUBT_SECONDS;
        Stamp { doubt_from: is_in_doubt.then_some(from), ..self }
    }

    /// The same, in the place of an older stamp that is dropped.
    fn replacing(self, older: Stamp) -> Stamp {
        older.doubt_from.map_or(self, |from| self.doubted_from(from))
    }
}

/// What the owner's clocks showed when it proposed a root.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Written {
    pub(crate) measured_ms: u64,
    /// A time that both wall clocks had reached, but for a little skew, at this commit or an earlier one.
    pub(crate) reached_seconds: u64,
    /// How far the store's clock was behind the pending stamp.
    pub(crate) store_lag_seconds: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Timeline {
    /// Their times and positions both rise strictly, and their measured times never fall.
    stamps: Vec<Stamp>,
    /// When the commit that makes a later position durable was proposed. It answers nothing.
    pending: Option<Stamp>,
    written: Written,
}

impl Timeline {
    /// That of a tenant which is created now.
    pub(super) fn first(now: Moment) -> Timeline {
        let mut timeline = Timeline::default();
        timeline.propose(now, Lsn(0), Lsn(0));
        timeline.stamp(now, Lsn(0));
        timeline
    }

    /// From what [`Timeline::stored`] and [`Timeline::written`] gave. A root of version 1 lacks the latter.
    pub(super) fn new(mut stamps: Vec<Stamp>, written: Option<Written>) -> Result<Self, Malformed> {
        if !stamps.is_sorted_by(|old, new| old.seconds < new.seconds && old.lsn < new.lsn) {
            return Err(Malformed("its time stamps are out of order"));
        }
        let reached_seconds = stamps.iter().map(|it| it.seconds % PENDING).max().unwrap_or(0);
        let written = written.unwrap_or(Written { reached_seconds, ..Written::default() });
        if stamps.last().is_some_and(|last| last.measured_ms > written.measured_ms) {
            return Err(Malformed("a time stamp is later than the time that has been measured"));
        }
        let pending = stamps.pop_if(|last| last.seconds >= PENDING);
        if stamps.last().is_some_and(|last| last.seconds >= PENDING) {
            return Err(Malformed("it has two pending time stamps"));
        }
        let pending = pending.map(|stamp| Stamp { seconds: stamp.seconds - PENDING, ..stamp });
        Ok(Timeline { stamps, pending, written })
    }

    pub(super) fn stored(&self) -> Vec<Stamp> {
        let pending = self.pending.map(|stamp| Stamp { seconds: stamp.seconds + PENDING, ..stamp });
        self.stamps.iter().copied().chain(pending).collect()
    }

    pub(crate) fn written(&self) -> Written {
        self.written
    }

    /// Whether the last stamp is only in memory, and so much later than the proposal of its commit
    /// that the next owner could take the stored root for a copy.
    pub(crate) fn has_unsaved_delay(&self) -> bool {
        let confirmed_ms = self.stamps.last().map_or(0, |last| last.measured_ms);
        // The other half of the tolerance is left for skew.
        confirmed_ms.saturating_sub(self.written.measured_ms) > 1000 * TOLERANCE_SECONDS / 2
    }

    pub(super) fn lsn_at(&self, seconds: u64) -> Option<Lsn> {
        let reached = self.stamps.partition_point(|stamp| stamp.seconds <= seconds);
        self.stamps[..reached].last().map(|stamp| stamp.lsn)
    }

    /// The newest position that was durable before this measured time.
    pub(super) fn lsn_before_measured(&self, measured_ms: u64) -> Option<Lsn> {
        let reached = self.stamps.partition_point(|stamp| stamp.measured_ms < measured_ms);
        self.stamps[..reached].last().map(|stamp| stamp.lsn)
    }

    /// From when the answer for `seconds` may have been out of date, if a later stamp is in doubt.
    ///
    /// No clock shows more than `latest_seconds`, at the measured time `measured_ms`. A stamp that is
    /// well beyond that may belong anywhere. Any other is in doubt if it leaves too little room for its age.
    pub(crate) fn doubt_at(
        &self,
        seconds: u64,
        latest_seconds: u64,
        measured_ms: u64,
    ) -> Option<u64> {
        let (reached, later) =
            self.stamps.split_at(self.stamps.partition_point(|stamp| stamp.seconds <= seconds));
        let present = latest_seconds.saturating_add(TOLERANCE_SECONDS);
        let anywhere = (seconds <= present && present < later.first()?.earliest_seconds())
            .then(|| reached.last().map_or(0, Stamp::earliest_seconds));
        let doubt = |stamp: &Stamp| {
            // Clocks that have not reached the time that is asked for can say nothing about it.
            if seconds > present {
                return stamp.doubt_from;
            }
            let age_seconds = measured_ms.saturating_sub(stamp.measured_ms) / 1000;
            stamp.doubted_from(latest_seconds.saturating_sub(age_seconds)).doubt_from
        };
        later.iter().filter_map(doubt).chain(anywhere).min().filter(|&from| from <= seconds)
    }

    /// Notes that a commit of `durable` is proposed, and forgets what lies wholly below `horizon`.
    pub(super) fn propose(&mut self, now: Moment, durable: Lsn, horizon: Lsn) {
        self.correct(now);
        self.written.measured_ms = now.measured_ms;
        if let Some(WallTime { reached_seconds, store_lag_seconds, .. }) = now.wall {
            self.written.reached_seconds = self.written.reached_seconds.max(reached_seconds);
            self.written.store_lag_seconds = store_lag_seconds;
        }
        self.pending = self.next_stamp(now, durable);
        if self.pending.is_some() {
            self.make_room(now);
        }
        let expired = self.stamps.partition_point(|stamp| stamp.lsn <= horizon);
        self.stamps.drain(..expired.saturating_sub(1));
    }

    /// Notes that `durable` is durable by now.
    pub(super) fn stamp(&mut self, now: Moment, durable: Lsn) {
        self.correct(now);
        self.pending = None;
        if let Some(stamp) = self.next_stamp(now, durable) {
            self.push(stamp, now);
        }
    }

    /// Dates the last commit of an earlier owner. The store says that it wrote that commit in
    /// `modified_seconds`, and its clock is `store_lag_seconds` behind now.
    pub(crate) fn inherit(
        &mut self,
        now: Moment,
        modified_seconds: Option<u64>,
        store_lag_seconds: u64,
        durable: Lsn,
    ) {
        self.correct(now);
        self.written.measured_ms = now.measured_ms;
        let proposed = self.pending.take().filter(|pending| pending.lsn == durable);
        let Some(mut stamp) = self.next_stamp(now, durable) else { return };
        let lag_seconds = store_lag_seconds.max(self.written.store_lag_seconds);
        let landed = proposed.zip(modified_seconds).and_then(|(proposed, modified)| {
            // A write becomes visible a moment after the store has dated it.
            let landed = modified.saturating_add(lag_seconds).saturating_add(1);
            // One that landed before it was sent shows that the store's clock was set back.
            let is_possible = landed.saturating_add(1) >= proposed.seconds;
            let is_prompt = landed.saturating_sub(proposed.seconds) <= MOST_SKEW_SECONDS;
            let is_trusted = is_possible && (is_prompt || now.wall.is_some());
            is_trusted.then_some(landed.max(proposed.seconds))
        });
        stamp.seconds = stamp.seconds.min(landed.unwrap_or(u64::MAX));
        // A commit that seems slow may have been prompt, since a copy of the root renews its date.
        let mut earliest = proposed.or(self.stamps.last().copied()).map(|it| it.earliest_seconds());
        // An owner follows only a long delay with another commit, so a short one must be believed.
        if let Some(Stamp { seconds: sent, doubt_from: None, .. }) = proposed
            && landed.is_some()
            && stamp.seconds.saturating_sub(sent) <= TOLERANCE_SECONDS
        {
            earliest = earliest.max(modified_seconds);
        }
        self.push(Stamp { doubt_from: None, ..stamp }.doubted_from(earliest.unwrap_or(0)), now);
    }

    /// The stamp that `durable` gets now, unless it has one.
    fn next_stamp(&self, now: Moment, durable: Lsn) -> Option<Stamp> {
        let (last, measured_ms) = (self.stamps.last(), now.measured_ms);
        let counted = last.map_or(0, |last| {
            let since_seconds = (measured_ms / 1000).saturating_sub(last.measured_ms / 1000);
            last.earliest_seconds().saturating_add(since_seconds)
        });
        let stamp = Stamp { seconds: now.seconds(), lsn: durable, measured_ms, doubt_from: None };
        // The count rests on the last stamp, which may be late itself. So it overrules only a clock
        // that is far behind, whose doubt would cover much that is known.
        let is_possible = |seconds| counted.saturating_sub(seconds) <= MOST_SKEW_SECONDS;
        let from = [now.earliest_seconds, now.latest_seconds.min(counted)]
            .into_iter()
            .find(|&seconds| is_possible(seconds));
        let stamp = stamp.doubted_from(from.unwrap_or(counted));
        last.is_none_or(|last| last.lsn < durable).then_some(stamp)
    }

    /// Adds the newest stamp, which outdoes those that are no earlier.
    fn push(&mut self, mut stamp: Stamp, now: Moment) {
        while let Some(outdone) = self.stamps.pop_if(|last| last.seconds >= stamp.seconds) {
            stamp = stamp.replacing(outdone);
        }
        self.make_room(now);
        self.stamps.push(stamp);
    }

    /// Holds the stamps against a time that can be trusted, less what has been measured since each.
    ///
    /// A stamp that is in the future is dated anew. One that is merely too late is put in doubt, since
    /// moving it on the word of clocks that are behind would make its position seem older than it is.
    fn correct(&mut self, now: Moment) {
        let Some(WallTime { seconds: present, .. }) = now.wall else { return };
        self.written.reached_seconds = self.written.reached_seconds.min(present);
        for stamp in std::mem::take(&mut self.stamps) {
            // Monotonic clocks are trusted to run at the true rate within a twentieth.
            let age_ms = now.measured_ms.saturating_sub(stamp.measured_ms);
            let latest = present.saturating_sub((age_ms - age_ms / 20) / 1000);
            let mut seconds = stamp.seconds;
            if seconds > present {
                let doubt_from =
                    stamp.doubt_from.filter(|&from| from <= present && seconds < UNDATED);
                // These clocks may be behind, and measured time lacks the time without an owner.
                seconds = latest.max(now.floor_seconds).max(doubt_from.unwrap_or(0));
            }
            // Clocks that are a little behind raise a doubt only while they are so, in `doubt_at`.
            let lasts =
                stamp.doubt_from.is_some() || seconds.saturating_sub(latest) > TOLERANCE_SECONDS;
            let from = if lasts { latest } else { seconds };
            self.push(Stamp { seconds, ..stamp }.doubted_from(from), now);
        }
    }

    /// Drops the stamp that leaves the smallest gap for its age, if no more would fit.
    fn make_room(&mut self, now: Moment) {
        if self.stamps.len() < MOST_STAMPS {
            return;
        }
        let measured_age = |stamp: Stamp| now.measured_ms.saturating_sub(stamp.measured_ms) / 1000;
        let gap = |at: usize| {
            let (older, newer) = (self.stamps[at - 1], self.stamps[at + 1]);
            // Measured from a time in the future, all true stamps would seem old and go first.
            let age = now.believed_seconds.saturating_sub(newer.seconds).max(measured_age(newer));
            (newer.seconds - older.seconds) as f64 / (age as f64 + 1.0)
        };
        if let Some(at) = (1..self.stamps.len() - 1).min_by(|&a, &b| gap(a).total_cmp(&gap(b))) {
            let dropped = self.stamps.remove(at);
            let (older, newer) = (self.stamps[at - 1], self.stamps[at].replacing(dropped));
            // If only the wall clocks make this gap small for its age, `lsn-at` must judge that anew.
            let is_coarse = newer.seconds - older.seconds > measured_age(newer) / 10;
            self.stamps[at] = if is_coarse { newer.doubted_from(older.seconds) } else { newer };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: u64 = 24 * 60 * 60;

    fn at(seconds: u64) -> Moment {
        Moment {
            measured_ms: 1000 * seconds,
            wall: Some(WallTime { seconds, reached_seconds: seconds, store_lag_seconds: 0 }),
            earliest_seconds: seconds,
            latest_seconds: seconds,
            believed_seconds: seconds,
            floor_seconds: 0,
        }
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

    #[test]
    fn a_pending_stamp_is_stored_as_one_of_the_far_future_and_answers_nothing() {
        let mut timeline = Timeline::default();
        timeline.stamp(at(100), Lsn(1));
        timeline.propose(at(200), Lsn(2), Lsn(0));
        assert!(timeline.stored()[1].seconds > 10_000 * 365 * DAY);
        assert_eq!(Timeline::new(timeline.stored(), Some(timeline.written())).unwrap(), timeline);
        assert_eq!(timeline.lsn_at(u64::MAX), Some(Lsn(1)));
    }
}
