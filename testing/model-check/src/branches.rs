//! Rules B1 to B7, with deletions, restores, undeletes and names that are used again.
//!
//! It takes from the model `index` that a commit follows exactly the index that it was made from, and
//! that a read of the head is never stale, so each is one step. What can be stale is what was read
//! from *another* name: a branch's loan, and a sweep's walk, which reads one head a step. Either may
//! stall for any time, and an order to lend may arrive any number of times, however late.
//! Left out are positions, chunks, leases, backups, and two sweeps at once.

mod flaw;
mod walk;

use std::collections::BTreeSet;

use stateright::{Model, Property};

pub use self::flaw::Flaw;
use self::walk::Walk;

/// A namespace. The first two share a name, and so do the next two.
type Tenant = u8;
/// A set of tenants.
type Tenants = u8;
/// Bit 0 is the first tenant's first layer, and bit N + 1 the one layer that tenant N may write.
type Layers = u8;
/// A set of pairs of a lender and a child.
type Borrowers = u32;

const TENANTS: u8 = 5;
const NAMES: usize = 3;
const A1: Tenant = 0;
const A2: Tenant = 1;
const B1: Tenant = 2;
const B2: Tenant = 3;
const C1: Tenant = 4;

/// Which tenants may come to exist. Any of them may be purged at any time.
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// Each with its parent, unless it is created empty.
    births: &'static [(Tenant, Option<Tenant>)],
    /// These may be deleted with a grace, and be restored or undeleted once.
    graced: &'static [Tenant],
    writers: &'static [Tenant],
    /// These may lose their indexes, and be deleted by force.
    forced: &'static [Tenant],
}

/// All that the tests explore.
#[rustfmt::skip]
pub const SCENARIOS: [Scenario; 8] = [
    Scenario { births: &[(A2, None)], graced: &[A1, A2], writers: &[A1, A2], forced: &[] },
    Scenario { births: &[(B1, Some(A1))], graced: &[A1, B1], writers: &[A1, B1], forced: &[] },
    Scenario { births: &[(B1, Some(A1))], graced: &[B1], writers: &[A1, B1], forced: &[A1, B1] },
    Scenario { births: &[(B1, Some(A1)), (C1, Some(B1))], graced: &[], writers: &[A1, B1, C1], forced: &[B1] },
    Scenario { births: &[(B1, Some(A1)), (A2, Some(B1))], graced: &[], writers: &[A1, B1, A2], forced: &[] },
    Scenario { births: &[(B1, Some(A1)), (C1, Some(A1))], graced: &[], writers: &[A1, B1], forced: &[] },
    Scenario { births: &[(B1, Some(A1)), (B2, Some(A1)), (A2, None)], graced: &[B1], writers: &[A1], forced: &[] },
    Scenario { births: &[(B1, Some(A1)), (C1, Some(B1))], graced: &[B1], writers: &[A1, B1], forced: &[] },
];

/// The model.
#[derive(Clone, Copy, Debug)]
pub struct Branches {
    /// What may happen.
    pub scenario: Scenario,
    /// The rule to break.
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum State {
    #[default]
    Tombstone,
    /// The head is the attach index of an attachment that is to make a branch.
    Pending,
    Live,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Head {
    tenant: Tenant,
    state: State,
    layers: Layers,
    borrowers: Borrowers,
    retired: BTreeSet<(Tenant, Layers)>,
    /// The borrowers that have a key under this name.
    keys: Borrowers,
    needs_purge: bool,
}

/// The bucket, and what is on its way to it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    heads: [Head; NAMES],
    stored: Layers,
    /// What each pending branch has been lent.
    loans: BTreeSet<(Tenant, Layers)>,
    walk: Option<Walk>,
    made: Tenants,
    written: Layers,
    revived: Tenants,
}

fn name_of(tenant: Tenant) -> usize {
    usize::from(tenant / 2)
}

fn layers_written_by(tenant: Tenant) -> Layers {
    2 << tenant | u8::from(tenant == A1)
}

fn borrower(lender: Tenant, child: Tenant) -> Borrowers {
    1 << (lender * TENANTS + child)
}

impl Head {
    /// The layers of the head and of its retired indexes, for the tenants that `is_meant`.
    fn named(&self, is_meant: impl Fn(Tenant) -> bool) -> Layers {
        let indexes = self.retired.iter().copied().chain([(self.tenant, self.layers)]);
        indexes.filter(|it| is_meant(it.0)).fold(0, |all, it| all | it.1)
    }
}

impl World {
    fn is(&self, tenant: Tenant, state: State) -> bool {
        let head = &self.heads[name_of(tenant)];
        (head.tenant, head.state) == (tenant, state)
    }

