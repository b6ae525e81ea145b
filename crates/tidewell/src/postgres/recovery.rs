//! Recovers a copy in PostgreSQL's single-user mode, which takes no connection and starts no worker.
//! So nothing outside hears from a copy before it has been set apart from its original.

use std::process::Stdio;

use anyhow::{Context, Result, bail};
use tidewell_postgres::FileSystem;
use tokio::io::AsyncWriteExt;

use super::control::Control;
use super::repair::repair;
use super::supervisor::{Supervisor, spawn};
use super::timeline;

/// A database that every installation has, and that nobody changes.
pub const ANY_DATABASE: &str = "template0";

const UNATTENDED: [&str; 9] = [
    "exit_on_error=on",
    // The file system keeps the order of all writes, and nobody waits for these.
    "fsync=off",
    "archive_mode=off",
    "synchronous_commit=local",
    "default_transaction_read_only=off",
    "statement_timeout=0",
    // Only a prepared transaction can hold a lock, and nobody can end it here.
    "lock_timeout=1ms",
    "search_path=pg_catalog",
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

/// The first session after a start opens most catalogs, so it waits for a lock on any of them.
const LOCKED_CATALOG: &str = "; if that is a lock timeout, a prepared transaction has locked a system \
    catalog, and PostgreSQL admits nobody after a restart in that state, so choose a point before that \
    transaction was prepared or after it ended";

/// The answer is exact only after a clean stop, which gives each of them a file.
pub fn has_prepared_transactions(files: &FileSystem) -> Result<bool> {
    Ok(!files.list_directory("pg_twophase")?.is_empty())
}

/// Replays all of `pg_wal`, also a standby's, runs a query, and stops cleanly. Returns the values of
/// the query's only column.
pub async fn recover_and_query(
    supervisor: &Supervisor<'_>,
    files: &FileSystem,
    database: &str,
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
    command.args(["--", database]).stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
    let mut postgres = spawn(&mut command)?;
    let mut input = postgres.stdin.take().context("PostgreSQL has no input")?;
    // If it has failed already, its status says so.
    _ = input.write_all(format!("{query}\n").as_bytes()).await;
    drop(input);
    let output = tokio::select! {
        biased;
        failure = files.failure() => bail!(failure),
        output = postgres.wait_with_output() => output?,
    };
    if !output.status.success() {
        let advice = if has_prepared_transactions(files)? { LOCKED_CATALOG } else { "" };
        bail!("PostgreSQL has failed ({}), and its log says why{advice}", output.status);
    }
    let text = String::from_utf8_lossy(&output.stdout);
    Ok(text.lines().filter_map(value_in).map(String::from).collect())
}

/// A value is printed like `1: name = "value"<TAB>(typeid = 19, …)`.
fn value_in(line: &str) -> Option<&str> {
    Some(line.split_once(" = \"")?.1.rsplit_once("\"\t(typeid = ")?.0)
}
