//! What SQLite knows about one database of a connection, and does not tell a VFS unasked.
//!
//! A file learns its own name from the list of the connection's databases. Each question says what
//! is assumed if the file is not in that list.

use std::cell::Cell;
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::ptr::null_mut;
use std::{io, iter};

use libsqlite3_sys::*;

use super::library::{Library, PerLibrary};
use super::{VFS_NAME, discarded_journal, file, host, kept_journal, large_journal};
use crate::connection::Turn;
use crate::database::Intent;
use crate::layout::{WAL_FLAGS, is_in_wal_mode};
use crate::statement::may_only_read;

type Text = *const c_char;
type Profiler = unsafe extern "C" fn(*mut c_void, Text, sqlite3_uint64);

struct Routines {
    get_autocommit: unsafe extern "C" fn(*mut sqlite3) -> c_int,
    txn_state: unsafe extern "C" fn(*mut sqlite3, Text) -> c_int,
    file_control: unsafe extern "C" fn(*mut sqlite3, Text, c_int, *mut c_void) -> c_int,
    exec: unsafe extern "C" fn(
        *mut sqlite3,
        Text,
        sqlite3_callback,
        *mut c_void,
        *mut *mut c_char,
    ) -> c_int,
    db_name: unsafe extern "C" fn(*mut sqlite3, c_int) -> Text,
    prepare:
        unsafe extern "C" fn(*mut sqlite3, Text, c_int, *mut *mut sqlite3_stmt, *mut Text) -> c_int,
    sql: unsafe extern "C" fn(*mut sqlite3_stmt) -> Text,
    next_stmt: unsafe extern "C" fn(*mut sqlite3, *mut sqlite3_stmt) -> *mut sqlite3_stmt,
    stmt_busy: unsafe extern "C" fn(*mut sqlite3_stmt) -> c_int,
    stmt_readonly: unsafe extern "C" fn(*mut sqlite3_stmt) -> c_int,
    finalize: unsafe extern "C" fn(*mut sqlite3_stmt) -> c_int,
    db_readonly: unsafe extern "C" fn(*mut sqlite3, Text) -> c_int,
    db_status: unsafe extern "C" fn(*mut sqlite3, c_int, *mut c_int, *mut c_int, c_int) -> c_int,
    interrupt: unsafe extern "C" fn(*mut sqlite3),
    db_config: unsafe extern "C" fn(*mut sqlite3, c_int, ...) -> c_int,
    /// A SQLite that was built without tracing, or without its deprecated calls, lacks this one.
    profile:
        Option<unsafe extern "C" fn(*mut sqlite3, Option<Profiler>, *mut c_void) -> *mut c_void>,
}

static ROUTINES: PerLibrary<Routines> = PerLibrary::new();

thread_local! {
    static IS_RUNNING_OWN_STATEMENT: Cell<bool> = const { Cell::new(false) };
}

/// Whether SQLite's present call comes from a statement of the extension's, and not of the program's.
pub fn is_running_own_statement() -> bool {
    IS_RUNNING_OWN_STATEMENT.get()
}

/// # Safety
///
/// `api` is the table of SQLite 3.39 or later.
pub unsafe fn remember(library: Library, api: *const sqlite3_api_routines) -> Option<()> {
    // SAFETY: that table has these fields.
    ROUTINES.get_or_set(library, unsafe {
        Routines {
            get_autocommit: (*api).get_autocommit?,
            txn_state: (*api).txn_state?,
            file_control: (*api).file_control?,
            exec: (*api).exec?,
            db_name: (*api).db_name?,
            prepare: (*api).prepare_v2?,
            sql: (*api).sql?,
            next_stmt: (*api).next_stmt?,
            stmt_busy: (*api).stmt_busy?,
            stmt_readonly: (*api).stmt_readonly?,
            finalize: (*api).finalize?,
            db_readonly: (*api).db_readonly?,
            db_status: (*api).db_status?,
            interrupt: (*api).interruptx?,
            db_config: (*api).db_config?,
            profile: (*api).profile,
        }
    });
    Some(())
}

/// One database of a connection, for the length of one call from SQLite.
pub struct Schema {
    library: Library,
    routines: &'static Routines,
    handle: *mut sqlite3,
    file: *mut sqlite3_file,
}

