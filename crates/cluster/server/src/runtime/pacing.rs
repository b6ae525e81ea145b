//! Lets the reads of a busy connection gather, so that its thread answers several in each round.
//!
//! A round costs the same wake-up, system calls and chain of cache misses whether it answers one read or
//! ten. So after a turn of a busy connection, a thread that has nothing left to do sleeps until
//! [`ROUND`] has passed since that turn began. A thread that has work never sleeps, and neither does
//! one whose connections are calm.
//!
//! A client that keeps only a few reads in flight sends more of them the sooner it is answered. Pacing
//! would slow it down, so it is given up for a while whenever the connection's rate falls under it.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::Instant;

/// The most that pacing adds to a hit. A miss can wait for two rounds.
const ROUND: Duration = Duration::from_micros(100);
/// Rates are measured over this long.
const WINDOW: Duration = Duration::from_millis(20);
/// A connection is busy if it brings this many reads in a window, which is 1.5 in a round.
const BUSY_READS: u32 = 300;
/// After its rate has fallen, a connection goes unpaced for at least this long...
const SHORTEST_PAUSE: Duration = Duration::from_millis(40);
/// ...and twice as long each time that this happens at once again, up to this long.
const LONGEST_PAUSE: Duration = Duration::from_millis(2560);

thread_local!(static NEXT_ROUND: Cell<Option<Instant>> = const { Cell::new(None) });

/// Sleeps until the next round, if a connection has asked for that. A read thread calls this whenever
/// it is about to wait for events.
pub fn wait_for_next_round() {
    if let Some(next_round) = NEXT_ROUND.take() {
        std::thread::sleep(next_round.saturating_duration_since(Instant::now()));
    }
}

/// Decides whether one connection is paced.
pub struct Pacer {
    window_began: Instant,
    reads: u32,
    /// While it is paced, the reads in the window before.
    earlier_reads: Option<u32>,
    pause: Duration,
    paused_until: Instant,
}

impl Pacer {
    pub fn new(now: Instant) -> Pacer {
        let pause = SHORTEST_PAUSE;
        Pacer { window_began: now, reads: 0, earlier_reads: None, pause, paused_until: now }
    }

    /// Counts a read that has arrived in the turn that began `now`, and paces the thread if need be.
    pub fn record_read(&mut self, now: Instant) {
        if self.is_paced_after_read(now) && NEXT_ROUND.get().is_none_or(|next| next <= now) {
            NEXT_ROUND.set(Some(now + ROUND));
        }
    }

    fn is_paced_after_read(&mut self, now: Instant) -> bool {
        if now >= self.window_began + WINDOW {
            let reads = self.reads as f32 * WINDOW.div_duration_f32(now - self.window_began);
            self.end_window(reads as u32, now);
        }
        self.reads += 1;
        self.earlier_reads.is_some()
    }

    fn end_window(&mut self, reads: u32, now: Instant) {
        match self.earlier_reads {
            Some(earlier) if reads < earlier - earlier / 4 => {
                self.paused_until = now + self.pause;
                self.pause = LONGEST_PAUSE.min(2 * self.pause);
            }
            Some(_) => self.pause = SHORTEST_PAUSE,
            None => {}
        }
        self.earlier_reads = (reads >= BUSY_READS && now >= self.paused_until).then_some(reads);
        (self.window_began, self.reads) = (now, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of 30 s for which a connection is paced. `gap` gives the time to its next read.
    fn paced_share(mut gap: impl FnMut(bool) -> Duration) -> f32 {
        let (began, whole) = (Instant::now(), Duration::from_secs(30));
        let (mut pacer, mut now, mut paced) = (Pacer::new(began), began, Duration::ZERO);
        while now < began + whole {
            let is_paced = pacer.is_paced_after_read(now);
            let gap = gap(is_paced);
            (now, paced) = (now + gap, paced + gap * is_paced.into());
        }
        paced.div_duration_f32(whole)
    }

    fn at_random(per_second: f32) -> impl FnMut(bool) -> Duration {
        let mut random = fastrand::Rng::with_seed(1);
        move |_| Duration::from_secs_f32(-(1.0 - random.f32()).ln() / per_second)
    }

    #[test]
    fn a_busy_connection_is_paced_and_a_calm_one_never_is() {
        assert!(paced_share(at_random(25_000.0)) > 0.99);
        assert_eq!(paced_share(at_random(10_000.0)), 0.0);
    }

    #[test]
    fn a_client_that_waits_for_its_answers_is_hardly_ever_paced() {
        for in_flight in [1, 4, 16] {
            let round_trip = |is_paced| if is_paced { ROUND } else { ROUND / 2 };
            let share = paced_share(|is_paced| round_trip(is_paced) / in_flight);
            assert!(share < 0.02, "{in_flight} in flight: {share}");
        }
    }
}
