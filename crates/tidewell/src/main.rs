//! The one binary: every role, local clusters, and the operator's commands. See `docs/cli.md`.
//!
//! Answers go to standard output and everything else to standard error. A failure is one line.

mod advice;
mod allocator;
mod backup;
mod bench;
mod bucket_args;
mod credentials;
mod demo;
mod endpoint;
mod help;
mod init;
mod inspect;
mod logging;
mod operator;
mod output;
mod panics;
mod postgres;
mod roles;
mod scrub;
mod settings;
mod signals;
mod token;
mod tunables;
mod up;

use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{CommandFactory, FromArgMatches, Parser};
use tidewell_index::LabelError;
use tidewell_local::NEEDS_UPGRADE_STATUS;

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
    /// Lists, drains, fills and removes servers
    Node(operator::node::Args),
    /// Writes log entries, and waits until they are durable
    Append(operator::append::Args),
    /// Reads a page, or explains how it is read
    Get(operator::get::Args),
    /// Runs the installed PostgreSQL on a tenant, in the foreground
    Postgres(postgres::Args),
    /// Runs a workload on a cluster of its own, times it, and checks every answer
    Bench(bench::Args),
    /// Looks inside a layer or an index, in a bucket or a file
    Inspect(inspect::Args),
    /// Audits a bucket: missing or damaged objects, and orphans
    Scrub(scrub::Args),
    /// Copies a running cluster's bucket, or brings an earlier copy up to date
    Backup(backup::Args),
    /// Makes a bucket a new cluster's, or upgrades or adopts it, and prints the cluster's id
    Init(init::Args),
    /// Lists and changes the endpoints through which servers may reach the bucket
    Endpoint(endpoint::Args),
    /// Makes keys, certificates and tokens
    Token(token::Args),
    /// Runs a page server
    Server(tidewell_server::Config),
    /// Runs a controller
    Controller(tidewell_controller::Config),
    /// Runs an S3-compatible object store with faults
    Emulator(tidewell_emulator::Config),
    /// Prints a script that completes commands and flags in a shell
    Completions(help::Completions),
}

fn main() -> ExitCode {
    match run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.is::<output::ReaderLeft>() => ExitCode::SUCCESS,
        Err(error) => {
            logging::report_exit(&advice::one_line(&error));
            match error.downcast_ref() {
                Some(LabelError::Unlabelled { .. }) => ExitCode::from(NEEDS_UPGRADE_STATUS),
                _ => ExitCode::FAILURE,
            }
        }
    }
}

fn run() -> Result<()> {
    if std::env::args_os().next().is_some_and(|name| name == postgres::watchdog::NAME) {
        return postgres::watchdog::run();
    }
    settings::tidy_environment();
    // This precedes the settings, since those may come from a pipe that can be read only once.
    if std::env::args_os().nth(1).is_some_and(|command| command == "server" || command == "bench") {
        tunables::restart_with_tunables();
    }
    tidewell_local::prepare_process().context("cannot prepare the process")?;
    let matches = settings::parse(grammar(), std::env::args_os().collect())?;
    let matches = matches.unwrap_or_else(|usage| usage.exit());
    let command = Command::from_arg_matches(&matches)?;
    let _drain = logging::start(&matches).context("cannot start a thread")?;
    execute(command)
}

fn execute(command: Command) -> Result<()> {
    match command {
        Command::Demo => block_on(demo::run()),
        Command::Up(args) => block_on(up::run(args)),
        Command::Status(args) => block_on(operator::status::run(args)),
        Command::Tenant(args) => block_on(operator::tenant::run(args)),
        Command::Node(args) => block_on(operator::node::run(args)),
        Command::Append(args) => block_on(operator::append::run(args)),
        Command::Get(args) => block_on(operator::get::run(args)),
        Command::Postgres(args) => block_on(postgres::run(args)),
        Command::Bench(args) => bench::run(args),
        Command::Inspect(args) => block_on(inspect::run(args)),
        Command::Scrub(args) => block_on(scrub::run(args)),
        Command::Backup(args) => block_on(backup::run(args)),
        Command::Init(args) => block_on(init::run(args)),
        Command::Endpoint(args) => block_on(endpoint::run(args)),
        Command::Token(args) => block_on(token::run(args)),
        Command::Server(config) => roles::server(config),
        Command::Controller(config) => block_on(roles::controller(config)),
        Command::Emulator(config) => block_on(roles::emulator(config)),
        Command::Completions(args) => help::print_completions(args, grammar()),
    }
}

fn grammar() -> clap::Command {
    help::with_examples(settings::for_roles(Command::command()), "tidewell")
}

fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::runtime::Runtime::new().context("cannot start threads")?.block_on(command)
}
