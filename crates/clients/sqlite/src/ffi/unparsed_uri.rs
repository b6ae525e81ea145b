//! Refuses to open a local file that is named like a tenant.
//!
//! Where URIs are off, SQLite takes `file:shop?vfs=tidewell` for a file's name, and the program would
//! write to the local disk without noticing. So every new connection of the process is checked.

use std::ffi::{c_char, c_int};
use std::{fs, mem};

use libsqlite3_sys::*;

use super::{guard, host};

const COMPLAINT: &str = "this name asks for vfs=tidewell, but SQLite took it for a local file; \
    turn URIs on, with uri=True in Python or SQLITE_USE_URI=1 for better-sqlite3";

/// # Safety
///
/// `api` is the table of SQLite 3.39 or later.
pub unsafe fn refuse_from_now_on(api: *const sqlite3_api_routines) -> Option<()> {
    // SAFETY: the table has this field. SQLite calls the function as an extension's entry point.
    let code = unsafe {
        (*api).auto_extension?(Some(mem::transmute::<*const (), unsafe extern "C" fn()>(
            check as *const (),
        )))
    };
    (code == SQLITE_OK).then_some(())
}

unsafe extern "C" fn check(
    connection: *mut sqlite3,
    message: *mut *mut c_char,
    api: *const sqlite3_api_routines,
) -> c_int {
    // SAFETY: SQLite passes an open connection, a place for a message, and its table.
    guard::shield(SQLITE_OK, || unsafe {
        let path =
            (*api).db_filename.and_then(|name| host::text(name(connection, c"main".as_ptr())));
        let is_uri = |path: &String| path.contains("/file:") && path.contains("vfs=tidewell");
        let Some(path) = path.filter(is_uri) else { return SQLITE_OK };
        // SQLite has created the file by now. One that has data is left for its owner to rename.
        if fs::metadata(&path).is_ok_and(|file| file.len() == 0) {
            _ = fs::remove_file(&path);
        }
        *message = host::string(COMPLAINT);
        SQLITE_CANTOPEN
    })
}