impl Schema {
    /// # Safety
    ///
    /// `handle` is `library`'s connection that is calling a method of `file`, and the result does not
    /// outlive that call. Every `unsafe` below rests on that, and on names being SQLite's own.
    pub unsafe fn new(
        library: Library,
        handle: *mut sqlite3,
        file: *mut sqlite3_file,
    ) -> Option<Schema> {
        Some(Schema { library, routines: ROUTINES.get(library)?, handle, file })
    }

    pub fn library(&self) -> Library {
        self.library
    }

    pub fn handle(&self) -> *mut sqlite3 {
        self.handle
    }

    pub fn file(&self) -> *mut sqlite3_file {
        self.file
    }

    /// All the connection's open databases.
    pub fn all(&self) -> impl Iterator<Item = Schema> {
        let files = self.names().map(|name| self.file_of(name, SQLITE_FCNTL_FILE_POINTER));
        files.filter(|file| !file.is_null()).map(|file| Schema { file, ..*self })
    }

    pub fn tenants(&self) -> impl Iterator<Item = Schema> {
        // SAFETY: the file of an open database is its pager's own.
        self.all().filter(|it| file::is_tenant(unsafe { &*it.file }))
    }

    /// Whether a transaction is using this database, as is assumed without a name.
    pub fn has_transaction(&self) -> bool {
        // SAFETY: see `new`.
        self.name().is_none_or(|name| unsafe {
            (self.routines.txn_state)(self.handle, name) != SQLITE_TXN_NONE
        })
    }

    /// Has SQLite pass the connection to `call` after each statement, if it can.
    pub fn set_profile_hook(&self, call: Profiler) {
        let Some(profile) = self.routines.profile else { return };
        // SAFETY: see `new`.
        unsafe { profile(self.handle, Some(call), self.handle.cast()) };
    }

    /// Whether SQLite may hold a parsed schema of any of the connection's databases.
    pub fn holds_a_schema(&self) -> bool {
        let (which, mut bytes) = (SQLITE_DBSTATUS_SCHEMA_USED, 0);
        // SAFETY: see `new`.
        let code = unsafe { (self.routines.db_status)(self.handle, which, &mut bytes, &mut 0, 0) };
        code != SQLITE_OK || bytes != 0
    }

    pub fn is_between_transactions(&self) -> bool {
        // SAFETY: see `new`.
        unsafe { (self.routines.get_autocommit)(self.handle) != 0 }
    }

    /// What the running statements tell about their transaction.
    pub fn intent(&self) -> Intent {
        if self.is_about_to_be_written() {
            Intent::Write
        } else if self.is_between_transactions()
            && self.every_running_statement(|_, is_query| is_query)
        {
            Intent::Read
        } else {
            Intent::Unknown
        }
    }

    /// Whether the statement that is locking this database is sure to write to it: every running
    /// statement writes, and the connection has only this database open, for writing. A change of
    /// the schema that may have nothing to do counts only after a `BEGIN`. A transaction that began
    /// with it as a reader could not wait for the write lock at its next statement.
    fn is_about_to_be_written(&self) -> bool {
        let is_in_doubt = |sql: &[u8]| self.is_between_transactions() && may_only_read(sql);
        self.every_running_statement(|sql, is_query| !is_query && !is_in_doubt(sql))
            // SAFETY: see `new`.
            && unsafe { (self.routines.db_readonly)(self.handle, c"main".as_ptr()) } == 0
            && self.all().all(|database| database.file == self.file)
    }

    /// Whether a statement is running, and `holds` for each. That gets its text, and whether it only reads.
    fn every_running_statement(&self, holds: impl Fn(&[u8], bool) -> bool) -> bool {
        // SAFETY: they are the connection's.
        let mut running =
            self.running_statements().map(|it| unsafe { self.describe(it) }).peekable();
        running.peek().is_some() && running.all(|(sql, is_query)| holds(sql, is_query))
    }

    /// Whether `matches` holds for the text of any running statement.
    pub fn is_running(&self, matches: impl Fn(&[u8]) -> bool) -> bool {
        // SAFETY: they are the connection's.
        self.running_statements().any(|it| matches(unsafe { self.describe(it) }.0))
    }

    pub fn interrupt(&self) {
        // SAFETY: see `new`.
        unsafe { (self.routines.interrupt)(self.handle) }
    }

