//! Keeps a tenant out of `locking_mode=EXCLUSIVE`.
//!
//! In that mode SQLite locks a file once and never unlocks it, so the extension would not learn where
//! transactions begin and end. A tenant declines the pragma when it is shown one (see `pragma`).
//! But a pragma that names no database is shown only to the main one, and applies to all that are
//! attached, now or later.
//!
//! | That pragma comes | The tenant |
//! |---|---|
//! | before the `ATTACH` | does not inherit the mode: [`end_exclusive_default`] |
//! | later | is left out as the pragma is prepared: [`make_files_exclusive`] |
//! | later, in a program with its own authorizer | is reset as the pragma ends, by `statement_hook` |
//!
//! A program can remove that hook, so a tenant also grants no lock until [`reset`] has succeeded.

use std::ffi::c_int;

use libsqlite3_sys::SQLITE_IOERR_LOCK;

use super::host;
use super::schema::Schema;

const NO_HOOK: &str = "tidewell: a SQLite without tracing cannot read a tenant's schema in \
    exclusive mode; run PRAGMA locking_mode=NORMAL, and then PRAGMA main.locking_mode=EXCLUSIVE";

/// What a file knows about its locking mode.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LockingMode {
    /// The mode may change without the file being told.
    Unknown,
    /// The mode may be exclusive, and SQLite was reading a schema, when it cannot be changed.
    ResetDue,
    /// The mode is normal. This is the main database, which declines every pragma that names none.
    /// An attached tenant cannot rely on that, since `sqlite3_deserialize` can replace the main one.
    StaysNormal,
}

/// Sets the mode to normal if it may be exclusive. This runs statements, so nothing of the file may
/// be borrowed. They fail if the program cancels its own statement, or if an authorizer forbids them.
pub fn reset(schema: &Schema) -> Result<LockingMode, c_int> {
    // Whatever changes a tenant's mode unseen also sets the connection's default.
    match schema.is_exclusive_by_default() {
        Ok(true) if schema.is_reading_a_schema()? => {
            // SQLite may keep this lock, and only the statement hook would release it.
            if !schema.can_set_a_hook() {
                host::log(schema.library(), SQLITE_IOERR_LOCK, NO_HOOK);
                return Err(SQLITE_IOERR_LOCK);
            }
            return Ok(LockingMode::ResetDue);
        }
        Ok(true) => schema.set_normal_mode()?,
        Ok(false) => {}
        Err(_) if schema.is_main_a_tenant() => return Ok(LockingMode::Unknown),
        Err(code) => return Err(code),
    }
    Ok(if schema.is_main() { LockingMode::StaysNormal } else { LockingMode::Unknown })
}

/// For a tenant that is being attached, and is about to get the connection's default mode. This makes
/// the default normal, and leaves every other database in its own mode.
pub fn end_exclusive_default(schema: &Schema) -> Result<(), c_int> {
    if !schema.is_exclusive_by_default()? {
        return Ok(());
    }
    let mut exclusive = Vec::new();
    for database in schema.all() {
        if database.run_pragma("locking_mode")?.as_deref() == Some("exclusive") {
            exclusive.push(database);
        }
    }
    // A pragma takes effect as it is prepared, so even one that fails may have to be undone.
    let outcome = schema.run("PRAGMA locking_mode=normal");
    let restored = exclusive.iter().map(|database| database.run_pragma("locking_mode=exclusive"));
    restored.collect::<Vec<_>>().into_iter().chain([outcome]).try_for_each(|it| it.map(drop))
}

/// Carries out `PRAGMA locking_mode=EXCLUSIVE` for all databases but the attached tenants, and tells
/// whether it has. Without such tenants, or if the main database will decline, it does nothing.
pub fn make_files_exclusive(connection: &Schema) -> bool {
    if connection.is_main_a_tenant() || connection.tenants().next().is_none() {
        return false;
    }
    // These take effect as they are prepared, even if a progress handler then cancels them.
    _ = connection.run("PRAGMA locking_mode=exclusive");
    for tenant in connection.tenants() {
        _ = tenant.set_normal_mode();
    }
    true
}
