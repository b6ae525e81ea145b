//! What a host reports about its use of memory, the disk and the store.

use std::cmp::Reverse;
use std::time::Duration;

use prometheus_client::registry::Registry;
use tidewell_types::{TenantName, ThrottleCause};
use tokio::time::Instant;

use super::Host;
use crate::compact;
use crate::tenant::Tenant;

/// What a host holds.
#[derive(Clone, Debug)]
pub struct Usage {
    /// Tenants that it is serving.
    pub attached_tenants: u64,
    /// Receipts that the leader has yet to hear of.
    pub unreported_receipts: u64,
    /// Log that has been acknowledged and is not durable.
    pub undurable_bytes: u64,
    /// Memory that holds log.
    pub log_memory_bytes: u64,
    /// The part of that which is kept only for late reads and for compaction.
    pub retained_log_bytes: u64,
    /// Memory that caches layers.
    pub cache_memory_bytes: u64,
    /// The part of that which holds block indexes.
    pub block_index_bytes: u64,
    /// The part of it which holds tails.
    pub tail_bytes: u64,
    /// What the indexes of tenants count for. It is part of the other memory.
    pub index_memory_bytes: u64,
    /// The most that they may.
    pub index_limit_bytes: u64,
    /// What the cache has taken and holds nothing in.
    pub hole_bytes: u64,
    /// Free chunks that are kept ready for the log and the cache.
    pub spare_chunk_bytes: u64,
    /// What the process took beside the log, the cache and those, when it was last measured.
    pub other_memory_bytes: u64,
    /// Flushed layers that wait to be written to the disk.
    pub unwritten_bytes: u64,
    /// Disk that is used or reserved.
    pub disk_bytes: u64,
    /// The age of the oldest log that is not durable.
    pub durable_lag: Duration,
    /// The pages that have been read from memory, the disk and the store.
    pub reads: [u64; 3],
    /// The log that has been taken.
    pub ingested_bytes: u64,
    /// The 99th percentile of how long recent reads waited for their bytes.
    pub read_p99: Duration,
    /// The same for how long requests waited for their log to become durable.
    pub commit_p99: Duration,
    /// Compactions that wait for their turn.
    pub waiting_compactions: u64,
    /// How far compaction is [behind](tidewell_resources::Debt), from 0 to 200.
    pub debt_percent: u64,
    /// The tenants whose appends are being delayed or held, most undurable log first.
    pub throttled: Vec<(TenantName, ThrottleCause)>,
}

impl Host {
    /// What it holds now.
    pub fn usage(&self) -> Usage {
        let (tenants, metrics) = (self.tenants(), &self.context.metrics);
        let is_in_debt = |tenant: &Tenant| compact::depth::depth_against_ingest(&tenant.0) > 0;
        let may_index_hold =
            self.context.index_memory.bytes() > self.context.index_allowance_bytes();
        let writing = tenants
            .iter()
            .filter(|it| it.undurable_bytes() > 0 || may_index_hold || is_in_debt(it));
        let mut throttled = Vec::from_iter(writing.filter_map(|it| Some((it, it.throttled_by()?))));
        throttled.sort_by_cached_key(|(tenant, _)| Reverse(tenant.undurable_bytes()));
        let name = |(tenant, cause): (&Tenant, _)| (tenant.namespace().tenant.clone(), cause);
        let pooled_bytes = self.context.page_pool.used_bytes();
        let taken_bytes =
            self.context.page_pool.taken_bytes() + self.context.cache.cache_taken_bytes();
        let cached_page_bytes = pooled_bytes.saturating_sub(self.context.pooled_log_bytes());
        Usage {
            throttled: throttled.into_iter().map(name).collect(),
            read_p99: metrics.reads.recent_p99(Instant::now()),
            commit_p99: metrics.commits.recent_p99(Instant::now()),
            waiting_compactions: self.context.compactions.waiting_jobs() as u64,
            debt_percent: (100.0 * self.context.debt().share()) as u64,
            unreported_receipts: self.receipts().unreported_count() as u64,
            attached_tenants: tenants.len() as u64,
            durable_lag: tenants
                .iter()
                .map(|tenant| tenant.0.writer.lag.time())
                .max()
                .unwrap_or_default(),
            reads: metrics.reads.by_source(),
            ingested_bytes: metrics.ingested_bytes.get(),
            undurable_bytes: self.context.undurable.bytes(),
            log_memory_bytes: self.context.log_memory_bytes(),
            retained_log_bytes: self.context.retained_memory.bytes(),
            cache_memory_bytes: self.context.cache.cache_bytes() + cached_page_bytes,
            tail_bytes: self.context.page_pool.tail_bytes(),
            block_index_bytes: self.context.cache.index_bytes(),
            index_memory_bytes: self.context.index_memory.bytes(),
            index_limit_bytes: self.context.config.index_memory_bytes,
            hole_bytes: taken_bytes.saturating_sub(pooled_bytes + self.context.cache.cache_bytes()),
            spare_chunk_bytes: self.context.cache.chunks().spare_bytes(),
            other_memory_bytes: self.memory_split.lock().other_bytes(),
            unwritten_bytes: self.context.cache.unwritten_bytes(),
            disk_bytes: self.context.cache.disk_bytes(),
        }
    }

    /// Whether the local disk has stopped answering.
    pub fn is_disk_stalled(&self) -> bool {
        self.context.cache.is_disk_stalled()
    }

    /// Whether that includes reads.
    pub fn have_disk_reads_stalled(&self) -> bool {
        self.context.cache.have_disk_reads_stalled()
    }

    /// Adds its counters to `registry`.
    pub fn register_metrics(&self, registry: &mut Registry) {
        self.context.metrics.register(registry);
    }
}
