//! Reads beyond what the processor or the disk can take wait where they cost little, and none is lost.

use std::collections::BTreeSet;

use bytes::BytesMut;
use tidewell_protocol::wire::{Frame, Response};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::rig::{PATIENCE, Pattern, Rig, SERVER, eventually, read_request};
use crate::wire::Wire;

/// Without `io_uring` the server reads through a pool of threads, and has no queue for the disk.
fn has_a_ring(rig: &Rig) -> bool {
    let descriptors = std::fs::read_dir(format!("/proc/{}/fd", rig.cluster.pid(SERVER).unwrap()));
    let mut targets =
        descriptors.unwrap().filter_map(|it| std::fs::read_link(it.ok()?.path()).ok());
    targets.any(|target| target.to_string_lossy().contains("io_uring"))
}

#[tokio::test]
async fn a_flood_of_hits_stays_in_its_socket_and_is_answered_in_full() {
    const READS: u64 = 60_000;
    /// The server's queue, and the most that it receives at once.
    const MOST_TAKEN: u64 = 8000;
    let rig = Rig::launch().await;
    let (tenant, pattern) = (rig.create("shop", None).await, Pattern::sparse(1));
    pattern.save(&tenant, 0..1).await;
    pattern.check(&tenant, 0..1).await;
    let mut wire = Wire::open(&rig).await;
    let (read, mut frames) =
        (read_request(&tenant.route().await.unwrap(), 1, [0]), BytesMut::new());
    // Packed answers are tiny, so the server never stops receiving for want of room to send.
    (1..=READS).for_each(|id| read.encode_with(id, true, &mut frames));
    let (mut from_server, mut to_server) = wire.stream.split();
    let take_answers = async {
        let (mut received, mut answered) = (BytesMut::new(), 0);
        while answered < READS {
            let Some(frame) = Frame::split_from(&mut received).unwrap() else {
                received.reserve(64 << 10);
                assert!(from_server.read_buf(&mut received).await.unwrap() > 0);
                continue;
            };
            assert!(matches!(Response::decode(&frame), Ok(Response::Pages(_))));
            // A standing queue is served newest first, which shows how far the server has read.
            assert!(frame.id <= answered + MOST_TAKEN, "{} came after {answered}", frame.id);
            answered += 1;
        }
    };
    let flood = async { tokio::join!(to_server.write_all(&frames), take_answers).0.unwrap() };
    timeout(PATIENCE, flood).await.unwrap();
}

#[tokio::test]
async fn a_flood_of_misses_waits_before_it_begins_and_every_read_gets_its_own_pages() {
    const READS: u64 = 200;
    const PAGES_PER_READ: u64 = 15;
    let rig = Rig::launch().await;
    let (tenant, pattern) =
        (rig.create("shop", None).await, Pattern { seed: 1, random_bytes: 1500 });
    pattern.save(&tenant, 0..READS * PAGES_PER_READ).await;
    rig.finish_writes().await;
    let are_in_files = async || rig.metric("log_memory_bytes").await == 0;
    eventually("the memtable was dropped", are_in_files).await;

    let (route, mut wire) = (tenant.route().await.unwrap(), Wire::open(&rig).await);
    let pages = |id| (id - 1) * PAGES_PER_READ..id * PAGES_PER_READ;
    let read = |id| (id, read_request(&route, READS * PAGES_PER_READ, pages(id)));
    wire.send((1..=READS).map(read)).await;
    let mut unanswered = BTreeSet::from_iter(1..=READS);
    while !unanswered.is_empty() {
        let (id, response) = wire.next().await;
        let Response::Pages(answer) = response else { panic!("{response:?}") };
        assert!(answer.iter().map(|it| it.0).eq(pages(id).map(|page| pattern.page(page))));
        assert!(unanswered.remove(&id));
    }
    assert_eq!(rig.metric("reads_queued_for_disk_total").await > 0, has_a_ring(&rig));
    assert_eq!(rig.metric("waiting_bytes").await, 0);
}
