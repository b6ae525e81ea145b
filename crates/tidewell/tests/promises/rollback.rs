//! An index that has gone back, or has gone, is an error, and what it no longer names is kept.

use std::fs;

use bytes::Bytes;
use reqwest::redirect::Policy;
use rustix::fs::{CWD, Mode, mkfifoat};
use tidewell_client::WriterOptions;
use tidewell_emulator::{Hold, Method};
use tidewell_index::keys;
use tidewell_local::Node;
use tidewell_protocol::http::CreateTenant;
use tidewell_types::{Error, ErrorCode, Lsn, dated_origin};

use crate::rig::{Rig, Subject, await_note, durable, eventually, refusal};

const INDEX: &str = "indexes/shop";

async fn index(rig: &Rig) -> Bytes {
    rig.store().get(INDEX).await.unwrap().unwrap()
}

async fn layers(rig: &Rig) -> Vec<(String, Option<Bytes>)> {
    let mut layers = Vec::new();
    for object in rig.store().list("objects/").await.unwrap() {
        layers.push((object.key.clone(), rig.store().get(&object.key).await.unwrap()));
    }
    layers
}

/// As a restore does that also removes every key which the backup lacks.
async fn lose_markers(rig: &Rig) {
    for marker in rig.store().list("floors/").await.unwrap() {
        rig.store().delete(&marker.key).await.unwrap();
    }
}

async fn await_floors(rig: &Rig, node: Node) {
    let are_reported = async || {
        let metrics = rig.cluster.get(node, "/metrics").await.unwrap();
        let mut counts = metrics.lines().filter(|it| it.starts_with("tidewell_store_unreported"));
        counts.all(|line| line.ends_with(" 0"))
    };
    eventually("the controller heard of every commit", are_reported).await;
}

#[track_caller]
fn assert_refused<T>(outcome: Result<T, Error>, words: &str) {
    let error = outcome.map(drop).expect_err("it was served");
    assert!(error.code == ErrorCode::Corrupt && error.message.contains(words), "{error}");
}

/// A tenant on server 0, and a version of its index that lacks its latest durable log.
async fn scene(servers: u32) -> (Rig, Subject, Bytes) {
    let rig = Rig::start(servers).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save(20).await;
    let earlier = index(&rig).await;
    shop.save(20).await;
    (rig, shop, earlier)
}

#[tokio::test]
async fn an_index_that_is_rolled_back_under_its_owner_is_refused_until_it_is_put_back() {
    let (rig, shop, earlier) = scene(1).await;
    let (newest, before, owner) = (index(&rig).await, layers(&rig).await, shop.owner().await);
    rig.store().put(INDEX, earlier.clone()).await.unwrap();
    // The commit finds that the index has changed.
    _ = shop.tenant.raise_horizon(Lsn(1)).await;
    assert_refused(shop.tenant.sweep().await, "has gone back");
    assert!(owner.read(shop.tip.lsn, &shop.author.pages()).await.is_err());
    assert_eq!((index(&rig).await, layers(&rig).await), (earlier, before));

    rig.store().put(INDEX, newest).await.unwrap();
    rig.restart(Node::Server(0)).await;
    shop.assert_exact().await;
}

#[tokio::test]
async fn an_index_that_is_rolled_back_while_everything_is_down_is_refused_until_that_is_accepted() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let (first, earlier) = (shop.save(20).await, index(&rig).await);
    shop.save(20).await;
    await_floors(&rig, Node::Server(0)).await;
    // The floor outlives the records too, as long as a server has it.
    rig.wipe(Node::Controller).await;
    let fresh = rig.new_client().tenant(shop.tenant.name());
    fresh.read(shop.tip.lsn, &shop.author.pages()).await.unwrap();
    await_floors(&rig, Node::Server(0)).await;

    rig.cluster.wipe(Node::Server(0)).await.unwrap();
    rig.store().put(INDEX, earlier).await.unwrap();
    lose_markers(&rig).await;
    rig.restart(Node::Controller).await;
    rig.restart(Node::Server(0)).await;
    assert_refused(shop.tenant.state().await, "has gone back");

    rig.client.accept_rollback(shop.tenant.name()).await.unwrap();
    assert_eq!(durable(&shop.state().await), first);
    shop.tip = first;
    shop.save(20).await;
    rig.restart(Node::Server(0)).await;
    shop.assert_exact().await;
}

