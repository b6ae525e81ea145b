//! Ends the shift of the schema cookie, before a program can read that as `PRAGMA schema_version`.
//!
//! The shift makes SQLite forget a schema that may belong to another history. So it may end only
//! at a lock at which SQLite is known to hold no schema of the tenant.

use std::cell::Cell;

use libsqlite3_sys::SQLITE_AUTH;

use super::schema::{self, Schema};
use crate::statement::may_precede_schema_check;

/// Whether SQLite is taking this lock to load the tenant's schema.
pub fn is_schema_being_loaded(schema: &Schema) -> bool {
    schema.is_reading_a_schema() == Ok(true)
}

/// Asks SQLite to forget its schemas, if the statement that is taking the lock would not check the
/// cookie, and nothing can be using them. The file is shown the pragma if it takes effect.
pub fn forget_schemas_if_unused(schema: &Schema) {
    if schema.every_running_statement(|sql, _| may_precede_schema_check(sql)) {
        forget_schemas(schema);
    }
}

/// Asks SQLite to forget its schemas as the first statement after a `BEGIN` takes its lock, and tells
/// whether it has asked. That statement must then be refused the lock with `SQLITE_SCHEMA`.
///
/// SQLite does the same at a wrong cookie, but within a transaction it would keep the lock, and with it
/// the shifted header. Now it prepares the statement again first, and takes a lock to load the schema.
pub fn forget_schemas_at_first_statement(schema: &Schema) -> bool {
    let is_first = Cell::new(true);
    !schema.is_between_transactions()
        && schema.every_running_statement(|_, _| is_first.replace(false))
        && forget_schemas(schema)
}

fn forget_schemas(schema: &Schema) -> bool {
    !schema::is_running_own_statement()
        && !schema.all().any(|database| database.has_transaction())
        // The reset also turns this setting off.
        && schema.run("PRAGMA writable_schema") == Ok(Some("0".into()))
        // It takes effect as it is prepared, even if it is then cancelled.
        && schema.run_pragma("writable_schema=reset") != Err(SQLITE_AUTH)
}