    fn named(&self) -> Layers {
        self.heads.iter().fold(0, |all, head| all | head.named(|_| true))
    }

    fn with(&self, name: usize, change: impl FnOnce(&mut Head)) -> World {
        let mut next = self.clone();
        change(&mut next.heads[name]);
        next
    }
}

impl Branches {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn bury(&self, head: &mut Head) {
        (head.state, head.layers, head.needs_purge) = (State::Tombstone, 0, true);
        if self.has(Flaw::TombstoneForgetsBorrowers) {
            (head.borrowers, head.keys) = (0, 0);
        }
    }

    fn births(&self, world: &World, child: Tenant, parent: Option<Tenant>, next: &mut Vec<World>) {
        let name = name_of(child);
        let is_made = world.made >> child & 1 == 1;
        let is_next = child.is_multiple_of(2) || world.made >> (child - 1) & 1 == 1;
        if world.heads[name].state == State::Tombstone && !is_made && is_next {
            let state = if parent.is_some() { State::Pending } else { State::Live };
            let born = world.with(name, |head| (head.tenant, head.state) = (child, state));
            next.push(World { made: world.made | 1 << child, ..born });
        }
        let Some(parent) = parent else { return };
        let (lender, entry) = (&world.heads[name_of(parent)], borrower(parent, child));
        let is_early = self.has(Flaw::LendsBeforeTheAttach) && !is_made;
        if world.is(parent, State::Live) && (is_made || is_early) {
            next.push(world.with(name_of(parent), |head| head.borrowers |= entry));
            next.push(world.with(name_of(parent), |head| head.keys |= entry));
            let is_listed = lender.borrowers & entry != 0 || self.has(Flaw::LoanIsNotListed);
            let has_key = lender.keys & entry != 0 || self.has(Flaw::LoanHasNoKey);
            if is_listed && has_key && (world.is(child, State::Pending) || is_early) {
                let mut lent = world.clone();
                lent.loans.insert((child, lender.layers));
                next.push(lent);
            }
        }
        if world.is(child, State::Pending) || self.has(Flaw::BranchIgnoresLaterAttaches) {
            for &(_, layers) in world.loans.iter().filter(|loan| loan.0 == child) {
                let fill =
                    |it: &mut Head| (it.tenant, it.state, it.layers) = (child, State::Live, layers);
                next.push(world.with(name, fill));
            }
        }
    }

