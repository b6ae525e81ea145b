//! How a host shows that it still owns its tenants, and that it has let go of others.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewell_index::identify;
use tidewell_types::{Error, Generation, Incarnation, SERVING_LEASE, TenantName};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout_at};

use super::{AttachFailure, Host, Loss, Slot};
use crate::state::lease::SHORTEST_RENEWAL_WAIT;
use crate::tenant::Tenant;

const CONFIRM_RETRY: Duration = Duration::from_millis(100);
const CONCURRENT_OWNER_CHECKS: usize = 64;

impl Host {
    /// Notes that a leader has answered this attempt to register. Attempts rise.
    pub fn record_registration(&self, attempt: u64) {
        self.context.registration.store(attempt, SeqCst);
    }

    /// The last attempt that was recorded, or 0.
    pub fn registration(&self) -> u64 {
        self.context.registration.load(SeqCst)
    }

    /// Renews the leases of the attachments that the leader has listed, in answer to a request that
    /// named `registration` and was not sent before `sent`.
    pub fn renew_leases(
        &self,
        registration: u64,
        sent: Instant,
        listed: &HashMap<TenantName, Generation>,
    ) {
        for (name, slot) in self.slots().iter() {
            if let Some(Ok(tenant)) = slot.outcome.get()
                && listed.get(name) == Some(&slot.generation)
            {
                tenant.0.writer.lease.renew_by_leader(registration, sent);
            }
        }
    }

    /// The tenants whose index has not named this server since it registered. Any other tenant that
    /// it had then has been checked, or has a loss that can be taken.
    pub fn unchecked(&self) -> Vec<TenantName> {
        let (slots, registration) = (self.slots(), self.registration());
        let unchecked = slots.iter().filter(|(_, slot)| !slot.is_checked_in(registration));
        unchecked.map(|(name, _)| name.clone()).collect()
    }

    /// Reads indexes, and resolves once each tenant that is here now has been checked, or has a loss.
    pub fn confirm_every_owner(self: &Arc<Self>) -> impl Future<Output = ()> + use<> {
        // A check that fails goes to the back of the queue, so no index holds up the others for long.
        let turns = Arc::new(Semaphore::new(CONCURRENT_OWNER_CHECKS));
        let registration = self.registration();
        let confirm = |(name, slot): (&TenantName, &Arc<Slot>)| {
            let (host, name, slot, turns) =
                (self.clone(), name.clone(), slot.clone(), turns.clone());
            async move {
                while host.slots().get(&name).is_some_and(|it| Arc::ptr_eq(it, &slot)) {
                    match slot.outcome.wait().await {
                        Ok(tenant) if !slot.is_checked_in(registration) => {
                            let _turn = turns.acquire().await;
                            _ = tenant.0.check_owner().await;
                        }
                        // An index that was refused has not shown that this generation is the last.
                        Err(AttachFailure::Failed(_)) if !slot.ended.is_cancelled() => {
                            let (generation, stored) = (slot.generation, slot.generation);
                            return host.record_loss(Loss { tenant: name, generation, stored });
                        }
                        _ => {}
                    }
                    if slot.is_checked_in(registration) {
                        return;
                    }
                    sleep(CONFIRM_RETRY).await;
                }
            }
        };
        FuturesUnordered::from_iter(self.slots().iter().map(confirm)).collect()
    }

    /// The name's last attachment here that has opened and ended, unless that has been taken already.
    pub fn take_ended(&self, name: &TenantName) -> Option<(Incarnation, Generation)> {
        self.ended.lock().remove(name)
    }

    /// The serving lease of an attach that found damage. Its refusal is final, and would be untrue
    /// once the index has been repaired and another generation serves the tenant.
    pub(super) async fn check_unreplaced(
        &self,
        name: &TenantName,
        slot: &Slot,
        arrived: Instant,
        wait: Duration,
    ) -> Result<(), Error> {
        let is_unreplaced = async {
            let mut unreplaced_at = slot.unreplaced_at.lock().await;
            if unreplaced_at.is_some_and(|at| at + SERVING_LEASE <= arrived) {
                let sent = Instant::now();
                *unreplaced_at = match identify(&self.context.store, name).await {
                    Ok(stored) => (stored.generation <= slot.generation).then_some(sent),
                    // Only a later attachment can have written a later format.
                    Err(unreadable) => unreadable.is_damage().then_some(sent),
                };
            }
            unreplaced_at.is_some()
        };
        match timeout_at(arrived + wait.max(SHORTEST_RENEWAL_WAIT), is_unreplaced).await {
            Ok(true) => Ok(()),
            Ok(false) => Err(Error::moved(format!("{name} has a later generation"))),
            Err(_) => Err(Error::unavailable(format!(
                "the store does not say whether {name} is still damaged"
            ))),
        }
    }

    /// Ends a slot's attachment, and remembers it if it had opened.
    pub(super) fn end(&self, name: &TenantName, slot: &Slot) {
        if let Some(Ok(tenant)) = slot.outcome.get() {
            // Whoever finds the lease closed under this lock finds the entry too.
            let mut ended = self.ended.lock();
            if tenant.0.writer.lease.close() {
                ended.insert(name.clone(), (tenant.namespace().incarnation, slot.generation));
            }
        }
        slot.ended.cancel();
    }
}

impl Slot {
    fn is_checked_in(&self, registration: u64) -> bool {
        matches!(self.outcome.get(), Some(Ok(tenant)) if tenant.0.writer.lease.is_checked_in(registration))
    }
}

impl Tenant {
    /// Notes that an attachment of its name has opened and ended. If that is the one just before
    /// this, this one opens. Any earlier one proves nothing of the generations in between.
    pub fn open_after(&self, (incarnation, generation): (Incarnation, Generation)) {
        if incarnation == self.namespace().incarnation
            && generation.0.checked_add(1) == Some(self.generation().0)
        {
            self.0.writer.lease.open();
        }
    }
}
