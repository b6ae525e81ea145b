//! What every connection and every HTTP handler shares.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use prometheus_client::registry::Registry;
use tidewell_auth::Subject;
use tidewell_engine::{Host, Tenant};
use tidewell_protocol::control::{Attach, Outcome, Session};
use tidewell_protocol::http::{ServerStatus, ThrottledTenant};
use tidewell_store::Store;
use tidewell_types::{Error, Generation, Incarnation, TenantName};
use tokio::sync::{Notify, Semaphore, SetOnce};
use tokio::time::{Instant, timeout};

use crate::admission::caller::Admission;
use crate::cluster::health_report::{StoreWatch, Visits};
use crate::config::Config;
use crate::runtime::threads::Threads;

/// An order can overtake the answer that begins its session, and waits this long for it.
const SESSION_WAIT: Duration = Duration::from_secs(1);
/// The leader is sent the status every second, so it names only a few.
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
    /// Its session with the leader, if it has one. It is locked while an order is begun.
    pub session: Mutex<Option<Session>>,
    pub session_began: Notify,
    pub store_watch: StoreWatch,
    /// The connections that the leader's orders may hold while they wait for the store.
    pub waiting_orders: Semaphore,
}

impl Server {
    /// The tenant that a request names, once its serving lease lets it answer that request. A server
    /// that is starting cannot tell yet, so it waits.
    ///
    /// `arrived` must be no earlier than the moment at which the request was received. `subject` is
    /// that of the request's token, which may be for another tenant of the name.
    pub async fn find(
        &self,
        name: &TenantName,
        incarnation: Option<Incarnation>,
        generation: Option<Generation>,
        subject: Subject,
        arrived: Instant,
        wait: Duration,
    ) -> Result<Tenant, Error> {
        if let Some(tenant) = self.find_attached(name, incarnation, generation, subject, arrived)? {
            return Ok(tenant);
        }
        Box::pin(async {
            let deadline = Instant::now() + wait;
            let left = || deadline.saturating_duration_since(Instant::now());
            self.wait_until_registered(left()).await?;
            let tenant = self.host.find(name, None, generation, left()).await?;
            if !self.ignores_lease_of(&tenant) {
                tenant.wait_for_lease(arrived, left()).await?;
            }
            open_to(tenant.named_as(incarnation, generation)?, name, subject)
        })
        .await
    }

    /// As [`Server::find`], but `None` if that would have to wait.
    pub fn find_attached(
        &self,
        name: &TenantName,
        incarnation: Option<Incarnation>,
        generation: Option<Generation>,
        subject: Subject,
        arrived: Instant,
    ) -> Result<Option<Tenant>, Error> {
        let tenant = self.host.attached(name).filter(|_| self.registered.initialized());
        // The lease comes first, since a replaced owner's final refusals would be untrue too.
        match tenant {
            Some(tenant) if self.ignores_lease_of(&tenant) || tenant.may_answer(arrived)? => {
                open_to(tenant.named_as(incarnation, generation)?, name, subject).map(Some)
            }
            _ => Ok(None),
        }
    }

    /// Even with `--unsafe-ignore-lease`, an attachment answers nothing until the leader opens it.
    fn ignores_lease_of(&self, tenant: &Tenant) -> bool {
        self.config.unsafe_ignore_lease && tenant.has_opened()
    }

    pub async fn wait_until_registered(&self, wait: Duration) -> Result<(), Error> {
        let starting = |_| Error::unavailable("the server is waiting for the store or controller");
        timeout(wait, self.registered.wait()).await.map(drop).map_err(starting)
    }

    /// Refuses an order of another session. The session cannot end while the lock is held.
    pub async fn lock_session(
        &self,
        session: Session,
    ) -> Result<MutexGuard<'_, Option<Session>>, Error> {
        let began = self.session_began.notified();
        if self.session.lock().is_none() {
            _ = timeout(SESSION_WAIT, began).await;
        }
        let present = Some(self.session.lock()).filter(|present| **present == Some(session));
        present.ok_or_else(|| Error::unavailable("that call is for another session"))
    }

    /// Begins an attach that the leader has ordered, and afterwards a prefetch of what was hot.
    pub fn attach(&self, order: Attach) -> impl Future<Output = Result<Outcome, Error>> + use<> {
        let is_starting = !self.registered.initialized();
        let name = order.tenant.clone();
        if is_starting {
            self.host.expect_back(&name);
        }
        let is_new = !self.host.has_slot(&name, order.generation);
        let attached = self.host.attach(order);
        // What a server is given as it starts was here before, and its disk has kept what it could.
        if is_new && (!is_starting || self.host.started_empty()) {
            self.host.prefetch_once_attached(&name);
        }
        attached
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
            commit_p99_us: usage.commit_p99.as_micros() as u64,
            read_p99_us: usage.read_p99.as_micros() as u64,
            refused_requests: self.admission.refused_requests(),
            waiting_compactions: usage.waiting_compactions,
            throttled_tenants: usage.throttled.len() as u64,
            throttled: (usage.throttled.into_iter().take(NAMED_THROTTLED_TENANTS))
                .map(|(tenant, cause)| ThrottledTenant { tenant, cause })
                .collect(),
        }
    }
}

/// Fails if a token's `subject` is another tenant of the name.
#[inline]
pub fn open_to(tenant: Tenant, name: &TenantName, subject: Subject) -> Result<Tenant, Error> {
    subject.check(name, tenant.token_rule()).map(|()| tenant)
}
