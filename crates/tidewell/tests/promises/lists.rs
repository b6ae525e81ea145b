//! A list of the cluster is true, or says what it may lack. A sweep says what it has left.

use std::fs;
use std::path::Path;

use serde_json::Value;
use tidewell_emulator::{Faults, Hold, Method};
use tidewell_local::Node;
use tidewell_protocol::http::{Point, Route};
use tidewell_protocol::listing::Gaps;
use tidewell_types::{ErrorCode, PageNo, TenantName};

use crate::branches::branch;
use crate::restore::{VAULT, run};
use crate::rig::{Rig, eventually, outage, refusal};

fn names(routes: &[Route]) -> Vec<&str> {
    routes.iter().map(|route| route.tenant.as_str()).collect()
}

fn lacking(name: &TenantName) -> Gaps {
    Gaps { unavailable: vec![name.clone()], unscanned: false }
}

async fn assert_refused(rig: &Rig, path: &str) {
    let refusal = rig.cluster.get(Node::Controller, path).await.unwrap_err().to_string();
    assert!(refusal.contains("503 Service Unavailable"), "{path}: {refusal}");
}

async fn assert_fails(rig: &Rig, line: &str, words: &[&str]) {
    let printed = run(rig, line).await.unwrap_err();
    assert!(words.iter().all(|it| printed.contains(it)), "{line}: {printed}");
}

fn copy_files(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

#[tokio::test]
async fn a_tenant_is_listed_while_it_is_restored() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save_layered().await;
    run(&rig, &format!("backup --to {VAULT}")).await.unwrap();
    let (store, name) = (rig.store(), shop.tenant.name());
    let copying = store.hold(Hold::before(Method::Get, "vault/objects/")).await.unwrap();
    tokio::select! {
        ended = rig.client.restore_tenant(name, VAULT, false) => panic!("{ended:?}"),
        held = store.wait_until_held(copying, 1) => drop(held.unwrap()),
    }
    assert_eq!(names(&rig.client.list_tenants().await.unwrap()), ["shop"]);
    assert_eq!(rig.client.usage().await.unwrap().unavailable, lacking(name).unavailable);
    assert_eq!(rig.client.deleted_tenants().await.unwrap(), []);
}

#[tokio::test]
async fn a_controller_without_records_denies_no_tenant() {
    let rig = Rig::start(1).await;
    let (gone, _shop) = (rig.create("gone", 0).await, rig.create("shop", 0).await);
    run(&rig, "tenant delete gone").await.unwrap();
    rig.store().set_faults(&outage()).await.unwrap();
    rig.wipe(Node::Controller).await;
    for list in ["tenants", "deleted-tenants", "branches", "usage"] {
        assert_refused(&rig, &format!("/v1/{list}")).await;
    }
    let survey = rig.cluster.get(Node::Controller, "/v1/survey").await.unwrap();
    assert_eq!(serde_json::from_str::<Value>(&survey).unwrap()["unscanned"], true);
    let is_claimed =
        async || names(&rig.client.partial_tenants().await.unwrap().listed) == ["shop"];
    eventually("its server claimed it", is_claimed).await;
    for line in ["tenant list", "tenant usage"] {
        assert_fails(&rig, line, &["\"shop\"", "incomplete"]).await;
    }
    rig.store().set_faults(&Faults::default()).await.unwrap();
    assert_eq!(&rig.client.deleted_tenants().await.unwrap()[0].tenant, gone.tenant.name());
}

#[tokio::test]
async fn a_damaged_tenant_is_named_and_hides_no_other() {
    let rig = Rig::start(1).await;
    let (damaged, _shop) = (rig.create("damaged", 0).await, rig.create("shop", 0).await);
    rig.cluster.wipe(Node::Server(0)).await.unwrap();
    rig.damage_head("damaged").await;
    rig.restart(Node::Controller).await;
    rig.cluster.start(Node::Server(0)).await.unwrap();
    let gaps = async || rig.client.partial_tenants().await.unwrap().gaps;
    assert_eq!(refusal(damaged.tenant.state().await), ErrorCode::Corrupt);
    eventually("it was named", async || gaps().await == lacking(damaged.tenant.name())).await;
    assert_eq!(names(&rig.client.partial_tenants().await.unwrap().listed), ["damaged", "shop"]);

    rig.wipe(Node::Controller).await;
    eventually("it was named", async || gaps().await == lacking(damaged.tenant.name())).await;
    assert_fails(&rig, "tenant list", &["\"shop\"", "for damaged"]).await;
}

