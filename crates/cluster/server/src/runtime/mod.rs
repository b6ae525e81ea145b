//! The threads of the server, the cores that they run on, and the memory of the process.

pub mod affinity;
pub mod balancer;
pub mod core_meter;
pub mod heap_trimmer;
pub mod memory_limit;
pub mod reclaimer;
pub mod threads;
