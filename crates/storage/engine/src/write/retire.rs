//! Moves log from memtables into the tails, and frees the tails that images have covered.
//!
//! A read takes a page's cached base, then its [tail](crate::tails), then what the view's *recent*
//! memtables have. Three invariants make that the whole page:
//!
//! 1. The tails end where the recent memtables begin. Both come from one view.
//! 2. A cached base lacks no change from before the start of the tails, unless it lies below its tail's
//!    anchor.
//! 3. A cached base below its tail's anchor is never used.
//!
//! The oldest recent memtable is *retired* once no read is asking for a position within it, as the
//! [read watermark](crate::state::read_watermark) tells. Its records join the tails, and its bases
//! replace the cached ones.
//!
//! A *fold* raises the start of the tails, after new images or for want of memory. It first raises the
//! page cache's *floor*, so that no older base can slip in behind it, and then brings the cached bases
//! forward. After new images it finds most of that done, since their job has cached what it wrote.
//!
//! [Loaded tails](crate::compact::load_tails) lower their start again, and the floor with it.
//!
//! One task does all three, so only an eviction or a written-through append can change the tails beside it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use tidewell_cache::{CachedBase, PageCache};
use tidewell_resources::PrefetchBatch;
use tidewell_types::{Error, Lsn, PAGE_BYTES, PageNo, Record, Redo, pack};
use tokio::time::{Instant, sleep, timeout};

use crate::memtable::{Memtable, VersionList};
use crate::read::peek_cached;
use crate::shared::time_slice::{RECORDS_PER_SLICE, TimeSlice};
use crate::state::attachment::Attachment;
use crate::state::read_watermark::WINDOW;
use crate::state::reader::Reader;
use crate::state::view::View;
use crate::sync::ArcSwap;
use crate::tails::{DamagedTail, Extended, Tails};

/// Every read looks in each recent memtable, so a tenant that flushes without pause keeps few.
const MAX_RECENT: usize = 16;
/// Stragglers may keep about this share of the memory for late reads.
const STRAGGLER_SHARE: u64 = 8;
/// Most reads that hold a view are over by then.
const READ_TIME: Duration = Duration::from_millis(50);
const LARGE_BYTES: u64 = 4 << 20;
/// Replacing a cached base costs as much as applying this many records.
const REBASE_WORK: usize = 24;
/// Packing a page anew costs about as much as its long tail adds to this many reads.
const READS_PER_REPACK: u8 = 4;
const PAGES_AT_ONCE: usize = 16;
const HAS_CACHES: &str = "an attachment's view has a page cache and tails";

/// A standing job that retires frozen memtables, oldest first, and folds the tails.
pub async fn retire_when_woken(attachment: Arc<Attachment>) -> Result<(), Error> {
    loop {
        let woken = attachment.wake.retire.notified();
        let loaded = attachment.reader.tail_load.loaded.lock().take();
        if let Some(earlier) = loaded {
            Box::pin(take_loaded(&attachment, &earlier)).await;
        }
        if let Some(lsn) = fold_due(&attachment.reader) {
            Box::pin(fold(&attachment, lsn)).await;
        }
        let oldest_end =
            attachment.reader.view.load().recent.first().and_then(|oldest| oldest.end());
        match oldest_end {
            None => woken.await,
            Some(end) if is_due(&attachment, end) => Box::pin(retire(&attachment)).await,
            Some(_) => {
                tracing::trace!(target: "overload", "keeping a memtable for late reads");
                drop(Box::pin(timeout(WINDOW / 2, woken)).await);
            }
        }
    }
}

