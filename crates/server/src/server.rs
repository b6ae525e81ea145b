//! What every connection and every HTTP handler shares.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tidewell_memory::Meter;
use tidewell_protocol::http::ServerStatus;
use tidewell_protocol::wire::Operation;
use tidewell_remote::Store;
use tidewell_tenant::{Host, Tenant};
use tidewell_types::{Error, Generation, Incarnation, TenantName};
use tokio::sync::SetOnce;
use tokio::time::{Instant, timeout};

use crate::admission::caller::Admission;
use crate::cluster::health_report::Visits;
use crate::cluster::leader_check::LeaderCheck;
use crate::config::Config;
use crate::runtime::threads::Threads;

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
    /// Memory held by reads that wait.
    pub waiting_reads: Meter,
    /// The same for the rest. Reads may be waiting for log, so they must not crowd it out.
    pub waiting_log: Meter,
    pub visits: Visits,
    /// Set once the store has proved itself and the controller has said which tenants are here.
    pub registered: SetOnce<()>,
    /// Its latest attempt to register. It is locked while an attach that names it is begun.
    pub attempt: Mutex<u64>,
    pub leader_check: Arc<LeaderCheck>,
}

impl Server {
    /// The tenant that a request names. A server that is starting cannot tell yet, so it waits.
    pub async fn find(
        &self,
        name: &TenantName,
        incarnation: Option<Incarnation>,
        generation: Option<Generation>,
        wait: Duration,
    ) -> Result<Tenant, Error> {
        if !self.registered.initialized() {
            Box::pin(self.wait_until_registered(wait)).await?;
        }
        self.host.find(name, incarnation, generation, wait).await
    }

    /// A tenant whose log is late fills the budget of every caller that it shares with others. Those
    /// that hold little may pass the budget by a little, so that their reads of the disk go on.
    ///
    /// After a restart thousands of tenants hold little. So that the excess does not go by lot, what
    /// counts as little shrinks as it is used, and a `caller` that holds little has a claim too.
    pub fn is_modest(&self, name: &TenantName, caller: &Meter, more_bytes: u64) -> bool {
        let budget = self.config.waiting_bytes();
        let left = (budget + budget / 16).saturating_sub(self.waiting_reads.bytes());
        let most = if caller.bytes() + more_bytes <= left { budget / 16 } else { left };
        let holds_little =
            |it: Tenant| it.waiting().bytes() + more_bytes <= most.min(budget / 16) / 16;
        self.host.attached(name).is_some_and(holds_little)
    }

    /// Whether this is a read that will need more than cached pages.
    pub fn is_slow_read(&self, name: &TenantName, operation: &Operation) -> bool {
        let Operation::Read { lsn, pages } = operation else { return false };
        !self.host.attached(name).is_some_and(|tenant| tenant.has_cached(*lsn, pages))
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
            memory_budget_bytes: self.config.memory_bytes(),
            durable_lag_ms: usage.durable_lag.as_millis() as u64,
            uptime_ms: self.started.elapsed().as_millis() as u64,
            memory_reads,
            disk_reads,
            store_reads,
            ingested_bytes: usage.ingested_bytes,
        }
    }
}
