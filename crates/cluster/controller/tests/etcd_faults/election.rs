//! No two controllers lead at once.

use futures::FutureExt;
use tidewell_controller::{Etcd, Standing};

use crate::{Backend, campaign};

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
