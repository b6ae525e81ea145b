//! Keeps running leases alive while the leader's renewals are late (S3).
//!
//! It asks both the controllers and the store for the revocations, so either one is enough. Each
//! request serves all of the server's tenants.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewell_protocol::control::{READ_REVOCATIONS_PATH, ReadRevocations};
use tidewell_types::SERVING_LEASE;
use tokio::time::{Instant, sleep_until, timeout};

use super::session::ClusterLink;

/// The revocations are read when this long has passed since the last heartbeat that was answered,
/// or the last such read, was sent. A lease then has time for three tries.
const EXTENSION_PERIOD: Duration = Duration::from_millis(220);

impl ClusterLink {
    pub(super) async fn keep_extending_leases(&self) {
        let mut reads = FuturesUnordered::new();
        let mut due = Instant::now();
        loop {
            tokio::select! {
                biased;
                Some(()) = reads.next() => continue,
                () = sleep_until(due) => {}
            }
            due = *self.renewed_from.lock() + EXTENSION_PERIOD;
            if due <= Instant::now() {
                due = Instant::now() + EXTENSION_PERIOD;
                if self.server.host.needs_revocations() {
                    self.extend_from_store();
                    reads.push(self.extend_from_records());
                }
            }
        }
    }

    /// An answer that takes longer than a lease would extend nothing, so it is not waited for.
    fn extend_from_store(&self) {
        let host = self.server.host.clone();
        let read = async move { timeout(SERVING_LEASE, host.extend_leases_from_store()).await };
        self.server.threads.background.spawn(read);
    }

    async fn extend_from_records(&self) {
        let host = &self.server.host;
        let sent = Instant::now();
        let cluster = self.server.config.cluster_id;
        let request = ReadRevocations { cluster, known: host.known_revocations() };
        let answer = self.controllers.ask_any(READ_REVOCATIONS_PATH, &request, SERVING_LEASE);
        if let Ok(revocations) = answer.await {
            host.extend_leases_from_records(sent, revocations);
        }
    }
}
