//! An owner can notice a suspension only if one of its clocks runs on.

use std::collections::HashSet;

use stateright::Model;
use tidewell_model::suspension::{Step, Suspension};

use crate::visit_all;

/// In how many situations a replaced owner knows exactly what an undisturbed one does.
fn indistinguishable(model: Suspension) -> usize {
    let (mut undisturbed, mut replaced) = (HashSet::new(), HashSet::new());
    visit_all(&model, |&step, world| {
        match model.next_state(world, step).filter(|_| step != Step::Suspended) {
            Some(world) if world.is_undisturbed => _ = undisturbed.insert(world.observations),
            Some(world) if world.is_replaced => _ = replaced.insert(world.observations),
            _ => {}
        }
    });
    undisturbed.intersection(&replaced).count()
}

#[test]
fn one_clock_that_runs_on_tells_every_replaced_owner_from_an_undisturbed_one() {
    assert_eq!(indistinguishable(Suspension { has_running_clock: true }), 0);
}

/// Six of the eight steps leave room for a failover.
#[test]
fn if_every_clock_stops_an_undisturbed_owner_can_never_be_sure_without_asking() {
    assert_eq!(indistinguishable(Suspension { has_running_clock: false }), 6);
}
