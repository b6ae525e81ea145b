//! What has changed since the ledger last looked.

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::time::Duration;

use tidewell_types::{Revocation, RevocationId, TenantName};
use tokio::time::Instant;

/// Every commit in the cluster brings a receipt, so those are saved at 50 a second on average.
const RECEIPT_SAVE_COST: Duration = Duration::from_millis(20);
/// That allows for a burst of 1,000.
const RECEIPT_SAVE_BURST: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Unsaved {
    /// The names whose state has changed, whether or not their record has.
    pub(super) touched: BTreeSet<TenantName>,
    pub(super) tenants: BTreeSet<TenantName>,
    pub(super) revocations: Vec<Revocation>,
    pub(super) removed_revocations: Vec<RevocationId>,
    /// The names whose record lacks only a later receipt, in the order in which they are saved.
    receipt_queue: VecDeque<TenantName>,
    queued: HashSet<TenantName>,
    paid_until: Option<Instant>,
}

impl Unsaved {
    pub(super) fn queue_receipt(&mut self, name: &TenantName) {
        if self.queued.insert(name.clone()) {
            self.receipt_queue.push_back(name.clone());
        }
    }

    /// Has as many of the queued receipts saved as their rate allows.
    pub(super) fn release_receipts(&mut self, now: Instant) {
        let mut paid_until = self.paid_until.map_or(now, |until| until.max(now));
        while paid_until < now + RECEIPT_SAVE_BURST
            && let Some(name) = self.receipt_queue.pop_front()
        {
            paid_until += RECEIPT_SAVE_COST;
            self.queued.remove(&name);
            self.tenants.insert(name);
        }
        self.paid_until = Some(paid_until);
    }
}
