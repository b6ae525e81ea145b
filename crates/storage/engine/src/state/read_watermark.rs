//! The low-water mark of a tenant's reads: the oldest position near the tip that is being read.
//!
//! The page table keeps the versions above this mark, in the way that a multi-version database keeps
//! what its oldest active snapshot needs. When reads fall behind, as after a pause or on a lagging
//! replica, the mark falls behind with them, and they stay cache hits. It follows them only for a few
//! seconds, or in an overload the old versions would take the cache from all other reads.
//!
//! The mark is only a hint, and no answer depends on it.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_types::Lsn;
use tokio::time::Instant;

/// A read holds the mark down for between one and two windows of this length.
pub const WINDOW: Duration = Duration::from_millis(200);
/// A read that is further behind the tip than this many windows is a read of history, which the page
/// table does not wait for.
const LATE_WINDOWS: usize = 20;

pub struct ReadWatermark {
    /// The lowest position that was read in the present window, or the tip at its beginning.
    present: AtomicU64,
    /// The same for the window before.
    previous: AtomicU64,
    /// Reads below this position are not counted.
    history_below: AtomicU64,
    clock: Mutex<Clock>,
}

struct Clock {
    window_began: Instant,
    /// The tips at which the last [`LATE_WINDOWS`] windows began, oldest first.
    tips: VecDeque<Lsn>,
}

impl ReadWatermark {
    pub fn new(now: Instant, tip: Lsn) -> ReadWatermark {
        ReadWatermark {
            present: tip.0.into(),
            previous: tip.0.into(),
            history_below: tip.0.into(),
            clock: Mutex::new(Clock { window_began: now, tips: VecDeque::new() }),
        }
    }

    /// Most calls write nothing, so the cores that read one tenant do not fight over the mark.
    #[inline]
    pub fn record_read(&self, lsn: Lsn) {
        if lsn.0 < self.history_below.load(Relaxed) {
            return;
        }
        if lsn.0 < self.present.load(Relaxed) {
            self.present.fetch_min(lsn.0, Relaxed);
        }
    }

    pub fn get(&self) -> Lsn {
        Lsn(self.present.load(Relaxed).min(self.previous.load(Relaxed)))
    }

    /// Begins a new window if one is due. One call moves on by one window however much time has
    /// passed, so a process that was paused does not forget the reads from before the pause.
    pub fn tick(&self, now: Instant, tip: Lsn) {
        let mut clock = self.clock.lock();
        if now >= clock.window_began + WINDOW {
            clock.window_began = now;
            self.previous.store(self.present.swap(tip.0, Relaxed), Relaxed);
            if clock.tips.len() == LATE_WINDOWS {
                clock
                    .tips
                    .pop_front()
                    .inspect(|oldest| self.history_below.store(oldest.0, Relaxed));
            }
            clock.tips.push_back(tip);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The log grows by one position a millisecond for 30 s, and is read `lag_ms` behind its tip.
    /// Returns how far the mark was behind the tip in the last 10 s, at the least and at the most.
    fn trail_ms(lag_ms: Option<u64>) -> (u64, u64) {
        let began = Instant::now();
        let (mark, mut range) = (ReadWatermark::new(began, Lsn(0)), (u64::MAX, 0));
        for tip in 0..30_000 {
            mark.tick(began + Duration::from_millis(tip), Lsn(tip));
            lag_ms.inspect(|&lag_ms| mark.record_read(Lsn(tip.saturating_sub(lag_ms))));
            if tip > 20_000 {
                range = (range.0.min(tip - mark.get().0), range.1.max(tip - mark.get().0));
            }
        }
        range
    }

    #[test]
    fn the_mark_trails_the_latest_reader_by_one_to_two_windows_and_ignores_history() {
        assert_eq!(trail_ms(None), (200, 399));
        assert_eq!(trail_ms(Some(100)), (300, 499));
        assert_eq!(trail_ms(Some(3900)), (4100, 4299));
        assert_eq!(trail_ms(Some(4300)), (200, 399));
    }

    #[test]
    fn a_pause_does_not_move_the_mark_past_the_reads_before_it() {
        let began = Instant::now();
        let mark = ReadWatermark::new(began, Lsn(0));
        mark.tick(began + WINDOW, Lsn(100));
        mark.record_read(Lsn(90));
        mark.tick(began + 20 * WINDOW, Lsn(5000));
        assert_eq!(mark.get(), Lsn(90));
    }
}
