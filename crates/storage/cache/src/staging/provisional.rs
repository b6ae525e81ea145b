//! Takes a new layer out of the cache again if the job that makes it does not succeed.
//!
//! A layer reaches the disk before any index names it, so an eviction that goes by the index cannot
//! find it. Its writes also outlive its job, so a file can appear after the job has ended.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use tidewell_layer::LayerId;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::Stage;
use crate::disk::cache::Disposal;
use crate::extent::ExtentKey;

/// What the staging of one layer has set in motion.
#[derive(Default)]
pub(super) struct Activity {
    /// How many extents the layer has so far.
    pub extents: AtomicU32,
    /// Everything that can still pin or write one of them.
    pub users: TaskTracker,
    /// Says that no upload needs the extents any more.
    pub uploaded: CancellationToken,
    /// Drops the writes that have not begun.
    pub drop_writes: CancellationToken,
}

/// Evicts its layer when it is dropped, unless [`Provisional::keep`] was called.
#[must_use]
pub struct Provisional {
    pub(super) stage: Arc<Stage>,
    pub(super) layer: LayerId,
    pub(super) activity: Option<Arc<Activity>>,
}

impl Provisional {
    /// Leaves the layer in the cache. Whoever evicts its tenant must now be able to find it.
    pub fn keep(mut self) {
        self.activity = None;
    }
}

impl Drop for Provisional {
    fn drop(&mut self) {
        let Some(activity) = self.activity.take() else { return };
        let (stage, layer) = (self.stage.clone(), self.layer);
        activity.drop_writes.cancel();
        activity.users.close();
        self.stage.background.spawn(async move {
            activity.users.wait().await;
            stage.memory.remove(layer);
            let numbers = 0..activity.extents.load(Relaxed);
            stage
                .disk_cache
                .evict(numbers.map(|number| ExtentKey { layer, number }), Disposal::Remove)
                .await;
        });
    }
}
