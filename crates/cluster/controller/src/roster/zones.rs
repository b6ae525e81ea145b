//! What follows from the servers' zones and sizes: whose word counts, and what loss could be absorbed.

use std::collections::BTreeMap;

use tidewell_protocol::http::{ClusterInfo, Loss};
use tidewell_protocol::serving::VERSION;
use tidewell_types::ServerId;
use tokio::time::Instant;

use super::Roster;
use crate::weight::Weight;

/// The votes of one zone. Its servers share any remainder too, or rounding would break a tie between zones.
const ZONE_VOTES: u64 = 720_720;

/// The say that each server has in whether the controller is on the right side of a cut.
///
/// Among three zones or more, each has the same say, whatever its size. So any one of them can be
/// failed over, and a controller that sees only one moves nothing. Otherwise each server has the same.
pub(super) struct Votes(BTreeMap<ServerId, u64>);

impl Votes {
    pub(super) fn count(&self, is_meant: impl Fn(ServerId) -> bool) -> u64 {
        self.0.iter().filter(|&(&id, _)| is_meant(id)).map(|(_, votes)| votes).sum()
    }
}

impl Roster {
    pub(super) fn zone(&self, id: ServerId) -> Option<&str> {
        self.record(id)?.profile.zone.as_deref()
    }

    pub(crate) fn declines_standbys(&self, id: ServerId) -> bool {
        self.record(id).is_some_and(|it| it.profile.declines_standbys)
    }

    /// The other servers of its zone. A server that was given no zone has none.
    pub(crate) fn neighbours(&self, id: ServerId) -> impl Iterator<Item = ServerId> {
        let zone = self.zone(id);
        let others = self.members().filter(move |&(other, _)| zone.is_some() && other != id);
        others.filter(move |(_, it)| it.record.profile.zone.as_deref() == zone).map(|(id, _)| id)
    }

    pub(crate) fn capacity(&self, id: ServerId) -> Weight {
        Weight::of_server(self.record(id).map(|it| it.profile.capacity).unwrap_or_default())
    }

    /// A server that is gone and has no tenants has no vote.
    pub(super) fn votes(&self, now: Instant) -> Votes {
        let mut zones: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (id, server) in self.members() {
            if server.signs.is_heard(now) || self.burden(id).tenants > 0 {
                zones.entry(&server.record.profile.zone).or_default().push(id);
            }
        }
        let is_by_zone = zones.len() >= 3;
        let share = |zone: Vec<ServerId>| {
            let size = zone.len() as u64;
            let votes = move |at| if is_by_zone { (ZONE_VOTES + at) / size } else { 1 };
            zone.into_iter().zip((0..size).map(votes))
        };
        Votes(zones.into_values().flat_map(share).collect())
    }

    /// The load against the capacity, now and after the worst loss of a server or a zone.
    pub(crate) fn headroom(&self, now: Instant) -> ClusterInfo {
        let load: Weight = self.burdens.values().map(|it| it.weight).sum();
        let capacity: Weight = self.takers(now).map(|id| self.capacity(id)).sum();
        let worst_loss = |domain: &dyn Fn(ServerId) -> Option<String>| {
            let mut left = BTreeMap::new();
            for (id, domain) in self.takers(now).filter_map(|id| Some((id, domain(id)?))) {
                let left = left.entry(domain).or_insert(capacity);
                *left = *left - self.capacity(id);
            }
            let losses = left.into_iter().map(|(of, left)| {
                let load_percent = load.percent_of(left);
                Loss { of, load_percent, absorbed: load_percent.is_some_and(|it| it <= 100) }
            });
            let worst = losses.rev().max_by_key(|it| it.load_percent.unwrap_or(u64::MAX));
            worst.filter(|_| load != Weight::default())
        };
        ClusterInfo {
            version: VERSION.into(),
            load_percent: load.percent_of(capacity),
            server_loss: worst_loss(&|id| Some(format!("server {id}"))),
            zone_loss: worst_loss(&|id| Some(format!("zone {}", self.zone(id)?))),
        }
    }
}
