//! A deleted tenant can be brought back exactly, until its grace period ends. Then its data goes.

use tidewell_emulator::{Hold, Method};
use tidewell_index::keys;
use tidewell_local::Node;
use tidewell_types::{ErrorCode, ServerId};

use crate::rig::{Rig, delete_indexes_soon, durable, eventually, outage, refusal};

/// A cluster whose purges take seconds, and not minutes.
pub async fn start_purging_soon(grace_seconds: u32) -> Rig {
    let flags = ["--second-purge-ms=1000".into(), format!("--grace-seconds={grace_seconds}")];
    let rig = Rig::start_with(1, |options| {
        delete_indexes_soon(options);
        options.controller.args.extend(flags);
    });
    rig.await
}

/// Waits until the bucket has no page of `shop`, in a layer or in an index.
pub async fn await_purge(rig: &Rig) {
    let store = rig.store();
    let is_purged = async || {
        let indexes = store.list(&keys::indexes_of(&"shop".parse().unwrap())).await.unwrap();
        indexes.iter().all(|it| it.size < 2000)
            && store.list("objects/shop/").await.unwrap().is_empty()
    };
    eventually("the purge", is_purged).await;
}

#[tokio::test]
async fn an_undelete_brings_back_all_acknowledged_log_although_only_the_bucket_is_left() {
    let rig = start_purging_soon(3600).await;
    let mut shop = rig.create("shop", 0).await;
    let name = shop.tenant.name().clone();
    shop.save_layered().await;
    let tip = shop.append(5).await;
    let deleted = rig.client.delete_tenant_with(&name, Default::default()).await.unwrap();
    assert_eq!(deleted.retired_lsn, Some(tip.lsn));

    rig.cluster.kill(Node::Server(0)).await;
    rig.wipe(Node::Controller).await;
    rig.wipe(Node::Server(0)).await;
    eventually("it is listed", async || rig.client.deleted_tenants().await.unwrap().len() == 1)
        .await;
    assert_eq!(durable(&rig.client.undelete_tenant(&name).await.unwrap()), tip);
    assert_eq!(refusal(shop.tenant.state().await), ErrorCode::NoSuchTenant);
    assert_eq!(refusal(rig.client.undelete_tenant(&name).await), ErrorCode::Conflict);
    shop.tenant = rig.client.tenant(&name);
    shop.save(10).await;
    shop.tenant.sweep().await.unwrap();
    rig.wipe(Node::Server(0)).await;
    shop.assert_exact().await;
}

#[tokio::test]
async fn the_data_goes_when_the_grace_ends_or_is_ended_by_a_purge() {
    for (grace_seconds, purges) in [(2, false), (3600, true)] {
        let rig = start_purging_soon(grace_seconds).await;
        let mut shop = rig.create("shop", 0).await;
        shop.save_layered().await;
        let name = shop.tenant.name();
        rig.client.delete_tenant(name).await.unwrap();
        if purges {
            rig.client.purge_tenant(name).await.unwrap();
        }
        await_purge(&rig).await;
        assert_eq!(refusal(rig.client.undelete_tenant(name).await), ErrorCode::NoSuchTenant);
        assert_eq!(rig.client.deleted_tenants().await.unwrap(), []);
    }
}

#[tokio::test]
async fn a_tenant_can_be_undeleted_after_its_name_was_taken_by_mistake() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save_layered().await;
    let name = shop.tenant.name().clone();
    rig.client.delete_tenant(&name).await.unwrap();
    let mut mistake = rig.create("shop", 0).await;
    mistake.save(10).await;
    mistake.tenant.sweep().await.unwrap();
    rig.client.purge_tenant(&name).await.unwrap();

    rig.client.undelete_tenant(&name).await.unwrap();
    rig.wipe(Node::Server(0)).await;
    shop.tenant = rig.client.tenant(&name);
    shop.assert_exact().await;
}

#[tokio::test]
async fn a_deletion_or_restore_that_is_refused_loses_no_log() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let name = shop.tenant.name().clone();
    rig.store().set_faults(&outage()).await.unwrap();
    shop.append(5).await;
    let hasty = rig.client.with_deadline(10 * crate::rig::A_MOMENT);
    assert!(refusal(hasty.delete_tenant(&name).await).is_retryable());
    rig.store().set_faults(&Default::default()).await.unwrap();
    shop.append(5).await;

    let typo = format!("{}-typo", rig.cluster.store_url());
    assert!(!refusal(rig.client.restore_tenant(&name, &typo, false).await).is_retryable());
    assert!(!refusal(rig.client.restore_tenant(&name, "index:999", true).await).is_retryable());
    assert_eq!(shop.state().await.server, ServerId(0));
    shop.assert_exact().await;
}

/// Runs `change`, and kills the server once the change is in the bucket but not yet confirmed.
async fn with_lost_confirmation<T>(rig: &Rig, change: impl Future<Output = T>) -> T {
    let (name, head) = keys::parse_index(keys::without_era(&rig.head_key("shop").await)).unwrap();
    let commit = Hold::after(Method::Put, keys::index(&name, head + 2)).first(1);
    let hold = rig.store().hold(commit).await.unwrap();
    let crash = async {
        rig.store().wait_until_held(hold, 1).await.unwrap();
        rig.restart(Node::Server(0)).await;
    };
    tokio::join!(change, crash).0
}

#[tokio::test]
async fn a_purge_that_the_client_sends_again_spares_the_earlier_tenant_of_the_name() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save(10).await;
    let name = shop.tenant.name().clone();
    rig.client.delete_tenant(&name).await.unwrap();
    rig.create("shop", 0).await;
    with_lost_confirmation(&rig, rig.client.purge_tenant(&name)).await.unwrap();

    rig.client.undelete_tenant(&name).await.unwrap();
    shop.tenant = rig.client.tenant(&name);
    shop.assert_exact().await;
}

#[tokio::test]
async fn an_undelete_that_has_taken_effect_is_not_reported_as_refused() {
    let rig = Rig::start(1).await;
    let name = rig.create("shop", 0).await.tenant.name().clone();
    rig.client.delete_tenant(&name).await.unwrap();
    if let Err(error) = with_lost_confirmation(&rig, rig.client.undelete_tenant(&name)).await {
        assert_eq!(error.code, ErrorCode::Unavailable, "{error}");
    }
    rig.client.tenant(&name).state().await.unwrap();
    assert_eq!(refusal(rig.client.undelete_tenant(&name).await), ErrorCode::Conflict);
}

#[tokio::test]
async fn the_data_goes_when_the_grace_ends_although_the_retired_index_is_damaged() {
    let rig = start_purging_soon(5).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save_layered().await;
    rig.client.delete_tenant(shop.tenant.name()).await.unwrap();
    let (name, tombstone) =
        keys::parse_index(keys::without_era(&rig.head_key("shop").await)).unwrap();
    rig.store()
        .put(&rig.cluster.stored_key(&keys::index(&name, tombstone - 1)), vec![7; 500])
        .await
        .unwrap();
    await_purge(&rig).await;
}
