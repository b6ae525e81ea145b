//! `tidewell postgres`, with the installed PostgreSQL. These tests need `/dev/fuse`.
//!
//! `TIDEWELL_POSTGRES_BIN` chooses another PostgreSQL.

mod crashes;
mod damage;
mod files;
mod fixture;
mod history;
mod lease;
mod limits;
mod refusals;
mod rig;
#[allow(dead_code, reason = "the tests of the other commands use the rest")]
#[path = "../cli/shell.rs"]
mod shell;
mod syncs;
mod transfer;
