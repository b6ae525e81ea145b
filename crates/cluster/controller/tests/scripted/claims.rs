//! A server that was cut off comes back to a controller without records, and claims a dead tenant.

use serde_json::{Value, json};
use tidewell_controller::Timing;
use tidewell_protocol::control::{ATTACH_PATH, STOP_PATH};

use super::rig::{BRIEF, Rig, TENANT, TIMELESS};
use super::server::Server;

/// Says that it holds incarnation 23 of `a`, in generation 30.
async fn claim(rig: &Rig, server: &Server) {
    let rule = tidewell_types::TokenRule::default();
    let holding = json!([{"tenant": "a", "incarnation": 23, "generation": 30, "token_rule": rule}]);
    assert_eq!(rig.register_holding(server, 1, holding).await.unwrap().status, 200);
}

#[tokio::test]
async fn a_create_is_not_answered_from_a_claim_that_comes_before_it_or_during_it() {
    for is_during in [false, true] {
        let rig = Rig::new(Timing { operation: 20 * BRIEF, ..TIMELESS }).await;
        let [mut chosen, stale] = rig.add_servers().await;
        chosen.script(&[ATTACH_PATH]);
        stale.script(&[TENANT]);
        if !is_during {
            claim(&rig, &stale).await;
        }
        let created = rig.start("PUT", TENANT, json!({"server": 0}));
        if is_during {
            chosen.expect(ATTACH_PATH, Some(1)).await.refuse("the store is down");
            claim(&rig, &stale).await;
        }
        assert_eq!(created.await.unwrap().status, 503, "during: {is_during}");
        assert!(stale.requests.is_empty(), "the claimant was asked for its state");
    }
}

#[tokio::test]
async fn a_create_goes_on_once_a_claim_that_interrupted_it_proves_false() {
    let rig = Rig::new(TIMELESS).await;
    let [mut server] = rig.add_servers().await;
    server.script(&[ATTACH_PATH]);
    let created = rig.start("PUT", TENANT, Value::Null);
    let _overtaken = server.expect(ATTACH_PATH, Some(1)).await;
    server.script(&[]);
    claim(&rig, &server).await;
    let ended =
        json!([{"tenant": "a", "generation": 30, "had_opened": true, "was_stopped": false}]);
    rig.heartbeat(&server, json!({"ended": ended})).await;
    assert_eq!(created.await.unwrap().body["incarnation"], 32);
}

#[tokio::test]
async fn a_move_to_the_claimant_is_not_answered_from_its_claim() {
    let rig = Rig::new(Timing { operation: 20 * BRIEF, ..TIMELESS }).await;
    let [_other, stale] = rig.add_servers().await;
    stale.script(&[TENANT]);
    claim(&rig, &stale).await;
    let moved = rig.ask("POST", "/v1/tenants/a/migrate", json!({"server": 1})).await;
    assert!(moved.status == 503 && stale.requests.is_empty());
}

#[tokio::test]
async fn a_claim_denies_no_later_tenant_until_it_is_confirmed() {
    let rig = Rig::new(Timing { hold: BRIEF, ..TIMELESS }).await;
    let [server] = rig.add_servers().await;
    claim(&rig, &server).await;
    let ask = async |meant| rig.get(&format!("{TENANT}?incarnation={meant}")).await.status;
    assert_eq!([ask(22).await, ask(23).await, ask(34).await], [404, 307, 503]);
    rig.heartbeat(&server, json!({"checked": [["a", 30]]})).await;
    assert_eq!(ask(34).await, 404);
}

#[tokio::test]
async fn an_old_record_of_a_create_does_not_pass_its_tenant_off_as_a_later_one() {
    let mut rig = Rig::new(Timing { operation: BRIEF, ..TIMELESS }).await;
    let [mut server] = rig.add_servers().await;
    server.script(&[ATTACH_PATH]);
    let created = rig.start("PUT", TENANT, Value::Null);
    let _made_but_unheard = server.expect(ATTACH_PATH, Some(1)).await;
    assert_eq!(created.await.unwrap().status, 503);
    rig.restart().await;
    assert_eq!(rig.register(&server, 2).await.unwrap().status, 200);
    let deleted = rig.ask("DELETE", &format!("{TENANT}?incarnation=1"), Value::Null).await;
    assert_eq!(deleted.status, 503);
}

#[tokio::test]
async fn an_unconfirmed_record_leads_to_no_final_refusal() {
    let rig = Rig::new(Timing { hold: BRIEF, operation: BRIEF, ..TIMELESS }).await;
    let [server] = rig.add_servers().await;
    server.script(&[STOP_PATH, ATTACH_PATH]);
    claim(&rig, &server).await;
    // With incarnation 23 in its URL, the request would be refused by the owner of a later tenant.
    assert_eq!(rig.get(TENANT).await.status, 503);
    let delete = rig.ask("DELETE", &format!("{TENANT}?incarnation=34"), Value::Null).await;
    assert_eq!(delete.status, 503);
    assert!(server.requests.is_empty(), "a deletion was ordered from an old record");
    // Other servers may still be on their way.
    let moved = rig.ask("POST", "/v1/tenants/a/migrate", json!({"server": 1})).await;
    assert_eq!(moved.status, 503);
}
