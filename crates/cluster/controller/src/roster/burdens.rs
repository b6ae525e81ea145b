//! The sum of each server's tenants, and how operators see it.

use tidewell_protocol::http::{Duty, Health, ServerInfo};
use tidewell_types::{ServerId, TenantName, ThrottleCause};
use tokio::time::Instant;

use super::{Roster, Server};
use crate::weight::Weight;

/// What a server is to own.
#[derive(Clone, Copy, Default)]
pub(crate) struct Burden {
    pub(crate) tenants: u64,
    pub(crate) weight: Weight,
}

impl Roster {
    pub(crate) fn burden(&self, id: ServerId) -> Burden {
        self.burdens.get(&id).copied().unwrap_or_default()
    }

    /// Old records may call a server removed that proves to have tenants. Nobody watches a removed
    /// server or moves anything off it, so its removal begins again.
    pub(crate) fn add_tenant(&mut self, id: ServerId, weight: Weight) {
        if self.record(id).is_some_and(|record| record.duty == Duty::Removed) {
            self.set_duty(id, Duty::Draining);
            self.set_leaving(id, true);
        }
        let burden = self.burdens.entry(id).or_default();
        *burden = Burden { tenants: burden.tenants + 1, weight: burden.weight + weight };
    }

    pub(crate) fn remove_tenant(&mut self, id: ServerId, weight: Weight) {
        let burden = self.burdens.entry(id).or_default();
        *burden = Burden { tenants: burden.tenants - 1, weight: burden.weight - weight };
    }

    pub(crate) fn set_weight(&mut self, id: ServerId, weight: Weight) {
        self.burdens.entry(id).or_default().weight = weight;
    }

    /// Some of the tenants whose appends the server last said that it holds for this cause.
    pub(crate) fn throttled_by(
        &self,
        id: ServerId,
        cause: ThrottleCause,
    ) -> impl Iterator<Item = &TenantName> {
        self.servers[&id]
            .status
            .throttled
            .iter()
            .filter(move |it| it.cause == cause)
            .map(|it| &it.tenant)
    }

    pub(crate) fn describe(
        &self,
        standbys: impl Fn(ServerId) -> u64,
        now: Instant,
    ) -> Vec<ServerInfo> {
        let describe = |(id, server): (ServerId, &Server)| ServerInfo {
            server: id,
            address: server.record.address.clone(),
            url: server.record.url.clone(),
            alive: server.signs.health(now) != Health::Silent,
            health: server.signs.health(now),
            duty: server.record.duty,
            tenants: self.burden(id).tenants,
            weight: self.burden(id).weight.rank() / Weight::IDLE.rank(),
            load_percent: self.burden(id).weight.percent_of(self.capacity(id)).unwrap_or(0),
            standbys: standbys(id),
            profile: server.record.profile.clone(),
            status: server.status.clone(),
        };
        self.members().map(describe).collect()
    }
}
