//! Hears of two statements that SQLite carries out without calling the VFS: a pragma that puts
//! attached tenants into exclusive mode, and an `ATTACH` of a name that leads to no tenant.
//!
//! Only a connection's authorizer sees them before they take effect. A connection has one authorizer,
//! and a program's own may be what confines untrusted SQL. So ours fills a vacant place, or else
//! calls the program's first and allows nothing that it forbids.
//!
//! No documented call gives a connection's authorizer, so this module uses two words of the opaque
//! connection. It reads a third, which tells whether SQLite is preparing a statement.
//! `journal/sqlite-authorizer.md` weighs the alternatives.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::mem;
use std::ptr::{self, fn_addr_eq, null_mut};
use std::sync::OnceLock;

use libsqlite3_sys::*;

use super::guard::shield;
use super::library::{Library, PerLibrary, instance};
use super::schema::{self, Schema};
use super::unparsed_uri::NO_TENANT;
use super::{file, host, locking_mode, pragma};
use crate::address::leads_to_no_tenant;

type Text = *const c_char;
type Authorizer = unsafe extern "C" fn(*mut c_void, c_int, Text, Text, Text, Text) -> c_int;

struct Routines {
    set: unsafe extern "C" fn(*mut sqlite3, Option<Authorizer>, *mut c_void) -> c_int,
    allocated_bytes: unsafe extern "C" fn(*mut c_void) -> sqlite3_uint64,
    /// Our authorizer for a place that was vacant, and for one that was not.
    alone: Authorizer,
    chained: Authorizer,
    /// What [`find_places`] has found.
    places: OnceLock<Option<Places>>,
    /// What [`Place::find_parser`] has found.
    parser: OnceLock<usize>,
}

impl Routines {
    fn is_ours(&self, authorizer: Authorizer) -> bool {
        fn_addr_eq(authorizer, self.alone) || fn_addr_eq(authorizer, self.chained)
    }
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
        let (alone, chained) = (instance!(authorize, library), instance!(authorize_both, library));
        let (places, parser) = Default::default();
        let routines = Routines { set, allocated_bytes, alone, chained, places, parser };
        ROUTINES.get_or_set(library, routines);
    }
}

/// The two words of one connection, for the length of one call from SQLite. Unlike
/// `sqlite3_set_authorizer`, writing them expires no statement.
#[derive(Clone, Copy)]
struct Place {
    authorizer: *mut Option<Authorizer>,
    context: *mut *mut c_void,
}

impl Place {
    /// # Safety
    ///
    /// `handle` is null, or `library`'s connection that is calling.
    unsafe fn of(library: Library, handle: *mut sqlite3) -> Option<(&'static Routines, Place)> {
        let routines = ROUTINES.get(library).filter(|_| !handle.is_null())?;
        // SAFETY: as above. All connections of a library have one layout.
        unsafe {
            let places = (*routines.places.get_or_init(|| find_places(library, routines, handle)))?;
            let [authorizer, context] = places.map(|at| handle.cast::<*mut c_void>().add(at));
            Some((routines, Place { authorizer: authorizer.cast(), context }))
        }
    }

    unsafe fn get(self) -> (Option<Authorizer>, *mut c_void) {
        // SAFETY: the connection is calling, so no other thread uses these words.
        unsafe { (self.authorizer.read_volatile(), self.context.read_volatile()) }
    }

    unsafe fn set(self, authorizer: Authorizer, context: *mut c_void) {
        // SAFETY: as for `get`.
        unsafe {
            self.authorizer.write_volatile(Some(authorizer));
            self.context.write_volatile(context);
        }
    }

    unsafe fn fill_if_vacant(self, routines: &Routines, connection: &Schema) {
        // SAFETY: as for `get`.
        unsafe {
            // SQLite suspends an authorizer by clearing the first word alone, as when it resolves a view.
            let handle = connection.handle().cast();
            if let (None, context) = self.get()
                && (context == handle
                    || context.is_null() && is_preparing(connection) == Some(false))
            {
                self.set(routines.alone, handle);
            }
        }
    }

