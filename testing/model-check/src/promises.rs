//! What must hold in every state, and the awkward states that a run must be seen to reach.

use stateright::Property;

use crate::bucket::{Bucket, Index, Root};
use crate::claim::Order;
use crate::flaw::Flaw;
use crate::owner::Owner;
use crate::world::{Process, Protocol, World};

type Condition = fn(&Protocol, &World) -> bool;

/// Something that holds in every state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// Every layer that the stored index names is in the store.
    NamedLayersExist,
    /// The stored index has all the log that any owner of its incarnation has reported durable.
    DurableLogStays,
    /// By the stored index or by any owner's, even a fenced one's, a read from the horizon to the
    /// durable mark gets the changes up to its position and no other, or an error.
    ReadsAreExact,
    /// Once an attach has won, the index is never a lower generation's again, nor a rival's.
    FencesHold,
    /// No horizon that was confirmed is above the stored one.
    HorizonNeverFalls,
    /// A read on the current owner keeps its layers.
    ReadersKeepTheirLayers,
    /// A tenant ends only by a deletion that names it, or a later incarnation.
    OnlyItsDeletionEndsATenant,
    /// A tenant that was reported deleted never comes back.
    DeletedStaysDeleted,
    /// An attach gets the incarnation that it names, or none.
    IncarnationsStayApart,
    /// An idle owner's sweep, or a purge after a tombstone, leaves only what the index names.
    NothingLeaks,
    /// Each index is above the last by generation and sequence number, so none is stored twice.
    /// That is why the model may forget the copies of a settled PUT: they can never land.
    IndexesNeverRepeat,
}

impl Promise {
    /// The name of its property.
    pub fn name(self) -> &'static str {
        PROMISES.iter().find(|(it, ..)| *it == self).expect("every promise is listed").1
    }
}

const PROMISES: [(Promise, &str, Condition); 11] = [
    (Promise::NamedLayersExist, "named layers exist", |_, world| {
        world.bucket.index.live().is_none_or(|root| world.bucket.holds(root.layers))
    }),
    (Promise::DurableLogStays, "durable log stays", |_, world| {
        // A report that is ahead of the index is a lie at once: its commit may never land.
        of_stored_incarnation(world)
            .all(|(owner, stored)| stored.durable.up_to(owner.reported.end()) == owner.reported)
    }),
    (Promise::ReadsAreExact, "reads are exact", |protocol, world| {
        let skips = protocol.rules().has(Flaw::SkipsAMissingLayer);
        let roots = world.owners().map(|owner| owner.confirmed).chain(world.bucket.index.live());
        let mut answering = roots.filter(|root| skips || world.bucket.holds(root.layers));
        answering.all(|root| is_exact(root, &world.bucket))
    }),
    (Promise::FencesHold, "fences hold", |_, world| {
        let generation = world.bucket.index.generation();
        world.owners().all(|owner| owner.confirmed.generation <= generation)
            && world.owners().filter(|it| it.confirmed.generation == generation).count() <= 1
    }),
    (Promise::HorizonNeverFalls, "the horizon never falls", |_, world| {
        of_stored_incarnation(world)
            .all(|(owner, stored)| owner.confirmed.horizon <= stored.horizon)
    }),
    (Promise::ReadersKeepTheirLayers, "readers keep their layers", |_, world| {
        current(world).is_none_or(|owner| world.bucket.holds(owner.pinned))
    }),
    (Promise::OnlyItsDeletionEndsATenant, "only its deletion ends a tenant", |protocol, world| {
        let living = world.bucket.index.live().map(|root| root.incarnation);
        let mut ended = world.owners().map(|it| it.confirmed.incarnation);
        ended.all(|it| Some(it) == living || deletions(protocol, world).any(|(of, _)| of >= it))
    }),
    (Promise::DeletedStaysDeleted, "deleted stays deleted", |protocol, world| {
        let mut reported = deletions(protocol, world).filter(|it| it.1 == Process::HasDeleted);
        reported.all(|(of, _)| world.bucket.index.live().is_none_or(|root| root.incarnation > of))
    }),
    (Promise::IncarnationsStayApart, "incarnations stay apart", |protocol, world| {
        protocol.orders.iter().zip(&world.processes).all(|it| match it {
            (Order::Attach { incarnation, .. }, Process::Owning(owner)) => {
                owner.confirmed.incarnation == *incarnation
            }
            _ => true,
        })
    }),
    (Promise::NothingLeaks, "nothing leaks", |protocol, world| {
        let (bucket, rules) = (&world.bucket, protocol.rules());
        let is_idle =
            |it: &&Owner| it.uploaded.is_none() && it.open.is_none() && it.pinned.is_empty();
        let accounted = match (bucket.index, current(world).filter(is_idle)) {
            (Index::Tombstone { .. }, _) => world.dead(rules),
            (Index::Live(root), Some(owner)) => root.layers.and(owner.orphans(bucket, rules)),
            _ => return true,
        };
        bucket.list(|name, _| !accounted.has(name)).is_empty()
    }),
    (Promise::IndexesNeverRepeat, "indexes never repeat", |_, world| {
        let rank = |index: Index| (index.generation(), index.live().map(|root| root.sequence));
        let mut puts = world.processes.iter().filter_map(|process| process.put());
        puts.all(|put| rank(put.body) > rank(put.condition))
    }),
];

