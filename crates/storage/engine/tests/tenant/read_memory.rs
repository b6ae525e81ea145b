//! What reads hold while they wait for storage is bounded for the server, and shared among tenants.

use std::ops::Range;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use futures::poll;
use tidewell_engine::Config;
use tidewell_index::testing::{Hold, Logged};
use tidewell_types::{Change, Lsn, PageNo};
use tokio::task::JoinSet;
use tokio::time::{advance, sleep, timeout};

use crate::checked::{Checked, read};
use crate::server::{SECOND, Server, Setup, is_layer_read, settle, simulate};

const MEMORY_BYTES: u64 = 100_000_000;
/// What reads may be loading from the store.
const POOL_BYTES: u64 = MEMORY_BYTES / 16;
/// A chain of this many records is not cut.
const RECORDS: u64 = 100;
const CHAIN_BYTES: u64 = RECORDS * 8400;

/// Each long chain gets a layer of its own.
fn small_server() -> Setup {
    let config = Config {
        compaction_delay: Duration::ZERO,
        log_memory_bytes: 1 << 30,
        memtable_memory_bytes: 1 << 30,
        ..Config::for_memory(MEMORY_BYTES, 2, 1)
    };
    Setup { config, ..Setup::manual() }.layers_of(RECORDS * 8000)
}

/// With more room, small layers would be downloaded whole for their tables.
fn with_room_for_one_chain() -> Setup {
    Setup { disk_bytes: CHAIN_BYTES * 3 / 2, ..small_server() }
}

/// A tenant whose pages each have a block for every record.
async fn with_long_chains(server: &Server, name: &str, pages: u64) -> Checked {
    let mut checked = Checked::create(server, name).await;
    let mut patch = |page| {
        let mut data = vec![0; 8000];
        checked.random.fill(&mut data);
        (PageNo(page), Change::Patch { offset: 0, data })
    };
    let entries = (0..RECORDS).map(|_| (0..pages).map(&mut patch).collect()).collect();
    checked.append(entries).await;
    checked.flush().await;
    settle().await;
    checked
}

/// Starts one request for each page, which asserts that its answer is exact.
fn start_reads(reads: &mut JoinSet<()>, checked: &Checked, pages: Range<u64>) {
    for page in pages.map(PageNo) {
        let (tenant, lsn) = (checked.tenant.clone(), Lsn(checked.tip().0 - 1));
        let expected = checked.model.page(page, lsn);
        reads.spawn(async move {
            assert!(read(&tenant, &[page], lsn).await.unwrap() == [expected]);
        });
    }
}

fn hold_reads_of(server: &Server, name: &'static str) -> Hold {
    server.bucket.take_log();
    let folder = format!("/{name}");
    server.bucket.hold(move |request| is_layer_read(request) && request.key.contains(&folder))
}

/// The bytes that the store has been asked for by the time that nothing more happens.
async fn bytes_asked_for(server: &Server) -> u64 {
    sleep(SECOND / 10).await;
    let ranges = server.bucket.take_log().into_iter().filter(is_layer_read);
    let ranges = ranges.filter_map(|Logged { key, range, .. }| Some((key, range?)));
    let distinct: std::collections::HashSet<_> = ranges.collect();
    distinct.into_iter().map(|(_, range)| range.end - range.start).sum()
}

#[test]
fn one_tenants_cold_reads_take_half_of_the_pool_and_leave_a_neighbour_room() {
    simulate(async {
        let server = Server::new(small_server().without_disk());
        let hog = with_long_chains(&server, "hog", 24).await;
        let neighbour = with_long_chains(&server, "neighbour", 1).await;
        let (store, mut reads) = (hold_reads_of(&server, "hog"), JoinSet::new());
        start_reads(&mut reads, &hog, 0..24);
        let bytes = bytes_asked_for(&server).await;
        assert!((CHAIN_BYTES..POOL_BYTES / 2 + CHAIN_BYTES).contains(&bytes), "{bytes}");
        timeout(SECOND, neighbour.check_at(neighbour.tip())).await.unwrap();
        store.release();
        reads.join_all().await;
    });
}

