//! A backup of a running cluster restores exactly, into that cluster or into a new one.

use std::cell::Cell;
use std::process::Stdio;

use serde_json::Value;
use tidewell_client::{Tenant, WriterOptions};
use tidewell_emulator::{Faults, Hold, Method};
use tidewell_index::{Retired, keys, summarize_root};
use tidewell_local::{Node, Options, Store};
use tidewell_protocol::http::Point;
use tidewell_types::{Change, Entry, ErrorCode, Lsn, PageNo, Retention, TenantSettings};
use tokio::process::Command;
use tokio::time::sleep;

use crate::branches::branch;
use crate::rig::{A_MOMENT, Rig, Subject, TIDEWELL, durable, eventually, refusal};

pub const VAULT: &str = "s3://tidewell/vault";

fn command(rig: &Rig, line: &str) -> Command {
    let mut command = Command::new(TIDEWELL);
    command.args(line.split(' ')).arg("--json").env_clear().envs(rig.cluster.store_env("operator"));
    command.env("TIDEWELL_STORE", rig.cluster.store_url()).env("TIDEWELL_URL", rig.cluster.url());
    command.kill_on_drop(true);
    command
}

/// The command's answer, or else all that it has printed.
async fn answer(command: &mut Command) -> Result<Value, String> {
    let output = command.output().await.unwrap();
    match output.status.success() {
        true => Ok(serde_json::from_slice(&output.stdout).unwrap()),
        false => Err(String::from_utf8([output.stdout, output.stderr].concat()).unwrap()),
    }
}

pub async fn run(rig: &Rig, line: &str) -> Result<Value, String> {
    answer(&mut command(rig, line)).await
}

async fn back_up(rig: &Rig) -> Value {
    run(rig, &format!("backup --to {VAULT}")).await.unwrap()
}

/// Makes the backup a cluster of its own.
async fn adopt(rig: &Rig) -> Rig {
    let label = run(rig, &format!("init --adopt --store {VAULT}")).await.unwrap();
    let on_the_backup = |options: &mut Options| {
        options.store = Store::Bucket { url: VAULT.into(), env: rig.cluster.store_env("heir") };
        options.cluster_id = Some(label["cluster_id"].as_str().unwrap().parse().unwrap());
    };
    Rig::start_with(1, on_the_backup).await
}

/// The name's present tenant must hold exactly the subject's history, and take more log.
pub async fn assert_restored(rig: &Rig, subject: &mut Subject) {
    subject.tenant = rig.new_client().tenant(subject.tenant.name());
    let state = subject.tenant.evict().await.unwrap();
    assert_eq!((state.durable_lsn, state.ingested_lsn), (subject.tip.lsn, subject.tip.lsn));
    let writer = subject.tenant.open_writer(WriterOptions::default()).await.unwrap();
    writer.append_all(&subject.compose(20)).await.unwrap();
    writer.flush().await.unwrap();
    subject.assert_exact_from(state.horizon_lsn).await;
}

/// When the entry at `lsn` is dated by [`write_without_pause`].
fn unix_ms(lsn: Lsn) -> u64 {
    1_700_000_000_000 + 10 * lsn.0
}

/// Commits, compacts and gives up history until `is_wanted` is false. `saved` follows the commits.
async fn write_without_pause(subject: &mut Subject, saved: &Cell<Lsn>, is_wanted: &Cell<bool>) {
    let writer = subject.tenant.open_writer(WriterOptions::default()).await.unwrap();
    while is_wanted.get() {
        for _ in 0..5 {
            let entries = subject.compose(10).into_iter().map(|entry| {
                let time = unix_ms(entry.lsn);
                entry.at(time)
            });
            writer.append_all(&Vec::from_iter(entries)).await.unwrap();
            writer.flush().await.unwrap();
            saved.set(subject.tip.lsn);
        }
        subject.tenant.raise_horizon(Lsn(subject.tip.lsn.0.saturating_sub(500))).await.unwrap();
        subject.tenant.compact().await.unwrap();
    }
}

