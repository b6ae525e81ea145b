//! Builds one page as of one position.
//!
//! Near the tip, a cached page and the recent layers are all that it takes. Otherwise:
//!
//! 1. Walk down through the tables until a base turns up, noting the chain in each layer. If the
//!    page's latest records are cached, the walk begins below them, and so usually at the base.
//! 2. Get the blocks of all those chains at once.
//! 3. Apply their records, oldest first.
//!
//! So a read that finds nothing on this machine waits twice for the store, however many layers it
//! needs, and a read that finds everything in memory yields only when its [`TimeSlice`] is spent. The
//! exception is a chain that could not be cut. Its blocks are loaded and applied a window at a time.
//! The pages of one request also share a limit on their loads, so those of a very large one take turns.
//!
//! Before each of its two waits, a read [borrows](crate::shared::load_memory) the memory for what it is
//! about to load. It holds no table while it waits, since those could not be evicted.

mod deep;
mod file_step;
mod packed;
pub mod stale_view;
mod trace;

use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::quality::FixedState;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use smallvec::SmallVec;
use tidewell_cache::{CachedPage, CachedRecords, Error, LayerGuard, PageCache, PageChain, Sourced};
use tidewell_layer::Version;
use tidewell_types::{Lsn, PAGE_BYTES, Page, PageNo, Record, Redo};

pub use self::deep::Depth;
use self::deep::SHALLOW_STEPS;
use self::file_step::{FileStep, first_blocks};
pub use self::packed::copy_cached;
pub use self::trace::{Contribution, Trace, trace_page};
use crate::memtable::{LongChain, Memtable, MemtableChain, PrefetchStep};
use crate::shared::context::Context;
use crate::shared::load_memory::Loan;
use crate::shared::read_metrics::ReadStats;
use crate::shared::time_slice::{RECORDS_PER_SLICE, TimeSlice};
use crate::state::reader::Reader;
use crate::state::view::{Source, View};

/// How many tables one read loads at once.
const CONCURRENT_TABLES: usize = 64;
/// How many blocks one read holds at once, beside two for each layer.
/// A chain that has been cut has at most 120 records.
const WINDOW_BLOCKS: usize = 128;
/// So a chain of this many records in one file has been left uncut.
const UNCUT_RECORDS: u32 = 240;

/// Refreshing a cached page costs as much as applying this many records from a memtable, if the page
/// is quick to pack and if it is slow.
const REFRESH_COST_RECORDS: [u64; 2] = [48, 192];
/// One in this many reads of cached pages is counted for the files that it would have needed.
const HIT_SAMPLE: u64 = 251;

const CHECKED: &str = "ingest checked these records";

