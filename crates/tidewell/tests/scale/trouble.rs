//! A store that hangs or is damaged, and a disk that refuses writes.

use std::fs;

use tidewell_emulator::{Hold, Method};
use tidewell_protocol::wire::{Operation, Request};
use tidewell_types::{ErrorCode, Lsn, PageNo};
use tokio::time::Instant;

use crate::rig::{Pattern, Rig, SERVER, eventually, read_request};
use crate::wire::Wire;

async fn assert_stops_when_asked(rig: &Rig, status: u8) {
    rig.cluster.stop(SERVER).await;
    assert_eq!(rig.cluster.ended(SERVER).await, format!("exit status {status}"));
}

#[tokio::test]
async fn a_hung_store_request_blocks_neither_shutdown_nor_attach() {
    let (rig, pattern) = (Rig::launch().await, Pattern::sparse(1));
    let (stuck, other) = (rig.create("stuck", None).await, rig.create("other", None).await);
    pattern.save(&other, 0..10).await;
    // These flushes are too large to travel inside an index.
    Pattern::DENSE.save(&stuck, 0..200).await;
    stuck.evict().await.unwrap();
    Pattern::DENSE.write(&stuck, 200..400).await;

    let download = rig.store.hold(Hold::before(Method::Get, "objects/stuck/")).await.unwrap();
    let upload = rig.store.hold(Hold::before(Method::Put, "objects/stuck/")).await.unwrap();
    let meanwhile = async {
        rig.store.wait_until_held(download, 1).await.unwrap();
        rig.store.wait_until_held(upload, 1).await.unwrap();
        pattern.save(&rig.create("new", None).await, 0..10).await;
        // It must say that it has left acknowledged log unsaved.
        assert_stops_when_asked(&rig, 1).await;
    };
    tokio::select! {
        () = meanwhile => {}
        _ = Pattern::DENSE.check(&stuck, 0..10) => panic!("the read was not held"),
        _ = stuck.flush() => panic!("the flush was not held"),
    }

    let attach = rig.store.hold(Hold::before(Method::Get, "index/stuck")).await.unwrap();
    rig.start().await;
    rig.store.wait_until_held(attach, 1).await.unwrap();
    pattern.check(&other, 0..10).await;
    assert_stops_when_asked(&rig, 0).await;

    for hold in [download, upload, attach] {
        rig.store.release(hold).await.unwrap();
    }
    rig.start().await;
    Pattern::DENSE.check(&stuck, 0..10).await;
}

/// Reads of a position that never comes are the clock, so the server's speed does not matter.
#[tokio::test]
async fn a_wait_for_the_attach_is_taken_out_of_a_requests_wait() {
    let rig = Rig::launch().await;
    let mut route = rig.create("shop", None).await.route().await.unwrap();
    // A watch that names an earlier attachment than the coming one would not wait at all.
    route.generation.0 += 1;
    rig.cluster.kill(SERVER).await;
    let attach = rig.store.hold(Hold::before(Method::Put, "index/shop")).await.unwrap();
    rig.start().await;
    rig.store.wait_until_held(attach, 1).await.unwrap();

    let Request::Tenant { target, operation: read, .. } = read_request(&route, 99, [0]) else {
        panic!("a read names its tenant")
    };
    let request =
        |wait_ms, operation| Request::Tenant { target: target.clone(), wait_ms, operation };
    let (watch, mut wire) = (Operation::Watch { durable_above: Lsn(99) }, Wire::open(&rig).await);
    let binary = async {
        wire.send([(1, request(5500, read.clone())), (2, request(6000, watch))]).await;
        wire.send([(3, request(11_000, read))]).await;
        let mut order = vec![wire.next().await.0];
        rig.store.release(attach).await.unwrap();
        order.extend([wire.next().await.0, wire.next().await.0]);
        (order, Instant::now())
    };
    let http = async {
        rig.get("/v1/tenants/shop/pages/0?lsn=99&wait_ms=6000").await;
        Instant::now()
    };
    let ((order, clock_ended), http_ended) = tokio::join!(binary, http);
    assert_eq!(order[2], 3, "the watch outwaited a read that could wait 5 s longer");
    assert!(http_ended < clock_ended, "so did the read over HTTP");
}

#[tokio::test]
async fn a_client_hears_corrupt_only_for_the_page_whose_block_is_damaged_in_the_store() {
    let rig = Rig::launch().await;
    let tenant = rig.create("shop", None).await;
    Pattern::DENSE.save(&tenant, 0..300).await;
    let key = rig.cluster.stored_key(&tenant.layers().await.unwrap().remove(0).object);
    let mut object = rig.store.get(&key).await.unwrap().unwrap().to_vec();
    object[5 * 8192 + 4000] ^= 1;
    rig.store.put(&key, object).await.unwrap();
    tenant.evict().await.unwrap();

    let failed = tenant.read_page(Lsn(300), PageNo(5)).await.unwrap_err();
    assert_eq!(failed.error.code, ErrorCode::Corrupt);
    Pattern::DENSE.check(&tenant, 0..5).await;
    Pattern::DENSE.check(&tenant, 6..300).await;
}

#[tokio::test]
async fn log_becomes_durable_on_a_disk_that_refuses_writes_and_is_cached_again_once_it_works() {
    let rig = Rig::launch().await;
    let directories = rig.directories();
    for directory in &directories {
        fs::remove_dir(directory).and_then(|()| fs::write(directory, "in the way")).unwrap();
    }
    let tenant = rig.create("shop", None).await;
    Pattern::DENSE.save(&tenant, 0..100).await;
    rig.finish_writes().await;
    assert!(rig.metric("failed_disk_writes_total").await > 0);
    assert!(tenant.layers().await.unwrap().iter().all(|layer| layer.local_bytes == 0));
    Pattern::DENSE.check(&tenant, 0..100).await;
    // Memory may still have had those pages.
    tenant.evict().await.unwrap();
    assert!(Pattern::DENSE.check(&tenant, 0..100).await);

    for directory in &directories {
        fs::remove_file(directory).and_then(|()| fs::create_dir(directory)).unwrap();
    }
    let is_cached = async || {
        tenant.evict().await.unwrap();
        Pattern::DENSE.check(&tenant, 0..100).await;
        eventually("the write ended", async || {
            rig.metric("disk_bytes").await == 0 || tenant.layers().await.unwrap()[0].local_bytes > 0
        })
        .await;
        !rig.files().is_empty()
    };
    eventually("the disk was used again", is_cached).await;
}
