//! A server that was cut off comes back to a controller without records, and claims a dead tenant.

use axum::Router;
use serde_json::{Value, json};
use tidewell_controller::Timing;
use tidewell_protocol::control::{ATTACH_PATH, HEARTBEAT_PATH, INSPECT_PATH, REGISTER_PATH};

use super::rig::{BRIEF, Rig, Server, TIMELESS, state};

const TENANT: &str = "/v1/tenants/a";

/// Says that it holds incarnation 23 of `a`, in generation 30.
async fn claim(rig: &Rig, server: &Server) {
    let holding = json!([{"tenant": "a", "incarnation": 23, "generation": 30}]);
    let run = json!({
        "server": server.id, "boot": 1, "address": "wire:1", "url": server.url, "holding": holding,
    });
    assert_eq!(rig.ask("POST", REGISTER_PATH, run).await.status, 200);
}

/// Says that it has looked at every index.
async fn report(rig: &Rig, server: &Server, lost: Value) {
    let beat = json!({"server": server.id, "boot": 1, "status": {}, "lost": lost, "is_sure": true});
    assert_eq!(rig.ask("POST", HEARTBEAT_PATH, beat).await.status, 200);
}

/// A server that tells anybody the state of the tenant that it claims.
async fn add_ready_server(rig: &Rig) -> Server {
    let routes = Router::new().route(TENANT, axum::routing::get(axum::Json(state("a", 1, 30))));
    rig.add_server_with(1, routes).await
}

#[tokio::test]
async fn a_create_is_not_answered_from_a_claim_that_comes_before_it_or_during_it() {
    for is_during in [false, true] {
        let rig = Rig::new(Timing { operation: 20 * BRIEF, ..TIMELESS }).await;
        let (mut chosen, stale) = (rig.add_server(0).await, add_ready_server(&rig).await);
        if !is_during {
            claim(&rig, &stale).await;
        }
        let created = rig.start("PUT", TENANT, json!({"server": 0}));
        if is_during {
            chosen.expect(ATTACH_PATH, Some(1)).await.refuse("the store is down");
            claim(&rig, &stale).await;
        }
        assert_eq!(created.await.unwrap().status, 503, "during: {is_during}");
    }
}

#[tokio::test]
async fn a_create_goes_on_once_a_claim_that_interrupted_it_proves_false() {
    let rig = Rig::new(TIMELESS).await;
    let mut server = rig.add_server(0).await;
    let created = rig.start("PUT", TENANT, Value::Null);
    let _overtaken = server.expect(ATTACH_PATH, Some(1)).await;
    claim(&rig, &server).await;
    report(&rig, &server, json!([{"tenant": "a", "generation": 30, "stored": 33}])).await;
    server.expect(ATTACH_PATH, Some(34)).await.answer(json!({"outcome": "deleted"}));
    server.expect(INSPECT_PATH, None).await.answer(json!({"outcome": "deleted"}));
    // Purges, which are never answered, come among the rest.
    let mut purges = Vec::new();
    loop {
        let request = server.requests.recv().await.unwrap();
        match &*request.path {
            ATTACH_PATH => request.answer(json!({"outcome": "attached", "incarnation": 35})),
            TENANT => break request.answer(state("a", 0, 35)),
            _ => purges.push(request),
        }
    }
    assert_eq!(created.await.unwrap().body["generation"], 35);
}

#[tokio::test]
async fn a_move_to_the_claimant_is_not_answered_from_its_claim() {
    let rig = Rig::new(Timing { operation: 20 * BRIEF, ..TIMELESS }).await;
    let (_other, stale) = (rig.add_server(0).await, add_ready_server(&rig).await);
    claim(&rig, &stale).await;
    let moved = rig.ask("POST", "/v1/tenants/a/migrate", json!({"server": 1})).await;
    assert_eq!(moved.status, 503);
}

#[tokio::test]
async fn a_claim_denies_no_later_tenant_until_it_is_confirmed() {
    let rig = Rig::new(Timing { hold: BRIEF, ..TIMELESS }).await;
    let server = rig.add_server(0).await;
    claim(&rig, &server).await;
    let ask = async |meant| rig.get(&format!("{TENANT}?incarnation={meant}")).await.status;
    assert_eq!([ask(22).await, ask(23).await, ask(34).await], [404, 307, 503]);
    report(&rig, &server, json!([])).await;
    assert_eq!(ask(34).await, 404);
}

#[tokio::test]
async fn an_old_record_of_a_create_does_not_pass_its_tenant_off_as_a_later_one() {
    let mut rig = Rig::new(Timing { operation: BRIEF, ..TIMELESS }).await;
    let mut server = rig.add_server(0).await;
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
    let timing = Timing { hold: BRIEF, operation: BRIEF, ..TIMELESS };
    let rig = Rig::new(timing).await;
    let mut server = rig.add_server(0).await;
    claim(&rig, &server).await;
    // With incarnation 23 in its URL, the request would be refused by the owner of a later tenant.
    assert_eq!(rig.get(TENANT).await.status, 503);
    let delete = rig.ask("DELETE", &format!("{TENANT}?incarnation=34"), Value::Null).await;
    assert_eq!(delete.status, 503);
    assert!(server.requests.try_recv().is_err(), "a deletion was ordered from an old record");
    // The bucket has been listed, but other servers may still be on their way.
    let moved = rig.ask("POST", "/v1/tenants/a/migrate", json!({"server": 1})).await;
    assert_eq!(moved.status, 503);
}
