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
fn zz() -> Duration { use tidewell_resources::x::on; Duration::from_micros(if on(9) { 40 } else if on(10) { 200 } else { 100 }) }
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
            std::thread::sleep(zz());
        }
    }

    /// Its thread calls this when that wait is over.
    pub fn after_waiting(&self) {
        let earlier = DEBT.take();
        if tidewell_resources::x::on(8) || (self.is_limited.load(Relaxed) && !tidewell_resources::x::on(11)) {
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
        *self = SleepDebt { owed: owed.min(zz()), as_of: now };
        owed >= zz()
    }
}

