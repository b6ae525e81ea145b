//! Drains, fills and removes servers. The balancer makes the moves; this says what is wanted.

use tidewell_protocol::http::Duty;
use tidewell_types::{Error, ServerId};
use tokio::time::Instant;

use super::Placement;
use crate::tenant::{Event, Tenant};

impl Placement {
    /// Wants a server without tenants. That is refused if they, or the next new one, would have
    /// nowhere to go.
    pub(crate) fn drain(&mut self, id: ServerId) -> Result<(), Error> {
        self.empty(id, false)?;
        self.roster.set_leaving(id, false);
        Ok(())
    }

    /// Begins a removal. Even the last server may go, if it has no tenants.
    pub(crate) fn dismiss(&mut self, id: ServerId) -> Result<(), Error> {
        self.empty(id, self.roster.burden(id).tenants == 0)?;
        self.roster.dismiss(id, self.unix_ms());
        Ok(())
    }

    /// Forgets the dismissed servers that are drained, whether or not anybody still waits for that.
    pub(crate) fn finish_removals(&mut self, now: Instant) {
        for id in self.roster.leaving() {
            _ = self.remove_if_drained(id, now);
        }
    }

    fn empty(&mut self, id: ServerId, may_be_last: bool) -> Result<(), Error> {
        self.roster.check_registered(id)?;
        let open = [Duty::Serving, Duty::Filling].map(|duty| self.roster.with_duty(duty)).concat();
        if !may_be_last && open.iter().all(|&other| other == id) {
            // This is retryable, because lost records may lack a server that is cut off.
            let why = format!("no server could take the tenants of server {id}");
            return Err(Error::unavailable(why));
        }
        self.roster.set_duty(id, Duty::Draining);
        self.roster.date_order(id, self.unix_ms());
        Ok(())
    }

    /// Whether a server may be stopped. The records may be old, so it must have told this leader
    /// what it holds. If it is out of touch, every tenant must have been found elsewhere (S9).
    pub(crate) fn is_drained(&self, id: ServerId, now: Instant) -> Result<bool, Error> {
        let is_record_complete = || {
            self.roster.session(id).is_some()
                || !self.roster.is_in_touch(id, now) && self.knows_every_owner()
        };
        Ok(self.has_nothing_on_record(id, now)? && is_record_complete())
    }

    /// Whether a server has let go of all its known tenants, which is what sends their clients on.
    /// One that is out of touch cannot say so, but it serves nothing once its successors have opened.
    fn has_nothing_on_record(&self, id: ServerId, now: Instant) -> Result<bool, Error> {
        if self.roster.duty(id).is_some_and(|duty| duty != Duty::Draining) {
            return Err(Error::conflict(format!(
                "another request has ended the drain of server {id}"
            )));
        }
        let is_in_touch = self.roster.is_in_touch(id, now);
        let may_hold = |tenant: &Tenant| {
            let has_no_successor = tenant.is_between_owners() && tenant.obstacle().is_none();
            tenant.successor() == Some(id)
                || tenant.former_servers().any(|it| it == id) && (is_in_touch || has_no_successor)
        };
        Ok(self.roster.burden(id).tenants == 0
            && !self.unfinished().any(|name| may_hold(&self.tenants[name])))
    }

    /// Wants a server to have its share now, and the tenants that are pinned to it. That readmits
    /// a removed server if it is still running.
    pub(crate) fn fill(&mut self, id: ServerId, now: Instant) -> Result<(), Error> {
        if !self.roster.is_running(id, now) {
            self.roster.check_registered(id)?;
        }
        self.roster.set_duty(id, Duty::Filling);
        self.roster.date_order(id, self.unix_ms());
        self.roster.forgive(id, now);
        Ok(())
    }

    pub(crate) fn is_filled(&self, id: ServerId) -> Result<bool, Error> {
        match self.roster.duty(id) {
            Some(duty @ (Duty::Filling | Duty::Serving)) => Ok(duty == Duty::Serving),
            _ => Err(Error::conflict(format!("another request has ended the fill of server {id}"))),
        }
    }

    /// Forgets a server if it is drained, and says whether it was. A dead server can tell this
    /// leader nothing, and must still be removable, so for one that is out of touch the records do.
    pub(crate) fn remove_if_drained(&mut self, id: ServerId, now: Instant) -> Result<bool, Error> {
        let is_empty = match self.roster.is_in_touch(id, now) {
            true => self.is_drained(id, now)?,
            false => self.has_nothing_on_record(id, now)?,
        };
        if !is_empty {
            return Ok(false);
        }
        let names_it = |it: &Tenant| it.pin == Some(id) || it.former_servers().any(|it| it == id);
        let stale = self.tenants.iter().filter(|(_, tenant)| names_it(tenant));
        for name in Vec::from_iter(stale.map(|(name, _)| name.clone())) {
            self.apply(&name, Event::ServerRemoved(id), now);
        }
        self.roster.set_duty(id, Duty::Removed);
        Ok(true)
    }
}
