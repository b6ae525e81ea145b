//! A timer good to microseconds. Tokio's own rounds to the millisecond, which is a read's whole
//! allowance.

use std::io;
use std::os::fd::OwnedFd;

use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::io::unix::AsyncFd;

pub(super) struct Timer(AsyncFd<OwnedFd>);

impl Timer {
    #[expect(unsafe_code, reason = "Tokio has no safe way to wait on a descriptor")]
    pub fn new() -> io::Result<Timer> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: an `OwnedFd` keeps its one descriptor open for as long as it lives.
        Ok(Timer(unsafe { AsyncFd::register(timer) }?))
    }

    /// Waits until `time` on the monotonic clock.
    ///
    /// Returns early if the timer fails, which leaves its caller polling the clock.
    pub async fn sleep_until(&self, time: f64) {
        let it_value = Timespec { tv_sec: time as i64, tv_nsec: (time.fract() * 1e9) as _ };
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        if time::timerfd_settime(&self.0, TimerfdTimerFlags::ABSTIME, &once).is_ok()
            && let Ok(mut expired) = self.0.readable().await
        {
            // Setting the timer again resets its count, so that need not be read.
            expired.clear_ready();
        }
    }
}
