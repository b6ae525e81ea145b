//! A tenant whose index fits on no server is deleted as exactly as any other.

use std::time::Duration;

use tidewell_client::DeleteOptions;
use tidewell_emulator::{Hold, Method};
use tidewell_layer::checksum;
use tidewell_local::Node;
use tidewell_types::{ErrorCode, PageNo, put_varint};

use crate::rig::{Rig, Subject, delete_indexes_soon, refusal};
use crate::undelete::await_purge;

/// Has the root of `shop` name a chunk of a terabyte. Reads of its objects are held, so that
/// nobody can find that the chunk is missing, and take the index for a damaged one.
async fn make_unfit(rig: &Rig) {
    let key = rig.head_key("shop").await;
    let whole = rig.store().get(&key).await.unwrap().unwrap();
    // An index is its inline layer, its root and the root's length. A root ends with a checksum.
    let (rest, root_bytes) = whole.split_last_chunk().unwrap();
    let (inline_layer, root) = rest.split_at(rest.len() - u32::from_le_bytes(*root_bytes) as usize);
    // The number of chunks, which is zero, comes before the strata and their one namespace.
    let chunks_at = root.windows(7).rposition(|it| it == b"\x00\x01\x04shop").unwrap();
    let strata = &root[chunks_at + 1..root.len() - 4];
    let mut root = root[..chunks_at].to_vec();
    [1, 1, 999, 1 << 40].into_iter().for_each(|number| put_varint(&mut root, number));
    root.extend([0; 4]);
    root.extend(strata);
    root.extend(checksum(&root).to_le_bytes());
    root.extend((root.len() as u32).to_le_bytes());
    rig.store().put(&key, [inline_layer, &root].concat()).await.unwrap();
    rig.store().hold(Hold::before(Method::Get, "objects/shop/1/")).await.unwrap();
}

/// The name is free, and its next tenant is whole.
async fn assert_gone(rig: &Rig, old: &Subject, server: u32) -> Subject {
    assert_eq!(refusal(old.tenant.state().await), ErrorCode::NoSuchTenant);
    let mut new = rig.create("shop", server).await;
    new.save(10).await;
    new.assert_exact().await;
    new
}

#[tokio::test]
async fn a_paused_owner_answers_nothing_once_a_tenant_without_room_has_been_deleted() {
    let rig = Rig::start_with_untold_owner(2, |_| {}).await;
    let mut shop = rig.create("shop", 0).await;
    let saved = shop.save(10).await.lsn;
    let old = shop.owner().await.waiting(Duration::ZERO);
    old.read(saved, &[PageNo(0)]).await.unwrap();
    rig.cluster.pause(Node::Server(0)).await.unwrap();
    make_unfit(&rig).await;
    rig.client.delete_tenant(shop.tenant.name()).await.unwrap();
    rig.cluster.resume(Node::Server(0)).unwrap();
    assert!(refusal(old.read(saved, &[PageNo(0)]).await).is_retryable());
    let new = assert_gone(&rig, &shop, 1).await;

    let late = format!("{}/v1/tenants/shop?incarnation=1&force=true", rig.cluster.url());
    assert_eq!(reqwest::Client::new().delete(late).send().await.unwrap().status(), 409);
    new.assert_exact().await;
}

#[tokio::test]
async fn a_forced_deletion_of_a_tenant_without_room_outlasts_a_crash_between_its_two_writes() {
    for loses_records in [false, true] {
        let rig = Rig::start_with(1, delete_indexes_soon).await;
        let mut shop = rig.create("shop", 0).await;
        shop.save_layered().await;
        rig.cluster.kill(Node::Server(0)).await;
        make_unfit(&rig).await;
        rig.restart(Node::Server(0)).await;

        let (store, name) = (rig.store(), shop.tenant.name());
        let purge =
            || rig.client.delete_tenant_with(name, DeleteOptions { purge: true, force: true });
        let fence = store.hold(Hold::after(Method::Put, "index/shop/")).await.unwrap();
        tokio::select! {
            _ = purge() => panic!("it was answered without a tombstone"),
            held = store.wait_until_held(fence, 1) => drop(held.unwrap()),
        }
        rig.cluster.kill(Node::Server(0)).await;
        store.release(fence).await.unwrap();
        if loses_records {
            rig.wipe(Node::Controller).await;
        }
        rig.restart(Node::Server(0)).await;
        match purge().await {
            // The first order has lived on in its leader.
            Err(error) if !loses_records => assert_eq!(error.code, ErrorCode::NoSuchTenant),
            deleted => drop(deleted.unwrap()),
        }
        await_purge(&rig).await;
        assert_gone(&rig, &shop, 0).await;
    }
}
