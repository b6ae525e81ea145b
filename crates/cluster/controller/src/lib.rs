//! The controller: it places tenants on servers, hands out generations and tells clients where to go.
//!
//! It keeps the *wanted* placement, and a loop makes the servers agree with it. A request only
//! changes what is wanted and waits for the loop, so a move that a crash interrupts is finished after
//! the restart. A creation or deletion is not: it is never saved, and its caller repeats it. The
//! controller is off the data path and never touches the object store.
//!
//! | Module | Owns |
//! |---|---|
//! | `records`, `storage`, `embedded`, `etcd` | what is saved, the interface that saves it, and its two forms |
//! | `lease`, `candidate` | which controller leads, and what it does during a term |
//! | `health`, `weight`, `roster`, `placement` | every decision, without I/O |
//! | `ledger` | group commit: nobody learns of a change before it is saved |
//! | `servers`, `converge`, `probe`, `census`, `mover` | calls to servers, and the loops that make them |
//! | `lifecycle`, `nodes`, `redirect`, `tickets`, `api`, `front`, `metrics` | the HTTP API |
//! | `console` | the page at `/`, and what it asks |

mod api;
mod candidate;
mod census;
mod config;
mod console;
mod converge;
mod embedded;
mod etcd;
mod front;
mod health;
mod lease;
mod ledger;
mod lifecycle;
mod metrics;
mod mover;
mod nodes;
mod placement;
mod probe;
mod records;
mod redirect;
mod roster;
mod run;
mod servers;
mod storage;
mod tickets;
mod weight;

pub use config::{Config, Policy, Timing};
pub use embedded::Embedded;
pub use etcd::Etcd;
pub use lease::Lease;
pub use records::{BucketRecord, Forced, Life, Records, ServerRecord, TenantRecord};
pub use run::{RunError, run, serve};
pub use storage::{Standing, Storage, StorageError};
