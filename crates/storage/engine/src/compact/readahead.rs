//! Loads the small layers that a job will open next, several at once.
//!
//! A scan's windows overlap the reads within one layer. A small layer has only one window, so without
//! this a job would wait for the store once or twice for each of thousands of layers. If a job has so
//! many inputs that no whole layer fits beside the open one, each still loads the start of its next.

use std::collections::VecDeque;
use std::sync::Arc;

use tidewell_cache::{LayerCache, TableExcerpt};
use tidewell_layer::{Block, Layer};
use tidewell_resources::PROCESS_MEMORY;
use tokio_util::task::AbortOnDropHandle;

use super::turn::Turn;
use crate::audit::TableCopies;

/// A larger layer takes longer to transfer than to ask for.
const SMALL_LAYER_BYTES: u64 = 1 << 20;

/// The offsets of all blocks of a layer, and its first blocks or all of them.
pub struct LoadedLayer {
    pub excerpt: TableExcerpt,
    pub blocks: Vec<Block>,
}

/// The loads that have been begun, in the order of the layers.
#[derive(Default)]
pub struct Readahead {
    loads: VecDeque<AbortOnDropHandle<Option<LoadedLayer>>>,
    /// How many layers in a row have been opened, which bounds what may be loaded in vain.
    opened: usize,
}

impl Readahead {
    /// To be called for each layer in turn, with those that follow it. It gives `layer` if that was
    /// loaded ahead. A load that has failed is left for the scan to repeat and report.
    pub async fn advance<'a>(
        &mut self,
        turn: &Turn<'_>,
        layer: &Layer,
        following: impl Iterator<Item = &'a Arc<Layer>>,
        memory_bytes: u64,
    ) -> Option<LoadedLayer> {
        let load = self.loads.pop_front();
        let mut held_bytes = layer.bytes;
        let wanted =
            following.take(self.opened.min(turn.buffers.layers_ahead)).take_while(|next| {
                held_bytes += next.bytes;
                next.bytes <= SMALL_LAYER_BYTES && held_bytes <= memory_bytes
            });
        for next in wanted.skip(self.loads.len()) {
            self.begin(turn, next, next.bytes);
        }
        self.opened += 1;
        load?.await.ok()?
    }

    /// Loads about `window_bytes` of the layer that will be opened `next`, unless that has been begun.
    pub fn load_start(&mut self, turn: &Turn<'_>, next: &Arc<Layer>, window_bytes: u64) {
        if turn.buffers.layers_ahead > 0 && self.loads.is_empty() && next.bytes <= SMALL_LAYER_BYTES
        {
            self.begin(turn, next, window_bytes);
        }
    }

    fn begin(&mut self, turn: &Turn<'_>, layer: &Arc<Layer>, bytes: u64) {
        let (cache, copies) = (turn.attachment.context.cache.clone(), turn.table_copies.clone());
        let load = load(cache, copies, layer.clone(), bytes);
        self.loads.push_back(AbortOnDropHandle::new(tokio::spawn(load)));
    }

    /// To be called instead of [`Readahead::advance`] for a layer that is not read.
    pub fn skip(&mut self) {
        self.loads.pop_front();
        self.opened = 0;
    }
}

/// Loads the table, and the blocks up to the one with which they have `bytes`.
async fn load(
    cache: Arc<LayerCache>,
    copies: Arc<TableCopies>,
    layer: Arc<Layer>,
    bytes: u64,
) -> Option<LoadedLayer> {
    PROCESS_MEMORY.wait_for_room().await;
    let (table, _) = cache.table_and_times_for_scan(&layer).await.ok()?;
    layer.page_runs.learn_from(&table);
    copies.offer(&layer, &table);
    let excerpt = TableExcerpt::new(&table, 0..table.blocks());
    let is_full = |&end: &u32| {
        let span = excerpt.span(0..end);
        span.end - span.start >= bytes
    };
    let blocks = match (1..table.blocks()).find(is_full).unwrap_or(table.blocks()) {
        0 => Vec::new(),
        count => cache.blocks_for_scan(&layer, &excerpt, 0..count).await.ok()?,
    };
    Some(LoadedLayer { excerpt, blocks })
}
