//! Lets a planned move replace only an owner that hands the tenant over (rule 20).
//!
//! A move is prepared while the owner serves as usual, and may be given up at any point of that. Once
//! it is admitted, the name's state machine sees it through.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tidewell_protocol::control::Expect;
use tidewell_protocol::http::{Health, Migrate, MoveReason, Route};
use tidewell_types::{Error, Generation, ServerId, TenantName};
use tokio::time::Instant;

use super::Placement;
use crate::roster::Run;
use crate::tenant::{Event, HandOver, Owner, TenantState};

/// A move that is being prepared.
pub(crate) struct Preparation {
    pub(crate) flushed: Option<Flushed>,
    /// The generation of the tenant's head, if that has been read since the preparation began.
    pub(crate) stored: Option<Generation>,
    number: u64,
    rivals: Arc<Rivals>,
}

/// An owner that has flushed since the preparation began, and whose tenant the target expects.
#[derive(Clone, Copy)]
pub(crate) struct Flushed {
    pub(crate) owner: Owner,
    /// If not, its server is being removed, and it can only stop.
    pub(crate) can_commit: bool,
}

/// What the moves of one tenant share, for as long as any of them is being prepared.
#[derive(Default)]
pub(super) struct Rivals {
    begun: AtomicU64,
    /// The number and the target of the latest that a user has asked for and got.
    granted: Mutex<Option<(u64, ServerId)>>,
}

impl Preparation {
    /// Grants a user's move, unless one that began later has taken the tenant elsewhere. This one's
    /// sender may have given up long ago, and it must not undo a later request.
    pub(crate) fn grant(&self, name: &TenantName, target: ServerId) -> Result<(), Error> {
        let mut granted = self.rivals.granted.lock();
        match granted.filter(|&(number, other)| number > self.number && other != target) {
            Some((_, other)) => {
                Err(Error::conflict(format!("another request moved {name} to server {other}")))
            }
            None => {
                *granted = granted.max(Some((self.number, target)));
                Ok(())
            }
        }
    }
}

impl Placement {
    pub(crate) fn begin_preparation(&mut self, name: &TenantName) -> Preparation {
        self.preparations.retain(|_, alive| Arc::strong_count(alive) > 1);
        let rivals = self.preparations.entry(name.clone()).or_default().clone();
        Preparation {
            flushed: None,
            stored: None,
            number: rivals.begun.fetch_add(1, Relaxed),
            rivals,
        }
    }

    /// Whether the move may be made now. If not, the present owner has yet to flush or to open, and it is
    /// an error if that owner cannot be asked to.
    pub(crate) fn admit_move(
        &mut self,
        name: &TenantName,
        to: &Migrate,
        preparation: &Preparation,
        now: Instant,
    ) -> Result<bool, Error> {
        let tenant = self.movable(name)?;
        let owner @ Owner { server, .. } = tenant.newest();
        // An attachment that has not opened has acknowledged nothing. But a successor may have opened by
        // itself, and an old record may hide an owner, until the bucket shows that the attach is the newest.
        let is_newest = !tenant.is_unconfirmed()
            || tenant.is_unattachable()
            || preparation.stored.is_some_and(|stored| stored < owner.generation);
        let has_no_owner = tenant.is_between_owners() && is_newest && !tenant.may_open_alone();
        let is_serving = matches!(tenant.state(), TenantState::Serving { .. });
        let has_flushed = is_serving && preparation.flushed.is_some_and(|it| it.owner == owner);
        let is_safe = tenant.destination() == to.server || has_no_owner || has_flushed;
        if is_safe {
            return Ok(true);
        }
        if to.force || self.is_written_off(server, now) {
            tracing::warn!(tenant = %name, from = %server, "moving without a flush");
            self.apply(name, Event::FlushWaived, now);
            return Ok(true);
        }
        if self.roster.is_in_touch(server, now) {
            return Ok(false);
        }
        Err(Error::unavailable(format!(
            "server {server} is out of touch, and cannot flush {name}; only force moves it without that"
        )))
    }

    /// Whether a server is silent, and an operator has asked for its removal.
    pub(super) fn is_written_off(&self, server: ServerId, now: Instant) -> bool {
        self.roster.health(server, now) == Health::Silent
            && self.roster.record(server).is_some_and(|it| it.is_leaving)
    }

    /// Begins a move that has been admitted. If that begins with a hand-over, it returns the order's id.
    pub(super) fn begin_move(
        &mut self,
        name: &TenantName,
        to: ServerId,
        reason: MoveReason,
        preparation: &Preparation,
        now: Instant,
    ) -> Option<u64> {
        tracing::info!(tenant = %name, %to, ?reason, "moving");
        self.explain_move(name, reason);
        let is_serving = |it: &Flushed| {
            self.settled_route(name).is_some_and(|route| route.generation == it.owner.generation)
        };
        let Some(Flushed { can_commit, .. }) = preparation.flushed.filter(is_serving) else {
            self.apply(name, Event::Moved { to, is_planned: true }, now);
            return None;
        };
        let successor = self.successor_route(name, to).filter(|_| can_commit);
        let id = self.random.u64(..);
        self.apply(name, Event::HandOverBegun(HandOver { id, to, successor, since: now }), now);
        Some(id)
    }

    /// The runs of an owner that is handing over and of its successor, and what that has been told to
    /// expect, for as long as the leader waits for that very attach.
    pub(crate) fn parties_to_hand_over(
        &self,
        name: &TenantName,
        owner: Owner,
    ) -> Option<(Run, Run, Expect)> {
        let tenant = self.tenant(name).filter(|it| it.handing_over_since(owner).is_some())?;
        let (target, generation) = match &tenant.state() {
            TenantState::HandingOver { order, .. } => {
                (order.to, order.successor.as_ref()?.generation)
            }
            TenantState::Attaching(_) if tenant.may_open_alone() => {
                (tenant.server(), tenant.generation())
            }
            _ => return None,
        };
        let expect =
            Expect { tenant: name.clone(), generation, session: self.roster.session(target)? };
        Some((self.roster.run(owner.server)?, self.roster.run(target)?, expect))
    }

    /// The route that the tenant would have after a hand-over to that server.
    pub(crate) fn successor_route(&self, name: &TenantName, server: ServerId) -> Option<Route> {
        let tenant = self.tenant(name)?;
        let generation = tenant.next_generation(self.generation_floor);
        self.route_of(name, tenant.incarnation()?, Owner { server, generation })
    }
}
