//! What a leader's requests share, and the creation of a tenant as a user sees it.
//!
//! A request begins some work and waits for it. Giving up the wait undoes nothing, and repeating the
//! request takes the wait up again. A change of leader drops the work, so its caller must repeat it.

use std::mem;
use std::sync::Arc;

use tidewell_protocol::http::{CreateTenant, CreationQuery, Route, TenantState};
use tidewell_types::{Error, ErrorCode, ServerId, TenantName};
use tokio::time::{Instant, sleep, timeout_at};

use crate::config::Timing;
use crate::ledger::Ledger;
use crate::lookup::{Lookups, is_vacant};
use crate::metrics::Metrics;
use crate::placement::{Placement, Ticketed};
use crate::servers::{RETRY_PAUSE, Servers};
use crate::tenant::{Expected, JobId, Request, Retirement};

pub(crate) struct Lifecycle {
    pub(crate) ledger: Arc<Ledger>,
    pub(crate) servers: Servers,
    pub(crate) lookups: Lookups,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) timing: Timing,
}

/// How a creation or a branch has ended, unless it was refused.
pub(crate) enum Created {
    Exists(Box<TenantState>),
    /// It has changed nothing, and must be sent again with this query.
    MustName(CreationQuery),
}

/// What a creation or a branch does next.
enum Step {
    WaitFor(JobId),
    Exists,
    /// The name has been deleted while the request waited.
    ReadAgain,
    NeedsTicket,
}

impl Lifecycle {
    /// Answers once the tenant's index is in the store and its owner serves it.
    pub(crate) async fn create(
        self: &Arc<Self>,
        name: &TenantName,
        &CreateTenant { server, settings }: &CreateTenant,
        named: CreationQuery,
    ) -> Result<Created, Error> {
        if settings.expires_unix_ms.is_some() {
            return Err(Error::invalid("only a branch can expire"));
        }
        let deadline = Instant::now() + self.timing.operation;
        let mismatch = |state: &TenantState| {
            let present = serde_json::to_string(&state.settings).unwrap_or_default();
            (state.settings != settings).then(|| format!("with other settings: {present}"))
        };
        self.ensure_exists(name, Request::Create(settings), server, named, deadline, mismatch).await
    }

