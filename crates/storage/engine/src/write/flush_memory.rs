//! Bounds how far flushes take the log past its limit on memory.
//!
//! A flush copies its memtable into layers, and both stay in memory until it has finished. Appends have
//! reserved only the memtable, and the limit may have been cut since. Yet a flush cannot simply wait for
//! room, because only flushes make room. So while the log is over its limit, one large flush goes on at a
//! time, and the next waits until the first one's memtable has been freed.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tidewell_cache::EXTENT_BYTES;
use tokio::sync::OwnedMutexGuard;
use tokio::time::{sleep, timeout};

use crate::memtable::Memtable;
use crate::shared::context::Context;

const POLL: Duration = Duration::from_millis(5);
/// A memtable is normally retired and freed well within this time. A slow read can keep it for longer.
const FREEING_LIMIT: Duration = Duration::from_millis(250);

/// One flush's claim on memory for its copy.
pub struct FlushMemory<'a> {
    context: &'a Context,
    memtable: Weak<Memtable>,
    /// The limit on concurrent flushes already allows each of them one extent.
    is_large: bool,
    over_limit: Option<OwnedMutexGuard<()>>,
}

impl<'a> FlushMemory<'a> {
    pub fn new(context: &'a Context, memtable: &Arc<Memtable>) -> Self {
        let is_large = memtable.memory_bytes() > EXTENT_BYTES;
        FlushMemory { context, memtable: Arc::downgrade(memtable), is_large, over_limit: None }
    }

    /// Waits until the log is within its limit, or this is the one flush that may pass it.
    pub async fn wait_for_room(&mut self) {
        let context = self.context;
        let is_full = || context.needed_log_memory_bytes() > context.log_limit_bytes();
        if !self.is_large || self.over_limit.is_some() || !is_full() {
            return;
        }
        let mut turn = Box::pin(context.flush_over_limit.clone().lock_owned());
        while self.over_limit.is_none() && is_full() {
            self.over_limit = Box::pin(timeout(POLL, &mut turn)).await.ok();
        }
    }
}

impl Drop for FlushMemory<'_> {
    fn drop(&mut self) {
        let Some(turn) = self.over_limit.take() else { return };
        let memtable = std::mem::take(&mut self.memtable);
        self.context.background.spawn(async move {
            let freed = async {
                while memtable.strong_count() > 0 {
                    sleep(POLL).await;
                }
            };
            let _ = timeout(FREEING_LIMIT, freed).await;
            drop(turn);
        });
    }
}
