//! Stock SQLite with the extension, on clusters of real processes. `scripts/check-sqlite` runs it.

mod bank;
mod databases;
mod past;
#[expect(dead_code, reason = "the tests of the promises use the rest")]
#[path = "../promises/rig.rs"]
mod rig;
mod shell;
mod statements;
mod tokens;
mod writers;
