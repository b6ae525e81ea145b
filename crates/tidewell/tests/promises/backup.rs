//! A controller that is restored from a backup acts on old records, and must harm nothing by it.

use std::path::Path;
use std::process::Command;

use reqwest::StatusCode;
use reqwest::redirect::Policy;
use tidewell_client::WriterOptions;
use tidewell_emulator::{Hold, HoldId, Method};
use tidewell_local::Node;
use tidewell_protocol::http::{CreateTenant, Migrate, Route, RouteAnswer, TenantState};
use tidewell_types::{ErrorCode, PageNo, Retention, ServerId, TenantName, TenantSettings};
use tokio::time::timeout;

use crate::rig::{A_MOMENT, PATIENCE, Rig, Subject, durable, eventually, outage, refusal};

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-rT").args([from, to]).status().unwrap().success());
}

pub async fn back_up(rig: &Rig) {
    rig.cluster.pause(Node::Controller).await.unwrap();
    copy(&rig.cluster.dir_of(Node::Controller), &rig.dir.path().join("backup"));
    rig.cluster.resume(Node::Controller).unwrap();
}

pub async fn restore(rig: &Rig) {
    rig.cluster.wipe(Node::Controller).await.unwrap();
    copy(&rig.dir.path().join("backup"), &rig.cluster.dir_of(Node::Controller));
    rig.restart(Node::Controller).await;
}

async fn assert_later_tenant_is_spared(was_deleting: bool) {
    let rig = Rig::start(1).await;
    let mut old = rig.create("shop", 0).await;
    old.save(20).await;
    let name = old.tenant.name();
    if was_deleting {
        rig.cluster.pause(Node::Server(0)).await.unwrap();
        let hasty = rig.client.with_deadline(A_MOMENT);
        assert!(refusal(hasty.delete_tenant(name).await).is_retryable());
        back_up(&rig).await;
        rig.cluster.resume(Node::Server(0)).unwrap();
    } else {
        back_up(&rig).await;
    }
    _ = rig.client.delete_tenant(name).await;
    let mut new = rig.create("shop", 0).await;
    new.save_layered().await;

    restore(&rig).await;
    rig.wipe(Node::Server(0)).await;
    new.tenant = rig.create("shop", 0).await.tenant;
    assert_eq!(durable(&new.state().await), new.tip);
    new.assert_exact().await;
}

#[tokio::test]
async fn a_restored_controller_spares_a_later_tenant_of_a_name_that_it_knew() {
    assert_later_tenant_is_spared(false).await;
}

#[tokio::test]
async fn a_restored_controller_spares_a_later_tenant_of_a_name_that_it_was_deleting() {
    assert_later_tenant_is_spared(true).await;
}

#[tokio::test]
async fn a_restored_controller_leads_no_reader_to_a_replaced_owners_tail() {
    let rig = Rig::start_with_stale_owner(2).await;
    let mut shop = rig.create("shop", 0).await;
    let saved = shop.save(20).await;
    back_up(&rig).await;
    rig.store().set_faults_for("server-0", &outage()).await.unwrap();
    shop.append(40).await;
    rig.cluster.pause(Node::Server(0)).await.unwrap();
    rig.migrate(&shop, 1, true).await;
    shop.tip = saved;
    let lsn = shop.save(20).await.lsn;

    restore(&rig).await;
    rig.cluster.resume(Node::Server(0)).unwrap();
    let read = rig.new_client().tenant(shop.tenant.name()).read_page(lsn, PageNo(0)).await;
    assert!(read.unwrap().bytes == shop.model.page(shop.tip, PageNo(0), lsn), "wrong bytes");
}

/// Restores the records while no server can check them, and asks what a stranger is told.
async fn assert_is_not_denied(rig: &Rig, name: &tidewell_types::TenantName) {
    rig.store().set_faults(&outage()).await.unwrap();
    restore(rig).await;
    let stranger = rig.new_client().with_deadline(5 * A_MOMENT).tenant(name);
    if let Err(error) = stranger.route().await {
        assert!(error.code.is_retryable(), "{error}");
    }
    rig.store().set_faults(&Default::default()).await.unwrap();
    rig.new_client().tenant(name).state().await.unwrap();
}

