//! Measures what the emulator can take from four cores, through `object_store`. Linux only.
//!
//! `cargo run --release -p tidewell-emulator --example load -- /dev/shm` needs about 6 GB there.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, future::join_all};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{ObjectStore, ObjectStoreExt, RetryConfig};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tidewell_emulator::{
    Config, Control, ControlError, DEFAULT_BUCKET, Emulator, Faults, FeedFilter, aws_variables,
    monotonic_ns,
};
use tokio::runtime::Runtime;
use tokio_util::sync::CancellationToken;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CORES: usize = 4;
const THREAD_NAME: &str = "emulator";
const RUN: Duration = Duration::from_secs(4);
const LAYER_BYTES: usize = 8 << 20;

fn main() -> Result<()> {
    let dir = tempfile::tempdir_in(std::env::args().nth(1).ok_or("name a directory")?)?;
    let allowed = sched_getaffinity(None)?;
    let mut cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).collect();
    let own_cores = cores.split_off(cores.len().checked_sub(CORES).ok_or("too few cores")?);
    let (serving, loading) = (runtime(THREAD_NAME, &own_cores)?, runtime("load", &cores)?);

    let shutdown = CancellationToken::new();
    let emulator = serving.block_on(Emulator::bind(Config::new(dir.path())))?;
    let (url, served) =
        (emulator.url().to_owned(), serving.spawn(emulator.serve(shutdown.clone())));
    loading.block_on(measure(&url))?;
    shutdown.cancel();
    serving.block_on(served)?;

    let start = Instant::now();
    serving.block_on(Emulator::bind(Config::new(dir.path())))?;
    println!("restart: {:.1?}", start.elapsed());
    Ok(())
}

fn runtime(name: &str, cores: &[usize]) -> Result<Runtime> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|core| set.set(*core));
    let pin = move || sched_setaffinity(None, &set).expect("these cores are allowed");
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    Ok(builder
        .worker_threads(cores.len())
        .thread_name(name)
        .on_thread_start(pin)
        .enable_all()
        .build()?)
}

async fn measure(url: &str) -> Result<()> {
    let builder = AmazonS3Builder::new().with_bucket_name(DEFAULT_BUCKET);
    let mut builder = builder.with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
    for (name, value) in aws_variables(url, "load") {
        builder = builder.with_config(name.to_lowercase().parse()?, value);
    }
    let load = Load {
        store: builder.build()?,
        control: Control::new(url)?,
        bytes: vec![7; 256_000_000].into(),
    };
    let control = &load.control;
    control.put("layer", load.bytes.clone()).await?;
    let put_layer = |n| Request::Put(format!("layers/{}", n % 64), LAYER_BYTES);
    let get_layer = |n| Request::Get(n % 30 * LAYER_BYTES as u64, LAYER_BYTES);
    let get_page = |n| Request::Get(n % 30_000 * 8192, 8192);

    load.report("large, no limits", &[(8, put_layer), (16, get_layer)]).await?;
    let cloud = Faults { latency_p99_ms: 20.0, ..Faults::cloud() };
    control.set_faults(&cloud).await?;
    load.report("one 256 MB GET", &[(1, |_| Request::Get(0, 256_000_000))]).await?;
    load.report("one 256 MB PUT", &[(1, |_| Request::Put("big".into(), 256_000_000))]).await?;
    load.report(
        "large and small on a full link",
        &[(10, put_layer), (64, get_layer), (20, get_page)],
    )
    .await?;
    load.report("8 KB GETs", &[(500, get_page)]).await?;
    load.report("8 KB GETs", &[(2_000, get_page)]).await?;

    let filter = FeedFilter { body_prefixes: vec!["indexes/".into()], ..FeedFilter::default() };
    let put_index: Next = |n| Request::Put(format!("indexes/{}", n % 4_000), 4_000);
    for senders in [300, 2_000] {
        control.start_feed(&filter).await?;
        let done = CancellationToken::new();
        let reader = tokio::spawn(follow_feed(control.clone(), done.clone()));
        load.report("4 KB PUTs, with the feed read", &[(senders, put_index)]).await?;
        done.cancel();
        println!("  the feed's reader was at worst {:.0?} behind", reader.await??);
    }
    control.stop_feed().await?;

    static MADE: AtomicU64 = AtomicU64::new(0);
    let put_new = |_| Request::Put(format!("objects/tenant/1/{}", MADE.fetch_add(1, Relaxed)), 100);
    while control.stats().await?.objects < 500_000 {
        load.report("new objects", &[(2_000, put_new)]).await?;
    }
    let start = Instant::now();
    let count = load.store.list(None).count().await;
    println!("listing {count} objects: {:.1?}", start.elapsed());
    Ok(())
}

