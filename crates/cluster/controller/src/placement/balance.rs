//! Chooses the moves that drain a server, fill one, even out the load, or bring a tenant within
//! reach of its clients.
//!
//! A move costs a tenant a pause and its cache, so rebalancing is reluctant. It begins only after a
//! large gap has lasted, then goes on until the gap is small. It moves a few tenants at a time, none
//! twice in a short while, none that is pinned, and none while a server is failing. It does not wait
//! for a gap if indexes have filled a server's memory, since appends are held meanwhile.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use tidewell_protocol::http::{Duty, MoveReason};
use tidewell_types::{ServerId, TenantName, ThrottleCause};
use tokio::time::Instant;

use super::Placement;
use crate::scheduler::{Gap, Scheduler};
use crate::tenant::{Owner, Tenant};
use crate::weight::{RESOURCES, Resource, Weight};

const MOVES_FOR_AN_OPERATOR: usize = 64;
const MOVES_TO_REBALANCE: usize = 16;
/// A tenant rests after a move for this many times as long as a gap must last.
const REST_FACTOR: u32 = 20;
/// A full server gives up one in so many of its tenants in each round.
const TENANTS_PER_RELIEVING_MOVE: usize = 64;
const MOVES_FOR_CLIENTS: usize = 256;
/// A tenant's clients can have it moved at most once in this time, whether or not they are honest.
const REST_AFTER_A_REPORT: Duration = Duration::from_secs(60);

/// A move, and the state that it was chosen for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Move {
    pub(crate) tenant: TenantName,
    pub(crate) to: ServerId,
    reason: MoveReason,
    /// A new leader may give a generation to one server, and then find it on another.
    from: Owner,
    pin: Option<ServerId>,
}

/// What rebalancing remembers. Losing it only delays the next move.
#[derive(Default)]
pub(crate) struct Balancer {
    uneven_since: Option<Instant>,
    moved_at: HashMap<TenantName, Instant>,
    /// When each tenant was last chosen to leave a full server, whether or not that move was made.
    offered_at: HashMap<TenantName, Instant>,
    moved_for_clients_at: HashMap<TenantName, Instant>,
}

/// Moves that have been chosen, and the weights of the servers that take tenants once they are made.
struct Plan<'a> {
    placement: &'a Placement,
    scheduler: Scheduler,
    /// That of the moves which are chosen next.
    reason: MoveReason,
    moves: Vec<Move>,
    chosen: BTreeSet<&'a TenantName>,
}

impl Balancer {
    /// The moves that an operator is waiting for. The last ones must have ended.
    pub(crate) fn ordered_moves(placement: &mut Placement, now: Instant) -> Vec<Move> {
        let mut plan = Plan::new(placement, placement.roster.takers(now), MoveReason::Drain);
        placement.roster.with_duty(Duty::Draining).into_iter().for_each(|id| plan.drain(id, now));
        plan.reason = MoveReason::Fill;
        let mut filled = placement.roster.with_duty(Duty::Filling);
        filled.retain(|&id| plan.scheduler.has(id) && !plan.fill(id));
        let moves = plan.moves;
        filled.into_iter().for_each(|id| placement.roster.set_duty(id, Duty::Serving));
        moves
    }

    /// The moves away from servers that have lost their disks. Those can still flush and serve, so
    /// they are drained and not failed over.
    pub(crate) fn moves_off_stalled_disks(placement: &Placement, now: Instant) -> Vec<Move> {
        let diskless = placement.roster.diskless(now);
        let mut plan = Plan::new(placement, placement.roster.takers(now), MoveReason::StalledDisk);
        diskless.iter().for_each(|&id| plan.drain(id, now));
        if !plan.moves.is_empty() {
            tracing::warn!(
                ?diskless,
                tenants = plan.moves.len(),
                "moving tenants off stalled disks"
            );
        }
        plan.moves
    }

    /// Moves the tenants whose own clients cannot reach their owner, to servers that clients do reach.
    ///
    /// The controller cannot confirm these reports, so they fail no server over. They only move the
    /// tenant that they were made for, with a flush first, as any planned move does.
    pub(crate) fn moves_for_clients(
        &mut self,
        placement: &mut Placement,
        now: Instant,
    ) -> Vec<Move> {
        let silence = placement.policy.timing.silence;
        placement.reports.retain(|_, &mut (_, at)| now - at < silence);
        self.moved_for_clients_at.retain(|_, &mut at| now - at < REST_AFTER_A_REPORT);
        let mut plan =
            Plan::new(placement, placement.roster.visited_takers(now), MoveReason::ClientReports);
        for (name, &(reported, _)) in &placement.reports {
            let is_there = |it: &Tenant| it.server() == reported && it.is_at_rest();
            if placement.tenants.get(name).is_some_and(is_there)
                && placement.roster.is_well_but_reported(reported, now)
                && !self.moved_for_clients_at.contains_key(name)
                && plan.moves.len() < MOVES_FOR_CLIENTS
                && let Some(to) = plan.destination(name)
            {
                plan.choose(name, to);
                self.moved_for_clients_at.insert(name.clone(), now);
            }
        }
        if !plan.moves.is_empty() {
            let tenants = plan.moves.len();
            tracing::warn!(tenants, "moving tenants whose clients say that they cannot reach them");
        }
        plan.moves
    }

