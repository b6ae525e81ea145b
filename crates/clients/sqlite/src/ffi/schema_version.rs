//! Ends the shift of the schema cookie, before a program can read that as `PRAGMA schema_version`.
//!
//! The shift makes SQLite forget a schema that may belong to another history. So it may end only
//! at a lock at which SQLite is known to hold no schema of the tenant.

use super::schema::{self, Schema};
use crate::statement::may_precede_schema_check;

/// Whether SQLite is taking this lock to load the tenant's schema.
pub fn is_schema_being_loaded(schema: &Schema) -> bool {
    schema.is_reading_a_schema() == Ok(true)
}

/// Asks SQLite to forget its schemas, if the statement that is taking the lock would not check the
/// cookie, and nothing can be using them. The file is shown the pragma if it takes effect.
pub fn forget_schemas_if_unused(schema: &Schema) {
    let is_unused = !schema::is_running_own_statement()
        && !schema.all().any(|database| database.has_transaction())
        && schema.every_running_statement(|sql, _| may_precede_schema_check(sql));
    // The reset also turns this setting off.
    if is_unused && schema.run("PRAGMA writable_schema") == Ok(Some("0".into())) {
        _ = schema.run_pragma("writable_schema=reset");
    }
}
