//! Admission control: who is calling, and whether a request runs, waits or is refused.
//!
//! A request that can be answered at once is never refused for load. A request that has to wait
//! holds memory, so it is charged to a [`budget`] first, and is refused with `overloaded` if its
//! caller already holds too much of that budget. Reads that wait for the processor do so in a
//! [`ReadQueue`](tidewell_resources::ReadQueue), which shares the connection between its tenants.

pub mod budget;
pub mod caller;
