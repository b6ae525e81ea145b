//! Makes an image stratum from bases and [tails](crate::tails), without reading the deltas.
//!
//! The result becomes durable, so each part of a page must be proven:
//!
//! - The tails cover the whole stretch from the old images to the new ones, and pass their checksums.
//! - A cached base was not computed by a reader, and is known to be current where its tail begins.
//!
//! Whatever fails these checks is read from the layers.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use futures::{StreamExt, stream};
use itertools::Itertools;
use tidewell_cache::{CachedBase, PageCache, TableExcerpt};
use tidewell_layer::{Layer, Stratum};
use tidewell_resources::PrefetchBatch;
use tidewell_types::{Lsn, PAGE_BYTES, PageNo};
use tokio::sync::Semaphore;

use super::image::{ImageWriter, PageImage, spans_of};
use super::plan::BYTES_PER_READ;
use super::scan::{Scan, ScanInput};
use super::turn::{Halt, Turn, Unreadable};
use crate::memtable::Memtable;
use crate::shared::context::Context;
use crate::state::view::View;
use crate::tails::{Tail, Tails};

/// One read of a block in the store costs as much as scanning this many bytes there.
const STORE_READ_BYTES: u64 = 128 << 10;
/// How many missing bases are read at once.
pub const CONCURRENT_READS: usize = 256;
/// How far ahead of their use bases are taken.
const MOST_PAGES_AHEAD: usize = 512;
/// The same while compaction is late, when some of them come from the store.
const MOST_LATE_PAGES_AHEAD: usize = 1536;
/// Prefetching a cached base takes a step each for its entry, its addresses and its bytes.
const BASE_STEPS: usize = 3;
/// Of many pages, one in this many is looked at for an estimate. A prime seldom falls in step with a tenant's writes.
const SAMPLE_STRIDE: usize = 13;
/// How many blocks of one page's chain are loaded at once.
const WINDOW_BLOCKS: u32 = 16;
/// Looking at this many pages takes a few hundred microseconds.
const PAGES_PER_TURN: usize = 512;

/// What memory has of the log up to the position of new images.
pub struct Snapshot {
    tails: Arc<Tails>,
    /// The memtables between the end of the tails and that position.
    unretired: Vec<Arc<Memtable>>,
}

impl Snapshot {
    /// `None` unless memory has all of `stretch`.
    pub fn of(view: &View, stretch: Range<Lsn>) -> Option<Snapshot> {
        let mut versions = view.earlier_tails.iter().chain(&view.tails);
        let tails = versions.rfind(|tails| tails.end() <= stretch.end)?.clone();
        let unretired = view.recent.iter().filter(|layer| layer.start() < stretch.end);
        let unretired = Vec::from_iter(unretired.cloned());
        let end = unretired.last().map_or(Some(tails.end()), |layer| layer.end())?;
        (tails.start() <= stretch.start && end == stretch.end)
            .then_some(Snapshot { tails, unretired })
    }

    pub async fn into_tails(self, context: &Context) -> Option<Arc<Tails>> {
        let mut tails = self.tails;
        for layer in self.unretired {
            let extended = tails.extended(&layer, context.most_tail_bytes(), || context.give_way());
            tails = Arc::new(extended.await?.tails);
        }
        Some(tails)
    }
}

/// The inputs of one turn. The tails end where the deltas do.
pub struct FromTails<'a> {
    pub turn: &'a Turn<'a>,
    pub tails: &'a Tails,
    pub bases: PageCache,
    pub old: Option<&'a Stratum>,
    pub deltas: &'a [Stratum],
    /// Has [`CONCURRENT_READS`] permits. Bases that are taken ahead keep theirs until they are awaited,
    /// so nothing else may wait for one.
    pub reads: Semaphore,
}