#[tokio::test]
async fn a_restored_controller_does_not_deny_a_tenant_that_it_was_creating() {
    let (rig, name) = (Rig::start(1).await, "shop".parse().unwrap());
    let commits = tidewell_emulator::Hold::before(tidewell_emulator::Method::Put, "index/shop/");
    let hold = rig.store().hold(commits).await.unwrap();
    tokio::join!(rig.create("shop", 0), async {
        rig.store().wait_until_held(hold, 1).await.unwrap();
        back_up(&rig).await;
        rig.store().release(hold).await.unwrap();
    });
    rig.restart(Node::Server(0)).await;
    assert_is_not_denied(&rig, &name).await;
}

#[tokio::test]
async fn a_restored_controller_does_not_deny_a_later_tenant_of_a_name_that_it_had_deleted() {
    let rig = Rig::start(1).await;
    let name = rig.create("shop", 0).await.tenant.name().clone();
    rig.client.delete_tenant(&name).await.unwrap();
    back_up(&rig).await;
    rig.create("shop", 0).await.save(10).await;
    assert_is_not_denied(&rig, &name).await;
}

#[tokio::test]
async fn a_restored_controller_creates_a_name_again_that_it_took_for_living() {
    let rig = Rig::start(1).await;
    let name = rig.create("shop", 0).await.tenant.name().clone();
    back_up(&rig).await;
    rig.client.delete_tenant(&name).await.unwrap();
    rig.store().set_faults(&outage()).await.unwrap();
    restore(&rig).await;
    tokio::join!(rig.create("shop", 0), async {
        tokio::time::sleep(A_MOMENT).await;
        rig.store().set_faults(&Default::default()).await.unwrap();
    });
}

#[tokio::test]
async fn a_route_to_an_earlier_tenant_of_its_name_does_not_end_a_handle() {
    let rig = Rig::start(3).await;
    let name = rig.create("shop", 0).await.tenant.name().clone();
    back_up(&rig).await;
    rig.client.delete_tenant(&name).await.unwrap();
    let shop = rig.create("shop", 2).await;
    let generation = shop.state().await.generation;
    rig.store().set_faults(&outage()).await.unwrap();
    rig.cluster.pause(Node::Server(2)).await.unwrap();
    restore(&rig).await;

    // Each move gives the tenant on record, which is the earlier one, a higher generation.
    let hasty = rig.new_client().with_deadline(A_MOMENT);
    let stranger = rig.new_client().tenant(&name);
    for server in [1, 0, 1, 0].map(tidewell_types::ServerId) {
        _ = hasty.migrate(&name, &tidewell_protocol::http::Migrate { server, force: true }).await;
    }
    for handle in [&shop.tenant, &stranger] {
        if let Err(error) = handle.with_deadline(A_MOMENT).route().await {
            assert!(error.code.is_retryable(), "{error}");
        }
    }
    rig.cluster.resume(Node::Server(2)).unwrap();
    rig.store().set_faults(&Default::default()).await.unwrap();
    for handle in [&shop.tenant, &stranger] {
        assert_eq!(handle.state().await.unwrap().incarnation.0, generation.0);
    }
}

/// Forces the tenant towards server 1 after a backup, and holds that attach's commit in the store.
async fn begin_forgotten_move(rig: &Rig, name: &TenantName) -> HoldId {
    back_up(rig).await;
    let commit = rig.store().hold(Hold::before(Method::Put, "index/shop/")).await.unwrap();
    let (hasty, away) =
        (rig.client.with_deadline(A_MOMENT), Migrate { server: ServerId(1), force: true });
    tokio::select! {
        () = async { loop { _ = hasty.migrate(name, &away).await } } => {}
        held = async { rig.store().wait_until_held(commit, 1).await } => drop(held.unwrap()),
    }
    commit
}

