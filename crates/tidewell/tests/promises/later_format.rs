//! What a later version has written is not damage, and nothing deletes it.

use std::time::Duration;

use tidewell_layer::checksum;
use tidewell_local::Node;
use tidewell_types::ServerId;

use crate::rig::Rig;

/// Raises the version of the index of `shop`, and returns the result.
async fn make_later(rig: &Rig) -> Vec<u8> {
    let whole = rig.store().get("indexes/shop").await.unwrap().unwrap();
    let mut later = whole[..whole.len() - 4].to_vec();
    later[4] += 1;
    later.extend(checksum(&later).to_le_bytes());
    rig.store().put("indexes/shop", later.clone()).await.unwrap();
    later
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
        assert_eq!(rig.store().get("indexes/shop").await.unwrap().unwrap(), later);
    }
}

#[tokio::test]
async fn a_tenant_of_a_later_format_holds_up_no_drain() {
    let rig = Rig::start(2).await;
    let (_shop, mut bank) = (rig.create("shop", 0).await, rig.create("bank", 0).await);
    bank.save(10).await;
    let later = make_later(&rig).await;
    rig.client.drain(ServerId(0)).await.unwrap();
    assert_eq!(rig.store().get("indexes/shop").await.unwrap().unwrap(), later);
    bank.assert_exact().await;
}
