//! What can be asked of an attached tenant.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use smallvec::SmallVec;
use tidewell_cache::{LayerCache, StoreAdmission};
use tidewell_index::{Edit, Index, Swept};
use tidewell_layer::{Layer, Namespace, Stratum};
use tidewell_pages::{Cursor, prefetch_pages};
use tidewell_protocol::http::WaitedFor;
use tidewell_types::{
    Digest, Error, ErrorCode, Generation, Incarnation, Lsn, Mark, Page, PageNo, TenantSettings,
    ThrottleCause, TokenRule,
};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, timeout};

use crate::compact;
use crate::gc::{expiry, retention, sweep};
use crate::heat;
use crate::ingest;
use crate::read::prefetch::PAGES_AT_ONCE;
use crate::read::{Depth, PageRead, ReadError, Trace};
use crate::shared::read_metrics::with_wait;
use crate::shared::time_slice::TimeSlice;
use crate::state::attachment::Attachment;
use crate::state::layer_report::{LayerList, LayerReport};
use crate::state::rate_limit::over_rate;
use crate::state::reader::Progress;
use crate::state::traffic::Traffic;
use crate::state::view::View;
use crate::times::{self, FoundByTime};
use crate::write::backpressure::{WritePressure, decide};
use crate::write::flush;
use crate::write::inline_image;
use crate::write::retire;
use crate::write::verify::check_answer;

/// A read waits this long for the disk and the store, unless its caller allows longer. Its fetches
/// go on after that, so a retry joins them or finds their bytes.
const STORAGE_WAIT: Duration = Duration::from_secs(10);
/// How often a read that waits for storage looks whether its attachment has ended. To be woken for
/// that, every read of the disk would have to take a lock that all the tenant's readers share.
const END_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// How soon a read comes back to a page whose lock was [held up](tidewell_pages::PageTable::is_held_up).
const LOCK_RETRY: Duration = Duration::from_millis(1);
/// The removal of each file is a task, which other tenants' tasks and disk writes queue behind.
pub(crate) const EVICTED_AT_ONCE: usize = 64;

/// Places in a read's list of pages, in order.
type Places = SmallVec<[usize; 2]>;

/// What [`Tenant::begin_read`] has left to [`Tenant::finish_read`].
pub struct UnfinishedRead {
    view: Arc<View>,
    lsn: Lsn,
    /// How many of the pages have been looked for in the page table.
    tried: usize,
    /// Those of them that it could not give.
    missing: Places,
    /// The work that has been done in the present time slice.
    records: usize,
    depth: Depth,
    store_admission: Option<Box<dyn StoreAdmission>>,
}

impl UnfinishedRead {
    /// Has it fail as `overloaded` if it needs the store, and `admission` does not allow that.
    pub fn limit_by(&mut self, admission: Box<dyn StoreAdmission>) {
        self.store_admission = Some(admission);
    }

    /// What the read of so many `pages` may keep while it waits, beyond what a shallow one does.
    pub fn extra_bytes(&self, pages: usize) -> usize {
        self.depth.memory_bytes(self.missing.len() + pages - self.tried)
    }
}

/// An attached tenant. Once the attachment has ended, every request fails with `moved`.
///
/// Dropping any of these futures is safe: work that has begun goes on or leaves no trace.
#[derive(Clone)]
pub struct Tenant(pub(crate) Arc<Attachment>);

impl Tenant {
    /// Starts the standing jobs, which sleep while the tenant is idle.
    pub(crate) fn start(attachment: Attachment) -> Tenant {
        let attachment = Arc::new(attachment);
        let name = &attachment.namespace.tenant;
        attachment.context.cache.reconcile(name, attachment.reader.view.load().layers());
        drop(attachment.spawn(flush::flush_by_age));
        drop(attachment.spawn(inline_image::write_images_when_woken));
        drop(attachment.spawn(retire::retire_when_woken));
        drop(attachment.spawn(compact::compact_when_woken));
        drop(attachment.spawn(compact::inline_run::merge_when_woken));
        drop(attachment.spawn(retention::expire_while_idle));
        drop(attachment.spawn(expiry::expire_retired_indexes));
        drop(attachment.spawn(sweep::sweep_now_and_then));
        if compact::overhang::strata(&attachment.reader.view.load().index).next().is_some() {
            drop(attachment.spawn(compact::overhang::rewrite_when_lender_is_gone));
        }
        Tenant(attachment)
    }

