//! What a server tells the leader of its health: its status, its way to the store, whether clients
//! reach it, and its tenants' load.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_engine::{Host, Tenant, Traffic};
use tidewell_protocol::control::{
    Expired, HEALTH_PERIOD, HealthReport, LOAD_PERIOD, Load, StoreReach,
};
use tidewell_store::{Store, Trial};
use tidewell_types::{RequestClass, ServerId, TenantName};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::server::Server;

const TRIAL_PAUSE: Duration = Duration::from_millis(500);
/// The trial of a class may be as large as a layer.
const CLASS_TRIAL_PAUSE: Duration = Duration::from_secs(1);
const TRIAL_LIMIT: Duration = Duration::from_secs(2);
/// A trial that has not passed by then is joined by small requests.
const SMALL_REQUESTS_AFTER: Duration = Duration::from_millis(250);

/// Makes a report every second. That takes the tenants' locks, so it is done apart from the heartbeats.
pub struct HealthReporter {
    reports: watch::Receiver<HealthReport>,
    _tasks: [AbortOnDropHandle<()>; 2],
}

impl HealthReporter {
    pub fn start(server: &Arc<Server>) -> HealthReporter {
        let first = HealthReport { status: server.status(), ..HealthReport::default() };
        let (sender, reports) = watch::channel(first);
        let reporting = server.threads.memory.spawn(keep_reporting(server.clone(), sender));
        let watched = server.clone();
        let watching = server.threads.background.spawn(async move {
            let Server { store_watch, store, config, .. } = &*watched;
            tokio::join!(
                store_watch.keep_watching(store, config.id),
                store_watch.keep_trying_classes(store, config.id),
            );
        });
        HealthReporter { reports, _tasks: [reporting, watching].map(AbortOnDropHandle::new) }
    }

    pub fn reports(&self) -> watch::Receiver<HealthReport> {
        self.reports.clone()
    }
}

async fn keep_reporting(server: Arc<Server>, reports: watch::Sender<HealthReport>) {
    let mut meter = LoadMeter::start();
    loop {
        sleep(HEALTH_PERIOD).await;
        let loads = meter.report(&server.host);
        reports.send_replace(HealthReport {
            status: server.status(),
            store: server.store_watch.reach(),
            requests: server.store.take_request_progress(),
            has_clients: server.visits.take(),
            has_expired_certificate: server.admission.keys.has_expired_certificate(),
            expired: loads.as_ref().map(|_| expired_tenants(&server)).unwrap_or_default(),
            loads,
        });
    }
}

fn expired_tenants(server: &Server) -> Vec<Expired> {
    let now_ms = server.store.unix_ms();
    let if_expired = |tenant: Tenant| {
        let index = tenant.index();
        let unix_ms = index.settings().expires_unix_ms?.get();
        index.header().is_due_for_deletion(now_ms).then(|| Expired {
            tenant: tenant.namespace().tenant.clone(),
            generation: tenant.generation(),
            version: index.version(),
            unix_ms,
        })
    };
    server.host.tenants().into_iter().filter_map(if_expired).collect()
}

/// Tries the store out while there is a doubt about it, here or elsewhere, and is idle otherwise.
#[derive(Default)]
pub struct StoreWatch {
    asked: AtomicBool,
    asked_class: Mutex<Option<RequestClass>>,
    reach: watch::Sender<StoreReach>,
}

impl StoreWatch {
    pub fn reach(&self) -> StoreReach {
        *self.reach.borrow()
    }

    /// Starts or ends the trials that the controller wants.
    pub fn ask(&self, asked: bool) {
        self.asked.store(asked, Relaxed);
    }

    /// Starts or ends the trials of a class of requests that is stalled elsewhere.
    pub fn ask_about(&self, class: Option<RequestClass>) {
        *self.asked_class.lock() = class;
    }

    async fn keep_trying_classes(&self, store: &Store, server: ServerId) {
        loop {
            sleep(CLASS_TRIAL_PAUSE).await;
            // Each renewal asks again, so the trials end with the leader that wanted them.
            let asked = self.asked_class.lock().take();
            if self.reach() != StoreReach::Lost {
                store.try_doubted_class(server, asked).await;
            }
        }
    }

