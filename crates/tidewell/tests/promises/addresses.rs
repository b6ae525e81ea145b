//! The process at a server's URL need not be that server: a URL can be mistyped, and an address reused.

use std::net::SocketAddr;
use std::time::Duration;

use tidewell_client::{Client, ClientOptions, Tenant};
use tidewell_local::Node;
use tidewell_protocol::http::{CreateTenant, Health};
use tidewell_types::{ErrorCode, Lsn, PageNo, ServerId};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::rig::{Rig, eventually, refusal};

/// Longer than a new leader takes to list the bucket and look up what it finds.
const REBUILD: Duration = Duration::from_secs(6);

/// Three times as long as a failover takes.
const FAILOVERS: Duration = Duration::from_secs(14);
const URL: &str = "--advertise-url=http://";

/// A cluster whose server 0 advertises a relay by `flag`, and where that leads. It begins with nowhere.
async fn start_behind_a_relay(servers: u32, flag: &str) -> (Rig, watch::Sender<String>) {
    let (address, behind) = start_relay().await;
    let advertised = format!("{flag}{address}");
    (Rig::start_with(servers, |options| options.servers[0].args.push(advertised)).await, behind)
}

async fn start_relay() -> (SocketAddr, watch::Sender<String>) {
    let (door, behind) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), watch::Sender::default());
    let address = door.local_addr().unwrap();
    let relay = async |mut outer: TcpStream, mut behind: watch::Receiver<String>| {
        let address = behind.borrow_and_update().replace("http://", "");
        let mut inner = TcpStream::connect(address).await?;
        tokio::select! {
            _ = behind.changed() => Ok(()),
            passed = copy_bidirectional(&mut outer, &mut inner) => passed.map(drop),
        }
    };
    let watching = behind.subscribe();
    tokio::spawn(async move {
        while let Ok((outer, _)) = door.accept().await {
            tokio::spawn(relay(outer, watching.clone()));
        }
    });
    (address, behind)
}

#[tokio::test]
async fn a_server_that_advertises_the_url_of_another_is_unreachable_and_gets_no_tenant() {
    let (rig, behind) = start_behind_a_relay(2, URL).await;
    behind.send_replace(rig.cluster.url_of(Node::Server(1)));
    let mut shop = rig.create("shop", 1).await;
    shop.save(10).await;
    let health = async || rig.client.servers().await.unwrap()[0].health;
    eventually("it is unreachable", async || health().await == Health::Unreachable).await;

    let (name, anywhere) = ("next".parse().unwrap(), CreateTenant::default());
    let next = rig.client.create_tenant(&name, &anywhere).await.unwrap();
    assert_eq!(next.state().await.unwrap().server, ServerId(1));
}

/// The controller appends its paths to that URL.
#[tokio::test]
async fn a_slash_at_the_end_of_a_servers_url_is_dropped() {
    let rig = Rig::start(0).await;
    let _server = rig.add_server(0, &rig, &["--advertise-url=http://127.0.0.1:1/"]).await;
    assert_eq!(rig.client.servers().await.unwrap()[0].url, "http://127.0.0.1:1");
}

#[tokio::test]
async fn the_tenants_of_another_cluster_that_has_taken_a_servers_address_are_not_adopted() {
    let (other, (rig, behind)) = (Rig::start(1).await, start_behind_a_relay(1, URL).await);
    let theirs = other.create("theirs", 0).await;
    let name = theirs.tenant.name();
    rig.cluster.kill(Node::Controller).await;
    rig.cluster.kill(Node::Server(0)).await;
    behind.send_replace(other.cluster.url_of(Node::Server(0)));
    rig.restart(Node::Controller).await;
    _ = rig.new_client().with_deadline(REBUILD).route(name).await;

    rig.cluster.start(Node::Server(0)).await.unwrap();
    behind.send_replace(rig.cluster.url_of(Node::Server(0)));
    assert_eq!(refusal(rig.new_client().tenant(name).state().await), ErrorCode::NoSuchTenant);
}

