//! Where bytes were at one moment. It is a hint and a report: no answer may depend on it.

use std::ops::Range;

use tidewell_layer::Layer;

use crate::disk::cache::DiskCache;
use crate::disk::extent_table::ExtentLocation;
use crate::extent::Extent;

/// A place, nearest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Location {
    /// In memory.
    Memory,
    /// In a local file.
    Disk,
    /// In the store, with a download under way.
    Arriving,
    /// In the store alone.
    Store,
}

impl Location {
    /// The place of the farthest part of `range`.
    pub(crate) fn of(disk_cache: &DiskCache, layer: &Layer, range: Range<u64>) -> Location {
        let place = |extent: Extent| match disk_cache.extent_table().location(extent.key) {
            ExtentLocation::Memory(_) => Location::Memory,
            ExtentLocation::Disk(_) => Location::Disk,
            ExtentLocation::Arriving(_) => Location::Arriving,
            ExtentLocation::Store => Location::Store,
        };
        Extent::covering(layer, range).map(place).max().unwrap_or(Location::Memory)
    }
}
