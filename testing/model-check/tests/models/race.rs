//! An attach wins against a busy owner in a bounded time, but only under rule 6.

use stateright::{Checker, Model};
use tidewell_model::race::{Flaw, Race};

fn always_wins(race: Race) -> bool {
    race.checker().spawn_dfs().join().discoveries().is_empty()
}

#[test]
fn an_attach_wins_within_the_lease_and_seven_round_trips_and_may_need_them_all() {
    assert!(always_wins(Race { round_trips: 7, flaw: None }));
    assert!(!always_wins(Race { round_trips: 6, flaw: None }));
}

#[test]
fn with_any_flaw_it_can_still_be_losing_after_a_hundred() {
    for flaw in [Flaw::IgnoresTheLease, Flaw::ChecksOnlyTheHead, Flaw::OnlyPauses] {
        assert!(!always_wins(Race { round_trips: 100, flaw: Some(flaw) }), "{flaw:?}");
    }
}