    /// Its name, and the directory of its objects.
    pub fn namespace(&self) -> &Namespace {
        &self.0.namespace
    }

    /// The generation of this attachment.
    pub fn generation(&self) -> Generation {
        self.0.generation
    }

    /// Which history of the name it is.
    pub fn incarnation(&self) -> Incarnation {
        self.0.incarnation
    }

    /// Its id, and which tokens are for it.
    pub fn token_rule(&self) -> TokenRule {
        self.0.token_rule
    }

    /// Whether its serving lease lets it answer a request now. `arrived` must be no earlier than
    /// the moment at which the request was received.
    pub fn may_answer(&self, arrived: Instant) -> Result<bool, Error> {
        self.0.may_answer(arrived)
    }

    /// Waits until it [may answer](Tenant::may_answer): up to `wait` for the attachment to open, and
    /// up to `wait` or two seconds, whichever is longer, for its lease to restart.
    pub async fn wait_for_lease(&self, arrived: Instant, wait: Duration) -> Result<(), Error> {
        self.0.wait_for_lease(arrived, wait).await
    }

    /// Succeeds once the store has shown that it had no successor at the time of this call. If the
    /// leader has just confirmed it, only the successors from before that leader's term are in doubt.
    pub async fn check_owner(&self, is_confirmed: bool, wait: Duration) -> Result<Progress, Error> {
        self.0.check_owner_for_client(is_confirmed, wait).await.map(|()| self.progress())
    }

    /// Whether every earlier attachment's lease is known to be over.
    pub fn has_opened(&self) -> bool {
        self.0.writer.lease.has_opened()
    }

    /// Fails unless this is the tenant that a request means by `incarnation` and `generation`.
    pub fn named_as(
        self,
        incarnation: Option<Incarnation>,
        generation: Option<Generation>,
    ) -> Result<Tenant, Error> {
        let name = &self.namespace().tenant;
        let own = self.incarnation();
        if generation > Some(self.generation()) || incarnation > Some(own) {
            self.0.suspect_replacement();
            return Err(Error::moved(format!("{name} has generation {} here", self.generation())));
        }
        if incarnation.is_some_and(|incarnation| incarnation < own) {
            return Err(Error::no_such_tenant(format!("that {name} has been deleted or restored")));
        }
        Ok(self)
    }

    /// Whether a read at `lsn` can begin without waiting for log.
    pub fn has_ingested(&self, lsn: Lsn) -> bool {
        self.0.reader.has_ingested(lsn)
    }

    /// Its three marks.
    pub fn progress(&self) -> Progress {
        self.0.progress()
    }

    /// Whether its log is durable up to `lsn`.
    pub fn is_durable(&self, lsn: Lsn) -> bool {
        lsn <= self.0.reader.view.load().durable
    }

    /// Its last committed index. Holding it keeps its layers from being deleted.
    pub fn index(&self) -> Arc<Index> {
        self.0.reader.view.load().index.clone()
    }

    /// The last ingested entry that is dated at or before this Unix millisecond. It is a `conflict` if
    /// an earlier entry is dated later.
    pub async fn lsn_at(&self, unix_ms: u64) -> Result<FoundByTime, Error> {
        times::lsn_at(&self.0, unix_ms).await
    }

    /// The size of its log that is not durable.
    pub fn undurable_bytes(&self) -> u64 {
        self.0.writer.undurable.bytes()
    }

    /// Why its appends are being delayed or held, if they are.
    pub fn throttled_by(&self) -> Option<ThrottleCause> {
        decide(&WritePressure::on(&self.0), 0).cause()
    }

