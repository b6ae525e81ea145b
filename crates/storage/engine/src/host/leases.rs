//! Renews, extends and checks the leases of all of a host's attachments (S2 to S4).

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt, future};
use tidewell_protocol::control::{Held, Revocations};
use tidewell_types::{Generation, RevocationId, TenantName};
use tokio::time::{Instant, sleep};

use super::Host;
use super::slot::Slot;
use crate::shared::check_window::Urgency;
use crate::shared::revocations::RevocationRead;

/// The pause after a failed check grows to this many times its first length.
const MOST_BACKOFF: u32 = 8;

impl Host {
    /// Prepares a registration: it empties the leader's list, and ends every attachment that has
    /// not opened (S2). It returns the others.
    pub fn leave_session(&self) -> Vec<Held> {
        self.expected.lock().clear();
        let mut holding = Vec::new();
        for slot in self.all_slots() {
            slot.lease.unlist();
            match slot.tenant().filter(|_| slot.lease.has_opened() && !slot.has_ended()) {
                Some(tenant) => holding.push(Held {
                    tenant: slot.name.clone(),
                    incarnation: tenant.incarnation(),
                    token_rule: tenant.token_rule(),
                    generation: slot.generation,
                }),
                None => self.end(&slot),
            }
        }
        holding
    }

    /// To be called when a registration has been answered. The stream gives each attachment once it
    /// is checked (S2): at once if its lease is still running, and otherwise after the check of S4.
    pub fn begin_session(&self) -> impl Stream<Item = (TenantName, Generation)> + use<> {
        let answered = Instant::now();
        let check = |slot: Arc<Slot>| {
            slot.tenant().inspect(|tenant| tenant.0.note_new_session());
            *slot.unchecked_since.lock() = (!slot.lease.covers(answered)).then_some(answered);
            async move {
                // An earlier leader's successor may open without this one hearing of it.
                slot.ended.run_until_cancelled(slot.hand_overs_refused()).await?;
                slot.ended.run_until_cancelled(slot.checked(Urgency::Background)).await?;
                Some((slot.name.clone(), slot.generation))
            }
        };
        let opened = self.all_slots().into_iter().filter(|slot| slot.lease.has_opened());
        FuturesUnordered::from_iter(opened.map(check)).filter_map(future::ready)
    }

    /// Applies the `changes` to the leader's list, and renews every listed attachment, in answer to
    /// a heartbeat that was not sent before `sent`. With no changes it takes no lock.
    pub fn renew_leases(&self, sent: Instant, changes: &[(TenantName, Option<Generation>)]) {
        let mut added = Vec::new();
        for (name, listed) in changes {
            match self.slot(name) {
                Some(slot) if Some(slot.generation) == *listed => added.push(slot),
                Some(slot) => slot.lease.unlist(),
                None => {}
            }
        }
        self.shared_lease.renew(sent);
        for slot in &added {
            match slot.lease.has_opened() || !self.is_shutting_down.load(SeqCst) {
                true => slot.lease.list(),
                false => self.end(slot),
            }
        }
    }

    /// Whether a read of the revocations could extend any lease.
    pub fn needs_revocations(&self) -> bool {
        let now = Instant::now();
        self.slots().values().any(|slot| slot.lease.covers(now))
    }

    /// Reads the store's revocations, and extends the running leases that none covers (S3).
    pub async fn extend_leases_from_store(&self) {
        if let Ok(read) = self.context.revocations.list(&self.context.store).await {
            self.extend_leases(&read);
        }
    }

    /// The revocations whose contents a controller need not send.
    pub fn known_revocations(&self) -> Vec<RevocationId> {
        self.context.revocations.known()
    }

    /// The same as [`Host::extend_leases_from_store`], for a controller's answer to a request that
    /// was not sent before `sent`.
    pub fn extend_leases_from_records(&self, sent: Instant, answer: Revocations) {
        let cache = &self.context.revocations;
        let mut ids = answer.known;
        for revocation in answer.new {
            ids.push(revocation.id);
            cache.insert(revocation.id, Some(revocation));
        }
        cache.resolve(sent, &ids).inspect(|read| self.extend_leases(read));
    }

    fn extend_leases(&self, read: &RevocationRead) {
        let answered = Instant::now();
        self.context.metrics.lease_extensions.inc();
        for slot in self.slots().values() {
            if slot.lease.covers(answered) && !read.covers(&slot.name, slot.generation) {
                slot.lease.run_from(read.sent);
            }
        }
    }
}

impl Slot {
    /// Resolves once the attachment is checked in the present session.
    pub(super) async fn checked(&self, urgency: Urgency) {
        let mut backoff = 1;
        loop {
            let since = *self.unchecked_since.lock();
            let Some((since, tenant)) = since.zip(self.tenant()) else { return };
            match Box::pin(tenant.0.restart_lease(since, urgency)).await {
                Ok(()) => _ = self.unchecked_since.lock().take_if(|present| *present == since),
                Err(setback) => {
                    sleep(setback.retry_after() * backoff).await;
                    backoff = MOST_BACKOFF.min(2 * backoff);
                }
            }
        }
    }
}
