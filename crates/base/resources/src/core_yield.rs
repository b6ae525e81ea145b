//! Offers a background thread's core to the read threads, unless they would keep it for long.
//!
//! Linux charges a thread that yields for the whole of its turn. Beside threads that never sleep, a
//! background thread then waits 10 to 20 ms after every few hundred microseconds of work. Every task
//! in its queue waits too, among them other tenants' reads of the store, which need several turns.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::Instant;

/// Readers that keep a core for longer than a tick of the scheduler want all of it.
const LONG_YIELD: Duration = Duration::from_millis(5);
/// After a long yield, the thread takes the share that its weight gives it for this long.
const PAUSE: Duration = Duration::from_millis(100);
/// Each yield gives up the rest of a turn, so work in short steps would otherwise get next to no time.
const SHORTEST_RUN: Duration = Duration::from_micros(200);

static IS_BEHIND: AtomicBool = AtomicBool::new(false);

/// Says whether the process's background work is behind, and so needs its whole share of the cores.
pub fn set_background_behind(is_behind: bool) {
    IS_BEHIND.store(is_behind, Relaxed);
}

/// [`yield_core`] for work that cannot tell by itself whether it is urgent, such as an upload.
pub fn yield_core_unless_behind() {
    if !IS_BEHIND.load(Relaxed) {
        yield_core();
    }
}

/// Yields the calling thread's core, unless it has only just done so, or a recent yield has lasted long.
pub fn yield_core() {
    thread_local!(static PAUSED_UNTIL: Cell<Option<Instant>> = const { Cell::new(None) });
    PAUSED_UNTIL.with(|until| yield_unless_paused(until, Instant::now, std::thread::yield_now));
}

fn yield_unless_paused(
    paused_until: &Cell<Option<Instant>>,
    now: impl Fn() -> Instant,
    yield_now: impl FnOnce(),
) {
    let began = now();
    if paused_until.get().is_none_or(|until| until <= began) {
        yield_now();
        let ended = now();
        paused_until
            .set(Some(ended + if ended - began > LONG_YIELD { PAUSE } else { SHORTEST_RUN }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_yield_pauses_yielding_for_long() {
        let (clock, paused_until) = (Cell::new(Instant::now()), Cell::new(None));
        let pass = |time| clock.set(clock.get() + time);
        let yields = |lasts| {
            pass(SHORTEST_RUN);
            let before = clock.get();
            yield_unless_paused(&paused_until, || clock.get(), || pass(lasts));
            clock.get() > before
        };
        assert!(yields(LONG_YIELD) && yields(LONG_YIELD) && yields(2 * LONG_YIELD));
        pass(PAUSE / 2);
        assert!(!yields(LONG_YIELD));
        pass(PAUSE / 2);
        assert!(yields(LONG_YIELD) && yields(LONG_YIELD));
    }
}
