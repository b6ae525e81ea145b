//! Routes, redirects and bad input.

use serde_json::{Value, json};
use tidewell_controller::Timing;
use tidewell_protocol::control::{ATTACH_PATH, INSPECT_PATH, Outcome, REGISTER_PATH};

use super::rig::{BRIEF, CLUSTER, Rig, TENANT, TIMELESS};

#[tokio::test]
async fn a_redirect_keeps_the_query_and_never_lowers_its_generation() {
    let rig = Rig::new(TIMELESS).await;
    let server = rig.add_server(0).await;
    rig.create(&server).await;
    for (query, expected) in [
        ("lsn=5", "incarnation=1&generation=1&routed=1"),
        ("generation=8&lsn=5", "incarnation=1&generation=8&routed=1"),
    ] {
        let reply = rig.get(&format!("/v1/tenants/a/pages/7?{query}")).await;
        assert_eq!((reply.status, &reply.body["code"]), (307, &json!("moved")));
        let expected = format!("lsn=5&cluster={CLUSTER}&{expected}");
        assert_eq!(reply.location, Some(format!("{}/v1/tenants/a/pages/7?{expected}", server.url)));
    }
    let large = rig.ask("POST", "/v1/tenants/a/log", "x".repeat(20 << 20).into()).await;
    assert_eq!(large.status, 307);
}

#[tokio::test]
async fn a_request_that_the_owner_sent_back_is_not_sent_there_again_in_that_generation() {
    let rig = Rig::new(Timing { hold: BRIEF, ..TIMELESS }).await;
    let mut server = rig.add_server(0).await;
    rig.create(&server).await;
    let location = rig.get("/v1/tenants/a").await.location.unwrap();
    let sent_back = location.strip_prefix(&server.url).unwrap();
    assert_eq!(rig.get(sent_back).await.body["code"], "unavailable");

    server.script(&[ATTACH_PATH]);
    let ended = json!([{"tenant": "a", "generation": 1, "had_opened": true, "was_stopped": false}]);
    rig.heartbeat(&server, json!({"ended": ended})).await;
    assert_eq!(rig.get("/v1/tenants/a").await.body["code"], "unavailable");
    server.expect(ATTACH_PATH, Some(2)).await.obey();
    rig.converged().await;
    assert!(rig.get(sent_back).await.location.unwrap().contains("generation=2"));
}

#[tokio::test]
async fn routes_are_given_for_the_tenants_that_exist() {
    let rig = Rig::new(TIMELESS).await;
    let server = rig.add_server(3).await;
    rig.create(&server).await;
    let mut expected = json!([{
        "tenant": "a", "incarnation": 1, "generation": 1,
        "server": 3, "address": "wire:1", "url": server.url, "cluster": CLUSTER,
    }]);
    assert_eq!(rig.get("/v1/tenants").await.body, expected);
    expected[0]["tenant_id"] = json!("0000000000000000");
    let mut routes = rig.ask("POST", "/v1/routes", json!(["b", "a"])).await.body;
    // That depends on the backend and on the first listing of the claims. `tests/cluster` checks it.
    routes[0].as_object_mut().unwrap().remove("lone");
    assert_eq!(routes, expected);
    assert_eq!(rig.get("/v1/servers").await.body[0]["tenants"], 1);
}

