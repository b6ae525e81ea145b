//! The memory budgets for requests that wait, and the one rule by which they admit a request.
//!
//! A request is admitted if its holder has no more of the budget than is still free. This is the
//! *dynamic threshold* that network switches use for their shared buffers (Choudhury and Hahne).
//! One flooding holder can take half of a budget and `n` of them `n / (n + 1)`, so a holder with
//! few waiting requests always finds room, and no list of active holders has to be kept. A holder
//! with none is admitted even to a full budget, up to a quarter beyond it. A cut takes nothing
//! back from a flood, so such a holder is also admitted beyond what two floods took before the cut.
//!
//! Reads that wait for log can fill their budget for as long as the store is down, and reads of earlier
//! positions must go on meanwhile. So the queues for the processor and the disk may hold up to a
//! quarter of that budget besides, by the same rule. What the budget itself refuses them is *spare room*, which
//! comes out of the quarter beyond it. The rule for the budget does not count spare room, so floods
//! that use both leave as much of the budget free as any others. Only the bound on the whole counts it.
//!
//! A backlog can fill the budgets faster than the cache can give way. So while the process waits for
//! memory to be reclaimed, a read is admitted only if its holder has nothing waiting. The log is not
//! refused for that reason, because a refused append must be sent again with all that follow it, and
//! reads wait for them. Its connections stop receiving instead.

use tidewell_resources::{Charge, Meter, PROCESS_MEMORY};

/// What a request is waiting for. Each kind has its own budget, so that none can crowd out another.
/// For example, reads that wait for log must leave room for the appends that bring it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitKind {
    /// A read that has not begun, and so has no buffers. It waits for its turn on the processor,
    /// for its position to be ingested, or for its tenant to be attached.
    QueuedRead,
    /// A read that waits for the disk or the store, a large read from its admission on, or the
    /// answer of either while that waits for its socket.
    ActiveRead,
    /// An append, a flush or a watch. The entries of a large append are not counted here, since one
    /// can be larger than this whole budget. They keep the lease under which they arrived.
    Log,
    /// A read that is ready, and queues in spare room because [`WaitKind::QueuedRead`] had none for it.
    /// This kind has no budget of its own: see [`WaitBudgets::has_spare_room_in_queues`].
    SpareRead,
    /// Whatever else a connection keeps for its socket: answers that were made at once, and requests
    /// that have yet to be looked at. A holder without room here is not refused, but its connections
    /// become [frugal](crate::wire::connection).
    Socket,
}

impl WaitKind {
    /// The kinds for which a request can be refused.
    pub const REFUSABLE: [WaitKind; 3] =
        [WaitKind::QueuedRead, WaitKind::ActiveRead, WaitKind::Log];

    /// Its label in metrics.
    pub fn label(self) -> &'static str {
        match self {
            WaitKind::QueuedRead | WaitKind::SpareRead => "queued_read",
            WaitKind::ActiveRead => "active_read",
            WaitKind::Log => "log",
            WaitKind::Socket => "socket",
        }
    }
}

/// The bytes that one holder, or the whole server, has of each budget. Clones share the counts.
#[derive(Clone, Default)]
pub struct Holdings {
    kinds: [Meter; WaitKind::Socket as usize + 1],
    /// The part of [`WaitKind::QueuedRead`] that waits for log or for an attach.
    unready: Meter,
}

impl Holdings {
    pub fn bytes(&self, kind: WaitKind) -> u64 {
        self.kinds[kind as usize].bytes()
    }

    /// The reads that wait for the processor or the disk, in the budget or in spare room.
    pub fn bytes_in_queues(&self) -> u64 {
        self.bytes(WaitKind::QueuedRead).saturating_sub(self.unready.bytes())
            + self.bytes(WaitKind::SpareRead)
    }

    /// The bytes of all requests that wait.
    pub fn bytes_of_requests(&self) -> u64 {
        WaitKind::REFUSABLE.map(|kind| self.bytes(kind)).iter().sum::<u64>()
            + self.bytes(WaitKind::SpareRead)
    }

    pub fn is_empty(&self) -> bool {
        self.kinds.iter().all(|meter| meter.bytes() == 0)
    }
}

/// Memory that counts against a budget and against its holder until this is dropped.
pub struct Reservation {
    _charges: [Charge; 2],
}

/// The server's budgets.
#[derive(Clone)]
pub struct WaitBudgets {
    /// The size of each one.
    limit_bytes: u64,
    used: Holdings,
}

impl WaitBudgets {
    pub fn new(limit_bytes: u64) -> WaitBudgets {
        WaitBudgets { limit_bytes, used: Holdings::default() }
    }

    pub fn used(&self) -> &Holdings {
        &self.used
    }