/// States that any run with two owners of one incarnation reaches.
const RIVALRIES: [(&str, Condition); 8] = [
    ("a new owner inherits a commit whose sender is fenced and cannot know", |_, world| {
        of_stored_incarnation(world).any(|(owner, stored)| {
            owner.is_fenced
                && stored.durable == owner.proposed().durable
                && stored.durable != owner.reported
        })
    }),
    ("log that was uploaded is lost and written differently", |_, world| {
        of_stored_incarnation(world).any(|(owner, stored)| {
            let lost = owner.proposed().durable;
            stored.durable.end() == lost.end() && stored.durable != lost
        })
    }),
    ("an attach loses to a commit of a lower generation", |_, world| {
        world.processes.iter().any(|process| {
            let (Process::Claiming(put), index) = (process, world.bucket.index) else {
                return false;
            };
            put.body.live().is_some()
                && put.condition.generation() == index.generation()
                && put.condition != index
        })
    }),
    ("a replaced owner has layers to delete", |_, world| {
        replaced(world).any(|owner| !owner.dropped.is_empty())
    }),
    ("a replaced owner has orphans to sweep", |protocol, world| {
        replaced(world).any(|owner| !owner.orphans(&world.bucket, protocol.rules()).is_empty())
    }),
    ("a replaced owner finds a layer missing", |_, world| {
        replaced(world).any(|owner| !world.bucket.holds(owner.confirmed.layers))
    }),
    ("a reader holds a layer that has been dropped", |_, world| {
        current(world).is_some_and(|it| !it.pinned.without(it.confirmed.layers).is_empty())
    }),
    ("a new owner collects at a horizon that the old one set", |_, world| {
        let makes_image = |root: Root| {
            let is_image = |name| world.bucket.get(name).is_some_and(|layer| layer.image_at > 0);
            root.layers.iter().any(|name| name.generation == root.generation && is_image(name))
        };
        world.bucket.index.live().is_some_and(makes_image)
            && replaced(world).any(|owner| owner.confirmed.horizon > 0)
    }),
];

const THREE_OWNERS: (&str, Condition) = ("three owners have commits open at once", |_, world| {
    world.owners().filter(|owner| owner.open.is_some() && !owner.is_fenced).count() >= 3
});

/// States that any run reaches in which the tenant is deleted and created again.
const REBIRTHS: [(&str, Condition); 3] = [
    ("a deleted tenant's owner has a commit open while the next one has log", |_, world| {
        world.bucket.index.live().is_some_and(|root| {
            let is_earlier = |it: &Owner| it.confirmed.incarnation < root.incarnation;
            root.durable.end() > 0 && world.owners().any(|it| is_earlier(it) && it.open.is_some())
        })
    }),
    ("a purge is due while the next tenant has log", |protocol, world| {
        world.bucket.index.live().is_some_and(|root| root.durable.end() > 0)
            && world.processes.contains(&Process::HasDeleted)
            && !world.dead(protocol.rules()).is_empty()
    }),
    ("a creation is still being sent after its tenant's deletion", |_, world| {
        let is_creating = |it: &Process| {
            it.put().is_some_and(|put| {
                put.condition == Index::Missing && put.body.live().is_some() && put.has_landed
            })
        };
        world.processes.contains(&Process::HasDeleted) && world.processes.iter().any(is_creating)
    }),
];

pub(crate) fn properties(protocol: &Protocol) -> Vec<Property<Protocol>> {
    let count = |is: fn(&&Order) -> bool| protocol.orders.iter().filter(is).count();
    let is_reborn = count(|it| matches!(it, Order::Delete { .. })) > 0
        && count(|it| matches!(it, Order::Create { .. })) > 1;
    let mut generations: Vec<_> = (protocol.orders.iter())
        .filter_map(|order| match *order {
            Order::Create { generation } | Order::Attach { generation, .. } => Some(generation),
            Order::Delete { .. } => None,
        })
        .collect();
    generations.dedup();

    let reached = RIVALRIES.into_iter().chain((generations.len() >= 3).then_some(THREE_OWNERS));
    let reached = reached.chain(REBIRTHS.into_iter().filter(|_| is_reborn));
    let promises = PROMISES.into_iter().map(|(_, name, holds)| Property::always(name, holds));
    promises.chain(reached.map(|(name, holds)| Property::sometimes(name, holds))).collect()
}

fn is_exact(root: Root, bucket: &Bucket) -> bool {
    let mut retained = root.horizon..=root.durable.end();
    retained.all(|position| bucket.replay(root.layers, position) == root.durable.up_to(position))
}

fn of_stored_incarnation(world: &World) -> impl Iterator<Item = (&Owner, Root)> {
    let pairs = world.owners().filter_map(|owner| Some((owner, world.bucket.index.live()?)));
    pairs.filter(|(owner, stored)| owner.confirmed.incarnation == stored.incarnation)
}

fn current(world: &World) -> Option<&Owner> {
    world.owners().find(|owner| owner.confirmed.generation == world.bucket.index.generation())
}

fn replaced(world: &World) -> impl Iterator<Item = &Owner> {
    world.owners().filter(|owner| owner.confirmed.generation < world.bucket.index.generation())
}

/// The incarnation that each deletion names, and how far it has got.
fn deletions(protocol: &Protocol, world: &World) -> impl Iterator<Item = (u8, Process)> {
    protocol.orders.iter().zip(&world.processes).filter_map(|(order, process)| match order {
        Order::Delete { incarnation, .. } => Some((*incarnation, *process)),
        _ => None,
    })
}
