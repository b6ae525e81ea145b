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
//! | after the program has replaced our authorizer | is reset at the next lock or end of a statement: [`reset`] |
//! | after it has also replaced the statement hook, under one lock | fails at its next page: [`watch_pages`] |
//!
//! Those moments also put our authorizer back. A tenant whose mode may be exclusive grants no lock.

use std::ffi::c_int;

use super::schema::Schema;
use super::{authorizer, file};

/// Sets the mode to normal if it may be exclusive. Returns false if that has to wait, because SQLite
/// is reading a schema. This runs statements, so nothing of the file may be borrowed. They fail if the
/// program cancels its own statement.
pub fn reset(schema: &Schema) -> Result<bool, c_int> {
    // Whatever changes a tenant's mode unseen also sets the connection's default.
    match schema.is_exclusive_by_default() {
        Ok(true) if schema.is_reading_a_schema()? => Ok(false),
        Ok(true) => schema.set_normal_mode().map(|()| true),
        Ok(false) => Ok(true),
        // A main tenant declines the pragma, and the program's authorizer may forbid the question.
        Err(_) if schema.is_main_a_tenant() => Ok(true),
        Err(code) => Err(code),
    }
}

/// Has SQLite call a tenant's file before it uses a page, as it does for a file that may be mapped into
/// memory. No other call reaches a file whose lock SQLite has kept. This runs a statement, like [`reset`].
pub fn watch_pages(schema: &Schema) {
    if !schema.is_main_a_tenant()
        && authorizer::is_in_force(schema)
        && schema.is_reading_a_schema() == Ok(false)
    {
        // It is tried again at the next lock.
        _ = schema.run_pragma("mmap_size=1");
    }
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
    for tenant in connection.tenants().filter(|tenant| tenant.set_normal_mode().is_err()) {
        // SAFETY: it is a tenant's, and SQLite is calling no file.
        unsafe { file::doubt_mode(tenant.file()) };
    }
    true
}
