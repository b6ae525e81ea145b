//! Calls into the SQLite that loaded us.

use std::ffi::{CStr, c_char, c_int};
use std::ptr::null_mut;

use libsqlite3_sys::{sqlite3_api_routines, sqlite3_filename};

use super::library::{Library, PerLibrary};

struct Host {
    log: unsafe extern "C" fn(c_int, *const c_char, ...),
    mprintf: unsafe extern "C" fn(*const c_char, ...) -> *mut c_char,
    uri_key: unsafe extern "C" fn(*const c_char, c_int) -> *const c_char,
    uri_parameter: unsafe extern "C" fn(*const c_char, *const c_char) -> *const c_char,
}

static HOST: PerLibrary<Host> = PerLibrary::new();

/// # Safety
///
/// `api` is the table of SQLite 3.39 or later.
pub unsafe fn remember(library: Library, api: *const sqlite3_api_routines) -> Option<()> {
    // SAFETY: that table has these fields.
    HOST.get_or_set(library, unsafe {
        Host {
            log: (*api).log?,
            mprintf: (*api).mprintf?,
            uri_key: (*api).uri_key?,
            uri_parameter: (*api).uri_parameter?,
        }
    });
    Some(())
}

/// Writes to the error log of the library that is calling. Any other may have been unloaded.
pub fn log(library: Library, code: c_int, message: &str) {
    if let Some(host) = HOST.get(library) {
        // SAFETY: the format takes a length, and that many bytes.
        unsafe { (host.log)(code, c"%.*s".as_ptr(), message.len() as c_int, message.as_ptr()) }
    }
}

/// A copy for `library` to free.
pub fn string(library: Library, text: &str) -> *mut c_char {
    // SAFETY: the format takes a length, and that many bytes.
    HOST.get(library).map_or(null_mut(), |host| unsafe {
        (host.mprintf)(c"%.*s".as_ptr(), text.len() as c_int, text.as_ptr())
    })
}

/// # Safety
///
/// `name` is what SQLite passed to open a main database.
pub unsafe fn parameters(library: Library, name: sqlite3_filename) -> Vec<(String, String)> {
    // SAFETY: such a name is followed by its parameters, and the keys end with a null.
    let parameter = |at| unsafe {
        let host = HOST.get(library)?;
        let key = (host.uri_key)(name, at);
        Some((text(key)?, text((host.uri_parameter)(name, key))?))
    };
    (0..).map_while(parameter).collect()
}

/// # Safety
///
/// `pointer` is null, or a C string.
pub unsafe fn text(pointer: *const c_char) -> Option<String> {
    // SAFETY: it is not null.
    (!pointer.is_null()).then(|| unsafe { CStr::from_ptr(pointer) }.to_string_lossy().into_owned())
}
