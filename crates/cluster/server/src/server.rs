//! What every connection and every HTTP handler shares.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tidewell_engine::{Host, Tenant};
use tidewell_index::Store;
use tidewell_protocol::http::{ServerStatus, ThrottledTenant};
use tidewell_types::{Error, Generation, Incarnation, TenantName};
use tokio::sync::SetOnce;
use tokio::time::{Instant, timeout};

use crate::admission::caller::Admission;
use crate::cluster::health_report::Visits;
use crate::cluster::leader_check::LeaderCheck;
use crate::config::Config;
use crate::runtime::threads::Threads;

/// Every heartbeat carries the status, so it names only a few.
const NAMED_THROTTLED_TENANTS: usize = 8;

/// One connection's hold on the server. Each request counts itself on this, since all the cores
/// would queue for the server's own count.
#[derive(Clone)]
pub struct ServerRef(Arc<Holder>);

struct Holder(Arc<Server>);

impl ServerRef {
    pub fn on(server: Arc<Server>) -> ServerRef {
        ServerRef(Arc::new(Holder(server)))
    }
}

impl std::ops::Deref for ServerRef {
    type Target = Server;

    fn deref(&self) -> &Server {
        &self.0.0
    }
}

pub struct Server {
    pub config: Config,
    /// Tells this run of the server from every other.
    pub boot: u64,
    pub started: Instant,
    pub host: Arc<Host>,
    pub store: Store,
    pub threads: Threads,
    pub metrics: Registry,
    pub admission: Admission,
    pub visits: Visits,
    /// Set once the store has proved itself and the controller has said which tenants are here.
    pub registered: SetOnce<()>,
    /// Its latest attempt to register. It is locked while an attach that names it is begun.
    pub attempt: Mutex<u64>,
    pub leader_check: Arc<LeaderCheck>,
}

impl Server {
    /// The tenant that a request names, once its serving lease lets it answer that request. A server
    /// that is starting cannot tell yet, so it waits.
    ///
    /// `arrived` must be no earlier than the moment at which the request was received.
    pub async fn find(
        &self,
        name: &TenantName,
        incarnation: Option<Incarnation>,
        generation: Option<Generation>,
        arrived: Instant,
        wait: Duration,
    ) -> Result<Tenant, Error> {
        if let Some(tenant) = self.find_attached(name, incarnation, generation, arrived)? {
            return Ok(tenant);
        }
        Box::pin(async {
            let deadline = Instant::now() + wait;
            let left = || deadline.saturating_duration_since(Instant::now());
            self.wait_until_registered(left()).await?;
            let tenant = self.host.find(name, None, generation, left()).await?;
            if !self.config.unsafe_ignore_lease {
                tenant.wait_for_lease(arrived, left()).await?;
            }
            tenant.named_as(incarnation, generation)
        })
        .await
    }

    /// As [`Server::find`], but `None` if that would have to wait.
    pub fn find_attached(
        &self,
        name: &TenantName,
        incarnation: Option<Incarnation>,
        generation: Option<Generation>,
        arrived: Instant,
    ) -> Result<Option<Tenant>, Error> {
        let tenant = self.host.attached(name).filter(|_| self.registered.initialized());
        // The lease comes first, since a replaced owner's final refusals would be untrue too.
        match tenant {
            Some(tenant) if self.config.unsafe_ignore_lease || tenant.may_answer(arrived)? => {
                tenant.named_as(incarnation, generation).map(Some)
            }
            _ => Ok(None),
        }
    }

    pub async fn wait_until_registered(&self, wait: Duration) -> Result<(), Error> {
        let starting = |_| Error::unavailable("the server is waiting for the store or controller");
        timeout(wait, self.registered.wait()).await.map(drop).map_err(starting)
    }

    pub fn status(&self) -> ServerStatus {
        let usage = self.host.usage();
        let [memory_reads, disk_reads, store_reads] = usage.reads;
        ServerStatus {
            attached_tenants: usage.attached_tenants,
            undurable_bytes: usage.undurable_bytes,
            log_memory_bytes: usage.log_memory_bytes,
            cache_memory_bytes: usage.cache_memory_bytes,
            disk_bytes: usage.disk_bytes,
            disk_budget_bytes: u64::from(self.config.disk_mb) * 1_000_000,
            disk_stalled: self.host.is_disk_stalled(),
            disk_reads_stalled: self.host.have_disk_reads_stalled(),
            memory_budget_bytes: self.config.memory_bytes(),
            durable_lag_ms: usage.durable_lag.as_millis() as u64,
            uptime_ms: self.started.elapsed().as_millis() as u64,
            memory_reads,
            disk_reads,
            store_reads,
            ingested_bytes: usage.ingested_bytes,
            read_p99_us: usage.read_p99.as_micros() as u64,
            refused_requests: self.admission.refused_requests(),
            waiting_compactions: usage.waiting_compactions,
            throttled_tenants: usage.throttled.len() as u64,
            throttled: (usage.throttled.into_iter().take(NAMED_THROTTLED_TENANTS))
                .map(|(tenant, cause)| ThrottledTenant::new(tenant, cause))
                .collect(),
        }
    }
}
