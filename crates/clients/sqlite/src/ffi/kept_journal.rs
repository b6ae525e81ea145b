//! Keeps a later plain file from saying "full" about a transaction that a tenant has committed.
//!
//! A file that keeps its journal ends its commit by overwriting the journal's header, or by cutting
//! the journal, and then syncs that. With a `journal_size_limit`, it then measures the journal and
//! may cut it. A copy-on-write file system may have no room for any of that. SQLite
//! calls an earlier tenant at no later moment. So the journal gets a table of methods that turn
//! "full" into an I/O error.
//!
//! Each of those methods first puts the file's own table back. So a VFS never finds a strange table
//! in the file that it is called for, and any VFS can bear this.

use std::ffi::{c_int, c_void};
use std::ptr::fn_addr_eq;

use libsqlite3_sys::*;

use super::methods::method_table;

/// The table of one journal, until its next call. That call frees it, and is at the latest its closing.
#[repr(C)]
struct Wrapper {
    methods: sqlite3_io_methods,
    original: *const sqlite3_io_methods,
    /// The journal has been cleared, so any further write belongs to another transaction.
    is_cleared: bool,
}

/// # Safety
///
/// `journal` is null, or a pager's journal whose connection is committing on this thread.
pub unsafe fn doubt_end_of_commit(journal: *mut sqlite3_file) {
    // SAFETY: as above. A table has the fields of version 1 at least, and only those are read.
    unsafe {
        if journal.is_null() || (*journal).pMethods.is_null() {
            return;
        }
        let is_ours = |it| fn_addr_eq(it, close as unsafe extern "C" fn(_) -> _);
        if (*(*journal).pMethods).xClose.is_some_and(is_ours) {
            unwrap(journal);
        }
        // A journal in memory has no locks, and SQLite knows it by the address of its table.
        if (*(*journal).pMethods).xLock.is_some() {
            wrap(journal, false);
        }
    }
}

/// # Safety
///
/// `journal` is open, and has its own table.
unsafe fn wrap(journal: *mut sqlite3_file, is_cleared: bool) {
    // SAFETY: as above. The table is the first field of the wrapper.
    unsafe {
        let wrapper = Wrapper { methods: METHODS, original: (*journal).pMethods, is_cleared };
        (*journal).pMethods = Box::into_raw(Box::new(wrapper)).cast();
    }
}

/// # Safety
///
/// `journal` has a wrapper's table, as it has whenever SQLite calls one of [`METHODS`].
unsafe fn unwrap(journal: *mut sqlite3_file) -> Wrapper {
    // SAFETY: as above. SQLite does not look at a table again once it has found the method to call.
    unsafe {
        let wrapper = *Box::from_raw((*journal).pMethods.cast::<Wrapper>().cast_mut());
        (*journal).pMethods = wrapper.original;
        wrapper
    }
}

/// Defines a method that calls the file's own. `$judge` gets its code, and gives the one to return.
macro_rules! forward {
    ($name:ident, $method:ident($($argument:ident: $type:ty),*), $judge:expr) => {
        unsafe extern "C" fn $name(journal: *mut sqlite3_file $(, $argument: $type)*) -> c_int {
            // SAFETY: SQLite found this in the journal's table, and the arguments are its own. It calls
            // only the methods that a VFS must have, and takes a missing sector size for the default.
            unsafe {
                let wrapper = unwrap(journal);
                let code = (*wrapper.original).$method.map_or(0, |own| own(journal $(, $argument)*));
                $judge(journal, &wrapper, code)
            }
        }
    };
}

forward!(write, xWrite(data: *const c_void, length: c_int, offset: sqlite3_int64), after_write);
forward!(truncate, xTruncate(bytes: sqlite3_int64), after_truncate);
forward!(sync, xSync(flags: c_int), after_sync);
forward!(close, xClose(), unchanged);
forward!(read, xRead(buffer: *mut c_void, length: c_int, offset: sqlite3_int64), unchanged);
forward!(file_size, xFileSize(bytes: *mut sqlite3_int64), go_on);
forward!(lock, xLock(level: c_int), unchanged);
forward!(unlock, xUnlock(level: c_int), unchanged);
forward!(check_reserved_lock, xCheckReservedLock(is_held: *mut c_int), unchanged);
forward!(file_control, xFileControl(op: c_int, argument: *mut c_void), unchanged);
forward!(sector_size, xSectorSize(), unchanged);
forward!(device_characteristics, xDeviceCharacteristics(), unchanged);

/// A journal is asked for nothing that came after version 1.
const METHODS: sqlite3_io_methods = method_table!();

/// # Safety
///
/// `journal` is open, and has its own table.
unsafe fn go_on(journal: *mut sqlite3_file, _: &Wrapper, code: c_int) -> c_int {
    if code == SQLITE_OK {
        // SAFETY: as above.
        unsafe { wrap(journal, true) };
    }
    code
}

/// # Safety
///
/// `journal` is open, and has its own table.
unsafe fn after_write(journal: *mut sqlite3_file, wrapper: &Wrapper, code: c_int) -> c_int {
    // SAFETY: as above.
    if wrapper.is_cleared { code } else { unsafe { after_truncate(journal, wrapper, code) } }
}

/// # Safety
///
/// `journal` is open, and has its own table.
unsafe fn after_truncate(journal: *mut sqlite3_file, wrapper: &Wrapper, code: c_int) -> c_int {
    // SAFETY: as above.
    if code == SQLITE_FULL { SQLITE_IOERR_WRITE } else { unsafe { go_on(journal, wrapper, code) } }
}

/// # Safety
///
/// `journal` is open, and has its own table.
unsafe fn after_sync(journal: *mut sqlite3_file, wrapper: &Wrapper, code: c_int) -> c_int {
    // SAFETY: as above.
    if code == SQLITE_FULL { SQLITE_IOERR_FSYNC } else { unsafe { go_on(journal, wrapper, code) } }
}

fn unchanged(_: *mut sqlite3_file, _: &Wrapper, code: c_int) -> c_int {
    code
}
