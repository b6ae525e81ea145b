//! Takes the cores from the read threads while they keep compaction from catching up.
//!
//! Once the deltas have outgrown the disk, reads cost so much that the read threads never run out of work.
//! Their weight would then starve the compaction that makes reads cheap again, and only root may change
//! a thread's weight back and forth. So they sleep instead, and their queues shed the excess fairly.
//!
//! Compaction that waits for the disk or the store gains nothing by that, so it is done only while
//! background tasks wait long for a thread.

use std::time::Duration;

use tokio::runtime::Handle;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

const PERIOD: Duration = Duration::from_millis(200);
/// The background runtime is starved if a task needs this long for two turns.
const LONG_WAIT: Duration = Duration::from_millis(10);
/// Throttling relieves that at once, so it goes on for this long after the last sign of it.
const HOLD: Duration = Duration::from_secs(2);
/// A throttled thread works for one to two ticks of its timer, and then sleeps.
const TICK: Duration = Duration::from_millis(1);
const SLEEP: Duration = Duration::from_millis(8);

/// Throttles the threads of `readers` whenever compaction `is_overdue` and `background` is starved.
pub async fn throttle_when_needed(
    readers: Vec<Handle>,
    background: Handle,
    is_overdue: impl Fn() -> bool,
) {
    let (mut throttle, mut sleepers) = (Throttle::default(), Vec::new());
    loop {
        sleep(PERIOD).await;
        let is_overdue = is_overdue();
        let is_starved =
            is_overdue && timeout(LONG_WAIT, background.spawn(yield_now())).await.is_err();
        if !throttle.is_due(Instant::now(), is_overdue, is_starved) {
            sleepers.clear();
        } else if sleepers.is_empty() {
            tracing::info!("slowing reads until compaction has caught up");
            sleepers
                .extend(readers.iter().map(|it| AbortOnDropHandle::new(it.spawn(sleep_mostly()))));
        }
    }
}

async fn sleep_mostly() {
    loop {
        std::thread::sleep(SLEEP);
        sleep(TICK).await;
    }
}

#[derive(Default)]
struct Throttle {
    starved_at: Option<Instant>,
}

impl Throttle {
    fn is_due(&mut self, now: Instant, is_overdue: bool, is_starved: bool) -> bool {
        self.starved_at = is_starved.then_some(now).or(self.starved_at);
        is_overdue && self.starved_at.is_some_and(|at| now < at + HOLD)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_are_slowed_only_while_overdue_compaction_has_lately_lacked_cores() {
        let (mut throttle, now) = (Throttle::default(), Instant::now());
        assert!(!throttle.is_due(now, true, false));
        assert!(throttle.is_due(now, true, true));
        assert!(throttle.is_due(now + PERIOD, true, false));
        assert!(!throttle.is_due(now + PERIOD, false, false));
        assert!(!throttle.is_due(now + HOLD, true, false));
    }
}
