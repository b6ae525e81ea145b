//! Shares the placement between tasks, and saves it by group commit.
//!
//! Nothing that is learnt from the placement is returned before everything that it could depend on
//! is saved. So no generation is ever heard of that a restart could hand out again. A change takes
//! effect in memory at once and is saved even if its caller goes away; while one batch is being
//! saved, the next collects. Records are replaced by key, so a batch is never larger than the whole.
//! Nothing at all is returned once the lease has run out.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::pin::pin;

use parking_lot::Mutex;
use tidewell_types::{Error, ServerId, TenantName};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_64;

use crate::lease::Lease;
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
    stirred: Notify,
    bells: Vec<Notify>,
    waiters: Semaphore,
    lease: Lease,
    closed: CancellationToken,
}

struct State {
    placement: Placement,
    tenants: BTreeMap<TenantName, TenantRecord>,
    servers: BTreeMap<ServerId, ServerRecord>,
    /// The number that the batch in `tenants` and `servers` will have.
    open_batch: u64,
    /// The names that changed since [`Ledger::stirred`] last returned.
    stirred: BTreeSet<TenantName>,
}

impl Ledger {
    /// Once `closed` is cancelled, nothing more is saved and every wait fails.
    pub(crate) fn new(placement: Placement, lease: Lease, closed: CancellationToken) -> Ledger {
        let (tenants, servers, stirred) = Default::default();
        Ledger {
            state: Mutex::new(State { placement, tenants, servers, open_batch: 1, stirred }),
            saved: watch::Sender::new(0),
            batch_opened: Notify::new(),
            stirred: Notify::new(),
            bells: (0..BELLS).map(|_| Notify::new()).collect(),
            waiters: Semaphore::new(MOST_WAITERS),
            lease,
            closed,
        }
    }

    /// Reads or changes the placement, and returns once all that `work` saw or did is saved.
    pub(crate) async fn with<T>(&self, work: impl FnOnce(&mut Placement) -> T) -> Result<T, Error> {
        let (result, batch) = self.apply(work);
        let mut saved = self.saved.subscribe();
        match self.closed.run_until_cancelled(saved.wait_for(|&saved| saved >= batch)).await {
            Some(Ok(_)) if self.lease.holds() => Ok(result),
            _ => Err(stopping()),
        }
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

    /// Has the waiters for one name check again, after a change that is in no record.
    pub(crate) fn wake(&self, name: &TenantName) {
        self.bell(name).notify_waiters();
    }

    /// Has every waiter check again, after a change that is in no record.
    pub(crate) fn wake_everybody(&self) {
        self.bells.iter().for_each(Notify::notify_waiters);
    }

    /// Waits for names to change, and takes them. For one caller only. Safe to cancel.
    pub(crate) async fn stirred(&self) -> BTreeSet<TenantName> {
        self.stirred.notified().await;
        mem::take(&mut self.state.lock().stirred)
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
    fn apply<T>(&self, work: impl FnOnce(&mut Placement) -> T) -> (T, u64) {
        let mut state = self.state.lock();
        let result = work(&mut state.placement);
        let Records { tenants, servers } = state.placement.take_changed();
        for (name, record) in tenants {
            self.bell(&name).notify_waiters();
            self.stirred.notify_one();
            state.stirred.insert(name.clone());
            state.tenants.insert(name, record);
        }
        state.servers.extend(servers);
        if state.tenants.is_empty() && state.servers.is_empty() {
            return (result, state.open_batch - 1);
        }
        self.batch_opened.notify_one();
        (result, state.open_batch)
    }

    fn seal_batch(&self) -> Option<(u64, Records)> {
        let mut state = self.state.lock();
        if state.tenants.is_empty() && state.servers.is_empty() {
            return None;
        }
        let tenants = mem::take(&mut state.tenants).into_iter().collect();
        let servers = mem::take(&mut state.servers).into_iter().collect();
        state.open_batch += 1;
        Some((state.open_batch - 1, Records { tenants, servers }))
    }

    fn bell(&self, name: &TenantName) -> &Notify {
        &self.bells[xxh3_64(name.as_str().as_bytes()) as usize % BELLS]
    }
}

fn stopping() -> Error {
    Error::unavailable("this controller has stopped leading")
}
