//! The machine that a run borrows: its cores, its room, and the directories that it must give back.

mod cores;
mod room;
mod scratch;
mod throttle;

pub use cores::{Cores, pin_thread};
pub use room::{
    default_data_parent, find_room, require_disk, require_memory_for_load, touch_memory_of_store,
};
pub use scratch::Scratch;
pub use throttle::DiskThrottle;
