//! What one layer file contributes to a read, and the memory that loading it takes.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use smallvec::SmallVec;
use tidewell_cache::{
    CachedIndex, Error, LayerCache, Location, Sourced, StoreAdmission, TableExcerpt,
};
use tidewell_layer::{Block, Chain, Layer, Version};
use tidewell_types::{Lsn, Malformed, PAGE_BYTES, PageNo, TenantName};

use super::layers::{CONCURRENT_TABLES, LayerRead, WINDOW_BLOCKS};
use crate::shared::context::Context;
use crate::shared::load_memory::Loan;
use crate::shared::time_slice::TimeSlice;
use crate::state::view::Source;

/// What the load of a table takes beside its bytes: its futures, and its place in several lists.
const TABLE_LOAD_BYTES: u64 = 2 << 10;
/// The same for one layer's blocks, whose buffer is also rounded up to the disk's sectors.
const BLOCKS_LOAD_BYTES: u64 = 6 << 10;

pub struct FileStep<'a> {
    pub layer: &'a Arc<Layer>,
    /// Of the first window of the chain.
    pub excerpt: TableExcerpt,
    pub chain: Chain,
    /// The read's position or the end of the layer's stratum, whichever is lower.
    lsn: Lsn,
    /// The first blocks of the chain: all of them, unless they do not fit the window.
    pub blocks: SmallVec<[Block; 2]>,
}

/// Permission to load the tables of the next `sources` layers, `at_once` at a time.
pub struct TablesLoan {
    pub sources: usize,
    pub at_once: usize,
    _loan: Option<Loan>,
}

/// At most `most` of these blocks.
pub fn first_blocks(blocks: Range<u32>, most: usize) -> Range<u32> {
    blocks.start..blocks.start + blocks.len().min(most) as u32
}

impl<'a> FileStep<'a> {
    /// What `layer` has of `page` as of `lsn`, if anything.
    pub fn new(
        layer: &'a Arc<Layer>,
        table: &Arc<CachedIndex>,
        page: PageNo,
        lsn: Lsn,
    ) -> Option<Self> {
        let chain = table.chain(page, lsn)?;
        let excerpt = TableExcerpt::new(table, first_blocks(chain.blocks.clone(), WINDOW_BLOCKS));
        Some(FileStep { layer, excerpt, chain, lsn, blocks: SmallVec::new() })
    }

    /// The same, if the table has to be waited for. That is let go as soon as it has arrived.
    pub async fn load(
        cache: &Arc<LayerCache>,
        layer: &'a Arc<Layer>,
        (page, lsn): (PageNo, Lsn),
        admission: Option<&dyn StoreAdmission>,
    ) -> Result<Sourced<Option<Self>>, Error> {
        cache.admit_for_table(layer, admission)?;
        let Sourced { value: table, waited_on_store } = cache.table(layer).await?;
        Ok(Sourced { value: FileStep::new(layer, &table, page, lsn), waited_on_store })
    }

    /// Loads the first of the `unapplied` blocks, and tells whether that waited for the store.
    pub async fn load_window(
        &mut self,
        context: &Context,
        slice: &TimeSlice,
        unapplied: Range<u32>,
    ) -> Result<bool, Error> {
        let window = first_blocks(unapplied, WINDOW_BLOCKS);
        let admission = slice.store_admission.as_deref();
        context.cache.admit_for_table(self.layer, admission)?;
        let Sourced { value: table, waited_on_store } = context.cache.table(self.layer).await?;
        let excerpt = TableExcerpt::new(&table, window.clone());
        drop(table);
        let loaded =
            context.cache.blocks_keeping(self.layer, &excerpt, window, u32::MAX, admission).await?;
        self.blocks.extend(loaded.value);
        Ok(waited_on_store || loaded.waited_on_store)
    }