    /// A statement's text, and whether it only reads.
    ///
    /// # Safety
    ///
    /// `statement` is one of the connection's.
    pub unsafe fn describe(&self, statement: *mut sqlite3_stmt) -> (&[u8], bool) {
        // SAFETY: as above. A statement's text is null or a C string.
        unsafe {
            let text = (self.routines.sql)(statement);
            let text = if text.is_null() { c"" } else { CStr::from_ptr(text) };
            (text.to_bytes(), (self.routines.stmt_readonly)(statement) != 0)
        }
    }

    pub fn running_statements(&self) -> impl Iterator<Item = *mut sqlite3_stmt> {
        let Routines { next_stmt, stmt_busy, .. } = self.routines;
        // SAFETY: see `new`. No statement is finalized while SQLite is calling the file.
        unsafe {
            let after = |&last: &_| Some(next_stmt(self.handle, last)).filter(|it| !it.is_null());
            iter::successors(after(&null_mut()), after).filter(|&it| stmt_busy(it) != 0)
        }
    }

    fn main_file(&self) -> *mut sqlite3_file {
        self.file_of(c"main".as_ptr(), SQLITE_FCNTL_FILE_POINTER)
    }

    pub fn is_main(&self) -> bool {
        self.main_file() == self.file
    }

    pub fn is_main_a_tenant(&self) -> bool {
        self.is_tenant(c"main".as_ptr())
    }

    /// For a file that SQLite has just opened. If that is the main one, no statement can run yet.
    pub fn is_being_attached(&self) -> bool {
        ![null_mut(), self.file].contains(&self.main_file())
    }

    /// Has SQLite call the file's own `xFileControl` with `op`. Every statement restarts the
    /// connection's `busy_timeout`, but SQLite undoes that for statements that run within such a call.
    pub fn control_own_file(&self, op: c_int) -> Result<(), c_int> {
        let Some(name) = self.name() else { return Ok(()) };
        // SAFETY: see `new`. The operation is our own, and takes no argument.
        checked(unsafe { (self.routines.file_control)(self.handle, name, op, null_mut()) })
    }

    /// Without a name, another database may always follow.
    pub fn turn(&self) -> Turn {
        let Some(own) = self.name() else { return Turn::Earlier };
        let written = || self.names().filter(|&name| name == own || self.is_written(name));
        match (written().next() == Some(own), written().last() == Some(own)) {
            (true, true) => Turn::Only,
            // A plain file can still be full as its commit ends, which is before this one's does.
            (false, true) if written().all(|name| self.is_tenant(name)) => Turn::Last,
            _ => Turn::Earlier,
        }
    }

    /// Whether the transaction has written a database that SQLite syncs before this one. Without a
    /// name, that is assumed.
    pub fn follows_another(&self) -> bool {
        let Some(own) = self.name() else { return true };
        self.names().take_while(|&name| name != own).any(|name| self.is_written(name))
    }

    /// Whether a commit is under way that has written a file in WAL mode before this database. Such
    /// a file commits at its sync, for good. Without a name, none is assumed.
    pub fn is_committing_after_wal(&self) -> bool {
        // SQLite has left the transaction by the time that it commits it.
        self.is_between_transactions()
            && self.name().is_some_and(|own| {
                let mut earlier = self.names().take_while(|&name| name != own);
                earlier.any(|name| self.is_written(name) && self.is_in_wal_mode(name))
            })
    }

    /// To be called once this database has committed, for the plain files whose commits end later.
    pub fn doubt_later_files(&self) {
        let is_plain = |name| !self.is_tenant(name) && !self.is_in_wal_mode(name);
        for name in self.names().filter(|&name| self.is_written(name) && is_plain(name)) {
            let journal = self.file_of(name, SQLITE_FCNTL_JOURNAL_POINTER);
            // SAFETY: it is null or the pager's own.
            unsafe { kept_journal::doubt_end_of_commit(journal) };
        }
    }

    /// The VFS that makes and deletes the connection's super-journals.
    pub fn main_vfs(&self) -> *mut sqlite3_vfs {
        self.pointer(c"main".as_ptr(), SQLITE_FCNTL_VFS_POINTER)
    }

