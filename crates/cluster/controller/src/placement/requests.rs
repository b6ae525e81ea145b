//! Begins what users ask for: changes to a name, and moves.

use tidewell_protocol::control::Expired;
use tidewell_protocol::http::{Migrate, MoveReason, Route};
use tidewell_types::{Error, Incarnation, ServerId, TenantName};
use tokio::time::Instant;

use super::{Placement, Preparation, Ticketed};
use crate::tenant::{Event, Expected, Job, JobId, Request, Retirement, Tenant};

impl Placement {
    /// Begins a creation or a branch at `version` if the name seems vacant. It returns the job that is
    /// under way at that version, if that does what is asked, or if both create an empty tenant.
    pub(crate) fn create(
        &mut self,
        name: &TenantName,
        request: &Request,
        server: Option<ServerId>,
        version: u64,
        now: Instant,
    ) -> Result<Option<JobId>, Error> {
        server.map(|server| self.roster.check_registered(server)).transpose()?;
        self.check_sound(name)?;
        if self.seems_vacant(name) {
            server.map(|server| self.roster.check_open(server)).transpose()?;
            self.roster.open_servers().next().ok_or_else(no_open_server)?;
            self.set_pin(name, server);
            self.begin_job(name, request.clone(), Expected::Version(version), now)?;
        }
        let is_shared = |job: &&Job| match (&job.request, request) {
            (Request::Create(_), Request::Create(_)) => true,
            (running, asked) => running == asked,
        };
        let job = self.tenants[name].job().filter(|job| job.expected == Expected::Version(version));
        Ok(job.filter(is_shared).map(|job| job.id))
    }

    /// Fails unless the name's tenant is known to be the one that a request is meant for.
    pub(crate) fn check_incarnation(
        &self,
        name: &TenantName,
        meant: Incarnation,
    ) -> Result<(), Error> {
        match self.tenant(name).and_then(Tenant::incarnation) {
            Some(present) if present == meant => Ok(()),
            Some(present) => {
                Err(Error::conflict(format!("{name} is incarnation {present}, not {meant}")))
            }
            None => Err(self.explain_delay(name)),
        }
    }

    /// Begins a change to a name that is ready for one.
    pub(crate) fn begin_job(
        &mut self,
        name: &TenantName,
        request: Request,
        expected: Expected,
        now: Instant,
    ) -> Result<JobId, Error> {
        let server = self.tenant(name).and_then(Tenant::placed_on);
        server.or_else(|| self.roster.open_servers().next()).ok_or_else(no_open_server)?;
        let manner =
            if matches!(expected, Expected::Corrupt(_)) { "by force" } else { "on request" };
        tracing::info!(tenant = %name, ?request, ?expected, "{} {manner}", request.activity());
        self.tickets.void(Ticketed::Creation(name));
        let id = JobId(self.random.u64(..));
        self.apply(name, Event::Requested(Job { id, request, expected }), now);
        Ok(id)
    }

    /// Begins the deletion of a tenant that its owner reports as expired. If that fails, the owner
    /// reports it again. An owner without the store could not flush, and would only hold its appends.
    pub(super) fn delete_expired(&mut self, server: ServerId, expired: &Expired, now: Instant) {
        let &Expired { ref tenant, generation, version, unix_ms } = expired;
        let is_owner = |it: &Route| (it.server, it.generation) == (server, generation);
        if let Some(route) = self.settled_route(tenant).filter(is_owner)
            && unix_ms <= self.unix_ms()
            && self.is_ready_for_job(tenant)
            && self.roster.is_well(server, now)
        {
            tracing::info!(%tenant, "the branch has expired");
            let incarnation = Some(route.incarnation);
            let request = Request::Delete { incarnation, purge: false, force: false };
            _ = self.begin_job(tenant, request, Expected::Version(version), now);
        }
    }

    pub(crate) fn is_ready_for_job(&self, name: &TenantName) -> bool {
        self.tenant(name).is_none_or(Tenant::is_ready_for_job)
    }

    /// Drops the name's job if no server has room for it, since it could hold up others for ever.
    pub(crate) fn call_off_blocked_job(&mut self, name: &TenantName, now: Instant) {
        if self.tenant(name).is_some_and(|it| it.job().is_some() && it.obstacle().is_some()) {
            let why = Error::conflict(format!("another request to change {name} has taken over"));
            self.apply(name, Event::CalledOff(why), now);
        }
    }

    /// How a job has ended, or `None` while it is running.
    pub(crate) fn job_result(
        &self,
        name: &TenantName,
        id: JobId,
    ) -> Option<Result<Option<Retirement>, Error>> {
        let tenant = self.tenant(name)?;
        if tenant.job().is_some_and(|job| job.id == id) {
            return None;
        }
        let forgotten = || Err(Error::unavailable(format!("{name} has been changed again since")));
        let finished = tenant.finished_job().filter(|it| it.job.id == id);
        Some(finished.map_or_else(forgotten, |it| it.result.clone()))
    }

    /// Fails unless the tenant can move there. Returns the owner that must hand it over, if any.
    pub(crate) fn prepare_move(
        &self,
        name: &TenantName,
        &Migrate { server: target, force }: &Migrate,
        now: Instant,
    ) -> Result<Option<Route>, Error> {
        let is_there = self.movable(name)?.destination() == target;
        self.roster.check_open(target)?;
        if !self.roster.is_in_touch(target, now) {
            return Err(Error::unavailable(format!("server {target} is out of touch")));
        }
        if !is_there && self.roster.is_too_stalled_to_take(target, now) {
            return Err(Error::unavailable(format!("the disk of server {target} has stalled")));
        }
        let owner = self.settled_route(name);
        Ok(owner.filter(|it| !force && !is_there && self.roster.is_in_touch(it.server, now)))
    }

    /// Wants the tenant on a server, and pins it there. It returns the id of the hand-over that it has
    /// begun or joined, if any.
    pub(crate) fn migrate(
        &mut self,
        name: &TenantName,
        request: &Migrate,
        preparation: &Preparation,
        now: Instant,
    ) -> Result<Option<u64>, Error> {
        let tenant = self.movable(name)?;
        let is_impatient = request.force && tenant.successor().is_some();
        let is_there = tenant.destination() == request.server && !is_impatient;
        self.roster.check_open(request.server)?;
        let reason = if request.force { MoveReason::Forced } else { MoveReason::Requested };
        let hand_over = match is_there {
            true => tenant.hand_over_id(),
            false => self.begin_move(name, request.server, reason, preparation, now),
        };
        self.set_pin(name, Some(request.server));
        Ok(hand_over)
    }

    pub(super) fn movable(&self, name: &TenantName) -> Result<&Tenant, Error> {
        self.tenant(name).filter(|it| it.is_movable()).ok_or_else(|| self.explain_delay(name))
    }
}

fn no_open_server() -> Error {
    Error::unavailable("no server has registered yet, or every one is drained")
}
