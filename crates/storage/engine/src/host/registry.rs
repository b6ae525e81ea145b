//! Maps names to their [slots](super::slot), and finds the tenant that a request names.
//!
//! A name has at most one slot, and a slot is for one generation. A higher generation ends the slot
//! before it.

use std::collections::HashMap;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, PoisonError};
use std::time::Duration;

use crossbeam_utils::sync::{ShardedLockReadGuard, ShardedLockWriteGuard};
use foldhash::fast::FixedState;
use smallvec::SmallVec;
use tidewell_protocol::control::{Attach, Ended};
use tidewell_resources::prefetch_memory;
use tidewell_types::{Error, Generation, Incarnation, TenantName};
use tokio::time::timeout;

use super::Host;
use super::slot::Slot;
use crate::read::prefetch::{ExpectedRead, READS_AT_ONCE, prefetch_reads};
use crate::tenant::Tenant;
use crate::write::prefetch::prefetch_appends;

/// With a fixed hash, the order of tenants is the same in every run of a simulation.
pub(super) type Slots = HashMap<TenantName, Arc<Slot>, FixedState>;

impl Host {
    /// The tenant that a request names. If it is still being attached, that is hurried and waited
    /// for, up to `wait`.
    pub async fn find(
        &self,
        name: &TenantName,
        incarnation: Option<Incarnation>,
        generation: Option<Generation>,
        wait: Duration,
    ) -> Result<Tenant, Error> {
        let tenant = match self.attached(name) {
            Some(tenant) => tenant,
            None => Box::pin(self.wait_for_attach(name, wait)).await?,
        };
        tenant.named_as(incarnation, generation)
    }

    async fn wait_for_attach(&self, name: &TenantName, wait: Duration) -> Result<Tenant, Error> {
        let not_here = || Error::moved(format!("this server does not have {name}"));
        let slot = self.slot(name).ok_or_else(not_here)?;
        slot.wanted.notify_one();
        let attaching = |_| Error::unavailable(format!("{name} is still being attached"));
        timeout(wait, slot.tenant.wait()).await.map_err(attaching)?.clone().ok_or_else(not_here)
    }

    /// The tenant of that name, if it is attached already.
    pub fn attached(&self, name: &TenantName) -> Option<Tenant> {
        self.slots().get(name)?.tenant().cloned()
    }

