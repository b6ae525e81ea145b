//! `xLock` and `xUnlock`, where transactions begin and end.

use std::ffi::c_int;

use libsqlite3_sys::*;

use super::mode::keep_normal_mode;
use super::{FCNTL_RELOAD_SCHEMAS, File, ask, is_reading_a_schema, schema, with};
use crate::connection::{Connection, Lock, Turn};
use crate::database::Intent;
use crate::failure::Failure;
use crate::ffi::schema::Schema;
use crate::ffi::schema_check::{self, Disguise, Reload};
use crate::ffi::{authorizer, busy_wait, serialize, statement_hook};
use crate::statement::{is_pragma, is_unqualified_pragma, locks_every_database};

pub(super) unsafe extern "C" fn lock(file: *mut sqlite3_file, level: c_int) -> c_int {
    // SAFETY: see the parent module.
    unsafe {
        match (*file.cast::<File>()).disguise {
            Some(Disguise::Shifted { by, reload }) if level == SQLITE_LOCK_SHARED => {
                let now = if is_reading_a_schema(file) { Reload::Done } else { Reload::Wanted };
                let reload = reload.max(now);
                (*file.cast::<File>()).disguise = Some(Disguise::Shifted { by, reload });
                return SQLITE_OK;
            }
            Some(_) => return SQLITE_IOERR_LOCK,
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
        let is_serializing = level == SQLITE_LOCK_SHARED
            && schema(file).is_some_and(|it| {
                it.is_running(|sql| is_pragma(sql, "page_count"))
                    && serialize::is_calling(it.library())
            });
        let mut is_hopeless = false;
        let code = with(file, SQLITE_IOERR_LOCK, |connection| {
            let mut steps = || {
                connection.lock(lock_of(level), intent)?;
                if is_serializing {
                    connection.pin_file().inspect_err(|_| connection.unlock(Lock::None))?;
                } else if is_last_chance {
                    connection.renew_lock().inspect_err(|it| {
                        is_hopeless = matches!(it, Failure::Overtaken | Failure::Storeless);
                    })?;
                } else if is_idle_commit {
                    connection.commit_if_unchanged()?;
                }
                Ok(SQLITE_OK)
            };
            steps().inspect_err(|failure| {
                if *failure == Failure::Storeless {
                    busy_wait::cut_short();
                }
            })
        });
        if is_hopeless {
            let_other_writers_pass(file);
        }
        let (SQLITE_LOCK_SHARED, Some(schema)) = (level, schema(file)) else { return code };
        match code {
            SQLITE_OK => on_shared_lock(&schema),
            _ if lock_only_schema(&schema) => on_shared_lock(&schema),
            _ => match schema_check::decoy_for(&schema) {
                None => schema_check::code_of_refusal(&schema, code),
                Some(cookie) => {
                    set_disguise(file, Some(Disguise::Decoy { cookie }));
                    SQLITE_OK
                }
            },
        }
    }
}

/// For a shared lock that has failed. A past that has ended must not stop its connection's other
/// databases, so it is granted the locks that SQLite takes in all of them.
unsafe fn lock_only_schema(schema: &Schema) -> bool {
    let file = schema.file();
    // SAFETY: see the parent module. The file is not borrowed while SQLite calls it again.
    unsafe {
        let Some(why) = (*file.cast::<File>()).guarded.last_failure.clone() else { return false };
        ask(file, |it| it.is_past()) == Some(true)
            && schema.all().count() > 1
            && (schema.is_running(locks_every_database)
                || !schema.is_main() && schema.is_running(is_unqualified_pragma)
                || is_reading_a_schema(file))
            && ask(file, |it| it.lock_only_schema(why)) == Some(true)
    }
}

unsafe fn on_shared_lock(schema: &Schema) -> c_int {
    let file = schema.file();
    // SAFETY: see the parent module.
    unsafe {
        (*file.cast::<File>()).is_locked = true;
        if !schema.is_main() {
            statement_hook::install(schema);
        }
        let reload = settle_schema(schema);
        if reload == Reload::Done {
            return SQLITE_OK;
        }
        unlock(file, SQLITE_LOCK_NONE);
        if reload == Reload::Wanted && authorizer::is_preparing(schema) == Some(false) {
            // SQLite ends the statement, reloads the schema, and prepares the statement again.
            return SQLITE_SCHEMA;
        }
        let code = with(file, SQLITE_IOERR_LOCK, |_| Err(Failure::SchemaInDoubt));
        schema_check::code_of_refusal(schema, code)
    }
}

pub(super) unsafe extern "C" fn unlock(file: *mut sqlite3_file, level: c_int) -> c_int {
    // SAFETY: see the parent module.
    unsafe {
        match (*file.cast::<File>()).disguise {
            Some(Disguise::Decoy { .. }) => set_disguise(file, None),
            Some(Disguise::Shifted { .. }) => return SQLITE_OK,
            None => {}
        }
        if level == SQLITE_LOCK_NONE {
            let own = &mut *file.cast::<File>();
            (own.is_locked, own.may_have_kept_lock) = (false, false);
        }
        with(file, SQLITE_IOERR_UNLOCK, |connection| {
            connection.unlock(lock_of(level));
            Ok(SQLITE_OK)
        })
    }
}

fn lock_of(level: c_int) -> Lock {
    match level {
        SQLITE_LOCK_NONE => Lock::None,
        SQLITE_LOCK_SHARED => Lock::Read,
        _ => Lock::Write,
    }
}

/// For a shared lock that is being granted. [`Reload::Done`] means that SQLite will now use no schema of
/// another history.
unsafe fn settle_schema(schema: &Schema) -> Reload {
    let (file, own) = (schema.file(), schema.file().cast::<File>());
    // SAFETY: see the parent module. The file is not borrowed while SQLite calls it again.
    unsafe {
        match (*own).guarded.call(SQLITE_IOERR_LOCK, Connection::is_cookie_in_doubt) {
            Ok(true) => {}
            Ok(false) => return Reload::Done,
            Err(_) => return Reload::Unaware,
        }
        if !is_reading_a_schema(file) {
            set_disguise(file, Some(Disguise::shifted()));
            let is_checked = schema.control_own_file(FCNTL_RELOAD_SCHEMAS).is_ok();
            let reload = match (*own).disguise {
                Some(Disguise::Shifted { reload, .. }) if is_checked || reload != Reload::Done => {
                    reload
                }
                _ => Reload::Unaware,
            };
            set_disguise(file, None);
            if reload != Reload::Done {
                return reload;
            }
        }
        ask(file, Connection::trust_cookie).map_or(Reload::Unaware, |()| Reload::Done)
    }
}

unsafe fn set_disguise(file: *mut sqlite3_file, disguise: Option<Disguise>) {
    // SAFETY: see the parent module.
    unsafe {
        (*file.cast::<File>()).disguise = disguise;
        ask(file, |connection| {
            connection.drop_cache_of_sqlite();
            if let Some(Disguise::Decoy { .. }) = disguise {
                connection.set_told_of_end(false);
            }
        });
    }
}

/// For a `COMMIT` that can never succeed, but which SQLite repeats for its whole `busy_timeout`.
unsafe fn let_other_writers_pass(file: *mut sqlite3_file) {
    // SAFETY: see the parent module. SQLite is calling no other file of the connection, and this one is not borrowed.
    unsafe {
        for tenant in schema(file).iter().flat_map(Schema::tenants) {
            ask(tenant.file(), Connection::let_other_writers_pass);
        }
    }
}
