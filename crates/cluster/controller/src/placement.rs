//! The wanted placement, and every decision about it. Nothing here does I/O or reads a clock.
//!
//! - A name's generation never falls, and rises whenever the tenant is given to another server or
//!   another run of its server, and when it is created. So an answer that names any
//!   generation but the record's is late, and changes nothing.
//! - A name is created again only once its tombstone is in, or the create would adopt the old tenant.
//! - The records may be older than the store. So nobody is told that a tenant does not exist until
//!   the bucket has been listed, and nobody is told which tenant it is until its route is confirmed.
//! - Only a request to this leader creates or deletes a tenant. `records` says how that is ensured.

mod balance;
mod bucket;
mod calls;
mod deletion;
mod duty;
mod failover;
mod floors;
mod leases;
mod lineage;
mod rebuild;
mod room;
mod survey;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::mem;

use tidewell_protocol::control::{
    Assignments, Attach, Heartbeat, HeartbeatReply, Intent, Load, Register,
};
use tidewell_protocol::http::{CreateTenant, Migrate, Route};
use tidewell_types::{Error, Generation, ServerId, TenantName};
use tokio::time::Instant;

pub(crate) use self::balance::{Balancer, Move};
use self::bucket::BucketRule;
pub(crate) use self::bucket::Sighting;
pub(crate) use self::calls::{Action, Call};
pub(crate) use self::deletion::Deletion;
use self::deletion::{Fence, ForceTickets};
use self::floors::FloorKeeping;
pub(crate) use self::rebuild::is_later_format;
pub(crate) use self::room::is_lack_of_room;
use crate::config::Timing;
use crate::health::Probed;
use crate::records::{Life, Records, TenantRecord};
use crate::roster::{Roster, Run};
use crate::weight::{IDLE, Weight, weigh};

pub(crate) struct Placement {
    timing: Timing,
    roster: Roster,
    bucket_rule: BucketRule,
    floors: FloorKeeping,
    tenants: BTreeMap<TenantName, TenantRecord>,
    /// The tenants that each server is to own, with their weights.
    owned: HashMap<ServerId, BTreeMap<TenantName, Weight>>,
    /// What each server last said of the load of its tenants, for people to see.
    loads: HashMap<ServerId, HashMap<TenantName, Load>>,
    /// The names that need calls, each with the last failure of one.
    unfinished: BTreeMap<TenantName, Option<Error>>,
    /// The names whose last purge must wait, and until when, if that has been set.
    resting: BTreeMap<TenantName, Option<Instant>>,
    unsaved: BTreeSet<TenantName>,
    /// Whether every index in the bucket is known to have a record.
    has_census: bool,
    /// The tenants whose index may have a higher generation than their record.
    unconfirmed: HashSet<TenantName>,
    /// The tenants whose clients cannot reach their owner: which server, and when they last said so.
    reports: BTreeMap<TenantName, (ServerId, Instant)>,
    /// The tenants that an earlier order may still delete, until their next attach has committed.
    unfenced: HashSet<TenantName>,
    /// The names that an earlier leader's order may still create, until their index has been read.
    interrupted: HashSet<TenantName>,
    /// The names without a tenant whose tombstone has yet to be judged by a floor that came after the lookup.
    doubted: HashSet<TenantName>,
    /// How far this leader has got in keeping earlier creations from the names that it was to delete.
    fences: HashMap<TenantName, Fence>,
    force_tickets: ForceTickets,
    /// The generation in which this leader last set out to create each name.
    creations: HashMap<TenantName, Generation>,
    /// The boot and the attempt of the first registration with this leader, which no other has had.
    term: Option<(u64, u64)>,
    /// How many crash loops each tenant has been taken out of lately, and when it left the last.
    crash_loops_left: HashMap<TenantName, (u8, Instant)>,
    /// When a server last had no room for a tenant.
    refusals: HashMap<(TenantName, ServerId), Instant>,
    /// The tenants whose attach has been refused for want of room, until one succeeds, and who refused last.
    waiting_for_room: HashMap<TenantName, ServerId>,
    /// When each server last started with tenants of its own to take back.
    restarts: HashMap<ServerId, Instant>,
}

