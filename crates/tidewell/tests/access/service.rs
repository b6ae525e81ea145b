//! A secure cluster does all that an open one does, and says nothing in the clear.

use std::time::Duration;

use tidewell_auth::{Credentials, Keyring, Scope, trusting};
use tidewell_client::{Client, ClientOptions, WriterOptions};
use tidewell_local::{Etcd, Node};
use tidewell_net::{HttpOptions, Network};
use tidewell_protocol::http::Migrate;
use tidewell_protocol::wire::GREETING;
use tidewell_types::{Change, Entry, ErrorCode, Lsn, PAGE_BYTES, PageNo, ServerId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::rig::{PATIENCE, Rig, SERVER, assert_holds, entry, name, save, scratch};

#[tokio::test]
async fn a_tenants_token_follows_it_through_moves_failovers_and_changes_of_leader() {
    let dir = scratch();
    let etcd = Etcd::launch(dir.path(), 1).await.unwrap();
    let rig = Rig::start_with(2, |it| (it.etcd, it.controllers) = (Some(etcd.urls()), 2)).await;
    let credentials = Credentials::of(rig.token(Scope::Write(name("shop")))).unwrap();
    let shop = rig.client_with(credentials).tenant(&name("shop"));
    let writer = shop.open_writer(WriterOptions::default()).await.unwrap();
    let go_on = async |lsn| {
        writer.append(&entry(&shop, lsn)).await.unwrap();
        timeout(PATIENCE, writer.flush()).await.unwrap().unwrap();
        assert_holds(&shop, lsn).await;
    };

    // Afterwards the first controller follows, so a server that starts is redirected.
    rig.cluster.stop(Node::Controller).await;
    rig.client.migrate(shop.name(), &Migrate { server: ServerId(1), force: false }).await.unwrap();
    rig.cluster.start(Node::Controller).await.unwrap();
    go_on(2).await;
    rig.cluster.wipe(SERVER).await.unwrap();
    rig.cluster.start(SERVER).await.unwrap();
    rig.cluster.wait_ready(SERVER).await.unwrap();
    rig.cluster.kill(Node::Server(1)).await;
    go_on(3).await;
    assert_eq!(shop.state().await.unwrap().server, ServerId(0));
}

#[tokio::test]
async fn one_client_serves_many_tenants_and_one_without_a_token_fails_alone() {
    let rig = Rig::start().await;
    let credentials = Credentials::default();
    credentials.add(rig.token(Scope::Write(name("shop")))).unwrap();
    credentials.add(rig.token(Scope::Read(name("bank")))).unwrap();
    let client = rig.client_with(credentials);
    let [shop, bank, other] = ["shop", "bank", "other"].map(|it| client.tenant(&name(it)));
    let (.., refused) = tokio::join!(assert_holds(&shop, 1), assert_holds(&bank, 1), other.route());
    assert_eq!(refused.unwrap_err().code, ErrorCode::Unauthorized);
    save(&shop, 2).await;
    for refused in [bank.flush().await, shop.raise_horizon(Lsn(2)).await] {
        assert_eq!(refused.unwrap_err().code, ErrorCode::Unauthorized);
    }
}

#[tokio::test]
async fn megabytes_of_log_and_of_pages_pass_through_tls_unchanged() {
    const PAGES: u64 = 3000;
    let rig = Rig::start().await;
    let credentials = Credentials::of(rig.token(Scope::Write(name("shop")))).unwrap();
    let shop = rig.client_with(credentials).tenant(&name("shop"));
    let contents = |page| {
        let mut data = vec![0; PAGE_BYTES];
        fastrand::Rng::with_seed(page).fill(&mut data);
        data
    };
    let changes = (0..PAGES).map(|it| (PageNo(it), Change::Image { data: contents(it) })).collect();
    let options = WriterOptions { capacity_bytes: 1 << 30, ..WriterOptions::default() };
    let writer = shop.open_writer(options).await.unwrap();
    writer.append(&Entry { lsn: Lsn(2), changes }).await.unwrap();
    let at = timeout(PATIENCE, writer.wait_ingested(Lsn(2))).await.unwrap().unwrap();
    let batch = shop.read(at, &Vec::from_iter((0..PAGES).map(PageNo))).await.unwrap();
    assert!((0..PAGES).zip(batch.pages).all(|(page, read)| read.bytes == contents(page)));
}

#[tokio::test]
async fn no_port_answers_in_the_clear() {
    let rig = Rig::start().await;
    let address = |node| rig.cluster.url_of(node).strip_prefix("https://").unwrap().to_owned();
    for (address, opening) in [
        (address(Node::Controller), &b"GET /healthz HTTP/1.1\r\nhost: a\r\n\r\n"[..]),
        (address(SERVER), b"GET /healthz HTTP/1.1\r\nhost: a\r\n\r\n"),
        (rig.cluster.address_of(SERVER).unwrap(), &GREETING),
    ] {
        let (mut stream, mut answer) =
            (Network::default().connect(&address).await.unwrap(), vec![]);
        stream.write_all(opening).await.unwrap();
        _ = timeout(PATIENCE, stream.read_to_end(&mut answer)).await.unwrap();
        const TLS_ALERT: u8 = 21;
        assert!(matches!(answer[..], [] | [TLS_ALERT, ..]), "{address}: {answer:?}");
    }
}

#[tokio::test]
async fn a_client_gives_its_token_to_nobody_whom_its_authority_has_not_certified() {
    let (rig, dir) = (Rig::start().await, scratch());
    let foreign = Keyring::at(dir.path());
    foreign.generate().unwrap();
    let network = trusting(&foreign.authority()).unwrap();
    assert!(network.connect(&rig.cluster.address_of(SERVER).unwrap()).await.is_err());
    let options =
        ClientOptions { network, credentials: rig.cluster.credentials(), ..Default::default() };
    let client = Client::new(&rig.cluster.url(), options.clone()).unwrap();
    assert!(client.with_deadline(Duration::from_secs(1)).servers().await.is_err());

    // Nor can a URL, a route or a redirect lead it into the clear.
    let plain = format!("{}/healthz", rig.cluster.url_of(Node::Emulator));
    assert!(Client::new(&plain, options).is_err());
    assert!(rig.http.send(rig.http.get(&plain)).await.is_err());
    let http =
        Network::default().http(&HttpOptions { uses_crcs: false, ..Default::default() }).unwrap();
    assert_eq!(http.send(http.get(&plain)).await.unwrap().status(), 200);
}

#[tokio::test]
async fn a_running_client_takes_up_an_authority_that_is_added_to_its_file() {
    let (rig, dir) = (Rig::start().await, scratch());
    let former = Keyring::at(dir.path());
    former.generate().unwrap();
    let (file, address) = (former.authority(), rig.cluster.address_of(SERVER).unwrap());
    let network = trusting(&file).unwrap();
    let options = ClientOptions {
        network: network.clone(),
        credentials: rig.cluster.credentials(),
        ..Default::default()
    };
    let client = Client::new(&rig.cluster.url(), options).unwrap();
    assert!(network.connect(&address).await.is_err());

    let both = [&file, &rig.keyring().authority()].map(|path| std::fs::read(path).unwrap());
    std::fs::write(&file, both.concat()).unwrap();
    network.connect(&address).await.unwrap();
    // A file that is being rewritten takes no authority away.
    std::fs::write(&file, "").unwrap();
    client.with_deadline(PATIENCE).servers().await.unwrap();
}