/// The first owner has by then found its own generation in the index, and will not look again.
pub async fn confirmed_route(rig: &Rig) -> Route {
    let route = format!("{}/v1/tenants/shop/route", rig.cluster.url_of(Node::Controller));
    let route = async || reqwest::get(&route).await.unwrap().json::<RouteAnswer>().await;
    eventually("the route is confirmed", async || route().await.is_ok_and(|it| !it.unconfirmed))
        .await;
    route().await.unwrap().route
}

/// Server 1 may answer for the tenant only in a generation that the controller has vouched for.
async fn assert_nobody_is_ahead_of(vouched: &Route, rig: &Rig) {
    let url = format!("{}/v1/tenants/shop", rig.cluster.url_of(Node::Server(1)));
    let direct = reqwest::Client::builder().redirect(Policy::none()).build().unwrap();
    if let Ok(state) = direct.get(url).send().await.unwrap().json::<TenantState>().await {
        assert!(state.generation <= vouched.generation, "{state:?} is ahead of {vouched:?}");
    }
}

/// The late commit fences the owner on record. Only the index's generation can make log durable.
async fn assert_route_follows_the_index(shop: &mut Subject, fenced: &Route, rig: &Rig) {
    let writer = shop.tenant.open_writer(WriterOptions::default()).await.unwrap();
    writer.append_all(&shop.compose(50)).await.unwrap();
    timeout(PATIENCE, writer.flush()).await.unwrap().unwrap();
    let (route, state) = (confirmed_route(rig).await, shop.state().await);
    assert_eq!((route.generation, durable(&state)), (state.generation, shop.tip));
    assert!(route.generation.0 > fenced.generation.0 + 1, "the late commit never landed");
    shop.assert_exact().await;
}

#[tokio::test]
async fn an_attach_that_a_restored_controller_forgot_never_serves_behind_its_back() {
    let rig = Rig::start(2).await;
    let mut shop = rig.create("shop", 0).await;
    let commit = begin_forgotten_move(&rig, shop.tenant.name()).await;

    restore(&rig).await;
    let metrics = format!("{}/metrics", rig.cluster.url_of(Node::Controller));
    eventually("both servers register again", async || {
        let text = reqwest::get(&metrics).await.unwrap().text().await.unwrap();
        let count = text
            .lines()
            .find_map(|line| line.strip_prefix("tidewell_controller_registrations_total "));
        count.unwrap().parse::<u32>().unwrap() >= 2
    })
    .await;
    let vouched = confirmed_route(&rig).await;
    rig.store().release(commit).await.unwrap();
    assert_nobody_is_ahead_of(&vouched, &rig).await;
    assert_route_follows_the_index(&mut shop, &vouched, &rig).await;
}

#[tokio::test]
async fn an_attach_serves_nothing_while_its_leader_may_have_been_replaced() {
    let rig = Rig::start(2).await;
    let mut shop = rig.create("shop", 0).await;
    let commit = begin_forgotten_move(&rig, shop.tenant.name()).await;

    rig.cluster.pause(Node::Server(1)).await.unwrap();
    restore(&rig).await;
    let vouched = confirmed_route(&rig).await;
    rig.cluster.pause(Node::Controller).await.unwrap();
    rig.store().release(commit).await.unwrap();
    rig.cluster.resume(Node::Server(1)).unwrap();
    assert_nobody_is_ahead_of(&vouched, &rig).await;

    rig.cluster.resume(Node::Controller).unwrap();
    assert_nobody_is_ahead_of(&vouched, &rig).await;
    assert_route_follows_the_index(&mut shop, &vouched, &rig).await;
}

#[tokio::test]
async fn a_restored_controller_takes_no_deleted_tenants_old_owner_for_a_creation() {
    let rig = Rig::start_with_stale_owner(2).await;
    let old = rig.create("shop", 0).await;
    let TenantState { incarnation: deleted, settings, .. } = old.state().await;
    let name = old.tenant.name();
    back_up(&rig).await;
    rig.store().set_faults_for("server-0", &outage()).await.unwrap();
    rig.migrate(&old, 1, true).await;
    rig.client.delete_tenant(name).await.unwrap();
    rig.store().set_faults(&outage()).await.unwrap();

    restore(&rig).await;
    let create = reqwest::Client::new()
        .put(format!("{}/v1/tenants/shop", rig.cluster.url_of(Node::Controller)))
        .json(&CreateTenant { server: None, settings });
    let (created, ()) = tokio::join!(create.send(), async {
        tokio::time::sleep(5 * A_MOMENT).await;
        rig.store().set_faults(&Default::default()).await.unwrap();
    });
    if let Ok(state) = created.unwrap().json::<TenantState>().await {
        assert!(state.incarnation > deleted, "{state:?}");
    }
    rig.create("shop", 1).await;
}

