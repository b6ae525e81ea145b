//! What a purge has removed is removed again, if a stale copy of the bucket puts it back.

use tidewell_local::Node;
use tokio::time::sleep;

use crate::rig::{A_MOMENT, Rig, delete_indexes_soon, eventually};
use crate::undelete::await_purge;

#[tokio::test]
async fn a_purged_tenants_layer_is_removed_however_often_it_is_put_back() {
    let rig = Rig::start_with(1, |options| {
        delete_indexes_soon(options);
        options.controller.args.extend(["--second-purge-ms=500".into(), "--scan-seconds=1".into()]);
    });
    let rig = rig.await;
    let (mut shop, store) = (rig.create("shop", 0).await, rig.store());
    shop.save_layered().await;
    let key = store.list("objects/shop/").await.unwrap().remove(0).key;
    let layer = store.get(&key).await.unwrap().unwrap();
    rig.client.purge_tenant(shop.tenant.name()).await.unwrap();
    await_purge(&rig).await;
    // The purge's own sweeps may remove the first few. Once they have ended, it takes a new attach.
    let tombstone = rig.head_key("shop").await;
    while rig.head_key("shop").await == tombstone {
        store.put(&key, layer.clone()).await.unwrap();
        await_purge(&rig).await;
    }
}

#[tokio::test]
async fn a_leader_does_not_wait_a_whole_period_before_it_looks_for_such_layers() {
    let rig = Rig::start_with(1, |options| {
        delete_indexes_soon(options);
        options
            .controller
            .args
            .extend(["--second-purge-ms=500".into(), "--scan-seconds=240".into()]);
    });
    let rig = rig.await;
    let (mut shop, store) = (rig.create("shop", 0).await, rig.store());
    shop.save_layered().await;
    let flushed = rig.head_key("shop").await;
    let key = store.list("objects/shop/").await.unwrap().remove(0).key;
    rig.client.purge_tenant(shop.tenant.name()).await.unwrap();
    eventually("the last sweep", async || store.get(&flushed).await.unwrap().is_none()).await;
    // A leader that had yet to record the end of the purge would have it repeated in any case.
    sleep(5 * A_MOMENT).await;
    store.put(&key, "pages").await.unwrap();
    rig.restart(Node::Controller).await;
    await_purge(&rig).await;
}
