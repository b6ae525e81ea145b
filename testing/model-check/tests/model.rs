//! The protocol keeps its promises in every order, and loses one for each rule that is broken.
//!
//! `-- --nocapture` prints the number of states, and the steps of each counterexample.
//! `TIDEWELL_MODEL_EDITS` sets the size of every run: each edit more takes about 13 times as long.

use stateright::{Checker, HasDiscoveries, Model};
use tidewell_model::Order::{self, Attach, Create, Delete};
use tidewell_model::{Flaw, Promise, Protocol};

/// The tenant moves twice.
const MOVES: &[Order] = &[
    Create { generation: 1 },
    Attach { generation: 2, incarnation: 1 },
    Attach { generation: 3, incarnation: 1 },
];

/// A controller that has lost its state hands one generation out twice.
const TWINS: &[Order] =
    &[Create { generation: 1 }, Attach { generation: 2, incarnation: 1 }, Create { generation: 2 }];

/// The tenant moves, is deleted, and is created again.
const REBIRTH: &[Order] = &[
    Create { generation: 1 },
    Attach { generation: 2, incarnation: 1 },
    Delete { generation: 3, incarnation: 1 },
    Create { generation: 4 },
];

/// A controller restored from a backup deletes the first tenant again, in a high generation.
const STALE_DELETION: &[Order] = &[
    Create { generation: 1 },
    Delete { generation: 2, incarnation: 1 },
    Create { generation: 3 },
    Delete { generation: 4, incarnation: 1 },
];

/// A controller restored from a backup attaches the first tenant again, in a high generation.
const STALE_ATTACH: &[Order] = &[
    Create { generation: 1 },
    Delete { generation: 2, incarnation: 1 },
    Create { generation: 3 },
    Attach { generation: 4, incarnation: 1 },
];

fn holds_in_every_order(orders: &[Order], edits: u8) {
    let edits = std::env::var("TIDEWELL_MODEL_EDITS").map_or(edits, |it| it.parse().unwrap());
    let protocol = Protocol { orders: orders.to_vec(), edits, flaw: None };
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(4));
    let checker = protocol.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.spawn_dfs().join();
    let (states, steps) = (checker.unique_state_count(), checker.state_count());
    println!("{orders:?}, {edits} edits: {states} states, {steps} steps");
    checker.assert_properties();
}

#[test]
fn three_owners_keep_every_promise() {
    holds_in_every_order(MOVES, 4);
}

#[test]
fn two_owners_of_one_generation_keep_every_promise() {
    holds_in_every_order(TWINS, 4);
}

#[test]
fn a_deletion_and_a_new_tenant_of_the_same_name_keep_every_promise() {
    holds_in_every_order(REBIRTH, 3);
}

#[test]
fn a_stale_deletion_breaks_no_promise() {
    holds_in_every_order(STALE_DELETION, 3);
}

#[test]
fn a_stale_attach_breaks_no_promise() {
    holds_in_every_order(STALE_ATTACH, 3);
}

#[test]
fn each_broken_rule_costs_a_promise() {
    use {Flaw::*, Promise::*};
    for (flaw, orders, promise) in [
        (ServesBeforeTheFence, MOVES, NamedLayersExist),
        (AcceptsAnEqualGeneration, TWINS, NamedLayersExist),
        (HasNoNonce, TWINS, ReadsAreExact),
        (AttachesFromAStaleRead, MOVES, DurableLogStays),
        (TakesAFreshToken, MOVES, FencesHold),
        (TakesAFreshToken, MOVES, IndexesNeverRepeat),
        (TakesATimeoutForFailure, MOVES, NamedLayersExist),
        (TakesARefusalForSuccess, MOVES, DurableLogStays),
        (DiscardsAnUnknownOutcome, MOVES, NamedLayersExist),
        (ReusesNames, MOVES, ReadsAreExact),
        (ReportsBeforeTheCommit, MOVES, DurableLogStays),
        (LetsTheHorizonFall, MOVES, HorizonNeverFalls),
        (CollectsBeforeTheHorizonIsCommitted, MOVES, ReadsAreExact),
        (DeletesBeforeTheCommit, MOVES, NamedLayersExist),
        (DeletesUnderAReader, MOVES, ReadersKeepTheirLayers),
        (SkipsAMissingLayer, MOVES, ReadsAreExact),
        (SweepsItsOwnUploads, MOVES, NamedLayersExist),
        (SweepsAnOpenProposal, MOVES, NamedLayersExist),
        (SweepsAHigherGeneration, MOVES, NamedLayersExist),
        (SweepsUnderAReader, MOVES, ReadersKeepTheirLayers),
        (SweepsOnlyItsOwnGeneration, MOVES, NothingLeaks),
        (RemovesTheIndex, REBIRTH, DeletedStaysDeleted),
        (PurgesEveryIncarnation, REBIRTH, NamedLayersExist),
        (PurgesBeforeTheTombstone, REBIRTH, NamedLayersExist),
        (BuriesALaterIncarnation, STALE_DELETION, OnlyItsDeletionEndsATenant),
        (AttachesAnotherIncarnation, STALE_ATTACH, IncarnationsStayApart),
    ] {
        let protocol = Protocol { orders: orders.to_vec(), edits: 3, flaw: Some(flaw) };
        let shortest = (1..=20).find_map(|depth| {
            let checker = protocol.clone().checker().target_max_depth(depth).spawn_bfs().join();
            checker.discovery(promise.name())
        });
        let steps =
            shortest.unwrap_or_else(|| panic!("{promise:?} survives {flaw:?}")).into_actions();
        println!("{flaw:?} breaks {promise:?} in {} steps: {steps:?}", steps.len());
    }
}
