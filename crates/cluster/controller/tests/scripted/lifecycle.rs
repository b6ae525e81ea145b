//! Create, delete and migrate.

use std::time::Duration;

use serde_json::{Value, json};
use tidewell_controller::Timing;
use tidewell_protocol::control::{
    ATTACH_PATH, CENSUS_PATH, DELETE_PATH, DETACH_PATH, PUBLISH_HEAT_PATH, PURGE_PATH, WARM_PATH,
};
use tokio::time::Instant;

use super::rig::{BRIEF, Rig, TIMELESS, attached, state};

const TENANT: &str = "/v1/tenants/a";
const MIGRATE: &str = "/v1/tenants/a/migrate";
const FLUSH: &str = "/v1/tenants/a/flush";

fn deleted(stored: u64) -> Value {
    json!({"outcome": "deleted", "stored": stored})
}

#[tokio::test]
async fn a_create_is_not_confirmed_before_its_index_is_in_the_store() {
    let rig = Rig::new(Timing { operation: BRIEF, ..TIMELESS }).await;
    let mut server = rig.add_server(0).await;
    let created = rig.start("PUT", TENANT, Value::Null);
    server.expect(ATTACH_PATH, Some(1)).await.refuse("the store is down");
    let _unanswered = server.expect(ATTACH_PATH, Some(1)).await;
    assert_eq!(created.await.unwrap().status, 503);

    let repeated = rig.ask("PUT", TENANT, Value::Null).await;
    assert!(repeated.body["message"].as_str().unwrap().contains("the store is down"));
    assert_eq!(rig.get("/v1/tenants").await.body, json!([]));
}

#[tokio::test]
async fn repeating_a_create_changes_nothing() {
    let rig = Rig::new(TIMELESS).await;
    let (mut owner, _other) = (rig.add_server(0).await, rig.add_server(1).await);
    rig.create(&mut owner).await;
    let repeated = rig.start("PUT", TENANT, json!({"server": 1}));
    owner.tells_state(1).await;
    assert_eq!(repeated.await.unwrap().body["server"], 0);
}

#[tokio::test]
async fn a_controller_that_is_behind_the_index_jumps_past_it() {
    let rig = Rig::new(TIMELESS).await;
    let mut server = rig.add_server(0).await;
    let created = rig.start("PUT", TENANT, Value::Null);
    server.expect(ATTACH_PATH, Some(1)).await.answer(json!({"outcome": "superseded", "stored": 9}));
    server.attaches(10, 4).await;
    server.tells_state(10).await;
    assert_eq!(created.await.unwrap().status, 200);
    let route = rig.get("/v1/tenants/a/route").await.body;
    assert_eq!((&route["incarnation"], &route["generation"]), (&json!(4), &json!(10)));
}

#[tokio::test]
async fn a_delete_is_answered_at_the_tombstone_and_its_purge_survives_a_restart() {
    let mut rig = Rig::new(TIMELESS).await;
    let mut server = rig.add_server(0).await;
    rig.create(&mut server).await;
    let deleting = rig.delete(&format!("{TENANT}?incarnation=1"));
    let tombstone = server.expect(DELETE_PATH, Some(1)).await;
    // Until the tombstone is confirmed the tenant may live on, so it is neither routed nor denied.
    let routes = rig.ask("POST", "/v1/routes", json!(["a"])).await;
    assert_eq!(routes.body, json!([{"undecided": "a"}]));
    let held = rig.start("GET", TENANT, Value::Null);
    assert!(!deleting.is_finished());
    tombstone.answer(deleted(2));
    assert_eq!(deleting.await.unwrap().status, 200);
    assert_eq!(held.await.unwrap().status, 404);

    server.expect(DETACH_PATH, Some(1)).await.answer(Value::Null);
    let _interrupted = server.expect(PURGE_PATH, None).await;
    rig.restart().await;
    server.expect(PURGE_PATH, None).await.answer(Value::Null);
    rig.converged().await;
    assert_eq!(rig.get(TENANT).await.status, 404);

    // This leader cannot tell that its records are new, so it renews the tombstone.
    let deleting = rig.start("DELETE", TENANT, Value::Null);
    server.inspects(None, 2).await;
    server.inspects(Some(3), 3).await;
    assert_eq!(deleting.await.unwrap().status, 404);
}

