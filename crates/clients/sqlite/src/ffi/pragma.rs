//! The pragmas that the VFS answers or listens to. SQLite shows it each one first.

use std::ffi::{c_char, c_int};

use libsqlite3_sys::SQLITE_IOERR;

use super::guard::Guarded;
use super::schema::Schema;
use super::serialize;
use crate::connection::Connection;

pub enum Pragma {
    Lsn,
    Fetched,
    Error,
    /// The first step of `sqlite3_serialize`.
    Serialize,
    /// The setting is not allowed, and SQLite is to report the present one instead.
    Declined,
    LeftToSqlite,
}

/// Finds out what is asked, and does the part of it that is SQLite's.
pub fn read(schema: &Schema, name: &str, value: Option<&str>) -> Result<Pragma, c_int> {
    let value = value.map(str::to_ascii_lowercase);
    Ok(match (name.to_ascii_lowercase().as_str(), value.as_deref()) {
        ("tidewell_lsn", _) => {
            // A transaction has no position until it reads.
            if !schema.is_between_transactions() {
                schema.run_pragma("schema_version")?;
            }
            Pragma::Lsn
        }
        ("tidewell_fetched", _) => Pragma::Fetched,
        ("tidewell_error", _) => Pragma::Error,
        ("page_count", None) if serialize::is_calling(schema.library()) => Pragma::Serialize,
        ("journal_mode", None | Some("memory")) => Pragma::LeftToSqlite,
        // As for a database in memory, asking for another mode is harmless, and gives this one.
        // A pragma that names no database is shown only to the main one, and may have changed ours.
        ("journal_mode", Some(_)) => {
            schema.run_pragma("journal_mode=memory")?;
            Pragma::Declined
        }
        ("locking_mode", Some("exclusive")) => {
            schema.run_pragma("locking_mode=normal")?;
            Pragma::Declined
        }
        _ => Pragma::LeftToSqlite,
    })
}

/// Makes the value of a pragma into a mode that SQLite does not know, so that it only reports the
/// present mode. If the VFS answered instead, SQLite would name the column after the answer, and
/// drivers look it up by the pragma's name.
///
/// # Safety
///
/// `value` is the `char*` that `SQLITE_FCNTL_PRAGMA` or the authorizer got, and is not null. SQLite has
/// copied it from the statement for this one pragma.
pub unsafe fn turn_into_query(value: *mut c_char) {
    // SAFETY: as above. The terminator of an empty string is left alone.
    unsafe {
        if *value != 0 {
            *value = b'?' as c_char;
        }
    }
}

impl Pragma {
    /// The pragma's answer, or `None` to leave it to SQLite.
    pub fn answer(self, guarded: &mut Guarded<Connection>) -> Result<Option<String>, c_int> {
        Ok(match self {
            Pragma::Lsn => Some(guarded.call(SQLITE_IOERR, Connection::lsn)?.to_string()),
            Pragma::Fetched => {
                let fetched = guarded.call(SQLITE_IOERR, |connection| Ok(connection.fetched()))?;
                Some(format!("{} pages in {} requests", fetched.pages, fetched.requests))
            }
            Pragma::Error => {
                Some(guarded.last_failure.as_ref().map_or("none".into(), ToString::to_string))
            }
            Pragma::Serialize => guarded.call(SQLITE_IOERR, Connection::pin_file).map(|()| None)?,
            Pragma::Declined | Pragma::LeftToSqlite => None,
        })
    }
}
