//! A token stays with its tenant through backups, restores and adoptions, and reaches no other.

use std::path::PathBuf;

use tempfile::TempDir;
use tidewell_auth::{Claims, Keyring};
use tidewell_emulator::aws_variables;
use tokio::process::{Child, Command};

use crate::shell::{Shell, lines, next_line};
use crate::up::Up;

/// One object store and one set of keys, for several clusters and their backups.
struct Estate {
    _emulator: Child,
    shell: Shell,
    dir: TempDir,
}

/// A cluster on `s3://all/PREFIX`, with an administrator's shell.
struct Cluster {
    up: Up,
    prefix: &'static str,
}

impl Estate {
    async fn new() -> Estate {
        let dir = TempDir::new().unwrap();
        Keyring::at(dir.path().join("keys")).generate().unwrap();
        let store = dir.path().join("store");
        let line = format!("emulator --listen 127.0.0.1:0 --bucket all --dir {}", store.display());
        let mut emulator = Shell::default().spawn(&line);
        let url = next_line(&mut lines(emulator.stdout.take()), "ready ").await;
        let variables = aws_variables(&url, "operator").into_iter();
        let shell = Shell(variables.map(|(name, value)| (name.into(), value)).collect());
        Estate { _emulator: emulator, shell, dir }
    }

    async fn start(&self, prefix: &'static str) -> Cluster {
        self.start_after("init", prefix).await
    }

    async fn adopt(&self, prefix: &'static str) -> Cluster {
        self.start_after("init --adopt", prefix).await
    }

    async fn start_after(&self, init: &str, prefix: &'static str) -> Cluster {
        let id = self.shell.text(&format!("{init} --store s3://all/{prefix}")).await;
        let dir = self.dir.path().join(prefix);
        let keys = dir.join("keys");
        std::fs::create_dir(&dir).unwrap();
        let mut copy = Command::new("cp");
        assert!(copy.arg("-a").arg(self.keys()).arg(&keys).status().await.unwrap().success());
        let flags =
            format!("--servers 1 --secure --store s3://all/{prefix} --cluster-id {}", id.trim());
        let mut up = Up::start(&self.shell, &dir, &flags, &[]).await;
        up.shell.0.extend(self.shell.0.clone());
        for (name, file) in [("KEYS", ""), ("TLS_CA", "ca.crt"), ("TOKEN_FILE", "admin.token")] {
            up.shell.0.push((format!("TIDEWELL_{name}"), keys.join(file).display().to_string()));
        }
        Cluster { up, prefix }
    }

    fn keys(&self) -> PathBuf {
        self.dir.path().join("keys")
    }
}

impl Cluster {
    async fn run(&self, line: &str) -> String {
        self.up.shell.text(line).await.trim().into()
    }

    /// Makes a tenant whose page 1 begins with `text`.
    async fn create(&self, name: &str, text: &str) {
        self.run(&format!("tenant create {name}")).await;
        self.run(&format!("append {name} --page 1 --patch {text}")).await;
        self.run(&format!("tenant flush {name}")).await;
    }

    async fn back_up(&self, to: &str) {
        self.run(&format!("backup --store s3://all/{} --to s3://all/{to}", self.prefix)).await;
    }

    async fn restore(&self, name: &str, from: &str) {
        self.run(&format!("tenant restore {name} --from s3://all/{from}")).await;
    }

    /// A token with the tenant's id, and one without.
    async fn issue(&self, name: &str) -> [String; 2] {
        let line = format!("token issue read {name} --timeout 2m");
        [self.run(&line).await, self.run(&format!("{line} --offline")).await]
    }

    async fn assert_reads(&self, token: &str, name: &str, text: &str) {
        let page = self.run(&format!("get {name} 1 --timeout 2m --token {token}")).await;
        assert!(page.starts_with(text));
    }

    async fn assert_refuses(&self, token: &str, name: &str) {
        let line = format!("get {name} 1 --timeout 2m --token {token}");
        self.up.shell.fails(&line, "unauthorized").await;
    }
}

