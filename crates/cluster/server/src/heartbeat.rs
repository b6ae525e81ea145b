//! Registers with the controller, and keeps in touch with it.
//!
//! Nothing that a client asks depends on this once its tenant is attached. While the controller is out
//! of reach, the tenants that are in use renew their serving leases from the store.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewell_engine::{AttachFailure, Loss, Tenant};
use tidewell_index::Expect;
use tidewell_net::{Http, HttpError};
use tidewell_protocol::bucket::{Admission, Objection, Registration};
use tidewell_protocol::control::{
    Assignments, Attach, HEARTBEAT_PATH, Heartbeat, HeartbeatReply, Held, Intent, Lost,
    REGISTER_PATH, Register,
};
use tidewell_types::TenantName;
use tokio::time::{Instant, sleep_until, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::cluster::health_report::{LoadMeter, StoreWatch};
use crate::cluster::hedge::hedged;
use crate::cluster::lease_renewal::keep_renewing_leases;
use crate::cluster::membership::{Membership, WrongBucket};
use crate::server::Server;

const HEARTBEAT_PERIOD: Duration = Duration::from_secs(1);
/// Attaches that end within this time share the heartbeat that they wait for.
const LEAST_HEARTBEAT_PERIOD: Duration = Duration::from_millis(5);
const HEARTBEAT_LIMIT: Duration = Duration::from_secs(2);
const REGISTER_RETRY: Duration = Duration::from_millis(200);
/// A frozen controller must be given up on before its successor gives up on this server.
const REGISTER_LIMIT: Duration = Duration::from_secs(3);

pub struct HeartbeatLoop {
    pub server: Arc<Server>,
    pub http: Http,
    pub identity: Register,
}

/// Begins an attach that the controller has asked for.
pub fn attach(
    server: &Server,
    Attach { tenant, generation, intent, floor, other_floors, .. }: Attach,
) -> impl Future<Output = Result<Tenant, AttachFailure>> + use<> {
    let expect = match intent {
        Intent::Create { settings, seen } => Expect::Create { settings, seen },
        Intent::Existing(incarnation) => Expect::Existing(incarnation),
    };
    for floor in other_floors.into_iter().map(Some).chain([floor]) {
        server.store.floors().expect(&tenant, generation, floor);
    }
    if !server.registered.initialized() {
        server.host.expect_back(&tenant);
    }
    let begin = || {
        let leader_check = server.leader_check.clone();
        let leave = async move { leader_check.goes_on().await };
        server.host.attach_with_leave(tenant.clone(), generation, expect, leave)
    };
    // What a server is given as it registers was here before, and its disk has kept what it could.
    if server.registered.initialized() || server.host.started_empty() {
        let attached = begin();
        server
            .threads
            .background
            .spawn(async { attached.await.map(|tenant| drop(tenant.prefetch())) });
    }
    begin()
}

impl HeartbeatLoop {
    /// Ends only if the server is refused before it has ever been admitted.
    pub async fn keep_in_touch(&self, membership: Membership) -> Result<(), WrongBucket> {
        let store = StoreWatch::default();
        let watching = store.keep_watching(&self.server.store, self.identity.server).map(Ok);
        let reporting = self.keep_reporting_floors().map(Ok);
        let renewing = keep_renewing_leases(&self.server, &self.http).map(Ok);
        tokio::try_join!(self.keep_beating(&store, membership), watching, reporting, renewing)
            .map(drop)
    }

    async fn keep_beating(
        &self,
        store: &StoreWatch,
        mut membership: Membership,
    ) -> Result<(), WrongBucket> {
        let mut meter = LoadMeter::start();
        // While the controller knows this run: the check of what it was told then.
        let mut known: Option<AbortOnDropHandle<()>> = None;
        let mut lost = BTreeMap::new();
        let mut unchecked_due = Instant::now();
        let mut complained = false;
        let mut attempt = 0;
        loop {
            let began = Instant::now();
            // This comes first, so that the losses include all that the check has found.
            let is_sure = known.as_ref().is_some_and(AbortOnDropHandle::is_finished);
            // The list can be long, and heartbeats follow each other closely while attaches end.
            let unchecked = (known.is_some() && !is_sure && began >= unchecked_due).then(|| {
                unchecked_due = began + HEARTBEAT_PERIOD / 2;
                self.server.host.unchecked()
            });
            for Loss { tenant, generation, stored } in self.server.host.take_losses() {
                // A late detach of an old generation must not hide the loss of a newer one.
                let kept =
                    lost.entry(tenant.clone()).or_insert(Lost { tenant, generation, stored });
                (kept.generation, kept.stored) =
                    (kept.generation.max(generation), kept.stored.max(stored));
            }
            let contact = match known {
                Some(_) => {
                    self.beat(
                        attempt,
                        lost.values().cloned().collect(),
                        is_sure,
                        unchecked,
                        store,
                        &mut meter,
                    )
                    .await
                }
                None => {
                    // An attach of an earlier leader_check has begun by now, or will be refused. If this
                    // leader wants one that is under way, it orders it again.
                    attempt += 1;
                    *self.server.attempt.lock() = attempt;
                    self.server.host.call_off_attaches();
                    match self.register(attempt, &mut membership).await {
                        Ok(Some(objection)) => {
                            Ok(membership.meet(objection).await.map(|()| false)?)
                        }
                        answer => answer.map(|_| true),
                    }
                }
            };
            match contact {
                Ok(true) if known.is_some() => {
                    lost.clear();
                    complained = false;
                }
                Ok(true) => {
                    // The controller may have old records, or have taken this server's word.
                    let check = self.server.host.confirm_every_owner();
                    known =
                        Some(AbortOnDropHandle::new(self.server.threads.background.spawn(check)));
                }
                Ok(false) => known = None,
                Err(error) if !complained => {
                    tracing::warn!(%error, "the controller is out of reach");
                    complained = true;
                }
                Err(_) => {}
            }
            if known.is_some() {
                sleep_until(began + LEAST_HEARTBEAT_PERIOD).await;
                _ = timeout_at(
                    began + HEARTBEAT_PERIOD,
                    self.server.leader_check.wants_heartbeat(),
                )
                .await;
            } else if !membership.has_challenge() {
                sleep_until(began + REGISTER_RETRY).await;
            }
        }
    }

    async fn register(
        &self,
        attempt: u64,
        membership: &mut Membership,
    ) -> Result<Option<Objection>, HttpError> {
        let held = |tenant: Tenant| Held {
            tenant: tenant.namespace().tenant.clone(),
            incarnation: tenant.namespace().incarnation,
            generation: tenant.generation(),
        };
        let holding = self.server.host.tenants().into_iter().map(held).collect();
        let run = Register { holding, attempt, ..self.identity.clone() };
        let registration = Registration { run, bucket: Some(membership.report()) };
        let admission = self.post(REGISTER_PATH, &registration, REGISTER_LIMIT).await;
        membership.drop_challenge();
        let tenants = match admission? {
            Admission::Admitted(Assignments { tenants }) => tenants,
            Admission::Withheld(objection) => return Ok(Some(objection)),
        };
        membership.admitted();
        self.server.store.floors().report_again();
        tracing::info!(tenants = tenants.len(), "registered with the controller");
        self.server.host.record_registration(attempt);
        // A creation must be announced first, and the leader orders it by a call of its own.
        let existing = tenants.into_iter().filter(|it| matches!(it.intent, Intent::Existing(_)));
        existing.for_each(|assignment| drop(attach(&self.server, assignment)));
        let _ = self.server.registered.set(());
        Ok(None)
    }

    /// Returns whether the controller knows this run of the server.
    async fn beat(
        &self,
        attempt: u64,
        lost: Vec<Lost>,
        is_sure: bool,
        unchecked: Option<Vec<TenantName>>,
        store: &StoreWatch,
        meter: &mut LoadMeter,
    ) -> Result<bool, HttpError> {
        let Register { server, boot, .. } = self.identity;
        let (status, loads) = (self.server.status(), meter.report(&self.server.host));
        let (reach, has_clients) = (store.reach(), self.server.visits.take());
        let heartbeat = Heartbeat {
            server,
            boot,
            attempt,
            status,
            lost,
            is_sure,
            unchecked,
            store: reach,
            has_clients,
            loads,
        };
        let number = self.server.leader_check.begin_heartbeat();
        let deadline = Instant::now() + HEARTBEAT_LIMIT;
        let send = |controller| self.post_to(controller, HEARTBEAT_PATH, &heartbeat, deadline);
        let reply: HeartbeatReply =
            hedged(&self.server.config.controller, HEARTBEAT_PERIOD, send).await?;
        if reply.registered {
            self.server.leader_check.record_accepted(number, reply.accepting);
        }
        store.ask(reply.try_store);
        Ok(reply.registered)
    }

    pub async fn post<Reply: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
        limit: Duration,
    ) -> Result<Reply, HttpError> {
        let controller = self.server.config.controller.current();
        self.post_to(controller, path, body, Instant::now() + limit).await
    }

    async fn post_to<Reply: DeserializeOwned>(
        &self,
        controller: &str,
        path: &str,
        body: &impl Serialize,
        deadline: Instant,
    ) -> Result<Reply, HttpError> {
        let (controllers, url) = (&self.server.config.controller, format!("{controller}{path}"));
        let request = |url: &str| {
            let request = self.http.post(url).json(body).timeout(deadline - Instant::now());
            self.server.admission.keys.credentials.authorize(request, None)
        };
        let reply = async {
            // One that does not lead redirects to the one that does. On a crowded link every packet
            // is a chance to be late, so the next message goes straight there.
            let response = self.http.follow(&url, request).await?.error_for_status()?;
            controllers.prefer(response.url().as_str());
            Ok(response.json().await?)
        };
        reply.await.inspect_err(|_| controllers.pass_over(controller))
    }
}