    fn changes(&self, world: &World, name: usize, next: &mut Vec<World>) {
        let head @ &Head { tenant, state, layers, .. } = &world.heads[name];
        let revive =
            |world: World, tenant: Tenant| World { revived: world.revived | 1 << tenant, ..world };
        if state != State::Tombstone {
            next.push(world.with(name, |head| self.bury(head)));
        }
        if state == State::Live && self.scenario.forced.contains(&tenant) {
            next.push(world.with(name, |head| {
                head.borrowers = if self.has(Flaw::ForceIgnoresKeys) { 0 } else { head.keys };
                head.retired.clear();
                self.bury(head);
            }));
        }
        if state == State::Live && self.scenario.graced.contains(&tenant) {
            let retired = world.with(name, |head| _ = head.retired.insert((tenant, layers)));
            next.push(retired.with(name, |head| self.bury(head)));
            if world.revived >> tenant & 1 == 0 {
                let prefixes = (1..=TENANTS + 1).map(|bits| layers & ((1 << bits) - 1));
                let restore = |kept| revive(retired.with(name, |head| head.layers = kept), tenant);
                next.extend(prefixes.map(restore));
            }
        }
        for &(old, layers) in &head.retired {
            let expired = world.with(name, |head| _ = head.retired.remove(&(old, layers)));
            if state == State::Tombstone && world.revived >> old & 1 == 0 {
                let undelete =
                    |it: &mut Head| (it.tenant, it.state, it.layers) = (old, State::Live, layers);
                next.push(revive(expired.with(name, undelete), old));
            }
            next.push(expired);
        }
    }

    /// A flush, or a compaction that replaces every layer. The owner may crash before it deletes.
    fn writes(&self, world: &World, tenant: Tenant, next: &mut Vec<World>) {
        let (head, new) = (&world.heads[name_of(tenant)], 2 << tenant);
        if !world.is(tenant, State::Live) || world.written & new != 0 {
            return;
        }
        for kept in [head.layers, 0] {
            let mut after = world.with(name_of(tenant), |head| head.layers = kept | new);
            after.stored |= new;
            after.written |= new;
            next.push(after.clone());
            if (head.borrowers == 0 || self.has(Flaw::CommitIgnoresBorrowers))
                && head.retired.is_empty()
            {
                let own = if self.has(Flaw::CommitDeletesBorrowed) {
                    !0
                } else {
                    layers_written_by(tenant)
                };
                next.push(World { stored: after.stored & !(head.layers & !kept & own), ..after });
            }
        }
    }

    /// Whether the sweeps that the system would still run leave exactly the named layers, and
    /// nothing at all once every tenant has been purged.
    fn is_tidy(&self, world: &World) -> bool {
        let mut world = World { walk: None, ..world.clone() };
        world = self.settle(world, State::Pending);
        let is_exact = world.stored & !world.named() == 0;
        world.heads.iter_mut().for_each(|head| head.retired.clear());
        world = self.settle(world, State::Live);
        is_exact
            && world.stored == 0
            && world.heads.iter().all(|it| it.borrowers == 0 && !it.needs_purge)
    }
}

impl Model for Branches {
    type State = World;
    type Action = World;

    fn init_states(&self) -> Vec<World> {
        let world = World { stored: 1, made: 1 << A1, ..World::default() };
        vec![world.with(name_of(A1), |head| (head.state, head.layers) = (State::Live, 1))]
    }

    fn actions(&self, world: &World, next: &mut Vec<World>) {
        self.sweeps(world, next);
        (0..NAMES).for_each(|name| self.changes(world, name, next));
        self.scenario.writers.iter().for_each(|&tenant| self.writes(world, tenant, next));
        self.scenario
            .births
            .iter()
            .for_each(|&(child, parent)| self.births(world, child, parent, next));
    }

    fn next_state(&self, _: &World, mut next: World) -> Option<World> {
        // A commit that follows an index which has since been replaced can never land.
        if !self.has(Flaw::BranchIgnoresLaterAttaches) && !self.has(Flaw::LendsBeforeTheAttach) {
            let loans = std::mem::take(&mut next.loans);
            next.loans = loans.into_iter().filter(|it| next.is(it.0, State::Pending)).collect();
        }
        next.forget_outdated_purge();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("safe", |_, world: &World| world.named() & !world.stored == 0),
            // An unsafe variant must be caught for being unsafe.
            Property::always("no leak", |model: &Branches, world: &World| {
                model.flaw.is_some_and(|flaw| !flaw.only_leaks()) || model.is_tidy(world)
            }),
        ]
    }
}
