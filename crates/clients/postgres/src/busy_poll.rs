//! Looks for the kernel's next request for a moment, before a thread goes to sleep.
//!
//! The kernel sends one write to a file at a time, and asks for the file's size after each. So the
//! round trip limits a bulk load and the eviction of buffers, and most of it is the time that a
//! sleeping core takes to wake. `journal/postgres.md` has the figures.

use std::os::fd::{AsFd, OwnedFd};
use std::sync::OnceLock;
use std::thread;
use std::time::{Duration, Instant};

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use parking_lot::Mutex;

/// Enough for the writer to wake, and to fill its next page.
const LONGEST_POLL: Duration = Duration::from_micros(150);

#[derive(Default)]
pub struct BusyPoll {
    /// The mount's `/dev/fuse`.
    pub device: OnceLock<OwnedFd>,
    /// One polling thread is enough.
    poller: Mutex<()>,
}

impl BusyPoll {
    /// Returns once a request is waiting, or none has come in time. Any other thread that wants the
    /// core gets it.
    pub fn await_request(&self) {
        let (Some(device), Some(_poller)) = (self.device.get(), self.poller.try_lock()) else {
            return;
        };
        let (began, mut polled) =
            (Instant::now(), [PollFd::new(device.as_fd(), PollFlags::POLLIN)]);
        while poll(&mut polled, PollTimeout::ZERO) == Ok(0) && began.elapsed() < LONGEST_POLL {
            thread::yield_now();
        }
    }
}
