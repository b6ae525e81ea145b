//! Without the object store, no rule can safely restart a lapsed lease under a new leader.

use std::collections::HashSet;

use tidewell_model::lapse::{Knowledge, Lapse};

use crate::visit_all;

/// All that can be known of a rightful owner, and of a replaced one.
fn knowledge(model: Lapse) -> [HashSet<Knowledge>; 2] {
    let mut known = [HashSet::new(), HashSet::new()];
    visit_all(&model, |_, world| {
        _ = known[usize::from(world.is_replaced)].insert(world.knowledge())
    });
    known
}

#[test]
fn records_that_never_go_back_would_tell_every_replaced_owner_from_a_rightful_one() {
    let [rightful, replaced] = knowledge(Lapse { may_restore_records: false });
    assert!(!replaced.is_empty() && rightful.is_disjoint(&replaced));
}

#[test]
fn with_records_that_may_be_old_every_rightful_owner_has_a_replaced_twin() {
    let [rightful, replaced] = knowledge(Lapse { may_restore_records: true });
    assert!(!rightful.is_empty() && rightful.is_subset(&replaced));
}