    /// Whether a holder may start another wait. Its bytes are looked up only if they can matter.
    pub fn has_room(&self, kind: WaitKind, held_bytes: impl FnOnce() -> u64) -> bool {
        let limit_bytes = PROCESS_MEMORY.allow(self.limit_bytes);
        self.has_room_while(PROCESS_MEMORY.awaits_reclaim(), limit_bytes, kind, held_bytes)
    }

    /// Whether a large read of `bytes` would leave small reads a part of the room below the bound. A
    /// few holders with one large read each would otherwise use all of it up.
    pub fn leaves_room_for_small_reads(&self, bytes: usize) -> bool {
        let limit_bytes = PROCESS_MEMORY.allow(self.limit_bytes);
        bytes as u64 + limit_bytes / 16 < self.bytes_below_bound(limit_bytes, WaitKind::ActiveRead)
            || self.used.bytes(WaitKind::ActiveRead) < limit_bytes / 2
    }

    /// Whether a holder with these [bytes in queues](Holdings::bytes_in_queues) may queue a read that
    /// is ready, although reads that wait for log have left it no room by [`WaitBudgets::has_room`].
    pub fn has_spare_room_in_queues(&self, held_bytes: u64) -> bool {
        let limit_bytes = PROCESS_MEMORY.allow(self.limit_bytes);
        let free_bytes = (limit_bytes / 4).checked_sub(self.used.bytes_in_queues());
        free_bytes.is_some_and(|free_bytes| held_bytes <= free_bytes)
            && (held_bytes == 0 || !PROCESS_MEMORY.awaits_reclaim())
            // Holders with nothing need that quarter too, so a flood leaves as much of it as it holds.
            // Floods that come one by one would still use it up, so a part is kept from them all.
            && held_bytes + limit_bytes / 16 < self.bytes_below_bound(limit_bytes, WaitKind::QueuedRead)
    }

    /// What is left below the bound that not even a holder with nothing may pass.
    fn bytes_below_bound(&self, limit_bytes: u64, kind: WaitKind) -> u64 {
        let spare_bytes = match kind {
            WaitKind::QueuedRead => self.used.bytes(WaitKind::SpareRead),
            _ => 0,
        };
        // A cut takes no spare room back, so that counts only against the bound without a cut.
        let uncut_bytes = (self.limit_bytes + self.limit_bytes / 4).saturating_sub(spare_bytes);
        let cut_bytes = limit_bytes.max(self.limit_bytes / 4 * 3) + limit_bytes / 4;
        cut_bytes.min(uncut_bytes).saturating_sub(self.used.bytes(kind))
    }

    /// `limit_bytes` is what a cut has left of the budget.
    fn has_room_while(
        &self,
        awaits_reclaim: bool,
        limit_bytes: u64,
        kind: WaitKind,
        held_bytes: impl FnOnce() -> u64,
    ) -> bool {
        let used_bytes = self.used.bytes(kind);
        // Any room admits a request of any size, so the bound is passed by at most one request for
        // each thread. Demanding room for the whole request would let small ones starve a large one.
        if self.bytes_below_bound(limit_bytes, kind) == 0 {
            return false;
        }
        if awaits_reclaim && matches!(kind, WaitKind::QueuedRead | WaitKind::ActiveRead) {
            return held_bytes() == 0;
        }
        used_bytes < limit_bytes / 2 || held_bytes() <= limit_bytes.saturating_sub(used_bytes)
    }

    pub fn reserve(&self, kind: WaitKind, holder: &Holdings, bytes: usize) -> Reservation {
        let charge = |holdings: &Holdings| holdings.kinds[kind as usize].charge(bytes as u64);
        Reservation { _charges: [charge(&self.used), charge(holder)] }
    }

