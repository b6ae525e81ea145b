//! Time for retention, from two clocks of which either may jump.
//!
//! A commit is stamped with the later clock and judged by the earlier. So one wrong clock can make
//! history seem younger than it is, but never older.

use tidewell_types::Lsn;

use crate::index::Index;
use crate::store::Store;

impl Store {
    /// Where the tenant's retention lets its horizon go now. It makes no request.
    ///
    /// The answer is between the index's horizon and its durable position.
    pub fn retention_horizon(&self, index: &Index) -> Lsn {
        let local = (self.options().wall_clock)();
        index.retention_horizon(self.bucket().clock_seconds().map(|remote| remote.min(local)))
    }

    /// The time to stamp a commit with.
    pub(crate) fn stamp_seconds(&self) -> u64 {
        (self.options().wall_clock)().max(self.bucket().clock_seconds().unwrap_or(0))
    }
}