/// Checks the pages, times, horizon and settings of a copy of `original`, and returns its position.
async fn assert_copy(rig: &Rig, original: &Subject, settings: TenantSettings) -> Lsn {
    let tenant = rig.new_client().tenant(original.tenant.name());
    let state = tenant.state().await.unwrap();
    let horizon = state.horizon_lsn;
    assert_eq!(state.settings, settings);
    assert!((500..=700).contains(&(state.durable_lsn.0 - horizon.0)), "{state:?}");
    let below = tenant.read(Lsn(horizon.0 - 1), &original.author.pages()).await;
    assert_eq!(refusal(below), ErrorCode::BelowHorizon);
    for lsn in (horizon.0 + 4..state.durable_lsn.0).step_by(7).map(Lsn) {
        let found = tenant.lsn_at_ms(unix_ms(lsn)).await.unwrap();
        assert_eq!((found.lsn, found.exact), (original.model.cut(original.tip, lsn).lsn, true));
    }
    let tip = original.model.cut(original.tip, state.durable_lsn);
    let Subject { author, model, .. } = original;
    let mut copy = Subject { tenant, author: author.clone(), model: model.clone(), tip };
    assert_restored(rig, &mut copy).await;
    tip.lsn
}

#[tokio::test]
async fn a_backup_has_the_branches_of_a_purged_parent_and_its_cluster_keeps_their_layers() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save_layered().await;
    let mut child = branch(&rig, &shop, "child", Point::Lsn(Lsn(shop.tip.lsn.0 - 9)), 0).await;
    child.save(10).await;
    let mut grandchild = branch(&rig, &child, "grandchild", Point::Newest, 0).await;
    rig.client.purge_tenant(child.tenant.name()).await.unwrap();
    back_up(&rig).await;
    assert_eq!(back_up(&rig).await["copied_objects"], 0);
    run(&rig, "scrub --deep").await.unwrap();
    run(&rig, &format!("scrub --deep --store {VAULT}")).await.unwrap();
    run(&rig, &format!("tenant restore grandchild --from {VAULT} --yes")).await.unwrap();
    let Subject { tenant, author, model, tip } = &grandchild;
    let mut copy =
        Subject { tenant: tenant.clone(), author: author.clone(), model: model.clone(), tip: *tip };
    assert_restored(&rig, &mut copy).await;

    let heir = adopt(&rig).await;
    let parent = heir.client.tenant(shop.tenant.name());
    parent.compact().await.unwrap();
    parent.raise_horizon(shop.tip.lsn).await.unwrap();
    parent.compact().await.unwrap();
    parent.sweep().await.unwrap();
    heir.create("child", 0).await.tenant.sweep().await.unwrap();
    assert_restored(&heir, &mut grandchild).await;
}

#[tokio::test]
async fn a_backup_taken_under_load_restores_exactly_into_the_same_cluster_and_into_a_new_one() {
    let rig = Rig::start(2).await;
    let mut shop = rig.create("shop", 0).await;
    let mut blog = rig.create("blog", 1).await;
    let retention = Retention::Seconds(1_234_567);
    let settings = TenantSettings { retention, ..shop.state().await.settings };
    shop.tenant.set_settings(settings).await.unwrap();
    blog.tenant.set_settings(settings).await.unwrap();
    let unreliable = Faults {
        latency_ms: 30.0,
        get_error: 0.03,
        put_error: 0.03,
        corrupt: 0.03,
        corrupt_upload: 0.03,
        ..Faults::default()
    };
    rig.store().set_faults_for("operator", &unreliable).await.unwrap();

    let saved = [Cell::new(Lsn(0)), Cell::new(Lsn(0))];
    let is_wanted = Cell::new(true);
    let backups = async {
        while saved.iter().any(|it| it.get() < Lsn(1000)) {
            sleep(A_MOMENT / 10).await;
        }
        back_up(&rig).await;
        let promised = saved.each_ref().map(Cell::get);
        assert_eq!(back_up(&rig).await["tenants"], 2);
        is_wanted.set(false);
        promised
    };
    let (promised, (), ()) = tokio::join!(
        backups,
        write_without_pause(&mut shop, &saved[0], &is_wanted),
        write_without_pause(&mut blog, &saved[1], &is_wanted),
    );
    rig.store().clear_faults_for("operator").await.unwrap();
    assert_eq!(run(&rig, &format!("scrub --deep --store {VAULT}")).await.unwrap()["tenants"], 2);

    rig.client.purge_tenant(blog.tenant.name()).await.unwrap();
    let mut positions = Vec::new();
    for (subject, promised) in [&shop, &blog].into_iter().zip(promised) {
        let name = subject.tenant.name();
        run(&rig, &format!("tenant restore {name} --from {VAULT} --yes")).await.unwrap();
        assert_eq!(refusal(subject.tenant.state().await), ErrorCode::NoSuchTenant);
        let position = assert_copy(&rig, subject, settings).await;
        assert!(position >= promised);
        positions.push(position);
    }
    run(&rig, "scrub --deep").await.unwrap();

    let heir = adopt(&rig).await;
    for (subject, position) in [&shop, &blog].into_iter().zip(positions) {
        assert_eq!(assert_copy(&heir, subject, settings).await, position);
    }
    assert_eq!(heir.client.list_tenants().await.unwrap().len(), 2);
    run(&heir, "scrub --deep").await.unwrap();
}

