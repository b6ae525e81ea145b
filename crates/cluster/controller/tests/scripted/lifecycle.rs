//! Create, delete, undelete and restore.

use serde_json::{Value, json};
use tidewell_controller::Timing;
use tidewell_protocol::control::{
    ATTACH_PATH, COMMIT_PATH, INSPECT_PATH, Obstacle, Outcome, PURGE_PATH, SCAN_PATH, STOP_PATH,
};
use tidewell_types::ErrorCode;

use super::rig::{BRIEF, Rig, TENANT, TIMELESS};
use super::server::Server;

const ROUTE: &str = "/v1/tenants/a/route";
const UNDELETE: &str = "/v1/tenants/a/undelete";
const RESTORE: &str = "/v1/tenants/a/restore";
/// No name waits long for an owner to claim it. The test must keep its servers in touch.
const NO_CLAIMS: Timing = Timing { silence: BRIEF.saturating_mul(20), ..TIMELESS };

#[tokio::test]
async fn a_create_is_not_confirmed_before_its_index_is_in_the_store() {
    let rig = Rig::new(Timing { operation: BRIEF, ..TIMELESS }).await;
    let [mut server] = rig.add_servers().await;
    server.script(&[COMMIT_PATH]);
    let created = rig.start("PUT", TENANT, Value::Null);
    server.expect(COMMIT_PATH, Some(1)).await.refuse("the store is down");
    let _unanswered = server.expect(COMMIT_PATH, Some(1)).await;
    assert_eq!(created.await.unwrap().status, 503);

    let repeated = rig.ask("PUT", TENANT, Value::Null).await;
    assert!(repeated.body["message"].as_str().unwrap().contains("the store is down"));
    assert_eq!(
        (rig.get("/v1/tenants").await.body, rig.leases(&server).await),
        (json!([]), Value::Null)
    );
}

#[tokio::test]
async fn repeating_a_create_changes_nothing_and_other_settings_are_a_conflict() {
    let rig = Rig::new(TIMELESS).await;
    let [owner, _other] = rig.add_servers().await;
    rig.create(&owner).await;
    let repeated = rig.ask("PUT", TENANT, json!({"server": 1})).await.body;
    assert_eq!((&repeated["server"], &repeated["generation"]), (&json!(0), &json!(1)));
    let other = rig.ask("PUT", TENANT, json!({"settings": {"retention": {"positions": 1}}})).await;
    assert_eq!(other.body["code"], "conflict");
}

#[tokio::test]
async fn a_tenant_whose_attach_finds_no_room_goes_to_another_server() {
    let rig = Rig::new(TIMELESS).await;
    let [mut full, _other] = rig.add_servers().await;
    full.script(&[ATTACH_PATH]);
    let created = rig.start("PUT", TENANT, json!({}));
    let no_room = Obstacle::NoRoom { why: "it is full".into(), is_stopping: false };
    full.expect(ATTACH_PATH, Some(1)).await.answer(Outcome::Blocked(no_room));
    assert_eq!(created.await.unwrap().body["server"], 1);
}

#[tokio::test]
async fn a_name_whose_keys_are_put_back_after_it_was_denied_is_served_and_not_created_anew() {
    let source = Rig::new(TIMELESS).await;
    let [server] = source.add_servers().await;
    source.create(&server).await;
    for method in ["GET", "PUT"] {
        let rig = Rig::new(NO_CLAIMS).await;
        let [server] = rig.add_servers().await;
        let _heartbeats = rig.keep_in_touch(&server);
        assert_eq!(rig.get(ROUTE).await.status, 404);
        rig.bucket.lock().model.indexes = source.bucket.lock().model.indexes.clone();
        let state = rig.follow(method, TENANT, Value::Null).await.unwrap().body;
        assert_eq!((&state["incarnation"], &state["generation"]), (&json!(1), &json!(2)));
    }
}

#[tokio::test]
async fn no_name_is_denied_while_the_store_cannot_be_read() {
    let rig = Rig::new(Timing { hold: BRIEF, operation: BRIEF, ..TIMELESS }).await;
    let [server] = rig.add_servers().await;
    server.script(&[INSPECT_PATH]);
    for (method, path) in [("GET", TENANT), ("GET", ROUTE), ("DELETE", TENANT), ("POST", UNDELETE)]
    {
        assert_eq!(rig.ask(method, path, Value::Null).await.status, 503);
    }
    assert_eq!(rig.ask("POST", "/v1/routes", json!(["a"])).await.body, json!([{"undecided": "a"}]));
}

