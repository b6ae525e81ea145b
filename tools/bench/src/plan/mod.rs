//! Everything that the seed fixes: the tenants, their logs, and when each entry and query is due.
//!
//! All of it is a pure function of the workload. Readers, writers and the model therefore agree on
//! a tenant's log without sharing any state, and none of it depends on the machine.

pub mod arrivals;
mod deck;
mod entries;
mod log;
#[cfg(test)]
mod pinned;
mod random;
mod rows;
mod schedule;
#[cfg(test)]
mod tests;
mod window;

pub use deck::Kind;
pub use log::{Log, Record};
pub use schedule::Plan;
