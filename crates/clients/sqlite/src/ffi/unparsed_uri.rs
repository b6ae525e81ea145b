//! Refuses a local file that is named like a tenant, and a connection to our VFS that has no tenant.
//!
//! Where URIs are off, SQLite takes `file:shop?vfs=tidewell` for a file's name, and the program would
//! write to the local disk without noticing. So the `xOpen` of the VFSs for local files is wrapped,
//! and gives such a name a file that cannot be locked. That fails an `ATTACH` or a `VACUUM INTO`.
//! A new connection takes no lock, and is refused by [`check`], which unlike `xOpen` can say why.
//! `xFullPathname` is wrapped too, since it removes the start of a name that has `/../` in a parameter.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::mem;
use std::ptr::{fn_addr_eq, null, null_mut};

use libsqlite3_sys::*;

use super::library::{Library, PerLibrary, instance};
use super::methods::{method_table, sync, zeroed};
use super::schema::Schema;
use super::{VFS_NAME, file, guard, guard_connection, host};

const COMPLAINT: &str = "this name asks for vfs=tidewell, but SQLite took it for a local file; \
    turn URIs on, with uri=True in Python or SQLITE_USE_URI=1 for better-sqlite3";
pub const NO_TENANT: &str = "vfs=tidewell needs a tenant's name; \
    with an empty name, :memory: or mode=memory, SQLite would keep the database in this process";
/// The full path of every name that should have been a tenant's URI.
const REFUSED_PATH: &CStr = c"/file:?vfs=tidewell";

type Open = unsafe extern "C" fn(
    *mut sqlite3_vfs,
    sqlite3_filename,
    *mut sqlite3_file,
    c_int,
    *mut c_int,
) -> c_int;
type FullPathname =
    unsafe extern "C" fn(*mut sqlite3_vfs, *const c_char, c_int, *mut c_char) -> c_int;

/// The methods of the default VFS. All of SQLite's own VFSs for files share them.
static WRAPPED: PerLibrary<(Open, FullPathname)> = PerLibrary::new();
static REFUSING_METHODS: sqlite3_io_methods = method_table!();

/// # Safety
///
/// `api` is the table of SQLite 3.39 or later.
pub unsafe fn refuse_from_now_on(library: Library, api: *const sqlite3_api_routines) -> Option<()> {
    // SAFETY: the table has these fields. A registered VFS is writable, since SQLite links it into a
    // list that begins with the default. Each store is of one aligned word, and a thread that reads
    // either value opens its file. SQLite calls `check` as an extension's entry point.
    let code = unsafe {
        let mut vfs = (*api).vfs_find?(null());
        let default = (vfs.as_ref()?.xOpen?, vfs.as_ref()?.xFullPathname?);
        let (own_open, own_full_pathname) = *WRAPPED.get_or_set(library, default);
        while !vfs.is_null() {
            if (*vfs).xOpen.is_some_and(|it| fn_addr_eq(it, own_open)) {
                (&raw mut (*vfs).xOpen).write_volatile(Some(instance!(open, library)));
                if (*vfs).xFullPathname.is_some_and(|it| fn_addr_eq(it, own_full_pathname)) {
                    (&raw mut (*vfs).xFullPathname)
                        .write_volatile(Some(instance!(full_pathname, library)));
                }
            }
            vfs = (*vfs).pNext;
        }
        (*api).auto_extension?(Some(mem::transmute::<*const (), unsafe extern "C" fn()>(
            instance!(check, library) as *const (),
        )))
    };
    (code == SQLITE_OK).then_some(())
}

fn is_named_like_a_tenant(path: Option<String>) -> bool {
    path.is_some_and(|path| path.contains("/file:") && path.contains("vfs=tidewell"))
}

unsafe extern "C" fn full_pathname<const LIBRARY: usize>(
    vfs: *mut sqlite3_vfs,
    name: *const c_char,
    room: c_int,
    out: *mut c_char,
) -> c_int {
    // SAFETY: the arguments are those of an `xFullPathname`.
    guard::shield(SQLITE_CANTOPEN, || unsafe {
        let is_refused = is_named_like_a_tenant(host::text(name).map(|name| format!("/{name}")));
        let name = if is_refused { REFUSED_PATH.as_ptr() } else { name };
        WRAPPED.get(Library(LIBRARY)).map_or(SQLITE_CANTOPEN, |(_, own)| own(vfs, name, room, out))
    })
}

