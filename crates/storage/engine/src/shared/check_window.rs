//! Bounds the head checks that a server has in flight.
//!
//! After a change of leader, thousands of tenants may need a check at once, and a store that
//! throttles would refuse most of them. So the window halves when the store refuses a check, and
//! grows slowly while it answers. Checks that somebody waits for go before the others.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{Mutex, Semaphore, SemaphorePermit};

/// At 30 ms each, this many check 4,000 tenants in a second.
const WIDEST: u32 = 128;
const NARROWEST: u32 = 8;
/// The window grows by one check for this many answers.
const ANSWERS_PER_STEP: u32 = 16;
/// A check takes these divided by the width, so that the window changes with no resizing.
const PERMITS: u32 = WIDEST * WIDEST;
/// A slower failure is a timeout. One tenant's keys can cause that, so it does not narrow the window.
const SLOWEST_REFUSAL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    /// A request or a commit is waiting for the check.
    Awaited,
    Background,
}

pub struct CheckWindow {
    /// Only the holder joins `line`, so an awaited check has at most one background check before it.
    background_line: Mutex<()>,
    line: Mutex<()>,
    permits: Semaphore,
    /// The width times [`ANSWERS_PER_STEP`].
    credit: AtomicU32,
}

/// The right to have one check in flight.
pub struct CheckPermit<'a> {
    window: &'a CheckWindow,
    _permits: SemaphorePermit<'a>,
}

impl Default for CheckWindow {
    fn default() -> CheckWindow {
        CheckWindow {
            background_line: Mutex::default(),
            line: Mutex::default(),
            permits: Semaphore::new(PERMITS as usize),
            credit: AtomicU32::new(WIDEST * ANSWERS_PER_STEP),
        }
    }
}

impl CheckWindow {
    pub async fn enter(&self, urgency: Urgency) -> CheckPermit<'_> {
        let _first_in_background = match urgency {
            Urgency::Awaited => None,
            Urgency::Background => Some(self.background_line.lock().await),
        };
        let _first = self.line.lock().await;
        let width = self.credit.load(Relaxed) / ANSWERS_PER_STEP;
        let permits = self.permits.acquire_many(PERMITS / width).await;
        CheckPermit { window: self, _permits: permits.expect("the semaphore is never closed") }
    }
}

impl CheckPermit<'_> {
    /// Adapts the window to how the check went.
    pub fn finish(self, is_answered: bool, took: Duration) {
        let adapt = |credit: u32| match is_answered {
            true => Some((credit + 1).min(WIDEST * ANSWERS_PER_STEP)),
            false if took < SLOWEST_REFUSAL => Some((credit / 2).max(NARROWEST * ANSWERS_PER_STEP)),
            false => None,
        };
        _ = self.window.credit.fetch_update(Relaxed, Relaxed, adapt);
    }
}
