//! Refusals between servers, controllers and etcd, and a lone controller's disk.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::json;
use tempfile::TempDir;
use tidewell_auth::{Claims, Keyring, Scope};
use tidewell_local::{Etcd, Node, Port};
use tokio::process::Command;

use super::rig::{Role, answering, server};
use crate::shell::{Site, TIDEWELL, eventually, http};

const ID: &str = "5f0c2b7e9a1d4c38b6e07a92d41f83c5";

fn controller_on(etcd: &str) -> Role {
    let flags = ["controller", "--cluster-id", ID, "--listen", "127.0.0.1:0", "--etcd", etcd];
    Role::start(Command::new(TIDEWELL).env_clear().args(flags))
}

#[tokio::test]
async fn a_controller_that_etcd_refuses_exits_with_etcds_reason() {
    let dir = TempDir::new().unwrap();
    let etcd = Etcd::launch(dir.path(), 1).await.unwrap();
    let mut running = controller_on(&etcd.urls());
    running.logs("leading").await;
    for (path, body) in [
        ("user/add", json!({"name": "root", "password": "made-up"})),
        ("user/grant", json!({"user": "root", "role": "root"})),
        ("enable", json!({})),
    ] {
        let request = http().post(format!("{}/v3/auth/{path}", etcd.urls())).json(&body);
        request.send().await.unwrap().error_for_status().unwrap();
    }
    controller_on(&etcd.urls()).exits_saying(&["user name is empty"]).await;
    running.logs("user name is empty").await;
    assert!(running.child.try_wait().unwrap().is_none());
}

#[tokio::test]
async fn a_controller_exits_only_if_every_member_refuses_and_shows_no_password() {
    let wrong = answering(404, "this is not etcd".into()).await.replace("//", "//user:made-up@");
    let log = controller_on(&wrong).exits_saying(&["this is not etcd"]).await;
    assert!(!log.contains("made-up"), "{log}");

    let dir = TempDir::new().unwrap();
    let etcd = Etcd::launch(dir.path(), 1).await.unwrap();
    let down = Port::reserve(0).unwrap();
    let controller = controller_on(&format!("{wrong},http://{},{}", down.address, etcd.urls()));
    for words in ["this is not etcd", "Connection refused", "leading"] {
        controller.logs(words).await;
    }
}

#[tokio::test]
async fn a_server_whose_token_the_controller_refuses_exits_with_the_reason() {
    let site = Site::secure(0).await;
    let keyring = &site.cluster.keys().unwrap().keyring;
    keyring.certify("extra", &["127.0.0.1".into()], Duration::from_hours(24)).unwrap();
    let foreign = Keyring::at(site.dir.path().join("foreign"));
    foreign.generate().unwrap();
    let token = foreign.issue(&Claims::lasting(Scope::Admin, Duration::from_hours(24))).unwrap();
    let token = token.expose();
    let token_file = site.dir.path().join("wrong.token");
    fs::write(&token_file, token).unwrap();
    let mut command = server(&site.cluster);
    command.envs([
        ("TIDEWELL_TOKEN_KEYS", foreign.public_key()),
        ("TIDEWELL_TOKEN_FILE", token_file),
        ("TIDEWELL_TLS_CERT", keyring.certificate("extra")),
        ("TIDEWELL_TLS_KEY", keyring.certificate_key("extra")),
        ("TIDEWELL_TLS_CA", keyring.authority()),
    ]);
    let words = ["the controller refuses this server", "unauthorized"];
    assert!(!Role::start(&mut command).exits_saying(&words).await.contains(token));
}

/// A limit on the size of files stands in for a disk that takes no write at all.
#[tokio::test]
async fn a_lone_controller_outlasts_a_full_disk_and_says_why_it_waits() {
    let Site { cluster, shell, .. } = &Site::new(1).await;
    cluster.kill(Node::Controller).await;
    let url = cluster.url();
    let mut command = Command::new("sh");
    command.args(["-c", r#"trap '' XFSZ; exec "$0" "$@""#, TIDEWELL, "controller"]);
    command.args(["--cluster-id", &cluster.id().to_string()]);
    let controller = Role::start(command.args(["--listen", url.trim_start_matches("http://")]));
    controller.logs("registered").await;
    shell.text("tenant create shop").await;
    shell.text("append shop --page 1 --patch hello").await;
    let file = fs::metadata(controller.dir.path().join("data/placement.redb")).unwrap();
    assert!(file.blocks() * 512 > 2 * file.len(), "no room is reserved");

    let pid = Pid::from_raw(controller.child.id().unwrap() as i32);
    let limit = |current| prlimit(pid, Resource::Fsize, Rlimit { current, maximum: None }).unwrap();
    limit(Some(0));
    tokio::join!(shell.text("tenant create late"), async {
        controller.logs("no room for").await;
        eventually("clients hear why", async || {
            let reply = http().get(format!("{url}/v1/tenants")).send().await.unwrap();
            reply.status() == 503 && reply.text().await.unwrap().contains("no room for")
        })
        .await;
        limit(None);
    });
    assert!(shell.text("get shop 1").await.contains("hello"));
}
