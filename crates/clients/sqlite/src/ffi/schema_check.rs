//! Keeps SQLite from answering by a parsed schema that may be out of date.
//!
//! SQLite trusts its parsed schema while the schema cookie stays the same. It compares the cookie as a
//! statement begins, and also before it reports a failed prepare, such as "no such table". There it
//! ignores a lock that fails. Each [`Disguise`] shows SQLite a false cookie under a lock that ends at
//! once, so no statement can read that cookie or store it.

use std::ffi::{CStr, c_int};

use libsqlite3_sys::*;

use super::authorizer;
use super::schema::Schema;
use crate::database::Intent;
use crate::layout::{shift_schema_cookie, write_decoy_header};
use crate::pen::random;

/// Two pages of the largest size. A backup of the decoy fails at its second page.
pub const DECOY_BYTES: sqlite3_int64 = 2 << 16;

/// Its table cannot exist, since SQLite reserves the prefix. The name is for the reader of the error log.
const FAILING_STATEMENT: &CStr = c"DELETE FROM sqlite_tidewell_reads_the_schema_again";

#[derive(Clone, Copy)]
pub enum Disguise {
    /// For a history that is not known to continue, since two histories count their cookies up alike.
    /// [`reload`] has SQLite parse the present schema under a shifted cookie. At the true cookie it then
    /// prepares its statement again, whether that had succeeded or failed.
    Shifted { by: u32, has_reloaded: bool },
    /// For a lock that has failed with `code`. The file is only a header with a random cookie. So SQLite
    /// tries to load the schema again, where it does report a lock that fails.
    Decoy { cookie: u32, code: c_int },
}

impl Disguise {
    pub fn shifted() -> Disguise {
        Disguise::Shifted { by: random_cookie(), has_reloaded: false }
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

/// Whether a failed lock should be granted on a decoy. Without a running statement, it is for a
/// failed prepare or for a backup.
pub fn decoy_for(schema: &Schema, code: c_int) -> Option<Disguise> {
    let is_wanted = schema.running_statements().next().is_none()
        && schema.holds_a_schema()
        && schema.is_reading_a_schema() == Ok(false);
    is_wanted.then(|| Disguise::Decoy { cookie: random_cookie(), code })
}

/// The code of a failed lock that gets no decoy. A lack of memory is the only failure that SQLite
/// reports in place of a failed prepare's own message. A statement that is sure to write asks for its
/// lock before it calls any function, so such a lock is never a prepare's.
pub fn code_of_refusal(schema: &Schema, code: c_int) -> c_int {
    let is_for_a_prepare = authorizer::may_be_preparing(schema)
        && schema.intent() != Intent::Write
        && schema.holds_a_schema()
        && schema.is_reading_a_schema() == Ok(false);
    if is_for_a_prepare { SQLITE_IOERR_NOMEM } else { code }
}
