//! A tenant's weight on its server, and how a report changes it.

use std::mem;

use tidewell_protocol::control::{LOAD_PERIOD, Load};
use tidewell_protocol::http::MoveReason;

use crate::weight::{Resource, Weight};

/// What the choice of servers needs to know of a tenant.
#[derive(Clone, Copy, Debug)]
pub(super) struct Placed {
    pub(super) weight: Weight,
    pub(super) is_pinned: bool,
    /// Its commits since its owner's last report, as counted from their receipts.
    pub(super) commits: u16,
    /// Those of the period before that report.
    pub(super) reported_commits: u16,
    /// Why it is to leave its server, once it is.
    pub(super) move_reason: MoveReason,
    next_report: NextReport,
}

#[derive(Clone, Copy, Debug)]
enum NextReport {
    First,
    /// It covers only the part of its period that came after a move.
    Partial,
    Whole,
}

impl Placed {
    pub(super) const NEW: Placed = Placed {
        weight: Weight::IDLE,
        is_pinned: false,
        commits: 0,
        reported_commits: 0,
        move_reason: MoveReason::Found,
        next_report: NextReport::First,
    };

    pub(super) fn after_move(self) -> Placed {
        Placed { next_report: NextReport::Partial, move_reason: MoveReason::Found, ..self }
    }

    /// Whether it is known to have had no traffic lately.
    pub(super) fn is_idle(&self) -> bool {
        !matches!(self.next_report, NextReport::First)
            && self.weight[Resource::Cpu] == Weight::IDLE[Resource::Cpu]
    }

    pub(super) fn take_report(&mut self, load: Load) {
        self.reported_commits = mem::take(&mut self.commits);
        let commits = f64::from(self.reported_commits);
        let reported = Weight::of_tenant(load, commits / LOAD_PERIOD.as_secs_f64());
        self.weight = match mem::replace(&mut self.next_report, NextReport::Whole) {
            NextReport::First => reported,
            NextReport::Partial => self.weight,
            // Half of the old weight stays, so that one calm or busy moment decides nothing.
            NextReport::Whole => self.weight.midpoint(reported),
        };
    }
}
