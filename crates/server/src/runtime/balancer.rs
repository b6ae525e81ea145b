//! How busy each thread that reads is, and when a connection should move to another.
//!
//! A connection stays on one thread, so that a read wakes no other. But one compute's connection can
//! carry a thousand times what the next does. So connections leave a busy thread, one at a time, for as
//! long as that evens things out. In the end the busiest has a thread nearly to itself.
//!
//! Nothing leaves a thread that is not busy. Spreading reads wakes more threads, which costs a quarter more.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

const MEMORY: Duration = Duration::from_millis(100);
/// A move must lower the greater of the two loads by this share of it, or chance would keep them moving.
const LEAST_GAIN: f32 = 0.1;
/// A thread compares itself with the others no more often than this.
const LOOK_PERIOD: Duration = Duration::from_micros(500);

/// What a read costs on top if it needs a file.
pub const WORK_PER_MISS: usize = 6;

/// Work a second, lately. A request counts as one, and so does each of its pages.
#[derive(Clone, Copy)]
pub struct Rate {
    value: f32,
    as_of: Instant,
}

impl Rate {
    pub fn zero(now: Instant) -> Rate {
        Rate { value: 0.0, as_of: now }
    }

    fn at(self, now: Instant) -> f32 {
        self.value * (-now.saturating_duration_since(self.as_of).div_duration_f32(MEMORY)).exp()
    }

    fn add(&mut self, now: Instant, more: f32) {
        *self = Rate { value: (self.at(now) + more).max(0.0), as_of: now };
    }
}

/// What a connection should do about the load of its thread. Threads go by their numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Advice {
    Stay,
    MoveTo(usize),
    /// It is too much for any one thread, so all of them should take turns to build its pages.
    Share,
}

/// One thread's rate, and when it last looked at the others.
#[repr(align(128))]
pub struct Load(Mutex<(Rate, Instant)>);

impl Load {
    pub fn new(now: Instant) -> Load {
        Load(Mutex::new((Rate::zero(now), now)))
    }

    /// Counts `work` of a connection of this thread, and now and then says what that should do. If it
    /// should move, its rate has been handed over.
    pub fn record_work<'a>(
        &self,
        connection: &mut Rate,
        work: usize,
        is_busy: bool,
        now: Instant,
        all: impl Iterator<Item = &'a Load>,
    ) -> Option<Advice> {
        let more = work as f32 / MEMORY.as_secs_f32();
        connection.add(now, more);
        let own = {
            let (rate, looked_at) = &mut *self.0.lock();
            rate.add(now, more);
            if !is_busy {
                return Some(Advice::Stay);
            } else if now < *looked_at + LOOK_PERIOD {
                return None;
            }
            *looked_at = now;
            rate.value
        };
        // Another thread may be stopped while it holds its lock, and is then no place to go.
        let rate_of = |(at, load): (_, &'a Load)| Some((load.0.try_lock()?.0.at(now), at, load));
        let (idlest, at, other) =
            all.enumerate().filter_map(rate_of).min_by(|a, b| a.0.total_cmp(&b.0))?;
        if idlest + connection.value < own * (1.0 - LEAST_GAIN) {
            other.0.try_lock()?.0.add(now, connection.value);
            self.0.lock().0.add(now, -connection.value);
            return Some(Advice::MoveTo(at));
        }
        let is_too_much = connection.value > 0.7 * own && idlest < 0.7 * own;
        Some(if is_too_much { Advice::Share } else { Advice::Stay })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs connections with these rates on four threads for three seconds, dealt out in turn.
    /// Returns the threads' rates at the end, and how many moves there were in the last second.
    fn settle(rates: &[u32], are_busy: bool) -> ([u32; 4], u32) {
        let (began, mut random) = (Instant::now(), fastrand::Rng::with_seed(1));
        let loads = [(); 4].map(|()| Load::new(began));
        let mut connections =
            Vec::from_iter((0..rates.len()).map(|at| (at % 4, Rate::zero(began))));
        let (mut moves, total) = (0, rates.iter().sum::<u32>());
        let ends = Vec::from_iter(
            rates.iter().scan(0, |sum, rate| Some(*sum + rate).inspect(|&it| *sum = it)),
        );
        for request in 0..3 * total {
            let (now, lot) =
                (began + Duration::from_secs(request.into()) / total, random.u32(..total));
            let (thread, rate) = &mut connections[ends.partition_point(|&end| end <= lot)];
            if let Some(Advice::MoveTo(other)) =
                loads[*thread].record_work(rate, 1, are_busy, now, loads.iter())
            {
                (*thread, moves) = (other, moves + u32::from(request > 2 * total));
            }
        }
        let mut threads = [0; 4];
        connections.iter().zip(rates).for_each(|((thread, _), rate)| threads[*thread] += rate);
        (threads, moves)
    }

    #[test]
    fn small_connections_leave_the_thread_of_a_large_one_and_then_stay_put() {
        let mut rates = vec![100; 1000];
        (rates[0], rates[4]) = (45_000, 20_000);
        let (threads, moves) = settle(&rates, true);
        assert!(threads.iter().all(|&rate| rate < 48_000), "{threads:?}");
        assert!(moves < 30, "{moves}");
    }

    #[test]
    fn a_connection_that_fills_a_thread_alone_is_shared_only_while_another_has_room() {
        for (others, expected) in [(100, Advice::Share), (8000, Advice::Stay)] {
            let now = Instant::now();
            let (loads, mut rate) = ([Load::new(now), Load::new(now)], Rate::zero(now));
            loads[1].record_work(&mut Rate::zero(now), others, false, now, loads.iter());
            let advice =
                loads[0].record_work(&mut rate, 8000, true, now + LOOK_PERIOD, loads.iter());
            assert_eq!(advice, Some(expected));
        }
    }

    #[test]
    fn nothing_moves_while_no_thread_is_busy() {
        assert_eq!(settle(&[10_000, 10, 10, 10, 10_000], false), ([20_000, 10, 10, 10], 0));
    }
}
