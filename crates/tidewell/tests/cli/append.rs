//! `tidewell append` succeeds if its own entries are durable, and only then.

use std::fs::File;
use std::io::Write;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::BytesMut;
use futures::future::join_all;
use futures::{StreamExt, stream};
use serde_json::{Value, json};
use tempfile::TempDir;
use tidewell_auth::serving::with_crcs;
use tidewell_client::{Client, ClientOptions};
use tidewell_emulator::{Control, Hold, Method};
use tidewell_local::{Cluster, Node};
use tidewell_protocol::http::Route;
use tidewell_protocol::wire::{Frame, GREETING};
use tokio::io::{self, AsyncReadExt, AsyncWriteExt, copy_bidirectional, join};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;
use tokio::task::{JoinSet, spawn_blocking};

use crate::shell::{FOR_EVER, Shell, Site, TIDEWELL, eventually, http, small_cluster};

#[tokio::test]
async fn an_append_does_not_take_a_rivals_equal_entry_for_its_own() {
    let Site { shell, dir, .. } = &Site::new(1).await;
    shell.text("tenant create a").await;
    let pipe = dir.path().join("pipe");
    assert!(Command::new("mkfifo").arg(&pipe).status().await.unwrap().success());
    // The command opens its input once it has found the end of the log.
    let slow = shell.spawn(&format!("append a --page 7 --image {}", pipe.display()));
    let mut input = spawn_blocking(|| File::create(pipe).unwrap()).await.unwrap();
    assert!(shell.run("append a --page 7 --image -", &[1; 8192]).await.status.success());
    input.write_all(&[1; 8192]).unwrap();
    drop(input);

    let confirmed = 1 + u64::from(slow.wait_with_output().await.unwrap().status.success());
    assert_eq!(shell.json("tenant show a").await["durable_lsn"], confirmed);
}

#[tokio::test]
async fn every_addition_that_is_confirmed_is_counted() {
    let Site { shell, .. } = &Site::new(1).await;
    shell.text("tenant create a").await;
    let mut confirmed = 0;
    for _ in 0..10 {
        let runs = join_all([(); 4].map(|()| shell.run("append a --page 1 --add 1", b""))).await;
        confirmed += runs.iter().filter(|run| run.status.success()).count();
    }
    let mut counter = vec![0; 8192];
    counter[0] = confirmed as u8;
    assert!(confirmed >= 10 && shell.bytes("get a 1").await == counter, "{confirmed} confirmed");
}

#[tokio::test]
async fn equal_entries_for_a_named_position_are_one_and_each_command_succeeds() {
    let Site { shell, .. } = &Site::new(1).await;
    shell.text("tenant create a").await;
    // Each repeat is a racer that started late: just after its rival, or after a later append too.
    for lsn in [1, 1, 5, 5, 1, 6, 5] {
        let said = shell.text(&format!("append a --page 1 --add 1 --lsn {lsn}")).await;
        assert!(said.contains(&format!("up to position {lsn}")), "{said}");
    }
    for other in ["--add 2 --lsn 6", "--add 2 --lsn 5", "--add 1 --lsn 3"] {
        shell.fails(&format!("append a --page 1 {other}"), "conflict").await;
    }
    let entry =
        |lsn| json!({"lsn": lsn, "changes": [{"page": 1, "kind": "add", "offset": 0, "value": 1}]});
    let overlapping = format!("{} {}", entry(6), entry(7));
    assert!(shell.run("append a --file -", overlapping.as_bytes()).await.status.success());
    assert_eq!(shell.bytes("get a 1").await[0], 4);
}

/// A shell whose controller gives the route of `a` as `change` makes it of the true one. Like the
/// true controller, it gives none while `a` is corrupt or deleted.
async fn misled(site: &Site, change: impl FnOnce(Route) -> Route) -> Shell {
    let client = Client::new(&site.cluster.url(), ClientOptions::default()).unwrap();
    let route = client.with_deadline(FOR_EVER).route(&"a".parse().unwrap()).await.unwrap();
    let route = change(route);
    let lookup = site.cluster.url() + "/v1/routes";
    let locate = async move || {
        let truth = async { http().post(lookup).json(&["a"]).send().await?.json::<Value>().await };
        let is_denied = |truth: &Value| truth[0]["corrupt"].is_string() || *truth == json!([]);
        Json(truth.await.ok().filter(is_denied).unwrap_or(json!([route])))
    };
    let paths =
        Router::new().route("/v1/servers", get(Json(json!([])))).route("/v1/routes", post(locate));
    let door = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let shell = Shell::at(&format!("http://{}", door.local_addr().unwrap()));
    tokio::spawn(axum::serve(door, with_crcs(paths)).into_future());
    shell
}

