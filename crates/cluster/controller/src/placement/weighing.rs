//! Keeps each tenant's weight up to date from what its owner reports.

use std::collections::HashMap;

use tidewell_protocol::control::Load;
use tidewell_types::{ServerId, TenantName};

use super::Placement;
use super::placed::Placed;
use crate::weight::Weight;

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
