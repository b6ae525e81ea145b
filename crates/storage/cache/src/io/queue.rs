//! The disk's queue: everything but a reader's small read waits here for a share of the device.
//!
//! A device serves what it has been given roughly in order, so each party's share of the bytes in
//! flight is its share of the device's time. The queue therefore bounds what each [`Class`] has in
//! flight, and needs to know nothing of the device's speed.
//!
//! - A transfer goes in pieces, one after another on one thread, and a class begins with one piece in
//!   flight. So it slows down when readers lengthen the device's queue, and its bursts are spread out.
//! - The longer its work has waited, the more a class puts in flight, up to its share. None can be starved.
//! - A compaction waits for each of its calls, so none of them waits for long. Its classes therefore
//!   also grow with the server's [debt](tidewell_resources::Debt).
//! - What a class leaves unused goes to the others, and pieces are largest while nobody reads.
//! - Within a class, tenants take turns.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_resources::DebtGauge;
use tidewell_types::TenantName;
use tokio::runtime::Handle;
use tokio::time::Instant;

use crate::disk::watchdog::{Call, Lane, Watchdog};
use crate::io::aligned::ALIGNMENT;
use crate::io::demand::{CountedRead, Demand};
use crate::io::fair_queue::FairQueue;
use crate::io::file_system::FileSystem;
use crate::io::miss_queue::MissQueue;
use crate::io::uring;

/// Two of these in flight take most of a device's bandwidth, and delay a read by about 0.1 ms.
const PIECE_BYTES: usize = 128 << 10;
const LARGEST_PIECE_BYTES: usize = 8 * PIECE_BYTES;
/// What a class has in flight doubles each time that its work has waited this long. That is about as
/// long as an upload keeps a new layer in memory anyway.
const DOUBLING_TIME: Duration = Duration::from_millis(200);
/// A small read takes a device about as long as transferring this much.
const READ_WORTH_BYTES: usize = 24 << 10;
/// Readers are absent once so many pieces have gone by without a read.
const IDLE_PIECES: u32 = 256;

/// Who a call is for. Each class of large writes may have half as much of the device as readers have.
#[derive(Clone, Copy)]
pub enum Class {
    /// Large writes of flushes and downloads.
    Change,
    /// Large writes of compaction. They free more than they take, so they must not wait for the others.
    Compaction,
    /// Small writes, renames and removals. They make room for the large, and should not wait for those.
    SmallChange,
    /// Large reads of background work.
    Scan,
    /// Small reads of background work, which should not wait for whole scans.
    Lookup,
    /// Large reads of readers.
    Deep,
}

impl Class {
    /// The class of a write that belongs to this one if it is large.
    pub fn for_write(self, bytes: u64) -> Class {
        if bytes < PIECE_BYTES as u64 { Class::SmallChange } else { self }
    }

    pub fn of_background_read(bytes: u64) -> Class {
        if bytes <= READ_WORTH_BYTES as u64 { Class::Lookup } else { Class::Scan }
    }

    /// What it may have in flight for work that has `waited`, beside so many `reads` of readers.
    fn allowance_bytes(self, waited: Duration, reads: usize) -> usize {
        // Readers wait for deep reads, so those get their whole share at once.
        if matches!(self, Class::Deep) {
            return self.share_bytes(reads);
        }
        let wanted_bytes = PIECE_BYTES as f64 * waited.div_duration_f64(DOUBLING_TIME).exp2();
        self.share_bytes(reads).min(wanted_bytes as usize)
    }

    fn share_bytes(self, reads: usize) -> usize {
        // Other processes may fill the device's queue too, and a flush that waits too long is dropped.
        match self {
            Class::Change | Class::Compaction => {
                (reads * READ_WORTH_BYTES / 2).max(LARGEST_PIECE_BYTES)
            }
            Class::Deep => (reads * READ_WORTH_BYTES / 2).max(2 * PIECE_BYTES),
            _ => (reads * READ_WORTH_BYTES / 4).max(2 * PIECE_BYTES),
        }
    }
}

/// What is asked of the disk.
#[derive(Clone)]
pub struct Request {
    pub class: Class,
    pub tenant: TenantName,
    /// About how much it transfers.
    pub bytes: u64,
    /// When it began to wait, here or elsewhere.
    pub since: Instant,
}

