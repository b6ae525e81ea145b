//! Stock SQLite with the extension, on clusters of real processes. `scripts/check-sqlite` runs it.

mod applications;
mod attached;
mod bank;
mod branches;
mod databases;
mod delayed;
mod endings;
mod exclusive;
mod expiry;
mod full;
mod garbled;
mod hosts;
mod kept_locks;
mod large;
mod libraries;
mod lineage;
mod many;
mod names;
mod past;
mod pragmas;
mod python;
mod recipes;
#[expect(dead_code, reason = "the tests of the promises use the rest")]
#[path = "../promises/rig.rs"]
mod rig;
mod shell;
mod slow_link;
mod statements;
mod tokens;
mod undurable;
mod unreadable;
mod writers;
