//! Writes a slot's attach index (rule 5), and reads heads for the leader.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use futures::FutureExt;
use tidewell_index::{
    AttachError, AttachOptions, Attached, BucketAdopted, Committer, Corruption, Force, IndexBudget,
    IndexError, attach, lookup, read_index,
};
use tidewell_protocol::control::{
    EAGER_HEARTBEAT_PERIOD, HEARTBEAT_PERIOD, Inspect, Obstacle, Outcome, Purpose,
};
use tidewell_types::{Error, IndexState, Receipt, TenantName};
use tokio::time::{Instant, sleep};

use super::outcome::{head_of, refused};
use super::slot::{Confirmed, Slot};
use super::{Host, Setback};

/// After this many, the leader is asked to revoke the owner that keeps committing.
const MOST_LOST_RACES: u32 = 3;
/// A larger cluster has no more attaches in flight than one of this size.
const SERVERS_AT_FULL_PACE: usize = 4;

impl Host {
    /// Paces the attaches that no request waits for, so that the restart of a whole cluster leaves the
    /// store and the leader free for the others.
    pub fn pace_attaches_among(&self, servers: usize) {
        let most = self.context.config.concurrent_attaches;
        let turns = servers.div_ceil(SERVERS_AT_FULL_PACE).clamp(1, most);
        self.turns_per_attach.store(turns as u32, Relaxed);
    }

    /// Resolves once an attach has found that the bucket is another cluster's. No later attach can
    /// succeed, and each would leave an index, so the server should exit.
    pub async fn bucket_adopted(&self) -> BucketAdopted {
        // This first check spares the first attaches a download of the label.
        _ = self.label.check(&self.context.store).await;
        self.label.adopted().await
    }

    /// Gives the answer to the leader's order in either case.
    pub(super) async fn verify_and_attach(
        &self,
        slot: &Slot,
    ) -> Result<(Confirmed, Outcome), Outcome> {
        let verified = self.verified_sources.lock().remove(&slot.name);
        let verified = match &slot.restores {
            Some(source) => {
                Some(Box::pin(self.verify_source(slot, source, verified)).await.map_err(refused)?)
            }
            None => None,
        };
        let attached = self.attach_in_turn(slot).await;
        // A forced generation must be a recent time, which none would be after a long verification.
        if let (Some(source), Err(Outcome::Superseded { .. })) = (verified, &attached) {
            self.verified_sources.lock().insert(slot.name.clone(), source);
        }
        attached
    }

    async fn attach_in_turn(&self, slot: &Slot) -> Result<(Confirmed, Outcome), Outcome> {
        let hurried = async {
            slot.wanted.notified().await;
            self.hurried_turns.acquire().await
        };
        let _turn = tokio::select! {
            biased;
            turn = self.attach_turns.acquire_many(self.turns_per_attach.load(Relaxed)) => turn,
            turn = hurried => turn,
        };
        if let Some(obstacle) =
            self.obstacle_to_newcomers().filter(|_| slot.purpose != Purpose::Remove)
        {
            return Err(Outcome::Blocked(obstacle));
        }
        match self.try_to_attach(slot).await {
            Ok(confirmed) => Ok(confirmed),
            Err(error) => Err(self.describe_failure(&slot.name, error).await),
        }
    }

    async fn try_to_attach(&self, slot: &Slot) -> Result<(Confirmed, Outcome), AttachError> {
        let store = &self.context.store;
        let setback = self.setbacks.lock().get(&slot.name).copied();
        if setback == Some(Setback::LateDamage)
            && slot.force.is_none()
            && let Err(IndexError::Corrupt(damage)) = read_index(store, &slot.name).await
        {
            return Err(damage.into());
        }
        let force = |etag| Force { etag: Some(etag).filter(|etag: &&str| !etag.is_empty()) };
        let consent = |head| self.confirm_order(slot, head).boxed();
        let last_root = slot.last_root.lock().take().and_then(|it| it.decode());
        let options = AttachOptions {
            last_root: last_root.as_deref(),
            consent: Some(&consent),
            label: Some(&self.label),
            receipts: &slot.receipts,
            budget: self.index_budget(slot),
            force: slot.force.as_deref().map(force),
            most_lost_races: Some(MOST_LOST_RACES),
        };
        let attached = attach(store, &slot.name, slot.generation, options).await?;
        self.setbacks.lock().remove(&slot.name);

        let is_named = |id| attached.named_successor() == Some(id);
        slot.is_successor.store(slot.expected_as.get().copied().is_some_and(is_named), SeqCst);
        let header = attached.header();
        let is_damaged = header.state == IndexState::Damaged;
        self.receipts().record(header, if is_damaged { &[] } else { &slot.receipts });
        let replaced_released = attached.replaced_released();
        let outcome = Outcome::Attached { head: head_of(header), replaced_released };
        match slot.purpose == Purpose::Serve && header.state == IndexState::Live {
            true => Ok((Confirmed::Loaded(self.load(slot, attached).await?), outcome)),
            false => Ok((Confirmed::Waiting(attached), outcome)),
        }
    }

