//! The wanted placement, and every decision about it. Nothing here does I/O or reads a clock.
//!
//! - A name's generation never falls, and rises whenever the name is given to another server,
//!   another run of its server, or another purpose. So an answer that names any generation but the
//!   record's is late, and changes nothing.
//! - A name is created again only once its deletion is complete. Before the tombstone is in, a
//!   create would adopt the old tenant; after it, it would make the purge forgotten.
//! - The next call for a name follows from its record and the roster alone.

mod failover;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::mem;

use tidewell_protocol::control::{
    Assignments, Attach, Heartbeat, HeartbeatReply, Intent, Load, Outcome, Register,
};
use tidewell_protocol::http::{CreateTenant, Migrate, Route};
use tidewell_types::{Error, Generation, ServerId, TenantName};
use tokio::time::Instant;

use crate::config::Timing;
use crate::health::Probed;
use crate::records::{Life, Records, TenantRecord};
use crate::roster::{Roster, Run};
use crate::weight::{IDLE, Weight, weigh};

pub(crate) struct Placement {
    roster: Roster,
    tenants: BTreeMap<TenantName, TenantRecord>,
    /// The tenants that each server is to own, with their weights.
    owned: HashMap<ServerId, BTreeMap<TenantName, Weight>>,
    /// The names that need calls, each with the last failure of one.
    unfinished: BTreeMap<TenantName, Option<Error>>,
    unsaved: BTreeSet<TenantName>,
}

/// Something to ask of a server, to bring one name nearer to what is wanted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Call {
    pub(crate) tenant: TenantName,
    pub(crate) generation: Generation,
    pub(crate) action: Action,
    pub(crate) server: ServerId,
    pub(crate) url: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    Attach(Intent),
    Detach,
    Tombstone,
    Purge,
}

impl Placement {
    pub(crate) fn new(saved: Records, timing: Timing, now: Instant) -> Placement {
        let mut placement = Placement {
            roster: Roster::new(saved.servers, timing, now),
            tenants: BTreeMap::new(),
            owned: HashMap::new(),
            unfinished: BTreeMap::new(),
            unsaved: BTreeSet::new(),
        };
        saved.tenants.into_iter().for_each(|(name, record)| placement.put(&name, record));
        placement.unsaved.clear();
        placement
    }

    /// Wants the tenant to exist. False if that must wait for the end of a deletion.
    pub(crate) fn create(
        &mut self,
        name: &TenantName,
        request: &CreateTenant,
        now: Instant,
    ) -> Result<bool, Error> {
        request.server.map(|server| self.roster.check_known(server)).transpose()?;
        let (generation, former) = match self.tenants.get(name) {
            Some(record) if record.life != Life::Deleted => return Ok(record.life.is_wanted()),
            Some(record) => (record.generation, record.former.clone()),
            None => (Generation(0), Vec::new()),
        };
        let server = request.server.or_else(|| self.roster.first_owner(now));
        let server = server.ok_or_else(|| Error::unavailable("no server has registered yet"))?;
        let (life, pin) = (Life::Creating(request.settings), request.server);
        self.put(name, TenantRecord { life, server, generation: after(generation), pin, former });
        Ok(true)
    }

    /// Wants the tenant gone.
    pub(crate) fn delete(&mut self, name: &TenantName) -> Result<(), Error> {
        if self.tenants.get(name).is_some_and(|record| record.life == Life::Deleting) {
            return Ok(());
        }
        let mut record = self.wanted(name)?.clone();
        release(&mut record);
        (record.life, record.generation) = (Life::Deleting, after(record.generation));
        self.put(name, record);
        Ok(())
    }

