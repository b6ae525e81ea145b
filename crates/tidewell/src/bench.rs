//! `tidewell bench`: runs a workload, or measures the bare machine. See `docs/workloads.md`.

use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tidewell_bench::workload::Workload;
use tidewell_bench::{
    Criterion, Given, Limits, Options, Own, Prefix, Reach, Results, Search, Target,
};

use crate::credentials::Access;
use crate::{allocator, output};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// The workload, such as bench/workloads/smoke.toml
    #[arg(required = true)]
    file: Option<PathBuf>,
    /// Write the report to this file, as one flat JSON object
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Write a page with plots over time to this file
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Use this seed in place of the workload's
    #[arg(long, value_name = "N", allow_negative_numbers = true)]
    seed: Option<i64>,
    /// Spread the reads over this many connections a server, up to one for each tenant
    #[arg(long, value_name = "N")]
    connections: Option<NonZeroUsize>,
    /// Make the reads on only this many threads, to spare cores [default: one for each client]
    #[arg(long, value_name = "N", conflicts_with = "url")]
    read_threads: Option<NonZeroUsize>,
    // This gains a measurement of what such a client costs, and no speed. It is off because the
    // shipped Rust client asks for packed pages: a plain answer takes 8,214 bytes, and a packed one
    // 4,570 to 5,630. Turn it on to size a cluster for other clients. See journal/packed-pages.md.
    /// Read as a client that does not ask for packed pages
    #[arg(long)]
    plain_pages: bool,
    /// Multiply every rate of reads and of log by this; thresholds stay as they are
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0, value_parser = positive)]
    scale: f64,
    /// Repeat the run, from --scale on, to find the highest scale at which the server meets this goal
    #[arg(long, value_name = "GOAL", conflicts_with_all = ["url", "diagnostics"])]
    search: Option<Goal>,
    /// Keep the servers' files under this directory, on the disk to be tested
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Keep the store's objects under this directory, and not in memory
    #[arg(long, value_name = "DIR")]
    store_dir: Option<PathBuf>,
    /// Leave each process's log and last metrics, and the figures by second, in this directory
    #[arg(long, value_name = "DIR")]
    diagnostics: Option<PathBuf>,
    /// Make the cluster of this tidewell executable, and not of the one that is running
    #[arg(long, value_name = "FILE")]
    executable: Option<PathBuf>,
    // This adds the cost of tokens and TLS to the figures, which was roughly 2 µs for each page. It
    // is off so that figures can be compared with the recorded ones. Turn it on to size a cluster
    // that has keys. See journal/access-control.md.
    /// Make the cluster demand tokens and speak TLS, with keys that are thrown away afterwards
    #[arg(long, conflicts_with = "url")]
    secure: bool,
    /// Start no cluster, and drive the one whose controllers are here
    #[arg(long, value_name = "URL", conflicts_with_all = ["executable", "data_dir", "store_dir"])]
    url: Option<String>,
    /// Start the tenants' names with this; each host that drives the cluster needs its own
    #[arg(long, value_name = "NAME", requires = "url", default_value = "bench")]
    prefix: Prefix,
    /// Start the first phase at this time, in seconds since 1970, in step with other hosts
    #[arg(long, value_name = "SECONDS", requires = "url")]
    start_at: Option<u32>,
    // This leaves the tenants to be inspected, which is not a gain that can be measured. It is off
    // because they take space in a cluster that outlives the run. Turn it on to scrub or read them
    // afterwards. No journal entry is about this switch alone; journal/separate-machines.md records
    // runs with `--url`.
    /// Leave the tenants in the cluster even if the workload passes
    #[arg(long, requires = "url")]
    keep_tenants: bool,
    #[command(flatten)]
    access: Access,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Goal {
    /// No read fails, and the p99 of reads and of the WAL's lag is at most a second
    KeepUp,
    /// The same, and every bound in the workload's table `max` is met
    Bounds,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Measures this machine: answers over loopback, random direct reads, sequential writes
    Limits {
        /// Write the figures to this file, as one flat JSON object
        #[arg(long, value_name = "FILE")]
        json: Option<PathBuf>,
        /// Test the disk that holds this directory
        #[arg(long, value_name = "DIR")]
        data_dir: Option<PathBuf>,
        /// The size of the file that is written and then read
        #[arg(long, value_name = "MB", default_value_t = 4000)]
        file_mb: u32,
        /// How long each rate is measured
        #[arg(long, default_value_t = 2.0, value_parser = positive)]
        seconds: f64,
    },
}

