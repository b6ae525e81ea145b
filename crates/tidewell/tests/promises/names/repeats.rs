//! A request has one target and one meaning, however late it comes or however often it is sent.

use std::num::NonZeroU64;
use std::process::Stdio;

use reqwest::Method;
use reqwest::redirect::Policy;
use serde_json::{Value, json};
use tidewell_client::{Client, ClientOptions};
use tidewell_local::Node;
use tidewell_protocol::http::{CreateTenant, Migrate, Point};
use tidewell_types::{ErrorCode, Lsn, Retention, ServerId, TenantName, TenantSettings};
use tokio::net::TcpListener;
use tokio::process::Command;

use super::relay::Fault::{DelayRequest, LoseAnswer, LoseRequest};
use super::relay::Relay;
use crate::rig::{PATIENCE, Rig, TIDEWELL, outage, refusal};

pub(super) fn name() -> TenantName {
    "shop".parse().unwrap()
}

/// A cluster, and a second client that reaches the controller through a relay.
pub(super) async fn with_relayed_client(servers: u32) -> (Rig, Relay, Client) {
    let rig = Rig::start(servers).await;
    let relay = Relay::start(TcpListener::bind("127.0.0.1:0").await.unwrap(), &rig.cluster.url());
    let client = Client::new(&relay.url, ClientOptions::default()).unwrap().with_deadline(PATIENCE);
    (rig, relay, client)
}

async fn with_relayed_server() -> (Rig, Relay) {
    let door = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let advertised = format!("--advertise-url=http://{}", door.local_addr().unwrap());
    let rig = Rig::start_with(1, |options| options.servers[0].args.push(advertised)).await;
    let relay = Relay::start(door, &rig.cluster.url_of(Node::Server(0)));
    (rig, relay)
}

/// Delivers a copy of each request that began with `start`. Its sender has gone, and follows no redirect.
pub(super) async fn deliver_late_copies(rig: &Rig, relay: &Relay, start: &str, body: Value) {
    let gone = reqwest::Client::builder().no_proxy().redirect(Policy::none()).build().unwrap();
    let method: Method = start.split(' ').next().unwrap().parse().unwrap();
    for target in relay.targets(start) {
        gone.request(method.clone(), rig.cluster.url() + &target).json(&body).send().await.unwrap();
    }
}

#[tokio::test]
async fn a_purge_whose_answer_is_lost_spares_the_next_tenant() {
    let (rig, relay, client) = with_relayed_client(1).await;
    rig.create("shop", 0).await;
    rig.client.delete_tenant(&name()).await.unwrap();
    let mut next = None;
    let reuse = async { _ = next.insert(rig.create("shop", 0).await).save(3).await };
    let purged = relay.interrupt("DELETE", LoseAnswer, client.purge_tenant(&name()), reuse).await;
    next.unwrap().assert_exact().await;
    assert_eq!(refusal(purged), ErrorCode::Unavailable);
}

#[tokio::test]
async fn a_deletion_that_was_made_is_not_refused_for_the_next_tenant() {
    let (rig, relay, client) = with_relayed_client(1).await;
    rig.create("shop", 0).await;
    let reuse = async { _ = rig.create("shop", 0).await };
    let deleted = relay.interrupt("DELETE", LoseAnswer, client.delete_tenant(&name()), reuse).await;
    assert_eq!(refusal(deleted), ErrorCode::Unavailable);
    rig.client.tenant(&name()).state().await.unwrap();
}

#[tokio::test]
async fn a_purge_that_removed_nothing_is_not_confirmed() {
    let (rig, relay, client) = with_relayed_client(1).await;
    rig.create("shop", 0).await;
    let overtake = async {
        rig.client.delete_tenant(&name()).await.unwrap();
        rig.client.undelete_tenant(&name()).await.unwrap();
        rig.client.delete_tenant(&name()).await.unwrap();
    };
    let purged =
        relay.interrupt("DELETE", LoseRequest, client.purge_tenant(&name()), overtake).await;
    assert_eq!(refusal(purged), ErrorCode::Unavailable);
    rig.client.undelete_tenant(&name()).await.unwrap();
}

