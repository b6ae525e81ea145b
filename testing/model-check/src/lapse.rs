//! Whether any rule can restart a lapsed lease under a new leader, while the object store is down.
//!
//! The model fixes no rule. It records all that the owner and the new leader can know together: the
//! owner's past messages, the records, and the word of every server that is in touch. If a replaced
//! owner and the rightful one can know exactly the same, every rule treats the two alike.
//!
//! Time is left out, since a silence may last for any time in either case.

use stateright::Model;

/// The model.
#[derive(Clone, Copy, Debug)]
pub struct Lapse {
    /// Whether the records may come back with old contents.
    pub may_restore_records: bool,
}

/// What the controller has saved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Records {
    has_second_server: bool,
    has_failover: bool,
}

/// All that the first server and a leader can know, without the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Knowledge {
    records: Records,
    /// Whether the second server says that it has the tenant, if it is in touch.
    second_servers_word: Option<bool>,
}

/// One tenant, whose owner on the first server has just lost both its leader and the store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    records: Records,
    backup: Records,
    second_server_has_tenant: bool,
    is_second_server_in_touch: bool,
    /// Whether a successor has answered.
    pub is_replaced: bool,
}

impl World {
    /// What is known if a new leader starts now, and the first server registers with it.
    pub fn knowledge(&self) -> Knowledge {
        let word = self.is_second_server_in_touch.then_some(self.second_server_has_tenant);
        Knowledge { records: self.records, second_servers_word: word }
    }
}

/// What may happen during the first server's silence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the names describe them")]
pub enum Step {
    SecondServerRegisters,
    SecondServerIsCutOff,
    SecondServerIsWiped,
    FailOver,
    BackUpRecords,
    RestoreRecords,
}

impl Model for Lapse {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([
            SecondServerRegisters,
            SecondServerIsCutOff,
            SecondServerIsWiped,
            BackUpRecords,
        ]);
        steps.extend(world.is_second_server_in_touch.then_some(FailOver));
        steps.extend(self.may_restore_records.then_some(RestoreRecords));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = *world;
        match step {
            Step::SecondServerRegisters => {
                world.is_second_server_in_touch = true;
                world.records.has_second_server = true;
            }
            Step::SecondServerIsCutOff => world.is_second_server_in_touch = false,
            Step::SecondServerIsWiped => world.second_server_has_tenant = false,
            Step::FailOver => {
                world.records.has_failover = true;
                (world.second_server_has_tenant, world.is_replaced) = (true, true);
            }
            Step::BackUpRecords => world.backup = world.records,
            Step::RestoreRecords => world.records = world.backup,
        }
        Some(world)
    }
}
