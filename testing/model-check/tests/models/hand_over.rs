//! A planned move loses nothing and needs no leader to end, but only under all of rule 20.

use std::collections::HashSet;

use stateright::{Checker, Model};
use tidewell_model::hand_over::{Flaw, Move, Step};

use crate::visit_all;

#[test]
fn a_move_keeps_its_promises_on_every_path() {
    use Step::*;
    let mut taken = HashSet::new();
    visit_all(&Move { flaw: None }, |(step, _), _| _ = taken.insert(*step));
    let openings = [LeaderOpensTarget, TargetOpensAlone, FormerOpensAlone];
    for step in
        openings.into_iter().chain([LeaderHearsRefusal, LeaderMovesOn, LeaderMakesPlannedMove])
    {
        assert!(taken.contains(&step), "{step:?} was not reached");
    }
}

#[test]
fn every_flaw_is_caught() {
    use Flaw::*;
    for flaw in [
        TargetIsToldLater,
        GivesUpAProposal,
        LeaseRunsFromTheAnswer,
        ForgetsARefusal,
        OrderOutlastsItsSession,
        ChecksALeavingOwner,
        ConfirmsForEver,
        ProlongsUnasked,
        MovesOnUnasked,
        NamesAServer,
        AsksThePresentProcess,
        TakesEarlyWal,
        MovesToThePresentOwner,
    ] {
        let checker = Move { flaw: Some(flaw) }.checker().spawn_bfs().join();
        let path = checker.discoveries().into_values().next();
        let actions = path.unwrap_or_else(|| panic!("{flaw:?} was not caught")).into_actions();
        println!("{flaw:?}: {:?}", Vec::from_iter(actions.iter().map(|(step, _)| step)));
    }
}
