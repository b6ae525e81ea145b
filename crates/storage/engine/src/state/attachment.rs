//! One tenant on one server in one generation: the state that its reads and its jobs share.
//!
//! Its [`Reader`] has all that a read needs, and its [`Writer`] has what only an owner has. The jobs
//! depend on this state. The state never calls a job, and only wakes one through [`Wakers`].
//!
//! An attachment ends once and for good. Its jobs stop, and it answers everything with `moved`.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tidewell_index::Committer;
use tidewell_layer::{LayerId, Namespace};
use tidewell_pages::Damaged;
use tidewell_protocol::http::SlowRead;
use tidewell_resources::{Charge, prefetch_for_writing, prefetch_memory};
use tidewell_store::RequestCount;
use tidewell_types::{Error, Generation, Incarnation, Lsn, TokenRule, UsageCounts};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::compact::Demand;
use crate::shared::context::Context;
use crate::state::cancel_flag::CancelFlag;
use crate::state::changed_ranges::ChangedRanges;
use crate::state::damage::Damage;
use crate::state::heat::Heat;
use crate::state::layer_report::Leaving;
use crate::state::lease::Lease;
use crate::state::rate_limit::RateLimiter;
use crate::state::reader::{Progress, Reader};
use crate::state::writer::Writer;

/// Whatever a tenant asks for, a layer stays well within what one multipart upload can carry.
const MAX_LAYER_BYTES: u64 = 4 << 30;

// Every read writes the counts of its `Arc`, so they get a cache line of their own.
#[repr(align(128))]
pub struct Attachment {
    pub context: Arc<Context>,
    pub namespace: Arc<Namespace>,
    pub incarnation: Incarnation,
    pub token_rule: TokenRule,
    pub generation: Generation,
    pub reader: Reader,
    pub writer: Writer,
    pub heat: Heat,
    /// Newest first.
    pub slow_reads: Mutex<VecDeque<SlowRead>>,
    /// The number of its index when its usage was last looked at for saving.
    pub usage_seen_at: AtomicU64,
    pub commit_rate: RateLimiter,
    pub read_rate: RateLimiter,
    pub log_rate: RateLimiter,
    /// The usage in the index that it began with.
    inherited_usage: UsageCounts,
    store_requests: RequestCount,
    /// The last count of its pages, with the durable position and that of the newest images then.
    pub page_count: Mutex<Option<([Lsn; 2], u64)>>,
    /// Held while its pages are being counted.
    pub counting_pages: tokio::sync::Mutex<()>,
    /// Held by the one compaction that may touch the bottom of the history.
    pub compacting: tokio::sync::Mutex<()>,
    /// Held while the inline run is being merged.
    pub merging_inline_run: tokio::sync::Mutex<()>,
    pub damage: Damage,
    pub changed_ranges: ChangedRanges,
    /// Its draw from [`Config::compaction_depth`](crate::Config::compaction_depth).
    compaction_depth: usize,
    /// Whether the host wants the memory or the disk that new images would free.
    pub wants_images: AtomicBool,
    /// How many deltas its [running jobs](crate::compact::depth::JobProgress) have got through.
    pub covered_deltas: AtomicUsize,
    /// When it last committed images at its tip, or else was attached.
    pub imaged_at: Mutex<Instant>,
    /// The end and the first layer of each stratum whose long chains have yet to be cut.
    pub uncut: Mutex<VecDeque<(Lsn, LayerId)>>,
    /// The end of the deltas that compaction had no chance to merge as they came.
    pub backlog_end: Mutex<Lsn>,
    /// This lies ahead if an append has lately waited for cuts in vain.
    pub appends_wait_for_cuts_from: Mutex<Instant>,
    /// Held while chains are being cut.
    pub imaging: tokio::sync::Mutex<()>,
    pub wake: Wakers,
    pub leaving: Leaving,
    pub ended: CancellationToken,
    /// The highest generation seen in the index, if the attachment ended without being asked to.
    pub lost_to: OnceLock<Generation>,
    pub cancel_flag: CancelFlag,
}

/// One for each of the tenant's standing jobs. A wake-up that finds its job busy is kept.
#[derive(Default)]
pub struct Wakers {
    pub flush_timer: Notify,
    pub inline_images: Notify,
    pub retire: Notify,
    pub compactor: Notify,
    pub inline_run: Notify,
    pub retention: Notify,
    pub sweeper: Notify,
}

