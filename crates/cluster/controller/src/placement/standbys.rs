//! Chooses in advance where each busy tenant would fail over to, so that its hot data can be there.
//!
//! A standby is in another zone than the owner, if there is one. The choice counts the standbys of
//! the owner's whole zone as load, so the loss of a server or of a zone is spread evenly. A standby's
//! cache is dear, so it is replaced only if it can take no tenants, or has become far dearer than
//! another server.
//!
//! No answer depends on a standby, so none is saved. A new leader adopts those that servers report.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tidewell_protocol::control::Standby;
use tidewell_protocol::http::ServerInfo;
use tidewell_types::{ServerId, TenantName};
use tokio::time::Instant;

use super::Placement;
use crate::scheduler::{Gap, Scheduler};
use crate::weight::Resource;

/// A tenant gets a standby at the cost of about 200 reads a second, and loses it at half of that.
const WORTH_A_STANDBY_CPU_US: u64 = 5400;
/// A server is told of only this many, which bounds the answer to a heartbeat.
const MOST_STANDBYS: usize = 1000;

impl Placement {
    pub(super) fn adopt_standbys(&mut self, server: ServerId, names: &[TenantName]) {
        for name in names {
            let owner = self.tenant(name).and_then(|it| it.placed_on());
            if owner.is_some_and(|owner| owner != server) && self.standbys.of(name).is_none() {
                self.standbys.set(name, Some(server));
            }
        }
    }

    /// Brings the standbys of one server's tenants up to date with their weights.
    pub(super) fn choose_standbys(&mut self, owner: ServerId, now: Instant) {
        // A new leader would take the servers that have yet to report their loads for idle.
        let is_unweighed = |id| !self.loads.contains_key(&id) && self.roster.burden(id).tenants > 0;
        if self.roster.takers(now).any(is_unweighed) {
            return;
        }
        let (mut worthy, mut choices) = (Vec::new(), Vec::new());
        for (name, placed) in self.owned_by(owner) {
            let present = self.standbys.of(name);
            let least_us = WORTH_A_STANDBY_CPU_US / if present.is_some() { 2 } else { 1 };
            if placed.weight[Resource::Cpu] >= least_us {
                worthy.push((name, placed.weight, present));
            } else if present.is_some() {
                choices.push((name.clone(), None));
            }
        }
        worthy.sort_by_key(|(_, weight, _)| Reverse(weight.rank()));

        let mut scheduler = self.heirs_of(owner, now);
        for (name, weight, present) in &mut worthy {
            present.take_if(|&mut id| !scheduler.has(id) || !self.may_have_room(name, id));
            present.inspect(|&id| scheduler.note_move(owner, id, *weight));
        }
        let batch = worthy.iter().map(|&(_, weight, _)| weight).sum();
        let mut pledged = BTreeMap::new();
        for (name, weight, present) in worthy {
            let beats = |best, present| {
                scheduler.saving(weight, present, best).is_some()
                    && scheduler.has_gap(Resource::Cpu, present, best, Gap::HUGE)
            };
            let best = scheduler.pick_within_share(weight, batch);
            let better = best.filter(|&best| present.is_none_or(|present| beats(best, present)));
            better.inspect(|&id| scheduler.note_move(present.unwrap_or(owner), id, weight));
            let standby = better.or(present);
            if let Some(id) = standby {
                pledged.entry(id).and_modify(|sum| *sum = *sum + weight).or_insert(weight);
            }
            choices.push((name.clone(), standby));
        }
        choices.iter().for_each(|(name, standby)| self.standbys.set(name, *standby));
        self.standbys.pledged.insert(owner, pledged);
    }

    /// The servers that may stand by for `owner`, loaded as if the rest of its zone had been lost.
    fn heirs_of(&self, owner: ServerId, now: Instant) -> Scheduler {
        let neighbours = Vec::from_iter(self.roster.neighbours(owner));
        let others =
            self.roster.takers(now).filter(|&id| id != owner && !self.roster.declines_standbys(id));
        let (near, far): (Vec<_>, Vec<_>) = others.partition(|id| neighbours.contains(id));
        let heirs = if far.is_empty() { near } else { far };
        let mut scheduler = Scheduler::among(&self.roster, heirs.into_iter());
        for id in neighbours {
            if !scheduler.has(id) && self.roster.burden(id).tenants > 0 {
                let pledged = self.standbys.pledged.get(&id).into_iter().flatten();
                pledged.for_each(|(&standby, &weight)| scheduler.reserve(standby, weight));
            }
        }
        scheduler
    }

    /// The tenants that a server is the standby for, the heaviest first.
    pub(super) fn standbys_on(&self, server: ServerId) -> Vec<Standby> {
        let mut names = Vec::from_iter(self.standbys.on_server.get(&server).into_iter().flatten());
        names.sort_by_cached_key(|name| Reverse(self.weight(name).rank()));
        let order = |name: &TenantName| {
            Some(Standby { tenant: name.clone(), incarnation: self.tenant(name)?.incarnation()? })
        };
        names.into_iter().filter_map(order).take(MOST_STANDBYS).collect()
    }

    /// Every server, as operators see it.
    pub(crate) fn servers(&self, now: Instant) -> Vec<ServerInfo> {
        let standbys = |id| self.standbys.on_server.get(&id).map_or(0, BTreeSet::len) as u64;
        self.roster.describe(standbys, now)
    }
}
