//! The server's three kinds of threads, which keep a read from ever queueing behind other work.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use tidewell_cache::serve_disk_reads;
use tidewell_memory::Meter;
use tidewell_tenant::Host;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::admission::load_shedder;
use crate::runtime::affinity::{AffinityPlan, BackgroundCpuSet, ThreadAffinity};
use crate::runtime::balancer::{Advice, Load, Rate};
use crate::runtime::fair_scheduler;

/// Waking another thread costs more than it gains, until it has this many fewer reads waiting.
const UNEVEN_READS: u64 = 64;
/// On one thread.
const MANY_CONNECTIONS: u64 = 16;
/// With this many reads a second for each reader, background work leaves their cores.
const MANY_READS: f64 = 5000.0;
const SEATING_PERIOD: Duration = Duration::from_millis(100);

/// Where to run things.
#[derive(Clone)]
pub struct Threads {
    /// Each is one thread with its own sockets and its own queue to the disk, so a read is served
    /// from start to finish without waking another.
    readers: Vec<ReadThread>,
    /// Those after so many are the reserve, which shares its cores and takes only what pools overflow with.
    regulars: usize,
    quarters: Arc<BackgroundCpuSet>,
    /// Connections that have not asked for a page, and large appends.
    pub ingest: Handle,
    /// Flushes, compaction, the store and HTTP, at a lower priority.
    pub background: Handle,
}

/// A thread that answers reads.
#[derive(Clone)]
pub(crate) struct ReadThread {
    pub runtime: Handle,
    pub connections: Meter,
    load: Arc<Load>,
    pub is_reserve: bool,
    /// Counts its reads that wait.
    pub waiting: Meter,
}

impl ReadThread {
    fn on(runtime: Handle, is_reserve: bool) -> ReadThread {
        let load = Arc::new(Load::new(Instant::now()));
        ReadThread {
            runtime,
            connections: Meter::default(),
            load,
            is_reserve,
            waiting: Meter::default(),
        }
    }
}

/// Keeps the threads running.
pub struct Running {
    _readers: DropGuard,
    ingest: Runtime,
    background: Runtime,
}

impl Threads {
    pub(crate) fn start(open_files: u64, shares_cores: bool) -> io::Result<(Threads, Running)> {
        let AffinityPlan { readers, ingest, background, disk, reserve, quarters } =
            AffinityPlan::here(shares_cores)?;
        let (regulars, quarters) = (readers.len() - reserve, Arc::new(quarters));
        let stop = CancellationToken::new();
        let running = Running {
            _readers: stop.clone().drop_guard(),
            ingest: pool("ingest", ingest, disk.clone(), None)?,
            background: pool("background", background, disk.clone(), Some(quarters.clone()))?,
        };
        // Each has a few descriptors of its own.
        let readers = readers.into_iter().take(open_files.div_ceil(128) as usize);
        let readers = readers.enumerate().map(|(number, seat)| {
            Ok(ReadThread::on(reader(seat, disk.clone(), &stop)?, number >= regulars))
        });
        let threads = Threads {
            regulars: regulars.min(readers.len()),
            quarters,
            readers: readers.collect::<io::Result<_>>()?,
            ingest: running.ingest.handle().clone(),
            background: running.background.handle().clone(),
        };
        Ok((threads, running))
    }

    /// One runtime that does everything.
    pub fn only(runtime: Handle) -> Threads {
        let (readers, quarters) = (vec![ReadThread::on(runtime.clone(), false)], Arc::default());
        Threads { readers, regulars: 1, quarters, ingest: runtime.clone(), background: runtime }
    }

    /// Keeps background work off the readers' cores whenever that can be afforded. Runs for ever.
    pub(crate) async fn keep_seating(self, host: Arc<Host>) {
        let (mut before, many) = (0, MANY_READS * self.readers.len() as f64);
        loop {
            tokio::time::sleep(SEATING_PERIOD).await;
            let reads = host.reads();
            let rate = (reads - std::mem::replace(&mut before, reads)) as f64
                / SEATING_PERIOD.as_secs_f64();
            self.quarters.set_narrow(rate > many && !host.flushes_are_behind());
        }
    }

    /// The reader with the fewest connections. The reserve is dealt one each, for clients' pools.
    pub(crate) fn idlest_reader(&self) -> &ReadThread {
        let (regulars, reserve) = self.readers.split_at(self.regulars);
        let unused = reserve.iter().filter(|it| it.connections.bytes() == 0 && !self.is_crowded());
        let idlest = regulars.iter().chain(unused).min_by_key(|reader| reader.connections.bytes());
        idlest.expect("there is at least one")
    }

    /// Whether connections are too many to be the pools of a few clients, which spread their own load.
    pub(crate) fn is_crowded(&self) -> bool {
        self.readers.iter().any(|reader| reader.connections.bytes() >= MANY_CONNECTIONS)
    }

    /// Counts `work` for a read by a connection on `own`, and may have new advice for it.
    pub(crate) fn record_read(
        &self,
        own: &ReadThread,
        rate: &mut Rate,
        work: usize,
    ) -> Option<Advice> {
        let all = self.readers[..self.regulars].iter().map(|reader| &*reader.load);
        let is_busy = load_shedder::is_busy() && self.is_crowded();
        own.load.record_work(rate, work, is_busy, Instant::now(), all)
    }

