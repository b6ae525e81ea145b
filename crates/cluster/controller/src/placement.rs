//! Every name and every server, and the decisions that involve more than one. Nothing here does I/O.
//!
//! A name changes only through [`Placement::apply`], which steps its state machine and then derives
//! everything else from the new state: the servers' loads, the lease lists, the work that is left,
//! and the record to save.

mod balance;
mod census;
mod duty;
mod failover;
mod hand_overs;
mod history;
mod leases;
mod placed;
mod requests;
mod revocations;
mod room;
mod routes;
mod saving;
mod sessions;
mod standby_table;
mod standbys;
mod survey;
mod tickets;
mod weighing;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::mem;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use tidewell_protocol::control::{Load, Obstacle, Outcome};
use tidewell_protocol::http::{MoveInfo, MoveReason};
use tidewell_resources::SuspendDetector;
use tidewell_types::{Error, Generation, Receipt, ServerId, TenantName};
use tokio::time::Instant;

pub(crate) use self::balance::{Balancer, Move};
use self::census::Census;
pub(crate) use self::census::CensusPage;
pub(crate) use self::hand_overs::{Flushed, Preparation};
use self::history::History;
use self::leases::LeaseLists;
use self::placed::Placed;
pub(crate) use self::revocations::RELIANCE;
use self::revocations::Revocations;
use self::room::Room;
use self::saving::Unsaved;
use self::standby_table::Standbys;
pub(crate) use self::tickets::Ticketed;
use self::tickets::Tickets;
use crate::config::Policy;
use crate::records::{Life, Records};
use crate::roster::Roster;
use crate::scheduler::Scheduler;
use crate::tenant::{Call, Context, Event, Tenant, TenantState};
use crate::weight::Weight;

/// Heartbeats wait while names are failed over or reviewed, which takes some 30 ms for this many.
const NAMES_AT_ONCE: usize = 8192;

pub(crate) struct Placement {
    policy: Policy,
    /// Whether the cluster has had a lone controller, as far as this one can tell. Its routes tell clients.
    pub(crate) may_have_rival: bool,
    random: fastrand::Rng,
    /// Until then no unknown name is read or attached, so that its owner has time to claim it.
    claims_end: Instant,
    roster: Roster,
    /// That of the bucket's label, which servers report as they register.
    generation_floor: Generation,
    tenants: BTreeMap<TenantName, Tenant>,
    revocations: Revocations,
    unsaved: Unsaved,
    census: Census,
    pub(crate) tickets: Tickets,
    /// Each [`Preparation`] holds a copy of its tenant's entry.
    preparations: HashMap<TenantName, Arc<hand_overs::Rivals>>,
    suspensions: SuspendDetector,
    history: History,

    // These follow from `tenants`, and `apply` keeps them so.
    /// The tenants that each server is to own, with their weights.
    owned: HashMap<ServerId, BTreeMap<TenantName, Placed>>,
    /// The tenants that are pinned to another server than their own.
    displaced: BTreeSet<TenantName>,
    leases: LeaseLists,
    /// The names that need calls or a revocation.
    unfinished: BTreeSet<TenantName>,
    /// The last name that was reviewed, unless the next review starts from the first.
    reviewed: Option<TenantName>,
    /// The names that wait for a time, by that time in Unix milliseconds.
    alarms: BTreeSet<(u64, TenantName)>,

    // These only guide the choice of servers.
    /// What each server last said of the load of its tenants, for people to see.
    loads: HashMap<ServerId, HashMap<TenantName, Load>>,
    /// The tenants whose clients cannot reach their owner: which server, and when they last said so.
    reports: BTreeMap<TenantName, (ServerId, Instant)>,
    /// How many crash loops each tenant has been taken out of lately, and when it left the last.
    crash_loops_left: HashMap<TenantName, (u8, Instant)>,
    room: Room,
    standbys: Standbys,
}

impl Placement {
    /// Begins a term. No other term may have the same `policy.seed`.
    pub(crate) fn new(mut saved: Records, policy: Policy, now: Instant) -> Placement {
        saved.keep_only(policy.cluster_id);
        let mut placement = Placement {
            random: fastrand::Rng::with_seed(policy.seed),
            tickets: Tickets::new(fastrand::Rng::with_seed(policy.seed).u64(..)),
            claims_end: now + policy.timing.silence,
            roster: Roster::new(saved.servers, policy.timing, now),
            suspensions: SuspendDetector::new(policy.machine_clocks),
            history: History::new((policy.clock)()),
            policy,
            may_have_rival: false,
            generation_floor: Generation(0),
            tenants: BTreeMap::new(),
            revocations: Revocations::default(),
            unsaved: Unsaved::default(),
            census: Census::default(),
            preparations: HashMap::new(),
            owned: HashMap::new(),
            displaced: BTreeSet::new(),
            leases: LeaseLists::default(),
            unfinished: BTreeSet::new(),
            reviewed: None,
            alarms: BTreeSet::new(),
            loads: HashMap::new(),
            reports: BTreeMap::new(),
            crash_loops_left: HashMap::new(),
            room: Room::default(),
            standbys: Standbys::default(),
        };
        // Nobody relies on the revocations of earlier terms (S5).
        placement.unsaved.removed_revocations = saved.revocations.iter().map(|it| it.id).collect();
        for (name, mut record) in saved.tenants {
            // Tenants are saved before servers, so a term may have ended between the two.
            if placement.roster.record(record.server).is_none() && record.life != Life::Deleted {
                record.life = Life::Unknown;
            }
            if record.life == Life::Deleted {
                placement.census.unread_tombstones.insert(name.clone());
            }
            let tenant = Tenant::from_record(record);
            placement.reindex(&name, &Tenant::unknown(), &tenant);
            placement.tenants.insert(name, tenant);
        }
        placement
    }

