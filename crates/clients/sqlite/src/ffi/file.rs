//! The methods of an open database.
//!
//! SQLite calls them one at a time, on a [`File`] that was placed and not yet closed, and with
//! buffers of the lengths that it states. Every `unsafe` here rests on that.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr::null;
use std::{mem, slice};

use libsqlite3_sys::*;
use tidewell_types::PAGE_BYTES;

use super::guard::{Guarded, shield};
use super::schema::Schema;
use super::{host, pragma, super_journal};
use crate::connection::{Connection, Lock, Turn};
use crate::failure::Failure;
use crate::layout::{WAL_FLAGS, is_in_wal_mode};

#[repr(C)]
pub struct File {
    base: sqlite3_file,
    guarded: Box<Guarded<Connection>>,
    /// Where SQLite keeps the connection that is using the file, once it has told us.
    handle: *const *mut sqlite3,
    /// The last sync failed with a code, such as "busy", after which SQLite still trusts its cache.
    is_failure_unheeded: bool,
    last_try: Try,
}

/// What came of SQLite's last request for the write lock.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Try {
    NotBusy,
    Busy,
    /// It has said so, or it has unlocked since, as it does before it calls a busy handler.
    BusyAndNotExclusive,
}

/// Version 1 has no shared memory, and so no write-ahead log.
static METHODS: sqlite3_io_methods = sqlite3_io_methods {
    iVersion: 1,
    xClose: Some(close),
    xRead: Some(read),
    xWrite: Some(write),
    xTruncate: Some(truncate),
    xSync: Some(sync),
    xFileSize: Some(file_size),
    xLock: Some(lock),
    xUnlock: Some(unlock),
    xCheckReservedLock: Some(check_reserved_lock),
    xFileControl: Some(file_control),
    xSectorSize: Some(sector_size),
    xDeviceCharacteristics: Some(device_characteristics),
    xShmMap: None,
    xShmLock: None,
    xShmBarrier: None,
    xShmUnmap: None,
    xFetch: None,
    xUnfetch: None,
};

impl File {
    /// # Safety
    ///
    /// `at` has room for a `File`, and SQLite will close it once.
    pub unsafe fn place(at: *mut sqlite3_file, guarded: Guarded<Connection>) {
        let base = sqlite3_file { pMethods: &METHODS };
        let file = File {
            base,
            guarded: guarded.into(),
            handle: null(),
            is_failure_unheeded: false,
            last_try: Try::NotBusy,
        };
        // SAFETY: as above; SQLite aligns it to eight bytes.
        unsafe { at.cast::<File>().write(file) }
    }
}

/// Runs `call` on the file's connection. If that fails the code is commonly `otherwise`.
unsafe fn with(
    file: *mut sqlite3_file,
    otherwise: c_int,
    call: impl FnOnce(&mut Connection) -> Result<c_int, Failure>,
) -> c_int {
    // SAFETY: see the top.
    let file = unsafe { &mut *file.cast::<File>() };
    shield(otherwise, || file.guarded.call(otherwise, call).unwrap_or_else(|code| code))
}

/// As [`with`], for a call that reads. After a failed read an exclusive connection keeps its lock and
/// its cache. So one whose snapshot is gone must leave that mode, or it would never move on.
unsafe fn reading(
    file: *mut sqlite3_file,
    otherwise: c_int,
    call: impl FnOnce(&mut Connection) -> Result<c_int, Failure>,
) -> c_int {
    let mut is_gone = false;
    // SAFETY: see the top. The pragma touches no database, and runs once the file is not borrowed.
    unsafe {
        let code = with(file, otherwise, |connection| {
            call(connection).inspect_err(|it| is_gone = it.is_expiry() || *it == Failure::Replaced)
        });
        if is_gone && let Some(schema) = schema(file) {
            _ = schema.run_pragma("locking_mode=normal");
        }
        code
    }
}

/// `None` until SQLite has told the file of its connection, which is before any statement.
unsafe fn schema(file: *mut sqlite3_file) -> Option<Schema> {
    // SAFETY: see the top. The connection outlives its files.
    unsafe { Schema::new(*(*file.cast::<File>()).handle.as_ref()?, file) }
}

/// Whether SQLite is playing back, outside any transaction, the journal of one that failed. Its
/// draft is dropped anyway. And its commit may have happened after all, so no undo may be written.
///
/// SQLite also repeats, outside any transaction, a rollback whose sync was busy. That must fail with
/// an I/O error, or an exclusive connection would never read the version again.
unsafe fn is_recovering(file: *mut sqlite3_file) -> bool {
    // SAFETY: see the top.
    unsafe {
        !mem::take(&mut (*file.cast::<File>()).is_failure_unheeded)
            && (*file.cast::<File>()).guarded.state().is_some_and(Connection::is_doomed)
            && schema(file).is_some_and(|schema| !schema.is_being_written())
    }
}

/// A failure must not mean "did not happen" once a file has carried out its part of the commit.
fn explain(schema: Option<&Schema>, failure: Failure) -> Failure {
    let is_late = schema.is_some_and(Schema::is_committing_after_wal);
    if is_late { failure.after_others() } else { failure }
}

