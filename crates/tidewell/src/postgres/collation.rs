//! Finds out whether an imported database sorts text as this machine does. Only its catalog knows,
//! and PostgreSQL itself would only warn, and then answer from indexes in the wrong order.

use anyhow::{Result, bail};
use tidewell_postgres::FileSystem;

use super::installation::UNCHECKED;
use super::recovery::{ANY_DATABASE, recover_and_query};
use super::supervisor::Supervisor;

const DATABASES: &str = "SELECT datname FROM pg_database WHERE datallowconn AND datconnlimit <> -2";
/// A database's own collation, and the others that something in it uses.
const MISMATCHES: &str = "SELECT format('%s has version %s in the database %s, and %s here', \
        name, recorded, current_database(), actual) FROM (\
    SELECT 'the default collation', datcollversion, pg_database_collation_actual_version(oid) \
        FROM pg_database WHERE datname = current_database() \
    UNION ALL SELECT 'the collation ' || collname, collversion, pg_collation_actual_version(oid) \
        FROM pg_collation WHERE oid IN \
        (SELECT refobjid FROM pg_depend WHERE refclassid = 'pg_collation'::regclass)\
    ) versions (name, recorded, actual) WHERE recorded <> actual";

/// Fails if the order differs, and returns whether that question is settled. It is not for a base
/// backup that still needs WAL from elsewhere. The `files` must be of the past, since they are changed.
pub async fn check(supervisor: &Supervisor<'_>, files: &FileSystem) -> Result<bool> {
    let args = supervisor.args;
    if args.accept_collation || files.label().is_none_or(|label| label.collation != UNCHECKED) {
        return Ok(true);
    }
    // Their owners may have gone, and nothing here needs them.
    files.empty_directory("pg_replslot")?;
    let ask = async |database: &str, query| {
        recover_and_query(supervisor, files, database, query).await.inspect_err(|why| {
            tracing::warn!("the next start tries again to check the import's collations: {why:#}");
        })
    };
    let Ok(databases) = ask(ANY_DATABASE, DATABASES).await else { return Ok(false) };
    let mut is_settled = true;
    for database in databases {
        match ask(&database, MISMATCHES).await.as_deref() {
            Ok([]) => {}
            Ok([mismatch, ..]) => bail!(
                "{} was imported from a machine that may sort text differently: {mismatch}; use a \
                 machine like that one, or give --accept-collation and then run `reindexdb --all`",
                args.tenant
            ),
            Err(_) => is_settled = false,
        }
    }
    Ok(is_settled)
}
