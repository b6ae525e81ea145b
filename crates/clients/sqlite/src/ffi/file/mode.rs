//! What a file does to stay out of exclusive mode. [`locking_mode`] says why, and when.

use std::ffi::{c_int, c_void};
use std::ptr::null_mut;

use libsqlite3_sys::*;

use super::{FCNTL_RESET_LOCKING_MODE, File, is_reading_a_schema, schema};
use crate::failure::Failure;
use crate::ffi::guard::shield;
use crate::ffi::schema::Schema;
use crate::ffi::{authorizer, locking_mode};

/// Takes the database out of exclusive mode, if it may have got into it.
pub(super) unsafe fn keep_normal_mode(file: *mut sqlite3_file) -> Result<(), c_int> {
    // SAFETY: see the parent module. The file is not borrowed while SQLite calls it again.
    unsafe {
        // The main database declines every pragma that names none.
        let is_exposed = |it: &Schema| (*file.cast::<File>()).may_be_exclusive || !it.is_main();
        let Some(schema) = schema(file).filter(is_exposed) else { return Ok(()) };
        restore_authorizer(&schema);
        schema.control_own_file(FCNTL_RESET_LOCKING_MODE)
    }
}

pub(super) unsafe fn on_reset_of_mode(file: *mut sqlite3_file) -> Result<(), c_int> {
    // SAFETY: see the parent module. The file is borrowed only after the statements of the reset.
    unsafe {
        let is_normal = schema(file).map_or(Ok(true), |it| locking_mode::reset(&it))?;
        if !(*file.cast::<File>()).is_mapped {
            schema(file).inspect(locking_mode::watch_pages);
        }
        let own = &mut *file.cast::<File>();
        if own.may_be_exclusive && !is_normal {
            // SQLite could keep this lock, and answer from its snapshot without another call.
            return own.guarded.call(SQLITE_IOERR_LOCK, |_| Err(Failure::MayBeExclusive));
        }
        own.may_be_exclusive = false;
        Ok(())
    }
}

/// Fails if the present lock may be one that SQLite has kept from an earlier transaction.
pub(super) unsafe fn check_lock_is_fresh(file: *mut sqlite3_file) -> Result<(), c_int> {
    let own = file.cast::<File>();
    // SAFETY: see the parent module. The file is not borrowed while SQLite calls it again.
    unsafe {
        if let Some(schema) = schema(file).filter(|_| (*own).is_mapped && (*own).is_locked)
            && ((*own).may_be_exclusive || !authorizer::is_in_force(&schema))
            && !schema.is_main_a_tenant()
            && !is_reading_a_schema(file)
        {
            restore_authorizer(&schema);
            let mode = schema.run_pragma("locking_mode")?;
            (*own).may_have_kept_lock |= mode.as_deref() == Some("exclusive");
            settle_mode(file);
        }
        if !(*own).may_have_kept_lock {
            return Ok(());
        }
        (*own).guarded.call(SQLITE_IOERR_READ, |_| Err(Failure::MayBeExclusive))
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
/// `file` is a tenant's that is open, and is not borrowed. So it is for the next function.
pub unsafe fn doubt_mode(file: *mut sqlite3_file) {
    // SAFETY: as above.
    unsafe { (*file.cast::<File>()).may_be_exclusive = true };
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

/// Maps nothing, so SQLite goes on to its cache or to `xRead`.
pub(super) unsafe extern "C" fn fetch(
    file: *mut sqlite3_file,
    _: sqlite3_int64,
    _: c_int,
    mapped: *mut *mut c_void,
) -> c_int {
    // SAFETY: see the parent module.
    shield(SQLITE_IOERR_READ, || unsafe {
        *mapped = null_mut();
        check_lock_is_fresh(file).err().unwrap_or(SQLITE_OK)
    })
}

pub(super) unsafe extern "C" fn unfetch(
    _: *mut sqlite3_file,
    _: sqlite3_int64,
    _: *mut c_void,
) -> c_int {
    SQLITE_OK
}
