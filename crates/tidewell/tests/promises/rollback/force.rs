//! Only a forced restore or deletion gives up what the bucket has lost, and only while it is asked for.

use reqwest::redirect::Policy;
use serde_json::json;
use tidewell_emulator::{Faults, Hold, Method};
use tidewell_local::Node;
use tidewell_types::ErrorCode;

use super::{
    accept, assert_name_is_usable, assert_refused, assert_rolled_back, await_receipts, indexes,
    layers, name, nothing_under, restart_with, scene, state,
};
use crate::restore::assert_restored;
use crate::rig::{Rig, eventually, refusal};

#[tokio::test]
async fn a_forced_restore_that_lacks_a_layer_writes_nothing_and_does_not_stay_in_force() {
    let (rig, shop, earlier) = scene(1).await;
    let newest = indexes(&rig).await;
    let objects = layers(&rig).await;
    restart_with(&rig, &earlier).await;
    nothing_under("objects/").set_back(&rig).await;
    assert_refused(accept(&rig).await, "missing");
    assert!(indexes(&rig).await == earlier);

    objects.copy_over(&rig).await;
    rig.restart(Node::Server(0)).await;
    assert_rolled_back(&rig).await;
    restart_with(&rig, &newest).await;
    shop.assert_exact().await;
}

/// A forced restore reads its layers twice: before its attach, and then to copy them.
async fn remove_layers_under_a_forced_restore(is_after_attach: bool) {
    let (rig, mut shop, earlier) = scene(1).await;
    let objects = layers(&rig).await;
    restart_with(&rig, &earlier).await;
    let store = rig.store();
    let layer_reads = || Hold::before(Method::Get, "objects/");
    let first = if is_after_attach { Hold::before(Method::Put, "index/") } else { layer_reads() };
    let mut held = store.hold(first).await.unwrap();
    let (answer, ()) = tokio::join!(accept(&rig), async {
        if is_after_attach {
            store.wait_until_held(held, 1).await.unwrap();
            let attach = std::mem::replace(&mut held, store.hold(layer_reads()).await.unwrap());
            store.release(attach).await.unwrap();
        }
        store.wait_until_held(held, 1).await.unwrap();
        nothing_under("objects/").set_back(&rig).await;
        store.release(held).await.unwrap();
    });
    assert_refused(answer, "missing");

    objects.copy_over(&rig).await;
    rig.restart(Node::Server(0)).await;
    assert_refused(
        state(&rig).await,
        if is_after_attach { "history was lost" } else { "gone back" },
    );
    shop.tip = shop.model.cut(shop.tip, accept(&rig).await.unwrap().durable_lsn);
    assert_restored(&rig, &mut shop).await;
}

#[tokio::test]
async fn a_forced_restore_whose_layers_are_removed_while_it_verifies_does_not_stay_in_force() {
    remove_layers_under_a_forced_restore(false).await;
}

#[tokio::test]
async fn a_forced_restore_whose_layers_are_removed_while_it_runs_does_not_stay_in_force() {
    remove_layers_under_a_forced_restore(true).await;
}

