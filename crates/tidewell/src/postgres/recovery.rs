//! Recovers a copy in PostgreSQL's single-user mode, which takes no connection and starts no worker.
//! So nothing outside hears from a copy before it has been set apart from its original.

use std::ffi::OsStr;
use std::process::Stdio;

use anyhow::{Context, Result, bail, ensure};
use tidewell_postgres::FileSystem;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::ChildStderr;

use super::control::Control;
use super::repair::repair;
use super::supervisor::{Supervisor, spawn};
use super::timeline;

/// A database that every installation has, and that nobody changes.
pub const ANY_DATABASE: &str = "template0";

const UNATTENDED: [&str; 12] = [
    "exit_on_error=on",
    // The file system keeps the order of all writes, and nobody waits for these.
    "fsync=off",
    "archive_mode=off",
    "synchronous_commit=local",
    "default_transaction_read_only=off",
    "statement_timeout=0",
    // Only a prepared transaction can hold a lock, and nobody can end it here.
    "lock_timeout=1ms",
    // Only the log tells that timeout from other failures.
    "log_line_prefix=%m [%p] %e ",
    "log_min_messages=warning",
    "search_path=pg_catalog",
    // Names of databases must come back as they are stored.
    "client_encoding=SQL_ASCII",
    // A standby refuses to start after minimal WAL.
    "wal_level=replica",
];

/// No archive, delay or target that the original's settings name may change what is replayed.
pub const OWN_WAL_ONLY: [&str; 9] = [
    "archive_cleanup_command=",
    "recovery_min_apply_delay=0",
    "recovery_target=",
    "recovery_target_lsn=",
    "recovery_target_name=",
    "recovery_target_time=",
    "recovery_target_xid=",
    // A crash recovery takes both of these for granted.
    "allow_in_place_tablespaces=on",
    "ignore_invalid_pages=on",
];

/// The SQLSTATE `lock_not_available`, after the line's prefix. Unlike a message, it is never translated.
const LOCK_TIMEOUT: &str = "] 55P03 ";

/// A run has met a prepared transaction's lock. The message is for a run without a query: the first session
/// after a start opens most catalogs, so it waits for an exclusive lock on any of them.
#[derive(Debug, thiserror::Error)]
#[error(
    "a prepared transaction has locked a system catalog, and PostgreSQL admits nobody after a restart \
     in that state, so choose a point before that transaction was prepared or after it ended"
)]
pub struct CatalogLocked;

/// Replays all of `pg_wal`, also a standby's, runs a query, and stops cleanly. Returns the values of
/// the query's only column.
pub async fn recover_and_query(
    supervisor: &Supervisor<'_>,
    files: &FileSystem,
    database: impl AsRef<OsStr>,
    query: &str,
) -> Result<Vec<String>> {
    files.remove_file("standby.signal")?;
    files.remove_file("recovery.signal")?;
    repair(supervisor, files).await?;
    let followed = timeline::followed(files, &Control::read(files).await?)?;
    let target = followed.map(|timeline| format!("recovery_target_timeline={timeline}"));
    let mut settings = Vec::from(UNATTENDED);
    if let Some(target) = &target {
        files.append_to_file("recovery.signal", b"").await?;
        settings.extend(OWN_WAL_ONLY);
        settings.extend([
            target,
            "restore_command=false",
            "recovery_end_command=",
            "hot_standby=off",
        ]);
    }
    let _mount = supervisor.mount(files)?;
    let mut command = supervisor.postgres(&["--single"], &settings);
    command.arg("--").arg(database).kill_on_drop(true);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut postgres = spawn(&mut command)?;
    let mut input = postgres.stdin.take().context("PostgreSQL has no input")?;
    let log = postgres.stderr.take().context("PostgreSQL has no log")?;
    // If it has failed already, its status says so.
    _ = input.write_all(format!("{query}\n").as_bytes()).await;
    drop(input);
    let ended = async { tokio::try_join!(biased; postgres.wait_with_output(), forward_log(log)) };
    let (output, has_met_lock) = tokio::select! {
        biased;
        failure = files.failure() => bail!(failure),
        ended = ended => ended?,
    };
    if !output.status.success() {
        ensure!(!has_met_lock, CatalogLocked);
        bail!("PostgreSQL has failed ({}), and its log says why", output.status);
    }
    let text = String::from_utf8_lossy(&output.stdout);
    Ok(text.lines().filter_map(value_in).map(String::from).collect())
}

/// Copies PostgreSQL's log to this process's, and returns whether it has shown a lock timeout.
async fn forward_log(log: ChildStderr) -> std::io::Result<bool> {
    let (mut lines, mut own) = (BufReader::new(log).split(b'\n'), tokio::io::stderr());
    let mut has_met_lock = false;
    while let Some(mut line) = lines.next_segment().await? {
        has_met_lock |= String::from_utf8_lossy(&line).contains(LOCK_TIMEOUT);
        line.push(b'\n');
        // A start goes on even if nobody reads the log.
        _ = own.write_all(&line).await;
        _ = own.flush().await;
    }
    Ok(has_met_lock)
}

/// A value is printed like `1: name = "value"<TAB>(typeid = 19, …)`.
fn value_in(line: &str) -> Option<&str> {
    Some(line.split_once(" = \"")?.1.rsplit_once("\"\t(typeid = ")?.0)
}