impl FromTails<'_> {
    /// Whether fetching the bases that only the deltas have costs less than scanning the deltas.
    pub async fn is_cheaper(&self) -> bool {
        let layers = self.deltas.iter().flat_map(Stratum::tiles);
        let affordable: u64 = layers.map(|tile| self.reads_worth_a_scan(&tile.layer)).sum();
        let changed = self.tails.changed(PageNo(0)..=PageNo(u64::MAX));
        self.estimate_missing(changed, |anchor| anchor > self.start()).await <= affordable
    }

    /// Writes the pages from `from` on. If the turn is over first, it returns the page to go on with.
    pub async fn write(
        &self,
        writer: &mut ImageWriter<'_, '_>,
        from: PageNo,
    ) -> Result<Option<PageNo>, Halt> {
        for (whole, old_layer) in spans_of(self.old).into_iter().filter(|it| *it.0.end() >= from) {
            let first = from.max(*whole.start());
            let span = first..=*whole.end();
            let has_changed = self.tails.changed(span.clone()).any(|page| {
                let (anchor, tail) = self.tail_of(page);
                anchor.max(tail.last_change(self.tails.end())) > self.start()
            });
            // An earlier turn may have rewritten the start of this stretch.
            if let Some(layer) = old_layer.filter(|_| !has_changed && span == whole) {
                writer.output.share(first, layer).await;
                continue;
            }
            if first > from && self.turn.ends_before(writer.output, first) {
                return Ok(Some(first));
            }
            writer.output.reach(first).await;
            if let Some(next) = self.write_span(writer, span, old_layer).await? {
                return Ok(Some(next));
            }
        }
        Ok(None)
    }

    async fn write_span(
        &self,
        writer: &mut ImageWriter<'_, '_>,
        span: RangeInclusive<PageNo>,
        old_layer: Option<&Arc<Layer>>,
    ) -> Result<Option<PageNo>, Halt> {
        let turn = self.turn;
        let redo = &*turn.attachment.context.redo;
        let (old_pages, mut scan) = self.open_old(old_layer, &span).await?;
        let is_scanning = scan.is_some();
        let pages =
            Vec::from_iter(old_pages.into_iter().merge(self.tails.changed(span.clone())).dedup());
        // Bases are taken well ahead of their use. The longer a job runs, the more of them newer ones replace
        // in the cache, and reading those one at a time would make it longer still.
        let take_base = async |at: usize| {
            self.prefetch(&pages[at..], BASE_STEPS);
            let page = pages[at];
            let (anchor, tail) = self.tail_of(page);
            let is_scanned = is_scanning && anchor == self.start();
            (anchor, tail, if is_scanned { None } else { Some(self.base_of(page, anchor).await) })
        };
        let is_late = turn.attachment.context.cache.is_compaction_late();
        let most_ahead = if is_late { MOST_LATE_PAGES_AHEAD } else { MOST_PAGES_AHEAD };
        let ahead = (turn.buffers.windows_bytes as usize / PAGE_BYTES / 2).clamp(1, most_ahead);
        let mut bases = stream::iter(0..pages.len()).map(take_base).buffered(ahead).boxed();
        let share_bytes = turn.input_bytes() / self.old.map_or(1, |it| it.tiles().len()) as u64;
        let bytes_per_page = share_bytes as usize / pages.len().max(1);
        for (at, &page) in pages.iter().enumerate() {
            // The writer replaces the cached base, whose entry is cold again by now.
            self.prefetch(&pages[at..], 1);
            if page > *span.start() && turn.ends_before(writer.output, page) {
                return Ok(Some(page));
            }
            turn.note_page();
            turn.note_progress();
            let mut scanned = PageImage::default();
            while let Some(scan) = &mut scan
                && let Some((version, layer)) = scan.next_of(page).await?
            {
                scanned.apply(redo, version).map_err(|why| Unreadable::corrupt(layer, why))?;
            }
            let (anchor, tail, base) = bases.next().await.expect("each page has one");
            let mut image = base.unwrap_or(Ok(scanned))?;
            let above = anchor.max(image.changed_at)..self.tails.end();
            if tail.visit(page, above, |version| image.apply(redo, version)).is_err() {
                image = Box::pin(self.read(page, self.tails.end())).await?;
            }
            turn.note_read(bytes_per_page);
            let taken = image.taken_above_base();
            writer.add(page, image, taken).await?;
        }
        Ok(None)
    }

    /// Brings the tails and the cached bases of the pages after the first one step nearer, of so many `steps`.
    fn prefetch(&self, pages: &[PageNo], steps: usize) {
        let batch = &mut PrefetchBatch::default();
        for step in 0..steps {
            let Some(&page) = pages.get(steps - step) else { continue };
            self.bases.prefetch(page, 2 + step, batch);
            self.tails.prefetch(page, 2 + step, batch);
        }
        batch.issue();
    }

    /// The pages that an old image layer has in `span`, and a scan of it if too few are cached.
    async fn open_old(
        &self,
        layer: Option<&Arc<Layer>>,
        span: &RangeInclusive<PageNo>,
    ) -> Result<(Vec<PageNo>, Option<Scan<'_>>), Unreadable> {
        let Some(layer) = layer else { return Ok((Vec::new(), None)) };
        let turn = self.turn;
        let table =
            turn.load(layer, || turn.attachment.context.cache.table_for_scan(layer)).await?;
        let pages = Vec::from_iter(table.pages().filter(|page| span.contains(page)));
        turn.table_copies.offer(layer, &table);
        drop(table);
        let missing =
            self.estimate_missing(pages.iter().copied(), |anchor| anchor == self.start()).await;
        if missing <= self.reads_worth_a_scan(layer) {
            return Ok((pages, None));
        }
        let inputs = vec![ScanInput { layers: vec![layer.clone()], end: self.start() }];
        let scan = Scan::open(turn, inputs, *span.start(), turn.buffers.beneath_bytes).await?;
        Ok((pages, Some(scan)))
    }

    /// The position of the old images.
    fn start(&self) -> Lsn {
        self.deltas[0].start()
    }

    /// A position, and a tail that has all the page's changes above it.
    fn tail_of(&self, page: PageNo) -> (Lsn, Tail<'_>) {
        match self.tails.of(page) {
            Ok(tail) => (tail.anchor.max(self.start()), tail),
            Err(_) => {
                self.turn.attachment.context.metrics.record_damaged_tail();
                (self.tails.end(), Tail::default())
            }
        }
    }

    fn seems_cached(&self, page: PageNo, anchor: Lsn) -> bool {
        self.bases.proven_through(page).is_some_and(|through| through >= anchor)
            && self.bases.changed_at(page).is_some_and(|changed_at| changed_at <= self.tails.end())
    }

    /// The page as of some position from `anchor` to the end of the tails.
    async fn base_of(&self, page: PageNo, anchor: Lsn) -> Result<PageImage, Unreadable> {
        let copy = |base: CachedBase| {
            (base.proven_through >= anchor.max(Lsn(1))).then(|| PageImage::from(base))
        };
        match self.bases.with_base(page, self.tails.end(), copy).flatten() {
            Some(image) => Ok(image),
            None => {
                let _reading = self.reads.acquire().await;
                Box::pin(self.read(page, anchor)).await
            }
        }
    }

    /// Builds a page from the job's input layers, and brings nothing into the cache or onto the disk.
    async fn read(&self, page: PageNo, lsn: Lsn) -> Result<PageImage, Unreadable> {
        let turn = self.turn;
        let context @ Context { cache, redo, .. } = &*turn.attachment.context;
        context.metrics.image_base_reads.inc();
        let deltas = &self.deltas[..self.deltas.partition_point(|it| it.start() < lsn)];
        let mut chains = Vec::new();
        for stratum in deltas.iter().rev().chain(self.old) {
            let layer = stratum.layer_for(page);
            let end = lsn.min(stratum.end());
            let table = turn.load(layer, || cache.table_for_scan(layer)).await?;
            let Some(chain) = table.chain(page, end) else { continue };
            let wanted = chain.base.unwrap_or_default()..=end;
            chains.push((layer, TableExcerpt::new(&table, chain.blocks), wanted));
            if chain.base.is_some() {
                break;
            }
        }
        let mut image = PageImage::default();
        let mut scratch = Vec::new();
        while let Some((layer, excerpt, wanted)) = chains.pop() {
            let corrupt = |why| Unreadable::corrupt(layer, why);
            for first in excerpt.numbers().step_by(WINDOW_BLOCKS as usize) {
                let window = first..excerpt.numbers().end.min(first + WINDOW_BLOCKS);
                let load = || cache.blocks_for_scan(layer, &excerpt, window.clone());
                for (at, block) in turn.load(layer, load).await?.into_iter().enumerate() {
                    if at > 0 {
                        turn.note_progress();
                        context.give_way().await;
                    }
                    let mut versions = block.versions(&mut scratch).map_err(corrupt)?;
                    while let Some(version) = versions.try_next().map_err(corrupt)? {
                        if version.page == page && wanted.contains(&version.lsn) {
                            image.apply(&**redo, version).map_err(corrupt)?;
                        }
                    }
                }
            }
        }
        Ok(image)
    }

    fn reads_worth_a_scan(&self, layer: &Layer) -> u64 {
        let is_local = 2 * self.turn.attachment.context.cache.local_bytes(layer) > layer.bytes;
        layer.bytes.div_ceil(if is_local { BYTES_PER_READ } else { STORE_READ_BYTES })
    }

    /// About how many of `pages` have an anchor that `counts`, and no base in the cache.
    async fn estimate_missing(
        &self,
        pages: impl Iterator<Item = PageNo>,
        counts: impl Fn(Lsn) -> bool,
    ) -> u64 {
        let mut missing = 0;
        for (at, page) in pages.enumerate() {
            let stride = if at < PAGES_PER_TURN { 1 } else { SAMPLE_STRIDE };
            if at.is_multiple_of(stride) {
                let (anchor, _) = self.tail_of(page);
                missing +=
                    if counts(anchor) && !self.seems_cached(page, anchor) { stride } else { 0 };
            }
            if (at + 1).is_multiple_of(PAGES_PER_TURN * stride) {
                self.turn.note_progress();
                self.turn.attachment.context.give_way().await;
            }
        }
        missing as u64
    }
}
