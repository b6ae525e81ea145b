//! A tenant as the data directory of an unmodified PostgreSQL. See `docs/postgres.md`.
//!
//! Writes collect in memory. A *cut* turns all of them into one entry of the tenant's WAL, so every
//! LSN is a state that `kill -9` could have left, and PostgreSQL's own recovery opens it.
//!
//! | Module | Job |
//! |---|---|
//! | `layout` | The stored format |
//! | `role` | What each path is to PostgreSQL |
//! | `volume` | Pages: pending writes, cuts, fetches and the cache |
//! | `tree` | Names, the inode table and garbage |
//! | `files` | Reads, writes and syncs, from the volume and the tree |
//! | `scratch` | The contents of the files that stay on this machine |
//! | `filesystem` | The lock and the waits around `files` |
//! | `open`, `takeover`, `lease` | Loading, fencing, and when a primary may answer |
//! | `fetch`, `commit` | The tasks that read from the tenant and write to it |
//! | `fuse` | The kernel's requests |
//! | `copy` | Imports, exports and access by path, without a mount |
//!
//! Nothing from `layout` to `files` waits or reaches the tenant.

mod busy_poll;
mod commit;
mod copy;
mod error;
mod fetch;
mod files;
mod filesystem;
mod fuse;
mod lane;
mod layout;
mod lease;
mod open;
mod overlay;
mod read_ahead;
mod role;
mod scratch;
mod takeover;
mod tree;
mod volume;

pub use copy::Source;
pub use error::Error;
pub use filesystem::FileSystem;
pub use fuse::{DATA_DIRECTORY, Mount, Owner, check_fuse};
pub use layout::Label;
pub use lease::{Expiry, LEASE};
pub use open::{Options, durable_position, read_label};

/// What the fuzzer needs.
#[doc(hidden)]
pub mod testing {
    pub use crate::layout::{Header, Record};
    pub use crate::tree::Tree;
}
