//! A thread that gives the reads in several [rings](super::uring) to the disk.
//!
//! Whoever submits a read sleeps in the kernel while the device's queue is full, so a read thread must
//! not. The kernel's own workers could, but each read then wakes one of dozens, on whichever core it
//! finds. One thread keeps its caches warm, takes many reads for each wake-up, and can be given a core.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering::AcqRel};
use std::sync::{Arc, mpsc};
use std::thread;

use rustix::thread::{Pid, gettid};

/// A thread that submits read threads' reads of the disk. It ends with its last clone and its last ring.
#[derive(Clone)]
pub struct DiskSubmitter {
    /// Holds each ring at most once.
    queue: mpsc::Sender<Arc<RingHandle>>,
    thread: Pid,
}

struct RingHandle {
    descriptor: OwnedFd,
    is_queued: AtomicBool,
}

/// Tells a submitter that one ring has entries.
pub struct Doorbell {
    submitter: DiskSubmitter,
    ring: Arc<RingHandle>,
}

impl DiskSubmitter {
    /// Starts the thread, which calls `on_start` first.
    pub fn start(on_start: impl FnOnce() + Send + 'static) -> io::Result<DiskSubmitter> {
        let (queue, rings) = mpsc::channel::<Arc<RingHandle>>();
        let (started, has_started) = mpsc::channel();
        thread::Builder::new().name("submitter".into()).spawn(move || {
            on_start();
            let _ = started.send(gettid());
            rings.iter().for_each(|ring| ring.submit());
        })?;
        Ok(DiskSubmitter { queue, thread: has_started.recv().map_err(io::Error::other)? })
    }

    /// The kernel's id of its thread.
    pub fn thread(&self) -> Pid {
        self.thread
    }

    pub(crate) fn doorbell(self, descriptor: OwnedFd) -> Doorbell {
        let ring = Arc::new(RingHandle { descriptor, is_queued: false.into() });
        Doorbell { submitter: self, ring }
    }
}

impl Doorbell {
    /// Never waits. Entries that the kernel cannot take now stay in the ring until the next call.
    pub fn ring(&self) {
        if !self.ring.is_queued.swap(true, AcqRel) {
            let _ = self.submitter.queue.send(self.ring.clone());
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
