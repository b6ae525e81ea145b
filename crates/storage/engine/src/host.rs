//! The tenants that a server has, and the memory that they share.
//!
//! A name has at most one slot, and a slot is for one generation. A higher generation ends the
//! slot before it; a lower one is refused.

mod leftovers;
mod ownership;

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::sync::atomic::Ordering;
use std::sync::{Arc, PoisonError};
use std::time::Duration;

use crossbeam_utils::sync::{ShardedLock, ShardedLockReadGuard, ShardedLockWriteGuard};
use foldhash::fast::FixedState;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tidewell_cache::LayerCache;
use tidewell_index::{AttachError, Expect, Store, attach_within};
use tidewell_layer::Namespace;
use tidewell_types::{Error, Generation, Incarnation, Redo, TenantName, ThrottleCause};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, SetOnce};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::compact;
use crate::compact::policy::Debt;
use crate::heat;
use crate::shared::config::Config;
use crate::shared::context::Context;
use crate::shared::memory_split::{Fit, MemorySplit};
use crate::state::attachment::Attachment;
use crate::state::lease::{Lease, Sending};
use crate::state::log::ActiveMemtable;
use crate::tenant::Tenant;
use crate::write::flush::flush_for_memory;

/// How often memory is divided anew while the log grows or shrinks, or the disk is read.
const BALANCE_PERIOD: Duration = Duration::from_millis(20);
/// A tenant whose index cannot be read answers `corrupt` for this long, and is then tried again.
const RETRY_CORRUPT_AFTER: Duration = Duration::from_secs(30);
/// One that did not fit is reported as lost after this long, and the controller then orders it anew.
const RETRY_UNFIT_AFTER: Duration = Duration::from_secs(5);
/// A flush costs requests to the store, and gives each of its pages one more layer to be read from.
/// The requests are taken to cost as much as this many pages.
const PAGES_PER_FLUSH: u64 = 2500;

/// Why a tenant was not attached.
#[derive(Clone, Debug, thiserror::Error)]
pub enum AttachFailure {
    /// The index, or this server, already has this generation or a higher one.
    #[error("generation {0} has the tenant")]
    Superseded(Generation),
    /// The tenant has been deleted, and the index has this generation.
    #[error("the tenant has been deleted")]
    Deleted(Generation),
    /// The index cannot be read or does not fit, or the attach was called off.
    #[error(transparent)]
    Failed(Error),
}

/// An attachment that ended, or never began, without anybody having asked for that.
#[derive(Clone, Debug)]
pub struct Loss {
    /// The tenant.
    pub tenant: TenantName,
    /// The attachment's generation.
    pub generation: Generation,
    /// The highest generation that was seen in the index.
    pub stored: Generation,
}

/// What a host holds.
#[derive(Clone, Debug)]
pub struct Usage {
    /// Tenants that it is serving.
    pub attached_tenants: u64,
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
    /// What the indexes of tenants count for. It is part of the other memory.
    pub index_memory_bytes: u64,
    /// The most that they may.
    pub index_limit_bytes: u64,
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
    /// Compactions that wait for their turn.
    pub waiting_compactions: u64,
    /// The tenants whose appends are being delayed or held, most undurable log first.
    pub throttled: Vec<(TenantName, ThrottleCause)>,
}

struct Slot {
    generation: Generation,
    outcome: SetOnce<Result<Tenant, AttachFailure>>,
    /// A request is waiting, so the attach should not wait behind those that have none.
    wanted: Notify,
    ended: CancellationToken,
    /// For an attach that found damage: from when it is last known to have had no successor.
    /// `None` once it has one.
    unreplaced_at: tokio::sync::Mutex<Option<Instant>>,
}

/// With a fixed hash, the order of tenants is the same in every run of a simulation.
type Slots = HashMap<TenantName, Arc<Slot>, FixedState>;

