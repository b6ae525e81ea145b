//! The receipts in the note in a server's directory show a rollback, however late they come.

use std::fs;

use rustix::fs::{CWD, Mode, mkfifoat};
use tidewell_emulator::{Hold, Method};
use tidewell_index::summarize_root;
use tidewell_local::Node;
use tidewell_protocol::http::{CreateTenant, Migrate};
use tidewell_types::{Receipt, ServerId};

use super::{
    Snapshot, accept, assert_name_is_usable, assert_refused, assert_rolled_back, await_receipts,
    indexes, name, remove_the_name_and_the_records, restart_with, scene, state,
};
use crate::restore::assert_restored;
use crate::rig::{A_MOMENT, Rig, await_note, durable, eventually};

/// Stops server 0 once its note has the head's receipt, and erases every other process's state.
pub(super) async fn keep_only_the_note(rig: &Rig) {
    let head = rig.store().get(&rig.head_key("shop").await).await.unwrap().unwrap();
    let Receipt { generation, nonce, attach_number, number } =
        summarize_root(&head).unwrap().receipt();
    let line = format!("shop {generation} {nonce} {attach_number} {number}");
    await_note(&rig.cluster, Node::Server(0), &line).await;
    rig.cluster.kill(Node::Controller).await;
    rig.cluster.kill(Node::Server(0)).await;
    for other in rig.cluster.nodes().filter(|node| matches!(node, Node::Server(1..))) {
        rig.cluster.wipe(other).await.unwrap();
    }
    rig.wipe(Node::Controller).await;
}

/// The owner serves until the leader has passed a late receipt on to it.
async fn await_alarm(rig: &Rig) {
    eventually("the late receipt was judged", async || {
        let Err(error) = state(rig).await else { return false };
        assert_refused::<()>(Err(error), "has gone back");
        true
    })
    .await;
}

#[tokio::test]
async fn the_owners_directory_shows_a_rollback_of_the_whole_bucket_although_the_records_are_lost() {
    let (rig, _shop, earlier) = scene(1).await;
    keep_only_the_note(&rig).await;
    restart_with(&rig, &earlier).await;
    assert_rolled_back(&rig).await;

    accept(&rig).await.unwrap();
    rig.restart(Node::Server(0)).await;
    state(&rig).await.unwrap();
}

#[tokio::test]
async fn the_owners_directory_shows_a_rollback_of_the_whole_bucket_to_a_tombstone() {
    let (rig, _first, _) = scene(1).await;
    rig.client.delete_tenant(&name()).await.unwrap();
    let tombstone = indexes(&rig).await;
    rig.create("shop", 0).await;
    keep_only_the_note(&rig).await;
    restart_with(&rig, &tombstone).await;
    assert_rolled_back(&rig).await;
}

/// Server 1 attaches the old index, and may make more commits than were lost, under two leaders.
#[tokio::test]
async fn the_owners_directory_shows_a_rollback_although_another_server_has_attached_first() {
    for saves_meanwhile in [0, 5] {
        let (rig, mut shop, _) = scene(2).await;
        let first = shop.tip;
        let earlier = indexes(&rig).await;
        // The lost commits have the very generation in which server 1 will attach.
        rig.restart(Node::Server(0)).await;
        for _ in 0..3 {
            shop.save(20).await;
        }
        keep_only_the_note(&rig).await;
        earlier.set_back(&rig).await;
        rig.restart(Node::Server(1)).await;
        shop.tenant = rig.new_client().tenant(&name());
        shop.tip = first;
        assert_eq!(durable(&shop.state().await), first);
        for _ in 0..saves_meanwhile {
            shop.save(20).await;
        }
        rig.restart(Node::Controller).await;
        rig.restart(Node::Server(0)).await;
        await_alarm(&rig).await;

        // Server 0 repeats its note to the next leader, which knows of no restore.
        accept(&rig).await.unwrap();
        rig.wipe(Node::Controller).await;
        rig.restart(Node::Server(0)).await;
        assert_restored(&rig, &mut shop).await;
    }
}

#[tokio::test]
async fn a_note_that_comes_during_the_fortieth_attach_since_a_rollback_still_shows_it() {
    let (rig, _shop, earlier) = scene(3).await;
    keep_only_the_note(&rig).await;
    earlier.set_back(&rig).await;
    rig.restart(Node::Server(1)).await;
    rig.restart(Node::Server(2)).await;
    let client = rig.new_client();
    for turn in 0..39 {
        let migrate = Migrate { server: ServerId(1 + turn % 2), force: false };
        client.migrate(&name(), &migrate).await.unwrap();
    }
    let attach = rig.store().hold(Hold::before(Method::Put, "index/")).await.unwrap();
    let migrate = Migrate { server: ServerId(2), force: true };
    while rig.store().held(attach).await.unwrap() == 0 {
        client.with_deadline(A_MOMENT).migrate(&name(), &migrate).await.unwrap_err();
    }
    rig.restart(Node::Server(0)).await;
    rig.store().release(attach).await.unwrap();
    await_alarm(&rig).await;
}

