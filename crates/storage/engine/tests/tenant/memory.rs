//! The cache gives way to the rest of the process, and no answer changes while it does.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tidewell_engine::Tenant;
use tidewell_types::{Change, Entry, Lsn, PAGE_BYTES, PageNo};
use tokio::task::{JoinSet, yield_now};
use tokio::time::sleep;

use crate::checked::{Checked, WAIT, read};
use crate::model::{Model, any_change, delta, image};
use crate::server::{SECOND, Server, Setup, settle, simulate};

const MB: u64 = 1 << 20;
const SHARED: u64 = 48 * MB;

fn small_server() -> Server {
    Server::new(Setup::manual().without_disk().with(|config| {
        (config.shared_memory_bytes, config.cache_memory_bytes) = (SHARED, SHARED);
        config.log_memory_bytes = 40 * MB;
    }))
}

/// All the memory that the cache has taken, with its holes and the free chunks.
fn cache_bytes(server: &Server) -> u64 {
    let usage = server.host.usage();
    usage.cache_memory_bytes + usage.hole_bytes + usage.spare_chunk_bytes
}

/// Looks ten times a second, as a server does, at a process that has `others` beside the host's
/// memory. Returns what it takes in the end.
async fn watch(server: &Server, others: u64, aim: u64, time: Duration) -> u64 {
    let host = &server.host;
    let resident = || others + host.usage().log_memory_bytes + cache_bytes(server);
    for _ in 0..time.as_millis() / 100 {
        host.fit_process(resident(), aim);
        sleep(SECOND / 10).await;
    }
    resident()
}

#[test]
fn the_cache_gives_way_to_other_memory_at_once_and_grows_back_afterwards() {
    for is_ingesting in [true, false] {
        simulate(async {
            let (server, usual) = (small_server(), 10 * MB);
            let aim = SHARED + usual;
            let mut checked = Checked::create(&server, "a").await;
            for first in (0..6000).step_by(1000) {
                checked.fill(first..first + 1000).await;
                checked.flush().await;
                settle().await;
            }
            let fill_cache = async |checked: &Checked| {
                assert!(watch(&server, usual, aim, 120 * SECOND).await <= aim + MB);
                checked.check_at(checked.tip()).await;
                assert!(server.host.usage().cache_memory_bytes > 40 * MB);
            };
            fill_cache(&checked).await;
            if is_ingesting {
                checked.touch([0]).await;
            }
            let resident = watch(&server, usual + 32 * MB, aim, SECOND / 5).await;
            assert!(resident <= aim + MB, "{resident} of {aim}, ingesting: {is_ingesting}");
            checked.check_at(checked.tip()).await;
            assert!(watch(&server, usual + 32 * MB, aim, SECOND / 5).await <= aim + MB);
            fill_cache(&checked).await;
        });
    }
}

#[test]
fn the_cache_gives_way_down_to_its_floor_without_waiting_for_a_timer() {
    simulate(async {
        let server = small_server();
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..4000).await;
        checked.flush().await;
        watch(&server, 0, SHARED, 120 * SECOND).await;
        checked.check_at(checked.tip()).await;
        let (host, taken) = (&server.host, || cache_bytes(&server));
        assert!(taken() > 30 * MB);
        let fit_beside = |others| {
            let fits = std::iter::repeat_with(|| host.fit_process(others + taken(), SHARED));
            fits.take(100).find(|&fit| !fit.is_shrinking).map(|fit| fit.shortage)
        };
        assert_eq!(fit_beside(28 * MB), Some(0.0));
        assert!((16 * MB..=20 * MB).contains(&taken()), "{}", taken());
        assert_eq!(fit_beside(47 * MB), Some(1.0));
        assert!((MB..=SHARED / 32).contains(&taken()), "{}", taken());
        assert_eq!(fit_beside(28 * MB), Some(0.0));
        checked.check_at(checked.tip()).await;
    });
}

#[test]
fn a_busy_tenant_is_flushed_early_only_while_the_cache_is_short_and_a_slow_one_never_is() {
    simulate(async {
        let server = Server::new(Setup::manual().layers_of(8 * MB).with(|config| {
            (config.cache_memory_bytes, config.max_undurable_age) = (4 * MB, 100_000 * SECOND);
        }));
        let mut reader = Checked::create(&server, "reader").await;
        reader.fill(0..2000).await;
        reader.flush().await;
        let mut busy = Checked::create(&server, "busy").await;
        let mut slow = Checked::create(&server, "slow").await;
        busy.fill([0; 250]).await;
        slow.fill([0; 20]).await;
        let are_durable = || [&busy, &slow].map(|it| it.tenant.progress().durable == it.end());
        sleep(60 * SECOND).await;
        assert_eq!(are_durable(), [false, false]);
        reader.check_at(reader.tip()).await;
        sleep(5 * SECOND).await;
        assert_eq!(are_durable(), [true, false]);
        // This one comes of age when nothing is being evicted.
        busy.fill([0; 250]).await;
        sleep(10 * SECOND).await;
        assert_eq!(busy.tenant.progress().durable, busy.end());
    });
}

