//! Garbage collection: the horizon follows retention, and objects that no index names are deleted.

pub mod expiry;
mod lending;
mod pins;
pub mod retention;
pub mod sweep;
