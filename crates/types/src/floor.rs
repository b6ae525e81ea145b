//! How far an index has got.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Generation;

/// A point that a name's index is known to have reached. Every later version of the index is at or
/// above it, through deletions and creations too, so one that is below it has been rolled back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "(Generation, u64)", into = "(Generation, u64)")]
pub struct Floor {
    /// The generation in the index.
    pub generation: Generation,
    /// Its sequence number, or 0 for a tombstone.
    pub sequence: u64,
}

impl From<(Generation, u64)> for Floor {
    fn from((generation, sequence): (Generation, u64)) -> Floor {
        Floor { generation, sequence }
    }
}

impl From<Floor> for (Generation, u64) {
    fn from(floor: Floor) -> (Generation, u64) {
        (floor.generation, floor.sequence)
    }
}

impl fmt::Display for Floor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "generation {} and sequence {}", self.generation, self.sequence)
    }
}