#[tokio::test]
async fn a_restore_that_was_made_is_not_refused_for_what_has_happened_since() {
    let (rig, relay, client) = with_relayed_client(1).await;
    let (mut shop, name) = (rig.create("shop", 0).await, name());
    let [early, late] = [shop.save(3).await, shop.save(3).await].map(|it| Point::Lsn(it.lsn));
    let further = async { _ = rig.client.restore_tenant_to(&name, early).await.unwrap() };
    let restore = client.restore_tenant_to(&name, late);
    let restored = relay.interrupt("POST /v1/tenants/shop/restore", LoseAnswer, restore, further);
    assert_eq!(refusal(restored.await), ErrorCode::Unavailable);
}

#[tokio::test]
async fn a_creation_that_is_sent_again_or_comes_late_does_not_undo_a_purge() {
    let (rig, relay, client) = with_relayed_client(1).await;
    let (name, create) = (name(), CreateTenant::default());
    let purge = async { rig.client.purge_tenant(&name).await.unwrap() };
    let created = relay.interrupt("PUT", LoseAnswer, client.create_tenant(&name, &create), purge);
    assert_eq!(refusal(created.await), ErrorCode::Unavailable);
    deliver_late_copies(&rig, &relay, "PUT", json!({})).await;
    assert_eq!(refusal(rig.client.route(&name).await), ErrorCode::NoSuchTenant);
}

#[tokio::test]
async fn a_late_request_for_a_branch_does_not_undo_a_purge() {
    let (rig, relay, _) = with_relayed_client(1).await;
    rig.create("parent", 0).await.save(3).await;
    let curl = reqwest::Client::builder().no_proxy().build().unwrap();
    let body = json!({"parent": "parent"});
    // The name is unused at first, and then has a tombstone.
    for _ in 0..2 {
        let branch = curl.post(format!("{}/v1/tenants/shop/branch", relay.url)).json(&body);
        assert_eq!(branch.send().await.unwrap().status(), 200);
        rig.client.purge_tenant(&name()).await.unwrap();
        deliver_late_copies(&rig, &relay, "POST /v1/tenants/shop/branch", body.clone()).await;
        assert_eq!(refusal(rig.client.route(&name()).await), ErrorCode::NoSuchTenant);
    }
}

#[tokio::test]
async fn a_request_for_a_branch_can_be_repeated_after_the_parent_has_grown_or_gone() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let point = shop.save(3).await.lsn;
    let curl = reqwest::Client::builder().no_proxy().build().unwrap();
    let assert_branched = async || {
        let branch = curl.post(rig.cluster.url() + "/v1/tenants/copy/branch");
        let answer = branch.json(&json!({"parent": "shop"})).send().await.unwrap();
        let state: Value = answer.json().await.unwrap();
        assert_eq!(state["source"]["lsn"], point.0, "{state}");
    };
    assert_branched().await;
    shop.save(3).await;
    assert_branched().await;
    rig.client.delete_tenant(&name()).await.unwrap();
    assert_branched().await;
}

#[tokio::test]
async fn a_branch_that_was_restored_below_its_branch_point_is_no_longer_that_branch() {
    let rig = Rig::start(1).await;
    let (mut shop, copy) = (rig.create("shop", 0).await, "copy".parse().unwrap());
    let [early, late] = [shop.save(3).await.lsn, shop.save(3).await.lsn];
    let branch = async || rig.client.branch_tenant(&name(), &copy, Point::Lsn(late), None).await;
    branch().await.unwrap();
    let restored = rig.client.restore_tenant_to(&copy, Point::Lsn(early)).await.unwrap();
    assert_eq!(refusal(branch().await), ErrorCode::Conflict);
    assert_eq!(restored.source.unwrap().lsn, early);
    rig.client.undo_restore(&copy).await.unwrap();
    branch().await.unwrap();
}

