//! What the cache counts.

use std::sync::Arc;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::disk::refetch::Evicted;
use crate::extent::ExtentKey;

#[derive(Clone, Default)]
pub struct Metrics {
    pub table_misses: Counter,
    pub disk_reads: Counter,
    pub queued_reads: Counter,
    pub ranged_fetches: Counter,
    pub downloaded_bytes: Counter,
    pub prefetched_bytes: Counter,
    pub standby_bytes: Counter,
    evictions: Counter,
    evicted: Arc<Evicted>,
    refetches: Counter,
    pub damaged_files: Counter,
    pub failed_writes: Counter,
    pub skipped_write_bytes: Counter,
    pub written_around_bytes: Counter,
    pub spilled_bytes: Counter,
    pub disk_stalled: Gauge,
}

impl Metrics {
    pub fn record_eviction(&self, key: ExtentKey) {
        self.evictions.inc();
        self.evicted.note(key);
    }

    /// A reader did not find this extent on the machine.
    pub fn record_miss(&self, key: ExtentKey) {
        self.refetches.inc_by(self.evicted.is_missed(key).into());
    }

    pub fn register(&self, registry: &mut Registry) {
        for (name, help, counter) in [
            ("table_misses", "Tables that a read did not find in memory", &self.table_misses),
            ("disk_reads", "Reads of local files", &self.disk_reads),
            ("reads_queued_for_disk", "Reads that found the disk busy", &self.queued_reads),
            ("ranged_fetches", "Ranges of layers asked of the store", &self.ranged_fetches),
            ("downloaded_bytes", "Bytes of whole extents downloaded", &self.downloaded_bytes),
            ("prefetched_bytes", "Bytes downloaded on a heat map's word", &self.prefetched_bytes),
            ("standby_bytes", "Bytes downloaded for other servers' tenants", &self.standby_bytes),
            ("evictions", "Local files removed to make room", &self.evictions),
            ("refetches", "Evicted files that were read again in ten minutes", &self.refetches),
            ("damaged_files", "Local files dropped as damaged", &self.damaged_files),
            ("failed_disk_writes", "Local files that could not be written", &self.failed_writes),
            (
                "written_around_bytes",
                "Flushed bytes kept off a busy disk",
                &self.written_around_bytes,
            ),
            ("spilled_bytes", "Bytes of evicted pages written to the disk", &self.spilled_bytes),
            (
                "skipped_write_bytes",
                "Flushed bytes that the disk was too slow to take",
                &self.skipped_write_bytes,
            ),
        ] {
            registry.register(name, help, counter.clone());
        }
        let help =
            "How many of the two kinds of call, reads and changes, the disk has stopped answering";
        registry.register("disk_stalled", help, self.disk_stalled.clone());
    }
}