impl Attachment {
    pub fn new(
        context: Arc<Context>,
        committer: Committer,
        lease: Arc<Lease>,
        ended: CancellationToken,
    ) -> Self {
        let index = committer.index().clone();
        let (least, most) = context.config.compaction_depth.clone().into_inner();
        Attachment {
            compaction_depth: least + (context.jitter() * (most + 1 - least) as f64) as usize,
            wants_images: AtomicBool::new(false),
            covered_deltas: AtomicUsize::new(0),
            appends_wait_for_cuts_from: Mutex::new(Instant::now()),
            imaged_at: Mutex::new(Instant::now()),
            namespace: index.namespace().clone(),
            incarnation: index.incarnation(),
            token_rule: index.header().token_rule(),
            generation: index.generation(),
            slow_reads: Mutex::default(),
            usage_seen_at: AtomicU64::new(0),
            commit_rate: RateLimiter::default(),
            read_rate: RateLimiter::default(),
            log_rate: RateLimiter::default(),
            inherited_usage: index.header().usage,
            store_requests: context.store.count_requests(&index.namespace().tenant),
            page_count: Mutex::default(),
            counting_pages: tokio::sync::Mutex::default(),
            heat: Heat::new(&index, &ended),
            changed_ranges: ChangedRanges::new(index.durable().lsn),
            backlog_end: Mutex::new(index.durable().lsn),
            reader: Reader::new(context.clone(), index),
            writer: Writer::new(&context, committer, lease),
            context,
            compacting: tokio::sync::Mutex::default(),
            merging_inline_run: tokio::sync::Mutex::default(),
            damage: Damage::default(),
            uncut: Mutex::default(),
            imaging: tokio::sync::Mutex::default(),
            wake: Wakers::default(),
            leaving: Leaving::default(),
            cancel_flag: CancelFlag::of(&ended),
            ended,
            lost_to: OnceLock::new(),
        }
    }

    /// Hints at the fields that every read looks at.
    pub fn prefetch(self: &Arc<Self>) {
        // The counts of the `Arc` lie one alignment before it.
        prefetch_for_writing(Arc::as_ptr(self).addr() - align_of::<Self>());
        prefetch_memory(&self.context);
        prefetch_memory(&self.incarnation);
        prefetch_memory(&self.token_rule);
        prefetch_memory(&self.generation);
        prefetch_memory(&self.cancel_flag);
        prefetch_memory(&self.writer.lease);
        prefetch_memory(&self.reader);
    }

    /// Hints at what tells whether it may answer, a while after [`Attachment::prefetch`].
    pub fn prefetch_liveness(&self) {
        prefetch_memory(&*self.writer.lease);
        self.cancel_flag.prefetch();
        self.reader.traffic.reads.prefetch();
    }

    /// The reads and other requests that are not among the `saved` counts of one of its indexes.
    pub fn requests_since(&self, saved: UsageCounts) -> UsageCounts {
        let (reads, store_requests) = (self.reader.traffic.reads.get(), self.store_requests.get());
        let other_requests = self.reader.traffic.other_requests.load(Relaxed);
        let own = UsageCounts { reads, store_requests, other_requests, ..UsageCounts::default() };
        self.inherited_usage.plus(own).since(saved)
    }

    pub fn progress(&self) -> Progress {
        self.reader.progress()
    }

    /// Changes with each commit.
    pub fn commits(&self) -> watch::Receiver<Progress> {
        self.reader.commits()
    }

    /// Waits until `lsn` is ingested or the deadline passes, and returns the progress either way.
    pub async fn wait_for_log(&self, deadline: Instant, lsn: Lsn) -> Result<Progress, Error> {
        self.wait(deadline, self.reader.wait_for_log(lsn)).await
    }

    /// Waits until the durable position is above `lsn` or the deadline passes, and returns the progress either way.
    pub async fn wait_for_commit(&self, deadline: Instant, lsn: Lsn) -> Result<Progress, Error> {
        let mut progress = self.commits();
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
        [self.context.bookkeeping.charge(bytes), self.writer.bookkeeping.charge(bytes)]
    }

    /// The size that this tenant's layers aim for.
    pub fn layer_bytes(&self) -> u64 {
        let chosen = self.reader.view.load().index_load.layer_bytes;
        chosen.unwrap_or(self.context.config.layer_bytes).clamp(1, MAX_LAYER_BYTES)
    }

    pub fn demand(&self) -> Demand {
        Demand {
            tails_start: Some(self.reader.pages.floor()),
            depth: self.compaction_depth,
            wants_images: self.wants_images.load(Relaxed),
            excess_reads: self.reader.traffic.excess_reads(),
            shared_bytes: self.changed_ranges.unchanged_bytes(&self.reader.view.load()),
        }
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

    /// The same when its page table has failed a checksum, since the damaged records may have no other copy here.
    pub fn abandon_as_damaged(&self) -> Error {
        self.context.metrics.wrong_cached_pages.inc();
        self.abandon(&Damaged)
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
