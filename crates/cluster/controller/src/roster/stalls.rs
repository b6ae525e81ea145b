//! Compares the servers' requests to the store, and has some made where there are none to compare.

use tidewell_types::{RequestClass, ServerId};
use tokio::time::Instant;

use super::Roster;

/// A trial may be as large as a layer, so only this many servers are asked for one.
const WITNESSES: usize = 2;

impl Roster {
    pub(super) fn compare_requests(
        &mut self,
        witness: ServerId,
        succeeded: &[RequestClass],
        now: Instant,
    ) {
        for (id, other) in self.servers.iter_mut().filter(|(id, _)| **id != witness) {
            if other.signs.stall.note_successes_elsewhere(succeeded, now) {
                tracing::warn!(server = %id, "some of its requests to the store keep failing while others' succeed");
            }
        }
    }

    /// The class of requests that this server should try, because it is stalled on another.
    pub(crate) fn class_to_try(&self, id: ServerId, now: Instant) -> Option<RequestClass> {
        let well = || self.members().filter(|&(id, _)| self.is_well(id, now));
        let class = well().filter_map(|(_, it)| it.signs.stall.open_question()).min()?;
        let mut witnesses =
            well().filter(|(_, it)| !it.signs.stall.is_of(class.kind)).take(WITNESSES);
        witnesses.any(|(witness, _)| witness == id).then_some(class)
    }
}
