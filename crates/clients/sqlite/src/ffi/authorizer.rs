//! Hears of two statements that SQLite carries out without calling the VFS: a pragma that puts
//! attached tenants into exclusive mode, and an `ATTACH` of a name that leads to no tenant.
//!
//! Only a connection's authorizer sees them before they take effect. A connection has one authorizer,
//! and a program's own may be what confines untrusted SQL. So ours only ever fills a vacant place.
//!
//! No documented call tells whether the place is vacant, so this module reads two words of the opaque
//! connection. It never writes them itself. `journal/sqlite-authorizer.md` weighs the alternatives.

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
    /// What [`find_places`] has found.
    places: OnceLock<Option<Places>>,
}

/// Which words of a connection hold its authorizer, and that one's context.
type Places = [usize; 2];

const UNKNOWN_LAYOUT: &str = "tidewell: this SQLite hides a connection's authorizer, which could not \
    be put back; this one connection denies every statement until its authorizer is set again";

/// Unset for a SQLite that was built without authorizers.
static ROUTINES: PerLibrary<Routines> = PerLibrary::new();

/// # Safety
///
/// `api` is the table of SQLite 3.39 or later.
pub unsafe fn remember(library: Library, api: *const sqlite3_api_routines) {
    // SAFETY: that table has these fields.
    if let Some((set, allocated_bytes)) = unsafe { (*api).set_authorizer.zip((*api).msize) } {
        ROUTINES.get_or_set(library, Routines { set, allocated_bytes, places: OnceLock::new() });
    }
}

/// Gives the connection our authorizer, unless it has one.
///
/// # Safety
///
/// `handle` is null, or `library`'s connection that is calling.
pub unsafe fn install(library: Library, handle: *mut sqlite3) {
    let Some(routines) = ROUTINES.get(library).filter(|_| !handle.is_null()) else { return };
    // SAFETY: as above. All connections of a library have one layout.
    unsafe {
        let Some(places) = routines.places.get_or_init(|| find_places(library, routines, handle))
        else {
            return;
        };
        let [authorizer, context] = places.map(|at| word(handle, at));
        // SQLite suspends an authorizer by clearing the first word alone, as when it resolves a view.
        if authorizer.is_null() && (context.is_null() || context == handle.cast()) {
            (routines.set)(handle, Some(instance!(authorize, library)), handle.cast());
        }
    }
}

/// # Safety
///
/// `handle` is the connection that is calling, and has more than `at` words.
unsafe fn word(handle: *mut sqlite3, at: usize) -> *mut c_void {
    // SAFETY: as above. A connection is one zeroed allocation.
    unsafe { handle.cast::<*mut c_void>().add(at).read_volatile() }
}

/// Sets two values that occur nowhere else, looks where they went, and puts back what was there.
/// That expires the connection's statements. If they are not found, the connection is left denying
/// everything, since it may have lost an authorizer that confined it.
unsafe fn find_places(
    library: Library,
    routines: &Routines,
    handle: *mut sqlite3,
) -> Option<Places> {
    extern "C" fn deny(_: *mut c_void, _: c_int, _: Text, _: Text, _: Text, _: Text) -> c_int {
        SQLITE_DENY
    }
    // SAFETY: a connection is one allocation of SQLite's, and is in use by this thread. The word that
    // receives an authorizer held one before, or null.
    unsafe {
        let count = (routines.allocated_bytes)(handle.cast()) as usize / size_of::<*mut c_void>();
        let before = Vec::from_iter((0..count).map(|at| word(handle, at)));
        let (probe, mark) = (deny as Authorizer, ptr::from_ref(routines).cast_mut().cast());
        (routines.set)(handle, Some(probe), mark);
        let place_of = |new| (0..count).find(|&at| word(handle, at) == new);
        let Some((first, second)) = place_of(probe as *mut c_void).zip(place_of(mark)) else {
            host::log(library, SQLITE_AUTH, UNKNOWN_LAYOUT);
            return None;
        };
        let authorizer = mem::transmute::<*mut c_void, Option<Authorizer>>(before[first]);
        (routines.set)(handle, authorizer, before[second]);
        Some([first, second])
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
        let connection = || Schema::new(library, handle.cast(), null_mut());
        let lacks_tenant = match action {
            SQLITE_ATTACH => host::text(name).is_some_and(|it| leads_to_no_tenant(&it)),
            // An `ATTACH` shows only a literal name. Any other is caught as the first table is made.
            SQLITE_CREATE_TABLE | SQLITE_CREATE_VIEW | SQLITE_CREATE_VTABLE => {
                connection().is_some_and(|it| it.has_asked_for_a_tenant_in_vain(database))
            }
            _ => false,
        };
        if lacks_tenant {
            host::log(library, SQLITE_AUTH, NO_TENANT);
            return SQLITE_DENY;
        }
        if action == SQLITE_PRAGMA
            && database.is_null()
            && is(name, b"locking_mode")
            && is(value, b"exclusive")
            && !schema::is_running_own_statement()
            && let Some(connection) = connection()
            && locking_mode::make_files_exclusive(&connection)
        {
            pragma::turn_into_query(value.cast_mut());
        }
        SQLITE_OK
    })
}
