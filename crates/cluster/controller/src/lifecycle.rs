//! What a leader's requests share, and the creation of a tenant as a user sees it.
//!
//! A request begins some work and waits for it. Giving up the wait undoes nothing, and repeating the
//! request takes the wait up again. A change of leader drops the work, so its caller must repeat it.

use std::sync::Arc;
use std::time::Duration;

use tidewell_protocol::http::{CreateTenant, Route, TenantState};
use tidewell_types::{Error, ErrorCode, ServerId, TenantName};
use tokio::time::{Instant, sleep, timeout_at};

use crate::config::Timing;
use crate::ledger::Ledger;
use crate::lookup::Lookups;
use crate::metrics::Metrics;
use crate::servers::Servers;
use crate::tenant::{JobId, Request, Retirement};

const STATE_RETRY: Duration = Duration::from_millis(50);

pub(crate) struct Lifecycle {
    pub(crate) ledger: Arc<Ledger>,
    pub(crate) servers: Servers,
    pub(crate) lookups: Lookups,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) timing: Timing,
}

impl Lifecycle {
    /// Answers once the tenant's index is in the store and its owner serves it.
    pub(crate) async fn create(
        self: &Arc<Self>,
        name: &TenantName,
        request: &CreateTenant,
    ) -> Result<TenantState, Error> {
        let deadline = Instant::now() + self.timing.operation;
        self.ensure_exists(name, Request::Create(request.settings), request.server, deadline)
            .await?;
        match self.state_once_served(name, deadline).await {
            Err(why) if why.code == ErrorCode::NoSuchTenant => Err(Error::conflict(format!(
                "tenant {name} was deleted while it was being created"
            ))),
            Ok(state) if state.settings != request.settings => {
                let settings = serde_json::to_string(&state.settings).unwrap_or_default();
                Err(Error::conflict(format!(
                    "tenant {name} exists with other settings: {settings}"
                )))
            }
            state => state,
        }
    }

    /// Carries out a creation or a branch, unless the name has a tenant.
    pub(crate) async fn ensure_exists(
        self: &Arc<Self>,
        name: &TenantName,
        request: Request,
        server: Option<ServerId>,
        deadline: Instant,
    ) -> Result<(), Error> {
        loop {
            let creation = self.ledger.wait_for(name, deadline, |placement| {
                let was_vacant = placement.seems_vacant(name);
                let creation = placement.create(name, &request, server, Instant::now())?;
                if let (true, Some(job), Request::Branch(source)) = (was_vacant, creation, &request)
                {
                    self.arrange_loans(name.clone(), job, source.clone());
                }
                let exists = placement.settled_route(name).is_some();
                Ok((exists || creation.is_some()).then_some(creation))
            });
            let Some(job) = creation.await? else { return Ok(()) };
            match self.wait_for_job(name, job, deadline).await? {
                // The next attach shows whether the interrupted creation was made.
                Err(why) if why.code == ErrorCode::Unavailable && Instant::now() < deadline => {}
                result => return result.map(drop),
            }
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
                _ if Instant::now() < deadline => sleep(STATE_RETRY).await,
                _ => return Err(self.ledger.with(|it| it.explain_delay(name)).await?),
            }
        }
    }
}
