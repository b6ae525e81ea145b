//! The fixtures whose indexes are numbered, which open without `init --upgrade`.

use std::fs;

use tidewell_auth::Keyring;
use tidewell_local::Etcd;
use tokio::process::Command;

use super::{Fixture, IssuedToken, STORE, sqlite};
use crate::shell::{Shell, http};
use crate::up::Up;

/// Only the records know that a server was drained.
async fn assert_records_were_read(up: &Up) {
    assert_eq!(up.shell.json("node list").await[2]["duty"], "draining");
}

async fn open_and_go_on(name: &str) {
    let mut fixture = Fixture::unpack(name).await;
    let up = Up::start(&Shell::default(), &fixture.data(), "--servers 3", &[]).await;
    assert_records_were_read(&up).await;
    fixture.assert_same_answers(&up).await;
    for name in fixture.expected.live.keys().filter(|name| name.as_str() != "sqlite") {
        up.shell.text(&format!("append {name} --page 99 --patch later")).await;
        up.shell.text(&format!("tenant compact {name}")).await;
        up.shell.text(&format!("tenant sweep {name}")).await;
    }
    let write = "INSERT INTO stock VALUES ('coffee', 1); PRAGMA integrity_check;";
    assert_eq!(sqlite(&up, "", write).await, "ok");
    for name in fixture.expected.kept.keys() {
        let line = match fixture.expected.deleted.contains(name) {
            true => format!("tenant undelete {name}"),
            false => format!("tenant restore {name} --undo"),
        };
        up.shell.text(&line).await;
    }
    fixture.expected.live.append(&mut fixture.expected.kept);

    up.stop().await;
    for part in ["controller", "server-0", "server-1", "server-2"] {
        fs::remove_dir_all(fixture.data().join(part)).unwrap();
    }
    let up = Up::start(&Shell::default(), &fixture.data(), "--servers 3", &[]).await;
    fixture.assert_same_history(&up).await;
    up.stop().await;
    let (_store, shell) = fixture.start_store().await;
    shell.text(&format!("scrub --deep {STORE}")).await;
}

async fn open_on_etcd(name: &str) {
    let fixture = Fixture::unpack(name).await;
    let etcd = Etcd::launch(fixture.scratch.path(), 1).await.unwrap();
    for put in &fixture.expected.etcd {
        let answer = http().post(etcd.urls() + "/v3/kv/put").json(put).send().await.unwrap();
        assert_eq!(answer.status(), 200);
    }
    let flags = format!("--servers 3 --etcd {}", etcd.urls());
    let up = Up::start(&Shell::default(), &fixture.data(), &flags, &[]).await;
    assert_records_were_read(&up).await;
    fixture.assert_same_answers(&up).await;
}

async fn restore_and_back_up(name: &str) {
    let fixture = Fixture::unpack(name).await;
    let (_vault, vault) = fixture.start_emulator("vault", "vault").await;
    vault.text("scrub --deep --store s3://vault").await;
    let renamed = vault.0.iter().map(|(name, it)| (format!("TIDEWELL_BACKUP_{name}"), it.clone()));
    let mut shell = Shell(renamed.collect());
    let up = Up::start(&shell, &fixture.data(), "--servers 3", &[]).await;
    for name in fixture.expected.live.keys() {
        up.shell.text(&format!("tenant restore {name} --from s3://vault")).await;
    }
    fixture.assert_same_history(&up).await;
    up.stop().await;

    let (_store, live) = fixture.start_store().await;
    shell.0.extend(live.0);
    let id = fs::read_to_string(fixture.data().join("cluster-id")).unwrap();
    shell.text(&format!("endpoint reset {STORE} --cluster-id {}", id.trim())).await;
    shell.text(&format!("backup {STORE} --to s3://vault")).await;
    vault.text("scrub --deep --store s3://vault").await;
}

async fn adopt_backup(name: &str) {
    let fixture = Fixture::unpack(name).await;
    let (_store, shell) = fixture.start_emulator("vault", "vault").await;
    let id = shell.text("init --adopt --store s3://vault").await;
    let flags = format!("--servers 2 --store s3://vault --cluster-id {}", id.trim());
    let up = Up::start(&shell, &fixture.scratch.path().join("new"), &flags, &[]).await;
    fixture.assert_same_history(&up).await;
}

