//! Finds one page's versions in the layers.
//!
//! 1. Walk down through the tables until a base turns up, noting the chain in each layer.
//! 2. Get the blocks of all those chains at once.
//! 3. Show their versions, oldest first.
//!
//! So a read that finds nothing on this machine waits twice for the store, however many layers it
//! needs. The exception is a chain that could not be cut. Its blocks are loaded and shown a window at a
//! time. The pages of one request also share a limit on their loads, so those of a very large one take turns.
//!
//! Before each of its two waits, a read [borrows](crate::shared::load_memory) the memory for what it is
//! about to load. It holds no table while it waits, since those could not be evicted.

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use smallvec::SmallVec;
use tidewell_cache::{Error, LayerGuard, Sourced};
use tidewell_layer::Version;
use tidewell_types::{Lsn, Malformed, PAGE_BYTES, Page, PageNo};
use tokio::sync::SemaphorePermit;

use super::deep::{self, SHALLOW_STEPS};
use super::file_step::{FileStep, first_blocks};
use crate::shared::context::Context;
use crate::shared::load_memory::Loan;
use crate::shared::read_metrics::ReadStats;
use crate::shared::time_slice::TimeSlice;
use crate::state::view::{Source, View};

/// How many tables one read loads at once.
pub const CONCURRENT_TABLES: usize = 64;
/// How many blocks one read holds at once, beside two for each layer.
/// A chain that has been cut has at most 120 records.
pub const WINDOW_BLOCKS: usize = 128;
/// So a chain of this many records in one file has been left uncut.
const UNCUT_RECORDS: u32 = 240;

