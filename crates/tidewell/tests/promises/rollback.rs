//! An index that has gone back, or has gone, is an error, and what it no longer names is kept.

mod force;
mod notes;

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewell_client::WriterOptions;
use tidewell_local::Node;
use tidewell_protocol::http::{CreateTenant, TenantState};
use tidewell_types::{Error, ErrorCode, TenantName};

use crate::restore::assert_restored;
use crate::rig::{Rig, Subject, durable, eventually, refusal};

fn name() -> TenantName {
    "shop".parse().unwrap()
}

/// A copy of the keys under one prefix, as an operator would make it with the store's own tools.
#[derive(Debug, PartialEq)]
struct Snapshot {
    prefix: &'static str,
    objects: BTreeMap<String, Bytes>,
}

impl Snapshot {
    async fn of(rig: &Rig, prefix: &'static str) -> Snapshot {
        let store = rig.store();
        let mut objects = BTreeMap::new();
        for object in store.list(prefix).await.unwrap() {
            let body = store.get(&object.key).await.unwrap();
            objects.extend(body.map(|body| (object.key, body)));
        }
        Snapshot { prefix, objects }
    }

    async fn copy_over(&self, rig: &Rig) {
        let store = rig.store();
        for (key, body) in &self.objects {
            store.put(key, body.clone()).await.unwrap();
        }
    }

    /// Also deletes the keys that the snapshot lacks.
    async fn set_back(&self, rig: &Rig) {
        self.copy_over(rig).await;
        let store = rig.store();
        for object in store.list(self.prefix).await.unwrap().iter().rev() {
            if !self.objects.contains_key(&object.key) {
                store.delete(&object.key).await.unwrap();
            }
        }
    }
}

async fn indexes(rig: &Rig) -> Snapshot {
    Snapshot::of(rig, "index/shop/").await
}

fn nothing_under(prefix: &'static str) -> Snapshot {
    Snapshot { prefix, objects: BTreeMap::new() }
}

async fn layers(rig: &Rig) -> Snapshot {
    Snapshot::of(rig, "objects/shop/").await
}

async fn await_receipts(rig: &Rig, node: Node) {
    let are_reported = async || {
        let metrics = rig.cluster.get(node, "/metrics").await.unwrap();
        metrics.lines().any(|line| line.ends_with("unreported_receipts 0"))
    };
    eventually("the controller heard of every commit", are_reported).await;
}

/// What a client that knows nothing is told.
async fn state(rig: &Rig) -> Result<TenantState, Error> {
    rig.new_client().tenant(&name()).state().await
}

#[track_caller]
fn assert_refused<T>(outcome: Result<T, Error>, words: &str) {
    let error = outcome.map(drop).expect_err("it was served");
    assert!(error.code == ErrorCode::Corrupt && error.message.contains(words), "{error}");
}

async fn assert_rolled_back(rig: &Rig) {
    assert_refused(state(rig).await, "has gone back");
}

/// The leader reads a corrupt name's head again every two seconds.
async fn await_repair(rig: &Rig) {
    let is_corrupt = async || state(rig).await.is_err_and(|it| it.code == ErrorCode::Corrupt);
    eventually("the repair was noticed", async || !is_corrupt().await).await;
}

/// Gives up what the bucket has lost.
async fn accept(rig: &Rig) -> Result<TenantState, Error> {
    rig.new_client().restore_tenant(&name(), "index:newest", true).await
}

async fn assert_name_is_usable(rig: &Rig) {
    let mut next = rig.create("shop", 0).await;
    next.save(10).await;
    next.assert_exact().await;
}

/// A tenant on server 0, and its indexes from before its latest durable log.
async fn scene(servers: u32) -> (Rig, Subject, Snapshot) {
    let rig = Rig::start(servers).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save_layered().await;
    let earlier = indexes(&rig).await;
    shop.save(20).await;
    await_receipts(&rig, Node::Server(0)).await;
    (rig, shop, earlier)
}

/// Sets the indexes back while their owner is down.
async fn restart_with(rig: &Rig, indexes: &Snapshot) {
    rig.cluster.kill(Node::Server(0)).await;
    indexes.set_back(rig).await;
    rig.restart(Node::Server(0)).await;
}

/// The same, and every process loses its state, with all of its receipts.
async fn lose_all_and_restart_with(rig: &Rig, indexes: &Snapshot) {
    rig.cluster.wipe(Node::Server(0)).await.unwrap();
    rig.wipe(Node::Controller).await;
    restart_with(rig, indexes).await;
}