    /// About how much of its layers has been read lately.
    pub fn hot_bytes(&self) -> u64 {
        crate::heat::hot_bytes(&self.0)
    }

    /// Its traffic since the last call.
    pub fn take_traffic(&self) -> Traffic {
        self.0.reader.traffic.take()
    }

    /// Flips a bit in the base or the tail that memory has of `page`.
    #[cfg(feature = "testing")]
    pub fn damage_in_memory(&self, page: PageNo, is_base: bool) {
        self.0.reader.pages.damage(page, is_base);
    }

    /// Keeps the lock that memory has for `page`, as a thread that has lost its core would.
    #[cfg(feature = "testing")]
    pub fn hold_in_memory(&self, page: PageNo) -> impl Sized {
        self.0.reader.pages.hold(page)
    }

    /// Whether a read of these pages is likely to need no waiting, and so to start no other work.
    pub fn has_cached(&self, lsn: Lsn, pages: &[PageNo]) -> bool {
        let reader = &self.0.reader;
        reader.has_ingested(lsn)
            && pages.iter().all(|&page| reader.pages.lacks(page, Cursor::Base, lsn).is_none())
    }

    /// Whether the disk would serve a further miss from this thread in time, if that can wait for so long.
    pub fn can_serve_miss(&self, patience: Duration) -> bool {
        self.0.context.cache.can_serve_miss(&self.0.namespace.tenant, patience)
    }

    /// Builds each page as of `lsn` in the buffer that comes with it, and sets the flag beside that
    /// if it had to wait for the store. It waits up to `wait` for `lsn` to be ingested, and then
    /// for the disk and the store for up to `wait` or 10 s, whichever is longer.
    pub async fn read(
        &self,
        lsn: Lsn,
        pages: &mut [(PageNo, &mut Page, bool)],
        wait: Duration,
    ) -> Result<(), Error> {
        if !self.0.reader.has_ingested(lsn) {
            let asked = (lsn, pages.first().map(|it| it.0), pages.len());
            Box::pin(self.wait_for_position(asked, wait)).await?;
        }
        self.prefetch_first(lsn, pages);
        match self.begin_read(lsn, pages, &mut [])? {
            None => Ok(()),
            Some(unfinished) => Box::pin(self.finish_read(unfinished, pages, &mut [], wait)).await,
        }
    }

    /// The part of [`Tenant::read`] that never waits, which for most reads is all of it. It builds the
    /// pages that are cached, for one time slice. `lsn` must have been [ingested](Tenant::has_ingested).
    ///
    /// A page that has a flag in `is_packed` may be left as a packed page, and its flag is then set.
    pub fn begin_read(
        &self,
        lsn: Lsn,
        pages: &mut [(PageNo, &mut Page, bool)],
        is_packed: &mut [bool],
    ) -> Result<Option<UnfinishedRead>, Error> {
        let attachment = &*self.0;
        assert!(attachment.reader.has_ingested(lsn), "a read must wait for its position");
        let view = attachment.reader.view.load();
        self.check_readable(&view, lsn)?;
        self.check_read_rate(&view, pages.len())?;
        attachment.reader.watermark.record_read(lsn);
        heat::record_read(attachment, &view.index, lsn, pages.iter().map(|page| page.0));
        let (slice, mut missing) = (TimeSlice::of_request(), SmallVec::new());
        let tried = self.read_cached_pages(&view, lsn, (pages, is_packed), 0, &mut missing, &slice);
        if missing.is_empty() && tried == pages.len() && !attachment.context.config.verifies_reads {
            attachment.reader.traffic.record_reads(pages.len());
            return Ok(None);
        }
        let records = slice.records();
        let view = Arc::clone(&view);
        let depth = Depth::at(&view, lsn);
        Ok(Some(UnfinishedRead {
            view,
            lsn,
            tried,
            missing,
            records,
            depth,
            store_admission: None,
        }))
    }

