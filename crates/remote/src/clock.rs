//! Time for retention and for `lsn-at`, from clocks that may be wrong.
//!
//! There are three: the local wall clock, the store's, and the monotonic one, which tells no time
//! but shows when the wall clock steps. A position is dated by the latest time that any of them
//! allows, and judged by the earliest. So a wrong clock makes history seem younger than it is.
//!
//! - While the two wall clocks disagree, nothing is dated.
//! - A step of both is believed only once it has lasted as long as it is large. Until then the time
//!   may be that from before the step, or that from after it.
//! - A process cannot see a step that came before its start. So an attachment never dates a position
//!   earlier than a stamp that it inherited, and expires only what its [`Tenure`] allows.

use std::time::Duration;

use parking_lot::Mutex;
use tidewell_types::Lsn;
use tokio::time::Instant;

use crate::index::{Index, StampTime, Timeline};
use crate::store::Store;

const HOUR_SECONDS: u64 = 60 * 60;
const DAY_SECONDS: u64 = 24 * HOUR_SECONDS;
/// S3 refuses a request from a clock that is further off than this.
pub(crate) const MOST_SKEW_SECONDS: u64 = 15 * 60;
/// Wall clocks tell whole seconds, so readings of one steady clock differ by less than this.
const JITTER_MS: u64 = 2000;
/// A smaller step forward is taken as possibly true even after it has been undone, since a machine
/// that was suspended for a moment and then set back a little would look the same.
const LEAST_EXCURSION_MS: i64 = 60_000;
const MOST_EXCURSIONS: usize = 16;

/// One process's record of how its wall clock has stepped.
pub(crate) struct Clock {
    origin: Instant,
    steps: Mutex<Option<Steps>>,
}

impl Clock {
    pub(crate) fn new() -> Clock {
        Clock { origin: Instant::now(), steps: Mutex::default() }
    }
}

/// An *offset* is the wall clock less the monotonic one, in milliseconds. Only a step changes it.
struct Steps {
    believed: i64,
    /// The highest offset that may be true.
    highest: i64,
    present: i64,
    present_since: Duration,
    /// `present` and `highest` as they were before each large step forward that is not believed yet.
    excursions: Vec<(i64, i64)>,
}

impl Steps {
    fn believing(offset: i64, uptime: Duration) -> Steps {
        let (believed, highest, present) = (offset, offset, offset);
        Steps { believed, highest, present, present_since: uptime, excursions: Vec::new() }
    }

    fn observe(&mut self, offset: i64, uptime: Duration) {
        let is_near = |other: i64| offset.abs_diff(other) < JITTER_MS;
        if !is_near(self.present) {
            if let Some(at) = self.excursions.iter().position(|&(before, _)| is_near(before)) {
                // A clock that comes back to just where it was has been corrected.
                self.highest = self.excursions[at].1;
                self.excursions.truncate(at);
            } else if offset - self.present > LEAST_EXCURSION_MS
                && self.excursions.len() < MOST_EXCURSIONS
            {
                self.excursions.push((self.present, self.highest));
            }
            (self.present, self.present_since) = (offset, uptime);
        }
        self.highest = self.highest.max(offset);
        let step_seconds = self.highest.abs_diff(self.believed.min(offset)) / 1000;
        let probation = Duration::from_secs(step_seconds.clamp(HOUR_SECONDS, 30 * DAY_SECONDS));
        if uptime.saturating_sub(self.present_since) >= probation {
            *self = Steps::believing(offset, uptime);
        }
    }
}

/// What the clocks say, in Unix seconds.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    /// A time that has certainly been reached. It takes both wall clocks to know one.
    earliest: Option<u64>,
    /// `None` while the wall clocks disagree.
    stamp: Option<StampTime>,
}

/// What an attachment may do with time, given the stamps that it inherited.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Tenure {
    began: Instant,
    /// The last inherited stamp before any gap that is in doubt.
    undoubted_seconds: u64,
    /// How long it doubts the time since then, which is only the clocks' word.
    probation_seconds: u64,
    /// It dates nothing earlier than this, for its own clocks may be the ones that are wrong.
    floor_seconds: u64,
}

impl Tenure {
    /// That of an attachment which begins now, and found this timeline.
    ///
    /// A gap after a stamp may be a step of the clocks. It is in doubt for as long as it is large, but
    /// at most a day, counted from its end. So a commit and a restart do not shorten the wait.
    pub(crate) fn begin(store: &Store, inherited: &Timeline) -> Tenure {
        let (now, inherited_seconds) = (store.latest_wall_seconds(), inherited.last_seconds());
        let times = Vec::from_iter(inherited.times().chain([now]));
        let (mut undoubted_seconds, mut probation_seconds) = (inherited_seconds, HOUR_SECONDS);
        for (&start, &end) in times.iter().zip(&times[1..]) {
            let gap_seconds = end.saturating_sub(start).min(DAY_SECONDS);
            let doubt_seconds = gap_seconds.saturating_sub(now.saturating_sub(end));
            if doubt_seconds > HOUR_SECONDS {
                undoubted_seconds = undoubted_seconds.min(start);
                probation_seconds = probation_seconds.max(doubt_seconds);
            }
        }
        Tenure {
            began: Instant::now(),
            undoubted_seconds,
            probation_seconds,
            floor_seconds: if store.options().drops_future_stamps { 0 } else { inherited_seconds },
        }
    }

    /// The same, counted from now.
    pub(crate) fn renewed(self) -> Tenure {
        Tenure { began: Instant::now(), ..self }
    }