    pub fn visit(
        &self,
        block: &Block,
        page: PageNo,
        mut visit: impl FnMut(Version) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        thread_local!(static SCRATCH: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
        let first = (page, self.chain.base.unwrap_or_default());
        SCRATCH.with_borrow_mut(|scratch| {
            let mut versions = block.versions(scratch)?;
            while let Some(version) = versions.try_next()? {
                if (version.page, version.lsn) > (page, self.lsn) {
                    break;
                }
                if (version.page, version.lsn) >= first {
                    visit(version)?;
                }
            }
            Ok(())
        })
    }
}

impl<'a> LayerRead<'a> {
    /// Borrows for loading the tables of `sources`. If that would mean waiting, it borrows only for the
    /// first ones that are local, since the base may be among them and the store may be silent.
    pub(super) async fn borrow_for_tables(
        &self,
        sources: &[Source<'a>],
    ) -> Result<TablesLoan, Error> {
        let Context { cache, load_memory, .. } = self.context;
        let borrower = (&sources[0].layer.object.namespace.tenant, self.slice.borrower);
        let (at_once, bytes) = self.plan_tables(sources);
        if let Ok(_loan) = load_memory.try_borrow(borrower, bytes) {
            return Ok(TablesLoan { sources: sources.len(), at_once, _loan });
        }
        let local = sources.iter().take_while(|it| cache.locate_table(it.layer) <= Location::Disk);
        let local = local.count();
        let sources = if local > 0 { &sources[..local] } else { sources };
        let (at_once, bytes) = self.plan_tables(sources);
        let _loan = self.wait_for_loan(borrower.0, bytes, local > 0).await?;
        Ok(TablesLoan { sources: sources.len(), at_once, _loan })
    }

    /// A read whose bytes are not local waits for the store from here on, since it waits for those that do.
    async fn wait_for_loan(
        &self,
        tenant: &TenantName,
        bytes: u64,
        is_local: bool,
    ) -> Result<Option<Loan>, Error> {
        let TimeSlice { borrower, store_admission, .. } = self.slice;
        if !is_local && store_admission.as_ref().is_some_and(|it| !it.admit()) {
            return Err(Error::NotAdmitted);
        }
        Ok(self.context.load_memory.borrow((tenant, *borrower), bytes, || is_local).await)
    }

    /// How many of these tables to load at once, and the bytes that this takes.
    fn plan_tables(&self, sources: &[Source]) -> (usize, u64) {
        let Context { cache, load_memory, .. } = self.context;
        let sizes = sources.iter().map(|source| cache.table_load_bytes(source.layer));
        let (count, all_bytes, largest_bytes) =
            sizes.fold((0, 0, 1), |(count, all, most), it| (count + 1, all + it, it.max(most)));
        let at_once =
            (load_memory.large_loan_bytes() / largest_bytes).clamp(1, CONCURRENT_TABLES as u64);
        (at_once as usize, all_bytes.min(at_once * largest_bytes) + count * TABLE_LOAD_BYTES)
    }

    /// Borrows for the blocks that it loads at first, and for a window of any others.
    pub(super) async fn borrow_for_blocks(&self) -> Result<Option<Loan>, Error> {
        let Context { cache, load_memory, .. } = self.context;
        let (mut bytes, mut window_bytes, mut room) = (0, 0, self.most_blocks());
        for FileStep { layer, excerpt, chain, .. } in &self.steps {
            let wanted = first_blocks(excerpt.numbers(), room);
            room -= wanted.len();
            if wanted != chain.blocks {
                let most_bytes = (WINDOW_BLOCKS * PAGE_BYTES) as u64 + u64::from(layer.tail_bytes);
                window_bytes = most_bytes.max(window_bytes);
            }
            let span = excerpt.span(wanted);
            bytes += span.end - span.start + BLOCKS_LOAD_BYTES;
        }
        let Some(first) = self.steps.first() else { return Ok(None) };
        let (tenant, bytes) = (&first.layer.object.namespace.tenant, bytes + window_bytes);
        if let Ok(loan) = load_memory.try_borrow((tenant, self.slice.borrower), bytes) {
            return Ok(loan);
        }
        let is_local = |it: &FileStep| cache.locate_blocks(it.layer, &it.excerpt) <= Location::Disk;
        Box::pin(self.wait_for_loan(tenant, bytes, self.steps.iter().all(is_local))).await
    }
}
