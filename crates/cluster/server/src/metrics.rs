//! Gauges that are read from the host when somebody asks.

use std::fmt;
use std::sync::Arc;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tidewell_auth::serving::{Budget, ServerKeys};
use tidewell_engine::Host;
use tidewell_resources::PROCESS_MEMORY;

use crate::admission::budget::{WaitBudgets, WaitKind};
use crate::admission::caller::Admission;
use crate::config::Config;

/// Lets an alert compare use with its limit, whatever the size of the server.
pub fn register_limits(config: &Config, registry: &mut Registry) {
    let bytes = |megabytes: u32| i64::from(megabytes) * 1_000_000;
    for (name, help, value) in [
        ("memory_budget_bytes", "The memory that it may use", bytes(config.memory_mb())),
        ("disk_budget_bytes", "The disk that it may use", bytes(config.disk_mb)),
        ("undurable_limit_bytes", "The most undurable log", config.max_undurable_bytes() as i64),
        (
            "durable_lag_limit_seconds",
            "The most lag that it aims for",
            config.max_undurable_seconds.into(),
        ),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
}

/// Counts the requests that admission control has refused, by the reason.
pub fn register_refusals(admission: &Admission, registry: &mut Registry) {
    let help = "Requests refused because the budget for their kind of wait was used up";
    for (label, refused) in WaitKind::REFUSAL_LABELS.iter().zip(&admission.refused) {
        registry.register(format!("refused_{label}_requests"), help, refused.clone());
    }
    let help = "Reads whose deadline passed while they waited for the processor";
    registry.register("expired_reads", help, admission.expired_reads.clone());
}

/// The host, the memory of requests that wait, that of those still arriving, the keys, and what
/// tells the memory of the process.
pub struct Gauges(
    pub Arc<Host>,
    pub WaitBudgets,
    pub Budget,
    pub ServerKeys,
    pub fn() -> Option<u64>,
);

impl fmt::Debug for Gauges {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.usage().fmt(f)
    }
}

impl Collector for Gauges {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let usage = self.0.usage();
        let waiting_bytes = self.1.used().bytes_of_requests();
        for (name, help, value) in [
            ("attached_tenants", "Tenants being served.", usage.attached_tenants),
            (
                "unreported_receipts",
                "Receipts that the leader has yet to hear of.",
                usage.unreported_receipts,
            ),
            ("undurable_bytes", "Log acknowledged and not yet durable.", usage.undurable_bytes),
            ("log_memory_bytes", "Memory that holds log.", usage.log_memory_bytes),
            ("retained_log_bytes", "The part of that for late reads.", usage.retained_log_bytes),
            ("cache_memory_bytes", "Memory that caches layers.", usage.cache_memory_bytes),
            ("block_index_bytes", "The part of that for block indexes.", usage.block_index_bytes),
            ("tail_bytes", "The part of it for the records above bases.", usage.tail_bytes),
            ("unwritten_bytes", "Flushed layers that wait for the disk.", usage.unwritten_bytes),
            ("disk_bytes", "Disk that is used or reserved.", usage.disk_bytes),
            ("waiting_bytes", "Memory for requests that wait, and their answers.", waiting_bytes),
            (
                "arriving_bytes",
                "Memory for large requests, until they are answered.",
                self.2.used(),
            ),
            (
                "socket_buffer_bytes",
                "Memory that connections keep for tokens, unread requests and unsent answers.",
                self.1.used().bytes(WaitKind::Socket),
            ),
            (
                "throttled_tenants",
                "Tenants whose appends are being slowed.",
                usage.throttled.len() as u64,
            ),
            (
                "waiting_compactions",
                "Compactions that wait for their turn.",
                usage.waiting_compactions,
            ),
            ("compaction_debt_percent", "How far compaction is behind.", usage.debt_percent),
            (
                "other_memory_bytes",
                "Memory that is neither log nor cache.",
                usage.other_memory_bytes,
            ),
            (
                "index_memory_bytes",
                "What tenants' indexes count for in that.",
                usage.index_memory_bytes,
            ),
            ("index_limit_bytes", "The most that they may.", usage.index_limit_bytes),
            ("spare_chunk_bytes", "Memory that is kept ready for either.", usage.spare_chunk_bytes),
            (
                "memory_cut_percent",
                "How far budgets are cut for want of memory.",
                PROCESS_MEMORY.cut_percent(),
            ),
            ("resident_bytes", "Memory that the process takes.", self.4().unwrap_or(0)),
        ] {
            let gauge = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            ConstGauge::new(value as i64).encode(gauge)?;
        }
        let help = "Times that an append, flush, compaction or download waited for memory.";
        let counter = encoder.encode_descriptor("memory_waits", help, None, MetricType::Counter)?;
        ConstCounter::new(PROCESS_MEMORY.waits()).encode(counter)?;
        if let Some(seconds) = self.3.token_seconds_left() {
            let (name, help) = ("token_seconds_left", "How much longer its own token is good.");
            let gauge = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            ConstGauge::new(seconds as i64).encode(gauge)?;
        }
        let help = "The age of the oldest log that is not durable.";
        let gauge =
            encoder.encode_descriptor("durable_lag_seconds", help, None, MetricType::Gauge)?;
        ConstGauge::new(usage.durable_lag.as_secs_f64()).encode(gauge)
    }
}
