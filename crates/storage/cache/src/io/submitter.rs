//! The threads that give the reads in the [rings](super::uring) to the disk.
//!
//! Whoever submits a read sleeps in the kernel while the device's queue is full, so a read thread must
//! not. The kernel also completes a read on the thread that submitted it.
//!
//! On a large server several rings share a submitter that has a core to itself. It keeps its caches warm,
//! and takes several reads for each wake-up and for each notification of the device.
//!
//! Each ring also has a submitter of its own, on its read thread's core. That one serves on a small
//! server, and whenever the shared one is behind. It usually runs when the read thread goes to sleep. A
//! read thread that has more to do yields to it, since the kernel would let it wait for the next tick.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::mpsc::{self, TryRecvError};
use std::thread::{self, Thread};

use rustix::thread::sched_getaffinity;

/// A shared submitter is behind if it has this many rings to serve, which take it about 0.1 ms.
const LONG_QUEUE: usize = 5;

/// A thread that submits reads of the disk. It ends with the last clone.
#[derive(Clone)]
pub struct Submitter {
    /// A ring waits in at most one place of one queue.
    queue: mpsc::Sender<Arc<RingHandle>>,
    /// Includes the ring that is being submitted.
    queue_length: Arc<AtomicUsize>,
    /// Dropped after `queue`, so that the thread then finds that closed.
    waker: ThreadWaker,
}

#[derive(Clone)]
struct ThreadWaker(Thread);

impl Drop for ThreadWaker {
    fn drop(&mut self) {
        self.0.unpark();
    }
}

struct RingHandle {
    descriptor: OwnedFd,
    is_queued: AtomicBool,
}

impl Submitter {
    /// The thread inherits the caller's cores and priority, and then calls `on_start`.
    pub fn start(on_start: impl FnOnce() + Send + 'static) -> io::Result<Submitter> {
        let (queue, rings) = mpsc::channel::<Arc<RingHandle>>();
        let queue_length = Arc::<AtomicUsize>::default();
        let length = queue_length.clone();
        let handle = thread::Builder::new().name("submitter".into()).spawn(move || {
            on_start();
            // A receiver that blocked would make all senders take a lock, and hold it while they wake this thread.
            loop {
                match rings.try_recv() {
                    Ok(ring) => {
                        ring.submit();
                        length.fetch_sub(1, Relaxed);
                    }
                    Err(TryRecvError::Empty) => thread::park(),
                    Err(TryRecvError::Disconnected) => return,
                }
            }
        })?;
        Ok(Submitter { queue, queue_length, waker: ThreadWaker(handle.thread().clone()) })
    }
}

/// Tells a submitter that one ring has entries.
pub struct Doorbell {
    ring: Arc<RingHandle>,
    shared: Option<Submitter>,
    own: Submitter,
    /// Whether `own` can run only where the ring's thread does.
    shares_core: bool,
    /// Whether `own` was the last to be told.
    has_used_own: bool,
}

impl Doorbell {
    /// Must be called on the thread that owns the ring with this `descriptor`.
    pub fn new(descriptor: OwnedFd, shared: Option<Submitter>) -> io::Result<Doorbell> {
        Ok(Doorbell {
            ring: Arc::new(RingHandle { descriptor, is_queued: false.into() }),
            shared,
            own: Submitter::start(|| ())?,
            shares_core: sched_getaffinity(None).is_ok_and(|cores| cores.count() == 1),
            has_used_own: false,
        })
    }

    /// Never waits. Entries that the kernel cannot take now stay in the ring until the next call.
    pub fn ring(&mut self) {
        if !self.ring.is_queued.swap(true, AcqRel) {
            let shared =
                self.shared.as_ref().filter(|it| it.queue_length.load(Relaxed) < LONG_QUEUE);
            self.has_used_own = shared.is_none();
            let submitter = shared.unwrap_or(&self.own);
            submitter.queue_length.fetch_add(1, Relaxed);
            let _ = submitter.queue.send(self.ring.clone());
            submitter.waker.0.unpark();
        }
    }

    /// Lets the ring's own submitter run now, if it is waiting for this thread's core to submit reads or
    /// to complete some.
    pub fn give_way(&self, has_reads_to_complete: bool) {
        if self.shares_core
            && self.has_used_own
            && (has_reads_to_complete || self.ring.is_queued.load(Relaxed))
        {
            thread::yield_now();
        }
    }
}

impl RingHandle {
    #[expect(unsafe_code, reason = "the library submits only for the thread that owns the ring")]
    fn submit(&self) {
        // This acquires the entries of every call that found the ring queued.
        self.is_queued.swap(false, AcqRel);
        let ring = self.descriptor.as_raw_fd();
        // SAFETY: the call is given no memory. The ring's owner answers for what its entries point to.
        unsafe { libc::syscall(libc::SYS_io_uring_enter, ring, u32::MAX, 0, 0, 0usize, 0usize) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shared_submitter_that_is_behind_is_passed_over_and_no_ring_is_queued_twice() {
        let (queue, rings) = mpsc::channel();
        let waker = ThreadWaker(thread::current());
        let held_up = Submitter { queue, queue_length: Arc::default(), waker };
        for earlier in 0..LONG_QUEUE + 2 {
            let descriptor = tempfile::tempfile().unwrap().into();
            let mut doorbell = Doorbell::new(descriptor, Some(held_up.clone())).unwrap();
            doorbell.ring();
            doorbell.ring();
            assert_eq!(doorbell.has_used_own, earlier >= LONG_QUEUE);
        }
        assert_eq!(rings.try_iter().count(), LONG_QUEUE);
    }
}
