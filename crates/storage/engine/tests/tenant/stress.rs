//! The page cache, the tails and the memtables under real threads that are paused at arbitrary moments.
//!
//! One writer appends and flushes without pause. Readers read at the newest position and a few flushes
//! behind it, while the tenant is evicted and the cache changes its size. Every answer is compared with
//! the model, and in the end so is every image that compaction has made durable.
//!
//! The test uses only what a server can ask of a tenant. `TIDEWELL_STRESS_ROUNDS` (1) repeats it with
//! further seeds.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use fastrand::Rng;
use tidewell_engine::{Host, Tenant};
use tidewell_layer::StratumKind;
use tidewell_types::{Change, Entry, Lsn, PAGE_BYTES, PageNo};
use tokio::task::{JoinSet, yield_now};
use tokio::time::sleep;

use crate::checked::{Checked, WAIT, read};
use crate::model::{Model, any_change, delta};
use crate::preemption::run_with_preemption;
use crate::server::{Server, Setup};

const ENTRIES: u64 = 20_000;
const ENTRIES_PER_APPEND: usize = 10;
const APPENDS_PER_FLUSH: usize = 4;
/// Readers stay within this many entries of the end of the log, which is about twelve flushes.
const READ_LAG_ENTRIES: u64 = 500;
/// The first pages change so often that their chains are replaced by images.
const HOT_PAGES: u64 = 2;
const READERS: usize = 8;

/// What every page must hash to after each of its changes. Looking that up takes far less time than
/// a read does, so the readers spend their time in the tenant.
struct Expected(Vec<Vec<(Lsn, u64)>>);

impl Expected {
    fn after(log: &[Entry<Vec<u8>>], pages: u64) -> Expected {
        let mut model = Model::default();
        log.iter().for_each(|entry| model.push(entry.clone()));
        let versions = |page| {
            let mut page_at = model.replay(page);
            let lsns = [Lsn(0)].into_iter().chain(model.positions(page));
            lsns.map(|lsn| (lsn, hash(&page_at(lsn)))).collect()
        };
        Expected((0..pages).map(PageNo).map(versions).collect())
    }

    async fn check(&self, tenant: &Tenant, pages: &[PageNo], lsn: Lsn) {
        for (page, found) in pages.iter().zip(read(tenant, pages, lsn).await.unwrap()) {
            let versions = &self.0[page.0 as usize];
            let (_, expected) = versions[versions.partition_point(|&(at, _)| at <= lsn) - 1];
            assert!(hash(&found) == expected, "page {page} is wrong at {lsn}");
        }
    }
}

fn hash(page: &[u8]) -> u64 {
    assert_eq!(page.len(), PAGE_BYTES);
    foldhash::quality::FixedState::default().hash_one(page)
}

/// Most changes add to a counter, so one that is lost or applied twice shows in every later read.
fn log(pages: u64, random: &mut Rng) -> Vec<Entry<Vec<u8>>> {
    let mut change = || match random.u8(..64) {
        0..16 => (PageNo(random.u64(..HOT_PAGES)), delta(random)),
        16 => (PageNo(random.u64(HOT_PAGES..pages)), any_change(random)),
        _ => (PageNo(random.u64(..pages)), Change::Add { offset: 4000, value: random.u64(..) }),
    };
    let entry = |lsn| Entry { lsn: Lsn(lsn), changes: (0..=lsn % 3).map(|_| change()).collect() };
    (1..=ENTRIES).map(entry).collect()
}

async fn keep_reading(
    tenant: Tenant,
    expected: Arc<Expected>,
    is_over: Arc<AtomicBool>,
    mut random: Rng,
) {
    while !is_over.load(Relaxed) {
        let Lsn(newest) = tenant.progress().ingested.lsn;
        let lsn = match random.u8(..32) {
            // This read may have to wait for the log.
            0 => (newest + 1).min(ENTRIES),
            1..12 => newest,
            _ => newest.saturating_sub(random.u64(..READ_LAG_ENTRIES)),
        };
        let pages = [(); 2].map(|()| PageNo(random.u64(..expected.0.len() as u64)));
        expected.check(&tenant, &pages, Lsn(lsn)).await;
        yield_now().await;
    }
}

async fn keep_taking_memory_away(
    tenant: Tenant,
    host: Arc<Host>,
    is_over: Arc<AtomicBool>,
    mut random: Rng,
) {
    while !is_over.load(Relaxed) {
        match random.u8(..16) {
            0 => tenant.evict().await,
            1 | 2 => _ = host.fit_process(0, random.u64(..2 << 20)),
            _ => _ = host.fit_process(0, 64 << 20),
        }
        sleep(Duration::from_millis(1)).await;
    }
}

async fn stress(pages: u64, setup: Setup, seed: u64) {
    let mut random = Rng::with_seed(seed);
    let log = log(pages, &mut random);
    let expected = Arc::new(Expected::after(&log, pages));
    let mut server = Server::new(setup.layers_of(8 << 10));
    let mut checked = Checked::create(&server, "a").await;

    let (is_over, mut tasks) = (Arc::new(AtomicBool::new(false)), JoinSet::new());
    for _ in 0..READERS {
        let tenant = checked.tenant.clone();
        tasks.spawn(keep_reading(tenant, expected.clone(), is_over.clone(), random.fork()));
    }
    let (tenant, host) = (checked.tenant.clone(), server.host.clone());
    tasks.spawn(keep_taking_memory_away(tenant, host, is_over.clone(), random.fork()));
    for stretch in log.chunks(ENTRIES_PER_APPEND * APPENDS_PER_FLUSH) {
        for entries in stretch.chunks(ENTRIES_PER_APPEND) {
            checked.try_append_at(entries.to_vec(), WAIT).await.unwrap();
        }
        checked.flush().await;
        // A task ends this early only if it has failed.
        tasks.try_join_next().transpose().unwrap();
    }
    is_over.store(true, Relaxed);
    tasks.join_all().await;
    // These counters find a wrong cached page that no reader happened to see.
    for counter in ["wrong_cached_pages_total", "damaged_cache_items_total"] {
        assert_eq!(server.metric(counter), 0, "{counter}");
    }
    for counter in ["inline_images_total", "tail_reads_total"] {
        assert!(server.metric(counter) > 0, "{counter}");
    }

    // A server with no memory and no disk reads only what is durable.
    server.wipe();
    server.host.pause_compaction(true);
    checked.reattach(&server).await;
    let (index, all) = (checked.tenant.index(), Vec::from_iter((0..pages).map(PageNo)));
    let images = index.map().iter().filter(|stratum| stratum.kind() == StratumKind::Image);
    for lsn in images.map(|stratum| stratum.end()).chain([Lsn(ENTRIES)]) {
        expected.check(&checked.tenant, &all, lsn).await;
    }
}

fn run(pages: u64, setup: &Setup) {
    let rounds = std::env::var("TIDEWELL_STRESS_ROUNDS").map_or(1, |it| it.parse().unwrap());
    for seed in 0..rounds {
        println!("seed {seed}");
        // Verifying slows the readers, who then meet fewer races.
        for verifies_reads in [false, true] {
            let setup = setup.clone().with(|config| config.verifies_reads = verifies_reads);
            run_with_preemption(READERS + 2, stress(pages, setup, seed));
        }
    }
}

#[test]
fn every_read_and_every_image_of_a_few_contended_pages_is_exact_under_preemption() {
    run(16, &Setup::roomy());
}

#[test]
fn every_read_and_every_image_of_many_pages_is_exact_under_preemption_with_no_disk() {
    run(200, &Setup::roomy().without_disk());
}