    /// Which word of a connection points to the parser that is at work. SQLite keeps a parser on the
    /// stack, so during a prepare of ours that word points between this function's frame and its
    /// authorizer's. `None` if SQLite calls no authorizer at present, as while it reads a schema.
    unsafe fn find_parser(self, routines: &Routines, connection: &Schema) -> Option<usize> {
        struct Probe<'a> {
            routines: &'a Routines,
            handle: *mut sqlite3,
            before: Vec<*mut c_void>,
            found: Option<usize>,
        }
        unsafe extern "C" fn look(
            outer: *mut c_void,
            _: c_int,
            _: Text,
            _: Text,
            _: Text,
            _: Text,
        ) -> c_int {
            // SAFETY: the context is the probe below.
            unsafe {
                let probe = &mut *outer.cast::<Probe>();
                let now = words(probe.routines, probe.handle);
                let frames = ptr::from_ref(&now).addr()..outer.addr();
                let is_new =
                    |(now, old): (&*mut c_void, _)| now != old && frames.contains(&now.addr());
                probe.found = now.iter().zip(&probe.before).position(is_new);
            }
            SQLITE_OK
        }
        if let Some(&at) = routines.parser.get() {
            return Some(at);
        }
        // SAFETY: as for `get`. The probe outlives its time as the context.
        let found = unsafe {
            let (handle, (authorizer, context)) = (connection.handle(), self.get());
            let mut probe =
                Probe { routines, handle, before: words(routines, handle), found: None };
            self.set(look, (&raw mut probe).cast());
            _ = connection.prepare_only(c"SELECT 1");
            self.authorizer.write_volatile(authorizer);
            self.context.write_volatile(context);
            probe.found?
        };
        Some(*routines.parser.get_or_init(|| found))
    }
}

/// A program's own authorizer, while it is the context of ours.
#[derive(Clone, Copy)]
pub struct Chained {
    handle: *mut sqlite3,
    place: Place,
    authorizer: Authorizer,
    context: *mut c_void,
}

/// Gives the connection our authorizer, unless it has one. If it has attached tenants, that is left
/// to [`restore`], which must learn that ours was missing.
///
/// # Safety
///
/// `handle` is null, or `library`'s connection that is calling.
pub unsafe fn install(library: Library, handle: *mut sqlite3) {
    // SAFETY: as above.
    unsafe {
        if let Some((routines, place)) = Place::of(library, handle)
            && let Some(connection) = Schema::new(library, handle, null_mut())
            && connection.tenants().all(|tenant| tenant.is_main())
        {
            place.fill_if_vacant(routines, &connection);
        }
    }
}

/// Whether SQLite is preparing a statement of this connection, if that can be told.
pub fn is_preparing(connection: &Schema) -> Option<bool> {
    // SAFETY: a `Schema` is of the connection that is calling.
    unsafe {
        let parser = Place::of(connection.library(), connection.handle())
            .and_then(|(routines, place)| place.find_parser(routines, connection));
        parser.map(|at| !word(connection.handle(), at).is_null())
    }
}

pub fn is_in_force(connection: &Schema) -> bool {
    // SAFETY: a `Schema` is of the connection that is calling.
    unsafe {
        Place::of(connection.library(), connection.handle())
            .is_some_and(|(routines, place)| place.get().0.is_some_and(|it| routines.is_ours(it)))
    }
}

/// Puts our authorizer back. Without an attached tenant nothing can own the copy of the program's, so its
/// 40 bytes are never freed. That suits only a statement that is rare.
///
/// # Safety
///
/// No file of the connection is borrowed.
pub unsafe fn restore_for_good(connection: &Schema) {
    // SAFETY: as above.
    unsafe {
        connection.tenants().for_each(|tenant| file::restore_authorizer(&tenant));
        restore(connection, &mut null_mut());
    }
}

/// Tells whether our authorizer is in force, and otherwise tries to put it back. A program's own
/// then goes to `kept`, which must be given to [`release`] before the connection ends.
///
/// # Safety
///
/// `kept` is null, or was set by this function for this connection.
pub unsafe fn restore(schema: &Schema, kept: &mut *mut Chained) -> bool {
    let handle = schema.handle();
    // SAFETY: a `Schema` is of the connection that is calling.
    unsafe {
        let Some((routines, place)) = Place::of(schema.library(), handle) else { return false };
        match place.get() {
            (Some(it), _) if routines.is_ours(it) => return true,
            (Some(authorizer), context) => {
                release(*kept);
                *kept = Box::into_raw(Box::new(Chained { handle, place, authorizer, context }));
                place.set(routines.chained, kept.cast());
            }
            (None, _) => place.fill_if_vacant(routines, schema),
        }
        false
    }
}

