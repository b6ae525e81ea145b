//! Loads the small layers that a job will open next, several at once.
//!
//! A scan's windows overlap the reads within one layer. A small layer has only one window, so without
//! this a job would wait for the store once or twice for each of thousands of layers.

use std::collections::VecDeque;
use std::sync::Arc;

use tidewell_cache::{LayerCache, TableExcerpt};
use tidewell_layer::{Block, Layer};
use tidewell_resources::PROCESS_MEMORY;
use tokio_util::task::AbortOnDropHandle;

use super::turn::Turn;

/// A larger layer takes longer to transfer than to ask for.
const SMALL_LAYER_BYTES: u64 = 1 << 20;

/// All blocks of a layer.
pub struct WholeLayer {
    pub excerpt: TableExcerpt,
    pub blocks: Vec<Block>,
}

/// The loads that have been begun, in the order of the layers.
#[derive(Default)]
pub struct Readahead {
    loads: VecDeque<AbortOnDropHandle<Option<WholeLayer>>>,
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
    ) -> Option<WholeLayer> {
        let load = self.loads.pop_front();
        let mut held_bytes = layer.bytes;
        let wanted =
            following.take(self.opened.min(turn.buffers.layers_ahead)).take_while(|next| {
                held_bytes += next.bytes;
                next.bytes <= SMALL_LAYER_BYTES && held_bytes <= memory_bytes
            });
        for next in wanted.skip(self.loads.len()) {
            let load =
                tokio::spawn(load_whole(turn.attachment.context.cache.clone(), next.clone()));
            self.loads.push_back(AbortOnDropHandle::new(load));
        }
        self.opened += 1;
        load?.await.ok()?
    }

    /// To be called instead of [`Readahead::advance`] for a layer that is not read.
    pub fn skip(&mut self) {
        self.loads.pop_front();
        self.opened = 0;
    }
}

async fn load_whole(cache: Arc<LayerCache>, layer: Arc<Layer>) -> Option<WholeLayer> {
    PROCESS_MEMORY.wait_for_room().await;
    let (table, _) = cache.table_and_times_for_scan(&layer).await.ok()?;
    let excerpt = TableExcerpt::new(&table, 0..table.blocks());
    let blocks = match table.blocks() {
        0 => Vec::new(),
        count => cache.blocks_for_scan(&layer, &excerpt, 0..count).await.ok()?,
    };
    Some(WholeLayer { excerpt, blocks })
}
