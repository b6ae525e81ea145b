//! The pragmas that the VFS answers or listens to. SQLite shows it each one first.

use std::ffi::c_int;

use libsqlite3_sys::SQLITE_IOERR;

use super::guard::Guarded;
use crate::connection::Connection;
use crate::database::Confirm;

/// The pragma's answer, or `None` to leave it to SQLite.
pub fn answer(
    guarded: &mut Guarded<Connection>,
    name: &str,
    value: Option<&str>,
    is_between_transactions: bool,
) -> Result<Option<String>, c_int> {
    Ok(match (name.to_ascii_lowercase().as_str(), value) {
        ("tidewell_lsn", _) => Some(guarded.call(SQLITE_IOERR, Connection::lsn)?.to_string()),
        ("tidewell_fetched", _) => {
            let fetched = guarded.call(SQLITE_IOERR, |connection| Ok(connection.fetched()))?;
            Some(format!("{} pages in {} requests", fetched.pages, fetched.requests))
        }
        ("tidewell_error", _) => {
            Some(guarded.last_failure.as_ref().map_or("none".into(), ToString::to_string))
        }
        // As for a database in memory, asking for another mode is harmless, and changes nothing.
        ("journal_mode", Some(_)) => Some("memory".into()),
        // Syncs do not say which level they are for. SQLite refuses a change within a transaction.
        ("synchronous", Some(level)) if is_between_transactions => {
            let is_lax =
                ["off", "0", "normal", "1"].iter().any(|it| it.eq_ignore_ascii_case(level));
            guarded.call(SQLITE_IOERR, |connection| {
                connection.confirm = if is_lax { Confirm::Ingested } else { Confirm::Durable };
                Ok(None)
            })?
        }
        _ => None,
    })
}
