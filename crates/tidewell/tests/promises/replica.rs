//! A server whose endpoint leads to a replica of the bucket, with the same name and label.

use tidewell_check::Direct;
use tidewell_local::Node;
use tidewell_protocol::http::Migrate;
use tidewell_types::{ErrorCode, ServerId};

use crate::rig::{Rig, durable, eventually, refusal};

/// Another store, with what the rig's holds now.
async fn replicate(rig: &Rig) -> Rig {
    let replica = Rig::start(0).await;
    for object in rig.store().list("").await.unwrap() {
        let body = rig.store().get(&object.key).await.unwrap().unwrap_or_default();
        replica.store().put(&object.key, body).await.unwrap();
    }
    replica
}

#[tokio::test]
async fn a_replica_that_lacks_a_reported_commit_does_not_serve_its_tenant() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save(20).await;
    let replica = replicate(&rig).await;
    let saved = shop.save(20).await;
    // A server reports its floors as it stops, and nobody is left to show up the replica.
    rig.cluster.stop(Node::Server(0)).await;
    let mut stray = rig.add_server(1, &replica, &[]).await;
    assert_eq!(refusal(shop.tenant.state().await), ErrorCode::Corrupt);

    stray.kill().await.unwrap();
    rig.restart(Node::Server(0)).await;
    eventually("it was served again", async || shop.tenant.state().await.is_ok()).await;
    assert_eq!(durable(&shop.state().await), saved);
    shop.assert_exact().await;
}

/// An attach in one store fences nobody in the other.
async fn start_a_server_on_a_replica(is_owner_paused: bool) {
    let rig = Rig::start_with_untold_owner(1, |_| {}).await;
    let mut shop = rig.create("shop", 0).await;
    let saved = shop.save(20).await;
    let (owner, replica) = (shop.owner().await, replicate(&rig).await);
    if is_owner_paused {
        rig.cluster.pause(Node::Server(0)).await.unwrap();
    }
    let mut stray = rig.add_server(1, &replica, &[]).await;
    if stray.try_wait().unwrap().is_some() {
        return;
    }
    let migrate = Migrate { server: ServerId(1), force: true };
    let successor = Direct::new(rig.client.migrate(shop.tenant.name(), &migrate).await.unwrap());
    assert_eq!(successor.route.server, ServerId(1));
    // The former owner must not be heard again. Its next floor would show up the successor's index.
    rig.cluster.pause(Node::Controller).await.unwrap();
    rig.cluster.resume(Node::Server(0)).unwrap();
    let tip = shop.append_at(&owner, 20).await;
    assert_eq!(owner.flush(tip).await.unwrap().durable, tip);
    assert_eq!(successor.flush(saved).await.unwrap().durable, tip, "durable log was lost");
}

#[tokio::test]
async fn a_server_on_a_replica_of_the_bucket_loses_no_durable_log() {
    start_a_server_on_a_replica(false).await;
}

/// Given up: the leader sees just what it sees when a sound server with a new endpoint replaces a dead one.
#[tokio::test]
#[should_panic(expected = "durable log was lost")]
async fn a_replica_is_refused_although_no_other_server_answers() {
    start_a_server_on_a_replica(true).await;
}

#[tokio::test]
async fn another_endpoint_of_the_same_store_is_admitted_whether_or_not_a_server_can_confirm_it() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save(20).await;
    let endpoint = rig.cluster.url_of(Node::Emulator);
    let mut confirmed = rig.add_server_at(1, &rig, &format!("{endpoint}/"), &[]).await;
    rig.migrate(&shop, 1, false).await;
    shop.save(20).await;
    let is_tidy =
        async || rig.store().list("").await.unwrap().iter().all(|it| !it.key.contains("challenge"));
    eventually("the challenge was deleted", is_tidy).await;

    confirmed.kill().await.unwrap();
    rig.cluster.pause(Node::Server(0)).await.unwrap();
    let _alone = rig.add_server_at(1, &rig, &endpoint.replace("127.0.0.1", "localhost"), &[]).await;
    shop.save(20).await;
    shop.assert_exact().await;
}