#[tokio::test]
async fn an_index_that_is_rolled_back_under_its_owner_is_refused_until_it_is_put_back() {
    let (rig, shop, earlier) = scene(1).await;
    let newest = indexes(&rig).await;
    let before = layers(&rig).await;
    let owner = shop.owner().await;
    earlier.set_back(&rig).await;
    assert_refused(shop.tenant.sweep().await, "has gone back");
    assert!(owner.read(shop.tip.lsn, &shop.author.pages()).await.is_err());
    assert!((indexes(&rig).await, layers(&rig).await) == (earlier, before));

    restart_with(&rig, &newest).await;
    shop.assert_exact().await;
}

#[tokio::test]
async fn an_index_that_is_rolled_back_while_everything_is_down_is_refused_until_that_is_accepted() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let first = shop.save(20).await;
    let earlier = indexes(&rig).await;
    shop.save(20).await;
    // The receipt outlives the records too, as long as a server has it.
    rig.wipe(Node::Controller).await;
    rig.new_client().tenant(&name()).read(shop.tip.lsn, &shop.author.pages()).await.unwrap();
    await_receipts(&rig, Node::Server(0)).await;

    rig.cluster.wipe(Node::Server(0)).await.unwrap();
    rig.restart(Node::Controller).await;
    restart_with(&rig, &earlier).await;
    assert_refused(shop.tenant.state().await, "has gone back");

    accept(&rig).await.unwrap();
    rig.restart(Node::Server(0)).await;
    shop.tip = first;
    assert_restored(&rig, &mut shop).await;
}

#[tokio::test]
async fn a_name_whose_index_and_records_are_lost_is_not_created_over_its_layers() {
    let (rig, _shop, _) = scene(1).await;
    let before = layers(&rig).await;
    lose_all_and_restart_with(&rig, &nothing_under("index/")).await;
    let client = rig.new_client();
    assert_refused(client.create_tenant(&name(), &CreateTenant::default()).await, "missing");
    assert!(layers(&rig).await == before);

    client.force_delete_tenant(&name()).await.unwrap();
    assert_name_is_usable(&rig).await;
}

#[tokio::test]
async fn a_tenant_whose_index_and_records_are_lost_is_corrupt_until_the_index_is_put_back() {
    let (rig, shop, _) = scene(1).await;
    let newest = indexes(&rig).await;
    lose_all_and_restart_with(&rig, &nothing_under("index/")).await;
    assert_refused(state(&rig).await, "missing");

    newest.copy_over(&rig).await;
    await_repair(&rig).await;
    shop.assert_exact().await;
}

#[tokio::test]
async fn the_layers_of_a_later_generation_show_a_rollback_although_every_receipt_is_lost() {
    let (rig, mut shop, _) = scene(1).await;
    let first = shop.tip;
    let earlier = indexes(&rig).await;
    let earlier_layers = layers(&rig).await;
    rig.restart(Node::Server(0)).await;
    shop.save_layered().await;
    rig.cluster.kill(Node::Server(0)).await;
    earlier_layers.copy_over(&rig).await;
    let before = layers(&rig).await;
    lose_all_and_restart_with(&rig, &earlier).await;
    assert_refused(state(&rig).await, "later generation");
    assert!(layers(&rig).await == before);

    // What was given up raises no second alarm.
    accept(&rig).await.unwrap();
    lose_all_and_restart_with(&rig, &indexes(&rig).await).await;
    shop.tip = first;
    assert_restored(&rig, &mut shop).await;
}

#[tokio::test]
async fn a_stale_copy_over_the_bucket_sets_nothing_back_although_no_receipt_is_left() {
    let (rig, mut shop, _) = scene(1).await;
    let writer = shop.tenant.open_writer(WriterOptions::default()).await.unwrap();
    rig.cluster.kill(Node::Controller).await;
    let earlier = Snapshot::of(&rig, "").await;
    writer.append_all(&shop.compose(20)).await.unwrap();
    writer.flush().await.unwrap();
    drop(writer);
    rig.cluster.wipe(Node::Server(0)).await.unwrap();
    earlier.copy_over(&rig).await;
    rig.wipe(Node::Controller).await;
    rig.restart(Node::Server(0)).await;
    assert_eq!(durable(&state(&rig).await.unwrap()), shop.tip);
    shop.assert_exact().await;
}

