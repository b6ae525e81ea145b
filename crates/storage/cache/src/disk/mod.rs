//! The disk cache: which extents are on the disk, in which files, and which are evicted next.

pub mod bundle;
pub mod cache;
pub mod directory;
pub mod eviction_guards;
pub mod extent_table;
pub mod policy;
pub mod refetch;
pub mod size_classes;
pub mod watchdog;
