//! A branch or a restored tenant has exactly the history up to its position, and then its own.

use std::time::Duration;

use tidewell_check::Author;
use tidewell_client::{Tenant, WriterOptions};
use tidewell_emulator::{Hold, Method};
use tidewell_local::Node;
use tidewell_protocol::http::{CommitInfo, Point, TenantState};
use tidewell_types::{Change, DatedEntry, Entry, ErrorCode, Lsn, PageNo, ServerId, TenantName};

use crate::rig::{A_MOMENT, Rig, Subject, delete_indexes_soon, durable, eventually, refusal};

fn name(name: &str) -> TenantName {
    name.parse().unwrap()
}

/// The tenant in `state`, which continues the history of `source` with a log of its own.
pub fn forked(rig: &Rig, source: &Subject, state: &TenantState) -> Subject {
    let (mut model, tip) = (source.model.clone(), durable(state));
    model.fork(source.tip, tip);
    let author = Author::new(tip.digest.0, 12);
    Subject { tenant: rig.client.tenant(&state.tenant), author, model, tip }
}

pub async fn branch(rig: &Rig, parent: &Subject, child: &str, at: Point, server: u32) -> Subject {
    let (parent_name, server) = (parent.tenant.name(), Some(ServerId(server)));
    let state = rig.client.branch_tenant(parent_name, &name(child), at, server).await.unwrap();
    assert_eq!(state.source.as_ref().unwrap().tenant, *parent_name);
    forked(rig, parent, &state)
}

async fn start_purging_soon(servers: u32) -> Rig {
    let rig = Rig::start_with(servers, |options| {
        delete_indexes_soon(options);
        options.controller.args.push("--second-purge-ms=1000".into());
    });
    rig.await
}

#[tokio::test]
async fn a_branch_and_its_parent_see_nothing_of_each_other_on_one_server_or_on_two() {
    let rig = Rig::start(2).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save_layered().await;
    shop.append(20).await;
    shop.assert_exact().await;
    let end = shop.tip.lsn.0;
    let mut branches = vec![branch(&rig, &shop, "newest", Point::Newest, 1).await];
    assert_eq!(branches[0].tip.lsn.0, end);
    for (server, lsn) in [(0, 0), (0, end / 5), (1, end / 2), (0, end - 3)] {
        branches
            .push(branch(&rig, &shop, &format!("at-{lsn}"), Point::Lsn(Lsn(lsn)), server).await);
    }
    shop.save(30).await;
    for subject in branches.iter_mut().chain([&mut shop]) {
        subject.save(30).await;
        subject.assert_exact().await;
        subject.tenant.compact().await.unwrap();
        subject.tenant.sweep().await.unwrap();
    }
    assert_eq!(rig.client.branches().await.unwrap().len(), 5);
    rig.wipe(Node::Server(0)).await;
    for subject in branches.iter().chain([&shop]) {
        subject.assert_exact().await;
    }
}

#[tokio::test]
async fn a_branch_outlives_its_ancestors_and_the_last_purge_leaves_no_layer() {
    let rig = start_purging_soon(2).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save_layered().await;
    let mut child = branch(&rig, &shop, "child", Point::Lsn(Lsn(shop.tip.lsn.0 - 9)), 1).await;
    child.save(30).await;
    let mut grandchild = branch(&rig, &child, "grandchild", Point::Newest, 0).await;
    shop.save_layered().await;
    let store = rig.store();
    let before = store.list("objects/shop/").await.unwrap().len();
    for ancestor in [&shop, &child] {
        rig.client.purge_tenant(ancestor.tenant.name()).await.unwrap();
    }
    let is_swept = async || store.list("objects/shop/").await.unwrap().len() < before;
    eventually("the parent's own layers were purged", is_swept).await;
    rig.wipe(Node::Controller).await;
    rig.wipe(Node::Server(0)).await;
    grandchild.save(10).await;
    grandchild.assert_exact().await;

    rig.client.purge_tenant(grandchild.tenant.name()).await.unwrap();
    let is_empty = async || {
        store.list("objects/").await.unwrap().is_empty()
            && store.list("index/").await.unwrap().iter().all(|index| index.size < 2000)
    };
    eventually("every layer was purged", is_empty).await;
}

