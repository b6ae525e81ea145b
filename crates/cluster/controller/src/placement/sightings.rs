//! Rules out that a move has finished without the leader, so that a route may be confirmed.
//!
//! A target opens on the old owner's notice, which is written no sooner than [`NOTICE_DELAY`] after
//! that owner's end (S6). So for a lease's length after the owner was last known not to have ended,
//! no later generation has answered. The arrival of a heartbeat shows no such time, since it may have
//! been long on its way. The renewal's stamp that it repeats does.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use tidewell_protocol::control::{Heartbeat, NOTICE_DELAY};
use tidewell_resources::{Clocks, SuspendDetector};
use tidewell_types::{Generation, SERVING_LEASE, SERVING_LEASE_WAIT, ServerId, TenantName};
use tokio::time::Instant;

use crate::tenant::Owner;

const _: () = assert!(SERVING_LEASE_WAIT.as_millis() <= NOTICE_DELAY.as_millis());

/// The latest [`Sighting`] of each server in this term.
pub(super) struct Sightings {
    term_began: Instant,
    suspensions: SuspendDetector,
    servers: HashMap<ServerId, Sighting>,
}

#[derive(Default)]
struct Sighting {
    /// The server has reported every attachment that had ended by this time.
    at: Option<Instant>,
    handing_over: HashSet<(TenantName, Generation)>,
}

impl Sightings {
    pub(super) fn new(clocks: Clocks, term_began: Instant) -> Sightings {
        Sightings { term_began, suspensions: SuspendDetector::new(clocks), servers: HashMap::new() }
    }

    /// The stamp for a renewal that is composed now.
    pub(super) fn stamp(&self, now: Instant) -> u64 {
        (now - self.term_began).as_millis() as u64
    }

    /// Takes in a heartbeat, and says whether that has made the server's sighting recent again.
    pub(super) fn note(&mut self, heartbeat: &Heartbeat, now: Instant) -> bool {
        let was_recent = self.is_recent(heartbeat.server, now);
        let stamp = heartbeat.stamp.filter(|&stamp| stamp <= self.stamp(now));
        let at = stamp.map(|stamp| self.term_began + Duration::from_millis(stamp));
        let known = self.servers.entry(heartbeat.server).or_default();
        // Heartbeats overlap, and only one that is known to be later may shorten the list.
        if at > known.at {
            *known = Sighting { at, handing_over: HashSet::new() };
        }
        known.handing_over.extend(heartbeat.handing_over.iter().cloned());
        !was_recent && self.is_recent(heartbeat.server, now)
    }

    /// Whether no attachment of the server can have given notice of an end that it has not reported.
    pub(super) fn is_recent(&self, server: ServerId, now: Instant) -> bool {
        let at = self.servers.get(&server).and_then(|it| it.at);
        at.is_some_and(|at| now < at + SERVING_LEASE) && at > self.suspensions.last_resume()
    }

    /// Whether the owner has reported a hand-over, which may be that of an earlier leader's move.
    pub(super) fn is_handing_over(&self, name: &TenantName, owner: Owner) -> bool {
        let known = self.servers.get(&owner.server);
        known.is_some_and(|it| it.handing_over.contains(&(name.clone(), owner.generation)))
    }
}
