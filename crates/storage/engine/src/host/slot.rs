//! One attachment of a name, from the leader's order to its end.
//!
//! One task takes a slot through these steps, and the leader's calls only wait for their results:
//!
//! ```text
//! attach ─┬─▶ load the index ───────────────▶ a tenant, which answers once it has a lease
//!         └─▶ commit the leader's change ─┬─▶ a tenant, likewise
//!                                         └─▶ a tombstone, which is purged
//! ```
//!
//! No [`Tenant`] exists until a change is confirmed. So until then the attachment can take no log,
//! answer no request and pass no check (rule 11).

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join;
use tidewell_index::{Attached, Committer, HeadChecker, Sweeper};
use tidewell_protocol::control::{Attach, Commit, EncodedRoot, Outcome, Purpose, RestoreSource};
use tidewell_types::{Error, Generation, IndexState, Receipt, SuccessorId, TenantName};
use tokio::sync::{Notify, SetOnce};
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use super::Host;
use super::outcome::head_of;
use crate::state::attachment::Attachment;
use crate::state::lease::Lease;
use crate::state::writer::AppendTurn;
use crate::tenant::Tenant;

/// For this long after an attach, heartbeats ask for the first lease eagerly.
const EAGER_TIME: Duration = Duration::from_secs(3);
/// An attachment that gets neither a lease nor a change ends after this long. Its order may have
/// been delayed past the leader's detach, and nobody else would then end it.
pub(super) const UNUSED_LIFE: Duration = Duration::from_secs(60);

pub(super) struct Slot {
    pub name: TenantName,
    pub generation: Generation,
    pub purpose: Purpose,
    pub force: Option<String>,
    pub restores: Option<Box<RestoreSource>>,
    /// The attach takes it.
    pub last_root: parking_lot::Mutex<Option<EncodedRoot>>,
    /// What names this process, if a hand-over to this attachment was [expected](Host::expect).
    pub expected_as: OnceLock<SuccessorId>,
    /// Whether its attach has then replaced an index that names this process.
    pub is_successor: AtomicBool,
    /// The outcome of each order to hand over, by its id.
    pub hand_overs: parking_lot::Mutex<BTreeMap<u64, Arc<SetOnce<Outcome>>>>,
    /// The receipts that the attach tests.
    pub receipts: Vec<Receipt>,
    /// Whether any of them came with the order.
    pub has_leaders_receipt: bool,
    pub lease: Arc<Lease>,
    /// When the present session began, if the attachment has yet to be checked in it (S2).
    pub unchecked_since: parking_lot::Mutex<Option<Instant>>,
    /// A request is waiting, so the attach should not wait behind those that have none.
    pub wanted: Notify,
    pub attach_outcome: SetOnce<Outcome>,
    pub change: SetOnce<Box<Commit>>,
    pub change_outcome: SetOnce<Box<Outcome>>,
    /// It is set to `None` once it is certain that the slot will have no tenant.
    pub tenant: SetOnce<Option<Tenant>>,
    pub tombstone: OnceLock<(Sweeper, HeadChecker)>,
    /// Held during a sweep of the tombstone.
    pub purging: tokio::sync::Mutex<()>,
    /// Whether it is ending as ordered, and all its acknowledged log is durable.
    pub was_stopped: AtomicBool,
    pub ended: CancellationToken,
}

impl Slot {
    pub fn new(host: &Host, order: &Attach) -> Arc<Slot> {
        let mut receipts = host.receipts().of(&order.tenant);
        receipts.extend(&order.receipts);
        receipts.sort_unstable();
        receipts.dedup();
        Arc::new(Slot {
            name: order.tenant.clone(),
            generation: order.generation,
            purpose: order.purpose,
            force: order.force.clone(),
            restores: order.restores.clone(),
            last_root: order.last_root.clone().into(),
            expected_as: OnceLock::new(),
            is_successor: AtomicBool::new(false),
            hand_overs: Default::default(),
            receipts,
            has_leaders_receipt: !order.receipts.is_empty(),
            lease: Lease::unopened(host.shared_lease.clone()),
            unchecked_since: None.into(),
            wanted: Notify::new(),
            attach_outcome: SetOnce::new(),
            change: SetOnce::new(),
            change_outcome: SetOnce::new(),
            tenant: SetOnce::new_with((order.purpose == Purpose::Remove).then_some(None)),
            tombstone: OnceLock::new(),
            purging: tokio::sync::Mutex::default(),
            was_stopped: AtomicBool::new(false),
            ended: host.stopped.child_token(),
        })
    }

    pub fn tenant(&self) -> Option<&Tenant> {
        self.tenant.get()?.as_ref()
    }

    /// Whether the attach index has been confirmed.
    pub fn is_confirmed(&self) -> bool {
        matches!(self.attach_outcome.get(), Some(Outcome::Attached { .. }))
    }

    pub fn has_ended(&self) -> bool {
        self.lease.is_closed() || self.ended.is_cancelled()
    }
}

/// What a confirmed attach leaves to do.
pub(super) enum Confirmed {
    /// To serve the live tenant.
    Loaded(Box<Committer>),
    /// To wait for the leader's next step.
    Waiting(Attached),
}

