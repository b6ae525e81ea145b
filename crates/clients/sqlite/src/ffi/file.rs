//! The methods of an open database.
//!
//! SQLite calls them one at a time, on a [`File`] that was placed and not yet closed, and with
//! buffers of the lengths that it states. Every `unsafe` here rests on that.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr::{null, null_mut};
use std::slice;

use libsqlite3_sys::*;
use tidewell_types::PAGE_BYTES;

use super::guard::{Guarded, shield};
use super::library::Library;
use super::methods::{method_table, sync, zeroed};
use super::pragma::Pragma;
use super::schema::Schema;
use super::schema_check::{self, Disguise};
use super::{
    authorizer, busy_wait, guard_connection, host, locking_mode, pragma, statement_hook,
    super_journal,
};
use crate::connection::{Connection, Lock, Turn};
use crate::database::Intent;
use crate::failure::Failure;

/// Our own operations for `xFileControl`. SQLite reserves the numbers below 100.
const FCNTL_RESET_LOCKING_MODE: c_int = 0x7477_0001;
const FCNTL_RELOAD_SCHEMAS: c_int = 0x7477_0002;

#[repr(C)]
pub struct File {
    base: sqlite3_file,
    library: Library,
    guarded: Box<Guarded<Connection>>,
    /// Where SQLite keeps the connection that is using the file, once it has told us.
    handle: *const *mut sqlite3,
    /// The locking mode may have changed unseen, and has not been reset since.
    may_be_exclusive: bool,
    is_locked: bool,
    /// While this is set, SQLite's locks do not reach the connection.
    disguise: Option<Disguise>,
    /// The connection has prepared an `ATTACH` whose name is no literal. Only a main database's counts.
    has_seen_computed_name: bool,
    /// The program's own authorizer, if this file has put ours in its place, or else null.
    chained: *mut authorizer::Chained,
}

static METHODS: sqlite3_io_methods = method_table!();

impl File {
    /// # Safety
    ///
    /// `at` has room for a `File`, and SQLite will close it once.
    pub unsafe fn place(at: *mut sqlite3_file, library: Library, guarded: Guarded<Connection>) {
        let base = sqlite3_file { pMethods: &METHODS };
        let file = File {
            base,
            library,
            guarded: guarded.into(),
            handle: null(),
            may_be_exclusive: true,
            is_locked: false,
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
        let outcome = (*file.cast::<File>()).guarded.call(otherwise, |connection| {
            let outcome = call(connection);
            if let Err(Failure::Gone(_)) = outcome {
                connection.set_told_of_end(true);
            }
            outcome
        });
        // A connection recovers from a failure only when SQLite unlocks it.
        if outcome.is_err() {
            _ = keep_normal_mode(file);
        }
        outcome.unwrap_or_else(|code| code)
    })
}

/// Takes the database out of exclusive mode, if it may have got into it.
unsafe fn keep_normal_mode(file: *mut sqlite3_file) -> Result<(), c_int> {
    // SAFETY: see the top. The file is not borrowed while SQLite calls it again.
    unsafe {
        // The main database declines every pragma that names none.
        let is_exposed = |it: &Schema| (*file.cast::<File>()).may_be_exclusive || !it.is_main();
        let Some(schema) = schema(file).filter(is_exposed) else { return Ok(()) };
        restore_authorizer(&schema);
        schema.control_own_file(FCNTL_RESET_LOCKING_MODE)
    }
}

unsafe fn on_reset_of_mode(file: *mut sqlite3_file) -> Result<(), c_int> {
    // SAFETY: see the top. The file is borrowed only after the statements of the reset.
    unsafe {
        let is_normal = schema(file).map_or(Ok(true), |it| locking_mode::reset(&it))?;
        let own = &mut *file.cast::<File>();
        if own.may_be_exclusive && !is_normal {
            // SQLite could keep this lock, and answer from its snapshot without another call.
            return own.guarded.call(SQLITE_IOERR_LOCK, |_| Err(Failure::MayBeExclusive));
        }
        own.may_be_exclusive = false;
        Ok(())
    }
}

/// Puts our authorizer back if the program has replaced it, since a pragma may then have gone unseen.
/// Beside a main tenant it is not needed for that, until `sqlite3_deserialize` replaces the tenant.
///
/// # Safety
///
/// `tenant` is a tenant's, and no file of its connection is borrowed.
pub unsafe fn restore_authorizer(tenant: &Schema) {
    // SAFETY: as above.
    unsafe {
        if !tenant.is_main_a_tenant()
            && !authorizer::restore(tenant, &mut (*tenant.file().cast::<File>()).chained)
        {
            tenant.tenants().for_each(|it| doubt_mode(it.file()));
        }
    }
}

