//! Changes of leader, and records that are out of reach, old or gone.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use serde_json::Value;
use tempfile::TempDir;
use tidewell_client::{Client, ClientOptions, Position};
use tidewell_local::{Etcd, Node};
use tidewell_protocol::http::Health;
use tidewell_types::{ErrorCode, Lsn, PageNo, ServerId};

use crate::load::{Load, counts, flags, routes};
use crate::rig::{
    A_MOMENT, PATIENCE, Rig, durable, eventually, ignore_lease, ingested, outage, refusal, scratch,
};

struct Site {
    rig: Rig,
    etcd: Etcd,
    _dir: TempDir,
}

impl Site {
    async fn start(members: usize, controllers: u32) -> Site {
        let dir = scratch();
        let etcd = Etcd::launch(dir.path(), members).await.unwrap();
        let rig = Rig::start_with(2, |options| {
            (options.etcd, options.controllers) = (Some(etcd.urls()), controllers);
            flags(options, "--rebalance-ms 0");
        });
        Site { rig: rig.await, etcd, _dir: dir }
    }
}

fn controllers(rig: &Rig) -> impl Iterator<Item = Node> {
    rig.cluster.nodes().filter(|node| node.is_controller())
}

async fn leader(rig: &Rig) -> Node {
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let url = format!("{}/v1/leader", rig.cluster.url_of(Node::Controller));
    loop {
        let answer: Value = http.get(&url).send().await.unwrap().json().await.unwrap();
        if let Some(leader) =
            controllers(rig).find(|&node| answer["url"] == rig.cluster.url_of(node))
        {
            return leader;
        }
    }
}

