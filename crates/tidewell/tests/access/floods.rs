//! Whoever floods a secure cluster, with one tenant's token or with none, harms only themselves.
//!
//! `scale/clients.rs` has the floods of a single connection.

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use reqwest::Method;
use tidewell_auth::{Credentials, Scope, Token};
use tidewell_client::WriterOptions;
use tidewell_emulator::{Control, Hold};
use tidewell_local::Node;
use tidewell_net::{Network, Stream};
use tidewell_protocol::wire::{Flush, Operation, Request, Response};
use tidewell_types::{Change, Entry, ErrorCode, Lsn, Mark, PAGE_BYTES, PageNo};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::rig::{PATIENCE, Rig, SERVER, assert_holds, entry, eventually, name};
use crate::wire::{Wire, code, encoded};

const MIB: usize = 1 << 20;
/// What a server of the default size has for requests that are arriving, and for reads that wait.
const ARRIVING_BYTES: u64 = 192 << 20;
const WAITING_BYTES: u64 = 125_000_000;

/// A client of `bank` that has no connection yet appends megabytes, and reads over both protocols.
pub async fn assert_bank_is_served(rig: &Rig) {
    let token = rig.token(Scope::Write(name("bank")));
    let client = rig.client_with(Credentials::of(token.clone()).unwrap());
    // A retry would get through once the flood has been timed out, so there must be none.
    let (bank, mut wire) = (client.tenant(&name("bank")), Wire::with(rig, &token).await);
    let state = bank.state().await.unwrap();
    let image = |page| (PageNo(page), Change::Image { data: vec![7; PAGE_BYTES] });
    let (lsn, mut entries) = (Lsn(state.ingested_lsn.0 + 1), Vec::new());
    Entry { lsn, changes: (1..500).map(image).collect() }.encode(&mut entries).unwrap();
    let previous = Mark { lsn: state.ingested_lsn, digest: state.digest };
    let append = Operation::append(previous, entries).unwrap();
    assert_eq!(code(&wire.ask(&rig.request("bank", append).await).await), None);
    assert_eq!(code(&wire.ask(&rig.read("bank", lsn.0, 256).await).await), None);
    let stale = format!(r#"{{"prev_lsn": 0, "entries": []}}{}"#, " ".repeat(4 * MIB));
    let append = (&Method::POST, "/v1/tenants/bank/log", &*stale);
    assert_eq!(rig.ask(SERVER, append, Some(&token)).await.status(), 409);
    assert_holds(&bank, 1).await;
}

pub async fn large_append(rig: &Rig, bytes: usize) -> Vec<u8> {
    let append = Operation::Append {
        previous: Mark::default(),
        end_digest: Default::default(),
        part: None,
        flush: Flush::Later,
        entries: vec![0; bytes].into(),
    };
    encoded(&rig.request("shop", append).await).into()
}

/// Sends the head of a request, and leaves the rest to the caller.
pub async fn begin_http(rig: &Rig, line: &str, token: &Token, body_bytes: usize) -> Stream {
    let address = rig.cluster.url_of(SERVER).replace("https://", "");
    let mut stream = rig.cluster.network().connect(&address).await.unwrap();
    let authorization = format!("authorization: Bearer {}", token.expose());
    let head =
        format!("{line} HTTP/1.1\r\n{authorization}\r\ncontent-length: {body_bytes}\r\n\r\n");
    stream.write_all(head.as_bytes()).await.unwrap();
    stream.flush().await.unwrap();
    stream
}

pub async fn status_of(stream: &mut Stream) -> u16 {
    let mut start = *b"HTTP/1.1 200";
    timeout(PATIENCE, stream.read_exact(&mut start)).await.unwrap().unwrap();
    str::from_utf8(&start[9..]).unwrap().parse().unwrap()
}

#[tokio::test]
async fn a_stranger_has_no_large_frame_kept_and_can_go_on_after_it() {
    let rig = Rig::start().await;
    let frame = large_append(&rig, 32 * MIB).await;
    for token in [None, Some(rig.token(Scope::Read(name("shop"))))] {
        let mut wire = Wire::open(&rig).await;
        if let Some(token) = token {
            wire.present(&token).await;
        }
        wire.send(&frame[..100]).await;
        assert_eq!(code(&wire.next().await), Some(ErrorCode::Unauthorized));
        assert_eq!(rig.metric("arriving_bytes").await, 0);
        wire.send(&frame[100..]).await;
        assert_eq!(wire.ask(&Request::Ping).await, Response::Pong);
    }
}

#[tokio::test]
async fn a_tenants_half_sent_frames_take_half_of_the_budget_and_not_for_ever() {
    let rig = Rig::start().await;
    let (token, frame) =
        (rig.token(Scope::Write(name("shop"))), large_append(&rig, 20 * MIB).await);
    let mut wires = Vec::new();
    for _ in 0..30 {
        wires.push(Wire::with(&rig, &token).await);
    }
    for wire in &mut wires {
        wire.send(&frame[..100]).await;
    }
    // Four fit, and are told nothing until their connections are closed.
    let fates = wires.iter_mut().map(async |wire| wire.try_next().await.map(|it| code(&it)));
    let others = async {
        eventually("four had come", async || rig.metric("arriving_bytes").await >= 80 << 20).await;
        assert_bank_is_served(&rig).await;
        assert!(rig.metric("arriving_bytes").await <= ARRIVING_BYTES / 2);
    };
    let (fates, ()) = tokio::join!(join_all(fates), others);
    let count = |fate| fates.iter().filter(|&&it| it == fate).count();
    assert_eq!([count(None), count(Some(Some(ErrorCode::Overloaded)))], [4, 26]);
    eventually("it was all given back", async || rig.metric("arriving_bytes").await == 0).await;
}

#[tokio::test]
async fn a_tenants_half_sent_bodies_take_half_of_the_budget_and_not_for_ever() {
    let rig = Rig::start().await;
    let (token, part) = (rig.token(Scope::Write(name("shop"))), vec![b' '; 30 * MIB]);
    let mut held = Vec::new();
    for sent in 1..=3 {
        let mut stream = begin_http(&rig, "POST /v1/tenants/shop/log", &token, 60 * MIB).await;
        stream.write_all(&part).await.unwrap();
        held.push(stream);
        let has_come = async || {
            for stream in &mut held {
                stream.write_all(b" ").await.and(stream.flush().await).unwrap();
            }
            rig.metric("arriving_bytes").await > sent * (29 << 20)
        };
        eventually("it had come", has_come).await;
    }
    let one_more = begin_http(&rig, "POST /v1/tenants/shop/log", &token, 60 * MIB).await;
    let (mut answer, mut body) = tokio::io::split(one_more);
    let (mut start, send) = ([0; 12], async { body.write_all(&part).await });
    let (_, read) = tokio::join!(send, timeout(PATIENCE, answer.read_exact(&mut start)));
    read.unwrap().unwrap();
    assert_eq!(&start, b"HTTP/1.1 429");
    assert!(rig.metric("arriving_bytes").await <= ARRIVING_BYTES / 2);
    assert_bank_is_served(&rig).await;

    for stream in &mut held {
        assert_eq!(status_of(stream).await, 503);
    }
    eventually("it was all given back", async || rig.metric("arriving_bytes").await == 0).await;
}

#[tokio::test]
async fn a_tenants_waiting_reads_take_half_of_the_budget_on_any_number_of_connections() {
    let rig = Rig::start().await;
    let token = rig.token(Scope::Read(name("shop")));
    let flood =
        [encoded(&rig.read("shop", 99, 256).await).repeat(40), encoded(&Request::Ping).into()];
    let mut wires = Vec::new();
    for _ in 0..40 {
        let mut wire = Wire::with(&rig, &token).await;
        wire.send(&flood.concat()).await;
        while wire.next().await != Response::Pong {}
        wires.push(wire);
    }
    let held = rig.metric("waiting_bytes").await;
    assert!((WAITING_BYTES / 2..WAITING_BYTES / 2 + (4 << 20)).contains(&held), "{held}");

    // Another tenant's reads may still wait for the store, ten at once.
    rig.client.tenant(&name("bank")).evict().await.unwrap();
    let store = Control::new(&rig.cluster.url_of(Node::Emulator)).unwrap();
    let hold = store.hold(Hold::before(tidewell_emulator::Method::Get, "index/")).await.unwrap();
    let mut wire = Wire::with(&rig, &rig.token(Scope::Read(name("bank")))).await;
    wire.send(&encoded(&rig.read("bank", 1, 1).await).repeat(10)).await;
    assert_eq!(wire.ask(&Request::Ping).await, Response::Pong);
    store.wait_until_held(hold, 1).await.unwrap();
    store.release(hold).await.unwrap();
    for _ in 0..10 {
        assert_eq!(code(&wire.next().await), None);
    }
}

#[tokio::test]
async fn a_tenants_readers_cannot_spend_its_writers_share_of_memory_by_watching() {
    let rig = Rig::start().await;
    let watch = rig.request("shop", Operation::Watch { durable_above: Lsn(99) }).await;
    let flood = [encoded(&watch).repeat(1000), encoded(&Request::Ping).into()].concat();
    let mut reader = Wire::with(&rig, &rig.token(Scope::Read(name("shop")))).await;
    let mut is_refused = false;
    while !is_refused {
        reader.send(&flood).await;
        while reader.next().await != Response::Pong {
            is_refused = true;
        }
    }

    let mut writer = Wire::with(&rig, &rig.token(Scope::Write(name("shop")))).await;
    let state = rig.client.tenant(&name("shop")).state().await.unwrap();
    let image = |page| (PageNo(page), Change::Image { data: vec![7; PAGE_BYTES] });
    let mut entries = Vec::new();
    Entry { lsn: Lsn(2), changes: (1..500).map(image).collect() }.encode(&mut entries).unwrap();
    let previous = Mark { lsn: state.ingested_lsn, digest: state.digest };
    let append = Operation::append(previous, entries).unwrap();
    assert_eq!(code(&writer.ask(&rig.request("shop", append).await).await), None);
}

#[tokio::test]
async fn a_tenant_that_never_reads_on_many_connections_has_a_bounded_share_of_answers_kept() {
    let rig = Rig::start().await;
    let token = rig.token(Scope::Read(name("shop")));
    let flood = encoded(&rig.read("shop", 1, 256).await).repeat(20);
    let mut wires = Vec::new();
    for _ in 0..100 {
        wires.push(Wire::with(&rig, &token).await);
    }
    for wire in &mut wires {
        wire.send(&flood).await;
    }
    let is_full = async || rig.metric("waiting_bytes").await >= WAITING_BYTES / 3;
    eventually("the answers were charged", is_full).await;
    assert_bank_is_served(&rig).await;
    // Each reader's thread may have made one more answer before the others' were charged.
    let threads = std::thread::available_parallelism().unwrap().get() as u64;
    assert!(rig.metric("waiting_bytes").await <= WAITING_BYTES / 2 + threads * (3 << 20));
}

#[tokio::test]
async fn strangers_who_fill_every_port_lose_their_places_to_callers_with_tokens() {
    let rig = Rig::start_with(1, |options| {
        (options.servers[0].open_files, options.controller.open_files) = (Some(256), Some(128));
    });
    let rig = rig.await;
    let mut known = Wire::with(&rig, &rig.token(Scope::Read(name("shop")))).await;
    let mut ports =
        [SERVER, Node::Controller].map(|it| rig.cluster.url_of(it)[8..].to_owned()).to_vec();
    ports.extend(rig.cluster.address_of(SERVER));
    let mut strangers = Vec::new();
    for address in &ports {
        for _ in 0..150 {
            strangers.push(Network::default().connect(address).await.unwrap());
        }
    }
    // These shake hands and greet, so no time limit would ever remove them.
    let mut greeters = Vec::new();
    for _ in 0..150 {
        greeters.push(Wire::open(&rig).await);
    }
    assert_eq!(greeters[0].try_next().await, None);
    assert_bank_is_served(&rig).await;
    assert_eq!(code(&known.ask(&rig.read("shop", 1, 1).await).await), None);
    assert_eq!(rig.client.tenant(&name("shop")).state().await.unwrap().generation.0, 1);
}

#[tokio::test]
async fn a_tenant_that_opens_connections_without_end_gets_half_of_each_port() {
    // That is 96 connections of the binary protocol, and 32 of HTTP.
    let rig = Rig::start_with(1, |options| options.servers[0].open_files = Some(256)).await;
    let token = rig.token(Scope::Read(name("shop")));
    let (mut wires, mut admitted) = (Vec::new(), 0);
    for _ in 0..120 {
        let mut wire = Wire::open(&rig).await;
        match wire.present(&token).await {
            None => admitted += 1,
            refusal => assert_eq!(refusal, Some(ErrorCode::Overloaded)),
        }
        wires.push(wire);
    }
    assert!((45..=48).contains(&admitted), "{admitted}");

    let far_ahead = "GET /v1/tenants/shop/pages/0?lsn=2&wait_ms=4000000000";
    let mut reads = FuturesUnordered::new();
    for _ in 0..50 {
        let mut stream = begin_http(&rig, far_ahead, &token, 0).await;
        reads.push(async move { status_of(&mut stream).await });
    }
    for _ in 0..50 - 16 {
        assert_eq!(reads.next().await, Some(429));
    }
    assert_bank_is_served(&rig).await;

    // What was admitted is answered in the end.
    let shop = rig.client.tenant(&name("shop"));
    let writer = shop.open_writer(WriterOptions::default()).await.unwrap();
    writer.append(&entry(&shop, 2)).await.unwrap();
    let rest: Vec<u16> = reads.collect().await;
    assert!(rest.iter().filter(|&&status| status == 200).count() >= 14, "{rest:?}");
}

#[tokio::test]
async fn a_head_without_end_is_refused() {
    let rig = Rig::start().await;
    let line = format!("GET /healthz?{}", "a".repeat(MIB));
    let address = rig.cluster.url_of(SERVER).replace("https://", "");
    let mut stream = rig.cluster.network().connect(&address).await.unwrap();
    _ = stream.write_all(line.as_bytes()).await.and(stream.flush().await);
    let closed = timeout(PATIENCE, stream.read_to_end(&mut Vec::new())).await;
    assert!(closed.is_ok(), "the server still waits for more");
}

#[tokio::test]
async fn a_tenant_gets_no_larger_answer_by_repeating_its_name() {
    let rig = Rig::start().await;
    let token = rig.token(Scope::Read(name("shop")));
    let ask = async |times| {
        let names = serde_json::to_string(&vec!["shop"; times]).unwrap();
        rig.ask(Node::Controller, (&Method::POST, "/v1/routes", &names), Some(&token)).await
    };
    assert_eq!(ask(1000).await.json::<Vec<serde_json::Value>>().await.unwrap().len(), 1);
    assert_eq!(ask(10_000).await.status(), 400);
}
