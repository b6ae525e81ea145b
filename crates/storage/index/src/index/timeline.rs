//! What a root records about time: stamps for retention, and the entry times that no layer lists.
//!
//! A *stamp* says that a position was durable by the end of a Unix second, and also by a *measured
//! time*. Measured time is what the tenant's owners have counted on their monotonic clocks, one after
//! the other. It never runs faster than the true time, whatever the wall clocks say. Dropping a stamp
//! leaves the others true, and only keeps history longer.
//!
//! A proposal cannot know when it will land. So the owner stamps a position in memory once its commit
//! is confirmed, and the next commit stores the stamp. If there is none, the next attach makes it.

use tidewell_layer::{Stratum, StratumKind};
use tidewell_types::{Cursor, Lsn, Malformed, TimeRun, put_varint};

use super::moment::Moment;

/// With this many, stamps of a month of commits lie a few percent of their age apart.
const MOST_STAMPS: usize = 256;
/// Roots of versions 1 and 2 added this to the time at which their own commit was proposed.
const OLD_PENDING: u64 = 1 << 40;
/// In those roots, a time from this one up meant that no clock could be trusted.
const OLD_UNDATED: u64 = 1 << 39;

/// The position `lsn` was durable by the end of the Unix second `seconds`, and by `measured_ms`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Stamp {
    pub(crate) seconds: u64,
    pub(crate) lsn: Lsn,
    pub(crate) measured_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Timeline {
    /// The measured time at which the root was proposed.
    measured_ms: u64,
    /// None of their three fields ever falls.
    stamps: Vec<Stamp>,
    /// The times of the positions below all that layers list: the tenant's creation, or the end of
    /// the strata that have been collected, or the stamps of a root from before entries had times.
    /// Neither field ever falls.
    early_times: Vec<TimeRun>,
    /// Whether `early_times` are such stamps, which date only some commits, and no single entries.
    has_old_stamps: bool,
    /// Where branches and restores have cut the log, in rising order. A time list that is cut ends
    /// at that position as if an entry were there. The newest [`MOST_STAMPS`] are kept.
    pub(crate) branch_points: Vec<Lsn>,
}

impl Timeline {
    /// That of a tenant which is created now.
    pub(crate) fn first(now: Moment) -> Timeline {
        let early_times = vec![TimeRun { end: Lsn(0), unix_ms: now.local_ms }];
        let mut timeline = Timeline { early_times, ..Timeline::default() };
        timeline.inherit(now, Lsn(0));
        timeline
    }

    /// Converts the stamps of a root of version 1 or 2, exactly as they were stored. The measured
    /// times of version 1 are 0. The store says that it wrote the root in `modified_seconds`.
    pub(crate) fn upgraded(
        stored: &[Stamp],
        measured_ms: u64,
        durable: Lsn,
        modified_seconds: u64,
    ) -> Timeline {
        let unstamped = Some(Stamp { seconds: modified_seconds, lsn: durable, measured_ms })
            .filter(|_| stored.last().is_none_or(|last| last.lsn < durable));
        let mut timeline = Timeline { measured_ms, has_old_stamps: true, ..Timeline::default() };
        for mut stamp in stored.iter().copied().chain(unstamped) {
            stamp.seconds %= OLD_PENDING;
            stamp.measured_ms = stamp.measured_ms.min(measured_ms);
            if stamp.seconds >= OLD_UNDATED {
                let age_seconds = (measured_ms - stamp.measured_ms) / 1000;
                stamp.seconds = modified_seconds.saturating_sub(age_seconds);
            }
            while timeline.stamps.pop_if(|last| last.seconds >= stamp.seconds).is_some() {}
            timeline.push(stamp);
        }
        let run = |stamp: &Stamp| TimeRun {
            end: stamp.lsn,
            unix_ms: stamp.seconds.saturating_mul(1000).saturating_add(999),
        };
        Timeline { early_times: timeline.stamps.iter().map(run).collect(), ..timeline }
    }

    /// The measured time at which the root was proposed.
    pub(crate) fn measured_ms(&self) -> u64 {
        self.measured_ms
    }

    pub(crate) fn early_times(&self) -> &[TimeRun] {
        &self.early_times
    }

    pub(crate) fn has_old_stamps(&self) -> bool {
        self.has_old_stamps
    }

    /// The newest position that has been durable for `period_seconds`, by all three clocks.
    pub(crate) fn older_than(&self, period_seconds: u64, now: Moment) -> Option<Lsn> {
        let seconds = now.earliest_seconds.checked_sub(period_seconds)?;
        let measured_ms = now.measured_ms.checked_sub(period_seconds.checked_mul(1000)?)?;
        let is_old = |stamp: &Stamp| stamp.seconds < seconds && stamp.measured_ms < measured_ms;
        self.stamps[..self.stamps.partition_point(is_old)].last().map(|stamp| stamp.lsn)
    }

