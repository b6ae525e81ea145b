//! What every tenant must be, kept apart from the servers.
//!
//! It is told of each entry before that is sent, of each index as the store takes it, and of each
//! answer as a client gets it, and ends the run at the first that breaks a promise. The rules have
//! the names that `testing/history-check/README.md` gives them.

mod answers;
mod branches;
pub mod clocks;
mod history;
mod indexes;
pub mod planned;
mod requests;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt;

use tidewell_protocol::http::{Route, RouteAnswer};
use tidewell_types::{
    DatedEntry, Generation, Incarnation, Lsn, Mark, Retention, ServerId, TenantName, TenantSettings,
};

pub use self::answers::Question;
use self::history::{History, Point};
pub use self::indexes::index_written;
use self::requests::Requests;
use crate::tally::{count, demand, fail};
use crate::world::{self, Life};

thread_local! {
    static NAMES: RefCell<BTreeMap<TenantName, Name>> = RefCell::default();
    static MAY_REPLACED_OWNERS_ANSWER: Cell<bool> = const { Cell::new(false) };
}

/// From now on a replaced owner may answer from its own log, if a request names no later generation.
pub fn excuse_replaced_owners() {
    MAY_REPLACED_OWNERS_ANSWER.set(true);
}

/// Notes that a controller has begun to lead. It knows nothing of its predecessor's requests.
pub fn term_began() {
    NAMES.with_borrow_mut(|names| names.values_mut().for_each(|name| name.requests.term_began()));
}

/// One incarnation of a name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Id(pub TenantName, pub Incarnation);

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.0, self.1)
    }
}

#[derive(Default)]
pub struct Name {
    pub requests: Requests,
    /// The head's generation.
    pub generation: Generation,
    /// The process that attached in that generation.
    attacher: Option<Life>,
    /// The head's version.
    version: u64,
    /// The generation that created the head's namespace.
    created: Generation,
    /// The head's incarnation, unless it is a tombstone.
    living: Option<Incarnation>,
    /// The deleted and replaced tenants that are kept, by the numbers of their retired indexes.
    retired: BTreeMap<u64, Retirement>,
    /// The one whose creation was confirmed, until somebody asks for its deletion.
    confirmed: Option<Incarnation>,
    is_being_deleted: bool,
    /// The highest generation that has answered a client.
    answered: Generation,
    /// A generation above all those of every tenant whose deletion has been confirmed.
    above_deleted: Generation,
    /// The latest route of the highest generation that a controller has given.
    announced: Option<Route>,
    tenants: BTreeMap<Incarnation, Tenant>,
}

struct Retirement {
    incarnation: Incarnation,
    /// The true Unix second before which it must not expire.
    kept_until_seconds: u64,
    /// The generation that created its namespace, if a restore replaced it.
    restored_in: Option<Generation>,
}

#[derive(Default)]
pub struct Tenant {
    history: History,
    /// Every value that its settings have had, oldest first.
    settings: Vec<TenantSettings>,
    /// These two are what the store has.
    durable: Point,
    horizon: Lsn,
    /// The highest position that a client has been told is durable.
    reported_durable: Lsn,
    /// The highest that anybody has asked for.
    horizon_asked: Lsn,
    may_be_deleted: bool,
    is_undeleted: bool,
    /// The parent and the branch point.
    source: Option<(Id, Lsn)>,
    landings: clocks::Landings,
    owners: BTreeMap<Generation, Owner>,
    /// Every route that a client has been given.
    pub routes: Vec<Route>,
}

/// One attachment.
struct Owner {
    /// What it has acknowledged or inherited. It may hold more.
    head: Point,
    saved: Lsn,
    first_durable: Lsn,
    first_horizon: Lsn,
    reported_horizon: Lsn,
}

pub fn name<T>(name: &TenantName, act: impl FnOnce(&mut Name) -> T) -> T {
    NAMES.with_borrow_mut(|names| act(names.entry(name.clone()).or_default()))
}

pub fn tenant<T>(id: &Id, act: impl FnOnce(&mut Tenant) -> T) -> T {
    let unknown = || -> ! { fail("Names", format!("{id} is served, but never had an index")) };
    name(&id.0, |name| act(name.tenants.get_mut(&id.1).unwrap_or_else(|| unknown())))
}

