//! Once a tenant is attached with a higher generation, nothing of its old owner's shows.

use std::time::Duration;

use tidewell_check::Direct;
use tidewell_client::{Position, Tenant, WriterOptions};
use tidewell_emulator::{Hold, Method};
use tidewell_local::Node;
use tidewell_types::{Entry, ErrorCode, Generation, Mark, PageNo};

use crate::rig::{A_MOMENT, Rig, Subject, durable, ingested, outage, refusal};

/// Writes another log over the old owner's, and reads it back from the store alone.
async fn assert_no_trace(rig: &Rig, shop: &mut Subject) {
    shop.save(60).await;
    shop.assert_exact().await;
    rig.wipe(Node::Server(1)).await;
    assert_eq!(ingested(&shop.state().await), shop.tip);
    shop.assert_exact().await;
}

#[tokio::test]
async fn a_replaced_owners_writes_are_never_seen() {
    let rig = Rig::start_with_stale_owner(2).await;
    let mut shop = rig.create("shop", 0).await;
    let saved = shop.save_layered().await;
    let old = shop.owner().await;
    // With the controller gone, only the index can tell the old owner that it was replaced.
    rig.cluster.pause(Node::Server(0)).await.unwrap();
    rig.migrate(&shop, 1, true).await;
    rig.cluster.kill(Node::Controller).await;
    rig.cluster.resume(Node::Server(0)).unwrap();

    let old = Direct::new(old.route).waiting(Duration::from_secs(5));
    match old.append(saved, &shop.compose(40)).await {
        Ok(marks) => {
            assert_eq!((marks.generation, marks.durable), (old.route.generation, saved));
            assert!(refusal(old.flush(shop.tip).await).is_retryable());
        }
        Err(error) => assert!(error.code.is_retryable(), "{error}"),
    }
    rig.restart(Node::Controller).await;
    assert_eq!(ingested(&shop.state().await), saved);
    shop.tip = saved;
    assert_no_trace(&rig, &mut shop).await;
}

#[tokio::test]
async fn a_replaced_owners_commit_that_lands_late_is_never_seen() {
    for dies in [false, true] {
        let rig = Rig::start_with_stale_owner(2).await;
        let mut shop = rig.create("shop", 0).await;
        let saved = shop.save_layered().await;
        let commits = Hold::before(Method::Put, "index/").sent_by("server-0");
        let hold = rig.store().hold(commits).await.unwrap();
        let (old, doomed) = (shop.owner().await, shop.append(20).await);

        let replace = async {
            rig.store().wait_until_held(hold, 1).await.unwrap();
            if dies {
                rig.cluster.kill(Node::Server(0)).await;
            }
            rig.migrate(&shop, 1, true).await;
            rig.store().release(hold).await.unwrap();
        };
        let (flushed, ()) = tokio::join!(old.flush(doomed), replace);
        assert!(refusal(flushed).is_retryable());
        rig.wipe(Node::Server(1)).await;
        assert_eq!(ingested(&shop.state().await), saved);
        shop.tip = saved;
        assert_no_trace(&rig, &mut shop).await;
    }
}

#[tokio::test]
async fn a_commit_that_the_new_owner_inherited_keeps_its_objects() {
    let rig = Rig::start_with_stale_owner(2).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save(20).await;
    let replies = Hold::after(Method::Put, "index/").sent_by("server-0");
    let hold = rig.store().hold(replies).await.unwrap();
    let (old, tip) = (shop.owner().await, shop.append(20).await);

    let replace = async {
        rig.store().wait_until_held(hold, 1).await.unwrap();
        rig.migrate(&shop, 1, true).await;
        rig.store().release(hold).await.unwrap();
    };
    _ = tokio::join!(old.flush(tip), replace);
    assert_eq!(durable(&shop.state().await), tip);
    rig.cluster.stop(Node::Server(0)).await;
    shop.tenant.sweep().await.unwrap();
    assert_no_trace(&rig, &mut shop).await;
}

#[tokio::test]
async fn a_reader_with_a_stale_route_never_gets_a_replaced_owners_tail() {
    let rig = Rig::start_with_stale_owner(2).await;
    let mut shop = rig.create("shop", 0).await;
    let saved = shop.save(20).await;
    let stale = rig.new_client().tenant(shop.tenant.name());
    stale.state().await.unwrap();
    rig.store().hold(Hold::before(Method::Put, "index/").sent_by("server-0")).await.unwrap();
    shop.append(40).await;

    rig.migrate(&shop, 1, true).await;
    shop.tip = saved;
    let lsn = shop.save(20).await.lsn;
    let generation = shop.state().await.generation;
    shop.tenant = stale;
    shop.tenant.read_page(Position { lsn, generation }, PageNo(0)).await.unwrap();
    shop.assert_exact().await;
}

#[tokio::test]
async fn a_server_that_is_asked_for_a_higher_generation_refuses_and_goes_on() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let saved = shop.save(20).await;
    let mut ahead = shop.owner().await.waiting(A_MOMENT);
    ahead.route.generation = Generation(ahead.route.generation.0 + 1);
    assert!(refusal(ahead.read(saved.lsn, &[PageNo(0)]).await).is_retryable());
    assert!(refusal(ahead.append(saved, &shop.author.entries(saved.lsn, 1)).await).is_retryable());
    shop.save(20).await;
    shop.assert_exact().await;
}