#[tokio::test]
async fn bad_input_gets_a_json_error_and_changes_nothing() {
    let rig = Rig::new(TIMELESS).await;
    assert_eq!(rig.ask("PUT", "/v1/tenants/a", Value::Null).await.body["code"], "unavailable");
    let server = rig.add_server(0).await;
    rig.create(&server).await;
    let commits = rig.metric("commits_total").await;
    let bad_url = json!({
        "cluster": CLUSTER, "store": "", "server": 0, "boot": 2, "attempt": 1, "address": "",
        "url": "nowhere", "holding": [], "receipts": [],
        "generation_floor": 0, "profile": super::rig::profile(),
    });
    for (method, path, body, status) in [
        ("PUT", "/v1/tenants/Upper", Value::Null, 400),
        ("PUT", "/v1/tenants/%ff", Value::Null, 400),
        ("GET", "/v1/tenants/a%2Fb/pages/0", Value::Null, 400),
        ("PUT", "/v1/tenants/b", json!({"servr": 0}), 400),
        ("POST", "/v1/tenants/a/migrate", Value::Null, 400),
        ("GET", "/v1/tenants/a/pages/0?generation=x", Value::Null, 400),
        ("POST", "/v1/routes", json!(["Upper"]), 400),
        ("DELETE", "/v1/tenants/a?version=x", Value::Null, 400),
        ("DELETE", "/v1/tenants/a?version=1&purge=yes", Value::Null, 400),
        ("POST", "/v1/tenants/a/restore", Value::Null, 400),
        ("POST", "/v1/tenants/a/restore?version=1", json!({"from": "vault"}), 400),
        ("POST", "/v1/tenants/a/restore?version=1", json!({"from": "index:1"}), 400),
        ("POST", "/v1/tenants/b/undelete", json!({"indx": 1}), 400),
        ("POST", "/v1/tenants/b/undelete", Value::Null, 404),
        ("DELETE", "/v1/tenants/b", Value::Null, 404),
        ("DELETE", "/v1/tenants/b?version=0&force=true&purge=true", Value::Null, 404),
        ("POST", REGISTER_PATH, bad_url, 400),
        ("POST", "/v1/servers/x/fill", Value::Null, 400),
        ("PATCH", "/v1/tenants/a", Value::Null, 400),
        ("GET", "/v2", Value::Null, 400),
        ("POST", "/v1/tenants/b/migrate", json!({"server": 0}), 404),
        ("GET", "/v1/tenants/b/pages/0?lsn=0", Value::Null, 404),
        ("GET", "/v1/tenants/b/route", Value::Null, 404),
    ] {
        let reply = rig.ask(method, path, body).await;
        assert_eq!((reply.status, &reply.body["retryable"]), (status, &json!(false)), "{path}");
    }
    assert_eq!(rig.metric("commits_total").await, commits);
    assert_eq!(rig.bucket.lock().model.indexes.len(), 1);
}

/// The controller cannot tell a mistyped number from a server that is cut off and that lost records
/// no longer name. For the same reason it cannot be sure that server 0 is the last one.
#[tokio::test]
async fn a_server_that_has_not_registered_causes_no_final_refusal_and_no_change() {
    let rig = Rig::new(TIMELESS).await;
    let server = rig.add_server(0).await;
    rig.create(&server).await;
    let commits = rig.metric("commits_total").await;
    for (method, path, body, reason) in [
        ("PUT", "/v1/tenants/b", json!({"server": 9}), "there is no server 9"),
        ("POST", "/v1/tenants/a/migrate", json!({"server": 9}), "there is no server 9"),
        ("POST", "/v1/servers/9/drain", Value::Null, "there is no server 9"),
        ("POST", "/v1/servers/9/fill", Value::Null, "there is no server 9"),
        ("DELETE", "/v1/servers/9", Value::Null, "there is no server 9"),
        ("POST", "/v1/servers/0/drain", Value::Null, "no server could take"),
        ("DELETE", "/v1/servers/0", Value::Null, "no server could take"),
    ] {
        let reply = rig.ask(method, path, body).await;
        assert_eq!((reply.status, &reply.body["retryable"]), (503, &json!(true)), "{path}");
        assert!(reply.body["message"].as_str().unwrap().contains(reason), "{}", reply.body);
    }
    assert_eq!(rig.metric("commits_total").await, commits);

    let _late = rig.add_server(9).await;
    assert_eq!(rig.ask("POST", "/v1/servers/9/drain", Value::Null).await.status, 200);
}

#[tokio::test]
async fn a_request_that_names_another_cluster_is_refused() {
    let rig = Rig::new(TIMELESS).await;
    let server = rig.add_server(0).await;
    rig.create(&server).await;
    for (method, path) in [("GET", "a/route"), ("DELETE", "a"), ("PUT", "b"), ("GET", "a/pages/0")]
    {
        let path = format!("/v1/tenants/{path}?cluster={}", tidewell_types::ClusterId(2));
        let refusal = rig.ask(method, &path, Value::Null).await.body;
        assert_eq!(refusal["code"], "unavailable", "{path}");
        assert!(refusal["message"].as_str().unwrap().contains("does not lead to"), "{refusal}");
    }
    assert_eq!(rig.get(&format!("/v1/tenants/a/route?cluster={CLUSTER}")).await.status, 200);
}

#[tokio::test]
async fn a_deletion_does_not_deny_a_tenant_that_was_created_during_its_read() {
    let rig = Rig::new(TIMELESS).await;
    let mut server = rig.add_server(0).await;
    assert_eq!(rig.get(TENANT).await.body["code"], "no_such_tenant");
    rig.converged().await;
    server.script(&[INSPECT_PATH]);
    let deletion = rig.start("DELETE", &format!("{TENANT}?purge=true&version=0"), Value::Null);
    let read = server.expect(INSPECT_PATH, None).await;
    server.script(&[]);
    rig.create(&server).await;
    read.answer(Outcome::Read(None));
    assert_eq!(deletion.await.unwrap().body["code"], "conflict");
}
