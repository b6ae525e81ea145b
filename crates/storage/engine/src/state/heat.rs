//! What one attachment knows of its hot pages. The jobs in [`heat`](crate::heat) work on it.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use tidewell_index::{HeatVersion, Index};
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::state::heat_tally::Tally;

pub struct Heat {
    pub tally: Mutex<Tally>,
    /// The stored map that the tally includes, if that is known. Held while the map is replaced.
    pub stored: tokio::sync::Mutex<Option<HeatVersion>>,
    /// How many evictions there have been, and how many of them the stored map knows of.
    pub evictions: AtomicU64,
    pub evictions_published: AtomicU64,
    pub prefetch_began: AtomicBool,
    pub prefetch_called_off: CancellationToken,
    pub prefetching: TaskTracker,
    /// The number of the last index whose newest layers were all on the disk.
    pub filled_index: AtomicU64,
    /// It has one permit until the first page has been preloaded.
    pub preload_turns: Semaphore,
    pub has_preloaded: AtomicBool,
}

impl Heat {
    /// For the attachment that wrote `index`, and lasts until `ended`.
    pub fn new(index: &Index, ended: &CancellationToken) -> Heat {
        let is_first_attachment = index.generation() == index.namespace().created;
        let prefetching = TaskTracker::new();
        prefetching.close();
        Heat {
            tally: Mutex::new(Tally::new()),
            stored: tokio::sync::Mutex::new(is_first_attachment.then_some(HeatVersion::ABSENT)),
            evictions: AtomicU64::new(0),
            evictions_published: AtomicU64::new(0),
            prefetch_began: AtomicBool::new(false),
            prefetch_called_off: ended.child_token(),
            prefetching,
            filled_index: AtomicU64::new(0),
            preload_turns: Semaphore::new(1),
            has_preloaded: AtomicBool::new(false),
        }
    }

    /// Returns once no prefetch of this attachment can put anything more on the disk.
    pub async fn stop_prefetch(&self) {
        self.prefetch_called_off.cancel();
        self.prefetching.wait().await;
    }

    pub fn owes_clearing(&self) -> bool {
        self.evictions.load(Ordering::Relaxed) > self.evictions_published.load(Ordering::Relaxed)
    }
}
