//! A client that floods, never reads or vanishes takes a bounded share, and others are served.

use std::cell::Cell;
use std::time::Duration;

use bytes::BytesMut;
use tidewell_client::Tenant;
use tidewell_emulator::{Hold, Method};
use tidewell_protocol::wire::{GREETING, Operation, Pages, Request, Response};
use tidewell_types::{Change, Entry, ErrorCode, Lsn, PageNo};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

use crate::rig::{PATIENCE, Pattern, Rig, SERVER, eventually, read_request};
use crate::wire::Wire;

/// What a server of the default size lets waiting requests and their answers take.
const BUDGET_BYTES: usize = 128_000_000;
const ANSWER_BYTES: usize = 256 * Pages::SLOT_BYTES;
/// How long the protocol lets a client take none of its responses.
const GRACE: Duration = Duration::from_secs(10);

/// Asks for more than the whole budget at `lsn`, which is not ingested. Says how much may wait.
async fn flood(wire: &mut Wire, tenant: &Tenant, lsn: u64) -> usize {
    let route = tenant.route().await.unwrap();
    wire.send((1..=100).map(|id| (id, read_request(&route, lsn, 0..256)))).await;
    wire.barrier().await;
    let refused = wire.early.drain(..).inspect(|(_, response)| {
        let Response::Refused { error, .. } = response else { panic!("it did not wait") };
        assert_eq!(error.code, ErrorCode::Overloaded);
    });
    (100 - refused.count()) * ANSWER_BYTES
}

/// Makes reads wait for the store, ten at once on one connection, and expects none to be refused.
async fn assert_cold_reads_are_served(rig: &Rig, wire: &mut Wire, tenant: &Tenant) {
    let route = tenant.route().await.unwrap();
    tenant.evict().await.unwrap();
    // The layers are either all inline or all objects of their own.
    let key = tenant.layers().await.unwrap().remove(0).object;
    let prefix = key.trim_end_matches(|it| it != '/');
    let hold = rig.store.hold(Hold::before(Method::Get, prefix)).await.unwrap();
    wire.send((0..10).map(|page| (page + 1, read_request(&route, 10, [page])))).await;
    wire.barrier().await;
    rig.store.wait_until_held(hold, 1).await.unwrap();
    rig.store.release(hold).await.unwrap();
    for _ in 0..10 {
        let (id, response) = wire.next().await;
        let Response::Pages(pages) = response else { panic!("{response:?}") };
        assert!(pages.iter().all(|(page, _)| page == Pattern::DENSE.page(id - 1)));
    }
}

fn resident_bytes(rig: &Rig) -> usize {
    let path = format!("/proc/{}/status", rig.cluster.pid(SERVER).unwrap());
    let status = std::fs::read_to_string(path).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<usize>().unwrap() << 10
}

async fn launch() -> (Rig, Tenant) {
    let rig = Rig::launch().await;
    let tenant = rig.create("shop", None).await;
    Pattern::DENSE.save(&tenant, 0..10).await;
    (rig, tenant)
}

#[tokio::test]
async fn a_client_that_never_reads_is_not_read_from_and_others_are_served() {
    let (rig, tenant) = launch().await;
    let (mut deaf, mut frame) = (Wire::open(&rig).await, BytesMut::new());
    read_request(&tenant.route().await.unwrap(), 0, 0..256).encode(1, &mut frame);
    // The kernel's buffers take a few thousand requests. A server that takes them all fails here.
    let (before, sent) = (resident_bytes(&rig), Cell::new(0));
    let assert_bounded =
        || assert!(resident_bytes(&rig) < before + BUDGET_BYTES, "it took {} requests", sent.get());
    // A pause could be a slow server. Only one that has stopped reading gives up the connection.
    let until_closed = async {
        let start = Instant::now();
        while deaf.stream.write_all(&frame).await.is_ok() {
            sent.set(sent.get() + 1);
            assert_bounded();
        }
        assert!(start.elapsed() >= GRACE, "it was dropped, not held back");
    };
    let others = async {
        let mut seen = None;
        while seen.replace(sent.get()) != Some(sent.get()) {
            sleep(Duration::from_secs(1)).await;
        }
        assert_cold_reads_are_served(&rig, &mut Wire::open(&rig).await, &tenant).await;
        assert_bounded();
    };
    timeout(PATIENCE, async { tokio::join!(until_closed, others) }).await.unwrap();
}

#[tokio::test]
async fn floods_on_several_connections_are_bounded_and_leave_room_for_others() {
    let (rig, tenant) = launch().await;
    let (mut wires, mut waiting_bytes) = (Vec::new(), 0);
    for _ in 0..4 {
        wires.push(Wire::open(&rig).await);
        waiting_bytes += flood(wires.last_mut().unwrap(), &tenant, 1000).await;
    }
    assert!(waiting_bytes <= BUDGET_BYTES + wires.len() * ANSWER_BYTES);
    assert_cold_reads_are_served(&rig, &mut Wire::open(&rig).await, &tenant).await;
}

