//! Tells when the leader that ordered something is known to have outlasted it.
//!
//! An attach serves only if its leader still leads after the commit. Every later leader then has
//! the index looked at after that commit, and so vouches for no owner that it replaced.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use tokio::sync::{Notify, watch};

/// Heartbeats are numbered from 1.
#[derive(Default)]
pub struct LeaderCheck {
    begun: AtomicU64,
    accepted: watch::Sender<u64>,
    wanted: Notify,
}

impl LeaderCheck {
    /// Resolves once the leader has accepted a heartbeat that began after this was first polled.
    pub async fn goes_on(&self) {
        let earlier = self.begun.load(SeqCst);
        self.wanted.notify_one();
        _ = self.accepted.subscribe().wait_for(|&accepted| accepted > earlier).await;
    }

    /// Resolves when a heartbeat is being waited for.
    pub async fn wants_heartbeat(&self) {
        self.wanted.notified().await;
    }

    pub fn begin_heartbeat(&self) -> u64 {
        self.begun.fetch_add(1, SeqCst) + 1
    }

    pub fn record_accepted(&self, heartbeat: u64) {
        self.accepted.send_replace(heartbeat);
    }
}
