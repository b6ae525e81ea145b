//! Builds one page as of one position.
//!
//! Near the tip, a cached base, its tail and the recent memtables are all that it takes. Otherwise:
//!
//! 1. Walk down through the tables until a base turns up, noting the chain in each layer. If the
//!    page has a tail, the walk begins below that, and so usually at the base.
//! 2. Get the blocks of all those chains at once.
//! 3. Apply their records, oldest first, or only copy them into a [packed page](packed).
//!
//! So a read that finds nothing on this machine waits twice for the store, however many layers it
//! needs, and a read that finds everything in memory yields only when its [`TimeSlice`] is spent. The
//! exception is a chain that could not be cut. Its blocks are loaded and applied a window at a time.
//! The pages of one request also share a limit on their loads, so those of a very large one take turns.
//!
//! Before each of its two waits, a read [borrows](crate::shared::load_memory) the memory for what it is
//! about to load. It holds no table while it waits, since those could not be evicted.

mod cached;
mod candidate;
mod deep;
mod file_step;
pub mod footprint;
mod packed;
pub mod prefetch;
pub mod stale_view;
mod trace;

use std::ops::Range;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use tidewell_cache::{Error, LayerGuard, Sourced};
use tidewell_layer::Version;
use tidewell_types::{Lsn, PAGE_BYTES, Page, PageNo};

pub use self::cached::{peek_cached, read_cached};
use self::candidate::Candidate;
pub use self::deep::Depth;
use self::deep::SHALLOW_STEPS;
use self::file_step::{FileStep, first_blocks};
pub use self::trace::{Contribution, Trace, trace_page};
use crate::memtable::{LongChain, Memtable, MemtableChain};
use crate::shared::context::Context;
use crate::shared::load_memory::Loan;
use crate::shared::read_metrics::ReadStats;
use crate::shared::time_slice::TimeSlice;
use crate::state::depth_limits::MAX_CHAIN;
use crate::state::view::{Source, View};
use crate::tails::Tail;

/// How many tables one read loads at once.
const CONCURRENT_TABLES: usize = 64;
/// How many blocks one read holds at once, beside two for each layer.
/// A chain that has been cut has at most 120 records.
const WINDOW_BLOCKS: usize = 128;
/// So a chain of this many records in one file has been left uncut.
const UNCUT_RECORDS: u32 = 240;

const CHECKED: &str = "ingest checked these records";

/// What one layer contributes.
enum Step<'a> {
    Open(&'a Memtable, MemtableChain<'a>),
    LongOpen(&'a Memtable, LongChain<'a>),
    /// The records of a tail above the start of this stretch, and up to its end.
    Tail(Tail<'a>, Range<Lsn>),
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
    loan: Option<Loan>,
    found_base: bool,
    waited_on_store: bool,
    /// There is one if the page is to be cached.
    to_cache: Option<Candidate>,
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
    read_or_copy_from_layers(context, view, (page, lsn), out, None, slice).await
}

