//! Bandwidth. A transfer books each chunk's time on a schedule, and sleeps until that has passed.
//!
//! The schedule, not the sleep, keeps the rate: timers are a millisecond coarse, but a transfer that
//! wakes late finds its next chunk due that much sooner.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::faults::{Faults, delay};

/// The most time that a schedule makes up for, and so the largest burst after a pause.
const CATCH_UP: Duration = Duration::from_millis(10);
/// A shorter wait is not slept, since the timer would lengthen it. It stays on the schedule.
const TIMER_TICK: Duration = Duration::from_millis(1);
const MIN_CHUNK_BYTES: usize = 1 << 10;
const MAX_CHUNK_BYTES: usize = 256 << 10;
/// Chunks shrink at low rates to take about this long, so that bytes still flow evenly.
const CHUNK_S: f64 = 0.004;

/// When everything booked so far will have been sent.
struct Schedule(Instant);

impl Schedule {
    fn book(&mut self, now: Instant, time: Duration) -> Instant {
        self.0 = self.0.max(now.checked_sub(CATCH_UP).unwrap_or(now)) + time;
        self.0
    }
}

/// One direction of one client's link, shared by its transfers.
pub struct Link(Mutex<LinkSchedules>);

struct LinkSchedules {
    all: Schedule,
    short: Schedule,
}

impl Default for Link {
    fn default() -> Self {
        let now = Instant::now();
        Self(Mutex::new(LinkSchedules { all: Schedule(now), short: Schedule(now) }))
    }
}

impl Link {
    /// Books a chunk that is `fullness` of a whole one, and says when it is due.
    ///
    /// Whole chunks go in turn. A short one would wait a whole round for its few bytes that way, so
    /// it waits only its fraction of the round, as if packets were interleaved. The second schedule
    /// keeps a flood of short chunks to the link's rate.
    fn book(&self, now: Instant, time: Duration, fullness: f64) -> Instant {
        let mut schedules = self.0.lock();
        let in_turn = schedules.all.book(now, time);
        if fullness >= 1.0 {
            return in_turn;
        }
        let fair = now + in_turn.saturating_duration_since(now).mul_f64(fullness);
        fair.max(schedules.short.book(now, time))
    }
}

/// The pace of one request's body.
pub struct Transfer {
    schedule: Schedule,
    conn_mb_s: f64,
    link_mb_s: f64,
    chunk_bytes: usize,
}

impl Transfer {
    pub fn start(faults: &Faults) -> Self {
        let &Faults { conn_mb_s, link_mb_s, .. } = faults;
        let limits = [conn_mb_s, link_mb_s].into_iter().filter(|mb_s| *mb_s > 0.0);
        let chunk_bytes = (limits.fold(f64::INFINITY, f64::min) * 1e6 * CHUNK_S) as usize;
        let chunk_bytes = chunk_bytes.clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
        Self { schedule: Schedule(Instant::now()), conn_mb_s, link_mb_s, chunk_bytes }
    }

    /// The most to pass at once.
    pub fn chunk_bytes(&self) -> usize {
        self.chunk_bytes
    }

    /// Waits until `bytes` more have crossed `link`.
    pub async fn pass(&mut self, bytes: usize, link: &Link) {
        let time_at = |mb_s: f64| delay(bytes as f64 / (mb_s * 1e6));
        let now = Instant::now();
        let mut due = now;
        if self.conn_mb_s > 0.0 {
            due = self.schedule.book(now, time_at(self.conn_mb_s));
        }
        if self.link_mb_s > 0.0 {
            let fullness = bytes as f64 / self.chunk_bytes as f64;
            due = due.max(link.book(now, time_at(self.link_mb_s), fullness));
        }
        if due > now + TIMER_TICK {
            tokio::time::sleep_until(due).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    /// How long `bytes` take at a cloud store's rates, in seconds of the paused clock.
    async fn send(mut bytes: usize, link: &Link) -> f64 {
        let start = Instant::now();
        let mut transfer = Transfer::start(&Faults::cloud());
        while bytes > 0 {
            let chunk = bytes.min(transfer.chunk_bytes());
            transfer.pass(chunk, link).await;
            bytes -= chunk;
        }
        start.elapsed().as_secs_f64()
    }

    fn assert_near(seconds: f64, expected: f64) {
        assert!((seconds / expected - 1.0).abs() < 0.02, "{seconds} s instead of {expected} s");
    }

    #[tokio::test(start_paused = true)]
    async fn one_request_gets_its_own_bandwidth() {
        assert_near(send(256_000_000, &Link::default()).await, 256.0 / 90.0);
    }

    #[tokio::test(start_paused = true)]
    async fn large_transfers_share_the_link_evenly_and_do_not_hold_up_a_small_one() {
        let link = Link::default();
        let large = join_all((0..100).map(|_| send(25_000_000, &link)));
        let small = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            send(8192, &link).await
        };
        let (large, small) = tokio::join!(large, small);
        large.into_iter().for_each(|seconds| assert_near(seconds, 2.0));
        assert!(small <= 0.002, "{small} s");
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_small_transfers_is_held_to_the_link_too() {
        let link = Link::default();
        let times = join_all((0..25_000).map(|_| send(50_000, &link))).await;
        assert_near(times.into_iter().fold(0.0, f64::max), 1.0);
    }
}
