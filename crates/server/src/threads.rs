//! The server's three kinds of threads, which keep a read from ever queueing behind other work.

use std::io;
use std::thread;
use std::time::Duration;

use rustix::process::{getpriority_process, setpriority_process};
use rustix::thread::gettid;
use tidewell_residency::{Charge, Meter, serve_disk_reads};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::triage;

/// Log comes first, since every read of a tenant whose log is late must wait, and costs more too.
const READER_NICENESS: i32 = 3;
const BACKGROUND_NICENESS: i32 = 10;
/// A thread that asks for shorter turns than another takes the core from it as soon as it wakes.
const READER_TURN: Duration = Duration::from_micros(100);

/// Where to run things.
#[derive(Clone)]
pub struct Threads {
    /// Each is one thread with its own sockets and its own queue to the disk, so a read is served
    /// from start to finish without waking another. The meter counts its connections.
    readers: Vec<(Handle, Meter)>,
    /// Connections that have not asked for a page, and large appends.
    pub ingest: Handle,
    /// Flushes, compaction, the store and HTTP, at a lower priority.
    pub background: Handle,
}

/// Keeps the threads running.
pub struct Running {
    _readers: DropGuard,
    ingest: Runtime,
    background: Runtime,
}

impl Threads {
    pub(crate) fn start(open_files: u64) -> io::Result<(Threads, Running)> {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let stop = CancellationToken::new();
        let running = Running {
            _readers: stop.clone().drop_guard(),
            ingest: pool("ingest", cores.div_ceil(4), 0)?,
            background: pool("background", cores.div_ceil(2).max(2), BACKGROUND_NICENESS)?,
        };
        // Each has a few descriptors of its own.
        let readers = cores.min(open_files.div_ceil(128) as usize);
        let readers = (0..readers).map(|_| Ok((reader(&stop)?, Meter::default())));
        let threads = Threads {
            readers: readers.collect::<io::Result<_>>()?,
            ingest: running.ingest.handle().clone(),
            background: running.background.handle().clone(),
        };
        Ok((threads, running))
    }

    /// One runtime that does everything.
    pub fn only(runtime: Handle) -> Threads {
        let readers = vec![(runtime.clone(), Meter::default())];
        Threads { readers, ingest: runtime.clone(), background: runtime }
    }

    /// The reader with the fewest connections. It has one more until the charge is dropped.
    pub(crate) fn idlest_reader(&self) -> (&Handle, Charge) {
        let idlest = self.readers.iter().min_by_key(|(_, connections)| connections.bytes());
        let (reader, connections) = idlest.expect("there is at least one");
        (reader, connections.charge(1))
    }
}

impl Running {
    /// A request that the store never answers must not keep the process alive.
    pub fn stop(self) {
        self.ingest.shutdown_background();
        self.background.shutdown_timeout(Duration::from_secs(1));
    }
}

fn reader(stop: &CancellationToken) -> io::Result<Handle> {
    let runtime = Builder::new_current_thread()
        .thread_name("disk")
        .max_blocking_threads(16)
        .on_thread_park(triage::note_parking)
        .on_thread_unpark(triage::note_unparked)
        .enable_all()
        .build()?;
    let (handle, stop) = (runtime.handle().clone(), stop.clone());
    runtime.spawn(async {
        if let Err(error) = serve_disk_reads().await {
            tracing::debug!(%error, "no io_uring, so a pool of threads will read the disk");
        }
    });
    let priority = getpriority_process(None)? + READER_NICENESS;
    let run = move || {
        take_short_turns(priority);
        triage::begin_on_this_thread();
        runtime.block_on(stop.cancelled());
    };
    thread::Builder::new().name("reader".into()).spawn(run)?;
    Ok(handle)
}

fn pool(name: &str, threads: usize, niceness: i32) -> io::Result<Runtime> {
    // On Linux a priority belongs to one thread. Threads start threads, so it is worked out here.
    let priority = getpriority_process(None)? + niceness;
    let lower_priority = move || _ = setpriority_process(Some(gettid()), priority);
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(threads).thread_name(name).on_thread_start(lower_priority);
    // Its tasks compute for hundreds of microseconds at a time, so it must look at sockets often.
    builder.event_interval(7).max_blocking_threads(24).enable_all().build()
}

/// Linux has heeded the length of a turn since 6.12. Without it this only sets the priority.
#[expect(unsafe_code, reason = "no library wraps this call")]
fn take_short_turns(priority: i32) {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: 0,
        sched_nice: priority,
        sched_priority: 0,
        sched_runtime: READER_TURN.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `attributes`, which has the size that it states.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}
