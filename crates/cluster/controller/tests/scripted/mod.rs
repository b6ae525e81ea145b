//! The controller's promises, with the test deciding when and how each server answers.
//!
//! They are tried on each kind of storage, which the test binary supplies as `Backend`.

mod claims;
mod leases;
mod lifecycle;
#[path = "../model/mod.rs"]
mod model;
mod moves;
mod requests;
pub mod rig;
mod saving;
mod scan;
mod server;