    /// Steps a name's state machine. A name that has no record starts as unknown.
    pub(crate) fn apply(&mut self, name: &TenantName, event: Event<'_>, now: Instant) {
        let mut tenant = self.tenants.get(name).cloned().unwrap_or_else(Tenant::unknown);
        let pin = tenant.pin;
        let context = Context {
            name,
            timing: &self.policy.timing,
            now,
            unix_ms: self.unix_ms(),
            revoked: self.revocations.effective_for(name, now),
            generation_floor: self.generation_floor,
            first_server: &|| self.first_server(pin, now),
        };
        tenant.step(event, &context);
        self.put(name, tenant);
    }

    /// Takes in a server's answer to a call, which carried the receipts `tested`.
    pub(crate) fn answered(
        &mut self,
        name: &TenantName,
        call: &Call,
        tested: &[Receipt],
        outcome: &Outcome,
        now: Instant,
    ) {
        if let Outcome::Blocked(Obstacle::NoRoom { why, is_stopping }) = outcome {
            // A stopping server has not read the head, and the next generation could pass a hidden owner.
            let may_hide_owner =
                *is_stopping && self.tenant(name).is_some_and(Tenant::is_unconfirmed);
            if may_hide_owner || self.is_taking_back(name, call.run.server, now) {
                return self.apply(name, Event::Failed(Error::unavailable(why)), now);
            }
            self.note_lack_of_room(name, call.run.server, now);
        }
        self.apply(name, Event::Answered { call, tested, outcome }, now);
    }

    fn set_pin(&mut self, name: &TenantName, pin: Option<ServerId>) {
        let mut tenant = self.tenants.get(name).cloned().unwrap_or_else(Tenant::unknown);
        tenant.pin = pin;
        self.put(name, tenant);
    }

    fn put(&mut self, name: &TenantName, tenant: Tenant) {
        let cluster = self.policy.cluster_id;
        let old = self.tenants.remove(name);
        if old.as_ref().is_none_or(|old| old.record(cluster) != tenant.record(cluster)) {
            self.unsaved.tenants.insert(name.clone());
        }
        self.unsaved.touched.insert(name.clone());
        self.reindex(name, &old.unwrap_or_else(Tenant::unknown), &tenant);
        self.tenants.insert(name.clone(), tenant);
    }

    fn reindex(&mut self, name: &TenantName, old: &Tenant, new: &Tenant) {
        if (old.placed_on(), old.pin) != (new.placed_on(), new.pin) {
            self.place(name, old.placed_on(), new);
        }
        if let Some(holder) = new.lease_holder().filter(|&it| Some(it) != old.lease_holder()) {
            self.withdraw_revocations_of(name, holder.generation);
        }
        self.census.note_change(name, old, new);
        self.leases.note_change(name, old.lease_holder(), new.lease_holder());
        if let Some(at) = old.alarm_unix_ms() {
            self.alarms.remove(&(at, name.clone()));
        }
        self.alarms.extend(new.alarm_unix_ms().map(|at| (at, name.clone())));
        if new.is_unfinished() {
            self.unfinished.insert(name.clone());
        } else {
            self.unfinished.remove(name);
        }
    }

    /// Counts a tenant against its server, in place of `from`.
    fn place(&mut self, name: &TenantName, from: Option<ServerId>, tenant: &Tenant) {
        let (mut placed, to) = (Placed::NEW, tenant.placed_on());
        if let Some(server) = from {
            placed = self.owned.entry(server).or_default().remove(name).unwrap_or(placed);
            self.roster.remove_tenant(server, placed.weight);
            self.displaced.remove(name);
            if from != to {
                if let Some(to) = to {
                    let (unix_ms, reason) = (self.unix_ms(), placed.move_reason);
                    let (tenant, generation) = (name.clone(), tenant.generation());
                    self.history.add(MoveInfo {
                        unix_ms,
                        tenant,
                        from: server,
                        to,
                        generation,
                        reason,
                    });
                }
                placed = placed.after_move();
                self.standbys.note_move(name, to);
            }
        }
        if let Some(server) = to {
            placed.is_pinned = tenant.pin.is_some();
            self.owned.entry(server).or_default().insert(name.clone(), placed);
            self.roster.add_tenant(server, placed.weight);
            self.displaced.extend(tenant.pin.filter(|&pin| pin != server).map(|_| name.clone()));
        }
    }

