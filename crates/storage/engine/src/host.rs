//! A server's tenants, and what they share.
//!
//! | Module | Its job |
//! |---|---|
//! | [`registry`] | Maps names to slots, and finds the tenant for a request. |
//! | [`orders`], [`outcome`] | Carry out the leader's calls, and word the answers. |
//! | [`slot`] | Takes one attachment from its attach to its end. |
//! | [`attach`], [`change`] | Write the attach index, and the commit that creates or deletes a tenant. |
//! | [`departures`] | Ends attachments as planned, after a last flush. |
//! | [`arrivals`] | Finishes a move to this server that has lost its leader. |
//! | [`leases`] | Renews and checks the leases of all attachments. |
//! | [`standby`] | Keeps the hot data of other servers' tenants on the disk. |
//! | [`warming`] | Fetches a tenant's hot data before it moves here. |
//! | [`memory`] | Balances memory between the cache and the log. |

mod alone;
mod arrivals;
mod attach;
mod change;
mod departures;
mod images;
mod leases;
mod leftovers;
mod memory;
mod orders;
mod outcome;
mod registry;
mod slot;
mod standby;
mod usage;
mod warming;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crossbeam_utils::sync::ShardedLock;
use parking_lot::Mutex;
use tidewell_cache::LayerCache;
use tidewell_index::LabelWatch;
use tidewell_protocol::control::Ended;
use tidewell_protocol::http::Route;
use tidewell_store::Store;
use tidewell_types::{Generation, Incarnation, Receipt, Redo, TenantName, TokenRule};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, watch};
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};

pub use self::alone::AttachFailure;
use self::registry::Slots;
pub use self::usage::Usage;
use crate::heat;
use crate::shared::config::Config;
use crate::shared::context::Context;
use crate::shared::fold_queue::CONCURRENT_FOLDS;
use crate::shared::memory_split::MemorySplit;
use crate::shared::receipts::Receipts;
use crate::state::lease::SharedLease;

/// See the module's description.
pub struct Host {
    context: Arc<Context>,
    /// Every request reads this, and with one lock the cores would queue for its cache line.
    slots: ShardedLock<Slots>,
    attach_turns: Semaphore,
    /// How many of those one attach takes, which narrows them in a large cluster.
    turns_per_attach: AtomicU32,
    /// For attaches that a request waits for. If all of those began at once, each one's write would
    /// queue behind every read, and none would be done until nearly all were.
    hurried_turns: Semaphore,
    label: LabelWatch,
    /// Why the last attach of each name failed, where that changes how the next is made.
    setbacks: Mutex<HashMap<TenantName, Setback>>,
    /// The verified source of each forced restore whose attach must be ordered again.
    verified_sources: Mutex<HashMap<TenantName, Receipt>>,
    shared_lease: Arc<SharedLease>,
    /// How many live tenants have just been attached, and wait for their first lease.
    awaiting_lease: watch::Sender<usize>,
    /// The attachments whose end the leader has yet to hear of.
    unreported_ends: Mutex<BTreeMap<(TenantName, Generation), Ended>>,
    expected: Mutex<HashMap<TenantName, arrivals::Expected>>,
    /// Where tenants have been handed over to, for clients that can reach no controller.
    forwards: Mutex<HashMap<TenantName, Arc<(Route, TokenRule)>>>,
    /// Whether the last flushes have begun, after which no attachment may open.
    is_shutting_down: AtomicBool,
    /// The last generation of each name that has opened and ended, until a call's answer takes it.
    last_opened: Mutex<HashMap<TenantName, Generation>>,
    memory_split: Mutex<MemorySplit>,
    standbys: Mutex<Standbys>,
    warmed: Mutex<HashMap<TenantName, warming::Warmed>>,
    stopped: CancellationToken,
}

/// Why the last attach of a name failed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Setback {
    /// Its index did not fit. The leader has found no better place, so the next may take more room.
    NoRoom,
    /// It found a chunk damaged, after it had written its attach index. Those are never deleted, so
    /// the next attach looks for the damage first.
    LateDamage,
}

