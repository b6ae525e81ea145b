//! No records create or delete a tenant, in any order of events, unless one of D1 to D8 is broken.
//!
//! `-- --nocapture` prints the number of states, and the steps of each counterexample.

use stateright::{Checker, HasDiscoveries, Model};
use tidewell_model::{RequestFlaw, RequestPromise, Requests};

/// Two backups, restored in any order, around a deletion and two creations.
const RESTORES: Requests = Requests {
    creations: 2,
    deletions: 1,
    attaches: 3,
    failovers: 0,
    restarts: 2,
    backups: 2,
    damages: 0,
    flaw: None,
};

/// Owners are given up on, so that forgotten orders have high generations.
const FAILOVERS: Requests = Requests { deletions: 2, failovers: 2, backups: 0, ..RESTORES };

/// The index becomes unreadable twice, and tenants are deleted by force.
const DAMAGE: Requests = Requests { failovers: 2, restarts: 1, damages: 2, ..FAILOVERS };

fn holds_in_every_order(requests: Requests) {
    let checker = requests.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{requests:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn backups_that_are_restored_in_any_order_break_no_promise() {
    holds_in_every_order(RESTORES);
}

#[test]
fn orders_that_outlive_their_owner_or_their_leader_break_no_promise() {
    holds_in_every_order(FAILOVERS);
}

#[test]
fn deletions_by_force_break_no_promise() {
    holds_in_every_order(DAMAGE);
}

#[test]
fn each_broken_rule_of_deletion_and_creation_costs_a_promise() {
    use {RequestFlaw::*, RequestPromise::*};
    for (flaw, size, promise) in [
        (SavesADeletion, RESTORES, ConfirmedRoutesEndDeletions),
        (SavesACreation, RESTORES, DeletedNamesStayDeleted),
        (IgnoresTheRegistration, RESTORES, ConfirmedRoutesEndDeletions),
        (DeletesALaterAttachment, FAILOVERS, ConfirmedRoutesEndDeletions),
        (ServesWhileDeleting, RESTORES, ConfirmedRoutesEndDeletions),
        (ConfirmsAfterAnUnansweredOrder, FAILOVERS, ConfirmedRoutesEndDeletions),
        (ConfirmsWhatItHasOnlyFound, RESTORES, ConfirmedRoutesEndDeletions),
        (ForcesAnyVersion, DAMAGE, ForceSparesOthers),
        (ForcesWithoutItsLeader, DAMAGE, ForceSparesOthers),
        (CreatesOverAnyTombstone, FAILOVERS, DeletedNamesStayDeleted),
        (DeniesAnInterruptedCreation, RESTORES, DeletedNamesStayDeleted),
        (CreatesUnannounced, RESTORES, DeletedNamesStayDeleted),
        (CreatesWithoutItsLeader, RESTORES, DeletedNamesStayDeleted),
    ] {
        let requests = Requests { flaw: Some(flaw), ..size };
        let shortest = (1..=30).find_map(|depth| {
            requests.checker().target_max_depth(depth).spawn_bfs().join().discovery(promise.name())
        });
        let steps = shortest.unwrap_or_else(|| panic!("{promise:?} survives {flaw:?}"));
        let steps = steps.into_actions();
        println!("{flaw:?} breaks {promise:?} in {} steps: {steps:?}", steps.len());
    }
}