#[tokio::test]
async fn an_acceptance_that_was_refused_does_not_hold_for_an_index_that_is_put_back_later() {
    let (rig, shop, earlier) = scene(1).await;
    rig.cluster.kill(Node::Server(0)).await;
    rig.store().put(INDEX, Bytes::from("damaged ".repeat(20))).await.unwrap();
    rig.restart(Node::Server(0)).await;
    assert_eq!(refusal(rig.client.accept_rollback(shop.tenant.name()).await), ErrorCode::Corrupt);

    rig.cluster.kill(Node::Server(0)).await;
    rig.store().put(INDEX, earlier).await.unwrap();
    rig.restart(Node::Server(0)).await;
    assert_rolled_back(&rig).await;
}

#[tokio::test]
async fn an_acceptance_that_ended_with_its_leader_is_not_carried_out_by_the_attach_that_it_began() {
    let (rig, shop, earlier) = scene(1).await;
    rig.cluster.kill(Node::Server(0)).await;
    rig.store().put(INDEX, Bytes::from("damaged ".repeat(20))).await.unwrap();
    rig.restart(Node::Server(0)).await;
    assert_eq!(refusal(shop.tenant.state().await), ErrorCode::Corrupt);

    let store = rig.store();
    let read = store.hold(Hold::before(Method::Get, INDEX)).await.unwrap();
    tokio::select! {
        biased;
        ended = rig.client.accept_rollback(shop.tenant.name()) => panic!("{ended:?}"),
        held = store.wait_until_held(read, 1) => drop(held.unwrap()),
    }
    rig.cluster.kill(Node::Controller).await;
    store.put(INDEX, earlier.clone()).await.unwrap();
    store.release(read).await.unwrap();
    rig.restart(Node::Controller).await;
    assert_rolled_back(&rig).await;
    assert_eq!(index(&rig).await, earlier);
}

#[tokio::test]
async fn a_late_copy_of_an_acceptance_does_not_accept_a_later_rollback() {
    let (rig, shop, earlier) = scene(1).await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let asked = rig.cluster.url() + "/v1/tenants/shop/accept-rollback";
    let answer = http.post(&asked).send().await.unwrap().error_for_status().unwrap();
    assert_eq!(durable(&shop.state().await), shop.tip);

    rig.cluster.kill(Node::Server(0)).await;
    rig.store().put(INDEX, earlier).await.unwrap();
    rig.restart(Node::Server(0)).await;
    // Whoever sent a delayed request has gone, so nobody acts on its answer.
    let gone = reqwest::Client::builder().no_proxy().redirect(Policy::none()).build().unwrap();
    for late in [asked.as_str(), answer.url().as_str()] {
        gone.post(late).send().await.unwrap();
    }
    assert_rolled_back(&rig).await;
}

#[tokio::test]
async fn a_tenant_whose_index_has_gone_back_is_deleted_only_by_force() {
    let (rig, shop, earlier) = scene(1).await;
    await_floors(&rig, Node::Server(0)).await;
    rig.cluster.kill(Node::Server(0)).await;
    rig.store().put(INDEX, earlier).await.unwrap();
    rig.restart(Node::Server(0)).await;
    assert_refused(rig.client.delete_tenant(shop.tenant.name()).await, "has gone back");
    rig.client.force_delete_tenant(shop.tenant.name()).await.unwrap();
    let mut next = rig.create("shop", 0).await;
    next.save(10).await;
    next.assert_exact().await;
}

