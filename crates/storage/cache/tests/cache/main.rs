//! The cache over a real directory and a bucket in memory.
//!
//! The clock is paused, and moves only when no task can run and the disk is idle. So a sleep is a
//! barrier, and takes no time.

mod abandoned;
mod bundles;
mod damage;
mod full_disk;
mod hanging_disk;
mod prefetch;
mod rig;
mod ring;
mod scan;
mod space;
mod stall;
mod stampede;