/// Whether reads have passed the oldest recent memtable, which ends at `end`, or else the tenant
/// cannot afford to wait for them. It may keep as much of the memory for late reads as is still free.
fn is_due(attachment: &Attachment, end: Lsn) -> bool {
    let Reader { context, watermark, view, traffic, .. } = &attachment.reader;
    let (now, tip) = (Instant::now(), attachment.progress().ingested.lsn);
    watermark.tick(now, tip);
    let has_only_stragglers = watermark.stragglers_below(now, tip, traffic.reads.get()) >= end;
    let recent = &view.load().recent;
    let frozen = recent.iter().filter(|layer| layer.end().is_some());
    let free_bytes = context.free_retained_bytes();
    watermark.get() >= end
        || has_only_stragglers && context.retained_memory.bytes() > free_bytes / STRAGGLER_SHARE
        || recent.len() > MAX_RECENT
        || attachment.writer.log.lock().written_through.is_some()
        || frozen.map(|layer| layer.memory_bytes()).sum::<u64>() > free_bytes
}

/// The position up to which the tails should be folded now.
fn fold_due(reader: &Reader) -> Option<Lsn> {
    let view = reader.view.load();
    let tails = view.tails.as_ref()?;
    let must_shed = reader.must_shed_tails.swap(false, Relaxed);
    reader.context.metrics.shed_tails.inc_by(must_shed.into());
    // A retirement that overlaps an eviction brings back tails that start below the floor. Reads would
    // then go on offering bases that the page cache refuses.
    let covered = view.newest_image.max(view.page_cache.as_ref()?.floor());
    let lsn = if must_shed { tails.end() } else { covered.min(tails.end()) };
    (lsn > tails.start()).then_some(lsn)
}

async fn fold(Attachment { context, reader, .. }: &Attachment, lsn: Lsn) {
    if fold_tails(&reader.view, &*context.redo, lsn, || context.give_way()).await.is_err() {
        context.metrics.record_damaged_tail();
        reader.view.rcu(|view| view.without_cached_pages());
    }
}

async fn take_loaded(Attachment { context, reader, .. }: &Attachment, earlier: &Tails) {
    match prepend_tails(&reader.view, earlier, || context.give_way()).await {
        Ok(true) => {
            context.metrics.loaded_tails.inc();
            reader.traffic.forget_excess_reads(u64::MAX);
        }
        Ok(false) => {}
        Err(DamagedTail) => context.metrics.record_damaged_tail(),
    }
    reader.tail_load.start_over();
}

async fn retire(Attachment { context, reader, .. }: &Attachment) {
    // The tails of a tenant that nobody reads would only take memory from the others.
    let limit_bytes = if reader.is_in_use() { context.most_tail_bytes() } else { 0 };
    let give_way = || context.give_way();
    let layer = retire_oldest(&reader.view, &*context.redo, limit_bytes, give_way).await;
    // Freeing a large layer takes milliseconds, so a reader should not be the last to let go.
    if layer.memory_bytes() > LARGE_BYTES {
        tokio::spawn(sleep(READ_TIME).map(|()| drop(layer)));
    }
}

/// Moves the oldest recent memtable of the `current` view into its tails. If all tenants' tails would
/// then take more than `limit_bytes`, it folds both into the cached bases instead.
pub async fn retire_oldest<Pause: Future<Output = ()>>(
    current: &ArcSwap<View>,
    redo: &dyn Redo,
    limit_bytes: u64,
    give_way: impl Fn() -> Pause,
) -> Arc<Memtable> {
    let layer = current.load().recent[0].clone();
    let end = layer.end().expect("layers are frozen in order");
    let old = current.load().tails.clone().expect(HAS_CACHES);
    let tails = match old.extended(&layer, limit_bytes, &give_way).await {
        Some(Extended { tails, to_rebase }) => {
            Rebase::to(end, current, redo, &give_way).pages_of(&layer, &to_rebase, &tails).await;
            tails
        }
        None => {
            current.load().page_cache.as_ref().expect(HAS_CACHES).raise_floor(end);
            let mut rebase = Rebase::to(end, current, redo, &give_way);
            rebase.all_pages_of(&layer).await;
            rebase.pages_with_tails().await;
            old.emptied_at(end)
        }
    };
    let tails = Arc::new(tails);
    current.rcu(|view| view.with_oldest_retired(&tails));
    layer
}