/// No route has been confirmed, so the request names no incarnation. It is made once, as with `curl -L`.
#[tokio::test]
async fn a_forced_deletion_does_not_put_an_index_that_has_gone_back_into_service() {
    let (rig, shop, earlier) = scene(1).await;
    lose_all_and_restore(&rig, Some(earlier)).await;
    let state = async || rig.new_client().tenant(shop.tenant.name()).state().await;
    assert_refused(state().await, "has gone back");
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let url = format!("{}/v1/tenants/shop?force=true", rig.cluster.url());
    let answer = http.delete(url).send().await.unwrap().text().await.unwrap();
    let state = state().await;
    assert!(state.is_err(), "it is served without its durable log, after {answer}");
    assert_eq!(refusal(state), ErrorCode::NoSuchTenant);
    eventually("the layers were purged", async || layers(&rig).await.is_empty()).await;
    rig.create("shop", 0).await.save(10).await;
}

#[tokio::test]
async fn a_name_whose_index_and_records_are_lost_is_not_created_over_its_layers() {
    let (rig, shop, _) = scene(1).await;
    let before = layers(&rig).await;
    rig.cluster.wipe(Node::Server(0)).await.unwrap();
    rig.wipe(Node::Controller).await;
    assert!(rig.store().delete(INDEX).await.unwrap());
    rig.restart(Node::Server(0)).await;
    let (client, name) = (rig.new_client(), shop.tenant.name());
    assert_refused(client.create_tenant(name, &CreateTenant::default()).await, "is missing");
    assert_eq!(layers(&rig).await, before);

    client.force_delete_tenant(name).await.unwrap();
    let mut next = rig.create("shop", 0).await;
    next.save(10).await;
    next.assert_exact().await;
}

/// Loses every process's state, and changes the index while they are down. `None` removes it.
async fn lose_all_and_restore(rig: &Rig, index: Option<Bytes>) {
    rig.cluster.wipe(Node::Server(0)).await.unwrap();
    rig.wipe(Node::Controller).await;
    match index {
        Some(index) => rig.store().put(INDEX, index).await.map(drop).unwrap(),
        None => assert!(rig.store().delete(INDEX).await.unwrap()),
    }
    rig.restart(Node::Server(0)).await;
}

#[tokio::test]
async fn a_tenant_whose_index_and_records_are_lost_is_corrupt_until_the_index_is_put_back() {
    let (rig, shop, _) = scene(1).await;
    let newest = index(&rig).await;
    lose_all_and_restore(&rig, None).await;
    let fresh = rig.new_client().tenant(shop.tenant.name());
    assert_refused(fresh.state().await, "is missing");

    rig.store().put(INDEX, newest).await.unwrap();
    rig.restart(Node::Server(0)).await;
    shop.assert_exact().await;
}

#[tokio::test]
async fn the_layers_of_a_later_generation_show_a_rollback_although_every_floor_is_lost() {
    let (rig, mut shop, _) = scene(1).await;
    let (first, earlier) = (shop.tip, index(&rig).await);
    rig.restart(Node::Server(0)).await;
    shop.save(20).await;
    let before = layers(&rig).await;
    lose_markers(&rig).await;
    lose_all_and_restore(&rig, Some(earlier)).await;
    let (client, name) = (rig.new_client(), shop.tenant.name());
    assert_refused(client.tenant(name).state().await, "has gone back");
    assert_eq!(layers(&rig).await, before);

    // The new generation is above those that have written objects, and so overwrites none.
    client.accept_rollback(name).await.unwrap();
    let state = client.tenant(name).state().await.unwrap();
    assert_eq!((durable(&state), state.generation.0), (first, 4));
}

#[tokio::test]
async fn a_tombstone_that_is_put_back_denies_no_later_tenant_until_that_is_accepted() {
    let (rig, first, _) = scene(1).await;
    let name = first.tenant.name();
    rig.client.delete_tenant(name).await.unwrap();
    let tombstone = index(&rig).await;
    rig.create("shop", 0).await.save(20).await;
    lose_all_and_restore(&rig, Some(tombstone)).await;
    let client = rig.new_client();
    assert_refused(client.tenant(name).state().await, "has gone back");

    client.accept_rollback(name).await.unwrap();
    assert_eq!(refusal(client.tenant(name).state().await), ErrorCode::NoSuchTenant);
    let mut next = rig.create("shop", 0).await;
    next.save(10).await;
    next.assert_exact().await;
}