    /// The time to date a position with that is durable now, if one can be trusted.
    pub(crate) fn stamp_time(&self, store: &Store) -> Option<StampTime> {
        store.read_clocks().stamp.filter(|time| time.seconds >= self.floor_seconds)
    }

    /// Whether a missing [`Tenure::stamp_time`] means a wrong clock, and not just a little skew.
    pub(crate) fn meets_a_wrong_clock(&self, store: &Store) -> bool {
        let skew_seconds = LEAST_EXCURSION_MS as u64 / 1000;
        let is_close = |time: StampTime| time.seconds + skew_seconds >= self.floor_seconds;
        !store.read_clocks().stamp.is_some_and(is_close)
    }

    /// The time by which history is judged when the clocks have reached `earliest`.
    ///
    /// A period that is no longer than the probation is counted by the monotonic clock alone. After
    /// an hour the time before the gaps is believed, as it is when there are none. Otherwise a machine
    /// that is off for longer than it is on would keep all history for ever.
    fn expiry_seconds(&self, earliest: u64, period_seconds: u64) -> Option<u64> {
        let held_seconds = self.began.elapsed().as_secs();
        if held_seconds >= period_seconds.min(self.probation_seconds) {
            return Some(earliest);
        }
        (held_seconds >= HOUR_SECONDS).then(|| earliest.min(self.undoubted_seconds + held_seconds))
    }
}

/// Whether `lsn-at` finds an index's durable position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dating {
    /// It does.
    Done,
    /// It does not, and any commit would put that right.
    Due,
    /// It has no stamp, and the wall clocks disagree. The store's may have been corrected since its last reply.
    AwaitsAgreement,
    /// The last stamp may be in the future, and cannot be replaced yet.
    AwaitsTime,
}

impl Store {
    /// Where the tenant's retention lets its horizon go now. It makes no request.
    ///
    /// The answer is between the index's horizon and its durable position.
    pub fn retention_horizon(&self, index: &Index) -> Lsn {
        let period_seconds = index.settings().retention.min_seconds();
        let known = index.tenure().zip(self.read_clocks().earliest);
        let now = known.and_then(|(tenure, now)| tenure.expiry_seconds(now, period_seconds));
        index.retention_horizon(now)
    }

    /// Whether the durable position of an attachment's index has a time. It makes no request.
    pub fn dating(&self, index: &Index) -> Dating {
        let is_found_at = |seconds| index.lsn_at(seconds) == Some(index.durable().lsn);
        let Reading { earliest, stamp } = self.read_clocks();
        let reached = stamp.map(|time| time.believed_seconds).or(earliest);
        // A stamp is always a little later than the earliest clock.
        if reached.is_some_and(|seconds| is_found_at(seconds + LEAST_EXCURSION_MS as u64 / 1000)) {
            return Dating::Done;
        }
        match index.tenure().and_then(|tenure| tenure.stamp_time(self)) {
            Some(time) if !is_found_at(time.seconds) => Dating::Due,
            _ if stamp.is_none() && index.lsn_at(u64::MAX) != Some(index.durable().lsn) => {
                Dating::AwaitsAgreement
            }
            _ => Dating::AwaitsTime,
        }
    }

    /// The time to date a new tenant with. Nothing is lost if the empty log is dated too early.
    pub(crate) fn creation_seconds(&self) -> u64 {
        let Reading { earliest, stamp } = self.read_clocks();
        stamp.map(|time| time.seconds).or(earliest).unwrap_or(0)
    }

    /// The later of the two wall clocks, right or wrong.
    pub(crate) fn latest_wall_seconds(&self) -> u64 {
        (self.options().wall_clock)().max(self.bucket().clock_seconds().unwrap_or(0))
    }

    /// A time that the store gave earlier, by the local clock if the store's is now behind that.
    pub(crate) fn corrected_for_lag(&self, store_seconds: u64) -> u64 {
        let (local, remote) = ((self.options().wall_clock)(), self.bucket().clock_seconds());
        let lag_seconds = local.saturating_sub(remote.unwrap_or(local));
        let is_lag = (JITTER_MS / 1000..=MOST_SKEW_SECONDS).contains(&lag_seconds);
        store_seconds.saturating_add(if is_lag { lag_seconds } else { 0 })
    }

    /// Reads all three clocks, and notes any step.
    pub(crate) fn read_clocks(&self) -> Reading {
        let clock = self.clock();
        let mut steps = clock.steps.lock();
        // In this order, a delay between the readings cannot pass for a step forward.
        let (local, remote) = ((self.options().wall_clock)(), self.bucket().clock_seconds());
        let uptime = clock.origin.elapsed();
        let uptime_ms = uptime.as_millis() as i64;
        let seconds_at = |offset: i64| (offset + uptime_ms).max(0) as u64 / 1000;
        let agree = remote.is_none_or(|remote| remote.abs_diff(local) <= MOST_SKEW_SECONDS);
        if agree {
            let offset = local.min(1 << 40) as i64 * 1000 - uptime_ms;
            steps.get_or_insert_with(|| Steps::believing(offset, uptime)).observe(offset, uptime);
        }
        let Some(steps) = &*steps else { return Reading { earliest: None, stamp: None } };
        let believed_seconds = seconds_at(steps.believed);
        // An offset lacks the fraction of its second, which matters once the wall clock is behind it.
        let counted = seconds_at(steps.highest);
        let seconds = (counted + u64::from(counted > local)).max(local).max(remote.unwrap_or(0));
        Reading {
            earliest: remote.map(|remote| remote.min(local).min(believed_seconds)),
            stamp: agree.then_some(StampTime { seconds, believed_seconds }),
        }
    }
}
