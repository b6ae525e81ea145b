//! Gives the tenants of failed servers to the others.
//!
//! The busiest go first, each to whichever survivor is then the lightest, which evens out the load
//! and ends the most waiting soonest. They go in batches, so the first need not wait for the last to
//! be saved, and a server that returns half way keeps the rest.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tidewell_types::Generation;
use tokio::time::Instant;

use super::{Placement, reissue, release};
use crate::records::Life;

const BATCH: usize = 1024;

impl Placement {
    /// Moves one batch, and says how many tenants that was.
    pub(crate) fn fail_over(&mut self, now: Instant) -> usize {
        let failed = self.roster.failed(now);
        let mut stranded: Vec<_> =
            failed.keys().filter_map(|id| self.owned.get(id)).flatten().collect();
        // A tenant that does not exist yet has nobody to serve, and its user chose the server.
        stranded.retain(|(name, _)| !matches!(self.tenants[*name].life, Life::Creating(_)));
        stranded.sort_by_key(|&(_, &weight)| Reverse(weight));
        let batch = stranded.into_iter().take(BATCH).map(|(name, _)| name.clone());

        let by_weight = |id| Reverse((self.roster.burden(id).weight, id));
        let mut survivors: BinaryHeap<_> = self.roster.takers(now).map(by_weight).collect();
        let mut moved = 0;
        for name in batch.collect::<Vec<_>>() {
            let Some(Reverse((_, survivor))) = survivors.pop() else { break };
            let mut record = self.tenants[&name].clone();
            release(&mut record);
            record.server = survivor;
            reissue(&mut record, Generation(0));
            self.put(&name, record);
            survivors.push(Reverse((self.roster.burden(survivor).weight, survivor)));
            moved += 1;
        }
        if moved > 0 {
            tracing::warn!(servers = ?failed, tenants = moved, "failing over");
        }
        moved
    }
}
