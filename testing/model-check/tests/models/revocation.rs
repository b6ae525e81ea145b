//! No replaced owner can answer, but only under all of the rules S1 to S7.

use std::collections::HashSet;

use stateright::{Checker, Model};
use tidewell_model::revocation::{Flaw, Leases, Step};

use crate::visit_all;

#[test]
fn no_replaced_owner_has_a_lease_on_any_path() {
    for attachments in [2, 3] {
        let mut taken = HashSet::new();
        visit_all(&Leases { attachments, flaw: None }, |(step, _), _| _ = taken.insert(*step));
        for step in [
            Step::Opens,
            Step::OpensAsSuccessor,
            Step::ListedAfterReportedEnd,
            Step::ListedAfterRevocation,
            Step::ListedOverReleasedHead,
            Step::ExtendsLease,
            Step::RestartsLease,
            Step::RegistersWithLease,
            Step::LeaderWithdraws,
        ] {
            assert!(taken.contains(&step), "{step:?} was not reached");
        }
    }
}

#[test]
fn every_flaw_is_caught() {
    use Flaw::*;
    let with_two = [
        LeaseRunsFromTheAnswer,
        RenewsUnchecked,
        RenewsRevoked,
        RenewsReplaced,
        ExtendsLapsed,
        ExtendsIfRunningAtSending,
        HeadCheckAlone,
        HeadCheckFirst,
        RemovedWhileReliedOn,
        WaitsWithoutTheStore,
        WaitsWithoutTheRecords,
        RecordsNotReadAgain,
        NoMargin,
        NoWait,
        ReliesOnInherited,
        OpensUnconfirmed,
        SuccessorDoesNotWait,
        RenewedAfterHandOver,
        ServesAfterRelease,
    ];
    let with_three = [AnyLowerEndCounts, UnopenedEndCounts, UnopenedReleases, AttachKeepsRelease];
    for (attachments, flaws) in [(2, &with_two[..]), (3, &with_three)] {
        for &flaw in flaws {
            let checker = Leases { attachments, flaw: Some(flaw) }.checker().spawn_bfs().join();
            let path = checker.discoveries().into_values().next();
            let actions = path.unwrap_or_else(|| panic!("{flaw:?} was not caught")).into_actions();
            println!("{flaw:?}: {:?}", Vec::from_iter(actions.iter().map(|(step, _)| step)));
        }
    }
}
