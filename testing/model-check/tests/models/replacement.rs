//! No rule stops a replaced lone controller that has lost the store, and keeps the other promises.

use stateright::Model;
use tidewell_model::replacement::{Replacement, STEPS, World};

use crate::visit_all;

/// In how many histories both sides run, and each must serve since it may be the only one.
fn histories_with_two_owners(model: Replacement) -> usize {
    let mut all = Vec::new();
    visit_all(&model, |&step, world| all.extend(model.next_state(world, step)));
    let both_must_serve = |both: &&World| {
        all.iter().any(|it| !it.has_new_side && it.old_view == both.old_view)
            && all.iter().any(|it| it.is_old_side_dead && it.new_view == both.new_view)
    };
    all.iter().filter(|it| it.has_new_side && !it.is_old_side_dead).filter(both_must_serve).count()
}

#[test]
fn a_side_that_always_reached_the_bucket_could_notice_its_replacement() {
    assert_eq!(histories_with_two_owners(Replacement { may_lose_store: false }), 0);
}

/// There is one of each length, so no wait helps.
#[test]
fn a_side_that_misses_the_bucket_must_serve_beside_its_replacement() {
    assert_eq!(histories_with_two_owners(Replacement { may_lose_store: true }), STEPS);
}
