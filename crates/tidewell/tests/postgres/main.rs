//! `tidewell postgres`, with the installed PostgreSQL. These tests need `/dev/fuse`.
//!
//! `TIDEWELL_POSTGRES_BIN` chooses another PostgreSQL.

mod copies;
mod crashes;
mod damage;
mod files;
mod fixture;
mod history;
mod lease;
mod limits;
mod process;
mod recovery;
mod refusals;
mod rig;
#[allow(dead_code, reason = "the tests of the other commands use the rest")]
#[path = "../cli/shell.rs"]
mod shell;
mod starts;
mod subscriptions;
mod syncs;
mod transfer;
