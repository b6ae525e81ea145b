//! Tables and compressed blocks in memory, under one limit for all tenants.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::fast::FixedState;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use tidewell_layer::{Block, LayerId, Table};

/// What the cache and the allocator add to each item.
const OVERHEAD_BYTES: u64 = 160;

/// A layer's table, in memory.
#[derive(Debug)]
pub struct OpenTable {
    table: Table,
    /// Keys the layer's cached blocks, so that they are forgotten with the table.
    serial: u64,
}

impl std::ops::Deref for OpenTable {
    type Target = Table;

    fn deref(&self) -> &Table {
        &self.table
    }
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<LayerId, Arc<OpenTable>> for ByBytes {
    fn weight(&self, _: &LayerId, table: &Arc<OpenTable>) -> u64 {
        table.memory_bytes() as u64 + OVERHEAD_BYTES
    }
}

impl Weighter<(u64, u32), Block> for ByBytes {
    fn weight(&self, _: &(u64, u32), block: &Block) -> u64 {
        (block.bytes() + block.bytes() / 8) as u64 + OVERHEAD_BYTES
    }
}

pub struct MemoryCache {
    tables: Cache<LayerId, Arc<OpenTable>, ByBytes, FixedState>,
    blocks: Cache<(u64, u32), Block, ByBytes, FixedState>,
    serials: AtomicU64,
}

impl MemoryCache {
    pub fn new(limit_bytes: u64) -> Self {
        // An item must fit in one shard, and tables can be megabytes long.
        let table_shards = (limit_bytes >> 25).clamp(1, 64) as usize;
        let block_shards = (limit_bytes >> 21).clamp(1, 1024) as usize;
        let memory = MemoryCache {
            tables: cache(table_shards, limit_bytes),
            blocks: cache(block_shards, limit_bytes),
            serials: AtomicU64::new(0),
        };
        memory.set_limit(limit_bytes);
        memory
    }

    /// Tables may take half, and blocks get whatever tables leave.
    pub fn set_limit(&self, bytes: u64) {
        self.tables.set_capacity(bytes / 2);
        self.blocks.set_capacity(bytes.saturating_sub(self.tables.weight()));
    }

    pub fn bytes(&self) -> u64 {
        self.tables.weight() + self.blocks.weight()
    }

    pub fn table(&self, layer: LayerId) -> Option<Arc<OpenTable>> {
        self.tables.get(&layer)
    }

    pub fn insert_table(&self, layer: LayerId, table: Table) -> Arc<OpenTable> {
        let serial = self.serials.fetch_add(1, Ordering::Relaxed);
        let table = Arc::new(OpenTable { table, serial });
        self.tables.insert(layer, table.clone());
        table
    }

    pub fn block(&self, table: &OpenTable, number: u32) -> Option<Block> {
        self.blocks.get(&(table.serial, number))
    }

    pub fn insert_block(&self, table: &OpenTable, number: u32, block: Block) {
        self.blocks.insert((table.serial, number), block);
    }

    pub fn remove(&self, layer: LayerId) {
        if let Some((_, table)) = self.tables.remove(&layer) {
            for number in 0..table.blocks() {
                self.blocks.remove(&(table.serial, number));
            }
        }
    }
}

fn cache<K, V>(shards: usize, limit_bytes: u64) -> Cache<K, V, ByBytes, FixedState>
where
    K: Eq + std::hash::Hash,
    V: Clone,
    ByBytes: Weighter<K, V>,
{
    let options = OptionsBuilder::new()
        .shards(shards)
        .weight_capacity(limit_bytes)
        .estimated_items_capacity((limit_bytes >> 13).max(64) as usize)
        .build()
        .expect("every required option is set");
    Cache::with_options(options, ByBytes, FixedState::default(), DefaultLifecycle::default())
}