/// The fixture has no private key, so its public one is added to new keys, as in a rotation.
async fn try_tokens(name: &str) {
    let fixture = Fixture::unpack(name).await;
    let keyring = Keyring::at(fixture.data().join("keys"));
    keyring.generate().unwrap();
    let keys = fs::read_to_string(keyring.public_key()).unwrap() + &fixture.expected.token_key;
    fs::write(keyring.public_key(), keys).unwrap();
    let (_vault, vault) = fixture.start_emulator("vault", "vault").await;
    let renamed = vault.0.iter().map(|(name, it)| (format!("TIDEWELL_BACKUP_{name}"), it.clone()));
    let mut up =
        Up::start(&Shell(renamed.collect()), &fixture.data(), "--servers 3 --secure", &[]).await;
    up.shell.0.push(("TIDEWELL_TLS_CA".into(), keyring.authority().display().to_string()));
    let admin = format!("--token-file {}", fixture.data().join("keys/admin.token").display());
    assert!(!fixture.expected.tokens.is_empty());
    for IssuedToken { tenant, token, reads } in &fixture.expected.tokens {
        let line = format!("get {tenant} 0 --timeout 2m --token {token}");
        let try_token = async || match reads {
            true => _ = up.shell.bytes(&line).await,
            false => _ = up.shell.fails(&line, "unauthorized").await,
        };
        try_token().await;
        // The backup's index has no id either, and must be known for the same tenant's.
        up.shell.text(&format!("tenant delete {tenant} {admin}")).await;
        up.shell.text(&format!("tenant restore {tenant} --from s3://vault {admin}")).await;
        try_token().await;
    }
}

#[tokio::test]
async fn a_directory_with_numbered_indexes_opens_with_its_branches_and_kept_states() {
    open_and_go_on("numbered-indexes").await;
}

#[tokio::test]
async fn a_directory_of_0_2_0_opens_with_its_branches_and_kept_states() {
    open_and_go_on("0.2.0").await;
}

#[tokio::test]
async fn a_cluster_that_0_2_0_adopted_opens_with_its_branches_and_kept_states() {
    open_and_go_on("0.2.0-adopted").await;
}

#[tokio::test]
async fn records_without_checksums_are_read_from_etcd() {
    open_on_etcd("numbered-indexes").await;
}

#[tokio::test]
async fn records_of_0_2_0_are_read_from_etcd() {
    open_on_etcd("0.2.0").await;
}

#[tokio::test]
async fn an_earlier_versions_backup_is_restored_from_and_brought_up_to_date() {
    restore_and_back_up("numbered-indexes").await;
}

#[tokio::test]
async fn a_backup_of_0_2_0_is_restored_from_and_brought_up_to_date() {
    restore_and_back_up("0.2.0").await;
}

#[tokio::test]
async fn an_adopted_clusters_backup_is_restored_from_and_brought_up_to_date() {
    restore_and_back_up("0.2.0-adopted").await;
}

#[tokio::test]
async fn an_earlier_versions_backup_is_adopted() {
    adopt_backup("numbered-indexes").await;
}

#[tokio::test]
async fn a_backup_of_0_2_0_is_adopted() {
    adopt_backup("0.2.0").await;
}

#[tokio::test]
async fn an_adopted_clusters_backup_is_adopted() {
    adopt_backup("0.2.0-adopted").await;
}

#[tokio::test]
async fn tokens_of_0_2_0_read_only_their_own_tenants() {
    try_tokens("0.2.0").await;
}

#[tokio::test]
async fn tokens_of_0_2_0_read_only_their_own_tenants_in_an_adopted_cluster() {
    try_tokens("0.2.0-adopted").await;
}

#[tokio::test]
async fn a_directory_of_0_3_0_opens_with_its_branches_and_kept_states() {
    open_and_go_on("0.3.0").await;
}

#[tokio::test]
async fn a_cluster_that_0_3_0_adopted_opens_with_its_branches_and_kept_states() {
    open_and_go_on("0.3.0-adopted").await;
}

#[tokio::test]
async fn records_of_0_3_0_are_read_from_etcd() {
    open_on_etcd("0.3.0").await;
}

#[tokio::test]
async fn a_backup_with_two_eras_is_restored_from_and_brought_up_to_date() {
    restore_and_back_up("0.3.0-adopted").await;
}

#[tokio::test]
async fn a_backup_of_0_3_0_is_adopted() {
    adopt_backup("0.3.0").await;
}

#[tokio::test]
async fn tokens_of_0_3_0_read_only_their_own_tenants() {
    try_tokens("0.3.0").await;
}

/// `orphan` was made in the middle of the only layer of `purged`.
#[tokio::test]
async fn a_branch_of_0_2_0_lets_go_of_the_layer_that_holds_its_purged_parents_later_wal() {
    let fixture = Fixture::unpack("0.2.0").await;
    let up = Up::start(&Shell::default(), &fixture.data(), "--servers 3", &[]).await;
    let borrows = async || up.shell.text("tenant layers orphan --json").await.contains("/purged/");
    assert!(borrows().await);
    up.shell.text("tenant compact orphan").await;
    assert!(!borrows().await);
    fixture.assert_same_history(&up).await;
}

/// Both clusters have gone on with `layered` since the adoption, and each has its own `latecomer`.
#[tokio::test]
async fn a_cluster_that_0_2_0_adopted_is_unharmed_by_a_later_backup_of_the_former_one() {
    let (fixture, former) =
        tokio::join!(Fixture::unpack("0.2.0-adopted"), Fixture::unpack("0.2.0"));
    let mut copy = Command::new("cp");
    copy.arg("-r").arg(former.data().join("vault/objects")).arg(fixture.data().join("store"));
    assert!(copy.status().await.unwrap().success());
    let up = Up::start(&Shell::default(), &fixture.data(), "--servers 3", &[]).await;
    fixture.assert_same_answers(&up).await;
}
