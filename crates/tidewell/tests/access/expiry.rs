//! Tokens that run out while they are in use, and their renewal.

use std::fs;
use std::time::Duration;

use reqwest::Method;
use tidewell_auth::{Claims, Credentials, Scope, Token, system_clock};
use tidewell_client::WriterOptions;
use tidewell_emulator::{Control, Hold, Method as StoreMethod};
use tidewell_local::Node;
use tidewell_protocol::http::CreateTenant;
use tidewell_types::{ErrorCode, Lsn, PageNo};
use tokio::time::timeout;

use crate::rig::{AN_HOUR, PATIENCE, Rig, SERVER, assert_holds, entry, eventually, name, save};
use crate::wire::{Wire, code, encoded};

/// Gives `start` a token that will soon expire. If the machine is so slow that `start` finds it
/// expired already, it gets another that lasts longer.
async fn start_briefly<T>(
    rig: &Rig,
    scope: Scope,
    start: impl AsyncFn(Token) -> Option<T>,
) -> (T, Claims) {
    for seconds in [2, 8, 32] {
        let claims = Claims::lasting(scope.clone(), Duration::from_secs(seconds));
        if let Some(started) = start(rig.keyring().issue(&claims).unwrap()).await {
            return (started, claims);
        }
    }
    panic!("a token that is valid was refused");
}

async fn expired(claims: &Claims) {
    eventually("it expired", async || claims.time_left(system_clock()).is_err()).await;
}

#[tokio::test]
async fn a_token_expires_on_an_open_connection_and_ends_the_read_that_waits_under_it() {
    let rig = Rig::start().await;
    let (read, far_ahead) = (rig.read("shop", 1, 1).await, rig.read("shop", 2, 1).await);
    let start = async |token| {
        let mut wire = Wire::open(&rig).await;
        wire.present(&token).await;
        wire.send(&encoded(&far_ahead)).await;
        code(&wire.ask(&read).await).is_none().then_some(wire)
    };
    let (mut wire, claims) = start_briefly(&rig, Scope::Read(name("shop")), start).await;
    assert_eq!(code(&wire.next().await), Some(ErrorCode::NotYetIngested));
    expired(&claims).await;
    assert_eq!(code(&wire.ask(&read).await), Some(ErrorCode::Unauthorized));

    wire.present(&rig.token(Scope::Read(name("shop")))).await;
    assert_eq!(code(&wire.ask(&read).await), None);
}

/// Opens connections with `token` until one is refused as `overloaded`.
async fn take_every_place(rig: &Rig, token: &Token) -> Option<Vec<Wire>> {
    let mut wires = Vec::new();
    loop {
        let mut wire = Wire::open(rig).await;
        match wire.present(token).await {
            None => wires.push(wire),
            Some(code) => return (code == ErrorCode::Overloaded).then_some(wires),
        }
    }
}

#[tokio::test]
async fn connections_whose_token_has_expired_give_up_their_places() {
    let rig = Rig::start_with(1, |options| options.servers[0].open_files = Some(256)).await;
    let (shop, bank) = (Scope::Read(name("shop")), rig.token(Scope::Read(name("bank"))));
    let start = async |token| take_every_place(&rig, &token).await;
    let (mut stale, claims) = start_briefly(&rig, shop.clone(), start).await;
    // A valid token for another tenant must not keep the places of the first.
    for wire in &mut stale {
        wire.present(&bank).await;
    }
    expired(&claims).await;
    let fresh = rig.token(shop);
    let are_free = async || take_every_place(&rig, &fresh).await.unwrap().len() >= 40;
    eventually("the places were free", are_free).await;
}

#[tokio::test]
async fn a_connection_that_outlives_its_first_token_is_charged_to_the_token_that_it_uses() {
    let rig = Rig::start_with(1, |options| options.servers[0].open_files = Some(256)).await;
    let (bank, read) = (rig.token(Scope::Read(name("bank"))), rig.read("bank", 1, 1).await);
    let start = async |token| {
        let mut wires = Vec::new();
        for _ in 0..4 {
            let mut wire = Wire::open(&rig).await;
            wire.present(&token)
                .await
                .or(wire.present(&bank).await)
                .is_none()
                .then(|| wires.push(wire))?;
        }
        Some(wires)
    };
    let (mut wires, claims) = start_briefly(&rig, Scope::Read(name("shop")), start).await;
    expired(&claims).await;
    assert_eq!(code(&wires[0].ask(&read).await), None);

    let _all_of_the_banks = take_every_place(&rig, &bank).await.unwrap();
    assert_eq!(code(&wires[0].ask(&read).await), None);
    let mut last = None;
    for wire in &mut wires[1..] {
        last = code(&wire.ask(&read).await);
    }
    assert_eq!(last, Some(ErrorCode::Overloaded));
}

#[tokio::test]
async fn a_tenants_readers_cannot_take_the_places_of_its_writer() {
    let rig = Rig::start_with(1, |options| options.servers[0].open_files = Some(256)).await;
    let _readers = take_every_place(&rig, &rig.token(Scope::Read(name("shop")))).await.unwrap();
    Wire::with(&rig, &rig.token(Scope::Write(name("shop")))).await;
}

#[tokio::test]
async fn an_http_read_waits_no_longer_than_its_token_lasts() {
    let rig = Rig::start().await;
    let start = async |token| {
        let request = (&Method::GET, "/v1/tenants/shop/pages/0?lsn=2&wait_ms=4000000000", "");
        let answer = rig.ask(SERVER, request, Some(&token)).await;
        assert_eq!(answer.status(), 401);
        answer.text().await.unwrap().contains("expired meanwhile").then_some(())
    };
    start_briefly(&rig, Scope::Read(name("shop")), start).await;
}

