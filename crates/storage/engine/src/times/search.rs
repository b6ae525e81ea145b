//! Decides which position a time means, from the runs of a tenant's entries in the order of the log.

use tidewell_layer::TimeRange;
use tidewell_types::{Error, Lsn, TimeRun};

pub struct Search {
    unix_ms: u64,
    horizon: Lsn,
    /// The end of the last run that was visited.
    reached: Option<Lsn>,
    /// The last entry that is dated at or before the time.
    found: Option<Lsn>,
    /// The position just before the first entry that is dated after the time. Entries at or below the
    /// horizon do not count, so a wrong time does no more harm once its entry has expired.
    before_later: Option<Lsn>,
    /// The last run, that of `found`, and the two on either side of `before_later`.
    essentials: [Option<TimeRun>; 4],
}

impl Search {
    pub fn new(unix_ms: u64, horizon: Lsn) -> Search {
        Search {
            unix_ms,
            horizon,
            reached: None,
            found: None,
            before_later: None,
            essentials: [None; 4],
        }
    }

    /// A run that does not end above the one before is empty, and has no effect.
    pub fn visit(&mut self, run: TimeRun) {
        if Some(run.end) <= self.reached {
            return;
        }
        let [last, found, before_later, later] = &mut self.essentials;
        if run.unix_ms <= self.unix_ms {
            (self.found, *found) = (Some(run.end), Some(run));
        } else if run.end > self.horizon && self.before_later.is_none() {
            self.before_later = Some(self.reached.unwrap_or_default().max(self.horizon));
            (*before_later, *later) = (*last, Some(run));
        }
        (self.reached, *last) = (Some(run.end), Some(run));
    }

    /// Visits a whole stratum by the range of its times. If that is not enough it returns false, and
    /// each run must be visited. `is_outdone` says that a later entry is dated at or before the time.
    pub fn pass(&mut self, end: Lsn, times: Option<TimeRange>, is_outdone: bool) -> bool {
        let Some(TimeRange { lowest_ms, highest_ms }) = times else { return true };
        let is_on_one_side = !(lowest_ms..highest_ms).contains(&self.unix_ms);
        let is_irrelevant = is_outdone && (self.before_later.is_some() || end <= self.horizon);
        if is_on_one_side || is_irrelevant {
            self.visit(TimeRun { end, unix_ms: highest_ms });
        }
        is_on_one_side || is_irrelevant
    }

    /// The few runs that take any search to the same result as all that this one has visited.
    pub fn essentials(self) -> impl Iterator<Item = TimeRun> {
        let mut runs = self.essentials;
        runs.sort_by_key(|run| run.map(|run| run.end));
        runs.into_iter().flatten()
    }

    /// Whether an entry above `lsn` is dated at or before the time.
    pub fn is_above(&self, lsn: Lsn) -> bool {
        self.found > Some(lsn)
    }

    pub fn finish(self) -> Result<Lsn, Error> {
        match (self.found.filter(|&found| found >= self.horizon), self.before_later) {
            (None, _) => Err(Error::below_horizon("that time is before the history that is kept")),
            (Some(found), Some(before)) if before < found => Err(Error::conflict(format!(
                "that time could mean position {before} or position {found}: the entry after \
                 {before} is dated later, but entry {found} is not; give a position instead"
            ))),
            (Some(found), _) => Ok(found),
        }
    }
}
