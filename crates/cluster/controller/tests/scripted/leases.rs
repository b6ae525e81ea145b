//! The leader's part in leases and revocations.

use serde_json::{Value, json};
use tidewell_protocol::control::{DETACH_PATH, READ_REVOCATIONS_PATH, WRITE_REVOCATION_PATH};
use tidewell_types::{ClusterId, SERVING_LEASE_WAIT};
use tokio::time::Instant;

use super::rig::{MIGRATE, Rig, TENANT, TIMELESS};

#[tokio::test]
async fn a_lease_is_renewed_only_for_the_present_session_and_until_its_attachment_has_ended() {
    let mut rig = Rig::new(TIMELESS).await;
    let [old, new] = rig.add_servers().await;
    rig.create(&old).await;
    assert_eq!(rig.leases(&old).await, json!([["a", 1]]));
    let earlier = json!({"session": old.run.lock().1});
    rig.register(&old, 1).await.unwrap();
    assert_eq!(rig.heartbeat(&old, earlier).await, "unregistered");

    assert_eq!(rig.ask("POST", MIGRATE, json!({"server": 1})).await.status, 200);
    assert_eq!(
        [rig.leases(&old).await, rig.leases(&new).await],
        [json!([["a", null]]), json!([["a", 2]])]
    );
    rig.restart().await;
    assert_eq!(rig.heartbeat(&new, json!({})).await, "unregistered");
}

#[tokio::test]
async fn a_successor_opens_only_once_the_wait_has_passed_since_both_copies_of_its_revocation() {
    let rig = Rig::new(TIMELESS).await;
    let [frozen, mut new] = rig.add_servers().await;
    rig.create(&frozen).await;
    frozen.script(&[DETACH_PATH, WRITE_REVOCATION_PATH]);
    new.script(&[WRITE_REVOCATION_PATH]);
    let moving = rig.start("POST", MIGRATE, json!({"server": 1, "force": true}));
    let write = new.expect(WRITE_REVOCATION_PATH, None).await;
    assert_eq!(write.body["names"], json!({"a": 1}));
    assert_eq!(rig.revocations().await, json!([write.body]));
    assert_eq!(
        [rig.leases(&frozen).await, rig.leases(&new).await],
        [json!([["a", null]]), Value::Null]
    );

    let confirmed = Instant::now();
    write.obey();
    assert_eq!(moving.await.unwrap().status, 200);
    assert!(confirmed.elapsed() >= SERVING_LEASE_WAIT);
    assert_eq!(rig.leases(&new).await, json!([["a", 2]]));
    while rig.revocations().await != json!([]) || !rig.bucket.lock().revoked.is_empty() {}
}

#[tokio::test]
async fn a_revocation_that_the_records_have_lost_during_the_wait_is_made_again() {
    let rig = Rig::new(TIMELESS).await;
    let [mut server] = rig.add_servers().await;
    rig.create(&server).await;
    server.script(&[WRITE_REVOCATION_PATH]);
    rig.lose_next_revocation();
    rig.register(&server, 2).await.unwrap();
    server.expect(WRITE_REVOCATION_PATH, None).await.obey();
    let second = server.expect(WRITE_REVOCATION_PATH, None).await;
    assert_eq!(rig.leases(&server).await, Value::Null);
    second.obey();
    assert!(rig.get(TENANT).await.location.unwrap().contains("generation=2"));
}

#[tokio::test]
async fn a_new_leader_removes_the_revocations_that_it_finds() {
    let mut rig = Rig::new(TIMELESS).await;
    let [mut old, other] = rig.add_servers().await;
    rig.create(&old).await;
    old.script(&[WRITE_REVOCATION_PATH]);
    other.script(&[WRITE_REVOCATION_PATH]);
    rig.register(&old, 2).await.unwrap();
    let write = old.expect(WRITE_REVOCATION_PATH, None).await;
    rig.restart().await;
    write.obey();
    rig.register(&other, 1).await.unwrap();
    while rig.revocations().await != json!([]) || !rig.bucket.lock().revoked.is_empty() {}
}

#[tokio::test]
async fn the_records_of_another_cluster_extend_no_lease() {
    let rig = Rig::new(TIMELESS).await;
    let question = json!({"cluster": ClusterId(2), "known": []});
    assert_eq!(rig.ask("POST", READ_REVOCATIONS_PATH, question).await.status, 400);
}