    /// Hints that these reads are about to begin. It looks at the first [`READS_AT_ONCE`].
    pub fn prefetch_reads<'a>(&self, reads: impl Iterator<Item = ExpectedRead<'a>>) {
        let slots = self.slots();
        let reads: SmallVec<[_; READS_AT_ONCE]> = (reads.take(READS_AT_ONCE))
            .filter_map(|read| Some((&**slots.get(read.tenant)?, read)))
            .inspect(|(slot, _)| prefetch_memory(&slot.tenant))
            .collect();
        let reads = reads.into_iter().filter_map(|(slot, read)| Some((slot.tenant()?, read)));
        prefetch_reads(&SmallVec::<[_; READS_AT_ONCE]>::from_iter(reads));
    }

    /// Hints that appends to the tenants of these names are about to begin.
    pub fn prefetch_appends(&self, names: &[&str]) {
        let slots = self.slots();
        let found: SmallVec<[_; READS_AT_ONCE]> = (names.iter())
            .filter_map(|&name| slots.get(name))
            .inspect(|slot| prefetch_memory(&slot.tenant))
            .collect();
        let tenants = found.into_iter().filter_map(|slot| slot.tenant());
        prefetch_appends(&SmallVec::<[_; READS_AT_ONCE]>::from_iter(tenants));
    }

    /// Every tenant that is attached, in no order.
    pub fn tenants(&self) -> Vec<Tenant> {
        self.slots().values().filter_map(|slot| slot.tenant().cloned()).collect()
    }

    /// Whether an attach in this generation, or a higher one, has begun.
    pub fn has_slot(&self, name: &TenantName, generation: Generation) -> bool {
        self.slots().get(name).is_some_and(|slot| slot.generation >= generation)
    }

    /// Has the tenant that is being attached [prefetch](Tenant::prefetch) as soon as it can.
    pub fn prefetch_once_attached(&self, name: &TenantName) {
        let Some(slot) = self.slot(name) else { return };
        self.spawn(async move { drop(slot.tenant.wait().await.as_ref().map(Tenant::prefetch)) });
    }

    /// Whether no attach is under way.
    pub fn is_settled(&self) -> bool {
        self.slots().values().all(|slot| slot.tenant.initialized())
    }

    /// Notes that the last run of this server had the tenant, which may so take the last of the room.
    pub fn expect_back(&self, name: &TenantName) {
        self.context.residents.names.lock().insert(name.clone());
    }

    /// At most `most` of the attachments whose end has not been [reported](Host::mark_ends_reported).
    pub fn unreported_ends(&self, most: usize) -> Vec<Ended> {
        self.unreported_ends.lock().values().take(most).cloned().collect()
    }

    pub(super) fn has_unreported_stop(&self, name: &TenantName, generation: Generation) -> bool {
        let ends = self.unreported_ends.lock();
        ends.get(&(name.clone(), generation)).is_some_and(|it| it.was_stopped)
    }

    /// Notes that the leader has heard of these ends.
    pub fn mark_ends_reported(&self, reported: &[Ended]) {
        for Ended { tenant, generation, .. } in reported {
            self.unreported_ends.lock().remove(&(tenant.clone(), *generation));
        }
    }

    /// The name's slot, which is new unless it already had the order's generation or a higher one.
    pub(super) fn slot_for(self: &Arc<Self>, order: &Attach) -> Arc<Slot> {
        let is_current = |slot: &&Arc<Slot>| slot.generation >= order.generation;
        // The lock for writing holds up every request, so a repeated order does without it.
        if let Some(slot) = self.slots().get(&order.tenant).filter(is_current) {
            return slot.clone();
        }
        let new = Slot::new(self, order);
        let mut slots = self.slots_mut();
        if let Some(slot) = slots.get(&order.tenant).filter(is_current) {
            return slot.clone();
        }
        self.meet_expectation(&new);
        self.forwards.lock().remove(&order.tenant);
        // A renewal finds only the slots in the map, so the older one ends before the lock is free.
        if let Some(older) = slots.insert(order.tenant.clone(), new.clone()) {
            self.end(&older);
            self.evict_after_replacement(&older);
        }
        self.context.background.spawn(self.clone().occupy(new.clone()));
        new
    }

    /// Ends a slot's attachment. No request passes once this has returned.
    pub(super) fn end(&self, slot: &Slot) {
        // Whoever finds the lease closed under this lock finds the entry too.
        let mut last_opened = self.last_opened.lock();
        if slot.lease.close() && slot.is_confirmed() {
            let had_opened = slot.lease.has_opened();
            if had_opened {
                last_opened.insert(slot.name.clone(), slot.generation);
            }
            let (tenant, generation) = (slot.name.clone(), slot.generation);
            let was_stopped = slot.was_stopped.load(SeqCst);
            let ended = Ended { tenant: tenant.clone(), generation, had_opened, was_stopped };
            self.unreported_ends.lock().insert((tenant, generation), ended);
        }
        drop(last_opened);
        slot.ended.cancel();
    }

    /// Forgets a slot that has ended, unless another has taken its place.
    pub(super) fn vacate(&self, slot: &Arc<Slot>) {
        let mut slots = self.slots_mut();
        if slots.get(&slot.name).is_some_and(|current| Arc::ptr_eq(current, slot)) {
            slots.remove(&slot.name);
        }
    }

    pub(super) fn slot(&self, name: &TenantName) -> Option<Arc<Slot>> {
        self.slots().get(name).cloned()
    }

    pub(super) fn all_slots(&self) -> Vec<Arc<Slot>> {
        self.slots().values().cloned().collect()
    }

    pub(super) fn slots(&self) -> ShardedLockReadGuard<'_, Slots> {
        self.slots.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn slots_mut(&self) -> ShardedLockWriteGuard<'_, Slots> {
        self.slots.write().unwrap_or_else(PoisonError::into_inner)
    }
}