    /// The rest of a read, for the same pages, buffers and flags as it began with.
    pub async fn finish_read(
        &self,
        UnfinishedRead { view, lsn, mut tried, mut missing, records, depth, store_admission }: UnfinishedRead,
        pages: &mut [(PageNo, &mut Page, bool)],
        is_packed: &mut [bool],
        wait: Duration,
    ) -> Result<(), Error> {
        let (began, mut slice) = (Instant::now(), TimeSlice::of_request());
        slice.deep_turns = depth.turns(pages.len());
        slice.store_admission = store_admission;
        let slice = &slice;
        slice.charge(records);
        while tried < pages.len() {
            if !slice.is_spent() {
                sleep(LOCK_RETRY).await;
            }
            slice.yield_if_spent().await;
            tried =
                self.read_cached_pages(&view, lsn, (pages, is_packed), tried, &mut missing, slice);
        }
        let read = async {
            if let [only] = missing[..] {
                let is_packed = is_packed.get_mut(only);
                return self.read_missing(&view, lsn, &mut pages[only], is_packed, slice).await;
            }
            let flags = is_packed.iter_mut().map(Some).chain(std::iter::repeat_with(|| None));
            let pages = pages.iter_mut().zip(flags).enumerate();
            let pages = pages.filter(|(at, _)| missing.binary_search(at).is_ok());
            let reads = pages.map(|(_, it)| self.read_missing(&view, lsn, it.0, it.1, slice));
            try_join_all(Vec::from_iter(reads)).await.map(drop)
        };
        let outcome = self.wait_for_storage(slice, wait.max(STORAGE_WAIT), pin!(read)).await;
        // A read that was not admitted to the store will be sent again, and must count only then.
        if !outcome.as_ref().is_err_and(|error| error.code == ErrorCode::Overloaded) {
            self.0.reader.traffic.record_reads(pages.len());
        } else if let Some(limit) = view.index_load.limits.reads_per_second {
            self.0.read_rate.refund(pages.len() as u64, limit);
        }
        let waited_for = match outcome {
            Err(_) => WaitedFor::Storage,
            Ok(()) if missing.is_empty() => WaitedFor::Processor,
            Ok(()) if missing.iter().any(|&at| pages[at].2) => WaitedFor::Store,
            Ok(()) => WaitedFor::Disk,
        };
        let asked = (lsn, pages.first().map(|it| it.0), pages.len());
        self.note_wait(asked, waited_for, began.elapsed(), outcome.as_ref().err());
        outcome?;
        if self.0.context.config.verifies_reads {
            for (at, (page, out, _)) in pages.iter().enumerate() {
                let answer = (&**out, is_packed.get(at) == Some(&true));
                Box::pin(self.verify(lsn, *page, answer)).await?;
            }
        }
        Ok(())
    }

    /// Fails, and gives the tenant up, if its layers have `page` as of `lsn` and that is not the `answer`
    /// of a read. The flag beside that tells whether it is packed.
    pub async fn verify(&self, lsn: Lsn, page: PageNo, answer: (&Page, bool)) -> Result<(), Error> {
        let (view, slice) = (self.0.reader.view.load_full(), &TimeSlice::of_request());
        let check = pin!(check_answer(&self.0, &view, (page, lsn), answer, slice));
        self.wait_for_storage(slice, STORAGE_WAIT, check).await
    }

    fn prefetch_first(&self, lsn: Lsn, pages: &[(PageNo, &mut Page, bool)]) {
        let first = pages.iter().take(PAGES_AT_ONCE);
        prefetch_pages(first.map(|page| (&self.0.reader.pages, page.0, lsn)));
    }

