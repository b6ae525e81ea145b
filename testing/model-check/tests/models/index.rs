//! The protocol is safe in every order, and is not if any one rule is broken.
//!
//! `-- --nocapture` prints the number of states, and the steps of each counterexample.
//! `TIDEWELL_MODEL_EDITS` sets the number of commits in every scenario, up to 8.

use stateright::{Checker, HasDiscoveries, Model};
use tidewell_model::index::Change::{Create, Delete, Purge, Restore, Undelete};
use tidewell_model::index::Role::{self, LookUp, Make, Own, Settle};
use tidewell_model::index::{Flaw, Protocol};

const BUSY_OWNER: Protocol = scenario(&[Own, Own], 5);
const TWO_ATTACHES: Protocol = scenario(&[Own, Own, Own], 3);
const LATE_ATTACH: Protocol = scenario(&[Own, Settle, LookUp], 3);
const DELETE_AND_UNDELETE: Protocol = scenario(&[Own, Make(Delete), Make(Undelete)], 2);
const DELETE_AND_CREATE: Protocol = scenario(&[Own, Make(Purge), Make(Create)], 2);
const RESTORE: Protocol = scenario(&[Own, Make(Restore)], 4);
const LEADER_AND_DELETION: Protocol = scenario(&[Own, Make(Delete), Settle, LookUp], 0);
const LEADER_AND_CREATION: Protocol = scenario(&[Make(Create), Settle, LookUp], 0);
const TWO_CREATIONS: Protocol = scenario(&[Make(Create), Make(Create), LookUp], 0);

const fn scenario(roles: &'static [Role], commits: u8) -> Protocol {
    Protocol { roles, commits, flaw: None }
}

fn assert_safe(scenario: Protocol) {
    let commits =
        std::env::var("TIDEWELL_MODEL_EDITS").map_or(scenario.commits, |it| it.parse().unwrap());
    let checker = Protocol { commits, ..scenario }.checker();
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{:?}: {} states", scenario.roles, checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn a_busy_owner_and_an_attach_are_safe() {
    assert_safe(BUSY_OWNER);
}

#[test]
fn two_attaches_that_race_are_safe() {
    assert_safe(TWO_ATTACHES);
}

#[test]
fn a_lookup_and_a_late_attach_are_safe() {
    assert_safe(LATE_ATTACH);
}

#[test]
fn a_deletion_and_an_undelete_are_safe() {
    assert_safe(DELETE_AND_UNDELETE);
}

#[test]
fn a_purge_and_a_creation_are_safe() {
    assert_safe(DELETE_AND_CREATE);
}

#[test]
fn an_owner_and_a_restore_are_safe() {
    assert_safe(RESTORE);
}

#[test]
fn a_new_leader_and_a_deletion_are_safe() {
    assert_safe(LEADER_AND_DELETION);
}

#[test]
fn a_new_leader_and_a_creation_are_safe() {
    assert_safe(LEADER_AND_CREATION);
}

#[test]
fn a_new_leader_and_two_creations_are_safe() {
    assert_safe(TWO_CREATIONS);
}

#[test]
fn every_flaw_is_caught() {
    for (flaw, scenario) in [
        (Flaw::BelievesASlowListing, BUSY_OWNER),
        (Flaw::BelievesASlowRead, LATE_ATTACH),
        (Flaw::Takes409ForSuccess, BUSY_OWNER),
        (Flaw::Takes412ForSuccess, BUSY_OWNER),
        (Flaw::ProposesOtherBytes, BUSY_OWNER),
        (Flaw::DiscardsUploadsWhenFenced, TWO_ATTACHES),
        (Flaw::SkipsATakenNumber, BUSY_OWNER),
        (Flaw::CommitsBeforeUploading, BUSY_OWNER),
        (Flaw::DoesNotListAgain, BUSY_OWNER),
        (Flaw::ChecksItsPredecessor, BUSY_OWNER),
        (Flaw::IgnoresTheGeneration, TWO_ATTACHES),
        (Flaw::DeletesAttachIndexes, BUSY_OWNER),
        (Flaw::PurgesAttachIndexes, DELETE_AND_CREATE),
        (Flaw::ForgetsInlineLayers, BUSY_OWNER),
        (Flaw::ForgetsRetiredLayers, RESTORE),
        (Flaw::SweepsByAProposal, BUSY_OWNER),
        (Flaw::SweepsHigherGenerations, BUSY_OWNER),
        (Flaw::SweepsLaterIndexes, BUSY_OWNER),
        (Flaw::SweepsItsOwnUpload, BUSY_OWNER),
        (Flaw::DeletesIndexesAtOnce, BUSY_OWNER),
        (Flaw::ChangesWithoutAnAttach, TWO_CREATIONS),
        (Flaw::DeposedLeaderOrders, TWO_CREATIONS),
        (Flaw::PassesACheckDuringAChange, LEADER_AND_DELETION),
        (Flaw::AnswersFromAnUnreleasedHead, LEADER_AND_DELETION),
    ] {
        let checker = Protocol { flaw: Some(flaw), ..scenario }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        let path = checker.discovery("safe").unwrap_or_else(|| panic!("{flaw:?} is not caught"));
        let violation = path.last_state().violation().unwrap();
        println!("{flaw:?}: {violation:?} after {:?}", path.into_actions());
    }
}
