//! The leader's part in serving leases: which it renews, and when a tombstone has outlasted them.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewell_protocol::control::{Outcome, RenewLeases, Renewal};
use tidewell_types::{Generation, SERVING_LEASE_WAIT, TenantName};
use xxhash_rust::xxh3::Xxh3;

use super::{Action, Call, Placement, after};
use crate::roster::Run;

impl Placement {
    /// Lists the attachments that this leader has not replaced. The server itself makes sure that no
    /// earlier leader has, by a read of each index after it registered.
    pub(crate) fn renew_leases(&self, request: &RenewLeases) -> Renewal {
        let &RenewLeases { server, boot, attempt, known_hash } = request;
        let is_current_run = self.roster.record(server).is_some_and(|it| it.boot == boot);
        if !is_current_run || attempt == 0 || attempt != self.roster.attempt(server) {
            return Renewal::Refused;
        }
        let names = self.owned.get(&server).into_iter().flat_map(BTreeMap::keys);
        let listed = names.map(|name| (name, self.tenants[name].generation));
        let mut hasher = Xxh3::new();
        for (name, generation) in listed.clone() {
            hasher.update(&name.as_str().len().to_le_bytes());
            hasher.update(name.as_str().as_bytes());
            hasher.update(&generation.0.to_le_bytes());
        }
        let hash = hasher.digest();
        if known_hash == Some(hash) {
            return Renewal::Unchanged;
        }
        let tenants = listed.map(|(name, generation)| (name.clone(), generation)).collect();
        Renewal::Listed { hash, tenants }
    }

    /// The run that is to own the tenant in the generation just after this one, if any is.
    pub(crate) fn successor(&self, name: &TenantName, generation: Generation) -> Option<Run> {
        let record = self.record(name).filter(|record| record.life.is_wanted())?;
        self.roster.run(record.server).filter(|_| record.generation == after(generation))
    }
}

impl Call {
    /// For how long an answer must be kept from the records. An owner writes its own tombstone after
    /// it has opened and ended. Beneath any other tombstone, some owner's lease may still be running.
    pub(crate) fn wait_for_leases(&self, outcome: Option<Outcome>) -> Option<Duration> {
        let Some(Outcome::Deleted { stored }) = outcome else { return None };
        match self.action {
            Action::Delete(_) if stored == after(self.generation) => None,
            Action::Delete(_) | Action::ForceDelete(_) | Action::Inspect { .. } => {
                Some(SERVING_LEASE_WAIT)
            }
            // None of these confirms a deletion.
            _ => None,
        }
    }
}
