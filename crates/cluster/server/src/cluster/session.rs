//! Registers with the leader, and does so again whenever a leader does not know the session.
//!
//! All of this runs on a thread of its own, which does no work for clients and sends nothing to the
//! store. So no load can delay a heartbeat or a renewal.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tidewell_net::HttpError;
use tidewell_protocol::control::{
    Admission, Attach, DutyOrder, HEARTBEAT_PERIOD, REGISTER_PATH, REPLACED_STATUS, Register,
    Session, check_peer_version,
};
use tidewell_types::{Generation, SERVING_LEASE};
use tokio::time::{Instant, sleep_until};

use super::controllers::Controllers;
use super::health_report::HealthReporter;
use super::heartbeat::Heartbeats;
use crate::server::Server;

/// A frozen controller must be given up on before its successor gives up on this server.
const REGISTER_LIMIT: Duration = Duration::from_secs(3);
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(2);

/// The leader does not admit this server, for the reason given.
#[derive(Debug, thiserror::Error)]
#[error("the controller refuses this server: {0}")]
pub struct NotAdmitted(String);

/// A server's link to its cluster.
pub struct ClusterLink {
    pub(super) server: Arc<Server>,
    pub(super) controllers: Controllers,
    /// Its `host:port` for the binary protocol.
    address: String,
    /// Its base URL for HTTP.
    url: String,
    /// When the last heartbeat was sent that has renewed the leases. Nothing extends them before then.
    pub(super) renewed_from: Mutex<Instant>,
    /// What the last renewal said, for a leader whose records are old or lost.
    pub(super) duty: Mutex<Option<DutyOrder>>,
    /// The worst that has been logged since the last renewal.
    logged: Mutex<Trouble>,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Trouble {
    None,
    Outage,
    Refusal,
    Replacement,
}

impl ClusterLink {
    pub fn new(
        server: Arc<Server>,
        controllers: Controllers,
        address: String,
        url: String,
    ) -> Self {
        let renewed_from = Mutex::new(Instant::now());
        let logged = Mutex::new(Trouble::None);
        ClusterLink { server, controllers, address, url, renewed_from, duty: None.into(), logged }
    }

    /// Ends only if the server is refused before it has ever been admitted. The floor is its label's.
    pub async fn run(&self, generation_floor: Generation) -> Result<(), NotAdmitted> {
        tokio::try_join!(biased; self.run_sessions(generation_floor), self.keep_extending_leases().map(Ok))
            .map(drop)
    }

    async fn run_sessions(&self, generation_floor: Generation) -> Result<(), NotAdmitted> {
        let health = HealthReporter::start(&self.server);
        let (mut attempt, mut refusals_in_a_row) = (1, 0);
        loop {
            let began = Instant::now();
            let answer = self.register(attempt, generation_floor).await;
            let is_refused = answer.as_ref().is_err_and(HttpError::is_final);
            refusals_in_a_row = if is_refused { refusals_in_a_row + 1 } else { 0 };
            // After each failure the next controller is asked.
            let all_refuse = refusals_in_a_row >= self.controllers.peers.urls().len();
            match answer {
                Ok(Admission::Admitted { session, attach, servers, .. }) => {
                    self.server.host.pace_attaches_among(servers);
                    let heartbeats = Heartbeats::begin(self, session, health.reports());
                    self.enter(session, attach);
                    heartbeats.run().await;
                    attempt += 1;
                }
                Ok(Admission::Refused { why }) if !self.server.registered.initialized() => {
                    return Err(NotAdmitted(why));
                }
                // The mistake may be the new leader's, so the server goes on serving.
                Ok(Admission::Refused { why }) => {
                    tracing::error!("{}", NotAdmitted(why));
                    sleep_until(began + PAUSE_AFTER_REFUSAL).await;
                }
                Err(error) if all_refuse && !self.server.registered.initialized() => {
                    return Err(NotAdmitted(error.describe()));
                }
                Err(error) => self.note_failure(&error),
            }
            sleep_until(began + HEARTBEAT_PERIOD).await;
        }
    }

    async fn register(
        &self,
        attempt: u64,
        generation_floor: Generation,
    ) -> Result<Admission, HttpError> {
        let Server { config, host, .. } = &*self.server;
        // Every order of the last session has begun by now, or will be refused.
        *self.server.session.lock() = None;
        let uptime_ms = self.server.started.elapsed().as_millis() as u64;
        let request = Register {
            cluster: config.cluster_id,
            store: config.store.clone(),
            generation_floor,
            server: config.id,
            boot: self.server.boot,
            attempt,
            uptime_ms: self.server.registered.initialized().then_some(uptime_ms),
            address: self.address.clone(),
            url: self.url.clone(),
            profile: config.profile(),
            standing_by: host.standing_by(),
            duty: *self.duty.lock(),
            holding: host.leave_session(),
            receipts: host.receipts().all(),
        };
        let admission =
            self.controllers.ask_leader(REGISTER_PATH, &request, REGISTER_LIMIT).await?;
        if let Admission::Admitted { version, .. } = &admission
            && let Err(why) = check_peer_version("the controller", version)
        {
            return Ok(Admission::Refused { why });
        }
        Ok(admission)
    }

    fn enter(&self, session: Session, orders: Vec<Attach>) {
        tracing::info!(tenants = orders.len(), "registered with the controller");
        orders.into_iter().for_each(|order| drop(self.server.attach(order)));
        *self.server.session.lock() = Some(session);
        self.server.session_began.notify_waiters();
        _ = self.server.registered.set(());
    }

    /// Logs the first failure of each outage, and its first refusal.
    ///
    /// A controller that has been replaced may have renewed owners that its successor had revoked.
    /// Their leases are left to lapse, so that each must pass a head check (S4).
    pub(super) fn note_failure(&self, error: &HttpError) {
        let trouble = match error {
            HttpError::Status { status, .. } if *status == REPLACED_STATUS => Trouble::Replacement,
            _ if error.is_final() => Trouble::Refusal,
            _ => Trouble::Outage,
        };
        let mut logged = self.logged.lock();
        if trouble > *logged {
            *logged = trouble;
            match trouble {
                Trouble::Replacement => {
                    *self.renewed_from.lock() = Instant::now() + SERVING_LEASE;
                    tracing::error!("{}", NotAdmitted(error.describe()));
                }
                Trouble::Refusal => tracing::error!("{}", NotAdmitted(error.describe())),
                _ => tracing::warn!(error = error.describe(), "the controller is out of reach"),
            }
        }
    }

    pub(super) fn note_renewal(&self, sent: Instant) {
        *self.logged.lock() = Trouble::None;
        let mut renewed_from = self.renewed_from.lock();
        *renewed_from = sent.max(*renewed_from);
    }
}
