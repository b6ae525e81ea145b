//! Notices that the machine has been suspended, so that leases from before can be ended.
//!
//! Leases run on the monotonic clock, which stops during a suspension. The boot clock runs on, and
//! the wall clock either runs on or is set right afterwards. All three tick at the same rate, so a
//! rise in either one's lead over the monotonic clock shows lost time. A wall clock that is stepped
//! forward looks the same, and costs each lease one renewal.

use std::fmt;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Smaller losses add up until they pass this, which is within the slack of the wait for a lease.
const TOLERANCE_NANOS: i64 = 10_000_000;
/// A measurement that took longer was interrupted, and is made again.
const LONGEST_MEASUREMENT_NANOS: i64 = TOLERANCE_NANOS / 10;

/// One of a machine's clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clock {
    /// `CLOCK_MONOTONIC`.
    Monotonic,
    /// `CLOCK_BOOTTIME`.
    Boot,
    /// `CLOCK_REALTIME`.
    Wall,
}

/// Reads each clock of a machine, in nanoseconds.
#[derive(Clone, Copy)]
pub struct Clocks(pub fn(Clock) -> i64);

impl Clocks {
    /// This machine's. They come through the C library, as those of [`Instant`] do.
    pub const SYSTEM: Clocks = Clocks(read_system_clock);
    /// Those of a machine that is never suspended, for a simulation.
    pub const NEVER_SUSPENDED: Clocks = Clocks(|_| 0);
}

/// The function's address would differ between two traces of one simulation.
impl fmt::Debug for Clocks {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Clocks")
    }
}

#[expect(unsafe_code, reason = "the standard library cannot read the boot clock")]
fn read_system_clock(clock: Clock) -> i64 {
    let id = match clock {
        Clock::Monotonic => libc::CLOCK_MONOTONIC,
        Clock::Boot => libc::CLOCK_BOOTTIME,
        Clock::Wall => libc::CLOCK_REALTIME,
    };
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for writes. The call cannot fail for these clocks.
    unsafe { libc::clock_gettime(id, &raw mut time) };
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

/// See the module's description.
#[derive(Debug)]
pub struct SuspendDetector {
    clocks: Clocks,
    /// The leads of the boot clock and the wall clock that have been accounted for.
    lead_nanos: [AtomicI64; 2],
    origin: Instant,
    /// When a suspension was last noticed, since `origin`, or `u64::MAX`.
    resumed_nanos: AtomicU64,
    accounting: Mutex<()>,
}

impl SuspendDetector {
    /// Notices the suspensions from now on.
    pub fn new(clocks: Clocks) -> SuspendDetector {
        SuspendDetector {
            clocks,
            lead_nanos: exact_leads(clocks).map(AtomicI64::new),
            origin: Instant::now(),
            resumed_nanos: AtomicU64::new(u64::MAX),
            accounting: Mutex::new(()),
        }
    }

    /// A time that is no earlier than the end of the last suspension, if there has been one. A lease
    /// that was asked for until then may have run out. It reads three clocks, and takes no lock
    /// unless one has jumped.
    pub fn last_resume(&self) -> Option<Instant> {
        let leads = leads_over(self.clocks.0(Clock::Monotonic), self.clocks);
        let has_moved =
            |(lead, known): (i64, &AtomicI64)| (lead - known.load(SeqCst)).abs() > TOLERANCE_NANOS;
        if leads.into_iter().zip(&self.lead_nanos).any(has_moved) {
            self.account_for_jumps();
        }
        let nanos = self.resumed_nanos.load(SeqCst);
        (nanos != u64::MAX).then(|| self.origin + Duration::from_nanos(nanos))
    }

    #[cold]
    fn account_for_jumps(&self) {
        let _only_thread = self.accounting.lock();
        for (lead, known) in exact_leads(self.clocks).into_iter().zip(&self.lead_nanos) {
            let jump = lead - known.load(SeqCst);
            // This is stored first, so that whoever finds the new lead also finds the suspension.
            if jump > TOLERANCE_NANOS / 2 {
                self.resumed_nanos.store(self.origin.elapsed().as_nanos() as u64, SeqCst);
            }
            if jump.abs() > TOLERANCE_NANOS / 2 {
                known.store(lead, SeqCst);
            }
        }
    }
}

/// A delay since `monotonic` was read makes the leads too high, so it hides no suspension.
fn leads_over(monotonic: i64, clocks: Clocks) -> [i64; 2] {
    [Clock::Boot, Clock::Wall].map(|clock| clocks.0(clock) - monotonic)
}

fn exact_leads(clocks: Clocks) -> [i64; 2] {
    loop {
        let began = clocks.0(Clock::Monotonic);
        let leads = leads_over(began, clocks);
        if clocks.0(Clock::Monotonic) - began <= LONGEST_MEASUREMENT_NANOS {
            return leads;
        }
    }
}