#[tokio::test]
async fn after_an_adoption_a_deleted_tenants_token_does_not_read_another_clusters_tenant() {
    let estate = Estate::new().await;
    let (ours, theirs) = tokio::join!(estate.start("ours"), estate.start("theirs"));
    tokio::join!(ours.create("shop", "ours"), theirs.create("shop", "theirs"));
    let tokens = ours.issue("shop").await;
    tokio::join!(ours.back_up("our-backup"), theirs.back_up("their-backup"));
    tokio::join!(ours.up.stop(), theirs.up.stop());

    let adopted = estate.adopt("our-backup").await;
    for token in &tokens {
        adopted.assert_reads(token, "shop", "ours").await;
    }
    adopted.run("tenant delete shop").await;
    adopted.restore("shop", "their-backup").await;
    for token in &tokens {
        adopted.assert_refuses(token, "shop").await;
    }
}

#[tokio::test]
async fn an_adopted_tenant_refuses_the_tokens_without_an_id_from_between_backup_and_adoption() {
    let estate = Estate::new().await;
    let mut cluster = estate.start("former").await;
    cluster.create("shop", "first").await;
    let (mut own, mut others) = (Vec::new(), Vec::new());
    for backup in ["january", "february"] {
        own.extend(cluster.issue("shop").await);
        cluster.back_up(backup).await;
        let [with_id, _] = cluster.issue("shop").await;
        own.push(with_id);
        cluster.run("tenant delete shop").await;
        cluster.create("shop", "later").await;
        others.extend(cluster.issue("shop").await);
        cluster.up.stop().await;
        cluster = estate.adopt(backup).await;
    }
    own.extend(cluster.issue("shop").await);
    for _ in 0..2 {
        for token in &own {
            cluster.assert_reads(token, "shop", "first").await;
        }
        for token in &others {
            cluster.assert_refuses(token, "shop").await;
        }
        cluster.run("tenant delete shop").await;
        cluster.run("tenant undelete shop").await;
    }
}

#[tokio::test]
async fn a_tenant_that_is_restored_into_a_new_cluster_refuses_a_later_tenants_tokens() {
    let estate = Estate::new().await;
    let (former, new) = tokio::join!(estate.start("former"), estate.start("new"));
    former.create("shop", "first").await;
    let mut own = Vec::from(former.issue("shop").await);
    former.back_up("backup").await;
    former.run("tenant delete shop").await;
    former.create("shop", "later").await;
    let others = former.issue("shop").await;
    new.restore("shop", "backup").await;
    own.extend(new.issue("shop").await);
    for token in &own {
        new.assert_reads(token, "shop", "first").await;
    }
    for token in &others {
        new.assert_refuses(token, "shop").await;
    }
}

#[tokio::test]
async fn a_backup_that_is_restored_over_a_new_clusters_tenant_refuses_other_tenants_tokens() {
    let estate = Estate::new().await;
    let (former, new) = tokio::join!(estate.start("former"), estate.start("new"));
    former.create("shop", "earlier").await;
    let mut others = Vec::from(former.issue("shop").await);
    former.run("tenant delete shop").await;
    former.create("shop", "saved").await;
    let [_, without_id] = former.issue("shop").await;
    former.back_up("backup").await;
    former.run("tenant delete shop").await;
    former.create("shop", "later").await;
    others.extend(former.issue("shop").await);
    new.create("shop", "new").await;
    let own = new.issue("shop").await;
    for _ in 0..2 {
        new.restore("shop", "backup").await;
        for token in own.iter().chain([&without_id]) {
            new.assert_reads(token, "shop", "saved").await;
        }
        for token in &others {
            new.assert_refuses(token, "shop").await;
        }
    }
}

#[tokio::test]
async fn a_backup_that_is_restored_under_a_deleted_name_refuses_other_tenants_tokens() {
    let estate = Estate::new().await;
    let (former, new) = tokio::join!(estate.start("former"), estate.start("new"));
    new.create("shop", "new").await;
    new.run("tenant delete shop").await;
    former.create("shop", "saved").await;
    let own = former.issue("shop").await;
    former.back_up("backup").await;
    former.run("tenant delete shop").await;
    former.create("shop", "later").await;
    let others = former.issue("shop").await;
    new.restore("shop", "backup").await;
    for (own, other) in own.iter().zip(&others) {
        new.assert_reads(own, "shop", "saved").await;
        new.assert_refuses(other, "shop").await;
    }
}