    /// Tries the page table for the pages from `first` on, until `slice` is spent or a lock is held up. It adds
    /// the places of those that it could not build to `missing`, and returns the place of the first that it left.
    fn read_cached_pages(
        &self,
        view: &View,
        lsn: Lsn,
        (pages, is_packed): (&mut [(PageNo, &mut Page, bool)], &mut [bool]),
        first: usize,
        missing: &mut Places,
        slice: &TimeSlice,
    ) -> usize {
        for at in first..pages.len() {
            if slice.is_spent() || self.0.reader.pages.is_held_up(pages[at].0) {
                return at;
            }
            // The caller has prefetched the first pages, together with those of other reads.
            if at > 0 && at.is_multiple_of(PAGES_AT_ONCE) {
                self.prefetch_first(lsn, &pages[at..]);
            }
            let (page, out, _) = &mut pages[at];
            let read = PageRead::new(&self.0.reader, (*page, lsn), out, slice);
            match read.packed(at < is_packed.len(), view).try_in_memory(view) {
                Some(stats) => {
                    is_packed.get_mut(at).into_iter().for_each(|flag| *flag = stats.is_packed);
                    self.0.context.metrics.reads.record_read(&stats, None);
                }
                None => missing.push(at),
            }
        }
        pages.len()
    }

    /// Runs a read of the layers, but not for long after the attachment has ended, nor for longer
    /// than `limit`. The store's own retries and queues can take minutes.
    async fn wait_for_storage<T>(
        &self,
        slice: &TimeSlice,
        limit: Duration,
        read: Pin<&mut impl Future<Output = Result<T, ReadError>>>,
    ) -> Result<T, Error> {
        let (_counted, mut waited) = (self.0.reader.storage_reads.token(), Duration::ZERO);
        let mut read = pin!(async {
            match read.await {
                Ok(found) => Ok(found),
                Err(ReadError::Layers(error)) => Err(Box::pin(self.0.explain(error)).await),
                Err(ReadError::Damaged) => Err(self.0.abandon_as_damaged()),
            }
        });
        // Intervals are counted, so that storage is not blamed for a time when the read did not run.
        loop {
            let number = slice.number();
            if let Ok(outcome) = timeout(END_CHECK_INTERVAL, &mut read).await {
                return outcome;
            }
            self.0.check_live_for_read()?;
            // Nor is it blamed when the read is found between two of its time slices.
            if !slice.is_spent() || slice.number() == number {
                waited += END_CHECK_INTERVAL;
            }
            if waited >= limit {
                let error = Error::unavailable(format!("storage did not answer within {limit:?}"));
                self.0.context.metrics.record_failed_read(error.code);
                return Err(error);
            }
        }
    }

    /// Reads one page as [`Tenant::read`] does, and tells how.
    pub async fn trace(
        &self,
        lsn: Lsn,
        page: PageNo,
        out: &mut Page,
        wait: Duration,
    ) -> Result<Trace, Error> {
        let began = Instant::now();
        if !self.0.reader.has_ingested(lsn) {
            self.wait_for_position((lsn, Some(page), 1), wait).await?;
        }
        let (log_time, view) = (began.elapsed(), self.0.reader.view.load_full());
        self.check_readable(&view, lsn)?;
        self.check_read_rate(&view, 1)?;
        self.0.reader.traffic.record_reads(1);
        let (slice, mut trace) = (&TimeSlice::of_request(), Trace { log_time, ..Trace::default() });
        let read = PageRead::new(&self.0.reader, (page, lsn), out, slice).traced(&mut trace);
        let read = read.run(&view, Cursor::Base);
        let stats = self.wait_for_storage(slice, wait.max(STORAGE_WAIT), pin!(read)).await?;
        let redo_time = began.elapsed() - log_time - trace.tables_time - trace.blocks_time;
        Ok(Trace { records: stats.records, redo_time, ..trace })
    }

    /// `view` must have been loaded after `lsn` was ingested.
    fn check_readable(&self, View { horizon, .. }: &View, lsn: Lsn) -> Result<(), Error> {
        self.0.check_live_for_read()?;
        if self.0.cancel_flag.refuses_reads() {
            return Err(Error::unavailable("the tenant's owner is stopping"));
        }
        if lsn < *horizon {
            return Err(Error::below_horizon(format!("{lsn} is below the horizon, {horizon}")));
        }
        Ok(())
    }

