//! Nothing that a lost history has sent can harm the tenant that a forced restore makes.

use stateright::{Checker, HasDiscoveries, Model};
use tidewell_model::renumbering::{Flaw, Renumbering};

fn check(flaw: Option<Flaw>) -> impl Checker<Renumbering> {
    Renumbering { flaw }.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
}

#[test]
fn forced_restores_are_safe_from_the_lost_history_and_from_each_other() {
    let checker = check(None);
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn every_flaw_is_caught() {
    for flaw in [Flaw::ReusesNumbers, Flaw::JumpsWithoutAFence, Flaw::JumpsWithTheCommit] {
        let path = check(Some(flaw)).discovery("safe");
        let path = path.unwrap_or_else(|| panic!("{flaw:?} is not caught"));
        println!("{flaw:?}: {:?}", path.into_actions());
    }
}
