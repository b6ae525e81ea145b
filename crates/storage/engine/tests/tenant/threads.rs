//! Readers, a writer and every kind of background work at once, on real threads and real time.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tidewell_engine::Tenant;
use tidewell_types::{Entry, ErrorCode, Lsn, PageNo};
use tokio::task::{JoinSet, yield_now};

use crate::checked::{Checked, WAIT, read};
use crate::model::{Model, any_change, delta, image};
use crate::server::{Server, Setup};

const END: u64 = 4000;
const PAGES: u64 = 16;

/// Page 0 changes in every entry and never gets an image, so its chain is cut again and again.
fn log() -> Vec<Entry<Vec<u8>>> {
    let mut random = Rng::with_seed(1);
    let entry = |lsn| {
        let other = (PageNo(random.u64(1..PAGES)), any_change(&mut random));
        Entry { lsn: Lsn(lsn), changes: vec![other, (PageNo(0), delta(&mut random))] }
    };
    (1..=END).map(entry).collect()
}

/// Reads around the tip, where it may have to wait for the log, and around the horizon.
async fn keep_reading(tenant: Tenant, model: Arc<Model>, mut random: Rng) {
    loop {
        let progress = tenant.progress();
        let near = if random.bool() { progress.ingested.lsn } else { progress.horizon };
        let lsn = Lsn((near.0 + random.u64(..8)).saturating_sub(2).min(END));
        let pages = [PageNo(0), PageNo(random.u64(1..PAGES))];
        match read(&tenant, &pages, lsn).await {
            Ok(found) => {
                assert!(lsn >= progress.horizon, "answered below the horizon");
                assert!(found == pages.map(|page| model.page(page, lsn)), "{pages:?} at {lsn}");
            }
            Err(error) => {
                assert_eq!(error.code, ErrorCode::BelowHorizon, "{error}");
                assert!(lsn < tenant.index().horizon());
            }
        }
        if progress.durable.lsn.0 == END {
            return;
        }
        yield_now().await;
    }
}

async fn keep_disturbing(tenant: Tenant, mut random: Rng) {
    while tenant.progress().durable.lsn.0 < END {
        match random.u8(..8) {
            0 => tenant.compact(WAIT).await.unwrap(),
            1 => assert!(tenant.sweep().await.is_ok()),
            2 => tenant.evict().await,
            3 => {
                let lsn = tenant.progress().ingested.lsn.0.saturating_sub(random.u64(..300));
                tenant.raise_horizon(Lsn(lsn), WAIT).await.unwrap();
            }
            _ => assert!(tenant.flush(None, WAIT).await.is_ok()),
        }
        let _ = tenant.watch(tenant.progress().durable.lsn, Duration::from_millis(2)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn every_read_is_exact_while_everything_else_runs_on_other_threads() {
    let setup = Setup { disk_bytes: 1 << 20, ..Setup::roomy() }.layers_of(128 << 10);
    let mut server = Server::new(setup.with(|config| config.cache_memory_bytes = 512 << 10));
    let mut checked = Checked::create(&server, "a").await;
    let (log, mut model) = (log(), Model::default());
    log.iter().for_each(|entry| model.push(entry.clone()));
    let (model, mut tasks) = (Arc::new(model), JoinSet::new());
    for seed in 0..4 {
        tasks.spawn(keep_reading(checked.tenant.clone(), model.clone(), Rng::with_seed(seed)));
    }
    for seed in 0..2 {
        tasks.spawn(keep_disturbing(checked.tenant.clone(), Rng::with_seed(seed)));
    }
    for entries in log.chunks(4) {
        checked.try_append_at(entries.to_vec(), WAIT).await.unwrap();
        checked.try_check(PageNo(0), checked.tip()).await.unwrap();
    }
    checked.flush().await;
    tasks.join_all().await;

    server.wipe();
    checked.reattach(&server).await;
    checked.check_history().await;
    assert_eq!(server.bucket.dangling(), [""; 0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_marks_are_never_behind_what_a_read_has_been_told() {
    const COMMITS: u64 = 100;
    let server = Server::new(Setup::roomy());
    let mut checked = Checked::create(&server, "a").await;
    let tenant = checked.tenant.clone();
    let watcher = std::thread::spawn(move || {
        while tenant.progress().horizon < Lsn(COMMITS) {
            let (index, marks) = (tenant.index(), tenant.progress());
            assert!(marks.horizon >= index.horizon() && marks.durable.lsn >= index.durable().lsn);
        }
    });
    for entry in log().into_iter().take(COMMITS as usize) {
        checked.try_append_at(vec![entry], WAIT).await.unwrap();
        checked.flush().await;
        checked.tenant.raise_horizon(checked.tip(), WAIT).await.unwrap();
    }
    watcher.join().unwrap();
}

/// The pages lie in ten leaves of the page table, so every thread has some. Batches of images and of small
/// records end in the middle of entries.
#[tokio::test(flavor = "multi_thread", worker_threads = 6)]
async fn a_large_append_keeps_its_order_although_several_threads_insert_it() {
    let server = Server::new(Setup::roomy());
    let (mut checked, mut random) = (Checked::create(&server, "a").await, Rng::with_seed(1));
    let mut change = |at: u64| match at % 3000 < 200 && at.is_multiple_of(2) {
        true => (PageNo(40 * random.u64(1..PAGES)), image(&mut random)),
        false => (PageNo(40 * random.u64(..PAGES)), delta(&mut random)),
    };
    let changes = Vec::from_iter((0..12_000).map(&mut change));
    checked.append(changes.chunks(77).map(<[_]>::to_vec).collect()).await;
    assert_eq!(checked.tenant.progress().durable.lsn, Lsn(0), "it was written through");
    checked.check_history().await;
    checked.flush().await;
    checked.successor(&server).await.check_history().await;
}