#[tokio::test]
async fn a_create_that_races_a_delete_neither_revives_nor_adopts_the_old_tenant() {
    let rig = Rig::new(TIMELESS).await;
    let mut server = rig.add_server(0).await;
    let first = rig.start("PUT", TENANT, Value::Null);
    let attach = server.expect(ATTACH_PATH, Some(1)).await;
    let deleting = rig.delete(&format!("{TENANT}?incarnation=1"));
    // Only an owner deletes, so the creation is finished first. Its state is never told.
    attach.answer(attached(1));
    let mut unanswered = Vec::new();
    let tombstone = loop {
        match server.requests.recv().await.unwrap() {
            state if state.path == TENANT => unanswered.push(state),
            order => break order,
        }
    };
    assert_eq!((&*tombstone.path, &tombstone.body["generation"]), (DELETE_PATH, &json!(1)));
    assert_eq!(first.await.unwrap().body["code"], "conflict");

    let second = rig.start("PUT", TENANT, Value::Null);
    assert_eq!(rig.get("/v1/tenants").await.body, json!([]));
    tombstone.answer(deleted(2));
    assert_eq!(deleting.await.unwrap().status, 200);
    // The create does not wait for the purge, which is never answered, so they come in any order.
    let (mut purges, mut has_answered) = (Vec::new(), false);
    let (mut has_detached, mut has_attached) = (false, false);
    while purges.is_empty() || !has_answered {
        let request = server.requests.recv().await.unwrap();
        match (&*request.path, request.body["generation"].as_u64()) {
            (DETACH_PATH, Some(1)) if !has_detached => {
                request.answer(Value::Null);
                has_detached = true;
            }
            (ATTACH_PATH, Some(3)) if !has_attached => {
                request.answer(attached(3));
                has_attached = true;
            }
            (PURGE_PATH, None) if has_detached => purges.push(request),
            (TENANT, None) if has_attached => {
                request.answer(state("a", 0, 3));
                has_answered = true;
            }
            other => panic!("{other:?} was not expected"),
        }
    }
    assert_eq!(second.await.unwrap().status, 200);
    assert_eq!(rig.get("/v1/tenants/a/pages/0?lsn=0&incarnation=1").await.status, 404);
}

#[tokio::test]
async fn a_move_warms_then_flushes_then_attaches_then_redirects_then_detaches() {
    let rig = Rig::new(TIMELESS).await;
    let (mut old, mut new) = (rig.add_server(0).await, rig.add_server(1).await);
    rig.create(&mut old).await;
    let moving = rig.start("POST", MIGRATE, json!({"server": 1}));
    let publish = old.expect(PUBLISH_HEAT_PATH, None).await;
    assert!(new.requests.is_empty());
    publish.answer(Value::Null);
    let warm = new.expect(WARM_PATH, None).await;
    assert!(old.requests.is_empty());
    warm.refuse("warming is only an attempt");
    let flush = old.expect(FLUSH, None).await;
    assert!(rig.get(TENANT).await.location.unwrap().starts_with(&old.url));
    assert!(new.requests.is_empty());
    flush.answer(state("a", 0, 1));
    // What was flushed is fetched too. A target that takes long over that is not waited for.
    let _unanswered = new.expect(WARM_PATH, None).await;

    let attach = new.expect(ATTACH_PATH, Some(2)).await;
    assert_eq!(attach.body["intent"], json!({"existing": 1}));
    let held = rig.start("GET", TENANT, Value::Null);
    assert_eq!(rig.get("/v1/tenants/a/route").await.body["server"], 1);
    assert!(old.requests.is_empty() && !held.is_finished() && !moving.is_finished());
    attach.answer(attached(1));
    assert!(held.await.unwrap().location.unwrap().starts_with(&new.url));
    new.tells_state(2).await;
    assert_eq!(moving.await.unwrap().body["server"], 1);
    old.expect(DETACH_PATH, Some(1)).await.answer(Value::Null);
    rig.converged().await;
}

