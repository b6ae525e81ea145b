//! A sweep, which chooses its candidates, reads one descendant's head a step, and then deletes.

use super::{
    Borrowers, Branches, Flaw, Layers, NAMES, State, TENANTS, Tenant, World, borrower,
    layers_written_by, name_of,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Walk {
    name: usize,
    garbage: Layers,
    unread: Vec<Visit>,
    returned: Borrowers,
    /// The tenant of the tombstone, if this is to be its last purge.
    last_purge_of: Option<Tenant>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Visit {
    tenant: Tenant,
    /// The sweeper's own borrower that the tenant is, or descends from, and that borrower's lender.
    top: (Tenant, Tenant),
    /// The layers that the tenants from that borrower down to this one have written.
    own: Layers,
}

fn pairs(borrowers: Borrowers) -> impl Iterator<Item = (Tenant, Tenant)> {
    let all = (0..TENANTS).flat_map(|lender| (0..TENANTS).map(move |child| (lender, child)));
    all.filter(move |&(lender, child)| borrowers & borrower(lender, child) != 0)
}

impl World {
    /// The leader ignores the answer to a purge if the name has changed since.
    pub(super) fn forget_outdated_purge(&mut self) {
        let last = self.walk.as_ref().and_then(|walk| walk.last_purge_of);
        if last.is_some_and(|tenant| !self.is(tenant, State::Tombstone)) {
            self.walk.iter_mut().for_each(|walk| walk.last_purge_of = None);
        }
    }
}

impl Branches {
    pub(super) fn sweeps(&self, world: &World, next: &mut Vec<World>) {
        match &world.walk {
            None => next.extend((0..NAMES).filter_map(|name| self.begin(world, name))),
            Some(walk) => {
                // A crash, or a read that fails.
                next.push(World { walk: None, ..world.clone() });
                next.extend(self.advance(world, walk.clone()));
            }
        }
    }

    fn begin(&self, world: &World, name: usize) -> Option<World> {
        let head = &world.heads[name];
        let is_purge = head.state == State::Tombstone && head.needs_purge;
        let tenants = (0..TENANTS).filter(|&tenant| name_of(tenant) == name);
        let own = tenants.fold(0, |all, tenant| all | layers_written_by(tenant));
        let visit = |top: (_, _)| Visit { tenant: top.1, top, own: layers_written_by(top.1) };
        let is_last =
            head.retired.is_empty() && (head.borrowers == 0 || self.has(Flaw::PurgeIsNotRepeated));
        let walk = Walk {
            name,
            garbage: world.stored & own & !head.named(|_| true),
            unread: pairs(head.borrowers | head.keys).map(visit).collect(),
            returned: if self.has(Flaw::BorrowersStay) { 0 } else { head.borrowers | head.keys },
            last_purge_of: (is_purge && is_last).then_some(head.tenant),
        };
        (is_purge || head.state == State::Live).then(|| World { walk: Some(walk), ..world.clone() })
    }

    /// `None` if the walk has met a branch that is still being made.
    fn advance(&self, world: &World, mut walk: Walk) -> Option<World> {
        let mut next = world.clone();
        if let Some(Visit { tenant, top, own }) = walk.unread.pop() {
            if world.is(tenant, State::Pending) && !self.has(Flaw::WalkPassesPending) {
                return None;
            }
            let head = &world.heads[name_of(tenant)];
            let named = match self.has(Flaw::WalkIgnoresRetired) {
                true => head.layers,
                false => head.named(|it| it == tenant),
            };
            walk.garbage &= !named;
            let lent =
                if self.has(Flaw::OnlyOwnLayersAreLent) { layers_written_by(top.0) } else { !own };
            if named & lent != 0 {
                walk.returned &= !borrower(top.0, top.1);
            }
            let ends = self.has(Flaw::WalkReadsOnlyChildren)
                || self.has(Flaw::WalkEndsAtTombstones) && !world.is(tenant, State::Live);
            let below = pairs(head.borrowers).filter(|&(lender, _)| lender == tenant && !ends);
            let visit = |(_, tenant)| Visit { tenant, top, own: own | layers_written_by(tenant) };
            walk.unread.extend(below.map(visit));
        } else if walk.garbage != 0 {
            next.stored &= !std::mem::take(&mut walk.garbage);
        } else {
            let head = &mut next.heads[walk.name];
            head.borrowers &= !walk.returned;
            head.keys &= !walk.returned;
            head.needs_purge &= walk.last_purge_of.is_none();
            return Some(World { walk: None, ..next });
        }
        Some(World { walk: Some(walk), ..next })
    }

    /// Purges every tenant in `state`, and sweeps until that changes nothing more.
    pub(super) fn settle(&self, mut world: World, state: State) -> World {
        world.heads.iter_mut().filter(|head| head.state == state).for_each(|head| self.bury(head));
        loop {
            let before = world.clone();
            for name in 0..NAMES {
                world = self.begin(&world, name).unwrap_or(world);
                while let Some(walk) = world.walk.take() {
                    world = self.advance(&world, walk).unwrap_or(world);
                }
            }
            if world == before {
                return world;
            }
        }
    }
}
