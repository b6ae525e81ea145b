//! What all the tenants of a server share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;
use tidewell_cache::LayerCache;
use tidewell_index::Deleter;
use tidewell_pages::{Base, PagePool};
use tidewell_resources::{Debt, Meter, PROCESS_MEMORY, Pool};
use tidewell_store::Store;
use tidewell_types::{Page, Redo, TenantName};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, SemaphorePermit, watch};
use tokio::time::Instant;

use crate::compact::scheduler::CompactionScheduler;
use crate::shared::check_window::CheckWindow;
use crate::shared::config::Config;
use crate::shared::fold_queue::FoldQueue;
use crate::shared::index_memory::Residents;
use crate::shared::load_memory::LoadMemory;
use crate::shared::memory_split::TAIL_SHARE;
use crate::shared::metrics::Metrics;
use crate::shared::receipts::Receipts;
use crate::shared::revocations::RevocationCache;

/// A failover asks for thousands of heat maps at once, and readers need the connections more.
const CONCURRENT_HEAT_READS: usize = 16;
/// Pages that are loaded for reads whose tenants have yet to open: the first of each tenant, and
/// the others. Each takes about 12 KB.
const CONCURRENT_PRELOADS: [usize; 2] = [512, 192];
/// Cuts that wait for the disk or the store. Each holds a page, and the blocks that it has read.
const CONCURRENT_COLD_CUTS: usize = 256;
/// More would only share the same disk and cores, and all finish later.
pub const CONCURRENT_TAIL_LOADS: usize = 8;

pub struct Context {
    pub config: Config,
    pub store: Store,
    pub cache: Arc<LayerCache>,
    pub page_pool: Arc<PagePool>,
    pub redo: Arc<dyn Redo>,
    pub deleter: Deleter,
    /// Runs everything but reads and small appends.
    pub background: Handle,
    pub started: Instant,
    pub metrics: Metrics,
    pub receipts: Receipts,
    pub revocations: RevocationCache,
    pub check_window: CheckWindow,

    /// Memory in layers that have not been flushed yet, open or frozen.
    pub layer_memory: Meter,
    /// Memory in the parts that are being [written through](crate::write::write_through).
    pub write_through_memory: Pool<TenantName>,
    /// Memory that appends have been admitted for, and have yet to take.
    pub reserved_memory: Meter,
    /// Memory in copies of the log that only save work: flushed memtables that late reads still
    /// use. They are given up when the log needs the room.
    pub retained_memory: Meter,
    /// Memory that log which is not durable takes beside its bytes: its marks, and the tasks,
    /// requests and descriptions of its flushes.
    pub bookkeeping: Meter,
    /// Images are made to keep the flushed records in the page tables within this. It follows the room for the cache.
    pub tail_target_bytes: AtomicU64,
    /// Tells the host to look at the tails and the deltas again.
    pub memory_was_divided: Notify,
    /// Log that has been admitted and is not durable.
    pub undurable: Meter,
    pub load_memory: LoadMemory,
    /// Memory in indexes: see [`index_memory`](super::index_memory).
    pub index_memory: Meter,
    pub residents: Residents,
    /// Tells the host that the log has grown, or that the cache has to shrink.
    pub memory_wanted: Notify,

    /// Held by the one large flush that may take the log past its limit. It is taken after a flush's turn.
    pub flush_over_limit: Arc<tokio::sync::Mutex<()>>,

