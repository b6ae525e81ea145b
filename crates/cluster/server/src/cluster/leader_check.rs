//! Tells when the leader that ordered something is known to have outlasted it.
//!
//! An attach serves only if its leader still leads after the commit. Every later leader then has
//! the index looked at after that commit, and so vouches for no owner that it replaced.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use tidewell_types::TenantName;
use tokio::sync::{Notify, watch};

/// Heartbeats are numbered from 1.
#[derive(Default)]
pub struct LeaderCheck {
    begun: AtomicU64,
    accepted: watch::Sender<u64>,
    wanted: Notify,
    /// From the answer to the last accepted heartbeat.
    accepting: Mutex<Option<Vec<TenantName>>>,
}

impl LeaderCheck {
    /// Resolves once the leader has accepted a heartbeat that began after this was first polled.
    pub async fn goes_on(&self) {
        let earlier = self.begun.load(SeqCst);
        self.wanted.notify_one();
        _ = self.accepted.subscribe().wait_for(|&accepted| accepted > earlier).await;
    }

    /// Whether the leader has a request to accept a rollback of `tenant`, after this was first polled.
    /// An earlier leader does not say, so its order has to do.
    pub async fn is_accepting(&self, tenant: &TenantName) -> bool {
        self.goes_on().await;
        self.accepting.lock().as_ref().is_none_or(|names| names.contains(tenant))
    }

    /// Resolves when a heartbeat is being waited for.
    pub async fn wants_heartbeat(&self) {
        self.wanted.notified().await;
    }

    pub fn begin_heartbeat(&self) -> u64 {
        self.begun.fetch_add(1, SeqCst) + 1
    }

    pub fn record_accepted(&self, heartbeat: u64, accepting: Option<Vec<TenantName>>) {
        *self.accepting.lock() = accepting;
        self.accepted.send_replace(heartbeat);
    }
}
