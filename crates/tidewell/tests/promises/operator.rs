//! What an operator is told of a creation, a move or a drain stays true, whatever fails meanwhile.

use reqwest::StatusCode;
use reqwest::redirect::Policy;
use tidewell_client::Position;
use tidewell_emulator::{Hold, HoldId, Method};
use tidewell_index::keys;
use tidewell_local::Node;
use tidewell_protocol::http::CreateTenant;
use tidewell_types::{ErrorCode, Generation, Lsn, PageNo, SERVING_LEASE, ServerId, TenantName};
use tokio::time::sleep;

use crate::rig::{Rig, eventually, outage, refusal};

fn url(rig: &Rig, path: &str) -> String {
    format!("{}{path}", rig.cluster.url_of(Node::Controller))
}

/// Kills the server and the leader of a creation whose PUT is held in the store. That is the PUT of
/// its attach if `step` is 1, and of its commit if it is 2.
async fn interrupt_creation(step: u64, has_tombstone: bool, loses_records: bool) -> (Rig, HoldId) {
    let rig = Rig::start(1).await;
    let name = "shop".parse().unwrap();
    let mut head = 0;
    if has_tombstone {
        rig.create("shop", 0).await;
        rig.client.delete_tenant(&name).await.unwrap();
        head = keys::parse_index(keys::without_era(&rig.head_key("shop").await)).unwrap().1;
    }
    let store = rig.store();
    let late = store.hold(Hold::before(Method::Put, keys::index(&name, head + step)).first(1));
    let late = late.await.unwrap();
    let create = CreateTenant::default();
    tokio::select! {
        _ = rig.client.create_tenant(&name, &create) => panic!("it was answered without an index"),
        held = store.wait_until_held(late, 1) => drop(held.unwrap()),
    }
    // A server that lived on would send its PUT again, and that one is not held.
    rig.cluster.kill(Node::Server(0)).await;
    match loses_records {
        true => rig.wipe(Node::Controller).await,
        false => rig.restart(Node::Controller).await,
    }
    rig.restart(Node::Server(0)).await;
    (rig, late)
}

async fn assert_denial_is_final(loses_records: bool, is_denied_to_a_deletion: bool) {
    let name: TenantName = "shop".parse().unwrap();
    for (step, has_tombstone) in [(1, false), (1, true), (2, false), (2, true)] {
        let (rig, late) = interrupt_creation(step, has_tombstone, loses_records).await;
        let look_up = async || rig.new_client().tenant(&name).route().await.map(drop);
        // There is a tenant only if the machine was so slow that the PUT was sent again before the kill.
        let denial = match is_denied_to_a_deletion || look_up().await.is_ok() {
            true => rig.client.delete_tenant(&name).await,
            false => look_up().await,
        };
        assert!(denial.err().is_none_or(|why| why.code == ErrorCode::NoSuchTenant));

        rig.store().release(late).await.unwrap();
        rig.restart(Node::Controller).await;
        assert_eq!(refusal(look_up().await), ErrorCode::NoSuchTenant, "{step}, {has_tombstone}");
        // These settings are not the defaults, which the late creation asked for.
        let mut shop = rig.create("shop", 0).await;
        shop.save(10).await;
        shop.assert_exact().await;
    }
}

#[tokio::test]
async fn a_creation_that_its_leader_never_answered_cannot_land_once_the_name_is_denied() {
    assert_denial_is_final(false, false).await;
}

#[tokio::test]
async fn a_creation_that_the_records_lack_cannot_land_once_a_lookup_has_found_no_tenant() {
    assert_denial_is_final(true, false).await;
}

#[tokio::test]
async fn a_creation_that_the_records_lack_cannot_land_once_a_deletion_has_found_no_tenant() {
    assert_denial_is_final(true, true).await;
}

#[tokio::test]
async fn a_creation_that_outlasts_its_leader_makes_one_tenant_in_a_later_generation() {
    let (rig, late) = interrupt_creation(2, false, false).await;
    let name = "shop".parse().unwrap();
    let created = rig.client.create_tenant(&name, &CreateTenant::default()).await.unwrap();
    let state = created.state().await.unwrap();
    rig.store().release(late).await.unwrap();
    rig.restart(Node::Controller).await;

    let tenant = rig.new_client().tenant(&name);
    let read = |generation| tenant.read_page(Position { lsn: Lsn(0), generation }, PageNo(0));
    read(state.generation).await.unwrap();
    assert_eq!(tenant.state().await.unwrap().incarnation, state.incarnation);
    // It is 1 only if the machine was so slow that the PUT was sent again before the kill.
    for generation in 1..state.incarnation.0 {
        let error = read(Generation(generation)).await.unwrap_err().error;
        assert_eq!(error.code, ErrorCode::NoSuchTenant);
        let began = format!("began in generation {}", state.incarnation);
        assert!(error.message.contains(&began), "{error}");
    }
}

#[tokio::test]
async fn a_move_whose_target_dies_is_refused_as_retryable() {
    let rig = Rig::start(2).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save(10).await;
    let attach = Hold::before(Method::Get, "index/shop/").sent_by("server-1");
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
    rig.damage_head("shop").await;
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
    rig.damage_head("shop").await;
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
        rig.damage_head("shop").await;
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
async fn neither_a_lookup_nor_a_deletion_of_a_mistyped_name_writes_anything() {
    let rig = Rig::start(1).await;
    let typo = "shpo".parse().unwrap();
    assert_eq!(refusal(rig.client.route(&typo).await), ErrorCode::NoSuchTenant);
    assert_eq!(refusal(rig.client.force_delete_tenant(&typo).await), ErrorCode::NoSuchTenant);
    assert_eq!(refusal(rig.client.undelete_tenant(&typo).await), ErrorCode::NoSuchTenant);
    assert!(rig.store().list("").await.unwrap().iter().all(|it| !it.key.contains("shpo")));
}

#[tokio::test]
async fn a_tenant_whose_move_meets_an_outage_of_the_store_is_read_all_through_it() {
    let rig = Rig::start(2).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save(10).await;
    let store = rig.store();
    let attach = store.hold(Hold::before(Method::Put, "index/").sent_by("server-1")).await.unwrap();
    let (drained, ()) = tokio::join!(rig.client.drain(ServerId(0)), async {
        store.wait_until_held(attach, 1).await.unwrap();
        store.set_faults(&outage()).await.unwrap();
        sleep(3 * SERVING_LEASE).await;
        shop.tenant = rig.new_client().tenant(shop.tenant.name());
        shop.assert_exact().await;
        store.set_faults(&Default::default()).await.unwrap();
        store.release(attach).await.unwrap();
    });
    drained.unwrap();
    shop.assert_exact().await;
}

#[tokio::test]
async fn a_running_writer_is_told_that_its_tenants_index_is_corrupt() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let writer = shop.tenant.open_writer(Default::default()).await.unwrap();
    let entries = shop.compose(2);
    writer.append(&entries[0]).await.unwrap();
    writer.flush().await.unwrap();
    rig.cluster.kill(Node::Server(0)).await;
    rig.damage_head("shop").await;
    writer.append(&entries[1]).await.unwrap();
    rig.restart(Node::Server(0)).await;
    let flushed = tokio::time::timeout(crate::rig::PATIENCE / 4, writer.flush()).await;
    assert_eq!(refusal(flushed.expect("the writer was never told")), ErrorCode::Corrupt);
}