impl Request {
    pub fn new(class: Class, tenant: TenantName, bytes: u64) -> Request {
        Request { class, tenant, bytes, since: Instant::now() }
    }

    /// Whether it has waited for so long that it gets more of the disk.
    pub fn has_waited(&self) -> bool {
        self.since.elapsed() >= DOUBLING_TIME
    }
}

struct Job {
    /// What it has in flight at a time, before its pieces grow.
    weight_bytes: usize,
    since: Instant,
    work: Work,
}

type Work = Box<dyn FnOnce(&mut Turn) + Send>;

/// A call on the pool of threads that makes one of the waiting reads, which need not be its own.
struct ReadSlot(Option<Turn>);

impl ReadSlot {
    fn run(mut self) {
        if let Some(mut turn) = self.0.take() {
            turn.queue.next_read()(&mut turn);
        }
    }
}

impl Drop for ReadSlot {
    /// A pool that shuts down drops its calls, and every read that stays must still have one.
    fn drop(&mut self) {
        drop(self.0.take().map(|turn| turn.queue.next_read()));
    }
}

/// The jobs of one class.
#[derive(Default)]
struct Share {
    waiting: FairQueue<Job>,
    running_bytes: usize,
}

pub struct DiskQueue {
    files: Arc<dyn FileSystem>,
    shares: [Mutex<Share>; 6],
    /// The readers' small reads that are in flight.
    reads: Arc<Demand>,
    /// Those of them that wait for a thread of the pool.
    waiting_reads: Mutex<MissQueue<Work>>,
    pieces_since_a_read: AtomicU32,
    pub debt: DebtGauge,
    watchdog: Arc<Watchdog>,
    background: Handle,
}

