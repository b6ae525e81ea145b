//! Chooses a server for a tenant. Creation, failover, drains and rebalancing all go through
//! [`Scheduler::pick`], and differ only in the candidates that they offer.

use std::collections::BTreeMap;

use tidewell_types::ServerId;

use crate::roster::Roster;
use crate::weight::Weight;

/// Some candidates, with the weights that they will have once the moves chosen so far are made.
pub(crate) struct Scheduler {
    weights: BTreeMap<ServerId, Weight>,
}

impl Scheduler {
    pub(crate) fn among(roster: &Roster, candidates: impl Iterator<Item = ServerId>) -> Scheduler {
        Scheduler { weights: candidates.map(|id| (id, roster.burden(id).weight)).collect() }
    }

    /// The lightest candidate that may take the tenant, and among equals the lowest number.
    pub(crate) fn pick(&self, may_take: impl Fn(ServerId) -> bool) -> Option<ServerId> {
        let open = self.weights.iter().filter(|&(&id, _)| may_take(id));
        open.min_by_key(|&(_, &weight)| weight).map(|(&id, _)| id)
    }

    /// Counts a move that has been chosen.
    pub(crate) fn note_move(&mut self, from: ServerId, to: ServerId, weight: Weight) {
        self.weights.entry(from).and_modify(|total| *total -= weight);
        self.weights.entry(to).and_modify(|total| *total += weight);
    }

    pub(crate) fn weights(&self) -> &BTreeMap<ServerId, Weight> {
        &self.weights
    }
}
