//! One tenant on one server in one generation: the state that its reads and its jobs share.
//!
//! - The view changes before the marks that depend on it, so a reader that has seen a position
//!   finds it in the view.
//! - The durable position and the horizon come only from an index whose commit is confirmed.
//! - An attachment ends once and for good. Its jobs stop, and it answers everything with `moved`.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tidewell_cache::{self as cache, Provisional};
use tidewell_index::{
    CommitError, Committer, Edit, Names, Ownership, Priority, ReadError, Sweeper, check_owner,
};
use tidewell_layer::{Layer, Namespace};
use tidewell_resources::{Charge, Meter};
use tidewell_types::{Error, Generation, Lsn, Mark, Retention};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::compact;
use crate::compact::uncut::Uncut;
use crate::heat::Heat;
use crate::shared::context::Context;
use crate::state::cancel_flag::CancelFlag;
use crate::state::damage::Damage;
use crate::state::lag::Lag;
use crate::state::layer_report::{self, Leaving};
use crate::state::lease::{Lease, RENEWAL_RETRY, Sending};
use crate::state::log::Log;
use crate::state::lsn_waiters::LsnWaiters;
use crate::state::read_watermark::ReadWatermark;
use crate::state::traffic::TrafficCounter;
use crate::state::view::View;
use crate::sync::ArcSwap;

/// Whatever a tenant asks for, a layer stays well within what one multipart upload can carry.
const MAX_LAYER_BYTES: u64 = 4 << 30;

/// Where a tenant's log stands: `horizon <= durable <= ingested`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// The end of what can be read.
    pub ingested: Mark,
    /// The end of what is saved.
    pub durable: Mark,
    /// The lowest position that can be read.
    pub horizon: Lsn,
}

// Every read writes the counts of its `Arc`, so they get a cache line of their own.
#[repr(align(128))]
pub struct Attachment {
    pub context: Arc<Context>,
    pub namespace: Arc<Namespace>,
    pub generation: Generation,
    pub names: Names,
    pub sweeper: Sweeper,
    pub heat: Heat,
    pub view: ArcSwap<View>,
    /// Readers' threads take this lock, so it is never held for work that grows with an append.
    pub log: Mutex<Log>,
    /// Held by the one append that is adding records to the memtable.
    pub appending: Arc<tokio::sync::Mutex<()>>,
    /// This tenant's share of [`Context::undurable`].
    pub undurable: Meter,
    /// This tenant's share of [`Context::bookkeeping`].
    pub bookkeeping: Meter,
    pub committer: tokio::sync::Mutex<Committer>,
    /// Held by the one compaction that may touch the bottom of the history.
    pub compacting: tokio::sync::Mutex<()>,
    pub damage: Damage,
    pub uncut: Uncut,
    /// The end of the deltas that compaction had no chance to merge as they came.
    pub backlog_end: Mutex<Lsn>,
    /// Held while chains are being cut.
    pub imaging: tokio::sync::Mutex<()>,
    /// The reads that are waiting for the disk or the store.
    pub storage_reads: TaskTracker,
    pub wake: Wakers,
    pub traffic: TrafficCounter,
    pub watermark: ReadWatermark,
    pub lag: Lag,
    pub leaving: Leaving,
    pub ended: CancellationToken,
    /// The highest generation seen in the index, if the attachment ended without being asked to.
    pub lost_to: OnceLock<Generation>,
    pub lease: Lease,
    cancel_flag: CancelFlag,
    /// Its receivers are woken by commits alone.
    progress: watch::Sender<Progress>,
    lsn_waiters: LsnWaiters,
    /// When the last successful look at the stored index began.
    owner_checked: tokio::sync::Mutex<Option<Instant>>,
}

/// One for each of the tenant's standing jobs. A wake-up that finds its job busy is kept.
#[derive(Default)]
pub struct Wakers {
    pub flush_timer: Notify,
    pub inline_images: Notify,
    pub page_cache_refresh: Notify,
    pub compactor: Notify,
    pub retention: Notify,
    pub sweeper: Notify,
}