#[tokio::test]
async fn a_move_is_not_answered_while_its_detach_may_still_be_on_its_way() {
    let rig = Rig::new(TIMELESS).await;
    let (mut old, mut new) = (rig.add_server(0).await, rig.add_server(1).await);
    rig.create(&mut old).await;
    let asked = Instant::now();
    let moving = rig.start("POST", MIGRATE, json!({"server": 1, "force": true}));
    new.attaches(2, 1).await;
    new.tells_state(2).await;
    let _unanswered = old.expect(DETACH_PATH, Some(1)).await;
    assert_eq!(moving.await.unwrap().status, 200);
    assert!(asked.elapsed() >= Duration::from_secs(2), "it did not wait for the former owner");
}

#[tokio::test]
async fn a_frozen_owner_does_not_hold_up_a_move() {
    let rig = Rig::new(Timing { handover: BRIEF, ..TIMELESS }).await;
    let (mut frozen, mut new) = (rig.add_server(0).await, rig.add_server(1).await);
    rig.create(&mut frozen).await;
    let moving = rig.start("POST", MIGRATE, json!({"server": 1}));
    new.attaches(2, 1).await;
    new.tells_state(2).await;
    assert_eq!(moving.await.unwrap().status, 200);
}

#[tokio::test]
async fn a_forced_move_asks_nothing_of_the_old_owner_until_it_has_been_replaced() {
    let rig = Rig::new(TIMELESS).await;
    let (mut old, mut new) = (rig.add_server(0).await, rig.add_server(1).await);
    rig.create(&mut old).await;
    let moving = rig.start("POST", MIGRATE, json!({"server": 1, "force": true}));
    let attach = new.expect(ATTACH_PATH, Some(2)).await;
    assert!(old.requests.is_empty());
    attach.answer(attached(1));
    new.tells_state(2).await;
    let detach = old.expect(DETACH_PATH, Some(1)).await;
    assert_eq!(moving.await.unwrap().status, 200);
    detach.answer(Value::Null);
    rig.converged().await;
    assert!(old.requests.is_empty());
}

#[tokio::test]
async fn a_move_is_finished_after_a_restart_and_can_leave_a_frozen_target() {
    let mut rig = Rig::new(TIMELESS).await;
    let (mut old, mut frozen) = (rig.add_server(0).await, rig.add_server(1).await);
    rig.create(&mut old).await;
    let moving = rig.start("POST", MIGRATE, json!({"server": 1, "force": true}));
    let _interrupted = frozen.expect(ATTACH_PATH, Some(2)).await;
    rig.restart().await;
    assert_eq!(moving.await.unwrap().status, 503);
    let _unanswered = frozen.expect(ATTACH_PATH, Some(2)).await;

    let returning = rig.start("POST", MIGRATE, json!({"server": 0}));
    old.attaches(3, 1).await;
    old.tells_state(3).await;
    assert_eq!(returning.await.unwrap().body["generation"], 3);
}

#[tokio::test]
async fn a_delete_that_finds_a_later_tenant_spares_it_and_says_so() {
    let rig = Rig::new(TIMELESS).await;
    let mut server = rig.add_server(0).await;
    rig.create(&mut server).await;
    let deleting = rig.delete(&format!("{TENANT}?incarnation=1"));
    server.expect(DELETE_PATH, Some(1)).await.answer(json!({"outcome": "superseded", "stored": 2}));
    // No order is raised past the index. The tenant is attached again, and its new owner is asked.
    server.attaches(3, 1).await;
    let repeated = server.expect(DELETE_PATH, Some(3)).await;
    assert_eq!(repeated.body["incarnation"], 1);
    repeated.answer(json!({"outcome": "found", "incarnation": 4, "stored": 6}));
    let attach = server.expect(ATTACH_PATH, Some(7)).await;
    assert_eq!(attach.body["intent"], json!({"existing": 4}));
    attach.answer(attached(4));
    assert_eq!(deleting.await.unwrap().body["code"], "conflict");
}