#[tokio::test]
async fn a_tenant_under_a_tombstone_that_was_put_back_stays_deleted_once_it_is_deleted_by_force() {
    let (rig, first, _) = scene(1).await;
    let name = first.tenant.name();
    rig.client.delete_tenant(name).await.unwrap();
    let tombstone = index(&rig).await;
    rig.create("shop", 0).await.save(20).await;
    lose_all_and_restore(&rig, Some(tombstone)).await;
    let client = rig.new_client();
    assert_refused(client.tenant(name).state().await, "has gone back");
    client.force_delete_tenant(name).await.unwrap();

    rig.wipe(Node::Controller).await;
    assert_eq!(refusal(rig.new_client().tenant(name).state().await), ErrorCode::NoSuchTenant);
    eventually("the layers were purged", async || layers(&rig).await.is_empty()).await;
    rig.create("shop", 0).await.save(10).await;
}

/// Deletes the tenant, puts it back from a backup, and saves more log. Returns its tombstone.
async fn delete_and_undelete(rig: &Rig, shop: &mut Subject) -> Bytes {
    let (name, root, objects) = (shop.tenant.name().clone(), index(rig).await, layers(rig).await);
    rig.client.delete_tenant(&name).await.unwrap();
    // The markers go after the layers.
    let is_purged = async || rig.store().list("floors/shop/1-").await.unwrap().is_empty();
    eventually("the tenant was purged", is_purged).await;
    let tombstone = index(rig).await;
    rig.store().put(INDEX, root).await.unwrap();
    for (key, body) in objects {
        rig.store().put(&key, body.unwrap()).await.unwrap();
    }
    rig.client.accept_rollback(&name).await.unwrap();
    shop.tenant = rig.new_client().tenant(&name);
    shop.save(20).await;
    tombstone
}

#[tokio::test]
async fn a_tombstone_that_is_put_back_over_an_undeleted_tenant_costs_it_no_layer() {
    let (rig, mut shop, _) = scene(1).await;
    let tombstone = delete_and_undelete(&rig, &mut shop).await;
    let newest = index(&rig).await;
    lose_all_and_restore(&rig, Some(tombstone)).await;
    assert_refused(rig.new_client().tenant(shop.tenant.name()).state().await, "has gone back");

    lose_all_and_restore(&rig, Some(newest)).await;
    shop.tenant = rig.new_client().tenant(shop.tenant.name());
    shop.assert_exact().await;
}

#[tokio::test]
async fn accepting_a_rollback_to_a_tombstone_reports_success() {
    let (rig, mut shop, _) = scene(1).await;
    let tombstone = delete_and_undelete(&rig, &mut shop).await;
    lose_all_and_restore(&rig, Some(tombstone)).await;
    let (client, name) = (rig.new_client(), shop.tenant.name());
    assert_refused(client.tenant(name).state().await, "has gone back");
    let answer = client.accept_rollback(name).await;
    assert_eq!(refusal(rig.new_client().tenant(name).state().await), ErrorCode::NoSuchTenant);
    answer.expect("the acceptance took effect, but reported a failure");
    let mistyped = "shpo".parse().unwrap();
    assert_eq!(refusal(client.accept_rollback(&mistyped).await), ErrorCode::NoSuchTenant);
}

#[tokio::test]
async fn a_tombstone_that_was_put_back_and_accepted_raises_no_second_alarm() {
    let (rig, mut shop, _) = scene(1).await;
    let tombstone = delete_and_undelete(&rig, &mut shop).await;
    lose_all_and_restore(&rig, Some(tombstone)).await;
    let name = shop.tenant.name();
    assert_refused(rig.new_client().tenant(name).state().await, "has gone back");
    rig.new_client().accept_rollback(name).await.unwrap();
    assert_eq!(refusal(rig.new_client().tenant(name).state().await), ErrorCode::NoSuchTenant);

    rig.wipe(Node::Controller).await;
    assert_eq!(refusal(rig.new_client().tenant(name).state().await), ErrorCode::NoSuchTenant);
    eventually("the layers were purged", async || layers(&rig).await.is_empty()).await;
}

