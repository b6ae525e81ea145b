//! How a server's writes to the store are faring, which the leader compares between servers.

use serde::{Deserialize, Serialize};

/// The kind and the rough size of a write. A faulty path may carry some classes and not others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WriteClass {
    /// Whether it writes an index, and not a layer.
    pub is_index: bool,
    /// Its size, rounded up to a power of two.
    pub most_bytes: u64,
}

impl WriteClass {
    /// Whether a store that takes this write can be expected to take `other`.
    pub fn vouches_for(self, other: WriteClass) -> bool {
        self.is_index == other.is_index && self.most_bytes >= other.most_bytes
    }
}

/// A write that keeps failing, while its server finishes none of its kind, or none of its size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StalledWrite {
    /// Its class.
    pub class: WriteClass,
    /// How long ago the last of its failed attempts began.
    pub attempted_ms_ago: u64,
}

/// One report on a server's writes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteProgress {
    /// The classes in which a write has succeeded since the last report.
    pub succeeded: Vec<WriteClass>,
    /// The smallest write that is stalled, if any is.
    pub stalled: Option<StalledWrite>,
}
