//! Hears of two statements that SQLite carries out without calling the VFS: a pragma that puts
//! attached tenants into exclusive mode, and an `ATTACH` of a name that leads to no tenant.
//!
//! Only a connection's authorizer sees them before they take effect. A connection has one authorizer,
//! and a program's own may be what confines untrusted SQL. So ours only ever fills a vacant place.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::mem;
use std::ptr::{self, null_mut};
use std::sync::OnceLock;

use libsqlite3_sys::*;

use super::guard::shield;
use super::library::{Library, PerLibrary, instance};
use super::schema::{self, Schema};
use super::unparsed_uri::NO_TENANT;
use super::{host, locking_mode, pragma};
use crate::address::leads_to_no_tenant;

type Text = *const c_char;
type Authorizer = unsafe extern "C" fn(*mut c_void, c_int, Text, Text, Text, Text) -> c_int;

struct Routines {
    set: unsafe extern "C" fn(*mut sqlite3, Option<Authorizer>, *mut c_void) -> c_int,
    allocated_bytes: unsafe extern "C" fn(*mut c_void) -> sqlite3_uint64,
    /// Which word of a connection holds its authorizer, once [`take`] has found that out.
    place: OnceLock<usize>,
}

/// Unset for a SQLite that was built without authorizers.
static ROUTINES: PerLibrary<Routines> = PerLibrary::new();

/// # Safety
///
/// `api` is the table of SQLite 3.39 or later.
pub unsafe fn remember(library: Library, api: *const sqlite3_api_routines) {
    // SAFETY: that table has these fields.
    if let Some((set, allocated_bytes)) = unsafe { (*api).set_authorizer.zip((*api).msize) } {
        ROUTINES.get_or_set(library, Routines { set, allocated_bytes, place: OnceLock::new() });
    }
}

/// Gives the connection our authorizer, unless it has one.
///
/// # Safety
///
/// `handle` is null, or `library`'s connection that is calling.
pub unsafe fn install(library: Library, handle: *mut sqlite3) {
    let Some(routines) = ROUTINES.get(library).filter(|_| !handle.is_null()) else { return };
    // SAFETY: as above. An authorizer that is put back gets the context that it had.
    unsafe {
        // Setting an authorizer expires the connection's statements.
        if routines.place.get().is_some_and(|&at| handle.cast::<usize>().add(at).read() != 0) {
            return;
        }
        let ours: Authorizer = instance!(authorize, library);
        let (authorizer, context) = take(routines, handle).unwrap_or((ours, handle.cast()));
        (routines.set)(handle, Some(authorizer), context);
    }
}

/// Returns the connection's authorizer and its context, and leaves one that denies everything.
///
/// SQLite has no call that returns them. So this copies the connection's allocation, sets two values
/// that occur nowhere else, and looks up in the copy what they have replaced.
unsafe fn take(routines: &Routines, handle: *mut sqlite3) -> Option<(Authorizer, *mut c_void)> {
    extern "C" fn deny(_: *mut c_void, _: c_int, _: Text, _: Text, _: Text, _: Text) -> c_int {
        SQLITE_DENY
    }
    // SAFETY: a connection is one zeroed allocation of SQLite's, and is in use by this thread. The
    // word that receives an authorizer held one before, or null.
    unsafe {
        let count = (routines.allocated_bytes)(handle.cast()) as usize / size_of::<*mut c_void>();
        let words = || (0..count).map(|at| handle.cast::<*mut c_void>().add(at).read_volatile());
        let before = Vec::from_iter(words());
        let (probe, mark) = (deny as Authorizer, ptr::from_ref(routines).cast_mut().cast());
        (routines.set)(handle, Some(probe), mark);
        let place_of = |new| words().position(|word| word == new);
        let place = place_of(probe as *mut c_void)?;
        _ = routines.place.set(place);
        let context = place_of(mark).map(|at| before[at]);
        mem::transmute::<*mut c_void, Option<Authorizer>>(before[place]).zip(context)
    }
}

unsafe extern "C" fn authorize<const LIBRARY: usize>(
    handle: *mut c_void,
    action: c_int,
    name: Text,
    value: Text,
    database: Text,
    _: Text,
) -> c_int {
    let library = Library(LIBRARY);
    // SAFETY: `handle` is the connection that is calling, and each text is null or a C string. SQLite
    // authorizes a pragma just before `SQLITE_FCNTL_PRAGMA`, in the same state and with the same value.
    shield(SQLITE_DENY, || unsafe {
        let is = |text: Text, word: &[u8]| {
            !text.is_null() && CStr::from_ptr(text).to_bytes().eq_ignore_ascii_case(word)
        };
        if action == SQLITE_ATTACH && host::text(name).is_some_and(|it| leads_to_no_tenant(&it)) {
            host::log(library, SQLITE_AUTH, NO_TENANT);
            return SQLITE_DENY;
        }
        if action == SQLITE_PRAGMA
            && database.is_null()
            && is(name, b"locking_mode")
            && is(value, b"exclusive")
            && !schema::is_running_own_statement()
            && let Some(connection) = Schema::new(library, handle.cast(), null_mut())
            && locking_mode::make_files_exclusive(&connection)
        {
            pragma::turn_into_query(value.cast_mut());
        }
        SQLITE_OK
    })
}
