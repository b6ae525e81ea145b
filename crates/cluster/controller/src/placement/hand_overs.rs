//! Lets a planned move replace only an owner that has confirmed its last flush (rule 11).
//!
//! That owner saves each append before it acknowledges it, and says so in every heartbeat. The
//! leader calls that off whenever the owner is serving and no move is being prepared. So it does not
//! matter how a move was given up, how late its call arrived, or which leader began it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tidewell_protocol::http::{Health, Migrate};
use tidewell_types::{Error, Generation, ServerId, TenantName};
use tokio::time::Instant;

use super::Placement;
use crate::tenant::{Event, Owner, Tenant, TenantState};

/// A move that is being prepared. While it is kept, no hand-over of its tenant is called off.
pub(crate) struct Preparation {
    /// The attachment that has confirmed a hand-over since the preparation began.
    pub(crate) flushed: Option<Owner>,
    /// The generation of the tenant's head, if that has been read since the preparation began.
    pub(crate) stored: Option<Generation>,
    number: u64,
    rivals: Arc<Rivals>,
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

    /// Whether the move may be made now. If not, the present owner has yet to hand over, and it is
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
        // An attachment that has not opened has acknowledged nothing that it has not saved. But an old
        // record may hide an owner elsewhere, until the bucket shows that the attach is the newest.
        let is_newest = !tenant.is_unconfirmed()
            || tenant.is_unattachable()
            || preparation.stored.is_some_and(|stored| stored < owner.generation);
        let has_no_owner = tenant.is_between_owners() && is_newest;
        let is_safe = server == to.server || has_no_owner || preparation.flushed == Some(owner);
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

    /// Those of a server's hand-overs on which no move rests.
    pub(super) fn called_off(
        &self,
        server: ServerId,
        handing_over: &[(TenantName, Generation)],
    ) -> Vec<(TenantName, Generation)> {
        let is_called_off = |&&(ref name, generation): &&(TenantName, Generation)| {
            let stays = |it: &Tenant| {
                matches!(it.state(), TenantState::Serving { .. })
                    && it.newest() == Owner { server, generation }
            };
            self.tenant(name).is_some_and(stays)
                && self.preparations.get(name).is_none_or(|alive| Arc::strong_count(alive) == 1)
        };
        handing_over.iter().filter(is_called_off).cloned().collect()
    }
}
