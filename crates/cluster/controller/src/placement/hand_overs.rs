//! Lets a planned move replace only an owner that has confirmed its last flush (rule 11).
//!
//! That owner saves each append before it acknowledges it, and says so in every heartbeat. The
//! leader calls that off whenever the owner is serving and no move is being prepared. So it does not
//! matter how a move was given up, how late its call arrived, or which leader began it.

use std::sync::Arc;

use tidewell_protocol::http::{Health, Migrate};
use tidewell_types::{Error, Generation, ServerId, TenantName};
use tokio::time::Instant;

use super::Placement;
use crate::tenant::{Event, Owner, Tenant, TenantState};

/// A move that is being prepared. While it is kept, no hand-over of its tenant is called off.
pub(crate) struct Preparation {
    /// The attachment that has confirmed a hand-over since the preparation began.
    pub(crate) flushed: Option<Owner>,
    _alive: Arc<()>,
}

impl Placement {
    pub(crate) fn begin_preparation(&mut self, name: &TenantName) -> Preparation {
        self.preparations.retain(|_, alive| Arc::strong_count(alive) > 1);
        let alive = self.preparations.entry(name.clone()).or_default();
        Preparation { flushed: None, _alive: alive.clone() }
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
        // An attachment that has not opened has acknowledged nothing.
        let is_safe =
            server == to.server || tenant.is_between_owners() || preparation.flushed == Some(owner);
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