/// What one layer contributes.
enum Step<'a> {
    Open(&'a Memtable, MemtableChain),
    LongOpen(&'a Memtable, LongChain),
    Cached(CachedRecords),
    File(FileStep<'a>),
}

/// A read that knows which records it needs.
pub struct Read<'a> {
    context: &'a Context,
    slice: &'a TimeSlice,
    page: PageNo,
    /// The position at which it reads the layers that it has yet to consult.
    lsn: Lsn,
    /// Newest first.
    steps: Vec<Step<'a>>,
    /// For the layers whose tables it has waited for.
    guards: Vec<LayerGuard<'a>>,
    /// For its blocks.
    loan: Option<Loan<'a>>,
    found_base: bool,
    waited_on_store: bool,
    /// The records that it has applied, if the page is to be cached.
    to_cache: Option<PageChain>,
}

/// Asks for the memory that [`read_cached`] will need for a few pages, so that their waits overlap.
pub fn prefetch_reads(view: &View, lsn: Lsn, pages: impl Iterator<Item = PageNo> + Clone) {
    let Some(kept) = &view.page_cache else { return };
    for step in [PrefetchStep::Entry, PrefetchStep::Versions, PrefetchStep::Records] {
        for page in pages.clone() {
            // Late reads make a tenant keep many memtables, and a busy page has a base in each.
            let depth = if matches!(step, PrefetchStep::Entry) { usize::MAX } else { 2 };
            view.recent_below(lsn).take(depth).for_each(|layer| layer.prefetch(page, step));
            match step {
                PrefetchStep::Entry => kept.prefetch(page),
                PrefetchStep::Versions => kept.prefetch_contents(page),
                PrefetchStep::Records => {}
            }
        }
    }
}

/// Builds `page` in `out` as of `lsn`, which `view` must cover, if it is cached and has no later
/// change. It gives up on a page whose changes in memory do not fit a time slice.
pub fn read_cached(
    reader: &Reader,
    view: &View,
    page: PageNo,
    lsn: Lsn,
    out: &mut Page,
    slice: &TimeSlice,
) -> Option<ReadStats> {
    let (context, watermark) = (&*reader.context, reader.watermark.get());
    let lot = refresh_lot(page, lsn);
    let stats = read_and_refresh(&*context.redo, view, page, lsn, (watermark, lot), out, slice)?;
    sample_hit(context, view, page, lsn, slice);
    Some(stats)
}

fn refresh_lot(page: PageNo, lsn: Lsn) -> u64 {
    FixedState::default().hash_one((page, lsn))
}

fn least_records_for_refresh(lot: u64, found: &CachedPage) -> u64 {
    lot % REFRESH_COST_RECORDS[usize::from(found.is_slow_to_pack)]
}

fn sample_hit(context: &Context, view: &View, page: PageNo, lsn: Lsn, slice: &TimeSlice) {
    if context.metrics.reads.record_page_cache_hit().is_multiple_of(HIT_SAMPLE) {
        Read::new(context, page, lsn, slice).record_use_of_files(view);
    }
}

/// The part of [`read_cached`] that uses the page cache. It may refresh the cached page on the way,
/// but not beyond `watermark`, so that late reads can still use the page. The random
/// number `lot` decides whether it does; with 0, it always does.
pub fn read_and_refresh(
    redo: &dyn Redo,
    view: &View,
    page: PageNo,
    lsn: Lsn,
    (watermark, lot): (Lsn, u64),
    out: &mut Page,
    slice: &TimeSlice,
) -> Option<ReadStats> {
    let pages = view.page_cache.as_ref()?;
    let found = pages.read(redo, page, lsn, out)?;
    let up_to = watermark.min(lsn);
    let least_records = least_records_for_refresh(lot, &found);
    let refresh = Refresh { up_to, least_records, pages };
    bring_forward(redo, view, page, found.changed_at..lsn, Some(refresh), out, slice)
}

/// As [`read_cached`], but leaves no trace in any cache. False if the page is of no use.
pub fn peek_cached(
    context: &Context,
    view: &View,
    page: PageNo,
    lsn: Lsn,
    out: &mut Page,
    slice: &TimeSlice,
) -> bool {
    let redo = &*context.redo;
    let cached_at = view.page_cache.as_ref().and_then(|kept| kept.peek(redo, page, out));
    let cached_at = cached_at.filter(|&cached_at| cached_at <= lsn);
    cached_at
        .and_then(|cached_at| bring_forward(redo, view, page, cached_at..lsn, None, out, slice))
        .is_some()
}

/// Permission to replace a cached page by its version at `up_to`.
///
/// Whether that pays depends on how often the page will be read, which is the ski-rental problem. So
/// the chance of a refresh is the work that it would save one read, divided by its cost. Reads then
/// spend no more on refreshing pages than on applying records.
struct Refresh<'a> {
    up_to: Lsn,
    /// It must save more than this many records, which is a random number below its cost.
    least_records: u64,
    pages: &'a PageCache,
}

/// What the recent memtables have for a cached page, from its last base on. Oldest first.
struct RecentChains<'a>(SmallVec<[(&'a Memtable, MemtableChain); 2]>);

