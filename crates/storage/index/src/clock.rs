//! Time for retention and for `lsn-at`, from clocks that may be wrong.
//!
//! There are three: the local wall clock, the store's, and the monotonic one, which tells no time
//! but measures it, and shows when the wall clock steps.
//!
//! - History expires only once it is old by both wall clocks, and by the time that its owners have
//!   measured. So no wall clock can erase it, however wrong and for however long.
//! - A position is dated by the latest time that any clock allows. While the two wall clocks
//!   disagree, or are behind an earlier owner's, it is dated afterwards by measured time.
//! - A step of both is believed only once it has lasted as long as it is large. Until then the time
//!   may be that from before the step, or that from after it.
//! - `lsn-at` refuses a time if the next position may have been durable well before it.

use std::time::Duration;

use parking_lot::Mutex;
use tidewell_types::Lsn;
use tokio::time::Instant;

use crate::index::{Index, Timeline, UNDATED};
use crate::store::Store;

const HOUR_SECONDS: u64 = 60 * 60;
const DAY_SECONDS: u64 = 24 * HOUR_SECONDS;
/// S3 refuses a request from a clock that is further off than this.
pub(crate) const MOST_SKEW_SECONDS: u64 = 15 * 60;
/// Times that differ by no more than this are taken for a little skew. They raise no alert, and no lasting
/// doubt about an earlier commit.
pub(crate) const TOLERANCE_SECONDS: u64 = 60;
/// A commit is in doubt if its possible times span this much. Whole seconds and the way of a reply
/// can make a store whose clock is right seem 3 s behind.
pub(crate) const LEAST_DOUBT_SECONDS: u64 = 5;
/// An idle owner saves its measured time within this, and then whenever it has held the tenant twice
/// as long, but at least daily. That is 14 requests a second for 4,000 tenants that attach together.
const FIRST_SAVE: Duration = Duration::from_mins(10);
/// Each attachment in a row that has saved nothing halves that, down to a few seconds.
const MOST_HALVINGS: usize = 7;
const LONGEST_UNSAVED: Duration = Duration::from_secs(DAY_SECONDS);
/// Wall clocks tell whole seconds, so readings of one steady clock differ by less than this.
const JITTER_MS: u64 = 2000;
/// A smaller step forward is taken as possibly true even after it has been undone, since a machine
/// that was suspended for a moment and then set back a little would look the same. Commits are in
/// doubt meanwhile.
const LEAST_EXCURSION_MS: i64 = 1000 * TOLERANCE_SECONDS as i64;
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
    /// The earlier wall clock.
    earliest: u64,
    /// The later wall clock.
    latest: u64,
    /// The time if a recent step of the clocks was a fault. Otherwise about the same.
    believed: u64,
    /// `None` while the wall clocks disagree.
    wall: Option<WallTime>,
}

/// The time by wall clocks that agree, in Unix seconds.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WallTime {
    /// A time that has certainly not been passed.
    pub(crate) seconds: u64,
    /// The same, less the difference between the two clocks if that is more than a little skew.
    pub(crate) reached_seconds: u64,
    /// How far the store's clock may be behind `seconds`, if that is more than the second that an attach adds.
    pub(crate) store_lag_seconds: u64,
}

/// When something happens to a tenant, by every clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Moment {
    /// How long the tenant's owners have measured since its creation.
    pub(crate) measured_ms: u64,
    /// `None` if the wall clocks disagree, or are behind `floor_seconds`.
    pub(crate) wall: Option<WallTime>,
    /// The earlier wall clock, right or wrong.
    pub(crate) earliest_seconds: u64,
    /// The later one.
    pub(crate) latest_seconds: u64,
    /// The time if a recent step of the clocks was a fault.
    pub(crate) believed_seconds: u64,
    /// What an earlier owner's clocks had reached.
    pub(crate) floor_seconds: u64,
}

impl Moment {
    /// The time for a stamp.
    pub(crate) fn seconds(&self) -> u64 {
        let undated = UNDATED + (self.measured_ms / 1000).min(UNDATED - 1);
        self.wall.map_or(undated, |wall| wall.seconds)
    }
}

