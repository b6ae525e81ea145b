//! What all the tenants of a server share.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use tidewell_cache::LayerCache;
use tidewell_memory::Meter;
use tidewell_remote::{Deleter, Store};
use tidewell_types::Redo;
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::Instant;

use crate::shared::config::Config;
use crate::shared::metrics::Metrics;
use crate::shared::pace::{DiskPressure, Pacer, Pool};

/// A failover asks for thousands of heat maps at once, and readers need the connections more.
const CONCURRENT_HEAT_READS: usize = 16;

pub struct Context {
    pub config: Config,
    pub store: Store,
    pub cache: Arc<LayerCache>,
    pub redo: Arc<dyn Redo>,
    pub deleter: Deleter,
    /// Runs everything but reads and small appends.
    pub background: Handle,
    pub started: Instant,
    pub metrics: Metrics,

    /// Memory in layers that have not been flushed yet, open or frozen.
    pub layer_memory: Meter,
    /// Log that has been acknowledged and is not durable.
    pub undurable: Meter,
    /// Tells the host that a tenant has opened a layer, or that the process takes too much.
    pub memory_wanted: Notify,
    /// Appends that wait for room queue here, so that only the first has to watch for it.
    pub room_queue: tokio::sync::Mutex<()>,

    /// Snapshots take memory from the cache, so they take turns while readers need the disk.
    pub snapshot_turn: Semaphore,

    // No job holds one of these while it waits for another, so none can deadlock.
    pub flush_turns: Semaphore,
    pub upload_memory: Pool,
    pub compaction_memory: Pool,
    pub compaction_pace: Pacer,
    /// For tenants whose ingest will soon have to wait for their compaction.
    pub urgent_compaction_pace: Pacer,
    pub disk_pressure: DiskPressure,
    pub compaction_paused: watch::Sender<bool>,
    pub heat_read_turns: Semaphore,
    /// Whether the tenants' tallies of heat take all the memory that they may.
    pub heat_is_crowded: AtomicBool,

    random: Mutex<fastrand::Rng>,
}

impl Context {
    pub fn new(
        config: Config,
        store: Store,
        cache: Arc<LayerCache>,
        redo: Arc<dyn Redo>,
        background: Handle,
    ) -> Context {
        Context {
            deleter: Deleter::new(store.clone()),
            store,
            cache,
            redo,
            background,
            started: Instant::now(),
            metrics: Metrics::default(),
            layer_memory: Meter::default(),
            undurable: Meter::default(),
            memory_wanted: Notify::new(),
            room_queue: tokio::sync::Mutex::new(()),
            flush_turns: Semaphore::new(config.concurrent_flushes),
            upload_memory: Pool::new(config.upload_memory_bytes),
            compaction_memory: Pool::new(config.compaction_memory_bytes),
            snapshot_turn: Semaphore::new(1),
            compaction_pace: Pacer::new(config.compaction_rate),
            urgent_compaction_pace: Pacer::new(config.compaction_rate / 4),
            disk_pressure: DiskPressure::new(config.busy_disk_reads),
            compaction_paused: watch::Sender::new(false),
            heat_read_turns: Semaphore::new(CONCURRENT_HEAT_READS),
            heat_is_crowded: AtomicBool::new(false),
            random: Mutex::new(fastrand::Rng::with_seed(config.seed)),
            config,
        }
    }

    /// Memory that holds log: as it arrived, or as layers that wait for their upload.
    pub fn log_memory_bytes(&self) -> u64 {
        self.layer_memory.bytes() + self.cache.staged_bytes()
    }

    /// Whether flushes in progress have used up half of the room that is kept for them.
    pub fn flushes_are_behind(&self) -> bool {
        let Config { log_memory_bytes, .. } = self.config;
        self.log_memory_bytes() > log_memory_bytes.midpoint(self.config.open_memory_target())
    }

    /// Lets other tasks have the thread, and readers the core. Work that computes calls this every few
    /// hundred microseconds, since the kernel would leave a reader waiting until its next tick.
    pub async fn give_way(&self) {
        // That costs the background some of its share. If log piled up, the cache would pay for it.
        let log_keeps_up = self.log_memory_bytes() < self.config.open_memory_target() / 4 * 5;
        if log_keeps_up && !self.disk_pressure.is_high() {
            std::thread::yield_now();
        }
        tokio::task::yield_now().await;
    }

    /// Whether so much more memory for log would still leave ingest some room.
    pub fn log_can_spare(&self, bytes: u64) -> bool {
        self.log_memory_bytes() + bytes <= self.config.log_memory_bytes / 8 * 7
    }

    /// A number from 0 up to 1.
    pub fn jitter(&self) -> f64 {
        self.random.lock().f64()
    }
}
