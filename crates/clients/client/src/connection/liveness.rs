//! Decides when a quiet server is pinged, and when it is given up.
//!
//! A request may rightly wait for many seconds, so silence alone proves nothing; an unanswered
//! ping does. The ping's time runs from when it was sent, so a client that was itself held up does
//! not blame the server. A connection that is owed nothing has no alarm.
//!
//! A ping cannot pass an append, and a proxy may take megabytes at once and pass them on slowly. So
//! a connection that replaces a silent one also gives its ping the time that its appends may need.

use std::time::Duration;

use tidewell_protocol::wire::Operation;
use tokio::time::Instant;

const PING_AFTER: Duration = Duration::from_millis(500);
/// From then on the calls that wait have their routes checked, since the leader fails a silent server
/// over sooner than its connections are given up.
const PING_OVERDUE: Duration = Duration::from_millis(400);
const PING_TIMEOUT: Duration = Duration::from_millis(1500);
/// The slowest path that log must get through.
const SLOWEST_BYTES_PER_MS: usize = 32;

/// How long a request may take to reach the server, beyond what a ping takes.
pub(crate) fn transfer_time(operation: &Operation) -> Duration {
    let Operation::Append { entries, .. } = operation else { return Duration::ZERO };
    Duration::from_millis((entries.len() / SLOWEST_BYTES_PER_MS) as u64)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Liveness {
    Idle,
    /// `has_sent` says whether anything has been sent since the server was last heard.
    Waiting {
        since: Instant,
        has_sent: bool,
    },
    Pinged {
        at: Instant,
        is_overdue: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Wait,
    Ping,
    Doubt,
    GiveUp,
}

impl Liveness {
    /// Something was sent. More requests do not put the alarm off.
    pub fn sent(&mut self, now: Instant) {
        match self {
            Liveness::Idle => *self = Liveness::Waiting { since: now, has_sent: true },
            Liveness::Waiting { has_sent, .. } => *has_sent = true,
            Liveness::Pinged { .. } => {}
        }
    }

    /// The server showed a sign of life.
    pub fn heard(&mut self, now: Instant) {
        *self = Liveness::Waiting { since: now, has_sent: false };
    }

    /// The ping that has just been sent may take this much longer.
    pub fn allow(&mut self, extra: Duration) {
        if let Liveness::Pinged { at, .. } = self {
            *at += extra;
        }
    }

    /// When [`Liveness::judge`] is next needed.
    pub fn alarm(self) -> Option<Instant> {
        match self {
            Liveness::Idle => None,
            Liveness::Waiting { since, .. } => Some(since + PING_AFTER),
            Liveness::Pinged { at, is_overdue: false } => Some(at + PING_OVERDUE),
            Liveness::Pinged { at, is_overdue: true } => Some(at + PING_TIMEOUT),
        }
    }

    /// `has_calls` says whether any call is still waiting.
    pub fn judge(&mut self, now: Instant, has_calls: bool) -> Verdict {
        if self.alarm().is_none_or(|alarm| now < alarm) {
            return Verdict::Wait;
        }
        let verdict;
        (*self, verdict) = match *self {
            Liveness::Pinged { at, is_overdue: false } => {
                (Liveness::Pinged { at, is_overdue: true }, Verdict::Doubt)
            }
            Liveness::Pinged { .. } => (*self, Verdict::GiveUp),
            Liveness::Waiting { has_sent: false, .. } if !has_calls => {
                (Liveness::Idle, Verdict::Wait)
            }
            _ => (Liveness::Pinged { at: now, is_overdue: false }, Verdict::Ping),
        };
        verdict
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_of_abandoned_requests_does_not_hide_silence() {
        let (start, mut liveness) = (Instant::now(), Liveness::Idle);
        let verdicts = [0, 499, 500, 900, 1999, 2000].map(|ms| {
            let now = start + Duration::from_millis(ms);
            liveness.sent(now);
            liveness.judge(now, false)
        });
        use Verdict::*;
        assert_eq!(verdicts, [Wait, Wait, Ping, Doubt, Wait, GiveUp]);
    }

    #[test]
    fn a_client_that_was_held_up_pings_before_it_gives_up() {
        let start = Instant::now();
        let mut liveness = Liveness::Waiting { since: start, has_sent: false };
        let late = start + Duration::from_secs(60);
        assert_eq!(liveness.judge(late, true), Verdict::Ping);
        liveness.heard(late + PING_TIMEOUT);
        assert_eq!(liveness.judge(late + PING_TIMEOUT, true), Verdict::Wait);
    }

    #[test]
    fn a_connection_that_is_owed_nothing_sets_no_alarm() {
        let start = Instant::now();
        let mut liveness = Liveness::Waiting { since: start, has_sent: false };
        assert_eq!(liveness.judge(start + PING_AFTER, false), Verdict::Wait);
        assert_eq!(liveness.alarm(), None);
    }
}
