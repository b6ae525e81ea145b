//! What happens to requests on their way to the store and back: delays, faults, holds, counting.

mod call;
mod clients;
mod gateway;
mod holds;
mod log;
mod pace;
mod reply;

pub use call::{Call, CallSlot, Traffic};
pub use gateway::hosted_maintenance_page;
pub use reply::{ConnectionCut, deliver};
