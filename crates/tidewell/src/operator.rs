//! The commands that talk to a running cluster.

pub mod append;
mod confirm;
pub mod connect;
pub mod get;
pub mod node;
pub mod status;
pub mod tenant;
