//! What is saved, and when.

use std::time::Duration;

use futures::future::join_all;
use serde_json::{Value, json};
use tidewell_controller::RunError;
use tidewell_protocol::control::{ATTACH_PATH, REGISTER_PATH};
use tokio::time::timeout;

use super::rig::{CLUSTER, Rig, TIMELESS};

#[tokio::test]
async fn nobody_hears_of_a_generation_that_could_not_be_saved() {
    let mut rig = Rig::new(TIMELESS).await;
    let [owner, target] = rig.add_servers().await;
    target.script(&[ATTACH_PATH]);
    rig.create(&owner).await;

    let held = rig.hold_next_save().await;
    let moving = rig.start("POST", "/v1/tenants/a/migrate", json!({"server": 1, "force": true}));
    let save = held.await.unwrap();
    let route = rig.start("GET", "/v1/tenants/a/route", Value::Null);
    let registering = rig.register(&target, 2);
    // Gives a controller that does not wait every chance to tell.
    for _ in 0..100 {
        assert_eq!(rig.get("/healthz").await.status, 200);
    }
    assert_eq!(rig.leases(&owner).await, json!([["a", 1]]), "renewals wait for no save");
    drop(save);
    for request in [moving, route, registering] {
        assert_eq!(request.await.unwrap().body["code"], "unavailable");
    }
    assert!(matches!(rig.stop().await, Err(RunError::Storage(_))));
    assert!(target.requests.is_empty());

    rig.restart().await;
    assert_eq!(rig.get("/v1/tenants/a/route").await.body["generation"], 1);
}

#[tokio::test]
async fn a_registration_is_remembered_across_a_restart() {
    let mut rig = Rig::new(TIMELESS).await;
    let server = rig.add_server(0).await;
    rig.create(&server).await;
    for (boot, generation) in [(2, 2), (2, 2), (3, 3)] {
        rig.register(&server, boot).await.unwrap();
        rig.heartbeat(&server, json!({"checked": [["a", generation]]})).await;
        rig.converged().await;
        assert_eq!(rig.leases(&server).await, json!([["a", generation]]));
        rig.restart().await;
    }
}

#[tokio::test]
async fn concurrent_creates_share_commits_and_are_all_kept() {
    const TENANTS: u64 = 100;
    let mut rig = Rig::new(TIMELESS).await;
    let _server = rig.add_server(0).await;
    let create = |number| rig.start("PUT", &format!("/v1/tenants/t{number}"), Value::Null);
    let creates = join_all((0..TENANTS).map(create));
    assert!(creates.await.into_iter().all(|reply| reply.unwrap().status == 200));
    // Alone, each would take three.
    assert!(rig.metric("commits_total").await < 2 * TENANTS);
    rig.restart().await;
    assert_eq!(rig.metric("tenants").await, TENANTS);
    assert_eq!(rig.metric("unfinished_tenants").await, 0);
}

#[tokio::test]
async fn a_wave_of_registrations_is_taken_in_during_one_save_and_a_repeat_waits_for_no_later_one() {
    let rig = Rig::new(TIMELESS).await;
    let server = rig.add_server(0).await;
    rig.create(&server).await;
    rig.converged().await;
    server.script(&[ATTACH_PATH]);
    let register = |id: u32| {
        let run = json!({
            "cluster": CLUSTER, "store": "s3://bucket", "server": id, "boot": 2, "attempt": 1,
            "address": "wire:1", "url": server.url, "holding": [], "receipts": [],
            "generation_floor": 0, "profile": super::rig::profile(),
        });
        rig.start("POST", REGISTER_PATH, run)
    };
    let first = register(0).await.unwrap().body;
    assert_eq!(first["admitted"]["attach"][0]["generation"], 2);

    let held = rig.hold_next_save().await;
    let wave = join_all((1..30).map(register));
    let save = held.await.unwrap();
    let repeat = timeout(Duration::from_secs(20), register(0)).await;
    assert_eq!(repeat.expect("it waited for the others' records").unwrap().body, first);
    save.send(()).unwrap();
    assert!(wave.await.into_iter().all(|reply| reply.unwrap().status == 200));
}
