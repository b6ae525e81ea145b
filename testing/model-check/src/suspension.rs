//! Whether any owner can tell, without asking anybody, that it was replaced during a suspension.
//!
//! The model fixes no rule for the owner. It records all that the owner can know when a read arrives:
//! each message, and each clock at every step in which the owner ran. If a replaced owner can know
//! exactly what an undisturbed one knows, every rule treats the two alike. It then either lets the
//! replaced owner answer, or makes the undisturbed one wait for a round trip.

use stateright::Model;

const STEPS: u8 = 8;
/// The leader replaces an owner that it has not heard for this many steps.
const FAILOVER_STEPS: u8 = 3;

/// The model.
#[derive(Clone, Copy, Debug)]
pub struct Suspension {
    /// Whether some clock of the owner's machine runs on while that is suspended.
    pub has_running_clock: bool,
}

/// What the owner can know of one step in which it ran.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Observation {
    /// The clock that has lost the least time.
    best_clock: u8,
    has_renewal: bool,
}

/// The owner and its leader.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    step: u8,
    silent_steps: u8,
    is_renewal_on_its_way: bool,
    /// Whether the owner has been neither suspended nor cut off so far.
    pub is_undisturbed: bool,
    /// Whether a successor has opened.
    pub is_replaced: bool,
    /// All that the owner knows.
    pub observations: Vec<Observation>,
}

/// What happens to the owner in one step. A read may arrive at the end of any in which it runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// It takes the answer to its last heartbeat, and sends the next.
    Run,
    /// The same, but that heartbeat is lost.
    RunCutOff,
    /// It does not run.
    Suspended,
}

impl Model for Suspension {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World { is_undisturbed: true, ..World::default() }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        if world.step < STEPS {
            steps.extend([Step::Run, Step::RunCutOff, Step::Suspended]);
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = world.clone();
        world.is_undisturbed &= step == Step::Run;
        world.silent_steps = if step == Step::Run { 0 } else { world.silent_steps + 1 };
        world.is_replaced |= world.silent_steps >= FAILOVER_STEPS;
        if step != Step::Suspended {
            let steps_run = world.observations.len() as u8;
            let best_clock = if self.has_running_clock { world.step } else { steps_run };
            let has_renewal = world.is_renewal_on_its_way;
            world.observations.push(Observation { best_clock, has_renewal });
            world.is_renewal_on_its_way = step == Step::Run && !world.is_replaced;
        }
        world.step += 1;
        Some(world)
    }
}