    /// Notes that a commit is proposed, which has this horizon and replaces `removed` by `added`.
    /// `horizon_entry` has the time of the entry at the horizon, if the owner has looked that up.
    pub(crate) fn propose(
        &mut self,
        now: Moment,
        horizon: Lsn,
        removed: &[Stratum],
        added: &[Stratum],
        horizon_entry: Option<TimeRun>,
    ) {
        self.measured_ms = now.measured_ms;
        self.limit_to_present(now);
        let expired = self.stamps.partition_point(|stamp| stamp.lsn <= horizon);
        self.stamps.drain(..expired.saturating_sub(1));
        if let Some(collected) = last_collected(removed, added).filter(|run| run.end <= horizon) {
            let exact = horizon_entry.filter(|entry| entry.end == collected.end);
            self.early_times = vec![exact.unwrap_or(collected)];
            self.has_old_stamps = false;
        }
        self.early_times.retain(|run| run.end >= horizon);
        self.branch_points.retain(|&lsn| lsn >= horizon);
    }

    pub(crate) fn is_branch_point(&self, lsn: Lsn) -> bool {
        self.branch_points.binary_search(&lsn).is_ok()
    }

    /// Notes that the log has been cut at `lsn`, below its end.
    pub(crate) fn add_branch_point(&mut self, lsn: Lsn) {
        self.branch_points.retain(|&earlier| earlier < lsn);
        self.branch_points.push(lsn);
        self.branch_points.drain(..self.branch_points.len().saturating_sub(MOST_STAMPS));
    }

    /// Forgets all that lies above `lsn`. Whatever held of a later position by some time holds of `lsn`.
    pub(crate) fn cut_at(&mut self, lsn: Lsn) {
        self.stamps.truncate(self.stamps.partition_point(|stamp| stamp.lsn < lsn) + 1);
        self.stamps.iter_mut().for_each(|stamp| stamp.lsn = stamp.lsn.min(lsn));
        self.early_times.truncate(self.early_times.partition_point(|run| run.end < lsn) + 1);
        self.early_times.iter_mut().for_each(|run| run.end = run.end.min(lsn));
    }

    /// Notes that an attach index is proposed, and stamps the former owner's last commit.
    pub(crate) fn inherit(&mut self, now: Moment, durable: Lsn) {
        self.measured_ms = now.measured_ms;
        self.stamp(now, durable);
    }

    /// Notes that `durable` is durable by now.
    pub(crate) fn stamp(&mut self, now: Moment, durable: Lsn) {
        self.limit_to_present(now);
        if self.stamps.last().is_some_and(|last| last.lsn >= durable) {
            return;
        }
        // Retention counts in seconds, so one stamp for each second is enough.
        while self.stamps.pop_if(|it| it.measured_ms / 1000 >= now.measured_ms / 1000).is_some() {}
        self.push(Stamp {
            seconds: now.latest_seconds,
            lsn: durable,
            measured_ms: now.measured_ms,
        });
    }

    /// A stamp that a wrong clock has left in the future would hold retention up until then.
    fn limit_to_present(&mut self, now: Moment) {
        for stamp in &mut self.stamps {
            stamp.seconds = stamp.seconds.min(now.latest_seconds);
        }
    }

    /// Adds the newest stamp. If there is no room, it drops the one that leaves the smallest gap for its age.
    fn push(&mut self, newest: Stamp) {
        let gap = |at: usize| {
            let next_ms = self.stamps[at + 1].measured_ms;
            let age_ms = newest.measured_ms.saturating_sub(next_ms);
            (next_ms - self.stamps[at - 1].measured_ms) as f64 / (age_ms as f64 + 1000.0)
        };
        if self.stamps.len() >= MOST_STAMPS
            && let Some(at) = (1..self.stamps.len() - 1).min_by(|&a, &b| gap(a).total_cmp(&gap(b)))
        {
            self.stamps.remove(at);
        }
        self.stamps.push(newest);
    }

