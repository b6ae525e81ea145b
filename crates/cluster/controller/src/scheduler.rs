//! Chooses a server for a tenant. Creation, failover, standbys, drains and rebalancing all go by one
//! rule, and differ only in the candidates that they offer.
//!
//! The *price* of a resource on a server is the share of it that is in use, and a tenant goes where
//! its weight costs least. So a busy tenant goes where cores are free, and an idle one where memory
//! is. Each resource is evened out by itself, in proportion to the servers' sizes.

use std::collections::BTreeMap;

use tidewell_types::ServerId;

use crate::roster::Roster;
use crate::weight::{RESOURCES, Resource, Weight};

/// So many more take a server no longer, since their requests to the store overlap.
const COLD_TENANTS_OVER_SHARE: usize = 32;

/// Some candidates, with the loads that they will have once the moves chosen so far are made.
pub(crate) struct Scheduler {
    candidates: BTreeMap<ServerId, Candidate>,
    capacity: Weight,
}

struct Candidate {
    load: Weight,
    capacity: Weight,
    /// The sum of the ranks of the tenants that it has been given.
    intake: u64,
    /// How many tenants it has been given of which it has nothing cached.
    cold_intake: usize,
}

impl Scheduler {
    pub(crate) fn among(roster: &Roster, servers: impl Iterator<Item = ServerId>) -> Scheduler {
        let candidate = |id| Candidate {
            load: roster.burden(id).weight,
            capacity: roster.capacity(id),
            intake: 0,
            cold_intake: 0,
        };
        let candidates = BTreeMap::from_iter(servers.map(|id| (id, candidate(id))));
        Scheduler { capacity: candidates.values().map(|it| it.capacity).sum(), candidates }
    }

    pub(crate) fn has(&self, id: ServerId) -> bool {
        self.candidates.contains_key(&id)
    }

    /// The cheapest candidate that may take the tenant, and among equals the lowest number.
    pub(crate) fn pick(
        &self,
        weight: Weight,
        may_take: impl Fn(ServerId) -> bool,
    ) -> Option<ServerId> {
        self.cheapest(weight, |id, _| may_take(id))
    }

    /// The same for one of a `batch` of tenants that move at once. No candidate takes more than about
    /// twice its share of those, however light it is. Taking over costs far more than serving, so
    /// an empty server that got them all would be the slowest way to end the wait.
    pub(crate) fn pick_within_share(&self, weight: Weight, batch: Weight) -> Option<ServerId> {
        self.cheapest(weight, |_, it| self.is_within_share(it, batch))
            .or_else(|| self.pick(weight, |_| true))
    }

    /// The same for one of the `cold` tenants of that batch, which have no standby. However light one
    /// is, its new owner must attach it and download it, so their number is shared out evenly too.
    pub(crate) fn assign_cold(
        &mut self,
        weight: Weight,
        batch: Weight,
        cold: usize,
    ) -> Option<ServerId> {
        let has_few = |it: &Candidate| {
            let share = cold as f64 * it.capacity.share_of(self.capacity, Resource::Cpu);
            it.cold_intake < share as usize + COLD_TENANTS_OVER_SHARE
        };
        let id = (self.cheapest(weight, |_, it| has_few(it) && self.is_within_share(it, batch)))
            .or_else(|| self.cheapest(weight, |_, it| has_few(it)))?;
        self.candidates.entry(id).and_modify(|it| it.cold_intake += 1);
        Some(id)
    }

    fn is_within_share(&self, candidate: &Candidate, batch: Weight) -> bool {
        let share = candidate.capacity.share_of(self.capacity, Resource::Cpu);
        candidate.intake as f64 + 0.5 < 2.0 * batch.rank() as f64 * share
    }

    fn cheapest(
        &self,
        weight: Weight,
        is_open: impl Fn(ServerId, &Candidate) -> bool,
    ) -> Option<ServerId> {
        let open = self.candidates.iter().filter(|&(&id, it)| is_open(id, it));
        let costs = open.map(|(&id, it)| (id, self.cost(weight, it, 1.0)));
        costs.min_by(|a, b| a.1.total_cmp(&b.1)).map(|(id, _)| id)
    }

