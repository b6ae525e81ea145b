//! Tries to catch a running cluster breaking a promise of `docs/promises.md`.
//!
//! [`run`] puts clients and faults on a cluster, and returns the [`Record`] of what the clients sent
//! and got back. [`judge`] holds that record against each promise. They know a cluster only as a
//! client does, and share no redo with it.

mod author;
mod clients;
mod direct;
mod faults;
mod judge;
mod model;
mod record;
mod recovery;
mod run;
mod stage;

pub use author::Author;
pub use direct::Direct;
pub use judge::{Promise, Verdict, Violation, judge};
pub use model::Model;
pub use record::{Asked, Event, Fact, Record, TenantRecord, fingerprint};
pub use run::run;