#[tokio::test]
async fn a_branch_that_is_not_written_to_copies_nothing() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    for _ in 0..12 {
        shop.save(20).await;
    }
    let child = branch(&rig, &shop, "child", Point::Newest, 0).await;
    child.assert_exact().await;
    // Small commits are left to compaction after 2 s without another.
    tokio::time::sleep(Duration::from_secs(4)).await;
    assert!(rig.store().list("objects/child/").await.unwrap().is_empty());
    assert!(child.tenant.layers().await.unwrap().iter().all(|it| !it.object.contains("child")));
}

#[tokio::test]
async fn a_branch_that_compacts_or_leaves_takes_no_file_from_its_parent() {
    let rig = Rig::start(2).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save_layered().await;
    rig.finish_writes(Node::Server(0)).await;
    let local = async || {
        let layers = shop.tenant.layers().await.unwrap();
        layers.iter().map(|layer| layer.local_bytes).sum::<u64>()
    };
    let before = local().await;
    let compacted = branch(&rig, &shop, "compacted", Point::Newest, 0).await;
    compacted.tenant.raise_horizon(compacted.tip.lsn).await.unwrap();
    compacted.tenant.compact().await.unwrap();
    let moved = branch(&rig, &shop, "moved", Point::Newest, 0).await;
    rig.migrate(&moved, 1, false).await;
    let deleted = branch(&rig, &shop, "deleted", Point::Newest, 0).await;
    rig.client.purge_tenant(deleted.tenant.name()).await.unwrap();
    tokio::time::sleep(A_MOMENT).await;
    assert!(before > 0 && local().await >= before);
}

#[tokio::test]
async fn a_hundred_generations_of_branches_are_exact() {
    let rig = Rig::start(1).await;
    let mut last = rig.create("depth-0", 0).await;
    for depth in 1..=100 {
        last.append(2).await;
        let at = Point::Lsn(Lsn(last.tip.lsn.0 - 1));
        let next = branch(&rig, &last, &format!("depth-{depth}"), at, 0).await;
        rig.client.purge_tenant(last.tenant.name()).await.unwrap();
        last = next;
    }
    rig.wipe(Node::Server(0)).await;
    last.assert_exact().await;
}

#[tokio::test]
async fn a_bad_request_to_branch_changes_nothing_and_a_repeated_one_succeeds() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let end = shop.save(20).await.lsn;
    shop.tenant.raise_horizon(Lsn(5)).await.unwrap();
    let mut other = rig.create("other", 0).await;
    other.append(5).await;
    let ask = async |parent, child, at| {
        rig.client.branch_tenant(&name(parent), &name(child), at, None).await
    };
    for (parent, child, at, code) in [
        ("nobody", "child", Point::Lsn(end), ErrorCode::NoSuchTenant),
        ("shop", "child", Point::Lsn(Lsn(4)), ErrorCode::BelowHorizon),
        ("shop", "child", Point::Lsn(Lsn(end.0 + 1)), ErrorCode::Invalid),
        ("shop", "child", Point::UnixMs(1), ErrorCode::BelowHorizon),
        ("shop", "shop", Point::Newest, ErrorCode::Invalid),
        ("shop", "other", Point::Newest, ErrorCode::Conflict),
    ] {
        assert_eq!(refusal(ask(parent, child, at).await), code, "{parent} {child} {at:?}");
    }
    assert!(rig.store().list("index/child/").await.unwrap().is_empty());
    other.assert_exact().await;

    let made = ask("shop", "child", Point::Lsn(end)).await.unwrap();
    assert_eq!(made.horizon_lsn, Lsn(5));
    assert_eq!(refusal(ask("shop", "child", Point::Lsn(Lsn(6))).await), ErrorCode::Conflict);
    assert_eq!(ask("shop", "child", Point::Newest).await.unwrap(), made);
    rig.client.purge_tenant(shop.tenant.name()).await.unwrap();
    assert_eq!(ask("shop", "child", Point::Lsn(end)).await.unwrap(), made);
}