    #[inline]
    fn check_read_rate(&self, view: &View, pages: usize) -> Result<(), Error> {
        let Some(limit) = view.index_load.limits.reads_per_second else { return Ok(()) };
        self.0.read_rate.try_charge(pages as u64, limit).map_err(|delay| {
            self.0.context.metrics.rate_limited_reads.inc();
            over_rate("reads_per_second", limit, delay)
        })
    }

    async fn read_missing(
        &self,
        view: &View,
        lsn: Lsn,
        (page, out, waited_on_store): &mut (PageNo, &mut Page, bool),
        is_packed: Option<&mut bool>,
        slice: &TimeSlice,
    ) -> Result<(), ReadError> {
        let read = PageRead::new(&self.0.reader, (*page, lsn), out, slice);
        let read = read.packed(is_packed.is_some(), view).run(view, Cursor::Base);
        let (stats, wait) = with_wait(pin!(read)).await;
        let stats = stats?;
        is_packed.into_iter().for_each(|flag| *flag = stats.is_packed);
        if wait.is_some() && lsn > view.newest_image {
            self.0.reader.traffic.record_depth(stats.files);
        }
        compact::load_tails::record_read(&self.0, view, lsn, stats.files);
        stats.uncut_at.inspect(|&at| compact::uncut::cut_if_inherited(&self.0, view, at));
        self.0.context.metrics.reads.record_read(&stats, wait);
        *waited_on_store = stats.waited_on_store;
        Ok(())
    }

    /// Waits up to `wait` for `lsn` to be ingested.
    pub async fn wait_for_log(&self, lsn: Lsn, wait: Duration) -> Result<(), Error> {
        let began = Instant::now();
        let reached = self.0.wait_for_log(began + wait, lsn).await;
        self.0.context.metrics.reads.record_wait_for_log(began.elapsed());
        if reached?.ingested.lsn < lsn {
            self.0.writer.log.lock().check_ingested(lsn)
        } else {
            Ok(())
        }
    }

    /// Appends encoded entries to a log that ends at `after`, with `digest` if that is given.
    /// If there is no room, it waits up to `wait` for some.
    pub async fn append(
        &self,
        after: Lsn,
        digest: Option<Digest>,
        entries: &[u8],
        wait: Duration,
    ) -> Result<Progress, Error> {
        let entries = Bytes::copy_from_slice(entries);
        self.append_up_to(Lsn(u64::MAX), after, digest, None, entries, wait).await
    }

    /// As [`Tenant::append`], but an entry above `highest` makes the append invalid, and entries
    /// that do not lead to `end_digest` are refused as `unavailable`.
    pub async fn append_up_to(
        &self,
        highest: Lsn,
        after: Lsn,
        digest: Option<Digest>,
        end_digest: Option<Digest>,
        entries: Bytes,
        wait: Duration,
    ) -> Result<Progress, Error> {
        ingest::append(&self.0, highest, after, digest, end_digest, entries, wait).await
    }

    /// Makes the history that ends at `through` durable, or else all that has been ingested.
    pub async fn flush(&self, through: Option<Mark>, wait: Duration) -> Result<Progress, Error> {
        self.0.check_live()?;
        let through = match through {
            None => self.progress().ingested,
            Some(mark) if self.holds(mark) => mark,
            Some(mark) => {
                let message = format!("no recent append to this log ended at {mark}");
                return Err(Error::conflict(message));
            }
        };
        if self.progress().durable.lsn < through.lsn {
            let began = Instant::now();
            let flushed = flush::flush_through(&self.0, through.lsn, began + wait).await;
            // A request that does not wait only begins the flush.
            if !wait.is_zero() {
                self.0.context.metrics.commits.record_wait(began.elapsed());
            }
            flushed?;
        }
        Ok(self.progress())
    }

    /// Begins to make the log durable through `lsn`, at once unless many flushes are unfinished.
    pub fn begin_flush(&self, lsn: Lsn) {
        flush::request_flush(&self.0, lsn);
    }