/// The other server greets like any, and clients take its `moved` for a move under way.
#[tokio::test]
async fn a_server_whose_address_for_clients_leads_to_another_is_replaced() {
    let (rig, behind) = start_behind_a_relay(2, "--advertise=").await;
    behind.send_replace(rig.cluster.address_of(Node::Server(1)).unwrap());
    let shop = rig.create("shop", 0).await;
    let read = shop.tenant.with_deadline(FAILOVERS).read_page(Lsn(0), PageNo(0)).await;
    read.expect("no client reaches the tenant");
}

/// The Python example looks its tenant up in this way.
#[tokio::test]
async fn lookups_of_a_single_route_also_have_a_wrong_address_found() {
    let (rig, behind) = start_behind_a_relay(2, "--advertise=").await;
    behind.send_replace(rig.cluster.address_of(Node::Server(1)).unwrap());
    rig.create("shop", 0).await;
    let url = format!("{}/v1/tenants/shop/route", rig.cluster.url_of(Node::Controller));
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    eventually("the tenant has moved", async || {
        let route: serde_json::Value = http.get(&url).send().await.unwrap().json().await.unwrap();
        route["server"] == 1
    })
    .await;
}

#[tokio::test]
async fn a_server_whose_address_for_clients_is_right_stays_well_however_often_it_is_looked_up() {
    let rig = Rig::start(2).await;
    let shop = rig.create("shop", 0).await;
    let until = Instant::now() + REBUILD;
    while Instant::now() < until {
        rig.client.route(shop.tenant.name()).await.unwrap();
        assert_ne!(rig.client.servers().await.unwrap()[0].health, Health::Clientless);
        sleep(Duration::from_millis(100)).await;
    }
}

/// Both tenants have the same name, incarnation and generation.
#[tokio::test]
async fn a_server_of_another_cluster_that_has_taken_an_owners_address_answers_no_client() {
    for flag in ["--advertise=", URL] {
        let (other, (rig, behind)) = (Rig::start(1).await, start_behind_a_relay(1, flag).await);
        let lead_to = |rig: &Rig| match flag {
            URL => behind.send_replace(rig.cluster.url_of(Node::Server(0))),
            _ => behind.send_replace(rig.cluster.address_of(Node::Server(0)).unwrap()),
        };
        lead_to(&rig);
        other.create("shop", 0).await;
        let shop = rig.create("shop", 0).await.tenant;
        let ask = async |shop: &Tenant| match flag {
            URL => shop.state().await.map(drop),
            _ => shop.read_page(Lsn(0), PageNo(0)).await.map(drop).map_err(Into::into),
        };
        ask(&shop).await.unwrap();
        rig.cluster.kill(Node::Controller).await;
        lead_to(&other);
        assert_eq!(refusal(ask(&shop.with_deadline(REBUILD / 2)).await), ErrorCode::Unavailable);
    }
}

#[tokio::test]
async fn a_handle_stays_with_its_cluster_when_another_takes_the_controllers_address() {
    let (ours, other) = (Rig::start(1).await, Rig::start(1).await);
    let (address, behind) = start_relay().await;
    let client = Client::new(&format!("http://{address}"), ClientOptions::default()).unwrap();
    let name = ours.create("shop", 0).await.tenant.name().clone();
    let theirs = other.create("shop", 0).await.save(10).await;
    behind.send_replace(ours.cluster.url_of(Node::Controller));
    let shop = client.tenant(&name);
    shop.state().await.unwrap();

    ours.cluster.shut_down().await;
    behind.send_replace(other.cluster.url_of(Node::Controller));
    let shop = shop.with_deadline(REBUILD / 2);
    assert_eq!(refusal(shop.state().await), ErrorCode::Unavailable);
    assert_eq!(refusal(shop.read_page(theirs.lsn, PageNo(0)).await), ErrorCode::Unavailable);
    assert_eq!(client.tenant(&name).state().await.unwrap().durable_lsn, theirs.lsn);
}
