//! The controller's promises, with the test deciding when and how each server answers.
//!
//! They are tried on each kind of storage, which the test binary supplies as `Backend`.

mod claims;
mod leases;
mod lifecycle;
mod refusals;
mod requests;
pub mod rig;
mod saving;
