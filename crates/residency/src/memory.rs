//! Tables, blocks and finished pages in memory, under one limit for all tenants.
//!
//! Blocks and pages share a cache, so that they compete by use alone.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::fast::FixedState;
use parking_lot::RwLock;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use tidewell_layer::{Block, LayerId, Table};
use tidewell_types::{Lsn, PageNo};

use crate::pages::{KeptPage, allocated};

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

/// Keyed by the serial number of its table or its set, and its own number there.
#[derive(Clone)]
enum Item {
    Block(Block),
    Page(KeptPage),
}

impl Weighter<(u64, u64), Item> for ByBytes {
    fn weight(&self, _: &(u64, u64), item: &Item) -> u64 {
        let bytes = match item {
            Item::Block(block) => allocated(block.bytes()),
            Item::Page(page) => page.memory_bytes(),
        };
        bytes as u64 + OVERHEAD_BYTES
    }
}

pub struct MemoryCache {
    tables: Cache<LayerId, Arc<OpenTable>, ByBytes, FixedState>,
    items: Cache<(u64, u64), Item, ByBytes, FixedState>,
    serials: AtomicU64,
}

impl MemoryCache {
    pub fn new(limit_bytes: u64) -> Self {
        // An item must fit in one shard, and tables can be megabytes long.
        let table_shards = (limit_bytes >> 25).clamp(1, 64) as usize;
        let item_shards = (limit_bytes >> 21).clamp(1, 1024) as usize;
        let memory = MemoryCache {
            tables: cache(table_shards, limit_bytes),
            items: cache(item_shards, limit_bytes),
            serials: AtomicU64::new(0),
        };
        memory.set_limit(limit_bytes);
        memory
    }

    /// Tables may take half, and the rest gets whatever they leave.
    pub fn set_limit(&self, bytes: u64) {
        self.tables.set_capacity(bytes / 2);
        self.items.set_capacity(bytes.saturating_sub(self.tables.weight()));
    }

    pub fn bytes(&self) -> u64 {
        self.tables.weight() + self.items.weight()
    }

    pub fn table(&self, layer: LayerId) -> Option<Arc<OpenTable>> {
        self.tables.get(&layer)
    }

    pub fn insert_table(&self, layer: LayerId, table: Table) -> Arc<OpenTable> {
        let table = Arc::new(OpenTable { table, serial: self.next_serial() });
        self.tables.insert(layer, table.clone());
        table
    }

    pub fn block(&self, table: &OpenTable, number: u32) -> Option<Block> {
        match self.items.get(&(table.serial, number.into()))? {
            Item::Block(block) => Some(block),
            Item::Page(_) => None,
        }
    }

    pub fn insert_block(&self, table: &OpenTable, number: u32, block: Block) {
        self.items.insert((table.serial, number.into()), Item::Block(block));
    }

    pub fn remove(&self, layer: LayerId) {
        if let Some((_, table)) = self.tables.remove(&layer) {
            for number in 0..table.blocks() {
                self.items.remove(&(table.serial, number.into()));
            }
        }
    }

    fn next_serial(&self) -> u64 {
        self.serials.fetch_add(1, Ordering::Relaxed)
    }
}

/// The finished pages of one attachment. Any of them may be forgotten at any time.
///
/// It takes no page that was built at a position below its *floor*. Keeping the others current is
/// its tenant's business. Clones are the same set.
#[derive(Clone)]
pub struct PageSet {
    memory: Arc<MemoryCache>,
    serial: u64,
    floor: Arc<RwLock<Lsn>>,
}

impl PageSet {
    pub(crate) fn new(memory: Arc<MemoryCache>, floor: Lsn) -> PageSet {
        PageSet { serial: memory.next_serial(), memory, floor: Arc::new(RwLock::new(floor)) }
    }

    /// A set with no pages, whose floor moves with this one's.
    #[must_use]
    pub fn emptied(&self) -> PageSet {
        PageSet { serial: self.memory.next_serial(), ..self.clone() }
    }

    /// A page, for a reader.
    pub fn get(&self, page: PageNo) -> Option<KeptPage> {
        self.memory.items.get(&(self.serial, page.0))?.into_page()
    }

    /// A page, without counting that as a use.
    pub fn peek(&self, page: PageNo) -> Option<KeptPage> {
        self.memory.items.peek(&(self.serial, page.0))?.into_page()
    }

    /// Whether it would take a page that was built at `lsn` now.
    pub fn takes(&self, lsn: Lsn) -> bool {
        *self.floor.read() <= lsn
    }

    /// Keeps a page that was built at `lsn`, unless that is below the floor.
    pub fn offer(&self, page: PageNo, lsn: Lsn, kept: KeptPage) {
        let floor = self.floor.read();
        if *floor <= lsn {
            self.memory.items.insert((self.serial, page.0), Item::Page(kept));
        }
    }

    /// Once this returns, every page that was built below `lsn` is in the set or never will be.
    pub fn raise_floor(&self, lsn: Lsn) {
        *self.floor.write() = lsn;
    }

    /// Puts `kept` in the place of the page, if the set still has it. The old one never stays.
    pub fn replace(&self, page: PageNo, kept: KeptPage) {
        if let Err((key, _)) =
            self.memory.items.replace((self.serial, page.0), Item::Page(kept), true)
        {
            self.memory.items.remove(&key);
        }
    }
}

impl Item {
    fn into_page(self) -> Option<KeptPage> {
        match self {
            Item::Page(page) => Some(page),
            Item::Block(_) => None,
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
        .estimated_items_capacity((limit_bytes >> 12).max(64) as usize)
        .build()
        .expect("every required option is set");
    Cache::with_options(options, ByBytes, FixedState::default(), DefaultLifecycle::default())
}
