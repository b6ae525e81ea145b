//! How long requests wait for their log to become durable.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;
use tokio::time::Instant;

use super::read_metrics::{Checkpoints, Histogram, WAIT_MICROS, write};

/// Clones share the counts.
#[derive(Clone, Debug, Default)]
pub struct CommitMetrics(Arc<Mutex<(Histogram, Checkpoints)>>);

impl CommitMetrics {
    pub fn record_wait(&self, wait: Duration) {
        self.0.lock().0.observe(&WAIT_MICROS, wait.as_micros() as u64);
    }

    /// As [`ReadMetrics::recent_p99`](super::read_metrics::ReadMetrics::recent_p99).
    pub fn recent_p99(&self, now: Instant) -> Duration {
        let (waits, checkpoints) = &mut *self.0.lock();
        checkpoints.recent_p99(waits.sum_and_counts().1, now)
    }
}

impl Collector for CommitMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let help =
            "How long requests waited for their log to become durable, or until they gave up.";
        let metric =
            encoder.encode_descriptor("commit_seconds", help, None, MetricType::Histogram)?;
        write(metric, self.0.lock().0.sum_and_counts(), WAIT_MICROS, 1e6)
    }
}
