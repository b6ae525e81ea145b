//! Looks after a connection's attached tenants as each statement ends.
//!
//! A program can replace the extension's authorizer while a tenant is locked, and then set exclusive
//! mode unseen. SQLite might never call the tenant's file again, so the extension needs a hook on the
//! connection. The hook has no state but that connection, which alone calls it.

use std::ffi::{CStr, c_char, c_void};
use std::ptr::null_mut;

use libsqlite3_sys::*;

use super::file;
use super::guard::shield;
use super::library::{Library, instance};
use super::schema::{self, Schema};
use crate::statement::is_pragma;

/// Sets the hook. Of SQLite's hooks, the deprecated `sqlite3_profile` is the one that drivers leave
/// unused.
pub fn install(schema: &Schema) {
    schema.set_profile_hook(instance!(after_statement, schema.library()));
}

unsafe extern "C" fn after_statement<const LIBRARY: usize>(
    handle: *mut c_void,
    sql: *const c_char,
    _: sqlite3_uint64,
) {
    // The extension's own statements run while SQLite is beginning or ending a transaction.
    if schema::is_running_own_statement() {
        return;
    }
    // SAFETY: `handle` is the connection that is calling, and none of its files is being called.
    shield(SQLITE_OK, || unsafe {
        let Some(connection) = Schema::new(Library(LIBRARY), handle.cast(), null_mut()) else {
            return SQLITE_OK;
        };
        // No hook follows the closing of a cursor, which comes after this call, or a failed prepare.
        connection.tenants().for_each(|tenant| file::restore_authorizer(&tenant));
        let may_have_lost_journals =
            !sql.is_null() && is_pragma(CStr::from_ptr(sql).to_bytes(), "journal_mode");
        for tenant in connection.tenants() {
            if may_have_lost_journals && tenant.run_pragma("journal_mode") == Ok(Some("off".into()))
            {
                // Like exclusive mode, a plain main database's journal mode reaches all that are attached.
                _ = tenant.run_pragma("journal_mode=memory");
            }
            file::settle_mode(tenant.file());
            if file::is_locked(tenant.file()) && !tenant.has_transaction() {
                // SQLite unlocks as this read ends. If it is cancelled, the next statement repeats it.
                _ = tenant.set_normal_mode().and_then(|()| tenant.run_pragma("schema_version"));
            }
        }
        SQLITE_OK
    });
}
