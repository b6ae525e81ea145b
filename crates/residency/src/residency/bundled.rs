//! Loads the layers that share a bundle with one transfer.
//!
//! This only warms memory. Whatever is not on the disk, or is damaged there, is left for the read
//! that needs it to find.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use tidewell_layer::{Layer, Table};
use tokio::runtime::Handle;

use super::{Residency, check_blocks};
use crate::extent::{Extent, ExtentFile, TINY_LAYER_BYTES};
use crate::ledger::Whereabouts;

/// Layers of one bundle, each with its file.
type Members = Vec<(Arc<Layer>, Arc<ExtentFile>)>;

impl Residency {
    /// Brings those of `layers` that lie side by side on the disk into memory, for a reader that is
    /// about to ask for all their tables.
    pub async fn load_bundled(self: &Arc<Self>, mut layers: Vec<&Arc<Layer>>) {
        layers.retain(|it| it.bytes <= TINY_LAYER_BYTES && self.table_at_hand(it).is_none());
        if layers.len() < 2 {
            return;
        }
        let runtime = &Handle::current();
        let loads = self.by_bundle(layers).into_iter().map(|(bundle, members)| {
            let residency = self.clone();
            self.bundle_loads.join(bundle, runtime, || async move {
                residency.load_members(members).await;
                Ok(())
            })
        });
        join_all(loads).await;
    }

    fn by_bundle(&self, layers: Vec<&Arc<Layer>>) -> BTreeMap<u64, Members> {
        let (ledger, mut bundles) = (self.shelf.ledger(), BTreeMap::<_, Members>::new());
        for layer in layers {
            if let Whereabouts::Disk(file) = ledger.whereabouts(Extent::at(layer, 0).key)
                && let Some(slot) = file.slot.filter(|_| file.bytes == layer.bytes)
            {
                bundles.entry(slot.bundle).or_default().push((layer.clone(), file));
            }
        }
        bundles
    }

    async fn load_members(&self, mut members: Members) {
        members.sort_by_key(|(_, file)| file.offset());
        let end = members.iter().map(|(_, file)| file.offset() + file.bytes).max();
        let (Some((_, first)), Some(end)) = (members.first(), end) else { return };
        let Ok(all) = self.shelf.read(first.clone(), 0..end - first.offset()).await else { return };
        for (layer, file) in &members {
            let bytes = &all[(file.offset() - first.offset()) as usize..][..file.bytes as usize];
            let tail = layer.tail().start;
            let Ok(table) = Table::decode(layer.id, tail, &bytes[tail as usize..]) else {
                continue;
            };
            let table = self.memory.insert_table(layer.id, table);
            let blocks = check_blocks(layer, &table, 0..table.blocks(), bytes);
            for (number, block) in (0..).zip(blocks.unwrap_or_default()) {
                self.memory.insert_block(&table, number, &block);
            }
        }
        let mut ledger = self.shelf.ledger();
        members.iter().for_each(|(layer, _)| _ = ledger.note_read(&Extent::at(layer, 0), 0));
    }
}