#[test]
fn many_tenants_cold_reads_keep_to_the_pool_and_stop_no_local_read_or_cut() {
    simulate(async {
        let server = Server::new(with_room_for_one_chain());
        let mut hogs = Vec::new();
        for number in 0..12 {
            let hog = with_long_chains(&server, &format!("hog{number}"), 2).await;
            hog.tenant.evict().await;
            hogs.push(hog);
        }
        let mut cold = with_long_chains(&server, "cold", 1).await;
        cold.tenant.evict().await;
        let local = with_long_chains(&server, "local", 1).await;
        // Tables are at the end of their layers, and are let through.
        server.bucket.take_log();
        let store = server.bucket.hold(|request| {
            let is_large = |range: &Range<u64>| range.end - range.start > 10_000;
            request.key.contains("/hog") && request.range.as_ref().is_some_and(is_large)
        });
        let mut reads = JoinSet::new();
        hogs.iter().for_each(|hog| start_reads(&mut reads, hog, 0..2));
        let bytes = bytes_asked_for(&server).await;
        assert!((POOL_BYTES / 2..POOL_BYTES + CHAIN_BYTES).contains(&bytes), "{bytes}");

        timeout(SECOND, local.check_at(local.tip())).await.unwrap();
        cold.touch([0; 20]).await;
        sleep(SECOND).await;
        assert_eq!(server.metric("inline_images_total"), 1);
        store.release();
        reads.join_all().await;
    });
}

/// Tables are small, and are let through.
fn hold_blocks_of_hogs(server: &Server) -> Hold {
    server.bucket.hold(|request| {
        let is_large = |range: &Range<u64>| range.end - range.start > 10_000;
        request.key.contains("/hog") && request.range.as_ref().is_some_and(is_large)
    })
}

/// Starts reads that take the whole pool for requests, and wait for a silent store.
async fn fill_the_pool(server: &Server, reads: &mut JoinSet<()>) -> Hold {
    let mut hogs = Vec::new();
    for number in 0..12 {
        let hog = with_long_chains(server, &format!("hog{number}"), 2).await;
        hog.tenant.evict().await;
        hogs.push(hog);
    }
    let store = hold_blocks_of_hogs(server);
    hogs.iter().for_each(|hog| start_reads(reads, hog, 0..2));
    sleep(SECOND / 10).await;
    store
}

#[test]
fn a_full_pool_stops_no_read_whose_base_is_local_although_older_layers_are_not() {
    simulate(async {
        let server = Server::new(Setup { disk_bytes: CHAIN_BYTES / 2, ..small_server() });
        let mut local = Checked::create(&server, "local").await;
        for _ in 0..20 {
            local.touch([0]).await;
            local.flush().await;
        }
        settle().await;
        local.tenant.evict().await;
        let mut reads = JoinSet::new();
        let hogs = fill_the_pool(&server, &mut reads).await;
        let store = hold_reads_of(&server, "local");
        local.fill([0, 1, 2]).await;
        local.flush().await;
        sleep(2 * SECOND).await;
        server.cache.set_cache_limits(0, 0);
        assert!(!local.tenant.has_cached(local.tip(), &[PageNo(0)]));
        let read = timeout(SECOND, local.try_check(PageNo(0), local.tip())).await;
        read.expect("it waited for the pool").unwrap();
        [hogs, store].into_iter().for_each(Hold::release);
        reads.join_all().await;
    });
}

