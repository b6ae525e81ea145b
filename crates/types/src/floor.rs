//! How far an index has got.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Generation;

/// A point that a name's index is known to have reached. Every later version of the index is at or
/// above it, through deletions and creations too, so one that is below it has been rolled back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "Numbers", into = "Numbers")]
pub struct Floor {
    /// The generation in the index.
    pub generation: Generation,
    /// Its sequence number, or 0 for a tombstone.
    pub sequence: u64,
    /// The name's origin, if this floor comes from a server's note. A restore may have taken the name
    /// out of the bucket since, and the floor says nothing of an index that has another origin.
    /// So the name's markers must judge such a floor before it is compared with an index.
    pub origin: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Numbers {
    Plain(Generation, u64),
    Noted(Generation, u64, u64),
}

impl From<(Generation, u64)> for Floor {
    fn from((generation, sequence): (Generation, u64)) -> Floor {
        Floor { generation, sequence, origin: None }
    }
}

impl From<Numbers> for Floor {
    fn from(numbers: Numbers) -> Floor {
        match numbers {
            Numbers::Plain(generation, sequence) => (generation, sequence).into(),
            Numbers::Noted(generation, sequence, origin) => {
                Floor { generation, sequence, origin: Some(origin) }
            }
        }
    }
}

impl From<Floor> for Numbers {
    fn from(Floor { generation, sequence, origin }: Floor) -> Numbers {
        match origin {
            None => Numbers::Plain(generation, sequence),
            Some(origin) => Numbers::Noted(generation, sequence, origin),
        }
    }
}

impl fmt::Display for Floor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "generation {} and sequence {}", self.generation, self.sequence)
    }
}
