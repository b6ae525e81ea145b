//! The journal of a large `VACUUM`, which keeps nothing.
//!
//! A `VACUUM` overwrites the whole file, and SQLite reads each old page only to put it in the journal.
//! A tenant is rolled back by dropping the draft, so it needs neither. Every attempt to read this journal
//! fails. A rollback therefore ends before it writes or syncs, and SQLite then drops its cache and unlocks.

use std::ffi::{c_int, c_void};

use libsqlite3_sys::*;

use super::methods::{method_table, sync};

static METHODS: sqlite3_io_methods = method_table!(without_locks);

/// Returns `false`, and does nothing, unless `journal` is open and is no VFS's file.
///
/// # Safety
///
/// `journal` is null or a pager's own, and none of its methods is running.
pub unsafe fn discard(journal: *mut sqlite3_file) -> bool {
    // SAFETY: as above.
    unsafe {
        let methods = journal.as_ref().and_then(|journal| journal.pMethods.as_ref());
        let Some(&sqlite3_io_methods { xLock: None, xClose: Some(close), .. }) = methods else {
            return false;
        };
        close(journal);
        (*journal).pMethods = &METHODS;
    }
    true
}

extern "C" fn close(_: *mut sqlite3_file) -> c_int {
    SQLITE_OK
}

extern "C" fn read(_: *mut sqlite3_file, _: *mut c_void, _: c_int, _: sqlite3_int64) -> c_int {
    SQLITE_IOERR_READ
}

extern "C" fn write(_: *mut sqlite3_file, _: *const c_void, _: c_int, _: sqlite3_int64) -> c_int {
    SQLITE_OK
}

extern "C" fn truncate(_: *mut sqlite3_file, _: sqlite3_int64) -> c_int {
    SQLITE_OK
}

extern "C" fn file_size(_: *mut sqlite3_file, _: *mut sqlite3_int64) -> c_int {
    SQLITE_IOERR_FSTAT
}
