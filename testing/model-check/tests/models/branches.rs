//! No index names a deleted layer, and no layer outlives every tenant, whatever branches do.

use stateright::{Checker, HasDiscoveries, Model};
use tidewell_model::branches::{Branches, Flaw, SCENARIOS, Scenario};

fn check(scenario: Scenario, flaw: Option<Flaw>) -> impl Checker<Branches> {
    Branches { scenario, flaw }
        .checker()
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_bfs()
        .join()
}

#[test]
fn branches_lose_no_layer_and_leak_none() {
    for scenario in SCENARIOS {
        let checker = check(scenario, None);
        println!("{scenario:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn every_flaw_is_caught() {
    for flaw in Flaw::ALL {
        let property = if flaw.only_leaks() { "no leak" } else { "safe" };
        let is_caught = |&it: &Scenario| check(it, Some(flaw)).discovery(property).is_some();
        assert!(SCENARIOS.iter().any(is_caught), "{flaw:?} is not caught");
    }
}