#[test]
fn materialized_pages_count_towards_an_early_flush() {
    simulate(async {
        let server = Server::new(Setup::manual().layers_of(8 * MB).with(|config| {
            (config.cache_memory_bytes, config.max_undurable_age) = (4 * MB, 100_000 * SECOND);
        }));
        let mut reader = Checked::create(&server, "reader").await;
        reader.fill(0..2000).await;
        reader.flush().await;
        // Both get the same WAL, which is too little by itself. Only the first has chains that grow long.
        let mut hot = Checked::create(&server, "hot").await;
        let mut even = Checked::create(&server, "even").await;
        for (tenant, pages) in [(&mut hot, 1), (&mut even, 60)] {
            tenant.fill(0..60).await;
            tenant.flush().await;
            let add = |at: u64| vec![(PageNo(at % pages), Change::Add { offset: 0, value: 1 })];
            tenant.append(Vec::from_iter((0..6000).map(add))).await;
        }
        sleep(60 * SECOND).await;
        reader.check_at(reader.tip()).await;
        sleep(5 * SECOND).await;
        assert_eq!([&hot, &even].map(|it| it.tenant.progress().durable == it.end()), [true, false]);
        hot.check_at(hot.tip()).await;
    });
}

const END: u64 = 4800;
const PAGES: u64 = 1500;
const HOT_PAGES: u64 = 4;
/// Entries between flushes. They take over 8 MB, so every memtable but the first is in parts.
const STRETCH: usize = 800;

/// Any length that fits a page, so some are packed and some are too long to note after a cached page.
fn long_patch(random: &mut Rng) -> Change<Vec<u8>> {
    let length = random.usize(..=PAGE_BYTES);
    let data = (0..length).map(|at| if at & 64 == 0 { 0 } else { random.u8(..) }).collect();
    Change::Patch { offset: random.usize(..=PAGE_BYTES - length) as u16, data }
}

async fn keep_reading(tenant: Tenant, model: Arc<Model>, mut random: Rng) {
    while tenant.progress().durable.lsn.0 < END {
        let behind = if random.bool() { 0 } else { random.u64(..2 * STRETCH as u64) };
        let lsn = Lsn(tenant.progress().ingested.lsn.0.saturating_sub(behind));
        let pages = [HOT_PAGES, PAGES, PAGES, PAGES].map(|end| PageNo(random.u64(..end)));
        let found = read(&tenant, &pages, lsn).await.unwrap();
        assert!(found == pages.map(|page| model.page(page, lsn)), "{pages:?} at {lsn}");
        yield_now().await;
    }
}

/// Makes the cache hand its chunks to the log, and take the log's, again and again.
async fn keep_squeezing(server: Arc<Server>, tenant: Tenant, mut random: Rng) {
    while tenant.progress().durable.lsn.0 < END {
        server.host.fit_process(0, server.host.usage().log_memory_bytes + random.u64(..16 * MB));
        sleep(Duration::from_millis(5)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn reads_are_exact_while_large_layers_and_the_cache_trade_memory_on_other_threads() {
    let server = Arc::new(small_server());
    let mut checked = Checked::create(&server, "a").await;
    let (mut random, mut model) = (Rng::with_seed(1), Model::default());
    // The hot pages never get an image, so their chains are cut again and again.
    let entry = |lsn| {
        let changes = vec![
            (PageNo(random.u64(..HOT_PAGES)), delta(&mut random)),
            (PageNo(random.u64(HOT_PAGES..PAGES)), image(&mut random)),
            (PageNo(random.u64(HOT_PAGES..PAGES)), long_patch(&mut random)),
            (PageNo(random.u64(HOT_PAGES..PAGES)), any_change(&mut random)),
            (PageNo(random.u64(..HOT_PAGES)), delta(&mut random)),
        ];
        Entry { lsn: Lsn(lsn), changes }
    };
    let log: Vec<_> = (1..=END).map(entry).collect();
    log.iter().for_each(|entry| model.push(entry.clone()));
    let (model, mut tasks) = (Arc::new(model), JoinSet::new());
    for seed in 0..4 {
        tasks.spawn(keep_reading(checked.tenant.clone(), model.clone(), Rng::with_seed(seed)));
    }
    tasks.spawn(keep_squeezing(server.clone(), checked.tenant.clone(), random.fork()));
    for stretch in log.chunks(STRETCH) {
        for entries in stretch.chunks(40) {
            checked.try_append_at(entries.to_vec(), WAIT).await.unwrap();
            for _ in 0..20 {
                checked.try_check(PageNo(random.u64(..PAGES)), checked.tip()).await.unwrap();
            }
        }
        checked.flush().await;
    }
    tasks.join_all().await;
    checked.check_at(checked.tip()).await;
}

#[test]
fn a_table_that_cannot_be_evicted_counts_towards_a_shortage() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = Checked::create(&server, "a").await;
        // Scattered pages make a table that does not compress.
        let pages = Vec::from_iter((0..20_000).map(|_| checked.random.u64(..)));
        checked.touch(pages).await;
        checked.flush().await;
        let (cold, layer) =
            (server.neighbour(), Arc::new(checked.tenant.layers()[0].layer.clone()));
        let in_use = cold.cache.table(&layer).await.unwrap().value;
        let bytes = cold.cache.cache_taken_bytes();
        assert!(cold.host.fit_process(bytes, bytes / 2).shortage > 0.0);
        drop(in_use);
        settle().await;
        assert_eq!(cold.host.fit_process(0, bytes / 2).shortage, 0.0);
    });
}
