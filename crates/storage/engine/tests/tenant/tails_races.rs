//! Tails under random work that overlaps: slow reads, late cuts, evictions, shedding and compaction.

use std::time::Duration;

use fastrand::Rng;
use tidewell_index::testing::Faults;
use tidewell_types::{Change, Cursor, Lsn, PAGE_BYTES, PageNo, SyntheticRedo, unpack_page};
use tokio::task::{JoinSet, yield_now};
use tokio::time::sleep;

use crate::checked::{Checked, WAIT};
use crate::model::{Changes, any_change, delta};
use crate::server::{SECOND, Server, Setup, is_layer_read, settle, simulate};

/// Histories for each configuration, unless `PROPTEST_CASES` asks for more.
const CASES: u64 = 4;

/// The pages span several groups of tails, and reach the end of the range.
fn any_page(random: &mut Rng) -> PageNo {
    let number = if random.bool() { random.u64(..4) } else { random.u64(..40) };
    PageNo(if number % 8 == 3 { u64::MAX - (number - 3) } else { 5 * number })
}

/// Short entries, long chains and long records. An entry often changes its page several times.
fn any_entries(random: &mut Rng) -> Vec<Changes> {
    let page = any_page(random);
    let long_record = Change::Shift { offset: 9, data: vec![random.u8(..2); 3000] };
    match random.u8(..12) {
        0 => (0..random.usize(1..300)).map(|_| vec![(page, delta(random))]).collect(),
        1 => vec![(0..random.usize(1..300)).map(|_| (page, delta(random))).collect()],
        2 => vec![vec![(page, long_record)]; random.usize(1..8)],
        _ => (0..random.usize(1..30)).map(|_| short_entry(random)).collect(),
    }
}

fn short_entry(random: &mut Rng) -> Changes {
    let (page, changes) = (any_page(random), random.usize(..4).max(1));
    let mut change = || match random.u8(..16) {
        0 => Change::Image { data: vec![random.u8(..3); PAGE_BYTES] },
        1..4 => any_change(random),
        _ => delta(random),
    };
    (0..changes).map(|_| (page, change())).collect()
}

/// Begins a read that accepts a packed answer. If it misses, it keeps its view and finishes later.
fn begin_read(checked: &Checked, random: &mut Rng, reads: &mut JoinSet<()>) {
    let behind = [0, 0, 0, 30, 1000][random.usize(..5)];
    let lsn = Lsn(checked.tip().0.saturating_sub(random.u64(..=behind)));
    let lsn = lsn.max(checked.tenant.index().horizon());
    let page = any_page(random);
    let expected = checked.model.page(page, lsn);
    let delay = Duration::from_millis([0, 0, 0, 50, 20_000][random.usize(..5)]);
    let tenant = checked.tenant.clone();
    let mut contents = Box::new([0xa5; PAGE_BYTES]);
    let mut is_packed = [false];
    let rest = tenant.begin_read(lsn, &mut [(page, &mut contents, false)], &mut is_packed).unwrap();
    reads.spawn(async move {
        if let Some(rest) = rest {
            sleep(delay).await;
            let pages = &mut [(page, &mut *contents, false)];
            tenant.finish_read(rest, pages, &mut is_packed, WAIT).await.unwrap();
        }
        if is_packed[0] {
            let packed = *contents;
            unpack_page(&mut Cursor::new(&packed), &SyntheticRedo, &mut contents).unwrap();
        }
        assert!(contents[..] == expected, "page {page} is wrong at {lsn}");
    });
}

async fn disturb(server: &Server, checked: &mut Checked, random: &mut Rng) {
    match random.u8(..40) {
        0 => checked.tenant.evict().await,
        1 => {
            let horizon = Lsn(checked.tip().0.saturating_sub(random.u64(..300)));
            checked.tenant.raise_horizon(horizon, WAIT).await.unwrap();
        }
        // The first leaves the tails too little memory, and the second gives it back.
        2 => drop(server.host.fit_process(0, random.u64(..100_000))),
        3..8 => drop(server.host.fit_process(0, 4 << 30)),
        8 => {
            let bases = server.bucket.hold(is_layer_read);
            checked.touch([any_page(random).0; 130]).await;
            checked.flush().await;
            bases.release();
        }
        9..20 => checked.flush().await,
        20..32 => {
            checked.flush().await;
            sleep(random.u32(..4) * SECOND).await;
        }
        _ => yield_now().await,
    }
}

/// Now and then takes the tails away, so that they are loaded while jobs and slow reads go on.
async fn lose_tails(server: &Server, checked: &mut Checked, random: &mut Rng) {
    match random.u8(..16) {
        0 => checked.tenant.evict().await,
        1 => {
            let ends = [any_page(random), any_page(random)];
            let drop = Change::Drop { last_page: ends[0].max(ends[1]) };
            checked.append(vec![vec![(ends[0].min(ends[1]), drop)]]).await;
        }
        2..5 => server.host.pause_compaction(random.bool()),
        _ => {}
    }
}

