//! Shares the placement between tasks, and saves it by group commit.
//!
//! [`Ledger::with`] returns nothing before everything that it could depend on
//! is saved. So no generation is ever heard of that a restart could hand out again. A change takes
//! effect in memory at once and is saved even if its caller goes away; while one batch is being
//! saved, the next collects. Records are replaced by key, so a batch is never larger than the whole.
//! Nothing at all is returned once the lease has run out.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::pin::pin;

use parking_lot::Mutex;
use tidewell_types::{Error, Revocation, RevocationId, ServerId, TenantName};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_64;

use crate::lease::LeaderLease;
use crate::placement::Placement;
use crate::records::{Records, ServerRecord, TenantRecord};
use crate::storage::{Storage, StorageError};

/// Names share this many bells, so that a waiter needs no registering and few wake in vain.
const BELLS: usize = 4096;
const MOST_WAITERS: usize = 50_000;

pub(crate) struct Ledger {
    state: Mutex<State>,
    /// The number of the last batch that is saved.
    saved: watch::Sender<u64>,
    batch_opened: Notify,
    touched: Notify,
    bells: Vec<Notify>,
    waiters: Semaphore,
    lease: LeaderLease,
    closed: CancellationToken,
}

struct State {
    placement: Placement,
    batch: Batch,
    /// The number that `batch` will have.
    open_batch: u64,
    /// The names that changed since [`Ledger::touched`] last returned.
    touched: BTreeSet<TenantName>,
}

#[derive(Default, PartialEq)]
struct Batch {
    tenants: BTreeMap<TenantName, TenantRecord>,
    servers: BTreeMap<ServerId, ServerRecord>,
    revocations: Vec<Revocation>,
    removed_revocations: Vec<RevocationId>,
}

impl Ledger {
    /// Once `closed` is cancelled, nothing more is saved and every wait fails.
    pub(crate) fn new(
        placement: Placement,
        lease: LeaderLease,
        closed: CancellationToken,
    ) -> Ledger {
        let state =
            State { placement, batch: Batch::default(), open_batch: 1, touched: BTreeSet::new() };
        Ledger {
            state: Mutex::new(state),
            saved: watch::Sender::new(0),
            batch_opened: Notify::new(),
            touched: Notify::new(),
            bells: (0..BELLS).map(|_| Notify::new()).collect(),
            waiters: Semaphore::new(MOST_WAITERS),
            lease,
            closed,
        }
    }

    /// Reads or changes the placement, and returns once all that `work` saw or did is saved.
    pub(crate) async fn with<T>(&self, work: impl FnOnce(&mut Placement) -> T) -> Result<T, Error> {
        let (result, batch) = self.apply(work);
        self.wait_until_saved(batch).await.map(|()| result)
    }

    /// Returns once the batch with this number is saved, if the controller still leads.
    pub(crate) async fn wait_until_saved(&self, batch: u64) -> Result<(), Error> {
        let mut saved = self.saved.subscribe();
        match self.closed.run_until_cancelled(saved.wait_for(|&saved| saved >= batch)).await {
            Some(Ok(_)) if self.lease.holds() => Ok(()),
            _ => Err(stopping()),
        }
    }

    /// Reads or changes the placement, and returns at once if the controller still leads. The
    /// result must not tell anybody of a generation that may be unsaved.
    pub(crate) fn without_waiting<T>(
        &self,
        work: impl FnOnce(&mut Placement) -> T,
    ) -> Result<T, Error> {
        let (result, _) = self.apply(work);
        (self.lease.holds() && !self.closed.is_cancelled()).then_some(result).ok_or_else(stopping)
    }

    /// Runs `work` unless the term ends first.
    pub(crate) async fn until_closed<T>(&self, work: impl Future<Output = T>) -> Result<T, Error> {
        self.closed.run_until_cancelled(work).await.ok_or_else(stopping)
    }

    /// Runs `check` whenever `name` changes, until it has an answer or the deadline has passed.
    pub(crate) async fn wait_for<T>(
        &self,
        name: &TenantName,
        deadline: Instant,
        mut check: impl FnMut(&mut Placement) -> Result<Option<T>, Error>,
    ) -> Result<T, Error> {
        loop {
            let changed = pin!(self.bell(name).notified());
            if let Some(answer) = self.with(&mut check).await?? {
                return Ok(answer);
            }
            let _waiter = (self.waiters.try_acquire())
                .map_err(|_| Error::overloaded("too many requests are waiting"))?;
            let woken = self.closed.run_until_cancelled(timeout_at(deadline, changed)).await;
            if woken.ok_or_else(stopping)?.is_err() {
                return Err(self.with(|placement| placement.explain_delay(name)).await?);
            }
        }
    }

    /// Waits for names to change, and takes them. For one caller only. Safe to cancel.
    pub(crate) async fn touched(&self) -> BTreeSet<TenantName> {
        self.touched.notified().await;
        mem::take(&mut self.state.lock().touched)
    }

    /// How many batches have been saved.
    pub(crate) fn commits(&self) -> u64 {
        *self.saved.borrow()
    }

    /// Saves batches until the ledger is closed. A failure closes it: memory is ahead for good.
    pub(crate) async fn keep_saving(&self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        let _close = self.closed.drop_guard_ref();
        while self.closed.run_until_cancelled(self.batch_opened.notified()).await.is_some() {
            if let Some((number, batch)) = self.seal_batch() {
                storage.save(batch).await?;
                self.saved.send_replace(number);
            }
        }
        Ok(())
    }

    /// Runs `work`, and says which batch must be saved before its result may be told.
    pub(crate) fn apply<T>(&self, work: impl FnOnce(&mut Placement) -> T) -> (T, u64) {
        let mut state = self.state.lock();
        let result = work(&mut state.placement);
        let touched = state.placement.take_touched();
        let bells = Vec::from_iter(touched.iter().map(|name| self.bell(name)));
        state.touched.extend(touched);
        let changed = state.placement.take_changed();
        state.batch.tenants.extend(changed.tenants);
        state.batch.servers.extend(changed.servers);
        state.batch.revocations.extend(changed.revocations);
        state.batch.removed_revocations.extend(changed.removed_revocations);
        let (is_sealed, open_batch) = (state.batch == Batch::default(), state.open_batch);
        // Waking a thread takes longer than most work does.
        drop(state);
        for bell in bells {
            bell.notify_waiters();
            self.touched.notify_one();
        }
        if is_sealed {
            return (result, open_batch - 1);
        }
        self.batch_opened.notify_one();
        (result, open_batch)
    }

    fn seal_batch(&self) -> Option<(u64, Records)> {
        let mut state = self.state.lock();
        if state.batch == Batch::default() {
            return None;
        }
        let Batch { tenants, servers, revocations, removed_revocations } =
            mem::take(&mut state.batch);
        let tenants = tenants.into_iter().collect();
        let servers = servers.into_iter().collect();
        state.open_batch += 1;
        Some((state.open_batch - 1, Records { tenants, servers, revocations, removed_revocations }))
    }

    fn bell(&self, name: &TenantName) -> &Notify {
        &self.bells[xxh3_64(name.as_str().as_bytes()) as usize % BELLS]
    }
}

fn stopping() -> Error {
    Error::unavailable("this controller has stopped leading")
}
