//! Servers that refuse the controller's calls, or take long over them.

use std::time::Duration;

use serde_json::{Value, json};
use tidewell_controller::Timing;
use tidewell_protocol::control::{
    ATTACH_PATH, DETACH_PATH, FORCE_DELETE_PATH, Outcome, PUBLISH_HEAT_PATH, REGISTER_PATH,
    WARM_PATH,
};
use tidewell_types::{Generation, NO_ROOM_FOR_TENANT};
use tokio::time::timeout;

use super::rig::{BRIEF, Rig, TIMELESS, state};

#[tokio::test]
async fn a_tenant_is_not_moved_to_a_server_that_refuses_the_controllers_token() {
    let rig = Rig::new(TIMELESS).await;
    let (mut old, mut new) = (rig.add_server(0).await, rig.add_server(1).await);
    rig.create(&mut old).await;
    let moving = rig.start("POST", "/v1/tenants/a/migrate", json!({"server": 1}));
    old.expect(PUBLISH_HEAT_PATH, None).await.refuse_token();
    new.expect(WARM_PATH, None).await.refuse_token();
    tokio::select! {
        moved = moving => assert_eq!(moved.unwrap().body["code"], "unavailable"),
        next = old.requests.recv() => panic!("the move went on with {}", next.unwrap().path),
    }
    let route = rig.get("/v1/tenants/a/route").await.body;
    assert_eq!((&route["server"], &route["generation"]), (&json!(0), &json!(1)));
}

/// As when a server is filled just after it was restarted, and its last run still counts as alive.
#[tokio::test]
async fn a_tenant_is_not_moved_to_a_run_that_has_ended() {
    let rig = Rig::new(TIMELESS).await;
    let mut old = rig.add_server(0).await;
    rig.create(&mut old).await;
    let ended = json!({"server": 1, "boot": 1, "address": "wire:1", "url": "http://127.0.0.1:1"});
    assert_eq!(rig.ask("POST", REGISTER_PATH, ended).await.status, 200);
    let moving = rig.start("POST", "/v1/tenants/a/migrate", json!({"server": 1}));
    tokio::select! {
        moved = moving => assert_eq!(moved.unwrap().body["code"], "unavailable"),
        next = old.requests.recv() => panic!("the move went on with {}", next.unwrap().path),
    }
    let route = rig.get("/v1/tenants/a/route").await.body;
    assert_eq!((&route["server"], &route["generation"]), (&json!(0), &json!(1)));
}

#[tokio::test]
async fn a_removal_that_was_refused_for_taking_long_goes_on_unasked() {
    let rig = Rig::new(Timing { operation: BRIEF, ..TIMELESS }).await;
    let (mut old, mut new) = (rig.add_server(0).await, rig.add_server(1).await);
    // Its answer could come too late for so brief an operation, and is not waited for.
    let created = rig.start("PUT", "/v1/tenants/a", json!({"server": 0}));
    let attach = old.expect(ATTACH_PATH, Some(1)).await;
    assert_eq!(created.await.unwrap().status, 503);
    attach.answer(super::rig::attached(1));
    rig.converged().await;

    assert_eq!(rig.ask("DELETE", "/v1/servers/0", Value::Null).await.status, 503);
    old.expect(PUBLISH_HEAT_PATH, None).await.answer(Value::Null);
    new.expect(WARM_PATH, None).await.answer(Value::Null);
    old.expect("/v1/tenants/a/flush", None).await.answer(state("a", 0, 1));
    new.expect(WARM_PATH, None).await.answer(Value::Null);
    new.attaches(2, 1).await;
    old.expect(DETACH_PATH, Some(1)).await.answer(Value::Null);
    let forgotten = async { while rig.get("/v1/servers").await.body[0]["server"] == 0 {} };
    timeout(Duration::from_secs(60), forgotten).await.expect("the server is still listed");
}

#[tokio::test]
async fn a_tenant_is_not_moved_to_a_server_that_has_no_room_for_it() {
    let rig = Rig::new(TIMELESS).await;
    let (mut old, mut new) = (rig.add_server(0).await, rig.add_server(1).await);
    rig.create(&mut old).await;
    let moving = rig.start("POST", "/v1/tenants/a/migrate", json!({"server": 1}));
    old.expect(PUBLISH_HEAT_PATH, None).await.answer(Value::Null);
    new.expect(WARM_PATH, None).await.refuse(NO_ROOM_FOR_TENANT);
    tokio::select! {
        moved = moving => assert_eq!(moved.unwrap().body["code"], "unavailable"),
        next = old.requests.recv() => panic!("the move went on with {}", next.unwrap().path),
    }
    let route = rig.get("/v1/tenants/a/route").await.body;
    assert_eq!((&route["server"], &route["generation"]), (&json!(0), &json!(1)));
}

#[tokio::test]
async fn a_tenant_whose_attach_finds_no_room_goes_to_another_server() {
    let rig = Rig::new(TIMELESS).await;
    let (mut full, mut other) = (rig.add_server(0).await, rig.add_server(1).await);
    let created = rig.start("PUT", "/v1/tenants/a", json!({}));
    full.expect(ATTACH_PATH, Some(1)).await.refuse(NO_ROOM_FOR_TENANT);
    other.attaches(2, 2).await;
    other.tells_state(2).await;
    assert_eq!(created.await.unwrap().body["server"], 1);
}

#[tokio::test]
async fn a_forced_deletion_goes_ahead_once_the_attach_has_found_no_room() {
    let rig = Rig::new(TIMELESS).await;
    let (mut old, mut full) = (rig.add_server(0).await, rig.add_server(1).await);
    rig.create(&mut old).await;
    let _moving = rig.start("POST", "/v1/tenants/a/migrate", json!({"server": 1, "force": true}));
    let attach = full.expect(ATTACH_PATH, Some(2)).await;
    let deleted = rig.delete("/v1/tenants/a?incarnation=1&force=true");
    attach.refuse(NO_ROOM_FOR_TENANT);
    let order = loop {
        let request = tokio::select! {
            request = old.requests.recv() => request.unwrap(),
            request = full.requests.recv() => request.unwrap(),
        };
        if request.path == FORCE_DELETE_PATH {
            break request;
        }
        request.refuse(NO_ROOM_FOR_TENANT);
    };
    assert_eq!((&order.body["incarnation"], &order.body["is_unfit"]), (&json!(1), &json!(true)));
    let stored = Generation(order.body["generation"].as_u64().unwrap() + 1);
    order.answer(json!(Outcome::Deleted { stored }));
    assert_eq!(deleted.await.unwrap().body["deleted"], true);
}