    /// Where a name goes that has no server. A server that is not well may recover, but one that is
    /// drained may be stopped at any moment, so it is never chosen.
    fn first_server(&self, pin: Option<ServerId>, now: Instant) -> Option<ServerId> {
        let cheapest = |servers: &mut dyn Iterator<Item = ServerId>| {
            Scheduler::among(&self.roster, servers).pick(Weight::IDLE, |_| true)
        };
        (self.roster.open_servers().find(|&id| Some(id) == pin))
            .or_else(|| cheapest(&mut self.roster.rescuers(now)))
            .or_else(|| cheapest(&mut self.roster.open_servers()))
    }

    /// Does whatever has become due by the passing of time, except for failovers.
    pub(crate) fn review(&mut self, now: Instant) {
        self.room.forget_old(now);
        self.unsaved.release_receipts(now);
        let unix_ms = self.unix_ms();
        if now >= self.claims_end {
            self.roster.resolve_conflicting_drains(unix_ms);
        }
        let due = self.alarms.iter().take_while(|&&(at, _)| at <= unix_ms);
        for name in Vec::from_iter(due.map(|(_, name)| name.clone())) {
            // An old record may call a name deleted whose owner has yet to claim it.
            let is_purging = matches!(self.tenants[&name].state(), TenantState::Purging { .. });
            if is_purging || now >= self.claims_end {
                self.apply(&name, Event::Tick, now);
            }
        }
    }

    /// Offers a name to another server if its own has no room, or is not well and has nothing of it.
    pub(crate) fn hand_over_if_stuck(&mut self, name: &TenantName, now: Instant) {
        self.hand_over_if_refused(name, now);
        if let Some(tenant) = self.tenant(name)
            && tenant.can_start_elsewhere()
            && !self.roster.is_well(tenant.server(), now)
            && let Some(to) = Scheduler::among(&self.roster, self.roster.takers(now))
                .pick(self.weight(name), |_| true)
        {
            self.explain_move(name, MoveReason::NotAttached);
            self.apply(name, Event::Moved { to, is_planned: false }, now);
        }
    }

    /// What to ask next for this name.
    pub(crate) fn next_call(&self, name: &TenantName, now: Instant) -> Option<Call> {
        let tenant = self.tenant(name)?;
        let must_wait = match tenant.state() {
            TenantState::Unknown { .. } => now < self.claims_end,
            _ => self.must_let_residents_pass(tenant, now),
        };
        tenant.next_call(&self.roster, now).filter(|_| !must_wait)
    }

    /// Gives each name in the bucket a record, so that its head is read. Says how many were new.
    pub(crate) fn discover(&mut self, names: &[TenantName]) -> usize {
        self.census.is_scanned = true;
        let known = self.tenants.len();
        for name in names {
            if !self.tenants.contains_key(name) {
                self.put(name, Tenant::unknown());
            }
        }
        self.tenants.len() - known
    }

    pub(crate) fn tenant(&self, name: &TenantName) -> Option<&Tenant> {
        self.tenants.get(name)
    }

    pub(crate) fn roster(&self) -> &Roster {
        &self.roster
    }

    pub(crate) fn roster_mut(&mut self) -> &mut Roster {
        &mut self.roster
    }

    pub(crate) fn unix_ms(&self) -> u64 {
        (self.policy.clock)()
    }

    /// The names that need calls or a revocation.
    pub(crate) fn unfinished(&self) -> impl ExactSizeIterator<Item = &TenantName> {
        self.unfinished.iter()
    }

    /// As many of those as one review looks at. They take turns.
    pub(crate) fn next_to_review(&mut self) -> Vec<TenantName> {
        let next =
            self.unfinished.range((self.reviewed.take().map_or(Unbounded, Excluded), Unbounded));
        let names = Vec::from_iter(next.take(NAMES_AT_ONCE).cloned());
        self.reviewed = names.get(NAMES_AT_ONCE - 1).cloned();
        names
    }

    /// The records that changed since the last call.
    pub(crate) fn take_changed(&mut self) -> Records {
        let names = mem::take(&mut self.unsaved.tenants);
        let with_record = |name| {
            let record = self.tenants[&name].record(self.policy.cluster_id);
            (name, record)
        };
        Records {
            tenants: names.into_iter().map(with_record).collect(),
            servers: self.roster.take_changed(),
            revocations: mem::take(&mut self.unsaved.revocations),
            removed_revocations: mem::take(&mut self.unsaved.removed_revocations),
        }
    }

    /// The names whose state may have changed since the last call.
    pub(crate) fn take_touched(&mut self) -> BTreeSet<TenantName> {
        mem::take(&mut self.unsaved.touched)
    }
}

pub(crate) fn no_such_tenant(name: &TenantName) -> Error {
    Error::no_such_tenant(format!("there is no tenant {name}"))
}

#[cfg(test)]
mod tests;
