//! Has SQLite forget a schema that may belong to another history.
//!
//! SQLite trusts its parsed schema while the schema cookie stays the same, and two histories count
//! that up alike. So a connection that cannot confirm that its history continues gets no lock while
//! SQLite holds a schema. A statement that was prepared before the reset notices it as it begins,
//! and is prepared again.

use super::schema::Schema;

/// Tells whether SQLite is now known to hold no schema of the tenant. This runs statements, so
/// nothing of the file may be borrowed.
pub fn forget_schemas(schema: &Schema) -> bool {
    if schema.is_reading_a_schema() == Ok(true) {
        return true;
    }
    // Another statement may be using a schema. And after a reset, a rollback would not make SQLite
    // forget the tables that the transaction has created.
    if schema.running_statements().count() > 1
        || !schema.is_between_transactions() && schema.has_written()
    {
        return false;
    }
    // The reset also turns this setting off.
    let was_writable = schema.run("PRAGMA writable_schema") == Ok(Some("1".into()));
    _ = schema.run("PRAGMA writable_schema=reset");
    if was_writable {
        _ = schema.run("PRAGMA writable_schema=on");
    }
    // An authorizer may forbid the reset, and within a virtual table's constructor SQLite defers it.
    !schema.holds_a_schema()
}