#[tokio::test]
async fn a_change_whose_token_expires_during_its_commit_is_not_denied() {
    let rig = Rig::start().await;
    let store = Control::new(&rig.cluster.url_of(Node::Emulator)).unwrap();
    let commits = store.hold(Hold::before(StoreMethod::Put, "index/shop/")).await.unwrap();
    let shop = rig.client.tenant(&name("shop"));
    let incarnation = shop.state().await.unwrap().incarnation;
    let path = format!("/v1/tenants/shop/horizon?incarnation={incarnation}&wait_ms=80000");
    let start = async |token| {
        let answer = rig.ask(SERVER, (&Method::POST, &path, r#"{"lsn": 1}"#), Some(&token)).await;
        let status = answer.status();
        answer.text().await.unwrap().contains("expired meanwhile").then_some(status)
    };
    let (status, _) = start_briefly(&rig, Scope::Admin, start).await;
    assert_eq!(status, 503);

    store.release(commits).await.unwrap();
    let has_risen = async || shop.state().await.unwrap().horizon_lsn == Lsn(1);
    eventually("the horizon rose", has_risen).await;
}

#[tokio::test]
async fn a_writer_and_a_reader_carry_on_with_a_renewed_token_and_stop_without() {
    let rig = Rig::start().await;
    let start = async |token: Token| {
        let credentials = [token.clone(), token].map(|token| Credentials::of(token).unwrap());
        let [renewed, lapsed] =
            credentials.clone().map(|it| rig.client_with(it).tenant(&name("shop")));
        let writer = renewed.open_writer(WriterOptions::default()).await.ok()?;
        for tenant in [&renewed, &lapsed] {
            tenant.read_page(Lsn(1), PageNo(0)).await.ok()?;
        }
        credentials[0].add(rig.token(Scope::Write(name("shop")))).unwrap();
        Some((writer, renewed, lapsed))
    };
    let ((writer, renewed, lapsed), claims) =
        start_briefly(&rig, Scope::Write(name("shop")), start).await;
    expired(&claims).await;

    writer.append(&entry(&renewed, 2)).await.unwrap();
    timeout(PATIENCE, writer.flush()).await.unwrap().unwrap();
    assert_holds(&renewed, 2).await;
    let refused = lapsed.read_page(Lsn(1), PageNo(0)).await.unwrap_err().error;
    assert!(refused.code == ErrorCode::Unauthorized && refused.message.contains("expired"));
}

#[tokio::test]
async fn servers_and_controllers_take_up_a_new_token_from_their_file() {
    let rig = Rig::start().await;
    let file = &rig.cluster.keys().unwrap().admin_token;
    let start = async |token: Token| {
        fs::write(file, token.expose()).unwrap();
        for node in [Node::Controller, SERVER] {
            rig.cluster.kill(node).await;
            rig.cluster.start(node).await.ok()?;
        }
        Some(())
    };
    let ((), claims) = start_briefly(&rig, Scope::Admin, start).await;
    expired(&claims).await;
    let log = || fs::read_to_string(rig.cluster.log_of(SERVER)).unwrap();
    eventually("it complained", async || log().contains("administration has expired")).await;
    assert_eq!(rig.metric("token_seconds_left").await, 0);

    fs::write(file, rig.token(Scope::Admin).expose()).unwrap();
    // This takes the server's heartbeats, and the controller's calls.
    let tenant = rig.client.create_tenant(&name("new"), &CreateTenant::default()).await.unwrap();
    save(&tenant, 1).await;
    eventually("it was alive", async || rig.client.servers().await.unwrap()[0].alive).await;
    assert!((1..=3601).contains(&rig.metric("token_seconds_left").await));
    let metrics = rig.cluster.get(Node::Controller, "/metrics").await.unwrap();
    assert!(metrics.contains("\ntidewell_controller_token_seconds_left 3"), "{metrics}");
}

#[tokio::test]
async fn a_process_takes_up_a_new_certificate_from_its_file() {
    let rig = Rig::start().await;
    let (network, keyring) = (rig.cluster.network(), rig.keyring());
    let address = rig.cluster.address_of(SERVER).unwrap();
    let install = |name: &str, hosts: &[&str]| {
        let hosts: Vec<_> = hosts.iter().map(|&host| host.into()).collect();
        keyring.certify(name, &hosts, AN_HOUR).unwrap();
        fs::rename(keyring.certificate(name), keyring.certificate("local")).unwrap();
        fs::rename(keyring.certificate_key(name), keyring.certificate_key("local")).unwrap();
    };
    // The server does not call itself `localhost`, so that name shows which certificate it has.
    let alias = address.replace("127.0.0.1", "localhost");
    assert!(network.connect(&alias).await.is_ok());
    for (name, hosts) in [("narrow", &["127.0.0.1"][..]), ("wide", &["127.0.0.1", "localhost"])] {
        install(name, hosts);
        let fits = hosts.contains(&"localhost");
        eventually(name, async || network.connect(&alias).await.is_ok() == fits).await;
        assert!(network.connect(&address).await.is_ok());
    }

    install("wrong", &["elsewhere"]);
    let log = || fs::read_to_string(rig.cluster.log_of(SERVER)).unwrap();
    eventually("the complaint", async || log().contains("not valid for name")).await;
    assert!(network.connect(&address).await.is_ok());
}
