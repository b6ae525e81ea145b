//! What the controller has seen of one server lately, and what follows from that.
//!
//! Three things are watched apart, since each can fail alone: its heartbeats arrive, it answers the
//! controller, and it reaches the store. Every verdict follows from when each last worked.

use std::time::Duration;

use tidewell_protocol::control::StoreReach;
use tidewell_protocol::http::Health;
use tokio::time::Instant;

use crate::config::Timing;

/// How a server met the controller's last question.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Probed {
    Answered,
    /// Its machine said that nothing listens there. So the network works, and the server is dead.
    Refused,
    Unanswered,
}

pub(crate) struct Signs {
    silence: Duration,
    failover: Duration,
    heard: Instant,
    answered: Instant,
    probed: Probed,
    store: StoreReach,
    /// Since when heartbeats have said `store`.
    store_since: Instant,
    /// It has been well from then until its last sign.
    well_since: Instant,
}

impl Signs {
    /// The signs of a server that is taken to be well as of `now`.
    pub(crate) fn new(&Timing { silence, failover, .. }: &Timing, now: Instant) -> Signs {
        Signs {
            silence,
            failover,
            heard: now,
            answered: now,
            probed: Probed::Answered,
            store: StoreReach::Untested,
            store_since: now,
            well_since: now,
        }
    }

    pub(crate) fn hear(&mut self, store: StoreReach, now: Instant) {
        self.note_any_gap(now);
        self.heard = now;
        if store != self.store {
            (self.store, self.store_since) = (store, now);
        }
    }

    pub(crate) fn probe(&mut self, probed: Probed, now: Instant) {
        self.note_any_gap(now);
        self.probed = probed;
        if probed == Probed::Answered {
            self.answered = now;
        }
    }

    fn note_any_gap(&mut self, now: Instant) {
        if self.health(now) != Health::Well {
            self.well_since = now;
        }
    }

    pub(crate) fn health(&self, now: Instant) -> Health {
        if now - self.heard >= self.silence {
            Health::Silent
        } else if self.probed != Probed::Answered && now - self.answered >= self.silence {
            Health::Unreachable
        } else if self.store == StoreReach::Lost {
            Health::Storeless
        } else {
            Health::Well
        }
    }

    /// What it suffers from, if that has lasted long enough for its tenants to leave.
    pub(crate) fn failure(&self, now: Instant) -> Option<Health> {
        let health = self.health(now);
        let lasted = match health {
            Health::Well => return None,
            Health::Silent => now - self.heard,
            // It is running, and may only be very busy.
            Health::Unreachable => (now - self.answered) / 2,
            Health::Storeless => now - self.store_since,
        };
        Some(health).filter(|_| lasted >= self.failover)
    }

    pub(crate) fn is_surely_dead(&self, now: Instant) -> bool {
        self.probed == Probed::Refused && self.health(now) == Health::Silent
    }

    /// For how long it has been well without a break.
    pub(crate) fn well_for(&self, now: Instant) -> Option<Duration> {
        (self.health(now) == Health::Well).then(|| now - self.well_since)
    }

    /// Whether it has had, for as long as a failover takes, what a server with `failure` lacks.
    pub(crate) fn is_witness_to(&self, failure: Health, now: Instant) -> bool {
        let has_store = self.store == StoreReach::Proved && now - self.store_since >= self.failover;
        self.well_for(now) >= Some(self.failover) && (has_store || failure != Health::Storeless)
    }
}
