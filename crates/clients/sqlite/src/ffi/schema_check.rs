//! Keeps SQLite from answering by a parsed schema that may be out of date.
//!
//! SQLite trusts its parsed schema while the schema cookie stays the same. It compares the cookie as a
//! statement begins, and also before it reports a failed prepare, such as "no such table". There it
//! ignores a lock that fails. A [`Disguise`] exists only within that check, whose locks end at once and
//! read nothing but the cookie. So no statement, blob or backup can see one.

use std::ffi::{CStr, c_int};

use libsqlite3_sys::*;

use super::schema::Schema;
use super::{authorizer, file};
use crate::database::Intent;
use crate::layout::{shift_schema_cookie, write_decoy_header};
use crate::pen::random;
use crate::statement::checks_integrity;

/// Two pages of the largest size, of which only the first can be read.
pub const DECOY_BYTES: sqlite3_int64 = 2 << 16;

/// Its table cannot exist, since SQLite reserves the prefix. The name is for the reader of the error log.
const FAILING_STATEMENT: &CStr = c"DELETE FROM sqlite_tidewell_reads_the_schema_again";

#[derive(Clone, Copy)]
pub enum Disguise {
    /// For a history that is not known to continue, since two histories count their cookies up alike.
    /// [`reload`] has SQLite parse the present schema under a shifted cookie. At the true cookie it then
    /// prepares its statement again, whether that had succeeded or failed.
    Shifted { by: u32, reload: Reload },
    /// For a lock that has failed. The file is only a header with this cookie.
    Decoy { cookie: u32 },
}

/// How far SQLite has got with a shifted cookie.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reload {
    Unaware,
    /// It has seen the cookie. It defers the reload within a virtual table's constructor, and from 3.55 on
    /// while a statement that uses the database is running.
    Wanted,
    Done,
}

impl Disguise {
    pub fn shifted() -> Disguise {
        Disguise::Shifted { by: random_cookie(), reload: Reload::Unaware }
    }

    /// Changes what was read at `offset` of the true file.
    pub fn shift(self, buffer: &mut [u8], offset: u64) {
        if let (Disguise::Shifted { by, .. }, 0) = (self, offset) {
            shift_schema_cookie(buffer, by);
        }
    }
}

/// Fills a zeroed `buffer` from the decoy. Returns false if that lies beyond its header.
pub fn read_decoy(buffer: &mut [u8], offset: u64, cookie: u32) -> bool {
    match offset {
        0 => write_decoy_header(buffer, cookie),
        // This is the version, by which SQLite finds that its cache is out of date.
        1..100 => buffer.fill(u8::MAX),
        _ => return false,
    }
    true
}

/// Far from any true cookie, and from 0.
fn random_cookie() -> u32 {
    (random().unwrap_or(0) as u32 >> 2) + (1 << 30)
}

/// Has SQLite compare the cookies of all its databases, and load the schemas that differ. Returns false
/// if it has not got that far. This takes locks, so nothing of the file may be borrowed.
pub fn reload(schema: &Schema) -> bool {
    // Beside two running statements, SQLite would keep those locks.
    schema.running_statements().count() <= 1
        && schema.prepare_only(FAILING_STATEMENT) == Err(SQLITE_ERROR)
}

/// The cookie of a decoy on which a failed shared lock is to be granted, if any.
///
/// # Safety
///
/// `schema` is a tenant's, and no file of its connection is borrowed.
pub unsafe fn decoy_for(schema: &Schema) -> Option<u32> {
    if authorizer::is_preparing(schema) != Some(true)
        || !schema.holds_a_schema()
        || schema.is_reading_a_schema() != Ok(false)
    {
        return None;
    }
    // SAFETY: as above.
    unsafe {
        let is_alone = schema.running_statements().next().is_none();
        let is_bystander = schema.tenants().any(|it| file::is_reloading(it.file()));
        let has_neighbours = schema.all().count() > 1;
        file::ask(schema.file(), |connection| {
            if is_bystander || is_alone && connection.is_past() {
                // The check is for another database, or this schema cannot change. SQLite keeps it.
                Some(connection.last_cookie)
            } else if is_alone && !(has_neighbours && connection.is_gone_for_good()) {
                // SQLite drops the schema, and reports the lock that fails as it loads it again. Every
                // statement of the connection needs that schema, so it must be able to come back.
                Some(random_cookie())
            } else {
                None
            }
        })?
    }
}

/// The code of a failed shared lock that gets no decoy. A lack of memory is the only failure that SQLite
/// reports in place of a failed prepare's own message. A statement that is sure to write asks for its
/// lock before it calls any function, so such a lock is never a prepare's.
pub fn code_of_refusal(schema: &Schema, code: c_int) -> c_int {
    let may_be_ignored = authorizer::is_preparing(schema) != Some(false)
        && schema.intent() != Intent::Write
        && schema.holds_a_schema()
        && schema.is_reading_a_schema() != Ok(true);
    if may_be_ignored { SQLITE_IOERR_NOMEM } else { code }
}

/// The code of a failed read. Unless it lacked memory, SQLite would keep the part of a writable schema that
/// it had read by then, and `PRAGMA table_list` would ignore a virtual table's constructor. Only such a
/// constructor reads while a statement is being prepared. An integrity check would report the page as
/// damaged whatever the code, so it is interrupted.
pub fn code_of_failed_read(schema: &Schema, code: c_int) -> c_int {
    if schema.is_running(checks_integrity) {
        schema.interrupt();
    }
    let is_preparing = authorizer::is_preparing(schema) == Some(true);
    let may_be_ignored = if schema.is_schema_writable() {
        is_preparing || schema.is_reading_a_schema() != Ok(false)
    } else {
        is_preparing && schema.is_reading_a_schema() != Ok(true)
    };
    if may_be_ignored { SQLITE_IOERR_NOMEM } else { code }
}
