//! Keeps tenants from servers that have said that they have no memory for them.
//!
//! Only a server knows what an index takes, so the controller learns of a lack of room from refusals.
//! A refused attach has fenced nobody. A tenant that fits nowhere is offered to each server in turn,
//! for as long as that takes.
//!
//! A server lets the tenants that it is given as it starts fill all of its memory for indexes, which
//! leaves none to write. So a tenant that is waiting for room is not among them, and comes after them.

use std::time::Duration;

use tidewell_types::{Error, NO_ROOM_FOR_TENANT, ServerId, TenantName};
use tokio::time::Instant;

use super::Placement;
use crate::records::Life;

/// After this long a server is asked again.
const REFUSAL_MEMORY: Duration = Duration::from_secs(30);
/// The time that a restarted server has to take its own tenants back. The last of them are refused at
/// first, and tried again 5 s later. The controller is not told when they have all been attached.
const HEAD_START: Duration = Duration::from_secs(30);

/// That refusal is `unavailable` like any passing one, so only its words tell it.
pub(crate) fn is_lack_of_room(failure: &Error) -> bool {
    failure.message.contains(NO_ROOM_FOR_TENANT)
}

impl Placement {
    pub(crate) fn note_lack_of_room(&mut self, name: &TenantName, server: ServerId, now: Instant) {
        self.refusals.insert((name.clone(), server), now);
        // A planned move is refused while its tenant is still recorded on another server.
        let record = self.record(name).filter(|record| record.server == server);
        if record.is_some_and(|record| matches!(record.life, Life::Attaching(_))) {
            self.waiting_for_room.insert(name.clone(), server);
        }
    }

    /// Gives the tenants that a new run of a server has to take back a head start, if there are any.
    pub(super) fn note_start(&mut self, server: ServerId, now: Instant) {
        let mut names = self.owned.get(&server).into_iter().flat_map(|owned| owned.keys());
        if names.any(|name| !self.waiting_for_room.contains_key(name)) {
            self.restarts.insert(server, now);
        }
    }

    /// Whether the tenant is waiting for room on a server whose own tenants still have their head start.
    pub(super) fn must_let_residents_pass(&self, name: &TenantName, now: Instant) -> bool {
        let record = self.waiting_for_room.get(name).and_then(|_| self.record(name));
        let restart = record.and_then(|record| self.restarts.get(&record.server));
        restart.is_some_and(|&at| now < at + HEAD_START)
    }

    pub(crate) fn forget_old_refusals(&mut self, now: Instant) {
        self.refusals.retain(|_, &mut at| now - at < REFUSAL_MEMORY);
        self.restarts.retain(|_, &mut at| now < at + HEAD_START);
    }

    pub(super) fn may_have_room(&self, name: &TenantName, server: ServerId) -> bool {
        self.refusals.is_empty() || !self.refusals.contains_key(&(name.clone(), server))
    }

    /// Whether the last word of the tenant's server is that it has no room. A call that failed while
    /// the server was down replaces that failure, and no call renews it during a head start.
    fn stands_refused(&self, name: &TenantName, server: ServerId, now: Instant) -> bool {
        let failure = self.unfinished.get(name).and_then(Option::as_ref);
        failure.is_some_and(is_lack_of_room)
            || self.waiting_for_room.get(name) == Some(&server)
                && self.must_let_residents_pass(name, now)
    }

    /// Gives a tenant that its server has refused to one that has not, unless a user chose that server
    /// for its creation. The last resort is a former owner that is being drained: it has not been told
    /// to let go, so its drain has not ended.
    pub(super) fn hand_over_if_refused(&mut self, name: &TenantName, now: Instant) {
        let Some(record) = self.record(name).filter(|it| self.stands_refused(name, it.server, now))
        else {
            return;
        };
        let may_move = matches!(
            (record.life, record.pin),
            (Life::Attaching(_), _) | (Life::Creating(_), None)
        );
        let may_take = |id: &ServerId| *id != record.server && self.may_have_room(name, *id);
        let takers = self.roster.takers(now).filter(may_take);
        let formers = record.former.iter().map(|&(id, _)| id).filter(may_take);
        let next = (takers.min_by_key(|&id| self.roster.burden(id).weight))
            .or_else(|| formers.rev().find(|&id| self.roster.is_well(id, now)));
        if let Some(next) = next.filter(|_| may_move) {
            tracing::warn!(tenant = %name, from = %record.server, to = %next, "a server has no room");
            self.transfer(name, record.clone(), next);
        }
    }
}
