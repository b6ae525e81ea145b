//! SQLite as a compute with no storage: a loadable extension whose VFS keeps a database in a tenant.
//!
//! `docs/sqlite.md` is for its users. Three rules make it safe:
//!
//! 1. **A transaction is one log entry,** and an append names the history that it continues. So a
//!    commit is whole or absent, and never rests on pages that someone else has changed.
//! 2. **Nothing above durable is confirmed or read.** A reader starts at the durable end, and a
//!    writer waits until that is the end of the log.
//! 3. **The write lock is a courtesy.** It makes writers take turns, but rule 1 holds without it.
//!
//! From the outside in: `ffi` speaks C, `connection` follows SQLite's locks and pragmas, `database`
//! decides which history is read and continued, `pen` writes the log, and `snapshot` reads pages.
//! All databases share the thread and sockets of `process`.

mod address;
mod btree;
mod connection;
mod database;
mod diff;
mod draft;
mod failure;
mod ffi;
mod index_prefetch;
mod layout;
mod link;
mod past;
mod pen;
mod process;
mod read_ahead;
mod runtime;
mod scan_pipeline;
mod snapshot;
mod spare_caches;
mod spill;
mod statement;
mod temp_file;
mod tokens;