    /// Carries out a creation or a branch at the `named` version, unless the name has a tenant.
    /// `mismatch` says how a tenant differs from the one that is asked for, if it does.
    ///
    /// A request begins a job only if it has the present ticket. One that names no version can act
    /// only on a name that has never been used.
    pub(crate) async fn ensure_exists(
        self: &Arc<Self>,
        name: &TenantName,
        request: Request,
        server: Option<ServerId>,
        CreationQuery { version: named, ticket, .. }: CreationQuery,
        deadline: Instant,
        mismatch: impl Fn(&TenantState) -> Option<String>,
    ) -> Result<Created, Error> {
        let version = named.unwrap_or(0);
        let source =
            if let Request::Branch { source, .. } = &request { Some(source) } else { None };
        let must_name = |version| {
            let ticket =
                self.ledger.without_waiting(|it| it.tickets.present(Ticketed::Creation(name)))?;
            Ok(Created::MustName(CreationQuery {
                version,
                ticket: Some(ticket),
                parent_incarnation: source.map(|it| it.incarnation),
                parent_lsn: source.map(|it| it.lsn),
            }))
        };
        let may_have_made_it = loop {
            // The attach decides. This read only spares a tombstone the attach for a stale request.
            let has_tombstone = |it: &mut Placement| {
                it.seems_vacant(name) && it.tenant(name).is_some_and(|it| it.generation().0 > 0)
            };
            // A request with the present ticket is not stale, and a slow read could outlast the ticket.
            let has_ticket =
                |it: &Placement| ticket == Some(it.tickets.present(Ticketed::Creation(name)));
            if self.ledger.without_waiting(|it| has_tombstone(it) && !has_ticket(it))? {
                let reading = self.read_head(name, deadline).await?;
                if let (true, Ok(head)) = (is_vacant(&reading), reading) {
                    match head.map_or(0, |head| head.version) {
                        present @ 1.. if named.is_none() => return must_name(Some(present)),
                        present => Expected::Version(version).check(name, present)?,
                    }
                }
            }
            let mut has_waited = false;
            let step = self.ledger.wait_for(name, deadline, |placement| {
                if mem::replace(&mut has_waited, true) && has_tombstone(placement) {
                    return Ok(Some(Step::ReadAgain));
                }
                let was_vacant = placement.seems_vacant(name);
                if was_vacant && !has_ticket(placement) {
                    return Ok(Some(Step::NeedsTicket));
                }
                let creation = placement.create(name, &request, server, version, Instant::now())?;
                if let (true, Some(job)) = (was_vacant, creation) {
                    self.arrange_loans(name, job, &request);
                }
                Ok(creation
                    .map(Step::WaitFor)
                    .or(placement.settled_route(name).map(|_| Step::Exists)))
            });
            let job = match step.await? {
                Step::WaitFor(job) => job,
                Step::Exists => break false,
                Step::ReadAgain => continue,
                Step::NeedsTicket => return must_name(named),
            };
            let Err(why) = self.wait_for_job(name, job, deadline).await? else { break true };
            // The next attach shows whether an interrupted creation was made.
            if why.code == ErrorCode::Unavailable && Instant::now() < deadline {
                continue;
            }
            // The attach may have found a tombstone that the leader's records had lost.
            if why.code == ErrorCode::Conflict
                && named.is_none()
                && let Expected::Version(present @ 1..) = self.expectation(name).await?
            {
                return must_name(Some(present));
            }
            return Err(why);
        };
        let overtaken = || {
            Error::unavailable(format!(
                "tenant {name} was made, and has been changed or deleted since"
            ))
        };
        let state = match self.state_once_served(name, deadline).await {
            Err(why) if why.code == ErrorCode::NoSuchTenant => return Err(overtaken()),
            state => state?,
        };
        match mismatch(&state) {
            None => Ok(Created::Exists(Box::new(state))),
            Some(_) if may_have_made_it && state.version > version.saturating_add(1) => {
                Err(overtaken())
            }
            Some(how) => Err(Error::conflict(format!("tenant {name} exists {how}"))),
        }
    }

    /// The inner result is the job's, and the outer fails if that has not ended in time.
    pub(crate) async fn wait_for_job(
        &self,
        name: &TenantName,
        job: JobId,
        deadline: Instant,
    ) -> Result<Result<Option<Retirement>, Error>, Error> {
        self.ledger.wait_for(name, deadline, |placement| Ok(placement.job_result(name, job))).await
    }

    /// The route to a tenant, once this leader has checked its owner and is not moving it.
    pub(crate) async fn wait_for_settled_route(
        &self,
        name: &TenantName,
        deadline: Instant,
    ) -> Result<Route, Error> {
        let route = self.wait_for_tenant(name, deadline, |placement| {
            placement.check_sound(name)?;
            Ok(placement.settled_route(name))
        });
        route.await
    }

    /// Returns once `route` is no longer the tenant's settled route.
    pub(crate) async fn wait_for_other_route(
        &self,
        route: &Route,
        deadline: Instant,
    ) -> Result<(), Error> {
        let name = &route.tenant;
        let rerouted = self.ledger.wait_for(name, deadline, |placement| {
            Ok((placement.settled_route(name).as_ref() != Some(route)).then_some(()))
        });
        rerouted.await
    }

    /// Asks the owner once this leader has checked it, and asks again if the tenant moves meanwhile.
    pub(crate) async fn state_once_served(
        &self,
        name: &TenantName,
        deadline: Instant,
    ) -> Result<TenantState, Error> {
        loop {
            let route = self.wait_for_settled_route(name, deadline).await?;
            let rerouted = self.wait_for_other_route(&route, deadline);
            let state = tokio::select! {
                biased;
                state = timeout_at(deadline, self.servers.state(&route)) => state,
                rerouted = rerouted => {
                    rerouted?;
                    continue;
                }
            };
            match state {
                Ok(Ok(state)) => return Ok(state),
                Ok(Err(why)) if why.code == ErrorCode::Corrupt => return Err(why),
                _ if Instant::now() < deadline => sleep(RETRY_PAUSE).await,
                _ => return Err(self.ledger.with(|it| it.explain_delay(name)).await?),
            }
        }
    }
}
