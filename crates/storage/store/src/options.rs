//! How hard one process may use the store.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

/// Tells the local time, as the time since 1970.
pub type WallClock = Arc<dyn Fn() -> Duration + Send + Sync>;

/// The limits of a [`Store`](crate::Store). Any of the counts may be as low as 1.
#[derive(Clone)]
pub struct StoreOptions {
    /// Seeds nonces and jitter. Give each run of a process a new one.
    pub seed: u64,
    /// The local clock. Retention uses it, and it dates the entries that have no time of their own.
    pub wall_clock: WallClock,
    /// What the link carries each way. Bulk transfers leave a tenth of it to small requests.
    pub link_bytes_per_second: u64,
    /// Requests in flight in all, and so open sockets.
    pub connections: usize,
    /// Of those, writes of layers and their parts. Twice as many may go on after their deadlines.
    pub uploads: usize,
    /// Of those, downloads that readers wait for.
    pub downloads: usize,
    /// Of those, requests that nobody waits for.
    pub background: usize,
    /// The parts of one multipart upload that are in flight, and so in memory, at once.
    pub parts_in_flight: usize,
    /// The size of those parts. S3 needs at least 5 MiB. Up to two parts' worth is one PUT.
    pub part_bytes: usize,
    /// The memory for all the objects that are being copied to this store, or scrubbed in it.
    pub copy_memory_bytes: u32,
    /// Attempts at a read before it is reported unavailable.
    pub read_attempts: u32,
    /// The most extra requests that hedging may add, for each 100 reads.
    pub hedge_percent: u32,
    /// How long a small request, or a pause in a body, may take. It doubles on each retry after a
    /// timeout, up to 16 times this, so that a store which is merely slow still works.
    pub timeout: Duration,
    /// A large request is given extra time as if it moved at this rate. The rate halves on each
    /// retry after a timeout.
    pub slowest_bytes_per_second: u64,
    /// How long an index is kept after its deleter has seen a higher one. A read of the head counts
    /// only if it took under a quarter of this. All processes that use a bucket must have the same value.
    pub index_deletion_delay: Duration,
    /// The longest pause between two attempts.
    pub backoff_cap: Duration,
    // The server's `--accept-unverified-uploads` sets this, and says what it gains and why it is off.
    /// Whether the probe passes a store that would keep a garbled upload, and so could lose data.
    pub accept_unverified_uploads: bool,
}

impl StoreOptions {
    /// The defaults, which fit in a limit of 1,024 open files.
    #[expect(clippy::disallowed_methods, reason = "this is the wall clock that is passed in")]
    pub fn new(seed: u64) -> Self {
        StoreOptions {
            seed,
            wall_clock: Arc::new(|| SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()),
            link_bytes_per_second: 1_250_000_000,
            connections: 256,
            uploads: 64,
            downloads: 32,
            background: 32,
            parts_in_flight: 4,
            part_bytes: 8 << 20,
            copy_memory_bytes: 256 << 20,
            read_attempts: 4,
            hedge_percent: 10,
            timeout: Duration::from_secs(2),
            slowest_bytes_per_second: 2_000_000,
            index_deletion_delay: Duration::from_mins(2),
            backoff_cap: Duration::from_secs(2),
            accept_unverified_uploads: false,
        }
    }

    /// Gives the store a quarter of the process's limit on open files, up to 1,024 connections.
    /// Bulk transfers fill a link with their share of 512, so the rest are for small requests.
    #[must_use]
    pub fn with_open_files(self, limit: u64) -> Self {
        let connections = (limit / 4).clamp(8, 1024) as usize;
        let (uploads, eighth) = (connections.min(512) / 4, connections.min(512) / 8);
        StoreOptions { connections, uploads, downloads: eighth, background: eighth, ..self }
    }

    /// Sets every limit on concurrency to 1, which shows any place that needs two permits at once.
    #[must_use]
    pub fn one_at_a_time(self) -> Self {
        StoreOptions {
            connections: 1,
            uploads: 1,
            downloads: 1,
            background: 1,
            parts_in_flight: 1,
            ..self
        }
    }
}
