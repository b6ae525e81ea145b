//! The queue of flushed extents that wait for the disk.
//!
//! Until its layer is uploaded, an extent is in memory anyway, and its write waits for as long as it
//! takes. Afterwards the write only fills a cache. It may then keep its memory while the log has no
//! use for that, and is dropped otherwise, so that no append ever waits for the disk.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tidewell_resources::Meter;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio_util::sync::CancellationToken;

pub(crate) struct WriteBehind {
    /// Writes wait here, where they can still be dropped.
    turns: Semaphore,
    /// What the waiting writes of uploaded layers keep.
    droppable: Meter,
    /// The most that they may keep. A further one is let in only up to half of it.
    room_bytes: AtomicU64,
    overdrawn: Notify,
}

impl WriteBehind {
    pub fn new(writes_in_flight: usize) -> WriteBehind {
        WriteBehind {
            turns: Semaphore::new(writes_in_flight),
            droppable: Meter::default(),
            room_bytes: AtomicU64::new(u64::MAX),
            overdrawn: Notify::new(),
        }
    }

    /// Sets what the waiting writes of uploaded layers may keep, and drops them if they keep more.
    /// `unused_bytes` does not include what they keep now.
    pub fn set_room(&self, unused_bytes: i64, most_bytes: u64) {
        let kept_bytes = self.droppable.bytes();
        let room_bytes = kept_bytes.saturating_add_signed(unused_bytes).min(most_bytes);
        self.room_bytes.store(room_bytes, Relaxed);
        if kept_bytes > room_bytes {
            self.overdrawn.notify_waiters();
        }
    }

    /// Waits for the turn of a write that keeps `bytes`. `None` if it is to be dropped.
    pub async fn turn(
        &self,
        bytes: u64,
        uploaded: &CancellationToken,
    ) -> Option<SemaphorePermit<'_>> {
        let dropped = async {
            uploaded.cancelled().await;
            let (overdrawn, _kept) = (self.overdrawn.notified(), self.droppable.charge(bytes));
            if self.droppable.bytes() <= self.room_bytes.load(Relaxed) / 2 {
                overdrawn.await;
            }
        };
        tokio::select! { biased; turn = self.turns.acquire() => turn.ok(), () = dropped => None }
    }
}
