//! Whatever a client sends or leaves untaken, the server stays within `--memory-mb`.
//!
//! The measure is the kernel's high-water mark of the process, which no burst escapes.

use bytes::BytesMut;
use futures::future::join_all;
use reqwest::Method;
use tidewell_auth::Scope;
use tidewell_auth::serving::HTTP_CONNECTION_BYTES;
use tidewell_emulator::{Control, Hold};
use tidewell_local::Node;
use tidewell_protocol::http::LayerInfo;
use tidewell_protocol::wire::{Frame, Header, Operation, Request, Response};
use tidewell_types::{Change, Entry, ErrorCode, Lsn, Mark, PAGE_BYTES, PageNo};
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;

use crate::floods::status_of;
use crate::rig::{PATIENCE, Rig, SERVER, name, save};
use crate::wire::{Wire, code, encoded};

/// The least budget that the promise is made for.
pub const BUDGET_MB: u64 = 500;

pub async fn start_small() -> Rig {
    Rig::start_with(1, |options| options.memory_mb = Some(BUDGET_MB)).await
}

pub fn peak_mb(rig: &Rig) -> u64 {
    let path = format!("/proc/{}/status", rig.cluster.pid(SERVER).unwrap());
    let status = std::fs::read_to_string(path).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() * 1024 / 1_000_000
}

/// A ping with a body, which is refused, and only fills the server's buffer.
pub fn padding(bytes: usize) -> Vec<u8> {
    let ping = Frame::split_from(&mut encoded(&Request::Ping)).unwrap().unwrap();
    Frame { body: vec![0; bytes - Header::BYTES].into(), ..ping }.encode()
}

/// An append of so many random pages to the end of a tenant's log.
pub async fn next_append(rig: &Rig, tenant: &str, pages: u64) -> Request {
    let mut data = vec![0; PAGE_BYTES];
    fastrand::Rng::with_seed(1).fill(&mut data);
    next_append_of(rig, tenant, pages, Change::Image { data }).await
}

async fn next_append_of(rig: &Rig, tenant: &str, pages: u64, change: Change<Vec<u8>>) -> Request {
    let state = rig.client.tenant(&name(tenant)).state().await.unwrap();
    let changes = (1..=pages).map(|page| (PageNo(page), change.clone()));
    let (lsn, mut entries) = (Lsn(state.ingested_lsn.0 + 1), Vec::new());
    Entry { lsn, changes: changes.collect() }.encode(&mut entries).unwrap();
    let previous = Mark { lsn: state.ingested_lsn, digest: state.digest };
    let append = Operation::append(previous, entries).unwrap();
    rig.request(tenant, append).await
}

/// A server that can save nothing, and a writer of `shop` whose every further append will be held.
pub async fn start_with_a_held_writer() -> (Rig, Wire) {
    let rig = Rig::start_with(1, |options| {
        options.memory_mb = Some(BUDGET_MB);
        options.servers[0].args.push("--max-undurable-mb=30".into());
    });
    let rig = rig.await;
    let store = Control::new(&rig.cluster.url_of(Node::Emulator)).unwrap();
    for prefix in ["objects/", "index/shop/"] {
        store.hold(Hold::before(tidewell_emulator::Method::Put, prefix)).await.unwrap();
    }
    let mut writer = Wire::with(&rig, &rig.token(Scope::Write(name("shop")))).await;
    // The last of these takes it past half of the limit. One append that large would be written through.
    for _ in 0..8 {
        let append = next_append_of(&rig, "shop", 250, Change::Image { data: vec![1; PAGE_BYTES] });
        assert_eq!(code(&writer.ask(&append.await).await), None);
    }
    (rig, writer)
}

#[tokio::test]
async fn packed_answers_that_are_not_taken_keep_the_server_within_its_budget() {
    let rig = start_small().await;
    let token = rig.token(Scope::Read(name("shop")));
    // At position 0 every page is empty, so an answer is 195 bytes in a buffer of 123 KB.
    let mut read = BytesMut::new();
    rig.read("shop", 0, 15).await.encode_with(1, true, &mut read);
    let reads = read.repeat(1000);
    let flood = async |_| {
        let mut wire = Wire::with(&rig, &token).await;
        wire.flood_until_closed(&reads).await;
    };
    join_all((0..8).map(flood)).await;
    assert!(peak_mb(&rig) <= BUDGET_MB, "{} MB", peak_mb(&rig));
}

