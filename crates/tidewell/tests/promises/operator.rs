//! What an operator is told of a creation, a move or a drain stays true, whatever fails meanwhile.

use reqwest::StatusCode;
use reqwest::redirect::Policy;
use tidewell_emulator::{Hold, Method};
use tidewell_local::Node;
use tidewell_protocol::http::CreateTenant;
use tidewell_types::{ErrorCode, PageNo, ServerId, TenantName};

use crate::rig::{Rig, eventually, refusal};

fn url(rig: &Rig, path: &str) -> String {
    format!("{}{path}", rig.cluster.url_of(Node::Controller))
}

#[tokio::test]
async fn a_creation_that_its_leader_never_answered_cannot_land_once_the_name_is_denied() {
    for has_tombstone in [false, true] {
        let (rig, name): (_, TenantName) = (Rig::start(1).await, "shop".parse().unwrap());
        if has_tombstone {
            rig.create("shop", 0).await;
            rig.client.delete_tenant(&name).await.unwrap();
        }
        let (store, create) = (rig.store(), CreateTenant::default());
        let late = store.hold(Hold::before(Method::Put, "indexes/shop").first(1)).await.unwrap();
        tokio::select! {
            _ = rig.client.create_tenant(&name, &create) => panic!("it was answered without an index"),
            held = store.wait_until_held(late, 1) => drop(held.unwrap()),
        }
        // A server that lived on would send its PUT again, and that one is not held.
        rig.cluster.kill(Node::Server(0)).await;
        rig.restart(Node::Controller).await;
        rig.restart(Node::Server(0)).await;
        let is_denied = async || {
            rig.new_client().tenant(&name).route().await.map_err(|why| why.code).err()
                == Some(ErrorCode::NoSuchTenant)
        };
        if !is_denied().await {
            // The machine was so slow that the PUT was sent again before the kill.
            rig.client.delete_tenant(&name).await.unwrap();
        }

        store.release(late).await.unwrap();
        rig.restart(Node::Controller).await;
        assert!(is_denied().await, "after a tombstone: {has_tombstone}");
        // These settings are not the defaults, which the late creation asked for.
        let mut shop = rig.create("shop", 0).await;
        shop.save(10).await;
        shop.assert_exact().await;
    }
}

#[tokio::test]
async fn a_move_whose_target_dies_is_refused_as_retryable() {
    let rig = Rig::start(2).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save(10).await;
    let attach = Hold::before(Method::Get, "indexes/shop").sent_by("server-1");
    let attach = rig.store().hold(attach).await.unwrap();
    let request = reqwest::Client::new().post(url(&rig, "/v1/tenants/shop/migrate"));
    let (reply, ()) = tokio::join!(request.body(r#"{"server": 1, "force": true}"#).send(), async {
        rig.store().wait_until_held(attach, 1).await.unwrap();
        rig.cluster.kill(Node::Server(1)).await;
    });
    assert_eq!(reply.unwrap().status(), StatusCode::SERVICE_UNAVAILABLE);
    shop.assert_exact().await;
}

#[tokio::test]
async fn a_tenant_whose_index_is_damaged_holds_up_no_drain_and_no_removal() {
    let rig = Rig::start(2).await;
    let (_shop, mut bank) = (rig.create("shop", 0).await, rig.create("bank", 0).await);
    bank.save(10).await;
    rig.store().put("indexes/shop", vec![7; 500]).await.unwrap();
    rig.client.drain(ServerId(0)).await.unwrap();
    let is_empty =
        async || rig.client.server_status(ServerId(0)).await.unwrap().attached_tenants == 0;
    eventually("the drained server holds nothing", is_empty).await;
    rig.client.remove_server(ServerId(0)).await.unwrap();
    bank.assert_exact().await;
}

