//! Logs go to standard error, as text for people or as one JSON object a line. `RUST_LOG` filters.

mod queue;

use std::io::{self, IsTerminal};
use std::sync::atomic::{AtomicBool, Ordering};

use clap::{Arg, ArgMatches};
use tracing_subscriber::EnvFilter;

pub use self::queue::Drain;
use self::queue::LogQueue;

const FORMAT: &str = "log-format";

static IS_JSON: AtomicBool = AtomicBool::new(false);

/// The flag that every role takes.
pub fn format_flag() -> Arg {
    Arg::new(FORMAT)
        .long(FORMAT)
        .value_name("FORMAT")
        .value_parser(["text", "json"])
        .default_value("text")
        .help_heading(None)
        .help("How logs are written")
}

pub fn start(matches: &ArgMatches) -> io::Result<Drain> {
    let (queue, drain) = LogQueue::start(io::stderr())?;
    let format = matches.subcommand().and_then(|(_, it)| it.try_get_one::<String>(FORMAT).ok()?);
    // `fuser` warns of each optional request that a file system leaves to the kernel.
    let filter = EnvFilter::try_from_default_env();
    let filter = filter.unwrap_or_else(|_| "warn,tidewell=info,fuser=error".into());
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(queue);
    // The library would report its own errors with `eprintln!`, which can block or panic.
    let logger = logger.log_internal_errors(false);
    match format.map(String::as_str) {
        Some("json") => {
            IS_JSON.store(true, Ordering::Relaxed);
            logger.json().flatten_event(true).init();
        }
        _ => logger.with_ansi(io::stderr().is_terminal()).init(),
    }
    Ok(drain)
}

/// Writes the reason for an exit in the log's format. Neither `RUST_LOG` nor a full queue drops it.
pub fn report_exit(reason: &str) {
    if !IS_JSON.load(Ordering::Relaxed) {
        return eprintln!("tidewell: {reason}");
    }
    let logger = tracing_subscriber::fmt().with_writer(io::stderr).json().flatten_event(true);
    tracing::subscriber::with_default(logger.finish(), || tracing::error!("{reason}"));
}