    pub async fn keep_watching(&self, store: &Store, server: ServerId) {
        for number in 0.. {
            let is_doubted = store.take_struggle() || store.is_in_doubt();
            let is_tried =
                is_doubted || self.asked.load(Relaxed) || self.reach() == StoreReach::Lost;
            let reach =
                if is_tried { try_out(store, server, number).await } else { StoreReach::Untested };
            self.reach.send_replace(reach);
            sleep(TRIAL_PAUSE).await;
        }
    }
}

/// A trial that passes or fails decides. One that is late or finds no room does not, since a sound
/// server's link may be busy and its bucket full. Small requests decide then. A server that is
/// throttled has lost the store only if nothing gets through, since its load would throttle any other.
async fn try_out(store: &Store, server: ServerId, number: u64) -> StoreReach {
    let trial = async {
        match timeout(TRIAL_LIMIT, store.trial(server, number)).await {
            Ok(Trial::Passed) => Err(StoreReach::Proved),
            // Smaller requests may get through, and end the doubt.
            Ok(Trial::Failed) => Err(StoreReach::Lost),
            Ok(Trial::Throttled) if store.seems_down() => Err(StoreReach::Lost),
            Ok(Trial::Throttled) => Err(StoreReach::Untested),
            Ok(Trial::NoRoom) | Err(_) => Ok(()),
        }
    };
    let small_requests = async {
        sleep(SMALL_REQUESTS_AFTER).await;
        Ok(timeout(TRIAL_LIMIT, store.answers()).await.unwrap_or(false))
    };
    match tokio::try_join!(trial, small_requests) {
        Err(decided) => decided,
        Ok(((), true)) => StoreReach::Proved,
        _ if store.seems_down() || store.is_in_doubt() => StoreReach::Lost,
        // Other requests get through, so the link is only busy.
        _ => StoreReach::Untested,
    }
}

/// Whether any client has been here since the last heartbeat.
#[derive(Default)]
pub struct Visits(AtomicBool);

impl Visits {
    /// It writes once for each heartbeat, so threads do not fight over the flag.
    pub fn note(&self) {
        if !self.0.load(Relaxed) {
            self.0.store(true, Relaxed);
        }
    }

    pub fn take(&self) -> bool {
        self.0.swap(false, Relaxed)
    }
}

/// Turns the tenants' counters into rates.
pub struct LoadMeter {
    since: Instant,
}

impl LoadMeter {
    pub fn start() -> LoadMeter {
        LoadMeter { since: Instant::now() }
    }

