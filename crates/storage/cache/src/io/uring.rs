//! Reads from the disk through an `io_uring` that belongs to the thread.
//!
//! A read that goes to a pool wakes two other threads on its way. Here the thread that wants the
//! bytes puts the read in its ring, together with any others that it has, and sees it complete among its
//! sockets' events. A thread with no ring, as where the kernel forbids them, uses the pool.
//!
//! A [`Submitter`] submits the reads. If this thread did, it would sleep inside the
//! submission whenever the device's queue was full, and with a disk that hangs it would answer nobody.
//!
//! A read takes no lock that other threads share. The watchdog hears only of those that are slow.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use io_uring::{IoUring, Probe, opcode, types};
use rustix::io::Errno;
use slab::Slab;
use tidewell_types::TenantName;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::disk::watchdog::{Call, Lane};
use crate::extent::ExtentFile;
use crate::io::aligned::AlignedBuffer;
use crate::io::demand::CountedRead;
use crate::io::fair_queue::FairQueue;
use crate::io::miss_queue::MissQueue;
use crate::io::queue::DiskQueue;
use crate::io::submitter::{Doorbell, Submitter};

/// More reads in the device would finish no sooner.
pub const DEPTH: usize = 24;
/// Beside a flood, so many more places are for tenants that have nothing queued.
const RESERVE: usize = 8;
const MAX_QUEUED: usize = 16_384;
/// A read is slow if it is in flight at two looks that are this far apart.
const LOOK_PERIOD: Duration = Duration::from_millis(50);

thread_local!(static RING: RefCell<Option<Ring>> = const { RefCell::new(None) });

/// Opens a file when its read's turn has come, so that a long queue holds no descriptors.
pub trait Opener {
    /// `None` if that might block.
    fn open_at_once(&self, file: &ExtentFile) -> Option<Arc<File>>;

    fn queue(&self) -> &Arc<DiskQueue>;
}

/// A read of part of a file. The ring owns it until it completes.
pub struct Transfer<Held = Arc<ExtentFile>> {
    pub opener: Arc<dyn Opener>,
    /// Keeps the file from being removed, except while the read is queued.
    pub file: Held,
    pub range: Range<u64>,
    pub sector_bytes: usize,
}

impl<Held> Transfer<Held> {
    fn holding<Other>(self, file: Other) -> Transfer<Other> {
        Transfer { opener: self.opener, file, range: self.range, sector_bytes: self.sector_bytes }
    }
}

/// What became of a transfer.
pub enum Outcome {
    Read(io::Result<Bytes>),
    /// It is for a thread that may block.
    Unopened(Arc<ExtentFile>),
}

type Reply = oneshot::Sender<Outcome>;

type Queued = (Transfer<Weak<ExtentFile>>, Reply);

struct Ring {
    uring: IoUring,
    doorbell: Doorbell,
    /// Whether it has entries that no submitter has been told of.
    has_new_entries: bool,
    /// Not yet given to the kernel, and with no buffer yet, so waiting here costs next to nothing.
    queue: MissQueue<Queued>,
    /// Wakes the ring's own task.
    queued: Arc<Notify>,
    /// Whether another task is [driving](drive_disk_reads) it.
    is_driven: bool,
    /// Whether a look for slow reads is to come.
    is_looking: bool,
    in_flight: Slab<InFlight>,
}

struct InFlight {
    /// Closed before the file may be removed, since the last close of a removed file writes to the disk.
    opened: Arc<File>,
    transfer: Transfer,
    _counted: CountedRead,
    has_been_seen: bool,
    /// Set once it is slow.
    call: Option<Call>,
    span: AlignedBuffer,
    /// Dropped if the disk stalls.
    reply: Option<Reply>,
}

/// Takes the thread's ring away when nothing serves it any more, so that no read waits for it.
struct Served;

impl Drop for Served {
    fn drop(&mut self) {
        let _ = RING.try_with(RefCell::take);
    }
}

