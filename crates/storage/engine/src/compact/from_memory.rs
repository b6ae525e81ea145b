//! Makes an image stratum from the page table, without reading the deltas.
//!
//! The table must have an entry for every page that has changed since the old images, which its floor
//! tells. The result becomes durable, so no base is used that a reader has computed. Whatever the table
//! lacks of a page is read from the job's input layers.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use itertools::Itertools;
use tidewell_cache::TableExcerpt;
use tidewell_layer::{Layer, Stratum, Version};
use tidewell_pages::{Cursor, PageTable, Walk, prefetch_pages};
use tidewell_store::Priority;
use tidewell_types::{Lsn, PAGE_BYTES, PageNo, Record};

use super::image::{ImageWriter, PageImage, spans_of};
use super::imaging::Imaging;
use super::plan::BYTES_PER_READ;
use super::requester::Requester;
use super::scan::{Scan, ScanInput};
use super::turn::{Halt, Turn, Unreadable};
use crate::read::prefetch::PAGES_AT_ONCE;
use crate::shared::context::Context;
use crate::state::write_around::Spilled;

/// One read of a block in the store costs as much as scanning this many bytes there.
const STORE_READ_BYTES: u64 = 128 << 10;
/// How many missing bases are read at once.
const CONCURRENT_READS: usize = 256;
/// Of many leaves, one in this many is looked at for an estimate. A prime seldom falls in step with a tenant's writes.
const SAMPLE_STRIDE: usize = 13;
/// How many blocks of one page's chain are loaded at once.
const WINDOW_BLOCKS: u32 = 16;
/// Looking at this many pages takes a few hundred microseconds.
const PAGES_PER_TURN: usize = 2048;

/// Why a turn has stopped taking pages from memory, and the page to go on with.
pub enum Stopped {
    Done,
    TurnOver(PageNo),
    /// The table has lost changes that the job needs.
    TailsLost(PageNo),
}

/// What the building of a page begins with.
enum Beginning {
    Table,
    Spilled(Spilled),
    /// The page as of this position.
    Layers(PageImage, Lsn),
}

/// The inputs of one turn.
pub struct FromMemory<'a> {
    _claim: Imaging<'a>,
    turn: &'a Turn<'a>,
    table: &'a PageTable,
    old: Option<&'a Stratum>,
    deltas: &'a [Stratum],
    /// The positions of the old images and of the new.
    start: Lsn,
    end: Lsn,
}

