//! A server is lost while each of its tenants has a TLS client and a token of its own.
//!
//! Each test prints how long the last tenant took to answer. `TIDEWELL_TEST_TENANTS` sets their number.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tempfile::TempDir;
use tidewell_auth::{Claims, Credentials, Scope};
use tidewell_client::{Client, ClientOptions, Position, ReadConnections, Tenant, WriterOptions};
use tidewell_emulator::{Faults, Hold, Method};
use tidewell_local::{Etcd, Node};
use tidewell_protocol::http::{CreateTenant, Migrate, Route};
use tidewell_types::{Lsn, PageNo, ServerId, TenantName};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::load::{flags, routes};
use crate::rig::{A_MOMENT, PATIENCE, Rig, eventually, scratch};

const SERVERS: u32 = 4;
const LOST: Node = Node::Server(0);

struct Fleet {
    rig: Rig,
    /// The tenants of server 0, each with the position at which it was created.
    computes: Vec<(Tenant, Position)>,
    /// The routes of the other servers' tenants.
    bystanders: Vec<Route>,
    _etcd: (Etcd, TempDir),
}

impl Fleet {
    async fn start() -> Fleet {
        let count = std::env::var("TIDEWELL_TEST_TENANTS").map_or(200, |it| it.parse().unwrap());
        let dir = scratch();
        let etcd = Etcd::launch(dir.path(), 1).await.unwrap();
        let rig = Rig::start_with(SERVERS, |options| {
            (options.etcd, options.controllers, options.secure) = (Some(etcd.urls()), 3, true);
            options.memory_mb = Some(4000);
            flags(options, "--rebalance-ms 0");
        });
        let rig = rig.await;
        for server in 1..SERVERS {
            rig.create(&format!("bystander-{server}"), server).await;
        }
        let bystanders = routes(&rig).await;
        let computes = stream::iter(0..count).map(|number| compute(&rig, number));
        let computes = computes.buffered(64).collect().await;
        let cloud = Faults { latency_ms: 20.0, latency_p99_ms: 100.0, ..Faults::default() };
        rig.store().set_faults(&cloud).await.unwrap();
        // Only servers that have run for 4.5 s are witnesses to an early verdict.
        sleep(Duration::from_secs(5)).await;
        Fleet { rig, computes, bystanders, _etcd: (etcd, dir) }
    }

    async fn leader(&self) -> Node {
        let cluster = &self.rig.cluster;
        for node in cluster.nodes().filter(|node| node.is_controller()) {
            let metrics = cluster.get(node, "/metrics").await.unwrap();
            if metrics.lines().any(|line| line == "tidewell_controller_leader 1") {
                return node;
            }
        }
        panic!("no controller leads");
    }

    /// Every compute reads once within half a second of the fault.
    async fn recovers_from(&self, what: &str, fault: impl Future<Output = ()>) {
        let began = Instant::now();
        let reads = (0..).zip(self.computes.clone()).map(|(number, (tenant, start))| {
            let delay = Duration::from_millis(500) * number / self.computes.len() as u32;
            tokio::spawn(async move {
                sleep(delay).await;
                tenant.read_page(start, PageNo(0)).await.unwrap();
            })
        });
        fault.await;
        join_all(reads).await.into_iter().for_each(Result::unwrap);
        println!("{what}: {} tenants answered after {:.2?}", self.computes.len(), began.elapsed());
        let routes = routes(&self.rig).await;
        assert!(
            self.bystanders.iter().all(|it| routes.contains(it)),
            "a sound server was replaced"
        );
        assert!(routes.iter().all(|it| it.server != ServerId(0)));
    }
}

