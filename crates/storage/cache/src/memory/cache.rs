//! Tables and blocks in memory, for all tenants.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::fast::FixedState;
use prometheus_client::metrics::counter::Counter;
use quick_cache::sync::Cache;
use quick_cache::{Lifecycle, OptionsBuilder, Weighter};
use tidewell_layer::{Block, LayerId, Table};

use crate::memory::eviction::CacheGroup;
use crate::memory::slab::{Place, SlabCache, with_item_buffer};
use tidewell_resources::ChunkPool;

/// What the cache and the allocator add to each table.
const OVERHEAD_BYTES: u64 = 240;

/// Whose items these are. They are the first to go once this is dropped.
#[derive(Debug)]
pub struct Owner(Arc<CacheGroup>);

impl Owner {
    pub fn items(&self) -> u32 {
        self.0.items()
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        self.0.abandon();
    }
}

/// A layer's table, in memory.
#[derive(Debug)]
pub struct CachedIndex {
    table: Table,
    /// Of the layer's cached blocks, so that they are forgotten with the table.
    owner: Owner,
}

impl std::ops::Deref for CachedIndex {
    type Target = Table;

    fn deref(&self) -> &Table {
        &self.table
    }
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<LayerId, Arc<CachedIndex>> for ByBytes {
    fn weight(&self, _: &LayerId, table: &Arc<CachedIndex>) -> u64 {
        table.memory_bytes() as u64 + OVERHEAD_BYTES
    }
}

/// Evicting a table that is in use would free nothing, and the next read would load a second copy.
#[derive(Clone)]
struct KeepWhileUsed;

impl Lifecycle<LayerId, Arc<CachedIndex>> for KeepWhileUsed {
    type RequestState = ();

    fn is_pinned(&self, _: &LayerId, table: &Arc<CachedIndex>) -> bool {
        Arc::strong_count(table) > 1
    }
}

pub struct MemoryCache {
    tables: Cache<LayerId, Arc<CachedIndex>, ByBytes, FixedState, KeepWhileUsed>,
    items: SlabCache,
    serials: AtomicU64,
}

impl MemoryCache {
    pub fn new(chunks: ChunkPool, limit_bytes: u64) -> Self {
        // A table must fit in one shard, and can be megabytes long.
        let options = OptionsBuilder::new()
            .shards((limit_bytes >> 26).clamp(1, 64) as usize)
            .weight_capacity(limit_bytes)
            .estimated_items_capacity((limit_bytes >> 14).max(64) as usize)
            .build()
            .expect("every required option is set");
        let memory = MemoryCache {
            tables: Cache::with_options(options, ByBytes, FixedState::default(), KeepWhileUsed),
            items: SlabCache::new(chunks, limit_bytes),
            serials: AtomicU64::new(0),
        };
        memory.set_limits(limit_bytes / 4 * 3, limit_bytes);
        memory
    }

    pub fn set_limits(&self, table_bytes: u64, block_bytes: u64) {
        self.tables.set_capacity(table_bytes);
        self.items.set_limit(block_bytes);
    }

    /// The memory that holds something.
    pub fn used_bytes(&self) -> u64 {
        self.tables.weight() + self.items.used_bytes()
    }

    /// The memory that holds block indexes.
    pub fn index_bytes(&self) -> u64 {
        self.tables.weight()
    }

    /// All the memory that it has taken.
    pub fn taken_bytes(&self) -> u64 {
        self.tables.weight() + self.items.taken_bytes()
    }

    /// Counts the blocks that failed their checksum.
    pub fn damaged_items(&self) -> Counter {
        self.items.damaged_items.clone()
    }

    pub fn table(&self, layer: LayerId) -> Option<Arc<CachedIndex>> {
        self.tables.get(&layer)
    }

    pub fn insert_table(&self, layer: LayerId, table: Table) -> Arc<CachedIndex> {
        let table = Arc::new(CachedIndex { table, owner: self.new_owner() });
        if ByBytes.weight(&layer, &table) <= self.tables.capacity() {
            self.tables.insert(layer, table.clone());
        }
        table
    }

    pub fn block(&self, table: &CachedIndex, number: u32) -> Option<Block> {
        // The blocks of bases are seldom kept, and looking for one takes two cold cache lines.
        if table.owner.items() == 0 {
            return None;
        }
        let mut place = self.place(&table.owner, number.into());
        place.is_taken().then_some(())?;
        place.record_hit();
        with_item_buffer(|buffer| place.copy_to(buffer).map(Block::from_checked))
    }

    pub fn has_block(&self, table: &CachedIndex, number: u32) -> bool {
        self.place(&table.owner, number.into()).is_taken()
    }

    pub fn insert_block(&self, table: &CachedIndex, number: u32, block: &Block) {
        self.place(&table.owner, number.into()).put(block.frame());
    }

    pub fn remove(&self, layer: LayerId) {
        if let Some((_, table)) = self.tables.remove(&layer) {
            for number in (0..table.blocks()).take_while(|_| table.owner.items() > 0) {
                self.place(&table.owner, number.into()).remove();
            }
        }
    }

    fn new_owner(&self) -> Owner {
        Owner(Arc::new(CacheGroup::new(self.serials.fetch_add(1, Ordering::Relaxed))))
    }

    fn place<'a>(&'a self, owner: &'a Owner, number: u64) -> Place<'a> {
        self.items.place(&owner.0, number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_that_is_in_use_stays_cached_and_counted_however_small_the_limit() {
        let (cache, layer) = (MemoryCache::new(ChunkPool::default(), 1 << 20), LayerId([1; 16]));
        let in_use = cache.insert_table(layer, Table::default());
        cache.set_limits(0, 0);
        assert!(cache.table(layer).is_some_and(|found| Arc::ptr_eq(&found, &in_use)));
        assert!(cache.taken_bytes() > 0);
        drop(in_use);
        cache.set_limits(0, 0);
        assert_eq!(cache.taken_bytes(), 0);
    }
}
