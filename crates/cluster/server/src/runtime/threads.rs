//! The server's kinds of threads, which keep a read from ever queueing behind other work.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use tidewell_cache::{Submitter, serve_disk_reads};
use tidewell_resources::Meter;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Mutex;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::runtime::affinity::{AffinityPlan, ThreadAffinity};
use crate::runtime::balancer::{ConnectionLoad, Packing, ThreadLoad, TurnCost};
use crate::runtime::core_meter::measure_speed;

/// Changes that hang can keep 16 of them, and reads must go on beside those.
const SHARED_DISK_THREADS: usize = 48;

/// Where to run things.
#[derive(Clone)]
pub struct Threads {
    /// Each is one thread with its own sockets and its own queue to the disk, so a read is served
    /// from start to finish without waking another. The spare ones come last.
    readers: Vec<ReadThread>,
    /// The same for connections that append. They share the cores of `ingest`, whose threads would
    /// wake each other at nearly every arrival, and pass each tenant's memory from core to core.
    appenders: Vec<ReadThread>,
    /// Connections that have neither read nor appended, large appends, and requests that wait.
    pub ingest: Handle,
    /// HTTP connections, and the reads of pages that arrive on them.
    pub http: Handle,
    /// Flushes, compaction, the store and all other HTTP requests, at a lower priority.
    pub background: Handle,
    /// One thread that makes the cache give way, which matters most when the others are behind.
    pub memory: Handle,
    /// Its blocking threads make the calls to the disk for `ingest`, `http` and `background`.
    pub disk: Handle,
}

/// A thread that has its connections to itself.
#[derive(Clone)]
pub(crate) struct ReadThread {
    pub runtime: Handle,
    pub answers_reads: bool,
    /// Counts connections, and not bytes.
    pub connections: Meter,
    /// Connections that have used up a turn queue here for their next.
    pub backlogged: Arc<Mutex<()>>,
    load: Arc<ThreadLoad>,
    /// Whether the kernel cannot move it away from cores that others have taken.
    is_tied: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Reader,
    SpareReader,
    Appender,
}

impl ReadThread {
    fn on(runtime: Handle, role: Role, is_tied: bool) -> ReadThread {
        let answers_reads = role != Role::Appender;
        let packing = if answers_reads { Packing::READS } else { Packing::LOG };
        let load = Arc::new(ThreadLoad::new(Instant::now(), packing, role == Role::SpareReader));
        let (connections, backlogged) = Default::default();
        ReadThread { runtime, answers_reads, connections, backlogged, load, is_tied }
    }
}

/// Keeps the threads running.
pub struct Running {
    readers: DropGuard,
    http: Runtime,
    ingest: Runtime,
    background: Runtime,
    memory: Runtime,
    disk: Runtime,
}

impl Threads {
    pub(crate) fn start(open_files: u64, shares_cores: bool) -> io::Result<(Threads, Running)> {
        let AffinityPlan {
            is_tied,
            readers,
            spare_readers,
            submitters,
            http,
            ingest,
            background,
            memory,
            disk,
        } = AffinityPlan::here(shares_cores)?;
        let stop = CancellationToken::new();
        let running = Running {
            readers: stop.clone().drop_guard(),
            memory: pool("memory", vec![memory], disk.clone())?,
            http: pool("http", http, disk.clone())?,
            ingest: pool("ingest", ingest.clone(), disk.clone())?,
            background: pool("background", background, disk.clone())?,
            disk: disk_pool(disk.clone(), SHARED_DISK_THREADS).build()?,
        };
        let submitters = submitters.into_iter().map(|own| Submitter::start(move || own.apply()));
        let submitters = submitters.collect::<io::Result<Vec<_>>>()?;
        let mut submitters = submitters.iter().cloned().cycle();
        let readers = readers.into_iter().map(|own| (own, Role::Reader, submitters.next()));
        // The shared submitters' cores may be among those that have been taken.
        let spare_readers = spare_readers.into_iter().map(|own| (own, Role::SpareReader, None));
        // Each has a few descriptors of its own.
        let readers = readers.chain(spare_readers).take(open_files.div_ceil(128) as usize);
        let readers = readers.map(|(own, role, submitter)| {
            reader(own, disk.clone(), submitter, &stop).map(|it| ReadThread::on(it, role, is_tied))
        });
        let appenders = ingest.into_iter().take(open_files as usize / 256);
        let appenders = appenders.map(|own| {
            single_thread("ingest", own, disk.clone(), &stop)
                .map(|it| ReadThread::on(it, Role::Appender, is_tied))
        });
        let threads = Threads {
            readers: readers.collect::<io::Result<_>>()?,
            appenders: appenders.collect::<io::Result<_>>()?,
            memory: running.memory.handle().clone(),
            disk: running.disk.handle().clone(),
            http: running.http.handle().clone(),
            ingest: running.ingest.handle().clone(),
            background: running.background.handle().clone(),
        };
        Ok((threads, running))
    }

