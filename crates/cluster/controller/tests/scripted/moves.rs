//! Planned moves.

use serde_json::{Value, json};
use tidewell_controller::Timing;
use tidewell_protocol::control::{
    ATTACH_PATH, DETACH_PATH, EXPECT_PATH, FLUSH_PATH, HAND_OVER_PATH, Obstacle, PROBE_PATH,
    PUBLISH_HEAT_PATH, WARM_PATH, WRITE_REVOCATION_PATH,
};

use super::rig::{BRIEF, MIGRATE, Rig, TENANT, TIMELESS};
use super::server::Request;

const STEPS: &[&str] = &[
    PUBLISH_HEAT_PATH,
    WARM_PATH,
    EXPECT_PATH,
    FLUSH_PATH,
    HAND_OVER_PATH,
    ATTACH_PATH,
    DETACH_PATH,
];

#[tokio::test]
async fn a_move_warms_flushes_hands_over_attaches_and_detaches_and_the_owner_serves_until_then() {
    let rig = Rig::new(TIMELESS).await;
    let [mut old, mut new] = rig.add_servers().await;
    rig.create(&old).await;
    let _heartbeats = rig.keep_in_touch(&old);
    old.script(STEPS);
    new.script(STEPS);
    let moving = rig.start("POST", MIGRATE, json!({"server": 1}));
    let publish = old.expect(PUBLISH_HEAT_PATH, None).await;
    assert!(new.requests.is_empty());
    publish.obey();
    let warm = new.expect(WARM_PATH, None).await;
    assert!(old.requests.is_empty());
    warm.refuse("warming is only an attempt");
    let expect = new.expect(EXPECT_PATH, Some(2)).await;
    assert!(old.requests.is_empty());
    expect.obey();
    old.expect(FLUSH_PATH, Some(1)).await.obey();
    let hand_over = old.expect(HAND_OVER_PATH, Some(1)).await;
    let successor = &hand_over.body["successor"];
    assert_eq!((&successor["url"], &successor["generation"]), (&json!(new.url), &json!(2)));
    assert!(new.requests.is_empty());
    hand_over.obey();

    let attach = new.expect(ATTACH_PATH, Some(2)).await;
    assert!(rig.get(TENANT).await.location.unwrap().starts_with(&old.url));
    assert_eq!(rig.leases(&old).await, json!([["a", 1]]));
    let sent_back = rig.start("GET", &format!("{TENANT}?routed=1"), Value::Null);
    assert!(old.requests.is_empty() && !moving.is_finished());
    attach.obey();
    old.expect(DETACH_PATH, Some(1)).await.obey();
    assert!(sent_back.await.unwrap().location.unwrap().starts_with(&new.url));
    assert_eq!(moving.await.unwrap().body["server"], 1);
    rig.converged().await;
}

#[tokio::test]
async fn a_forced_move_asks_nothing_of_the_old_owner_until_it_has_been_replaced() {
    let rig = Rig::new(TIMELESS).await;
    let [mut old, mut new] = rig.add_servers().await;
    rig.create(&old).await;
    old.script(STEPS);
    new.script(STEPS);
    let moving = rig.start("POST", MIGRATE, json!({"server": 1, "force": true}));
    let attach = new.expect(ATTACH_PATH, Some(2)).await;
    assert!(old.requests.is_empty());
    attach.obey();
    let detach = old.expect(DETACH_PATH, Some(1)).await;
    assert_eq!(moving.await.unwrap().status, 200);
    detach.obey();
    rig.converged().await;
    assert!(old.requests.is_empty());
}

#[tokio::test]
async fn a_frozen_owner_fails_an_unforced_move_but_not_its_own_removal() {
    let rig = Rig::new(Timing { handover: BRIEF, silence: 60 * BRIEF, ..TIMELESS }).await;
    let [frozen, new] = rig.add_servers().await;
    rig.create(&frozen).await;
    frozen.script(STEPS);
    rig.leases(&new).await;
    // The owner falls silent during the first move, and is known to be silent before the second.
    let migration = ("POST", MIGRATE, json!({"server": 1}), 0);
    let removal = ("DELETE", "/v1/servers/0", Value::Null, 1);
    for (method, path, body, owner) in [migration.clone(), migration, removal] {
        let request = rig.start(method, path, body);
        while !request.is_finished() {
            rig.leases(&new).await;
        }
        let answer = request.await.unwrap();
        assert_eq!(answer.body["code"].as_str(), (owner == 0).then_some("unavailable"));
        assert_eq!(rig.get("/v1/tenants/a/route").await.body["server"], owner);
    }
}

#[tokio::test]
async fn a_move_is_finished_after_a_restart_and_can_leave_a_frozen_target() {
    let mut rig = Rig::new(TIMELESS).await;
    let [old, mut frozen] = rig.add_servers().await;
    rig.create(&old).await;
    frozen.script(STEPS);
    let moving = rig.start("POST", MIGRATE, json!({"server": 1, "force": true}));
    let _interrupted = frozen.expect(ATTACH_PATH, Some(2)).await;
    rig.restart().await;
    assert_eq!(moving.await.unwrap().status, 503);
    for server in [&old, &frozen] {
        rig.register(server, 1).await.unwrap();
    }
    let _unanswered = frozen.expect(ATTACH_PATH, Some(3)).await;
    assert_eq!(rig.ask("POST", MIGRATE, json!({"server": 0})).await.body["generation"], 4);
}