    pub(crate) fn reader(&self, number: usize) -> &ReadThread {
        &self.readers[number]
    }

    /// The reader whose turn it is to help with a connection that is too much for one.
    pub(crate) fn sharer(&self, turn: usize) -> &ReadThread {
        &self.readers[turn % self.regulars]
    }

    /// A reader with far fewer reads waiting than `own` has, which should take its next.
    pub(crate) fn relief_for(&self, own: &ReadThread) -> Option<&ReadThread> {
        let most = own.waiting.bytes().checked_sub(UNEVEN_READS)?;
        let idlest = self.readers.iter().min_by_key(|reader| reader.waiting.bytes());
        idlest.filter(|reader| reader.waiting.bytes() <= most)
    }
}

impl Running {
    /// A request that the store never answers must not keep the process alive.
    pub fn stop(self) {
        self.ingest.shutdown_background();
        self.background.shutdown_timeout(Duration::from_secs(1));
    }
}

fn reader(
    seat: ThreadAffinity,
    disk: ThreadAffinity,
    stop: &CancellationToken,
) -> io::Result<Handle> {
    let runtime = Builder::new_current_thread()
        .thread_name("disk")
        .on_thread_start(move || disk.take())
        .max_blocking_threads(16)
        .on_thread_park(load_shedder::record_parking)
        .on_thread_unpark(load_shedder::record_unparked)
        .enable_all()
        .build()?;
    let (handle, stop) = (runtime.handle().clone(), stop.clone());
    runtime.spawn(async {
        if let Err(error) = serve_disk_reads().await {
            tracing::debug!(%error, "no io_uring, so a pool of threads will read the disk");
        }
    });
    let run = move || {
        seat.take();
        load_shedder::begin_on_this_thread();
        runtime.spawn(fair_scheduler::serve());
        runtime.block_on(stop.cancelled());
    };
    thread::Builder::new().name("reader".into()).spawn(run)?;
    Ok(handle)
}

/// The runtime starts its workers first. Later threads make blocking calls, and get the seat `disk`: a
/// flush waits for each of its thousands of small writes, and they take next to no time on a core.
fn pool(
    name: &str,
    seats: Vec<ThreadAffinity>,
    disk: ThreadAffinity,
    quarters: Option<Arc<BackgroundCpuSet>>,
) -> io::Result<Runtime> {
    let (mut builder, started) = (Builder::new_multi_thread(), AtomicUsize::new(0));
    builder.worker_threads(seats.len()).thread_name(name);
    let left = quarters.clone();
    builder.on_thread_stop(move || left.iter().for_each(|quarters| quarters.move_out()));
    builder.on_thread_start(move || {
        seats.get(started.fetch_add(1, Relaxed)).unwrap_or(&disk).take();
        quarters.iter().for_each(|quarters| quarters.move_in());
    });
    // Its tasks compute for hundreds of microseconds at a time, so it must look at sockets often.
    builder.event_interval(7).max_blocking_threads(24).enable_all().build()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two regular readers, and two in reserve.
    fn with_a_reserve() -> Threads {
        let readers = [false, false, true, true].map(|it| ReadThread::on(Handle::current(), it));
        Threads { readers: readers.into(), regulars: 2, ..Threads::only(Handle::current()) }
    }

    fn connections(threads: &Threads) -> Vec<u64> {
        threads.readers.iter().map(|reader| reader.connections.bytes()).collect()
    }

    #[tokio::test]
    async fn the_reserve_is_dealt_one_connection_each_and_only_after_the_others() {
        let threads = with_a_reserve();
        let deal = |count| {
            Vec::from_iter((0..count).map(|_| threads.idlest_reader().connections.charge(1)))
        };
        let _first = deal(2);
        assert_eq!(connections(&threads), [1, 1, 0, 0]);
        let _more = deal(10);
        assert_eq!(connections(&threads), [5, 5, 1, 1]);
        assert!((0..8).all(|turn| !threads.sharer(turn).is_reserve));
    }

    #[tokio::test]
    async fn the_reserve_is_dealt_none_while_any_reader_is_crowded() {
        let threads = with_a_reserve();
        let _many = [0, 1].map(|at| threads.reader(at).connections.charge(MANY_CONNECTIONS - 1));
        assert!(!threads.is_crowded() && threads.idlest_reader().is_reserve);
        let one_more = threads.reader(0).connections.charge(1);
        assert!(threads.is_crowded() && std::ptr::eq(threads.idlest_reader(), threads.reader(1)));
        drop(one_more);
        assert!(!threads.is_crowded() && threads.idlest_reader().is_reserve);
    }

    #[tokio::test]
    async fn a_read_goes_to_another_thread_only_if_that_has_far_fewer_waiting() {
        let readers = Vec::from_iter([(); 3].map(|()| ReadThread::on(Handle::current(), false)));
        let threads = Threads { readers: readers.clone(), ..Threads::only(Handle::current()) };
        let relief = || threads.relief_for(&readers[0]).map(|other| other.waiting.bytes());
        let _even = [0, 1, 2].map(|at| readers[at].waiting.charge(1000 + at as u64));
        assert_eq!(relief(), None);
        let _more = readers[0].waiting.charge(UNEVEN_READS + 2);
        assert_eq!(relief(), Some(1001));
    }
}
