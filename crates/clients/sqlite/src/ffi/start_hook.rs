//! Refuses a name without a tenant in a program that has replaced the extension's authorizer.
//!
//! SQLite opens such a name without calling the VFS, so the connection needs a second guard. It is a trace
//! hook, which runs as each statement starts and can interrupt it. It only fills a vacant place, and does
//! nothing while the extension's authorizer is in force.

use std::ffi::{c_char, c_int, c_uint, c_void};
use std::ptr::null_mut;

use libsqlite3_sys::*;

use super::guard::shield;
use super::library::{Library, PerLibrary, instance};
use super::schema::{self, Schema};
use super::unparsed_uri::NO_TENANT;
use super::{authorizer, file, host};
use crate::address::leads_to_no_tenant;
use crate::statement::{self, Opener};

type Tracer = unsafe extern "C" fn(c_uint, *mut c_void, *mut c_void, *mut c_void) -> c_int;

struct Routines {
    trace: unsafe extern "C" fn(*mut sqlite3, c_uint, Option<Tracer>, *mut c_void) -> c_int,
    interrupt: unsafe extern "C" fn(*mut sqlite3),
    expanded_sql: unsafe extern "C" fn(*mut sqlite3_stmt) -> *mut c_char,
    free: unsafe extern "C" fn(*mut c_void),
}

/// Unset for a SQLite that was built without tracing.
static ROUTINES: PerLibrary<Routines> = PerLibrary::new();

/// # Safety
///
/// `api` is the table of SQLite 3.39 or later.
pub unsafe fn remember(library: Library, api: *const sqlite3_api_routines) -> Option<()> {
    // SAFETY: that table has these fields.
    ROUTINES.get_or_set(library, unsafe {
        Routines {
            trace: (*api).trace_v2?,
            interrupt: (*api).interruptx?,
            expanded_sql: (*api).expanded_sql?,
            free: (*api).free?,
        }
    });
    Some(())
}

/// Sets the hook, unless the connection has a trace or a profile hook.
///
/// # Safety
///
/// `handle` is null, or `library`'s connection that is calling.
pub unsafe fn install(library: Library, handle: *mut sqlite3) {
    let Some(Routines { trace, .. }) = ROUTINES.get(library) else { return };
    // SAFETY: as above. Clearing the hooks only writes words of the connection.
    unsafe {
        if authorizer::has_no_effect(library, handle, || _ = trace(handle, 0, None, null_mut())) {
            let hook = instance!(at_start, library);
            trace(handle, SQLITE_TRACE_STMT as c_uint, Some(hook), handle.cast());
        }
    }
}

unsafe extern "C" fn at_start<const LIBRARY: usize>(
    _: c_uint,
    handle: *mut c_void,
    statement: *mut c_void,
    _: *mut c_void,
) -> c_int {
    let library = Library(LIBRARY);
    // SAFETY: `handle` is the connection that is starting `statement`, and none of its files is being called.
    shield(SQLITE_OK, || unsafe {
        if let Some(routines) = ROUTINES.get(library)
            && let Some(connection) = Schema::new(library, handle.cast(), null_mut())
            && !authorizer::is_in_force(&connection)
            && !schema::is_running_own_statement()
            && lacks_a_tenant(routines, &connection, statement.cast())
        {
            host::log(library, SQLITE_INTERRUPT, NO_TENANT);
            (routines.interrupt)(handle.cast());
        }
        SQLITE_OK
    })
}

/// Does for a statement that is starting what the authorizer would have done as it was prepared.
unsafe fn lacks_a_tenant(
    routines: &Routines,
    connection: &Schema,
    statement: *mut sqlite3_stmt,
) -> bool {
    // SAFETY: see `at_start`. The expanded text is null or a C string, and is ours to free.
    unsafe {
        let (sql, is_query) = connection.describe(statement);
        match statement::opener(sql) {
            Some(Opener::Attach) => {
                let expanded = (routines.expanded_sql)(statement);
                let sql = host::text(expanded).unwrap_or_default();
                (routines.free)(expanded.cast());
                let name = statement::attached_name(&sql);
                if name.is_none() {
                    file::note_computed_name(connection);
                }
                name.is_some_and(leads_to_no_tenant)
            }
            // It prepares an `ATTACH` of its own, with a literal name.
            Some(Opener::VacuumInto) => {
                authorizer::restore_for_good(connection);
                false
            }
            None => !is_query && connection.may_have_asked_for_any_tenant_in_vain(),
        }
    }
}