impl Name {
    pub fn living(&self) -> Option<Incarnation> {
        self.living
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    /// Whether the tenant that was deleted last is still within its grace.
    pub fn must_be_undeletable(&self) -> bool {
        let newest = self.retired.values().next_back();
        newest.is_some_and(|newest| world::wall_seconds(0) < newest.kept_until_seconds)
    }

    /// The settings of the tenant that the store has now.
    pub fn settings(&self) -> Option<TenantSettings> {
        self.tenants[&self.living?].settings.last().copied()
    }

    /// The lowest incarnation that can be alive from now on.
    pub fn lowest_alive(&self) -> Incarnation {
        self.living.unwrap_or(Incarnation(self.generation.0))
    }

    /// Whether a tenant from incarnation `lowest` on has had other settings than these.
    pub fn has_differed(&self, lowest: Incarnation, asked: TenantSettings) -> bool {
        self.tenants.range(lowest..).any(|(_, it)| it.settings.iter().any(|&had| had != asked))
    }

    pub fn has_had(&self, incarnation: Incarnation) -> bool {
        self.tenants.contains_key(&incarnation)
    }

    pub fn confirmed(&self) -> Option<Incarnation> {
        self.confirmed
    }

    pub fn created(&mut self, name: &TenantName, asked: TenantSettings) {
        let settings = &self.confirm_living(name).settings;
        demand!(settings.contains(&asked), "Names", "{name} was created without {asked:?}");
    }

    pub fn undeleted(&mut self, name: &TenantName) {
        let is_undeleted = self.confirm_living(name).is_undeleted;
        demand!(is_undeleted, "Names", "{name} was undeleted, but has a new tenant");
    }

    fn confirm_living(&mut self, name: &TenantName) -> &Tenant {
        self.confirmed = self.living;
        let living = self.living.and_then(|living| self.tenants.get_mut(&living));
        let missing = || fail("Names", format!("{name} was confirmed, but has no tenant"));
        let living = living.unwrap_or_else(missing);
        living.may_be_deleted = false;
        living
    }

    pub fn answered(&self) -> Generation {
        self.answered
    }

    /// The lowest generation that may answer a request which is sent now.
    pub fn lowest_unreplaced(&self) -> Generation {
        self.answered.max(self.above_deleted)
    }

    /// Judges a route that was asked for once generation `answered` had answered.
    pub fn routed(
        &mut self,
        RouteAnswer { route, unconfirmed, .. }: RouteAnswer,
        answered: Generation,
    ) {
        count("done: routes checked");
        if route.generation < answered {
            // A new leader takes a running lease for a check (S2).
            let is_excused = unconfirmed || clocks::was_suspended();
            demand!(is_excused, "Routes", "{route:?} was confirmed after {answered} had answered");
            count("reached: an unconfirmed route named a replaced owner");
        }
        if self.announced.as_ref().is_none_or(|it| it.generation <= route.generation) {
            self.announced = Some(route);
        }
    }

    pub fn announced_server(&self) -> Option<ServerId> {
        self.announced.as_ref().map(|route| route.server)
    }

    /// An owner that has been announced, and has yet to answer.
    pub fn awaited(&self) -> Option<Route> {
        self.announced.clone().filter(|route| route.generation > self.answered)
    }

    /// Returns the incarnation that must go. A purge has no grace.
    pub fn begin_deleting(&mut self, grace_seconds: Option<u64>) -> Option<Incarnation> {
        self.requests.kept_until_seconds =
            grace_seconds.map(|grace| world::wall_seconds(0) + grace);
        self.is_being_deleted = true;
        self.tenants.values_mut().for_each(|tenant| tenant.may_be_deleted = true);
        self.confirmed.take()
    }

    pub fn deleted(&mut self, name: &TenantName, meant: Option<Incarnation>) {
        demand!(self.living != meant, "Names", "{name} was deleted, but its index lives");
        count("done: deletions of a tenant");
        if let Some(last) = meant.and_then(|meant| self.tenants[&meant].owners.keys().next_back()) {
            self.above_deleted = Generation(last.0 + 1);
        }
        self.is_being_deleted = false;
    }
}

impl Tenant {
    /// Notes entries that are about to be sent, and returns where they end.
    pub fn sending(&mut self, previous: Mark, entries: &[DatedEntry]) -> Mark {
        let previous = self.history.find(previous).expect("marks are judged before they are used");
        let end = entries.iter().fold(previous, |end, entry| {
            self.history.extend(end, entry, std::slice::from_ref(entry))
        });
        self.history.mark(end)
    }

    /// The same for one entry that is sent in `parts`. No mark between them is ever valid.
    pub fn sending_in_parts(
        &mut self,
        previous: Mark,
        entry: &DatedEntry,
        parts: &[DatedEntry],
    ) -> Mark {
        let previous = self.history.find(previous).expect("marks are judged before they are used");
        let end = self.history.extend(previous, entry, parts);
        self.history.mark(end)
    }

    /// No client changes it once the tenant exists.
    pub fn retention(&self) -> Retention {
        self.settings[0].retention
    }

    pub fn asking_for_horizon(&mut self, lsn: Lsn) {
        self.horizon_asked = self.horizon_asked.max(lsn);
    }

    pub fn durable(&self) -> Mark {
        self.history.mark(self.durable)
    }

    pub fn reported_durable(&self) -> Lsn {
        self.reported_durable
    }

    pub fn horizon(&self) -> Lsn {
        self.horizon
    }

    /// A generation, this many before the newest, and how far it is known to have got.
    pub fn reach(&self, back: usize) -> (Generation, Lsn) {
        let (generation, owner) =
            self.owners.iter().rev().take(back + 1).next_back().expect("it has an index");
        (*generation, self.history.mark(owner.head).lsn)
    }
}
