//! Opens a tenant in two steps.
//!
//! `xOpen` does not say whether the program or a statement has given the name, and a statement must not
//! choose a token. SQLite names the connection just after it has read the header. Until then the name's
//! token shows SQLite nothing else, and creates no tenant.

use std::env;
use std::ffi::c_int;
use std::time::SystemTime;

use libsqlite3_sys::*;

use super::guard::Guarded;
use super::library::Library;
use super::{host, process};
use crate::address::Address;
use crate::connection::Connection;
use crate::failure::Failure;

/// The connection is `None` if the tenant is still to be created. The flags are those that it in fact has.
pub fn begin(
    library: Library,
    tenant: &str,
    parameters: &[(String, String)],
    mut flags: c_int,
) -> Result<(Address, Option<Connection>, c_int), Failure> {
    let address = Address::parse(tenant, parameters, |it| env::var(it).ok(), SystemTime::now())?;
    let warn = |what| host::log(library, SQLITE_WARNING, &format!("tidewell: {tenant}: {what}"));
    if address.is_token_file_withheld {
        let why = "its url is not in TOKEN_FILE.url, or without that file in TIDEWELL_URL";
        warn(format!("the token is withheld: {why}"));
    }
    if address.past.is_some() {
        flags = flags & !(SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE) | SQLITE_OPEN_READONLY;
    }
    let may_create = flags & SQLITE_OPEN_CREATE != 0;
    let opened =
        Connection::open(process::current()?, &address, may_create && address.token.is_none());
    let connection = match opened {
        Err(Failure::Gone(_)) if may_create && address.token.is_some() => None,
        opened => Some(opened?),
    };
    if connection.as_ref().is_some_and(|it| !it.is_exact()) {
        let why = "the commits of that time were stored without times";
        warn(format!("this state may be too old: {why}"));
    }
    Ok((address, connection, flags))
}

/// SQLite ignores a failure here. It fails an `ATTACH` at its first lock, and a new connection at its check.
pub fn finish(guarded: &mut Guarded<Connection>, address: &Address, is_allowed: bool) {
    if !is_allowed {
        guarded.start(Err(Failure::ForeignToken));
    } else if guarded.is_unstarted() {
        let process = process::current().map_err(Failure::from);
        guarded.start(process.and_then(|it| Connection::open(it, address, true)));
    }
}
