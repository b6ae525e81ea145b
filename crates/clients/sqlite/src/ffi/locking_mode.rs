//! Keeps a tenant out of `locking_mode=EXCLUSIVE`.
//!
//! In that mode SQLite locks a file once and never unlocks it, so the extension would not learn where
//! transactions begin and end. A tenant declines the pragma when it is shown one (see `pragma`).
//! But a pragma that names no database is shown only to the main one, and applies to all that are
//! attached, now or later. So a tenant also checks the mode when SQLite locks or commits it.
//! `journal/sqlite-exclusive-mode.md` has the cases in which SQLite makes no such call in time.

use super::schema::Schema;

/// What a file knows about its locking mode.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LockingMode {
    /// The mode may change without the file being told.
    Unknown,
    /// The mode may be exclusive, and SQLite was reading a schema, when it cannot be changed.
    ResetDue,
    /// The mode is normal. This is the main database, which is shown every pragma that affects it.
    StaysNormal,
}

/// Sets the mode to normal if it may be exclusive. This runs statements, so nothing of the file may
/// be borrowed.
pub fn reset(schema: &Schema) -> LockingMode {
    // Whatever changes a tenant's mode unseen also sets the connection's default.
    if schema.is_exclusive_by_default() {
        if schema.is_reading_a_schema() {
            return LockingMode::ResetDue;
        }
        if schema.run_pragma("locking_mode=normal").is_err() {
            return LockingMode::Unknown;
        }
    }
    if schema.is_main() { LockingMode::StaysNormal } else { LockingMode::Unknown }
}
