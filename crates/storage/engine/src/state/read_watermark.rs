//! The low-water mark of a tenant's reads: the oldest position near the tip that is being read.
//!
//! The page cache holds one version of each page, and a read can use that version only if it is not
//! newer than the read's position. So the cache is never advanced past this mark, in the way that a
//! multi-version database keeps what its oldest active snapshot needs. When reads fall behind, as
//! after a pause or on a lagging replica, the mark falls behind with them, and they stay cache hits.
//!
//! In an overload, a few reads are late all the time. The memtables that are kept for these *stragglers*
//! would take the cache from all other reads, whose misses would then prolong the overload.
//!
//! The mark is only a hint, and no answer depends on it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_types::Lsn;
use tokio::time::Instant;

/// A read holds the mark down for between one and two windows of this length.
pub const WINDOW: Duration = Duration::from_millis(200);
/// A read that is less than this far behind the tip always counts. One that is more than twice as
/// far behind is a read of history, which the page cache does not wait for.
const LATE_READ_LIMIT: Duration = Duration::from_secs(5);
/// A read is late if it is between one and two of these periods behind the tip, or more.
const LATE_PERIOD: Duration = Duration::from_millis(400);
/// Late reads are stragglers once fewer than one read in this many has been late for [`STRAGGLING_PERIODS`].
const READS_PER_STRAGGLER: u64 = 4;
/// The backlog of a pause gets this long to begin draining.
const STRAGGLING_PERIODS: u32 = 10;

pub struct ReadWatermark {
    /// The lowest position that was read in the present window, or the tip at its beginning.
    present: AtomicU64,
    /// The same for the window before.
    previous: AtomicU64,
    /// Reads below this position are not counted.
    history_below: AtomicU64,
    /// Reads below this position are late, and this many have been in the present period.
    late_below: AtomicU64,
    late_reads: AtomicU64,
    clock: Mutex<Clock>,
}

struct Clock {
    window_began: Instant,
    /// An earlier tip, which becomes `history_below` when it is [`LATE_READ_LIMIT`] old.
    checkpoint: (Instant, Lsn),
    /// The time, the tip and the count of all reads at the start of the present [`LATE_PERIOD`].
    period_start: (Instant, Lsn, u64),
    /// How many periods in a row have had few late reads.
    straggling_periods: u32,
}

impl ReadWatermark {
    pub fn new(now: Instant, tip: Lsn) -> ReadWatermark {
        ReadWatermark {
            present: tip.0.into(),
            previous: tip.0.into(),
            history_below: tip.0.into(),
            late_below: 0.into(),
            late_reads: 0.into(),
            clock: Mutex::new(Clock {
                window_began: now,
                checkpoint: (now, tip),
                period_start: (now, tip, 0),
                straggling_periods: 0,
            }),
        }
    }

    /// Most calls write nothing, so the cores that read one tenant do not fight over the mark.
    #[inline]
    pub fn record_read(&self, lsn: Lsn, pages: usize) {
        if lsn.0 < self.history_below.load(Relaxed) {
            return;
        }
        if lsn.0 < self.present.load(Relaxed) {
            self.present.fetch_min(lsn.0, Relaxed);
        }
        if lsn.0 < self.late_below.load(Relaxed) {
            self.late_reads.fetch_add(pages as u64, Relaxed);
        }
    }

    /// The position below which only stragglers read, or 0. `reads` counts all the tenant's reads.
    /// It takes calls in every [`LATE_PERIOD`] to find stragglers, and a gap starts the search again.
    pub fn stragglers_below(&self, now: Instant, tip: Lsn, reads: u64) -> Lsn {
        let Clock { period_start, straggling_periods, .. } = &mut *self.clock.lock();
        if now >= period_start.0 + LATE_PERIOD {
            let (began, earlier_tip, earlier_reads) =
                std::mem::replace(period_start, (now, tip, reads));
            self.late_below.store(earlier_tip.0, Relaxed);
            let are_few = self.late_reads.swap(0, Relaxed) * READS_PER_STRAGGLER
                < reads.saturating_sub(earlier_reads);
            let goes_on = are_few && now < began + 4 * LATE_PERIOD;
            *straggling_periods = if goes_on { straggling_periods.saturating_add(1) } else { 0 };
        }
        Lsn(if *straggling_periods >= STRAGGLING_PERIODS {
            self.late_below.load(Relaxed)
        } else {
            0
        })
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
        }
        if now >= clock.checkpoint.0 + LATE_READ_LIMIT {
            let (_, earlier_tip) = std::mem::replace(&mut clock.checkpoint, (now, tip));
            self.history_below.store(earlier_tip.0, Relaxed);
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
            lag_ms.inspect(|&lag_ms| mark.record_read(Lsn(tip.saturating_sub(lag_ms)), 1));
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
        assert_eq!(trail_ms(Some(4000)), (4200, 4399));
        assert_eq!(trail_ms(Some(11_000)), (200, 399));
    }

    /// When stragglers are first found, if one read in `reads_per_late` is 2 s behind the tip.
    fn stragglers_found_at_ms(reads_per_late: u64) -> Option<u64> {
        let began = Instant::now();
        let mark = ReadWatermark::new(began, Lsn(0));
        (0..30_000).find(|&tip| {
            let now = began + Duration::from_millis(tip);
            mark.tick(now, Lsn(tip));
            mark.record_read(Lsn(tip.saturating_sub(2000)), 1);
            mark.stragglers_below(now, Lsn(tip), tip * reads_per_late) > Lsn(0)
        })
    }

    #[test]
    fn late_reads_are_stragglers_only_once_they_have_been_few_for_seconds() {
        assert_eq!([1, 3, 20].map(stragglers_found_at_ms), [None, None, Some(4000)]);
    }

    #[test]
    fn a_pause_does_not_move_the_mark_past_the_reads_before_it() {
        let began = Instant::now();
        let mark = ReadWatermark::new(began, Lsn(0));
        mark.tick(began + WINDOW, Lsn(100));
        mark.record_read(Lsn(90), 1);
        mark.tick(began + 20 * WINDOW, Lsn(5000));
        assert_eq!(mark.get(), Lsn(90));
    }
}
