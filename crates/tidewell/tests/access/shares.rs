//! A caller that stalls, trickles or is held back spends only its own share, and a stranger has none.

use std::time::Duration;

use futures::future::join_all;
use reqwest::Method;
use tidewell_auth::Scope;
use tidewell_local::Node;
use tidewell_net::Network;
use tidewell_protocol::wire::{Header, Operation, Request, Response};
use tidewell_types::{ErrorCode, Lsn};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use crate::floods::{assert_bank_is_served, begin_http, large_append, status_of};
use crate::memory::{BUDGET_MB, next_append, padding, start_small, start_with_a_held_writer};
use crate::rig::{PATIENCE, Rig, SERVER, eventually, name};
use crate::wire::{Wire, code, encoded};

/// Leaves refusals untaken on all of `wires` until they are closed. Meanwhile the budgets for requests
/// that wait must stay empty, and the buffers of sockets within `most_buffer_bytes`.
async fn leave_refusals(rig: &Rig, mut wires: Vec<Wire>, most_buffer_bytes: u64) {
    let flood = [padding(16 << 10), padding(Header::BYTES + 1).repeat(10_000)].concat();
    let watch = async {
        loop {
            assert_eq!(rig.metric("waiting_bytes").await, 0);
            let buffer_bytes = rig.metric("socket_buffer_bytes").await;
            assert!(buffer_bytes <= most_buffer_bytes, "{buffer_bytes}");
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        _ = join_all(wires.iter_mut().map(|wire| wire.flood_until_closed(&flood))) => {}
        () = watch => {}
    }
}

#[tokio::test]
async fn refusals_that_strangers_leave_untaken_spend_no_budget() {
    let rig = Rig::start().await;
    leave_refusals(&rig, vec![Wire::open(&rig).await, Wire::open(&rig).await], 0).await;
}

#[tokio::test]
async fn refusals_that_a_reader_leaves_untaken_spend_only_its_share_of_socket_buffers() {
    const CONNECTIONS: u64 = 40;
    let rig = start_small().await;
    let token = rig.token(Scope::Read(name("shop")));
    let wires = join_all((0..CONNECTIONS).map(|_| Wire::with(&rig, &token))).await;
    // Half of the budget, what frugal connections keep, and a turn that each thread has under way.
    let threads = std::thread::available_parallelism().unwrap().get() as u64;
    let most_bytes = BUDGET_MB * 1_000_000 / 32 + CONNECTIONS * (64 << 10) + threads * (700 << 10);
    leave_refusals(&rig, wires, most_bytes).await;
}

#[tokio::test]
async fn a_stranger_gets_one_answer_over_http_however_many_requests_it_pipelines() {
    let rig = Rig::start().await;
    let address = rig.cluster.url_of(Node::Controller).replace("https://", "");
    for request in [
        "HEAD /openapi.json HTTP/1.1\r\n\r\n",
        "HEAD /v1/servers HTTP/1.1\r\nauthorization: Bearer forged\r\n\r\n",
    ] {
        let mut stream = rig.cluster.network().connect(&address).await.unwrap();
        let last = request.replace("\r\n\r\n", "\r\nconnection: close\r\n\r\n");
        stream.write_all((request.repeat(9) + &last).as_bytes()).await.unwrap();
        stream.flush().await.unwrap();
        let mut answers = Vec::new();
        _ = timeout(PATIENCE, stream.read_to_end(&mut answers)).await.unwrap();
        assert_eq!(String::from_utf8_lossy(&answers).matches("HTTP/1.1 ").count(), 1);
    }
}

#[tokio::test]
async fn strangers_who_fill_the_http_port_do_not_get_the_controllers_connection_closed() {
    // That is 32 connections of HTTP.
    let rig = Rig::start_with(1, |options| options.servers[0].open_files = Some(256)).await;
    let (address, mut strangers) = (rig.cluster.url_of(SERVER).replace("https://", ""), Vec::new());
    let (probe, token) = ((&Method::GET, "/healthz", ""), rig.token(Scope::Admin));
    for _ in 0..5 {
        for _ in 0..40 {
            strangers.push(Network::default().connect(&address).await.unwrap());
        }
        // The port has been full once one of these has lost its place.
        let evicted = strangers.len() - 40;
        _ = timeout(PATIENCE, strangers[evicted].read(&mut [0])).await.unwrap();
        let answer = rig.ask(SERVER, probe, Some(&token)).await;
        assert_eq!((answer.status().as_u16(), answer.headers().get("connection")), (200, None));
        answer.bytes().await.unwrap();
    }
}

#[tokio::test]
async fn one_tenants_held_append_gets_no_other_tenants_appends_or_watches_refused() {
    let (rig, mut writer) = start_with_a_held_writer().await;
    // It is larger than the whole budget for log that waits.
    writer.send(&encoded(&next_append(&rig, "shop", 6000).await)).await;
    assert_eq!(writer.ask(&Request::Ping).await, Response::Pong);

    let mut modest = Wire::with(&rig, &rig.token(Scope::Write(name("bank")))).await;
    assert_eq!(code(&modest.ask(&next_append(&rig, "bank", 40).await).await), None);
    let watch = rig.request("bank", Operation::Watch { durable_above: Lsn(99) }).await;
    modest.send(&encoded(&watch)).await;
    assert_eq!(modest.ask(&Request::Ping).await, Response::Pong);
    assert!(rig.metric("arriving_bytes").await > 6000 * 8192, "the held append is not charged");
}

#[tokio::test]
async fn a_writer_gets_no_second_share_by_showing_a_token_to_read_first() {
    let rig = Rig::start().await;
    let (write, frame) =
        (rig.token(Scope::Write(name("shop"))), large_append(&rig, 50 << 20).await);
    let mut first = Wire::with(&rig, &write).await;
    let mut second = Wire::with(&rig, &rig.token(Scope::Read(name("shop")))).await;
    second.present(&write).await;
    first.send(&frame[..100]).await;
    eventually("the first had come", async || rig.metric("arriving_bytes").await > 0).await;
    second.send(&frame[..100]).await;
    assert_eq!(second.try_next().await.map(|it| code(&it)), Some(Some(ErrorCode::Overloaded)));
}

#[tokio::test]
async fn the_unfinished_frames_of_twenty_tenants_leave_room_for_an_ordinary_append() {
    let rig = Rig::start().await;
    let (frame, mut floods) = (large_append(&rig, 2 << 20).await, Vec::new());
    // Each gets more connections than it can have frames: 48 for the first, 16, and then 2 each.
    for (tenant, connections) in [50, 18].into_iter().chain([3; 18]).enumerate() {
        let token = rig.token(Scope::Write(name(&format!("t{tenant}"))));
        floods.push(join_all((0..connections).map(|_| Wire::with(&rig, &token))).await);
    }
    for wire in floods.iter_mut().flatten() {
        let before = rig.metric("arriving_bytes").await;
        wire.send(&frame[..100]).await;
        // A frame is either refused, or leased, perhaps in the place of another.
        let has_room = async || {
            let bytes = rig.metric("arriving_bytes").await;
            bytes != before || bytes > 170 << 20
        };
        tokio::select! {
            _ = wire.try_next() => {}
            () = eventually("it had come", has_room) => {}
        }
    }
    assert_bank_is_served(&rig).await;
}

#[tokio::test]
async fn frames_and_bodies_that_trickle_give_their_memory_back() {
    let rig = Rig::start().await;
    let token = rig.token(Scope::Write(name("shop")));
    let mut wire = Wire::with(&rig, &token).await;
    wire.send(&large_append(&rig, 1 << 20).await[..100]).await;
    let mut body = begin_http(&rig, "POST /v1/tenants/shop/log", &token, 1 << 20).await;
    body.write_all(&[b' '; 100 << 10]).await.and(body.flush().await).unwrap();
    eventually("both had come", async || rig.metric("arriving_bytes").await > 1050 << 10).await;
    let are_given_up = async || {
        for stream in [&mut wire.stream, &mut body] {
            _ = stream.write_all(b" ").await.and(stream.flush().await);
        }
        rig.metric("arriving_bytes").await == 0
    };
    eventually("it was all given back", are_given_up).await;
}

#[tokio::test]
async fn bodies_that_the_controller_discards_take_no_room_from_its_own_callers() {
    let rig = Rig::start().await;
    let address = rig.cluster.url_of(Node::Controller).replace("https://", "");
    let (mebibyte, mut unfinished) = (vec![b' '; 1 << 20], Vec::new());
    let names = format!("[]{}", " ".repeat(7 << 20));
    let (lookup, admin) = ((&Method::POST, "/v1/routes", &*names), rig.token(Scope::Admin));
    // If they were charged, each would take nearly half of what the others have left.
    for (tenant, mebibytes) in [124, 64, 33, 17, 8, 4].into_iter().enumerate() {
        let token = rig.token(Scope::Write(name(&format!("t{tenant}"))));
        let head = format!(
            "POST /v1/tenants/t{tenant}/log HTTP/1.1\r\nauthorization: Bearer {}\r\n\
             content-length: 1000000000\r\n\r\n",
            token.expose()
        );
        let mut stream = rig.cluster.network().connect(&address).await.unwrap();
        stream.write_all(head.as_bytes()).await.unwrap();
        for _ in 0..mebibytes {
            stream.write_all(&mebibyte).await.and(stream.flush().await).unwrap();
        }
        unfinished.push(stream);
        // This also lets the controller take in what the socket still holds.
        assert_eq!(rig.ask(Node::Controller, lookup, Some(&admin)).await.status(), 200);
    }
}

#[tokio::test]
async fn a_large_answer_over_http_is_charged_until_it_is_taken() {
    let rig = Rig::start().await;
    let shop = rig.client.tenant(&name("shop"));
    let token = rig.token(Scope::Write(name("shop")));
    rig.configure(r#"{"layer_bytes": 1}"#).await;
    Wire::with(&rig, &token).await.ask(&next_append(&rig, "shop", 1500).await).await;
    shop.flush().await.unwrap();
    let listing =
        rig.ask(SERVER, (&Method::GET, "/v1/tenants/shop/layers", ""), Some(&token)).await;
    assert!(listing.bytes().await.unwrap().len() > 100 << 10, "the answer is not large");

    let mut stream = begin_http(&rig, "GET /v1/tenants/shop/layers", &token, 0).await;
    assert_eq!(status_of(&mut stream).await, 200);
    let head = "GET /v1/tenants/shop/layers HTTP/1.1\r\nauthorization: Bearer";
    let more = format!("{head} {}\r\n\r\n", token.expose()).repeat(150);
    stream.write_all(more.as_bytes()).await.and(stream.flush().await).unwrap();
    // The socket may fill just as an answer ends, and then the server holds none. Taking a little
    // moves that point on.
    let is_charged = async || {
        let is_charged = rig.metric("arriving_bytes").await > 0;
        if !is_charged {
            stream.read_exact(&mut [0; 16 << 10]).await.unwrap();
        }
        is_charged
    };
    eventually("one was charged", is_charged).await;
    drop(stream);
    eventually("it was given back", async || rig.metric("arriving_bytes").await == 0).await;
}

#[tokio::test]
async fn requests_that_wait_on_a_shared_connection_spend_only_their_own_tenants_share() {
    let rig = start_small().await;
    let [shop, bank] = ["shop", "bank"].map(|tenant| rig.token(Scope::Write(name(tenant))));
    let watch = async |tenant| {
        encoded(&rig.request(tenant, Operation::Watch { durable_above: Lsn(99) }).await)
    };
    let mut shared = Wire::with(&rig, &shop).await;
    assert_eq!(shared.present(&bank).await, None);
    while shared.ask(&Request::Ping).await == Response::Pong {
        shared.send(&watch("bank").await.repeat(100)).await;
    }

    for (tenant, token, expected) in
        [("shop", shop, None), ("bank", bank, Some(ErrorCode::Overloaded))]
    {
        let mut own = Wire::with(&rig, &token).await;
        own.send(&watch(tenant).await.repeat(100)).await;
        assert_eq!(code(&own.ask(&Request::Ping).await), expected, "{tenant}");
    }
}

#[tokio::test]
async fn readers_cannot_shut_out_a_writer_that_showed_a_token_to_read_first() {
    let rig = start_small().await;
    let [read, write] = [Scope::Read, Scope::Write].map(|scope| rig.token(scope(name("shop"))));
    let watch = encoded(&rig.request("shop", Operation::Watch { durable_above: Lsn(99) }).await);
    let mut reader = Wire::with(&rig, &read).await;
    while reader.ask(&Request::Ping).await == Response::Pong {
        reader.send(&watch.repeat(100)).await;
    }
    let mut writer = Wire::with(&rig, &read).await;
    assert_eq!(writer.present(&write).await, None);
    assert_eq!(code(&writer.ask(&next_append(&rig, "shop", 1).await).await), None);
}
