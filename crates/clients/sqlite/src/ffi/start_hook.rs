//! Refuses a name without a tenant in a program that has replaced the extension's authorizer.
//!
//! SQLite opens such a name without calling the VFS, so the connection needs a second guard. It is a trace
//! hook, which runs as each statement starts and can interrupt it. It only fills a vacant place, and does
//! nothing while the extension's authorizer is in force.

use std::ffi::{c_char, c_int, c_uint, c_void};
use std::ptr::{self, null_mut};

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
    expanded_sql: unsafe extern "C" fn(*mut sqlite3_stmt) -> *mut c_char,
    allocated_bytes: unsafe extern "C" fn(*mut c_void) -> sqlite3_uint64,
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
            expanded_sql: (*api).expanded_sql?,
            allocated_bytes: (*api).msize?,
            free: (*api).free?,
        }
    });
    Some(())
}

/// Sets the hook, unless the connection has a trace or a profile hook.
///
/// No call tells that. So this sets the hook with two masks, to see where SQLite keeps the mask, the hook
/// and its context, and puts those three back if the mask had a bit. It writes nothing else, since other
/// threads write to a connection too, as in `sqlite3_interrupt`.
///
/// # Safety
///
/// `handle` is null, or `library`'s connection that is calling.
pub unsafe fn install(library: Library, handle: *mut sqlite3) {
    const MASKS: [u8; 2] = [0x0b, 0x0d];
    const WORD: usize = size_of::<usize>();
    let Some(routines) = ROUTINES.get(library).filter(|_| !handle.is_null()) else { return };
    let (start, hook): (*mut u8, Tracer) = (handle.cast(), instance!(at_start, library));
    // SAFETY: as above. A connection is one allocation of SQLite's. It runs no hook meanwhile.
    unsafe {
        let length = (routines.allocated_bytes)(handle.cast()) as usize;
        let copy = || Vec::from_iter((0..length).map(|at| start.add(at).read_volatile()));
        let (before, mark) = (copy(), ptr::from_ref(routines).cast_mut().cast::<c_void>());
        let [first, second] = MASKS.map(|mask| {
            (routines.trace)(handle, mask.into(), Some(hook), mark);
            copy()
        });
        let mask = (0..length).find(|&at| [first[at], second[at]] == MASKS);
        let Some(mask) = mask.filter(|&at| before[at] != 0) else {
            (routines.trace)(handle, SQLITE_TRACE_STMT as c_uint, Some(hook), handle.cast());
            return;
        };
        start.add(mask).write_volatile(before[mask]);
        for (at, word) in (0..).step_by(WORD).zip(second.chunks_exact(WORD)) {
            if [hook as usize, mark.addr()].iter().any(|it| it.to_ne_bytes() == word) {
                start.add(at).copy_from_nonoverlapping(before[at..].as_ptr(), WORD);
            }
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
            connection.interrupt();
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
