//! Keeps a copy of a database from acting as its original.
//!
//! A branch, a restore and the past have every file of the original: its timeline, its slots, its
//! subscriptions and its `archive_command`. The label is replaced only after the copy has been
//! prepared, so each step here is repeated after a crash.

use anyhow::Result;
use tidewell_postgres::{FileSystem, Label};

use super::recovery::{ANY_DATABASE, OWN_WAL_ONLY, recover_and_query};
use super::subscriptions::recover_and_detach;
use super::supervisor::Supervisor;
use super::timeline;
use super::transfer::ORIGIN_FILE;

/// The original may still be using the archive, the publishers and the standbys.
const ISOLATED: &str = "
archive_mode = 'off'
max_logical_replication_workers = '0'
synchronous_standby_names = ''
";

/// The past is a standby that follows nothing, since only a standby refuses every write.
const FROZEN: [&str; 9] = [
    "archive_mode=off",
    "hot_standby=on",
    "primary_conninfo=",
    "restore_command=",
    "recovery_target_timeline=current",
    "wal_retrieve_retry_interval=24d",
    // A standby refuses `serializable`, and all levels are alike where nothing changes.
    "default_transaction_isolation=read committed",
    "default_transaction_read_only=on",
    // This status makes a promotion fail before it allows a write.
    "recovery_end_command=exit 127",
];

/// Where a slot's `state` file names its database. Only a logical slot has one.
const SLOT_DATABASE_BYTES: std::ops::Range<usize> = 80..84;

/// How a data directory has come to be where it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lineage {
    Same,
    /// It has taken the original's place, but others may remember a later state.
    Restored,
    Branched,
    /// It is isolated like a branch, and is never written.
    Past,
}

pub async fn is_standby(files: &FileSystem) -> Result<bool> {
    Ok(files.read_file("standby.signal").await?.is_some())
}

pub async fn is_logical_slot(files: &FileSystem, name: &str) -> Result<bool> {
    let state = files.read_file(&format!("pg_replslot/{name}/state")).await?.unwrap_or_default();
    Ok(state.get(SLOT_DATABASE_BYTES).is_some_and(|database| database != [0; 4]))
}

impl Lineage {
    pub fn between(found: &Label, here: &Label) -> Lineage {
        let is_same_cluster = found.cluster.is_none() || found.cluster == here.cluster;
        match (found.tenant == here.tenant, found.incarnation == here.incarnation) {
            (true, true) if is_same_cluster => Lineage::Same,
            (true, _) => Lineage::Restored,
            (false, _) => Lineage::Branched,
        }
    }

    pub async fn prepare(self, supervisor: &Supervisor<'_>, files: &FileSystem) -> Result<()> {
        files.remove_file(ORIGIN_FILE)?;
        match self {
            Lineage::Same => return Ok(()),
            // It gets from its source again what the restore has taken back, on the same timeline.
            Lineage::Restored if is_standby(files).await? => return Ok(()),
            Lineage::Restored => remove_logical_slots(files).await?,
            Lineage::Branched | Lineage::Past => {
                files.empty_directory("pg_replslot")?;
                files.append_to_file("postgresql.auto.conf", ISOLATED.as_bytes()).await?;
            }
        }
        if self == Lineage::Past {
            return recover_and_query(supervisor, files, ANY_DATABASE, "").await.map(drop);
        }
        recover_and_detach(supervisor, files).await?;
        let timeline = timeline::begin(supervisor.installation, files).await?;
        tracing::info!(
            "{} begins timeline {timeline}, which no earlier standby or base backup can follow",
            supervisor.args.tenant
        );
        Ok(())
    }

    /// The start of the query in the server's URL. `ALTER DATABASE` and `ALTER ROLE` can override the
    /// isolation level that the past is started with, but not a client's.
    pub fn url_options(self) -> &'static str {
        match self {
            Lineage::Past => "options=--default_transaction_isolation%3Dread%5C%20committed&",
            _ => "",
        }
    }

    /// Returns the settings that the postmaster needs.
    pub async fn before_each_start(self, files: &FileSystem) -> Result<Vec<&'static str>> {
        if self != Lineage::Past {
            return Ok(Vec::new());
        }
        files.append_to_file("standby.signal", b"").await?;
        Ok([&OWN_WAL_ONLY[..], &FROZEN].concat())
    }
}

/// A subscriber would resume at a position of the replaced state, and skip all commits before it.
async fn remove_logical_slots(files: &FileSystem) -> Result<()> {
    for name in files.list_directory("pg_replslot")? {
        if is_logical_slot(files, &name).await? {
            tracing::warn!("the logical slot {name} is removed, since its subscriber may be ahead");
            files.remove_directory(&format!("pg_replslot/{name}"))?;
        }
    }
    Ok(())
}