#[tokio::test]
async fn an_append_that_is_durable_succeeds_though_its_server_answers_nothing_more() {
    let site = Site::new(1).await;
    site.shell.text("tenant create a").await;
    let shell = misled(&site, |route| Route { url: "http://127.0.0.1:1".into(), ..route }).await;
    assert!(shell.text("append a --page 7 --patch one").await.contains("up to position 1"));
    assert_eq!(shell.json("append a --page 7 --patch two").await["durable_lsn"], 2);
}

#[tokio::test]
async fn an_append_that_is_durable_succeeds_though_its_output_is_on_a_full_disk() {
    let Site { shell, .. } = &Site::new(1).await;
    shell.text("tenant create a").await;
    let full = || File::options().write(true).open("/dev/full").unwrap();
    for line in ["append a --page 7 --add 1", "append a --page 7 --add 1 --json"] {
        let mut command = Command::new(TIDEWELL);
        command.args(line.split(' ')).args(["--timeout", "2m"]).envs(shell.0.clone());
        assert!(command.stdout(full()).stderr(full()).status().await.unwrap().success(), "{line}");
    }
    assert_eq!(shell.json("tenant show a").await["durable_lsn"], 2);
}

/// Passes connections on to `server` until `work` ends, and then cuts them.
async fn relaying<T>(door: &TcpListener, server: &str, work: impl Future<Output = T>) -> T {
    relaying_up_to(u64::MAX, door, server, work).await
}

/// The same, but the server gets only the first `bytes` of each connection.
async fn relaying_up_to<T>(
    bytes: u64,
    door: &TcpListener,
    server: &str,
    work: impl Future<Output = T>,
) -> T {
    let mut connections = JoinSet::new();
    let relay = async {
        loop {
            let (requests, answers) = door.accept().await.unwrap().0.into_split();
            let mut near = join(requests.take(bytes), answers);
            let mut far = TcpStream::connect(server).await.unwrap();
            connections.spawn(async move { copy_bidirectional(&mut near, &mut far).await });
        }
    };
    let outcome = tokio::select! { outcome = work => outcome, never = relay => never };
    connections.shutdown().await;
    outcome
}

#[tokio::test]
async fn an_append_succeeds_if_another_writer_built_on_it_while_its_answer_was_lost() {
    let site @ Site { cluster, .. } = &Site::new(1).await;
    site.shell.text("tenant create a").await;
    let door = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = door.local_addr().unwrap().to_string();
    let shell = misled(site, |route| Route { address, ..route }).await;
    let server = cluster.address_of(Node::Server(0)).unwrap();
    let store = Control::new(&cluster.url_of(Node::Emulator)).unwrap();
    let commits = store.hold(Hold::before(Method::Put, "index/a/")).await.unwrap();

    let first = shell.spawn("append a --page 7 --add 1 --timeout 2m");
    relaying(&door, &server, store.wait_until_held(commits, 1)).await.unwrap();
    store.release(commits).await.unwrap();
    site.shell.text("append a --page 7 --add 1").await;
    let first = relaying(&door, &server, first.wait_with_output()).await.unwrap();
    assert!(first.status.success(), "{}", String::from_utf8_lossy(&first.stderr));
    assert_eq!(site.shell.bytes("get a 7").await[0], 2);
}

