//! Carries out the leader's calls. `tidewell_protocol::control` describes each.
//!
//! A call that is repeated joins the work of the first, and the work goes on if nobody waits for it.

use std::sync::Arc;

use tidewell_index::{Ownership, SweepError};
use tidewell_protocol::control::{Attach, Commit, ORDER_LIMIT, Outcome};
use tidewell_types::{Error, Generation, Receipt, TenantName};
use tokio::time::timeout;

use super::Host;
use super::outcome::{head_of, refused};
use super::slot::Slot;
use crate::shared::check_window::Urgency;

impl Host {
    /// Begins to attach a name, unless that has begun already, and resolves when the store has
    /// settled it.
    pub fn attach(
        self: &Arc<Self>,
        order: Attach,
    ) -> impl Future<Output = Result<Outcome, Error>> + use<> {
        let slot = self.slot_for(&order);
        let host = self.clone();
        async move {
            let superseded = Outcome::Superseded { stored: slot.generation };
            if slot.generation > order.generation {
                return Ok(superseded);
            }
            slot.ended.run_until_cancelled(slot.attach_outcome.wait()).await;
            let outcome = slot.attach_outcome.get().cloned();
            let outcome = outcome.ok_or_else(|| Error::unavailable("the attach was called off"))?;
            let Outcome::Attached { head, replaced_released } = outcome else { return Ok(outcome) };
            // The leader takes this answer for a check (S2).
            slot.ended.run_until_cancelled(slot.checked(Urgency::Awaited)).await;
            Box::pin(host.judge_late_receipts(&slot, order.receipts)).await?;
            let head = match (slot.tenant(), slot.change_outcome.get().map(AsRef::as_ref)) {
                _ if slot.has_ended() => return Ok(superseded),
                (Some(tenant), _) => head_of(tenant.index().header()),
                (None, Some(Outcome::Committed(changed))) => changed.clone(),
                (None, _) => head,
            };
            Ok(Outcome::Attached { head, replaced_released })
        }
    }

    /// Ends the attachment unless its index is known to descend from all of `receipts` (rule 14).
    async fn judge_late_receipts(
        &self,
        slot: &Slot,
        mut receipts: Vec<Receipt>,
    ) -> Result<(), Error> {
        let Some(Outcome::Attached { head, .. }) = slot.attach_outcome.get() else { return Ok(()) };
        receipts.retain(|receipt| {
            !receipt.is_of_same_attachment(&head.receipt)
                && !slot.receipts.iter().any(|tested| tested.replaces(receipt))
        });
        if receipts.is_empty() {
            return Ok(());
        }
        let checker = slot.tenant().map(|tenant| &tenant.0.writer.head_checker);
        if let Some(checker) = checker.or(slot.tombstone.get().map(|(_, checker)| checker)) {
            match checker.judge(&receipts).await.map_err(Error::unavailable)? {
                Ownership::Current => return Ok(()),
                Ownership::Fenced { .. } => {}
                Ownership::Corrupt(error) => {
                    tracing::error!(tenant = %slot.name, %error, "a late receipt shows a rollback");
                }
            }
        }
        self.end(slot);
        Ok(())
    }

    /// Has an attachment that has not opened commit a change (rule 11).
    pub fn commit(&self, order: Commit) -> impl Future<Output = Outcome> + use<> {
        let slot = self.slot_of(&order.tenant, order.generation);
        let is_allowed = slot.as_ref().is_some_and(|slot| {
            let change = order.change.clone();
            if !slot.lease.has_opened() && slot.tenant().is_none() {
                _ = slot.change.set(Box::new(order));
            }
            slot.change.get().is_some_and(|first| first.change == change)
        });
        async move {
            let Some(slot) = slot else { return Outcome::Ended { opened: None } };
            if !is_allowed {
                return refused(Error::unavailable("the attachment has been put to another use"));
            }
            let settled = slot.ended.run_until_cancelled(slot.change_outcome.wait());
            let is_running = timeout(ORDER_LIMIT, settled).await.is_err();
            match slot.change_outcome.get() {
                Some(outcome) => Outcome::clone(outcome),
                None if is_running => Outcome::Running,
                None => Outcome::Ended { opened: None },
            }
        }
    }

    /// Ends the name's attachment at once, unless it is above `generation`, and resolves when its
    /// local copies have been dropped.
    pub fn detach(
        self: &Arc<Self>,
        name: &TenantName,
        generation: Generation,
    ) -> impl Future<Output = ()> + use<> {
        let slot = self.slot(name);
        if slot.as_ref().is_none_or(|slot| slot.generation <= generation) {
            self.setbacks.lock().remove(name);
            let tenant = slot.as_ref().and_then(|slot| slot.tenant.get()?.as_ref());
            self.context.release_index(name, tenant.map_or(0, |it| it.index().memory_bytes()));
        }
        let slot = slot.filter(|slot| slot.generation <= generation).inspect(|slot| self.end(slot));
        let host = self.clone();
        let name = name.clone();
        let dropping = self.context.background.spawn(async move {
            if let Some(slot) = slot
                && let Some(tenant) = slot.tenant.wait().await
            {
                host.evict_late_arrivals(tenant);
                tenant.drop_copies().await;
            } else if !host.slots().contains_key(&name) {
                // An earlier run of this server may have left files.
                host.context.cache.reconcile(&name, std::iter::empty());
            }
        });
        async { drop(dropping.await) }
    }

    /// The answer to a call whose attachment is gone. It names the last that had opened only once.
    pub fn take_ended(&self, name: &TenantName) -> Outcome {
        Outcome::Ended { opened: self.last_opened.lock().remove(name) }
    }

    /// Sweeps a tombstone once.
    pub async fn purge(&self, name: &TenantName, generation: Generation) -> Result<Outcome, Error> {
        let ended = Outcome::Ended { opened: None };
        let Some(slot) = self.slot_of(name, generation) else { return Ok(ended) };
        let sweeping = self.context.background.spawn(async move {
            let no_tombstone = || Error::unavailable(format!("{} has no tombstone yet", slot.name));
            let (sweeper, _) = slot.tombstone.get().ok_or_else(no_tombstone)?;
            let _only_sweep = slot.purging.lock().await;
            match slot.ended.run_until_cancelled(Box::pin(sweeper.sweep())).await {
                Some(Ok(swept)) => return Ok(Outcome::Purged { is_complete: swept.left == 0 }),
                Some(Err(SweepError::Fenced { .. })) | None => slot.ended.cancel(),
                // Trying again at once would not help, so the leader is told to come back later.
                Some(Err(SweepError::Corrupt(error))) => {
                    tracing::error!(tenant = %slot.name, %error, "could not purge");
                    return Ok(Outcome::Purged { is_complete: false });
                }
                Some(Err(error)) => return Err(Error::unavailable(error)),
            }
            Ok(ended)
        });
        sweeping.await.map_err(Error::unavailable)?
    }

    pub(super) fn slot_of(&self, name: &TenantName, generation: Generation) -> Option<Arc<Slot>> {
        self.slot(name).filter(|slot| slot.generation == generation)
    }
}
