//! Tries to catch a running cluster breaking a promise of `docs/guarantees.md`.
//!
//! [`run`] starts a cluster, puts clients and faults on it, and records what the clients sent and
//! got back. [`visit`] puts the same clients on a cluster that someone else runs and breaks.
//! [`judge`] holds a [`Record`] against each promise. They know a cluster only as a client does,
//! and share no redo with it.

mod api;
mod author;
mod bucket;
mod clients;
mod coverage;
mod direct;
mod door;
mod faults;
mod hits;
mod judge;
mod life;
mod model;
mod network;
mod operator;
mod part;
mod proof;
mod record;
mod recovery;
mod rollback;
mod run;
mod site;
mod stage;
mod subject;

pub use author::Author;
pub use direct::Direct;
pub use door::Door;
pub use judge::{Promise, Verdict, Violation, judge};
pub use model::Model;
pub use record::{Asked, Event, Fact, Flags, Record, Setting, TenantRecord, fingerprint};
pub use run::{Outcome, run, visit};
pub use site::{Layout, SiteError};