#[tokio::test]
async fn a_file_whose_start_a_rival_built_on_is_not_said_to_have_simply_failed() {
    let site @ Site { cluster, dir, .. } = &Site::new(1).await;
    site.shell.text("tenant create a").await;
    let door = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = door.local_addr().unwrap().to_string();
    let shell = misled(site, |route| Route { address, ..route }).await;
    let server = cluster.address_of(Node::Server(0)).unwrap();
    // The second entry needs an append of its own, which does not get through.
    let patch = json!({"page": 8, "kind": "patch", "offset": 0, "data": "AAAA".repeat(2000)});
    let first =
        json!({"lsn": 10, "changes": [{"page": 7, "kind": "add", "offset": 0, "value": 1}]});
    let second = json!({"lsn": 20, "changes": vec![patch; 800]});
    let file = dir.path().join("entries");
    std::fs::write(&file, format!("{first}{second}")).unwrap();

    let append = shell.spawn(&format!("append a --file {} --timeout 2m", file.display()));
    let overtake = async {
        let has_begun = async || site.shell.json("tenant show a").await["ingested_lsn"] == 10;
        eventually("the first entry is taken", has_begun).await;
        site.shell.text("append a --page 7 --add 1").await;
    };
    relaying_up_to(1 << 20, &door, &server, overtake).await;
    let told = relaying(&door, &server, append.wait_with_output()).await.unwrap().stderr;
    let told = String::from_utf8_lossy(&told);
    assert_eq!(site.shell.bytes("get a 7").await[0], 2);
    assert!(told.contains("may or may not be saved"), "{told}");
}

#[tokio::test]
async fn a_delayed_copy_of_an_append_that_failed_with_a_conflict_is_never_applied() {
    let dir = TempDir::new().unwrap();
    let mut options = small_cluster(&dir, 1);
    options.servers[0].args.push("--max-undurable-seconds=1000000".into());
    let cluster = Cluster::launch(options).await.unwrap();
    let shell = Shell::at(&cluster.url());
    shell.text("tenant create a --timeout 2m").await;
    let entry =
        |n| json!({"lsn": 1, "changes": [{"page": 7, "kind": "add", "offset": 0, "value": n}]});
    let send = async |entry| {
        let append = json!({"prev_lsn": 0, "entries": [entry]});
        let request = http().post(cluster.url() + "/v1/tenants/a/log").json(&append);
        request.send().await.map_or(0, |answer| answer.status().as_u16())
    };
    let pipe = dir.path().join("pipe");
    assert!(Command::new("mkfifo").arg(&pipe).status().await.unwrap().success());
    let slow = shell.spawn(&format!("append a --file {} --timeout 2m", pipe.display()));
    let mut input = spawn_blocking(|| File::create(pipe).unwrap()).await.unwrap();
    // The rival asks for no flush.
    eventually("the rival appended", async || matches!(send(entry(100)).await, 200 | 409)).await;
    input.write_all(entry(1).to_string().as_bytes()).unwrap();
    drop(input);
    let told = String::from_utf8(slow.wait_with_output().await.unwrap().stderr).unwrap();
    assert!(told.contains("conflict") && !told.contains("may or may not"), "{told}");

    cluster.kill(Node::Server(0)).await;
    cluster.start(Node::Server(0)).await.unwrap();
    cluster.wait_ready(Node::Server(0)).await.unwrap();
    let is_answered = async || {
        let status = send(entry(1)).await;
        assert_ne!(status, 200, "the delayed copy was applied");
        status == 409
    };
    eventually("the delayed copy was refused", is_answered).await;
}

/// A conflict also leaves the log so if the rival's entry, which followed the first, is then lost.
#[tokio::test]
async fn a_file_whose_first_entry_ends_the_log_is_not_said_to_have_simply_failed() {
    let Site { shell, dir, .. } = &Site::new(1).await;
    shell.text("tenant create a").await;
    let pipe = dir.path().join("pipe");
    assert!(Command::new("mkfifo").arg(&pipe).status().await.unwrap().success());
    let change = json!({"page": 7, "kind": "add", "offset": 0, "value": 1});
    let [first, second] = [10, 20].map(|lsn| json!({"lsn": lsn, "changes": [change]}).to_string());
    let slow = shell.spawn(&format!("append a --file {}", pipe.display()));
    let mut input = spawn_blocking(|| File::create(pipe).unwrap()).await.unwrap();
    assert!(shell.run("append a --file -", first.as_bytes()).await.status.success());
    input.write_all((first + &second).as_bytes()).unwrap();
    drop(input);

    let told = String::from_utf8(slow.wait_with_output().await.unwrap().stderr).unwrap();
    assert!(told.contains("may or may not be saved"), "{told}");
}

