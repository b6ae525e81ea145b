//! Reads are exact while their tables and files are taken from under them, and those that are given up
//! leave no loan behind.

use std::time::Duration;

use fastrand::Rng;
use futures::future::join_all;
use tidewell_index::testing::Faults;
use tidewell_types::{Change, Lsn, PAGE_BYTES, PageNo};
use tokio::time::{sleep, timeout};

use crate::checked::{Checked, read};
use crate::model::{Changes, any_change, delta};
use crate::packed::{PAGE, assert_shows_only_readable_versions};
use crate::server::{Server, Setup, is_layer_read, settle, simulate};

const PAGES: u64 = 4;

/// A record that fills most of a block, and leaves a trace of those before it.
fn large_shift(random: &mut Rng) -> Change<Vec<u8>> {
    let mut data = vec![0; random.usize(3000..7000)];
    random.fill(&mut data);
    Change::Shift { offset: random.u16(..1000), data }
}

/// A tenant whose chains take several windows, because the store withheld their bases from the cuts.
/// Each change also adds to a counter, so that none can be skipped or repeated unnoticed.
async fn with_uncut_chains(server: &Server, name: &str, seed: u64) -> Checked {
    let mut checked = Checked::create(server, name).await;
    checked.random.seed(seed);
    checked.fill(0..PAGES).await;
    checked.flush().await;
    checked.tenant.evict().await;
    let bases = server.bucket.hold(is_layer_read);
    for _ in 0..3 {
        let random = &mut checked.random;
        let entries = (0..random.usize(100..1500)).map(|_| {
            let page = PageNo(random.u64(..PAGES));
            let mut data = vec![0; random.usize(3000..8000)];
            random.fill(&mut data);
            let count = Change::Add { offset: 0, value: random.u64(..) };
            vec![(page, Change::Patch { offset: 8, data }), (page, count)]
        });
        let entries = entries.collect();
        checked.append(entries).await;
        checked.flush().await;
    }
    bases.release();
    checked
}

/// Reads some pages at some position, and gives up about one read in three.
async fn read_at_random(checked: &Checked, mut random: Rng) {
    for _ in 0..6 {
        let lsn = Lsn(random.u64(..=checked.tip().0));
        let pages = Vec::from_iter((0..random.usize(1..6)).map(|_| PageNo(random.u64(..=PAGES))));
        let patience = if random.u8(..3) == 0 { random.u64(..60) } else { 1_000_000 };
        let reading = read(&checked.tenant, &pages, lsn);
        let Ok(found) = timeout(Duration::from_millis(patience), reading).await else { continue };
        for (page, found) in pages.into_iter().zip(found.unwrap()) {
            assert!(found == checked.model.page(page, lsn), "page {page} is wrong at {lsn}");
        }
    }
}

#[test]
fn long_chains_are_exact_while_tables_are_evicted_and_other_reads_are_given_up() {
    for seed in 0..4 {
        simulate(async {
            let mut random = Rng::with_seed(seed);
            // With one byte, a single loan that leaks stops every later read of the store.
            let pool_bytes = [1, 4 << 20][seed as usize % 2];
            let setup = Setup::manual().with(|config| config.load_memory_bytes = pool_bytes);
            let server = Server::new(setup.layers_of(1 << random.u32(18..25)));
            let a = with_uncut_chains(&server, "a", seed).await;
            let b = with_uncut_chains(&server, "b", !seed).await;
            let latency = Duration::from_millis(10);
            server.bucket.set_faults(Faults { latency, ..Faults::default() });
            let readers = [&a, &a, &b, &b].map(|it| read_at_random(it, random.fork()));
            let churn = async {
                loop {
                    sleep(Duration::from_millis(random.u64(1..20))).await;
                    match random.u8(..4) {
                        0 => [&a, &b][random.usize(..2)].tenant.evict().await,
                        _ => _ = server.host.fit_process(0, [0, 0, 8 << 20][random.usize(..3)]),
                    }
                }
            };
            tokio::select! { biased; _ = join_all(readers) => {}, () = churn => {} }
            for checked in [a, b] {
                checked.tenant.evict().await;
                checked.check_at(checked.tip()).await;
            }
        });
    }
}

/// An entry with a few changes to one page, or with enough for a cut.
fn any_entry(random: &mut Rng) -> Changes {
    let changes = if random.u8(..30) == 0 { 130 } else { [1, 1, 1, 2, 3][random.usize(..5)] };
    let change = |_| match random.u8(..12) {
        0 => any_change(random),
        1 => large_shift(random),
        2 => Change::Image { data: [[random.u8(..); 64], [0; 64]].concat().repeat(64) },
        _ => delta(random),
    };
    (0..changes).map(change).map(|change| (PAGE, change)).collect()
}

#[test]
fn packed_pages_show_only_readable_versions_whatever_the_entries_and_wherever_they_lie() {
    for seed in 0..10 {
        simulate(async {
            let server = Server::new(Setup::manual());
            let mut checked = Checked::create(&server, "a").await;
            let mut random = Rng::with_seed(seed);
            for _ in 0..40 {
                checked.append(vec![any_entry(&mut random)]).await;
                match random.u8(..10) {
                    0..3 => checked.flush().await,
                    3..5 => settle().await,
                    5 => checked.tenant.evict().await,
                    6 => checked.compact().await,
                    _ => {}
                }
                let lag = random.u64(..3) * random.u64(..20);
                checked.check_at(Lsn(checked.tip().0.saturating_sub(lag))).await;
                let pages = &mut [(PAGE, &mut [0; PAGE_BYTES], false)];
                if checked.tenant.begin_read(checked.tip(), pages, &mut []).unwrap().is_none() {
                    assert_shows_only_readable_versions(&checked);
                }
            }
        });
    }
}