impl Attachment {
    pub fn new(
        context: Arc<Context>,
        committer: Committer,
        lease: Lease,
        ended: CancellationToken,
    ) -> Self {
        let index = committer.index().clone();
        let (durable, horizon) = (index.durable(), index.horizon());
        let page_cache = Some(context.cache.page_cache(durable.lsn));
        let record_cache = Some(context.cache.record_cache());
        Attachment {
            context,
            namespace: index.namespace().clone(),
            generation: index.generation(),
            names: committer.names(),
            sweeper: committer.sweeper(),
            heat: Heat::new(&index, &ended),
            view: ArcSwap::from_pointee(View { page_cache, record_cache, ..View::of_saved(index) }),
            log: Mutex::new(Log { ingested: durable, ..Log::default() }),
            appending: Arc::default(),
            undurable: Meter::default(),
            bookkeeping: Meter::default(),
            committer: tokio::sync::Mutex::new(committer),
            compacting: tokio::sync::Mutex::default(),
            damage: Damage::default(),
            uncut: Uncut::default(),
            backlog_end: Mutex::new(durable.lsn),
            imaging: tokio::sync::Mutex::default(),
            storage_reads: TaskTracker::new(),
            wake: Wakers::default(),
            traffic: TrafficCounter::default(),
            watermark: ReadWatermark::new(Instant::now(), durable.lsn),
            lag: Lag::default(),
            leaving: Leaving::default(),
            cancel_flag: CancelFlag::of(&ended),
            ended,
            lost_to: OnceLock::new(),
            lease,
            progress: watch::Sender::new(Progress { ingested: durable, durable, horizon }),
            lsn_waiters: LsnWaiters::new(durable.lsn),
            owner_checked: tokio::sync::Mutex::default(),
        }
    }

    pub fn progress(&self) -> Progress {
        *self.progress.borrow()
    }

    /// Changes with each commit.
    pub fn commits(&self) -> watch::Receiver<Progress> {
        self.progress.subscribe()
    }

    pub fn has_ingested(&self, lsn: Lsn) -> bool {
        self.lsn_waiters.has_reached(lsn)
    }

    /// Lets reads in up to `ingested`, all of which the view must hold.
    pub fn publish_ingested(&self, ingested: Mark) {
        self.lag.record_ingested(ingested.lsn);
        self.watermark.tick(Instant::now(), ingested.lsn);
        self.progress.send_if_modified(|progress| {
            progress.ingested = ingested;
            self.lsn_waiters.raise(ingested.lsn);
            false
        });
    }

    /// Waits until `lsn` is ingested or the deadline passes, and returns the progress either way.
    pub async fn wait_for_log(&self, deadline: Instant, lsn: Lsn) -> Result<Progress, Error> {
        self.wait(deadline, self.lsn_waiters.wait_for(lsn)).await
    }

    /// Waits until the durable position is above `lsn` or the deadline passes, and returns the progress either way.
    pub async fn wait_for_commit(&self, deadline: Instant, lsn: Lsn) -> Result<Progress, Error> {
        let mut progress = self.progress.subscribe();
        self.wait(deadline, async { drop(progress.wait_for(|now| now.durable.lsn > lsn).await) })
            .await
    }

    async fn wait(
        &self,
        deadline: Instant,
        wait: impl Future<Output = ()>,
    ) -> Result<Progress, Error> {
        let _ = tokio::time::timeout_at(deadline, self.ended.run_until_cancelled(wait)).await;
        self.check_live().map(|()| self.progress())
    }

    /// Counts `bytes` as bookkeeping, for the server and for this tenant.
    pub fn charge_bookkeeping(&self, bytes: u64) -> [Charge; 2] {
        [self.context.bookkeeping.charge(bytes), self.bookkeeping.charge(bytes)]
    }

    /// The size that this tenant's layers aim for.
    pub fn layer_bytes(&self) -> u64 {
        let chosen = self.view.load().index.settings().layer_bytes;
        chosen.unwrap_or(self.context.config.layer_bytes).clamp(1, MAX_LAYER_BYTES)
    }

