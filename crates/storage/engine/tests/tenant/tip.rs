//! Materialized pages that are kept in memory spare reads their files, and change no answer.

use std::sync::Arc;

use fastrand::Rng;
use futures::poll;
use tidewell_engine::Tenant;
use tidewell_types::{Change, Entry, ErrorCode, Lsn, PAGE_BYTES, PageNo};
use tokio::task::{JoinSet, yield_now};
use tokio::time::sleep;

use crate::checked::{Checked, WAIT, read, refusal};
use crate::model::{Model, any_change, delta};
use crate::server::{SECOND, Server, Setup, is_layer_read, settle, simulate};

/// With no disk, a read that needs a file shows in the bucket's log.
fn diskless() -> Server {
    Server::new(Setup::manual().without_disk())
}

/// Flushes, and lets the flushed layers leave memory.
async fn retire(server: &Server, checked: &Checked) {
    checked.flush().await;
    settle().await;
    assert_eq!(server.host.usage().log_memory_bytes, 0);
}

async fn layer_reads_at_tip(server: &Server, checked: &Checked) -> usize {
    server.bucket.take_log();
    checked.check_at(checked.tip()).await;
    server.bucket.take_log().into_iter().filter(is_layer_read).count()
}

#[test]
fn a_kept_page_needs_no_file_after_changes_and_a_compaction_until_it_is_evicted() {
    simulate(async {
        let server = diskless();
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..200).await;
        checked.check_at(checked.tip()).await;
        // Few changes are noted beside a page, and many are applied to it.
        for changes in [1, 2, 60] {
            checked.touch((0..200).flat_map(|page| vec![page; changes])).await;
            checked.tenant.raise_horizon(checked.tip(), WAIT).await.unwrap();
            checked.compact().await;
            retire(&server, &checked).await;
            assert_eq!(layer_reads_at_tip(&server, &checked).await, 0);
        }
        checked.tenant.evict().await;
        assert!(layer_reads_at_tip(&server, &checked).await > 0);
    });
}

#[test]
fn a_slow_read_leaves_no_page_that_lacks_what_retired_meanwhile() {
    for evicts in [false, true] {
        simulate(async {
            let server = diskless();
            let mut checked = Checked::create(&server, "a").await;
            checked.fill([7]).await;
            retire(&server, &checked).await;
            checked.tenant.evict().await;
            let (tenant, past) = (checked.tenant.clone(), checked.tip());
            let mut slow = Box::pin(read(&tenant, &[PageNo(7)], past));
            assert!(poll!(&mut slow).is_pending());

            checked.touch([7]).await;
            if evicts {
                checked.tenant.evict().await;
            }
            retire(&server, &checked).await;
            assert!(slow.await.unwrap()[0] == checked.model.page(PageNo(7), past));
            checked.check_at(checked.tip()).await;
        });
    }
}

#[test]
fn a_read_behind_the_tip_neither_sees_a_later_kept_page_nor_puts_an_earlier_one_in_its_place() {
    simulate(async {
        let server = diskless();
        let mut checked = Checked::create(&server, "a").await;
        for round in 0..6 {
            checked.touch([0, 1, 0]).await;
            checked.check_at(checked.tip()).await;
            match round % 3 {
                0 => {}
                1 => checked.flush().await,
                _ => retire(&server, &checked).await,
            }
            for lsn in (0..=checked.tip().0).rev() {
                checked.check_at(Lsn(lsn)).await;
                checked.check_at(checked.tip()).await;
            }
        }
    });
}

#[test]
fn a_cut_leaves_a_kept_page_where_a_reader_that_is_a_little_behind_can_use_it() {
    simulate(async {
        let server = diskless();
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..200).await;
        checked.check_at(checked.tip()).await;
        retire(&server, &checked).await;
        checked.touch([7; 5]).await;
        let behind = checked.tip();
        checked.touch([7; 150]).await;
        // The cut needs the page's base, which is in a file.
        sleep(SECOND / 10).await;
        assert_eq!(server.metric("inline_images_total"), 1);
        assert!(checked.tenant.has_cached(behind, &[PageNo(7)]));

        server.bucket.take_log();
        checked.try_check(PageNo(7), behind).await.unwrap();
        assert_eq!(server.bucket.take_log().into_iter().filter(is_layer_read).count(), 0);
        checked.check_history().await;
    });
}

#[test]
fn a_kept_page_is_refused_below_the_horizon() {
    simulate(async {
        let server = diskless();
        let mut checked = Checked::create(&server, "a").await;
        checked.fill([0]).await;
        let past = checked.tip();
        checked.check_at(past).await;
        checked.touch([1]).await;
        checked.tenant.raise_horizon(checked.tip(), WAIT).await.unwrap();
        assert_eq!(refusal(checked.try_check(PageNo(0), past).await), ErrorCode::BelowHorizon);
    });
}

