//! Knows which layers a reader in this process may hold although no current index names them.
//!
//! It belongs to the process and not to an attachment, because a reader can outlive one.

use std::sync::{Arc, Weak};

use foldhash::HashMap;
use parking_lot::Mutex;
use tidewell_layer::Layer;

/// The layers that are being watched.
#[derive(Default)]
pub struct Pins(Mutex<Watched>);

#[derive(Default)]
struct Watched {
    /// By [`Layer::key`].
    layers: HashMap<String, Weak<Layer>>,
    /// Layers that nobody holds are forgotten when there are this many entries.
    prune_at: usize,
}

impl Pins {
    /// Starts to watch layers, which must happen before a sweep can take them for orphans.
    pub fn watch(&self, layers: &[Arc<Layer>]) {
        let Watched { layers: watched, prune_at } = &mut *self.0.lock();
        if watched.len() >= *prune_at {
            watched.retain(|_, layer| layer.strong_count() > 0);
            *prune_at = (2 * watched.len()).max(1024);
            watched.shrink_to(*prune_at);
        }
        watched.extend(layers.iter().map(|layer| (layer.key(), Arc::downgrade(layer))));
    }

    /// Stops watching layers that a confirmed index names. The commit that drops one watches it again.
    pub fn forget(&self, layers: &[Arc<Layer>]) {
        let watched = &mut self.0.lock().layers;
        for layer in layers {
            let key = layer.key();
            // A later attachment may have dropped the layer already, and watches its own copy.
            if watched.get(&key).is_some_and(|it| it.as_ptr() == Arc::as_ptr(layer)) {
                watched.remove(&key);
            }
        }
    }

    /// Whether a reader holds the watched layer with this key.
    pub fn is_held(&self, key: &str) -> bool {
        self.0.lock().layers.get(key).is_some_and(|layer| layer.strong_count() > 0)
    }
}
