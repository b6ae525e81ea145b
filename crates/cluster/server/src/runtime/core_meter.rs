//! Measures how much of its core a thread gets, from the time that the kernel has kept it waiting.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::Instant;

/// A measurement spans many of the kernel's time slices.
pub const MEASURE_OVER: Duration = Duration::from_millis(100);
/// The [speed] of a thread that never gets its core.
pub const LEAST_SPEED: f32 = 0.1;

/// For how long a thread had run, and had been ready to run without a core.
#[derive(Clone, Copy)]
struct Reading {
    at: Instant,
    ran: Duration,
    waited: Duration,
}

thread_local!(static LAST: Cell<Option<Reading>> = const { Cell::new(None) });

/// The [speed] of the calling thread since its last measurement, if another is due.
pub fn measure_speed(now: Instant) -> Option<f32> {
    let last = LAST.get();
    if last.is_some_and(|last| now < last.at + MEASURE_OVER) {
        return None;
    }
    // A reading that fails counts no waits, and the next one is then ignored.
    let (ran, waited) = read_times().unwrap_or((Duration::MAX, Duration::MAX));
    LAST.set(Some(Reading { at: now, ran, waited }));
    let last = last.filter(|_| waited < Duration::MAX)?;
    Some(speed(now - last.at, ran.checked_sub(last.ran)?, waited.checked_sub(last.waited)?))
}

/// A thread's *speed* is 1 unless it has waited for its core for longer than it has run, which the
/// server's own threads do not cause. It is then about its share of the core.
///
/// Waits of under a tenth of the `elapsed` time never count, since waking up takes a thread with little
/// to do longer than its work does.
pub fn speed(elapsed: Duration, ran: Duration, waited: Duration) -> f32 {
    ran.max(elapsed.mul_f32(LEAST_SPEED)).div_duration_f32(waited).min(1.0)
}

fn read_times() -> Option<(Duration, Duration)> {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    let mut times = text.split(' ').map_while(|it| it.parse().ok()).map(Duration::from_nanos);
    Some((times.next()?, times.next()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_long_waits_that_exceed_the_work_lower_the_speed() {
        let ms = Duration::from_millis;
        let speeds = [(0, 0), (1, 9), (55, 45), (20, 80), (0, 100)]
            .map(|(ran, waited)| (100.0 * speed(ms(100), ms(ran), ms(waited))).round());
        assert_eq!(speeds, [100.0, 100.0, 100.0, 25.0, 10.0]);
    }

    #[test]
    fn a_thread_is_measured_once_in_each_period() {
        let (now, has_times) = (Instant::now(), read_times().is_some());
        let times = [0, 1, 2, 3, 4].map(|halves| now + MEASURE_OVER * halves / 2);
        let measured = times.map(|at| measure_speed(at).is_some());
        assert_eq!(measured, [false, false, has_times, false, has_times]);
    }
}
