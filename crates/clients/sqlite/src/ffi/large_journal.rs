//! Moves the journals of a large transaction from memory to temporary files.
//!
//! In `journal_mode=MEMORY`, SQLite would keep every page that the transaction overwrites. It treats
//! that journal as a file like any other, so the file can be exchanged between two of its calls.
//!
//! SQLite calls the methods one at a time, on a [`Journal`] that was placed and not yet closed, and with
//! buffers of the lengths that it states. Every `unsafe` in them rests on that.

use std::ffi::{c_int, c_void};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{io, slice};

use libsqlite3_sys::*;

use super::methods::{method_table, sync, zeroed};
use crate::failure::is_full;
use crate::temp_file::TempFile;

const COPIED_AT_ONCE_BYTES: usize = 1 << 20;
/// A transaction that reads much and changes little needs no temporary file.
const SMALL_BYTES: sqlite3_int64 = 1 << 20;

#[repr(C)]
struct Journal {
    base: sqlite3_file,
    file: Box<TempFile>,
}

/// The methods that a journal in memory has.
static METHODS: sqlite3_io_methods = method_table!(without_locks);
/// The address of the table that SQLite's journals in memory have, once one has been seen.
static METHODS_IN_MEMORY: AtomicUsize = AtomicUsize::new(usize::MAX);

/// Moves a transaction's journal, and that of its statements and savepoints, if they are in memory.
///
/// No call gives the statement journal, but SQLite allocates it between the database's file and the main
/// journal. If the three do not lie that way, it stays in memory.
///
/// # Safety
///
/// `database` is a tenant's file, whose VFS asks for `file_bytes`. `journal` is null or its pager's own,
/// and no method of a journal is running.
pub unsafe fn move_to_files(
    database: *mut sqlite3_file,
    journal: *mut sqlite3_file,
    file_bytes: usize,
) -> io::Result<()> {
    let stride = file_bytes.next_multiple_of(8);
    // SAFETY: as above. What lies between two parts of the pager's allocation is within it, and only a
    // journal in memory starts with the address of that table.
    unsafe {
        move_to_file(journal)?;
        if journal.addr() == database.addr() + 2 * stride {
            let statements = journal.byte_sub(stride);
            if (*statements).pMethods.addr() == METHODS_IN_MEMORY.load(Relaxed) {
                move_to_file(statements)?;
            }
        }
    }
    Ok(())
}

/// Does nothing unless `journal` is open, in memory and not small. If it fails, the journal is as it was.
unsafe fn move_to_file(journal: *mut sqlite3_file) -> io::Result<()> {
    // SAFETY: see `move_to_files`. A pager's journal has room for a file of our VFS, which is larger than this one.
    unsafe {
        let methods = journal.as_ref().and_then(|journal| journal.pMethods.as_ref());
        // Any VFS's file can be locked.
        let Some(&sqlite3_io_methods {
            xLock: None,
            xRead: Some(read),
            xFileSize: Some(file_size),
            xClose: Some(close),
            ..
        }) = methods.filter(|&methods| !std::ptr::eq(methods, &METHODS))
        else {
            return Ok(());
        };
        METHODS_IN_MEMORY.store((*journal).pMethods.addr(), Relaxed);
        let check = |code| match code {
            SQLITE_OK => Ok(()),
            _ => Err(io::Error::other(format!("SQLite's journal gave the code {code}"))),
        };
        let mut bytes = 0;
        check(file_size(journal, &mut bytes))?;
        if bytes <= SMALL_BYTES {
            return Ok(());
        }
        let mut file = Box::new(TempFile::create()?);
        let mut buffer = vec![0; COPIED_AT_ONCE_BYTES];
        for offset in (0..bytes).step_by(COPIED_AT_ONCE_BYTES) {
            let piece = &mut buffer[..COPIED_AT_ONCE_BYTES.min((bytes - offset) as usize)];
            check(read(journal, piece.as_mut_ptr().cast(), piece.len() as c_int, offset))?;
            file.write_at(piece, offset as u64)?;
        }
        close(journal);
        journal
            .cast::<Journal>()
            .write(Journal { base: sqlite3_file { pMethods: &METHODS }, file });
        Ok(())
    }
}

unsafe fn file<'a>(journal: *mut sqlite3_file) -> &'a mut TempFile {
    // SAFETY: see the top.
    unsafe { &mut (*journal.cast::<Journal>()).file }
}

unsafe extern "C" fn close(journal: *mut sqlite3_file) -> c_int {
    // SAFETY: see the top. Nothing uses the journal after this.
    unsafe { journal.cast::<Journal>().drop_in_place() };
    SQLITE_OK
}

unsafe extern "C" fn read(
    journal: *mut sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: sqlite3_int64,
) -> c_int {
    // SAFETY: see the top.
    let read = unsafe {
        let buffer = zeroed(buffer, length);
        file(journal).read_at(buffer, offset as u64)
    };
    match read {
        Ok(()) => SQLITE_OK,
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => SQLITE_IOERR_SHORT_READ,
        Err(_) => SQLITE_IOERR_READ,
    }
}

unsafe extern "C" fn write(
    journal: *mut sqlite3_file,
    data: *const c_void,
    length: c_int,
    offset: sqlite3_int64,
) -> c_int {
    // SAFETY: see the top.
    let (file, data) =
        unsafe { (file(journal), slice::from_raw_parts(data.cast(), length as usize)) };
    match file.write_at(data, offset as u64) {
        Ok(()) => SQLITE_OK,
        Err(error) if is_full(error.kind()) => SQLITE_FULL,
        Err(_) => SQLITE_IOERR_WRITE,
    }
}

unsafe extern "C" fn truncate(journal: *mut sqlite3_file, bytes: sqlite3_int64) -> c_int {
    // SAFETY: see the top.
    unsafe { file(journal) }.truncate(bytes as u64).map_or(SQLITE_IOERR_TRUNCATE, |()| SQLITE_OK)
}

unsafe extern "C" fn file_size(journal: *mut sqlite3_file, bytes: *mut sqlite3_int64) -> c_int {
    // SAFETY: see the top.
    unsafe {
        let Ok(length) = file(journal).bytes() else { return SQLITE_IOERR_FSTAT };
        *bytes = length as sqlite3_int64;
    }
    SQLITE_OK
}
