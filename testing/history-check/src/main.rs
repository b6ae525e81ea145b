//! The history check as a program. `scripts/check-promises` builds and runs it.

use std::env;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use futures::future::try_join_all;
use tidewell_auth::{read_token, trusting};
use tidewell_check::{Door, Layout, Outcome, run, visit};

/// Records what clients see while a cluster fails, and checks it against docs/guarantees.md
#[derive(Parser)]
struct Args {
    /// How long the faults last at least, not counting lulls
    #[arg(default_value_t = 120)]
    seconds: u64,
    /// Fixes the choices of clients and faults [default: a fresh one]
    seed: Option<u64>,
    /// Checks the running cluster of these controllers, whose faults are up to you. It drains servers
    #[arg(long, value_name = "URL[,URL…]", conflicts_with_all = ["layout", "executable"])]
    url: Option<String>,
    /// Holds a token for administration of that cluster
    #[arg(long, requires = "url")]
    token_file: Option<PathBuf>,
    /// The authority that certified it
    #[arg(long, requires = "url")]
    tls_ca: Option<PathBuf>,
    /// The clusters to start, side by side
    #[arg(long, value_delimiter = ',', default_value = "lone,etcd")]
    layout: Vec<Layout>,
    /// The tidewell to run [default: the one beside this program]
    #[arg(long)]
    executable: Option<PathBuf>,
    /// Where clusters keep their files, and a failed check its evidence
    #[arg(long, default_value_os_t = env::temp_dir())]
    dir: PathBuf,
}

#[tokio::main]
async fn main() -> Result<ExitCode> {
    tidewell_local::prepare_process().context("cannot prepare the process")?;
    let args = Args::parse();
    let seed = args.seed.unwrap_or_else(|| fastrand::u32(..).into());
    let length = Duration::from_secs(args.seconds);
    println!("seed {seed}, for at least {} s", args.seconds);
    let scratch = || {
        let dir = tempfile::Builder::new().prefix("tidewell-check-").tempdir_in(&args.dir);
        dir.with_context(|| format!("cannot write to {}", args.dir.display()))
    };
    let passed = if let Some(url) = &args.url {
        let dir = scratch()?;
        let mut door = Door { url: url.clone(), ..Door::default() };
        if let Some(path) = &args.token_file {
            door.credentials.add(read_token(path)?)?;
        }
        if let Some(path) = &args.tls_ca {
            door.network = trusting(path)?;
        } else if url.starts_with("https:") {
            door.network = door.network.with_tls(None)?;
        }
        report(url, &visit(door, seed, length).await?, dir)?
    } else {
        let beside = env::current_exe()?.with_file_name("tidewell");
        let executable = args.executable.as_ref().unwrap_or(&beside);
        let runs = args.layout.iter().map(async |&layout| {
            let dir = scratch()?;
            let outcome = run(executable, dir.path(), layout, seed, length).await?;
            report(&format!("{layout:?}"), &outcome, dir)
        });
        try_join_all(runs).await?.into_iter().all(|passed| passed)
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Prints a verdict, keeps the evidence of a bad one, and says whether it is good.
fn report(title: &str, outcome: &Outcome, dir: tempfile::TempDir) -> Result<bool> {
    println!("\n{title}\n{}", outcome.verdict);
    let passed = outcome.verdict.violations.is_empty();
    if !passed {
        outcome.write_evidence(dir.path())?;
        println!("the evidence is in {}", dir.keep().display());
    }
    Ok(passed)
}
