//! Judges retention by the true time, and `lsn-at` by the times that entries can have been given.

use std::cell::Cell;
use std::ops::RangeInclusive;

use tidewell_protocol::http::LsnAt;
use tidewell_types::Lsn;

use super::history::{EntryTime, Point};
use super::{Id, Tenant};
use crate::tally::{count, demand, fail};
use crate::world;

thread_local! {
    /// The most that any server's wall clock has been wrong by in this run, each way.
    static MOST_BEHIND_MS: Cell<u64> = const { Cell::new(0) };
    static MOST_AHEAD_MS: Cell<u64> = const { Cell::new(0) };
    static WAS_SUSPENDED: Cell<bool> = const { Cell::new(false) };
}

/// Notes that a server's monotonic clock has stood still, which the protocol assumes that none does.
/// Leases are measured on that clock, and so is the time that a listing takes (rule 2).
pub fn suspended() {
    WAS_SUSPENDED.set(true);
    super::excuse_replaced_owners();
}

pub fn was_suspended() -> bool {
    WAS_SUSPENDED.get()
}

/// Notes that a server's wall clock is now so many seconds ahead.
pub fn server_clock_stepped(skew_seconds: i64) {
    let most = if skew_seconds < 0 { &MOST_BEHIND_MS } else { &MOST_AHEAD_MS };
    most.set(most.get().max(1000 * skew_seconds.unsigned_abs()));
}

pub fn has_server_clock_stepped() -> bool {
    MOST_BEHIND_MS.get() + MOST_AHEAD_MS.get() > 0
}

/// Each durable position of one tenant, with the true Unix millisecond at which its commit landed.
#[derive(Clone, Default)]
pub struct Landings(Vec<(Lsn, u64)>);

impl Landings {
    pub fn committed(&mut self, durable: Lsn) {
        self.0.push((durable, world::unix_ms()));
    }

    /// Those of a history that is cut at `lsn`.
    pub fn up_to(&self, lsn: Lsn) -> Landings {
        let kept = self.0.iter().take(self.0.partition_point(|(durable, _)| *durable < lsn) + 1);
        Landings(kept.map(|&(durable, landed)| (durable.min(lsn), landed)).collect())
    }

    /// The position that has truly been durable for so many seconds.
    pub fn durable_for(&self, seconds: u64) -> Lsn {
        let is_old_enough = |landed: u64| landed + 1000 * seconds <= world::unix_ms();
        self.0.iter().rfind(|(_, landed)| is_old_enough(*landed)).map_or(Lsn(0), |(lsn, _)| *lsn)
    }

    fn landing_of(&self, lsn: Lsn) -> Option<u64> {
        self.0.get(self.0.partition_point(|(durable, _)| *durable < lsn)).map(|(_, landed)| *landed)
    }
}

impl Tenant {
    /// Judges the answer of `lsn-at` for `unix_ms`, which was asked for when `saved` was durable.
    ///
    /// No entry up to the answer may be dated later, and no saved entry after it may be dated that early.
    pub fn found_at(&self, id: &Id, unix_ms: u64, saved: Lsn, found: LsnAt) {
        let unattached = || fail("Fencing", format!("{id} gave {found:?} before that was stored"));
        let owner = self.owners.get(&found.generation).unwrap_or_else(unattached);
        let above = |end, lsn| {
            self.history.lineage(end).take_while(move |&entry| self.history.mark(entry).lsn > lsn)
        };
        let is_early_enough =
            |end| above(end, self.horizon).all(|entry| *self.times_of(entry).start() <= unix_ms);
        demand!(
            found.exact
                && self.history.meanings(owner.head, found.lsn).into_iter().any(is_early_enough),
            "Times",
            "lsn-at gave {found:?} of {id} for {unix_ms}, which includes a later entry"
        );
        let mut left_out = above(self.history.at(self.durable, saved), found.lsn);
        demand!(
            left_out.all(|entry| {
                self.history.mark(entry).lsn > owner.saved || *self.times_of(entry).end() > unix_ms
            }),
            "Times",
            "lsn-at gave {found:?} of {id} for {unix_ms}, which leaves out an entry of that time"
        );
        count("done: answers of lsn-at checked");
        if has_server_clock_stepped() {
            count("reached: lsn-at answered after a clock had stepped");
        }
    }

    /// The times that an entry can have. A server dates it between its sending and its commit.
    fn times_of(&self, entry: Point) -> RangeInclusive<u64> {
        match self.history.time(entry) {
            EntryTime::Given(unix_ms) => unix_ms..=unix_ms,
            EntryTime::Any => 0..=u64::MAX,
            EntryTime::Sent(unix_ms) => {
                let landed = self.landings.landing_of(self.history.mark(entry).lsn);
                unix_ms - MOST_BEHIND_MS.get()
                    ..=landed.unwrap_or(world::unix_ms()) + MOST_AHEAD_MS.get()
            }
        }
    }
}