impl Placement {
    pub(crate) fn new(saved: Records, timing: Timing, now: Instant) -> Placement {
        let mut placement = Placement {
            timing,
            roster: Roster::new(saved.servers, timing, now),
            bucket_rule: BucketRule::new(now),
            floors: FloorKeeping::default(),
            tenants: BTreeMap::new(),
            owned: HashMap::new(),
            loads: HashMap::new(),
            unfinished: BTreeMap::new(),
            resting: BTreeMap::new(),
            unsaved: BTreeSet::new(),
            has_census: false,
            reports: BTreeMap::new(),
            unconfirmed: saved.tenants.iter().map(|(name, _)| name.clone()).collect(),
            unfenced: HashSet::new(),
            interrupted: HashSet::new(),
            doubted: HashSet::new(),
            fences: HashMap::new(),
            force_tickets: ForceTickets::default(),
            creations: HashMap::new(),
            term: None,
            crash_loops_left: HashMap::new(),
            refusals: HashMap::new(),
            waiting_for_room: HashMap::new(),
            restarts: HashMap::new(),
        };
        for (name, mut record) in saved.tenants {
            if record.life == Life::Unknown && record.generation > record.seen {
                placement.interrupted.insert(name.clone());
            }
            // Tenants are saved before servers, so a term may have ended between the two.
            let is_ownerless = placement.roster.record(record.server).is_none();
            if is_ownerless && matches!(record.life, Life::Attaching(_) | Life::Attached(_)) {
                release(&mut record);
                record.life = Life::Unknown;
            }
            if record.life == Life::Deleted && record.floors.highest().generation > record.seen {
                placement.doubted.insert(name.clone());
            }
            placement.put(&name, record);
            placement.recall_unjudged(&name);
            placement.recall_foreign_floor(&name);
        }
        placement.unsaved.clear();
        placement
    }

    /// Wants the tenant to exist. False if that must wait for a deletion, or until the name is known.
    pub(crate) fn create(
        &mut self,
        name: &TenantName,
        request: &CreateTenant,
        now: Instant,
    ) -> Result<bool, Error> {
        request.server.map(|server| self.roster.check_registered(server)).transpose()?;
        if self.wanted(name).is_ok() {
            return Ok(true);
        }
        let server = request.server.or_else(|| self.roster.first_owner(now)).ok_or_else(|| {
            Error::unavailable("no server has registered yet, or every one is drained")
        })?;
        let record = self.tenants.get(name).cloned().unwrap_or(TenantRecord::blank(server));
        if record.life != Life::Deleted || !self.knows(name) {
            return Ok(false);
        }
        request.server.map(|server| self.roster.check_open(server)).transpose()?;
        tracing::info!(tenant = %name, "creating on request");
        let last = record.generation.max(self.take_early_generation(name));
        let (life, generation) = (Life::Creating(request.settings), after(last));
        self.creations.insert(name.clone(), generation);
        self.put(name, TenantRecord { life, server, generation, pin: request.server, ..record });
        Ok(true)
    }

    /// Fails unless the tenant can move there. Returns the owner to hand it over, if there is one.
    pub(crate) fn prepare_move(
        &self,
        name: &TenantName,
        &Migrate { server: target, force }: &Migrate,
        now: Instant,
    ) -> Result<Option<Route>, Error> {
        let owner = self.wanted(name)?.server;
        self.roster.check_open(target)?;
        if !self.roster.is_in_touch(target, now) {
            return Err(Error::unavailable(format!("server {target} is out of touch")));
        }
        if owner != target && self.roster.is_too_stalled_to_take(target, now) {
            return Err(Error::unavailable(format!("the disk of server {target} has stalled")));
        }
        let flush = !force && owner != target && self.roster.is_well(owner, now);
        Ok(self.served_route(name)?.filter(|_| flush))
    }