#[tokio::test]
async fn a_branch_is_made_although_the_leader_and_the_parents_owner_die_while_it_lends() {
    let rig = Rig::start(2).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save_layered().await;
    let store = rig.store();
    let hold = store.hold(Hold::before(Method::Put, "objects/shop/borrowers/")).await.unwrap();
    let (child, ()) = tokio::join!(branch(&rig, &shop, "child", Point::Newest, 1), async {
        store.wait_until_held(hold, 1).await.unwrap();
        rig.cluster.kill(Node::Server(0)).await;
        rig.wipe(Node::Controller).await;
        store.release(hold).await.unwrap();
        rig.restart(Node::Server(0)).await;
    });
    shop.tenant.sweep().await.unwrap();
    assert_eq!(store.list("objects/shop/borrowers/").await.unwrap().len(), 1);
    child.assert_exact().await;
}

#[tokio::test]
async fn a_restore_stops_old_clients_and_an_undo_brings_back_even_unsaved_log() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let name = shop.tenant.name().clone();
    shop.save_layered().await;
    let end = shop.append(10).await.lsn;
    let restore = async |lsn| rig.client.restore_tenant_to(&name, Point::Lsn(Lsn(lsn))).await;
    let before = shop.state().await.generation;
    assert_eq!(refusal(restore(end.0 + 1).await), ErrorCode::Invalid);
    assert_eq!(refusal(rig.client.undo_restore(&name).await), ErrorCode::Conflict);
    assert_eq!(shop.state().await.generation, before);

    let mut restored = forked(&rig, &shop, &restore(end.0 / 2).await.unwrap());
    assert_eq!(restored.tip.lsn.0, end.0 / 2);
    assert_eq!(refusal(shop.tenant.state().await), ErrorCode::NoSuchTenant);
    restored.save_layered().await;
    restored.tenant.sweep().await.unwrap();
    restored.assert_exact().await;

    let undone = forked(&rig, &shop, &rig.client.undo_restore(&name).await.unwrap());
    assert_eq!(undone.tip.lsn, end);
    rig.wipe(Node::Server(0)).await;
    undone.assert_exact().await;
    let redone = forked(&rig, &restored, &rig.client.undo_restore(&name).await.unwrap());
    assert_eq!(redone.tip.lsn, restored.tip.lsn);
    redone.assert_exact().await;
}

#[tokio::test]
async fn the_time_of_a_listed_commit_leads_a_branch_and_a_restore_to_that_commit() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    let mut ends = Vec::new();
    for _ in 0..3 {
        ends.insert(0, shop.append(5).await.lsn);
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    let commits = shop.tenant.commits(None, 10).await.unwrap();
    assert_eq!(Vec::from_iter(commits.iter().map(|it| it.lsn)), ends);
    let at = Point::UnixMs(commits[1].unix_ms);
    let child = branch(&rig, &shop, "child", at, 0).await;
    let restored = rig.client.restore_tenant_to(shop.tenant.name(), at).await.unwrap();
    for subject in [child, forked(&rig, &shop, &restored)] {
        let kept = [CommitInfo { branch_point: true, ..commits[1] }, commits[2]];
        assert_eq!(subject.tenant.commits(None, 10).await.unwrap(), kept);
        assert_eq!(subject.tenant.lsn_at_ms(commits[0].unix_ms).await.unwrap().lsn, ends[1]);
        subject.assert_exact().await;
    }
}

