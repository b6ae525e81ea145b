//! Keeps a copy away from the slots that its original has at publishers.
//!
//! The first start detaches every subscription. If a prepared transaction's lock prevents that, the
//! copy is *quarantined*: its server can reach no publisher, so no statement and no worker can use a slot.
//! Any other failure fails the start, and the next start begins again.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;

use anyhow::{Context, Result};
use tidewell_postgres::FileSystem;

use super::recovery::{ANY_DATABASE, CatalogLocked, recover_and_query};
use super::supervisor::Supervisor;

/// A copy is quarantined while it has this file.
const QUARANTINE_FILE: &str = "tidewell_undetached_subscriptions";
/// Workers would only fail, again and again.
pub const QUARANTINE_SETTING: &str = "max_logical_replication_workers=0";
/// No setting keeps `DROP SUBSCRIPTION` from connecting. But libpq refuses to connect with either of these
/// defaults, and quotes it in its error. A connection string would have to override both.
pub const QUARANTINE_ENVIRONMENT: [(&str, &str); 2] =
    [("PGSERVICE", QUARANTINE_FILE), ("PGSSLMAXPROTOCOLVERSION", QUARANTINE_FILE)];

/// A publisher's slot has moved on since the copy's state, and the original may still need it. This
/// is `DISABLE` and `SET (slot_name = NONE)`, for the subscriptions of all databases at once.
const RELEASE_SLOTS: &str = "UPDATE pg_subscription SET subenabled = false, subslotname = NULL \
    WHERE subenabled OR subslotname IS NOT NULL RETURNING 'subscription ' || subname\n\
    SELECT 'database ' || encode(namesend(datname), 'hex') FROM pg_database \
    WHERE oid IN (SELECT subdbid FROM pg_subscription)";
/// A table has a slot of its own during its first synchronization. Its name is computed, and is the same
/// in a copy, so only the connection can be taken away. An owner who is no superuser needs a password in that.
const RELEASE_CONNECTIONS: &str = "UPDATE pg_subscription \
    SET subconninfo = 'host=/dev/null/tidewell_detached password=none' WHERE oid IN \
    (SELECT srsubid FROM pg_subscription_rel WHERE srsubstate NOT IN ('s', 'r')) RETURNING subname";
/// Fails if a prepared transaction has written to the catalog. No query sees a row that it has inserted,
/// and `pg_locks` shows nothing of that, but the build of a unique index waits for the outcome. It waits for
/// a reader too, so a catalog that has no pages is spared.
const FIND_ROWS_IN_DOUBT: &str = "BEGIN; DO $$ BEGIN IF pg_relation_size('pg_subscription') > 0 THEN \
    REINDEX INDEX pg_subscription_oid_index; END IF; END $$; ROLLBACK";

pub async fn is_quarantined(files: &FileSystem) -> Result<bool> {
    Ok(files.read_file(QUARANTINE_FILE).await?.is_some())
}

/// Recovers a copy, stops it cleanly, and leaves it either detached or quarantined.
pub async fn recover_and_detach(supervisor: &Supervisor<'_>, files: &FileSystem) -> Result<()> {
    match detach(supervisor, files).await {
        Ok(()) => return Ok(files.remove_file(QUARANTINE_FILE)?),
        Err(error) if error.is::<CatalogLocked>() => {}
        Err(error) => return Err(error),
    }
    // This fails too if the lock keeps every session out.
    recover_and_query(supervisor, files, ANY_DATABASE, "").await?;
    tracing::warn!(
        "the subscriptions could not be detached, since a prepared transaction has locked a catalog, so \
         this server can connect to no other while its data directory has {QUARANTINE_FILE}; end \
         that transaction, stop the server, and run `tidewell tenant restore {} --at now`",
        supervisor.args.tenant
    );
    Ok(files.append_to_file(QUARANTINE_FILE, b"").await?)
}

async fn detach(supervisor: &Supervisor<'_>, files: &FileSystem) -> Result<()> {
    for line in recover_and_query(supervisor, files, ANY_DATABASE, RELEASE_SLOTS).await? {
        match line.split_once(' ').context("PostgreSQL has given no name")? {
            ("subscription", name) => tracing::warn!(
                "the subscription {name} is disabled and has no slot, since its publisher may have \
                 gone on from this state; the publisher still has the slot"
            ),
            (_, database) => release_connections(supervisor, files, decode_name(database)?).await?,
        }
    }
    // The clean stop has given each prepared transaction a file.
    if !files.list_directory("pg_twophase")?.is_empty() {
        recover_and_query(supervisor, files, ANY_DATABASE, FIND_ROWS_IN_DOUBT).await?;
    }
    Ok(())
}

/// A database's name comes in hexadecimal, since it may have line breaks and any encoding.
fn decode_name(hex: &str) -> Result<OsString> {
    let byte = |at: usize| u8::from_str_radix(hex.get(at..at + 2)?, 16).ok();
    let bytes: Option<_> = (0..hex.len()).step_by(2).map(byte).collect();
    bytes.map(OsString::from_vec).context("PostgreSQL has given no name")
}

async fn release_connections(
    supervisor: &Supervisor<'_>,
    files: &FileSystem,
    database: OsString,
) -> Result<()> {
    for name in recover_and_query(supervisor, files, database, RELEASE_CONNECTIONS).await? {
        tracing::warn!(
            "the subscription {name} has no connection either, since a table was in its first \
             synchronization, whose slot the original may still need"
        );
    }
    Ok(())
}
