//! What was reported durable stays, and what was not is sent again by the writer.

use tidewell_client::WriterOptions;
use tidewell_emulator::{Faults, Hold, Method};
use tidewell_local::Node;
use tidewell_protocol::wire::{Flush, Operation};
use tidewell_types::ErrorCode;
use tokio::time::timeout;

use crate::rig::{A_MOMENT, PATIENCE, Rig, durable, eventually, ingested, outage, refusal};

#[tokio::test]
async fn durable_pages_are_exact_after_a_kill_a_wipe_and_a_move() {
    let rig = Rig::start(2).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save_layered().await;
    rig.restart(Node::Server(0)).await;
    shop.assert_exact().await;

    shop.save(30).await;
    rig.wipe(Node::Server(0)).await;
    shop.assert_exact().await;

    shop.save(30).await;
    rig.migrate(&shop, 1, false).await;
    shop.assert_exact().await;

    let saved = shop.save(30).await;
    rig.cluster.wipe(Node::Server(1)).await.unwrap();
    rig.migrate(&shop, 0, false).await;
    assert_eq!(durable(&shop.state().await), saved);
    shop.assert_exact().await;
}

#[tokio::test]
async fn a_dead_or_frozen_servers_tenant_is_served_elsewhere_with_all_its_log() {
    let rig = Rig::start(4).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save_layered().await;
    let writer = shop.tenant.open_writer(WriterOptions::default()).await.unwrap();
    for freezes in [false, true] {
        writer.append_all(&shop.compose(50)).await.unwrap();
        timeout(PATIENCE, writer.wait_ingested(shop.tip.lsn)).await.unwrap().unwrap();
        let owner = shop.state().await.server.into();
        if freezes {
            rig.cluster.pause(owner).await.unwrap();
        } else {
            rig.cluster.kill(owner).await;
        }
        shop.assert_exact().await;
    }
}

#[tokio::test]
async fn an_append_that_flushes_is_saved_unasked_and_says_that_it_is_durable_only_once_it_is() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let owner = shop.owner().await;
    let mut append = async |flush, wait| {
        let (previous, mut entries) = (shop.tip, Vec::new());
        shop.compose(5).iter().for_each(|entry| entry.encode(&mut entries).unwrap());
        let (end_digest, entries) = (shop.tip.digest, entries.into());
        let append = Operation::Append { previous, end_digest, part: None, flush, entries };
        let marks = owner.clone().waiting(wait).ask_for_marks(append).await.unwrap();
        assert_eq!(marks.ingested, shop.tip);
        marks
    };
    let saved = append(Flush::Await, PATIENCE).await;
    assert_eq!(saved.durable, saved.ingested);

    // The timer's flush would come long after this wait.
    let begun = append(Flush::Begin, PATIENCE).await;
    let watch = Operation::Watch { durable_above: saved.durable.lsn };
    let watched = owner.clone().waiting(10 * A_MOMENT).ask_for_marks(watch).await.unwrap();
    assert_eq!(watched.durable, begun.ingested);

    rig.store().set_faults(&outage()).await.unwrap();
    for (flush, wait) in [(Flush::Begin, PATIENCE), (Flush::Await, A_MOMENT)] {
        assert_eq!(append(flush, wait).await.durable, begun.ingested);
    }
    rig.store().set_faults(&Faults::default()).await.unwrap();
    append(Flush::Await, PATIENCE).await;
    rig.wipe(Node::Server(0)).await;
    shop.assert_exact().await;
}

#[tokio::test]
async fn a_lost_tail_leaves_no_trace_in_the_log_that_replaces_it() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let saved = shop.save(40).await;
    let hold = rig.store().hold(Hold::after(Method::Put, "objects/")).await.unwrap();
    let lost = shop.append(400).await;
    assert!(refusal(shop.owner().await.waiting(A_MOMENT).flush(lost).await).is_retryable());
    shop.assert_exact().await;

    rig.store().wait_until_held(hold, 1).await.unwrap();
    rig.cluster.kill(Node::Server(0)).await;
    rig.store().release(hold).await.unwrap();
    rig.restart(Node::Server(0)).await;
    assert_eq!(ingested(&shop.state().await), saved);
    assert_eq!(refusal(shop.tenant.flush_through(lost).await), ErrorCode::Conflict);
    shop.tip = saved;
    shop.save(400).await;
    shop.assert_exact().await;
}