#[tokio::test]
async fn the_logical_size_of_a_branch_leaves_out_the_pages_above_its_cut() {
    let rig = Rig::start(1).await;
    let shop = rig.create("shop", 0).await;
    let entry = |lsn, pages| {
        let add = |page| (PageNo(page), Change::<Vec<u8>>::Add { offset: 0, value: 1 });
        Entry { lsn: Lsn(lsn), changes: (0..pages).map(add).collect() }
    };
    let writer = shop.tenant.open_writer(WriterOptions::default()).await.unwrap();
    writer.append_all(&[entry(10, 1), entry(20, 100)]).await.unwrap();
    writer.flush().await.unwrap();
    let child = branch(&rig, &shop, "child", Point::Lsn(Lsn(10)), 0).await;
    let logical_bytes = async || child.tenant.usage().await.unwrap().logical_bytes;
    eventually("the pages were counted", async || logical_bytes().await.is_some()).await;
    assert_eq!(logical_bytes().await, Some(8192));
}

/// A tenant whose entries at 20 and 30 have the same time, and so share one run of its time list.
async fn with_three_entries(rig: &Rig) -> Tenant {
    let shop = rig.create("shop", 0).await.tenant;
    append_dated(&shop, &[(10, 1000), (20, 2000), (30, 2000)]).await;
    shop
}

async fn append_dated(tenant: &Tenant, entries: &[(u64, u64)]) {
    let entries = Vec::from_iter(entries.iter().map(|&(lsn, unix_ms)| {
        let changes = vec![(PageNo(0), Change::<Vec<u8>>::Add { offset: 0, value: 1 })];
        DatedEntry { entry: Entry { lsn: Lsn(lsn), changes }, unix_ms: Some(unix_ms) }
    }));
    let writer = tenant.open_writer(WriterOptions::default()).await.unwrap();
    writer.append_all(&entries).await.unwrap();
    writer.flush().await.unwrap();
}

async fn branch_at(rig: &Rig, parent: &Tenant, lsn: u64) -> Tenant {
    let name = format!("at{lsn}").parse().unwrap();
    rig.client.branch_tenant(parent.name(), &name, Point::Lsn(Lsn(lsn)), None).await.unwrap();
    rig.client.tenant(&name)
}

/// The listed positions, with a star after each branch point.
async fn commits_of(tenant: &Tenant) -> String {
    let commits = tenant.commits(None, 10).await.unwrap().into_iter();
    let show = |it: CommitInfo| format!("{}{}", it.lsn.0, if it.branch_point { "*" } else { "" });
    Vec::from_iter(commits.map(show)).join(" ")
}

#[tokio::test]
async fn a_cut_at_an_entry_is_listed_although_the_next_entry_had_the_same_time() {
    let rig = Rig::start(1).await;
    let shop = with_three_entries(&rig).await;
    assert_eq!(commits_of(&branch_at(&rig, &shop, 20).await).await, "20* 10");
    assert_eq!(commits_of(&branch_at(&rig, &shop, 30).await).await, "30 10");
}

#[tokio::test]
async fn a_cut_between_two_entries_is_not_listed_as_a_writers_commit() {
    let rig = Rig::start(1).await;
    let child = branch_at(&rig, &with_three_entries(&rig).await, 15).await;
    assert_eq!(commits_of(&child).await, "15* 10", "nobody wrote that entry");
    append_dated(&child, &[(40, 3000), (50, 4000)]).await;
    child.compact().await.unwrap();
    let grandchild = branch_at(&rig, &child, 45).await;
    assert_eq!(commits_of(&grandchild).await, "45* 40 15* 10");

    let restore = async |lsn| {
        rig.client.restore_tenant_to(child.name(), Point::Lsn(Lsn(lsn))).await.unwrap();
        rig.new_client().tenant(child.name())
    };
    assert_eq!(commits_of(&restore(35).await).await, "35* 15* 10");
    append_dated(&restore(12).await, &[(15, 5000)]).await;
    assert_eq!(commits_of(&rig.new_client().tenant(child.name())).await, "15 12* 10");
}
