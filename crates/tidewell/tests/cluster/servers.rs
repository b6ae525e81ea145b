//! Failover, drains and rebalancing.

use std::time::Duration;

use tidewell_local::{Node, Options};
use tidewell_protocol::http::Health;
use tidewell_types::ServerId;
use tokio::io::{copy, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::load::{Load, counts, flags, routes};
use crate::rig::{Rig, eventually, outage};

/// Three times as long as a failover takes.
const LONG_ENOUGH_TO_FAIL_OVER: Duration = Duration::from_secs(14);

async fn is_without_tenants(rig: &Rig, server: usize) -> bool {
    counts(rig).await[server] == 0
}

/// A server that has lost a busy tenant could otherwise become its standby, and fetch its layers again.
fn turn_standbys_off(options: &mut Options) {
    options.servers.iter_mut().for_each(|it| it.args.push("--standby-link-percent=0".into()));
}

async fn has_dropped_everything(rig: &Rig, server: u32) -> bool {
    let status = rig.client.server_status(ServerId(server)).await.unwrap();
    (status.attached_tenants, status.disk_bytes) == (0, 0)
}

#[tokio::test]
async fn a_dead_and_then_a_frozen_server_are_replaced_and_drop_what_they_lost_when_they_return() {
    let adjust = |options: &mut Options| {
        flags(options, "--rebalance-ms 0");
        turn_standbys_off(options);
    };
    let rig = Rig::start_with(3, adjust).await;
    let load = Load::start(&rig, 6).await;
    rig.cluster.kill(Node::Server(0)).await;
    load.goes_on().await;
    assert!(is_without_tenants(&rig, 0).await);
    rig.cluster.pause(Node::Server(1)).await.unwrap();
    load.goes_on().await;
    assert_eq!(counts(&rig).await, [0, 0, 6]);

    rig.restart(Node::Server(0)).await;
    rig.cluster.resume(Node::Server(1)).unwrap();
    for server in [0, 1] {
        eventually("it drops its copies", async || has_dropped_everything(&rig, server).await)
            .await;
    }
    load.finish().await;
}

#[tokio::test]
async fn a_former_owner_becomes_the_standby_and_keeps_nothing_of_a_deleted_tenant() {
    let rig = Rig::start_with(2, |options| flags(options, "--rebalance-ms 0")).await;
    let subject = &mut rig.create("busy", 0).await;
    let writer = subject.tenant.open_writer(Default::default()).await.unwrap();
    writer.append_all(&subject.compose(50)).await.unwrap();
    writer.flush().await.unwrap();
    let pages = Vec::from_iter(subject.author.pages().into_iter().cycle().take(200));
    for standby in [1, 0] {
        eventually("the standby fetches the hot data", async || {
            subject.tenant.read(subject.tip.lsn, &pages).await.unwrap();
            let metrics = rig.cluster.get(Node::Server(standby), "/metrics").await.unwrap();
            let fetched =
                metrics.lines().find_map(|it| it.strip_prefix("tidewell_standby_bytes_total "));
            fetched.unwrap() != "0"
        })
        .await;
        rig.migrate(subject, 1, false).await;
    }
    rig.client.delete_tenant(subject.tenant.name()).await.unwrap();
    for server in [0, 1] {
        eventually("it drops its copies", async || has_dropped_everything(&rig, server).await)
            .await;
    }
}

#[tokio::test]
async fn a_store_that_is_down_for_all_moves_nothing_and_one_that_is_down_for_one_does() {
    let rig = Rig::start_with(3, |options| flags(options, "--rebalance-ms 0")).await;
    // The third server stays idle, so it has no reason of its own to doubt the store.
    let load = Load::start(&rig, 2).await;
    let before = routes(&rig).await;
    rig.store().set_faults(&outage()).await.unwrap();
    let has_noticed = async || rig.client.servers().await.unwrap()[0].health == Health::Storeless;
    eventually("the outage is noticed", has_noticed).await;
    sleep(LONG_ENOUGH_TO_FAIL_OVER).await;
    rig.store().set_faults(&Default::default()).await.unwrap();
    load.goes_on().await;
    assert_eq!(routes(&rig).await, before);

    rig.store().set_faults_for("server-0", &outage()).await.unwrap();
    load.goes_on().await;
    assert!(is_without_tenants(&rig, 0).await);
    load.finish().await;
}

#[tokio::test]
async fn a_server_that_sends_heartbeats_but_takes_no_calls_is_replaced() {
    let door = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", door.local_addr().unwrap());
    let rig =
        Rig::start_with(2, |options| options.servers[0].args = vec!["--advertise-url".into(), url])
            .await;
    let behind = rig.cluster.url_of(Node::Server(0)).replace("http://", "");
    let relay = tokio::spawn(async move {
        let mut open = JoinSet::new();
        while let Ok((mut outer, _)) = door.accept().await {
            let mut inner = TcpStream::connect(&behind).await.unwrap();
            open.spawn(async move { copy_bidirectional(&mut outer, &mut inner).await });
        }
    });
    let load = Load::start(&rig, 4).await;
    assert!(!is_without_tenants(&rig, 0).await);
    relay.abort();
    eventually("it is replaced", async || is_without_tenants(&rig, 0).await).await;
    assert_eq!(rig.client.servers().await.unwrap()[0].health, Health::Unreachable);
    load.finish().await;
}

/// The relay holds its connections open and passes nothing more to clients, as a firewall would.
#[tokio::test]
async fn a_server_whose_answers_reach_no_client_is_replaced() {
    let door = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let args = vec!["--advertise".into(), door.local_addr().unwrap().to_string()];
    let adjust = |options: &mut Options| {
        options.servers[0].args = args;
        turn_standbys_off(options);
    };
    let rig = Rig::start_with(2, adjust).await;
    let behind = rig.cluster.address_of(Node::Server(0)).unwrap();
    let cut = CancellationToken::new();
    let relay = |mut outer: TcpStream, behind: String, cut: CancellationToken| async move {
        let mut inner = TcpStream::connect(behind).await?;
        cut.run_until_cancelled(copy_bidirectional(&mut outer, &mut inner)).await;
        copy(&mut outer, &mut inner).await
    };
    let _relays = AbortOnDropHandle::new(tokio::spawn({
        let cut = cut.clone();
        async move {
            while let Ok((outer, _)) = door.accept().await {
                tokio::spawn(relay(outer, behind.clone(), cut.clone()));
            }
        }
    }));
    let load = Load::start(&rig, 4).await;
    assert!(!is_without_tenants(&rig, 0).await);
    cut.cancel();
    load.goes_on().await;
    assert!(is_without_tenants(&rig, 0).await);
    assert_eq!(rig.client.servers().await.unwrap()[0].health, Health::Clientless);
    eventually("it drops its copies", async || has_dropped_everything(&rig, 0).await).await;
    load.finish().await;
}

/// Without failover, a tenant that a drain had left behind would stop the load for good.
#[tokio::test]
async fn a_rolling_restart_of_every_server_fails_no_read() {
    let rig = Rig::start_with(3, |options| flags(options, "--failover-ms 3600000")).await;
    let load = Load::start(&rig, 9).await;
    for server in (0..3).map(ServerId) {
        assert_eq!(rig.client.drain(server).await.unwrap().tenants, 0);
        rig.cluster.kill(server.into()).await;
        load.goes_on().await;
        rig.restart(server.into()).await;
        assert!(rig.client.fill(server).await.unwrap().tenants > 0);
    }
    load.finish().await;
}

#[tokio::test]
async fn a_server_that_joins_takes_a_share_by_itself() {
    let rig = Rig::start_with(2, |options| flags(options, "--rebalance-ms 500")).await;
    rig.cluster.kill(Node::Server(1)).await;
    rig.client.remove_server(ServerId(1)).await.unwrap();
    let load = Load::start(&rig, 8).await;
    assert_eq!(counts(&rig).await, [8]);
    rig.wipe(Node::Server(1)).await;
    eventually("it has a share", async || counts(&rig).await[1] >= 3).await;
    load.finish().await;
}