#[tokio::test]
async fn settings_whose_answer_is_lost_do_not_undo_later_ones() {
    let (rig, relay) = with_relayed_server().await;
    let shop = rig.create("shop", 0).await;
    let keep = async |seconds| {
        let retention = Retention::Seconds(seconds);
        shop.tenant.set_settings(TenantSettings { retention, ..Default::default() }).await
    };
    let start = "POST /v1/tenants/shop/settings";
    relay.interrupt(start, LoseAnswer, keep(500), async {}).await.unwrap();
    let later = async { _ = keep(2000).await.unwrap() };
    let first = relay.interrupt(start, LoseAnswer, keep(1000), later).await;
    assert_eq!(shop.state().await.settings.retention, Retention::Seconds(2000));
    assert_eq!(refusal(first), ErrorCode::Unavailable);
}

#[tokio::test]
async fn commands_for_limits_and_for_the_retention_that_overlap_both_hold() {
    let (rig, relay) = with_relayed_server().await;
    let run = async |words: String| {
        let mut command = Command::new(TIDEWELL);
        command.arg("tenant").args(words.split(' ')).args(["--url", &rig.cluster.url()]);
        let output = command.env_clear().stdin(Stdio::null()).output().await.unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    let shop = rig.create("shop", 0).await;
    for (turn, number) in [(0, 90), (1, 91)] {
        let mut commands = [
            format!("limits shop --reads-per-second {number}"),
            format!("retention shop --keep {number}d"),
        ];
        commands.rotate_left(turn);
        let [late, prompt] = commands.map(&run);
        relay.interrupt("POST /v1/tenants/shop/settings", DelayRequest, late, prompt).await;
        let TenantSettings { retention, limits, .. } = shop.state().await.settings;
        assert_eq!(retention, Retention::Seconds(number * 86_400));
        assert_eq!(limits.reads_per_second, NonZeroU64::new(number));
    }
}

#[tokio::test]
async fn a_late_migration_neither_moves_the_next_tenant_nor_undoes_a_later_move() {
    let (rig, relay, client) = with_relayed_client(2).await;
    rig.create("shop", 0).await;
    let (name, away) = (name(), Migrate { server: ServerId(1), force: true });
    let mut next = None;
    let reuse = async {
        rig.client.delete_tenant(&name).await.unwrap();
        next = Some(rig.create("shop", 0).await);
    };
    let start = "POST /v1/tenants/shop/migrate";
    let moved = relay.interrupt(start, DelayRequest, client.migrate(&name, &away), reuse).await;
    let next = next.unwrap();
    assert_eq!(next.state().await.server, ServerId(0));
    assert_eq!(refusal(moved), ErrorCode::Conflict);

    client.migrate(&name, &away).await.unwrap();
    rig.migrate(&next, 0, false).await;
    deliver_late_copies(&rig, &relay, start, json!(away)).await;
    assert_eq!(next.state().await.server, ServerId(0));
}

#[tokio::test]
async fn an_old_branch_with_log_of_its_own_does_not_pass_for_a_new_one() {
    let rig = Rig::start(1).await;
    let (mut shop, copy) = (rig.create("shop", 0).await, "copy".parse().unwrap());
    rig.client.branch_tenant(&name(), &copy, Point::Newest, None).await.unwrap();
    shop.save(3).await;
    (shop.tenant, shop.tip) = (rig.client.tenant(&copy), Default::default());
    shop.append(3).await;
    let curl = reqwest::Client::builder().no_proxy().build().unwrap();
    let branch = curl.post(rig.cluster.url() + "/v1/tenants/copy/branch");
    assert_eq!(branch.json(&json!({"parent": "shop"})).send().await.unwrap().status(), 409);
}

#[tokio::test]
async fn a_restore_is_not_refused_for_good_while_an_attempt_can_still_make_it() {
    let (rig, relay, client) = with_relayed_client(1).await;
    let shop = rig.create("shop", 0).await;
    let restore = client.restore_tenant_to(shop.tenant.name(), Point::Lsn(Lsn(1)));
    let restored = relay.interrupt("POST /v1/tenants/shop/restore", LoseRequest, restore, async {});
    assert_eq!(refusal(restored.await), ErrorCode::Unavailable);
}

#[tokio::test]
async fn a_creation_that_a_deletion_overtakes_is_made() {
    let (rig, relay, client) = with_relayed_client(1).await;
    rig.create("shop", 0).await;
    let (name, create) = (name(), CreateTenant::default());
    let delete = async { rig.client.delete_tenant(&name).await.unwrap() };
    relay
        .interrupt("PUT", DelayRequest, client.create_tenant(&name, &create), delete)
        .await
        .unwrap();
}

#[tokio::test]
async fn repeating_a_creation_does_not_need_the_store() {
    let rig = Rig::start(1).await;
    rig.client.create_tenant(&name(), &Default::default()).await.unwrap();
    rig.store().set_faults(&outage()).await.unwrap();
    let client = rig.client.with_deadline(PATIENCE / 6);
    client.create_tenant(&name(), &Default::default()).await.unwrap();
}

#[tokio::test]
async fn the_command_that_created_a_tenant_does_not_deny_that_when_it_is_deleted_at_once() {
    let (rig, relay) = with_relayed_server().await;
    let mut command = Command::new(TIDEWELL);
    command.args(["tenant", "create", "shop", "--url", &rig.cluster.url()]).env_clear();
    let delete = async { rig.client.delete_tenant(&name()).await.unwrap() };
    // The controller asks for the state first, and the command second.
    let output =
        relay.interrupt_nth(2, "GET /v1/tenants/shop?", LoseRequest, command.output(), delete);
    let said = String::from_utf8(output.await.unwrap().stderr).unwrap();
    assert!(said.contains("unavailable: the change was made"), "{said}");
}

/// Makes `call`, whose sender gives up while its `nth` request that begins with `start` is on its way.
pub(super) async fn abandon(relay: &Relay, nth: usize, start: &'static str, call: impl Future) {
    let gives_up = tokio::sync::Notify::new();
    let give_up = async {
        gives_up.notify_one();
        std::future::pending().await
    };
    tokio::select! {
        _ = relay.interrupt_nth(nth, start, LoseRequest, call, give_up) => {}
        () = gives_up.notified() => {}
    }
}

#[tokio::test]
async fn a_late_migration_does_not_undo_a_later_one_that_left_the_tenant_in_place() {
    let (rig, relay, client) = with_relayed_client(2).await;
    let shop = rig.create("shop", 0).await;
    let (start, away) =
        ("POST /v1/tenants/shop/migrate", Migrate { server: ServerId(1), force: false });
    abandon(&relay, 2, start, client.migrate(&name(), &away)).await;
    rig.migrate(&shop, 0, false).await;
    deliver_late_copies(&rig, &relay, start, json!(away)).await;
    assert_eq!(shop.state().await.server, ServerId(0));
}

#[tokio::test]
async fn a_branch_is_not_refused_for_good_while_an_attempt_can_still_make_it() {
    let (_rig, relay, client) = with_relayed_client(1).await;
    let (parent, child) = (name(), "copy".parse().unwrap());
    let branch = || client.branch_tenant(&parent, &child, Point::Lsn(Lsn(0)), None);
    let branched = relay.interrupt("POST /v1/tenants/copy/branch", LoseRequest, branch(), async {});
    assert_eq!(refusal(branched.await), ErrorCode::Unavailable);
    assert_eq!(refusal(branch().await), ErrorCode::NoSuchTenant);
}

#[tokio::test]
async fn a_pin_whose_answer_is_lost_is_made_once() {
    let (rig, relay) = with_relayed_server().await;
    let shop = rig.create("shop", 0).await.tenant;
    let first = shop.pin().await.unwrap();
    let second =
        relay.interrupt("POST /v1/tenants/shop/pin", LoseAnswer, shop.pin(), async {}).await;
    assert_eq!(second.unwrap(), first + 1, "the repeat has made a second pin");
}
