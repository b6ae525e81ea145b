//! No two controllers lead at once.

use std::cell::Cell;

use futures::FutureExt;
use tidewell_controller::{Etcd, Standing, Storage};
use tidewell_resources::{Clock, Clocks};

use crate::{Backend, LEASE_SECONDS, campaign};

#[tokio::test]
async fn a_vanished_key_lets_nobody_lead_until_its_leader_has_resigned() {
    let backend = Backend::new().await;
    let (mut old, mut new) = (backend.open(), backend.open());
    assert!(matches!(campaign(&mut *old, "old").await, Standing::Leader(_)));
    assert!(matches!(campaign(&mut *new, "new").await, Standing::FollowerOf(_)));
    backend.depose().await;
    for _ in 0..3 {
        new.campaign("new").await.expect_err("two controllers lead");
    }
    old.resign().await;
    assert!(matches!(campaign(&mut *new, "new").await, Standing::Leader(_)));
}

#[tokio::test]
async fn a_newcomer_with_a_short_lease_outwaits_a_forgotten_leader_with_a_long_one() {
    let (mut lost, wiped) = tokio::join!(Backend::new(), Backend::new());
    let open = |backend: &Backend, lease_seconds| {
        let members = backend.etcd.urls().parse().unwrap();
        Etcd::new(&Default::default(), members, "/test", lease_seconds).unwrap()
    };
    let mut old = open(&lost, 3600).without_earlier_leader();
    let Standing::Leader(lease) = campaign(&mut old, "old").await else { panic!("it is alone") };
    lost.etcd.kill(0);
    let mut new = open(&wiped, 1);
    while !matches!(campaign(&mut new, "new").await, Standing::Leader(_)) {}
    assert!(lease.ended().now_or_never().is_some(), "two controllers lead");
}

#[tokio::test]
async fn a_clock_that_jumps_ends_the_term_and_delays_no_next_one() {
    thread_local!(static WALL_NANOS: Cell<i64> = const { Cell::new(0) });
    let backend = Backend::new().await;
    let members = backend.etcd.urls().parse().unwrap();
    let etcd = Etcd::new(&Default::default(), members, "/test", LEASE_SECONDS).unwrap();
    let clocks = |clock| if clock == Clock::Wall { WALL_NANOS.get() } else { 0 };
    let mut only = etcd.with_equal_leases().without_earlier_leader().with_clocks(Clocks(clocks));
    let Standing::Leader(lease) = campaign(&mut only, "only").await else { panic!("it is alone") };
    assert!(lease.ended().now_or_never().is_none());
    WALL_NANOS.set(5_000_000_000);
    assert!(lease.ended().now_or_never().is_some(), "it leads after a suspension");
    only.resign().await;
    assert!(matches!(campaign(&mut only, "only").await, Standing::Leader(_)));
}