fn copy(from: &Path, to: &Path) {
    _ = std::fs::remove_dir_all(to);
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[tokio::test]
async fn a_frozen_leader_is_replaced_and_tells_nobody_anything_stale_when_it_wakes() {
    let Site { rig, .. } = &Site::start(1, 3).await;
    let load = Load::start(rig, 4).await;
    let frozen = leader(rig).await;
    rig.cluster.pause(frozen).await.unwrap();
    rig.cluster.kill(Node::Server(0)).await;
    let mut new = rig.create("new", 1).await;
    new.save(10).await;
    load.goes_on().await;
    let before = routes(rig).await;

    // The question is in its socket before it can have noticed anything.
    let of_frozen = Client::new(&rig.cluster.url_of(frozen), ClientOptions::default()).unwrap();
    let of_frozen = of_frozen.with_deadline(PATIENCE);
    let wake = async {
        load.goes_on().await;
        rig.cluster.resume(frozen).unwrap();
    };
    let (listed, ()) = tokio::join!(of_frozen.list_tenants(), wake);
    assert_eq!(listed.unwrap(), before);
    load.finish().await;
    assert_eq!(routes(rig).await, before);
}

#[tokio::test]
async fn the_data_path_needs_no_controller_and_no_etcd_and_their_return_moves_nothing() {
    let Site { rig, etcd, .. } = &mut Site::start(3, 2).await;
    let load = Load::start(rig, 4).await;
    etcd.freeze(0, true);
    rig.create("with-two-members", 0).await;
    let before = routes(rig).await;

    (0..3).for_each(|member| etcd.kill(member));
    load.goes_on().await;
    for controller in controllers(rig) {
        rig.cluster.kill(controller).await;
    }
    load.goes_on().await;
    for controller in controllers(rig) {
        rig.cluster.start(controller).await.unwrap();
    }
    load.goes_on().await;
    etcd.start().await.unwrap();
    let are_heard = async || {
        let servers = rig.client.servers().await.unwrap();
        servers.iter().all(|it| it.health == Health::Well && it.status.attached_tenants > 0)
    };
    eventually("every server has found the new leader", are_heard).await;
    load.finish().await;
    assert_eq!(routes(rig).await, before);
}

#[tokio::test]
async fn records_that_are_lost_come_back_from_the_servers_and_from_the_bucket() {
    let Site { rig, etcd, .. } = &mut Site::start(1, 1).await;
    let load = Load::start(rig, 4).await;
    etcd.kill(0);
    std::fs::remove_dir_all(etcd.dir_of(0)).unwrap();
    // Nobody is left who knows of this one's tenants.
    rig.cluster.kill(Node::Server(1)).await;
    etcd.start().await.unwrap();
    for subject in load.finish().await {
        let found = rig.new_client().tenant(subject.tenant.name()).state().await.unwrap();
        assert_eq!(found.durable_lsn, subject.tip.lsn);
    }
    assert_eq!(counts(rig).await, [4]);
}

#[tokio::test]
async fn records_from_a_backup_neither_revive_nor_bury_nor_misplace_a_tenant() {
    let Site { rig, etcd, _dir: dir } = &mut Site::start(1, 1).await;
    let mut moved = rig.create("moved", 0).await;
    let mut deleted = rig.create("deleted", 0).await;
    let mut reborn = rig.create("reborn", 0).await;
    for subject in [&mut moved, &mut deleted, &mut reborn] {
        subject.save(10).await;
    }
    let backup = dir.path().join("backup");
    etcd.kill(0);
    copy(&etcd.dir_of(0), &backup);
    etcd.start().await.unwrap();

    for server in [1, 0, 1] {
        rig.migrate(&moved, server, false).await;
    }
    for gone in [&deleted, &reborn] {
        rig.client.delete_tenant(gone.tenant.name()).await.unwrap();
    }
    let (reborn, young) = (rig.create("reborn", 0).await, rig.create("young", 0).await);
    let mut living = [moved, reborn, young];
    for subject in &mut living {
        subject.save(10).await;
    }
    rig.cluster.kill(Node::Controller).await;
    etcd.kill(0);
    copy(&backup, &etcd.dir_of(0));
    etcd.start().await.unwrap();
    rig.restart(Node::Controller).await;
    rig.wipe(Node::Server(0)).await;

    for subject in &mut living {
        subject.save(10).await;
        subject.assert_exact().await;
    }
    let state = rig.new_client().tenant(deleted.tenant.name()).state().await;
    assert_eq!(refusal(state), ErrorCode::NoSuchTenant);
    rig.client.drain(ServerId(1)).await.unwrap();
    assert_eq!(counts(rig).await, [3, 0]);
}

#[tokio::test]
async fn old_records_do_not_vouch_for_a_replaced_owner_that_cannot_reach_the_store() {
    let rig = &Rig::start_with_untold_owner(2, |options| {
        flags(options, "--failover-ms 3600000");
        ignore_lease(options);
    })
    .await;
    let mut shop = rig.create("shop", 0).await;
    let saved = shop.save(10).await;
    let doomed = shop.append(10).await;
    let (records, backup) = (rig.cluster.dir_of(Node::Controller), rig.dir.path().join("backup"));
    rig.store().set_faults_for("server-0", &outage()).await.unwrap();
    // No restart here: the old owner would be told as it registered again.
    rig.cluster.pause(Node::Controller).await.unwrap();
    copy(&records, &backup);
    rig.cluster.resume(Node::Controller).unwrap();
    rig.migrate(&shop, 1, true).await;
    shop.tip = saved;
    while shop.save(10).await.lsn < doomed.lsn {}

    rig.cluster.kill(Node::Server(1)).await;
    rig.cluster.kill(Node::Controller).await;
    copy(&backup, &records);
    rig.restart(Node::Controller).await;
    let stranger =
        rig.new_client().with_deadline(Duration::from_secs(4)).tenant(shop.tenant.name());
    assert!(refusal(stranger.read(doomed.lsn, &shop.author.pages()).await).is_retryable());

    rig.store().clear_faults_for("server-0").await.unwrap();
    shop.tenant = rig.new_client().tenant(shop.tenant.name());
    shop.assert_exact_from(doomed.lsn).await;
}

#[tokio::test]
async fn a_name_that_a_new_controller_cannot_look_up_is_not_denied_and_holds_up_no_other() {
    // Without the store nothing restarts a lapsed lease, and this is a test of the controller.
    let rig = &Rig::start_with(1, ignore_lease).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save(10).await;
    let start = Position { lsn: Lsn(0), generation: shop.state().await.generation };
    rig.store().set_faults(&outage()).await.unwrap();
    rig.cluster.kill(Node::Controller).await;
    tokio::time::sleep(2 * tidewell_types::SERVING_LEASE).await;
    rig.restart(Node::Controller).await;

    let client = rig.new_client();
    let unknown = client.tenant(&"x".parse().unwrap());
    let mut asking = std::pin::pin!(unknown.route());
    let use_the_other = async {
        // Nothing is cached yet, so this is the controller's answer.
        assert_eq!(client.route(shop.tenant.name()).await.unwrap().server, ServerId(0));
        // That route is unconfirmed, so a new handle has it only once the owner has answered for
        // a generation that the caller knows.
        shop.tenant = client.tenant(shop.tenant.name());
        assert!(refusal(shop.tenant.with_deadline(A_MOMENT).state().await).is_retryable());
        shop.tenant.read_page(start, PageNo(0)).await.unwrap();
        assert_eq!(durable(&shop.state().await), shop.tip);
        assert_eq!(shop.tenant.route().await.unwrap().server, ServerId(0));
        // Only the store or a confirmed route could show that no successor has this LSN.
        shop.append(10).await;
        assert!(refusal(shop.tenant.with_deadline(A_MOMENT).state().await).is_retryable());
    };
    tokio::select! {
        biased;
        answer = &mut asking => panic!("the controller cannot know, yet said {answer:?}"),
        () = use_the_other => {}
    }
    rig.store().set_faults(&Default::default()).await.unwrap();
    assert_eq!(refusal(asking.await), ErrorCode::NoSuchTenant);
    assert_eq!(ingested(&shop.state().await), shop.tip);
    let stranger = rig.new_client().tenant(shop.tenant.name());
    assert_eq!(stranger.route().await.unwrap().server, ServerId(0));
    shop.assert_exact().await;
}

#[tokio::test]
async fn a_leader_on_etcd_does_not_make_clients_pay_for_head_checks() {
    let Site { rig, .. } = &Site::start(1, 1).await;
    let shop = rig.create("shop", 0).await;
    let is_trusted = async || {
        let tenant = rig.new_client().tenant(shop.tenant.name());
        tenant.route().await.is_ok() && !tenant.last_route().unwrap().lone
    };
    eventually("the leader has found no claim in the bucket", is_trusted).await;
}
