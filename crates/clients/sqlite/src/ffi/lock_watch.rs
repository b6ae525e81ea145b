//! Makes sure that SQLite gives back a tenant's lock, even if the program asks for exclusive mode
//! while the lock is held. SQLite would then never call the tenant's file again.
//!
//! SQLite shows that pragma to the main database's file, so a [`LockWatch`] listens there. A main
//! database in memory has no file. For it, [`release_kept_locks_after_statements`] undoes the pragma.

use std::cell::Cell;
use std::ffi::{c_char, c_int, c_void};
use std::mem::{self, offset_of};
use std::ptr::{fn_addr_eq, null_mut};
use std::rc::Rc;

use libsqlite3_sys::*;

use super::guard::shield;
use super::schema::{self, Schema};
use super::{file, host, pragma};

/// The method table of a plain main database, for as long as any attached tenant is locked. Those
/// tenants share it. SQLite lets only one thread at a time use a connection, and so the count.
#[repr(C)]
pub struct LockWatch {
    methods: sqlite3_io_methods,
    original: *const sqlite3_io_methods,
    handle: *mut sqlite3,
    /// Null once it has been closed.
    main: Cell<*mut sqlite3_file>,
}

impl LockWatch {
    /// Returns `None` if the main database has no open file.
    pub fn start(schema: &Schema) -> Option<Rc<LockWatch>> {
        let main = schema.main_file();
        // SAFETY: `main` is null or the pager's own. A table with our `xClose` is the first field of
        // a watch in an `Rc`. Any other has the fields of its version, and the rest may be zeros.
        unsafe {
            let original = Some(main.as_ref()?.pMethods).filter(|it| !it.is_null())?;
            if fn_addr_eq((*original).xClose?, close as unsafe extern "C" fn(_) -> _) {
                return Some(LockWatch::of(main));
            }
            let table_bytes = match (*original).iVersion {
                ..=1 => offset_of!(sqlite3_io_methods, xShmMap),
                2 => offset_of!(sqlite3_io_methods, xFetch),
                _ => size_of::<sqlite3_io_methods>(),
            };
            let mut methods: sqlite3_io_methods = mem::zeroed();
            (&raw mut methods).cast::<u8>().copy_from_nonoverlapping(original.cast(), table_bytes);
            methods.xClose = Some(close);
            methods.xFileControl = Some(file_control);
            let watch = Rc::new(LockWatch {
                methods,
                original,
                handle: schema.handle(),
                main: main.into(),
            });
            (*main).pMethods = Rc::as_ptr(&watch).cast();
            Some(watch)
        }
    }

    /// # Safety
    ///
    /// `main` has the table of a watch.
    unsafe fn of(main: *mut sqlite3_file) -> Rc<LockWatch> {
        // SAFETY: a watch takes its table out of the file before it is freed.
        unsafe {
            let watch = (*main).pMethods.cast::<LockWatch>();
            Rc::increment_strong_count(watch);
            Rc::from_raw(watch)
        }
    }

    fn stop(&self) {
        // SAFETY: the file is open unless the pointer is null.
        if let Some(main) = unsafe { self.main.replace(null_mut()).as_mut() } {
            main.pMethods = self.original;
        }
    }
}

impl Drop for LockWatch {
    fn drop(&mut self) {
        self.stop();
    }
}

unsafe extern "C" fn close(main: *mut sqlite3_file) -> c_int {
    // SAFETY: SQLite found this function in the file's table. After `stop`, that is the file's own.
    unsafe {
        LockWatch::of(main).stop();
        (*(*main).pMethods).xClose.map_or(SQLITE_OK, |own| own(main))
    }
}

/// Confines a request for exclusive mode to the main database.
unsafe extern "C" fn file_control(
    main: *mut sqlite3_file,
    op: c_int,
    argument: *mut c_void,
) -> c_int {
    // SAFETY: SQLite found this function in the file's table. A pragma's argument is three pointers, of
    // which the name and the value are null or C strings.
    shield(SQLITE_IOERR, || unsafe {
        let watch = LockWatch::of(main);
        if op == SQLITE_FCNTL_PRAGMA && !schema::is_running_own_statement() {
            let [_, name, value] = *argument.cast::<[*mut c_char; 3]>();
            let is = |text, word| host::text(text).is_some_and(|it| it.eq_ignore_ascii_case(word));
            if is(name, "locking_mode")
                && is(value, "exclusive")
                && let Some(schema) = Schema::new(watch.handle, main)
            {
                if let Err(code) = schema.run_pragma("locking_mode=exclusive") {
                    return code;
                }
                pragma::turn_into_query(value);
            }
        }
        (*watch.original).xFileControl.map_or(SQLITE_NOTFOUND, |own| own(main, op, argument))
    })
}

/// From now on, each of the connection's statements ends by releasing every tenant that SQLite has
/// left locked outside a transaction.
pub fn release_kept_locks_after_statements(schema: &Schema) {
    unsafe extern "C" fn after_statement(handle: *mut c_void, _: *const c_char, _: sqlite3_uint64) {
        // The extension's own statements run while SQLite is beginning or ending a transaction.
        if schema::is_running_own_statement() {
            return;
        }
        // SAFETY: `handle` is the connection that is calling, and none of its files is being called.
        shield(SQLITE_OK, || unsafe {
            let Some(connection) = Schema::new(handle.cast(), null_mut()) else { return SQLITE_OK };
            for tenant in connection.all() {
                if file::is_locked_tenant(tenant.file()) && !tenant.has_transaction() {
                    // SQLite unlocks as this read ends. If it is cancelled, the next statement repeats it.
                    _ = tenant.set_normal_mode().and_then(|()| tenant.run_pragma("schema_version"));
                }
            }
            SQLITE_OK
        });
    }
    schema.call_after_statements(after_statement);
}
