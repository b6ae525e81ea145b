//! Keeps tenants from servers that have said that they have no memory for them.
//!
//! Only a server knows what an index takes, so the controller learns of a lack of room from refusals.
//! A refused attach has fenced nobody. A tenant that fits nowhere is offered to each server in turn,
//! for as long as that takes.
//!
//! A server lets the tenants that it is given as it starts fill all of its memory for indexes, which
//! leaves none to write. So a tenant that is waiting for room is not among them, and comes after them.

use std::collections::HashMap;
use std::time::Duration;

use tidewell_protocol::control::Obstacle;
use tidewell_protocol::http::MoveReason;
use tidewell_types::{ServerId, TenantName};
use tokio::time::Instant;

use super::Placement;
use crate::scheduler::Scheduler;
use crate::tenant::{Event, Job, Tenant};

/// After this long a server is asked again.
const REFUSAL_MEMORY: Duration = Duration::from_secs(30);
/// The time that a restarted server has to take its own tenants back.
const HEAD_START: Duration = Duration::from_secs(30);
/// An attach reserves more than its tenant keeps, so a full server refuses the last of its own tenants
/// while the others are loading. For this long after its start, such a refusal is only tried again.
const SECOND_CHANCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Room {
    /// When a server last had no room for a tenant.
    refusals: HashMap<(TenantName, ServerId), Instant>,
    /// When each server last started with tenants of its own to take back.
    restarts: HashMap<ServerId, Instant>,
}

impl Room {
    pub(super) fn forget_old(&mut self, now: Instant) {
        self.refusals.retain(|_, &mut at| now - at < REFUSAL_MEMORY);
        self.restarts.retain(|_, &mut at| now < at + HEAD_START);
    }
}

impl Placement {
    pub(crate) fn note_lack_of_room(&mut self, name: &TenantName, server: ServerId, now: Instant) {
        self.room.refusals.insert((name.clone(), server), now);
    }

    pub(super) fn may_have_room(&self, name: &TenantName, server: ServerId) -> bool {
        self.room.refusals.is_empty() || !self.room.refusals.contains_key(&(name.clone(), server))
    }

    /// Gives the tenants that a new run of a server has to take back a head start, if there are any.
    /// The last run's refusals no longer count, since it may only have been stopping.
    pub(super) fn note_start(&mut self, server: ServerId, now: Instant) {
        self.room.refusals.retain(|&(_, refuser), _| refuser != server);
        if self.owned_by(server).any(|(name, _)| self.tenants[name].refused_by().is_none()) {
            self.room.restarts.insert(server, now);
        }
    }

    /// Whether the server has only just restarted, and the tenant is not known to lack room.
    pub(super) fn is_taking_back(&self, name: &TenantName, server: ServerId, now: Instant) -> bool {
        self.room.restarts.get(&server).is_some_and(|&at| now < at + SECOND_CHANCE)
            && self.tenants[name].refused_by().is_none()
    }

    /// Whether the tenant is waiting for room on a server whose own tenants still have their head start.
    pub(super) fn must_let_residents_pass(&self, tenant: &Tenant, now: Instant) -> bool {
        let restart = tenant.refused_by().and_then(|_| self.room.restarts.get(&tenant.server()));
        restart.is_some_and(|&at| now < at + HEAD_START)
    }

    /// Whether the last word of the tenant's server is that it has no room. A restart clears the
    /// obstacle, and no call finds it again during a head start.
    fn stands_refused(&self, tenant: &Tenant, now: Instant) -> bool {
        matches!(tenant.obstacle(), Some(Obstacle::NoRoom { .. }))
            || tenant.refused_by() == Some(tenant.server())
                && self.must_let_residents_pass(tenant, now)
    }

    /// Gives a tenant that its server has refused to one that has not, unless a user chose that server
    /// for its creation. The last resort is a former owner that is being drained: it has not been told
    /// to let go, so its drain has not ended.
    pub(super) fn hand_over_if_refused(&mut self, name: &TenantName, now: Instant) {
        let Some(tenant) = self.tenant(name).filter(|it| self.stands_refused(it, now)) else {
            return;
        };
        if tenant.pin.is_some() && tenant.job().is_some_and(Job::is_creation) {
            return;
        }
        let (from, weight) = (tenant.server(), self.weight(name));
        let may_take = |id| id != from && self.may_have_room(name, id);
        let formers = tenant.former_servers().filter(|&id| self.roster.is_well(id, now));
        let formers = Scheduler::among(&self.roster, formers);
        let takers = Scheduler::among(&self.roster, self.roster.takers(now));
        if let Some(to) = [takers, formers].iter().find_map(|it| it.pick(weight, may_take)) {
            tracing::warn!(tenant = %name, %from, %to, "a server has no room");
            self.explain_move(name, MoveReason::NoRoom);
            self.apply(name, Event::Moved { to, is_planned: true }, now);
        }
    }
}