    /// Wants the tenant on another server, and pins it there. False if it is there already.
    pub(crate) fn migrate(&mut self, name: &TenantName, request: &Migrate) -> Result<bool, Error> {
        let mut record = self.wanted(name)?.clone();
        self.roster.check_open(request.server)?;
        let moves = record.server != request.server;
        if moves {
            release(&mut record);
            record.server = request.server;
            reissue(&mut record, Generation(0));
        }
        self.put(name, TenantRecord { pin: Some(request.server), ..record });
        Ok(moves)
    }

    /// Gives a new run of a server a new generation of everything that the server has.
    pub(crate) fn register(&mut self, run: &Register, now: Instant) -> Result<Assignments, Error> {
        let is_new = self.roster.register(run, now)?;
        self.term.get_or_insert((run.boot, run.attempt));
        let held: HashMap<_, _> =
            run.holding.iter().map(|it| (&it.tenant, it.generation)).collect();
        run.holding.iter().for_each(|held| self.believe(run.server, held));
        if is_new {
            self.note_start(run.server, now);
        }
        let mut owned: Vec<_> = self.owned.get(&run.server).into_iter().flatten().collect();
        owned.sort_by_key(|&(_, &weight)| Reverse(weight));
        let mut tenants = Vec::new();
        for (name, _) in owned {
            let Some(record) = self.tenants.get_mut(name) else { continue };
            if is_new && held.get(name) != Some(&record.generation) {
                record.generation = after(record.generation);
                if let Life::Deleting(incarnation) = record.life {
                    record.life = Life::Attaching(incarnation);
                }
                self.unsaved.insert(name.clone());
            }
            let (tenant, generation, boot) = (name.clone(), record.generation, run.boot);
            let (intent, (floor, other_floors)) = (intent(record), self.floors_to_order(name));
            let attempt = None;
            let attach =
                |intent| Attach { tenant, generation, boot, attempt, intent, floor, other_floors };
            tenants.extend(intent.filter(|_| !self.must_let_residents_pass(name, now)).map(attach));
        }
        Ok(Assignments { tenants })
    }

    /// Notes that a server is alive, and wants what it has lost attached again.
    pub(crate) fn heartbeat(&mut self, heartbeat: &Heartbeat, now: Instant) -> HeartbeatReply {
        let registered = self.roster.hear(heartbeat, now);
        for lost in heartbeat.lost.iter().filter(|_| registered) {
            // Records from a backup may be behind what the server had.
            if let Ok(record) = self.wanted(&lost.tenant)
                && record.server == heartbeat.server
                && record.generation <= lost.generation
            {
                let mut record = record.clone();
                reissue(&mut record, lost.stored.max(lost.generation));
                self.put(&lost.tenant, record);
            }
        }
        let unchecked = heartbeat.unchecked.as_deref().or(heartbeat.is_sure.then_some(&[]));
        if let Some(unchecked) = unchecked.filter(|_| registered) {
            self.confirm_tenants_of(heartbeat.server, unchecked);
        }
        if let Some(loads) = heartbeat.loads.as_deref().filter(|_| registered) {
            self.reweigh(heartbeat.server, loads);
        }
        let accepting = Some(self.running_acceptances());
        HeartbeatReply { registered, try_store: self.roster.wants_store_tried(now), accepting }
    }

    fn reweigh(&mut self, server: ServerId, loads: &[(TenantName, Load)]) {
        let loads: HashMap<_, _> = loads.iter().cloned().collect();
        for (name, weight) in self.owned.entry(server).or_default() {
            self.roster.remove_tenant(server, *weight);
            // Half of the old weight stays, so that one calm or busy moment decides nothing.
            *weight = weight.midpoint(loads.get(name).map_or(IDLE, |&load| weigh(load)));
            self.roster.add_tenant(server, *weight);
        }
        self.loads.insert(server, loads);
    }

    pub(crate) fn probed(&mut self, run: &Run, probed: Probed, now: Instant) {
        self.roster.probed(run, probed, now);
    }

