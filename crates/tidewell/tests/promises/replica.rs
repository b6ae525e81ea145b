//! A server whose endpoint leads to a replica of the bucket, with the same name and label.

use tidewell_local::Node;
use tidewell_types::ErrorCode;

use crate::bucket::{refusal_of_added, run_on_store};
use crate::rig::{Rig, durable, eventually, refusal};

/// Another store, with what the rig's holds now.
async fn replicate(rig: &Rig) -> Rig {
    let replica = Rig::start(0).await;
    replica.cluster.kill(Node::Controller).await;
    for object in rig.store().list("").await.unwrap() {
        let body = rig.store().get(&object.key).await.unwrap().unwrap_or_default();
        replica.store().put(&object.key, body).await.unwrap();
    }
    replica
}

/// Runs `tidewell endpoint` for the cluster of `rig`, through the store of `through`.
async fn endpoint(rig: &Rig, through: &Rig, words: &str) -> Result<String, String> {
    run_on_store(through, &format!("endpoint {words} --cluster-id {}", rig.cluster.id())).await
}

/// An attach in one store would fence nobody in the other.
#[tokio::test]
async fn a_replica_is_refused_although_no_other_server_answers() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save(20).await;
    let replica = replicate(&rig).await;
    for is_owner_paused in [false, true] {
        if is_owner_paused {
            rig.cluster.pause(Node::Server(0)).await.unwrap();
        }
        let said = refusal_of_added(&rig, 1, rig.add_server(1, &replica, &[]).await);
        assert!(said.contains("might lead to a replica"), "{said}");
    }
    rig.cluster.resume(Node::Server(0)).unwrap();
    shop.save(20).await;
    shop.assert_exact().await;
}

#[tokio::test]
async fn the_endpoint_of_a_replica_cannot_be_added_from_either_side() {
    let rig = Rig::start(0).await;
    let replica = replicate(&rig).await;
    let permitted = endpoint(&rig, &rig, "list").await.unwrap();
    let add = format!("add {}", replica.cluster.url_of(Node::Emulator));
    assert!(endpoint(&rig, &rig, &add).await.unwrap_err().contains("as a replica would"));
    assert!(endpoint(&rig, &replica, &add).await.unwrap_err().contains("might lead to a replica"));
    for store in [&rig, &replica] {
        assert_eq!(endpoint(&rig, store, "list").await.unwrap(), permitted);
    }
}

#[tokio::test]
async fn a_replica_that_lacks_a_reported_commit_does_not_serve_its_tenant() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save(20).await;
    let replica = replicate(&rig).await;
    let saved = shop.save(20).await;
    let idle = rig.new_client().tenant(shop.tenant.name());
    idle.state().await.unwrap();
    // A server reports its receipts as it stops. The operator then wrongly vouches for the replica.
    rig.cluster.stop(Node::Server(0)).await;
    endpoint(&rig, &replica, "reset").await.unwrap();
    let mut stray = rig.add_server(1, &replica, &[]).await;
    assert_eq!(refusal(shop.tenant.state().await), ErrorCode::Corrupt);
    // This client's cached route leads to the stopped server, and the tenant gets no other now.
    assert_eq!(refusal(idle.state().await), ErrorCode::Corrupt);

    stray.kill().await.unwrap();
    rig.restart(Node::Server(0)).await;
    eventually("it was served again", async || shop.tenant.state().await.is_ok()).await;
    assert_eq!(durable(&shop.state().await), saved);
    shop.assert_exact().await;
}

#[tokio::test]
async fn another_endpoint_of_the_same_store_is_admitted_from_its_addition_until_its_removal() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save(20).await;
    let first = rig.cluster.url_of(Node::Emulator);
    let second = first.replace("127.0.0.1", "localhost");
    let is_admitted = async |id, endpoint: &str| {
        rig.add_server_at(id, &rig, endpoint, &[]).await.try_wait().unwrap().is_none()
    };
    assert!(is_admitted(2, &format!("{first}/")).await);
    assert!(!is_admitted(1, &second).await);

    assert_eq!(endpoint(&rig, &rig, &format!("add {second}")).await.unwrap().lines().count(), 2);
    assert!(rig.store().list("probes/race").await.unwrap().is_empty());
    let _server = rig.add_server_at(1, &rig, &second, &[]).await;
    rig.migrate(&shop, 1, false).await;
    shop.save(20).await;
    shop.assert_exact().await;

    endpoint(&rig, &rig, &format!("remove {first}")).await.unwrap_err();
    endpoint(&rig, &rig, &format!("remove {second}")).await.unwrap();
    assert!(!is_admitted(3, &second).await);
}
