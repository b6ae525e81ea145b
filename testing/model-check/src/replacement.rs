//! Whether any rule can stop a lone controller that is replaced while it runs.
//!
//! Each *side* is a controller with its servers, and the two sides share only the bucket, since
//! neither can call the other. The model fixes no rule. It lets a side write all that it knows, and read all that the other has written, in
//! every step in which it reaches the bucket.

use stateright::Model;

/// The length of the longest history.
pub const STEPS: usize = 6;

/// The model.
#[derive(Clone, Copy, Debug)]
pub struct Replacement {
    /// Whether the old side's requests to the store may go unanswered.
    pub may_lose_store: bool,
}

/// One history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    /// Whether a new side runs, and reaches the bucket.
    pub has_new_side: bool,
    /// Whether the old side has lost its machines.
    pub is_old_side_dead: bool,
    /// For each step of the old side: whether the bucket showed a new side, if it answered.
    pub old_view: Vec<Option<bool>>,
    /// For each step: whether the old side wrote to the bucket.
    pub new_view: Vec<bool>,
}

/// What happens to the old side in one step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the names describe them")]
pub enum Step {
    ReachesStore,
    MissesStore,
    IsDead,
}

impl Model for Replacement {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        [false, true].map(|has_new_side| World { has_new_side, ..World::default() }).into()
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        if world.new_view.len() < STEPS {
            steps.push(Step::IsDead);
            if !world.is_old_side_dead {
                steps.push(Step::ReachesStore);
                steps.extend(self.may_lose_store.then_some(Step::MissesStore));
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = world.clone();
        world.is_old_side_dead = step == Step::IsDead;
        world.new_view.push(step == Step::ReachesStore);
        if !world.is_old_side_dead {
            world.old_view.push((step == Step::ReachesStore).then_some(world.has_new_side));
        }
        Some(world)
    }
}