#[tokio::test]
async fn an_append_that_is_refused_after_its_entry_was_taken_does_not_say_that_it_was_not_saved() {
    let site = Site::new(1).await;
    site.shell.text("tenant create a").await;
    let door = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = door.local_addr().unwrap().to_string();
    let shell = misled(&site, |route| Route { address, ..route }).await;
    let store = Control::new(&site.cluster.url_of(Node::Emulator)).unwrap();
    let commits = store.hold(Hold::after(Method::Put, "index/a/").first(1)).await.unwrap();
    let server = site.cluster.address_of(Node::Server(0)).unwrap();

    // The commit lands, and its server dies before it can say so. The next run finds no sound index.
    let append = shell.spawn("append a --page 7 --add 1 --timeout 2m");
    relaying(&door, &server, store.wait_until_held(commits, 1)).await.unwrap();
    site.cluster.kill(Node::Server(0)).await;
    store.release(commits).await.unwrap();
    let head = store.list("index/a/").await.unwrap().remove(0).key;
    store.put(&head, vec![7; 500]).await.unwrap();
    site.cluster.start(Node::Server(0)).await.unwrap();
    site.cluster.wait_ready(Node::Server(0)).await.unwrap();
    let server = site.cluster.address_of(Node::Server(0)).unwrap();
    let told = relaying(&door, &server, append.wait_with_output()).await.unwrap().stderr;
    let told = String::from_utf8_lossy(&told);
    assert!(told.contains("corrupt") && told.contains("may or may not be saved"), "{told}");
}

#[tokio::test]
async fn an_append_that_a_deletion_has_saved_does_not_say_that_it_was_not_saved() {
    let site = Site::new(1).await;
    site.shell.text("tenant create a").await;
    let door = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = door.local_addr().unwrap().to_string();
    let store = Control::new(&site.cluster.url_of(Node::Emulator)).unwrap();
    let shell = misled(&site, |route| Route { address, ..route }).await;
    let commits = store.hold(Hold::after(Method::Put, "index/a/").first(1)).await.unwrap();
    let server = site.cluster.address_of(Node::Server(0)).unwrap();

    let append = shell.spawn("append a --page 7 --add 1 --timeout 2m");
    relaying(&door, &server, store.wait_until_held(commits, 1)).await.unwrap();
    store.release(commits).await.unwrap();
    site.shell.text("tenant delete a").await;
    let told = relaying(&door, &server, append.wait_with_output()).await.unwrap().stderr;
    let told = String::from_utf8_lossy(&told);
    assert!(told.contains("no_such_tenant") && told.contains("may or may not be saved"), "{told}");
    site.shell.text("tenant undelete a").await;
    assert_eq!(site.shell.bytes("get a 7 --timeout 2m").await[0], 1);
}

#[tokio::test]
async fn an_append_whose_later_requests_are_garbled_does_not_say_that_it_was_not_saved() {
    let site = Site::new(1).await;
    site.shell.text("tenant create a").await;
    let door = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = door.local_addr().unwrap().to_string();
    let shell = misled(&site, |route| Route { address, ..route }).await;
    // The append itself begins a flush, which could otherwise end before any later request is sent.
    let store = Control::new(&site.cluster.url_of(Node::Emulator)).unwrap();
    store.hold(Hold::before(Method::Put, "index/a/")).await.unwrap();
    let server = site.cluster.address_of(Node::Server(0)).unwrap();
    tokio::spawn(async move {
        while let Ok((near, _)) = door.accept().await {
            // The damage comes before the CRCs are computed, so the client believes the refusals.
            let far = TcpStream::connect(&server).await.unwrap();
            tokio::spawn(rewrite_flushes(near, far, |flush| Frame { kind: 64, ..flush }.encode()));
        }
    });
    let told = shell.run("append a --page 7 --add 1 --timeout 2m", b"").await.stderr;
    let told = String::from_utf8_lossy(&told);
    assert_eq!(site.shell.json("tenant show a").await["ingested_lsn"], 1);
    assert!(told.contains("invalid") && told.contains("may or may not be saved"), "{told}");
    assert!(!told.contains("nothing was changed"), "{told}");
}

#[tokio::test]
async fn an_append_whose_first_flushes_are_garbled_is_saved_once() {
    let site = Site::new(1).await;
    site.shell.text("tenant create a").await;
    let door = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = door.local_addr().unwrap().to_string();
    let shell = misled(&site, |route| Route { address, ..route }).await;
    let server = site.cluster.address_of(Node::Server(0)).unwrap();
    tokio::spawn(async move {
        for connection in 0.. {
            let (near, _) = door.accept().await.unwrap();
            let far = TcpStream::connect(&server).await.unwrap();
            tokio::spawn(rewrite_flushes(near, far, move |flush| {
                let mut sent = flush.encode();
                sent[KIND_OFFSET] |= if connection < 3 { 64 } else { 0 };
                sent
            }));
        }
    });
    shell.text("append a --page 7 --add 1 --timeout 2m").await;
    let state = site.shell.json("tenant show a").await;
    assert!(state["ingested_lsn"] == 1 && state["durable_lsn"] == 1, "{state}");
}