/// Makes the tails of the `current` view start at `lsn`, which must not lie beyond their end.
pub async fn fold_tails<Pause: Future<Output = ()>>(
    current: &ArcSwap<View>,
    redo: &dyn Redo,
    lsn: Lsn,
    give_way: impl Fn() -> Pause,
) -> Result<(), DamagedTail> {
    current.load().page_cache.as_ref().expect(HAS_CACHES).raise_floor(lsn);
    // If an eviction begins a new set after this, all its pages will be from above the floor.
    let mut rebase = Rebase::to(lsn, current, redo, &give_way);
    let old = rebase.tails();
    if old.start() < lsn {
        rebase.pages_with_tails().await;
        drop(rebase);
        let trimmed = Arc::new(old.trimmed(lsn, &give_way).await?);
        current.rcu(|view| view.with_tails_replaced(&old, &trimmed));
    }
    Ok(())
}

/// Puts `earlier` beneath the tails of the `current` view. False if those no longer start at its end.
pub async fn prepend_tails<Pause: Future<Output = ()>>(
    current: &ArcSwap<View>,
    earlier: &Tails,
    give_way: impl Fn() -> Pause,
) -> Result<bool, DamagedTail> {
    let old = current.load().tails.clone().expect(HAS_CACHES);
    if old.start() != earlier.end() {
        return Ok(false);
    }
    let joined = Arc::new(old.with_earlier(earlier, give_way).await?);
    let mut replaced = None;
    current.rcu(|view| {
        let has_old = view.tails.as_ref().is_some_and(|tails| Arc::ptr_eq(tails, &old));
        // A floor above the start of the tails may stand for log that they lack.
        replaced = view.page_cache.clone().filter(|it| has_old && it.floor() <= old.start());
        let Some(bases) = &replaced else { return View::clone(view) };
        let page_cache = Some(bases.with_lower_floor(joined.start()));
        View { page_cache, ..view.with_tails_replaced(&old, &joined) }
    });
    Ok(replaced.inspect(|bases| bases.raise_floor(Lsn(u64::MAX))).is_some())
}

/// One pass that brings cached bases forward to a position.
struct Rebase<'a, GiveWay> {
    lsn: Lsn,
    view: Arc<View>,
    redo: &'a dyn Redo,
    give_way: &'a GiveWay,
    /// Since it last gave way, in records.
    work: usize,
}

impl<'a, Pause: Future<Output = ()>, GiveWay: Fn() -> Pause> Rebase<'a, GiveWay> {
    fn to(lsn: Lsn, current: &ArcSwap<View>, redo: &'a dyn Redo, give_way: &'a GiveWay) -> Self {
        Rebase { lsn, view: current.load_full(), redo, give_way, work: 0 }
    }

    fn bases(&self) -> &PageCache {
        self.view.page_cache.as_ref().expect(HAS_CACHES)
    }

    fn tails(&self) -> Arc<Tails> {
        self.view.tails.clone().expect(HAS_CACHES)
    }

    async fn all_pages_of(&mut self, layer: &Memtable) {
        let mut sorted = layer.pages().await;
        while let Some(pages) = sorted.next_batch() {
            for (page, history) in pages {
                self.page(page, layer.last_change(history)).await;
            }
        }
    }

    async fn pages_with_tails(&mut self) {
        let tails = self.tails();
        let changed = || tails.changed(PageNo(0)..=PageNo(u64::MAX));
        let mut coming = changed();
        for (at, page) in changed().enumerate() {
            if at % PAGES_AT_ONCE == 0 {
                let batch = &mut PrefetchBatch::default();
                coming
                    .by_ref()
                    .take(PAGES_AT_ONCE)
                    .for_each(|it| self.bases().prefetch(it, 2, batch));
                batch.issue();
            }
            match tails.of(page) {
                Ok(tail) if tail.anchor > self.lsn => self.spend(1).await,
                Ok(tail) => self.page(page, tail.last_change(self.lsn)).await,
                Err(DamagedTail) => self.bases().remove(page),
            }
        }
    }