#[tokio::test]
async fn a_damaged_index_is_corrupt_through_a_controller_that_has_lost_its_records() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let lsn = shop.save(10).await.lsn;
    rig.cluster.kill(Node::Server(0)).await;
    rig.store().put("indexes/shop", vec![7; 500]).await.unwrap();
    rig.wipe(Node::Controller).await;
    rig.restart(Node::Server(0)).await;

    let read = rig.new_client().tenant(shop.tenant.name()).read_page(lsn, PageNo(0)).await;
    assert_eq!(refusal(read), ErrorCode::Corrupt);
    for path in ["/v1/tenants/shop/route", "/v1/tenants/shop/pages/0?lsn=0"] {
        let answer = reqwest::get(url(&rig, path)).await.unwrap().text().await.unwrap();
        assert!(answer.contains(r#""code":"corrupt""#), "{path}: {answer}");
    }
}

#[tokio::test]
async fn a_forced_deletion_that_comes_late_spares_a_later_tenant_whose_index_is_damaged_too() {
    let (rig, name): (_, TenantName) = (Rig::start(1).await, "shop".parse().unwrap());
    // Whoever sent a delayed request has gone, so nobody acts on its answer.
    let gone = reqwest::Client::builder().no_proxy().redirect(Policy::none()).build().unwrap();
    let mut late = vec![url(&rig, "/v1/tenants/shop?incarnation=0&force=true")];
    // Without records, the third tenant looks just as the first did.
    for loses_records in [true, false, true] {
        rig.create("shop", 0).await.save(10).await;
        rig.store().put("indexes/shop", vec![7; 500]).await.unwrap();
        if loses_records {
            rig.cluster.kill(Node::Server(0)).await;
            rig.wipe(Node::Controller).await;
            rig.restart(Node::Server(0)).await;
        }
        assert_eq!(refusal(rig.client.delete_tenant(&name).await), ErrorCode::Corrupt);
        for request in &late {
            gone.delete(request).send().await.unwrap();
            assert_eq!(refusal(rig.client.delete_tenant(&name).await), ErrorCode::Corrupt);
        }
        // The request that a redirect leads to may be delayed too.
        let redirect = gone.delete(url(&rig, "/v1/tenants/shop?force=true")).send().await.unwrap();
        late.push(redirect.headers()["location"].to_str().unwrap().to_owned());
        rig.client.force_delete_tenant(&name).await.unwrap();
    }
}

#[tokio::test]
async fn a_creation_that_lost_records_forgot_cannot_land_once_a_deletion_has_found_no_tenant() {
    let (rig, name): (_, TenantName) = (Rig::start(1).await, "shop".parse().unwrap());
    let (store, create) = (rig.store(), CreateTenant::default());
    let late = store.hold(Hold::before(Method::Put, "indexes/shop").first(1)).await.unwrap();
    tokio::select! {
        _ = rig.client.create_tenant(&name, &create) => panic!("it was answered without an index"),
        held = store.wait_until_held(late, 1) => drop(held.unwrap()),
    }
    rig.cluster.kill(Node::Server(0)).await;
    rig.wipe(Node::Controller).await;
    rig.restart(Node::Server(0)).await;
    // It finds a tenant only if the machine was so slow that the PUT was sent again before the kill.
    if let Err(refused) = rig.client.delete_tenant(&name).await {
        assert_eq!(refused.code, ErrorCode::NoSuchTenant);
    }

    store.release(late).await.unwrap();
    rig.restart(Node::Controller).await;
    assert_eq!(refusal(rig.new_client().tenant(&name).route().await), ErrorCode::NoSuchTenant);
}

#[tokio::test]
async fn a_creation_that_the_records_lack_cannot_land_once_a_lookup_has_found_no_tenant() {
    for (held, has_tombstone) in [("indexes/", false), ("indexes/", true), ("creations/", false)] {
        let (rig, name): (_, TenantName) = (Rig::start(1).await, "shop".parse().unwrap());
        if has_tombstone {
            rig.create("shop", 0).await;
            rig.client.delete_tenant(&name).await.unwrap();
        }
        let (store, create) = (rig.store(), CreateTenant::default());
        let late = store.hold(Hold::before(Method::Put, held).first(1)).await.unwrap();
        tokio::select! {
            _ = rig.client.create_tenant(&name, &create) => panic!("it was answered without an index"),
            held = store.wait_until_held(late, 1) => drop(held.unwrap()),
        }
        rig.cluster.kill(Node::Server(0)).await;
        rig.wipe(Node::Controller).await;
        rig.restart(Node::Server(0)).await;
        let look_up = async || rig.new_client().tenant(&name).route().await.map(drop);
        // It finds a tenant only if the machine was so slow that the PUT was sent again before the kill.
        let first = look_up().await.map_err(|why| why.code);
        assert!(matches!(first, Ok(()) | Err(ErrorCode::NoSuchTenant)), "{first:?}");

        store.release(late).await.unwrap();
        rig.restart(Node::Controller).await;
        let second = look_up().await.map_err(|why| why.code);
        assert_eq!(second, first, "a name that was denied became a tenant");
        rig.client.create_tenant(&name, &create).await.unwrap();
        assert_eq!(rig.client.tenant(&name).state().await.unwrap().durable_lsn.0, 0);
    }
}

#[tokio::test]
async fn neither_a_creation_nor_a_lookup_of_a_mistyped_name_leaves_an_announcement() {
    let rig = Rig::start(1).await;
    rig.create("shop", 0).await;
    let typo = rig.client.tenant(&"shpo".parse().unwrap());
    assert_eq!(refusal(typo.route().await), ErrorCode::NoSuchTenant);
    assert_eq!(rig.store().list("indexes/").await.unwrap().len(), 1);
    let is_tidy = async || rig.store().list("creations/").await.unwrap().is_empty();
    eventually("the announcement was removed", is_tidy).await;
}
