//! The boundary with SQLite, and all the unsafe code: this file registers the VFS and opens files,
//! `file` has the methods of an open database, `schema` asks SQLite about the connection that uses
//! it, `process` has what all files share, and `guard` keeps panics on this side.
//!
//! Only a main database is a tenant. SQLite keeps its journal in memory, and whatever else it opens
//! is a nameless temporary file of the default VFS. So no name of ours exists, or needs deleting.
//!
//! **Whatever SQLite may read while it ignores errors is fetched within the lock, and a failure there is
//! the lock's.** That is the first page, and for `serialize` the whole file. Where SQLite would ignore the
//! failure itself, `schema_check` makes it one that SQLite reports.
#![allow(unsafe_code)]

mod authorizer;
mod busy_wait;
mod discarded_journal;
mod file;
mod guard;
mod host;
mod kept_journal;
mod large_journal;
mod library;
mod locking_mode;
mod methods;
mod opening;
mod pragma;
mod process;
mod schema;
mod schema_check;
mod serialize;
mod start_hook;
mod statement_hook;
mod super_journal;
mod unparsed_uri;

use std::ffi::{CStr, c_char, c_int};
use std::ptr::{null, null_mut};
use std::sync::atomic::{AtomicU64, Ordering};

use libsqlite3_sys::*;

use self::library::{Library, instance};

const VFS_NAME: &CStr = c"tidewell";
/// Separates the tenant from the serial number in a database's full name.
const SERIAL_MARK: char = '#';
/// 3.39 is the first to list a connection's databases, without which `schema` can learn nothing.
const OLDEST_VERSION: c_int = 3_039_000;
/// How a VFS asks SQLite to keep the journal in memory.
const JOURNAL_IN_MEMORY: c_int = SQLITE_OPEN_MEMORY;
const TEMPORARY_JOURNAL: c_int = SQLITE_OPEN_TEMP_JOURNAL
    | SQLITE_OPEN_READWRITE
    | SQLITE_OPEN_CREATE
    | SQLITE_OPEN_EXCLUSIVE
    | SQLITE_OPEN_DELETEONCLOSE;

/// Our VFS, and the default one that it leaves temporary files to.
#[repr(C)]
struct Vfs {
    base: sqlite3_vfs,
    default: *mut sqlite3_vfs,
}

/// Registers the VFS `tidewell`, for as long as the process lives.
///
/// # Safety
///
/// Only SQLite may call this, as the entry point of an extension.
#[unsafe(no_mangle)]
unsafe extern "C" fn sqlite3_extension_init(
    connection: *mut sqlite3,
    message: *mut *mut c_char,
    api: *const sqlite3_api_routines,
) -> c_int {
    // SAFETY: `api` is SQLite's table. An older one is shorter, so it is read a field at a time, and
    // only once the version is known to have that field.
    guard::shield(SQLITE_ERROR, || unsafe {
        let refuse = |complaint: &CStr| {
            message.write((*api).mprintf.map_or(null_mut(), |mprintf| mprintf(complaint.as_ptr())));
            SQLITE_ERROR
        };
        if (*api).libversion_number.is_none_or(|version| version() < OLDEST_VERSION) {
            return refuse(c"Tidewell needs SQLite 3.39 or later");
        }
        let Some(library) = Library::of(api) else {
            return refuse(c"too many SQLite libraries in this process have loaded Tidewell");
        };
        let code = register(library, api).unwrap_or(SQLITE_ERROR);
        if code == SQLITE_OK_LOAD_PERMANENTLY {
            guard_connection(library, connection);
        }
        code
    })
}

/// Sets the two hooks that see what SQLite does without calling the VFS, where their places are vacant.
///
/// # Safety
///
/// `handle` is null, or `library`'s connection that is calling.
unsafe fn guard_connection(library: Library, handle: *mut sqlite3) {
    // SAFETY: as above.
    unsafe {
        authorizer::install(library, handle);
        start_hook::install(library, handle);
    }
}

/// # Safety
///
/// `api` is the table of SQLite 3.39 or later.
unsafe fn register(library: Library, api: *const sqlite3_api_routines) -> Option<c_int> {
    // SAFETY: the table has these fields, and a registered VFS is never freed.
    unsafe {
        let (find, register) = ((*api).vfs_find?, (*api).vfs_register?);
        host::remember(library, api)?;
        schema::remember(library, api)?;
        authorizer::remember(library, api);
        start_hook::remember(library, api);
        serialize::remember(library, api);
        if !find(VFS_NAME.as_ptr()).is_null() {
            return Some(SQLITE_OK_LOAD_PERMANENTLY);
        }
        process::forget_at_fork()?;
        unparsed_uri::refuse_from_now_on(library, api)?;
        let default = find(null());
        // The clock, randomness and the loading of libraries stay the default's.
        let mut base = *default.as_ref()?;
        base.zName = VFS_NAME.as_ptr();
        base.szOsFile = base.szOsFile.max(size_of::<file::File>() as c_int);
        base.xOpen = Some(instance!(open, library));
        base.xDelete = Some(delete);
        base.xSleep = Some(busy_wait::sleep);
        base.xAccess = Some(access);
        base.xFullPathname = Some(full_pathname);
        let code = register(Box::into_raw(Box::new(Vfs { base, default })).cast(), 0);
        Some(if code == SQLITE_OK { SQLITE_OK_LOAD_PERMANENTLY } else { code })
    }
}

