//! Measures how busy each read thread is, and decides when a connection moves to another.
//!
//! A connection stays on one thread, so that a read wakes no other thread. But one compute's
//! connection can carry a thousand times the load of the next. So connections leave a busy thread,
//! one at a time, for as long as that evens the load out. In the end the busiest connection has a
//! thread nearly to itself. This is the only way in which reads move between threads.
//!
//! Nothing leaves a thread that is not busy, because waking more threads costs more processor time.

use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The time constant of the moving averages.
const AVERAGE_OVER: Duration = Duration::from_millis(100);
/// A thread is busy if its connections' turns take this share of its time. Waking up and polling
/// for events come on top of that.
const BUSY: f32 = 0.5;
/// A move must lower the greater of the two loads by this share, or chance would keep them moving.
const LEAST_GAIN: f32 = 0.1;
/// A thread compares itself with the others no more often than this.
const COMPARISON_PERIOD: Duration = Duration::from_micros(500);

/// The share of one core that a thread or a connection has used lately, as an exponentially
/// weighted moving average.
#[derive(Clone, Copy)]
pub struct BusyShare {
    share: f32,
    as_of: Instant,
}

impl BusyShare {
    pub fn idle(now: Instant) -> BusyShare {
        BusyShare { share: 0.0, as_of: now }
    }

    fn at(self, now: Instant) -> f32 {
        let age = now.saturating_duration_since(self.as_of);
        self.share * (-age.div_duration_f32(AVERAGE_OVER)).exp()
    }

    fn add(&mut self, now: Instant, share: f32) {
        *self = BusyShare { share: (self.at(now) + share).max(0.0), as_of: now };
    }
}

/// How busy one thread is, and when it last compared itself with the others.
#[repr(align(128))]
pub struct ThreadLoad {
    state: Mutex<(BusyShare, Instant)>,
}

impl ThreadLoad {
    pub fn new(now: Instant) -> ThreadLoad {
        ThreadLoad { state: Mutex::new((BusyShare::idle(now), now)) }
    }

    /// Counts one `turn` of a connection on this thread. If the connection should move, this returns
    /// the position in `all` of its new thread, to which its load has already been transferred.
    pub fn record_turn<'a, All: Iterator<Item = &'a ThreadLoad>>(
        &self,
        connection: &mut BusyShare,
        Range { start, end: now }: Range<Instant>,
        all: impl FnOnce() -> All,
    ) -> Option<usize> {
        let share = (now - start).div_duration_f32(AVERAGE_OVER);
        connection.add(now, share);
        let own = {
            let (busy, compared_at) = &mut *self.state.lock();
            busy.add(now, share);
            if busy.share < BUSY || now < *compared_at + COMPARISON_PERIOD {
                return None;
            }
            *compared_at = now;
            busy.share
        };
        // Another thread may be descheduled while it holds its lock, and is then no place to go.
        let share_of =
            |(at, load): (_, &'a Self)| Some((load.state.try_lock()?.0.at(now), at, load));
        let others = all().enumerate().filter_map(share_of);
        let (idlest, at, other) = others.min_by(|a, b| a.0.total_cmp(&b.0))?;
        if idlest + connection.share >= own * (1.0 - LEAST_GAIN) {
            return None;
        }
        other.state.try_lock()?.0.add(now, connection.share);
        self.state.lock().0.add(now, -connection.share);
        Some(at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TURN: Duration = Duration::from_micros(15);

    /// Runs connections with these rates on four threads for three seconds, dealt out in turn.
    /// Returns the threads' rates at the end, and how many moves there were in the last second.
    fn settle(rates: &[u32]) -> ([u32; 4], u32) {
        let (began, mut random) = (Instant::now(), fastrand::Rng::with_seed(1));
        let loads = [began; 4].map(ThreadLoad::new);
        let mut connections =
            Vec::from_iter((0..rates.len()).map(|at| (at % loads.len(), BusyShare::idle(began))));
        let (mut moves, total) = (0, rates.iter().sum::<u32>());
        let ends = Vec::from_iter(
            rates.iter().scan(0, |sum, rate| Some(*sum + rate).inspect(|&it| *sum = it)),
        );
        for request in 0..3 * total {
            let now = began + Duration::from_secs(request.into()) / total;
            let lot = random.u32(..total);
            let (thread, busy) = &mut connections[ends.partition_point(|&end| end <= lot)];
            if let Some(other) = loads[*thread].record_turn(busy, now..now + TURN, || loads.iter())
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
        let (threads, moves) = settle(&rates);
        assert!(threads.iter().all(|&rate| rate < 48_000), "{threads:?}");
        assert!(moves < 30, "{moves}");
    }

    #[test]
    fn nothing_moves_while_no_thread_is_busy() {
        assert_eq!(settle(&[10_000, 10, 10, 10, 10_000]), ([20_000, 10, 10, 10], 0));
    }
}
