//! Commits tenants at the one moment that a transaction with a super-journal has for it.
//!
//! SQLite uses a super-journal when it writes two plain files with rollback journals. It syncs every
//! database, commits by deleting the super-journal, and ignores all errors after that. A tenant that
//! committed at its sync could see a later database fail, and one that committed at the end could
//! fail unheard. So tenants commit just before the deletion, whose failure rolls the files back.
//!
//! SQLite asks only the main database's VFS for that deletion, and has no hook for it. So the first
//! such transaction wraps that VFS's `xDelete`, for good. Every other deletion passes straight through.

use std::ffi::{CStr, CString, c_char, c_int};
use std::ptr::fn_addr_eq;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use libsqlite3_sys::*;

use super::file;
use super::guard::shield;
use crate::failure::Failure;

type Delete = unsafe extern "C" fn(*mut sqlite3_vfs, *const c_char, c_int) -> c_int;

/// All of SQLite's own VFSs for files share this one.
static WRAPPED: OnceLock<Delete> = OnceLock::new();
/// A file is here from its sync until it commits, is rolled back or is closed.
static WAITING: Mutex<Vec<Waiting>> = Mutex::new(Vec::new());

struct Waiting {
    super_journal: CString,
    file: *mut sqlite3_file,
}

// SAFETY: only the connection that made the super-journal commits by deleting it, so only the
// thread that is using the file follows the pointer.
unsafe impl Send for Waiting {}

/// Has `file` commit when `vfs` is asked to delete `super_journal`.
///
/// # Safety
///
/// `vfs` is a registered VFS. `file` is a tenant's, and is [withdrawn](withdraw) before it is closed.
pub unsafe fn enlist(
    file: *mut sqlite3_file,
    vfs: *mut sqlite3_vfs,
    super_journal: &CStr,
) -> Result<(), Failure> {
    let mut waiting = waiting();
    // SAFETY: a registered VFS is writable, since SQLite links it into a list. The store is of one
    // aligned word, and a thread that reads either value deletes its file.
    unsafe {
        let present = vfs.as_ref().and_then(|vfs| vfs.xDelete).ok_or(Failure::ForeignVfs)?;
        if !fn_addr_eq(present, delete as Delete) {
            if !fn_addr_eq(present, *WRAPPED.get_or_init(|| present)) {
                return Err(Failure::ForeignVfs);
            }
            (&raw mut (*vfs).xDelete).write_volatile(Some(delete));
        }
    }
    waiting.push(Waiting { super_journal: super_journal.into(), file });
    Ok(())
}

pub fn withdraw(file: *mut sqlite3_file) {
    // Most processes never enlist a file. They take no lock that a `fork` could leave held.
    if WRAPPED.get().is_some() {
        waiting().retain(|it| it.file != file);
    }
}

fn waiting() -> MutexGuard<'static, Vec<Waiting>> {
    WAITING.lock().unwrap_or_else(PoisonError::into_inner)
}

unsafe extern "C" fn delete(vfs: *mut sqlite3_vfs, name: *const c_char, is_synced: c_int) -> c_int {
    // SAFETY: `name` is a C string, and a file that is waiting has not been closed.
    shield(SQLITE_IOERR_DELETE, || unsafe {
        // A rollback deletes the super-journal too, but does not sync its directory.
        if is_synced != 0 {
            let is_due = |it: &mut Waiting| *it.super_journal == *CStr::from_ptr(name);
            let due: Vec<_> = waiting().extract_if(.., is_due).collect();
            if let Some(code) =
                due.iter().map(|it| file::commit(it.file)).find(|&code| code != SQLITE_OK)
            {
                return code;
            }
        }
        WRAPPED.get().map_or(SQLITE_IOERR_DELETE, |wrapped| wrapped(vfs, name, is_synced))
    })
}