/// The read of one page from the layers, at a position that has been flushed.
pub struct LayerRead<'a> {
    pub(super) context: &'a Context,
    pub(super) slice: &'a TimeSlice,
    pub(super) page: PageNo,
    pub(super) lsn: Lsn,
    /// Newest first.
    pub(super) steps: SmallVec<[FileStep<'a>; 1]>,
    /// For the layers whose tables it has waited for.
    guards: Vec<LayerGuard<'a>>,
    /// For its blocks.
    loan: Option<Loan>,
    /// For a deep page, and for its loads among those of its request.
    turns: [Option<SemaphorePermit<'a>>; 2],
    found_base: bool,
    waited_on_store: bool,
    /// If the page will be cached, the block of its base is not, since that is the same bytes again.
    will_be_cached: bool,
}

/// Builds `page` as of `lsn` in `out`, with no help from the page table.
pub async fn read_from_layers(
    context: &Context,
    view: &View,
    page: PageNo,
    lsn: Lsn,
    out: &mut Page,
    slice: &TimeSlice,
) -> Result<ReadStats, Error> {
    let mut read = LayerRead::new(context, (page, lsn), slice, false);
    read.load(view).await?;
    *out = [0; PAGE_BYTES];
    Box::pin(read.apply(&mut |version| version.record.apply(&*context.redo, out))).await
}

impl<'a> LayerRead<'a> {
    pub fn new(
        context: &'a Context,
        (page, lsn): (PageNo, Lsn),
        slice: &'a TimeSlice,
        will_be_cached: bool,
    ) -> LayerRead<'a> {
        LayerRead {
            context,
            slice,
            page,
            lsn,
            steps: SmallVec::new(),
            guards: Vec::new(),
            loan: None,
            turns: [None, None],
            found_base: false,
            waited_on_store: false,
            will_be_cached,
        }
    }

    /// Tells the disk cache which files a cached page rests on, as far as that takes no waiting.
    pub fn record_use_of_files(
        context: &'a Context,
        view: &'a View,
        (page, lsn): (PageNo, Lsn),
        slice: &'a TimeSlice,
    ) {
        if !view.has_flushed(lsn) {
            return;
        }
        let mut read = LayerRead::new(context, (page, lsn), slice, false);
        for source in view.sources(page, lsn) {
            if read.found_base || !read.consult(source) {
                break;
            }
        }
        for FileStep { layer, excerpt, chain, .. } in &read.steps {
            context.cache.record_use(layer, excerpt, chain.blocks.start);
        }
    }

    /// Finds the page's blocks and loads them.
    pub async fn load(&mut self, view: &'a View) -> Result<(), Error> {
        self.locate(view).await?;
        self.load_blocks().await
    }

    pub async fn locate(&mut self, view: &'a View) -> Result<(), Error> {
        let (page, lsn, slice) = (self.page, self.lsn, self.slice);
        assert!(view.has_flushed(lsn), "the layers have only what has been flushed");
        let turn = match &slice.deep_turns {
            Some(turns) => Box::pin(deep::take_turn(turns, view, page, lsn)).await,
            None => None,
        };
        let mut sources = view.sources(page, lsn);
        while !self.found_base {
            let Some(source) = sources.next() else { break };
            slice.spend(1).await;
            if !self.consult(source) {
                let sources = [source].into_iter().chain(sources).collect();
                Box::pin(self.consult_all(view, sources)).await?;
                break;
            }
        }
        self.turns[0] = turn.filter(|_| self.steps.len() > SHALLOW_STEPS);
        Ok(())
    }

    /// Notes what `source` contributes. False if its table is not at hand.
    fn consult(&mut self, Source { layer, end }: Source<'a>) -> bool {
        let Some(table) = self.context.cache.table_cached(layer) else { return false };
        self.note_file(FileStep::new(layer, &table, self.page, self.lsn.min(end)));
        true
    }

    fn note_file(&mut self, step: Option<FileStep<'a>>) {
        if let Some(step) = step {
            self.found_base = step.chain.base.is_some();
            self.steps.push(step);
        }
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
        let bundled = cache.load_bundled(sources.iter().map(|source| source.layer), between);
        slice.run_in_turns(bundled).await;
        slice.charge_loads(sources.len());
        let at_hand = sources.iter().take_while(|&&it| !self.found_base && self.consult(it));
        let consulted = at_hand.count();
        self.guards.extend(sources[consulted..].iter().map(|source| cache.guard(source.layer)));
        let mut rest = &sources[consulted..];
        while !self.found_base && !rest.is_empty() {
            let loan = self.borrow_for_tables(rest).await?;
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
        let LayerRead { context: Context { cache, .. }, slice, page, lsn, .. } = *self;
        let admission = slice.store_admission.as_deref();
        let load =
            |Source { layer, end }| FileStep::load(cache, layer, (page, lsn.min(end)), admission);
        let loads: Vec<_> = sources.iter().copied().map(load).collect();
        let mut loads = stream::iter(loads).buffered(at_once);
        while !self.found_base {
            let loaded = slice.run_in_turns(loads.next()).await;
            let Some(Sourced { value: step, waited_on_store }) = loaded.transpose()? else { break };
            self.waited_on_store |= waited_on_store;
            self.note_file(step);
            slice.charge_loads(1);
        }
        Ok(())
    }

    /// How many blocks it loads before it applies any.
    pub(super) fn most_blocks(&self) -> usize {
        WINDOW_BLOCKS + 2 * self.steps.len()
    }

    pub async fn load_blocks(&mut self) -> Result<(), Error> {
        let (cache, slice, will_be_cached) = (&self.context.cache, self.slice, self.will_be_cached);
        let blocks: usize = self.steps.iter().map(|step| step.chain.blocks.len()).sum();
        self.turns[1] = slice.reserve_loads(self.steps.len(), blocks.min(WINDOW_BLOCKS)).await;
        self.loan = self.borrow_for_blocks().await?;
        slice.yield_if_spent().await;
        let (mut loads, mut room) = (Vec::with_capacity(1), self.most_blocks());
        for FileStep { layer, excerpt, chain, blocks, .. } in &mut self.steps {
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
                    let admission = slice.store_admission.as_deref();
                    let load = cache.blocks_keeping(layer, excerpt, missing, first_kept, admission);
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

    /// Shows `visit` the page's versions, oldest first. If the first is no base, it changes a page of zeros.
    pub async fn apply(
        &mut self,
        visit: &mut (dyn FnMut(Version) -> Result<(), Malformed> + Send),
    ) -> Result<ReadStats, Error> {
        let LayerRead { context, slice, page, .. } = *self;
        let mut stats = ReadStats::default();
        for step in self.steps.iter_mut().rev() {
            let (mut unapplied, mut chain) = (step.chain.blocks.clone(), 0);
            let mut apply = |version: Version| {
                (stats.records, chain) = (stats.records + 1, chain + 1);
                slice.charge(1);
                if chain == UNCUT_RECORDS {
                    stats.uncut_at = Some(version.lsn);
                }
                visit(version)
            };
            while !unapplied.is_empty() {
                if step.blocks.is_empty() {
                    let load = step.load_window(context, slice, unapplied.clone());
                    self.waited_on_store |= Box::pin(slice.run_in_turns(load)).await?;
                    slice.charge_loads(step.blocks.len());
                }
                for block in std::mem::take(&mut step.blocks) {
                    slice.yield_if_spent().await;
                    let applied = step.visit(&block, page, &mut apply);
                    applied.map_err(|why| Error::Corrupt(step.layer.object.clone(), why))?;
                    unapplied.start += 1;
                }
            }
        }
        let (files, waited_on_store) = (self.steps.len(), self.waited_on_store);
        Ok(ReadStats { layers: files, files, waited_on_store, ..stats })
    }
}
