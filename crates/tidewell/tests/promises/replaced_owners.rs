//! Once a new owner has answered, or a deletion has been confirmed, no earlier owner answers a
//! request that is sent afterwards, whether or not anybody tells it.

use std::time::Duration;

use tidewell_client::Tenant;
use tidewell_emulator::{Hold, Method};
use tidewell_local::Node;
use tidewell_protocol::http::RouteAnswer;
use tidewell_types::{ErrorCode, Lsn, PageNo, SERVING_LEASE, ServerId};
use tokio::time::sleep;

use crate::backup::{back_up, confirmed_route, restore};
use crate::rig::{A_MOMENT, Rig, Subject, eventually, outage, refusal};

/// In the first the old owner is told, and in the second it is not.
async fn both_rigs() -> [Rig; 2] {
    tokio::join!(Rig::start(2), Rig::start_with_untold_owner(2, |_| {})).into()
}

/// A tenant that server 1 has taken over, a handle whose route still leads to server 0, and a
/// position below the tip that the handle has read.
async fn moved_by_force(rig: &Rig) -> (Subject, Tenant, Lsn) {
    let mut shop = rig.create("shop", 0).await;
    let early = shop.save(10).await.lsn;
    shop.save(10).await;
    let handle = rig.new_client().tenant(shop.tenant.name());
    handle.read_page(early, PageNo(0)).await.unwrap();
    rig.migrate(&shop, 1, true).await;
    (shop, handle, early)
}

#[tokio::test]
async fn an_old_handle_is_refused_below_the_new_owners_horizon() {
    for rig in both_rigs().await {
        let (shop, handle, early) = moved_by_force(&rig).await;
        shop.tenant.raise_horizon(shop.tip.lsn).await.unwrap();
        assert_eq!(refusal(handle.read_page(early, PageNo(0)).await), ErrorCode::BelowHorizon);
    }
}

#[tokio::test]
async fn an_old_handle_is_refused_once_its_tenant_is_deleted() {
    for rig in both_rigs().await {
        let (shop, handle, early) = moved_by_force(&rig).await;
        rig.client.delete_tenant(shop.tenant.name()).await.unwrap();
        assert_eq!(refusal(handle.read_page(early, PageNo(0)).await), ErrorCode::NoSuchTenant);
    }
}

#[tokio::test]
async fn an_owner_that_hears_from_no_controller_learns_from_the_index_that_it_was_replaced() {
    let rig = Rig::start_with_untold_owner(2, |_| {}).await;
    let mut shop = rig.create("shop", 0).await;
    let (saved, old) = (shop.save(10).await.lsn, shop.owner().await);
    rig.migrate(&shop, 1, true).await;
    rig.cluster.kill(Node::Controller).await;
    assert_eq!(refusal(old.read(saved, &[PageNo(0)]).await), ErrorCode::Moved);
}

#[tokio::test]
async fn an_owner_that_cannot_learn_that_it_was_replaced_answers_nothing() {
    let rig = Rig::start_with_untold_owner(2, |_| {}).await;
    let mut shop = rig.create("shop", 0).await;
    let (saved, old) = (shop.save(10).await, shop.owner().await.waiting(A_MOMENT));
    old.read(saved.lsn, &[PageNo(0)]).await.unwrap();
    rig.store().set_faults_for("server-0", &outage()).await.unwrap();
    rig.migrate(&shop, 1, true).await;

    let (url, entries) = (rig.cluster.url_of(Node::Server(0)), shop.compose(1));
    let (read, appended, shown) = tokio::join!(
        old.read(saved.lsn, &[PageNo(0)]),
        old.append(saved, &entries),
        reqwest::get(format!("{url}/v1/tenants/shop?wait_ms=0")),
    );
    assert_eq!([refusal(read), refusal(appended)], [ErrorCode::Unavailable; 2]);
    assert_eq!(shown.unwrap().status(), 503);
}