#[tokio::test]
async fn old_records_do_not_bring_back_a_purged_tenant() {
    let rig = Rig::start(1).await;
    let shop = rig.create("shop", 0).await;
    run(&rig, "tenant delete shop").await.unwrap();
    let (records, copy) = (rig.cluster.dir_of(Node::Controller), rig.dir.path().join("copy"));
    rig.cluster.kill(Node::Controller).await;
    copy_files(&records, &copy);
    rig.restart(Node::Controller).await;
    run(&rig, "tenant undelete shop").await.unwrap();
    rig.client.purge_tenant(shop.tenant.name()).await.unwrap();

    rig.cluster.kill(Node::Controller).await;
    copy_files(&copy, &records);
    let reads = rig.store().hold(Hold::before(Method::Get, "index/shop/")).await.unwrap();
    rig.restart(Node::Controller).await;
    let gaps = async || rig.client.partial_deleted_tenants().await.unwrap().gaps;
    eventually("the bucket was scanned", async || !gaps().await.unscanned).await;
    assert_refused(&rig, "/v1/deleted-tenants").await;
    rig.store().release(reads).await.unwrap();
    assert_eq!(rig.client.deleted_tenants().await.unwrap(), []);
}

#[tokio::test]
async fn old_records_do_not_vouch_for_a_tenant_whose_head_cannot_be_read() {
    let rig = Rig::start(1).await;
    let name = rig.create("shop", 0).await.tenant.name().clone();
    let (records, copy) = (rig.cluster.dir_of(Node::Controller), rig.dir.path().join("copy"));
    rig.cluster.kill(Node::Controller).await;
    copy_files(&records, &copy);
    rig.restart(Node::Controller).await;
    rig.client.delete_tenant(&name).await.unwrap();

    rig.cluster.kill(Node::Controller).await;
    rig.cluster.wipe(Node::Server(0)).await.unwrap();
    copy_files(&copy, &records);
    rig.damage_head("shop").await;
    rig.restart(Node::Controller).await;
    rig.cluster.start(Node::Server(0)).await.unwrap();
    assert_eq!(refusal(rig.client.tenant(&name).state().await), ErrorCode::Corrupt);
    let gaps = async || rig.client.partial_tenants().await.unwrap().gaps;
    eventually("the bucket was scanned", async || !gaps().await.unscanned).await;
    assert_eq!(gaps().await, lacking(&name));
    assert_refused(&rig, "/v1/deleted-tenants").await;
}

#[tokio::test]
async fn a_branch_whose_server_is_down_is_named() {
    let rig = Rig::start_with(2, |it| it.controller.args.push("--failover-ms=600000".into())).await;
    let shop = rig.create("shop", 0).await;
    branch(&rig, &shop, "near", Point::Newest, 0).await;
    branch(&rig, &shop, "far", Point::Newest, 1).await;
    rig.cluster.kill(Node::Server(1)).await;
    assert_refused(&rig, "/v1/branches").await;
    assert_fails(&rig, "tenant branches", &["\"near\"", "for far"]).await;
}

#[tokio::test]
async fn a_tenant_that_cannot_save_its_usage_holds_up_no_other() {
    let rig = Rig::start(1).await;
    let subjects = [rig.create("blocked", 0).await, rig.create("shop", 0).await];
    for subject in &subjects {
        subject.owner().await.read(subject.tip.lsn, &[PageNo(0)]).await.unwrap();
    }
    rig.store().hold(Hold::before(Method::Put, "index/blocked/")).await.unwrap();
    assert_fails(&rig, "tenant usage --save --timeout 10s", &["\"shop\"", "such as blocked"]).await;
    assert_eq!(subjects[1].tenant.usage().await.unwrap().saved.reads, 1);
}

#[tokio::test]
async fn a_sweep_fails_if_the_store_refuses_a_deletion() {
    let rig = Rig::start(1).await;
    let shop = rig.create("shop", 0).await;
    let first = shop.state().await.generation;
    rig.restart(Node::Server(0)).await;
    let orphan = format!("objects/shop/{first}/{first}-99");
    rig.store().put(&rig.cluster.stored_key(&orphan), "orphan").await.unwrap();
    rig.store().set_faults(&Faults { locked_objects: true, ..Faults::default() }).await.unwrap();
    assert_fails(&rig, "tenant sweep shop --timeout 10s", &["refuses to delete", &orphan]).await;
    rig.store().set_faults(&Faults::default()).await.unwrap();
    shop.tenant.sweep().await.unwrap();
    assert!(rig.store().list(&orphan).await.unwrap().is_empty());
}

#[tokio::test]
async fn a_sweep_fails_if_it_cannot_read_a_branch() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save_layered().await;
    branch(&rig, &shop, "child", Point::Newest, 0).await;
    rig.damage_head("child").await;
    assert_fails(&rig, "tenant sweep shop --timeout 10s", &["left garbage", "child"]).await;
}
