//! Compares a start's settings with what the stored state needs. PostgreSQL does that only in its
//! recovery, which takes too long to rehearse at every takeover.

use anyhow::{Context, Result, ensure};
use tidewell_postgres::FileSystem;

use super::control::describe;
use super::installation::output_of;
use super::lineage::{is_logical_slot, is_standby};
use super::recovery::{ANY_DATABASE, recover_and_query};
use super::supervisor::Supervisor;

/// A hot standby needs at least its source's value of each. The second name is `pg_controldata`'s.
const PREPARED: (&str, &str) = ("max_prepared_transactions", "max_prepared_xacts setting");
const OF_THE_SOURCE: [(&str, &str); 5] = [
    PREPARED,
    ("max_connections", "max_connections setting"),
    ("max_locks_per_transaction", "max_locks_per_xact setting"),
    ("max_wal_senders", "max_wal_senders setting"),
    ("max_worker_processes", "max_worker_processes setting"),
];

/// The `files` must be of the past, since they are changed.
pub async fn check(supervisor: &Supervisor<'_>, files: &FileSystem) -> Result<()> {
    let (tenant, mount) = (&supervisor.args.tenant, supervisor.mount(files)?);
    let setting = async |name| output_of(supervisor.postgres(&[], &[]).args(["-C", name])).await;
    let number = async |name| anyhow::Ok(setting(name).await?.parse::<usize>()?);
    let control = describe(supervisor).await?;
    let recorded = |label: &str| {
        let value = control.get(label).and_then(|value| value.parse::<usize>().ok());
        value.with_context(|| format!("pg_controldata shows no {label}"))
    };

    let mut slots = files.list_directory("pg_replslot")?;
    slots.retain(|name| !name.ends_with(".tmp"));
    if !slots.is_empty() {
        let (count, level) = (slots.len(), setting("wal_level").await?);
        let has_room = number("max_replication_slots").await? >= count;
        ensure!(has_room, "the slots of {tenant} need max_replication_slots={count} or more");
        // From version 19 on, a logical slot raises the level by itself.
        let allows_logical = level == "logical" || supervisor.installation.major_version >= 19;
        for slot in slots {
            let fits =
                level != "minimal" && (allows_logical || !is_logical_slot(files, &slot).await?);
            ensure!(fits, "the slot {slot} of {tenant} needs a higher wal_level than {level}");
        }
    }

    if is_standby(files).await? {
        if setting("hot_standby").await? == "on" {
            for (name, label) in OF_THE_SOURCE {
                let least = recorded(label)?;
                ensure!(
                    number(name).await? >= least,
                    "the standby {tenant} needs {name}={least} or more"
                );
            }
        }
    } else if let most @ 1.. = recorded(PREPARED.1)?
        && number(PREPARED.0).await? < most
        && files.read_file("recovery.signal").await?.is_none()
    {
        // Only a recovery can count the prepared transactions.
        drop(mount);
        files.empty_directory("pg_replslot")?;
        let recovery = recover_and_query(supervisor, files, ANY_DATABASE, "").await;
        recovery.with_context(|| format!("{tenant} may need {}={most}", PREPARED.0))?;
    }
    Ok(())
}
