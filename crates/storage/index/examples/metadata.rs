//! Measures the indexes of a full server, without their data: 4,000 tenants and 2,000,000 layers,
//! of which one tenant has 500,000. Every stratum has one layer, which is the dearest shape.
//!
//! ```text
//! cargo run --release -p tidewell-index --example metadata
//! ```
//!
//! This process runs the emulator and writes the indexes. Each measurement runs in a child, whose
//! memory holds nothing else. Set `TMPDIR` to keep the emulator's objects off the disk.

#![expect(clippy::disallowed_methods, reason = "it measures real time")]

use std::error::Error;
use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use prometheus_client::registry::Registry;
use tidewell_emulator::{Config, Control, Emulator, Faults, aws_variables};
use tidewell_index::testing::{create_tenant, pretend_uploaded, take_over};
use tidewell_index::{Committer, Edit};
use tidewell_layer::{Layer, PageMask, Stratum, Tile};
use tidewell_store::{S3Bucket, Store, StoreOptions};
use tidewell_types::{Digest, Generation, Lsn, Mark, PageNo, TenantSettings};
use tokio_util::sync::CancellationToken;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

const TENANTS: u64 = 4000;
const LARGEST_LAYERS: u64 = 500_000;
const OTHER_LAYERS: u64 = 1_500_000;
/// For comparison, tenants that fit in their roots, as in the restart workload.
const SMALL_LAYERS: u64 = 56;
const POSITIONS_A_LAYER: u64 = 100_000_000;

#[tokio::main(worker_threads = 8)]
async fn main() -> Result<()> {
    match &std::env::args().skip(1).collect::<Vec<_>>()[..] {
        [] => set_up_and_measure().await,
        [url, generation, open_files] => {
            measure(url, generation.parse()?, open_files.parse()?).await
        }
        _ => Err("this takes no arguments".into()),
    }
}

async fn set_up_and_measure() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let emulator = Emulator::bind(Config::new(dir.path())).await?;
    let url = emulator.url().to_owned();
    tokio::spawn(emulator.serve(CancellationToken::new()));
    let (control, variables) = (Control::new(&url)?, aws_variables(&url, "server-0"));
    let full = |tenant| match tenant {
        0 => LARGEST_LAYERS,
        _ => (OTHER_LAYERS + tenant - 1) / (TENANTS - 1),
    };
    let shapes: [(&str, &dyn Fn(u64) -> u64); 2] =
        [("s3://tidewell/full", &full), ("s3://tidewell/small", &|_| SMALL_LAYERS)];
    for (url, layers) in shapes {
        control.set_faults(&Faults::default()).await?;
        let pairs = variables.iter().map(|(name, value)| (name.to_string(), value.clone()));
        let store = Store::new(Arc::new(S3Bucket::open(url, pairs, 256)?), StoreOptions::new(1));
        for (tenant, mut committer) in (0..).zip(attach_all(&store, 1).await?) {
            committer.commit(flush(&committer, layers(tenant))?).await?;
        }
        control.set_faults(&Faults::cloud()).await?;
        for (generation, open_files) in (2..).zip([1024, 1024, 1024, 4096, 4096, 4096]) {
            let mut child = tokio::process::Command::new(std::env::current_exe()?);
            child.args([url, &generation.to_string(), &open_files.to_string()]);
            if !child.envs(variables.clone()).status().await?.success() {
                return Err("a measurement failed".into());
            }
        }
    }
    Ok(())
}

async fn attach_all(store: &Store, generation: u64) -> Result<Vec<Committer>> {
    let attaches = (0..TENANTS).map(|tenant| {
        let store = store.clone();
        tokio::spawn(async move {
            let tenant = format!("tenant-{tenant}").parse()?;
            Ok(match generation {
                1 => {
                    create_tenant(&store, &tenant, Generation(1), TenantSettings::default()).await?
                }
                _ => take_over(&store, &tenant, Generation(generation)).await?,
            })
        })
    });
    try_join_all(attaches).await?.into_iter().collect()
}

/// Appends `count` delta strata of one layer each.
fn flush(committer: &Committer, count: u64) -> Result<Edit> {
    let (mut edit, mut start) = (Edit::default(), committer.index().durable().lsn);
    for _ in 0..count {
        let (object, end) = (committer.names().next(), Lsn(start.0 + POSITIONS_A_LAYER));
        let layer = Arc::new(Layer {
            object: object.name().clone(),
            place: Default::default(),
            page_runs: Default::default(),
            id: object.id(),
            bytes: 100_000_000,
            tail_bytes: 100_000,
            checksum: 0,
            mask: PageMask(!0),
        });
        edit.uploaded.push(pretend_uploaded(object, layer.clone()));
        edit.add.push(Stratum::new(start, end, vec![Tile { first_page: PageNo(0), layer }])?);
        edit.marks.push(Mark { lsn: end, digest: Digest(end.0) });
        start = end;
    }
    Ok(edit)
}

async fn measure(url: &str, generation: u64, open_files: u64) -> Result<()> {
    let store = Store::open(url, StoreOptions::new(generation).with_open_files(open_files))?;
    let (before, started) = (resident_bytes()?, Instant::now());
    store.prove_conditions().await?;
    let probed = started.elapsed();
    let mut committers = attach_all(&store, generation).await?;
    let attached = started.elapsed() - probed;
    let layers: usize = committers.iter().map(|c| c.index().map().layer_count()).sum();
    let grown = resident_bytes()? - before;
    println!(
        "{url}, {} connections: probe {probed:.0?}, {layers} layers attached in {attached:.2?}, \
         {} MB more resident ({} bytes a layer), {} files open",
        store.options().connections,
        grown / 1_000_000,
        grown / layers,
        std::fs::read_dir("/proc/self/fd")?.count(),
    );
    if generation == 7 {
        search(&committers[0]);
        flush_repeatedly(&store, &mut committers[0]).await?;
    }
    Ok(())
}

fn search(committer: &Committer) {
    let (index, mut random) = (committer.index(), fastrand::Rng::with_seed(1));
    let mut search = || {
        let (lsn, started) = (Lsn(random.u64(1..index.durable().lsn.0)), Instant::now());
        black_box(index.map().downward_from(lsn).next().map(|s| s.layer_for(PageNo(7)).bytes));
        started.elapsed()
    };
    let mut times: Vec<Duration> = (0..1_000_000).map(|_| search()).collect();
    times.sort();
    println!("  search at random positions: p50 {:?}, p99 {:?}", times[500_000], times[990_000]);
}

async fn flush_repeatedly(store: &Store, committer: &mut Committer) -> Result<()> {
    let mut registry = Registry::default();
    store.register_metrics(&mut registry);
    let mut sizes = Vec::new();
    for _ in 0..1000 {
        let before = written_bytes(&registry)?;
        committer.commit(flush(committer, 1)?).await?;
        sizes.push(written_bytes(&registry)? - before);
    }
    sizes.sort();
    println!("  1,000 flushes: median {} bytes of index, most {}", sizes[500], sizes[999]);
    Ok(())
}

fn written_bytes(registry: &Registry) -> Result<usize> {
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, registry)?;
    number_after("store_written_bytes_total", &text)
}

fn resident_bytes() -> Result<usize> {
    Ok(1024 * number_after("VmRSS:", &std::fs::read_to_string("/proc/self/status")?)?)
}

fn number_after(label: &str, text: &str) -> Result<usize> {
    let number = text.lines().find_map(|line| line.strip_prefix(label)?.split_whitespace().next());
    Ok(number.ok_or_else(|| format!("there is no {label}"))?.parse()?)
}
