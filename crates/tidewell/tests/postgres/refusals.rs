//! Each refusal is clear, and loses nothing.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use tidewell_auth::{Claims, Scope};
use tidewell_emulator::{Control, Hold, Method};
use tidewell_local::Node;
use tidewell_types::TenantName;
use tokio::process::Command;
use tokio::time::timeout;

use crate::rig::{Rig, outcome};
use crate::shell::{Site, TIDEWELL, eventually};

#[tokio::test]
async fn a_tenant_with_other_data_is_left_as_it_is() {
    let rig = Rig::new(Site::new(1).await);
    for (tenant, change, holds) in [
        ("lite", "--page 0 --patch TWSQLite", "lite holds a SQLite database"),
        ("pages", "--page 7 --patch hello", "pages holds other data"),
        ("later", "--page 0 --patch TWPGData9", "a later version of Tidewell"),
    ] {
        rig.shell().text(&format!("tenant create {tenant}")).await;
        rig.shell().text(&format!("append {tenant} {change} --lsn 100")).await;
        rig.shell().fails(&format!("postgres {tenant}"), holds).await;
        assert_eq!(rig.state(tenant, "ingested_lsn").await, 100);
    }
}

#[tokio::test]
async fn a_machine_that_cannot_run_the_database_does_not_fence_its_primary() {
    let mut rig = Rig::new(Site::new(1).await);
    let (postgres, bin) = (rig.start("shop").await, rig.scratch.path());
    rig.shell().fails("postgres shop -c shared_bufers=1GB", "shared_bufers").await;
    let unsafe_setting = rig.shell().run("postgres shop -c FSYNC=off", b"").await;
    assert_eq!(unsafe_setting.status.code(), Some(2));
    let elsewhere = format!("postgres shop --bin-dir {}", bin.display());
    rig.shell().fails(&elsewhere, "install PostgreSQL").await;
    for (name, says) in [("postgres", "postgres (PostgreSQL) 99beta1"), ("getconf", "glibc 2.1")] {
        let script = format!("printf '#!/bin/sh\\necho \"{says}\"' >{name}");
        outcome(Command::new("sh").args(["-c", &script]).current_dir(bin)).await.unwrap();
        fs::set_permissions(bin.join(name), Permissions::from_mode(0o755)).unwrap();
    }
    rig.shell().fails(&elsewhere, "and this is 99; install that version").await;
    fs::remove_file(bin.join("postgres")).unwrap();

    let path = format!("{}:{}", rig.scratch.path().display(), std::env::var("PATH").unwrap());
    rig.site.shell.0.push(("PATH".into(), path));
    rig.shell().fails("postgres shop", "this machine has glibc 2.1").await;

    let without_device = format!("mount -t tmpfs none /dev && exec {TIDEWELL} postgres shop");
    let mut hidden = Command::new("unshare");
    hidden.args(["--map-root-user", "--mount", "sh", "-c", &without_device]);
    let complaint = outcome(hidden.envs(rig.shell().0.clone())).await.unwrap_err();
    assert!(complaint.contains("cannot open /dev/fuse"), "{complaint}");
    postgres.sql("CREATE TABLE still_primary ()").await;

    let accepted = rig.start("shop --accept-collation").await;
    postgres.ends(Some(1), "another primary has taken over shop").await;
    accepted.stop().await;
    rig.site.shell.0.pop();
    rig.shell().fails("postgres shop", "are in the order of glibc 2.1").await;
}

#[tokio::test]
async fn a_commit_waits_while_the_tenant_is_full_or_its_token_has_expired() {
    let rig = Rig::new(Site::secure(1).await);
    let (cluster, file) = (&rig.site.cluster, rig.scratch.path().join("token"));
    let issue = |scope: fn(TenantName) -> Scope, seconds| {
        let claims = Claims::lasting(scope("shop".parse().unwrap()), Duration::from_secs(seconds));
        let token = cluster.keys().unwrap().keyring.issue(&claims).unwrap();
        fs::write(&file, token.expose()).unwrap();
    };
    let server = format!("shop --token-file {} --patience 10m", file.display());
    rig.shell().text("tenant create shop").await;
    issue(Scope::Write, 3600);
    let postgres = rig.start(&server).await;
    postgres.sql("CREATE TABLE orders (item text); TABLE orders").await;

    rig.shell().text("tenant limits shop --stored-bytes 1kB").await;
    let raise = async {
        postgres.logs("full: ").await;
        rig.shell().text("tenant limits shop --stored-bytes none").await;
    };
    tokio::join!(postgres.sql("INSERT INTO orders VALUES ('tea')"), raise);

    // A connection keeps the token that it was shown, so only a new one meets the expired token.
    issue(Scope::Write, 1);
    while !postgres.has_logged("unauthorized: ") {
        cluster.kill(Node::Server(0)).await;
        cluster.start(Node::Server(0)).await.unwrap();
        cluster.wait_ready(Node::Server(0)).await.unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    let mut insert = Box::pin(postgres.sql("INSERT INTO orders VALUES ('cake')"));
    assert!(timeout(Duration::from_millis(500), &mut insert).await.is_err());
    issue(Scope::Write, 3600);
    insert.await;
    postgres.kill().await;

    issue(Scope::Read, 3600);
    rig.shell().fails(&format!("postgres {server}"), "unauthorized").await;
    let past = rig.start(&format!("{server} --at now")).await;
    assert_eq!(past.sql("TABLE orders").await, "tea\ncake");
    past.stop().await;
}

#[tokio::test]
async fn a_primary_that_is_cut_off_stops_and_confirms_no_commit() {
    let rig = Rig::new(Site::new(1).await);
    let postgres = rig.start("shop").await;
    postgres.sql("CREATE TABLE orders AS SELECT 'tea' AS item").await;
    postgres.stop().await;
    // Without the bucket, only the commit is stuck. Without the server, an idle primary stops too.
    let [bucket, server] = [Node::Emulator, Node::Server(0)];
    for (node, commits) in [(bucket, true), (server, false)] {
        let postgres = rig.start("shop --patience 10s").await;
        assert_eq!(postgres.sql("TABLE orders").await, "tea");
        rig.site.cluster.pause(node).await.unwrap();
        if commits {
            postgres.try_sql("CREATE TABLE doubtful ()").await.unwrap_err();
        }
        postgres.ends(Some(1), "gave up on shop after 10s").await;
        rig.site.cluster.resume(node).unwrap();
    }
}

#[tokio::test]
async fn a_start_that_has_fenced_waits_for_the_controller_for_all_its_patience() {
    let rig = Rig::new(Site::new(1).await);
    let (cluster, former) = (&rig.site.cluster, rig.start("shop").await);
    former.sql("CREATE TABLE orders AS SELECT 'tea' AS item").await;
    former.stop().await;
    let store = Control::new(&cluster.url_of(Node::Emulator)).unwrap();
    let before = rig.state("shop", "ingested_lsn").await;
    let fence = store.hold(Hold::before(Method::Put, "index/shop/")).await.unwrap();
    let pause = async {
        eventually("the fence", async || rig.state("shop", "ingested_lsn").await > before).await;
        cluster.pause(Node::Controller).await.unwrap();
        store.release(fence).await.unwrap();
        // Other commands give up after five seconds.
        tokio::time::sleep(Duration::from_secs(12)).await;
        cluster.resume(Node::Controller).unwrap();
    };
    let (postgres, ()) = tokio::join!(rig.start("shop --patience 10m"), pause);
    assert_eq!(postgres.sql("TABLE orders").await, "tea");
    postgres.stop().await;
}