    /// Appends the `timeline` of `docs/formats.md`.
    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.measured_ms);
        put_rows(out, self.stamps.iter().map(|it| [it.lsn.0, it.seconds, it.measured_ms]));
        let has_branch_points = !self.branch_points.is_empty();
        out.push(u8::from(self.has_old_stamps) | u8::from(has_branch_points) << 1);
        put_rows(out, self.early_times.iter().map(|run| [run.end.0, run.unix_ms]));
        if has_branch_points {
            put_rows(out, self.branch_points.iter().map(|lsn| [lsn.0]));
        }
    }

    pub(crate) fn decode(fields: &mut Cursor<'_>) -> Result<Timeline, Malformed> {
        let measured_ms = fields.varint()?;
        let stamps = rows(fields, |[lsn, seconds, measured_ms]| Stamp {
            seconds,
            lsn: Lsn(lsn),
            measured_ms,
        })?;
        let (has_old_stamps, has_branch_points) = match fields.u8()? {
            flags @ 0..4 => (flags & 1 != 0, flags & 2 != 0),
            _ => return Err(Malformed("its early times are of no known kind")),
        };
        let early_times = rows(fields, |[end, unix_ms]| TimeRun { end: Lsn(end), unix_ms })?;
        let branch_points =
            if has_branch_points { rows(fields, |[lsn]| Lsn(lsn))? } else { Vec::new() };
        Ok(Timeline { measured_ms, stamps, early_times, has_old_stamps, branch_points })
    }
}

/// The end and the highest time of the last dated stratum that is removed, and not merged into another.
fn last_collected(removed: &[Stratum], added: &[Stratum]) -> Option<TimeRun> {
    let deltas = added.iter().filter(|stratum| stratum.kind() == StratumKind::Delta);
    let kept_from = deltas.map(Stratum::start).min().unwrap_or(Lsn(u64::MAX));
    let run = |it: &Stratum| Some(TimeRun { end: it.end(), unix_ms: it.times()?.highest_ms });
    removed.iter().filter_map(run).filter(|run| run.end <= kept_from).max_by_key(|run| run.end)
}

/// Writes a count, and then each number as its distance above the same column of the row before.
fn put_rows<const N: usize>(out: &mut Vec<u8>, rows: impl ExactSizeIterator<Item = [u64; N]>) {
    put_varint(out, rows.len() as u64);
    let mut previous = [0; N];
    for row in rows {
        (0..N).for_each(|column| put_varint(out, row[column] - previous[column]));
        previous = row;
    }
}

fn rows<const N: usize, T>(
    fields: &mut Cursor<'_>,
    item: impl Fn([u64; N]) -> T,
) -> Result<Vec<T>, Malformed> {
    let count = fields.varint()?;
    if count > MOST_STAMPS as u64 {
        return Err(Malformed("it has too many time stamps"));
    }
    let mut row = [0u64; N];
    let next_row = |_| {
        for number in &mut row {
            let sum = number.checked_add(fields.varint()?);
            *number = sum.ok_or(Malformed("a time stamp is too large"))?;
        }
        Ok(item(row))
    };
    (0..count).map(next_row).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: u64 = 24 * 60 * 60;

    fn at(seconds: u64) -> Moment {
        let ms = 1000 * seconds;
        Moment { measured_ms: ms, local_ms: ms, earliest_seconds: seconds, latest_seconds: seconds }
    }

    fn reread(timeline: &Timeline) -> Timeline {
        let mut encoded = Vec::new();
        timeline.encode(&mut encoded);
        Timeline::decode(&mut Cursor::new(&encoded)).unwrap()
    }

    #[test]
    fn a_month_of_commits_never_expires_early_and_at_most_a_tenth_of_the_period_late() {
        let mut timeline = Timeline::first(at(0));
        let now = 30 * DAY;
        for seconds in (0..=now).step_by(60) {
            timeline.propose(at(seconds), Lsn(0), &[], &[], None);
            timeline.stamp(at(seconds), Lsn(seconds));
        }
        assert_eq!(timeline.stamps.len(), MOST_STAMPS);
        assert_eq!(reread(&timeline), timeline);
        for period in (0..=now).step_by(60) {
            let age = now - timeline.older_than(period, at(now + 1)).unwrap().0;
            assert!((period..=period + period / 10).contains(&age), "{period}: {age}");
        }
    }

    #[test]
    fn old_stamps_keep_their_times_and_the_pending_and_undated_ones_get_one() {
        let stamp = |seconds, lsn| Stamp { seconds, lsn: Lsn(lsn), measured_ms: 100_000 * lsn };
        let stored = [stamp(100, 1), stamp(OLD_UNDATED + 200, 2), stamp(OLD_PENDING + 300, 3)];
        for (stored, last_ms) in [(&stored[..], 300_999), (&stored[..2], 305_999)] {
            let timeline = reread(&Timeline::upgraded(stored, 300_000, Lsn(3), 305));
            let times = timeline.early_times().iter().map(|run| (run.end.0, run.unix_ms));
            assert_eq!(Vec::from_iter(times), [(1, 100_999), (2, 205_999), (3, last_ms)]);
            assert!(timeline.has_old_stamps());
            assert_eq!(timeline.older_than(150, at(400)), Some(Lsn(2)));
        }
    }
}