#[tokio::test]
async fn a_delete_is_answered_at_the_tombstone_and_does_not_wait_for_its_purge() {
    let rig = Rig::new(TIMELESS).await;
    let [mut server] = rig.add_servers().await;
    rig.create(&server).await;
    server.script(&[STOP_PATH, COMMIT_PATH, PURGE_PATH]);
    let deleting = rig.follow("DELETE", TENANT, Value::Null);
    server.expect(STOP_PATH, Some(1)).await.obey();
    let tombstone = server.expect(COMMIT_PATH, Some(2)).await;
    // Until the tombstone is confirmed the tenant may live on, so it is neither routed nor denied.
    let routes = rig.ask("POST", "/v1/routes", json!(["a"])).await;
    assert_eq!(routes.body, json!([{"undecided": "a"}]));
    let held = rig.start("GET", TENANT, Value::Null);
    assert!(!deleting.is_finished());
    tombstone.obey();
    let _unanswered = server.expect(PURGE_PATH, Some(2)).await;
    assert_eq!(deleting.await.unwrap().status, 200);
    assert_eq!(held.await.unwrap().status, 404);
}

#[tokio::test]
async fn a_create_that_races_a_delete_neither_revives_nor_adopts_the_old_tenant() {
    let rig = Rig::new(TIMELESS).await;
    let [mut server] = rig.add_servers().await;
    server.script(&[TENANT]);
    let first = rig.start("PUT", TENANT, Value::Null);
    let _unanswered = server.expect(TENANT, None).await;
    server.script(&[COMMIT_PATH]);
    let deleting = rig.follow("DELETE", TENANT, Value::Null);
    server.expect(COMMIT_PATH, Some(2)).await.obey();
    assert_eq!(deleting.await.unwrap().status, 200);
    let overtaken = first.await.unwrap().body;
    assert_eq!(overtaken["code"], "unavailable");
    assert!(overtaken["message"].as_str().unwrap().contains("was made"), "{overtaken}");

    // A deletion waits for a creation that is under way, and the next creation for that deletion.
    let _second = rig.start("PUT", TENANT, Value::Null);
    let creation = server.expect(COMMIT_PATH, Some(3)).await;
    let deleting = rig.follow("DELETE", TENANT, Value::Null);
    creation.obey();
    let tombstone = server.expect(COMMIT_PATH, Some(4)).await;
    let third = rig.start("PUT", TENANT, Value::Null);
    let listed = rig.get("/v1/tenants").await.body;
    let incarnations =
        Vec::from_iter(listed.as_array().unwrap().iter().map(|it| &it["incarnation"]));
    assert_eq!(
        incarnations,
        [&json!(3)],
        "only the old tenant exists until its tombstone is saved"
    );
    server.script(&[PURGE_PATH]);
    tombstone.obey();
    assert_eq!(deleting.await.unwrap().status, 200);
    assert_eq!(third.await.unwrap().body["incarnation"], 5);
    assert_eq!(rig.get("/v1/tenants/a/pages/0?lsn=0&incarnation=3").await.status, 404);
}

#[tokio::test]
async fn a_listing_of_the_bucket_is_asked_for_again_when_its_server_restarts_without_a_word() {
    let rig = Rig::new(TIMELESS).await;
    let mut server = Server::start(0, rig.bucket.clone()).await;
    server.script(&[SCAN_PATH]);
    rig.register(&server, 1).await.unwrap();
    let _unanswered = server.expect(SCAN_PATH, None).await;
    rig.register(&server, 2).await.unwrap();
    server.expect(SCAN_PATH, None).await.answer(["a"]);
    while rig.metric("unfinished_tenants").await == 0 {}
}

#[tokio::test]
async fn a_deletion_that_names_no_version_or_another_one_or_another_tenant_disturbs_nobody() {
    let rig = Rig::new(TIMELESS).await;
    let [server] = rig.add_servers().await;
    rig.create(&server).await;
    server.script(&[STOP_PATH, ATTACH_PATH]);
    let delete = async |query| rig.ask("DELETE", &format!("{TENANT}?{query}"), Value::Null).await;
    for query in ["incarnation=1", "force=true&purge=true"] {
        let expected = format!("http://{}{TENANT}?{query}&version=1", rig.address);
        assert_eq!(delete(query).await.location, Some(expected));
    }
    for query in
        ["version=0", "version=2", "incarnation=0", "version=1&incarnation=3", "force=true&etag=x"]
    {
        assert_eq!(delete(query).await.status, 409, "{query}");
    }
    assert!(server.requests.is_empty());
}