impl<'a> RecentChains<'a> {
    /// The page's versions above `cached_at` and up to `lsn`. `None` if there are too many. The search
    /// goes down from `lsn`, so its cost does not grow with the memtables that are kept for late reads.
    fn find(
        view: &'a View,
        page: PageNo,
        Range { start: cached_at, end: lsn }: Range<Lsn>,
        slice: &TimeSlice,
    ) -> Option<RecentChains<'a>> {
        let (mut chains, mut records) = (SmallVec::new(), 0);
        for layer in view.recent_below(lsn) {
            let Some(chain) = layer.short_chain(page, cached_at, lsn).ok()? else { continue };
            if records >= RECORDS_PER_SLICE {
                return None;
            }
            records += chain.versions.len();
            slice.charge(chain.versions.len());
            let has_base = chain.has_base;
            chains.push((layer, chain));
            if has_base {
                break;
            }
        }
        chains.reverse();
        Some(RecentChains(chains))
    }

    /// How many of the versions are at or below `lsn`.
    fn records_up_to(&self, lsn: Lsn) -> u64 {
        let counts =
            self.0.iter().map(|(_, chain)| chain.versions.partition_point(|it| it.lsn <= lsn));
        counts.sum::<usize>() as u64
    }

    /// The cached page counts as one layer and one record, unless a later base replaces it.
    fn stats(&self) -> ReadStats {
        let cached = usize::from(!self.0.first().is_some_and(|(_, chain)| chain.has_base));
        let records = cached + self.0.iter().map(|(_, chain)| chain.versions.len()).sum::<usize>();
        let layers = cached + self.0.len();
        ReadStats {
            layers,
            files: 0,
            records: records as u32,
            waited_on_store: false,
            uncut_at: None,
        }
    }
}

/// Applies what the recent memtables have for a cached page. `None` if there are too many records.
fn bring_forward(
    redo: &dyn Redo,
    view: &View,
    page: PageNo,
    stretch: Range<Lsn>,
    refresh: Option<Refresh>,
    out: &mut Page,
    slice: &TimeSlice,
) -> Option<ReadStats> {
    let chains = RecentChains::find(view, page, stretch, slice)?;
    // Applies the versions above the start of `part` and up to its end.
    let apply = |part: Range<Lsn>, out: &mut Page| {
        let applied = chains.0.iter().filter_map(|(layer, MemtableChain { versions, .. })| {
            let [first, end] =
                [part.start, part.end].map(|lsn| versions.partition_point(|it| it.lsn <= lsn));
            (first < end).then(|| layer.apply(redo, page, &versions[first..end], out))
        });
        applied.fold(None, |_, changed_at| Some(changed_at))
    };
    let mut applied_up_to = Lsn(0);
    if let Some(Refresh { up_to, least_records, pages }) = refresh
        && chains.records_up_to(up_to) > least_records
        && let Some(changed_at) = apply(applied_up_to..up_to, out)
    {
        pages.offer(page, up_to, changed_at, &PageChain::of(redo, out));
        applied_up_to = up_to;
    }
    apply(applied_up_to..Lsn(u64::MAX), out);
    Some(chains.stats())
}

/// As [`read_cached`], for any page.
pub async fn read_from_layers(
    context: &Context,
    view: &View,
    page: PageNo,
    lsn: Lsn,
    out: &mut Page,
    slice: &TimeSlice,
) -> Result<ReadStats, Error> {
    let turn = match &slice.deep_turns {
        Some(turns) => Box::pin(deep::take_turn(turns, view, page, lsn)).await,
        None => None,
    };
    let mut read = Read::locate(context, view, page, lsn, slice).await?;
    let _turn = turn.filter(|_| read.steps.len() > SHALLOW_STEPS);
    let (files, blocks) = read.files_and_blocks();
    let _reserved = slice.reserve_loads(files, blocks.min(WINDOW_BLOCKS)).await;
    read.load_blocks().await?;
    let (stats, changed_at) = read.apply(out).await?;
    read.keep(view, lsn, changed_at, out);
    Ok(stats)
}

