//! No backup changes what a cluster serves, in whatever order the clusters' numbers lie.

use stateright::{Checker, HasDiscoveries, Model};
use tidewell_model::eras::{Eras, Flaw};

fn check(flaw: Option<Flaw>) -> impl Checker<Eras> {
    Eras { flaw }.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
}

#[test]
fn no_backup_changes_the_bucket_over_which_it_is_copied() {
    let checker = check(None);
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn every_flaw_is_caught() {
    for flaw in [
        Flaw::KeysHaveNoId,
        Flaw::CopyKeepsTheEra,
        Flaw::InitBeginsNoEra,
        Flaw::ErasAreLostWithTheLabel,
    ] {
        let path = check(Some(flaw)).discovery("safe");
        let path = path.unwrap_or_else(|| panic!("{flaw:?} is not caught"));
        println!("{flaw:?}: {:?}", path.into_actions());
    }
}
