//! The directories that earlier versions wrote, in `testing/fixtures`, are upgraded and read back whole.

mod numbered;

use std::collections::BTreeMap;
use std::fs;
use std::iter::once;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::PathBuf;

use aws_lc_rs::digest::{Context, SHA256};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::future::join_all;
use serde::Deserialize;
use serde_json::{Value, json};
use tempfile::TempDir;
use tidewell_client::{Client, ClientOptions};
use tidewell_emulator::aws_variables;
use tidewell_local::Etcd;
use tidewell_store::{Bucket, S3Bucket};
use tidewell_types::{ClusterId, Lsn, PageNo, TenantName, TenantSettings};
use tokio::process::{Child, Command};

use crate::shell::{FOR_EVER, Shell, eventually, http, lines, next_line, root};
use crate::up::Up;

const STORE: &str = "--store s3://tidewell";

struct Fixture {
    scratch: TempDir,
    expected: Expected,
}

#[derive(Deserialize)]
struct Expected {
    live: BTreeMap<TenantName, Answers>,
    deleted: Vec<TenantName>,
    damaged: Vec<TenantName>,
    /// What an undelete or an undo brings back.
    #[serde(default)]
    kept: BTreeMap<TenantName, Answers>,
    /// The requests that put the controllers' records into an etcd.
    #[serde(default)]
    etcd: Vec<Value>,
    /// The public key of `tokens`.
    #[serde(default)]
    token_key: String,
    #[serde(default)]
    tokens: Vec<IssuedToken>,
}

#[derive(Deserialize)]
struct IssuedToken {
    tenant: TenantName,
    token: String,
    /// Whether it reads the tenant that has that name now.
    reads: bool,
}

/// What the earlier version answered for one tenant. `testing/fixtures/README.md` has the fields.
#[derive(Deserialize)]
struct Answers {
    state: BTreeMap<String, Value>,
    pages: Vec<PageNo>,
    sha256: BTreeMap<u64, String>,
    #[serde(default)]
    lsn_at: BTreeMap<u64, u64>,
    #[serde(default)]
    query: String,
    #[serde(default)]
    rows: BTreeMap<u64, String>,
    /// Further pages, which are checked at one position only.
    filled: Option<Box<Answers>>,
}

impl Fixture {
    async fn unpack(name: &str) -> Fixture {
        let scratch = TempDir::new().unwrap();
        let archive = root().join(format!("testing/fixtures/{name}.tar.gz"));
        let tar = Command::new("tar").arg("-xzf").arg(archive).current_dir(&scratch).status();
        assert!(tar.await.unwrap().success());
        let expected = fs::read(scratch.path().join("expected.json")).unwrap();
        Fixture { scratch, expected: serde_json::from_slice(&expected).unwrap() }
    }

    fn data(&self) -> PathBuf {
        self.scratch.path().join("tidewell-data")
    }

    /// Runs the fixture's store alone, and returns a shell that reaches it.
    async fn start_store(&self) -> (Child, Shell) {
        self.start_emulator("store", "tidewell").await
    }

    async fn start_emulator(&self, folder: &str, bucket: &str) -> (Child, Shell) {
        let dir = self.data().join(folder);
        let line =
            format!("emulator --listen 127.0.0.1:0 --bucket {bucket} --dir {}", dir.display());
        let mut emulator = Shell::default().spawn(&line);
        let url = next_line(&mut lines(emulator.stdout.take()), "ready ").await;
        let variables = aws_variables(&url, "operator").into_iter();
        (emulator, Shell(variables.map(|(name, value)| (name.into(), value)).collect()))
    }

    async fn assert_same_answers(&self, up: &Up) {
        for (name, answers) in &self.expected.live {
            let state = up.shell.json(&format!("tenant show {name} --timeout 2m")).await;
            for (field, mut expected) in answers.state.clone() {
                if field == "settings" {
                    // Retention by positions has since gained a default minimum period.
                    expected = json!(serde_json::from_value::<TenantSettings>(expected).unwrap());
                }
                assert_eq!(state[&field], expected, "{field} of {name}");
            }
        }
        self.assert_same_history(up).await;
        for name in &self.expected.deleted {
            up.shell.fails(&format!("tenant show {name} --timeout 2m"), "no_such_tenant").await;
        }
        for name in &self.expected.damaged {
            up.shell.fails(&format!("get {name} 0 --timeout 2m"), "corrupt").await;
            up.shell.fails(&format!("tenant create {name}"), "corrupt").await;
        }
    }