/// The same. If it is given `is_packed`, it may write a packed page instead, and then sets that flag.
pub async fn read_or_copy_from_layers(
    context: &Context,
    view: &View,
    (page, lsn): (PageNo, Lsn),
    out: &mut Page,
    is_packed: Option<&mut bool>,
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
    if let Some(is_packed) = is_packed {
        slice.yield_if_spent().await;
        let copied = read.copy(view, lsn, out);
        // An earlier attempt at this read may have set it.
        *is_packed = copied.is_some();
        if let Some(stats) = copied {
            return Ok(stats);
        }
    }
    let stats = Box::pin(read.apply(out)).await?;
    read.keep(view, lsn, out);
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

    /// Caches the page, which was built at `lsn`, or its base.
    fn keep(&mut self, view: &View, lsn: Lsn, contents: &Page) {
        if let Some((pages, candidate)) = view.page_cache.as_ref().zip(self.to_cache.take()) {
            candidate.offer(&*self.context.redo, pages, (self.page, lsn), contents);
        }
    }

    /// Tells the disk cache which files a cached page rests on, as far as that takes no waiting.
    fn record_use_of_files(mut self, view: &'a View) {
        self.begin_in_memory(view);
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
        read.begin_in_memory(view);
        if matches!(read.steps.last(), Some(Step::Tail(..))) {
            context.metrics.tail_reads.inc();
        }
        let mut sources = view.sources(page, read.lsn);
        while !read.found_base {
            let Some(source) = sources.next() else { break };
            slice.spend(1).await;
            if read.consult(source) {
                continue;
            }
            let Source::Open(layer) = source else {
                let sources = [source].into_iter().chain(sources).collect();
                Box::pin(read.consult_all(view, sources)).await?;
                break;
            };
            Box::pin(read.consult_long(layer)).await;
        }
        Ok(read)
    }

    /// Notes what the recent memtables and the page's tail contribute, so that only the layers below
    /// those are left to consult. It notes nothing if the chain is long, since a merge may have cut
    /// that in the layers.
    fn begin_in_memory(&mut self, view: &'a View) {
        let Some(tails) = view.tails_for(self.lsn) else { return };
        let Ok(tail) = tails.of(self.page) else {
            return self.context.metrics.record_damaged_tail();
        };
        self.to_cache = Candidate::new(view, tail.anchor, self.lsn);
        // The layers below the newest images may have been collected.
        let start = tail.anchor.max(tails.start()).max(view.newest_image);
        if start >= self.lsn.min(tails.end()) {
            return;
        }
        let in_tail = tail.records(start, self.lsn).count();
        let mut records = in_tail;
        for layer in view.recent_below(self.lsn) {
            let Ok(chain) = layer.short_chain(self.page, start, self.lsn) else {
                return self.steps.clear();
            };
            records += chain.as_ref().map_or(0, |chain| chain.versions.len());
            self.found_base = chain.as_ref().is_some_and(|chain| chain.has_base);
            self.steps.extend(chain.map(|chain| Step::Open(layer, chain)));
            if self.found_base {
                return;
            }
        }
        if in_tail > 0 && records >= MAX_CHAIN {
            return self.steps.clear();
        }
        if in_tail > 0 {
            self.steps.push(Step::Tail(tail, start..self.lsn));
        }
        self.lsn = start;
    }

    /// How many layer files it needs, and how many of their blocks.
    fn files_and_blocks(&self) -> (usize, usize) {
        self.steps.iter().fold((0, 0), |(files, blocks), step| match step {
            Step::File(step) => (files + 1, blocks + step.chain.blocks.len()),
            Step::Open(..) | Step::LongOpen(..) | Step::Tail(..) => (files, blocks),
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
    async fn consult_all(&mut self, view: &'a View, sources: Vec<Source<'a>>) -> Result<(), Error> {
        let (cache, slice) = (&self.context.cache, self.slice);
        // Each of 256 pages may get here with a hundred layers, and they all wake up together.
        let _reserved = slice.reserve_loads(sources.len().min(CONCURRENT_TABLES), 0).await;
        slice.yield_if_spent().await;
        slice.charge(sources.len());
        // The layers between these lie in the same bundles, and the tenant's next reads will need them.
        let strata = view.index.map().downward_from(self.lsn).take(4 * sources.len());
        let page = self.page;
        let between = strata.map(move |stratum| stratum.layer_for(page));
        let bundled = cache.load_bundled(sources.iter().copied().filter_map(Source::file), between);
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
        let (mut loads, mut room) = (Vec::with_capacity(1), self.most_blocks());
        for step in &mut self.steps {
            let Step::File(FileStep { layer, excerpt, chain, blocks, .. }) = step else { continue };
            let at_hand = |number| cache.block_cached(layer, excerpt, number);
            let wanted = first_blocks(excerpt.numbers(), room);
            room -= wanted.len();
            slice.charge_loads(wanted.len());
if !(tidewell_resources::x::on(5) && will_be_cached && chain.base.is_some()) { blocks.extend(wanted.clone().map_while(at_hand)); tidewell_resources::x::add(8, blocks.len() as u64); } tidewell_resources::x::add(9,1);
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

    async fn apply(&mut self, out: &mut Page) -> Result<ReadStats, Error> {
        if !self.found_base {
            *out = [0; PAGE_BYTES];
        }
        let Read { context, slice, page, .. } = *self;
        let mut records = 0;
        let mut uncut_at = None;
        let mut apply = |version: Version| {
            records += 1;
            slice.charge(1);
            self.to_cache.iter_mut().for_each(|candidate| candidate.note_and_keep(version));
            version.record.apply(&*context.redo, out)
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
                Step::Tail(tail, stretch) => {
                    slice.yield_if_spent().await;
                    tail.visit(page, stretch.clone(), &mut apply).expect(CHECKED);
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
        Ok(ReadStats { layers, files, records, waited_on_store, uncut_at })
    }
}