/// Reads the feed until `done`, and returns the age of the oldest change that it ever got.
async fn follow_feed(
    control: Control,
    done: CancellationToken,
) -> std::result::Result<Duration, ControlError> {
    let (mut cursor, mut worst_ns) = (0, 0);
    loop {
        let page = control.read_feed(cursor).await?;
        cursor = page.next;
        match page.changes.first() {
            Some(oldest) => worst_ns = worst_ns.max(monotonic_ns() - oldest.at_ns),
            None if done.is_cancelled() => return Ok(Duration::from_nanos(worst_ns)),
            None => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    }
}

enum Request {
    /// An offset into the object `layer`, and a length.
    Get(u64, usize),
    Put(String, usize),
}

/// Makes the nth request of a group of senders.
type Next = fn(u64) -> Request;

#[derive(Clone)]
struct Load {
    store: AmazonS3,
    control: Control,
    bytes: Bytes,
}

impl Load {
    /// Runs groups of senders side by side, each sender with one request open at a time.
    async fn report(&self, title: &str, groups: &[(usize, Next)]) -> Result<()> {
        let (before, cpu_before, start) =
            (self.control.stats().await?.total(), cpu_s()?, Instant::now());
        let groups = join_all(groups.iter().map(|&(senders, next)| {
            let serial = Arc::new(AtomicU64::new(0));
            join_all(
                (0..senders)
                    .map(|_| tokio::spawn(self.clone().send(next, serial.clone(), start + RUN))),
            )
        }));
        tokio::time::sleep(RUN).await;
        let (after, cpu_after, seconds) =
            (self.control.stats().await?.total(), cpu_s()?, start.elapsed().as_secs_f64());
        println!(
            "{title}: {:.0} requests/s, PUT {:.0} MB/s, GET {:.0} MB/s, {:.1} cores",
            (after.gets + after.puts - before.gets - before.puts) as f64 / seconds,
            (after.put_bytes - before.put_bytes) as f64 / seconds / 1e6,
            (after.get_bytes - before.get_bytes) as f64 / seconds / 1e6,
            (cpu_after - cpu_before) / seconds,
        );
        for senders in groups.await {
            let (count, mut waits) = (senders.len(), Vec::new());
            for sender in senders {
                waits.extend(sender??);
            }
            waits.sort();
            let (p50, p99) = (waits[waits.len() / 2], waits[waits.len() * 99 / 100]);
            println!("  {count} senders: p50 {p50:.2?}, p99 {p99:.2?}");
        }
        Ok(())
    }

    async fn send(
        self,
        next: Next,
        serial: Arc<AtomicU64>,
        until: Instant,
    ) -> object_store::Result<Vec<Duration>> {
        let mut waits = Vec::new();
        while waits.is_empty() || Instant::now() < until {
            let start = Instant::now();
            match next(serial.fetch_add(1, Relaxed)) {
                Request::Get(at, length) => {
                    drop(self.store.get_range(&"layer".into(), at..at + length as u64).await?);
                }
                Request::Put(key, length) => {
                    drop(self.store.put(&key.into(), self.bytes.slice(..length).into()).await?);
                }
            }
            waits.push(start.elapsed());
        }
        Ok(waits)
    }
}

/// The processor time that the emulator's threads have used.
fn cpu_s() -> Result<f64> {
    let mut total_ns = 0.0;
    for thread in std::fs::read_dir("/proc/self/task")? {
        let read = |name| std::fs::read_to_string(thread.as_ref().ok()?.path().join(name)).ok();
        if let (Some(name), Some(times)) = (read("comm"), read("schedstat"))
            && name.trim() == THREAD_NAME
        {
            total_ns += times.split(' ').next().unwrap_or_default().parse::<f64>()?;
        }
    }
    Ok(total_ns / 1e9)
}
