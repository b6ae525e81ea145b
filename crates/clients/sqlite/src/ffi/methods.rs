//! What the method tables of the extension's files have in common.

use std::ffi::{c_int, c_void};
use std::slice;

use libsqlite3_sys::{SQLITE_OK, sqlite3_file};

/// A table of the functions that the calling module has named after the methods. It is of version 1,
/// which has no shared memory, and so no write-ahead log.
macro_rules! method_table {
    (without_locks) => {
        sqlite3_io_methods {
            iVersion: 1,
            xClose: Some(close),
            xRead: Some(read),
            xWrite: Some(write),
            xTruncate: Some(truncate),
            xSync: Some(sync),
            xFileSize: Some(file_size),
            // SAFETY: every other field is an optional pointer to a function.
            ..unsafe { std::mem::zeroed() }
        }
    };
    () => {
        sqlite3_io_methods {
            xLock: Some(lock),
            xUnlock: Some(unlock),
            xCheckReservedLock: Some(check_reserved_lock),
            xFileControl: Some(file_control),
            xSectorSize: Some(sector_size),
            xDeviceCharacteristics: Some(device_characteristics),
            ..method_table!(without_locks)
        }
    };
}
pub(super) use method_table;

/// No crash needs a journal, and a database commits on `SQLITE_FCNTL_SYNC`, which comes before this
/// call and even with `synchronous=OFF`.
pub unsafe extern "C" fn sync(_: *mut sqlite3_file, _: c_int) -> c_int {
    SQLITE_OK
}

/// The buffer of an `xRead`, filled with the zeros that a short read must leave.
///
/// # Safety
///
/// `buffer` has room for `length` bytes, and the result does not outlive the call of `xRead`.
pub unsafe fn zeroed<'a>(buffer: *mut c_void, length: c_int) -> &'a mut [u8] {
    // SAFETY: as above.
    unsafe {
        buffer.cast::<u8>().write_bytes(0, length as usize);
        slice::from_raw_parts_mut(buffer.cast(), length as usize)
    }
}