unsafe extern "C" fn open<const LIBRARY: usize>(
    vfs: *mut sqlite3_vfs,
    name: sqlite3_filename,
    file: *mut sqlite3_file,
    flags: c_int,
    out_flags: *mut c_int,
) -> c_int {
    // SAFETY: `vfs` is the one that we registered, `file` has the room that it asks for, and the
    // name of a main database is one that the URI functions accept.
    guard::shield(SQLITE_CANTOPEN, || unsafe {
        (*file).pMethods = null();
        // Either would promise a recovery that a temporary file cannot give. But a rollback only
        // reads the super-journal to tidy it up, which the plain files do too, so it gets an empty one.
        let is_super_journal = flags & SQLITE_OPEN_SUPER_JOURNAL != 0;
        if flags & SQLITE_OPEN_WAL != 0 || is_super_journal && flags & SQLITE_OPEN_CREATE != 0 {
            return SQLITE_CANTOPEN;
        }
        if name.is_null() || flags & SQLITE_OPEN_MAIN_DB == 0 {
            let default = (*vfs.cast::<Vfs>()).default;
            let is_journal = is_super_journal || flags & SQLITE_OPEN_MAIN_JOURNAL != 0;
            let kind = if is_journal { TEMPORARY_JOURNAL } else { flags };
            let open = (*default).xOpen;
            return open
                .map_or(SQLITE_CANTOPEN, |open| open(default, null(), file, kind, out_flags));
        }
        let library = Library(LIBRARY);
        let mut tenant = host::text(name).unwrap_or_default();
        tenant.truncate(tenant.rfind(SERIAL_MARK).unwrap_or(tenant.len()));
        match opening::begin(library, &tenant, &host::parameters(library, name), flags) {
            Ok((address, connection, flags)) => {
                let guarded = guard::Guarded::new(library, tenant, connection);
                file::File::place(file, library, address, guarded);
                out_flags.as_mut().into_iter().for_each(|out| *out = flags | JOURNAL_IN_MEMORY);
                SQLITE_OK
            }
            Err(failure) => guard::report(library, &tenant, &failure, SQLITE_CANTOPEN),
        }
    })
}

unsafe extern "C" fn delete(_: *mut sqlite3_vfs, _: *const c_char, _: c_int) -> c_int {
    SQLITE_OK
}

/// The only path that SQLite looks for is a super-journal's, which it has read from a tenant's
/// journal. It plays that back only if the file exists, and no such journal outlives a commit.
/// Any other question is about a local directory, for temporary files.
unsafe extern "C" fn access(
    vfs: *mut sqlite3_vfs,
    name: *const c_char,
    question: c_int,
    answer: *mut c_int,
) -> c_int {
    // SAFETY: `vfs` is ours, `name` is a C string, and SQLite passes a place for the answer.
    unsafe {
        let default = (*vfs.cast::<Vfs>()).default;
        if question != SQLITE_ACCESS_EXISTS {
            let ask = (*default).xAccess;
            return ask.map_or(SQLITE_IOERR_ACCESS, |ask| ask(default, name, question, answer));
        }
        *answer = CStr::from_ptr(name).to_bytes().contains(&b'/').into();
    }
    SQLITE_OK
}

/// Gives no name twice. SQLite's shared cache takes databases of one full name for one file, although
/// they may differ in their position, their cluster or their token.
///
/// A name may begin with a slash. SQLite then calls the VFS even if the rest is empty or `:memory:`.
unsafe extern "C" fn full_pathname(
    _: *mut sqlite3_vfs,
    name: *const c_char,
    room: c_int,
    out: *mut c_char,
) -> c_int {
    static SERIAL: AtomicU64 = AtomicU64::new(1);
    let suffix = format!("{SERIAL_MARK}{}\0", SERIAL.fetch_add(1, Ordering::Relaxed));
    // SAFETY: `name` is a C string, and `out` is another buffer, of `room` bytes.
    unsafe {
        let name = CStr::from_ptr(name).to_bytes();
        let full = [name.strip_prefix(b"/").unwrap_or(name), suffix.as_bytes()].concat();
        if full.len() > room as usize {
            return SQLITE_CANTOPEN;
        }
        out.copy_from_nonoverlapping(full.as_ptr().cast(), full.len());
    }
    SQLITE_OK
}
