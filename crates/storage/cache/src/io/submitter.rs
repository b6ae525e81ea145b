//! The threads that give the reads in the [rings](super::uring) to the disk.
//!
//! Whoever submits a read sleeps in the kernel while the device's queue is full, so a read thread must
//! not. The kernel's own workers could, but each read then wakes one of dozens, on whichever core it finds.
//!
//! A ring goes to the first submitter whose queue is short. So one usually does all the work: it keeps its
//! caches warm, takes several reads for each wake-up, and can be given a core. One that is held up is passed over.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::mpsc::{self, TryRecvError};
use std::thread::{self, Thread};

/// This many rings take a submitter about 0.1 ms. The next one may have to wait longer for a core.
const SHORT_QUEUE: usize = 6;

/// The threads that submit read threads' reads of the disk. They end with the last clone and the last ring.
#[derive(Clone)]
pub struct DiskSubmitters(Arc<[Submitter]>);

struct Submitter {
    /// A ring waits in at most one place of one queue.
    queue: mpsc::Sender<Arc<RingHandle>>,
    /// Includes the ring that is being submitted.
    queue_length: Arc<AtomicUsize>,
    /// Dropped after `queue`, so that the thread then finds that closed.
    waker: ThreadWaker,
}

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

/// Tells a submitter that one ring has entries.
pub struct Doorbell {
    submitters: DiskSubmitters,
    ring: Arc<RingHandle>,
}

impl DiskSubmitters {
    /// Starts enough threads for so many `rings`. Each calls `on_start` first.
    pub fn start(
        rings: usize,
        on_start: impl FnOnce() + Clone + Send + 'static,
    ) -> io::Result<DiskSubmitters> {
        let all =
            (0..rings.div_ceil(SHORT_QUEUE).max(1)).map(|_| Submitter::start(on_start.clone()));
        all.collect::<io::Result<_>>().map(DiskSubmitters)
    }

    pub(crate) fn doorbell(self, descriptor: OwnedFd) -> Doorbell {
        let ring = Arc::new(RingHandle { descriptor, is_queued: false.into() });
        Doorbell { submitters: self, ring }
    }

    fn choose(&self) -> &Submitter {
        let (last, others) = self.0.split_last().expect("there is at least one");
        others.iter().find(|it| it.queue_length.load(Relaxed) < SHORT_QUEUE).unwrap_or(last)
    }
}

impl Submitter {
    fn start(on_start: impl FnOnce() + Send + 'static) -> io::Result<Submitter> {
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

impl Doorbell {
    /// Never waits. Entries that the kernel cannot take now stay in the ring until the next call.
    pub fn ring(&self) {
        if !self.ring.is_queued.swap(true, AcqRel) {
            let submitter = self.submitters.choose();
            submitter.queue_length.fetch_add(1, Relaxed);
            let _ = submitter.queue.send(self.ring.clone());
            submitter.waker.0.unpark();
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
    fn a_submitter_that_is_held_up_is_passed_over_and_no_ring_is_queued_twice() {
        let held_up = |()| {
            let (queue, rings) = mpsc::channel();
            let waker = ThreadWaker(thread::current());
            (Submitter { queue, queue_length: Arc::default(), waker }, rings)
        };
        let (all, queues): (Vec<_>, Vec<_>) = [(); 3].map(held_up).into_iter().unzip();
        let submitters = DiskSubmitters(all.into());
        for _ in 0..SHORT_QUEUE + 2 {
            let doorbell = submitters.clone().doorbell(tempfile::tempfile().unwrap().into());
            doorbell.ring();
            doorbell.ring();
        }
        let lengths = Vec::from_iter(queues.iter().map(|rings| rings.try_iter().count()));
        assert_eq!(lengths, [SHORT_QUEUE, 2, 0]);
    }
}
