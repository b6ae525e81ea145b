//! `tidewell postgres`, with the installed PostgreSQL. These tests need `/dev/fuse`.
//!
//! `TIDEWELL_POSTGRES_BIN` chooses another PostgreSQL.

mod crashes;
mod files;
mod fixture;
mod history;
mod refusals;
mod rig;
#[allow(dead_code, reason = "the tests of the other commands use the rest")]
#[path = "../cli/shell.rs"]
mod shell;
mod transfer;
