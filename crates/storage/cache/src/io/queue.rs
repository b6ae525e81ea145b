//! The disk's queue: everything but a reader's small read waits here for a share of the device.
//!
//! A device serves what it has been given roughly in order, so each party's share of the bytes in
//! flight is its share of the device's time. The queue therefore bounds what each [`Class`] has in
//! flight, and needs to know neither the device's speed nor the time.
//!
//! - A transfer goes in pieces, one after another on one thread. A read waits for at most four of them.
//! - Once readers keep the device's queue long, pieces grow with it, so no class can be starved.
//! - What a class leaves unused goes to the others, and pieces are largest while nobody reads.
//! - Within a class, tenants take turns.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;
use tidewell_resources::{Charge, Meter};
use tidewell_types::TenantName;
use tokio::runtime::Handle;

use crate::disk::watchdog::{Call, Lane, Watchdog};
use crate::io::aligned::ALIGNMENT;
use crate::io::fair_queue::FairQueue;
use crate::io::file_system::FileSystem;

/// Two of these in flight take most of a device's bandwidth, and delay a read by about 0.1 ms.
const PIECE_BYTES: usize = 128 << 10;
pub const LARGEST_PIECE_BYTES: usize = 8 * PIECE_BYTES;
/// A small read takes a device about as long as transferring this much.
const READ_WORTH_BYTES: usize = 24 << 10;
/// Readers are absent once so many pieces have gone by without a read.
const IDLE_PIECES: u32 = 256;

/// Who a call is for. If all are busy, readers get half of the device and writes a quarter.
#[derive(Clone, Copy)]
pub enum Class {
    /// Writes, renames and removals.
    Change,
    /// Large reads of background work.
    Scan,
    /// Small reads of background work, which should not wait for whole scans.
    Lookup,
    /// Large reads of readers.
    Deep,
}

impl Class {
    pub fn of_background_read(bytes: u64) -> Class {
        if bytes <= READ_WORTH_BYTES as u64 { Class::Lookup } else { Class::Scan }
    }

    fn pieces_in_flight(self) -> usize {
        if matches!(self, Class::Change) { 2 } else { 1 }
    }
}

type Work = Box<dyn FnOnce(&mut Turn) + Send>;

/// The calls of one class. Each has a weight, which is what it has in flight at a time.
#[derive(Default)]
struct Share {
    waiting: FairQueue<(usize, Work)>,
    running_bytes: usize,
}

pub struct DiskQueue {
    files: Arc<dyn FileSystem>,
    shares: [Mutex<Share>; 4],
    /// Counts the readers' small reads that are in flight, and not bytes.
    reads: Meter,
    pieces_since_a_read: AtomicU32,
    watchdog: Arc<Watchdog>,
    background: Handle,
}

/// The right to call the disk, on a thread that may block.
pub struct Turn {
    queue: Arc<DiskQueue>,
    call: Call,
}

/// How many small changes run at once. Each takes a thread, and with tiny files those are busy in the
/// kernel. Many more of them than of `background` threads would take those threads' cores.
pub fn concurrent_changes(background: &Handle) -> usize {
    (2 * background.metrics().num_workers()).clamp(4, 16)
}

impl DiskQueue {
    pub fn new(
        files: Arc<dyn FileSystem>,
        watchdog: Arc<Watchdog>,
        background: Handle,
    ) -> Arc<DiskQueue> {
        let (shares, reads, pieces_since_a_read) = Default::default();
        Arc::new(DiskQueue { files, shares, reads, pieces_since_a_read, watchdog, background })
    }

    pub fn watchdog(&self) -> &Arc<Watchdog> {
        &self.watchdog
    }

    /// Counts a reader's small read, which does not wait here, for as long as the result lives.
    pub fn count_read(&self) -> Charge {
        self.pieces_since_a_read.store(0, Relaxed);
        self.reads.charge(1)
    }

    /// Runs a reader's small read at once, on a blocking thread of `runtime`.
    pub fn run_read(
        self: &Arc<Self>,
        runtime: &Handle,
        work: impl FnOnce(&mut Turn) + Send + 'static,
    ) {
        let (counted, mut turn) = (self.count_read(), self.turn(Lane::Reads));
        let read = move || {
            let _counted = counted;
            work(&mut turn);
        };
        self.files.run_read(runtime, Box::new(read));
    }

    /// Runs `work`, which transfers about `bytes` for `tenant`, when its turn has come.
    pub fn submit(
        self: &Arc<Self>,
        class: Class,
        tenant: TenantName,
        bytes: u64,
        work: impl FnOnce(&mut Turn) + Send + 'static,
    ) {
        let least_bytes = match class {
            Class::Change => 2 * PIECE_BYTES / concurrent_changes(&self.background),
            Class::Scan | Class::Lookup | Class::Deep => READ_WORTH_BYTES,
        };
        let weight = (bytes as usize).clamp(least_bytes, PIECE_BYTES);
        self.shares[class as usize].lock().waiting.push(tenant, (weight, Box::new(work)));
        self.dispatch(class);
    }

