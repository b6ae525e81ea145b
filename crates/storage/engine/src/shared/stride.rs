//! How many steps a compaction takes between two yields of its thread.
//!
//! The tasks of a busy thread get one poll each in a round, however long that is. A compaction's steps
//! are short, and only two large ones may run, so beside many flushes it gets next to none of the
//! processor. An urgent one therefore takes several steps at a time.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use tidewell_resources::PROCESS_MEMORY;

use crate::shared::context::Context;

/// These take 2 to 4 ms.
const URGENT_STEPS: u32 = 8;

#[derive(Default)]
pub struct Stride {
    is_urgent: AtomicBool,
    has_short_steps: AtomicBool,
    steps: AtomicU32,
}

impl Stride {
    pub fn set_urgent(&self, is_urgent: bool) {
        self.is_urgent.store(is_urgent, Relaxed);
    }

    /// For a job that only copies from memory, whose steps take under 100 µs.
    pub fn note_short_steps(&self) {
        self.has_short_steps.store(true, Relaxed);
    }

    /// Follows each step of a few hundred microseconds.
    pub async fn give_way(&self, context: &Context) {
        let steps = self.steps.fetch_add(1, Relaxed);
        let takes_several = self.is_urgent.load(Relaxed) || self.has_short_steps.load(Relaxed);
        match takes_several && !steps.is_multiple_of(URGENT_STEPS) {
            true => PROCESS_MEMORY.wait_for_room().await,
            false => context.give_way().await,
        }
    }
}