    /// Marks bytes that `holder` has reserved as those of a read that waits for log or an attach.
    pub fn mark_unready(&self, holder: &Holdings, bytes: usize) -> Reservation {
        Reservation { _charges: [&self.used, holder].map(|it| it.unready.charge(bytes as u64)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
            let budgets = WaitBudgets::new(1_200_000);
            let holders = Vec::from_iter((0..floods).map(|_| Holdings::default()));
            let reservations = flood(&budgets, WaitKind::QueuedRead, &holders);
            assert_eq!(budgets.used().bytes(WaitKind::QueuedRead), expected_bytes);
            assert!(budgets.has_room(WaitKind::QueuedRead, || 50_000));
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
            while budgets.has_room(kind, || 0) && budgets.leaves_room_for_small_reads(bytes) {
                reservations.push(budgets.reserve(kind, &Holdings::default(), bytes));
            }
            assert!(budgets.used().bytes(kind) > 16_000_000);
            let newcomers = Vec::from_iter((0..1000).map(|_| Holdings::default()));
            assert_eq!(flood(&budgets, kind, &newcomers).len(), 1000);
        }
    }

    #[test]
    fn a_wait_for_the_reclaimer_refuses_further_reads_but_no_log() {
        let budgets = WaitBudgets::new(100_000);
        let admitted = |held| {
            WaitKind::REFUSABLE.map(|kind| budgets.has_room_while(true, 100_000, kind, || held))
        };
        assert_eq!(admitted(0), [true, true, true]);
        assert_eq!(admitted(1000), [false, false, true]);
    }

    #[test]
    fn what_a_flood_took_before_a_cut_does_not_shut_others_out() {
        for (kind, floods) in WaitKind::REFUSABLE.into_iter().flat_map(|it| [(it, 1), (it, 2)]) {
            let budgets = WaitBudgets::new(1_200_000);
            let holders = Vec::from_iter((0..floods).map(|_| Holdings::default()));
            let _reservations = flood(&budgets, kind, &holders);
            for awaits_reclaim in [false, true] {
                let admits = |held| budgets.has_room_while(awaits_reclaim, 300_000, kind, || held);
                assert!(admits(0) && !admits(holders[0].bytes(kind)));
            }
        }
    }

    /// Lets the holders take turns at the spare room until all of them are refused.
    fn flood_spare_room(budgets: &WaitBudgets, holders: &[Holdings]) -> Vec<Reservation> {
        let mut reservations = Vec::new();
        loop {
            let before = reservations.len();
            for holder in holders {
                if budgets.has_spare_room_in_queues(holder.bytes_in_queues()) {
                    reservations.push(budgets.reserve(WaitKind::SpareRead, holder, 1000));
                }
            }
            if reservations.len() == before {
                return reservations;
            }
        }
    }

    /// Floods with reads that wait for log.
    fn flood_unready(budgets: &WaitBudgets, holders: &[Holdings]) -> Vec<Reservation> {
        let kind = WaitKind::QueuedRead;
        let mut reservations = flood(budgets, kind, holders);
        reservations.extend(holders.iter().map(|it| budgets.mark_unready(it, it.bytes(kind) as _)));
        reservations
    }

    #[test]
    fn floods_of_spare_room_leave_some_to_holders_with_nothing_and_keep_the_bound() {
        let new = |count| Vec::from_iter((0..count).map(|_| Holdings::default()));
        for waiters in [100, 112] {
            let budgets = WaitBudgets::new(100_000);
            let _waits = flood_unready(&budgets, &new(waiters));
            let _spare = flood_spare_room(&budgets, &new(4));
            assert!(budgets.used().bytes(WaitKind::SpareRead) > 0);
            assert!(budgets.has_room(WaitKind::QueuedRead, || 0));
            let _late_waits = flood_unready(&budgets, &new(1000));
            assert!(flood_spare_room(&budgets, &new(1000)).is_empty());
            assert_eq!(budgets.used().bytes_of_requests(), 125_000);
        }
    }

    #[test]
    fn floods_of_spare_room_that_come_one_by_one_leave_some_to_holders_with_nothing() {
        let budgets = WaitBudgets::new(1_200_000);
        let holders = Vec::from_iter((0..20).map(|_| Holdings::default()));
        let _waits = Vec::from_iter(holders.chunks(1).map(|one| flood_unready(&budgets, one)));
        let _spare = Vec::from_iter(holders.chunks(1).map(|one| flood_spare_room(&budgets, one)));
        assert!(budgets.used().bytes(WaitKind::SpareRead) > 200_000);
        let newcomers = Vec::from_iter((0..70).map(|_| Holdings::default()));
        assert_eq!(flood(&budgets, WaitKind::QueuedRead, &newcomers).len(), 70);
    }

    #[test]
    fn spare_room_that_was_taken_before_a_cut_does_not_shut_others_out() {
        for floods in [2, 4] {
            let budgets = WaitBudgets::new(1_200_000);
            let holders = Vec::from_iter((0..floods).map(|_| Holdings::default()));
            let _reservations =
                (flood_unready(&budgets, &holders), flood_spare_room(&budgets, &holders));
            assert!(budgets.used().bytes(WaitKind::SpareRead) >= 200_000);
            assert!(budgets.has_room_while(false, 300_000, WaitKind::QueuedRead, || 0));
        }
    }

    #[test]
    fn holders_that_have_nothing_pass_a_budget_by_no_more_than_a_quarter() {
        let budgets = WaitBudgets::new(100_000);
        let holders = Vec::from_iter((0..1000).map(|_| Holdings::default()));
        assert_eq!(flood(&budgets, WaitKind::ActiveRead, &holders).len(), 125);
    }
}