    /// The load of each tenant that has any, if a report is due.
    pub fn report(&mut self, host: &Host) -> Option<Vec<(TenantName, Load)>> {
        let period = Some(self.since.elapsed()).filter(|&period| period >= LOAD_PERIOD)?;
        self.since += period;
        let rate = |count: u64| (count as f64 / period.as_secs_f64()) as u32;
        let load = |tenant: Tenant| {
            let Traffic { reads, ingested_bytes, extra_reads, compacted_bytes } =
                tenant.take_traffic();
            let size = |bytes: u64, unit: u64| (bytes / unit).try_into().unwrap_or(u32::MAX);
            let load = Load {
                reads_per_second: rate(reads),
                ingest_kb_per_second: rate(ingested_bytes / 1000),
                stored_mb: size(tenant.index().map().bytes(), 1_000_000),
                hot_mb: size(tenant.hot_bytes(), 1_000_000),
                index_kb: size(tenant.index().memory_bytes(), 1000),
                extra_reads_per_second: rate(extra_reads),
                compacted_kb_per_second: rate(compacted_bytes / 1000),
            };
            // An index of less than 1 MB of layers takes no more than any tenant's.
            (Load { index_kb: 0, ..load } != Load::default())
                .then(|| (tenant.namespace().tenant.clone(), load))
        };
        Some(host.tenants().into_iter().filter_map(load).collect())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tidewell_index::testing::{Faults, Logged, TestBucket};
    use tidewell_store::{Lane, Operation, Request, Tries};
    use tidewell_types::RequestKind;

    use super::*;

    async fn started() -> (Arc<TestBucket>, Store) {
        let bucket = TestBucket::new(1);
        let store = bucket.store();
        store.probe().await.unwrap();
        bucket.take_log();
        (bucket, store)
    }

    #[tokio::test(start_paused = true)]
    async fn a_server_whose_link_is_only_busy_proves_its_way_to_the_store() {
        let (bucket, store) = started().await;
        bucket.set_down(true);
        assert_eq!(try_out(&store, ServerId(0), 0).await, StoreReach::Lost);
        bucket.set_down(false);
        assert!(store.is_in_doubt());
        let _slow = bucket.hold(|request| request.bytes > 16_000);
        assert_eq!(try_out(&store, ServerId(0), 1).await, StoreReach::Proved);
    }

    #[tokio::test(start_paused = true)]
    async fn a_server_whose_bucket_is_nearly_full_proves_its_way_to_the_store() {
        let (bucket, store) = started().await;
        bucket.set_faults(Faults { nearly_full: true, ..Faults::default() });
        assert_eq!(try_out(&store, ServerId(0), 0).await, StoreReach::Proved);
        let _full = bucket.refuse(Logged::is_write);
        assert_eq!(try_out(&store, ServerId(0), 1).await, StoreReach::Lost);
    }

    const LAYER_KEY: &str = "objects/shop/layer";
    const LAYER_BYTES: u64 = 500_000;

    /// Gives a tenant's request ten seconds, as if the tenant then left.
    async fn request_in_vain(store: &Store, kind: RequestKind) {
        let tenant = &"shop".parse().unwrap();
        let read = Request::chore(Operation::Get, Some(tenant), LAYER_KEY, Tries::Few);
        let layer = bytes::Bytes::from(vec![1; LAYER_BYTES as usize]).into();
        let request = async {
            match kind {
                RequestKind::Write => store.put(Lane::Upload, tenant, LAYER_KEY, layer).await,
                RequestKind::Read => {
                    _ = store.get_part(Request { bytes: LAYER_BYTES, ..read }, 0..LAYER_BYTES).await
                }
                RequestKind::Delete => _ = store.delete(Some(tenant), &[LAYER_KEY.into()]).await,
            }
        };
        timeout(Duration::from_secs(10), request).await.unwrap_err();
    }

    async fn stall_after_trials(store: &Store) -> Option<RequestKind> {
        let watch = StoreWatch::default();
        _ = timeout(Duration::from_secs(20), watch.keep_trying_classes(store, ServerId(0))).await;
        store.take_request_progress().stalled.map(|it| it.class.kind)
    }

    #[tokio::test(start_paused = true)]
    async fn a_stall_outlasts_its_tenant_and_ends_with_the_fault() {
        for kind in [RequestKind::Write, RequestKind::Read, RequestKind::Delete] {
            let (bucket, store) = started().await;
            let fault = bucket.hold(move |request| match kind {
                RequestKind::Write => request.bytes > 100_000,
                RequestKind::Read => !request.is_write(),
                RequestKind::Delete => request.key.starts_with("objects/"),
            });
            request_in_vain(&store, kind).await;
            assert_eq!(stall_after_trials(&store).await, Some(kind));
            drop(fault);
            assert_eq!(stall_after_trials(&store).await, None);
            assert!(!bucket.keys().iter().any(|key| key.contains("trial")));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_server_with_a_stall_of_its_own_still_tries_what_the_leader_asks() {
        let (bucket, store) = started().await;
        let _fault = bucket.hold(|request| !request.is_write());
        request_in_vain(&store, RequestKind::Read).await;
        let asked = RequestClass { kind: RequestKind::Write, is_index: true, most_bytes: 1 << 16 };
        store.try_doubted_class(ServerId(0), Some(asked)).await;
        assert_eq!(store.take_request_progress().succeeded, [asked]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_fails_one_tenants_requests_stalls_no_server() {
        for kind in [RequestKind::Write, RequestKind::Read, RequestKind::Delete] {
            let (bucket, store) = started().await;
            let _fault = bucket.hold(|request| request.key == LAYER_KEY);
            let requests = async {
                loop {
                    request_in_vain(&store, kind).await;
                }
            };
            tokio::select! {
                () = requests => {}
                stall = stall_after_trials(&store) => assert_eq!(stall, None),
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn trials_write_no_key_twice_in_a_second() {
        let (bucket, store) = started().await;
        let watches = [(); 2].map(|()| StoreWatch::default());
        watches.iter().for_each(|watch| watch.ask(true));
        let watching = futures::future::join(
            watches[0].keep_watching(&store, ServerId(0)),
            watches[1].keep_watching(&store, ServerId(1)),
        );
        _ = timeout(Duration::from_millis(999), watching).await;
        let writes = Vec::from_iter(bucket.take_log().into_iter().filter(Logged::is_write));
        let keys = BTreeSet::from_iter(writes.iter().map(|write| &write.key));
        assert_eq!((writes.len(), keys.len()), (4, 4));
    }
}