    /// The moves away from servers that hold appends for want of memory for indexes.
    ///
    /// Only servers know what an index takes. So the tenants that are held go first, and then those that
    /// store most. A target refuses what does not fit, and the moves stop when the appends resume.
    fn moves_off_full_servers(&mut self, placement: &Placement, now: Instant) -> Vec<Move> {
        let roster = &placement.roster;
        let held = |id| roster.throttled_by(id, ThrottleCause::IndexMemory);
        let (full, others): (Vec<_>, Vec<_>) =
            roster.takers(now).partition(|&id| held(id).next().is_some());
        self.offered_at.retain(|_, &mut at| now - at < placement.policy.timing.rebalance);
        let mut plan = Plan::new(placement, others.into_iter(), MoveReason::NoRoom);
        for id in full {
            let mut tenants = Vec::from_iter(placement.owned_by(id));
            // A tenant that fills a server alone would fill the next one too.
            let most = tenants.len().saturating_sub(1).div_ceil(TENANTS_PER_RELIEVING_MOVE);
            tenants.retain(|&(name, it)| !it.is_pinned && !self.offered_at.contains_key(name));
            let held = BTreeSet::from_iter(held(id));
            tenants.sort_by_cached_key(|&(name, it)| {
                Reverse((held.contains(name), it.weight[Resource::Cache]))
            });
            let enough = MOVES_TO_REBALANCE.min(plan.moves.len() + most);
            for (name, _) in tenants {
                if plan.moves.len() < enough
                    && let Some(to) = plan.destination(name)
                    && placement.tenants[name].is_at_rest()
                {
                    plan.choose(name, to);
                    self.offered_at.insert(name.clone(), now);
                }
            }
        }
        plan.moves
    }

    /// The moves that even out the load, if it is time for any.
    pub(crate) fn rebalancing_moves(&mut self, placement: &Placement, now: Instant) -> Vec<Move> {
        let (roster, patience) = (&placement.roster, placement.policy.timing.rebalance);
        self.moved_at.retain(|_, &mut at| now - at < patience * REST_FACTOR);
        let relief = self.moves_off_full_servers(placement, now);
        if !patience.is_zero() && !relief.is_empty() {
            return relief;
        }
        let settled = roster.takers(now).filter(|&id| roster.has_been_well(id, patience, now));
        // Otherwise it would refill a server that tenants have just left for their clients' sake.
        let settled = settled.filter(|&id| !roster.is_missed(id, now));
        let mut plan = Plan::new(placement, settled, MoveReason::Rebalance);
        let has_lasted = self.uneven_since.is_some_and(|since| now - since >= patience);
        let is_large = plan.has_large_gap();
        if patience.is_zero() || !roster.is_calm(now) || !(has_lasted || is_large) {
            self.uneven_since = None;
        } else if !has_lasted {
            self.uneven_since.get_or_insert(now);
        } else {
            while plan.moves.len() < MOVES_TO_REBALANCE
                && plan.level(None, |name| !self.moved_at.contains_key(name))
            {}
            self.moved_at.extend(plan.moves.iter().map(|it| (it.tenant.clone(), now)));
            self.uneven_since.take_if(|_| plan.moves.is_empty());
        }
        plan.moves
    }
}

impl<'a> Plan<'a> {
    fn new(
        placement: &'a Placement,
        takers: impl Iterator<Item = ServerId>,
        reason: MoveReason,
    ) -> Self {
        let scheduler = Scheduler::among(&placement.roster, takers);
        Plan { placement, scheduler, reason, moves: Vec::new(), chosen: BTreeSet::new() }
    }

    fn drain(&mut self, id: ServerId, now: Instant) {
        let placement = self.placement;
        let mut tenants = Vec::from_iter(placement.owned_by(id));
        // Moves that wait for a flush in vain must not take the places of other servers' moves.
        if !placement.roster.is_in_touch(id, now) && !placement.is_written_off(id, now) {
            tenants.retain(|&(name, _)| placement.tenants[name].is_between_owners());
        }
        tenants.sort_by_key(|(_, it)| Reverse(it.weight.rank()));
        for (name, _) in tenants {
            if self.has_room()
                && placement.tenants[name].is_movable()
                && let Some(to) = self.destination(name)
            {
                self.choose(name, to);
            }
        }
    }