fn positive(text: &str) -> Result<f64, &'static str> {
    let number = text.parse().ok().filter(|&number| number > 0.0 && number <= 1e6);
    number.ok_or("it must be a number above 0, and at most a million")
}

pub fn run(args: Args) -> Result<()> {
    if let Some(Command::Limits { json, data_dir, file_mb, seconds }) = args.command {
        let limits =
            Limits::measure(data_dir.as_deref(), file_mb, Duration::from_secs_f64(seconds))?;
        save_json(json.as_deref(), &limits.0)?;
        return output::write(limits.table().as_bytes());
    }
    let file = args.file.context("name a workload")?;
    let text = fs::read_to_string(&file).with_context(|| file.display().to_string())?;
    let workload = Workload::parse(&text).with_context(|| file.display().to_string())?;
    for path in args.json.iter().chain(&args.html) {
        let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty());
        ensure!(folder.is_none_or(Path::is_dir), "{} is in no directory", path.display());
    }
    let target = match args.url {
        Some(url) => Target::Given(Given {
            reach: Reach {
                url,
                network: args.access.network()?,
                credentials: args.access.credentials()?,
            },
            prefix: args.prefix,
            start_at: args.start_at.map(|seconds| UNIX_EPOCH + Duration::from_secs(seconds.into())),
            keep_tenants: args.keep_tenants,
        }),
        None => Target::Own(Own {
            executable: args.executable.map_or_else(std::env::current_exe, Ok)?,
            data_dir: args.data_dir,
            store_dir: args.store_dir,
            secure: args.secure,
            read_threads: args.read_threads.map(NonZeroUsize::get),
        }),
    };
    let options = Options {
        target,
        seed: args.seed,
        scale: args.scale,
        connections: args.connections.map(NonZeroUsize::get),
        packed_pages: !args.plain_pages,
        diagnostics_dir: args.diagnostics,
    };
    // Memory that is given back interrupts every reading thread, and returns as small pages.
    allocator::keep_freed_memory();
    let keep = |results: &Results| {
        save_json(args.json.as_deref(), &results.report.to_json())?;
        save(args.html.as_deref(), &results.html)
    };
    if let Some(goal) = args.search {
        return search(&workload, options, goal, keep);
    }
    let results = tidewell_bench::run(workload, &options)?;
    keep(&results)?;
    // A closed output must not turn a failed workload into a success.
    let printed = output::write(results.table.as_bytes());
    ensure!(results.report.passed(), "the workload failed");
    printed
}

/// Prints every run, and `keep`s the highest that has held. A wrong answer ends the search.
fn search(
    workload: &Workload,
    mut options: Options,
    goal: Goal,
    keep: impl Fn(&Results) -> Result<()>,
) -> Result<()> {
    let criterion = match goal {
        Goal::KeepUp => Criterion::KeepUp,
        Goal::Bounds => Criterion::Bounds(workload.max.keys().cloned().collect()),
    };
    let (mut search, mut has_held) = (Search::new(options.scale, criterion), false);
    let mut run_all = || {
        while let Some(scale) = search.next_scale() {
            options.scale = scale;
            let results = tidewell_bench::run(workload.clone(), &options)?;
            if search.record(scale, &results.report) {
                has_held = true;
                keep(&results)?;
            }
            let broken = results.report.broken_gates().join(", ");
            let printed = output::write(format!("{}\n", results.table).as_bytes());
            ensure!(broken.is_empty(), "the run at a scale of {scale} failed: {broken}");
            printed?;
            // The next run checks that the machine has room for it.
            (allocator::HEAP.trim)();
        }
        Ok(())
    };
    let ended = run_all();
    let printed = output::write(search.summary().as_bytes());
    ended?;
    ensure!(has_held, "no scale held");
    printed
}

fn save_json(path: Option<&Path>, value: &impl Serialize) -> Result<()> {
    save(path, &(serde_json::to_string_pretty(value)? + "\n"))
}

fn save(path: Option<&Path>, text: &str) -> Result<()> {
    path.map_or(Ok(()), |path| fs::write(path, text).with_context(|| path.display().to_string()))
}
