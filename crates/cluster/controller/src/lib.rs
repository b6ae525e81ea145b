//! The controller: it places tenants on servers, hands out generations and tells clients where to go.
//!
//! Each name has a state machine, and a loop makes the calls to servers that its state asks for. A
//! request only changes a state and waits for the loop. A move that a crash interrupts is finished
//! after the restart. A creation, deletion or restore is never saved, so its caller repeats it. The
//! controller is off the data path, and reaches the object store only through servers.
//!
//! The numbered rules are those of `docs/index-protocol.md`.
//!
//! | Module | Owns |
//! |---|---|
//! | `records`, `storage`, `embedded`, `etcd` | what is saved, the interface that saves it, and its two forms |
//! | `lease`, `candidate`, `succession` | which controller leads, and what it does during a term |
//! | `tenant` | one name's state machine |
//! | `health`, `weight`, `roster`, `scheduler`, `placement` | every other decision, without I/O |
//! | `ledger` | group commit: nobody learns of a generation before it is saved |
//! | `servers`, `reconciler`, `revoker`, `probe`, `scan` | calls to servers, and the loops that make them |
//! | `lifecycle`, `changes`, `lookup`, `mover`, `nodes` | the operations that users wait for |
//! | `api`, `redirect`, `front`, `metrics` | the HTTP API |
//! | `console` | the page at `/`, and what it asks |

mod api;
mod branches;
mod candidate;
mod changes;
mod claim_keeper;
mod claimant;
mod config;
mod console;
mod embedded;
mod encoding;
mod etcd;
mod front;
mod health;
mod lease;
mod ledger;
mod lifecycle;
mod lookup;
mod metrics;
mod mover;
mod nodes;
mod placement;
mod probe;
mod reconciler;
mod records;
mod redirect;
mod revoker;
mod roster;
mod run;
mod scan;
mod scheduler;
mod servers;
mod storage;
mod succession;
mod tenant;
mod weight;

pub use config::{Config, Policy, Timing, WallClock};
pub use embedded::Embedded;
pub use etcd::{Etcd, LONGEST_LEADER_LEASE};
pub use lease::LeaderLease;
pub use records::{Life, Records, ServerRecord, TenantRecord};
pub use run::{Port, RunError, run, serve};
pub use storage::{RevocationReader, Standing, Storage, StorageError};
pub use succession::{Offer, OfferBoard};