/// Waits until the controller can say whether `shop` exists.
async fn shop_exists(rig: &Rig) -> bool {
    let route = format!("{}/v1/tenants/shop/route", rig.cluster.url_of(Node::Controller));
    let status = async || reqwest::get(&route).await.unwrap().status();
    eventually("it is known", async || status().await != StatusCode::SERVICE_UNAVAILABLE).await;
    status().await != StatusCode::NOT_FOUND
}

/// Asks for `shop` while the store is down, and gives up.
async fn begin_creation(rig: &Rig, create: &CreateTenant) {
    assert!(!shop_exists(rig).await);
    rig.store().set_faults(&outage()).await.unwrap();
    let hasty = rig.client.with_deadline(5 * A_MOMENT);
    assert!(refusal(hasty.create_tenant(&"shop".parse().unwrap(), create).await).is_retryable());
}

#[tokio::test]
async fn a_backup_from_the_middle_of_a_deletion_deletes_no_tenant_that_was_made_afterwards() {
    let rig = Rig::start(1).await;
    begin_creation(&rig, &CreateTenant::default()).await;
    let url = format!("{}/v1/tenants/shop?incarnation=1", rig.cluster.url_of(Node::Controller));
    reqwest::Client::new().delete(url).timeout(5 * A_MOMENT).send().await.unwrap_err();
    back_up(&rig).await;

    // Without records, the next tenant gets the generations that the backup has given out.
    rig.cluster.kill(Node::Controller).await;
    rig.cluster.kill(Node::Server(0)).await;
    rig.store().set_faults(&Default::default()).await.unwrap();
    rig.wipe(Node::Controller).await;
    rig.wipe(Node::Server(0)).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save_layered().await;

    restore(&rig).await;
    assert!(shop_exists(&rig).await);
    confirmed_route(&rig).await;
    rig.wipe(Node::Server(0)).await;
    assert_eq!(durable(&shop.state().await), shop.tip);
    shop.assert_exact().await;
}

#[tokio::test]
async fn a_backup_from_the_middle_of_a_creation_does_not_bring_the_deleted_tenant_back() {
    let (rig, name) = (Rig::start(1).await, "shop".parse().unwrap());
    let settings = TenantSettings { retention: Retention::Seconds(1), ..Default::default() };
    let forgetful = CreateTenant { server: None, settings };
    begin_creation(&rig, &forgetful).await;
    back_up(&rig).await;
    rig.store().set_faults(&Default::default()).await.unwrap();
    rig.client.create_tenant(&name, &forgetful).await.unwrap();
    rig.client.delete_tenant(&name).await.unwrap();

    restore(&rig).await;
    assert!(!shop_exists(&rig).await);
    let shop = rig.client.create_tenant(&name, &CreateTenant::default()).await.unwrap();
    assert_eq!(shop.state().await.unwrap().settings, TenantSettings::default());
    assert_eq!(refusal(rig.client.create_tenant(&name, &forgetful).await), ErrorCode::Conflict);
}

#[tokio::test]
async fn a_restored_controller_deletes_the_tenant_that_has_the_name_now() {
    let rig = Rig::start(2).await;
    let name = rig.create("shop", 0).await.tenant.name().clone();
    back_up(&rig).await;
    rig.client.delete_tenant(&name).await.unwrap();
    rig.create("shop", 1).await;

    // The client meets the old record first, since the owner cannot correct it yet.
    rig.cluster.pause(Node::Server(1)).await.unwrap();
    restore(&rig).await;
    rig.new_client().delete_tenant(&name).await.unwrap();
    assert!(!shop_exists(&rig).await);
}