#[tokio::test]
async fn the_repeat_of_a_forced_restore_that_has_failed_is_told_the_cause() {
    let (rig, _shop, earlier) = scene(1).await;
    restart_with(&rig, &earlier).await;
    let (store, http) = (rig.store(), reqwest::Client::builder().no_proxy().build().unwrap());
    let body = json!({"from": "index:newest", "force": true});
    let asked = http.post(rig.cluster.url() + "/v1/tenants/shop/restore").json(&body);
    let attach = store.hold(Hold::before(Method::Put, "index/")).await.unwrap();
    let (first, ()) = tokio::join!(asked.send(), async {
        store.wait_until_held(attach, 1).await.unwrap();
        nothing_under("objects/").set_back(&rig).await;
        store.release(attach).await.unwrap();
    });
    let first = first.unwrap();
    let repeat = http.post(first.url().clone()).json(&body).send().await.unwrap();
    for answer in [first, repeat] {
        let refusal = answer.text().await.unwrap();
        assert!(refusal.contains(r#""corrupt""#) && refusal.contains("missing"), "{refusal}");
    }
}

#[tokio::test]
async fn a_forced_restore_that_ended_with_its_leader_is_not_carried_out_by_its_attach() {
    let (rig, _shop, earlier) = scene(1).await;
    restart_with(&rig, &earlier).await;
    let store = rig.store();
    let attach = store.hold(Hold::before(Method::Put, "index/")).await.unwrap();
    tokio::select! {
        biased;
        ended = accept(&rig) => panic!("{ended:?}"),
        held = store.wait_until_held(attach, 1) => drop(held.unwrap()),
    }
    rig.cluster.kill(Node::Controller).await;
    store.release(attach).await.unwrap();
    rig.restart(Node::Controller).await;
    assert_eq!(refusal(state(&rig).await), ErrorCode::Corrupt);
}

#[tokio::test]
async fn a_forced_restore_succeeds_although_its_attach_takes_longer_than_a_request_may() {
    let brief =
        |it: &mut tidewell_local::Options| it.controller.args.push("--operation-ms=1500".into());
    let rig = Rig::start_with(1, brief).await;
    let mut shop = rig.create("shop", 0).await;
    let first = shop.save(20).await;
    let earlier = indexes(&rig).await;
    shop.save(20).await;
    await_receipts(&rig, Node::Server(0)).await;
    restart_with(&rig, &earlier).await;
    rig.store().set_faults(&Faults { latency_ms: 400.0, ..Faults::default() }).await.unwrap();
    accept(&rig).await.unwrap();
    rig.store().set_faults(&Faults::default()).await.unwrap();
    shop.tip = first;
    assert_restored(&rig, &mut shop).await;
}

#[tokio::test]
async fn a_late_copy_of_a_forced_restore_does_not_accept_a_later_rollback() {
    let (rig, shop, earlier) = scene(1).await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let asked = rig.cluster.url() + "/v1/tenants/shop/restore";
    let body = json!({"from": "index:newest", "force": true});
    let answer = http.post(&asked).json(&body).send().await.unwrap().error_for_status().unwrap();
    assert_eq!(state(&rig).await.unwrap().durable_lsn, shop.tip.lsn);

    restart_with(&rig, &earlier).await;
    // Whoever sent a delayed request has gone, so nobody acts on its answer.
    let gone = reqwest::Client::builder().no_proxy().redirect(Policy::none()).build().unwrap();
    for late in [asked.as_str(), answer.url().as_str()] {
        gone.post(late).json(&body).send().await.unwrap();
    }
    assert_rolled_back(&rig).await;
}

#[tokio::test]
async fn a_late_deletion_spares_a_restored_tenant_whether_it_is_forced_or_not() {
    let (rig, mut shop, earlier) = scene(1).await;
    let gone = reqwest::Client::builder().no_proxy().redirect(Policy::none()).build().unwrap();
    let abandon_deletion = async || {
        let url = rig.cluster.url() + "/v1/tenants/shop?force=true&purge=true";
        gone.delete(url).send().await.unwrap().headers()["location"].to_str().unwrap().to_owned()
    };
    let by_version = abandon_deletion().await;
    restart_with(&rig, &earlier).await;
    let by_etag = abandon_deletion().await;
    shop.tip = shop.model.cut(shop.tip, accept(&rig).await.unwrap().durable_lsn);
    for late in [by_version, by_etag] {
        assert_eq!(gone.delete(late).send().await.unwrap().status(), 409);
    }
    assert_restored(&rig, &mut shop).await;
}

#[tokio::test]
async fn a_tenant_whose_index_has_gone_back_is_deleted_only_by_force() {
    let (rig, _shop, earlier) = scene(1).await;
    restart_with(&rig, &earlier).await;
    assert_refused(rig.client.delete_tenant(&name()).await, "has gone back");
    rig.client.force_delete_tenant(&name()).await.unwrap();
    assert_name_is_usable(&rig).await;
}

#[tokio::test]
async fn force_deletes_a_tenant_that_has_come_back_in_the_term_of_its_deletion() {
    let (rig, _shop, earlier) = scene(1).await;
    rig.client.delete_tenant(&name()).await.unwrap();
    earlier.set_back(&rig).await;
    assert_rolled_back(&rig).await;
    rig.client.force_delete_tenant(&name()).await.unwrap();
    eventually("the layers were purged", async || layers(&rig).await.objects.is_empty()).await;
}

/// No route has been confirmed, so the request names no incarnation. It is made once, as with `curl -L`.
#[tokio::test]
async fn a_forced_deletion_does_not_put_an_index_that_has_gone_back_into_service() {
    let (rig, _shop, earlier) = scene(1).await;
    super::notes::keep_only_the_note(&rig).await;
    restart_with(&rig, &earlier).await;
    assert_rolled_back(&rig).await;
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let url = format!("{}/v1/tenants/shop?force=true", rig.cluster.url());
    let answer = http.delete(url).send().await.unwrap().text().await.unwrap();
    let state = state(&rig).await;
    assert!(state.is_err(), "it is served without its durable log, after {answer}");
    assert_eq!(refusal(state), ErrorCode::NoSuchTenant);
    eventually("the layers were purged", async || layers(&rig).await.objects.is_empty()).await;
    assert_name_is_usable(&rig).await;
}

#[tokio::test]
async fn two_forced_restores_with_a_deletion_between_them_raise_no_later_alarm() {
    let (rig, mut shop, earlier) = scene(1).await;
    restart_with(&rig, &earlier).await;
    accept(&rig).await.unwrap();
    let restored = indexes(&rig).await;
    rig.new_client().delete_tenant(&name()).await.unwrap();
    restart_with(&rig, &restored).await;
    assert_rolled_back(&rig).await;
    shop.tip = shop.model.cut(shop.tip, accept(&rig).await.unwrap().durable_lsn);
    rig.restart(Node::Controller).await;
    rig.restart(Node::Server(0)).await;
    assert_restored(&rig, &mut shop).await;
}

#[tokio::test]
async fn a_forced_restore_passes_over_an_unreadable_head_and_knows_a_mistyped_name() {
    let (rig, mut shop, _) = scene(1).await;
    let readable = shop.tip;
    shop.save(20).await;
    rig.cluster.kill(Node::Server(0)).await;
    rig.damage_head("shop").await;
    rig.restart(Node::Server(0)).await;
    accept(&rig).await.unwrap();
    shop.tip = readable;
    assert_restored(&rig, &mut shop).await;
    let mistyped = rig.client.restore_tenant(&"shpo".parse().unwrap(), "index:newest", true).await;
    assert_eq!(refusal(mistyped), ErrorCode::NoSuchTenant);
}