#[tokio::test]
async fn a_deleted_tenant_is_listed_and_can_be_undeleted_until_it_is_purged() {
    let rig = Rig::new(TIMELESS).await;
    let [server] = rig.add_servers().await;
    rig.create(&server).await;
    let follow = async |method, path: &str| rig.follow(method, path, Value::Null).await.unwrap();
    assert_eq!(follow("POST", UNDELETE).await.status, 409);
    let late = format!("{TENANT}?version=1");
    let deleted = follow("DELETE", &late).await.body;
    assert_eq!(follow("DELETE", &late).await.body, deleted, "a repeat gets the same answer");
    let retired =
        json!([{"index": 3, "incarnation": 1, "expires_unix_ms": deleted["expires_unix_ms"]}]);
    assert_eq!(
        rig.get("/v1/deleted-tenants").await.body,
        json!([{"tenant": "a", "retired": retired}])
    );

    assert_eq!(follow("POST", UNDELETE).await.body["version"], 3);
    assert_eq!(follow("DELETE", &late).await.status, 409);
    assert_eq!(follow("DELETE", TENANT).await.status, 200);
    let purged = follow("DELETE", &format!("{TENANT}?purge=true")).await;
    assert_eq!(purged.body, json!({"tenant": "a", "deleted": true}));
    assert_eq!(follow("POST", UNDELETE).await.status, 404);
    assert_eq!(rig.get("/v1/deleted-tenants").await.body, json!([]));
}

#[tokio::test]
async fn a_restore_outlasts_its_request_and_a_repeat_joins_it() {
    let rig = Rig::new(Timing { hold: BRIEF, operation: 10 * BRIEF, ..TIMELESS }).await;
    let [mut server] = rig.add_servers().await;
    rig.create(&server).await;
    server.script(&[COMMIT_PATH]);
    let restore =
        async |path: &str| rig.follow("POST", path, json!({"from": "s3://vault/"})).await.unwrap();
    while server.requests.is_empty() {
        assert_eq!(restore(RESTORE).await.status, 503);
    }
    server.expect(COMMIT_PATH, Some(2)).await.answer(Outcome::Running);
    assert_eq!([restore(RESTORE).await.status, rig.get(TENANT).await.status], [503; 2]);
    let version = rig.get("/v1/tenants/a/version").await.body;
    assert_eq!(version, json!({"version": 1, "is_changing": true, "cluster": super::rig::CLUSTER}));

    let commit = server.expect(COMMIT_PATH, Some(2)).await;
    assert_eq!(commit.body["change"]["restore"]["source"], json!({"backup": "s3://vault"}));
    commit.obey();
    rig.converged().await;
    assert_eq!(restore(&format!("{RESTORE}?version=1")).await.body["incarnation"], 2);
}

#[tokio::test]
async fn a_restore_from_a_bad_source_leaves_the_tenant_as_it_was() {
    let rig = Rig::new(TIMELESS).await;
    let [mut server] = rig.add_servers().await;
    rig.create(&server).await;
    server.script(&[COMMIT_PATH]);
    let restoring = rig.follow("POST", RESTORE, json!({"from": "s3://typo"}));
    let refusal = Outcome::Refused { code: ErrorCode::Invalid, message: "no backup".into() };
    server.expect(COMMIT_PATH, Some(2)).await.answer(refusal);
    assert_eq!(restoring.await.unwrap().body["message"], "no backup");
    let state = rig.follow("GET", TENANT, Value::Null).await.unwrap().body;
    assert_eq!((&state["incarnation"], &state["version"]), (&json!(1), &json!(1)));
}

#[tokio::test]
async fn force_deletes_or_restores_a_tenant_that_a_rollback_brought_back_in_the_term_of_its_deletion()
 {
    let newest = json!({"from": "index:newest", "force": true});
    for (method, path, body, status) in
        [("DELETE", "/v1/tenants/a?force=true", Value::Null, 404), ("POST", RESTORE, newest, 200)]
    {
        let rig = Rig::new(TIMELESS).await;
        let [server] = rig.add_servers().await;
        rig.create(&server).await;
        let backup = rig.bucket.lock().model.indexes.clone();
        assert_eq!(rig.follow("DELETE", TENANT, Value::Null).await.unwrap().status, 200);
        rig.bucket.lock().model.indexes = backup;

        assert_eq!(rig.get(ROUTE).await.body["code"], "corrupt");
        let late = rig.ask("DELETE", &format!("{TENANT}?version=1"), Value::Null).await;
        assert_eq!(late.body["code"], "corrupt");
        assert!(rig.ask(method, path, body.clone()).await.location.unwrap().contains("etag=%22"));
        assert_eq!(rig.follow(method, path, body).await.unwrap().status, 200);
        assert_eq!(rig.get(ROUTE).await.status, status);
    }
}