    /// Whether the database `name` has our VFS but is no tenant, and is not known to have merely
    /// inherited the VFS from the main database. SQLite keeps no trace of the name that was given.
    pub fn may_have_asked_for_a_tenant_in_vain(&self, name: Text) -> bool {
        // SAFETY: see `new`. A VFS is null or has a name, and so has a database.
        unsafe {
            let is_ours = |vfs: *mut sqlite3_vfs| {
                vfs.as_ref().is_some_and(|vfs| CStr::from_ptr(vfs.zName) == VFS_NAME)
            };
            if !is_ours(self.pointer(name, SQLITE_FCNTL_VFS_POINTER)) || self.is_tenant(name) {
                return false;
            }
            let name = CStr::from_ptr(name).to_bytes();
            let is_sqlites_own = name.eq_ignore_ascii_case(b"temp")
                || name.starts_with(b"vacuum_") && self.running_statements().next().is_some();
            let has_inherited = match self.is_main_a_tenant() {
                true => !file::has_seen_computed_name(self.main_file()),
                false => is_ours(self.main_vfs()),
            };
            !is_sqlites_own && !has_inherited
        }
    }

    /// The same for any attached database.
    pub fn may_have_asked_for_any_tenant_in_vain(&self) -> bool {
        self.names().skip(2).any(|name| self.may_have_asked_for_a_tenant_in_vain(name))
    }

    /// Whether the open transaction has a journal, as is assumed without a name.
    pub fn has_journal(&self) -> bool {
        let Some(name) = self.name() else { return true };
        // SAFETY: it is null or the pager's own, which has methods while it is open.
        let journal = unsafe { self.file_of(name, SQLITE_FCNTL_JOURNAL_POINTER).as_ref() };
        journal.is_none_or(|journal| !journal.pMethods.is_null())
    }

    /// To be called while SQLite reads or writes the database, and so not its journal.
    pub fn move_journals_to_files(&self) -> io::Result<()> {
        let Some(name) = self.name() else { return Ok(()) };
        let journal = self.file_of(name, SQLITE_FCNTL_JOURNAL_POINTER);
        // SAFETY: the journal and the VFS are null or the pager's own.
        unsafe {
            let vfs = self.pointer::<sqlite3_vfs>(name, SQLITE_FCNTL_VFS_POINTER).as_ref();
            large_journal::move_to_files(
                self.file,
                journal,
                vfs.map_or(0, |vfs| vfs.szOsFile as usize),
            )
        }
    }

    /// Returns whether the journal has been discarded. To be called like [`Schema::move_journals_to_files`].
    pub fn discard_journal(&self) -> bool {
        let journal = self.name().map(|name| self.file_of(name, SQLITE_FCNTL_JOURNAL_POINTER));
        // SAFETY: it is null or the pager's own.
        journal.is_some_and(|journal| unsafe { discarded_journal::discard(journal) })
    }

    /// Runs `PRAGMA name.{pragma}`, and returns its answer. Without a name it does nothing.
    /// SQLite calls the file's methods meanwhile, so nothing of the file may be borrowed.
    pub fn run_pragma(&self, pragma: &str) -> Result<Option<String>, c_int> {
        // SAFETY: a name is a C string.
        let Some(name) = self.name().and_then(|name| unsafe { host::text(name) }) else {
            return Ok(None);
        };
        self.run(&format!("PRAGMA \"{}\".{pragma}", name.replace('"', "\"\"")))
    }

    /// Whether the connection's default locking mode is `EXCLUSIVE`. This pragma touches no
    /// database. As for [`Schema::run_pragma`], nothing of the file may be borrowed.
    pub fn is_exclusive_by_default(&self) -> Result<bool, c_int> {
        // A pragma that an authorizer ignores has no answer.
        Ok(self.run("PRAGMA locking_mode")?.ok_or(SQLITE_AUTH)? == "exclusive")
    }

    /// As for [`Schema::run_pragma`], nothing of the file may be borrowed.
    pub fn set_normal_mode(&self) -> Result<(), c_int> {
        self.run_pragma("locking_mode=normal")?.map(drop).ok_or(SQLITE_AUTH)
    }

    /// Whether SQLite is loading a schema. A pragma that names a database then fails, and writes
    /// "corrupt database" to the error log. The only harmless sign is that statements keep no text.
    pub fn is_reading_a_schema(&self) -> Result<bool, c_int> {
        match self.prepare_only(c"PRAGMA locking_mode") {
            // SQLite calls no authorizer while it loads a schema.
            Err(SQLITE_AUTH) => Ok(false),
            prepared => prepared.map(|has_text| !has_text),
        }
    }