/// Replaces every layer of the tenant, and waits until the old ones have been deleted.
async fn rewrite(rig: &Rig, shop: &mut Subject) {
    let list = async || rig.store().list("objects/").await.unwrap().into_iter().map(|it| it.key);
    let old = Vec::from_iter(list().await);
    let tip = shop.save(60).await;
    shop.tenant.raise_horizon(tip.lsn).await.unwrap();
    shop.tenant.compact().await.unwrap();
    if retired(rig).await.is_empty() {
        eventually("they went", async || list().await.all(|key| !old.contains(&key))).await;
    }
    shop.tenant.sweep().await.unwrap();
}

async fn retired(rig: &Rig) -> Vec<Retired> {
    let head = rig.store().get(&rig.head_key("shop").await).await.unwrap().unwrap();
    summarize_root(&head).unwrap().retired
}

#[tokio::test]
async fn a_tenant_that_replaces_each_layer_before_it_is_read_is_backed_up_with_its_owners_help() {
    let rig = Rig::start(1).await;
    let mut shop = rig.create("shop", 0).await;
    rewrite(&rig, &mut shop).await;
    let store = rig.store();
    let hold = async |method, prefix| {
        store.hold(Hold::before(method, prefix).sent_by("operator")).await.unwrap()
    };
    let mut reads = hold(Method::Get, "objects/").await;
    let mut copied = Vec::new();
    let outrun = async {
        loop {
            store.wait_until_held(reads, 1).await.unwrap();
            copied.push(shop.tip);
            rewrite(&rig, &mut shop).await;
            let next_attempt = hold(Method::List, "index/shop/").await;
            store.release(reads).await.unwrap();
            store.wait_until_held(next_attempt, 1).await.unwrap();
            reads = hold(Method::Get, "objects/").await;
            store.release(next_attempt).await.unwrap();
        }
    };
    tokio::select! { _ = back_up(&rig) => {}, () = outrun => {} }
    assert_eq!(retired(&rig).await, []);

    rig.client.restore_tenant(shop.tenant.name(), VAULT, false).await.unwrap();
    shop.tip = copied[3];
    assert_restored(&rig, &mut shop).await;
}

/// A tenant that has saved more log since its backup. Its tip is that of the backup.
async fn backed_up(rig: &Rig) -> Subject {
    let mut shop = rig.create("shop", 0).await;
    let copied = shop.save_layered().await;
    back_up(rig).await;
    shop.save_layered().await;
    Subject { tip: copied, ..shop }
}