/// The right to call the disk, on a thread that may block.
pub struct Turn {
    queue: Arc<DiskQueue>,
    call: Call,
    /// Its class, and since when it has waited. A reader's small read has none.
    queued: Option<(Class, Instant)>,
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
        let (shares, reads, pieces_since_a_read, debt) = Default::default();
        Arc::new(DiskQueue {
            files,
            shares,
            reads,
            waiting_reads: Mutex::default(),
            pieces_since_a_read,
            debt,
            watchdog,
            background,
        })
    }

    pub fn watchdog(&self) -> &Arc<Watchdog> {
        &self.watchdog
    }

    /// Whether large writes wait for the disk, so that one more would delay them.
    pub fn has_waiting_writes(&self) -> bool {
        self.shares[Class::Change as usize].lock().waiting.len() > 0
    }

    /// Whether a reader has lately been waiting for the disk all the time, on average.
    pub fn is_in_demand(&self) -> bool {
        self.reads.mean_readers() >= 1.0
    }

    /// Counts a reader's small read, which does not wait here, for as long as the result lives.
    pub fn count_read(&self) -> CountedRead {
        self.pieces_since_a_read.store(0, Relaxed);
        self.reads.count_read()
    }

    /// Whether a reader's small read from this thread would be served [in time](MissQueue::is_in_time).
    /// A disk that has stalled delays none, since they go round it.
    pub fn is_in_time(&self, tenant: &TenantName, patience: Duration) -> bool {
        let on_pool = || self.waiting_reads.lock().is_in_time(tenant, patience);
        uring::is_in_time(tenant, patience).unwrap_or_else(on_pool)
            || self.watchdog.have_reads_stalled()
    }

    /// Runs a reader's small read on a blocking thread of `runtime`. Tenants take turns.
    pub fn run_read(
        self: &Arc<Self>,
        runtime: &Handle,
        tenant: TenantName,
        work: impl FnOnce(&mut Turn) + Send + 'static,
    ) {
        let counted = self.count_read();
        let read = move |turn: &mut Turn| {
            let _counted = counted;
            work(turn);
        };
        self.waiting_reads.lock().push(tenant, Box::new(read));
        let slot = ReadSlot(Some(self.turn(Lane::Reads)));
        self.files.run_read(runtime, Box::new(|| slot.run()));
    }

    fn next_read(&self) -> Work {
        self.waiting_reads.lock().pop_in_turns_of(1).expect("each slot has a read")
    }

    /// Runs `work` when its turn has come.
    pub fn submit(
        self: &Arc<Self>,
        request: Request,
        work: impl FnOnce(&mut Turn) + Send + 'static,
    ) {
        let Request { class, tenant, bytes, since } = request;
        let least_bytes = match class {
            Class::Change | Class::Compaction | Class::SmallChange => {
                2 * PIECE_BYTES / concurrent_changes(&self.background)
            }
            Class::Scan | Class::Lookup | Class::Deep => READ_WORTH_BYTES,
        };
        let weight_bytes = (bytes as usize).clamp(least_bytes, PIECE_BYTES);
        let job = Job { weight_bytes, since, work: Box::new(work) };
        self.shares[class as usize].lock().waiting.push(tenant, job);
        self.dispatch(class);
    }

    /// The thread that ends a job starts the next, so the device never waits for a busy runtime.
    fn dispatch(self: &Arc<Self>, class: Class) {
        while let Some(job) = self.take_next(class) {
            let lane = match class {
                Class::Change | Class::Compaction | Class::SmallChange => Lane::Changes,
                Class::Scan | Class::Lookup | Class::Deep => Lane::Reads,
            };
            let turn = self.turn(lane);
            let run = Box::new(move || turn.run(class, job));
            match lane {
                Lane::Reads => self.files.run_read(&self.background, run),
                Lane::Changes => self.files.run(&self.background, run),
            }
        }
    }

    /// Up to two large jobs of a class run at once, and beyond that their pieces grow. Writes of flushes
    /// have four, since a thread waits for a core after each piece, and a late write is dropped.
    fn take_next(&self, class: Class) -> Option<Job> {
        let Share { waiting, running_bytes } = &mut *self.shares[class as usize].lock();
        let pieces = match class {
            Class::Lookup | Class::Change => 4,
            _ => 2,
        };
        let room_bytes =
            |job: &Job| self.allowance_bytes(class, job.since).min(pieces * PIECE_BYTES);
        let job = waiting.pop_if(|job| *running_bytes + job.weight_bytes <= room_bytes(job))?;
        *running_bytes += job.weight_bytes;
        Some(job)
    }

    pub(crate) fn turn(self: &Arc<Self>, lane: Lane) -> Turn {
        Turn { queue: self.clone(), call: self.watchdog.begin(lane), queued: None }
    }

    fn allowance_bytes(&self, class: Class, since: Instant) -> usize {
        if self.pieces_since_a_read.load(Relaxed) >= IDLE_PIECES {
            return 2 * LARGEST_PIECE_BYTES;
        }
        let is_compactions = matches!(class, Class::Compaction | Class::Scan | Class::Lookup);
        let debt = if is_compactions { self.debt.get().share() } else { 0.0 };
        let for_debt_bytes = (2.0 * debt * LARGEST_PIECE_BYTES as f64) as usize;
        class.allowance_bytes(since.elapsed(), self.reads.readers()).max(for_debt_bytes)
    }

    fn next_piece_bytes(&self, class: Class, since: Instant) -> usize {
        let count = |pieces: u32| pieces.checked_add(1);
        let _ = self.pieces_since_a_read.fetch_update(Relaxed, Relaxed, count);
        let running = self.shares[class as usize].lock().running_bytes.div_ceil(PIECE_BYTES);
        let bytes = self.allowance_bytes(class, since) / running.max(1);
        (bytes - bytes % ALIGNMENT).clamp(PIECE_BYTES, LARGEST_PIECE_BYTES)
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
            let piece = |(class, since)| self.queue.next_piece_bytes(class, since);
            let end = bytes.min(start + self.queued.map_or(bytes, piece));
            transfer(start..end)?;
            self.call.renew();
            start = end;
        }
        Ok(())
    }

    /// A lookup costs less than waking a thread does, so one thread goes on with those that wait.
    fn run(mut self, class: Class, first: Job) {
        let mut next = Some(first);
        while let Some(Job { weight_bytes, since, work }) = next {
            self.queued = Some((class, since));
            work(&mut self);
            self.queue.shares[class as usize].lock().running_bytes -= weight_bytes;
            next = matches!(class, Class::Lookup).then(|| self.queue.take_next(class)).flatten();
        }
        let Turn { queue, call, .. } = self;
        drop(call);
        queue.dispatch(class);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tidewell_resources::Debt;

    use super::*;
    use crate::LocalFiles;

    fn queue() -> Arc<DiskQueue> {
        let files = LocalFiles::under(tempfile::tempdir().unwrap().path()).unwrap();
        let watchdog = Watchdog::new(Handle::current(), Default::default());
        DiskQueue::new(files, watchdog, Handle::current())
    }

    #[tokio::test(start_paused = true)]
    async fn pieces_grow_as_work_waits_up_to_its_share_and_are_largest_while_nobody_reads() {
        let queue = queue();
        let piece_kib = |class, waited_ms, bytes| {
            let (mut turn, mut pieces) = (queue.turn(Lane::Changes), Vec::new());
            turn.queued = Some((class, Instant::now() - Duration::from_millis(waited_ms)));
            let note = |piece: Range<usize>| {
                pieces.push(piece.len() >> 10);
                Ok(())
            };
            turn.in_pieces(bytes, note).unwrap();
            pieces
        };
        let reads = |count| Vec::from_iter((0..count).map(|_| queue.count_read()));
        let few = reads(10);
        assert_eq!(piece_kib(Class::Change, 0, 300 << 10), [128, 128, 44]);
        assert_eq!(piece_kib(Class::Change, 400, 1 << 20), [512, 512]);
        assert_eq!(piece_kib(Class::Scan, 1000, 300 << 10), [256, 44]);
        let many = reads(90);
        assert_eq!(piece_kib(Class::Scan, 0, 300 << 10), [128, 128, 44]);
        assert_eq!(piece_kib(Class::Scan, 1_000_000, 1 << 20), [600, 424]);
        drop((few, many));
        assert_eq!(piece_kib(Class::Scan, 0, 64 << 20).into_iter().max(), Some(1024));
        drop(reads(1));
        assert_eq!(piece_kib(Class::Scan, 0, 200 << 10), [128, 72]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_class_that_is_full_holds_up_no_other_and_its_tenants_take_turns() {
        let (queue, (started, starts)) = (queue(), mpsc::channel());
        let submit = |class, tenant: &str, name: &'static str| {
            let (started, (end, ended)) = (started.clone(), mpsc::channel::<()>());
            queue.submit(Request::new(class, tenant.parse().unwrap(), 8 << 20), move |_| {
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

    /// The order in which four reads run, once they have waited for the pool's only thread.
    fn order_after(wait: Duration) -> Vec<&'static str> {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_all().start_paused(true).max_blocking_threads(1);
        runtime.build().unwrap().block_on(async {
            let (queue, (started, starts), (end, ended)) =
                (queue(), mpsc::channel(), mpsc::channel::<()>());
            tokio::task::spawn_blocking(move || ended.recv());
            for (tenant, name) in [("a", "oldest"), ("a", "old"), ("a", "new"), ("b", "other")] {
                let started = started.clone();
                let note = move |_: &mut Turn| started.send(name).unwrap();
                queue.run_read(&Handle::current(), tenant.parse().unwrap(), note);
            }
            tokio::time::advance(wait).await;
            drop(end);
            Vec::from_iter(starts.iter().take(4))
        })
    }

    #[test]
    fn on_the_pool_tenants_take_turns_however_long_they_have_waited() {
        for wait in [0, 10].map(Duration::from_secs) {
            assert_eq!(order_after(wait), ["oldest", "other", "old", "new"]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn more_writes_of_flushes_run_at_once_while_they_are_late() {
        let running = |class, waited, debt| {
            let queue = queue();
            queue.debt.set(Debt::new(debt));
            let _ends = Vec::from_iter((0..8).map(|_| {
                let (end, ended) = mpsc::channel::<()>();
                let request = Request::new(class, "a".parse().unwrap(), 8 << 20);
                let request = Request { since: request.since - waited, ..request };
                queue.submit(request, move |_| _ = ended.recv());
                end
            }));
            queue.shares[class as usize].lock().running_bytes / PIECE_BYTES
        };
        let flushes = |waited, debt| running(Class::Change, waited, debt);
        assert_eq!([flushes(Duration::ZERO, 0.0), flushes(2 * DOUBLING_TIME, 0.0)], [1, 4]);
        // The debt is compaction's alone.
        assert_eq!(flushes(Duration::ZERO, 0.5), 1);
        assert_eq!([0.0, 0.5].map(|debt| running(Class::Scan, Duration::ZERO, debt)), [1, 2]);
    }
}
