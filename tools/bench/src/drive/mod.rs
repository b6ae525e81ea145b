//! Puts a cluster through a workload: setup, the phases with their events, and the audit.
//!
//! Reads have threads and cores of their own, and the log has threads of its own. Everything else
//! is a task on one shared runtime.

mod ask;
mod audit;
mod backlog;
mod contention;
mod effort;
mod events;
pub mod guest;
mod horizon;
mod phases;
mod readers;
mod run;
mod sampler;
mod servers;
mod setup;
mod shards;
mod split;
mod stage;
mod store;
mod timer;
mod workers;
mod writers;

pub use audit::audit;
pub use contention::Contention;
pub use phases::run_phases;
pub use readers::Readers;
pub use run::{Run, blocking};
pub use setup::set_up;
pub use stage::{OwnCluster, Stage};