#[tokio::test]
async fn a_restore_from_a_backup_that_does_not_answer_leaves_the_tenant_alone() {
    let rig = Rig::start(1).await;
    let shop = backed_up(&rig).await;
    let before = shop.state().await;
    rig.store().hold(Hold::before(Method::List, "vault/")).await.unwrap();
    rig.store().hold(Hold::before(Method::Get, "vault/")).await.unwrap();
    let url = format!("{}/v1/tenants/shop/restore?version={}", rig.cluster.url(), before.version);
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let answer = http.post(url).body(format!(r#"{{"from": "{VAULT}"}}"#)).send().await.unwrap();
    assert_eq!(answer.status(), 503);
    let after = shop.state().await;
    assert_eq!(after.generation, before.generation);
}

#[tokio::test]
async fn a_backup_that_is_killed_spoils_nothing_and_its_repeat_goes_on_from_there() {
    let rig = Rig::start(1).await;
    let mut shop = backed_up(&rig).await;
    let last_write = rig.store().hold(Hold::after(Method::Put, "vault/objects/")).await.unwrap();
    let mut killed = command(&rig, &format!("backup --to {VAULT}"));
    let mut killed = killed.stdout(Stdio::null()).spawn().unwrap();
    rig.store().wait_until_held(last_write, 1).await.unwrap();
    killed.kill().await.unwrap();
    rig.store().release(last_write).await.unwrap();
    run(&rig, &format!("scrub --deep --store {VAULT}")).await.unwrap();
    rig.client.restore_tenant(shop.tenant.name(), VAULT, false).await.unwrap();
    assert_restored(&rig, &mut shop).await;

    // A backup needs no running cluster.
    rig.cluster.kill(Node::Controller).await;
    rig.cluster.kill(Node::Server(0)).await;
    back_up(&rig).await;
    assert_eq!(back_up(&rig).await["copied_bytes"], 0);
    assert_restored(&adopt(&rig).await, &mut shop).await;
}

#[tokio::test]
async fn a_crash_during_a_restore_leaves_the_old_tenant_with_all_its_acknowledged_log() {
    for crashed in [Node::Server(0), Node::Controller] {
        let rig = Rig::start(1).await;
        let mut shop = backed_up(&rig).await;
        shop.tip = durable(&shop.state().await);
        shop.append(20).await;
        let store = rig.store();
        let copying = store.hold(Hold::before(Method::Get, "vault/objects/")).await.unwrap();
        tokio::select! {
            ended = rig.client.restore_tenant(shop.tenant.name(), VAULT, false) => panic!("{ended:?}"),
            held = store.wait_until_held(copying, 1) => drop(held.unwrap()),
        }
        assert!(refusal(shop.tenant.with_deadline(A_MOMENT).state().await).is_retryable());
        rig.wipe(crashed).await;
        assert_eq!(durable(&shop.state().await), shop.tip);
        store.release(copying).await.unwrap();
        shop.tenant.sweep().await.unwrap();
        rig.wipe(Node::Server(0)).await;
        shop.assert_exact().await;
    }
}

#[tokio::test]
async fn a_deletion_that_is_in_flight_cannot_reach_restored_layers() {
    let rig = Rig::start(1).await;
    let mut shop = backed_up(&rig).await;
    let deletion = rig.store().hold(Hold::before(Method::Delete, "objects/")).await.unwrap();
    rig.client.purge_tenant(shop.tenant.name()).await.unwrap();
    rig.store().wait_until_held(deletion, 1).await.unwrap();
    rig.client.restore_tenant(shop.tenant.name(), VAULT, false).await.unwrap();
    rig.store().release(deletion).await.unwrap();
    rig.wipe(Node::Server(0)).await;
    assert_restored(&rig, &mut shop).await;
}

#[tokio::test]
async fn a_restore_is_undone_by_restoring_the_index_that_it_has_retired() {
    let rig = Rig::start(1).await;
    let mut shop = backed_up(&rig).await;
    shop.tip = durable(&shop.state().await);
    let name = shop.tenant.name().clone();
    rig.client.restore_tenant(&name, VAULT, false).await.unwrap();
    rig.new_client().tenant(&name).sweep().await.unwrap();
    let retired = format!("index:{}", retired(&rig).await[0].number);
    assert_eq!(
        refusal(rig.client.restore_tenant(&name, &retired, false).await),
        ErrorCode::Invalid
    );
    rig.client.restore_tenant(&name, &retired, true).await.unwrap();
    assert_restored(&rig, &mut shop).await;
}

#[tokio::test]
async fn a_backup_in_another_store_repairs_a_bucket_that_has_lost_layers_or_everything() {
    let elsewhere = Rig::start(0).await;
    let variables = elsewhere.cluster.store_env("guest").into_iter();
    let variables =
        Vec::from_iter(variables.map(|(name, it)| (format!("TIDEWELL_BACKUP_{name}"), it)));
    let rig = Rig::start_with(1, |options| options.servers[0].env = variables.clone()).await;
    let mut shop = rig.create("shop", 0).await;
    let copied = shop.save_layered().await;
    answer(command(&rig, &format!("backup --to {VAULT}")).envs(variables)).await.unwrap();
    assert!(rig.store().list("vault/").await.unwrap().is_empty());

    for (lost, force) in [(keys::OBJECTS, false), (keys::INDEXES, true)] {
        for object in rig.store().list(lost).await.unwrap() {
            rig.store().delete(&object.key).await.unwrap();
        }
        run(&rig, "scrub").await.unwrap_err();
        let restore =
            async |force| rig.client.restore_tenant(shop.tenant.name(), VAULT, force).await;
        if force {
            assert_eq!(refusal(restore(false).await), ErrorCode::Corrupt);
        }
        restore(force).await.unwrap();
        shop.tip = copied;
        assert_restored(&rig, &mut shop).await;
        run(&rig, "scrub --deep").await.unwrap();
    }
}

async fn assert_is_refused_unnoticed(rig: &Rig, tenant: &Tenant, from: &str, words: &str) {
    let before = tenant.state().await.unwrap().generation;
    let error = rig.client.restore_tenant(tenant.name(), from, true).await.unwrap_err();
    assert!(!error.code.is_retryable() && error.message.contains(words), "{from}: {error}");
    assert_eq!(tenant.state().await.unwrap().generation, before, "{from} stopped the owner");
}

#[tokio::test]
async fn a_source_that_is_wrong_or_incomplete_is_refused_before_the_tenant_is_stopped() {
    let rig = Rig::start(1).await;
    let shop = backed_up(&rig).await.tenant;
    for (from, words) in [
        ("s3://tidewell/vualt", "no backup"),
        ("s3://tidewell", "no backup"),
        ("s3://no-such-bucket", "cannot be listed"),
        ("index:999", "has no index 999"),
        // A source names a bucket, and can hold no part of an endpoint's address.
        ("s3://tidewell:1#/vault", "must be s3://BUCKET"),
        ("s3://user@tidewell?/vault", "must be s3://BUCKET"),
        ("s3://../tidewell/vault", "must be s3://BUCKET"),
        (&rig.cluster.url_of(Node::Emulator), "is not s3://BUCKET"),
    ] {
        assert_is_refused_unnoticed(&rig, &shop, from, words).await;
    }
    let blog = rig.create("blog", 0).await.tenant;
    assert_is_refused_unnoticed(&rig, &blog, VAULT, "has no tenant blog").await;

    let layer = rig.store().list("vault/objects/").await.unwrap().remove(0).key;
    rig.store().delete(&layer).await.unwrap();
    assert_is_refused_unnoticed(&rig, &shop, VAULT, "missing").await;
    let scrubbed = run(&rig, &format!("scrub --store {VAULT}")).await.unwrap_err();
    assert!(scrubbed.contains(keys::without_era(&layer["vault/".len()..])), "{scrubbed}");
}

#[tokio::test]
async fn a_garbled_layer_in_a_backup_fails_the_restore_and_leaves_the_tenant() {
    let rig = Rig::start(1).await;
    let mut shop = backed_up(&rig).await;
    shop.tip = durable(&shop.state().await);
    let layer = rig.store().list("vault/objects/").await.unwrap().remove(0).key;
    let mut body = rig.store().get(&layer).await.unwrap().unwrap().to_vec();
    body[20] ^= 1;
    rig.store().put(&layer, body).await.unwrap();
    run(&rig, &format!("scrub --deep --store {VAULT}")).await.unwrap_err();
    let restored = rig.client.restore_tenant(shop.tenant.name(), VAULT, false).await;
    assert_eq!(refusal(restored), ErrorCode::Corrupt);
    shop.assert_exact().await;
}

#[tokio::test]
async fn a_lost_index_still_repairs_its_tenant_after_a_forced_restore_was_refused() {
    let rig = Rig::start(1).await;
    let mut shop = backed_up(&rig).await;
    shop.tip = durable(&shop.state().await);
    let store = rig.store();
    let layer = store.list("vault/objects/").await.unwrap().remove(0).key;
    let mut body = store.get(&layer).await.unwrap().unwrap().to_vec();
    body[20] ^= 1;
    store.put(&layer, body).await.unwrap();
    let mut lost = Vec::new();
    for object in store.list(keys::INDEXES).await.unwrap() {
        lost.push((object.key.clone(), store.get(&object.key).await.unwrap().unwrap()));
        store.delete(&object.key).await.unwrap();
    }

    let restored = rig.client.restore_tenant(shop.tenant.name(), VAULT, true).await;
    assert_eq!(refusal(restored), ErrorCode::Corrupt);
    assert!(store.list(keys::INDEXES).await.unwrap().is_empty(), "the refusal has left an index");
    for (key, body) in lost.into_iter().rev() {
        store.put(&key, body.to_vec()).await.unwrap();
    }
    eventually("the tenant recovered", async || shop.tenant.state().await.is_ok()).await;
    shop.assert_exact().await;
}

#[tokio::test]
async fn a_backup_and_a_cluster_are_never_taken_for_each_other() {
    let rig = Rig::start(1).await;
    backed_up(&rig).await;
    let assert_fails = async |line: &str, words: &str| {
        let said = run(&rig, line).await.unwrap_err();
        assert!(said.contains(words), "{line}: {said}");
    };
    assert_fails("backup --to s3://tidewell/", "is a cluster's bucket").await;
    assert_fails("backup --to s3://tidewell/index", "would mix").await;
    assert_fails("backup --to /tmp/vault", "must be s3://").await;
    assert_fails(&format!("backup --store {VAULT} --to s3://tidewell/b"), "is a backup of").await;
    assert_fails(&format!("init --store {VAULT}"), "is a backup of").await;
    run(&rig, "init --store s3://tidewell/other").await.unwrap();
    assert_fails(&format!("backup --store s3://tidewell/other --to {VAULT}"), "another cluster")
        .await;

    rig.cluster.kill(Node::Server(0)).await;
    _ = rig.cluster.start_on(Node::Server(0), VAULT).await;
    let refusal = rig.cluster.wait_ready(Node::Server(0)).await.unwrap_err().to_string();
    assert!(refusal.contains("is a backup of"), "{refusal}");

    run(&rig, &format!("init --adopt --store {VAULT}")).await.unwrap();
    assert_fails(&format!("backup --to {VAULT}"), "is a cluster's bucket").await;
}

#[tokio::test]
async fn a_backup_has_drops_and_what_they_hide_and_passes_a_scrub() {
    let rig = Rig::start(1).await;
    let tenant = rig.create("shop", 0).await.tenant;
    let writer = tenant.open_writer(WriterOptions::default()).await.unwrap();
    let pages = [1, 2, 3].map(PageNo);
    let adds = pages.map(|page| (page, Change::<Vec<u8>>::Add { offset: 0, value: 7 })).to_vec();
    let drop_of = |page| vec![(PageNo(page), Change::Drop { last_page: PageNo(page) })];
    // The last drop affects no page, so its layer is empty.
    for (lsn, changes) in (1..).zip([adds, drop_of(2), drop_of(9)]) {
        writer.append(&Entry { lsn: Lsn(lsn), changes }).await.unwrap();
        writer.flush().await.unwrap();
    }
    back_up(&rig).await;
    run(&rig, "scrub --deep").await.unwrap();
    run(&rig, &format!("scrub --deep --store {VAULT}")).await.unwrap();
    let heir = adopt(&rig).await;
    for (lsn, expected) in [(1, [7, 7, 7]), (2, [7, 0, 7]), (3, [7, 0, 7])] {
        let read = heir.client.tenant(tenant.name()).read(Lsn(lsn), &pages).await.unwrap();
        assert_eq!(Vec::from_iter(read.pages.iter().map(|page| page.bytes[0])), expected);
    }
}

#[tokio::test]
async fn a_restored_cluster_uses_no_incarnation_again_that_came_after_the_backup() {
    let rig = Rig::start(1).await;
    back_up(&rig).await;
    let former = rig.create("shop", 0).await.state().await;
    let new = adopt(&rig).await.create("shop", 0).await.state().await;
    assert!(new.incarnation.0 > former.generation.0, "{new:?}");
    assert!(new.version > former.version, "{new:?}");
}

#[tokio::test]
async fn a_scrub_reports_a_backups_lost_label_and_the_next_backup_repairs_it() {
    let rig = Rig::start(1).await;
    backed_up(&rig).await;
    let scrub = async || run(&rig, &format!("scrub --store {VAULT}")).await;
    let label = rig.store().list("vault/label/").await.unwrap().remove(0).key;
    rig.store().put(&label, b"rotten".to_vec()).await.unwrap();
    assert!(scrub().await.unwrap_err().contains("is damaged"));
    rig.store().delete(&label).await.unwrap();
    assert!(scrub().await.unwrap_err().contains("has lost its label"));
    back_up(&rig).await;
    scrub().await.unwrap();
}

#[tokio::test]
async fn a_backup_refuses_a_head_that_is_behind_what_the_owner_has_confirmed() {
    let rig = Rig::start_with(1, crate::rig::ignore_lease).await;
    let mut shop = rig.create("shop", 0).await;
    shop.save(10).await;
    let earlier = rig.head_key("shop").await;
    shop.save(10).await;
    rig.store().set_faults_for("server-0", &crate::rig::outage()).await.unwrap();
    while rig.head_key("shop").await != earlier {
        rig.store().delete(&rig.head_key("shop").await).await.unwrap();
    }
    let said = run(&rig, &format!("backup --to {VAULT}")).await.unwrap_err();
    assert!(said.contains("has confirmed a later index"), "{said}");
}

#[tokio::test]
async fn a_backup_goes_on_without_a_cluster_that_does_not_answer() {
    let rig = Rig::start(1).await;
    rig.create("shop", 0).await.save(10).await;
    rig.cluster.pause(Node::Controller).await.unwrap();
    assert_eq!(back_up(&rig).await["tenants"], 1);
}
