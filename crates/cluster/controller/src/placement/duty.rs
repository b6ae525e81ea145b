//! Drains, fills and removes servers. The balancer makes the moves; this says what is wanted.

use tidewell_protocol::http::Duty;
use tidewell_types::{Error, ServerId};
use tokio::time::Instant;

use super::Placement;
use crate::records::TenantRecord;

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
        self.roster.set_leaving(id, true);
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
        Ok(())
    }

    /// Whether a server may be stopped: its tenants are served elsewhere, and it has let go of them,
    /// which is what sends their clients on. The records may be old, so one that is in touch must
    /// have told this leader what it holds.
    pub(crate) fn is_drained(&self, id: ServerId, now: Instant) -> Result<bool, Error> {
        if self.roster.duty(id).is_some_and(|duty| duty != Duty::Draining) {
            return Err(Error::conflict(format!(
                "another request has ended the drain of server {id}"
            )));
        }
        let must_let_go = |record: &TenantRecord| record.former.iter().any(|&(it, _)| it == id);
        let mut unfinished = self.unfinished().filter_map(|name| self.record(name));
        let mut may_hold_any = || !self.roster.has_registered(id) || unfinished.any(must_let_go);
        Ok(self.roster.burden(id).tenants == 0
            && !(self.roster.is_in_touch(id, now) && may_hold_any()))
    }

    /// Wants a server to have its share now, and the tenants that are pinned to it.
    pub(crate) fn fill(&mut self, id: ServerId, now: Instant) -> Result<(), Error> {
        self.roster.check_registered(id)?;
        self.roster.set_duty(id, Duty::Filling);
        self.roster.forget_misses(id, now);
        Ok(())
    }

    pub(crate) fn is_filled(&self, id: ServerId) -> Result<bool, Error> {
        match self.roster.duty(id) {
            Some(duty @ (Duty::Filling | Duty::Serving)) => Ok(duty == Duty::Serving),
            _ => Err(Error::conflict(format!("another request has ended the fill of server {id}"))),
        }
    }

    /// Forgets a server if it is drained, and says whether it was.
    pub(crate) fn remove_if_drained(&mut self, id: ServerId, now: Instant) -> Result<bool, Error> {
        if !self.is_drained(id, now)? {
            return Ok(false);
        }
        let names_it = |record: &TenantRecord| {
            record.pin == Some(id) || record.former.iter().any(|&(former, _)| former == id)
        };
        let stale = self.tenants.iter().filter(|(_, record)| names_it(record));
        let stale: Vec<_> = stale.map(|(name, record)| (name.clone(), record.clone())).collect();
        for (name, mut record) in stale {
            record.pin.take_if(|pin| *pin == id);
            record.former.retain(|&(former, _)| former != id);
            self.put(&name, record);
        }
        self.roster.set_duty(id, Duty::Removed);
        Ok(true)
    }
}