    /// Fails unless the tenant can move there. Returns the owner to flush first, if there is one.
    pub(crate) fn prepare_move(
        &self,
        name: &TenantName,
        &Migrate { server: target, force }: &Migrate,
        now: Instant,
    ) -> Result<Option<Route>, Error> {
        let owner = self.wanted(name)?.server;
        self.roster.check_known(target)?;
        if !self.roster.is_in_touch(target, now) {
            return Err(Error::unavailable(format!("server {target} is out of touch")));
        }
        let flush = !force && owner != target && self.roster.is_well(owner, now);
        Ok(self.served_route(name)?.filter(|_| flush))
    }

    /// Wants the tenant on another server, and pins it there.
    pub(crate) fn migrate(&mut self, name: &TenantName, request: &Migrate) -> Result<(), Error> {
        let mut record = self.wanted(name)?.clone();
        if record.server != request.server {
            if !request.force {
                release(&mut record);
            }
            record.server = request.server;
            reissue(&mut record, Generation(0));
        }
        self.put(name, TenantRecord { pin: Some(request.server), ..record });
        Ok(())
    }

    /// Gives a new run of a server a new generation of everything that the server has.
    pub(crate) fn register(&mut self, run: &Register, now: Instant) -> Result<Assignments, Error> {
        let is_new = self.roster.register(run, now)?;
        let of_server = self.tenants.iter_mut().filter(|(_, record)| record.server == run.server);
        let mut tenants = Vec::new();
        for (name, record) in of_server.filter(|(_, record)| record.life != Life::Deleted) {
            if is_new {
                record.generation = after(record.generation);
                self.unsaved.insert(name.clone());
            }
            let (tenant, generation) = (name.clone(), record.generation);
            tenants.extend(intent(record.life).map(|intent| Attach { tenant, generation, intent }));
        }
        Ok(Assignments { tenants })
    }

    /// Notes that a server is alive, and wants what it has lost attached again.
    pub(crate) fn heartbeat(&mut self, heartbeat: &Heartbeat, now: Instant) -> HeartbeatReply {
        let registered = self.roster.hear(heartbeat, now);
        for lost in heartbeat.lost.iter().filter(|_| registered) {
            if let Ok(record) = self.wanted(&lost.tenant)
                && (record.server, record.generation) == (heartbeat.server, lost.generation)
            {
                let mut record = record.clone();
                reissue(&mut record, lost.stored);
                self.put(&lost.tenant, record);
            }
        }
        if let Some(loads) = heartbeat.loads.as_deref().filter(|_| registered) {
            self.reweigh(heartbeat.server, loads);
        }
        HeartbeatReply { registered, try_store: self.roster.wants_store_tried(now) }
    }

    fn reweigh(&mut self, server: ServerId, loads: &[(TenantName, Load)]) {
        let loads: HashMap<_, _> = loads.iter().map(|(name, load)| (name, *load)).collect();
        for (name, weight) in self.owned.entry(server).or_default() {
            self.roster.remove_tenant(server, *weight);
            // Half of the old weight stays, so that one calm or busy moment decides nothing.
            *weight = weight.midpoint(loads.get(name).map_or(IDLE, |&load| weigh(load)));
            self.roster.add_tenant(server, *weight);
        }
    }

    pub(crate) fn probed(&mut self, run: &Run, probed: Probed, now: Instant) {
        self.roster.probed(run, probed, now);
    }

    /// Takes work that any server can do away from one that is not well.
    pub(crate) fn hand_over_if_stuck(&mut self, name: &TenantName, now: Instant) {
        let Some(record) = self.tenants.get(name) else { return };
        let anyone_can = match record.life {
            Life::Creating(_) => record.pin.is_none(),
            Life::Deleting | Life::Purging => true,
            Life::Attaching(_) | Life::Attached(_) | Life::Deleted => false,
        };
        if anyone_can
            && !self.roster.is_well(record.server, now)
            && let Some(server) = self.roster.lightest_taker(now)
        {
            let mut record = record.clone();
            release(&mut record);
            self.put(name, TenantRecord { server, generation: after(record.generation), ..record });
        }
    }