    /// Resolves once the leader that ordered the attach is known to have led after `head` was written.
    ///
    /// A late order must not displace an owner that a later leader has chosen. The order of a move has
    /// the head's receipt, and a new session ends the slot.
    async fn confirm_order(&self, slot: &Slot, head: Receipt) {
        if !slot.has_leaders_receipt || slot.receipts.contains(&head) || slot.force.is_some() {
            return;
        }
        let read = Instant::now();
        let _eagerly = self.hurry_heartbeats();
        while !self.shared_lease.was_renewed_after(read) {
            sleep(EAGER_HEARTBEAT_PERIOD.max(read.elapsed() / 8).min(HEARTBEAT_PERIOD)).await;
        }
    }

    /// A server that is stopping opens no attachment, so the leader must look for another.
    pub(super) fn obstacle_to_newcomers(&self) -> Option<Obstacle> {
        let why = || "the server is stopping".into();
        self.is_shutting_down
            .load(SeqCst)
            .then(|| Obstacle::NoRoom { why: why(), is_stopping: true })
    }

    pub(super) async fn load(
        &self,
        slot: &Slot,
        attached: Attached,
    ) -> Result<Box<Committer>, AttachError> {
        let loaded = attached.with_chunks(self.context.kept_chunks(&slot.name)).load().await;
        if matches!(loaded, Err(AttachError::Corrupt(_))) {
            self.setbacks.lock().insert(slot.name.clone(), Setback::LateDamage);
        }
        loaded.map(Box::new)
    }

    pub(super) fn index_budget(&self, slot: &Slot) -> Option<IndexBudget<'_>> {
        let was_refused = self.setbacks.lock().get(&slot.name) == Some(&Setback::NoRoom);
        match slot.purpose {
            Purpose::Remove => None,
            _ if was_refused => Some(self.context.index_budget_of_last_resort(&slot.name)),
            _ => Some(self.context.index_budget_for_newcomer()),
        }
    }

    async fn describe_failure(&self, name: &TenantName, error: AttachError) -> Outcome {
        match error {
            AttachError::Superseded { stored } => Outcome::Superseded { stored },
            AttachError::Contended => Outcome::Contended,
            AttachError::HeadChanged => refused(Error::conflict(error)),
            AttachError::Adopted(error) => refused(Error::unavailable(error)),
            AttachError::NoRoom(error) => {
                tracing::warn!(tenant = %name, %error, "could not attach");
                self.context.metrics.refused_attaches.inc();
                self.setbacks.lock().insert(name.clone(), Setback::NoRoom);
                Outcome::Blocked(Obstacle::NoRoom {
                    why: error.refusal().message,
                    is_stopping: false,
                })
            }
            AttachError::Corrupt(error) => {
                tracing::error!(tenant = %name, %error, "could not attach");
                // With a wrong ETag a forced change is only refused, so one try is enough.
                let found = lookup(&self.context.store, name, &[]).await;
                blocked_by(error, found.ok().and_then(|found| found.etag))
            }
        }
    }

    /// Reads a name's head, and tests it against the receipts (rules 10 and 14). It writes nothing.
    pub async fn inspect(&self, order: Inspect) -> Result<Outcome, Error> {
        let Inspect { tenant, mut receipts } = order;
        receipts.extend(self.receipts().of(&tenant));
        let found = lookup(&self.context.store, &tenant, &receipts).await;
        let found = found.map_err(Error::unavailable)?;
        Ok(match found.head {
            Ok(header) => Outcome::Read(header.as_ref().map(head_of)),
            Err(corruption) => blocked_by(corruption, found.etag),
        })
    }
}

fn blocked_by(corruption: Corruption, etag: Option<String>) -> Outcome {
    let is_damage = corruption.is_damage();
    let why = corruption.refusal().message;
    Outcome::Blocked(match is_damage {
        true => Obstacle::Corrupt { why, etag: etag.unwrap_or_default() },
        false => Obstacle::Format { why },
    })
}