    /// Brings back what is pinned to the server, and then its share. False if it has all that.
    fn fill(&mut self, id: ServerId) -> bool {
        let before = self.moves.len();
        for name in &self.placement.displaced {
            let tenant = &self.placement.tenants[name];
            let is_away = tenant.pin == Some(id) && tenant.is_movable();
            let may_come = is_away && self.placement.may_have_room(name, id);
            if may_come && self.has_room() && !self.chosen.contains(name) {
                self.choose(name, id);
            }
        }
        while self.has_room() && self.level(Some(id), |_| true) {}
        self.moves.len() > before || !self.has_room()
    }

    /// Chooses one move to `target`, or else to wherever some resource is cheapest. For each resource
    /// the dearest server that can spare a tenant offers one, and the largest saving wins. False if
    /// there is no offer.
    fn level(&mut self, target: Option<ServerId>, may_move: impl Fn(&TenantName) -> bool) -> bool {
        let offer = |resource| {
            let by_price = self.scheduler.by_price(resource);
            let to = target.or(by_price.first().copied())?;
            let is_dearer = |&from: &_| self.scheduler.has_gap(resource, from, to, Gap::SMALL);
            let mut donors = by_price.into_iter().rev().take_while(is_dearer);
            let (saving, name) = donors.find_map(|from| {
                let is_worth_it = |weight| self.scheduler.is_clearly_cheaper(weight, from, to);
                self.spare(from, to, |name, weight| {
                    may_move(name) && (target.is_some() || is_worth_it(weight))
                })
            })?;
            Some((saving, name, to))
        };
        let best = RESOURCES.into_iter().filter_map(offer).max_by(|a, b| a.0.total_cmp(&b.0));
        best.map(|(_, name, to)| self.choose(name, to)).is_some()
    }

    /// The tenant whose move saves most. Its traffic counts double if `to` is its standby.
    fn spare(
        &self,
        from: ServerId,
        to: ServerId,
        may_move: impl Fn(&TenantName, Weight) -> bool,
    ) -> Option<(f64, &'a TenantName)> {
        let (placement, mut best) = (self.placement, None);
        for (name, placed) in placement.owned_by(from).filter(|(_, it)| !it.is_pinned) {
            let Some(saving) = self.scheduler.saving(placed.weight, from, to) else { continue };
            let traffic = placed.weight - Weight::IDLE;
            let is_warm = traffic != Weight::default() && placement.standbys.of(name) == Some(to);
            let bonus = is_warm.then(|| self.scheduler.saving(traffic, from, to)).flatten();
            let saving = saving + bonus.unwrap_or(0.0);
            if best.is_none_or(|(most, _)| saving > most)
                && !self.chosen.contains(name)
                && may_move(name, placed.weight)
                && placement.tenants[name].is_at_rest()
                && placement.may_have_room(name, to)
            {
                best = Some((saving, name));
            }
        }
        best
    }

    fn choose(&mut self, name: &'a TenantName, to: ServerId) {
        let tenant = &self.placement.tenants[name];
        self.scheduler.note_move(tenant.server(), to, self.placement.weight(name));
        self.moves.push(Move {
            tenant: name.clone(),
            to,
            reason: self.reason,
            from: tenant.newest(),
            pin: tenant.pin,
        });
        self.chosen.insert(name);
    }

    fn has_room(&self) -> bool {
        self.moves.len() < MOVES_FOR_AN_OPERATOR
    }

    /// Where a tenant goes that must leave its server: to its standby, or else where it costs least.
    fn destination(&self, name: &TenantName) -> Option<ServerId> {
        let may_take = |id| self.placement.may_have_room(name, id);
        let standby = self.placement.standbys.of(name);
        (standby.filter(|&id| self.scheduler.has(id) && may_take(id)))
            .or_else(|| self.scheduler.pick(self.placement.weight(name), may_take))
    }

    fn has_large_gap(&self) -> bool {
        RESOURCES.into_iter().any(|resource| match self.scheduler.by_price(resource)[..] {
            [cheap, .., dear] => self.scheduler.has_gap(resource, dear, cheap, Gap::LARGE),
            _ => false,
        })
    }
}

impl Placement {
    /// Makes a move, unless the tenant or the target has changed since it was chosen.
    pub(crate) fn make(
        &mut self,
        Move { tenant, to, reason, from, pin }: &Move,
        preparation: &super::Preparation,
        now: Instant,
    ) -> bool {
        let is_unchanged =
            |it: &Tenant| it.newest() == *from && it.pin == *pin && it.successor().is_none();
        // Another attach on the tenant's own server would end its attachment unflushed.
        let is_due = self.movable(tenant).is_ok_and(|it| is_unchanged(it) && it.server() != *to)
            && self.roster.takers(now).any(|id| id == *to);
        if is_due {
            self.begin_move(tenant, *to, *reason, preparation, now);
        }
        is_due
    }
}
