//! A large append that keeps trying gets its turn in the budget for arriving bytes.

use std::time::Duration;

use tidewell_access::Scope;
use tidewell_access::serving::{Budget, Lease};
use tokio_util::sync::CancellationToken;

/// The budget of a server of up to 3,200 MB.
const BUDGET_BYTES: u64 = 192 << 20;
const TRIES: usize = 1000;

/// A lease that has grown by so many pieces of this size, unless one was refused.
fn receive(budget: &Budget, tenant: &str, pieces: usize, piece_mib: u64) -> Option<Lease> {
    let mut lease = budget.lease(&Scope::Write(tenant.parse().unwrap()), CancellationToken::new());
    (0..pieces).try_for_each(|_| lease.grow(piece_mib << 20)).ok().map(|()| lease)
}

#[test]
fn the_largest_json_body_gets_its_turn_beside_ordinary_appends() {
    let budget = Budget::new(BUDGET_BYTES);
    assert!(receive(&budget, "large", 96, 1).is_some());
    let is_taken = |_| {
        let _ordinary = receive(&budget, "calm", 1, 4);
        receive(&budget, "large", 96, 1).is_some()
    };
    assert!((0..TRIES).any(is_taken), "it was never taken");
}

#[test]
fn the_largest_frame_gets_its_turn_beside_others_that_came_later() {
    let budget = Budget::new(BUDGET_BYTES);
    assert!(receive(&budget, "large", 1, 64).is_some());
    let is_taken = |_| {
        let _others = ["first", "second"].map(|tenant| receive(&budget, tenant, 1, 60));
        receive(&budget, "large", 1, 64).is_some()
    };
    assert!((0..TRIES).any(is_taken), "it was never taken");
}

#[test]
fn floods_that_begin_again_at_once_keep_no_frame_or_body_out() {
    for (pieces, piece_mib) in [(1, 6), (1, 64), (33, 1), (96, 1)] {
        for flood_mib in [&[96, 72][..], &[64, 64, 40], &[96], &[6; 30]] {
            let budget = Budget::new(BUDGET_BYTES);
            let begin = |flood: usize| receive(&budget, &format!("t{flood}"), 1, flood_mib[flood]);
            let mut floods = Vec::from_iter((0..flood_mib.len()).map(begin));
            let is_taken = |attempt: usize| {
                // One at a time, so that the budget is never empty.
                let flood = attempt % floods.len();
                floods[flood] = None;
                floods[flood] = begin(flood);
                let _ordinary = receive(&budget, "calm", 1, 4).unwrap();
                let large = receive(&budget, "large", pieces, piece_mib);
                assert!(budget.used() <= BUDGET_BYTES);
                large.is_some()
            };
            assert!((0..TRIES).any(is_taken), "{pieces} of {piece_mib} MiB beside {flood_mib:?}");
        }
    }
}

#[test]
fn a_caller_that_waits_for_a_slow_sender_keeps_out_nothing_that_fits_beside_it() {
    let budget = Budget::new(BUDGET_BYTES);
    let _slow = receive(&budget, "slow", 1, 96).unwrap();
    for _ in 0..10 {
        assert!(receive(&budget, "waiting", 1, 96).is_none());
        assert!(receive(&budget, "large", 1, 64).is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn a_place_that_is_not_used_is_lost_although_its_caller_sends_smaller_frames() {
    let budget = Budget::new(BUDGET_BYTES);
    let slow = receive(&budget, "slow", 1, 96).unwrap();
    assert!(receive(&budget, "idle", 1, 96).is_none());
    drop(slow);
    let _passing = receive(&budget, "passing", 1, 70).unwrap();
    for _ in 0..3 {
        assert!(receive(&budget, "idle", 1, 6).is_none());
        assert!(receive(&budget, "large", 1, 64).is_none());
        tokio::time::advance(Duration::from_secs(10)).await;
    }
    assert!(receive(&budget, "large", 1, 64).is_some());
}

/// A known issue: they do what writers on a slow link do, and may take hours over it.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it still waits")]
async fn a_large_append_does_not_wait_long_for_two_that_trickle() {
    let budget = Budget::new(BUDGET_BYTES);
    let _slow = ["first", "second"].map(|tenant| receive(&budget, tenant, 1, 64));
    for _ in 0..600 {
        if receive(&budget, "large", 1, 64).is_some() {
            return;
        }
        tokio::time::advance(Duration::from_secs(1)).await;
    }
    panic!("it still waits");
}