    /// One runtime that does everything.
    pub fn only(runtime: Handle) -> Threads {
        Threads {
            readers: vec![ReadThread::on(runtime.clone(), Role::Reader, false)],
            appenders: Vec::new(),
            disk: runtime.clone(),
            http: runtime.clone(),
            memory: runtime.clone(),
            ingest: runtime.clone(),
            background: runtime,
        }
    }

    /// The thread with the fewest connections, among those for reads or else those for appends.
    pub(crate) fn least_connected(&self, for_reads: bool) -> Option<&ReadThread> {
        let usual = self.of_kind(for_reads).iter().filter(|thread| !thread.load.is_spare);
        usual.min_by_key(|thread| thread.connections.bytes())
    }

    fn of_kind(&self, for_reads: bool) -> &[ReadThread] {
        if for_reads { &self.readers } else { &self.appenders }
    }

    /// Counts one turn of a connection on the thread `own`. Returns the thread that the connection
    /// should move to, if there is a better one.
    pub(crate) fn record_turn(
        &self,
        own: &ReadThread,
        connection: &mut ConnectionLoad,
        turn: TurnCost,
    ) -> Option<ReadThread> {
        if own.is_tied
            && let Some(speed) = measure_speed(turn.ended)
        {
            own.load.record_speed(turn.ended, speed);
        }
        let peers = self.of_kind(own.answers_reads);
        let candidates = peers.iter().map(|thread| &*thread.load);
        own.load.record_turn(connection, turn, candidates).map(|at| peers[at].clone())
    }
}

impl Running {
    /// A request that the store never answers must not keep the process alive.
    ///
    /// A thread that is inside a call to a disk that hangs does keep it, and with it every descriptor
    /// that is open at its exit. So the other threads get time to close their sockets.
    pub fn stop(self) {
        drop(self.readers);
        self.http.shutdown_background();
        self.ingest.shutdown_background();
        self.memory.shutdown_background();
        self.background.shutdown_timeout(Duration::from_secs(1));
        self.disk.shutdown_timeout(Duration::from_secs(1));
    }
}

/// A runtime whose blocking threads are for the disk alone.
fn disk_pool(disk: ThreadAffinity, threads: usize) -> Builder {
    let mut builder = Builder::new_current_thread();
    builder
        .thread_name("disk")
        .on_thread_start(move || disk.apply())
        .max_blocking_threads(threads)
        .enable_all();
    builder
}

fn reader(
    own: ThreadAffinity,
    disk: ThreadAffinity,
    submitter: Option<Submitter>,
    stop: &CancellationToken,
) -> io::Result<Handle> {
    let runtime = single_thread("reader", own, disk, stop)?;
    runtime.spawn(async move {
        if let Err(error) = serve_disk_reads(submitter).await {
            tracing::debug!(%error, "no io_uring, so a pool of threads will read the disk");
        }
    });
    Ok(runtime)
}

fn single_thread(
    name: &str,
    own: ThreadAffinity,
    disk: ThreadAffinity,
    stop: &CancellationToken,
) -> io::Result<Handle> {
    let runtime = disk_pool(disk, 16).build()?;
    let (handle, stop) = (runtime.handle().clone(), stop.clone());
    let run = move || {
        own.apply();
        runtime.block_on(stop.cancelled());
    };
    thread::Builder::new().name(name.into()).spawn(run)?;
    Ok(handle)
}

/// The runtime starts its workers first. Later threads make blocking calls, such as lookups of names,
/// and get the affinity `disk`.
fn pool(name: &str, workers: Vec<ThreadAffinity>, disk: ThreadAffinity) -> io::Result<Runtime> {
    let (mut builder, started) = (Builder::new_multi_thread(), AtomicUsize::new(0));
    builder.worker_threads(workers.len()).thread_name(name);
    builder.on_thread_start(move || {
        let worker = workers.get(started.fetch_add(1, Relaxed));
        worker.unwrap_or(&disk).apply();
    });
    // Its tasks compute for hundreds of microseconds at a time, so it must look at sockets often.
    builder.event_interval(7).max_blocking_threads(24).enable_all().build()
}