    /// The thread that ends a call starts the next, so the device never waits for a busy runtime.
    fn dispatch(self: &Arc<Self>, class: Class) {
        while let Some((weight, work)) = self.take_next(class) {
            let lane = if matches!(class, Class::Change) { Lane::Changes } else { Lane::Reads };
            let mut turn = self.turn(lane);
            let run = Box::new(move || {
                work(&mut turn);
                let Turn { queue, call } = turn;
                drop(call);
                queue.shares[class as usize].lock().running_bytes -= weight;
                queue.dispatch(class);
            });
            match lane {
                Lane::Reads => self.files.run_read(&self.background, run),
                Lane::Changes => self.files.run(&self.background, run),
            }
        }
    }

    fn take_next(&self, class: Class) -> Option<(usize, Work)> {
        let share = &mut *self.shares[class as usize].lock();
        let room_bytes = class.pieces_in_flight() * PIECE_BYTES - share.running_bytes;
        let (weight, work) = share.waiting.pop_if(|&(weight, _)| weight <= room_bytes)?;
        share.running_bytes += weight;
        Some((weight, work))
    }

    pub(crate) fn turn(self: &Arc<Self>, lane: Lane) -> Turn {
        Turn { queue: self.clone(), call: self.watchdog.begin(lane) }
    }

    fn next_piece_bytes(&self) -> usize {
        if self.pieces_since_a_read.load(Relaxed) >= IDLE_PIECES {
            return LARGEST_PIECE_BYTES;
        }
        self.pieces_since_a_read.fetch_add(1, Relaxed);
        let share_bytes = self.reads.bytes() as usize * READ_WORTH_BYTES / 4;
        share_bytes.next_multiple_of(ALIGNMENT).clamp(PIECE_BYTES, LARGEST_PIECE_BYTES)
    }
}

impl Turn {
    /// Calls `transfer` for each piece of so many bytes, in order.
    pub fn in_pieces(
        &mut self,
        bytes: usize,
        mut transfer: impl FnMut(Range<usize>) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut start = 0;
        while start < bytes {
            let end = bytes.min(start + self.queue.next_piece_bytes());
            transfer(start..end)?;
            self.call.renew();
            start = end;
        }
        Ok(())
    }
}

#[cfg(all(test, not(feature = "loom")))]
mod tests {
    use std::sync::mpsc;

    use super::*;
    use crate::LocalFiles;

    fn queue() -> Arc<DiskQueue> {
        let files = LocalFiles::under(tempfile::tempdir().unwrap().path()).unwrap();
        let watchdog = Watchdog::new(Handle::current(), Default::default());
        DiskQueue::new(files, watchdog, Handle::current())
    }

    #[tokio::test]
    async fn pieces_are_small_beside_a_few_reads_and_large_beside_many_or_none() {
        let queue = queue();
        let piece_kib = |bytes| {
            let mut pieces = Vec::new();
            let note = |piece: Range<usize>| {
                pieces.push(piece.len() >> 10);
                Ok(())
            };
            queue.turn(Lane::Changes).in_pieces(bytes, note).unwrap();
            pieces
        };
        let reads = |count| Vec::from_iter((0..count).map(|_| queue.count_read()));
        let few = reads(10);
        assert_eq!(piece_kib(300 << 10), [128, 128, 44]);
        let many = reads(90);
        assert_eq!(piece_kib(1 << 20), [600, 424]);
        drop((few, many));
        assert_eq!(piece_kib(64 << 20).into_iter().max(), Some(1024));
        drop(reads(1));
        assert_eq!(piece_kib(200 << 10), [128, 72]);
    }

    #[tokio::test]
    async fn a_class_that_is_full_holds_up_no_other_and_its_tenants_take_turns() {
        let (queue, (started, starts)) = (queue(), mpsc::channel());
        let submit = |class, tenant: &str, name: &'static str| {
            let (started, (end, ended)) = (started.clone(), mpsc::channel::<()>());
            queue.submit(class, tenant.parse().unwrap(), 8 << 20, move |_| {
                started.send(name).unwrap();
                let _ = ended.recv();
            });
            end
        };
        let first = submit(Class::Scan, "a", "first");
        assert_eq!(starts.recv().unwrap(), "first");
        for (tenant, name) in [("a", "second"), ("a", "third"), ("b", "other")] {
            submit(Class::Scan, tenant, name);
        }
        submit(Class::Change, "a", "write");
        assert_eq!(starts.recv().unwrap(), "write");
        drop(first);
        assert_eq!(Vec::from_iter(starts.iter().take(3)), ["second", "other", "third"]);
    }
}
