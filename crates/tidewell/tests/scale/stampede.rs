//! What cold reads ask of the store, as the emulator's log shows it.

use std::cell::Cell;
use std::collections::BTreeSet;

use tidewell_client::WriterOptions;
use tidewell_emulator::{Hold, LoggedRequest, Method};
use tidewell_protocol::wire::Response;
use tidewell_types::{Change, Entry, Lsn, PageNo};

use crate::rig::{Pattern, Rig, eventually, read_request, size_from_environment};
use crate::wire::Wire;

#[tokio::test]
async fn five_thousand_readers_make_one_request_for_the_body_while_eviction_is_attempted() {
    const READERS: u64 = 5000;
    let pages = size_from_environment("TIDEWELL_TEST_LAYER_MB", 24) * 1_000_000 / 8192;
    let rig = Rig::launch_with(|options| options.servers[0].args.push("--download-parts=1".into()));
    let rig = rig.await;
    let tenant = rig.create("target", Some(1 << 30)).await;
    Pattern::DENSE.save(&tenant, 0..pages).await;
    let [layer] = &tenant.layers().await.unwrap()[..] else { panic!("not one layer") };
    tenant.evict().await.unwrap();
    assert_eq!(rig.files().len(), 0);

    let route = tenant.route().await.unwrap();
    let mut random = fastrand::Rng::with_seed(1);
    // The last reader wants a page that the layer lacks, so it needs only the table.
    let wanted: Vec<_> = (0..READERS).map(|_| random.u64(..pages)).chain([pages]).collect();
    let mut requests = (1..).zip(wanted.iter().map(|&page| read_request(&route, pages, [page])));
    let is_for_table = |request: &LoggedRequest| {
        request.range.as_ref().is_some_and(|it| it.ends_with(&format!("-{}", layer.bytes - 1)))
    };
    let evictions = Cell::new(0);
    let evict = async {
        loop {
            tenant.evict().await.unwrap();
            evictions.set(evictions.get() + 1);
        }
    };
    let let_eviction_run = async || {
        let before = evictions.get();
        eventually("an eviction ended", async || evictions.get() > before + 1).await;
    };
    let stampede = async {
        let mut wire = Wire::open(&rig).await;
        let earlier_misses = rig.metric("table_misses_total").await;
        rig.store.start_log().await.unwrap();
        let table = rig.store.hold(Hold::after(Method::Get, &layer.object)).await.unwrap();
        wire.send(requests.next()).await;
        rig.store.wait_until_held(table, 1).await.unwrap();
        let body = rig.store.hold(Hold::before(Method::Get, &layer.object)).await.unwrap();
        wire.send(requests).await;
        wire.barrier().await;
        assert!(
            wire.early.is_empty(),
            "a read was answered without the table: {:?}",
            wire.early[0]
        );
        // The barrier does not wait for the reads that the server has queued for another thread.
        let waiting = async || rig.metric("table_misses_total").await - earlier_misses;
        eventually("every read waited for the table", async || waiting().await == READERS + 1)
            .await;
        let_eviction_run().await;
        rig.store.release(table).await.unwrap();
        assert_eq!(wire.next().await.0, READERS + 1);
        let_eviction_run().await;
        rig.store.release(body).await.unwrap();
        let mut served = BTreeSet::new();
        for _ in 0..READERS {
            let (id, response) = wire.next().await;
            let Response::Pages(answer) = response else { panic!("{response:?}") };
            let expected = Pattern::DENSE.page(wanted[id as usize - 1]);
            assert!(answer.iter().eq([(expected.into(), true)]) && served.insert(id));
        }
    };
    tokio::select! { () = stampede => {}, () = evict => {} }

    let (table, body): (Vec<_>, Vec<_>) =
        rig.layer_requests().await.into_iter().partition(is_for_table);
    println!("{} bytes, {} evictions\n{table:?}\n{body:?}", layer.bytes, evictions.get());
    assert_eq!(body.len(), 1);
    assert_eq!(body[0].bytes + table[0].bytes, layer.bytes);
}

#[tokio::test]
async fn a_cold_read_across_many_layers_takes_two_rounds_of_requests() {
    const LAYERS: u64 = 20;
    let rig = Rig::launch().await;
    let tenant = rig.create("deep", None).await;
    let writer = tenant.open_writer(WriterOptions::default()).await.unwrap();
    for lsn in 1..=LAYERS {
        let filler = |page| (PageNo(page), Change::Image { data: Pattern::DENSE.page(page) });
        let mut changes: Vec<_> = (1..200).map(filler).collect();
        changes.push((PageNo(0), Change::Add { offset: 0, value: lsn }));
        writer.append(&Entry { lsn: Lsn(lsn), changes }).await.unwrap();
        writer.flush().await.unwrap();
    }
    tenant.evict().await.unwrap();

    // A hedge repeats a request, and adds no round.
    let distinct = async || {
        let requests = rig.layer_requests().await.into_iter().map(|it| (it.key, it.range));
        requests.collect::<BTreeSet<_>>().len() as u64
    };
    rig.store.start_log().await.unwrap();
    let tables = rig.store.hold(Hold::after(Method::Get, "objects/")).await.unwrap();
    let rounds = async {
        rig.store.wait_until_held(tables, LAYERS as usize).await.unwrap();
        eventually("every table was asked for", async || distinct().await == LAYERS).await;
        let blocks = rig.store.hold(Hold::before(Method::Get, "objects/")).await.unwrap();
        rig.store.release(tables).await.unwrap();
        eventually("every block was asked for", async || distinct().await == 2 * LAYERS).await;
        rig.store.release(blocks).await.unwrap();
    };
    let (read, ()) = tokio::join!(tenant.read_page(Lsn(LAYERS), PageNo(0)), rounds);
    assert_eq!(read.unwrap().bytes[..8], (1..=LAYERS).sum::<u64>().to_le_bytes());
    assert_eq!(distinct().await, 2 * LAYERS);
    assert!(rig.layer_requests().await.iter().all(|request| request.bytes < 20_000));
}