/// All that is left is exactly what a crash just after the snapshot would have left.
#[tokio::test]
async fn a_rollback_of_which_no_trace_is_left_is_served_as_the_earlier_state() {
    let (rig, mut shop, earlier) = scene(1).await;
    lose_all_and_restart_with(&rig, &earlier).await;
    shop.tenant = rig.new_client().tenant(&name());
    shop.tip = durable(&shop.state().await);
    shop.assert_exact().await;
}

#[tokio::test]
async fn a_tombstone_that_is_put_back_denies_no_later_tenant_until_it_is_deleted_by_force() {
    let (rig, _first, _) = scene(1).await;
    rig.client.purge_tenant(&name()).await.unwrap();
    let tombstone = indexes(&rig).await;
    rig.create("shop", 0).await.save_layered().await;
    lose_all_and_restart_with(&rig, &tombstone).await;
    assert_refused(state(&rig).await, "later generation");
    assert_eq!(refusal(accept(&rig).await), ErrorCode::Invalid);
    rig.new_client().force_delete_tenant(&name()).await.unwrap();
    assert_eq!(refusal(state(&rig).await), ErrorCode::NoSuchTenant);

    rig.wipe(Node::Controller).await;
    assert_eq!(refusal(state(&rig).await), ErrorCode::NoSuchTenant);
    eventually("the layers were purged", async || layers(&rig).await.objects.is_empty()).await;
    assert_name_is_usable(&rig).await;
}

#[tokio::test]
async fn a_tombstone_that_is_put_back_over_an_undeleted_tenant_costs_it_no_layer() {
    let (rig, mut shop, _) = scene(1).await;
    rig.client.delete_tenant(&name()).await.unwrap();
    let tombstone = indexes(&rig).await;
    rig.client.undelete_tenant(&name()).await.unwrap();
    shop.tenant = rig.new_client().tenant(&name());
    shop.save_layered().await;
    let newest = indexes(&rig).await;
    lose_all_and_restart_with(&rig, &tombstone).await;
    assert_refused(state(&rig).await, "later generation");

    lose_all_and_restart_with(&rig, &newest).await;
    shop.tenant = rig.new_client().tenant(&name());
    shop.assert_exact().await;
}

#[tokio::test]
async fn an_earlier_tenant_whose_index_was_put_back_and_accepted_outlives_the_records() {
    let (rig, mut first, _) = scene(1).await;
    let newest = indexes(&rig).await;
    let objects = layers(&rig).await;
    rig.client.purge_tenant(&name()).await.unwrap();
    eventually("the layers were purged", async || layers(&rig).await.objects.is_empty()).await;
    rig.create("shop", 0).await.save_layered().await;
    rig.cluster.kill(Node::Server(0)).await;
    objects.copy_over(&rig).await;
    lose_all_and_restart_with(&rig, &newest).await;
    assert_refused(state(&rig).await, "later generation");
    accept(&rig).await.unwrap();

    lose_all_and_restart_with(&rig, &indexes(&rig).await).await;
    assert_restored(&rig, &mut first).await;
}

#[tokio::test]
async fn a_tenant_whose_keys_are_put_back_is_found_by_the_leader_that_has_denied_it() {
    let (rig, mut shop, _) = scene(1).await;
    rig.cluster.wipe(Node::Server(0)).await.unwrap();
    let everything = Snapshot::of(&rig, "").await;
    remove_the_name_and_the_records(&rig).await;
    rig.restart(Node::Server(0)).await;
    assert_eq!(refusal(state(&rig).await), ErrorCode::NoSuchTenant);

    everything.copy_over(&rig).await;
    shop.tenant = rig.new_client().tenant(&name());
    shop.assert_exact().await;
}

#[tokio::test]
async fn a_creation_that_was_refused_as_corrupt_makes_no_tenant_once_the_tombstone_is_back() {
    let (rig, _shop, earlier) = scene(1).await;
    rig.client.delete_tenant(&name()).await.unwrap();
    let tombstone = indexes(&rig).await;
    restart_with(&rig, &earlier).await;
    let created = rig.client.create_tenant(&name(), &CreateTenant::default()).await;
    assert_refused(created, "has gone back");

    restart_with(&rig, &tombstone).await;
    await_repair(&rig).await;
    assert_eq!(refusal(state(&rig).await), ErrorCode::NoSuchTenant);
}

/// The servers must be down.
async fn remove_the_name_and_the_records(rig: &Rig) {
    rig.wipe(Node::Controller).await;
    for prefix in ["index/", "indexes/", "objects/", "heat/"] {
        nothing_under(prefix).set_back(rig).await;
    }
}