#[tokio::test]
async fn an_owner_that_handed_a_tenant_over_sends_its_clients_on() {
    let rig = Rig::start(2).await;
    let mut shop = rig.create("shop", 0).await;
    let saved = shop.save(20).await;
    let old = shop.owner().await;
    rig.migrate(&shop, 1, false).await;
    assert!(shop.state().await.generation > old.route.generation);
    assert_eq!(refusal(old.read(saved.lsn, &[PageNo(0)]).await), ErrorCode::Moved);
    assert_eq!(refusal(old.append(saved, &shop.compose(1)).await), ErrorCode::Moved);
}

#[tokio::test]
async fn a_bare_position_at_or_below_durable_never_gets_a_replaced_owners_tail() {
    let rig = Rig::start_with_stale_owner(2).await;
    let mut shop = rig.create("shop", 0).await;
    let saved = shop.save(20).await;
    let stale = rig.new_client().tenant(shop.tenant.name());
    stale.state().await.unwrap();
    rig.store().set_faults_for("server-0", &outage()).await.unwrap();
    shop.append(40).await;

    rig.migrate(&shop, 1, true).await;
    shop.tip = saved;
    shop.save(20).await;
    shop.tenant = stale;
    shop.assert_exact_from(shop.tip.lsn).await;
}

/// Appends through `handle`, so that its client is one that has written, and drops the writer.
async fn write_through(handle: &Tenant, entries: &[Entry]) {
    let writer = handle.open_writer(WriterOptions::default()).await.unwrap();
    writer.append_all(entries).await.unwrap();
    writer.wait_ingested(entries.last().unwrap().lsn).await.unwrap();
}

/// Moves the tenant away from server 0, which cannot reach the store and is not told. The new owner
/// saves another log above `saved`, and `reader`, whose route is stale, must read that log.
async fn assert_reads_the_successors_log(
    rig: &Rig,
    shop: &mut Subject,
    saved: Mark,
    reader: Tenant,
) {
    let abandoned = shop.tip;
    rig.migrate(shop, 1, true).await;
    shop.tip = saved;
    assert!(shop.save(20).await.lsn <= abandoned.lsn, "the old owner could not have answered");
    shop.tenant = reader;
    shop.assert_exact_from(shop.tip.lsn).await;
}

#[tokio::test]
async fn a_client_that_wrote_a_replaced_owners_tail_never_reads_it_at_a_durable_position() {
    let rig = Rig::start_with_stale_owner(2).await;
    let mut shop = rig.create("shop", 0).await;
    let saved = shop.save(20).await;
    let handle = rig.new_client().tenant(shop.tenant.name());
    rig.store().set_faults_for("server-0", &outage()).await.unwrap();
    write_through(&handle, &shop.compose(60)).await;
    assert_reads_the_successors_log(&rig, &mut shop, saved, handle).await;
}

#[tokio::test]
async fn a_client_that_wrote_in_an_earlier_generation_never_gets_a_replaced_owners_tail() {
    let rig = Rig::start_with_stale_owner(2).await;
    let mut shop = rig.create("shop", 0).await;
    let saved = shop.save(20).await;
    let handle = rig.new_client().tenant(shop.tenant.name());
    // This log is larger than a layer, so the server sets out to save it unasked.
    rig.store().set_faults_for("server-0", &outage()).await.unwrap();
    write_through(&handle, &shop.compose(200)).await;
    rig.cluster.kill(Node::Server(0)).await;
    rig.store().clear_faults_for("server-0").await.unwrap();
    rig.restart(Node::Server(0)).await;
    shop.tip = saved;
    assert_eq!(ingested(&shop.state().await), saved);

    handle.route().await.unwrap();
    rig.store().set_faults_for("server-0", &outage()).await.unwrap();
    shop.append(60).await;
    assert_reads_the_successors_log(&rig, &mut shop, saved, handle).await;
}

#[tokio::test]
async fn a_client_that_wrote_to_an_earlier_incarnation_never_gets_a_replaced_owners_tail() {
    let rig = Rig::start_with_stale_owner(2).await;
    let (client, mut earlier) = (rig.new_client(), rig.create("shop", 0).await);
    write_through(&client.tenant(earlier.tenant.name()), &earlier.compose(200)).await;
    rig.client.delete_tenant(earlier.tenant.name()).await.unwrap();

    let mut shop = rig.create("shop", 0).await;
    let saved = shop.save(20).await;
    let handle = client.tenant(shop.tenant.name());
    handle.route().await.unwrap();
    rig.store().set_faults_for("server-0", &outage()).await.unwrap();
    shop.append(60).await;
    assert_reads_the_successors_log(&rig, &mut shop, saved, handle).await;
}

#[tokio::test]
async fn a_new_handle_never_gets_a_deleted_tenants_pages_by_its_clients_cached_route() {
    let rig = Rig::start_with_stale_owner(2).await;
    let (client, mut earlier) = (rig.new_client(), rig.create("shop", 0).await);
    let name = earlier.tenant.name().clone();
    let abandoned = earlier.save(60).await;
    client.tenant(&name).read(abandoned.lsn, &earlier.author.pages()).await.unwrap();
    // Server 0 goes on serving the earlier tenant, because it hears of neither move nor deletion.
    rig.store().set_faults_for("server-0", &outage()).await.unwrap();
    rig.migrate(&earlier, 1, true).await;
    rig.client.delete_tenant(&name).await.unwrap();

    let mut shop = rig.create("shop", 1).await;
    assert!(shop.save(20).await.lsn <= abandoned.lsn, "the old owner could not have answered");
    shop.tenant = client.tenant(&name);
    shop.assert_exact_from(shop.tip.lsn).await;
}
