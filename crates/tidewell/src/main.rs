//! The one binary: every role, local clusters, and the operator's commands. See `docs/cli.md`.
//!
//! Answers go to standard output and everything else to standard error. A failure is one line.

mod advice;
mod allocator;
mod bench;
mod demo;
mod inspect;
mod operator;
mod output;
mod roles;
mod scrub;
mod settings;
mod signals;
mod up;

use std::io::{self, IsTerminal};
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{CommandFactory, FromArgMatches, Parser};
use tracing_subscriber::EnvFilter;

/// Tidewell's page server: exact pages at any log position, from a disk that is only a cache
#[derive(Parser)]
#[command(name = "tidewell", version)]
enum Command {
    /// Starts a cluster, does the main job through a crash and a move, and checks every byte
    Demo,
    /// Runs a cluster on this machine, in the foreground
    Up(up::Args),
    /// Shows servers, tenants, lag and cache use at a glance
    Status(operator::status::Args),
    /// Creates, inspects, moves and deletes tenants
    Tenant(operator::tenant::Args),
    /// Lists servers
    Node(operator::node::Args),
    /// Writes log entries, and waits until they are durable
    Append(operator::append::Args),
    /// Reads a page
    Get(operator::get::Args),
    /// Runs a workload on a cluster of its own, times it, and checks every answer
    Bench(bench::Args),
    /// Looks inside a layer or an index, in a bucket or a file
    Inspect(inspect::Args),
    /// Audits a bucket: missing or damaged objects, and orphans
    Scrub(scrub::Args),
    /// Runs a page server
    Server(tidewell_server::Config),
    /// Runs a controller
    Controller(tidewell_controller::Config),
    /// Runs an S3-compatible object store with faults
    Emulator(tidewell_emulator::Config),
}

fn main() -> ExitCode {
    match run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.is::<output::ReaderLeft>() => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("tidewell: {}", advice::one_line(&error));
            ExitCode::FAILURE
        }
    }
}

fn run() -> Result<()> {
    tidewell_local::prepare_process().context("cannot prepare the process")?;
    let matches = settings::parse(Command::command(), std::env::args_os().collect())?;
    let command = Command::from_arg_matches(&matches.unwrap_or_else(|usage| usage.exit()))?;
    start_logging();
    match command {
        Command::Demo => block_on(demo::run()),
        Command::Up(args) => block_on(up::run(args)),
        Command::Status(args) => block_on(operator::status::run(args)),
        Command::Tenant(args) => block_on(operator::tenant::run(args)),
        Command::Node(args) => block_on(operator::node::run(args)),
        Command::Append(args) => block_on(operator::append::run(args)),
        Command::Get(args) => block_on(operator::get::run(args)),
        Command::Bench(args) => bench::run(args),
        Command::Inspect(args) => block_on(inspect::run(args)),
        Command::Scrub(args) => block_on(scrub::run(args)),
        Command::Server(config) => roles::server(config),
        Command::Controller(config) => block_on(roles::controller(config)),
        Command::Emulator(config) => block_on(roles::emulator(config)),
    }
}

fn start_logging() {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "warn,tidewell=info".into());
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr);
    logger.with_ansi(io::stderr().is_terminal()).init();
}

fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::runtime::Runtime::new().context("cannot start threads")?.block_on(command)
}
