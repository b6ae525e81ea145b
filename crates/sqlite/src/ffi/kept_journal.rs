//! Keeps a later plain file from saying "full" about a transaction that a tenant has committed.
//!
//! A file that keeps its journal ends its commit by overwriting the journal's header, for which a
//! copy-on-write file system may have no room. SQLite calls an earlier tenant at no later moment. So
//! the journal's next write goes through a wrapper, which turns "full" into an I/O error.

use std::ffi::{c_int, c_void};
use std::ptr;
use std::sync::OnceLock;

use libsqlite3_sys::*;

/// All of SQLite's own VFSs for files give their journals the same methods.
static TABLES: OnceLock<Tables> = OnceLock::new();

struct Tables {
    original: &'static sqlite3_io_methods,
    wrapped: sqlite3_io_methods,
}

/// # Safety
///
/// `journal` is that of a database of one of SQLite's `unix` VFSs, whose tables of methods are whole
/// and static. Its connection is committing on this thread.
pub unsafe fn doubt_next_write(journal: *mut sqlite3_file) {
    // SAFETY: as above. Those VFSs never look at the table of a file that is open.
    unsafe {
        let methods = journal.as_ref().and_then(|journal| journal.pMethods.as_ref());
        // A journal in memory has no locks, and SQLite knows it by the address of its table.
        let Some(original) = methods.filter(|methods| methods.xLock.is_some()) else { return };
        let tables = TABLES.get_or_init(|| Tables {
            original,
            wrapped: sqlite3_io_methods { xWrite: Some(write), ..*original },
        });
        if ptr::eq(original, tables.original) {
            (*journal).pMethods = &raw const tables.wrapped;
        }
    }
}

unsafe extern "C" fn write(
    journal: *mut sqlite3_file,
    data: *const c_void,
    length: c_int,
    offset: sqlite3_int64,
) -> c_int {
    let Some(Tables { original, .. }) = TABLES.get() else { return SQLITE_IOERR_WRITE };
    // SAFETY: these are the file's own methods, and the arguments are SQLite's.
    unsafe {
        (*journal).pMethods = *original;
        match original.xWrite.map(|write| write(journal, data, length, offset)) {
            None | Some(SQLITE_FULL) => SQLITE_IOERR_WRITE,
            Some(code) => code,
        }
    }
}