/// Returns how often images were made from tails, and how often tails were shed and loaded.
async fn live(setup: Setup, seed: u64, loses_tails: bool) -> [u64; 3] {
    let mut server = Server::new(setup.with(|config| config.seed = seed));
    let mut checked = Checked::create(&server, "a").await;
    let mut random = Rng::with_seed(seed);
    let mut reads = JoinSet::new();
    for _ in 0..120 {
        checked.append(any_entries(&mut random)).await;
        (0..random.usize(..24)).for_each(|_| begin_read(&checked, &mut random, &mut reads));
        disturb(&server, &mut checked, &mut random).await;
        if loses_tails {
            lose_tails(&server, &mut checked, &mut random).await;
        }
    }
    reads.join_all().await;
    checked.check_at(checked.tip()).await;
    checked.flush().await;
    assert_eq!(server.metric("wrong_cached_pages_total"), 0);
    let reached = ["images_from_tails_total", "shed_tails_total", "loaded_tails_total"]
        .map(|it| server.metric(it));
    server.wipe();
    checked.reattach(&server).await;
    checked.check_history().await;
    reached
}

fn answers_and_the_bucket_are_exact(setup: Setup) {
    check_histories(&setup, false);
    check_histories(&setup, true);
}

fn check_histories(setup: &Setup, loses_tails: bool) {
    let cases = std::env::var("PROPTEST_CASES").map_or(CASES, |cases| cases.parse().unwrap());
    let mut totals = [0; 3];
    // The disk's threads vary each history, and loads of tails are rare. So it may take some more.
    for seed in 0..4 * cases {
        if seed >= cases && !totals.contains(&0) {
            break;
        }
        println!("seed {seed}, after {totals:?}");
        let reached = simulate(live(setup.clone(), seed, loses_tails));
        totals = std::array::from_fn(|at| totals[at] + reached[at]);
    }
    assert!(totals.iter().all(|&total| total > 0), "{totals:?}");
}

#[test]
fn answers_and_the_bucket_are_exact_with_inline_layers() {
    answers_and_the_bucket_are_exact(Setup::roomy());
}

#[test]
fn answers_and_the_bucket_are_exact_with_tiny_layers_in_a_slow_store() {
    let faults = Faults { latency: Duration::from_millis(100), ..Faults::default() };
    let setup = Setup { faults, ..Setup::roomy() }.without_inline_layers().without_disk();
    answers_and_the_bucket_are_exact(setup.layers_of(24 << 10));
}

#[test]
fn answers_and_the_bucket_are_exact_with_a_small_cache_and_appends_that_are_written_through() {
    answers_and_the_bucket_are_exact(Setup::roomy().without_inline_layers().with(|config| {
        config.cache_memory_bytes = 200 << 10;
        config.max_undurable_bytes = 70_000;
    }));
}

/// The retirement brings back tails that begin below the floor which the eviction has set.
#[test]
fn pages_are_cached_again_after_an_eviction_in_the_middle_of_a_retirement() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = Checked::create(&server, "a").await;
        checked.fill([0]).await;
        checked.flush().await;
        checked.check_at(checked.tip()).await;
        checked.touch([0, 0]).await;
        checked.flush().await;
        settle().await;

        let tail_bytes = server.host.usage().tail_bytes;
        checked.touch((1..2000).map(|group| 32 * group)).await;
        let evict_once_the_tails_grow = async {
            while server.host.usage().tail_bytes == tail_bytes {
                tokio::time::advance(Duration::from_millis(1)).await;
            }
            checked.tenant.evict().await;
        };
        tokio::join!(checked.flush(), evict_once_the_tails_grow);
        settle().await;
        checked.try_check(PageNo(0), checked.tip()).await.unwrap();
        assert!(checked.tenant.has_cached(checked.tip(), &[PageNo(0)]));
        checked.check_at(checked.tip()).await;
    });
}

/// A page with no neighbour costs the most, and without compaction no image frees its tail.
#[test]
fn the_tails_of_scattered_pages_stay_within_the_memory_and_leave_room_for_a_page_that_is_read() {
    const MEMORY_BYTES: u64 = 8 << 20;
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = Checked::create(&server, "a").await;
        server.host.fit_process(0, MEMORY_BYTES);
        let mut most_bytes = 0;
        for round in 0..80 {
            checked.touch((0..500).map(|number| (500 * round + number) << 20).chain([0])).await;
            checked.try_check(PageNo(0), checked.tip()).await.unwrap();
            checked.flush().await;
            settle().await;
            let usage = server.host.usage();
            most_bytes = most_bytes.max(usage.cache_memory_bytes + usage.hole_bytes);
            assert!(checked.tenant.has_cached(checked.tip(), &[PageNo(0)]));
        }
        assert!((MEMORY_BYTES / 2..=MEMORY_BYTES).contains(&most_bytes), "{most_bytes}");
        assert!(server.metric("shed_tails_total") > 0);
    });
}
