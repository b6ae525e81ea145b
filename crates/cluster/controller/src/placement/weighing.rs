//! Keeps each tenant's weight up to date from what its owner reports.

use std::collections::HashMap;
use std::mem;

use tidewell_protocol::control::{LOAD_PERIOD, Load};
use tidewell_types::{ServerId, TenantName};

use super::Placement;
use crate::weight::{Resource, Weight};

/// What the choice of servers needs to know of a tenant.
#[derive(Clone, Copy, Debug)]
pub(super) struct Placed {
    pub(super) weight: Weight,
    pub(super) is_pinned: bool,
    /// Its commits since its owner's last report, as counted from their receipts.
    commits: u16,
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
        next_report: NextReport::First,
    };

    pub(super) fn after_move(self) -> Placed {
        Placed { next_report: NextReport::Partial, ..self }
    }

    /// Whether it is known to have had no traffic lately.
    pub(super) fn is_idle(&self) -> bool {
        !matches!(self.next_report, NextReport::First)
            && self.weight[Resource::Cpu] == Weight::IDLE[Resource::Cpu]
    }

    fn take_report(&mut self, load: Load) {
        let commits = f64::from(mem::take(&mut self.commits));
        let reported = Weight::of_tenant(load, commits / LOAD_PERIOD.as_secs_f64());
        self.weight = match mem::replace(&mut self.next_report, NextReport::Whole) {
            NextReport::First => reported,
            NextReport::Partial => self.weight,
            // Half of the old weight stays, so that one calm or busy moment decides nothing.
            NextReport::Whole => self.weight.midpoint(reported),
        };
    }
}

impl Placement {
    /// The tenants that a server is to own, in order of name.
    pub(super) fn owned_by(
        &self,
        server: ServerId,
    ) -> impl Iterator<Item = (&TenantName, &Placed)> {
        self.owned.get(&server).into_iter().flatten()
    }

    /// A name that is on no server weighs as much as an idle tenant.
    pub(crate) fn weight(&self, name: &TenantName) -> Weight {
        let owned = self.tenant(name).and_then(|tenant| self.owned.get(&tenant.server()));
        owned.and_then(|owned| owned.get(name)).map_or(Weight::IDLE, |it| it.weight)
    }

    pub(super) fn note_commits(&mut self, name: &TenantName, server: ServerId, count: u64) {
        if let Some(placed) = self.owned.get_mut(&server).and_then(|owned| owned.get_mut(name)) {
            placed.commits = placed.commits.saturating_add(count.try_into().unwrap_or(u16::MAX));
        }
    }

    pub(super) fn reweigh(&mut self, server: ServerId, loads: &[(TenantName, Load)]) {
        let loads: HashMap<_, _> = loads.iter().cloned().collect();
        let owned = self.owned.entry(server).or_default();
        for (name, placed) in owned.iter_mut() {
            placed.take_report(loads.get(name).copied().unwrap_or_default());
        }
        self.roster.set_weight(server, owned.values().map(|it| it.weight).sum());
        self.loads.insert(server, loads);
    }
}