/// Commits a file that has been synced under a super-journal.
///
/// # Safety
///
/// `file` is a tenant's that is open, and its connection is committing on this thread.
pub unsafe fn commit(file: *mut sqlite3_file) -> c_int {
    // SAFETY: as above.
    unsafe { with(file, SQLITE_IOERR_FSYNC, |it| it.commit_prepared().map(ok)) }
}

/// Whether this is a tenant's file, and not that of another VFS.
pub fn is_tenant(file: &sqlite3_file) -> bool {
    file.pMethods == &raw const METHODS
}

fn ok((): ()) -> c_int {
    SQLITE_OK
}

fn lock_of(level: c_int) -> Lock {
    match level {
        SQLITE_LOCK_NONE => Lock::None,
        SQLITE_LOCK_SHARED => Lock::Read,
        _ => Lock::Write,
    }
}

unsafe extern "C" fn close(file: *mut sqlite3_file) -> c_int {
    // SAFETY: see the top. Nothing uses the file after this, so its contents are ours to drop.
    shield(SQLITE_IOERR_CLOSE, || unsafe {
        super_journal::withdraw(file);
        let code = with(file, SQLITE_IOERR_CLOSE, |connection| connection.close().map(ok));
        file.cast::<File>().drop_in_place();
        code
    })
}

unsafe extern "C" fn read(
    file: *mut sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: sqlite3_int64,
) -> c_int {
    // SAFETY: see the top. The buffer is zeroed first, which a short read needs anyway.
    unsafe {
        buffer.cast::<u8>().write_bytes(0, length as usize);
        let buffer = slice::from_raw_parts_mut(buffer.cast(), length as usize);
        reading(file, SQLITE_IOERR_READ, |connection| {
            let is_whole = connection.read(offset as u64, buffer)? == buffer.len();
            Ok(if is_whole { SQLITE_OK } else { SQLITE_IOERR_SHORT_READ })
        })
    }
}

unsafe extern "C" fn write(
    file: *mut sqlite3_file,
    data: *const c_void,
    length: c_int,
    offset: sqlite3_int64,
) -> c_int {
    // SAFETY: see the top.
    unsafe {
        if is_recovering(file) {
            return SQLITE_OK;
        }
        let bytes = || slice::from_raw_parts(data.cast(), length as usize);
        // A restore or a pragma may set these flags. They are cleared in SQLite's own copy of the
        // page, which is on its heap, because in exclusive mode it would never read that again.
        if offset == 0 && is_in_wal_mode(bytes()) {
            data.cast::<u8>().cast_mut().add(WAL_FLAGS.start).write_bytes(1, WAL_FLAGS.len());
        }
        let schema = schema(file);
        with(file, SQLITE_IOERR_WRITE, |connection| {
            connection
                .write(offset as u64, bytes())
                .map(ok)
                .map_err(|it| explain(schema.as_ref(), it))
        })
    }
}

unsafe extern "C" fn truncate(file: *mut sqlite3_file, bytes: sqlite3_int64) -> c_int {
    // SAFETY: see the top.
    unsafe {
        if is_recovering(file) {
            return SQLITE_OK;
        }
        with(file, SQLITE_IOERR_TRUNCATE, |it| it.truncate(bytes as u64).map(ok))
    }
}

/// The work was done on `SQLITE_FCNTL_SYNC`, which comes first, and even with `synchronous=OFF`.
unsafe extern "C" fn sync(_: *mut sqlite3_file, _: c_int) -> c_int {
    SQLITE_OK
}

unsafe extern "C" fn file_size(file: *mut sqlite3_file, bytes: *mut sqlite3_int64) -> c_int {
    // SAFETY: see the top.
    unsafe {
        let size = if is_recovering(file) {
            Connection::committed_file_bytes
        } else {
            Connection::file_bytes
        };
        reading(file, SQLITE_IOERR_FSTAT, |connection| {
            *bytes = size(connection)? as sqlite3_int64;
            Ok(SQLITE_OK)
        })
    }
}

unsafe extern "C" fn lock(file: *mut sqlite3_file, level: c_int) -> c_int {
    // SAFETY: see the top.
    unsafe {
        // A commit asks for this level in every database before it syncs any. Once it has synced
        // one, it is too late to say "busy".
        let is_last_chance = level == SQLITE_LOCK_EXCLUSIVE
            && schema(file).is_some_and(|it| it.is_between_transactions() && it.follows_another());
        let mut is_overtaken = false;
        let code = with(file, SQLITE_IOERR_LOCK, |connection| {
            let mut outcome = connection.lock(lock_of(level));
            if is_last_chance {
                outcome = outcome.and_then(|()| connection.renew_lock());
            }
            is_overtaken = outcome == Err(Failure::Overtaken);
            outcome.map(ok)
        });
        if lock_of(level) < Lock::Write {
            return code;
        }
        let this_try = if code == SQLITE_BUSY { Try::Busy } else { Try::NotBusy };
        let last_try = mem::replace(&mut (*file.cast::<File>()).last_try, this_try);
        // Only a commit that fails makes an exclusive connection drop its cache and move on. Asking
        // for the mode at each try would keep a busy handler from ever giving up.
        if is_overtaken
            && last_try != Try::BusyAndNotExclusive
            && schema(file).is_some_and(|schema| schema.is_exclusive())
        {
            return with(file, SQLITE_IOERR_LOCK, |connection| {
                connection.put_off_lock();
                Ok(SQLITE_OK)
            });
        }
        if is_overtaken && is_last_chance {
            (*file.cast::<File>()).last_try = Try::BusyAndNotExclusive;
        }
        code
    }
}

