//! A controller that is restored from a backup acts on old records, and must harm nothing by it.

use std::path::Path;
use std::process::Command;

use tidewell_local::Node;
use tidewell_types::PageNo;

use crate::rig::{A_MOMENT, Rig, durable, outage, refusal};

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-rT").args([from, to]).status().unwrap().success());
}

async fn back_up(rig: &Rig) {
    rig.cluster.pause(Node::Controller).await.unwrap();
    copy(&rig.cluster.dir_of(Node::Controller), &rig.dir.path().join("backup"));
    rig.cluster.resume(Node::Controller).unwrap();
}

async fn restore(rig: &Rig) {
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
    let rig = Rig::start(2).await;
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
