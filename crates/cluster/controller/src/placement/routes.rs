//! What clients are told of where tenants are.

use std::collections::BTreeSet;

use tidewell_auth::Subject;
use tidewell_protocol::control::Obstacle;
use tidewell_protocol::http::{Health, Route, RouteAnswer};
use tidewell_types::{Error, Incarnation, SERVING_LEASE, ServerId, TenantName};
use tokio::time::Instant;

use super::Placement;
use crate::tenant::{Owner, Tenant, TenantState, obstacle_error};

impl Placement {
    /// Whether the name has no tenant as far as the leader knows. Only a read can confirm that.
    pub(crate) fn seems_vacant(&self, name: &TenantName) -> bool {
        self.tenant(name).is_none_or(|tenant| tenant.tombstone().is_some())
    }

    /// Fails if the last attach or read of the name found it corrupt.
    pub(crate) fn check_sound(&self, name: &TenantName) -> Result<(), Error> {
        match self.tenant(name).and_then(Tenant::obstacle) {
            Some(damage @ Obstacle::Corrupt { .. }) => Err(obstacle_error(damage)),
            _ => Ok(()),
        }
    }

    /// The route to the tenant's owner, or to the server that is about to be that.
    pub(crate) fn route(&self, name: &TenantName, now: Instant) -> Option<RouteAnswer> {
        let tenant = self.tenant(name)?;
        self.route_to(name, tenant.serving_owner().unwrap_or(tenant.newest()), now)
    }

    /// The route, unless the tenant has no owner that answers.
    pub(crate) fn served_route(&self, name: &TenantName, now: Instant) -> Option<RouteAnswer> {
        self.route_to(name, self.tenant(name)?.serving_owner()?, now)
    }

    /// Whether a token for `subject` may be given `answer` yet. Fails if it is for another tenant of
    /// the name. An unconfirmed route may be that of an earlier tenant, so it refuses nobody.
    pub(crate) fn may_reveal(&self, answer: &RouteAnswer, subject: Subject) -> Result<bool, Error> {
        let name = &answer.route.tenant;
        match self.tenant(name).and_then(|it| it.token_rule).map(|it| subject.check(name, it)) {
            Some(Ok(())) => Ok(true),
            Some(Err(refusal)) if !answer.unconfirmed => Err(refusal),
            _ => Ok(subject == Subject::Any),
        }
    }

    /// The route, if this leader has checked the owner and is neither moving nor changing it.
    pub(crate) fn settled_route(&self, name: &TenantName) -> Option<Route> {
        let tenant = self.tenant(name)?;
        let &TenantState::Serving { incarnation } = tenant.state() else { return None };
        self.route_of(name, incarnation, tenant.newest())
    }

    fn route_to(&self, name: &TenantName, owner: Owner, now: Instant) -> Option<RouteAnswer> {
        let tenant = self.tenant(name)?;
        let route = self.route_of(name, tenant.incarnation()?, owner)?;
        // The successor opens by itself, but no sooner than a lease after its attach.
        let may_have_left = tenant.handing_over_since(owner).is_some_and(|since| {
            now >= since + SERVING_LEASE || Some(since) <= self.suspensions.last_resume()
        });
        let unconfirmed = tenant.is_unconfirmed() || may_have_left;
        let tenant_id = tenant.token_rule.filter(|_| !unconfirmed).map(|it| it.id);
        let storeless = self.roster.health(owner.server, now) == Health::Storeless;
        Some(RouteAnswer { route, unconfirmed, tenant_id, storeless, lone: self.may_have_rival })
    }

    pub(super) fn route_of(
        &self,
        name: &TenantName,
        incarnation: Incarnation,
        owner: Owner,
    ) -> Option<Route> {
        let run = self.roster.record(owner.server)?;
        Some(Route {
            tenant: name.clone(),
            incarnation,
            generation: owner.generation,
            server: owner.server,
            address: run.address.clone(),
            url: run.url.clone(),
            cluster: self.policy.cluster_id,
        })
    }

    pub(crate) fn unconfirmed_count(&self) -> usize {
        self.tenants.values().filter(|tenant| tenant.is_unconfirmed()).count()
    }

    /// Notes that a client looks for the `wanted` tenants, and cannot reach the `missed` servers.
    pub(crate) fn note_misses(
        &mut self,
        missed: &BTreeSet<ServerId>,
        wanted: &[TenantName],
        now: Instant,
    ) {
        for name in wanted {
            let Some(owner) = self.tenant(name).and_then(Tenant::placed_on) else { continue };
            self.roster.note_lookup(owner, now);
            if missed.contains(&owner) {
                self.roster.note_miss(owner, now);
                self.reports.insert(name.clone(), (owner, now));
            }
        }
    }

    /// Says what a name is waiting for.
    pub(crate) fn explain_delay(&self, name: &TenantName) -> Error {
        if let Err(damage) = self.check_sound(name) {
            return damage;
        }
        let tenant = self.tenant(name);
        let state = match tenant.and_then(|it| Some((it, it.placed_on()?))) {
            Some((tenant, id)) => match tenant.job() {
                Some(job) => format!("server {id} is still {} {name}", job.request.activity()),
                None if tenant.successor().is_some() => {
                    format!("server {id} is still handing {name} over")
                }
                None if tenant.is_at_rest() => {
                    format!("tenant {name} is not served by server {id} at the moment")
                }
                None => format!("tenant {name} is still attaching to server {id}"),
            },
            None => format!("tenant {name} is still being looked for in the store"),
        };
        let obstacle = tenant.and_then(Tenant::obstacle).map(obstacle_error);
        Error::unavailable(match obstacle.as_ref().or(tenant.and_then(Tenant::last_failure)) {
            Some(failure) => format!("{state} ({failure})"),
            None => state,
        })
    }
}
