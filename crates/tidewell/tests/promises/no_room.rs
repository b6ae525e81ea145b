//! A tenant whose index fits on no server is deleted by force, as exactly as any other.

use std::time::Duration;

use tidewell_emulator::{Hold, HoldId, Method};
use tidewell_layer::checksum;
use tidewell_local::Node;
use tidewell_types::{Cursor, ErrorCode, PageNo, put_varint};

use crate::rig::{Rig, Subject, eventually, refusal};

fn skip_varints(fields: &mut Cursor, count: u64) {
    (0..count).for_each(|_| _ = fields.varint().unwrap());
}

/// Has the root of `shop` name a chunk of a terabyte. Reads of its objects are held, so that
/// nobody can find that the chunk is missing, and take the index for a damaged one.
pub async fn make_unfit(rig: &Rig) -> HoldId {
    let whole = rig.store().get("indexes/shop").await.unwrap().unwrap();
    let content = &whole[..whole.len() - 4];
    let fields = &mut Cursor::new(content.strip_prefix(b"TWIX\x02\x00\x04shop").unwrap());
    // The incarnation, generation and sequence; the nonce; the horizon and the settings.
    skip_varints(fields, 3);
    fields.u128().unwrap();
    skip_varints(fields, 5);
    for _mark in 0..fields.varint().unwrap() {
        _ = (fields.varint().unwrap(), fields.u64().unwrap());
    }
    let stamps = fields.varint().unwrap();
    skip_varints(fields, 2 * stamps);
    let mut root = content[..content.len() - fields.rest().len()].to_vec();
    assert_eq!(fields.varint(), Ok(0), "it has chunks already");
    [1, 1, 999, 1 << 40].into_iter().for_each(|number| put_varint(&mut root, number));
    root.extend([&[0; 4], fields.rest()].concat());
    root.extend(checksum(&root).to_le_bytes());
    rig.store().put("indexes/shop", root).await.unwrap();
    rig.store().hold(Hold::before(Method::Get, "objects/shop/1/")).await.unwrap()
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
async fn a_paused_owner_answers_nothing_once_a_tenant_without_room_has_been_deleted_by_force() {
    let rig = Rig::start_with_untold_owner(2, |_| {}).await;
    let mut shop = rig.create("shop", 0).await;
    let (saved, old) = (shop.save(10).await.lsn, shop.owner().await.waiting(Duration::ZERO));
    old.read(saved, &[PageNo(0)]).await.unwrap();
    rig.cluster.pause(Node::Server(0)).await.unwrap();
    make_unfit(&rig).await;
    rig.client.force_delete_tenant(shop.tenant.name()).await.unwrap();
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
        let rig = Rig::start(1).await;
        let mut shop = rig.create("shop", 0).await;
        shop.save(10).await;
        rig.cluster.kill(Node::Server(0)).await;
        make_unfit(&rig).await;
        rig.restart(Node::Server(0)).await;

        let (store, name) = (rig.store(), shop.tenant.name());
        let fence = store.hold(Hold::after(Method::Put, "indexes/shop")).await.unwrap();
        tokio::select! {
            _ = rig.client.force_delete_tenant(name) => panic!("it was answered without a tombstone"),
            held = store.wait_until_held(fence, 1) => drop(held.unwrap()),
        }
        rig.cluster.kill(Node::Server(0)).await;
        store.release(fence).await.unwrap();
        if loses_records {
            rig.wipe(Node::Controller).await;
        }
        rig.restart(Node::Server(0)).await;
        match rig.client.force_delete_tenant(name).await {
            // The first order has lived on in its leader.
            Err(error) if !loses_records => assert_eq!(error.code, ErrorCode::NoSuchTenant),
            deleted => deleted.unwrap(),
        }
        let is_purged = async || store.list("objects/shop/").await.unwrap().is_empty();
        eventually("its objects were purged", is_purged).await;
        assert_gone(&rig, &shop, 0).await;
    }
}