#[tokio::test]
async fn a_create_that_asks_for_other_settings_than_the_tenant_has_is_a_conflict() {
    let rig = Rig::new(TIMELESS).await;
    let mut server = rig.add_server(0).await;
    rig.create(&mut server).await;
    let other = rig.start("PUT", TENANT, json!({"settings": {"retention": {"positions": 1}}}));
    server.tells_state(1).await;
    assert_eq!(other.await.unwrap().body["code"], "conflict");
}

#[tokio::test]
async fn a_listing_of_the_bucket_is_asked_for_again_when_its_server_restarts_without_a_word() {
    let rig = Rig::new(TIMELESS).await;
    let mut server = rig.add_server_with(0, axum::Router::new()).await;
    let _unanswered = server.expect(CENSUS_PATH, None).await;
    assert_eq!(rig.register(&server, 2).await.unwrap().status, 200);
    server.expect(CENSUS_PATH, None).await.answer(json!({"living": [], "deleted": []}));
    assert_eq!(rig.get("/v1/tenants/a/route").await.status, 404);
}

#[tokio::test]
async fn a_delete_that_comes_late_spares_a_later_tenant_than_it_names() {
    let rig = Rig::new(Timing { operation: BRIEF, ..TIMELESS }).await;
    let mut server = rig.add_server(0).await;
    let created = rig.start("PUT", TENANT, Value::Null);
    server.expect(ATTACH_PATH, Some(1)).await.answer(json!({"outcome": "superseded", "stored": 4}));
    let attach = server.expect(ATTACH_PATH, Some(5)).await;
    let delete =
        async |meant| rig.delete(&format!("{TENANT}?incarnation={meant}")).await.unwrap().status;
    assert_eq!([delete(0).await, delete(3).await], [409; 2], "while it is being created");
    attach.answer(attached(5));
    drop(created);
    rig.converged().await;
    assert_eq!([delete(0).await, delete(3).await], [409; 2]);
    assert_eq!(rig.get("/v1/tenants/a/route").await.body["incarnation"], 5);

    assert_eq!(delete(5).await, 503, "no server writes the tombstone");
    let routes = rig.ask("POST", "/v1/routes", json!(["a"])).await;
    assert_eq!(routes.body, json!([{"undecided": "a"}]));
}

#[tokio::test]
async fn a_deletion_with_an_old_ticket_is_redirected_to_the_present_one() {
    let rig = Rig::new(TIMELESS).await;
    let mut server = rig.add_server(0).await;
    rig.create(&mut server).await;
    for query in ["incarnation=1&force=true", "incarnation=1"] {
        let late = rig.start("DELETE", &format!("{TENANT}?{query}&ticket=7"), Value::Null);
        let reply = tokio::select! {
            reply = late => reply.unwrap(),
            order = server.requests.recv() => panic!("it went on with {}", order.unwrap().path),
        };
        let location = reply.location.unwrap();
        let (asked, ticket) = location.split_once("&ticket=").unwrap();
        assert_eq!(asked, format!("http://{}{TENANT}?{query}", rig.address));
        assert_ne!(ticket, "7");
    }
}

#[tokio::test]
async fn a_tenant_is_deleted_only_by_a_sender_that_follows_a_redirect() {
    for force in ["", "&force=true"] {
        let rig = Rig::new(TIMELESS).await;
        let mut server = rig.add_server(0).await;
        rig.create(&mut server).await;
        let mut path = format!("{TENANT}?incarnation=1{force}");
        let base = format!("http://{}", rig.address);
        // A ticket that expires on the way only costs another round.
        let (deleting, order) = loop {
            let mut deleting = rig.start("DELETE", &path, Value::Null);
            tokio::select! {
                reply = &mut deleting => path = reply.unwrap().location.unwrap().replace(&base, ""),
                order = server.requests.recv() => break (deleting, order.unwrap()),
            }
            assert!(path.contains("&ticket="), "{path}");
        };
        assert!(path.contains("&ticket="), "a request without a ticket was carried out");
        assert_eq!(order.path, DELETE_PATH);
        order.answer(deleted(2));
        assert_eq!(deleting.await.unwrap().status, 200);
    }
}
