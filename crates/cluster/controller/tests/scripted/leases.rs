//! The leader's part in serving leases.

use serde_json::{Value, json};
use tidewell_protocol::control::{
    ATTACH_PATH, DELETE_PATH, DETACH_PATH, ENDED_PATH, REGISTER_PATH, RENEW_LEASES_PATH,
};
use tidewell_types::SERVING_LEASE;
use tokio::time::Instant;

use super::rig::{Rig, TIMELESS, attached};

const MIGRATE: &str = "/v1/tenants/a/migrate";

#[tokio::test]
async fn a_lease_is_renewed_only_for_the_present_registration_and_until_the_tenant_is_reassigned() {
    let mut rig = Rig::new(TIMELESS).await;
    let (mut old, mut new) = (rig.add_server(0).await, rig.add_server(1).await);
    rig.create(&mut old).await;
    let run = json!({"server": 0, "boot": 1, "attempt": 2, "address": "wire:1", "url": old.url});
    assert_eq!(rig.ask("POST", REGISTER_PATH, run).await.status, 200);
    let renew = async |rig: &Rig, boot, attempt, known_hash: &Value| {
        let body = json!({"server": 0, "boot": boot, "attempt": attempt, "known_hash": known_hash});
        rig.ask("POST", RENEW_LEASES_PATH, body).await.body
    };
    let list = renew(&rig, 1, 2, &Value::Null).await;
    assert_eq!(list["tenants"], json!([["a", 1]]));
    assert_eq!(renew(&rig, 1, 2, &list["hash"]).await["renewal"], "unchanged");
    for (boot, attempt) in [(1, 1), (2, 2)] {
        assert_eq!(renew(&rig, boot, attempt, &list["hash"]).await["renewal"], "refused");
    }

    let _moving = rig.start("POST", MIGRATE, json!({"server": 1, "force": true}));
    let _unanswered = new.expect(ATTACH_PATH, Some(2)).await;
    assert_eq!(renew(&rig, 1, 2, &list["hash"]).await["tenants"], json!([]));
    rig.restart().await;
    for attempt in [0, 2] {
        assert_eq!(renew(&rig, 1, attempt, &Value::Null).await["renewal"], "refused");
    }
}

#[tokio::test]
async fn the_new_owner_is_told_that_its_predecessor_has_ended() {
    let rig = Rig::new(TIMELESS).await;
    let (mut old, mut new) = (rig.add_server(0).await, rig.add_server(1).await);
    rig.create(&mut old).await;
    let moving = rig.start("POST", MIGRATE, json!({"server": 1, "force": true}));
    new.expect(ATTACH_PATH, Some(2)).await.answer(attached(1));
    new.tells_state(2).await;
    let ended = json!({"outcome": "ended", "incarnation": 1, "generation": 1});
    old.expect(DETACH_PATH, Some(1)).await.answer(ended);
    // It is tried once, and holds nothing up.
    let unanswered = new.expect(ENDED_PATH, Some(1)).await;
    assert_eq!(unanswered.body["incarnation"], 1);
    assert_eq!(moving.await.unwrap().status, 200);
    rig.converged().await;
}

#[tokio::test]
async fn a_tombstone_that_is_not_the_owners_own_is_confirmed_only_once_every_lease_has_run_out() {
    let rig = Rig::new(TIMELESS).await;
    let mut server = rig.add_server(0).await;
    rig.create(&mut server).await;
    let deleting = rig.delete("/v1/tenants/a?incarnation=1");
    let (order, found) = (server.expect(DELETE_PATH, Some(1)).await, Instant::now());
    order.answer(json!({"outcome": "deleted", "stored": 5}));
    assert_eq!(deleting.await.unwrap().status, 200);
    assert!(found.elapsed() > SERVING_LEASE);
}
