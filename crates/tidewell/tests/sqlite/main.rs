//! Stock SQLite with the extension, on clusters of real processes. `scripts/check-sqlite` runs it.

mod bank;
mod past;
mod rig;
mod shell;
mod statements;
mod tokens;
mod writers;