#[tokio::test]
async fn an_owner_answers_nothing_once_its_tenant_has_been_deleted_by_force() {
    let rig = Rig::start_with_untold_owner(2, |_| {}).await;
    let mut shop = rig.create("shop", 0).await;
    let (saved, old) = (shop.save(10).await.lsn, shop.owner().await.waiting(Duration::ZERO));
    old.read(saved, &[PageNo(0)]).await.unwrap();
    rig.store().set_faults_for("server-0", &outage()).await.unwrap();
    rig.damage_head("shop").await;
    // The owner hears of nothing until the deletion is confirmed, and then from no controller.
    rig.cluster.pause(Node::Server(0)).await.unwrap();
    rig.client.force_delete_tenant(shop.tenant.name()).await.unwrap();
    rig.cluster.kill(Node::Controller).await;
    rig.cluster.resume(Node::Server(0)).unwrap();
    assert!(refusal(old.read(saved, &[PageNo(0)]).await).is_retryable());
}

#[tokio::test]
async fn cached_reads_outlast_a_lease_without_the_store_and_without_the_controller() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let (saved, pages) = (shop.save(10).await.lsn, shop.author.pages());
    let owner = shop.owner().await;
    shop.assert_answer(saved, &owner.read(saved, &pages).await.unwrap());

    rig.store().set_faults(&outage()).await.unwrap();
    sleep(SERVING_LEASE).await;
    shop.assert_answer(saved, &owner.read(saved, &pages).await.unwrap());

    rig.store().set_faults(&Default::default()).await.unwrap();
    rig.cluster.kill(Node::Controller).await;
    sleep(SERVING_LEASE).await;
    shop.assert_answer(saved, &owner.read(saved, &pages).await.unwrap());
}

#[tokio::test]
async fn an_index_that_the_store_does_not_answer_for_keeps_only_its_own_route_unconfirmed() {
    let rig = Rig::start(1).await;
    tokio::join!(rig.create("shop", 0), rig.create("hung", 0));
    rig.store().hold(Hold::before(Method::List, "index/hung/")).await.unwrap();
    // Only a lease that has lapsed needs a check.
    rig.cluster.kill(Node::Controller).await;
    rig.cluster.pause(Node::Server(0)).await.unwrap();
    sleep(SERVING_LEASE).await;
    rig.cluster.resume(Node::Server(0)).unwrap();
    rig.restart(Node::Controller).await;
    confirmed_route(&rig).await;
    let hung = format!("{}/v1/tenants/hung/route", rig.cluster.url_of(Node::Controller));
    assert!(reqwest::get(hung).await.unwrap().json::<RouteAnswer>().await.unwrap().unconfirmed);
}

#[tokio::test]
async fn an_attach_that_finds_damage_confirms_no_route_from_old_records() {
    let rig = Rig::start(2).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save(10).await;
    back_up(&rig).await;
    for server in [1, 0, 1, 0] {
        rig.migrate(&shop, server, false).await;
    }
    let (name, answered) = (shop.tenant.name(), shop.state().await.generation);
    rig.cluster.kill(Node::Server(0)).await;
    rig.damage_head("shop").await;
    restore(&rig).await;
    rig.restart(Node::Server(0)).await;

    let url = format!("{}/v1/tenants/shop/route", rig.cluster.url_of(Node::Controller));
    eventually("the lookup tells of the damage", async || {
        let answer = reqwest::get(&url).await.unwrap().text().await.unwrap();
        if let Ok(RouteAnswer { route, unconfirmed, .. }) = serde_json::from_str(&answer) {
            assert!(unconfirmed || route.generation >= answered, "{route:?} after {answered}");
        }
        answer.contains(r#""code":"corrupt""#)
    })
    .await;
    let read = rig.new_client().tenant(name).read_page(Lsn(0), PageNo(0)).await;
    assert_eq!(refusal(read), ErrorCode::Corrupt);
    rig.client.drain(ServerId(0)).await.unwrap();
    assert_eq!(refusal(rig.client.delete_tenant(name).await), ErrorCode::Corrupt);
    rig.client.force_delete_tenant(name).await.unwrap();
}
