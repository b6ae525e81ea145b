//! The methods of an open database.
//!
//! SQLite calls them one at a time, on a [`File`] that was placed and not yet closed, and with
//! buffers of the lengths that it states. Every `unsafe` here rests on that.

mod locks;
mod mode;

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr::{null, null_mut};
use std::slice;

use libsqlite3_sys::*;
use tidewell_types::PAGE_BYTES;

use self::locks::{lock, unlock};
use self::mode::{check_lock_is_fresh, fetch, keep_normal_mode, on_reset_of_mode, unfetch};
pub use self::mode::{doubt_mode, restore_authorizer, settle_mode};
use super::guard::{Guarded, shield};
use super::library::Library;
use super::methods::{method_table, sync, zeroed};
use super::pragma::Pragma;
use super::schema::Schema;
use super::schema_check::{self, Disguise};
use super::{authorizer, guard_connection, host, locking_mode, opening, pragma, super_journal};
use crate::address::Address;
use crate::connection::{Connection, Turn};
use crate::database::Intent;
use crate::failure::Failure;

/// Our own operations for `xFileControl`. SQLite reserves the numbers below 100.
const FCNTL_RESET_LOCKING_MODE: c_int = 0x7477_0001;
const FCNTL_RELOAD_SCHEMAS: c_int = 0x7477_0002;

/// SQLite's smallest page. It reads the first page at every lock, whatever that is for.
const FIRST_PAGE_MIN_BYTES: sqlite3_int64 = 512;

#[repr(C)]
pub struct File {
    base: sqlite3_file,
    library: Library,
    address: Box<Address>,
    guarded: Box<Guarded<Connection>>,
    /// Where SQLite keeps the connection that is using the file, once it has told us.
    handle: *const *mut sqlite3,
    /// The locking mode may have changed unseen, and has not been reset since.
    may_be_exclusive: bool,
    is_locked: bool,
    /// SQLite calls [`fetch`] before it uses any page but the first, even one in its cache.
    is_mapped: bool,
    /// The present lock was found in exclusive mode, so it may be that of an earlier transaction.
    may_have_kept_lock: bool,
    /// While this is set, SQLite's locks do not reach the connection.
    disguise: Option<Disguise>,
    /// The connection has prepared an `ATTACH` whose name is no literal. Only a main database's counts.
    has_seen_computed_name: bool,
    /// The program's own authorizer, if this file has put ours in its place, or else null.
    chained: *mut authorizer::Chained,
}

static METHODS: sqlite3_io_methods = sqlite3_io_methods {
    iVersion: 3,
    xFetch: Some(fetch),
    xUnfetch: Some(unfetch),
    ..method_table!()
};

