//! Sees the servers and the store from outside, taking no server's word for anything.

mod device;
mod files;
mod indexes;
mod page_cache;
mod process;
mod threads;

pub use device::{device_counters, whole_device};
pub use files::{Survey, flip_a_byte, layer_copies, local_layers};
pub use indexes::Indexes;
pub use process::{ResidentPeak, Usage, field as proc_field, unlinked_files};
pub use threads::{Host, PoolMeter};