impl<'a> Read<'a> {
    fn new(context: &'a Context, page: PageNo, lsn: Lsn, slice: &'a TimeSlice) -> Read<'a> {
        Read {
            context,
            slice,
            page,
            lsn,
            steps: Vec::with_capacity(4),
            guards: Vec::new(),
            loan: None,
            found_base: false,
            waited_on_store: false,
            to_cache: None,
        }
    }

    /// Caches the page, which was built at `lsn`. One that no record made has no known last change.
    fn keep(&mut self, view: &View, lsn: Lsn, changed_at: Option<Lsn>, contents: &Page) {
        if let (Some(pages), Some(chain), Some(changed_at)) =
            (&view.page_cache, self.to_cache.take(), changed_at)
            && pages.admit(self.page, &chain)
        {
            let redo = &*self.context.redo;
            let chain = if chain.is_whole() { chain } else { PageChain::of(redo, contents) };
            pages.offer(self.page, lsn, changed_at, &chain);
        }
    }

    /// Tells the disk cache which files a cached page rests on, as far as that takes no waiting.
    fn record_use_of_files(mut self, view: &'a View) {
        for source in view.sources(self.page, self.lsn) {
            if self.found_base || !self.consult(source) {
                break;
            }
        }
        for step in &self.steps {
            if let Step::File(FileStep { layer, excerpt, chain, .. }) = step {
                self.context.cache.record_use(layer, excerpt, chain.blocks.start);
            }
        }
    }

    pub async fn locate(
        context: &'a Context,
        view: &'a View,
        page: PageNo,
        lsn: Lsn,
        slice: &'a TimeSlice,
    ) -> Result<Read<'a>, Error> {
        let mut read = Read::new(context, page, lsn, slice);
        let will_be_cached = view.page_cache.as_ref().is_some_and(|pages| pages.takes(lsn));
        read.to_cache = will_be_cached.then(PageChain::default);
        if let Some(records) = view.cached_records(page, lsn) {
            read.begin_with(view, records);
        }
        let mut sources = view.sources(page, read.lsn);
        while !read.found_base {
            let Some(source) = sources.next() else { break };
            slice.spend(1).await;
            if read.consult(source) {
                continue;
            }
            let Source::Open(layer) = source else {
                Box::pin(read.consult_all([source].into_iter().chain(sources).collect())).await?;
                break;
            };
            Box::pin(read.consult_long(layer)).await;
        }
        Ok(read)
    }

    /// Notes what the recent memtables and the cached `records` contribute, so that only the layers
    /// below those are left to consult. It notes nothing if a memtable's chain is long.
    fn begin_with(&mut self, view: &'a View, records: CachedRecords) {
        for layer in view.recent_below(self.lsn) {
            let Ok(chain) = layer.short_chain(self.page, records.stretch.end, self.lsn) else {
                return self.steps.clear();
            };
            self.found_base = chain.as_ref().is_some_and(|chain| chain.has_base);
            self.steps.extend(chain.map(|chain| Step::Open(layer, chain)));
            if self.found_base {
                return;
            }
        }
        self.lsn = records.stretch.start;
        if records.iter().next().is_some() {
            self.context.metrics.record_cache_hits.inc();
            self.steps.push(Step::Cached(records));
        }
    }

    /// How many layer files it needs, and how many of their blocks.
    fn files_and_blocks(&self) -> (usize, usize) {
        self.steps.iter().fold((0, 0), |(files, blocks), step| match step {
            Step::File(step) => (files + 1, blocks + step.chain.blocks.len()),
            Step::Open(..) | Step::LongOpen(..) | Step::Cached(_) => (files, blocks),
        })
    }

    /// Notes what `source` contributes. False if its table is not at hand, or if it
    /// is a memtable that needs [`Read::consult_long`].
    fn consult(&mut self, source: Source<'a>) -> bool {
        match source {
            Source::Open(layer) => {
                let Ok(chain) = layer.short_chain(self.page, Lsn(0), self.lsn) else {
                    return false;
                };
                if let Some(chain) = chain {
                    self.found_base = chain.has_base;
                    self.steps.push(Step::Open(layer, chain));
                }
            }
            Source::File(layer, end) => {
                let Some(table) = self.context.cache.table_cached(layer) else { return false };
                self.note_file(FileStep::new(layer, &table, self.page, self.lsn.min(end)));
            }
        }
        true
    }

    fn note_file(&mut self, step: Option<FileStep<'a>>) {
        if let Some(step) = step {
            self.found_base = step.chain.base.is_some();
            self.steps.push(Step::File(step));
        }
    }

    async fn consult_long(&mut self, layer: &'a Memtable) {
        let chain = layer.long_chain(self.page, self.lsn, self.slice).await;
        self.found_base = chain.has_base;
        self.steps.push(Step::LongOpen(layer, chain));
    }

    /// Asks for every table at once, but neither waits for nor fails over one below the base.
    async fn consult_all(&mut self, sources: Vec<Source<'a>>) -> Result<(), Error> {
        let (cache, slice) = (&self.context.cache, self.slice);
        // Each of 256 pages may get here with a hundred layers, and they all wake up together.
        let _reserved = slice.reserve_loads(sources.len().min(CONCURRENT_TABLES), 0).await;
        slice.yield_if_spent().await;
        slice.charge(sources.len());
        let bundled = cache.load_bundled(sources.iter().copied().filter_map(Source::file));
        slice.run_in_turns(bundled).await;
        slice.charge_loads(sources.len());
        let at_hand = sources.iter().take_while(|&&it| !self.found_base && self.consult(it));
        let consulted = at_hand.count();
        let awaited = sources[consulted..].iter().filter_map(|source| source.file());
        self.guards.extend(awaited.map(|layer| cache.guard(layer)));
        let mut rest = &sources[consulted..];
        while !self.found_base && !rest.is_empty() {
            let loan = self.borrow_for_tables(rest).await;
            self.load_and_consult(&rest[..loan.sources], loan.at_once).await?;
            rest = &rest[loan.sources..];
        }
        Ok(())
    }

    /// Consults `sources` in order until one has a base, and loads `at_once` tables ahead.
    async fn load_and_consult(
        &mut self,
        sources: &[Source<'a>],
        at_once: usize,
    ) -> Result<(), Error> {
        let Read { context: Context { cache, .. }, slice, page, lsn, .. } = *self;
        let load = |source: Source<'a>| async move {
            match source {
                Source::Open(_) => Ok((source, None)),
                Source::File(layer, end) => {
                    let step = FileStep::load(cache, layer, page, lsn.min(end)).await;
                    step.map(|step| (source, Some(step)))
                }
            }
        };
        let loads: Vec<_> = sources.iter().copied().map(load).collect();
        let mut loads = stream::iter(loads).buffered(at_once);
        while !self.found_base {
            let loaded = slice.run_in_turns(loads.next()).await;
            let Some((source, found)) = loaded.transpose()? else { break };
            if let Some(Sourced { value: step, waited_on_store }) = found {
                self.waited_on_store |= waited_on_store;
                self.note_file(step);
            } else if !self.consult(source)
                && let Source::Open(layer) = source
            {
                self.consult_long(layer).await;
            }
            slice.charge_loads(1);
        }
        Ok(())
    }

    /// How many blocks it loads before it applies any.
    fn most_blocks(&self) -> usize {
        WINDOW_BLOCKS + 2 * self.steps.len()
    }

    /// If the page will be cached, the block of its base is not, since that is the same bytes again.
    async fn load_blocks(&mut self) -> Result<(), Error> {
        let (cache, slice) = (&self.context.cache, self.slice);
        let will_be_cached = self.to_cache.is_some();
        self.loan = self.borrow_for_blocks().await;
        slice.yield_if_spent().await;
        let (mut loads, mut room) = (Vec::new(), self.most_blocks());
        for step in &mut self.steps {
            let Step::File(FileStep { layer, excerpt, chain, blocks, .. }) = step else { continue };
            let at_hand = |number| cache.block_cached(layer, excerpt, number);
            let wanted = first_blocks(excerpt.numbers(), room);
            room -= wanted.len();
            slice.charge_loads(wanted.len());
            blocks.extend(wanted.clone().map_while(at_hand));
            let missing = wanted.start + blocks.len() as u32..wanted.end;
            if !missing.is_empty() {
                let first_kept =
                    chain.blocks.start + u32::from(will_be_cached && chain.base.is_some());
                loads.push(async move {
                    let load = cache.blocks_keeping(layer, excerpt, missing, first_kept);
                    let loaded = slice.run_in_turns(load).await?;
                    slice.charge_loads(loaded.value.len());
                    blocks.extend(loaded.value);
                    Ok::<_, Error>(loaded.waited_on_store)
                });
            }
        }
        self.waited_on_store |= match loads.len() {
            0 => false,
            1 => loads.pop().expect("there is one").await?,
            _ => try_join_all(loads).await?.contains(&true),
        };
        Ok(())
    }

    /// Also returns the position of the last record, if there was any.
    async fn apply(&mut self, out: &mut Page) -> Result<(ReadStats, Option<Lsn>), Error> {
        if !self.found_base {
            *out = [0; PAGE_BYTES];
        }
        let Read { context, slice, page, .. } = *self;
        let (redo, mut records, mut changed_at) = (&*context.redo, 0, None);
        let mut uncut_at = None;
        let mut apply = |Version { lsn, record, .. }: Version| {
            (records, changed_at) = (records + 1, Some(lsn));
            slice.charge(1);
            self.to_cache.iter_mut().for_each(|chain| chain.push(lsn, record));
            record.apply(redo, out)
        };
        for step in self.steps.iter_mut().rev() {
            match step {
                Step::Open(layer, chain) => {
                    slice.yield_if_spent().await;
                    layer.visit(page, &chain.versions, &mut apply).expect(CHECKED);
                }
                Step::LongOpen(layer, chain) => {
                    for &run in chain.runs.iter().rev() {
                        slice.yield_if_spent().await;
                        layer.visit(page, &layer.versions(run), &mut apply).expect(CHECKED);
                    }
                }
                Step::Cached(cached) => {
                    slice.yield_if_spent().await;
                    for (lsn, record) in cached.iter() {
                        apply(Version { page, lsn, record: Record::Plain(record) }).expect(CHECKED);
                    }
                }
                Step::File(step) => {
                    let (mut unapplied, mut chain) = (step.chain.blocks.clone(), 0);
                    let mut apply = |version: Version| {
                        chain += 1;
                        if chain == UNCUT_RECORDS {
                            uncut_at = Some(version.lsn);
                        }
                        apply(version)
                    };
                    while !unapplied.is_empty() {
                        if step.blocks.is_empty() {
                            let load = step.load_window(context, unapplied.clone());
                            self.waited_on_store |= Box::pin(slice.run_in_turns(load)).await?;
                            slice.charge_loads(step.blocks.len());
                        }
                        for block in std::mem::take(&mut step.blocks) {
                            slice.yield_if_spent().await;
                            let applied = step.visit(&block, page, &mut apply);
                            let corrupt = |why| Error::Corrupt(step.layer.object.clone(), why);
                            applied.map_err(corrupt)?;
                            unapplied.start += 1;
                        }
                    }
                }
            }
        }
        let (layers, waited_on_store) = (self.steps.len(), self.waited_on_store);
        let (files, _) = self.files_and_blocks();
        Ok((ReadStats { layers, files, records, waited_on_store, uncut_at }, changed_at))
    }
}