    pub fn is_schema_writable(&self) -> bool {
        let (which, mut is_on) = (SQLITE_DBCONFIG_WRITABLE_SCHEMA, 0 as c_int);
        // SAFETY: see `new`. This option takes a new value, or -1 for none, and a place for the answer.
        unsafe { (self.routines.db_config)(self.handle, which, -1 as c_int, &raw mut is_on) };
        is_on != 0
    }

    /// Prepares a statement, and tells whether SQLite has kept its text. As for [`Schema::run_pragma`],
    /// nothing of the file may be borrowed.
    pub fn prepare_only(&self, sql: &CStr) -> Result<bool, c_int> {
        let sql = sql.as_ptr();
        let mut statement = null_mut();
        // SAFETY: see `new`. The last two routines accept a statement that is null.
        unsafe {
            let code = (self.routines.prepare)(self.handle, sql, -1, &mut statement, null_mut());
            let has_text = !(self.routines.sql)(statement).is_null();
            (self.routines.finalize)(statement);
            checked(code).map(|()| has_text)
        }
    }

    /// As for [`Schema::run_pragma`], nothing of the file may be borrowed.
    pub fn run(&self, sql: &str) -> Result<Option<String>, c_int> {
        unsafe extern "C" fn keep(
            answer: *mut c_void,
            _: c_int,
            values: *mut *mut c_char,
            _: *mut *mut c_char,
        ) -> c_int {
            // SAFETY: `answer` is the one below. A row has a first value, null or a C string.
            unsafe {
                *answer.cast::<Option<String>>() = values.as_ref().and_then(|&it| host::text(it));
            }
            SQLITE_OK
        }
        let (sql, mut answer) = (CString::new(sql).map_err(|_| SQLITE_MISUSE)?, None::<String>);
        let into = (&raw mut answer).cast();
        let was_running = IS_RUNNING_OWN_STATEMENT.replace(true);
        // SAFETY: see `new`. SQLite lets one statement run while another is being prepared.
        let code = unsafe {
            (self.routines.exec)(self.handle, sql.as_ptr(), Some(keep), into, null_mut())
        };
        IS_RUNNING_OWN_STATEMENT.set(was_running);
        checked(code).map(|()| answer)
    }

    /// Those of all the connection's databases, in the order in which they commit.
    fn names(&self) -> impl Iterator<Item = Text> {
        // SAFETY: see `new`. Past the last database the name is null.
        let name = |at| unsafe { (self.routines.db_name)(self.handle, at) };
        (0..).map(name).take_while(|name| !name.is_null())
    }

    fn name(&self) -> Option<Text> {
        self.names().find(|&name| self.file_of(name, SQLITE_FCNTL_FILE_POINTER) == self.file)
    }

    fn is_written(&self, name: Text) -> bool {
        // SAFETY: see `new`.
        unsafe { (self.routines.txn_state)(self.handle, name) == SQLITE_TXN_WRITE }
    }

    fn is_tenant(&self, name: Text) -> bool {
        // SAFETY: it is null or the pager's own.
        unsafe { self.file_of(name, SQLITE_FCNTL_FILE_POINTER).as_ref() }
            .is_some_and(file::is_tenant)
    }

    /// Asking SQLite would take a statement, which cannot run within a commit.
    fn is_in_wal_mode(&self, name: Text) -> bool {
        let (file, mut header) =
            (self.file_of(name, SQLITE_FCNTL_FILE_POINTER), [0; WAL_FLAGS.end]);
        // SAFETY: it is null or the pager's own, which has methods while it is open.
        unsafe {
            let plain = file.as_ref().filter(|file| !file::is_tenant(file));
            let Some(read) = plain.and_then(|file| file.pMethods.as_ref()?.xRead) else {
                return false;
            };
            match read(file, header.as_mut_ptr().cast(), header.len() as c_int, 0) {
                SQLITE_OK | SQLITE_IOERR_SHORT_READ => is_in_wal_mode(&header),
                _ => true,
            }
        }
    }

    fn file_of(&self, name: Text, which: c_int) -> *mut sqlite3_file {
        self.pointer(name, which)
    }

    fn pointer<T>(&self, name: Text, which: c_int) -> *mut T {
        let mut answer: *mut T = null_mut();
        // SAFETY: see `new`. SQLite answers each of these operations itself, with one pointer.
        unsafe { (self.routines.file_control)(self.handle, name, which, (&raw mut answer).cast()) };
        answer
    }
}

fn checked(code: c_int) -> Result<(), c_int> {
    if code == SQLITE_OK { Ok(()) } else { Err(code) }
}
