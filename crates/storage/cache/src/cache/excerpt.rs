//! Loads blocks for a reader that does not hold their table.
//!
//! A table can take a megabyte, and cannot be evicted while somebody holds it. So a reader that may
//! have to wait copies out the few offsets that it needs, and lets the table go.

use std::cell::Cell;
use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use smallvec::SmallVec;
use tidewell_layer::{Block, Layer};
use tidewell_store::Priority;

use super::{LayerCache, Sourced, StoreAdmission, check_blocks_at};
use crate::error::Error;
use crate::extent::Extent;
use crate::location::Location;
use crate::memory::cache::CachedIndex;

/// One in this many hits in memory is counted for the file behind it.
const HIT_SAMPLE: u32 = 64;

/// What a table says of some consecutive blocks.
pub struct TableExcerpt {
    /// Cached blocks belong to their table, and are forgotten with it.
    pub(super) table: Weak<CachedIndex>,
    first: u32,
    /// Where each block starts, and where the last ends.
    offsets: SmallVec<[u64; 3]>,
}

impl TableExcerpt {
    /// Copies what `table` says of these blocks.
    pub fn new(table: &Arc<CachedIndex>, numbers: Range<u32>) -> TableExcerpt {
        let offsets = (numbers.start..=numbers.end).map(|at| table.span(0..at).end).collect();
        TableExcerpt { table: Arc::downgrade(table), first: numbers.start, offsets }
    }

    /// Its blocks.
    pub fn numbers(&self) -> Range<u32> {
        self.first..self.first + self.offsets.len() as u32 - 1
    }

    /// Where some of its blocks are in the file.
    pub fn span(&self, numbers: Range<u32>) -> Range<u64> {
        let offset = |number| self.offsets[(number - self.first) as usize];
        offset(numbers.start)..offset(numbers.end)
    }
}

impl LayerCache {
    /// One block, if that takes no waiting.
    pub fn block_cached(
        &self,
        layer: &Layer,
        excerpt: &TableExcerpt,
        number: u32,
    ) -> Option<Block> {
        thread_local!(static HITS: Cell<u32> = const { Cell::new(0) });
        let block = self.memory.block(&*excerpt.table.upgrade()?, number)?;
        if HITS.replace((HITS.get() + 1) % HIT_SAMPLE) == 0 {
            self.record_use(layer, excerpt, number);
        }
        Some(block)
    }

    /// Counts a read of a block that was spared by memory, so that its file outlasts unread ones.
    pub fn record_use(&self, layer: &Layer, excerpt: &TableExcerpt, number: u32) {
        let offset = excerpt.span(number..number).start;
        self.disk_cache.record_use(&Extent::at(layer, offset), offset);
    }

    /// Consecutive blocks, for a reader. They are kept in memory.
    pub async fn blocks(
        &self,
        layer: &Arc<Layer>,
        table: &Arc<CachedIndex>,
        numbers: Range<u32>,
    ) -> Result<Sourced<Vec<Block>>, Error> {
        let excerpt = TableExcerpt::new(table, numbers.clone());
        self.blocks_keeping(layer, &excerpt, numbers.clone(), numbers.start, None).await
    }

    /// Like [`LayerCache::blocks`], but keeps only those from `first_kept` on, and needs the `admission` for the store.
    pub async fn blocks_keeping(
        &self,
        layer: &Arc<Layer>,
        excerpt: &TableExcerpt,
        numbers: Range<u32>,
        first_kept: u32,
        admission: Option<&dyn StoreAdmission>,
    ) -> Result<Sourced<Vec<Block>>, Error> {
        let span = |numbers| excerpt.span(numbers);
        let check = |bytes: &Bytes| check_blocks_at(layer, span, numbers.clone(), bytes);
        let blocks = self
            .read_checked(layer, span(numbers.clone()), Priority::Reader, admission, check)
            .await?;
        if let Some(table) = excerpt.table.upgrade() {
            for (number, block) in numbers.zip(&blocks.value).filter(|&(at, _)| at >= first_kept) {
                self.memory.insert_block(&table, number, block);
            }
        }
        Ok(blocks)
    }

    /// Where the farthest of its blocks is. No answer may depend on that.
    pub fn locate_blocks(&self, layer: &Layer, excerpt: &TableExcerpt) -> Location {
        let is_in = |table| excerpt.numbers().all(|at| self.memory.has_block(table, at));
        match excerpt.table.upgrade().as_deref().is_some_and(is_in) {
            true => Location::Memory,
            false => Location::of(&self.disk_cache, layer, excerpt.span(excerpt.numbers())),
        }
    }
}
