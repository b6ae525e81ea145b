//! Usage is exact, survives moves and restarts, and costs a tenant that only reads no commit.

use tidewell_client::WriterOptions;
use tidewell_local::Node;
use tidewell_protocol::http::CreateTenant;
use tidewell_types::{Change, Entry, Lsn, PAGE_BYTES, PageNo, UsageCounts};

use crate::rig::{Rig, Subject, eventually};

async fn read(subject: &Subject, pages: u64) {
    let pages = Vec::from_iter((0..pages).map(PageNo));
    subject.owner().await.read(subject.tip.lsn, &pages).await.unwrap();
}

#[tokio::test]
async fn saved_counts_survive_a_move_a_stop_and_a_crash_and_resent_log_counts_once() {
    let rig = Rig::start(2).await;
    let (mut shop, neighbour) = (rig.create("shop", 0).await, rig.create("neighbour", 0).await);
    let tenant = shop.tenant.clone();
    let mut last = UsageCounts::default();
    let mut saved = async || {
        let now = tenant.usage().await.unwrap().saved;
        assert_eq!(std::mem::replace(&mut last, now).since(now), UsageCounts::default());
        now
    };
    let writer = shop.tenant.open_writer(WriterOptions::default()).await.unwrap();
    let size = |entries: &[Entry]| entries.iter().map(|it| it.encoded_bytes() as u64).sum::<u64>();
    let first = shop.compose(40);
    writer.append_all(&first).await.unwrap();
    writer.flush().await.unwrap();
    let head = rig.head_key("neighbour").await;
    read(&shop, 7).await;
    read(&neighbour, 100).await;
    assert_eq!((saved().await.reads, shop.tenant.usage().await.unwrap().unsaved.reads), (0, 7));
    assert_eq!(neighbour.tenant.usage().await.unwrap().unsaved.reads, 100);
    assert_eq!(rig.head_key("neighbour").await, head);

    rig.migrate(&shop, 1, false).await;
    let moved = saved().await;
    assert_eq!((moved.reads, moved.log_bytes), (7, size(&first)));
    shop.tenant.evict().await.unwrap();
    read(&shop, 5).await;
    rig.cluster.stop(Node::Server(1)).await;
    rig.restart(Node::Server(1)).await;
    let restarted = saved().await;
    assert_eq!(restarted.reads, 12);
    assert!(restarted.store_requests > moved.store_requests && moved.store_requests > 0);

    read(&shop, 3).await;
    assert_eq!(shop.tenant.save_usage().await.unwrap().saved.reads, 15);
    let head = rig.head_key("shop").await;
    shop.tenant.save_usage().await.unwrap();
    assert_eq!(rig.head_key("shop").await, head);

    let second = shop.compose(40);
    writer.append_all(&second).await.unwrap();
    writer.wait_ingested(shop.tip.lsn).await.unwrap();
    rig.wipe(shop.state().await.server.into()).await;
    writer.flush().await.unwrap();
    let crashed = saved().await;
    assert_eq!((crashed.reads, crashed.log_bytes), (15, size(&first) + size(&second)));
}

#[tokio::test]
async fn the_logical_size_counts_each_page_once_however_sparse_and_not_dropped_ones() {
    let rig = Rig::start(1).await;
    let tenant = rig.create("shop", 0).await.tenant;
    let writer = tenant.open_writer(WriterOptions::default()).await.unwrap();
    let has_pages = async |pages: u64| {
        let expected = Some(pages * PAGE_BYTES as u64);
        eventually(pages, async || tenant.usage().await.unwrap().logical_bytes == expected).await;
    };
    has_pages(0).await;
    let add: Change = Change::Add { offset: 0, value: 1 };
    for lsn in [1, 2] {
        let pages = (0..40_000).map(|n| n << 20).chain([u64::MAX]);
        let changes = pages.map(|page| (PageNo(page), add.clone())).collect();
        writer.append(&Entry { lsn: Lsn(lsn), changes }).await.unwrap();
        writer.flush().await.unwrap();
    }
    has_pages(40_001).await;
    let drop: Change = Change::Drop { last_page: PageNo(u64::MAX) };
    writer.append(&Entry { lsn: Lsn(3), changes: vec![(PageNo(10 << 20), drop)] }).await.unwrap();
    writer.flush().await.unwrap();
    let state = tenant.compact().await.unwrap();
    has_pages(10).await;
    assert_eq!(tenant.usage().await.unwrap().stored_bytes, state.layer_bytes);
}

#[tokio::test]
async fn the_list_has_every_tenant_once_and_names_those_whose_owner_is_down() {
    let rig = Rig::start(1).await;
    let names = Vec::from_iter((0..70).map(|n| format!("t{n:02}").parse().unwrap()));
    let create = CreateTenant::default();
    let creations = names.iter().map(|name| rig.client.create_tenant(name, &create));
    futures::future::try_join_all(creations).await.unwrap();
    let is_complete =
        async || rig.client.usage().await.unwrap().tenants.iter().map(|it| &it.tenant).eq(&names);
    eventually("all were listed", is_complete).await;
    rig.cluster.kill(Node::Server(0)).await;
    assert_eq!(rig.client.usage().await.unwrap().unavailable, names);
}