impl<'a> FromMemory<'a> {
    /// `None` if the deltas must be scanned, or if that is cheaper.
    pub async fn begin(
        turn: &'a Turn<'a>,
        claim: Option<Imaging<'a>>,
        old: Option<&'a Stratum>,
        deltas: &'a [Stratum],
    ) -> Option<FromMemory<'a>> {
        let (reader, start, end) =
            (&turn.attachment.reader, deltas[0].start(), deltas.last()?.end());
        let claim = claim.or_else(|| Imaging::claim(reader, start));
        let claim = claim.filter(|_| turn.requester != Requester::Operator)?;
        claim.move_to(end);
        let memory =
            FromMemory { _claim: claim, turn, table: &reader.pages, old, deltas, start, end };
        memory.is_cheaper().await.then_some(memory)
    }

    /// Whether fetching the bases that only the deltas have costs less than scanning the deltas.
    async fn is_cheaper(&self) -> bool {
        let layers = self.deltas.iter().flat_map(Stratum::tiles);
        let affordable: u64 = layers.map(|tile| self.reads_worth_a_scan(&tile.layer)).sum();
        let (mut missing, mut pages, mut seen) = (0, Vec::new(), 0);
        for (at, leaf) in self.table.leaves(PageNo(0)..=PageNo(u64::MAX)).enumerate() {
            let stride = if at < SAMPLE_STRIDE { 1 } else { SAMPLE_STRIDE };
            if at.is_multiple_of(stride) {
                self.table.find_changed(leaf, self.start, &mut pages);
            }
            self.count_work(&mut seen, 1 + pages.len()).await;
            let is_spilled =
                |page| self.table.spilled(page, Cursor::ProvenBase, self.end).is_some();
            let is_missing =
                |&page: &PageNo| self.lacks(page) > Some(self.start) && !is_spilled(page);
            missing += stride * pages.drain(..).filter(is_missing).count();
        }
        missing as u64 <= affordable
    }

    /// Writes the pages from `from` on.
    pub async fn write(
        &self,
        writer: &mut ImageWriter<'_, '_>,
        from: PageNo,
    ) -> Result<Stopped, Halt> {
        for (whole, old_layer) in spans_of(self.old).into_iter().filter(|it| *it.0.end() >= from) {
            let first = from.max(*whole.start());
            let span = first..=*whole.end();
            let Some(changed) = self.changed_pages(span.clone()).await else {
                return Ok(Stopped::TailsLost(first));
            };
            // An earlier turn may have rewritten the start of this stretch.
            if let Some(layer) = old_layer.filter(|_| changed.is_empty() && span == whole) {
                writer.output.share(first, layer).await;
                continue;
            }
            if first > from && self.turn.ends_before(writer.output, first) {
                return Ok(Stopped::TurnOver(first));
            }
            writer.output.reach(first).await;
            if let Some(next) = self.write_span(writer, span, old_layer, changed).await? {
                return Ok(Stopped::TurnOver(next));
            }
        }
        Ok(Stopped::Done)
    }

    /// The pages of `span` that the deltas change, and perhaps some later ones. `None` if the table
    /// cannot tell any more.
    async fn changed_pages(&self, span: RangeInclusive<PageNo>) -> Option<Vec<PageNo>> {
        let (mut changed, mut pages, mut seen) = (Vec::new(), Vec::new(), 0);
        for leaf in self.table.leaves(span.clone()) {
            self.table.find_changed(leaf, self.start, &mut pages);
            self.count_work(&mut seen, 1 + pages.len()).await;
            // The first page decides whether the old layer is shared. Any other costs little if it is the same.
            for page in pages.drain(..).filter(|page| span.contains(page)) {
                if !changed.is_empty() || self.table.may_have_changed(page, self.start, self.end) {
                    changed.push(page);
                }
            }
        }
        // An entry that has gone meanwhile has raised the floor first.
        (self.table.floor() <= self.start).then_some(changed)
    }

    async fn write_span(
        &self,
        writer: &mut ImageWriter<'_, '_>,
        span: RangeInclusive<PageNo>,
        old_layer: Option<&Arc<Layer>>,
        changed: Vec<PageNo>,
    ) -> Result<Option<PageNo>, Halt> {
        let (turn, redo) = (self.turn, &*self.turn.attachment.context.redo);
        let old_pages = self.pages_of(old_layer, &span).await?;
        let pages = Vec::from_iter(old_pages.into_iter().merge(changed).dedup());
        let (mut missing, mut seen) = (Vec::new(), 0);
        for &page in &pages {
            missing.extend(self.lacks(page).map(|lsn| (page, lsn)));
            self.count_work(&mut seen, 1).await;
        }
        let in_old = missing.iter().filter(|&&(_, lsn)| lsn == self.start).count() as u64;
        let mut scan = None;
        if let Some(layer) = old_layer.filter(|layer| in_old > self.reads_worth_a_scan(layer)) {
            let inputs = vec![ScanInput { layers: vec![layer.clone()], end: self.start }];
            scan = Some(Scan::open(turn, inputs, *span.start(), turn.buffers.beneath_bytes).await?);
            missing.retain(|&(_, lsn)| lsn > self.start);
        }
        let ahead =
            (turn.buffers.windows_bytes as usize / PAGE_BYTES / 2).clamp(1, CONCURRENT_READS);
        let reads = stream::iter(missing.clone()).map(|(page, lsn)| self.begin_at(page, lsn));
        let (mut reads, mut lost) = (reads.buffered(ahead).boxed(), BTreeMap::new());
        let is_missing = |page| missing.binary_search_by_key(&page, |it| it.0).is_ok();
        // The table may lose more bases while the span is written.
        let has_scan = scan.is_some();
        let lost_at = |page| {
            let lsn = self.lacks(page).filter(|&lsn| !has_scan || lsn > self.start)?;
            (!is_missing(page)).then_some((page, lsn))
        };
        let share_bytes = turn.input_bytes() / self.old.map_or(1, |it| it.tiles().len()) as u64;
        let bytes_per_page = share_bytes as usize / pages.len().max(1);
        for (at, &page) in pages.iter().enumerate() {
            if page > *span.start() && turn.ends_before(writer.output, page) {
                return Ok(Some(page));
            }
            if at.is_multiple_of(PAGES_AT_ONCE) {
                let coming = pages[at..].iter().take(PAGES_AT_ONCE);
                prefetch_pages(coming.map(|&page| (self.table, page, self.end)));
            }
            turn.note_page();
            turn.note_progress();
            let mut scanned = scan.as_ref().map(|_| PageImage::default());
            while let Some((scan, scanned)) = scan.as_mut().zip(scanned.as_mut())
                && let Some((version, layer)) = scan.next_of(page).await?
            {
                scanned.apply(redo, version).map_err(|why| Unreadable::corrupt(layer, why))?;
            }
            if !lost.contains_key(&page) && lost_at(page).is_some() {
                let coming = pages[at..].iter().take(ahead).filter(|it| !lost.contains_key(*it));
                let coming = coming.filter_map(|&page| lost_at(page));
                let reads = Vec::from_iter(coming.map(|(page, lsn)| self.begin_at(page, lsn)));
                lost.extend(try_join_all(reads).await?);
            }
            let beginning = match is_missing(page) {
                true => reads.next().await.expect("each has a read")?.1,
                false => lost.remove(&page).unwrap_or(Beginning::Table),
            };
            let image = self.build(page, beginning, scanned).await?;
            turn.note_read(bytes_per_page);
            let taken = image.taken_above_base();
            writer.add(page, image, taken).await?;
        }
        Ok(None)
    }

    /// Reads the spilled base of `page`, or else the page as of `lsn`, for [`Self::build`] to go on from.
    async fn begin_at(&self, page: PageNo, lsn: Lsn) -> Result<(PageNo, Beginning), Unreadable> {
        let reader = &self.turn.attachment.reader;
        let spilled =
            reader.read_spilled((page, self.end), Cursor::ProvenBase, Priority::Background);
        Ok(match spilled.await {
            Some(spilled) => (page, Beginning::Spilled(spilled)),
            None => (page, Beginning::Layers(self.read(page, lsn).await?, lsn)),
        })
    }

    /// Adds to a `beginning` what the table has above it. `old` is the page in the old images, if known.
    async fn build(
        &self,
        page: PageNo,
        beginning: Beginning,
        mut old: Option<PageImage>,
    ) -> Result<PageImage, Unreadable> {
        let context = &self.turn.attachment.context;
        let (mut image, mut from) = (PageImage::default(), Cursor::ProvenBase);
        match beginning {
            Beginning::Table => {}
            Beginning::Spilled(base) => _ = self.turn.attachment.reader.restore(base),
            Beginning::Layers(read, lsn) => (image, from) = (read, Cursor::After(lsn)),
        }
        loop {
            let (mut is_sound, mut is_beneath) = (true, false);
            let apply = |version: Version| {
                is_beneath |=
                    version.lsn <= self.start && matches!(version.record, Record::Plain(_));
                is_sound &= image.apply(&*context.redo, version).is_ok()
            };
            let lacked =
                match self.table.walk(page, from, self.end, apply).ok().filter(|_| is_sound) {
                    // The audit cannot count records that the old images have covered.
                    Some(_) if is_beneath => self.start,
                    Some(Walk::Done) => return Ok(image),
                    Some(Walk::More(next)) => {
                        from = next;
                        context.give_way().await;
                        continue;
                    }
                    Some(Walk::Lacks(lsn)) => lsn.max(self.start),
                    None => self.end,
                };
            image = match old.take().filter(|_| lacked == self.start) {
                Some(old) => old,
                None => Box::pin(self.read(page, lacked)).await?,
            };
            from = Cursor::After(lacked);
        }
    }

    /// The position as of which the job must read `page` from its inputs, unless the table has its base.
    fn lacks(&self, page: PageNo) -> Option<Lsn> {
        self.table.lacks(page, Cursor::ProvenBase, self.end).map(|lsn| lsn.max(self.start))
    }

    /// The pages that an old image layer has in `span`.
    async fn pages_of(
        &self,
        layer: Option<&Arc<Layer>>,
        span: &RangeInclusive<PageNo>,
    ) -> Result<Vec<PageNo>, Unreadable> {
        let Some(layer) = layer else { return Ok(Vec::new()) };
        let cache = &self.turn.attachment.context.cache;
        let table = self.turn.load(layer, || cache.table_for_scan(layer)).await?;
        self.turn.table_copies.offer(layer, &table);
        Ok(Vec::from_iter(table.pages_in(span.clone())))
    }

    /// Counts pages that have been looked at, and gives way after each turn's worth.
    async fn count_work(&self, seen: &mut usize, pages: usize) {
        *seen += pages;
        if *seen >= PAGES_PER_TURN {
            *seen = 0;
            self.turn.note_progress();
            self.turn.attachment.context.give_way().await;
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
}
