//! What a later version has written is not damage, and nothing deletes it.

use std::time::Duration;

use tidewell_index::keys;
use tidewell_layer::checksum;
use tidewell_local::Node;
use tidewell_types::ServerId;

use crate::rig::Rig;

/// The key and the bytes of the head of `shop`.
async fn head(rig: &Rig) -> (String, Vec<u8>) {
    let key = rig.store().list("index/shop/").await.unwrap()[0].key.to_string();
    let object = rig.store().get(&key).await.unwrap().unwrap();
    (key, object.into())
}

/// Writes the next index of `shop` as a later version would, and returns the new head.
async fn make_later(rig: &Rig) -> (String, Vec<u8>) {
    let (key, object) = head(rig).await;
    let (rest, length) = object.split_last_chunk().unwrap();
    let root = &rest[rest.len() - u32::from_le_bytes(*length) as usize..];
    let mut later = root[..root.len() - 4].to_vec();
    later[4] += 1;
    later.extend(checksum(&later).to_le_bytes());
    later.extend(length);
    let (tenant, number) = keys::parse_index(keys::without_era(&key)).unwrap();
    rig.store()
        .put(&rig.cluster.stored_key(&keys::index(&tenant, number + 1)), later)
        .await
        .unwrap();
    head(rig).await
}

#[tokio::test]
async fn an_index_of_a_later_format_is_unavailable_and_is_not_deleted_even_by_force() {
    for loses_records in [false, true] {
        let rig = Rig::start(1).await;
        let mut shop = rig.create("shop", 0).await;
        shop.save(20).await;
        rig.cluster.kill(Node::Server(0)).await;
        let later = make_later(&rig).await;
        if loses_records {
            rig.wipe(Node::Controller).await;
        }
        rig.restart(Node::Server(0)).await;

        let hasty = rig.new_client().with_deadline(Duration::from_secs(8));
        let tenant = hasty.tenant(shop.tenant.name());
        let (state, deleted) =
            tokio::join!(tenant.state(), hasty.force_delete_tenant(shop.tenant.name()));
        for error in [state.unwrap_err(), deleted.unwrap_err()] {
            assert!(error.code.is_retryable(), "{error}");
        }
        assert_eq!(head(&rig).await, later);
    }
}

#[tokio::test]
async fn a_tenant_of_a_later_format_holds_up_no_drain() {
    let rig = Rig::start(2).await;
    let (_shop, mut bank) = (rig.create("shop", 0).await, rig.create("bank", 0).await);
    bank.save(10).await;
    let later = make_later(&rig).await;
    rig.client.drain(ServerId(0)).await.unwrap();
    assert_eq!(head(&rig).await, later);
    bank.assert_exact().await;
}