    /// What a tenant costs at the prices that a candidate has with `added` times its weight more.
    fn cost(&self, weight: Weight, candidate: &Candidate, added: f64) -> f64 {
        let cost = |&it: &Resource| {
            let load = candidate.load[it] as f64 + added * weight[it] as f64;
            weight.share_of(self.capacity, it) * load / candidate.capacity[it] as f64
        };
        RESOURCES.iter().map(cost).sum()
    }

    /// What a move between two candidates saves, if the tenant weighs at most two thirds of the gap
    /// between them. So no move makes another necessary, even if the weights waver.
    pub(crate) fn saving(&self, weight: Weight, from: ServerId, to: ServerId) -> Option<f64> {
        let (from, to) = (&self.candidates[&from], &self.candidates[&to]);
        let saving = |moved: f64| self.cost(weight, from, -moved) - self.cost(weight, to, moved);
        (saving(0.75) >= 0.0).then(|| saving(0.5))
    }

    /// Whether the tenant costs clearly less on `to`. A gap in one resource does not show that, since
    /// a gap in another may cancel it, and wavering loads would then pass the tenant to and fro.
    pub(crate) fn is_clearly_cheaper(&self, weight: Weight, from: ServerId, to: ServerId) -> bool {
        let cost = |id| self.cost(weight, &self.candidates[&id], 0.0);
        cost(to) < (1.0 - Gap::SMALL.fraction) * cost(from)
    }

    /// Counts a move that has been chosen.
    pub(crate) fn note_move(&mut self, from: ServerId, to: ServerId, weight: Weight) {
        self.candidates.entry(from).and_modify(|it| {
            (it.load, it.intake) = (it.load - weight, it.intake.saturating_sub(weight.rank()));
        });
        self.candidates.entry(to).and_modify(|it| it.intake += weight.rank());
        self.reserve(to, weight);
    }

    /// Counts load that may come to a candidate from elsewhere.
    pub(crate) fn reserve(&mut self, id: ServerId, weight: Weight) {
        self.candidates.entry(id).and_modify(|it| it.load = it.load + weight);
    }

    /// The candidates, with the one on which the resource is cheapest first.
    pub(crate) fn by_price(&self, resource: Resource) -> Vec<ServerId> {
        let mut ids = Vec::from_iter(self.candidates.keys().copied());
        ids.sort_by(|&a, &b| self.price(a, resource).total_cmp(&self.price(b, resource)));
        ids
    }

    /// Whether the resource's price on `dear` is above that on `cheap` by more than a `fraction` of
    /// its mean, and by more than `units` of [`Weight::UNIT`] would add on `cheap`.
    pub(crate) fn has_gap(
        &self,
        resource: Resource,
        dear: ServerId,
        cheap: ServerId,
        Gap { fraction, units }: Gap,
    ) -> bool {
        let gap = self.price(dear, resource) - self.price(cheap, resource);
        let load = || self.candidates.values().map(|it| it.load).sum::<Weight>();
        gap > units * Weight::UNIT.share_of(self.candidates[&cheap].capacity, resource)
            && gap > fraction * load().share_of(self.capacity, resource)
    }

    fn price(&self, id: ServerId, resource: Resource) -> f64 {
        let Candidate { load, capacity, .. } = self.candidates[&id];
        load.share_of(capacity, resource)
    }
}

/// A difference between two servers, as [`Scheduler::has_gap`] takes it.
#[derive(Clone, Copy)]
pub(crate) struct Gap {
    fraction: f64,
    units: f64,
}

impl Gap {
    /// Only a larger one is worth disturbing a tenant for.
    pub(crate) const LARGE: Gap = Gap { fraction: 0.3, units: 3.5 };
    /// A standby is replaced only for a large one that is also worth half a core.
    pub(crate) const HUGE: Gap = Gap { units: 250.0, ..Gap::LARGE };
    /// Moves that have begun go on down to this one.
    pub(crate) const SMALL: Gap = Gap { fraction: 0.1, units: 0.0 };
}
