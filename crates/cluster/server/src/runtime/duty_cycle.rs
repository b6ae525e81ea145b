//! Makes a busy read thread answer in larger batches while the server is short of cores.
//!
//! Polling, receiving and sending cost about as much as one read does, however many reads they serve. A
//! thread that answers each read as soon as it can therefore fills its core at half of its capacity.
//! If it sleeps now and then, reads gather in its sockets, the same reads take far less time, and
//! background work gets the rest of the core. That delays reads, so it is done only in a shortage.
//!
//! A thread sleeps only when it has answered all that it has received. So one with a backlog never
//! does, and nor does one that is idle often enough anyway.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::Instant;

/// The kernel's timer slack adds up to 50 µs.
const SLEEP: Duration = Duration::from_micros(100);
/// A limited thread sleeps this long for each second of work.
const SLEEP_PER_WORK: f32 = 0.75;

thread_local!(static DEBT: Cell<Option<SleepDebt>> = const { Cell::new(None) });

/// Whether one read thread's duty cycle is limited.
#[derive(Default)]
pub struct DutyCycle {
    is_limited: AtomicBool,
}

impl DutyCycle {
    pub fn set_limited(&self, is_limited: bool) {
        self.is_limited.store(is_limited, Relaxed);
    }

    /// Its thread calls this when it has nothing left to do, before it waits for events.
    pub fn before_waiting(&self) {
        let Some(mut debt) = DEBT.get() else { return };
        let must_sleep = debt.end_work(Instant::now());
        DEBT.set(Some(debt));
        if must_sleep {
            std::thread::sleep(SLEEP);
        }
    }

    /// Its thread calls this when that wait is over.
    pub fn after_waiting(&self) {
        let earlier = DEBT.take();
        if self.is_limited.load(Relaxed) {
            DEBT.set(Some(SleepDebt::begin_work(earlier, Instant::now())));
        }
    }
}

/// The idle time that a thread owes for its recent work: a leaky bucket.
#[derive(Clone, Copy)]
struct SleepDebt {
    owed: Duration,
    as_of: Instant,
}

impl SleepDebt {
    fn begin_work(earlier: Option<SleepDebt>, now: Instant) -> SleepDebt {
        let owed = earlier.map_or(Duration::ZERO, |it| it.owed.saturating_sub(now - it.as_of));
        SleepDebt { owed, as_of: now }
    }

    /// Whether a sleep is due. One sleep settles any debt, so long turns lose little of their time.
    fn end_work(&mut self, now: Instant) -> bool {
        let owed = self.owed + (now - self.as_of).mul_f32(SLEEP_PER_WORK);
        *self = SleepDebt { owed: owed.min(SLEEP), as_of: now };
        owed >= SLEEP
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How often a thread sleeps in 1,000 rounds of so much work, each followed by so long a wait.
    fn sleeps(work_micros: u64, wait_micros: u64) -> u32 {
        let (mut now, mut debt, mut sleeps) = (Instant::now(), None, 0);
        for _ in 0..1000 {
            let begun = SleepDebt::begin_work(debt, now);
            let debt = debt.insert(begun);
            now += Duration::from_micros(work_micros);
            let slept = u32::from(debt.end_work(now));
            now += SLEEP * slept + Duration::from_micros(wait_micros);
            sleeps += slept;
        }
        sleeps
    }

    #[test]
    fn a_thread_sleeps_in_proportion_to_its_work_unless_it_is_idle_enough() {
        assert_eq!(sleeps(40, 0), 250);
        assert_eq!(sleeps(80, 0), 500);
        assert_eq!(sleeps(40, 31), 0);
        assert_eq!(sleeps(5000, 0), 1000);
    }
}