#[tokio::test]
async fn the_owners_directory_shows_a_rollback_of_the_whole_bucket_to_a_tombstone() {
    let (rig, first, _) = scene(1).await;
    let name = first.tenant.name();
    rig.client.delete_tenant(name).await.unwrap();
    let tombstone = index(&rig).await;
    rig.create("shop", 0).await;
    await_note(&rig.cluster, Node::Server(0), "floors/shop/3-0").await;
    rig.cluster.kill(Node::Server(0)).await;
    rig.wipe(Node::Controller).await;
    rig.store().put(INDEX, tombstone).await.unwrap();
    lose_markers(&rig).await;
    rig.restart(Node::Server(0)).await;
    await_floors(&rig, Node::Server(0)).await;
    assert_refused(rig.new_client().tenant(name).state().await, "has gone back");
}

#[tokio::test]
async fn an_earlier_tenant_whose_index_was_put_back_and_accepted_outlives_the_records() {
    let (rig, mut first, _) = scene(1).await;
    let (name, newest) = (first.tenant.name().clone(), index(&rig).await);
    let objects = layers(&rig).await;
    rig.client.delete_tenant(&name).await.unwrap();
    eventually("the layers were purged", async || layers(&rig).await.is_empty()).await;
    rig.create("shop", 0).await.save(20).await;
    rig.cluster.kill(Node::Server(0)).await;
    rig.cluster.kill(Node::Controller).await;
    for (key, body) in objects {
        rig.store().put(&key, body.unwrap()).await.unwrap();
    }
    lose_all_and_restore(&rig, Some(newest)).await;
    let client = rig.new_client();
    assert_refused(client.tenant(&name).state().await, "has gone back");
    client.accept_rollback(&name).await.unwrap();

    lose_all_and_restore(&rig, Some(index(&rig).await)).await;
    first.tenant = rig.new_client().tenant(&name);
    assert_eq!(durable(&first.state().await), first.tip);
    first.assert_exact().await;
}

#[tokio::test]
async fn a_rollback_within_one_generation_is_refused_although_every_floor_is_lost() {
    let (rig, mut shop, earlier) = scene(1).await;
    let before = layers(&rig).await;
    lose_all_and_restore(&rig, Some(earlier)).await;
    let (client, name) = (rig.new_client(), shop.tenant.name().clone());
    assert_refused(client.tenant(&name).state().await, "has gone back");
    assert_eq!(layers(&rig).await, before);

    // The markers of what was given up raise no second alarm.
    client.accept_rollback(&name).await.unwrap();
    shop.tip = durable(&client.tenant(&name).state().await.unwrap());
    lose_all_and_restore(&rig, Some(index(&rig).await)).await;
    shop.tenant = rig.new_client().tenant(&name);
    shop.assert_exact().await;
}

#[tokio::test]
async fn a_rollback_of_commits_that_were_never_reported_is_refused() {
    let (rig, mut shop, _) = scene(1).await;
    let writer = shop.tenant.open_writer(WriterOptions::default()).await.unwrap();
    rig.cluster.kill(Node::Controller).await;
    // Only now is it certain that the controller has heard of no later commit.
    let earlier = index(&rig).await;
    writer.append_all(&shop.compose(20)).await.unwrap();
    writer.flush().await.unwrap();
    drop(writer);
    rig.cluster.wipe(Node::Server(0)).await.unwrap();
    rig.store().put(INDEX, earlier).await.unwrap();
    rig.restart(Node::Controller).await;
    rig.restart(Node::Server(0)).await;
    assert_refused(rig.new_client().tenant(shop.tenant.name()).state().await, "has gone back");
}

#[tokio::test]
async fn the_owners_directory_shows_a_rollback_of_the_whole_bucket_although_the_records_are_lost() {
    roll_back_all_but_the_directory(false).await;
}

#[tokio::test]
async fn the_owners_directory_shows_a_rollback_to_a_backup_that_has_the_names_origin() {
    roll_back_all_but_the_directory(true).await;
}