    // A compaction may wait for a flush's turn. No other job holds one of these while it waits for
    // another, so none can deadlock.
    pub flush_turns: Semaphore,
    /// For counting the pages of a tenant, which loads its tables.
    pub page_count_turns: Semaphore,
    pub compactions: CompactionScheduler,
    /// One permit for each byte.
    inline_merge_memory: Semaphore,
    pub compaction_paused: watch::Sender<bool>,
    pub heat_read_turns: Semaphore,
    pub preload_turns: [Semaphore; 2],
    pub cold_cut_turns: Semaphore,
    pub tail_load_turns: Semaphore,
    pub folds: Arc<FoldQueue>,
    /// Whether the tenants' tallies of heat take all the memory that they may.
    pub heat_is_crowded: AtomicBool,
    /// The leader's clock when it last answered a heartbeat, or 0.
    pub leader_unix_ms: AtomicU64,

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
            page_pool: PagePool::new(
                cache.chunks().clone(),
                config.shared_memory_bytes,
                config.seed,
            ),
            store,
            cache,
            redo,
            background,
            started: Instant::now(),
            metrics: Metrics::default(),
            receipts: Receipts::default(),
            revocations: RevocationCache::default(),
            check_window: CheckWindow::default(),
            layer_memory: Meter::default(),
            write_through_memory: Pool::new(config.write_through_memory_bytes),
            reserved_memory: Meter::default(),
            retained_memory: Meter::default(),
            bookkeeping: Meter::default(),
            tail_target_bytes: AtomicU64::new(config.shared_memory_bytes / TAIL_SHARE),
            memory_was_divided: Notify::new(),
            undurable: Meter::default(),
            load_memory: LoadMemory::new(config.load_memory_bytes),
            index_memory: Meter::default(),
            residents: Residents::default(),
            memory_wanted: Notify::new(),
            page_count_turns: Semaphore::new(4),
            flush_over_limit: Arc::default(),
            flush_turns: Semaphore::new(config.concurrent_flushes),
            compactions: CompactionScheduler::new(config.compaction_memory_bytes),
            inline_merge_memory: Semaphore::new(config.inline_merge_bytes() as usize),
            compaction_paused: watch::Sender::new(false),
            preload_turns: CONCURRENT_PRELOADS.map(Semaphore::new),
            heat_read_turns: Semaphore::new(CONCURRENT_HEAT_READS),
            cold_cut_turns: Semaphore::new(CONCURRENT_COLD_CUTS),
            tail_load_turns: Semaphore::new(CONCURRENT_TAIL_LOADS),
            folds: Arc::default(),
            heat_is_crowded: AtomicBool::new(false),
            leader_unix_ms: AtomicU64::new(0),
            random: Mutex::new(fastrand::Rng::with_seed(config.seed)),
            config,
        }
    }

    /// Memory for log that cannot be given up: memtables, flushed layers that wait for their upload,
    /// and the bookkeeping of both.
    pub fn needed_log_memory_bytes(&self) -> u64 {
        self.layer_memory.bytes() + self.cache.unuploaded_bytes() + self.bookkeeping.bytes()
    }

    /// All the memory for log.
    pub fn log_memory_bytes(&self) -> u64 {
        self.needed_log_memory_bytes() + self.spare_log_memory_bytes()
    }

    /// The part of that which can be given up.
    fn spare_log_memory_bytes(&self) -> u64 {
        let write_behind = self.cache.staged_bytes().saturating_sub(self.cache.unuploaded_bytes());
        self.retained_memory.bytes() + write_behind
    }

    /// What is left for flushed memtables that late reads still use. Giving them up takes time, so they
    /// get at most as much as the open ones. With less, a backlog of late reads may never drain.
    pub fn free_retained_bytes(&self) -> u64 {
        let own_bytes = self.config.open_memory_target();
        let of_log_bytes = self.log_limit_bytes().saturating_sub(self.log_memory_bytes());
        own_bytes.saturating_sub(self.retained_memory.bytes()).min(of_log_bytes)
    }

    /// The part of the memory for log that lies in the page tables.
    pub fn pooled_log_bytes(&self) -> u64 {
        self.layer_memory.bytes() + self.retained_memory.bytes()
    }

    /// Has the page tables shrink, if a base that was just cached has taken them past their limit.
    pub fn note_cached_base(&self) {
        if self.page_pool.is_over_limit() {
            self.memory_wanted.notify_one();
        }
    }

    /// A page as a base for a page table.
    pub fn pack_page(&self, contents: &Page) -> Base {
        self.page_pool.pack_base(&self.redo.base_of(contents))
    }

    /// Drops the writes of uploaded layers to the disk if the log needs their memory.
    pub fn limit_write_behind(&self) {
        let used_bytes = self.needed_log_memory_bytes() + self.spare_log_memory_bytes();
        let unused_bytes = self.log_limit_bytes() as i64 - used_bytes as i64;
        self.cache.limit_write_behind(unused_bytes);
    }

    /// The limit on the memory for log. It is lower while the process is out of memory, or indexes are large.
    pub fn log_limit_bytes(&self) -> u64 {
        let Config { log_memory_bytes, memtable_memory_bytes, .. } = self.config;
        let with_uploads = memtable_memory_bytes.saturating_add(self.cache.unuploaded_bytes());
        self.allow_for_log(log_memory_bytes.min(with_uploads))
    }

    /// Whether flushes in progress have used up a quarter of the room that is kept for them. This
    /// must come before back-pressure does, or a busy tenant would be slowed for compaction's sake.
    pub fn flushes_are_behind(&self) -> bool {
        self.layer_memory.bytes() > self.config.open_memory_target() / 4 * 5
            || self.log_memory_bytes() > self.config.log_memory_bytes
    }

    /// How far compaction is behind, as the host [last found](crate::host).
    pub fn debt(&self) -> Debt {
        self.cache.debt().get()
    }

    /// Lets other tasks have the thread. Work that computes calls this every few hundred microseconds.
    /// It also pauses here while memory is short.
    pub async fn give_way(&self) {
        tidewell_resources::yield_borrowed_core();
        tokio::task::yield_now().await;
        PROCESS_MEMORY.wait_for_room().await;
    }

    /// No merge of inline layers counts for more than half of their budget, so one that is stuck
    /// stops no other.
    pub fn inline_merge_share_bytes(&self) -> u64 {
        self.config.inline_merge_bytes().div_ceil(2).into()
    }

    /// Waits for memory to merge inline layers.
    pub async fn reserve_for_inline_merge(&self, bytes: u64) -> Option<SemaphorePermit<'_>> {
        let bytes = bytes.min(self.inline_merge_share_bytes());
        self.inline_merge_memory.acquire_many(bytes as u32).await.ok()
    }

    /// A number from 0 up to 1.
    pub fn jitter(&self) -> f64 {
        self.random.lock().f64()
    }
}