/// Gives this thread a ring for as long as this runs. It must run on a runtime of one thread.
/// Its reads go to the `shared` submitter, if there is one.
#[expect(unsafe_code, reason = "registering a descriptor with the runtime")]
pub async fn serve_disk_reads(shared: Option<Submitter>) -> io::Result<()> {
    // The kernel frees the entries of a submission only at its end, when some may have completed.
    let entries = 2 * (DEPTH + RESERVE) as u32;
    // Since Linux 5.19 a completion need not interrupt a submitter that is busy.
    let polite = IoUring::builder().setup_coop_taskrun().setup_taskrun_flag().build(entries);
    let uring = polite.or_else(|_| IoUring::new(entries))?;
    // Linux 5.1 to 5.5 has rings that refuse every read, which would condemn every file.
    let mut probe = Probe::new();
    uring.submitter().register_probe(&mut probe)?;
    if !probe.is_supported(opcode::Read::CODE) {
        return Err(io::ErrorKind::Unsupported.into());
    }
    // SAFETY: `uring` keeps its descriptor open beyond this borrow.
    let descriptor = unsafe { BorrowedFd::borrow_raw(uring.as_raw_fd()) }.try_clone_to_owned()?;
    let doorbell = Doorbell::new(descriptor.try_clone()?, shared)?;
    // SAFETY: an `OwnedFd` is the same open descriptor for as long as the `AsyncFd` owns it.
    let completions = unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE)? };
    let queued = Arc::new(Notify::new());
    RING.set(Some(Ring {
        uring,
        doorbell,
        has_new_entries: false,
        queue: MissQueue::default(),
        queued: queued.clone(),
        is_driven: false,
        is_looking: false,
        in_flight: Slab::new(),
    }));
    let _served = Served;
    let mut look = pin!(sleep(LOOK_PERIOD));
    loop {
        tokio::select! {
            biased;
            () = &mut look, if with_ring(|ring| ring.is_looking) => {
                with_ring(Ring::look_for_slow_reads);
            }
            ready = completions.readable() => ready?.clear_ready(),
            () = queued.notified() => {}
        }
        with_ring(Ring::turn);
        if with_ring(|ring| ring.is_unwatched()) {
            with_ring(|ring| ring.is_looking = true);
            look.set(sleep(LOOK_PERIOD));
        }
    }
}

/// Hands out this thread's completed reads, does some `work`, and submits the reads that this has made.
///
/// The ring's own task does that once in each round of the thread's tasks. On a busy thread a round
/// takes milliseconds, and [`DEPTH`] reads a round are far fewer than the disk can do. So a task that
/// makes many reads does each of its turns through this, which also spares waking the ring's task.
pub fn drive_disk_reads<T>(work: impl FnOnce() -> T) -> T {
    RING.with_borrow_mut(|ring| ring.iter_mut().for_each(Ring::begin_driving));
    let outcome = work();
    RING.with_borrow_mut(|ring| ring.iter_mut().for_each(Ring::end_driving));
    outcome
}

/// Whether this thread's ring would serve a further read [in time](MissQueue::is_in_time), if it has one.
pub fn is_in_time(tenant: &TenantName, patience: Duration) -> Option<bool> {
    RING.with_borrow(|ring| Some(ring.as_ref()?.queue.is_in_time(tenant, patience)))
}

/// Whether this thread has given the disk all that it gives it at once.
pub fn is_full() -> bool {
    RING.with_borrow(|ring| ring.as_ref().is_some_and(|ring| ring.in_flight.len() >= DEPTH))
}

/// Whether [`read`] would take a transfer now.
pub fn has_room() -> bool {
    RING.with_borrow(|ring| ring.as_ref().is_some_and(|ring| ring.queue.reads().len() < MAX_QUEUED))
}

/// Queues a read, straight after [`has_room`]. Dropping the receiver is safe.
pub fn read(transfer: Transfer) -> oneshot::Receiver<Outcome> {
    let (reply, filled) = oneshot::channel();
    let (tenant, file) = (transfer.file.tenant.clone(), Arc::downgrade(&transfer.file));
    enqueue(tenant, (transfer.holding(file), reply));
    filled
}

fn with_ring<T>(act: impl FnOnce(&mut Ring) -> T) -> T {
    RING.with_borrow_mut(|ring| act(ring.as_mut().expect("the caller has seen the ring")))
}

fn enqueue(tenant: TenantName, queued: Queued) {
    with_ring(|ring| {
        match may_skip(ring.queue.reads(), ring.in_flight.len(), &tenant) {
            true => ring.start(queued),
            false => ring.queue.push(tenant, queued),
        }
        if !ring.is_driven {
            ring.queued.notify_one();
        }
    });
}

/// A read that queued behind a flood would wait for the device twice: for a place, and then in it.
fn may_skip<T>(queue: &FairQueue<T>, in_flight: usize, tenant: &TenantName) -> bool {
    if queue.len() == 0 {
        return in_flight < DEPTH;
    }
    let is_flooded = queue.len() >= RESERVE * queue.tenants();
    is_flooded && in_flight < DEPTH + RESERVE && queue.len_of(tenant) == 0
}

impl Ring {
    fn begin_driving(&mut self) {
        self.doorbell.give_way(self.uring.submission().taskrun());
        self.turn();
        self.is_driven = true;
    }

