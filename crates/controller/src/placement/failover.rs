//! Gives the tenants of failed servers to the others.
//!
//! The busiest go first, each to whichever survivor is then the lightest, which evens out the load
//! and ends the most waiting soonest. They go in batches, so the first need not wait for the last to
//! be saved, and a server that returns half way keeps the rest.

use std::cmp::Reverse;

use tokio::time::Instant;

use super::Placement;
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

        let mut moved = 0;
        for name in batch.collect::<Vec<_>>() {
            // A failure is declared only while some server is well.
            let Some(survivor) = self.roster.first_owner(now) else { break };
            self.transfer(&name, self.tenants[&name].clone(), survivor);
            moved += 1;
        }
        if moved > 0 {
            tracing::warn!(servers = ?failed, tenants = moved, "failing over");
        }
        moved
    }
}
