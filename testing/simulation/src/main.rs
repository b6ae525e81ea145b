//! Runs the real servers, controllers and clients on a simulated clock, network, disk and store.
//!
//! One seed gives one run. Each run has a process and a thread to itself, so the simulated world is
//! kept in thread-local variables and nothing is left over from the run before.
//!
//! | Module | Owns |
//! |---|---|
//! | `world`, `dice`, `tally` | time and what is due; every random choice; counts, the trace and the verdict |
//! | `machines` | a runtime for each process, and whose turn it is |
//! | `network`, `disk`, `store`, `etcd` | what stands in for each, with its faults |
//! | `plan`, `cluster`, `faults` | what a seed's cluster is like, its processes, and what befalls them |
//! | `clients`, `model`, `logs`, `recovery` | the load, and what judges it |
//! | `overload` | the runs in which a server of finite speed must recover while its load continues |
//! | `run`, `batch` | one seed, and many |

mod batch;
mod clients;
mod cluster;
mod dice;
mod disk;
mod etcd;
mod faults;
mod logs;
mod machines;
mod model;
mod network;
mod overload;
mod plan;
mod recovery;
mod run;
mod store;
mod tally;
mod world;

use std::num::NonZero;
use std::ops::Range;
use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates Tidewell clusters under faults, and checks their promises
#[derive(Parser)]
enum Command {
    /// Runs one seed, and prints its counts
    Seed {
        seed: u64,
        /// Also prints every fault, log line, index write and answer
        #[arg(long)]
        trace: bool,
    },
    /// Runs many seeds, each in a process of its own, and fails if any does
    Seeds {
        /// As FIRST..END, without END itself
        #[arg(value_parser = range)]
        seeds: Range<u64>,
        /// Starts no seed after this long
        #[arg(long)]
        seconds: Option<u64>,
        /// How many run at once [default: one for each core]
        #[arg(long)]
        jobs: Option<NonZero<usize>>,
        /// Starts no seed after this many have failed
        #[arg(long, default_value_t = 1)]
        failures: usize,
        /// Runs only those of the seeds that are overload runs
        #[arg(long)]
        overload: bool,
        /// Runs only those of the seeds in which servers have no room for indexes
        #[arg(long)]
        cramped: bool,
        /// Runs only those of the seeds in which a tenant is rewritten until files are reused
        #[arg(long)]
        churning: bool,
        /// Runs only those of the seeds in which tenants are branched and restored
        #[arg(long)]
        branching: bool,
        /// Runs only those of the seeds in which pages are dropped, which begin at 100,000
        #[arg(long)]
        dropping: bool,
        /// Runs only those of the seeds in which writers queue for the lock, which begin at 10^10
        #[arg(long)]
        locking: bool,
        /// Runs only those of the seeds in which whole zones fail
        #[arg(long)]
        zoned: bool,
        /// Runs only those of the seeds in which replaced owners go on serving some clients
        #[arg(long)]
        stranding: bool,
        /// Runs only those of the seeds in which every change of owner is planned, which begin at 2 * 10^10
        #[arg(long)]
        orderly: bool,
    },
}

fn range(text: &str) -> anyhow::Result<Range<u64>> {
    let (first, end) = text.split_once("..").ok_or(anyhow::anyhow!("write it as FIRST..END"))?;
    Ok(first.parse()?..end.parse()?)
}

fn main() -> anyhow::Result<ExitCode> {
    match Command::parse() {
        Command::Seed { seed, trace } => run::run(seed, trace),
        Command::Seeds {
            seeds,
            seconds,
            jobs,
            failures,
            overload,
            cramped,
            churning,
            branching,
            dropping,
            locking,
            zoned,
            stranding,
            orderly,
        } => {
            let jobs = jobs.map_or_else(std::thread::available_parallelism, Ok)?;
            let seeds = seeds.filter(|&seed| !overload || overload::is_overload_seed(seed));
            let seeds = seeds.filter(|&seed| !cramped || plan::is_cramped_seed(seed));
            let seeds = seeds.filter(|&seed| !churning || plan::is_churning_seed(seed));
            let seeds = seeds.filter(|&seed| !branching || plan::is_branching_seed(seed));
            let seeds = seeds.filter(|&seed| !dropping || plan::is_dropping_seed(seed));
            let seeds = seeds.filter(|&seed| !locking || plan::is_locking_seed(seed));
            let seeds = seeds.filter(|&seed| !zoned || plan::is_zoned_seed(seed));
            let seeds = seeds.filter(|&seed| !stranding || plan::is_stranding_seed(seed));
            let seeds = seeds.filter(|&seed| !orderly || plan::is_orderly_seed(seed));
            batch::run(seeds, seconds.map_or(Duration::MAX, Duration::from_secs), jobs, failures)
        }
    }
}