async fn roll_back_all_but_the_directory(has_origin: bool) {
    let (rig, shop, earlier) = scene(1).await;
    let markers = rig.store().list("floors/").await.unwrap();
    await_note(&rig.cluster, Node::Server(0), &markers.last().unwrap().key).await;
    rig.cluster.kill(Node::Server(0)).await;
    rig.wipe(Node::Controller).await;
    rig.store().put(INDEX, earlier).await.unwrap();
    lose_markers(&rig).await;
    if has_origin {
        let origin = markers.iter().find(|it| it.key.contains("origin")).unwrap();
        rig.store().put(&origin.key, Bytes::from("\n")).await.unwrap();
    }
    rig.restart(Node::Server(0)).await;
    let (client, name) = (rig.new_client(), shop.tenant.name());
    assert_refused(client.tenant(name).state().await, "has gone back");

    client.accept_rollback(name).await.unwrap();
    rig.restart(Node::Server(0)).await;
    client.tenant(name).state().await.unwrap();
}

/// Server 1 attaches the old index in a later generation than the note's, and may save past the note.
#[tokio::test]
async fn the_owners_directory_shows_a_rollback_although_another_server_has_attached_first() {
    for saves_meanwhile in [0, 3] {
        let (rig, mut shop, _) = scene(2).await;
        let (first, earlier) = (shop.tip, index(&rig).await);
        let kept = rig.store().list("floors/").await.unwrap();
        shop.save(20).await;
        shop.save(20).await;
        shop.save(20).await;
        let markers = rig.store().list("floors/").await.unwrap();
        let newest = markers.iter().max_by_key(|it| keys::parse_floor(&it.key)).unwrap();
        await_note(&rig.cluster, Node::Server(0), &newest.key).await;
        rig.cluster.kill(Node::Server(0)).await;
        rig.cluster.kill(Node::Server(1)).await;
        rig.wipe(Node::Controller).await;
        rig.store().put(INDEX, earlier).await.unwrap();
        for marker in rig.store().list("floors/").await.unwrap() {
            if kept.iter().all(|it| it.key != marker.key) {
                rig.store().delete(&marker.key).await.unwrap();
            }
        }
        rig.restart(Node::Server(1)).await;
        let name = shop.tenant.name().clone();
        (shop.tenant, shop.tip) = (rig.new_client().tenant(&name), first);
        assert_eq!(durable(&shop.state().await), first);
        await_floors(&rig, Node::Server(1)).await;
        for _ in 0..saves_meanwhile {
            shop.save(20).await;
        }
        rig.restart(Node::Server(0)).await;
        await_floors(&rig, Node::Server(0)).await;
        assert_rolled_back(&rig).await;

        // Server 0 repeats its note to the next leader, which knows of no acceptance.
        rig.new_client().accept_rollback(&name).await.unwrap();
        await_floors(&rig, Node::Server(1)).await;
        rig.restart(Node::Controller).await;
        shop.tenant = rig.new_client().tenant(&name);
        shop.save(20).await;
        shop.assert_exact().await;
    }
}

/// Of the two servers, only server 1 is started again.
async fn remove_the_name_and_the_records(rig: &Rig) {
    rig.cluster.kill(Node::Server(0)).await;
    rig.cluster.kill(Node::Server(1)).await;
    rig.wipe(Node::Controller).await;
    for object in rig.store().list("").await.unwrap().iter().filter(|it| it.key.contains("/shop")) {
        rig.store().delete(&object.key).await.unwrap();
    }
    rig.restart(Node::Server(1)).await;
}

/// The former owner comes back with its note, before or after the name has been created again.
async fn create_a_name_that_a_restore_has_removed(comes_back_late: bool) {
    let (rig, _shop, _) = scene(2).await;
    let markers = rig.store().list("floors/").await.unwrap();
    await_note(&rig.cluster, Node::Server(0), &markers.last().unwrap().key).await;
    remove_the_name_and_the_records(&rig).await;
    if comes_back_late {
        rig.create("shop", 1).await;
    }
    rig.restart(Node::Server(0)).await;
    await_floors(&rig, Node::Server(0)).await;
    let new = rig.create("shop", 1).await;
    rig.migrate(&new, 0, true).await;
    rig.new_client().tenant(new.tenant.name()).state().await.unwrap();
}

#[tokio::test]
async fn a_note_does_not_refuse_a_new_tenant_under_a_name_that_a_restore_has_removed() {
    create_a_name_that_a_restore_has_removed(false).await;
}