#[test]
fn cuts_that_wait_for_a_silent_store_stop_no_cut_whose_chain_is_local() {
    simulate(async {
        let server = Server::new(with_room_for_one_chain());
        let mut hogs = Vec::new();
        for number in 0..4 {
            let hog = with_long_chains(&server, &format!("hog{number}"), 1).await;
            hog.tenant.evict().await;
            hogs.push(hog);
        }
        let mut local = with_long_chains(&server, "local", 1).await;
        let store = hold_blocks_of_hogs(&server);
        for hog in &mut hogs {
            hog.touch([0; 20]).await;
        }
        sleep(SECOND / 10).await;
        local.touch([0; 20]).await;
        sleep(SECOND / 2).await;
        assert_eq!(["inline_images_total", "cold_cuts_total"].map(|it| server.metric(it)), [1, 1]);
        store.release();
        local.check_at(local.tip()).await;
    });
}

#[test]
fn reads_that_wait_for_blocks_keep_no_table_in_memory() {
    simulate(async {
        let server = Server::new(small_server().without_disk());
        let checked = with_long_chains(&server, "a", 8).await;
        let (store, mut reads) = (hold_reads_of(&server, "a"), JoinSet::new());
        start_reads(&mut reads, &checked, 0..8);
        assert!(bytes_asked_for(&server).await >= CHAIN_BYTES);
        assert!(server.cache.index_bytes() > 0);
        server.cache.set_cache_limits(0, 0);
        assert_eq!(server.cache.index_bytes(), 0);
        store.release();
        reads.join_all().await;
    });
}

#[test]
fn the_tables_that_cold_reads_load_at_once_keep_to_the_pool() {
    simulate(async {
        const LAYERS: u64 = 40;
        const RUNS: u64 = 20_000;
        let server = Server::new(small_server().without_disk().layers_of(64 << 20));
        let mut checked = Checked::create(&server, "a").await;
        for _ in 0..LAYERS {
            // Scattered pages make a table that does not compress.
            let pages = (0..RUNS).map(|run| run << 40 | checked.random.u64(..run.min(1) << 40 | 1));
            let add = |page| (PageNo(page), Change::Add { offset: 0, value: 1 });
            let entry = pages.map(add).collect();
            checked.append(vec![entry]).await;
            checked.flush().await;
        }
        settle().await;
        checked.tenant.evict().await;
        let tail_bytes = u64::from(checked.tenant.layers()[0].layer.tail_bytes);
        assert!(LAYERS * tail_bytes > POOL_BYTES / 3 * 2, "{tail_bytes}");

        let (store, mut reads) = (hold_reads_of(&server, "a"), JoinSet::new());
        start_reads(&mut reads, &checked, 0..1);
        let bytes = bytes_asked_for(&server).await;
        assert!((tail_bytes..POOL_BYTES / 2).contains(&bytes), "{bytes}");
        store.release();
        reads.join_all().await;
    });
}

#[test]
fn the_time_that_a_read_spends_computing_is_not_blamed_on_storage() {
    simulate(async {
        let server = Server::new(Setup::manual().without_disk());
        let mut checked = Checked::create(&server, "a").await;
        // The chain is saved uncut, because the store withholds its base.
        checked.fill([0]).await;
        checked.flush().await;
        checked.tenant.evict().await;
        let bases = server.bucket.hold(is_layer_read);
        let add = (PageNo(0), Change::Add { offset: 0, value: 1 });
        checked.append(vec![vec![add; 400_000]]).await;
        checked.flush().await;
        bases.release();
        settle().await;
        // The cut has come too late for the layer, but not for the cache.
        checked.tenant.evict().await;

        // Each time slice takes a second, as on a processor that has far too much to do.
        let mut reading = pin!(checked.try_check(PageNo(0), checked.tip()));
        let mut seconds = 0;
        let outcome = loop {
            let calls = server.redo.calls();
            if let Poll::Ready(outcome) = poll!(&mut reading) {
                break outcome;
            }
            let has_computed = server.redo.calls() > calls;
            seconds += u64::from(has_computed);
            advance(if has_computed { SECOND } else { SECOND / 1000 }).await;
        };
        outcome.unwrap();
        assert!(seconds > 60, "{seconds} s is within the wait that the read allows");
    });
}
