//! The target's part in a planned move, if that loses its leader (rule 20).
//!
//! The leader says that a tenant is coming before it asks the owner to hand over. From then on the
//! target needs no further order: while it hears no leader, it watches the head for an index that
//! names it. It opens by itself once the old owner's last lease is over.
//!
//! That index names a session, and not a server. A process that has been replaced may still expect the
//! tenant from a move that was given up, and the leader could not ask it whether it has attached.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use tidewell_index::lookup;
use tidewell_protocol::control::{Attach, Expect, Purpose};
use tidewell_types::{Generation, SERVING_LEASE, SERVING_LEASE_WAIT, SuccessorId};
use tokio::time::sleep;
use tokio_util::sync::DropGuard;

use super::Host;
use super::slot::Slot;
use crate::state::writer::{AppendTurn, DurableOnly};

/// A tenant that may be handed over to this server. A registration or an attach ends it.
pub(super) struct Expected {
    generation: Generation,
    /// What the owner's last index will call this process.
    id: SuccessorId,
    _watching: DropGuard,
}

impl Host {
    /// Prepares to take a tenant over as soon as its owner has named the order's session.
    pub fn expect(self: &Arc<Self>, Expect { tenant, generation, session }: Expect) {
        let (mut all, id) = (self.expected.lock(), session.successor_id());
        // This may be a late copy of the order for an earlier move.
        if all.get(&tenant).is_some_and(|it| it.generation > generation) {
            return;
        }
        let wanted = self.stopped.child_token();
        let expected = Expected { generation, id, _watching: wanted.clone().drop_guard() };
        all.insert(tenant.clone(), expected);
        let order = Attach::new(tenant, generation, session, Purpose::Serve);
        let watch = self.clone().attach_once_named(order);
        self.context.background.spawn(wanted.run_until_cancelled_owned(watch));
    }

    /// Whether the attach of an expected tenant has yet to be confirmed. If so, that attachment does not
    /// open by itself for another lease.
    pub fn still_expects(&self, Expect { tenant, generation, session }: &Expect) -> bool {
        let id = session.successor_id();
        let is_meant = |it: &Expected| (it.generation, it.id) == (*generation, id);
        let is_expected = self.expected.lock().get(tenant).is_some_and(is_meant);
        let is_attaching =
            |slot: Arc<Slot>| slot.expected_as.get() == Some(&id) && !slot.is_confirmed();
        (is_expected || self.slot_of(tenant, *generation).is_some_and(is_attaching))
            // A late copy of the order may have renewed the expectation.
            && self.receipts().of(tenant).iter().all(|it| it.generation < *generation)
    }

    async fn attach_once_named(self: Arc<Self>, order: Attach) {
        loop {
            sleep(SERVING_LEASE).await;
            if self.shared_lease.is_running() {
                continue;
            }
            let found = Box::pin(lookup(&self.context.store, &order.tenant, &[])).await;
            match found.ok().and_then(|it| it.head.ok()).flatten() {
                Some(head) if head.generation >= order.generation => return,
                Some(head) if head.successor == Some(order.session.successor_id()) => break,
                _ => {}
            }
        }
        tracing::info!(tenant = %order.tenant, "finishing a move without the leader");
        self.slot_for(&order);
        self.prefetch_once_attached(&order.tenant);
    }

    /// Lets a new slot succeed the owner, if it is the one that was expected. The leader knows of no
    /// other that could open by itself, so a second try in the same generation does not count.
    pub(super) fn meet_expectation(&self, slot: &Slot) {
        let mut all = self.expected.lock();
        if all.get(&slot.name).is_some_and(|it| it.generation <= slot.generation)
            && let Some(expected) = all.remove(&slot.name)
            && (expected.generation, Purpose::Serve) == (slot.generation, slot.purpose)
        {
            _ = slot.expected_as.set(expected.id);
        }
    }

    /// Opens an attachment whose attach has replaced an index that names it, once the old owner can
    /// no longer answer (S6). It has no lease yet (S4).
    ///
    /// A leader that lives, and has lost touch with it, is about to fail it over. So until a leader
    /// lists it, it keeps no WAL that is not durable. The `turn` has kept writers from sending any early.
    pub(super) async fn open_as_successor(&self, slot: &Slot, mut turn: AppendTurn) {
        sleep(SERVING_LEASE_WAIT).await;
        let Some(tenant) = slot.tenant().cloned() else { return };
        let durable_only = Arc::new(DurableOnly);
        *turn = Arc::downgrade(&durable_only);
        slot.lease.open();
        drop(tenant.0.clone().spawn(|_| async move {
            tenant.0.writer.lease.listed().await;
            drop(durable_only);
            Ok(())
        }));
        // A shutdown flushes only the attachments that had opened when it began.
        if self.is_shutting_down.load(SeqCst) {
            self.end(slot);
        }
    }
}
