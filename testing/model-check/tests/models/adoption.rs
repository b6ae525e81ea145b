//! A cluster that runs while its bucket is adopted reports no commit that the new cluster lacks.

use stateright::{Checker, HasDiscoveries, Model};
use tidewell_model::adoption::{Adoption, Flaw};

fn check(flaw: Option<Flaw>) -> impl Checker<Adoption> {
    Adoption { flaw }.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
}

#[test]
fn an_adoption_carries_over_every_commit_of_a_running_cluster() {
    let checker = check(None);
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn every_flaw_is_caught() {
    for flaw in [
        Flaw::AttachIgnoresTheLabel,
        Flaw::LabelIsReadFirst,
        Flaw::NamesAreListedFirst,
        Flaw::DamagedHeadIsNotFenced,
        Flaw::UnreadableHeadIsNotFenced,
        Flaw::FenceKeepsTheSuccessor,
    ] {
        let path = check(Some(flaw)).discovery("safe");
        let path = path.unwrap_or_else(|| panic!("{flaw:?} is not caught"));
        println!("{flaw:?}: {:?}", path.into_actions());
    }
}