    /// What to ask next for this name. A former owner is told last, and only while it is in touch.
    pub(crate) fn next_call(&self, name: &TenantName, now: Instant) -> Option<Call> {
        let record = self.tenants.get(name)?;
        let call = |action, server, generation| {
            let url = self.roster.record(server)?.url.clone();
            Some(Call { tenant: name.clone(), generation, action, server, url })
        };
        let own = |action| call(action, record.server, record.generation);
        let detach = || {
            let mut former = record.former.iter();
            let &(server, generation) = former.find(|(id, _)| self.roster.is_in_touch(*id, now))?;
            call(Action::Detach, server, generation)
        };
        match record.life {
            Life::Creating(_) | Life::Attaching(_) => own(Action::Attach(intent(record.life)?)),
            Life::Deleting => own(Action::Tombstone),
            Life::Purging => detach().or_else(|| own(Action::Purge)),
            Life::Attached(_) | Life::Deleted => detach(),
        }
    }

    /// Takes in a server's answer to a call. A detach has no outcome.
    pub(crate) fn answered(&mut self, call: &Call, outcome: Option<Outcome>) {
        let Some(mut record) = self.tenants.get(&call.tenant).cloned() else { return };
        match (call.action, outcome) {
            (_, None) => record.former.retain(|&former| former != (call.server, call.generation)),
            _ if record.generation != call.generation => return,
            (_, Some(Outcome::Superseded { stored })) => reissue(&mut record, stored),
            (Action::Attach(_), Some(Outcome::Attached { incarnation })) => {
                record.life = Life::Attached(incarnation);
            }
            // The store knows better: these records are older than a deletion.
            (Action::Attach(_), Some(Outcome::Deleted)) => record.life = Life::Deleted,
            (Action::Tombstone, Some(Outcome::Deleted)) if record.life == Life::Deleting => {
                record.life = Life::Purging;
            }
            (Action::Purge, Some(Outcome::Deleted)) => record.life = Life::Deleted,
            _ => return,
        }
        self.put(&call.tenant, record);
    }

    /// Remembers why a call failed, for those who wait on it in vain.
    pub(crate) fn failed(&mut self, call: &Call, why: Error) {
        if let Some(failure) = self.unfinished.get_mut(&call.tenant) {
            *failure = Some(why);
        }
    }

    /// Says what a name is waiting for.
    pub(crate) fn explain_delay(&self, name: &TenantName) -> Error {
        let state = match self.tenants.get(name).map(|record| (record.life, record.server)) {
            Some((Life::Creating(_), id)) => format!("is still being created on server {id}"),
            Some((Life::Attaching(_), id)) => format!("is still attaching to server {id}"),
            Some((Life::Attached(_), id)) => format!("is not served by server {id} at the moment"),
            _ => "is still being deleted".into(),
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
        let served = matches!(self.wanted(name)?.life, Life::Attached(_));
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

    fn wanted(&self, name: &TenantName) -> Result<&TenantRecord, Error> {
        let record = self.tenants.get(name).filter(|record| record.life.is_wanted());
        record.ok_or_else(|| no_such_tenant(name))
    }

    fn put(&mut self, name: &TenantName, record: TenantRecord) {
        if matches!(record.life, Life::Attached(_) | Life::Deleted) && record.former.is_empty() {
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

fn intent(life: Life) -> Option<Intent> {
    match life {
        Life::Creating(settings) => Some(Intent::Create(settings)),
        Life::Attaching(tenant) | Life::Attached(tenant) => Some(Intent::Existing(tenant)),
        Life::Deleting | Life::Purging | Life::Deleted => None,
    }
}

/// Takes a generation above both the record's and `stored`, which the server has yet to confirm.
fn reissue(record: &mut TenantRecord, stored: Generation) {
    record.generation = after(record.generation.max(stored));
    if let Life::Attached(incarnation) = record.life {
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