/// Both tenants are incarnation 1, so only their origins tell them apart.
#[tokio::test]
async fn a_note_that_comes_back_late_does_not_refuse_a_new_tenant_either() {
    create_a_name_that_a_restore_has_removed(true).await;
}

/// The note's floor is the highest, and says nothing of the new tenant.
#[tokio::test]
async fn a_late_note_does_not_hide_a_rollback_of_the_new_tenant() {
    assert_rolled_back(&roll_back_a_new_tenant_beside_a_late_note(true).await).await;
}

#[tokio::test]
async fn a_late_note_does_not_hide_a_rollback_that_came_before_it() {
    let rig = roll_back_a_new_tenant_beside_a_late_note(false).await;
    assert_rolled_back(&rig).await;

    // Only the saved record has the tenant's own floor now.
    rig.cluster.wipe(Node::Server(0)).await.unwrap();
    rig.cluster.wipe(Node::Server(1)).await.unwrap();
    for node in [Node::Controller, Node::Server(0), Node::Server(1)] {
        rig.restart(node).await;
    }
    assert_rolled_back(&rig).await;
    let (client, name) = (rig.new_client(), "shop".parse().unwrap());
    client.accept_rollback(&name).await.unwrap();
    rig.restart(Node::Server(1)).await;
    client.tenant(&name).state().await.unwrap();
}

#[tokio::test]
async fn a_late_note_does_not_keep_force_from_deleting_a_tenant_that_has_gone_back() {
    let rig = roll_back_a_new_tenant_beside_a_late_note(false).await;
    assert_rolled_back(&rig).await;
    rig.new_client().force_delete_tenant(&"shop".parse().unwrap()).await.unwrap();
    let mut next = rig.create("shop", 0).await;
    next.save(10).await;
    next.assert_exact().await;
}

async fn assert_rolled_back(rig: &Rig) {
    let state = rig.new_client().tenant(&"shop".parse().unwrap()).state().await;
    assert_refused(state, "has gone back");
}

async fn roll_back_a_new_tenant_beside_a_late_note(note_comes_first: bool) -> Rig {
    let (rig, shop, _) = scene(2).await;
    rig.migrate(&shop, 1, false).await;
    rig.migrate(&shop, 0, false).await;
    let note = || fs::read_to_string(rig.cluster.dir_of(Node::Server(0)).join("note"));
    eventually("the move was noted", async || note().is_ok_and(|it| it.contains("shop/3-"))).await;
    remove_the_name_and_the_records(&rig).await;
    let mut new = rig.create("shop", 1).await;
    new.save(20).await;
    let earlier = index(&rig).await;
    if note_comes_first {
        rig.restart(Node::Server(0)).await;
        await_floors(&rig, Node::Server(0)).await;
    }
    let (client, name) = (rig.new_client(), shop.tenant.name());
    client.tenant(name).state().await.unwrap();
    new.save(20).await;
    await_floors(&rig, Node::Server(1)).await;

    rig.cluster.kill(Node::Server(0)).await;
    rig.cluster.kill(Node::Server(1)).await;
    rig.store().put(INDEX, earlier).await.unwrap();
    let markers = rig.store().list("floors/").await.unwrap();
    for marker in markers.iter().filter(|it| !it.key.contains("origin")) {
        rig.store().delete(&marker.key).await.unwrap();
    }
    if !note_comes_first {
        rig.restart(Node::Server(0)).await;
        await_floors(&rig, Node::Server(0)).await;
    }
    rig.restart(Node::Server(1)).await;
    rig
}

