//! Postpones the eviction of a layer while reads that have waited for its table are unfinished.
//!
//! A cold read waits for a layer's table, and only then asks for blocks. When many reads wait for one
//! table, the whole layer is downloaded for them. Their threads resume them one after another, so the
//! download can finish before the last of them has asked for its block. An eviction at that moment
//! would make those reads fetch the layer again.
//!
//! A guard does not stop the disk cache from evicting an extent to make room for another.

use std::collections::HashMap;

use parking_lot::Mutex;
use tidewell_layer::{Layer, LayerId};

use crate::cache::LayerCache;

/// The layers that have at least one [`LayerGuard`].
#[derive(Default)]
pub struct Guards(Mutex<HashMap<LayerId, Guarded>>);

#[derive(Default)]
struct Guarded {
    guards: usize,
    is_eviction_postponed: bool,
}

/// While this exists, [`LayerCache::evict`] leaves the layer where it is. The last guard of a layer
/// starts the eviction that was postponed.
#[must_use]
pub struct LayerGuard<'a> {
    cache: &'a LayerCache,
    layer: &'a Layer,
}

impl Guards {
    /// Leaves the eviction of `layer` to its last guard. Returns false if it has no guard.
    pub fn postpone_eviction(&self, layer: LayerId) -> bool {
        self.0.lock().get_mut(&layer).map(|it| it.is_eviction_postponed = true).is_some()
    }

    /// Returns true if that was the layer's last guard, and an eviction was postponed.
    fn release(&self, layer: LayerId) -> bool {
        let mut layers = self.0.lock();
        let guarded = layers.get_mut(&layer).expect("an entry outlives its guards");
        guarded.guards -= 1;
        guarded.guards == 0 && layers.remove(&layer).is_some_and(|it| it.is_eviction_postponed)
    }
}

impl LayerCache {
    /// A read takes this before it waits for a layer's table, and keeps it until it has its blocks.
    pub fn guard<'a>(&'a self, layer: &'a Layer) -> LayerGuard<'a> {
        self.guards.0.lock().entry(layer.id).or_default().guards += 1;
        LayerGuard { cache: self, layer }
    }
}

impl Drop for LayerGuard<'_> {
    fn drop(&mut self) {
        if self.cache.guards.release(self.layer.id) {
            // This only starts the removal of the files, which a background task carries out.
            drop(self.cache.evict(self.layer));
        }
    }
}
