//! Keeps overload from being taken for a failure, since a failover would only add to it.
//!
//! A leader that is behind with its own work hears heartbeats late or not at all, so for a while it
//! makes nothing of silence. And when a whole cluster restarts, the servers that are first take the
//! store and the leader from those that are last, so those get more time.

use std::time::Duration;

use tidewell_protocol::http::Health;
use tokio::time::Instant;

use super::Roster;
use crate::health::Signs;

/// How long a server may take to start, if most of the others have restarted with it.
const JOINT_RESTART_PATIENCE: Duration = Duration::from_secs(30);
/// For how long a leader that keeps lagging lets a server be silent, while it does hear the others.
const OWN_LAG_PATIENCE: Duration = Duration::from_secs(30);

impl Roster {
    /// Notes that the leader has kept a heartbeat waiting for long, or would have.
    pub(crate) fn note_own_lag(&mut self, now: Instant) {
        self.lagged_at = Some(now);
    }

    pub(super) fn has_lagged_lately(&self, now: Instant) -> bool {
        self.lagged_at.is_some_and(|at| now - at < self.timing.patience())
    }

    /// Whether a server's failure may be nothing but overload. A refused connection never is.
    pub(super) fn may_be_overload(&self, signs: &Signs, failure: Health, now: Instant) -> bool {
        matches!(failure, Health::Silent | Health::Unreachable)
            && !signs.is_surely_dead(now)
            && (self.may_be_own_lag(signs, now) || self.is_last_of_a_restart(signs, now))
    }

    fn may_be_own_lag(&self, signs: &Signs, now: Instant) -> bool {
        self.has_lagged_lately(now)
            && now.checked_sub(OWN_LAG_PATIENCE).is_none_or(|then| signs.is_heard(then))
    }

    fn is_last_of_a_restart(&self, signs: &Signs, now: Instant) -> bool {
        let ended = signs.restarting_since().filter(|&at| now - at < JOINT_RESTART_PATIENCE);
        let Some(ended) = ended.filter(|_| !signs.is_in_crash_loop(now)) else { return false };
        let well = || self.members().filter(|&(id, _)| self.is_well(id, now));
        2 * well().filter(|(_, it)| it.signs.has_started_after(ended)).count() > well().count()
    }
}