/// Gives a program's authorizer its place back, unless the program has set another since.
///
/// # Safety
///
/// `kept` is null or was set by [`restore`], and is not used again. Its connection is calling.
pub unsafe fn release(kept: *mut Chained) {
    // SAFETY: as above.
    unsafe {
        let Some(&Chained { place, authorizer, context, .. }) = kept.as_ref() else { return };
        match place.get() {
            // SQLite has suspended ours, and will call it with this context again.
            (None, present) if present == kept.cast() => return,
            (_, present) if present == kept.cast() => place.set(authorizer, context),
            _ => {}
        }
        drop(Box::from_raw(kept));
    }
}

/// # Safety
///
/// `handle` is the connection that is calling, and has more than `at` words.
unsafe fn word(handle: *mut sqlite3, at: usize) -> *mut c_void {
    // SAFETY: as above. A connection is one zeroed allocation.
    unsafe { handle.cast::<*mut c_void>().add(at).read_volatile() }
}

/// # Safety
///
/// `handle` is the connection that is calling.
unsafe fn words(routines: &Routines, handle: *mut sqlite3) -> Vec<*mut c_void> {
    // SAFETY: a connection is one allocation of SQLite's, and is in use by this thread.
    unsafe {
        let count = (routines.allocated_bytes)(handle.cast()) as usize / size_of::<*mut c_void>();
        (0..count).map(|at| word(handle, at)).collect()
    }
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
    // SAFETY: the connection is calling. The word that receives an authorizer held one before, or null.
    unsafe {
        let before = words(routines, handle);
        let (probe, mark) = (deny as Authorizer, ptr::from_ref(routines).cast_mut().cast());
        (routines.set)(handle, Some(probe), mark);
        let place_of = |new| (0..before.len()).find(|&at| word(handle, at) == new);
        let Some((first, second)) = place_of(probe as *mut c_void).zip(place_of(mark)) else {
            host::log(library, SQLITE_AUTH, UNKNOWN_LAYOUT);
            return None;
        };
        let authorizer = mem::transmute::<*mut c_void, Option<Authorizer>>(before[first]);
        (routines.set)(handle, authorizer, before[second]);
        Some([first, second])
    }
}

/// # Safety
///
/// `text` is null, or a C string.
unsafe fn is(text: Text, word: &[u8]) -> bool {
    // SAFETY: it is not null.
    !text.is_null() && unsafe { CStr::from_ptr(text) }.to_bytes().eq_ignore_ascii_case(word)
}

unsafe extern "C" fn authorize_both<const LIBRARY: usize>(
    chained: *mut c_void,
    action: c_int,
    name: Text,
    value: Text,
    database: Text,
    trigger: Text,
) -> c_int {
    // SAFETY: the context is what `restore` has set, and the rest are an authorizer's arguments.
    unsafe {
        let Chained { handle, authorizer, context, .. } = *chained.cast();
        // A program that forbids this would have a tenant stay in exclusive mode.
        let is_own_reset = action == SQLITE_PRAGMA
            && schema::is_running_own_statement()
            && (is(name, b"locking_mode") || is(name, b"mmap_size"));
        if is_own_reset {
            return SQLITE_OK;
        }
        match authorizer(context, action, name, value, database, trigger) {
            SQLITE_OK => {
                authorize::<LIBRARY>(handle.cast(), action, name, value, database, trigger)
            }
            verdict => verdict,
        }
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
        let connection = || Schema::new(library, handle.cast(), null_mut());
        let lacks_tenant = match action {
            // An `ATTACH` shows only a literal name. Any other is caught as its database is first used.
            SQLITE_ATTACH if name.is_null() => {
                connection().inspect(|it| file::note_computed_name(it));
                false
            }
            SQLITE_ATTACH => host::text(name).is_some_and(|it| leads_to_no_tenant(&it)),
            SQLITE_CREATE_TABLE | SQLITE_CREATE_VIEW | SQLITE_CREATE_VTABLE | SQLITE_PRAGMA => {
                !database.is_null()
                    && !schema::is_running_own_statement()
                    && connection()
                        .is_some_and(|it| it.may_have_asked_for_a_tenant_in_vain(database))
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