/// See the module's description.
pub struct Host {
    context: Arc<Context>,
    /// Every request reads this, and with one lock the cores would queue for its cache line.
    slots: ShardedLock<Slots>,
    attach_turns: Semaphore,
    /// For attaches that a request waits for. If all of those began at once, each one's write would
    /// queue behind every read, and none would be done until nearly all were.
    hurried_turns: Semaphore,
    memory_split: Mutex<MemorySplit>,
    losses: Mutex<HashMap<TenantName, Loss>>,
    /// The last attachment of each name that has opened and ended, until a detach or an attach takes it.
    ended: Mutex<HashMap<TenantName, (Incarnation, Generation)>>,
    /// The names whose last attach here did not fit, until they are detached.
    unfit: Mutex<HashSet<TenantName>>,
    stopped: CancellationToken,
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
            memory_split: Mutex::new(MemorySplit::new(&config)),
            attach_turns: Semaphore::new(config.concurrent_attaches),
            hurried_turns: Semaphore::new(config.concurrent_attaches),
            context: Arc::new(Context::new(config, store, cache, redo, background.clone())),
            slots: ShardedLock::default(),
            losses: Mutex::default(),
            ended: Mutex::default(),
            unfit: Mutex::default(),
            stopped: CancellationToken::new(),
        });
        let (context, stopped) = (host.context.clone(), host.stopped.clone());
        urgent.spawn(stopped.clone().run_until_cancelled_owned(host.clone().balance_memory()));
        background.spawn(async move { context.deleter.run(stopped).await });
        host
    }

    /// Ends every attachment and every job at once, as a crash would.
    pub fn stop(&self) {
        self.stopped.cancel();
    }

    /// Begins to attach a tenant, unless that has begun already, and resolves when the store has
    /// settled it. The attach goes on even if that is not waited for.
    pub fn attach(
        self: &Arc<Self>,
        name: TenantName,
        generation: Generation,
        expect: Expect,
    ) -> impl Future<Output = Result<Tenant, AttachFailure>> + use<> {
        self.attach_with_leave(name, generation, expect, std::future::ready(()))
    }

    /// The same, but `leave` is awaited after the commit, and nothing is served before it resolves.
    pub fn attach_with_leave<Leave: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        name: TenantName,
        generation: Generation,
        expect: Expect,
        leave: Leave,
    ) -> impl Future<Output = Result<Tenant, AttachFailure>> + use<Leave> {
        let mut slots = self.slots_mut();
        let slot = match slots.get(&name) {
            Some(slot) if slot.generation >= generation => slot.clone(),
            _ => {
                let (outcome, wanted) = (SetOnce::new(), Notify::new());
                let ended = self.stopped.child_token();
                let unreplaced_at = Some(Instant::now()).into();
                let slot = Arc::new(Slot { generation, outcome, wanted, ended, unreplaced_at });
                if let Some(older) = slots.insert(name.clone(), slot.clone()) {
                    self.end(&name, &older);
                    self.evict_after_replacement(&older);
                }
                let life = self.clone().occupy(name, slot.clone(), expect, Box::pin(leave));
                self.context.background.spawn(life);
                slot
            }
        };
        async move {
            if slot.generation > generation {
                return Err(AttachFailure::Superseded(slot.generation));
            }
            match slot.outcome.wait().await {
                Ok(_) if slot.ended.is_cancelled() => Err(AttachFailure::Superseded(generation)),
                outcome => outcome.clone(),
            }
        }
    }

    /// Notes that the last run of this server had the tenant, which may so take the last of the room.
    pub fn expect_back(&self, name: &TenantName) {
        self.context.residents.names.lock().insert(name.clone());
    }

    /// Ends every attach that is under way. Its commit may still land, but it will never serve.
    pub fn call_off_attaches(&self) {
        let mut slots = self.slots_mut();
        let under_way = slots.extract_if(|_, slot| !slot.outcome.initialized());
        under_way.for_each(|(_, slot)| slot.ended.cancel());
    }

    /// Ends the tenant's attachment at once, unless it is above `generation`, and resolves when its
    /// local copies have been dropped. That goes on even if it is not waited for.
    pub fn detach(
        self: &Arc<Self>,
        name: &TenantName,
        generation: Generation,
    ) -> impl Future<Output = ()> + use<> {
        let slot = self.slots().get(name).filter(|it| it.generation <= generation).cloned();
        slot.as_ref().inspect(|slot| self.end(name, slot));
        self.unfit.lock().remove(name);
        if self.slots().get(name).is_none_or(|it| it.generation <= generation) {
            self.context.residents.names.lock().remove(name);
        }
        let (host, name) = (self.clone(), name.clone());
        let dropping = self.context.background.spawn(async move {
            if let Some(slot) = slot
                && let Ok(tenant) = slot.outcome.wait().await
            {
                host.evict_late_arrivals(tenant);
                tenant.drop_copies().await;
            } else if !host.slots().contains_key(&name) {
                // An earlier run of this server may have left files.
                host.context.cache.reconcile(&name, std::iter::empty());
            }
        });
        async { drop(dropping.await) }
    }

    /// Ends the attachment of a tenant that is about to be deleted, and drops its local copies.
    pub fn resign(self: &Arc<Self>, tenant: Tenant) {
        tenant.resign();
        self.evict_late_arrivals(&tenant);
        self.context.background.spawn(async move { tenant.drop_copies().await });
    }

    /// The tenant that a request names. If it is still being attached, that is hurried and waited
    /// for, up to `wait`.
    pub async fn find(
        &self,
        name: &TenantName,
        incarnation: Option<Incarnation>,
        generation: Option<Generation>,
        wait: Duration,
    ) -> Result<Tenant, Error> {
        let tenant = match self.attached(name) {
            Some(tenant) => tenant,
            None => Box::pin(self.wait_for_attach(name, wait)).await?,
        };
        tenant.named_as(incarnation, generation)
    }

    async fn wait_for_attach(&self, name: &TenantName, wait: Duration) -> Result<Tenant, Error> {
        let not_here = || Error::moved(format!("this server does not have {name}"));
        let slot = self.slots().get(name).cloned().ok_or_else(not_here)?;
        slot.wanted.notify_one();
        let began = Instant::now();
        let attaching = |_| Error::unavailable(format!("{name} is still being attached"));
        match timeout(wait, slot.outcome.wait()).await.map_err(attaching)? {
            Ok(tenant) => Ok(tenant.clone()),
            Err(AttachFailure::Failed(damage)) if !damage.code.is_retryable() => {
                self.check_unreplaced(name, &slot, began, wait).await?;
                Err(damage.clone())
            }
            Err(AttachFailure::Failed(error)) => Err(error.clone()),
            Err(_) => Err(not_here()),
        }
    }

    /// The tenant of that name, if it is attached already.
    pub fn attached(&self, name: &TenantName) -> Option<Tenant> {
        self.slots().get(name)?.outcome.get()?.as_ref().ok().cloned()
    }

    /// Every tenant that is attached, in no order.
    pub fn tenants(&self) -> Vec<Tenant> {
        let slots = self.slots();
        slots.values().filter_map(|slot| slot.outcome.get()?.as_ref().ok().cloned()).collect()
    }

    /// Whether no attach is under way.
    pub fn is_settled(&self) -> bool {
        self.slots().values().all(|slot| slot.outcome.initialized())
    }

    /// Keeps a loss until it is taken. Of two for one tenant, the higher generations count.
    pub fn record_loss(&self, loss: Loss) {
        let mut losses = self.losses.lock();
        let kept = losses.entry(loss.tenant.clone()).or_insert_with(|| loss.clone());
        kept.generation = kept.generation.max(loss.generation);
        kept.stored = kept.stored.max(loss.stored);
    }

    /// The losses since the last call, at most one for each tenant.
    pub fn take_losses(&self) -> Vec<Loss> {
        self.losses.lock().drain().map(|(_, loss)| loss).collect()
    }

    /// Starts the job that stores the heat maps of busy tenants now and then.
    pub fn keep_publishing_heat(self: &Arc<Self>) {
        let host = self.clone();
        let job = async move {
            let attachments = || host.tenants().into_iter().map(|tenant| tenant.0).collect();
            heat::publish_in_rounds(&host.context, attachments).await;
        };
        self.context.background.spawn(self.stopped.clone().run_until_cancelled_owned(job));
    }

    /// Brings what is hot in another server's tenant onto the disk, for at most `limit`.
    pub async fn warm(
        &self,
        tenant: TenantName,
        incarnation: Incarnation,
        limit: Duration,
    ) -> Result<(), Error> {
        heat::warm(&self.context, &Namespace { tenant, incarnation }, limit).await
    }

    /// Whether no earlier run had left anything on the disk.
    pub fn started_empty(&self) -> bool {
        self.context.cache.started_empty()
    }

    /// Gives the cache what a process that takes `resident_bytes` leaves of `aim_bytes`. One call
    /// frees at most a few milliseconds' worth, and the host goes on by itself if more is needed.
    pub fn fit_process(&self, resident_bytes: u64, aim_bytes: u64) -> Fit {
        let mut split = self.memory_split.lock();
        split.record_measurement(&self.context, resident_bytes, aim_bytes);
        let fit = split.divide(&self.context);
        if fit.is_shrinking {
            self.context.memory_wanted.notify_one();
        }
        fit
    }

    /// Stops or resumes starting compactions that nobody asked for.
    pub fn pause_compaction(&self, paused: bool) {
        self.context.compaction_paused.send_replace(paused);
    }

    /// What it holds now.
    pub fn usage(&self) -> Usage {
        let (tenants, metrics) = (self.tenants(), &self.context.metrics);
        let is_in_debt =
            |tenant: &Tenant| compact::debt_against_ingest(&tenant.0) > Debt::default();
        let may_index_hold =
            self.context.index_memory.bytes() > self.context.index_allowance_bytes();
        let writing = tenants
            .iter()
            .filter(|it| it.undurable_bytes() > 0 || may_index_hold || is_in_debt(it));
        let mut throttled = Vec::from_iter(writing.filter_map(|it| Some((it, it.throttled_by()?))));
        throttled.sort_by_cached_key(|(tenant, _)| Reverse(tenant.undurable_bytes()));
        let name = |(tenant, cause): (&Tenant, _)| (tenant.namespace().tenant.clone(), cause);
        Usage {
            throttled: throttled.into_iter().map(name).collect(),
            read_p99: metrics.reads.recent_p99(Instant::now()),
            waiting_compactions: self.context.compactions.waiting_jobs() as u64,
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
            cache_memory_bytes: self.context.cache.cache_bytes(),
            block_index_bytes: self.context.cache.index_bytes(),
            index_memory_bytes: self.context.index_memory.bytes(),
            index_limit_bytes: self.context.config.index_memory_bytes,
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

    fn slots(&self) -> ShardedLockReadGuard<'_, Slots> {
        self.slots.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn slots_mut(&self) -> ShardedLockWriteGuard<'_, Slots> {
        self.slots.write().unwrap_or_else(PoisonError::into_inner)
    }

    /// The life of a slot: attach, wait for the end, and report it if nobody asked for it.
    async fn occupy(
        self: Arc<Self>,
        name: TenantName,
        slot: Arc<Slot>,
        expect: Expect,
        leave: BoxFuture<'static, ()>,
    ) {
        let attach = Box::pin(self.attach_in_turn(&name, &slot, expect, leave));
        let outcome = slot.ended.run_until_cancelled(attach).await.unwrap_or_else(called_off);
        let _ = slot.outcome.set(outcome.clone());
        let stored = match outcome {
            Ok(tenant) => {
                slot.ended.cancelled().await;
                self.end(&name, &slot);
                let lost_to = tenant.0.lost_to.get().copied();
                if lost_to > Some(slot.generation) {
                    // The detach that will follow finds no slot, and so no layers to drop.
                    self.evict_late_arrivals(&tenant);
                    self.context.background.spawn(async move { tenant.evict().await });
                }
                lost_to
            }
            Err(AttachFailure::Superseded(stored)) => Some(stored),
            Err(AttachFailure::Deleted(_)) => Some(slot.generation),
            Err(AttachFailure::Failed(_)) => {
                let is_unfit = self.unfit.lock().contains(&name);
                let pause = if is_unfit { RETRY_UNFIT_AFTER } else { RETRY_CORRUPT_AFTER };
                let waited = slot.ended.run_until_cancelled(sleep(pause)).await;
                waited.map(|()| slot.generation)
            }
        };
        let mut slots = self.slots_mut();
        if slots.get(&name).is_some_and(|current| Arc::ptr_eq(current, &slot)) {
            slots.remove(&name);
            if let Some(stored) = stored {
                self.record_loss(Loss { tenant: name, generation: slot.generation, stored });
            }
        }
    }

    async fn attach_in_turn(
        &self,
        name: &TenantName,
        slot: &Slot,
        expect: Expect,
        leave: BoxFuture<'static, ()>,
    ) -> Result<Tenant, AttachFailure> {
        let hurried = async {
            slot.wanted.notified().await;
            self.hurried_turns.acquire().await
        };
        let turn = tokio::select! {
            biased;
            turn = self.attach_turns.acquire() => turn,
            turn = hurried => turn,
        };
        let sending = Sending::now(&self.context);
        let was_unfit = self.unfit.lock().remove(name);
        let budget = match was_unfit {
            true => self.context.index_budget_of_last_resort(name),
            false => self.context.index_budget_for_newcomer(),
        };
        match attach_within(&self.context.store, name, slot.generation, expect, budget).await {
            Ok(committer) => {
                self.context.settle_index(name);
                drop(turn);
                let lease = Lease::begin(sending, slot.generation);
                leave.await;
                // If this task had no turn for a while, the leave may be from the next leader.
                if slot.ended.is_cancelled() {
                    return called_off();
                }
                let (context, ended) = (self.context.clone(), slot.ended.clone());
                let tenant = Tenant::start(Attachment::new(context, committer, lease, ended));
                self.take_ended(name).inspect(|&earlier| tenant.open_after(earlier));
                Ok(tenant)
            }
            Err(AttachError::Superseded { stored }) => Err(AttachFailure::Superseded(stored)),
            Err(AttachError::Deleted { stored }) => Err(AttachFailure::Deleted(stored)),
            Err(AttachError::NoRoom(error)) => {
                tracing::warn!(tenant = %name, %error, "could not attach");
                self.context.metrics.refused_attaches.inc();
                self.unfit.lock().insert(name.clone());
                Err(AttachFailure::Failed(error.refusal()))
            }
            Err(AttachError::Corrupt(later)) if !later.is_damage() => {
                tracing::error!(tenant = %name, error = %later, "could not attach");
                Err(AttachFailure::Failed(later.refusal()))
            }
            Err(error @ (AttachError::Corrupt(_) | AttachError::RolledBack { .. })) => {
                tracing::error!(tenant = %name, %error, "could not attach");
                Err(AttachFailure::Failed(Error::corrupt(error)))
            }
        }
    }

    /// Keeps the cache within what the log leaves, and flushes when the log takes too much.
    async fn balance_memory(self: Arc<Self>) {
        let (config, mut last, mut last_seen) = (&self.context.config, Instant::now(), None);
        loop {
            let fit = self.memory_split.lock().divide(&self.context);
            let disk_wait = self.context.metrics.reads.disk_wait();
            let is_saturated = self.context.disk_pressure.update(disk_wait, last.elapsed());
            self.context.cache.set_disk_saturated(is_saturated);
            self.context.limit_write_behind();
            last = Instant::now();
            let memory_target = self.context.allow_for_log(config.open_memory_target());
            if self.context.layer_memory.bytes() > memory_target {
                self.freeze_largest(memory_target, |open| open.layer.memory_bytes());
            }
            let wanted_bytes = self.context.wanted_open_log_bytes.swap(u64::MAX, Ordering::Relaxed);
            let log_target = config.open_log_target().min(wanted_bytes);
            if self.context.undurable.bytes() > log_target {
                self.freeze_largest(log_target, |open| open.undurable[0].bytes());
            }
            let seen = Some((self.context.log_memory_bytes(), disk_wait));
            if fit.is_shrinking {
                sleep(BALANCE_PERIOD / 20).await;
                continue;
            }
            if std::mem::replace(&mut last_seen, seen) == seen
                && !self.context.disk_pressure.is_high()
            {
                let _ = timeout(100 * BALANCE_PERIOD, self.context.memory_wanted.notified()).await;
            }
            sleep(BALANCE_PERIOD).await;
        }
    }

    /// First those that have held the most for longest, for what their flush costs.
    ///
    /// By size alone, thousands of slow tenants would keep all the memory, and the few fast ones would
    /// be flushed ever smaller. Size times age gives the least total cost, as for an economic order quantity.
    fn freeze_largest(&self, target_bytes: u64, size: fn(&ActiveMemtable) -> u64) {
        let now = Instant::now();
        let weigh = |tenant: Tenant| {
            let log = tenant.0.writer.log.lock();
            let open = log.open.as_ref()?;
            let (bytes, pages) = (size(open), open.layer.page_count());
            let age = now.saturating_duration_since(open.opened_at) + BALANCE_PERIOD;
            drop(log);
            let worth = bytes.saturating_mul(age.as_millis() as u64) / (pages + PAGES_PER_FLUSH);
            Some((worth, bytes, tenant))
        };
        let mut open: Vec<_> = self.tenants().into_iter().filter_map(weigh).collect();
        open.sort_unstable_by_key(|&(worth, bytes, _)| (worth, bytes));
        let mut total: u64 = open.iter().map(|&(_, bytes, _)| bytes).sum();
        while total > target_bytes / 32 * 31
            && let Some((_, bytes, Tenant(attachment))) = open.pop()
        {
            flush_for_memory(&attachment);
            total -= bytes;
        }
    }
}

fn called_off() -> Result<Tenant, AttachFailure> {
    Err(AttachFailure::Failed(Error::moved("the attach was called off")))
}