async fn compute(rig: &Rig, number: u64) -> (Tenant, Position) {
    let name: TenantName = format!("t{number}").parse().unwrap();
    let create = CreateTenant { server: Some(ServerId(0)), ..CreateTenant::default() };
    let created = rig.client.create_tenant(&name, &create).await.unwrap();
    let start = Position { lsn: Lsn(0), generation: created.state().await.unwrap().generation };
    let claims = Claims::lasting(Scope::Read(name.clone()), Duration::from_secs(3600));
    let token = rig.cluster.keys().unwrap().keyring.issue(&claims).unwrap();
    let options = ClientOptions {
        network: rig.cluster.network(),
        credentials: Credentials::of(token).unwrap(),
        read_connections: ReadConnections::PerTenant,
        seed: number,
        ..ClientOptions::default()
    };
    let client = Client::new(&rig.cluster.url(), options).unwrap();
    let tenant = client.with_deadline(PATIENCE).tenant(&name);
    tenant.read_page(start, PageNo(0)).await.unwrap();
    (tenant, start)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_lookups_that_follow_a_crash_cost_no_term_and_no_other_server() {
    let fleet = Fleet::start().await;
    let leader = fleet.leader().await;
    fleet.recovers_from("a crash", fleet.rig.cluster.kill(LOST)).await;
    assert_eq!(fleet.leader().await, leader);
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_leave_a_frozen_server() {
    let fleet = Fleet::start().await;
    fleet.recovers_from("a freeze", async { fleet.rig.cluster.pause(LOST).await.unwrap() }).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_dies_together_with_the_leader_is_failed_over() {
    let fleet = Fleet::start().await;
    let (cluster, leader) = (&fleet.rig.cluster, fleet.leader().await);
    let fault = async { _ = tokio::join!(cluster.kill(leader), cluster.kill(LOST)) };
    fleet.recovers_from("the leader and a server", fault).await;
}

#[tokio::test]
async fn a_successor_takes_log_before_it_opens_but_neither_reports_nor_saves_it() {
    let rig = Rig::start(1).await;
    let mut subject = rig.create("shop", 0).await;
    let writer = subject.tenant.open_writer(WriterOptions::default()).await.unwrap();
    writer.append_all(&subject.compose(20)).await.unwrap();
    let before = writer.wait_ingested(subject.tip.lsn).await.unwrap();

    let revocation = rig.store().hold(Hold::before(Method::Put, "revoked/")).await.unwrap();
    rig.cluster.kill(LOST).await;
    rig.cluster.start(LOST).await.unwrap();
    writer.append_all(&subject.compose(1)).await.unwrap();
    let held_bytes = writer.progress().held_bytes;
    let has_all_log = async || {
        let metrics = rig.cluster.get(LOST, "/metrics").await.unwrap_or_default();
        metrics.lines().any(|line| line == format!("tidewell_ingested_bytes_total {held_bytes}"))
    };
    eventually("the log was sent early", has_all_log).await;
    sleep(A_MOMENT).await;
    let progress = writer.progress();
    assert_eq!((progress.position(), progress.durable.lsn), (before, Lsn(0)));

    rig.store().release(revocation).await.unwrap();
    let tip = writer.wait_ingested(subject.tip.lsn).await.unwrap();
    assert!(tip.generation > before.generation && has_all_log().await);
    for page in subject.author.pages() {
        let answer = subject.tenant.read(tip, &[page]).await.unwrap();
        assert!(answer.pages[0].bytes == subject.model.page(subject.tip, page, tip.lsn));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_read_fails_during_planned_moves() {
    let fleet = Fleet::start().await;
    let (&(ref tenant, start), stop) = (&fleet.computes[0], CancellationToken::new());
    let moves = async {
        for server in (1..=8).map(|turn| ServerId(turn % SERVERS)) {
            let to = Migrate { server, force: false };
            assert_eq!(fleet.rig.client.migrate(tenant.name(), &to).await.unwrap().server, server);
        }
        stop.cancel();
    };
    let reads = async {
        let mut longest = Duration::ZERO;
        while !stop.is_cancelled() {
            let began = Instant::now();
            tenant.read_page(start, PageNo(0)).await.unwrap();
            longest = longest.max(began.elapsed());
            sleep(Duration::from_millis(1)).await;
        }
        longest
    };
    println!("eight moves: the longest read took {:.2?}", tokio::join!(moves, reads).1);
}
