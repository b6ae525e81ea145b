//! The signs by which a crash or a freeze is told within about a second.
//!
//! Overload must not look like either. So silence is a symptom only if it is sudden and complete: the
//! heartbeats had no gap lately, no probe was answered late, and none has been answered since.

use std::time::Duration;

use tidewell_protocol::http::Health;
use tokio::time::Instant;

use super::{Probed, Signs};

/// A heartbeat is late after one and a half periods. The server is then probed at once.
const LATE: Duration = Duration::from_millis(150);
/// A longer time between heartbeats is a gap. One lost packet costs 0.35 s.
const GAP: Duration = Duration::from_millis(500);
/// An earlier suspicion would not make the revocation effective any sooner than the attaches end.
const SUSPICIOUS_SILENCE: Duration = Duration::from_millis(750);
const FATAL_SILENCE: Duration = Duration::from_millis(1250);
/// The time that a supervisor has to start a crashed server again.
const FATAL_REFUSAL: Duration = Duration::from_millis(300);

/// Why a server whose heartbeats have stopped seems to be gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Symptom {
    /// Another run of it has said that it is starting.
    Restart,
    /// Its port took the controller's probes, and now refuses them.
    Refusal,
    Silence,
}

/// What the leader has made of a symptom. Any heartbeat ends it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Suspicion {
    /// Its tenants are revoked, but are still its own.
    Suspected,
    /// Its tenants go to the others.
    Condemned,
}

/// What has happened since a server's last heartbeat.
#[derive(Default)]
pub(super) struct Absence {
    refused_since: Option<Instant>,
    has_successor: bool,
    suspicion: Option<Suspicion>,
}

impl Signs {
    pub(super) fn end_absence(&mut self, now: Instant) {
        if now - self.heard > GAP {
            self.steady_from = now + self.failover;
        }
        self.absence = Absence::default();
    }

    /// Notes the first registration in this term of a run that earlier leaders have known for
    /// `uptime`. The time that it needed to find this leader is no gap, unless it was long.
    pub(crate) fn hear_again(&mut self, uptime: Duration, now: Instant) {
        let was_quick = now - self.heard < FATAL_SILENCE;
        self.hear(now);
        if was_quick {
            self.steady_from = now + self.failover.saturating_sub(uptime);
        }
    }

    pub(super) fn note_refusal(&mut self, probed: Probed, now: Instant) {
        let was_reachable = self.heard - self.answered < self.silence;
        match probed {
            Probed::Refused if was_reachable => _ = self.absence.refused_since.get_or_insert(now),
            Probed::Answered | Probed::Late => self.absence.refused_since = None,
            Probed::Refused | Probed::Unanswered => {}
        }
    }

    pub(crate) fn note_successor(&mut self) {
        self.absence.has_successor = true;
    }

    /// When this run was last heard, if another has said since then that it is starting.
    pub(crate) fn restarting_since(&self) -> Option<Instant> {
        self.absence.has_successor.then_some(self.heard)
    }

    pub(crate) fn has_started_after(&self, time: Instant) -> bool {
        self.started > time
    }

    pub(crate) fn suspicion(&self) -> Option<Suspicion> {
        self.absence.suspicion
    }

    pub(crate) fn set_suspicion(&mut self, suspicion: Option<Suspicion>) {
        self.absence.suspicion = suspicion;
    }

    /// Whether its heartbeat is late, and an early verdict could still follow.
    pub(crate) fn is_overdue(&self, now: Instant) -> bool {
        (LATE..self.failover).contains(&(now - self.heard))
            && self.suspicion() != Some(Suspicion::Condemned)
    }

    /// Whether it is overdue, and has answered no probe since.
    pub(crate) fn is_unaccounted_for(&self, now: Instant) -> bool {
        self.is_overdue(now) && self.is_heard(now) && self.answered < self.heard + LATE
    }

    pub(crate) fn symptom(&self, now: Instant) -> Option<Symptom> {
        let is_sudden = self.steady_from <= self.heard && !self.is_crowded(now);
        let is_complete = self.answered < self.heard + LATE;
        if !self.is_overdue(now) {
            None
        } else if self.absence.has_successor {
            Some(Symptom::Restart)
        } else if self.absence.refused_since.is_some() {
            Some(Symptom::Refusal)
        } else {
            // A server that has not found this leader yet could show nothing of its steadiness.
            let is_sudden = is_sudden || self.heard == self.started;
            let is_silent = now - self.heard >= SUSPICIOUS_SILENCE && is_sudden && is_complete;
            is_silent.then_some(Symptom::Silence)
        }
    }

    /// Whether the symptom has lasted long enough for a verdict. A restart never has.
    pub(crate) fn is_fatal(&self, symptom: Symptom, now: Instant) -> bool {
        match symptom {
            Symptom::Restart => false,
            Symptom::Refusal => {
                self.absence.refused_since.is_some_and(|since| now - since >= FATAL_REFUSAL)
            }
            Symptom::Silence => now - self.heard >= FATAL_SILENCE,
        }
    }

    /// Whether its heartbeats show that the controller itself is neither held up nor cut off.
    pub(crate) fn is_steady(&self, now: Instant) -> bool {
        self.steady_from <= now && self.is_prompt(now) && self.health(now) == Health::Well
    }
}
