//! Gives a copy a timeline that no relative has.
//!
//! PostgreSQL would take the next number, and so would every other copy of the same state. Copies
//! may be in clusters that know nothing of each other, so the number is drawn at random. PostgreSQL
//! finds a timeline's descendants by counting, so the new one claims no parent.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::chown;

use anyhow::{Context, Result, ensure};
use tidewell_postgres::FileSystem;

use super::control::{CONTROL_FILE, Control};
use super::installation::{Installation, output_of};

/// Those below are left to PostgreSQL's own counting. SQL shows a timeline as a signed number, and
/// promotions need room above.
const NUMBERS: Range<u32> = 1 << 16..(1 << 31) - (1 << 16);
const WAL_SUBDIRECTORIES: [&str; 2] = ["pg_wal/archive_status", "pg_wal/summaries"];

/// The timeline of a WAL segment, if this is the name of one.
fn timeline_of(name: &str) -> Option<u32> {
    let is_segment = name.len() == 24 && name.bytes().all(|byte| byte.is_ascii_hexdigit());
    is_segment.then(|| u32::from_str_radix(&name[..8], 16).ok())?
}

fn history_name(timeline: u32) -> String {
    format!("{timeline:08X}.history")
}

/// The later timeline to which a standby has followed its source. `pg_control` names it only after
/// the next restartpoint, and a crash recovery goes by that.
pub fn followed(files: &FileSystem, control: &Control) -> Result<Option<u32>> {
    let names = files.list_directory("pg_wal")?;
    let timelines = names.iter().filter_map(|name| timeline_of(name));
    let newest = timelines.filter(|&timeline| names.contains(&history_name(timeline))).max();
    Ok(newest.filter(|&newest| control.is_in_recovery() && newest > control.timeline()))
}

/// Replaces the WAL of a database that has stopped cleanly with an empty one on a new timeline.
///
/// `pg_resetwal` leaves no database if it is interrupted. So it works on a local copy of
/// `pg_control`, and its results are stored in an order in which every state can start.
pub async fn begin(installation: &Installation, files: &FileSystem) -> Result<u32> {
    let control = Control::read(files).await?;
    ensure!(control.is_shut_down(), "the recovery has not ended with a checkpoint");
    let timeline = fastrand::Rng::with_seed(getrandom::u64()?).u32(NUMBERS);
    let (_outer, scratch) = installation.private_directory("timeline")?;
    let (owner, version) = (installation.owner, format!("{}\n", installation.major_version));
    let give = |name| chown(scratch.join(name), Some(owner.uid), Some(owner.gid));
    for name in ["global", "pg_wal"].into_iter().chain(WAL_SUBDIRECTORIES) {
        fs::create_dir(scratch.join(name)).and_then(|()| give(name))?;
    }
    for (name, bytes) in
        [(CONTROL_FILE, control.with_timeline(timeline)?), ("PG_VERSION", version.into())]
    {
        fs::write(scratch.join(name), bytes).and_then(|()| give(name))?;
    }
    output_of(installation.command("pg_resetwal").arg(&scratch)).await?;

    let names = fs::read_dir(scratch.join("pg_wal"))?.flatten().map(|entry| entry.file_name());
    let segment =
        names.flat_map(|name| name.into_string()).find(|name| timeline_of(name).is_some());
    let segment = format!("pg_wal/{}", segment.context("pg_resetwal has written no WAL")?);
    let old_names = files.list_directory("pg_wal")?;
    for path in [&segment, CONTROL_FILE] {
        files.write_file_at(path, 0, &fs::read(scratch.join(path))?).await?;
    }
    // Whatever stayed would be archived, although the original has gone on in the same segments.
    for path in old_names.iter().map(|name| format!("pg_wal/{name}")) {
        if WAL_SUBDIRECTORIES.contains(&path.as_str()) {
            files.empty_directory(&path)?;
        } else if path["pg_wal/".len()..].starts_with(|first: char| first.is_ascii_digit()) {
            files.remove_file(&path)?;
        }
    }
    // Standbys and base backups ask for the history of any timeline but the first.
    let history = history_name(timeline);
    let comment = b"# This timeline began in a copy of a tenant, and has no parent.\n";
    files.append_to_file(&format!("pg_wal/{history}"), comment).await?;
    files.append_to_file(&format!("pg_wal/archive_status/{history}.ready"), b"").await?;
    Ok(timeline)
}