/// Leaves no trace of the tenant but the note of server 0, which is down.
async fn lose_the_tenant() -> Rig {
    let (rig, _shop, _) = scene(2).await;
    keep_only_the_note(&rig).await;
    remove_the_name_and_the_records(&rig).await;
    rig.restart(Node::Server(1)).await;
    rig
}

#[tokio::test]
async fn a_note_keeps_a_name_that_has_lost_all_its_keys_from_use_until_it_is_deleted_by_force() {
    let rig = lose_the_tenant().await;
    rig.restart(Node::Server(0)).await;
    let client = rig.new_client();
    assert_refused(client.create_tenant(&name(), &CreateTenant::default()).await, "has gone back");
    client.force_delete_tenant(&name()).await.unwrap();
    assert_name_is_usable(&rig).await;
}

/// Both tenants are incarnation 1, so only their nonces tell them apart.
#[tokio::test]
async fn a_late_note_reports_a_lost_tenant_and_accepting_that_costs_its_successor_nothing() {
    let rig = lose_the_tenant().await;
    let mut new = rig.create("shop", 1).await;
    new.save(20).await;
    rig.restart(Node::Server(0)).await;
    await_alarm(&rig).await;
    accept(&rig).await.unwrap();
    rig.migrate(&new, 0, true).await;
    assert_restored(&rig, &mut new).await;
}

#[tokio::test]
async fn a_late_note_neither_hides_a_rollback_of_the_new_tenant_nor_keeps_force_from_ending_it() {
    for is_deleted in [false, true] {
        let rig = lose_the_tenant().await;
        let mut new = rig.create("shop", 1).await;
        let first = new.save(20).await;
        let earlier = indexes(&rig).await;
        new.save(20).await;
        await_receipts(&rig, Node::Server(1)).await;
        rig.cluster.kill(Node::Server(1)).await;
        restart_with(&rig, &earlier).await;
        rig.restart(Node::Server(1)).await;
        assert_rolled_back(&rig).await;

        // Only the saved record has any receipt now.
        rig.cluster.wipe(Node::Server(0)).await.unwrap();
        rig.cluster.wipe(Node::Server(1)).await.unwrap();
        for node in [Node::Controller, Node::Server(0), Node::Server(1)] {
            rig.restart(node).await;
        }
        assert_rolled_back(&rig).await;
        if is_deleted {
            rig.new_client().force_delete_tenant(&name()).await.unwrap();
            assert_name_is_usable(&rig).await;
        } else {
            accept(&rig).await.unwrap();
            rig.restart(Node::Server(1)).await;
            new.tip = first;
            assert_restored(&rig, &mut new).await;
        }
    }
}

/// The first tenant has got further than the second, and has its incarnation. Only the records are
/// left to say that the name has had another tenant.
#[tokio::test]
async fn an_earlier_tenant_that_is_brought_back_over_a_new_one_is_refused_until_that_is_accepted() {
    for deletes_other_keys in [false, true] {
        let (mut rig, mut first, _) = scene(1).await;
        rig.restart(Node::Server(0)).await;
        first.save(20).await;
        rig.cluster.wipe(Node::Server(0)).await.unwrap();
        let everything = Snapshot::of(&rig, "").await;
        remove_the_name_and_the_records(&rig).await;
        rig.restart(Node::Server(0)).await;
        rig.client = rig.new_client();
        rig.create("shop", 0).await.save(20).await;

        rig.cluster.wipe(Node::Server(0)).await.unwrap();
        match deletes_other_keys {
            true => everything.set_back(&rig).await,
            false => everything.copy_over(&rig).await,
        }
        rig.restart(Node::Controller).await;
        rig.restart(Node::Server(0)).await;
        assert_rolled_back(&rig).await;

        accept(&rig).await.unwrap();
        rig.restart(Node::Server(0)).await;
        assert_restored(&rig, &mut first).await;
    }
}

#[tokio::test]
async fn a_server_that_could_not_lock_its_directory_leaves_no_note_there() {
    let rig = Rig::start(1).await;
    let dir = rig.cluster.dir_of(Node::Server(0));
    rig.cluster.wipe(Node::Server(0)).await.unwrap();
    fs::create_dir_all(dir.join("lock")).unwrap();
    rig.restart(Node::Server(0)).await;
    rig.create("shop", 0).await.save(20).await;
    assert!(!dir.join("note").exists());
}

/// Opening a pipe that has no other end takes for ever, as on a disk that hangs.
#[tokio::test]
async fn a_note_that_hangs_holds_up_no_start_no_commit_and_no_stop() {
    let (rig, mut shop, _) = scene(1).await;
    let node = Node::Server(0);
    rig.cluster.wipe(node).await.unwrap();
    fs::create_dir_all(rig.cluster.dir_of(node)).unwrap();
    for name in ["note", "note.new"] {
        mkfifoat(CWD, rig.cluster.dir_of(node).join(name), Mode::RUSR | Mode::WUSR).unwrap();
    }
    rig.restart(node).await;
    shop.save(20).await;
    await_receipts(&rig, node).await;
    let stopped = tokio::join!(biased; rig.cluster.ended(node), rig.cluster.stop(node)).0;
    assert_eq!(stopped, "exit status 0");
}