    /// Takes or renews the advisory write lock for `hold`, or releases it if that is zero. It is a
    /// `conflict` once another writer has held the lock for `patience`.
    pub async fn lock(
        &self,
        writer: u64,
        hold: Duration,
        patience: Duration,
        wait: Duration,
    ) -> Result<Progress, Error> {
        let request = self.0.writer.write_lock.request(writer, hold, patience, wait);
        let outcome = self.0.ended.run_until_cancelled(request).await;
        self.0.check_live().and(outcome.transpose()).map(|_| self.progress())
    }

    /// A commit shows a mark in the view before it takes it out of the log, hence this order.
    fn holds(&self, mark: Mark) -> bool {
        let is_undurable = self.0.writer.log.lock().has_mark(mark);
        is_undurable || mark == Mark::default() || self.index().recent_marks().contains(&mark)
    }

    /// The last end of an append below `lsn` that is still remembered, or else the empty log.
    pub fn mark_before(&self, lsn: Lsn) -> Mark {
        let undurable = self.0.writer.log.lock().mark_before(lsn);
        let durable = || self.index().recent_marks().iter().copied().rfind(|mark| mark.lsn < lsn);
        undurable.or_else(durable).unwrap_or_default()
    }

    /// Waits until the layers that have been flushed so far are in the disk cache, or have been
    /// left out of it. Durability does not depend on that.
    pub async fn finish_disk_writes(&self) {
        self.0.context.cache.finish_writes().await;
    }

    /// Waits until the durable position is above `durable_above`, or at most `wait`.
    pub async fn watch(&self, durable_above: Lsn, wait: Duration) -> Result<Progress, Error> {
        if wait.is_zero() {
            return self.0.check_live().map(|()| self.progress());
        }
        self.0.wait_for_commit(Instant::now() + wait, durable_above).await
    }

    /// Raises the horizon to `lsn`, first waiting up to `wait` for it to become durable.
    pub async fn raise_horizon(&self, lsn: Lsn, wait: Duration) -> Result<(), Error> {
        let Progress { ingested, horizon, .. } = self.watch(Lsn(0), Duration::ZERO).await?;
        if lsn > ingested.lsn {
            return Err(Error::invalid(format!("the log ends at {}, before {lsn}", ingested.lsn)));
        }
        if lsn <= horizon {
            return Ok(());
        }
        flush::flush_through(&self.0, lsn, Instant::now() + wait).await?;
        self.commit(Edit { horizon: Some(lsn), ..Edit::default() }).await
    }

    /// Replaces its settings, and so raises its version. It is a `conflict`, and changes nothing, if
    /// the tenant's version is not the one that is expected.
    pub async fn configure(
        &self,
        settings: TenantSettings,
        expected_version: Option<u64>,
    ) -> Result<(), Error> {
        let configure = async move |attachment: Arc<Attachment>| {
            let mut committer = attachment.writer.committer.lock().await;
            let version = committer.index().version();
            if let Some(expected) = expected_version.filter(|&expected| expected != version) {
                let name = &attachment.namespace.tenant;
                return Err(Error::conflict(format!(
                    "{name} has version {version}, not {expected}"
                )));
            }
            let header = committer.index().header();
            if settings.expires_unix_ms != header.settings.expires_unix_ms {
                if settings.expires_unix_ms.is_some() && header.source.is_none() {
                    return Err(Error::invalid("only a branch can expire"));
                }
                if settings.expires_unix_ms.is_some() && !header.has_room_for_deletion() {
                    return Err(Error::conflict(
                        "the branch keeps so many earlier states that it could not be deleted",
                    ));
                }
                let now_ms = attachment.context.store.unix_ms();
                if settings.expires_unix_ms.is_some_and(|at| at.get() <= now_ms) {
                    return Err(Error::invalid("expires_unix_ms must lie in the future"));
                }
            }
            let edit = Edit { settings: Some(settings), ..Edit::default() };
            let before = committer.index().settings().limits;
            attachment.commit_with(&mut committer, edit, || ()).await?;
            let after = settings.limits;
            attachment.read_rate.change_limit(before.reads_per_second, after.reads_per_second);
            attachment
                .log_rate
                .change_limit(before.log_bytes_per_second, after.log_bytes_per_second);
            Ok(())
        };
        self.0.spawn(configure).await
    }

