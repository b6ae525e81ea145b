//! A bound on the log that many writers hold together.
//!
//! From half full the budget is *tight*, and every writer that holds more than a quarter of an
//! even share asks for a flush. The others hold less than a quarter of the budget between them, so
//! those flushes always end the tightness, and no request is spent on a writer that holds little.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use tokio::sync::Notify;

/// Memory for log that is not durable yet, shared by any writers of any clients.
///
/// While it is spent, all of them hold their users back. It can be overdrawn by the last append of
/// each thread.
#[derive(Clone, Debug)]
pub struct LogBudget(Arc<Totals>);

#[derive(Debug)]
struct Totals {
    limit_bytes: usize,
    held_bytes: AtomicUsize,
    writers: AtomicUsize,
    /// Cleared well below where it is set, since setting it wakes every writer that holds log.
    tight: AtomicBool,
    tightened: Notify,
    room: Notify,
}

impl LogBudget {
    /// A budget of this many bytes of encoded log.
    pub fn new(limit_bytes: usize) -> Self {
        LogBudget(Arc::new(Totals {
            limit_bytes: limit_bytes.max(1),
            held_bytes: AtomicUsize::new(0),
            writers: AtomicUsize::new(0),
            tight: AtomicBool::new(false),
            tightened: Notify::new(),
            room: Notify::new(),
        }))
    }

    /// What its writers hold now.
    pub fn held_bytes(&self) -> usize {
        self.0.held_bytes.load(SeqCst)
    }
}

/// One writer's membership of a budget.
#[derive(Debug)]
pub(super) struct Share(Arc<Totals>);

impl Drop for Share {
    fn drop(&mut self) {
        self.0.writers.fetch_sub(1, SeqCst);
    }
}

impl Share {
    pub fn of(budget: LogBudget) -> Self {
        budget.0.writers.fetch_add(1, SeqCst);
        Share(budget.0)
    }

    pub fn has_room(&self) -> bool {
        self.0.held_bytes.load(SeqCst) < self.0.limit_bytes
    }

    /// Notes that this writer now holds `after` bytes and not `before`.
    pub fn account(&self, before: usize, after: usize) {
        let Totals { limit_bytes, held_bytes, tight, tightened, room, .. } = &*self.0;
        if after > before {
            let total = held_bytes.fetch_add(after - before, SeqCst) + (after - before);
            if total >= limit_bytes / 2 && !tight.load(SeqCst) && !tight.swap(true, SeqCst) {
                tightened.notify_waiters();
            }
        } else if after < before {
            let previous = held_bytes.fetch_sub(before - after, SeqCst);
            if previous - (before - after) < limit_bytes / 3 {
                tight.store(false, SeqCst);
            }
            if previous >= *limit_bytes {
                room.notify_waiters();
            }
        }
    }

    /// Whether a writer that holds this much should ask for a flush.
    pub fn is_exceeded_by(&self, held_bytes: usize) -> bool {
        let Totals { limit_bytes, writers, tight, .. } = &*self.0;
        tight.load(SeqCst) && held_bytes > limit_bytes / 4 / writers.load(SeqCst)
    }

    /// Rung when the budget becomes tight.
    pub fn tightened(&self) -> &Notify {
        &self.0.tightened
    }

    /// Rung when a budget that was spent may have room.
    pub fn room(&self) -> &Notify {
        &self.0.room
    }
}