unsafe extern "C" fn unlock(file: *mut sqlite3_file, level: c_int) -> c_int {
    // SAFETY: see the top.
    unsafe {
        let last_try = &mut (*file.cast::<File>()).last_try;
        if level == SQLITE_LOCK_NONE && *last_try == Try::Busy {
            *last_try = Try::BusyAndNotExclusive;
        }
        with(file, SQLITE_IOERR_UNLOCK, |connection| {
            connection.unlock(lock_of(level));
            Ok(SQLITE_OK)
        })
    }
}

/// SQLite asks only when it has found a journal, which it never does.
unsafe extern "C" fn check_reserved_lock(_: *mut sqlite3_file, is_held: *mut c_int) -> c_int {
    // SAFETY: see the top.
    unsafe { *is_held = 0 };
    SQLITE_OK
}

unsafe extern "C" fn file_control(
    file: *mut sqlite3_file,
    op: c_int,
    argument: *mut c_void,
) -> c_int {
    // SAFETY: see the top. Each operation's argument is of the type that `sqlite3.h` gives.
    shield(SQLITE_IOERR, || unsafe {
        match op {
            SQLITE_FCNTL_SYNC if is_recovering(file) => SQLITE_OK,
            SQLITE_FCNTL_SYNC => on_sync(file, argument.cast()),
            SQLITE_FCNTL_COMMIT_PHASETWO => {
                let code = with(file, SQLITE_IOERR_FSYNC, |it| it.end_commit().map(ok));
                schema(file).filter(|_| code == SQLITE_OK).inspect(Schema::doubt_later_files);
                code
            }
            SQLITE_FCNTL_PRAGMA => on_pragma(file, &mut *argument.cast()),
            SQLITE_FCNTL_PDB => {
                (*file.cast::<File>()).handle = argument.cast();
                SQLITE_OK
            }
            _ => SQLITE_NOTFOUND,
        }
    })
}

unsafe fn on_sync(file: *mut sqlite3_file, super_journal: *const c_char) -> c_int {
    // SAFETY: see the top. The super-journal's name is null or a C string.
    unsafe {
        super_journal::withdraw(file);
        let Some(schema) = schema(file) else { return SQLITE_IOERR_FSYNC };
        let turn = if super_journal.is_null() { schema.turn() } else { Turn::UnderSuperJournal };
        let (has_journal, is_late) = (schema.has_journal(), schema.follows_another());
        let code = with(file, SQLITE_IOERR_FSYNC, |connection| {
            connection.sync(turn, has_journal).map_err(|failure| match failure {
                // After "busy" SQLite would leave the transaction open, although a database that it
                // has synced can no longer undo a further change. And if that is a kind of "busy" at
                // which it rolls back, a program that repeats its commit is told that it succeeded.
                Failure::Locked | Failure::Overtaken if is_late => failure.after_others(),
                _ => explain(Some(&schema), failure),
            })?;
            if turn == Turn::UnderSuperJournal {
                super_journal::enlist(file, schema.main_vfs(), CStr::from_ptr(super_journal))?;
            }
            Ok(SQLITE_OK)
        });
        (*file.cast::<File>()).is_failure_unheeded =
            !matches!(code, SQLITE_OK | SQLITE_IOERR_FSYNC | SQLITE_FULL);
        code
    }
}

unsafe fn on_pragma(
    file: *mut sqlite3_file,
    [result, name, value]: &mut [*mut c_char; 3],
) -> c_int {
    // SAFETY: see the top. The name and the value are null or C strings. The file is borrowed only
    // after the statements that a pragma runs first.
    let answer = unsafe {
        let Some(schema) = schema(file) else { return SQLITE_NOTFOUND };
        let (name, value) = (host::text(*name).unwrap_or_default(), host::text(*value));
        pragma::read(&schema, &name, value.as_deref())
            .and_then(|pragma| pragma.answer(&mut (*file.cast::<File>()).guarded))
    };
    match answer {
        Ok(Some(answer)) => {
            *result = host::string(&answer);
            SQLITE_OK
        }
        Ok(None) => SQLITE_NOTFOUND,
        Err(code) => code,
    }
}

/// SQLite makes the pages of a new database as large as a sector.
unsafe extern "C" fn sector_size(_: *mut sqlite3_file) -> c_int {
    PAGE_BYTES as c_int
}

/// With `SQLITE_IOCAP_POWERSAFE_OVERWRITE`, which is true, SQLite would ignore the sector size.
unsafe extern "C" fn device_characteristics(_: *mut sqlite3_file) -> c_int {
    0
}