#[tokio::test]
async fn a_move_is_called_off_if_the_owner_cannot_flush_or_the_target_would_refuse_the_attach() {
    let no_room = |warm: Request| {
        warm.answer(Obstacle::NoRoom { why: "it is full".into(), is_stopping: false })
    };
    type Fault = fn(Request);
    let faults: [(usize, &str, Fault); 6] = [
        (0, FLUSH_PATH, |flush| flush.refuse("the store is down")),
        (0, FLUSH_PATH, |flush| flush.answer(false)),
        (0, HAND_OVER_PATH, |order| {
            order.answer(json!({"refused": {"code": "unavailable", "message": "it is slow"}}))
        }),
        (1, EXPECT_PATH, |order| order.refuse("that is another session")),
        (1, WARM_PATH, Request::refuse_token),
        (1, WARM_PATH, no_room),
    ];
    for (server, path, fail) in faults {
        let rig = Rig::new(TIMELESS).await;
        let mut servers: [_; 2] = rig.add_servers().await;
        rig.create(&servers[0]).await;
        servers[server].script(&[path]);
        let moving = rig.start("POST", MIGRATE, json!({"server": 1}));
        fail(servers[server].requests.recv().await.unwrap());
        assert_eq!(moving.await.unwrap().body["code"], "unavailable");
        let route = rig.get("/v1/tenants/a/route").await.body;
        assert_eq!((&route["server"], &route["generation"]), (&json!(0), &json!(1)));
        assert_eq!(rig.metric("unfinished_tenants").await, 0);
    }
}

/// As when a server is filled just after it was restarted, and its last run still counts as alive.
#[tokio::test]
async fn a_tenant_is_not_moved_to_a_run_that_has_ended() {
    let rig = Rig::new(TIMELESS).await;
    let [old, ended] = rig.add_servers().await;
    rig.create(&old).await;
    old.script(STEPS);
    ended.script(&[PROBE_PATH]);
    drop(ended);
    assert_eq!(rig.ask("POST", MIGRATE, json!({"server": 1})).await.body["code"], "unavailable");
    assert!(old.requests.is_empty());
    assert_eq!(rig.metric("unfinished_tenants").await, 0);
}

#[tokio::test]
async fn a_removal_that_was_refused_for_taking_long_goes_on_unasked() {
    let rig = Rig::new(Timing { operation: BRIEF, ..TIMELESS }).await;
    let [mut old, _new] = rig.add_servers().await;
    rig.create(&old).await;
    old.script(&[HAND_OVER_PATH]);
    assert_eq!(rig.ask("DELETE", "/v1/servers/0", Value::Null).await.status, 503);
    old.expect(HAND_OVER_PATH, Some(1)).await.obey();
    while rig.get("/v1/servers").await.body[0]["server"] == 0 {}
}

#[tokio::test]
async fn a_removed_server_that_cannot_commit_stops_only_once_the_target_has_written_to_the_store() {
    let rig = Rig::new(TIMELESS).await;
    let [mut old, mut new] = rig.add_servers().await;
    rig.create(&old).await;
    old.script(&[FLUSH_PATH, HAND_OVER_PATH]);
    new.script(&[WRITE_REVOCATION_PATH]);
    let removal = rig.start("DELETE", "/v1/servers/0", Value::Null);
    for _ in 0..2 {
        old.expect(FLUSH_PATH, Some(1)).await.answer(false);
        new.expect(WRITE_REVOCATION_PATH, None).await.refuse("the store is down");
    }
    old.expect(FLUSH_PATH, Some(1)).await.answer(false);
    let trial = new.expect(WRITE_REVOCATION_PATH, None).await;
    assert!(old.requests.is_empty());
    new.script(&[]);
    trial.obey();
    let stop = old.expect(HAND_OVER_PATH, Some(1)).await;
    assert!(stop.body["successor"].is_null());
    stop.obey();
    assert_eq!(removal.await.unwrap().status, 200);
}

#[tokio::test]
async fn a_migration_that_was_still_warming_does_not_undo_a_later_one() {
    let rig = Rig::new(TIMELESS).await;
    let [old, mut new] = rig.add_servers().await;
    rig.create(&old).await;
    new.script(&[WARM_PATH]);
    let earlier = rig.start("POST", MIGRATE, json!({"server": 1}));
    let warm = new.expect(WARM_PATH, None).await;
    new.script(&[]);
    assert_eq!(rig.ask("POST", MIGRATE, json!({"server": 0})).await.status, 200);
    warm.obey();
    assert_eq!(earlier.await.unwrap().body["code"], "conflict");
    assert_eq!(rig.leases(&old).await, json!([["a", 1]]));
}
