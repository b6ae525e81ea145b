//! Judges `lsn-at` by the true time, whatever the clocks say.

use std::cell::Cell;

use tidewell_types::Lsn;

use super::{Id, Tenant};
use crate::tally::{count, demand};
use crate::world;

/// What has been done to clocks in this run.
#[derive(Clone, Copy, Default)]
struct Faults {
    has_stepped: bool,
    was_suspended: bool,
    store_behind_seconds: u64,
    /// Clocks tell whole seconds, so a step of just one may pass unseen.
    was_a_second_behind: bool,
}

thread_local! {
    static FAULTS: Cell<Faults> = Cell::default();
}

/// Notes that some clock has stepped, and the store's by so many seconds.
pub fn stepped(store_skew: i64) {
    FAULTS.with(|faults| {
        let behind = store_skew.min(0).unsigned_abs().max(faults.get().store_behind_seconds);
        let was_a_second_behind = faults.get().was_a_second_behind || store_skew == -1;
        faults.set(Faults {
            has_stepped: true,
            store_behind_seconds: behind,
            was_a_second_behind,
            ..faults.get()
        });
    });
}

/// Notes that a monotonic clock has stood still.
pub fn suspended() {
    FAULTS.set(Faults { was_suspended: true, ..FAULTS.get() });
}

/// When each position of one tenant became durable.
#[derive(Default)]
pub struct Landings {
    /// The true second in which each commit landed, and its durable position.
    commits: Vec<(u64, Lsn)>,
    has_owner_since_a_step: bool,
}

impl Landings {
    pub fn committed(&mut self, durable: Lsn) {
        self.commits.push((world::wall_seconds(0), durable));
    }

    pub fn attached(&mut self) {
        self.has_owner_since_a_step |= FAULTS.get().has_stepped;
    }

    fn durable_by(&self, seconds: u64) -> Lsn {
        let landed = self.commits.partition_point(|&(second, _)| second <= seconds);
        self.commits[..landed].last().map_or(Lsn(0), |&(_, lsn)| lsn)
    }
}

impl Tenant {
    /// Judges the position that `lsn-at` gave for `seconds`.
    ///
    /// An owner that has seen the true time and kept count of it must be exact. Any other has only
    /// the store's word against its own clock's, and may be as late as the store's was behind.
    pub fn found_at(&self, id: &Id, seconds: u64, found: Lsn) {
        let faults = FAULTS.get();
        let has_no_witness = self.landings.has_owner_since_a_step || faults.was_suspended;
        let leeway = if has_no_witness {
            faults.store_behind_seconds
        } else {
            faults.was_a_second_behind.into()
        };
        let durable = self.landings.durable_by(seconds + leeway);
        count("done: answers of lsn-at checked");
        if faults.has_stepped && leeway == 0 {
            count("reached: lsn-at was exact after a clock had stepped");
        }
        demand!(
            found <= durable,
            "Times",
            "lsn-at gave {found} of {id} for second {seconds}, when {durable} was durable"
        );
    }
}