/// # Safety
///
/// `file` is a tenant's that is open, and is not borrowed. So it is for the next two functions.
pub unsafe fn doubt_mode(file: *mut sqlite3_file) {
    // SAFETY: as above.
    unsafe { (*file.cast::<File>()).may_be_exclusive = true };
}

pub unsafe fn has_seen_computed_name(file: *mut sqlite3_file) -> bool {
    // SAFETY: as above.
    unsafe { (*file.cast::<File>()).has_seen_computed_name }
}

/// Does between statements what a lock would otherwise have to do, or be refused for.
pub unsafe fn settle_mode(file: *mut sqlite3_file) {
    // SAFETY: as above.
    unsafe {
        if (*file.cast::<File>()).may_be_exclusive {
            _ = keep_normal_mode(file);
        }
    }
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

/// For a shared lock that is being granted. Tells whether SQLite will now use no schema of another history.
unsafe fn settle_schema(schema: &Schema) -> bool {
    let (file, own) = (schema.file(), schema.file().cast::<File>());
    // SAFETY: see the top. The file is not borrowed while SQLite calls it again.
    unsafe {
        match (*own).guarded.call(SQLITE_IOERR_LOCK, Connection::is_cookie_in_doubt) {
            Ok(true) => {}
            outcome => return outcome.is_ok(),
        }
        if !is_reading_a_schema(file) {
            set_disguise(file, Some(Disguise::shifted()));
            let is_checked = schema.control_own_file(FCNTL_RELOAD_SCHEMAS).is_ok();
            // Within a virtual table's constructor, SQLite defers the reload.
            let has_reloaded =
                matches!((*own).disguise, Some(Disguise::Shifted { has_reloaded: true, .. }));
            set_disguise(file, None);
            if !is_checked || !has_reloaded {
                return false;
            }
        }
        let code = with(file, SQLITE_IOERR_LOCK, |connection| {
            connection.trust_cookie();
            Ok(SQLITE_OK)
        });
        code == SQLITE_OK
    }
}

unsafe fn is_reading_a_schema(file: *mut sqlite3_file) -> bool {
    // SAFETY: see the top.
    unsafe { schema(file).is_some_and(|it| it.is_reading_a_schema() == Ok(true)) }
}

unsafe fn set_disguise(file: *mut sqlite3_file, disguise: Option<Disguise>) {
    // SAFETY: see the top.
    unsafe {
        (*file.cast::<File>()).disguise = disguise;
        with(file, SQLITE_IOERR_LOCK, |connection| {
            connection.drop_cache_of_sqlite();
            if let Some(Disguise::Decoy { .. }) = disguise {
                connection.set_told_of_end(false);
            }
            Ok(SQLITE_OK)
        });
    }
}

/// For a `COMMIT` that can never succeed, but which SQLite repeats for its whole `busy_timeout`.
unsafe fn let_other_writers_pass(file: *mut sqlite3_file) {
    // SAFETY: see the top. SQLite is calling no other file of the connection, and this one is not borrowed.
    unsafe {
        for tenant in schema(file).iter().flat_map(Schema::tenants) {
            _ = (*tenant.file().cast::<File>()).guarded.call(SQLITE_IOERR_LOCK, |connection| {
                connection.let_other_writers_pass();
                Ok(())
            });
        }
    }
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
        let (schema, disguise) = (schema(file), (*file.cast::<File>()).disguise);
        if let Some(Disguise::Decoy { cookie, code }) = disguise {
            let is_header = schema_check::read_decoy(buffer, offset as u64, cookie);
            return if is_header { SQLITE_OK } else { code };
        }
        with(file, SQLITE_IOERR_READ, |connection| {
            if let Some(schema) = schema.filter(|_| connection.take_large_reads()) {
                _ = schema.move_journals_to_files();
            }
            let is_whole = connection.read(offset as u64, buffer)? == buffer.len();
            disguise.inspect(|it| it.shift(buffer, offset as u64));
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

unsafe extern "C" fn lock(file: *mut sqlite3_file, level: c_int) -> c_int {
    // SAFETY: see the top.
    unsafe {
        match (*file.cast::<File>()).disguise {
            Some(Disguise::Decoy { code, .. }) => return code,
            Some(Disguise::Shifted { by, has_reloaded }) if level == SQLITE_LOCK_SHARED => {
                let has_reloaded = has_reloaded || is_reading_a_schema(file);
                (*file.cast::<File>()).disguise = Some(Disguise::Shifted { by, has_reloaded });
                return SQLITE_OK;
            }
            Some(Disguise::Shifted { .. }) => return SQLITE_IOERR_LOCK,
            None => {}
        }
        // A commit asks for this level in every database before it syncs any. Once it has synced
        // one, it is too late to say "busy".
        let is_last_chance = level == SQLITE_LOCK_EXCLUSIVE
            && schema(file).is_some_and(|it| it.is_between_transactions() && it.follows_another());
        // It is the last chance too for a `COMMIT` that has nothing to sync. That statement only reads.
        let is_idle_commit = level == SQLITE_LOCK_EXCLUSIVE
            && schema(file).is_some_and(|it| {
                !it.has_journal() && it.intent() == Intent::Read && it.turn() == Turn::Only
            });
        // In exclusive mode, this would be SQLite's last request for a lock.
        if let (Err(code), SQLITE_LOCK_SHARED) = (keep_normal_mode(file), level) {
            return schema(file).map_or(code, |it| schema_check::code_of_refusal(&it, code));
        }
        // A query's open cursor may be the beginning of a transaction that writes.
        let will_write = level == SQLITE_LOCK_SHARED
            && schema(file).is_some_and(|it| it.intent() == Intent::Write);
        let intent = if will_write { Intent::Write } else { Intent::Unknown };
        let mut is_hopeless = false;
        let code = with(file, SQLITE_IOERR_LOCK, |connection| {
            let locked = connection.lock(lock_of(level), intent);
            if locked == Err(Failure::Storeless) {
                busy_wait::cut_short();
            }
            locked?;
            if is_last_chance {
                connection
                    .renew_lock()
                    .inspect_err(|it| is_hopeless = *it == Failure::Overtaken)?;
            } else if is_idle_commit {
                connection.commit_if_unchanged()?;
            }
            Ok(SQLITE_OK)
        });
        if is_hopeless {
            let_other_writers_pass(file);
        }
        let (SQLITE_LOCK_SHARED, Some(schema)) = (level, schema(file)) else { return code };
        match code {
            SQLITE_OK => on_shared_lock(&schema),
            _ => match schema_check::decoy_for(&schema, code) {
                None => schema_check::code_of_refusal(&schema, code),
                decoy => {
                    set_disguise(file, decoy);
                    SQLITE_OK
                }
            },
        }
    }
}

unsafe fn on_shared_lock(schema: &Schema) -> c_int {
    let file = schema.file();
    // SAFETY: see the top.
    unsafe {
        (*file.cast::<File>()).is_locked = true;
        if !schema.is_main() {
            statement_hook::install(schema);
        }
        if settle_schema(schema) {
            return SQLITE_OK;
        }
        unlock(file, SQLITE_LOCK_NONE);
        let code = with(file, SQLITE_IOERR_LOCK, |_| Err(Failure::SchemaInDoubt));
        schema_check::code_of_refusal(schema, code)
    }
}

unsafe extern "C" fn unlock(file: *mut sqlite3_file, level: c_int) -> c_int {
    // SAFETY: see the top.
    unsafe {
        match (*file.cast::<File>()).disguise {
            Some(Disguise::Decoy { .. }) => set_disguise(file, None),
            Some(Disguise::Shifted { .. }) => return SQLITE_OK,
            None => {}
        }
        if level == SQLITE_LOCK_NONE {
            (*file.cast::<File>()).is_locked = false;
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
            SQLITE_FCNTL_SYNC => on_sync(file, argument.cast()),
            SQLITE_FCNTL_COMMIT_PHASETWO => on_end_of_commit(file),
            SQLITE_FCNTL_PRAGMA => on_pragma(file, &mut *argument.cast()),
            SQLITE_FCNTL_OVERWRITE => with(file, SQLITE_IOERR, |connection| {
                connection.overwrites_file = true;
                Ok(SQLITE_OK)
            }),
            SQLITE_FCNTL_PDB => {
                (*file.cast::<File>()).handle = argument.cast();
                if let Some(schema) = schema(file).filter(Schema::is_being_attached) {
                    // The connection may be older than the extension.
                    guard_connection(schema.library(), *argument.cast());
                    // SQLite ignores an error here, but the first lock checks the mode again.
                    _ = locking_mode::end_exclusive_default(&schema);
                }
                SQLITE_OK
            }
            FCNTL_RESET_LOCKING_MODE => on_reset_of_mode(file).err().unwrap_or(SQLITE_OK),
            FCNTL_RELOAD_SCHEMAS => match schema(file).as_ref().map(schema_check::reload) {
                Some(false) => SQLITE_ERROR,
                _ => SQLITE_OK,
            },
            _ => SQLITE_NOTFOUND,
        }
    })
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
