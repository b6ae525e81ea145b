//! What servers and controllers say to each other, as JSON over HTTP.
//!
//! A server registers with the leader, which starts a [`Session`], and then sends a [`Heartbeat`]
//! ten times a second. That one exchange renews its leases, and carries its receipts and health.
//! The leader gives its orders as calls, and repeats each until it has an [`Outcome`].
//!
//! | To | The leader sends |
//! |---|---|
//! | fail a tenant over | [`Attach`] beside a revocation, and a lease once that is effective |
//! | move it | [`Warm`], [`Expect`], [`Flush`], [`HandOver`], [`Attach`], [`Detach`], and then a lease |
//! | create or undelete it | [`Attach`], [`Commit`], and then a lease |
//! | restore it | [`Stop`], [`Attach`], [`Commit`], and then a lease |
//! | delete it | [`Stop`], [`Attach`], [`Commit`], [`Purge`] at least twice, and [`Detach`] |
//!
//! Any of these messages may be lost, repeated or late. The numbered rules are those of
//! `docs/index-protocol.md`.

mod heartbeat;
mod orders;
mod revocation;

pub use self::heartbeat::*;
pub use self::orders::*;
pub use self::revocation::*;

/// Has the boot of the run that a call to a server is for. Any other process at that URL refuses it.
pub const BOOT_HEADER: &str = "tidewell-boot";