#[tokio::test]
async fn the_refusal_of_a_body_is_short_and_keeps_the_server_within_its_budget() {
    let rig = start_small().await;
    let token = rig.token(Scope::Write(name("shop")));
    for bytes in [60 << 10, 60 << 20] {
        let junk = "\x7f".repeat(bytes);
        for body in [format!(r#"{{"prev_lsn":"{junk}"}}"#), format!(r#"{{"{junk}":1}}"#)] {
            let append = (&Method::POST, "/v1/tenants/shop/log", &*body);
            let answer = rig.ask(SERVER, append, Some(&token)).await;
            assert_eq!(answer.status(), 400);
            assert!(answer.content_length().unwrap() < 32 << 10, "{:?}", answer.content_length());
        }
    }
    assert!(peak_mb(&rig) <= BUDGET_MB, "{} MB", peak_mb(&rig));
}

#[tokio::test]
async fn the_largest_body_of_the_smallest_entries_keeps_the_server_within_its_budget() {
    let rig = start_small().await;
    let token = rig.token(Scope::Write(name("shop")));
    let valid = r#"{"lsn":9,"changes":[{"kind":"add","page":1,"offset":0,"value":1}]}"#;
    for entry in ["[9,[]]", r#"{"lsn":9,"changes":[]}"#, valid] {
        let entries = format!("{entry},").repeat((95 << 20) / (entry.len() + 1));
        let body = format!(r#"{{"prev_lsn":1,"entries":[{entries}{entry}]}}"#);
        let append = (&Method::POST, "/v1/tenants/shop/log", &*body);
        assert_eq!(rig.ask(SERVER, append, Some(&token)).await.status(), 400);
        assert!(peak_mb(&rig) <= BUDGET_MB, "{} MB with {entry}", peak_mb(&rig));
    }
}

#[tokio::test]
async fn decoding_the_largest_body_does_not_take_its_size_again() {
    let rig = start_small().await;
    let (token, before_mb) = (rig.token(Scope::Write(name("shop"))), peak_mb(&rig));
    let change = r#"{"kind":"add","page":1,"offset":0,"value":1}"#;
    let changes = format!("{change},").repeat((95 << 20) / (change.len() + 1));
    let body = format!(r#"{{"prev_lsn":7,"entries":[{{"lsn":9,"changes":[{changes}{change}]}}]}}"#);
    let append = (&Method::POST, "/v1/tenants/shop/log", &*body);
    assert_eq!(rig.ask(SERVER, append, Some(&token)).await.status(), 409);
    // The text is 100 MB and the log 46. Freed memory may stay resident for a while.
    assert!(peak_mb(&rig) < before_mb + 230, "from {before_mb} to {} MB", peak_mb(&rig));
}

#[tokio::test]
async fn tiny_appends_that_are_held_do_not_keep_the_buffers_that_they_came_in() {
    let (rig, mut writer) = start_with_a_held_writer().await;
    let mut tiny = next_append(&rig, "shop", 1).await;
    if let Request::Tenant { operation, .. } = &mut tiny
        && let Operation::Append { previous, .. } = *operation
    {
        let (patch, mut bytes) = (Change::Patch { offset: 0, data: vec![1] }, Vec::new());
        let entry = Entry { lsn: Lsn(previous.lsn.0 + 1), changes: vec![(PageNo(1), patch)] };
        entry.encode(&mut bytes).unwrap();
        *operation = Operation::append(previous, bytes).unwrap();
    }
    let (before_mb, padded) = (peak_mb(&rig), [encoded(&tiny).into(), padding(60_000)].concat());
    // They are charged 6 MB, and come in buffers of 180 MB or more.
    for _ in 0..30 {
        writer.send(&padded.repeat(100)).await;
        for _ in 0..100 {
            assert_eq!(code(&writer.next().await), Some(ErrorCode::Invalid));
        }
    }
    assert!(peak_mb(&rig) < before_mb + 90, "from {before_mb} to {} MB", peak_mb(&rig));
}

#[tokio::test]
async fn idle_connections_do_not_keep_the_buffers_of_their_last_requests() {
    let rig = start_small().await;
    let (token, mut wires) = (rig.token(Scope::Write(name("shop"))), Vec::new());
    let mut open = async |count| {
        for _ in 0..count {
            let mut wire = Wire::with(&rig, &token).await;
            wire.send(&padding(64 << 10)).await;
            assert!(matches!(wire.next().await, Response::Refused { .. }));
            wires.push(wire);
        }
        peak_mb(&rig)
    };
    let (before_mb, after_mb) = (open(100).await, open(400).await);
    // The bound on connections allows for 64 KiB each, and the heap grows in steps.
    assert!(after_mb < before_mb + 40, "from {before_mb} to {after_mb} MB");
}

#[tokio::test]
async fn an_http_client_that_takes_no_answers_loses_its_connection() {
    let rig = Rig::start().await;
    let token = rig.token(Scope::Read(name("shop")));
    let head = "GET /v1/tenants/shop/pages/0?lsn=1 HTTP/1.1\r\nauthorization: Bearer";
    let reads = format!("{head} {}\r\n\r\n", token.expose()).repeat(100);
    let address = rig.cluster.url_of(SERVER).replace("https://", "");
    let mut stream = rig.cluster.network().connect(&address).await.unwrap();
    let flood = async { while stream.write_all(reads.as_bytes()).await.is_ok() {} };
    timeout(PATIENCE, flood).await.expect("the server kept the connection");
}

/// Busy connections are closed after 10 s, so only a fast machine could reach the peak itself.
#[tokio::test]
async fn a_controller_keeps_no_more_connections_than_fit_in_a_gigabyte_when_they_are_busy() {
    let rig = Rig::start().await;
    let address = rig.cluster.url_of(Node::Controller).replace("https://", "");
    let (token, mut streams) = (rig.token(Scope::Read(name("shop"))), Vec::new());
    let request = format!("HEAD / HTTP/1.1\r\nauthorization: Bearer {}\r\n\r\n", token.expose());
    for count in 0..3300 {
        let mut stream = rig.cluster.network().connect(&address).await.unwrap();
        // Idle connections and strangers each have a bound of their own.
        if count < 1600 {
            stream.write_all(request.as_bytes()).await.and(stream.flush().await).unwrap();
            assert_eq!(status_of(&mut stream).await, 200);
        }
        streams.push(stream);
    }
    let descriptors = format!("/proc/{}/fd", rig.cluster.pid(Node::Controller).unwrap());
    let open = std::fs::read_dir(descriptors).unwrap().count() as u64;
    assert!(open * HTTP_CONNECTION_BYTES <= 1_000_000_000, "it keeps {open}");
}

/// Gives `shop` a layer for every two pages of `append`, and then six images of as many.
async fn make_many_layers(rig: &Rig, append: &Request) {
    let (admin, token) = (rig.token(Scope::Admin), rig.token(Scope::Write(name("shop"))));
    let pause = (&Method::PUT, "/v1/compaction", r#"{"paused": true}"#);
    assert_eq!(rig.ask(SERVER, pause, Some(&admin)).await.status(), 200);
    rig.configure(r#"{"layer_bytes": 1}"#).await;
    assert_eq!(code(&Wire::with(rig, &token).await.ask(append).await), None);
    // Each image names all the layers of the one before, and writes only one.
    let shop = rig.client.tenant(&name("shop"));
    for lsn in 3..9 {
        save(&shop, lsn).await;
        let compact = (&Method::POST, "/v1/tenants/shop/compact", "");
        assert_eq!(rig.ask(SERVER, compact, Some(&admin)).await.status(), 200);
    }
}

#[tokio::test]
async fn a_long_list_of_layers_is_made_only_as_it_is_taken() {
    let rig = start_small().await;
    make_many_layers(&rig, &next_append(&rig, "shop", 2000).await).await;
    let token = rig.token(Scope::Write(name("shop")));
    let list = async |path: &str| {
        let answer = rig.ask(SERVER, (&Method::GET, path, ""), Some(&token)).await;
        let is_whole = answer.content_length().is_some();
        let layers: Vec<LayerInfo> = answer.json().await.unwrap();
        (is_whole, Vec::from_iter(layers.into_iter().map(|it| (it.object, it.end_lsn))))
    };
    let (is_whole, all) = list("/v1/tenants/shop/layers").await;
    assert!(all.len() > 5000, "it has only {}", all.len());
    assert!(!is_whole, "the answer was made before anything was charged for it");
    let checked = rig.client.tenant(&name("shop")).layers().await.unwrap();
    assert_eq!(checked.len(), all.len(), "the library takes a list whose CRC trails it");
    for count in [1500, 4160] {
        let path = format!("/v1/tenants/shop/layers?newest={count}");
        assert!(list(&path).await.1 == all[all.len() - count..]);
    }
}

/// The list keeps a whole index in memory, which no longer counts once its attachment has ended.
#[tokio::test]
async fn a_long_list_of_layers_ends_with_its_attachment() {
    let rig = start_small().await;
    // The list has over 6 MB, and the sockets take about 4.
    let change = Change::Patch { offset: 0, data: vec![1] };
    make_many_layers(&rig, &next_append_of(&rig, "shop", 8192, change).await).await;
    let (admin, token) = (rig.token(Scope::Admin), rig.token(Scope::Read(name("shop"))));
    let version = rig.client.tenant(&name("shop")).state().await.unwrap().version;
    let list = rig.ask(SERVER, (&Method::GET, "/v1/tenants/shop/layers", ""), Some(&token)).await;
    assert_eq!(list.status(), 200);
    // The library would retry a refusal, perhaps until the list was cut off for having stalled.
    let path = format!("/v1/tenants/shop?version={version}");
    let deleted = rig.ask(Node::Controller, (&Method::DELETE, &path, ""), Some(&admin)).await;
    assert_eq!(deleted.status(), 200);
    assert!(list.bytes().await.is_err(), "the list has outlived its attachment");
}
