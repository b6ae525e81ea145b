//! Keeps a copy of a database from acting as its original.
//!
//! A branch, a restore and the past have every file of the original: its timeline, its slots, its
//! subscriptions and its `archive_command`. The label is replaced only after the copy has started,
//! so each step here is repeated after a crash.

use anyhow::Result;
use tidewell_postgres::{FileSystem, Label};

/// The original may still be using the archive, the publishers and the standbys.
const ISOLATED: &str = "
archive_mode = 'off'
max_logical_replication_workers = '0'
synchronous_standby_names = ''
";

/// A recovery from an empty archive replays all of `pg_wal`, and then begins a timeline. No target
/// that an earlier recovery has left in the settings may end it early.
pub const NEW_TIMELINE: [&str; 11] = [
    "restore_command=false",
    "recovery_target_timeline=current",
    "hot_standby=off",
    "archive_cleanup_command=",
    "recovery_end_command=",
    "recovery_min_apply_delay=0",
    "recovery_target=",
    "recovery_target_lsn=",
    "recovery_target_name=",
    "recovery_target_time=",
    "recovery_target_xid=",
];

/// How a data directory has come to be where it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lineage {
    Same,
    /// It has taken the original's place, so it needs only a timeline of its own.
    Restored,
    Branched,
    /// It is isolated like a branch, but nobody can follow its WAL for long.
    Past,
}

impl Lineage {
    pub fn between(found: &Label, here: &Label) -> Lineage {
        match (found.tenant == here.tenant, found.incarnation == here.incarnation) {
            (true, true) => Lineage::Same,
            (true, false) => Lineage::Restored,
            (false, _) => Lineage::Branched,
        }
    }

    pub async fn isolate(self, files: &FileSystem) -> Result<()> {
        if matches!(self, Lineage::Branched | Lineage::Past) {
            files.empty_directory("pg_replslot")?;
            files.remove_file("standby.signal")?;
            files.remove_file("recovery.signal")?;
            files.append_to_file("postgresql.auto.conf", ISOLATED.as_bytes()).await?;
        }
        Ok(())
    }

    /// A standby takes its timeline from its primary.
    pub async fn needs_timeline(self, files: &FileSystem) -> Result<bool> {
        Ok(matches!(self, Lineage::Branched | Lineage::Restored)
            && files.read_file("standby.signal").await?.is_none())
    }
}
