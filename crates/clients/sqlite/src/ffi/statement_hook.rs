//! Takes attached tenants out of exclusive mode as a statement ends.
//!
//! SQLite shows `PRAGMA locking_mode=EXCLUSIVE` only to the main database's file. If a tenant is
//! locked at that time, SQLite may never call its file again. So where a program has an authorizer of
//! its own, the extension needs a hook on the connection. The hook has no state but that connection,
//! which alone calls it.

use std::ffi::{CStr, c_char, c_int, c_uint, c_void};
use std::ptr::{null, null_mut};

use libsqlite3_sys::*;

use super::file;
use super::guard::shield;
use super::library::{Library, instance};
use super::schema::{self, Schema};
use crate::statement::mentions_locking_mode;

/// Sets the hook. Of SQLite's hooks, the deprecated `sqlite3_profile` is the one that drivers leave
/// unused. A SQLite without it has only `sqlite3_trace_v2`, which programs do use, so that is taken
/// only if the tenant `may_be_exclusive` already.
pub fn install(schema: &Schema, may_be_exclusive: bool) {
    if !schema.set_profile_hook(instance!(after_statement, schema.library())) && may_be_exclusive {
        schema.set_trace_hook(instance!(after_traced_statement, schema.library()));
    }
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
    // `sql` is null or a C string.
    shield(SQLITE_OK, || unsafe {
        let Some(connection) = Schema::new(Library(LIBRARY), handle.cast(), null_mut()) else {
            return SQLITE_OK;
        };
        let may_have_set_mode =
            !sql.is_null() && mentions_locking_mode(CStr::from_ptr(sql).to_bytes());
        for tenant in connection.tenants() {
            if file::is_locked(tenant.file()) && !tenant.has_transaction() {
                // SQLite unlocks as this read ends. If it is cancelled, the next statement repeats it.
                _ = tenant.set_normal_mode().and_then(|()| tenant.run_pragma("schema_version"));
            } else if may_have_set_mode {
                // This cannot wait, since no hook follows a closed cursor or a failed prepare.
                _ = tenant.set_normal_mode();
            }
        }
        SQLITE_OK
    });
}

unsafe extern "C" fn after_traced_statement<const LIBRARY: usize>(
    event: c_uint,
    handle: *mut c_void,
    _: *mut c_void,
    _: *mut c_void,
) -> c_int {
    // A `VACUUM` ends by restoring the events that the program had asked for.
    if event == SQLITE_TRACE_PROFILE {
        // SAFETY: `handle` is the connection that is calling.
        unsafe { after_statement::<LIBRARY>(handle, null(), 0) };
    }
    SQLITE_OK
}
