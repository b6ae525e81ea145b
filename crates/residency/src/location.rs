//! Where bytes were at one moment. It is for people to look at: no answer may depend on it.

use std::ops::Range;

use tidewell_layer::Layer;

use crate::extent::Extent;
use crate::ledger::Whereabouts;
use crate::shelf::Shelf;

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
    pub(crate) fn of(shelf: &Shelf, layer: &Layer, range: Range<u64>) -> Location {
        let place = |extent: Extent| match shelf.ledger().whereabouts(extent.key) {
            Whereabouts::Memory(_) => Location::Memory,
            Whereabouts::Disk(_) => Location::Disk,
            Whereabouts::Arriving(_) => Location::Arriving,
            Whereabouts::Store => Location::Store,
        };
        Extent::covering(layer, range).map(place).max().unwrap_or(Location::Memory)
    }
}