    /// Caches the base that `layer` has at each page's new anchor, or else the whole page. A base that
    /// is still of use is left as it is unless it is being read.
    async fn pages_of(
        &mut self,
        layer: &Memtable,
        pages: &[(PageNo, VersionList<'_>)],
        tails: &Tails,
    ) {
        for (at, &(page, history)) in pages.iter().enumerate() {
            if at % PAGES_AT_ONCE == 0 {
                self.prefetch(&pages[at..pages.len().min(at + PAGES_AT_ONCE)], tails);
            }
            let anchor = tails.of(page).map_or(Lsn(0), |tail| tail.anchor);
            let is_left =
                |changed_at| changed_at >= anchor && self.bases().reads(page) < READS_PER_REPACK;
            if self.bases().changed_at(page).is_none_or(is_left) {
                self.spend(1).await;
            } else if self.copy_base(layer, (page, history), anchor) {
                self.spend(REBASE_WORK).await;
            } else {
                self.page(page, layer.last_change(history)).await;
            }
        }
    }

    /// Lets the waits for the memory of these pages overlap.
    fn prefetch(&self, pages: &[(PageNo, VersionList)], tails: &Tails) {
        let batch = &mut PrefetchBatch::default();
        for step in 2..4 {
            for &(page, history) in pages {
                self.bases().prefetch(page, step, batch);
                tails.prefetch(page, step, batch);
                if step == 2 { history } else { history.older() }.add_to(batch);
            }
            batch.issue();
        }
    }

    /// False unless the page's last version at `anchor` is a packed base in `layer`.
    fn copy_base(
        &self,
        layer: &Memtable,
        (page, history): (PageNo, VersionList),
        anchor: Lsn,
    ) -> bool {
        let before = Lsn(anchor.0.saturating_sub(1));
        let Ok(Some(chain)) = layer.short_chain_in(history, before, anchor) else { return false };
        let copied = layer.visit(page, &chain.versions, |version| match version.record {
            Record::PackedBase(packed) if chain.versions.len() == 1 => {
                let base = CachedBase { packed, changed_at: anchor, proven_through: anchor };
                self.bases().replace(page, base);
                Ok(())
            }
            _ => Err(()),
        });
        copied.is_ok()
    }

    /// Packs a cached page anew if its base lacks the change at `changed_at`. A page that cannot be
    /// built in one step is dropped instead, and the next read builds it in time slices.
    async fn page(&mut self, page: PageNo, changed_at: Lsn) {
        let is_behind = self.bases().changed_at(page).is_some_and(|cached| cached < changed_at);
        let work = if is_behind { self.repack(page) + REBASE_WORK } else { 2 };
        self.spend(work).await;
    }

    /// Returns how many records it has applied.
    fn repack(&self, page: PageNo) -> usize {
        let mut contents = [0; PAGE_BYTES];
        let slice = TimeSlice::default();
        match peek_cached(self.redo, &self.view, page, self.lsn, &mut contents, &slice) {
            None => self.bases().remove_unless_later(page, self.lsn),
            Some(built) => {
                let mut packed = Vec::new();
                pack(&self.redo.base_of(&contents), &mut packed);
                let proven_through = if built.is_proven { self.lsn } else { Lsn(0) };
                let base =
                    CachedBase { packed: &packed, changed_at: built.changed_at, proven_through };
                self.bases().replace(page, base);
            }
        }
        slice.records()
    }

    async fn spend(&mut self, work: usize) {
        self.work += work;
        if self.work >= RECORDS_PER_SLICE {
            self.work = 0;
            (self.give_way)().await;
        }
    }
}