    async fn assert_same_history(&self, up: &Up) {
        let client =
            Client::new(&up.url, ClientOptions::default()).unwrap().with_deadline(FOR_EVER);
        for (name, answers) in &self.expected.live {
            for Answers { pages, sha256, .. } in once(answers).chain(answers.filled.as_deref()) {
                for (&lsn, expected) in sha256 {
                    let mut contents = Context::new(&SHA256);
                    for pages in pages.chunks(32) {
                        let read = client.tenant(name).read(Lsn(lsn), pages).await.unwrap();
                        read.pages.iter().for_each(|page| contents.update(&page.bytes));
                    }
                    let found = BASE64_STANDARD.encode(contents.finish());
                    assert_eq!(found, *expected, "{name} at {lsn}");
                }
            }
            for (second, &lsn) in &answers.lsn_at {
                assert_eq!(
                    up.shell.json(&format!("tenant lsn-at {name} {second}")).await["lsn"],
                    lsn
                );
            }
            for (lsn, row) in &answers.rows {
                assert_eq!(sqlite(up, &format!("&lsn={lsn}"), &answers.query).await, *row);
            }
        }
    }
}

/// Runs statements on the tenant `sqlite`, in the stock shell.
async fn sqlite(up: &Up, parameters: &str, statements: &str) -> String {
    let extension = std::env::current_exe().unwrap().with_file_name("libtidewell_sqlite");
    let mut shell = Command::new("sqlite3");
    shell.args([
        "-bail",
        "-init",
        "/dev/null",
        ":memory:",
        &format!(".load {}", extension.display()),
    ]);
    shell.args([&format!(".open file:sqlite?vfs=tidewell{parameters}"), statements]);
    let output = shell.env("TIDEWELL_URL", &up.url).output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

async fn upgrade_unasked_and_go_on(fixture: &str) {
    let fixture = Fixture::unpack(fixture).await;
    let mut up = Up::start(&Shell::default(), &fixture.data(), "--servers 2", &[]).await;
    next_line(&mut up.log, "upgraded s3://tidewell").await;
    next_line(&mut up.log, "rolled-back will not be served").await;
    fixture.assert_same_answers(&up).await;

    let shell = &up.shell;
    for name in fixture.expected.live.keys().filter(|name| name.as_str() != "sqlite") {
        let pinned_to = u32::from(name.as_str() == "moved");
        assert_eq!(shell.json(&format!("tenant show {name}")).await["server"], pinned_to, "{name}");
    }
    shell.text("tenant restore rolled-back --from index:newest --force").await;
    let others = fixture.expected.damaged.iter().filter(|name| name.as_str() != "rolled-back");
    join_all(others.map(async |name| shell.text(&format!("tenant delete {name} --force")).await))
        .await;
    let Expected { live, deleted, damaged, .. } = &fixture.expected;
    for name in deleted.iter().chain(damaged) {
        shell.text(&format!("tenant create {name}")).await;
    }
    for name in live.keys().chain(deleted).chain(damaged).filter(|name| name.as_str() != "sqlite") {
        shell.text(&format!("append {name} --page 99 --patch upgraded")).await;
        shell.text(&format!("tenant compact {name}")).await;
        shell.text(&format!("tenant sweep {name}")).await;
    }
    let write = "INSERT INTO stock VALUES ('coffee', 1); PRAGMA integrity_check;";
    assert_eq!(sqlite(&up, "", write).await, "ok");

    up.stop().await;
    for part in ["controller", "server-0", "server-1"] {
        fs::remove_dir_all(fixture.data().join(part)).unwrap();
    }
    let up = Up::start(&Shell::default(), &fixture.data(), "--servers 2", &[]).await;
    fixture.assert_same_history(&up).await;
    assert!(up.shell.bytes("get chunked 99").await.starts_with(b"upgraded\0"));
    up.stop().await;
    let (_store, shell) = fixture.start_store().await;
    shell.text(&format!("scrub --deep {STORE}")).await;
}

#[tokio::test]
async fn up_upgrades_a_directory_with_plain_roots() {
    upgrade_unasked_and_go_on("plain-roots").await;
}

#[tokio::test]
async fn up_upgrades_a_directory_with_floor_markers() {
    upgrade_unasked_and_go_on("floor-markers").await;
}

/// The bucket could be that of a cluster which is running elsewhere.
#[tokio::test]
async fn up_upgrades_a_real_bucket_only_from_the_directory_that_has_used_it() {
    let fixture = Fixture::unpack("plain-roots").await;
    let (_store, shell) = fixture.start_store().await;
    // The fixture's directory has used only its own emulator, whose bucket has the same name.
    for dir in [fixture.scratch.path().join("new"), fixture.data()] {
        let mut up = shell.spawn(&format!("up --port 0 {STORE} --dir {}", dir.display()));
        let mut log = lines(up.stderr.take());
        let complaint = next_line(&mut log, "tidewell: ").await;
        assert!(complaint.contains("tidewell init --upgrade --store s3://tidewell"), "{complaint}");
        up.wait().await.unwrap();
    }
    fs::write(fixture.data().join("env"), "export TIDEWELL_STORE=s3://tidewell\n").unwrap();
    fixture.assert_same_answers(&Up::start(&shell, &fixture.data(), STORE, &[]).await).await;
}

/// `records` is the flag that tells a controller where to keep them.
async fn upgrade_by_hand(fixture: &Fixture, records: &str, up_flags: &str) {
    let (_store, shell) = fixture.start_store().await;
    let any_id = format!("--cluster-id {}", ClusterId(1));
    let server =
        format!("server --id 0 {any_id} {STORE} --dir {}/server-0", fixture.data().display());
    let refused =
        shell.run(&format!("{server} --shared-cores --controller http://127.0.0.1:1"), b"").await;
    assert!(String::from_utf8(refused.stderr).unwrap().contains("run `tidewell init --upgrade"));
    assert_eq!(shell.run(&format!("init {STORE}"), b"").await.status.code(), Some(3));
    shell.fails(&format!("init --upgrade {STORE}"), "--dir or --etcd").await;
    shell.fails(&format!("init --upgrade {STORE}/typo {records}"), "no cluster has used").await;

    let mut controller =
        shell.spawn(&format!("controller --listen 127.0.0.1:0 {any_id} {records}"));
    let url = next_line(&mut lines(controller.stdout.take()), "ready ").await;
    let leads = async || http().get(format!("{url}/readyz")).send().await.unwrap().status() == 200;
    eventually("the controller led", leads).await;
    let upgrade = format!("init --upgrade {STORE} {records}");
    shell.fails(&upgrade, "stop every role first").await;
    controller.kill().await.unwrap();

    let id = shell.text(&upgrade).await;
    assert_eq!(shell.text(&upgrade).await, id);
    assert_eq!(shell.text(&format!("init {STORE}")).await, id);
    let flags = format!("{STORE} --cluster-id {}{up_flags}", id.trim());
    fixture.assert_same_answers(&Up::start(&shell, &fixture.data(), &flags, &[]).await).await;
}

#[tokio::test]
async fn init_upgrades_once_the_lone_controller_has_stopped() {
    let fixture = Fixture::unpack("floor-markers").await;
    upgrade_by_hand(&fixture, &format!("--dir {}/controller", fixture.data().display()), "").await;
}

#[tokio::test]
async fn init_upgrades_once_no_controller_leads_in_etcd() {
    let fixture = Fixture::unpack("floor-markers").await;
    let etcd = Etcd::launch(fixture.scratch.path(), 1).await.unwrap();
    let records = format!("--etcd http://{}", etcd.addresses()[0]);
    upgrade_by_hand(&fixture, &records, &format!(" {records}")).await;
}

#[tokio::test]
async fn up_refuses_a_store_that_has_vanished_and_upgrades_an_old_one_that_is_put_there() {
    let fixture = Fixture::unpack("plain-roots").await;
    let dir = fixture.scratch.path().join("new");
    Up::start(&Shell::default(), &dir, "--servers 1", &[]).await.stop().await;
    fs::remove_dir_all(dir.join("store")).unwrap();
    let refused = Shell::default().run(&format!("up --port 0 --dir {}", dir.display()), b"").await;
    assert!(String::from_utf8(refused.stderr).unwrap().ends_with("/new/cluster-id\n"));

    fs::remove_dir_all(dir.join("store")).unwrap();
    fs::rename(fixture.data().join("store"), dir.join("store")).unwrap();
    let up = Up::start(&Shell::default(), &dir, "--servers 1", &[]).await;
    fixture.assert_same_answers(&up).await;
}

#[tokio::test]
async fn a_rollback_that_only_the_old_controller_knows_of_outlasts_the_upgrade() {
    const NAME: &str = "rolled-back-in-place";
    let fixture = Fixture::unpack("floor-markers").await;
    let (_store, shell) = fixture.start_store().await;
    let markers = ["1-2", "1-3", "2-3"].map(|marker| format!("floors/{NAME}/{marker}"));
    let bucket = S3Bucket::open("s3://tidewell", shell.0.clone(), 1).unwrap();
    bucket.delete(&markers).await.unwrap();
    // The second run has no records, as after a new controller has rewritten them.
    for dir in [&fixture.data().join("controller"), fixture.scratch.path()] {
        let answer = shell.json(&format!("init --upgrade {STORE} --dir {}", dir.display())).await;
        assert!(answer["upgraded"]["damaged"].get(NAME).is_some(), "{answer}");
    }
}

#[tokio::test]
async fn a_rollback_that_only_an_old_server_knows_of_outlasts_the_upgrade() {
    const NAME: &str = "rolled-back-in-place";
    let fixture = Fixture::unpack("floor-markers").await;
    let (mut store, shell) = fixture.start_store().await;
    let markers = ["1-2", "1-3", "2-3"].map(|marker| format!("floors/{NAME}/{marker}"));
    let bucket = S3Bucket::open("s3://tidewell", shell.0.clone(), 1).unwrap();
    bucket.delete(&markers).await.unwrap();
    store.kill().await.unwrap();
    fs::remove_dir_all(fixture.data().join("controller")).unwrap();
    let note = fs::read_to_string(fixture.data().join("server-0/note")).unwrap();
    assert!(note.contains(&markers[2]));

    let up = Up::start(&Shell::default(), &fixture.data(), "--servers 2", &[]).await;
    let shown = up.shell.run(&format!("tenant show {NAME} --timeout 2m"), b"").await;
    up.stop().await;
    assert!(!shown.status.success(), "the rolled-back tenant is served");
}

#[tokio::test]
async fn an_upgrade_with_another_clusters_records_condemns_no_sound_tenant() {
    let fixture = Fixture::unpack("plain-roots").await;
    let other = Fixture::unpack("floor-markers").await;
    let (_store, shell) = fixture.start_store().await;
    let upgrade =
        |of: &Fixture| format!("init --upgrade {STORE} --dir {}/controller", of.data().display());
    shell.run(&upgrade(&other), b"").await;
    let answer = shell.json(&upgrade(&fixture)).await;
    let damaged = answer["upgraded"]["damaged"].as_object().unwrap().keys();
    let is_sound = |name: &&String| !fixture.expected.damaged.contains(&name.parse().unwrap());
    let condemned = Vec::from_iter(damaged.filter(is_sound));
    assert!(condemned.is_empty(), "another cluster's floors have condemned {condemned:?}");
}

#[tokio::test]
async fn an_upgrade_refuses_the_first_versions_records_of_another_cluster() {
    let fixture = Fixture::unpack("plain-roots").await;
    let (_store, shell) = fixture.start_store().await;
    let etcd = tidewell_local::Etcd::launch(fixture.scratch.path(), 1).await.unwrap();
    let record = json!({
        "life": {"attached": 1}, "server": 0, "generation": 9, "seen": 9, "floor": [9, 4],
        "pin": null, "former": [], "purges": 0,
    });
    let [key, value] =
        ["/other/tenants/layered", &record.to_string()].map(|it| BASE64_STANDARD.encode(it));
    let put = http().post(etcd.urls() + "/v3/kv/put").json(&json!({"key": key, "value": value}));
    assert_eq!(put.send().await.unwrap().status(), 200);
    let upgrade = format!("init --upgrade {STORE} --etcd {}", etcd.urls());
    let refused = shell.run(&format!("{upgrade} --etcd-prefix /other"), b"").await;
    assert!(String::from_utf8(refused.stderr).unwrap().contains("records are not those"));
    let answer = shell.json(&upgrade).await;
    assert!(answer["upgraded"]["damaged"].get("layered").is_none(), "{answer}");
}

#[tokio::test]
async fn init_reads_the_records_before_it_replaces_the_id_of_a_bucket_that_has_lost_something() {
    let fixture = Fixture::unpack("0.3.0-adopted").await;
    let (_store, shell) = fixture.start_store().await;
    let bucket = S3Bucket::open("s3://tidewell", shell.0.clone(), 1).unwrap();
    let keep_oldest = async |prefix, count| {
        let (mut listed, _) = bucket.list(prefix, None, None, None).await.unwrap();
        listed.truncate(listed.len() - count);
        bucket.delete(&Vec::from_iter(listed.into_iter().map(|it| it.key))).await.unwrap();
    };
    let flags = format!("{STORE} --dir {}", fixture.data().join("controller").display());
    keep_oldest("index/latecomer/", 2).await;
    shell.text(&format!("init --adopt {flags}")).await;
    let damaged = shell.run(&format!("scrub {STORE} --tenant latecomer"), b"").await;
    assert!(String::from_utf8(damaged.stdout).unwrap().contains("history was lost"));

    keep_oldest("label/", 0).await;
    keep_oldest("eras/", 0).await;
    for verb in ["--adopt", "--upgrade"] {
        let refused = shell.run(&format!("init {verb} {flags}"), b"").await;
        assert!(String::from_utf8(refused.stderr).unwrap().contains("under eras/ are lost"));
    }
}

#[tokio::test]
async fn init_leaves_the_records_to_the_owner_of_their_directory() {
    let fixture = Fixture::unpack("numbered-indexes").await;
    let (_store, shell) = fixture.start_emulator("vault", "vault").await;
    let dir = fixture.scratch.path().join("new");
    fs::create_dir(&dir).unwrap();
    // Only root can give the directory away, and only root can cause the harm.
    _ = chown(&dir, Some(65534), Some(65534));
    shell.text(&format!("init --adopt --store s3://vault --dir {}", dir.display())).await;
    let owner = |path: PathBuf| fs::metadata(path).unwrap().uid();
    assert_eq!(owner(dir.join("placement.redb")), owner(dir));
}

/// `node list` and the packages show this number, and an upgrade is checked by it.
#[tokio::test]
async fn no_version_that_wrote_a_fixture_has_this_versions_number() {
    let own = format!(r#""version":"{}""#, env!("CARGO_PKG_VERSION"));
    let mut with_number = 0;
    for entry in fs::read_dir(root().join("testing/fixtures")).unwrap() {
        let file = entry.unwrap().file_name().into_string().unwrap();
        let Some(name) = file.strip_suffix(".tar.gz") else { continue };
        let fixture = Fixture::unpack(name).await;
        let records = fs::read(fixture.data().join("controller/placement.redb")).unwrap();
        let records = String::from_utf8_lossy(&records);
        assert!(!records.contains(&own), "raise the version in Cargo.toml above that of {file}");
        with_number += usize::from(records.contains(r#""version":""#));
    }
    assert!(with_number > 0);
}