unsafe extern "C" fn open<const LIBRARY: usize>(
    vfs: *mut sqlite3_vfs,
    name: sqlite3_filename,
    file: *mut sqlite3_file,
    flags: c_int,
    out_flags: *mut c_int,
) -> c_int {
    // SAFETY: the arguments are those of an `xOpen`, and every VFS's file has room for a table.
    guard::shield(SQLITE_CANTOPEN, || unsafe {
        if flags & SQLITE_OPEN_MAIN_DB != 0 && is_named_like_a_tenant(host::text(name)) {
            host::log(Library(LIBRARY), SQLITE_CANTOPEN, COMPLAINT);
            (*file).pMethods = &REFUSING_METHODS;
            out_flags.as_mut().into_iter().for_each(|out| *out = flags);
            return SQLITE_OK;
        }
        WRAPPED
            .get(Library(LIBRARY))
            .map_or(SQLITE_CANTOPEN, |(own, _)| own(vfs, name, file, flags, out_flags))
    })
}

unsafe extern "C" fn check<const LIBRARY: usize>(
    connection: *mut sqlite3,
    message: *mut *mut c_char,
    api: *const sqlite3_api_routines,
) -> c_int {
    // SAFETY: SQLite passes an open connection, a place for a message, and its table.
    guard::shield(SQLITE_OK, || unsafe {
        let path =
            (*api).db_filename.and_then(|name| host::text(name(connection, c"main".as_ptr())));
        // SQLite opens a temporary database, or one in memory, without calling its VFS. If ours is
        // the default, such a database has it without having asked for a tenant.
        let lacks_its_tenant = |it: Schema| {
            it.main_vfs().as_ref().is_some_and(|vfs| CStr::from_ptr(vfs.zName) == VFS_NAME)
                && !it.is_main_a_tenant()
                && (*api).vfs_find.is_some_and(|find| find(null()) != it.main_vfs())
        };
        let schema = Schema::new(Library(LIBRARY), connection, null_mut());
        let main = schema.as_ref().and_then(|it| it.tenants().next());
        let (code, complaint) = if is_named_like_a_tenant(path) {
            (SQLITE_CANTOPEN, COMPLAINT.into())
        } else if let Some((code, failure)) = main.and_then(|it| file::refusal(it.file())) {
            // Programs know the refusal of an opening by SQLite's own words.
            let words = (*api).errstr.and_then(|words| host::text(words(code)));
            (code, format!("{}: {failure}", words.unwrap_or_default()))
        } else if schema.is_some_and(lacks_its_tenant) {
            (SQLITE_CANTOPEN, NO_TENANT.into())
        } else {
            guard_connection(Library(LIBRARY), connection);
            return SQLITE_OK;
        };
        *message = host::string(Library(LIBRARY), &complaint);
        code
    })
}

/// SQLite reads the header as it opens a file, before [`check`] has its turn.
unsafe extern "C" fn read(
    _: *mut sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    _: sqlite3_int64,
) -> c_int {
    // SAFETY: `buffer` has room for `length` bytes.
    unsafe { zeroed(buffer, length) };
    SQLITE_IOERR_SHORT_READ
}

/// Defines a method that only returns `$answer`.
macro_rules! answer {
    ($name:ident($($type:ty),*), $answer:expr) => {
        unsafe extern "C" fn $name(_: *mut sqlite3_file $(, _: $type)*) -> c_int {
            $answer
        }
    };
}

answer!(lock(c_int), SQLITE_CANTOPEN);
answer!(file_size(*mut sqlite3_int64), SQLITE_CANTOPEN);
answer!(write(*const c_void, c_int, sqlite3_int64), SQLITE_CANTOPEN);
answer!(truncate(sqlite3_int64), SQLITE_CANTOPEN);
answer!(check_reserved_lock(*mut c_int), SQLITE_CANTOPEN);
answer!(file_control(c_int, *mut c_void), SQLITE_NOTFOUND);
answer!(unlock(c_int), SQLITE_OK);
answer!(close(), SQLITE_OK);
answer!(sector_size(), 0);
answer!(device_characteristics(), 0);
