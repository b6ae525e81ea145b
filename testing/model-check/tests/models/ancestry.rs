//! Receipts show every loss, and raise no false alarm.

use stateright::{Checker, HasDiscoveries, Model};
use tidewell_model::ancestry::{Flaw, Rollbacks};

fn check(flaw: Option<Flaw>) -> impl Checker<Rollbacks> {
    Rollbacks { steps: 8, flaw }
        .checker()
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_dfs()
        .join()
}

#[test]
fn every_receipt_is_judged_rightly_in_every_history() {
    let checker = check(None);
    println!("{} histories", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn every_flaw_is_caught() {
    for (flaw, property) in [
        (Flaw::IgnoresTheNonce, "no missed loss"),
        (Flaw::IgnoresTheNumber, "no missed loss"),
        (Flaw::PassesOldReceipts, "no missed loss"),
        (Flaw::FollowsAnyAttachIndex, "no missed loss"),
        (Flaw::FailsOldReceipts, "no false alarm"),
        (Flaw::VoidsNothing, "no false alarm"),
        (Flaw::ForgetsWhatIsVoid, "no false alarm"),
    ] {
        let path = check(Some(flaw)).discovery(property);
        let path = path.unwrap_or_else(|| panic!("{flaw:?} is not caught"));
        println!("{flaw:?}: {:?}", path.into_actions());
    }
}