/// An attachment's count of time, which goes on from that in the root that it took over.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Tenure {
    began: Instant,
    inherited_ms: u64,
    /// It dates nothing earlier than this, for its own clocks may be the ones that are wrong.
    floor_seconds: u64,
    /// Its first save of measured time is due within this.
    first_save: Duration,
}

impl Tenure {
    /// That of an attachment which begins now. The timeline must have been written before now, so
    /// that no time is counted twice.
    pub(crate) fn begin(store: &Store, inherited: &Timeline) -> Tenure {
        let written = inherited.written();
        let is_vouched_for = store.options().drops_future_stamps;
        Tenure {
            began: Instant::now(),
            inherited_ms: written.measured_ms,
            floor_seconds: if is_vouched_for { 0 } else { written.reached_seconds },
            first_save: FIRST_SAVE,
        }
    }

    /// The same, after so many attachments in a row that made no commit.
    pub(crate) fn after_unsaved(self, attachments: usize) -> Tenure {
        Tenure { first_save: FIRST_SAVE / (1 << attachments.min(MOST_HALVINGS)), ..self }
    }

    fn measured_ms(&self) -> u64 {
        self.inherited_ms.saturating_add(self.began.elapsed().as_millis() as u64)
    }

    pub(crate) fn now(&self, store: &Store) -> Moment {
        let Reading { earliest, latest, believed, wall } = store.read_clocks();
        Moment {
            measured_ms: self.measured_ms(),
            wall: wall.filter(|wall| wall.seconds >= self.floor_seconds),
            earliest_seconds: earliest,
            latest_seconds: latest,
            believed_seconds: believed,
            floor_seconds: self.floor_seconds,
        }
    }

    /// Whether a missing [`Moment::wall`] means a wrong clock, and not just a little skew.
    pub(crate) fn meets_a_wrong_clock(&self, store: &Store) -> bool {
        let is_close = |wall: WallTime| wall.seconds + TOLERANCE_SECONDS >= self.floor_seconds;
        !store.read_clocks().wall.is_some_and(is_close)
    }
}

impl Index {
    /// When its owner should commit, if only to save the time that it has measured. A change of
    /// owner then loses at most ten minutes of that, or else at most half and at most a day.
    pub fn measured_time_due(&self) -> Option<Instant> {
        let (tenure, head) = (self.tenure()?, self.head());
        let saved_ms = head.timeline.written().measured_ms.saturating_sub(tenure.inherited_ms);
        let saved = Duration::from_millis(saved_ms);
        // The nonce is random, and keeps tenants that were attached together from committing together.
        let share = 512 + (head.nonce % 512) as u32;
        let least = if saved.is_zero() { tenure.first_save } else { FIRST_SAVE };
        Some(tenure.began + saved + saved.clamp(least, LONGEST_UNSAVED) * share / 1024)
    }
}

/// `lsn-at` has no answer that it can vouch for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the position at that time is not known, because a clock was wrong or the index was copied: \
     the next commit may have been made at any time from Unix second {from_seconds} on; ask for \
     an earlier time, or give a position"
)]
pub struct TimeInDoubt {
    /// The earliest time at which a later position may have been durable.
    pub from_seconds: u64,
}