#[derive(Default)]
struct Standbys {
    /// The leader's list.
    listed: BTreeMap<(TenantName, Incarnation), Listed>,
    /// When the first list arrived, or the first after an outage of the store.
    listed_since: Option<Instant>,
}

struct Listed {
    place: Arc<AtomicUsize>,
    _unlisted: DropGuard,
}

impl Host {
    /// Starts a host with no tenants. Everything but reads and appends will run on `background`,
    /// except the division of memory, which runs on `urgent` so that no backlog can delay it.
    pub fn start(
        config: Config,
        store: Store,
        cache: Arc<LayerCache>,
        redo: Arc<dyn Redo>,
        background: Handle,
        urgent: &Handle,
    ) -> Arc<Host> {
        let host = Arc::new(Host {
            shared_lease: SharedLease::lapsed(config.clocks),
            memory_split: Mutex::new(MemorySplit::new(&config)),
            attach_turns: Semaphore::new(config.concurrent_attaches),
            turns_per_attach: AtomicU32::new(1),
            hurried_turns: Semaphore::new(config.concurrent_attaches),
            context: Arc::new(Context::new(config, store, cache, redo, background.clone())),
            slots: ShardedLock::default(),
            label: LabelWatch::default(),
            setbacks: Mutex::default(),
            verified_sources: Mutex::default(),
            awaiting_lease: watch::Sender::new(0),
            unreported_ends: Mutex::default(),
            expected: Mutex::default(),
            forwards: Mutex::default(),
            warmed: Mutex::default(),
            is_shutting_down: AtomicBool::new(false),
            last_opened: Mutex::default(),
            standbys: Mutex::default(),
            stopped: CancellationToken::new(),
        });
        let context = host.context.clone();
        let stopped = host.stopped.clone();
        urgent.spawn(stopped.clone().run_until_cancelled_owned(host.clone().balance_memory()));
        host.spawn(host.clone().ask_for_images_when_short());
        (0..CONCURRENT_FOLDS).for_each(|_| host.spawn(host.clone().keep_folding()));
        background.spawn(async move { context.deleter.run(stopped).await });
        host
    }

    /// Ends every attachment and every job at once, as a crash would.
    pub fn stop(&self) {
        self.stopped.cancel();
    }

    /// The receipts of the indexes that this server has written (rule 13).
    pub fn receipts(&self) -> &Receipts {
        &self.context.receipts
    }

    /// Notes the leader's clock, without whose consent no retired index expires.
    pub fn note_leader_clock(&self, unix_ms: u64) {
        self.context.leader_unix_ms.store(unix_ms, Relaxed);
    }

    /// Starts the job that stores the heat maps of busy tenants now and then.
    pub fn keep_publishing_heat(self: &Arc<Self>) {
        let host = self.clone();
        self.spawn(async move {
            let attachments = || host.tenants().into_iter().map(|tenant| tenant.0).collect();
            heat::publish_in_rounds(&host.context, attachments).await;
        });
    }

    /// Starts the job that fetches the tenants' newest data while the disk has room.
    pub fn keep_filling_disk(self: &Arc<Self>) {
        let host = self.clone();
        self.spawn(async move {
            let attachments = || host.tenants().into_iter().map(|tenant| tenant.0).collect();
            heat::fill_in_rounds(&host.context, attachments).await;
        });
    }

    /// Whether no earlier run had left anything on the disk.
    pub fn started_empty(&self) -> bool {
        self.context.cache.started_empty()
    }

    /// Stops or resumes starting compactions that nobody asked for.
    pub fn pause_compaction(&self, paused: bool) {
        self.context.compaction_paused.send_replace(paused);
    }

    /// Folds the spilled tails of the pages in the queue, one page at a time.
    async fn keep_folding(self: Arc<Self>) {
        loop {
            let (name, page) = self.context.folds.pop().await;
            if let Some(tenant) = self.attached(&name) {
                Box::pin(tenant.0.reader.fold_spilled_tails(page)).await;
            }
            tokio::task::coop::consume_budget().await;
        }
    }

    /// Runs a job in the background until it finishes or the host stops.
    fn spawn(&self, job: impl Future<Output = ()> + Send + 'static) {
        self.context.background.spawn(self.stopped.clone().run_until_cancelled_owned(job));
    }
}