/// The first tenant has got further than the second, and has its incarnation. Only the records are left
/// to say that the name has had a later origin.
#[tokio::test]
async fn a_second_restore_that_brings_an_earlier_tenant_back_is_refused_until_that_is_accepted() {
    let (rig, mut first, _) = scene(2).await;
    rig.migrate(&first, 1, false).await;
    rig.migrate(&first, 0, false).await;
    let (mut backup, name) = (layers(&rig).await, first.tenant.name().clone());
    backup.push((INDEX.into(), Some(index(&rig).await)));
    let long_ago = format!("floors/shop/0-origin-{}", dated_origin(1_700_000_000, 5));
    backup.push((long_ago, Some(Bytes::from("\n"))));
    rig.cluster.wipe(Node::Server(1)).await.unwrap();
    remove_the_name_and_the_records(&rig).await;
    rig.create("shop", 1).await.save(20).await;
    await_floors(&rig, Node::Server(1)).await;

    rig.cluster.wipe(Node::Server(1)).await.unwrap();
    lose_markers(&rig).await;
    for (key, body) in backup {
        rig.store().put(&key, body.unwrap()).await.unwrap();
    }
    rig.restart(Node::Controller).await;
    rig.restart(Node::Server(1)).await;
    assert_rolled_back(&rig).await;

    let client = rig.new_client();
    client.accept_rollback(&name).await.unwrap();
    rig.restart(Node::Server(1)).await;
    first.tenant = client.tenant(&name);
    first.assert_exact().await;
}

#[tokio::test]
async fn an_earlier_tenant_that_is_copied_over_a_new_one_is_refused_until_that_is_accepted() {
    let (rig, mut first, _) = scene(2).await;
    rig.migrate(&first, 1, false).await;
    rig.migrate(&first, 0, false).await;
    rig.cluster.wipe(Node::Server(0)).await.unwrap();
    rig.cluster.wipe(Node::Server(1)).await.unwrap();
    let (mut backup, name) = (Vec::new(), first.tenant.name().clone());
    for object in rig.store().list("").await.unwrap().iter().filter(|it| it.key.contains("/shop")) {
        backup.push((object.key.clone(), rig.store().get(&object.key).await.unwrap()));
    }
    remove_the_name_and_the_records(&rig).await;
    rig.create("shop", 1).await.save(20).await;

    rig.cluster.wipe(Node::Server(1)).await.unwrap();
    for (key, body) in backup {
        rig.store().put(&key, body.unwrap_or_default()).await.unwrap();
    }
    rig.wipe(Node::Controller).await;
    rig.restart(Node::Server(1)).await;
    assert_rolled_back(&rig).await;

    let client = rig.new_client();
    client.accept_rollback(&name).await.unwrap();
    rig.restart(Node::Server(1)).await;
    first.tenant = client.tenant(&name);
    first.assert_exact().await;
}

#[tokio::test]
async fn a_server_that_could_not_lock_its_directory_leaves_no_note_there() {
    let rig = Rig::start(1).await;
    let dir = rig.cluster.dir_of(Node::Server(0));
    rig.cluster.wipe(Node::Server(0)).await.unwrap();
    fs::create_dir_all(dir.join("lock")).unwrap();
    rig.restart(Node::Server(0)).await;
    rig.create("shop", 0).await.save(20).await;
    assert!(!dir.join("note").exists());
}

/// Opening a pipe that has no other end takes for ever, as on a disk that hangs.
#[tokio::test]
async fn a_note_that_hangs_holds_up_no_start_no_commit_and_no_stop() {
    let (rig, mut shop, _) = scene(1).await;
    let node = Node::Server(0);
    rig.cluster.wipe(node).await.unwrap();
    fs::create_dir_all(rig.cluster.dir_of(node)).unwrap();
    for name in ["note", "note.new"] {
        mkfifoat(CWD, rig.cluster.dir_of(node).join(name), Mode::RUSR | Mode::WUSR).unwrap();
    }
    rig.restart(node).await;
    shop.save(20).await;
    await_floors(&rig, node).await;
    let stopped = tokio::join!(biased; rig.cluster.ended(node), rig.cluster.stop(node)).0;
    assert_eq!(stopped, "exit status 0");
}

/// Given up: all that is left is exactly what a crash just after the backup would have left.
#[tokio::test]
#[should_panic(expected = "it was served")]
async fn a_rollback_of_the_whole_bucket_is_refused_although_every_floor_is_lost() {
    let (rig, shop, earlier) = scene(1).await;
    lose_markers(&rig).await;
    lose_all_and_restore(&rig, Some(earlier)).await;
    assert_refused(rig.new_client().tenant(shop.tenant.name()).state().await, "has gone back");
}
