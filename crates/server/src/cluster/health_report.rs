//! What heartbeats say of this server beyond its status: its way to the store, whether clients
//! reach it, and its tenants' load.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tidewell_protocol::control::{Load, StoreReach};
use tidewell_remote::Store;
use tidewell_tenant::{Host, Tenant, Traffic};
use tidewell_types::TenantName;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

const TRIAL_PAUSE: Duration = Duration::from_millis(500);
const TRIAL_LIMIT: Duration = Duration::from_secs(2);
const LOAD_PERIOD: Duration = Duration::from_secs(3);

/// Tries the store out while there is a doubt about it, here or elsewhere, and is idle otherwise.
#[derive(Default)]
pub struct StoreWatch {
    asked: AtomicBool,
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

    pub async fn keep_watching(&self, store: &Store) {
        loop {
            let is_doubted = store.take_struggle() || store.is_in_doubt();
            let is_tried =
                is_doubted || self.asked.load(Relaxed) || self.reach() == StoreReach::Lost;
            let reach = if is_tried { try_out(store).await } else { StoreReach::Untested };
            self.reach.send_replace(reach);
            sleep(TRIAL_PAUSE).await;
        }
    }
}

async fn try_out(store: &Store) -> StoreReach {
    match timeout(TRIAL_LIMIT, store.answers()).await {
        Ok(true) => StoreReach::Proved,
        // Smaller requests may get through, and end the doubt.
        Ok(false) => StoreReach::Lost,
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
            let Traffic { reads, ingested_bytes } = tenant.take_traffic();
            let load = Load {
                reads_per_second: rate(reads),
                ingest_kb_per_second: rate(ingested_bytes / 1000),
                stored_mb: (tenant.index().map().bytes() / 1_000_000)
                    .try_into()
                    .unwrap_or(u32::MAX),
            };
            (load != Load::default()).then(|| (tenant.namespace().tenant.clone(), load))
        };
        Some(host.tenants().into_iter().filter_map(load).collect())
    }
}
