//! Finishes a planned move whose leader has gone silent after the target's attach (S6).
//!
//! The old owner is fenced by then, so only the target can serve. Servers do not talk to each other.
//! The old owner therefore leaves a *notice* of its end among the bucket's revocations, which a
//! server without a leader lists anyway.
//!
//! A leader may still believe that the target has not opened, and replace it with no flush. So a
//! target that opens on a notice saves the WAL that it has taken early before it answers anything,
//! and writes later appends through, until a leader calls that off.

use std::sync::atomic::Ordering::SeqCst;

use tidewell_index::write_revocation;
use tidewell_protocol::control::{NOTICE_DELAY, ORDER_LIMIT, Purpose};
use tidewell_types::{Error, Generation, Revocation};
use tokio::time::sleep;

use super::Host;
use super::slot::Slot;
use crate::tenant::Tenant;

impl Host {
    /// Gives notice that an attachment has ended after its hand-over, unless a leader is heard.
    pub(super) fn give_notice(&self, slot: &Slot) {
        if !slot.lease.has_opened() {
            return;
        }
        let notice = Revocation::notice(&slot.name, slot.generation);
        let (renewals, store) = (self.shared_lease.clone(), self.context.store.clone());
        self.spawn(async move {
            loop {
                sleep(NOTICE_DELAY).await;
                if renewals.is_running() || write_revocation(&store, &notice).await.is_ok() {
                    return;
                }
            }
        });
    }

    /// Opens the attachments whose predecessors' notices have been read. They have no lease yet (S4).
    pub(super) fn open_on_notices(&self) {
        let has_notice = |slot: &Slot| {
            let predecessor = Generation(slot.generation.0.saturating_sub(1));
            self.context.revocations.has_seen(&Revocation::notice(&slot.name, predecessor))
        };
        let slots = self.slots();
        let due = slots.values().filter(|slot| slot.may_open_on_notice() && has_notice(slot));
        let due = Vec::from_iter(due.cloned());
        drop(slots);
        for slot in due.iter().filter(|_| !self.is_shutting_down.load(SeqCst)) {
            if let Some(tenant) = self.write_appends_through(slot).and(slot.tenant()) {
                tracing::info!(tenant = %slot.name, "finishing a move without the leader");
                slot.lease.open_to_save();
                drop(tenant.0.spawn(|_| save_early_wal(tenant.clone())));
            }
        }
    }
}

/// Lets requests in once all WAL is durable, however long an outage of the store delays that.
async fn save_early_wal(tenant: Tenant) -> Result<(), Error> {
    while tenant.flush(None, ORDER_LIMIT).await.is_err() {
        tenant.0.check_live()?;
    }
    tenant.0.writer.lease.finish_saving();
    Ok(())
}

impl Slot {
    pub(super) fn may_open_on_notice(&self) -> bool {
        self.purpose == Purpose::Serve && !self.lease.has_opened() && self.tenant().is_some()
    }
}
