//! Registers with the leader, and does so again whenever a leader does not know the session.
//!
//! All of this runs on a thread of its own, which does no work for clients and sends nothing to the
//! store. So no load can delay a heartbeat or a renewal.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tidewell_net::HttpError;
use tidewell_protocol::control::{
    Admission, Attach, HEARTBEAT_PERIOD, REGISTER_PATH, Register, Session,
};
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
    /// When the last heartbeat was sent that has renewed the leases.
    pub(super) renewed_from: Mutex<Instant>,
    has_complained: AtomicBool,
}

impl ClusterLink {
    pub fn new(
        server: Arc<Server>,
        controllers: Controllers,
        address: String,
        url: String,
    ) -> Self {
        let renewed_from = Mutex::new(Instant::now());
        let has_complained = AtomicBool::new(false);
        ClusterLink { server, controllers, address, url, renewed_from, has_complained }
    }

    /// Ends only if the server is refused before it has ever been admitted.
    pub async fn run(&self) -> Result<(), NotAdmitted> {
        tokio::try_join!(biased; self.run_sessions(), self.keep_extending_leases().map(Ok))
            .map(drop)
    }

    async fn run_sessions(&self) -> Result<(), NotAdmitted> {
        let health = HealthReporter::start(&self.server);
        for attempt in 1.. {
            let began = Instant::now();
            match self.register(attempt).await {
                Ok(Admission::Admitted { session, attach }) => {
                    let heartbeats = Heartbeats::begin(self, session, health.reports());
                    self.enter(session, attach);
                    heartbeats.run().await;
                }
                Ok(Admission::Refused { why }) if !self.server.registered.initialized() => {
                    return Err(NotAdmitted(why));
                }
                // The mistake may be the new leader's, so the server goes on serving.
                Ok(Admission::Refused { why }) => {
                    tracing::error!("{}", NotAdmitted(why));
                    sleep_until(began + PAUSE_AFTER_REFUSAL).await;
                }
                Err(error) => self.note_failure(&error),
            }
            sleep_until(began + HEARTBEAT_PERIOD).await;
        }
        Ok(())
    }

    async fn register(&self, attempt: u64) -> Result<Admission, HttpError> {
        let Server { config, host, .. } = &*self.server;
        // Every order of the last session has begun by now, or will be refused.
        *self.server.session.lock() = None;
        let request = Register {
            cluster: config.cluster_id,
            store: config.store.clone(),
            server: config.id,
            boot: self.server.boot,
            attempt,
            address: self.address.clone(),
            url: self.url.clone(),
            holding: host.leave_session(),
            receipts: host.receipts().all(),
        };
        self.controllers.ask_leader(REGISTER_PATH, &request, REGISTER_LIMIT).await
    }

    fn enter(&self, session: Session, orders: Vec<Attach>) {
        tracing::info!(tenants = orders.len(), "registered with the controller");
        orders.into_iter().for_each(|order| drop(self.server.attach(order)));
        *self.server.session.lock() = Some(session);
        self.server.session_began.notify_waiters();
        _ = self.server.registered.set(());
    }

    /// Logs the first failure of each outage.
    pub(super) fn note_failure(&self, error: &HttpError) {
        if self.is_new_trouble() {
            tracing::warn!(%error, "the controller is out of reach");
        }
    }

    pub(super) fn note_renewal(&self, sent: Instant) {
        self.has_complained.store(false, Relaxed);
        let mut renewed_from = self.renewed_from.lock();
        *renewed_from = sent.max(*renewed_from);
    }

    fn is_new_trouble(&self) -> bool {
        !self.has_complained.swap(true, Relaxed)
    }
}
