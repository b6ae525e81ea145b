//! The memory budgets for requests that wait, and the one rule by which they admit a request.
//!
//! A holder may have as much of a budget as is still free, as in a [`Pool`](tidewell_resources::Pool).
//! A request that finds no room is refused and not queued, so admitting one takes no lock.
//!
//! Floods that come one after another each take half of what is left, and a cut takes nothing back from
//! them. So each budget has a *reserve* of a further quarter, which is never cut, and of whose rest a
//! holder may have only a sixteenth.
//!
//! A read begins in the budget for the disk, and moves to that for the store when it turns out to need it.
//! The two share their memory, but the store has no part in the reserve. So however long the store
//! takes, reads of the disk have room, and what their holder has waiting for the store does not count against them.
//!
//! A backlog can fill the budgets faster than the cache can give way. So while the process waits for
//! memory to be reclaimed, a read is admitted only if its holder has nothing waiting. The log is not
//! refused for that reason, because a refused append must be sent again with all that follow it, and
//! reads wait for them. Its connections stop receiving instead.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tidewell_cache::StoreAdmission;
use tidewell_resources::PROCESS_MEMORY;

/// A holder may have this share of what is left of a budget and its reserve.
const RESERVE_SHARE: u64 = 16;

/// What a request is waiting for. Each kind has its own budget, so that none can crowd out another.
/// For example, reads that wait for log must leave room for the appends that bring it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitKind {
    /// A read that has not begun, and so has no buffers. It waits for its turn on the processor.
    QueuedRead,
    /// A read that waits for the disk, a large read from its admission on, or the
    /// answer of either while that waits for its socket.
    ActiveRead,
    /// A read that has had to wait for the store.
    StoreRead,
    /// An append, a flush or a watch. The entries of a large append are not counted here, since one
    /// can be larger than this whole budget. They keep the lease under which they arrived.
    Log,
    /// A read that waits for its position to be ingested, or for its tenant to be attached.
    EarlyRead,
    /// Whatever else a connection keeps: answers that were made at once, requests that have yet to be
    /// looked at, long lists of changed pages, and its table of tokens. A holder without room here is
    /// refused only such lists and further tokens, and its connections become [frugal](crate::wire::connection).
    Socket,
}

impl WaitKind {
    const ALL: [WaitKind; 6] = [
        Self::QueuedRead,
        Self::ActiveRead,
        Self::StoreRead,
        Self::Log,
        Self::EarlyRead,
        Self::Socket,
    ];
    /// The labels under which refusals are counted.
    pub const REFUSAL_LABELS: [&str; 3] = ["queued_read", "active_read", "log"];

    /// The number of its label, and what a client is told.
    pub fn refusal(self) -> (usize, &'static str) {
        match self {
            Self::QueuedRead | Self::EarlyRead => (0, "too many of this tenant's reads are queued"),
            Self::ActiveRead | Self::StoreRead | Self::Socket => {
                (1, "too many of this tenant's reads wait for the disk or the store")
            }
            Self::Log => (2, "too many of this tenant's appends, flushes and watches are waiting"),
        }
    }

    /// Its budget without and with the reserve. A queued read is a quarter as large as other waits.
    fn limits(self, usual_bytes: u64) -> [u64; 2] {
        let limit_bytes = match self {
            Self::QueuedRead => usual_bytes / 4,
            Self::Socket => usual_bytes / 4 * 3,
            // One caller's half must hold a stampede of 5,000 reads. Each thread can pass a bound by a request.
            Self::StoreRead => return [usual_bytes, usual_bytes - usual_bytes / 64],
            Self::ActiveRead | Self::Log | Self::EarlyRead => usual_bytes,
        };
        [limit_bytes, limit_bytes + limit_bytes / 4]
    }
}

/// The bytes that one holder, or the whole server, has of each budget. Clones share the counts.
#[derive(Clone, Default)]
pub struct Holdings(Arc<[AtomicU64; WaitKind::ALL.len()]>);

impl Holdings {
    pub fn bytes(&self, kind: WaitKind) -> u64 {
        self.0[kind as usize].load(Relaxed)
    }

    /// The bytes of all requests that wait.
    pub fn bytes_of_requests(&self) -> u64 {
        let kinds = WaitKind::ALL.into_iter().filter(|&kind| kind != WaitKind::Socket);
        kinds.map(|kind| self.bytes(kind)).sum()
    }