#[tokio::test]
async fn nothing_is_reported_durable_before_its_upload_and_its_commit() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    // Ten entries travel inside the index, and 400 need objects of their own.
    for (prefix, entries) in [("objects/", 400), ("index/", 400), ("index/", 10)] {
        let before = shop.save(10).await;
        let hold = rig.store().hold(Hold::before(Method::Put, prefix)).await.unwrap();
        let (owner, tip) = (shop.owner().await, shop.append(entries).await);
        assert!(refusal(owner.waiting(A_MOMENT).flush(tip).await).is_retryable());
        rig.store().wait_until_held(hold, 1).await.unwrap();
        assert_eq!(durable(&shop.state().await), before);

        rig.store().release(hold).await.unwrap();
        assert_eq!(owner.flush(tip).await.unwrap().durable, tip);
    }
    rig.wipe(Node::Server(0)).await;
    shop.assert_exact().await;
}

#[tokio::test]
async fn log_becomes_durable_without_being_asked() {
    let soon = ["--max-undurable-seconds", "1"].map(String::from);
    let rig = Rig::start_with(1, |options| options.servers[0].args.extend(soon)).await;
    let mut shop = rig.create("shop", 0).await;
    let tip = shop.append(3).await;
    eventually("durability", async || durable(&shop.state().await) == tip).await;
    rig.wipe(Node::Server(0)).await;
    shop.assert_exact().await;
}

#[tokio::test]
async fn an_idle_writer_resends_by_itself_after_a_crash_and_a_move() {
    let rig = Rig::start_with_stale_owner(2).await;
    let mut shop = rig.create("shop", 0).await;
    // Its own client, so that only what the writer finds out by itself can help it.
    let tenant = rig.new_client().tenant(shop.tenant.name());
    let writer = tenant.open_writer(WriterOptions::default()).await.unwrap();

    for moves in [false, true] {
        rig.store().set_faults_for("server-0", &outage()).await.unwrap();
        writer.append_all(&shop.compose(50)).await.unwrap();
        timeout(PATIENCE, writer.wait_ingested(shop.tip.lsn)).await.unwrap().unwrap();
        assert_ne!(durable(&shop.state().await), shop.tip);
        if moves {
            rig.migrate(&shop, 1, true).await;
        } else {
            rig.cluster.kill(Node::Server(0)).await;
            rig.store().clear_faults_for("server-0").await.unwrap();
            rig.restart(Node::Server(0)).await;
        }
        shop.assert_exact().await;
    }
    assert_eq!(timeout(PATIENCE, writer.flush()).await.unwrap().unwrap().lsn, shop.tip.lsn);
    assert_eq!(durable(&shop.state().await), shop.tip);
}

#[tokio::test]
async fn reads_ingest_and_durability_go_on_while_the_controller_is_down() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save_layered().await;
    let writer = shop.tenant.open_writer(WriterOptions::default()).await.unwrap();
    rig.cluster.kill(Node::Controller).await;

    writer.append_all(&shop.compose(60)).await.unwrap();
    assert_eq!(timeout(PATIENCE, writer.flush()).await.unwrap().unwrap().lsn, shop.tip.lsn);
    shop.tenant.evict().await.unwrap();
    shop.assert_exact().await;

    let oldest = shop.tenant.layers().await.unwrap().into_iter().min_by_key(|it| it.end_lsn);
    let oldest = rig.cluster.stored_key(&oldest.unwrap().object);
    shop.tenant.raise_horizon(shop.tip.lsn).await.unwrap();
    shop.tenant.compact().await.unwrap();
    eventually("deletion", async || rig.store().get(&oldest).await.unwrap().is_none()).await;

    rig.restart(Node::Controller).await;
    rig.wipe(Node::Server(0)).await;
    shop.assert_exact_from(shop.tip.lsn).await;
}

#[tokio::test]
async fn a_controller_that_lost_its_state_loses_no_tenants_data() {
    let rig = Rig::start(2).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save_layered().await;
    rig.migrate(&shop, 1, false).await;
    let before = shop.state().await;

    rig.wipe(Node::Controller).await;
    rig.restart(Node::Server(0)).await;
    shop.tenant = rig.create("shop", 0).await.tenant;
    let after = shop.state().await;
    assert_eq!((durable(&after), after.incarnation), (shop.tip, before.incarnation));
    assert!(after.generation >= before.generation);
    shop.save(10).await;
    shop.assert_exact().await;
}
