//! In a run whose changes of owner are all planned, no acknowledged log may be lost.

use std::cell::Cell;

use super::Tenant;
use crate::tally::demand;

thread_local! {
    static IS_ALL_PLANNED: Cell<bool> = const { Cell::new(false) };
}

/// Says whether, from now on, no server crashes or is cut off and nothing is done by force.
pub fn set_all_planned(is_all_planned: bool) {
    IS_ALL_PLANNED.set(is_all_planned);
}

pub fn is_all_planned() -> bool {
    IS_ALL_PLANNED.get()
}

impl Tenant {
    /// Each owner must have inherited all that its predecessor is known to have acknowledged.
    pub(super) fn check_inheritance(&self) {
        if !is_all_planned() {
            return;
        }
        for ((generation, old), new) in self.owners.iter().zip(self.owners.values().skip(1)) {
            let (acknowledged, inherited) = (self.history.mark(old.head).lsn, new.first_durable);
            demand!(
                acknowledged <= inherited,
                "PlannedChanges",
                "generation {generation} acknowledged {acknowledged}, and left only {inherited}"
            );
        }
    }
}
