//! Loads the layers that share a bundle with one transfer.
//!
//! This only warms memory. Whatever is not on the disk, or is damaged there, is left for the read
//! that needs it to find.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::FutureExt;
use futures::future::join_all;
use tidewell_layer::{Layer, Table};
use tidewell_store::Priority;
use tokio::runtime::Handle;

use super::{LayerCache, check_all_blocks};
use crate::disk::extent_table::ExtentLocation;
use crate::extent::{Extent, ExtentFile, TINY_LAYER_BYTES};

/// Layers, each with its file.
type Members = Vec<(Arc<Layer>, Arc<ExtentFile>)>;

impl LayerCache {
    /// Brings those of `layers` that lie side by side on the disk into memory, for a reader that is
    /// about to ask for all their tables. Those of `others` that share their bundles come with them.
    pub async fn load_bundled<'a>(
        self: &Arc<Self>,
        layers: impl Iterator<Item = &'a Arc<Layer>>,
        others: impl Iterator<Item = &'a Arc<Layer>>,
    ) {
        let is_wanted =
            |it: &&Arc<Layer>| it.bytes <= TINY_LAYER_BYTES && self.table_cached(it).is_none();
        let mut wanted = layers.filter(is_wanted);
        let (Some(first), Some(second)) = (wanted.next(), wanted.next()) else { return };
        // A tenant's readers nearly always lack the same layers, so only the first of them looks.
        let load = || {
            let layers = [first, second].into_iter().chain(wanted).cloned().collect();
            self.clone().load_bundles(layers, others.filter(is_wanted).cloned().collect()).map(Ok)
        };
        let tenant = first.object.namespace.tenant.clone();
        let _ = self.bundle_loads.join(tenant, &Handle::current(), load).await;
    }

    async fn load_bundles(self: Arc<Self>, layers: Vec<Arc<Layer>>, mut others: Vec<Arc<Layer>>) {
        let needed = BTreeSet::from_iter(layers.iter().map(|layer| layer.id));
        others.retain(|layer| !needed.contains(&layer.id));
        let mut bundles = BTreeMap::<_, Members>::new();
        for (layer, file) in self.files_of([layers, others].concat()) {
            if let Some(slot) = file.slot.filter(|_| file.bytes == layer.bytes)
                && (needed.contains(&layer.id) || bundles.contains_key(&slot.bundle))
            {
                bundles.entry(slot.bundle).or_default().push((layer, file));
            }
        }
        join_all(bundles.into_values().map(|members| self.load_members(members))).await;
    }

    /// Those that are on the disk, each of which is counted as read.
    fn files_of(&self, layers: Vec<Arc<Layer>>) -> Members {
        let extents: Vec<_> = layers.iter().map(|layer| Extent::at(layer, 0)).collect();
        let mut extent_table = self.disk_cache.extent_table();
        let file_of = |(layer, extent): (_, Extent)| {
            let ExtentLocation::Disk(file) = extent_table.location(extent.key) else { return None };
            extent_table.record_read(&extent, 0);
            Some((layer, file))
        };
        layers.into_iter().zip(extents).filter_map(file_of).collect()
    }

    async fn load_members(&self, mut members: Members) {
        members.sort_by_key(|(_, file)| file.offset());
        let end = members.iter().map(|(_, file)| file.offset() + file.bytes).max();
        let (Some((_, first)), Some(end)) = (members.first(), end) else { return };
        let Ok(all) =
            self.disk_cache.read(first.clone(), 0..end - first.offset(), Priority::Reader).await
        else {
            return;
        };
        for (layer, file) in &members {
            let bytes = &all[(file.offset() - first.offset()) as usize..][..file.bytes as usize];
            let tail = layer.tail().start;
            let Ok(table) = Table::decode(layer.id, tail, &bytes[tail as usize..]) else {
                continue;
            };
            let table = self.memory.insert_table(layer.id, table);
            let blocks = check_all_blocks(layer, &table, bytes);
            for (number, block) in (0..).zip(blocks.unwrap_or_default()) {
                self.memory.insert_block(&table, number, &block);
            }
        }
    }
}