    pub fn is_empty(&self) -> bool {
        WaitKind::ALL.iter().all(|&kind| self.bytes(kind) == 0)
    }
}

/// Memory that counts against a budget and against its holder until this is dropped.
pub struct Reservation {
    counted_in: [Holdings; 2],
    kind: WaitKind,
    bytes: u64,
}

impl Reservation {
    pub fn bytes(&self) -> usize {
        self.bytes as usize
    }
}

/// The memory of a read that has begun.
pub struct BegunRead {
    /// As in [`WaitBudgets`].
    usual_bytes: u64,
    reservation: Mutex<Reservation>,
}

impl StoreAdmission for BegunRead {
    fn admit(&self) -> bool {
        let (held, kind) = (&mut *self.reservation.lock(), WaitKind::StoreRead);
        if held.kind == kind {
            return true;
        }
        let [used, holder] = &held.counted_in;
        let budgets = WaitBudgets { usual_bytes: self.usual_bytes, used: used.clone() };
        let has_room = budgets.has_room(kind, || holder.bytes(kind));
        if has_room {
            *held = budgets.reserve(kind, holder, held.bytes());
        }
        has_room
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        for Holdings(counts) in &self.counted_in {
            counts[self.kind as usize].fetch_sub(self.bytes, Relaxed);
        }
    }
}

/// The server's budgets.
#[derive(Clone)]
pub struct WaitBudgets {
    /// The size of most of them.
    usual_bytes: u64,
    used: Holdings,
}

impl WaitBudgets {
    pub fn new(usual_bytes: u64) -> WaitBudgets {
        WaitBudgets { usual_bytes, used: Holdings::default() }
    }

    /// What all budgets and reserves of that size hold when they are full.
    pub fn most_bytes(usual_bytes: u64) -> u64 {
        let kinds = WaitKind::ALL.into_iter().filter(|&kind| kind != WaitKind::StoreRead);
        kinds.map(|kind| kind.limits(usual_bytes)[1]).sum()
    }

    pub fn used(&self) -> &Holdings {
        &self.used
    }

    /// Whether a holder may start another wait. Its bytes are looked up only if they can matter.
    pub fn has_room(&self, kind: WaitKind, held_bytes: impl FnOnce() -> u64) -> bool {
        let allow = |bytes| PROCESS_MEMORY.allow(bytes);
        self.has_room_while(PROCESS_MEMORY.awaits_reclaim(), allow, kind, held_bytes)
    }

    /// Whether a holder may come to have `held_bytes`, for something that may be larger than a budget.
    pub fn has_room_for(&self, kind: WaitKind, held_bytes: u64) -> bool {
        held_bytes <= kind.limits(self.usual_bytes)[0] / 2 && self.has_room(kind, || held_bytes)
    }

    /// Any room admits a request of any size, so a bound is passed by at most one request for each thread.
    fn has_room_while(
        &self,
        awaits_reclaim: bool,
        allow: impl FnOnce(u64) -> u64,
        kind: WaitKind,
        held_bytes: impl FnOnce() -> u64,
    ) -> bool {
        let lent_bytes = match kind {
            WaitKind::ActiveRead => self.used.bytes(WaitKind::StoreRead),
            _ => 0,
        };
        // Four fifths of what is lent come from the budget, and the rest from its reserve.
        let [limit_bytes, bound_bytes] =
            kind.limits(self.usual_bytes.saturating_sub(lent_bytes / 5 * 4));
        let used_bytes = self.used.bytes(kind);
        if used_bytes >= bound_bytes {
            return false;
        }
        if awaits_reclaim && !matches!(kind, WaitKind::Log | WaitKind::Socket) {
            return held_bytes() == 0;
        }
        let free_bytes = allow(limit_bytes).saturating_sub(used_bytes);
        let allowance_bytes = free_bytes.max((bound_bytes - used_bytes) / RESERVE_SHARE);
        used_bytes <= allowance_bytes || held_bytes() <= allowance_bytes
    }

    /// Lets a read that has an [active](WaitKind::ActiveRead) `reservation` move to the budget for the store.
    pub fn begin_read(&self, reservation: Reservation) -> BegunRead {
        BegunRead { usual_bytes: self.usual_bytes, reservation: Mutex::new(reservation) }
    }

