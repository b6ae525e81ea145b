//! Rules 1 to 5, 7 to 9, 11 and 12, for one name.
//!
//! The store is as hostile as the rules allow:
//!
//! - Any step may be put off for ever, which covers crashes and pauses. A PUT may land and lose its
//!   reply, or get a 409.
//! - Once a DELETE has been sent for a key, each later request may find that key absent, or holding
//!   anything that was ever sent to it. That covers late and duplicate DELETEs and PUTs, and a stale
//!   backup that is copied over the bucket.
//! - A listing takes time. It shows every key that exists throughout, and may miss any other.
//!
//! The two minutes of rule 9 are one step, which every listing in progress is taken to notice. Left
//! out are lost keys, leases, leaks, chunks, positions, local readers and forced changes.

mod actor;
mod flaw;
mod world;

use stateright::{Model, Property};

pub use flaw::Flaw;
use world::{Actor, Commit, Index, Stage, Term};
pub use world::{Change, Role, Violation, World};

/// One scenario.
#[derive(Clone, Copy, Debug)]
pub struct Protocol {
    /// What generations 1 to 4 at most do. If the first is [`Role::Own`], it is attached already.
    pub roles: &'static [Role],
    /// How many ordinary commits all owners make together.
    pub commits: u8,
    /// The rule to break.
    pub flaw: Option<Flaw>,
}

/// One step of one generation, or of the environment if the generation is 0.
#[derive(Clone, PartialEq)]
pub struct Step {
    generation: u8,
    what: &'static str,
    result: World,
}

impl std::fmt::Debug for Step {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}: {}", self.generation, self.what)
    }
}

impl Protocol {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Every index below the head becomes old enough to delete, and every read of the head times out.
    fn two_minutes_later(&self, world: &World) -> World {
        let mut later = World { deletable_below: world.head_number(), ..world.clone() };
        for actor in later.actors.iter_mut().filter(|actor| actor.listing_from.is_some()) {
            match actor.stage {
                _ if self.has(Flaw::BelievesASlowListing) => {}
                Stage::Reading if self.has(Flaw::BelievesASlowRead) => {}
                Stage::ListingAgain => actor.listing_from = None,
                _ => *actor = Actor::at(Stage::Listing),
            }
        }
        later
    }
}

impl Model for Protocol {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let actors = vec![Actor::at(Stage::Listing); self.roles.len()];
        let mut world = World { actors, commits_left: self.commits, ..World::default() };
        if self.roles[0] == Role::Own {
            let first = Index { is_live: true, ..Index::default().next(1, Commit::Attach) };
            world.indexes.push(first);
            world.actors[0] = Actor::holding(first, 1, Stage::Owning);
        }
        let has_change = self.roles.iter().any(|role| matches!(role, Role::Make(_)));
        if self.roles.contains(&Role::LookUp) && !has_change {
            world.term = Term::New;
        }
        vec![world]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        if !self.has(Flaw::DeletesIndexesAtOnce) {
            let result = self.two_minutes_later(world);
            steps.push(Step { generation: 0, what: "two minutes pass", result });
        }
        if world.term == Term::Old && self.roles.contains(&Role::LookUp) {
            let result = World { term: Term::New, ..world.clone() };
            steps.push(Step { generation: 0, what: "the leader changes", result });
        }
        for generation in 1..=self.roles.len() as u8 {
            actor::add_steps(self, world, generation, steps);
        }
    }

    fn next_state(&self, _: &World, step: Step) -> Option<World> {
        Some(step.result)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("safe", |_, world: &World| world.violation().is_none()),
            Property::sometimes("all finish", |_, world: &World| {
                let has_finished =
                    |it: &Actor| matches!(it.stage, Stage::Owning | Stage::Ended | Stage::Done);
                world.commits_left == 0 && world.actors.iter().all(has_finished)
            }),
        ]
    }
}