impl File {
    /// # Safety
    ///
    /// `at` has room for a `File`, and SQLite will close it once.
    pub unsafe fn place(
        at: *mut sqlite3_file,
        library: Library,
        address: Address,
        guarded: Guarded<Connection>,
    ) {
        let base = sqlite3_file { pMethods: &METHODS };
        let file = File {
            base,
            library,
            address: address.into(),
            guarded: guarded.into(),
            handle: null(),
            may_be_exclusive: true,
            is_locked: false,
            is_mapped: false,
            may_have_kept_lock: false,
            disguise: None,
            has_seen_computed_name: false,
            chained: null_mut(),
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
    shield(otherwise, || unsafe {
        let outcome = (*file.cast::<File>()).guarded.call(otherwise, call);
        // A connection recovers from a failure only when SQLite unlocks it.
        if outcome.is_err() {
            _ = keep_normal_mode(file);
        }
        outcome.unwrap_or_else(|code| code)
    })
}

/// Runs a `call` that cannot fail on the file's connection. `None` if that has failed for good.
///
/// # Safety
///
/// `file` is a tenant's that is open, and is not borrowed.
pub unsafe fn ask<T>(
    file: *mut sqlite3_file,
    call: impl FnOnce(&mut Connection) -> T,
) -> Option<T> {
    // SAFETY: as above.
    unsafe { (*file.cast::<File>()).guarded.call(SQLITE_IOERR, |it| Ok(call(it))).ok() }
}

/// # Safety
///
/// `file` is a tenant's that is open, and is not borrowed. So it is for the next two functions.
pub unsafe fn has_seen_computed_name(file: *mut sqlite3_file) -> bool {
    // SAFETY: as above.
    unsafe { (*file.cast::<File>()).has_seen_computed_name }
}

/// The code and the reason, if the second step of the opening has failed.
pub unsafe fn refusal(file: *mut sqlite3_file) -> Option<(c_int, Failure)> {
    // SAFETY: as above.
    let guarded = unsafe { &(*file.cast::<File>()).guarded };
    guarded.refusal.zip(guarded.last_failure.clone())
}

pub unsafe fn is_reloading(file: *mut sqlite3_file) -> bool {
    // SAFETY: as above.
    unsafe { matches!((*file.cast::<File>()).disguise, Some(Disguise::Shifted { .. })) }
}

/// # Safety
///
/// No file of the connection is borrowed.
pub unsafe fn note_computed_name(connection: &Schema) {
    if let Some(first) = connection.tenants().next() {
        // SAFETY: as above.
        unsafe { (*first.file().cast::<File>()).has_seen_computed_name = true };
    }
}

unsafe fn is_reading_a_schema(file: *mut sqlite3_file) -> bool {
    // SAFETY: see the top.
    unsafe { schema(file).is_some_and(|it| it.is_reading_a_schema() == Ok(true)) }
}

/// # Safety
///
/// `file` is a tenant's that is open, and is not borrowed.
pub unsafe fn is_locked(file: *mut sqlite3_file) -> bool {
    // SAFETY: as above.
    unsafe { (*file.cast::<File>()).is_locked }
}

/// `None` until SQLite has told the file of its connection, which is before any statement.
unsafe fn schema(file: *mut sqlite3_file) -> Option<Schema> {
    // SAFETY: see the top. The connection outlives its files.
    unsafe {
        Schema::new((*file.cast::<File>()).library, *(*file.cast::<File>()).handle.as_ref()?, file)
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

unsafe extern "C" fn close(file: *mut sqlite3_file) -> c_int {
    // SAFETY: see the top. Nothing uses the file after this, so its contents are ours to drop.
    shield(SQLITE_IOERR_CLOSE, || unsafe {
        super_journal::withdraw(file);
        // A connection that is closing can run no statement.
        (*file.cast::<File>()).handle = null();
        authorizer::release((*file.cast::<File>()).chained);
        let code = with(file, SQLITE_IOERR_CLOSE, |connection| {
            connection.close();
            Ok(SQLITE_OK)
        });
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
    // SAFETY: see the top.
    unsafe {
        let buffer = zeroed(buffer, length);
        if (*file.cast::<File>()).guarded.is_unstarted() {
            return SQLITE_IOERR_SHORT_READ;
        }
        let (schema, disguise) = (schema(file), (*file.cast::<File>()).disguise);
        if let Some(Disguise::Decoy { cookie }) = disguise {
            let is_header = schema_check::read_decoy(buffer, offset as u64, cookie);
            return if is_header { SQLITE_OK } else { SQLITE_IOERR_READ };
        }
        let leaves_schema = offset >= FIRST_PAGE_MIN_BYTES
            && ask(file, |it| it.is_within_schema()) == Some(true)
            && !is_reading_a_schema(file);
        let code = with(file, SQLITE_IOERR_READ, |connection| {
            if leaves_schema {
                connection.leave_schema()?;
            }
            if let Some(schema) = schema.as_ref().filter(|_| connection.take_large_reads()) {
                _ = schema.move_journals_to_files();
            }
            let is_whole = connection.read(offset as u64, buffer)? == buffer.len();
            disguise.inspect(|it| it.shift(buffer, offset as u64));
            Ok(if is_whole { SQLITE_OK } else { SQLITE_IOERR_SHORT_READ })
        });
        match (code, schema) {
            (SQLITE_OK | SQLITE_IOERR_SHORT_READ, _) | (_, None) => code,
            (_, Some(schema)) => schema_check::code_of_failed_read(&schema, code),
        }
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
        let bytes = slice::from_raw_parts(data.cast(), length as usize);
        let schema = schema(file);
        with(file, SQLITE_IOERR_WRITE, |connection| {
            connection.write(offset as u64, bytes).map_err(|it| explain(schema.as_ref(), it))?;
            if let Some(schema) = schema.as_ref().filter(|_| connection.take_large_writes()) {
                if connection.overwrites_file && schema.discard_journal() {
                    connection.hide_old_pages();
                } else {
                    // Without a temporary file, the journal only takes more memory.
                    _ = schema.move_journals_to_files();
                }
            }
            Ok(SQLITE_OK)
        })
    }
}

unsafe extern "C" fn truncate(file: *mut sqlite3_file, bytes: sqlite3_int64) -> c_int {
    // SAFETY: see the top.
    unsafe { with(file, SQLITE_IOERR_TRUNCATE, |it| it.truncate(bytes as u64).map(ok)) }
}

unsafe extern "C" fn file_size(file: *mut sqlite3_file, bytes: *mut sqlite3_int64) -> c_int {
    // SAFETY: see the top.
    unsafe {
        if let Some(Disguise::Decoy { .. }) = (*file.cast::<File>()).disguise {
            *bytes = schema_check::DECOY_BYTES;
            return SQLITE_OK;
        }
        with(file, SQLITE_IOERR_FSTAT, |connection| {
            *bytes = connection.file_bytes()? as sqlite3_int64;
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
            SQLITE_FCNTL_SYNC => on_sync(file, argument.cast()),
            SQLITE_FCNTL_COMMIT_PHASETWO => on_end_of_commit(file),
            SQLITE_FCNTL_PRAGMA => on_pragma(file, &mut *argument.cast()),
            SQLITE_FCNTL_OVERWRITE => with(file, SQLITE_IOERR, |connection| {
                connection.overwrites_file = true;
                Ok(SQLITE_OK)
            }),
            SQLITE_FCNTL_MMAP_SIZE => {
                // A negative size only asks, and gets no answer.
                if let bytes @ 0.. = *argument.cast::<sqlite3_int64>() {
                    (*file.cast::<File>()).is_mapped = bytes > 0;
                }
                SQLITE_NOTFOUND
            }
            SQLITE_FCNTL_PDB => on_connection(file, argument.cast()),
            FCNTL_RESET_LOCKING_MODE => on_reset_of_mode(file).err().unwrap_or(SQLITE_OK),
            FCNTL_RELOAD_SCHEMAS => match schema(file).as_ref().map(schema_check::reload) {
                Some(false) => SQLITE_ERROR,
                _ => SQLITE_OK,
            },
            _ => SQLITE_NOTFOUND,
        }
    })
}

unsafe fn on_connection(file: *mut sqlite3_file, handle: *const *mut sqlite3) -> c_int {
    // SAFETY: see the top. A main database that is a tenant has another `File`.
    unsafe {
        (*file.cast::<File>()).handle = handle;
        let attached = schema(file).filter(Schema::is_being_attached);
        let is_allowed = attached.as_ref().is_none_or(|it| {
            let main = it.tenants().find(Schema::is_main);
            let main = main.map(|main| &*(*main.file().cast::<File>()).address);
            (*file.cast::<File>()).address.may_be_attached_to(main)
        });
        let own = &mut *file.cast::<File>();
        opening::finish(&mut own.guarded, &own.address, is_allowed);
        if let Some(schema) = attached {
            // The connection may be older than the extension.
            guard_connection(schema.library(), *handle);
            // SQLite ignores an error here, but the first lock checks the mode again.
            _ = locking_mode::end_exclusive_default(&schema);
        }
        SQLITE_OK
    }
}

unsafe fn on_sync(file: *mut sqlite3_file, super_journal: *const c_char) -> c_int {
    // SAFETY: see the top. The super-journal's name is null or a C string.
    unsafe {
        super_journal::withdraw(file);
        _ = keep_normal_mode(file);
        let Some(schema) = schema(file) else { return SQLITE_IOERR_FSYNC };
        let turn = if super_journal.is_null() { schema.turn() } else { Turn::UnderSuperJournal };
        let (has_journal, is_late) = (schema.has_journal(), schema.follows_another());
        with(file, SQLITE_IOERR_FSYNC, |connection| {
            if connection.has_spilled() {
                release_free_memory();
            }
            connection.sync(turn, has_journal).map_err(|failure| match failure {
                // After "busy" SQLite would leave the transaction open, although a database that it
                // has synced can no longer undo a further change. And if that is a kind of "busy" at
                // which it rolls back, a program that repeats its commit is told that it succeeded.
                Failure::Locked | Failure::Overtaken | Failure::Storeless if is_late => {
                    failure.after_others()
                }
                _ => explain(Some(&schema), failure),
            })?;
            if turn == Turn::UnderSuperJournal {
                super_journal::enlist(file, schema.main_vfs(), CStr::from_ptr(super_journal))?;
            }
            Ok(SQLITE_OK)
        })
    }
}

unsafe fn on_end_of_commit(file: *mut sqlite3_file) -> c_int {
    // SAFETY: see the top.
    unsafe {
        _ = keep_normal_mode(file);
        // At "busy" SQLite rolls back a statement that commits by itself. After a `COMMIT` it would
        // leave a transaction open that its pager has ended.
        let may_be_busy = schema(file)
            .is_some_and(|it| it.is_between_transactions() && it.intent() == Intent::Write);
        let code = with(file, SQLITE_IOERR_FSYNC, |connection| {
            if may_be_busy {
                connection.commit_if_unchanged()?;
            }
            connection.end_commit().map(ok)
        });
        schema(file).filter(|_| code == SQLITE_OK).inspect(Schema::doubt_later_files);
        code
    }
}

/// glibc keeps the 130 MB that a draft took before it spilled, in pieces too small for its commit's buffers.
fn release_free_memory() {
    // SAFETY: the call has no preconditions.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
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
        let name = host::text(*name).unwrap_or_default();
        let pragma = pragma::read(&schema, &name, host::text(*value).as_deref());
        if let Ok(Pragma::Declined) = pragma {
            pragma::turn_into_query(*value);
        }
        if let Ok(Pragma::Serialize) = pragma
            && let Err(code) = check_lock_is_fresh(file)
        {
            return code;
        }
        pragma.and_then(|pragma| pragma.answer(&mut (*file.cast::<File>()).guarded))
    };
    match answer {
        Ok(Some(answer)) => {
            // SAFETY: see the top.
            *result = host::string(unsafe { (*file.cast::<File>()).library }, &answer);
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