#[test]
fn a_kept_page_gets_each_of_several_changes_at_one_position_once() {
    // From one change to more than are noted beside a page, and than a chain may have.
    for changes in [1, 2, 13, 50, 111, 112, 113, 300] {
        simulate(async {
            let server = diskless();
            let mut checked = Checked::create(&server, "a").await;
            for round in 0..8 {
                let entry = (0..changes).map(|_| (PageNo(7), delta(&mut checked.random))).collect();
                checked.append(vec![entry]).await;
                if round % 4 < 2 {
                    checked.check_at(checked.tip()).await;
                }
                if round % 2 == 1 {
                    retire(&server, &checked).await;
                    checked.check_at(checked.tip()).await;
                }
            }
            checked.check_history().await;
        });
    }
}

#[test]
fn a_page_that_is_unwritten_or_becomes_zeros_is_exact_before_and_after_images_leave_it_out() {
    for evicts in [false, true] {
        simulate(async {
            let server = diskless();
            let mut checked = Checked::create(&server, "a").await;
            checked.try_check(PageNo(7), Lsn(0)).await.unwrap();
            for _ in 0..2 {
                let zeros = vec![vec![(PageNo(7), Change::Image { data: vec![0; PAGE_BYTES] })]];
                for entries in [checked.deltas([7; 3]), zeros] {
                    checked.append(entries).await;
                    checked.compact().await;
                    if evicts {
                        checked.tenant.evict().await;
                    }
                    checked.check_at(checked.tip()).await;
                    retire(&server, &checked).await;
                    checked.check_history().await;
                }
            }
        });
    }
}

#[test]
fn no_page_that_one_attachment_kept_is_seen_by_the_next_on_the_same_server() {
    simulate(async {
        let server = diskless();
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..4).await;
        retire(&server, &checked).await;
        checked.touch(0..4).await;
        checked.check_at(checked.tip()).await;

        // That log was not durable, and is now written differently.
        checked.reattach(&server).await;
        checked.touch([9; 20]).await;
        checked.check_at(checked.tip()).await;
        checked.check_history().await;
    });
}

const END: u64 = 6000;
const PAGES: u64 = 150;
/// Entries between flushes. They touch more pages than retire in one turn.
const STRETCH: u64 = 60;

/// Reads at the tip, and as far behind it as the layers that are retiring.
async fn keep_reading(tenant: Tenant, model: Arc<Model>, mut random: Rng) {
    while tenant.progress().durable.lsn.0 < END {
        let behind = if random.bool() { 0 } else { random.u64(..7 * STRETCH) };
        let lsn = Lsn(tenant.progress().ingested.lsn.0.saturating_sub(behind));
        let pages = [0, random.u64(..PAGES), random.u64(..PAGES)].map(PageNo);
        let found = read(&tenant, &pages, lsn).await.unwrap();
        assert!(found == pages.map(|page| model.page(page, lsn)), "{pages:?} at {lsn}");
        yield_now().await;
    }
}

async fn read_while_layers_retire(cache_memory_bytes: u64) {
    let server = Server::new(Setup::roomy().with(|it| it.cache_memory_bytes = cache_memory_bytes));
    let mut checked = Checked::create(&server, "a").await;
    let (mut random, mut model) = (Rng::with_seed(1), Model::default());
    // Page 0 changes in every entry and never gets an image, so its chain is cut again and again.
    let entry = |lsn| {
        let changes = vec![
            (PageNo(0), delta(&mut random)),
            (PageNo(random.u64(..PAGES)), delta(&mut random)),
            (PageNo(random.u64(1..PAGES)), any_change(&mut random)),
        ];
        Entry { lsn: Lsn(lsn), changes }
    };
    let log: Vec<_> = (1..=END).map(entry).collect();
    log.iter().for_each(|entry| model.push(entry.clone()));
    let (model, mut readers) = (Arc::new(model), JoinSet::new());
    for seed in 0..4 {
        readers.spawn(keep_reading(checked.tenant.clone(), model.clone(), Rng::with_seed(seed)));
    }
    for stretch in log.chunks(STRETCH as usize) {
        for entries in stretch.chunks(10) {
            checked.try_append_at(entries.to_vec(), WAIT).await.unwrap();
            checked.try_check(PageNo(random.u64(..PAGES)), checked.tip()).await.unwrap();
        }
        checked.flush().await;
        match random.u8(..16) {
            0 => checked.tenant.evict().await,
            1 => checked.compact().await,
            2..6 => checked.check_at(checked.tip()).await,
            _ => {}
        }
    }
    readers.join_all().await;
    checked.check_at(checked.tip()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn reads_near_the_tip_are_exact_while_layers_retire_on_other_threads() {
    read_while_layers_retire(16 << 20).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn reads_near_the_tip_are_exact_while_layers_retire_and_pages_push_each_other_out() {
    read_while_layers_retire(600 << 10).await;
}