#[tokio::test]
async fn an_imported_tenant_keeps_its_tokens_when_it_is_restored_again() {
    let estate = Estate::new().await;
    let (ours, theirs) = tokio::join!(estate.start("ours"), estate.start("theirs"));
    tokio::join!(theirs.create("shop", "theirs"), ours.create("bank", "ours"));
    theirs.create("bank", "theirs").await;
    theirs.back_up("backup").await;
    ours.restore("shop", "backup").await;
    let (shop, bank) = (ours.issue("shop").await, ours.issue("bank").await);

    ours.run("tenant delete shop").await;
    for (name, tokens) in [("shop", shop), ("bank", bank)] {
        ours.restore(name, "backup").await;
        for token in &tokens {
            ours.assert_reads(token, name, "theirs").await;
        }
    }
}

#[tokio::test]
async fn after_an_adoption_a_token_with_an_id_follows_its_tenant_out_of_any_backup() {
    let estate = Estate::new().await;
    let former = estate.start("former").await;
    former.create("deleted", "deleted").await;
    let deleted = former.issue("deleted").await;
    former.back_up("january").await;
    former.run("tenant delete deleted").await;
    former.back_up("february").await;
    former.create("younger", "younger").await;
    let younger = former.issue("younger").await;
    former.back_up("march").await;
    former.up.stop().await;

    let adopted = estate.adopt("february").await;
    for (name, backup, [with_id, doubtful]) in
        [("deleted", "january", deleted), ("younger", "march", younger)]
    {
        adopted.restore(name, backup).await;
        adopted.assert_reads(&with_id, name, name).await;
        adopted.assert_refuses(&doubtful, name).await;
    }
}

#[tokio::test]
async fn after_a_second_adoption_a_token_for_a_free_name_reads_its_first_tenant() {
    let estate = Estate::new().await;
    let former = estate.start("former").await;
    former.create("bank", "bank").await;
    former.back_up("january").await;
    former.up.stop().await;
    let adopted = estate.adopt("january").await;
    adopted.back_up("february").await;
    adopted.up.stop().await;

    let adopted = estate.adopt("february").await;
    let token = adopted.run("token issue read shop --offline").await;
    adopted.create("shop", "shop").await;
    adopted.assert_reads(&token, "shop", "shop").await;
}

#[tokio::test]
async fn a_token_names_the_id_or_is_refused_unless_no_cluster_is_to_be_asked() {
    let estate = Estate::new().await;
    let cluster = estate.start("ours").await;
    cluster.create("shop", "shop").await;
    let state = cluster.up.shell.json("tenant show shop").await;
    let id = state["tenant_id"].as_str().unwrap();
    assert!(cluster.run("tenant show shop").await.contains(id));

    // It has no variables, so the keys' directory must supply the authority and the right to ask.
    let (url, keys) = (cluster.up.url.clone(), estate.keys());
    let issue = async |rest: &str| {
        let line = format!("token --dir {} issue write {rest}", keys.display());
        let output = Shell::default().run(&line, b"").await;
        assert_eq!(output.status.success(), !output.stdout.is_empty());
        let token = String::from_utf8(output.stdout).unwrap().trim().parse().ok();
        let token = token.filter(|_| output.status.success())?;
        let named = Claims::unverified(&token).unwrap().tenant_id.map(|it| it.to_string());
        Some((named, output.stderr.starts_with(b"warning:")))
    };
    let with_id = Some((Some(id.to_owned()), false));
    assert_eq!(issue(&format!("shop --url {url} --timeout 2m")).await, with_id);
    assert_eq!(issue(&format!("shop --tenant-id {id}")).await, with_id);
    assert_eq!(issue(&format!("unused --url {url} --timeout 2m")).await, None);
    assert_eq!(issue(&format!("unused --url {url} --offline")).await, Some((None, false)));
    assert_eq!(issue("shop").await, Some((None, true)));
    cluster.up.stop().await;
    assert_eq!(issue(&format!("shop --url {url} --timeout 100ms")).await, None);
}