    pub(crate) fn probed_client_port(&mut self, run: &Run, has_greeted: bool, now: Instant) {
        self.roster.probed_client_port(run, has_greeted, now);
    }

    pub(crate) fn checked_address(&mut self, run: &Run, is_wrong: bool, now: Instant) {
        self.roster.checked_address(run, is_wrong, now);
    }

    /// Notes that a client looks for the `wanted` tenants, and cannot reach these servers, if they own any.
    pub(crate) fn note_misses(
        &mut self,
        missed: &BTreeSet<ServerId>,
        wanted: &[TenantName],
        now: Instant,
    ) {
        for name in wanted {
            let record = self.tenants.get(name).filter(|record| record.life.is_wanted());
            let Some(owner) = record.map(|it| it.server) else { continue };
            self.roster.note_lookup(owner, now);
            if missed.contains(&owner) {
                self.roster.note_miss(owner, now);
                self.reports.insert(name.clone(), (owner, now));
            }
        }
    }

    /// Says what a name is waiting for.
    pub(crate) fn explain_delay(&self, name: &TenantName) -> Error {
        if let Some(damage) = self.index_damage(name) {
            return damage.clone();
        }
        let state = match self.tenants.get(name).map(|record| (record.life, record.server)) {
            Some((Life::Creating(_), id)) => format!("is still being created on server {id}"),
            Some((Life::Attaching(_), id)) => format!("is still attaching to server {id}"),
            Some((Life::Attached(_), id)) => format!("is not served by server {id} at the moment"),
            Some((Life::Deleting(_) | Life::ForceDeleting(_), _)) => {
                "is still being deleted".into()
            }
            _ => "is still being looked for in the store, through a server".into(),
        };
        Error::unavailable(match self.unfinished.get(name) {
            Some(Some(failure)) => format!("tenant {name} {state} ({failure})"),
            _ => format!("tenant {name} {state}"),
        })
    }

    /// The route to the tenant's owner, which may be about to attach it.
    pub(crate) fn route(&self, name: &TenantName) -> Option<Route> {
        let &TenantRecord { life, server, generation, .. } = self.tenants.get(name)?;
        let (Life::Attaching(incarnation) | Life::Attached(incarnation)) = life else {
            return None;
        };
        let run = self.roster.record(server)?;
        let (address, url) = (run.address.clone(), run.url.clone());
        Some(Route { tenant: name.clone(), incarnation, generation, server, address, url })
    }

    /// The route, unless the tenant is between owners.
    pub(crate) fn served_route(&self, name: &TenantName) -> Result<Option<Route>, Error> {
        let served = self.knows(name) && matches!(self.wanted(name)?.life, Life::Attached(_));
        Ok(self.route(name).filter(|_| served))
    }

    /// Every route, in order of name.
    pub(crate) fn routes(&self) -> Vec<Route> {
        self.tenants.keys().filter_map(|name| self.route(name)).collect()
    }

    pub(crate) fn record(&self, name: &TenantName) -> Option<&TenantRecord> {
        self.tenants.get(name)
    }

    pub(crate) fn roster(&self) -> &Roster {
        &self.roster
    }

    /// The names that need calls.
    pub(crate) fn unfinished(&self) -> impl ExactSizeIterator<Item = &TenantName> {
        self.unfinished.keys()
    }

    /// The records that changed since the last call.
    pub(crate) fn take_changed(&mut self) -> Records {
        let names = mem::take(&mut self.unsaved).into_iter();
        let tenants = names.filter_map(|name| Some((name.clone(), self.record(&name)?.clone())));
        Records { tenants: tenants.collect(), servers: self.roster.take_changed() }
    }

    pub(crate) fn weight(&self, name: &TenantName) -> Weight {
        let owned = self.record(name).and_then(|record| self.owned.get(&record.server));
        owned.and_then(|owned| owned.get(name)).copied().unwrap_or(0)
    }