    /// Flushes, waiting up to `wait` for that, then makes images at the tip and collects.
    pub async fn compact(&self, wait: Duration) -> Result<(), Error> {
        let tip = self.flush(None, wait).await?.durable.lsn;
        self.0.spawn(|attachment| compact::compact_thoroughly(attachment, tip)).await
    }

    /// Removes from the store what crashes and old generations have left of it, and writes its name
    /// key again if that is lost.
    pub async fn sweep(&self) -> Result<Swept, Error> {
        // The upload of a refused append would otherwise be kept for a copy, for up to hours.
        self.0.writer.log.lock().written_through.take_if(|pending| pending.is_idle());
        self.0.spawn(sweep::sweep_and_repair).await
    }

    /// Stores which of its pages are hot, for the next owner.
    pub async fn publish_heat(&self) -> Result<(), Error> {
        self.0.spawn(heat::publish).await
    }

    /// Begins to fetch what was hot under earlier owners, unless that has begun already, and
    /// resolves when it is over. It goes on even if that is not waited for.
    pub fn prefetch(&self) -> impl Future<Output = ()> + use<> {
        heat::prefetch(&self.0)
    }

    /// Drops every copy of its uploaded layers from memory and from the disk. Only reads bring
    /// them back, here or on a later owner.
    pub async fn evict(&self) {
        self.drop_copies_except(|_| false).await;
        heat::forget(&self.0).await;
    }

    pub(crate) async fn drop_copies(&self) {
        let (context, namespace) = (self.0.context.clone(), self.0.namespace.clone());
        self.drop_copies_except(move |layer| context.is_lent_here(layer, &namespace.tenant)).await;
    }

    async fn drop_copies_except(&self, is_kept: impl Fn(&Layer) -> bool + Send + Sync + 'static) {
        self.0.heat.stop_prefetch().await;
        self.0.reader.traffic.forget_use();
        _ = self.0.spawn(async |attachment| retire::shed_flushed(&attachment).await).await;
        self.0.reader.write_around.evict().await;
        let strata = self.0.reader.view.load().strata().cloned().collect();
        // The eviction goes on even if its caller stops waiting.
        let context = &self.0.context;
        let _ = context
            .background
            .spawn(evict_in_batches(context.cache.clone(), strata, is_kept))
            .await;
    }

    /// Its layers, oldest first.
    pub fn layers(&self) -> Vec<LayerReport> {
        self.layer_list().reports(0).collect()
    }

    /// The same, for a tenant that may have millions.
    pub fn layer_list(&self) -> LayerList {
        LayerList::current(&self.0.reader)
    }

    /// Resolves when this attachment has ended. Its index then counts against no budget, so whoever
    /// keeps that for long must let go.
    pub fn ended(&self) -> impl Future<Output = ()> + use<> {
        self.0.ended.clone().cancelled_owned()
    }

    /// The layers that it has dropped and that have not been deleted yet.
    pub fn leaving_layers(&self) -> LayerList {
        LayerList::leaving(&self.0.reader, &self.0.leaving)
    }

    async fn commit(&self, edit: Edit) -> Result<(), Error> {
        self.0.spawn(|attachment| async move { attachment.commit(edit).await }).await
    }
}

/// A tenant can have hundreds of thousands of layers.
async fn evict_in_batches(
    cache: Arc<LayerCache>,
    strata: Vec<Stratum>,
    is_kept: impl Fn(&Layer) -> bool,
) {
    let mut evictions = Vec::new();
    for stratum in strata {
        for tile in stratum.tiles() {
            if is_kept(&tile.layer) {
                continue;
            }
            if evictions.len() == EVICTED_AT_ONCE {
                join_all(evictions.drain(..)).await;
                yield_now().await;
            }
            evictions.push(cache.evict(&tile.layer));
        }
    }
    join_all(evictions).await;
}
