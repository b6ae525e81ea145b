//! Judges each index at the instant that the store takes it.

use tidewell_index::RootSummary;
use tidewell_types::{Lsn, Retention};

use super::{Name, Owner, Tenant};
use crate::tally::{count, demand, fail, trace};
use crate::world::Life;

pub fn index_written(by: &Life, root: &RootSummary) {
    let RootSummary { tenant, incarnation, generation, sequence, durable, horizon, .. } = root;
    trace!(
        "{:?} writes the index of {tenant}: {incarnation:?}, generation {generation}, sequence {sequence}, durable {durable}, horizon {horizon}",
        by.host
    );
    super::name(tenant, |name| name.index_written(by, root));
}

impl Name {
    fn index_written(&mut self, by: &Life, root: &RootSummary) {
        let (name, before) = (&root.tenant, self.generation);
        let is_commit = root.generation == before && root.incarnation == self.living;
        demand!(
            is_commit || root.generation > before,
            "Fencing",
            "generation {} of {name} replaced {before}",
            root.generation
        );
        if let Some(old) = self.living.filter(|&old| Some(old) != root.incarnation) {
            let is_wanted = root.incarnation.is_none() && self.tenants[&old].may_be_deleted;
            demand!(is_wanted, "Names", "{name}/{old} is gone, which nobody asked for");
            self.requests.tombstone_written(name);
        }
        if let Some(incarnation) = root.incarnation {
            let is_new = Some(incarnation) != self.living;
            demand!(!is_new || !self.has_had(incarnation), "Names", "{name}/{incarnation} is back");
            if is_new {
                self.requests.tenant_written(name, root.settings);
            }
            let tenant = self.tenants.entry(incarnation).or_default();
            if tenant.settings.last() != Some(&root.settings) {
                tenant.settings.push(root.settings);
            }
            let retention = tenant.retention();
            demand!(root.settings.retention == retention, "Horizon", "{name} lost its retention");
            tenant.may_be_deleted |= self.is_being_deleted;
            demand!(
                is_new || root.sequence == tenant.sequence + 1,
                "Fencing",
                "index {} of {name} followed {}",
                root.sequence,
                tenant.sequence
            );
            match is_commit {
                true => tenant.committed(by, root, retention),
                false => tenant.attached(by, root),
            }
            tenant.sequence = root.sequence;
        }
        (self.generation, self.living) = (root.generation, root.incarnation);
    }
}

impl Tenant {
    fn attached(&mut self, by: &Life, root: &RootSummary) {
        count("done: attaches");
        self.landings.attached();
        let (name, durable, horizon) = (&root.tenant, self.durable(), self.horizon);
        demand!(
            root.durable == durable,
            "Durability",
            "an attach of {name} moved durable from {durable} to {}",
            root.durable
        );
        demand!(
            root.horizon == horizon,
            "Horizon",
            "an attach of {name} moved the horizon from {horizon} to {}",
            root.horizon
        );
        if self.owners.values().next_back().is_some_and(|old| old.head != self.durable) {
            count("reached: an attach left acknowledged log behind");
        }
        let owner = Owner {
            life: by.clone(),
            head: self.durable,
            saved: durable.lsn,
            first_horizon: horizon,
            reported_horizon: horizon,
        };
        self.owners.insert(root.generation, owner);
    }

    fn committed(&mut self, by: &Life, root: &RootSummary, retention: Retention) {
        count("done: commits");
        let RootSummary { tenant: name, generation, durable, horizon, .. } = root;
        demand!(
            self.owners[generation].life == *by,
            "Fencing",
            "two processes wrote generation {generation} of {name}"
        );
        let unsent = || fail("Durability", format!("{name} saved {durable}, which was never sent"));
        let saved = self.history.find(*durable).unwrap_or_else(unsent);
        demand!(
            self.history.contains(saved, self.durable),
            "Durability",
            "{name} saved {durable}, which lacks {}",
            self.durable()
        );
        self.holds(*generation, saved);
        self.durable = saved;
        self.landings.committed(durable.lsn);
        self.owners.entry(*generation).and_modify(|owner| owner.saved = durable.lsn);

        let by_time = |kept| self.landings.durable_for(kept);
        let retained = match retention {
            Retention::Positions { positions, min_seconds } => {
                Lsn(durable.lsn.0.saturating_sub(positions)).min(by_time(min_seconds))
            }
            Retention::Seconds(kept) => by_time(kept),
        };
        let most = retained.max(self.horizon_asked).max(self.horizon).min(durable.lsn);
        demand!(
            (self.horizon..=most).contains(horizon),
            "Horizon",
            "that of {name} went from {} to {horizon}, and may reach {most}",
            self.horizon
        );
        if *horizon > self.horizon.max(self.horizon_asked) {
            count("reached: retention moved a horizon");
        }
        self.horizon = *horizon;
    }
}