impl Host {
    /// The life of a slot.
    pub(super) async fn occupy(self: Arc<Self>, slot: Arc<Slot>) {
        let committer = slot.ended.run_until_cancelled(Box::pin(self.establish(&slot))).await;
        let installed = committer.flatten().map(|it| self.install(&slot, *it));
        _ = slot.tenant.set(None);
        if let Some(turn) = installed
            && (slot.tenant().is_none() || self.gets_first_lease(&slot, turn).await)
        {
            slot.ended.cancelled().await;
        }
        self.end(&slot);
        if let Some(tenant) = slot.tenant().cloned()
            && tenant.0.lost_to.get() > Some(&slot.generation)
        {
            // The detach that will follow finds no slot, and so no layers to drop.
            self.evict_late_arrivals(&tenant);
            self.context.background.spawn(async move { tenant.evict().await });
        }
        self.vacate(&slot);
        if slot.is_confirmed() {
            self.receipts().note_departure(&slot.name, slot.generation);
        }
    }

    /// Attaches, and commits the leader's change if it orders one.
    async fn establish(self: &Arc<Self>, slot: &Arc<Slot>) -> Option<Box<Committer>> {
        let ((), attached) = join(self.warm_last_layers(slot), self.verify_and_attach(slot)).await;
        let attached = match attached {
            Ok((confirmed, outcome)) => {
                _ = slot.attach_outcome.set(outcome);
                match confirmed {
                    Confirmed::Loaded(committer) => return Some(committer),
                    Confirmed::Waiting(attached) => attached,
                }
            }
            Err(failure) => {
                // The leader may repeat the order as soon as it hears this, for another try.
                self.vacate(slot);
                _ = slot.attach_outcome.set(failure);
                return None;
            }
        };
        let may_open =
            slot.purpose == Purpose::Replace && attached.header().state == IndexState::Live;
        let order = tokio::select! {
            biased;
            order = timeout(UNUSED_LIFE, slot.change.wait()) => order.ok()?,
            true = self.gets_first_lease(slot, None), if may_open => {
                return self.load(slot, attached).await.ok();
            }
        };
        let (committer, outcome) = match self.commit_change(slot, attached, order).await {
            Ok(committer) => {
                let head = head_of(committer.index().header());
                (Some(committer), Outcome::Committed(head))
            }
            Err(failure) => (None, failure),
        };
        _ = slot.change_outcome.set(Box::new(outcome));
        committer
    }

    /// Starts the tenant, or keeps what the purge of a tombstone needs. A successor must take no WAL
    /// before it has opened, so this returns the turn of its appends.
    fn install(&self, slot: &Slot, committer: Committer) -> Option<AppendTurn> {
        if committer.index().header().state != IndexState::Live {
            _ = slot.tombstone.set((committer.sweeper(), committer.head_checker()));
            self.context.cache.reconcile(&slot.name, std::iter::empty());
            return None;
        }
        self.context.settle_index(&slot.name);
        let follows_other_tenant = slot.change_outcome.initialized()
            && committer.index().header().receipt().attach_number > 1;
        let attachment = Attachment::new(
            self.context.clone(),
            committer,
            slot.lease.clone(),
            slot.ended.clone(),
        );
        let take_turn = || attachment.writer.appending.clone().try_lock_owned();
        let turn = slot
            .is_successor
            .load(SeqCst)
            .then(|| take_turn().expect("nobody has the attachment yet"));
        let tenant = Tenant::start(attachment);
        self.adopt_standby_copies(&tenant);
        if follows_other_tenant {
            // This attach may have cut the purge of that tenant short.
            drop(tenant.0.spawn(|attachment| async move {
                Box::pin(attachment.writer.sweeper.purge()).await.map_err(Error::unavailable)
            }));
        }
        _ = slot.tenant.set(Some(tenant));
        turn
    }

    /// Has heartbeats sent eagerly, for as long as the result is kept.
    pub(super) fn hurry_heartbeats(&self) -> impl Drop {
        struct Counted<'a>(&'a Host);
        impl Drop for Counted<'_> {
            fn drop(&mut self) {
                self.0.awaiting_lease.send_modify(|count| *count -= 1);
            }
        }
        self.awaiting_lease.send_modify(|count| *count += 1);
        Counted(self)
    }

    /// Waits for the attachment to open, and returns whether it has.
    async fn gets_first_lease(&self, slot: &Slot, successors_turn: Option<AppendTurn>) -> bool {
        let wait = async {
            let counted = self.hurry_heartbeats();
            if let Some(turn) = successors_turn {
                let (opened, alone) = (slot.lease.opened(), self.open_as_successor(slot, turn));
                return tokio::select! { biased; () = opened => {}, () = alone => {} };
            }
            _ = timeout(EAGER_TIME, slot.lease.opened()).await;
            drop(counted);
            _ = timeout(UNUSED_LIFE, slot.lease.opened()).await;
        };
        Box::pin(slot.ended.run_until_cancelled(wait)).await;
        slot.lease.has_opened()
    }

    /// Resolves while a live tenant has just been attached, and waits for its first lease.
    pub async fn wants_first_lease(&self) {
        _ = self.awaiting_lease.subscribe().wait_for(|&count| count > 0).await;
    }
}
