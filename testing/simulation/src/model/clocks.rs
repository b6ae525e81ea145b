//! Judges `lsn-at` and retention by the true time, whatever the clocks say.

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
    /// How far the store's clock is behind now.
    store_behind_seconds: u64,
    /// The most that it has been behind while a server's was behind too.
    both_behind_seconds: u64,
    /// Clocks tell whole seconds, so a step of just one may pass unseen.
    was_a_second_behind: bool,
}

thread_local! {
    static FAULTS: Cell<Faults> = Cell::default();
}

/// Notes that some clock has stepped. The store's is now so many seconds ahead, and the earliest server's.
pub fn stepped(store_skew: i64, least_server_skew: i64) {
    let (faults, behind) = (FAULTS.get(), store_skew.min(0).unsigned_abs());
    let both_behind = if least_server_skew < 0 { behind } else { 0 };
    FAULTS.set(Faults {
        has_stepped: true,
        store_behind_seconds: behind,
        both_behind_seconds: faults.both_behind_seconds.max(both_behind),
        was_a_second_behind: faults.was_a_second_behind || store_skew == -1,
        ..faults
    });
}

/// Notes that a monotonic clock has stood still.
pub fn suspended() {
    FAULTS.set(Faults { was_suspended: true, ..FAULTS.get() });
}

/// When each position of one tenant became durable.
#[derive(Default)]
pub struct Landings {
    commits: Vec<Landing>,
    /// The true second in which the index was last written.
    written_seconds: u64,
    has_owner_since_a_step: bool,
}

struct Landing {
    durable: Lsn,
    /// The true time, in milliseconds of the run.
    at: u64,
    /// The true second.
    seconds: u64,
    /// The second by the store's clock if that was behind, but not before the commit can have been sent.
    store_seconds: u64,
}

impl Landings {
    pub fn committed(&mut self, durable: Lsn) {
        let seconds = world::wall_seconds(0);
        let store_seconds = seconds.saturating_sub(FAULTS.get().store_behind_seconds);
        let store_seconds = store_seconds.max(self.written_seconds);
        self.commits.push(Landing { durable, at: world::now(), seconds, store_seconds });
        self.written_seconds = seconds;
    }

    pub fn attached(&mut self) {
        self.has_owner_since_a_step |= FAULTS.get().has_stepped;
        self.written_seconds = world::wall_seconds(0);
    }

    /// The position that has truly been durable for so many seconds.
    pub fn durable_for(&self, seconds: u64) -> Lsn {
        self.newest(|it| it.at + 1000 * seconds <= world::now())
    }

    fn newest(&self, is_early_enough: impl Fn(&Landing) -> bool) -> Lsn {
        self.commits.iter().rfind(|it| is_early_enough(it)).map_or(Lsn(0), |it| it.durable)
    }
}

impl Tenant {
    /// Judges the position that `lsn-at` gave for `seconds`.
    ///
    /// An owner that has seen the true time and kept count of it must be exact. Any other has only
    /// the store's word for when a commit landed, and no time at all if its own clock is behind too.
    pub fn found_at(&self, id: &Id, seconds: u64, found: Lsn) {
        let faults = FAULTS.get();
        let has_no_witness = self.landings.has_owner_since_a_step || faults.was_suspended;
        let both_behind_seconds = if has_no_witness { faults.both_behind_seconds } else { 0 };
        let leeway = both_behind_seconds.max(faults.was_a_second_behind.into());
        let landed = |it: &Landing| if has_no_witness { it.store_seconds } else { it.seconds };
        let durable = self.landings.newest(|it| landed(it) <= seconds + leeway);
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