#[tokio::test]
async fn reads_that_wait_for_log_cannot_shut_out_the_append_that_they_wait_for() {
    let (rig, tenant) = launch().await;
    let Request::Tenant { target, .. } = read_request(&tenant.route().await.unwrap(), 0, []) else {
        panic!("a read names its tenant")
    };
    let request =
        |wait_ms, operation| Request::Tenant { target: target.clone(), wait_ms, operation };
    let watch = |wait_ms| request(wait_ms, Operation::Watch { durable_above: Lsn(10) });
    let mut wire = Wire::open(&rig).await;
    wire.send([(1, watch(0))]).await;
    let (_, Response::Marks(marks)) = wire.next().await else { panic!("no marks") };

    // The writer's own connection takes all that it may for reads, and others take the rest.
    let waiting_reads = flood(&mut wire, &tenant, 11).await / ANSWER_BYTES;
    let mut others = Vec::new();
    for _ in 0..8 {
        others.push(Wire::open(&rig).await);
        flood(others.last_mut().unwrap(), &tenant, 1000).await;
    }
    assert!(rig.metric("waiting_bytes").await >= BUDGET_BYTES as u64);
    // One more takes all that it may of the allowance for log.
    let mut watcher = Wire::open(&rig).await;
    while watcher.early.is_empty() {
        watcher.send((1..=1000).map(|id| (id, watch(u32::MAX)))).await;
        watcher.barrier().await;
    }

    // It is too large to be taken on the spot.
    let image = |page| (PageNo(page), Change::Image { data: Pattern::DENSE.page(page) });
    let mut entries = Vec::new();
    Entry { lsn: Lsn(11), changes: (10..256).map(image).collect() }.encode(&mut entries).unwrap();
    let append = Operation::append(marks.ingested, entries).unwrap();
    wire.send([(1000, request(u32::MAX, append))]).await;
    for _ in 0..=waiting_reads {
        match wire.next().await {
            (1000, Response::Marks(marks)) => assert_eq!(marks.ingested.lsn, Lsn(11)),
            (_, Response::Pages(pages)) => {
                assert!(pages.iter().map(|it| it.0).eq((0..256).map(|it| Pattern::DENSE.page(it))));
            }
            (id, response) => panic!("request {id} got {response:?}"),
        }
    }
}

#[tokio::test]
async fn answers_that_are_not_taken_count_against_the_budget() {
    let (rig, tenant) = launch().await;
    let (mut wires, mut admitted) = (Vec::new(), Vec::new());
    for page in 10..12 {
        wires.push(Wire::open(&rig).await);
        admitted.push(flood(wires.last_mut().unwrap(), &tenant, page + 1).await);
        Pattern::DENSE.write(&tenant, page..page + 1).await;
        // The same work again, behind theirs, so that their answers are ready by now.
        for _ in 0..admitted[0] / ANSWER_BYTES {
            tenant.read(Lsn(page + 1), &[PageNo(0); 256]).await.unwrap();
        }
    }
    // The socket and the outbox have taken a few of the first answers.
    assert!(admitted[1] < admitted[0] / 4 * 3, "{admitted:?}");
}

#[tokio::test]
async fn clients_that_leave_or_go_deaf_give_their_share_back() {
    let (rig, tenant) = launch().await;
    let (mut deaf, mut leaving) = (Wire::open(&rig).await, Wire::open(&rig).await);
    flood(&mut deaf, &tenant, 11).await;
    flood(&mut leaving, &tenant, 1000).await;
    assert!(rig.metric("waiting_bytes").await > BUDGET_BYTES as u64 / 2);
    Pattern::DENSE.write(&tenant, 10..11).await;
    drop(leaving);
    eventually("nothing waited", async || rig.metric("waiting_bytes").await == 0).await;
}

#[tokio::test]
async fn a_flood_of_connections_leaves_descriptors_for_the_disk_and_the_store() {
    let rig = Rig::launch_with(|options| options.servers[0].open_files = Some(128)).await;
    let tenant = rig.create("shop", Some(1)).await;
    Pattern::DENSE.save(&tenant, 0..10).await;
    let mut wire = Wire::open(&rig).await;
    let mut idle = Vec::new();
    for _ in 0..150 {
        let address = rig.cluster.address_of(SERVER).unwrap();
        idle.push(TcpStream::connect(address).await.unwrap());
        idle.last_mut().unwrap().write_all(&GREETING).await.unwrap();
    }
    wire.barrier().await;
    assert_eq!(rig.get("/healthz").await.status(), 200);
    assert_cold_reads_are_served(&rig, &mut wire, &tenant).await;
    let is_local = async || tenant.layers().await.unwrap().iter().all(|it| it.local_bytes > 0);
    eventually("the layers were written", is_local).await;

    drop(idle);
    Wire::open(&rig).await.barrier().await;
}