/// Whether `lsn-at` finds an index's durable position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dating {
    /// It does.
    Done,
    /// It does not, or the next owner would have doubts about it, and any commit would put that right.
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
        // It takes both wall clocks to know a time that has been reached.
        let tenure = index.tenure().filter(|_| self.bucket().clock_seconds().is_some());
        index.retention_horizon(tenure.map(|tenure| tenure.now(self)))
    }

    /// What [`Index::lsn_at`] gives, unless a doubt about the time of a commit may make that too old by
    /// more than a tenth of its age. It makes no request.
    pub fn lsn_at(&self, index: &Index, unix_seconds: u64) -> Result<Option<Lsn>, TimeInDoubt> {
        // In this order, a delay between the readings raises no doubt.
        let measured_ms = index.tenure().map_or(0, |tenure| tenure.measured_ms());
        let Reading { earliest, latest, .. } = self.read_clocks();
        let allowed_seconds = earliest.saturating_sub(unix_seconds) / 10;
        match index.head().timeline.doubt_at(unix_seconds, latest, measured_ms) {
            Some(from_seconds) if unix_seconds.saturating_sub(from_seconds) >= allowed_seconds => {
                Err(TimeInDoubt { from_seconds })
            }
            _ => Ok(index.lsn_at(unix_seconds)),
        }
    }

    /// Whether the durable position of an attachment's index has a time. It makes no request.
    pub fn dating(&self, index: &Index) -> Dating {
        if index.head().timeline.has_unsaved_delay() {
            return Dating::Due;
        }
        let is_found_at = |seconds| index.lsn_at(seconds) == Some(index.durable().lsn);
        let Reading { believed, wall, .. } = self.read_clocks();
        // A stamp is always a little later than the earliest clock.
        if is_found_at(believed.saturating_add(TOLERANCE_SECONDS).min(UNDATED - 1)) {
            return Dating::Done;
        }
        match index.tenure().and_then(|tenure| tenure.now(self).wall) {
            Some(wall) if !is_found_at(wall.seconds) => Dating::Due,
            _ if wall.is_none() && !is_found_at(UNDATED - 1) => Dating::AwaitsAgreement,
            _ => Dating::AwaitsTime,
        }
    }

    /// The later of the two wall clocks, right or wrong.
    pub(crate) fn latest_wall_seconds(&self) -> u64 {
        (self.options().wall_clock)().max(self.bucket().clock_seconds().unwrap_or(0))
    }

    /// The store's clock, if the local one is within [`TOLERANCE_SECONDS`] of it.
    pub(crate) fn agreed_seconds(&self) -> Option<u64> {
        let local = (self.options().wall_clock)();
        self.bucket().clock_seconds().filter(|remote| remote.abs_diff(local) <= TOLERANCE_SECONDS)
    }

    /// How far the store's clock may be behind the local one, if that is more than jitter and they still agree.
    pub(crate) fn lag_seconds(&self) -> u64 {
        let local = (self.options().wall_clock)();
        let behind = |remote: Option<u64>| local.saturating_sub(remote.unwrap_or(local));
        // A reply that is very late is no disagreement, and must not cancel a true lag.
        let agree = behind(self.bucket().clock_seconds()) <= MOST_SKEW_SECONDS;
        let lag_seconds = behind(self.bucket().least_clock_seconds());
        if agree && lag_seconds >= JITTER_MS / 1000 { lag_seconds } else { 0 }
    }

    /// Reads all three clocks, and notes any step.
    pub(crate) fn read_clocks(&self) -> Reading {
        let clock = self.clock();
        let mut steps = clock.steps.lock();
        // In this order, a delay between the readings cannot pass for a step forward.
        let (local, remote) = ((self.options().wall_clock)(), self.bucket().clock_seconds());
        let (remote, uptime) = (remote.unwrap_or(local), clock.origin.elapsed());
        let least_remote = self.bucket().least_clock_seconds().unwrap_or(remote).min(remote);
        let uptime_ms = uptime.as_millis() as i64;
        let seconds_at = |offset: i64| (offset + uptime_ms).max(0) as u64 / 1000;
        let (earliest, latest) = (local.min(remote), local.max(remote));
        let agree = latest - earliest <= MOST_SKEW_SECONDS && latest < UNDATED / 2;
        if agree {
            let offset = local as i64 * 1000 - uptime_ms;
            steps.get_or_insert_with(|| Steps::believing(offset, uptime)).observe(offset, uptime);
        }
        let wall = steps.as_ref().filter(|_| agree).map(|steps| {
            // An offset lacks the fraction of its second, which matters once the wall clock is behind it.
            let counted = seconds_at(steps.highest);
            let seconds = (counted + u64::from(counted > local)).max(latest);
            let lag_seconds = Some(seconds - least_remote).filter(|&lag| lag >= JITTER_MS / 1000);
            // A little skew must not let the next owner move stamps back, which could make answers too new.
            let doubt_seconds = Some(latest - earliest).filter(|&apart| apart > TOLERANCE_SECONDS);
            WallTime {
                seconds,
                reached_seconds: seconds - doubt_seconds.unwrap_or(0),
                store_lag_seconds: lag_seconds.unwrap_or(0),
            }
        });
        let believed = steps.as_ref().map_or(earliest, |steps| seconds_at(steps.believed));
        Reading { earliest, latest, believed, wall }
    }
}
