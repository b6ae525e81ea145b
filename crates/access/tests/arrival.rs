//! A large append that keeps trying should get its turn in the budget for arriving bytes.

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
#[should_panic(expected = "it was never taken")]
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
#[should_panic(expected = "it was never taken")]
fn the_largest_frame_gets_its_turn_beside_others_that_came_later() {
    let budget = Budget::new(BUDGET_BYTES);
    assert!(receive(&budget, "large", 1, 64).is_some());
    let is_taken = |_| {
        let _others = ["first", "second"].map(|tenant| receive(&budget, tenant, 1, 60));
        receive(&budget, "large", 1, 64).is_some()
    };
    assert!((0..TRIES).any(is_taken), "it was never taken");
}