    fn end_driving(&mut self) {
        self.is_driven = false;
        self.turn();
        if self.is_unwatched() {
            self.queued.notify_one();
        }
    }

    /// Whether it has reads in flight that nobody would find to be slow.
    fn is_unwatched(&self) -> bool {
        !self.is_looking && !self.in_flight.is_empty()
    }

    /// Submits what is queued and hands out what has completed.
    ///
    /// Among hundreds of tenants, each takes several reads in its turn. A request that needs many files
    /// would otherwise wait for as many rounds, and keep its snapshot's memory for seconds.
    fn turn(&mut self) {
        self.hand_out_completed();
        let reads_per_turn = (self.queue.reads().tenants() / DEPTH).clamp(1, DEPTH);
        while self.in_flight.len() < DEPTH
            && let Some(queued) = self.queue.pop_in_turns_of(reads_per_turn)
        {
            self.start(queued);
        }
        if std::mem::take(&mut self.has_new_entries) {
            self.doorbell.ring();
        }
    }

    /// Prepares a read, which the next turn submits. There must be room for it in flight.
    #[expect(unsafe_code, reason = "the kernel writes to a buffer after the call has returned")]
    fn start(&mut self, (transfer, reply): Queued) {
        if reply.is_canceled() {
            return;
        }
        let Some(file) = transfer.file.upgrade() else {
            return drop(reply.send(Outcome::Read(Err(Errno::CANCELED.into()))));
        };
        let transfer = transfer.holding(file);
        let Some(opened) = transfer.opener.open_at_once(&transfer.file) else {
            return drop(reply.send(Outcome::Unopened(transfer.file)));
        };
        let descriptor = types::Fd(opened.as_raw_fd());
        let mut span = AlignedBuffer::around(transfer.range.clone(), transfer.sector_bytes);
        let target = &mut span.buffer[span.target.clone()];
        let read = opcode::Read::new(descriptor, target.as_mut_ptr(), target.len() as u32);
        let read = read.offset(span.offset).build();
        let number = self.in_flight.insert(InFlight {
            opened,
            _counted: transfer.opener.queue().count_read(),
            transfer,
            has_been_seen: false,
            call: None,
            span,
            reply: Some(reply),
        });
        let read = read.user_data(number as u64);
        // SAFETY: the buffer's heap memory and the descriptor stay in `in_flight`, untouched,
        // until the completion has been seen. A ring that is dropped before then leaks both.
        unsafe { self.uring.submission().push(&read) }.expect("it is as deep as `in_flight`");
        self.has_new_entries = true;
    }

    /// Tells the watchdog of slow reads. If the disk has stalled, all who wait go round it.
    fn look_for_slow_reads(&mut self) {
        self.is_looking = false;
        // The kernel leaves entries behind if it is short of memory.
        self.has_new_entries = !self.uring.submission().is_empty();
        self.hand_out_completed();
        for (_, read) in &mut self.in_flight {
            let watchdog = read.transfer.opener.queue().watchdog();
            if std::mem::replace(&mut read.has_been_seen, true) {
                read.call.get_or_insert_with(|| watchdog.begin(Lane::Reads));
            }
            if watchdog.have_reads_stalled() {
                (read.reply, self.queue) = (None, MissQueue::default());
            }
        }
    }

    fn hand_out_completed(&mut self) {
        for completion in self.uring.completion() {
            let InFlight { span, reply, .. } =
                self.in_flight.remove(completion.user_data() as usize);
            let Some(reply) = reply else { continue };
            let _ = reply.send(Outcome::Read(match usize::try_from(completion.result()) {
                Ok(filled) => span.into_wanted(filled),
                Err(_) => Err(io::Error::from_raw_os_error(-completion.result())),
            }));
        }
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        self.in_flight.drain().for_each(|it| std::mem::forget((it.span.buffer, it.opened)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reserve_is_for_a_floods_neighbours_and_not_for_a_general_overload() {
        let name = |number: usize| format!("t{number}").parse::<TenantName>().unwrap();
        let (mut queue, flood, calm) = (FairQueue::default(), name(0), name(1));
        assert!(may_skip(&queue, DEPTH - 1, &flood) && !may_skip(&queue, DEPTH, &flood));
        (0..DEPTH).for_each(|_| queue.push(flood.clone(), ()));
        assert!(may_skip(&queue, DEPTH, &calm) && !may_skip(&queue, DEPTH, &flood));
        assert!(!may_skip(&queue, DEPTH + RESERVE, &calm));
        (2..10).for_each(|other| queue.push(name(other), ()));
        assert!(!may_skip(&queue, DEPTH, &calm));
    }
}
