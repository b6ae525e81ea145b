//! Lends memory to an append that does not fit in the budget for log, and to one at a time.
//!
//! The largest append can take over 200 MB as a memtable, and the least budget for log is 90 MB. It can
//! be neither split nor refused. To wait until the budget is empty would not be enough, and would stop
//! every other writer. So its memory is counted apart, and the other tenants go on with the whole
//! budget. The cache gives way, as it does for all log. What clients keep does not give way, so a
//! loan also waits until the process has room for it. If that takes long, the append is
//! [written through](crate::write::write_through), which needs a far smaller loan.
//!
//! A loan covers a memtable that holds only that append, and then any layers that wait in its place.
//! Tenants get loans in the order in which they first asked. A tenant keeps its place between
//! attempts, so that a writer which waits briefly, or is slow to send again, is not passed by those which wait long.
//! One whose turn has come, but for which the process has no room even so, soon goes to the back of the line.
//!
//! A memtable's log has been acknowledged, so its loan cannot be taken back if its upload is stuck. Such
//! a loan becomes *overdue*, and one other append at a time may then be written through beside it. That
//! needs measured room for both, and a store that takes writes. In an outage a second loan would save
//! nothing, and the memory that it kept would cut the budget for every tenant's log.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_cache::EXTENT_BYTES;
use tidewell_resources::Meter;
use tidewell_types::TenantName;
use tokio::time::Instant;

/// A tenant that has not asked for this long is passed until it asks again...
const WAITED_FOR: Duration = Duration::from_secs(5);
/// ...and loses its place after this long, in which the slowest sender can repeat the largest append.
const PLACE_KEPT_FOR: Duration = Duration::from_secs(4 * 3600);
/// The first in line waits this long for the process to have room. Then it is written through, or
/// else lets the others try.
const ROOM_AWAITED_FOR: Duration = Duration::from_secs(2);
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
    /// The room that is kept for that append while its loan is overdue, and otherwise 0.
    pub overdue_reserve: Meter,
    /// As `layer_bytes`, for the append that is written through beside an overdue loan.
    second_layer_bytes: Arc<AtomicU64>,
    queue: Mutex<VecDeque<Place>>,
}

/// What a loan is asked for.
#[derive(Clone, Copy)]
pub enum Wanted {
    /// For an append that takes so many bytes in a memtable, or else to write it through after a wait.
    Memtable(u64),
    /// To write it through after the same wait, in which it may find room in the budgets for log.
    LaterWriteThrough,
    WriteThrough,
}

/// A tenant that wants a loan.
struct Place {
    tenant: TenantName,
    asked_at: Instant,
    /// Since when it has lacked nothing but room.
    turn_began: Option<Instant>,
}

/// The right to charge [`Overdraft::memory`], or to write an append through, until this is dropped.
pub struct Loan {
    /// Set if it is too small for a memtable.
    pub is_written_through: bool,
    /// Set if it was granted beside an overdue loan.
    pub is_second: bool,
    layer_bytes: Arc<AtomicU64>,
}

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

    /// Whether the process has room for an append of `log_bytes` to take `memory_bytes` as a memtable.
    /// It has none beside an overdue loan.
    pub fn has_room_for_memtable(&self, log_bytes: u64, memory_bytes: u64) -> bool {
        // Its entries are among what the process keeps already.
        let further_bytes = memory_bytes.saturating_sub(log_bytes);
        let is_overdue = self.overdue_reserve.bytes() > 0;
        self.room_bytes.lock().is_none_or(|room| !is_overdue && further_bytes <= room)
    }

    /// Gives `tenant` the loan for an append of `log_bytes`, if it is its turn and there is room, and
    /// otherwise a place.
    pub fn ask(
        &self,
        tenant: &TenantName,
        log_bytes: u64,
        wanted: Wanted,
        is_store_down: bool,
    ) -> Option<Loan> {
        let (mut queue, now) = (self.queue.lock(), Instant::now());
        queue.retain(|place| now - place.asked_at < PLACE_KEPT_FOR);
        match queue.iter_mut().find(|place| place.tenant == *tenant) {
            Some(place) => place.asked_at = now,
            None => {
                queue.push_back(Place { tenant: tenant.clone(), asked_at: now, turn_began: None })
            }
        }
        let first = queue.iter().position(|place| now - place.asked_at < WAITED_FOR)?;
        if queue[first].tenant != *tenant || self.second_layer_bytes.load(Relaxed) != 0 {
            return None;
        }
        let (is_second, room_bytes) =
            (self.layer_bytes.load(Relaxed) != 0, *self.room_bytes.lock());
        let room_bytes = match (is_second, self.overdue_reserve.bytes()) {
            (false, _) => room_bytes.unwrap_or(u64::MAX),
            (true, 0) => return None,
            (true, _) if is_store_down => return None,
            (true, reserve_bytes) => room_bytes?.saturating_sub(reserve_bytes),
        };
        let fits = !is_second
            && matches!(wanted, Wanted::Memtable(bytes) if self.has_room_for_memtable(log_bytes, bytes));
        if !fits {
            let has_waited = now - *queue[first].turn_began.get_or_insert(now) >= ROOM_AWAITED_FOR;
            let may_write_through = has_waited || matches!(wanted, Wanted::WriteThrough);
            if !may_write_through || write_through_bytes(log_bytes) > room_bytes {
                if has_waited {
                    let place = queue.remove(first)?;
                    queue.push_back(Place { turn_began: None, ..place });
                }
                return None;
            }
        }
        queue.remove(first);
        let layer_bytes = if is_second { &self.second_layer_bytes } else { &self.layer_bytes };
        // With its table, a layer of tiny records to scattered pages takes 19 bytes for 14 of log.
        layer_bytes.store(if fits { log_bytes + log_bytes / 5 * 2 } else { 1 }, Relaxed);
        Some(Loan { is_written_through: !fits, is_second, layer_bytes: layer_bytes.clone() })
    }

    /// Whether some other tenant is waiting for the loan.
    pub fn is_wanted_beside(&self, tenant: &TenantName) -> bool {
        self.queue
            .lock()
            .iter()
            .any(|it| it.tenant != *tenant && it.asked_at.elapsed() < WAITED_FOR)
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

/// The most that writing this much log through takes, beside the log itself. The order of its records
/// takes 4 bytes for 14 of log, and the rest is for one layer's table and the extents on their way.
pub fn write_through_bytes(log_bytes: u64) -> u64 {
    log_bytes / 3 + log_bytes.min(3 * EXTENT_BYTES)
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.layer_bytes.store(0, Relaxed);
    }
}
