//! Searches for valid requests by which one tenant delays another. `scripts/find-slow-inputs` runs it.
//!
//! Each trial starts a server on a few cores, and attacks it with one [`Shape`] while a
//! [bystander] reads and appends. The search tries the shapes that have been slow before, and then
//! climbs: it mutates one of the slowest so far. Every run counts, since the promise is about every request.

mod access;
mod attack;
mod bystander;
mod shape;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;

use crate::attack::trial;
use crate::bystander::Delay;
use crate::shape::Shape;

/// No request may delay another tenant's by more than this.
const LIMIT: Duration = Duration::from_millis(50);
/// The next shape is a mutation of one of this many slowest.
const PARENTS: usize = 6;

#[derive(Parser)]
struct Args {
    /// The `tidewell` executable
    executable: PathBuf,
    /// How long to search, after the known shapes have been tried
    #[arg(default_value_t = 300)]
    seconds: u64,
    /// Seeds the mutations
    #[arg(default_value_t = 0)]
    seed: u64,
    /// The cores that the server runs on
    #[arg(long, value_delimiter = ',', default_value = "0,1")]
    cores: Vec<usize>,
    /// Starts from this shape, in the JSON that the search prints, instead of from the known ones
    #[arg(long, value_parser = |json: &str| serde_json::from_str::<Shape>(json))]
    shape: Vec<Shape>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let args = Args::parse();
    run(&args, None).await?;
    let mut tried = Vec::new();
    for shape in if args.shape.is_empty() { Shape::known() } else { args.shape.clone() } {
        tried.push((shape, measure(&args, shape).await?));
    }
    let (mut rng, began) = (fastrand::Rng::with_seed(args.seed), Instant::now());
    let (slowest, Delay { elapsed, cpu, .. }) = loop {
        tried.sort_by_key(|(_, delay)| std::cmp::Reverse(delay.elapsed + delay.cpu));
        if began.elapsed().as_secs() >= args.seconds {
            break *tried.iter().max_by_key(|(_, delay)| delay.elapsed).context("no shapes")?;
        }
        let shape = tried[rng.usize(..PARENTS.min(tried.len()))].0.mutated(&mut rng);
        if tried.iter().all(|&(other, _)| other != shape) {
            tried.push((shape, measure(&args, shape).await?));
        }
    };
    let (count, slowest) = (tried.len(), serde_json::to_string(&slowest)?);
    println!("The slowest of {count} shapes took {elapsed:.1?}, with {cpu:.1?} of CPU: {slowest}");
    ensure!(elapsed <= LIMIT, "that is more than {LIMIT:?}");
    Ok(())
}

async fn measure(args: &Args, shape: Shape) -> Result<Delay> {
    println!("{}", serde_json::to_string(&shape)?);
    run(args, Some(shape)).await
}

/// Makes one trial, prints its outcome, and returns its worst delay.
async fn run(args: &Args, shape: Option<Shape>) -> Result<Delay> {
    let outcome = trial(args, shape).await?;
    let worst = outcome.steps.iter().map(|step| step.1).fold(Delay::default(), Delay::worse);
    let Delay { request, elapsed, cpu } = worst;
    let (label, memory_mb) = (shape.map_or("control:", |_| "   "), outcome.peak_memory_mb);
    print!("{label} {elapsed:.1?} ({request}), CPU {cpu:.1?}, peak memory {memory_mb} MB");
    for (step, delay) in outcome.steps.iter().filter(|(_, delay)| delay.elapsed > LIMIT / 2) {
        print!("; {step}: {} {:.0?}, CPU {:.0?}", delay.request, delay.elapsed, delay.cpu);
    }
    println!();
    Ok(worst)
}
