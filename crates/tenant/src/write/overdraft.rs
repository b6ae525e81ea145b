//! Lends memory to an append that does not fit in the budget for log, and to one at a time.
//!
//! The largest append can take over 200 MB as a memtable, and the least budget for log is 90 MB. It can
//! be neither split nor refused. To wait until the budget is empty would not be enough, and would stop
//! every other writer. So its memory is counted apart, and the other tenants go on with the whole
//! budget. The cache gives way, as it does for all log. What clients keep does not give way, so a
//! loan also waits until the process has room for it.
//!
//! A loan covers a memtable that holds only that append, and then any layers that wait in its place.
//! Tenants get loans in the order in which they first asked. A tenant keeps its place between
//! attempts, so that a writer which waits briefly and retries is not passed by those which wait long.
//! One whose turn has come, but for which the process has no room, soon goes to the back of the line.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_memory::Meter;
use tidewell_types::{Error, Lsn, TenantName};
use tokio::time::{Instant, sleep};

use crate::state::attachment::Attachment;

/// A tenant that has not asked for this long loses its place.
const PLACE_KEPT_FOR: Duration = Duration::from_secs(5);
/// The first in line waits this long for the process to have room, and then lets the others try.
const ROOM_AWAITED_FOR: Duration = Duration::from_secs(2);
const REPAYMENT_POLL: Duration = Duration::from_millis(20);
/// A process that aims at less might never have room for the largest append, so it lends regardless.
const LEAST_AIM_BYTES: u64 = 400_000_000;

#[derive(Default)]
pub struct Overdraft {
    /// The memtable of the append that has the loan.
    pub memory: Meter,
    /// What that memtable has yet to take.
    pub promised: Meter,
    /// The most that the process could lend at its last measurement, if that bounds a loan.
    room_bytes: Mutex<Option<u64>>,
    /// The most that the layers of that append can take, or 0 while there is no loan.
    layer_bytes: Arc<AtomicU64>,
    queue: Mutex<VecDeque<Place>>,
}

/// A tenant that wants a loan.
struct Place {
    tenant: TenantName,
    asked_at: Instant,
    /// Since when it has lacked nothing but room.
    turn_began: Option<Instant>,
}

/// The right to charge [`Overdraft::memory`], until this is dropped.
pub struct Loan(Arc<AtomicU64>);

impl Overdraft {
    /// What no loan covers, of its own memory and of the `staged_bytes` of all layers that wait in
    /// memory. A loan ends before its memtable is freed if the attachment does.
    pub fn unlent_bytes(&self, staged_bytes: u64) -> u64 {
        match self.layer_bytes.load(Relaxed) {
            0 => self.memory.bytes() + staged_bytes,
            layer_bytes => staged_bytes.saturating_sub(layer_bytes),
        }
    }

    /// Notes that the process should take at most `aim_bytes`, and cannot free `kept_bytes` at will.
    pub fn record_measurement(&self, kept_bytes: u64, aim_bytes: u64) {
        // A loan is brief, so it may use about half of the margin that lies above the aim.
        let room_bytes = (aim_bytes + aim_bytes / 16).saturating_sub(kept_bytes);
        *self.room_bytes.lock() = (aim_bytes >= LEAST_AIM_BYTES).then_some(room_bytes);
    }

    /// Gives `tenant` the loan for an append of `log_bytes` that will take `memory_bytes`, if it is its
    /// turn and there is room, and otherwise a place.
    pub fn ask(&self, tenant: &TenantName, log_bytes: u64, memory_bytes: u64) -> Option<Loan> {
        let (mut queue, now) = (self.queue.lock(), Instant::now());
        queue.retain(|place| now - place.asked_at < PLACE_KEPT_FOR);
        match queue.iter_mut().find(|place| place.tenant == *tenant) {
            Some(place) => place.asked_at = now,
            None => {
                queue.push_back(Place { tenant: tenant.clone(), asked_at: now, turn_began: None })
            }
        }
        if queue[0].tenant != *tenant || self.layer_bytes.load(Relaxed) != 0 {
            return None;
        }
        // Its entries are among what the process keeps already.
        let more_bytes = memory_bytes.saturating_sub(log_bytes);
        if self.room_bytes.lock().is_some_and(|room_bytes| more_bytes > room_bytes) {
            if now - *queue[0].turn_began.get_or_insert(now) >= ROOM_AWAITED_FOR {
                queue[0].turn_began = None;
                queue.rotate_left(1);
            }
            return None;
        }
        queue.pop_front();
        // With its table, a layer of tiny records to scattered pages takes 19 bytes for 14 of log.
        self.layer_bytes.store(log_bytes + log_bytes / 5 * 2, Relaxed);
        Some(Loan(self.layer_bytes.clone()))
    }

    /// Notes that the append which has the loan will keep no layers in memory.
    pub fn cover_no_layers(&self) {
        self.layer_bytes.fetch_min(1, Relaxed);
    }

    /// Gives up the place of `tenant`, whose append no longer needs a loan.
    pub fn withdraw(&self, tenant: &TenantName) {
        self.queue.lock().retain(|place| place.tenant != *tenant);
    }
}

impl Loan {
    /// Keeps the loan for the append that ends at `end` until its memtable is freed, and its layers are
    /// saved or else fit in the budget. So one tenant's stuck upload need not stop other large appends.
    pub async fn repay(self, attachment: Arc<Attachment>, end: Lsn) -> Result<(), Error> {
        let context = &attachment.context;
        let fits = || context.needed_log_memory_bytes() <= context.needed_log_limit_bytes() / 2;
        while context.overdraft.memory.bytes() > 0
            || attachment.progress().durable.lsn < end && !fits()
        {
            sleep(REPAYMENT_POLL).await;
        }
        Ok(())
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.0.store(0, Relaxed);
    }
}
