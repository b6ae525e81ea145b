//! The limits and targets that a server applies to all its tenants.

use std::ops::RangeInclusive;
use std::time::Duration;

use tidewell_cache::EXTENT_BYTES;
use tidewell_index::MOST_INLINE_BYTES;
use tidewell_resources::Clocks;

use crate::compact::buffers::{FULL_JOB_BYTES, LEAST_JOB_BYTES};

pub const DEFAULT_MAX_UNDURABLE_BYTES: u64 = 3_900_000_000;

/// Code, threads, connections to the store and the allocator's slack, as measured under load.
const FIXED_MEMORY_BYTES: u64 = 300_000_000;
/// What layers that wait for the store leave to the cache, to waiting reads and to the process itself.
const BESIDE_LOG_BYTES: u64 = 450_000_000;
/// Enough for 2,000 cuts, however small the budget for log.
const LEAST_CUT_BYTES: u64 = 16 << 20;

/// Limits and targets. [`Config::for_memory`] gives the defaults.
#[derive(Clone, Debug)]
pub struct Config {
    /// An estimate of the memory that the rest of the process leaves to the log and the cache. The
    /// cache goes by [`Host::fit_process`](crate::Host::fit_process) instead, once that is called.
    pub shared_memory_bytes: u64,
    /// The most that cached tables, blocks and pages may take.
    pub cache_memory_bytes: u64,
    /// Ingest is held back while the log takes more memory than this.
    pub log_memory_bytes: u64,
    /// The same without the layers that wait for the store. So a backlog of flushes leaves the cache
    /// more than an outage does.
    pub memtable_memory_bytes: u64,
    /// Memory for appends that are written through. The last that is admitted may pass it.
    pub write_through_memory_bytes: u64,
    /// Ingest is held back while more log than this is not yet durable.
    pub max_undurable_bytes: u64,
    /// Log is flushed early enough to be durable by this age, unless the store is failing.
    pub max_undurable_age: Duration,
    /// How much log a flush collects, and how large a file grows, unless the tenant says otherwise.
    pub layer_bytes: u64,
    /// A flush of up to this size is saved inside its index. More than the default is not possible.
    pub inline_layer_bytes: u64,
    /// How many flushes build their layers at once.
    pub concurrent_flushes: usize,
    /// Memory for the tables and blocks that clients' reads are loading.
    pub load_memory_bytes: u64,
    /// The most that the indexes of attached tenants may take.
    pub index_memory_bytes: u64,
    /// Memory for compactions.
    pub compaction_memory_bytes: u64,
    /// A job has a part for each so many bytes that it reads, and at most as many as flushes run at once.
    pub job_part_bytes: u64,
    /// How many deltas may lie above a tenant's newest image before a job is due for their number
    /// alone. Each tenant draws its own, so that those which flush in step do not come due together.
    pub compaction_depth: RangeInclusive<usize>,
    /// How long after the start compaction waits, so that attaching and reading come first.
    pub compaction_delay: Duration,
    /// How many tenants that nobody has asked for yet are attached at once, and how many others.
    pub concurrent_attaches: usize,
    /// How fast it downloads the hot data of the tenants that it stands by for. 0 turns standbys off.
    pub standby_bytes_per_second: u64,
    /// Compares every answer at a flushed position with the layers, and gives the tenant up if they
    /// differ. Each read then costs as much as a cold one, so this is for tests.
    pub verifies_reads: bool,
    /// Seeds the jitter of timers.
    pub seed: u64,
    /// The clocks by which it notices that its machine was suspended.
    pub clocks: Clocks,
}

impl Config {
    /// The defaults for a process that may use this much memory and this many background threads.
    pub fn for_memory(memory_bytes: u64, threads: usize, seed: u64) -> Config {
        let percent = |share: u64| memory_bytes / 100 * share;
        let divided = percent(88) - FIXED_MEMORY_BYTES.min(percent(58));
        let memtable_memory_bytes = divided / 5 * 3;
        // Two compactions always run, so that a stuck one stops no other. Below about 400 MB they do
        // not fit, and the process cannot keep to its memory anyway.
        let two_jobs_bytes =
            (percent(20) >= 2 * LEAST_JOB_BYTES).then_some(percent(20).min(2 * FULL_JOB_BYTES));
        Config {
            shared_memory_bytes: divided,
            cache_memory_bytes: divided,
            // In an outage no compaction runs, so the log can have most of that memory too.
            log_memory_bytes: memory_bytes
                .saturating_sub(BESIDE_LOG_BYTES)
                .clamp(memtable_memory_bytes, divided + divided / 16),
            memtable_memory_bytes,
            write_through_memory_bytes: memory_bytes / 16,
            max_undurable_bytes: DEFAULT_MAX_UNDURABLE_BYTES,
            max_undurable_age: Duration::from_secs(60),
            layer_bytes: 64 << 20,
            inline_layer_bytes: MOST_INLINE_BYTES,
            // Each fills one extent at a time. More than the threads would only all finish later.
            concurrent_flushes: threads.min((percent(4) / EXTENT_BYTES) as usize).max(1),
            load_memory_bytes: memory_bytes / 16,
            // The rest is for the process itself, and for the other budgets once they are cut. A server
            // of under 500 MB cannot keep to its memory anyway.
            index_memory_bytes: percent(70).max(350_000_000) - 100_000_000,
            compaction_memory_bytes: percent(6).max(two_jobs_bytes.unwrap_or(0)),
            job_part_bytes: 2 << 30,
            compaction_depth: 12..=20,
            compaction_delay: Duration::from_secs(5),
            concurrent_attaches: 512,
            standby_bytes_per_second: 150_000_000,
            verifies_reads: false,
            seed,
            clocks: Clocks::NEVER_SUSPENDED,
        }
    }

    /// Above this much memory in memtables, the largest are flushed. The other half of the limit is
    /// for flushes in progress, and the cache has the use of it while they keep up.
    pub(crate) fn open_memory_target(&self) -> u64 {
        self.log_memory_bytes.min(self.memtable_memory_bytes) / 2
    }

    /// The same for the log that they hold, as it arrived.
    pub(crate) fn open_log_target(&self) -> u64 {
        self.max_undurable_bytes / 2
    }

    /// The memory that cuts may add to one open layer. A record of 13 bytes can cause a cut of 8 KB,
    /// so without this bound one append could take all the log's memory. Merges make the other cuts.
    pub(crate) fn most_cut_bytes(&self) -> u64 {
        (self.open_memory_target() / 2).max(LEAST_CUT_BYTES)
    }

    /// No cut is made while the log of all tenants takes this much, out of `limit_bytes`. The rest is
    /// left to appends, which cannot be skipped.
    pub(crate) fn log_memory_that_stops_cuts(limit_bytes: u64) -> u64 {
        (limit_bytes / 8 * 7).max(LEAST_CUT_BYTES)
    }

    /// The memory for merges of inline layers, which comes on top of that for compactions.
    pub(crate) fn inline_merge_bytes(&self) -> u32 {
        (self.compaction_memory_bytes / 4).clamp(1, 1 << 28) as u32
    }

    /// A quarter of the age that is allowed is left for the upload and the commit.
    pub(crate) fn flush_period(&self) -> Duration {
        self.max_undurable_age / 4 * 3
    }
}
