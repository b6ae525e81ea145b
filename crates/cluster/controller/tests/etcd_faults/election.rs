//! No two controllers lead at once.

use std::cell::Cell;
use std::time::Duration;

use futures::FutureExt;
use serde_json::json;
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

#[tokio::test]
async fn a_leader_needs_etcds_disk_only_to_answer_a_challenge() {
    let backend = Backend::new().await;
    let revision = async || -> u64 {
        let answer = backend.call("range", json!({"key": "AA=="})).await;
        answer["header"]["revision"].as_str().unwrap().parse().unwrap()
    };
    let (mut leader, mut follower) = (backend.open(), backend.open());
    let Standing::Leader(lease) = campaign(&mut *leader, "a").await else { panic!("it is alone") };
    let claimed = revision().await;
    campaign(&mut *follower, "b").await;
    while revision().await < claimed + 2 {
        follower.suspect_leader().await;
    }
    // Renewals that overlap may answer one challenge twice.
    for _ in 0..10 {
        let before = revision().await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        if revision().await == before {
            return assert!(lease.ended().now_or_never().is_none());
        }
    }
    panic!("its renewals keep writing");
}

impl Backend {
    /// How often "/test/leader.term" has been written.
    async fn writes_of_the_note(&self) -> u64 {
        let found = self.call("range", json!({"key": "L3Rlc3QvbGVhZGVyLnRlcm0="})).await;
        found["kvs"][0]["version"].as_str().unwrap().parse().unwrap()
    }
}

#[tokio::test]
async fn a_restarted_leader_challenges_its_former_term() {
    let backend = Backend::new().await;
    let (mut former, mut restarted) = (backend.open(), backend.open());
    campaign(&mut *former, "a").await;
    for _ in 0..100 {
        campaign(&mut *restarted, "a").await;
        if backend.writes_of_the_note().await > 1 {
            return;
        }
    }
    panic!("the count of the lease begins only when the key has gone");
}

#[tokio::test]
async fn a_leader_is_challenged_once_for_each_silence() {
    let backend = Backend::new().await;
    let (mut leader, mut follower) = (backend.open(), backend.open());
    campaign(&mut *leader, "a").await;
    let key = json!({"key": "L3Rlc3QvbGVhZGVyLnRlcm0="});
    let note = async || backend.call("range", key.clone()).await["kvs"][0]["value"].clone();
    let unchallenged = note().await;
    for _ in 0..2 {
        let before = backend.writes_of_the_note().await;
        // No suspicion follows the first of these, so any earlier silence is over.
        campaign(&mut *follower, "b").await;
        campaign(&mut *follower, "b").await;
        follower.suspect_leader().await;
        while backend.writes_of_the_note().await < before + 2 || note().await != unchallenged {}
        for _ in 0..5 {
            campaign(&mut *follower, "b").await;
            follower.suspect_leader().await;
            assert_eq!(
                note().await,
                unchallenged,
                "a leader that has answered is challenged again"
            );
        }
    }
}

#[tokio::test]
async fn a_controller_is_elected_although_its_two_writes_outlast_a_lease() {
    let backend = Backend::new().await;
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let member = backend.etcd.urls();
    let slow_disk =
        axum::Router::new().fallback(async move |uri: axum::http::Uri, body: String| {
            if matches!(uri.path(), "/v3/lease/grant" | "/v3/kv/txn") {
                tokio::time::sleep(Duration::from_millis(1100)).await;
            }
            let answer = http.post(format!("{member}{uri}")).body(body).send().await.unwrap();
            (answer.status(), answer.text().await.unwrap())
        });
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let members = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
    tokio::spawn(axum::serve(listener, slow_disk).into_future());
    let mut only = Etcd::new(&Default::default(), members, "/test", 2).unwrap();
    let lead = async {
        loop {
            if let Ok(Standing::Leader(lease)) = only.campaign("only").await
                && lease.ended().now_or_never().is_none()
            {
                return;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), lead).await.expect("nobody is elected");
}
