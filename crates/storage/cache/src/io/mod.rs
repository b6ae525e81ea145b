//! Reads and writes of the local disk, and the order in which they reach the device.

pub mod aligned;
pub mod demand;
pub mod fair_queue;
pub mod file_system;
pub mod late_files;
pub mod miss_queue;
pub mod mount;
pub mod queue;
pub mod submitter;
pub mod uring;
