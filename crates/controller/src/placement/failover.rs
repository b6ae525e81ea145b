//! Gives the tenants of failed servers to the others.
//!
//! The busiest go first, each to whichever survivor is then the lightest, which evens out the load
//! and ends the most waiting soonest. They go in batches, so the first need not wait for the last to
//! be saved, and a server that returns half way keeps the rest.
//!
//! No survivor takes more than about twice an even share, however light it is. Taking over costs far
//! more than serving, so an empty server that got them all would be the slowest way to end the wait.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tokio::time::Instant;

use super::Placement;
use crate::weight::Weight;

const BATCH: usize = 1024;

impl Placement {
    /// Moves one batch, and says how many tenants that was.
    pub(crate) fn fail_over(&mut self, now: Instant) -> usize {
        let failed = self.roster.failed(now);
        let mut stranded: Vec<_> =
            failed.keys().filter_map(|id| self.owned.get(id)).flatten().collect();
        stranded.sort_by_key(|&(_, &weight)| Reverse(weight));
        let batch = stranded.into_iter().take(BATCH).map(|(name, &weight)| (name.clone(), weight));
        let batch: Vec<_> = batch.collect();

        let mut taken: BTreeMap<_, Weight> = self.roster.takers(now).map(|id| (id, 0)).collect();
        let total: Weight = batch.iter().map(|(_, weight)| weight).sum();
        let enough = 2 * total / taken.len().max(1) as Weight;
        let mut moved = 0;
        for (name, weight) in batch {
            let with_room = taken.iter().filter(|&(_, &taken)| taken < enough).map(|(&id, _)| id);
            let lightest = with_room.min_by_key(|&id| self.roster.burden(id).weight);
            // If every server that is well is drained, the tenants wait for a fill.
            let Some(survivor) = lightest.or_else(|| self.roster.lightest_taker(now)) else {
                break;
            };
            taken.entry(survivor).and_modify(|taken| *taken += weight);
            self.transfer(&name, self.tenants[&name].clone(), survivor);
            moved += 1;
        }
        if moved > 0 {
            tracing::warn!(servers = ?failed, tenants = moved, "failing over");
        }
        moved
    }
}
