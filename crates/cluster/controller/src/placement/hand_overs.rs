//! Lets a planned move replace only an owner that hands the tenant over (rule 20).
//!
//! A move is prepared while the owner serves as usual, and may be given up at any point of that. Once
//! it is admitted, the name's state machine sees it through.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tidewell_protocol::control::{Expect, Session};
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
    /// The session in which the target was told to expect it.
    pub(crate) expected_in: Session,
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
        let has_flushed = self.current_flush(name, to.server, preparation).is_some();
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

    /// The preparation's flush, unless the owner or the target's session has changed since.
    fn current_flush(
        &self,
        name: &TenantName,
        to: ServerId,
        preparation: &Preparation,
    ) -> Option<Flushed> {
        let tenant =
            self.tenant(name).filter(|it| matches!(it.state(), TenantState::Serving { .. }))?;
        let session = self.roster.session(to)?;
        preparation.flushed.filter(|it| (it.owner, it.expected_in) == (tenant.newest(), session))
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
        let Some(Flushed { can_commit, expected_in, .. }) =
            self.current_flush(name, to, preparation)
        else {
            self.apply(name, Event::Moved { to, is_planned: true }, now);
            return None;
        };
        let successor = self.successor_route(name, to).filter(|_| can_commit);
        let id = self.random.u64(..);
        let order = HandOver { id, to, successor, expected_in, since: now };
        self.apply(name, Event::HandOverBegun(order), now);
        Some(id)
    }

    /// The runs of an owner that is handing over and of its successor, and what that has been told to
    /// expect, for as long as the leader waits for that very attach.
    ///
    /// If the successor has another session by now, the process that the index names may live on unheard.
    pub(crate) fn parties_to_hand_over(
        &self,
        name: &TenantName,
        owner: Owner,
    ) -> Option<(Run, Run, Expect)> {
        let tenant = self.tenant(name).filter(|it| it.handing_over_since(owner).is_some())?;
        let (Owner { server: target, generation }, named) = tenant.awaited_successor()?;
        let session = self.roster.session(target).filter(|&present| present == named)?;
        let expect = Expect { tenant: name.clone(), generation, session };
        Some((self.roster.run(owner.server)?, self.roster.run(target)?, expect))
    }

    /// The route that the tenant would have after a hand-over to that server.
    pub(crate) fn successor_route(&self, name: &TenantName, server: ServerId) -> Option<Route> {
        let tenant = self.tenant(name)?;
        let generation = tenant.next_generation(self.generation_floor);
        self.route_of(name, tenant.incarnation()?, Owner { server, generation })
    }
}