    /// Gives a tenant to another server, and has the old owner told once the new one has it.
    fn transfer(&mut self, name: &TenantName, mut record: TenantRecord, to: ServerId) {
        release(&mut record);
        record.server = to;
        reissue(&mut record, Generation(0));
        self.put(name, record);
    }

    /// The record of a tenant that is to have an owner. A deletion that is under way is waited for,
    /// since any new generation would cancel it.
    fn wanted(&self, name: &TenantName) -> Result<&TenantRecord, Error> {
        let record = self.record(name).filter(|it| it.life.is_wanted() && self.knows(name));
        record.ok_or_else(|| {
            if self.knows(name) { no_such_tenant(name) } else { self.explain_delay(name) }
        })
    }

    fn put(&mut self, name: &TenantName, mut record: TenantRecord) {
        self.carry_unjudged(name, &mut record);
        self.force_tickets.note_change(name, self.tenants.get(name).map(|it| it.life), record.life);
        if record.purges != 1 {
            self.resting.remove(name);
        } else if self.tenants.get(name).is_none_or(|old| old.purges != 1) {
            self.resting.insert(name.clone(), None);
        }
        if matches!(record.life, Life::Deleted | Life::Unknown) {
            self.unconfirmed.remove(name);
        }
        if record.life.is_wanted() {
            self.doubted.remove(name);
        }
        if !matches!(record.life, Life::Attaching(_) | Life::Deleting(_)) {
            self.unfenced.remove(name);
        }
        if !matches!(record.life, Life::Attaching(_)) {
            self.waiting_for_room.remove(name);
        }
        if record.life != Life::Unknown {
            self.interrupted.remove(name);
            if self.fences.get(name).is_some_and(|&fence| fence != Fence::Written) {
                self.fences.remove(name);
            }
        }
        let is_settled = matches!(record.life, Life::Attached(_) | Life::Deleted);
        if is_settled && record.former.is_empty() && !self.needs_purge(name, &record) {
            self.unfinished.remove(name);
        } else {
            self.unfinished.insert(name.clone(), None);
        }
        let owner = Some(record.server).filter(|_| record.life.is_wanted());
        let mut weight = IDLE;
        if let Some(old) = self.tenants.insert(name.clone(), record)
            && let Some(known) = self.owned.get_mut(&old.server).and_then(|it| it.remove(name))
        {
            weight = known;
            self.roster.remove_tenant(old.server, weight);
        }
        if let Some(owner) = owner {
            self.owned.entry(owner).or_default().insert(name.clone(), weight);
            self.roster.add_tenant(owner, weight);
        }
        self.unsaved.insert(name.clone());
    }
}

pub(crate) fn no_such_tenant(name: &TenantName) -> Error {
    Error::no_such_tenant(format!("there is no tenant {name}"))
}

fn after(generation: Generation) -> Generation {
    Generation(generation.0.saturating_add(1))
}

fn intent(&TenantRecord { life, seen, .. }: &TenantRecord) -> Option<Intent> {
    match life {
        Life::Creating(settings) => Some(Intent::Create { settings, seen }),
        Life::Attaching(tenant) | Life::Attached(tenant) => Some(Intent::Existing(tenant)),
        Life::Deleting(_) | Life::ForceDeleting(_) | Life::Deleted | Life::Unknown => None,
    }
}

/// Takes a generation above both the record's and `stored`, which the server has yet to confirm.
/// Its attach settles a deletion that was under way: it finds the tombstone, or keeps it out.
fn reissue(record: &mut TenantRecord, stored: Generation) {
    record.generation = after(record.generation.max(stored));
    if let Life::Attached(incarnation) | Life::Deleting(incarnation) = record.life {
        record.life = Life::Attaching(incarnation);
    }
}

/// Notes that the record's server, if it was to own the tenant, must be told to let go.
fn release(record: &mut TenantRecord) {
    if record.life.is_wanted() {
        record.former.retain(|(server, _)| *server != record.server);
        record.former.push((record.server, record.generation));
    }
}

#[cfg(test)]
mod tests;