    pub fn reserve(&self, kind: WaitKind, holder: &Holdings, bytes: usize) -> Reservation {
        let counted_in = [self.used.clone(), holder.clone()];
        for Holdings(counts) in &counted_in {
            counts[kind as usize].fetch_add(bytes as u64, Relaxed);
        }
        Reservation { counted_in, kind, bytes: bytes as u64 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn holders(count: usize) -> Vec<Holdings> {
        (0..count).map(|_| Holdings::default()).collect()
    }

    /// Lets the holders take turns to reserve a kilobyte until all of them are refused.
    fn flood(budgets: &WaitBudgets, kind: WaitKind, holders: &[Holdings]) -> Vec<Reservation> {
        let mut reservations = Vec::new();
        loop {
            let before = reservations.len();
            for holder in holders {
                if budgets.has_room(kind, || holder.bytes(kind)) {
                    reservations.push(budgets.reserve(kind, holder, 1000));
                }
            }
            if reservations.len() == before {
                return reservations;
            }
        }
    }

    #[test]
    fn any_number_of_floods_leaves_room_for_a_newcomer_and_in_the_other_budgets() {
        for (floods, expected_bytes) in [(1, 601_000), (2, 801_000), (11, 1_101_000)] {
            let (budgets, holders) = (WaitBudgets::new(1_200_000), holders(floods));
            let reservations = flood(&budgets, WaitKind::EarlyRead, &holders);
            assert_eq!(budgets.used().bytes(WaitKind::EarlyRead), expected_bytes);
            assert!(budgets.has_room(WaitKind::EarlyRead, || 50_000));
            assert!(budgets.has_room(WaitKind::Log, || holders[0].bytes(WaitKind::Log)));
            drop(reservations);
            assert!(budgets.used().is_empty() && holders.iter().all(Holdings::is_empty));
        }
    }

    #[test]
    fn many_holders_with_one_large_read_each_leave_room_for_small_reads() {
        let (budgets, kind) = (WaitBudgets::new(16_000_000), WaitKind::ActiveRead);
        for bytes in [300_000, 2_600_000] {
            let mut reservations = Vec::new();
            while budgets.has_room(kind, || bytes as u64 / 2) {
                reservations.push(budgets.reserve(kind, &Holdings::default(), bytes));
            }
            assert!(budgets.used().bytes(kind) + bytes as u64 > 16_000_000);
            let newcomers = holders(1000);
            let _small_reads = flood(&budgets, kind, &newcomers);
            assert!(!newcomers.iter().any(Holdings::is_empty));
        }
    }

    #[test]
    fn a_wait_for_the_reclaimer_refuses_further_reads_but_no_log() {
        let budgets = WaitBudgets::new(100_000);
        let admitted =
            |held| WaitKind::ALL.map(|kind| budgets.has_room_while(true, |all| all, kind, || held));
        assert_eq!(admitted(0), [true; 6]);
        assert_eq!(admitted(1000), [false, false, false, true, false, true]);
    }

    #[test]
    fn what_floods_took_before_a_cut_does_not_shut_others_out() {
        for (kind, floods) in WaitKind::ALL.into_iter().flat_map(|it| [(it, 1), (it, 8)]) {
            let (budgets, holders) = (WaitBudgets::new(1_200_000), holders(floods));
            let _reservations = flood(&budgets, kind, &holders);
            let admits = |awaits_reclaim, held| {
                budgets.has_room_while(awaits_reclaim, |all| all / 4, kind, || held)
            };
            assert!(admits(true, 0) && admits(false, 5000));
            assert!(
                !admits(true, holders[0].bytes(kind)) && !admits(false, holders[0].bytes(kind))
            );
        }
    }

    #[test]
    fn fifty_floods_that_come_one_by_one_leave_a_small_server_room_for_a_modest_holder() {
        let (budgets, kind) = (WaitBudgets::new(16_000_000), WaitKind::EarlyRead);
        let _floods = Vec::from_iter(holders(50).chunks(1).map(|one| flood(&budgets, kind, one)));
        assert!(budgets.has_room(kind, || 10_000));
    }

    #[test]
    fn modest_holders_pass_a_budget_by_no_more_than_a_quarter() {
        let budgets = WaitBudgets::new(100_000);
        assert_eq!(flood(&budgets, WaitKind::ActiveRead, &holders(1000)).len(), 125);
    }
}
