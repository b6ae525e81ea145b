//! Copies of the small tables that a job has loaded, so that its audit need not load them again.
//!
//! Most tables are still in the cache by then. But a job may read thousands of small layers from the
//! store while the cache has no room, and a second request for each would double its time.
//! The audit loads whatever is not here, so a job cannot hide an input by not opening it.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewell_layer::{Layer, LayerId, Table};
use tidewell_types::PageNo;

const MOST_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct TableCopies(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    tables: BTreeMap<LayerId, Arc<Table>>,
    bytes: usize,
}

impl TableCopies {
    /// Copies the `table` of `layer`, if there is room. The original would pin its blocks in the cache.
    pub fn offer(&self, layer: &Layer, table: &Table) {
        let Kept { tables, bytes } = &mut *self.0.lock();
        if *bytes + table.memory_bytes() <= MOST_BYTES && !tables.contains_key(&layer.id) {
            *bytes += table.memory_bytes();
            tables.insert(layer.id, Arc::new(table.clone()));
        }
    }

    pub(super) fn get(&self, layer: &Layer) -> Option<Arc<Table>> {
        self.0.lock().tables.get(&layer.id).cloned()
    }

    /// Keeps only the tables that have pages from `next` on.
    pub fn keep_from(&self, next: Option<PageNo>) {
        let Kept { tables, bytes } = &mut *self.0.lock();
        tables.retain(|_, table| {
            next.is_some_and(|next| !table.blocks_of(next..=PageNo(u64::MAX)).is_empty())
        });
        *bytes = tables.values().map(|table| table.memory_bytes()).sum();
    }
}
