//! Judges what each new head says of its tenant, at the instant that the store takes it.

use tidewell_index::RootSummary;
use tidewell_types::{Incarnation, Lsn, Retention};

use super::{Name, Owner, Retirement, Tenant};
use crate::tally::{count, demand, fail};
use crate::world::{self, Life};

/// `head` is the index that `root` follows, if the name had one.
pub fn index_written(by: &Life, head: Option<&RootSummary>, root: &RootSummary) {
    let branch = super::branches::new_branch(head, root);
    super::name(&root.tenant, |name| {
        match head.filter(|head| head.generation == root.generation) {
            None => name.attached(by, root),
            Some(head) => name.committed(by, head, root, branch),
        }
        name.generation = root.generation;
        name.version = root.version;
        name.created = root.created;
        name.living = root.incarnation;
    });
}

impl Name {
    fn attached(&mut self, by: &Life, root: &RootSummary) {
        count("done: attaches");
        self.attacher = Some(by.clone());
        if let Some(tenant) = root.incarnation.and_then(|it| self.tenants.get_mut(&it)) {
            tenant.taken_over(root);
        }
    }

    fn committed(
        &mut self,
        by: &Life,
        head: &RootSummary,
        root: &RootSummary,
        branch: Option<Tenant>,
    ) {
        let RootSummary { tenant: name, generation, number, .. } = root;
        demand!(
            self.attacher.as_ref() == Some(by),
            "Fencing",
            "two processes wrote generation {generation} of {name}"
        );
        let is_change = root.incarnation != head.incarnation;
        let least_version = head.version + u64::from(is_change || root.settings != head.settings);
        demand!(
            root.version >= least_version,
            "Names",
            "index {number} of {name} has an old version"
        );
        demand!(
            !is_change || head.is_attach_index() && self.answered < *generation,
            "Names",
            "generation {generation} changed the tenant of {name} after it had committed or answered"
        );
        match (head.incarnation, root.incarnation) {
            (None, None) => {}
            (Some(old), None) => self.tombstone_written(old, head, root),
            (None, Some(new)) => self.tenant_written(new, root, branch),
            (Some(old), Some(new)) if old != new => self.restore_written(old, head, root),
            (Some(old), Some(_)) => {
                self.tenants.get_mut(&old).expect("it has an index").committed(root);
            }
        }
        self.check_retired_indexes(head, root);
    }

    fn tombstone_written(&mut self, old: Incarnation, head: &RootSummary, root: &RootSummary) {
        let name = &root.tenant;
        let is_wanted = self.tenants[&old].may_be_deleted;
        demand!(is_wanted, "Names", "{name}/{old} is gone, which nobody asked for");
        self.requests.tombstone_written(name);
        match self.requests.kept_until_seconds {
            None => count("done: purges"),
            Some(kept_until_seconds) => {
                self.retired.insert(
                    head.number,
                    Retirement { incarnation: old, kept_until_seconds, restored_in: None },
                );
            }
        }
    }

    fn tenant_written(
        &mut self,
        incarnation: Incarnation,
        root: &RootSummary,
        branch: Option<Tenant>,
    ) {
        let name = &root.tenant;
        demand!(!self.has_had(incarnation), "Names", "{name}/{incarnation} is back");
        let mut tenant = match root.restored_from {
            None if let Some(branch) = branch => {
                self.requests.branch_written(name);
                branch
            }
            None => {
                self.requests.creation_written(name, root.settings);
                Tenant { settings: vec![root.settings], ..Tenant::default() }
            }
            Some(source) => {
                count("done: undeletes");
                self.requests.undelete_written(name);
                let newest = self.retired.pop_last().filter(|(number, _)| *number == source.number);
                let Some((_, retirement)) = newest else {
                    fail(
                        "Names",
                        format!("{name} came back from {source:?}, not its last deletion"),
                    )
                };
                self.tenants[&retirement.incarnation].undeleted()
            }
        };
        demand!(tenant.settings == [root.settings], "Names", "{name} lost its settings");
        tenant.may_be_deleted = self.is_being_deleted;
        tenant.taken_over(root);
        self.tenants.insert(incarnation, tenant);
    }

    /// A deleted tenant stays retired until it is undeleted or purged, or its grace is truly over.
    fn check_retired_indexes(&mut self, head: &RootSummary, root: &RootSummary) {
        let name = &root.tenant;
        let is_purge = self.requests.kept_until_seconds.is_none() && root.incarnation.is_none();
        let is_dropped =
            |number: &u64, _: &mut _| root.retired.iter().all(|it| it.number != *number);
        // A purge means the name's last tenant, and no earlier one.
        let is_purged = |number| {
            is_purge
                && head.retired.iter().any(|it| it.number == number && it.created == head.created)
        };
        for (_, dropped) in self.retired.extract_if(.., is_dropped).filter(|it| !is_purged(it.0)) {
            count("reached: a retired index expired");
            demand!(
                world::wall_seconds(0) >= dropped.kept_until_seconds,
                "Durability",
                "{name}/{} was given up within its grace",
                dropped.incarnation
            );
        }
        demand!(
            root.retired.len() == self.retired.len(),
            "Names",
            "{name} keeps {:?}, which is more than was deleted with a grace",
            root.retired
        );
    }
}

impl Tenant {
    /// What an undelete must bring back: the saved log, the horizon and the last settings.
    fn undeleted(&self) -> Tenant {
        let (history, durable) = self.history.up_to(self.durable);
        Tenant {
            history,
            durable,
            horizon: self.horizon,
            settings: Vec::from_iter(self.settings.last().copied()),
            landings: self.landings.clone(),
            is_undeleted: true,
            source: self.source.clone(),
            ..Tenant::default()
        }
    }

    pub(super) fn taken_over(&mut self, root: &RootSummary) {
        let (name, durable, horizon) = (&root.tenant, self.durable(), self.horizon);
        demand!(
            root.durable == durable,
            "Durability",
            "a new owner of {name} moved durable from {durable} to {}",
            root.durable
        );
        demand!(
            root.horizon == horizon,
            "Horizon",
            "a new owner of {name} moved the horizon from {horizon} to {}",
            root.horizon
        );
        if self.owners.values().next_back().is_some_and(|old| old.head != self.durable) {
            count("reached: an attach left acknowledged log behind");
        }
        let owner = Owner {
            head: self.durable,
            saved: durable.lsn,
            first_durable: durable.lsn,
            first_horizon: horizon,
            reported_horizon: horizon,
        };
        self.owners.insert(root.generation, owner);
        self.check_inheritance();
    }

    fn committed(&mut self, root: &RootSummary) {
        count("done: commits");
        let RootSummary { tenant: name, generation, durable, settings, .. } = root;
        demand!(settings.retention == self.retention(), "Horizon", "{name} lost its retention");
        if self.settings.last() != Some(settings) {
            self.settings.push(*settings);
        }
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
        self.horizon_committed(root);
    }

    fn horizon_committed(
        &mut self,
        RootSummary { tenant: name, durable, horizon, .. }: &RootSummary,
    ) {
        let by_time = |kept| self.landings.durable_for(kept);
        let retained = match self.retention() {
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
