//! There is one leader, but only under every rule of the election.

use stateright::{Checker, Model};
use tidewell_model::election::{Election, Flaw};

fn has_one_leader(flaw: Option<Flaw>) -> bool {
    Election { flaw }.checker().spawn_bfs().join().discoveries().is_empty()
}

#[test]
fn no_two_controllers_lead_at_once() {
    assert!(has_one_leader(None));
}

#[test]
fn with_any_flaw_two_can() {
    for flaw in [
        Flaw::TrustsAMissingKey,
        Flaw::IgnoresAChallenge,
        Flaw::WaitsForItsOwnLease,
        Flaw::ClaimsDespiteANewNote,
        Flaw::ActsAfterResigning,
    ] {
        assert!(!has_one_leader(Some(flaw)), "{flaw:?}");
    }
}