    /// Runs `job` in the background until it finishes or the attachment ends, whether or not the
    /// result is waited for. Commits happen only in such jobs, so none is dropped half way.
    pub fn spawn<T, Job, Start: FnOnce(Arc<Self>) -> Job>(
        self: &Arc<Self>,
        job: Start,
    ) -> impl Future<Output = Result<T, Error>> + use<T, Job, Start>
    where
        T: Send + 'static,
        Job: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let job = self.ended.clone().run_until_cancelled_owned(job(self.clone()));
        let (task, attachment) = (self.context.background.spawn(job), self.clone());
        async move {
            match task.await {
                Ok(Some(result)) => result,
                Ok(None) | Err(_) => Err(attachment.moved()),
            }
        }
    }

    pub async fn commit(&self, edit: Edit) -> Result<(), Error> {
        self.commit_with(&mut *self.committer.lock().await, edit, Vec::new()).await
    }

    /// Commits `edit`, then shows it to readers, then reports it, then deletes what it dropped.
    /// The log that it saves counts as `undurable` until just before that report.
    pub async fn commit_with(
        &self,
        committer: &mut Committer,
        mut edit: Edit,
        undurable: Vec<Charge>,
    ) -> Result<(), Error> {
        self.check_live()?;
        edit.horizon = edit.horizon.max(Some(self.retained_from(committer, &edit)));
        let removed = layer_report::outline(edit.remove.iter()).collect();
        let may_leave_orphans = !edit.add.is_empty() || !edit.remove.is_empty();
        let committed = match committer.commit(edit).await {
            Ok(committed) => committed,
            Err(CommitError::Fenced { stored, .. }) => return Err(self.fenced(stored)),
            Err(error) => return Err(self.abandon(&error)),
        };
        // A root that has been put back takes a replaced owner's commit too.
        while !self.lease.lasts_beyond(Instant::now()) && self.check_owner().await.is_err() {
            self.check_live()?;
            sleep(RENEWAL_RETRY).await;
        }
        let index = committed.index().clone();
        drop(undurable);
        if compact::is_backlog(self) {
            *self.backlog_end.lock() = index.durable().lsn;
        }
        self.view.rcu(|view| view.with_index(&index));
        self.ingest_if_written_through(index.durable());
        self.lag.record_durable(index.durable().lsn);
        self.progress.send_modify(|progress| {
            (progress.durable, progress.horizon) = (index.durable(), index.horizon());
        });
        self.log.lock().trim(index.durable().lsn);
        let cache = self.context.cache.clone();
        let drop_copies = move |layer: &_| drop(cache.evict(layer));
        let dropped = committed.into_dropped();
        let shown = self.leaving.show(removed, &dropped);
        let deletion = self.context.deleter.enqueue(dropped, drop_copies);
        if let Some(shown) = shown {
            self.context.background.spawn(async move { (deletion.done().await, shown) });
        }
        self.wake.compactor.notify_one();
        self.wake.retention.notify_one();
        if may_leave_orphans {
            self.wake.sweeper.notify_one();
        }
        Ok(())
    }

    /// Lets reads in up to `durable`, if that is the end of an append that was saved first.
    fn ingest_if_written_through(&self, durable: Mark) {
        let mut log = self.log.lock();
        if log.written_through.take_if(|pending| pending.end == durable).is_some() {
            log.ingested = durable;
            self.publish_ingested(durable);
        }
    }

    /// Leaves new layers in the cache. They must be in the view, and no longer pinned for an upload.
    /// If the attachment has ended, its copies may have been dropped already, and so these go too.
    pub fn keep_copies(&self, copies: Vec<Provisional>) {
        if self.check_live().is_ok() {
            copies.into_iter().for_each(Provisional::keep);
        }
    }

    /// Where retention lets the horizon go. Every commit takes it there, since that is free.
    fn retained_from(&self, committer: &Committer, edit: &Edit) -> Lsn {
        let index = committer.index();
        match edit.settings.unwrap_or(index.settings()).retention {
            retention @ Retention::Positions { min_seconds: 0, .. } => {
                retention.highest_horizon(edit.marks.last().unwrap_or(&index.durable()).lsn)
            }
            _ if edit.settings.is_some() => index.horizon(),
            _ => self.context.store.retention_horizon(index),
        }
    }

    /// Reads the stored index, and renews the lease. It ends the attachment if another has replaced
    /// it, or if the index is unreadable and so shows no owner. Callers that overlap share a request.
    pub async fn check_owner(&self) -> Result<(), Error> {
        let asked = Instant::now();
        let mut checked = self.owner_checked.lock().await;
        self.check_live()?;
        if checked.is_some_and(|began| began > asked) {
            return Ok(());
        }
        let (read, index) = (Sending::now(&self.context), self.view.load().index.clone());
        match check_owner(&self.context.store, &index).await.map_err(Error::unavailable)? {
            Ownership::Current => *checked = Some(read.at),
            Ownership::Fenced { stored, .. } => return Err(self.fenced(stored)),
            Ownership::Corrupt(why) => {
                self.abandon(&why);
                return Err(Error::corrupt(why));
            }
        }
        self.lease.renew_by_store(read);
        Ok(())
    }

    /// Starts a check of the owner, unless one is under way.
    pub fn suspect_replacement(self: &Arc<Self>) {
        if self.owner_checked.try_lock().is_ok() {
            drop(self.spawn(|attachment| async move { attachment.check_owner().await }));
        }
    }

    /// Turns a failure to read a layer of `view` into what a client should hear.
    pub async fn explain(&self, view: &View, error: cache::Error) -> Error {
        let refusal = match &error {
            cache::Error::Unavailable(_) => Error::unavailable(error),
            cache::Error::Corrupt(..) => Error::corrupt(error),
            // The view keeps this owner from deleting it, but not a later one.
            cache::Error::Missing(object) => match self.check_owner().await {
                Err(verdict) => verdict,
                Ok(())
                    if let Some(layer) = view.saved(object)
                        && self.is_missing(layer).await =>
                {
                    Error::corrupt(error)
                }
                Ok(()) => Error::unavailable(error),
            },
        };
        self.context.metrics.record_failed_read(refusal.code);
        refusal
    }

    /// Asks anew, since a reader may have joined a fetch that was made before the upload.
    /// An object that was cut short lacks its last byte.
    async fn is_missing(&self, Layer { object, bytes, .. }: &Layer) -> bool {
        let read = self
            .context
            .store
            .read(object, bytes.saturating_sub(1)..*bytes, Priority::Reader)
            .await;
        matches!(read, Err(ReadError::Missing { .. }))
    }

    pub fn check_live(&self) -> Result<(), Error> {
        if self.ended.is_cancelled() { Err(self.moved()) } else { Ok(()) }
    }

    /// As [`Attachment::check_live`], with no lock. It may pass while the end is still being told.
    pub fn check_live_for_read(&self) -> Result<(), Error> {
        if self.cancel_flag.has_come() { Err(self.moved()) } else { Ok(()) }
    }

    /// Gives up what is not durable. The controller attaches the tenant again, and the writer
    /// sends that log again.
    pub fn abandon(&self, why: &dyn std::error::Error) -> Error {
        tracing::error!(tenant = %self.namespace.tenant, %why, "giving up the attachment");
        self.lose(self.generation)
    }

    pub fn fenced(&self, stored: Generation) -> Error {
        tracing::info!(tenant = %self.namespace.tenant, %stored, "fenced by a higher generation");
        self.lose(stored)
    }

    pub fn lose(&self, stored: Generation) -> Error {
        self.lost_to.get_or_init(|| stored);
        self.ended.cancel();
        self.moved()
    }

    pub fn moved(&self) -> Error {
        let (tenant, generation) = (&self.namespace.tenant, self.generation);
        Error::moved(format!("generation {generation} of {tenant} has ended here"))
    }
}