const FLUSH: u8 = 4;
const KIND_OFFSET: usize = 4;

/// Relays a connection, and sends what `rewrite` makes of each flush in its place.
async fn rewrite_flushes(
    mut near: TcpStream,
    mut far: TcpStream,
    rewrite: impl Fn(Frame) -> Vec<u8>,
) -> io::Result<u64> {
    let ((mut requests, mut to_near), (mut answers, mut to_far)) = (near.split(), far.split());
    let send = async {
        io::copy(&mut (&mut requests).take(GREETING.len() as u64), &mut to_far).await?;
        let mut received = BytesMut::new();
        while requests.read_buf(&mut received).await? > 0 {
            while let Some(frame) = Frame::split_from(&mut received).unwrap() {
                let sent = if frame.kind == FLUSH { rewrite(frame) } else { frame.encode() };
                to_far.write_all(&sent).await?;
            }
        }
        Ok(0)
    };
    tokio::select! { ended = send => ended, ended = io::copy(&mut answers, &mut to_near) => ended }
}

#[tokio::test]
async fn a_tenant_is_not_taken_for_deleted_because_its_name_was_garbled_in_lookups() {
    let site @ Site { cluster, .. } = &Site::new(1).await;
    site.shell.text("tenant create lookup").await;
    let door = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", door.local_addr().unwrap());
    let (controller, garbled) = (cluster.url().replace("http://", ""), AtomicUsize::new(0));
    let relay = async |mut near: TcpStream| -> io::Result<u64> {
        let mut far = TcpStream::connect(&controller).await?;
        let ((mut requests, mut to_near), (mut answers, mut to_far)) = (near.split(), far.split());
        let send = async {
            let mut bytes = Vec::new();
            while requests.read_buf(&mut bytes).await? > 0 {
                if let Some(at) = bytes.windows(3).position(|it| it == br#"p"]"#)
                    && garbled.fetch_add(1, SeqCst) < 3
                {
                    bytes[at] ^= 1;
                }
                to_far.write_all(&std::mem::take(&mut bytes)).await?;
            }
            Ok(0)
        };
        tokio::select! { it = send => it, it = io::copy(&mut answers, &mut to_near) => it }
    };
    let callers = stream::repeat(()).then(async |()| door.accept().await.unwrap().0);
    let relaying = callers.for_each_concurrent(None, async |near| _ = relay(near).await);
    let client = Client::new(&url, ClientOptions::default()).unwrap();
    let tenant = client.with_deadline(Duration::from_secs(120)).tenant(&"lookup".parse().unwrap());
    tokio::select! { route = tenant.route() => drop(route.unwrap()), () = relaying => {} }
    assert!(garbled.load(SeqCst) > 3);
}

#[tokio::test]
async fn an_entry_of_over_64_mib_is_sent_in_parts_if_it_is_alone_and_ascends_by_page() {
    let Site { shell, .. } = &Site::new(1).await;
    shell.text("tenant create large").await;
    let (file, sevens) = (tempfile::NamedTempFile::new().unwrap(), "BwcH".repeat(2700));
    let patch = |page| format!(r#"{{"page":{page},"kind":"patch","offset":0,"data":"{sevens}"}}"#);
    let patches = Vec::from_iter((1..9000).map(patch)).join(",");
    let append = |last_page, rest: &str| {
        let last = patch(last_page);
        std::fs::write(&file, format!(r#"{{"lsn":5,"changes":[{patches},{last}]}}{rest}"#))
            .unwrap();
        format!("append large --file {}", file.path().display())
    };
    shell.fails(&append(0, ""), "must ascend by page").await;
    let second = format!(r#"{{"lsn":6,"changes":[{}]}}"#, patch(1));
    shell.fails(&append(9000, &second), "must be alone").await;
    assert_eq!(shell.json(&append(9000, "")).await["durable_lsn"], 5);
    for (page, first_byte) in [(0, 0), (1, 7), (9000, 7)] {
        assert_eq!(shell.bytes(&format!("get large {page}")).await[0], first_byte);
    }
}
