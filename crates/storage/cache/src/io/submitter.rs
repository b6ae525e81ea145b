//! The thread that gives the reads in one [ring](super::uring) to the disk.
//!
//! Whoever submits a read sleeps in the kernel while the device's queue is full, so a read thread must
//! not. The kernel also completes a read on the thread that submitted it.
//!
//! A submitter inherits its read thread's cores and priority. In a virtual machine, waking a thread on
//! another core costs 5 µs and a switch on the same core about one, and a read takes three of those.
//! It usually runs when the read thread goes to sleep. A read thread that has more to do yields to it,
//! since the kernel would let it wait for the next tick, 4 ms later.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{AcqRel, Relaxed, Release};
use std::thread::{self, Thread};

use rustix::thread::sched_getaffinity;

/// The thread ends when this is dropped.
pub struct Submitter {
    requests: Arc<Requests>,
    thread: Thread,
    /// Whether it can run only where the thread that started it does.
    shares_core: bool,
}

#[derive(Default)]
struct Requests {
    submit: AtomicBool,
    stop: AtomicBool,
}

impl Submitter {
    /// Must be called on the thread that owns the `ring`.
    pub fn start(ring: OwnedFd) -> io::Result<Submitter> {
        let requests = Arc::<Requests>::default();
        let asked = requests.clone();
        let handle = thread::Builder::new().name("submitter".into()).spawn(move || {
            while !asked.stop.load(Relaxed) {
                if asked.submit.swap(false, AcqRel) { submit(&ring) } else { thread::park() }
            }
        })?;
        let shares_core = sched_getaffinity(None).is_ok_and(|cores| cores.count() == 1);
        Ok(Submitter { requests, thread: handle.thread().clone(), shares_core })
    }

    /// Tells it that the ring has entries, and never waits. Those that the kernel cannot take now stay
    /// in the ring until the next call.
    pub fn wake(&self) {
        self.requests.submit.store(true, Release);
        self.thread.unpark();
    }

    /// Lets it run now, if it is waiting for this thread's core to submit reads or to complete some.
    pub fn give_way(&self, has_reads_to_complete: bool) {
        if self.shares_core && (has_reads_to_complete || self.requests.submit.load(Relaxed)) {
            thread::yield_now();
        }
    }
}

impl Drop for Submitter {
    fn drop(&mut self) {
        self.requests.stop.store(true, Relaxed);
        self.thread.unpark();
    }
}

#[expect(unsafe_code, reason = "the library submits only for the thread that owns the ring")]
fn submit(ring: &OwnedFd) {
    let ring = ring.as_raw_fd();
    // SAFETY: the call is given no memory. The ring's owner answers for what its entries point to.
    unsafe { libc::syscall(libc::SYS_io_uring_enter, ring, u32::MAX, 0, 0, 0usize, 0usize) };
}
