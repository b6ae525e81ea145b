//! Tails spare misses, cuts and image jobs their deltas, and change no answer.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use futures::poll;
use tidewell_types::{Change, Lsn, PageNo};

use crate::checked::{Checked, WAIT, read};
use crate::compaction::depth;
use crate::model::{any_change, delta};
use crate::server::{Server, Setup, is_layer_read, settle, simulate};
use crate::timed_disk::TimedDisk;

/// The log changes these pages. They stay out of the page cache until a test reads them.
const CHANGED: Range<u64> = 0..64;
/// Reads of these pages are the misses that make a tenant keep tails.
const UNCHANGED: Range<u64> = 64..256;

/// A tenant with one image stratum, on a server with no disk, so that the bucket's log shows every
/// read of a file. Pages are read in falling order, which starts no readahead.
struct Missing {
    server: Server,
    checked: Checked,
    unread: Range<u64>,
}

impl Missing {
    async fn new() -> Missing {
        let server = Server::new(Setup::manual().without_disk());
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..UNCHANGED.end).await;
        checked.compact().await;
        settle().await;
        checked.tenant.evict().await;
        Missing { server, checked, unread: UNCHANGED }
    }

    /// Misses so often that the next memtable's records join the tails.
    async fn miss(&mut self) {
        for page in self.unread.by_ref().rev().take(8) {
            self.checked.try_check(PageNo(page), self.checked.tip()).await.unwrap();
        }
    }

    /// Changes every page twice, and lets that log leave memory.
    async fn add_delta(&mut self) {
        self.checked.touch(CHANGED.chain(CHANGED)).await;
        self.checked.flush().await;
        settle().await;
        assert_eq!(self.server.host.usage().log_memory_bytes, 0);
    }

    async fn add_cached_deltas(&mut self, count: usize) {
        for _ in 0..count {
            self.miss().await;
            self.add_delta().await;
        }
    }

    /// Checks the changed pages at `lsn`, and returns the layers that this read from the store.
    async fn layers_read_at(&self, lsn: Lsn) -> BTreeSet<String> {
        self.server.bucket.take_log();
        for page in CHANGED.rev() {
            self.checked.try_check(PageNo(page), lsn).await.unwrap();
        }
        self.server.bucket.take_log().into_iter().filter(is_layer_read).map(|it| it.key).collect()
    }

    fn hits(&self) -> u64 {
        self.server.metric("tail_reads_total")
    }
}

#[test]
fn a_miss_at_the_tip_reads_only_its_base_while_log_arrives() {
    simulate(async {
        let mut tenant = Missing::new().await;
        let image = tenant.layers_read_at(tenant.checked.tip()).await;
        assert_eq!(image.len(), 1);
        tenant.checked.tenant.evict().await;
        tenant.add_cached_deltas(10).await;
        tenant.checked.touch(CHANGED).await;
        assert_eq!(tenant.layers_read_at(tenant.checked.tip()).await, image);
        assert_eq!(tenant.hits(), CHANGED.end);
    });
}

#[test]
fn a_tenant_that_is_not_read_keeps_no_tails() {
    simulate(async {
        let mut tenant = Missing::new().await;
        for _ in 0..3 {
            tenant.add_delta().await;
        }
        assert_eq!(tenant.server.host.usage().tail_bytes, 0);
        assert_eq!(tenant.layers_read_at(tenant.checked.tip()).await.len(), 4);
    });
}

#[test]
fn tails_lack_no_change_when_the_misses_stop_and_begin_again() {
    let mut hits = Vec::new();
    for (quiet_deltas, later_deltas) in (0..8).flat_map(|quiet| [(quiet, 0), (quiet, 2)]) {
        simulate(async {
            let mut tenant = Missing::new().await;
            tenant.add_cached_deltas(2).await;
            for _ in 0..quiet_deltas {
                tenant.add_delta().await;
            }
            tenant.add_cached_deltas(later_deltas).await;
            tenant.layers_read_at(tenant.checked.tip()).await;
            hits.extend((later_deltas == 0).then(|| tenant.hits() > 0));
        });
    }
    assert_eq!(hits, [true; 8]);
}

#[test]
fn a_read_behind_the_tip_takes_only_the_tails_up_to_its_position() {
    simulate(async {
        let mut tenant = Missing::new().await;
        tenant.add_cached_deltas(2).await;
        tenant.checked.fill(CHANGED.step_by(3)).await;
        tenant.add_cached_deltas(3).await;
        // A page that is built below the tip may be cached, and its later reads then use its tail too.
        for lsn in (0..tenant.checked.tip().0).step_by(7) {
            tenant.layers_read_at(Lsn(lsn)).await;
        }
        let reads = tenant.hits() + tenant.server.metric("page_cache_hits_total");
        assert!(reads > 1000, "{reads}");
    });
}

#[test]
fn tails_that_begin_below_the_horizon_or_below_an_image_give_exact_pages() {
    for (deltas_above_the_horizon, compacts) in [(0, false), (0, true), (2, false), (2, true)] {
        for later_deltas in [0, 2] {
            simulate(async {
                let mut tenant = Missing::new().await;
                tenant.add_cached_deltas(3).await;
                let horizon = Lsn(tenant.checked.tip().0 - 20);
                tenant.add_cached_deltas(deltas_above_the_horizon).await;
                tenant.checked.tenant.raise_horizon(horizon, WAIT).await.unwrap();
                if compacts {
                    tenant.checked.compact().await;
                }
                tenant.add_cached_deltas(later_deltas).await;
                tenant.layers_read_at(horizon).await;
                tenant.layers_read_at(tenant.checked.tip()).await;
                assert_eq!(tenant.hits() > 0, !compacts || later_deltas > 0);
            });
        }
    }
}

/// The read keeps its view, in which the newest image is older than the one that the items now rest on.
#[test]
fn a_read_that_began_before_a_compaction_and_several_retirements_is_exact() {
    simulate(async {
        let mut tenant = Missing::new().await;
        tenant.add_cached_deltas(2).await;
        tenant.checked.touch(CHANGED).await;
        let (handle, lsn) = (tenant.checked.tenant.clone(), tenant.checked.tip());
        let mut contents = [0xa5; _];
        let mut pages = [(PageNo(7), &mut contents, false)];
        let unfinished =
            handle.begin_read(lsn, &mut pages, &mut []).unwrap().expect("it is a miss");
        let mut waiting = Box::pin(read(&handle, &[PageNo(8)], lsn));
        assert!(poll!(&mut waiting).is_pending());

        for compacts in [false, true, false] {
            tenant.miss().await;
            tenant.checked.touch(CHANGED).await;
            tenant.checked.flush().await;
            if compacts {
                tenant.checked.compact().await;
            }
            settle().await;
        }
        handle.finish_read(unfinished, &mut pages, &mut [], WAIT).await.unwrap();
        assert!(contents[..] == tenant.checked.model.page(PageNo(7), lsn));
        assert!(waiting.await.unwrap()[0] == tenant.checked.model.page(PageNo(8), lsn));
        tenant.layers_read_at(tenant.checked.tip()).await;
    });
}

#[test]
fn a_tenant_that_comes_back_uses_no_records_from_before_it_left() {
    simulate(async {
        let mut tenant = Missing::new().await;
        tenant.add_cached_deltas(2).await;
        let neighbour = tenant.server.neighbour();
        tenant.checked.reattach(&neighbour).await;
        tenant.checked.touch(CHANGED).await;
        tenant.checked.flush().await;
        tenant.checked.reattach(&tenant.server).await;
        tenant.add_cached_deltas(2).await;
        tenant.layers_read_at(tenant.checked.tip()).await;
        assert_eq!(tenant.hits(), CHANGED.end);
    });
}

/// A tenant that has just been attached, with six deltas above its images.
async fn inheriting() -> Missing {
    let mut tenant = Missing::new().await;
    tenant.add_cached_deltas(6).await;
    tenant.checked.reattach(&tenant.server).await;
    tenant
}

/// Reads `pages` at the tip, and tells how often tails have been loaded.
async fn loads_after_reading(tenant: &Missing, pages: Range<u64>) -> u64 {
    for page in pages.rev() {
        tenant.checked.try_check(PageNo(page), tenant.checked.tip()).await.unwrap();
    }
    settle().await;
    tenant.server.metric("loaded_tails_total")
}

#[test]
fn a_new_owner_loads_tails_once_its_reads_have_cost_as_much_and_makes_images_from_them() {
    simulate(async {
        let mut tenant = inheriting().await;
        assert_eq!(loads_after_reading(&tenant, 62..64).await, 0);
        tenant.add_cached_deltas(1).await;
        assert_eq!(loads_after_reading(&tenant, 40..62).await, 1);
        let tip = tenant.checked.tip();
        assert!(tenant.checked.tenant.has_cached(tip, &[PageNo(63)]), "a cached page was lost");

        let trace = tenant.checked.tenant.trace(tip, PageNo(5), &mut [0; _], WAIT).await.unwrap();
        assert_eq!(trace.contributions.len(), 2, "a base and a tail");
        tenant.checked.check_at(tip).await;
        add_large_deltas(&mut tenant).await;
        make_images(&tenant).await;
        assert_eq!(tenant.server.metric("images_from_tails_total"), 1);
        tenant.checked.tenant.evict().await;
        tenant.checked.check_history().await;
    });
}

/// The first read has no tail for its last page, so the base that the second has cached is of no use to it.
#[test]
fn a_read_that_began_before_tails_were_loaded_takes_no_base_from_below_its_own_tails() {
    simulate(async {
        let mut tenant = inheriting().await;
        tenant.checked.touch([100; 100]).await;
        let (handle, tip) = (tenant.checked.tenant.clone(), tenant.checked.tip());
        tenant.checked.try_check(PageNo(100), tip).await.unwrap();
        let mut buffers = vec![[0xa5; _]; 40];
        let mut pages = Vec::from_iter(buffers.iter_mut().map(|out| (PageNo(100), out, false)));
        pages[39].0 = PageNo(5);
        // Its time slice ends before it has looked for that page.
        let unfinished = handle.begin_read(tip, &mut pages, &mut []).unwrap().unwrap();

        assert_eq!(loads_after_reading(&tenant, 30..64).await, 1);
        tenant.checked.try_check(PageNo(5), tip).await.unwrap();
        handle.finish_read(unfinished, &mut pages, &mut [], WAIT).await.unwrap();
        assert!(buffers[39][..] == tenant.checked.model.page(PageNo(5), tip));
    });
}

#[test]
fn a_slow_read_from_before_tails_were_loaded_caches_no_stale_page_after_later_images() {
    simulate(async {
        let mut tenant = inheriting().await;
        let (handle, before) = (tenant.checked.tenant.clone(), tenant.checked.tip());
        let mut contents = [0xa5; _];
        let mut pages = [(PageNo(5), &mut contents, false)];
        let unfinished = handle.begin_read(before, &mut pages, &mut []).unwrap().unwrap();
        assert_eq!(loads_after_reading(&tenant, 30..64).await, 1);
        tenant.add_delta().await;
        tenant.checked.compact().await;
        settle().await;
        handle.finish_read(unfinished, &mut pages, &mut [], WAIT).await.unwrap();
        tenant.checked.check_at(tenant.checked.tip()).await;
    });
}

/// Items are evicted, outgrow their limit, and meet bases, long records and chains that are cut.
#[test]
fn every_read_is_exact_with_a_cache_far_smaller_than_the_pages() {
    const PAGES: u64 = 200;
    for (seed, cache_bytes) in [(1, 100 << 10), (2, 200 << 10), (3, 500 << 10)] {
        simulate(async {
            let setup = Setup::roomy().with(|config| config.cache_memory_bytes = cache_bytes);
            let wrap_files = |files| TimedDisk::wrap(files, Duration::ZERO);
            let server = Server::new(Setup { wrap_files, ..setup.layers_of(256 << 10) });
            let mut checked = Checked::create(&server, "a").await;
            let mut random = fastrand::Rng::with_seed(seed);
            checked.fill((0..PAGES).filter(|page| page % 10 != 0)).await;
            for _ in 0..80 {
                let mut change = || match (PageNo(random.u64(..PAGES)), random.u8(..100)) {
                    (page, 0) => {
                        (page, Change::Shift { offset: 9, data: vec![page.0 as u8; 3000] })
                    }
                    (page, 1..10) => (page, any_change(&mut random)),
                    (page, 10..40) => (PageNo(page.0 % 2), delta(&mut random)),
                    (page, _) => (page, delta(&mut random)),
                };
                checked.append(Vec::from_iter((0..60).map(|_| vec![change(), change()]))).await;
                let Lsn(tip) = checked.tip();
                let horizon = checked.tenant.progress().horizon.0;
                for behind in [0, 0, 50, 1000].repeat(10) {
                    let lsn = Lsn(tip.saturating_sub(random.u64(..=behind)).max(horizon));
                    checked.try_check(PageNo(random.u64(..PAGES)), lsn).await.unwrap();
                }
                match random.u8(..24) {
                    0 => checked.tenant.evict().await,
                    1 => checked.compact().await,
                    2 => checked.tenant.raise_horizon(Lsn(tip - 30), WAIT).await.unwrap(),
                    3..8 => checked.flush().await,
                    8..12 => {}
                    _ => drop((checked.flush().await, settle().await)),
                }
            }
            checked.check_at(checked.tip()).await;
            let hits = server.metric("tail_reads_total");
            assert!(hits > 500, "{hits}");
            assert_eq!(server.metric("wrong_cached_pages_total"), 0);
        });
    }
}

/// Lets the tenant's next images be made, and returns how many requests that sent for layers.
async fn make_images(tenant: &Missing) -> usize {
    tenant.server.bucket.take_log();
    tenant.server.host.pause_compaction(false);
    settle().await;
    tenant.server.host.pause_compaction(true);
    assert_eq!(depth(&tenant.checked), 0);
    tenant.server.bucket.take_log().into_iter().filter(is_layer_read).count()
}

/// Six deltas that outweigh half of the images. Some of the changed pages get new bases.
async fn add_large_deltas(tenant: &mut Missing) {
    for round in 0..6 {
        tenant.checked.fill(40 + 30 * round..70 + 30 * round).await;
        tenant.add_delta().await;
    }
}

#[test]
fn cuts_and_images_of_cached_pages_read_no_layer() {
    simulate(async {
        let mut tenant = Missing::new().await;
        tenant.checked.check_at(tenant.checked.tip()).await;
        for round in 1..=3 {
            tenant.server.bucket.take_log();
            tenant.checked.touch([round; 120]).await;
            assert_eq!(tenant.server.metric("inline_images_total"), round);
            add_large_deltas(&mut tenant).await;
            assert!(!tenant.server.bucket.take_log().iter().any(is_layer_read));
            // Only the merges of the past that follow the images need the layers.
            let reads = tenant.server.bucket.hold(is_layer_read);
            make_images(&tenant).await;
            reads.release();
            settle().await;
            assert_eq!(tenant.server.metric("images_from_tails_total"), round);
        }
        tenant.checked.tenant.evict().await;
        tenant.checked.check_history().await;
    });
}

#[test]
fn images_from_tails_read_the_bases_that_are_not_cached() {
    for first_cached in [1, 40] {
        simulate(async {
            let mut tenant = Missing::new().await;
            let pages = Vec::from_iter((first_cached..UNCHANGED.end).map(PageNo));
            read(&tenant.checked.tenant, &pages, tenant.checked.tip()).await.unwrap();
            add_large_deltas(&mut tenant).await;
            assert!(make_images(&tenant).await > 0);
            assert_eq!(tenant.server.metric("images_from_tails_total"), 1);
            // Many missing bases are scanned, and not read one by one.
            assert_eq!(tenant.server.metric("image_base_reads_total"), first_cached % 40);
            tenant.checked.tenant.evict().await;
            tenant.checked.check_at(tenant.checked.tip()).await;
        });
    }
}

#[test]
fn a_page_that_a_reader_has_miscalculated_does_not_reach_images_from_tails() {
    simulate(async {
        let mut tenant = inheriting().await;
        // This page comes from several layers, so its reader caches the finished page.
        let wrong = PageNo(5);
        tenant.server.redo.miscalculate(true);
        read(&tenant.checked.tenant, &[wrong], tenant.checked.tip()).await.unwrap();
        tenant.server.redo.miscalculate(false);
        assert_eq!(loads_after_reading(&tenant, 40..64).await, 1);
        tenant.checked.append(vec![vec![(wrong, Change::Add { offset: 800, value: 1 })]; 60]).await;
        add_large_deltas(&mut tenant).await;
        let tip = tenant.checked.tip();
        let found = read(&tenant.checked.tenant, &[wrong], tip).await.unwrap();
        assert!(found[0] != tenant.checked.model.page(wrong, tip), "no wrong page was cached");

        make_images(&tenant).await;
        assert_eq!(tenant.server.metric("images_from_tails_total"), 1);
        tenant.checked.tenant.evict().await;
        tenant.checked.check_at(tip).await;
    });
}

#[test]
fn a_stale_base_that_a_slow_read_has_cached_reaches_no_answer_cut_or_image() {
    for (later_records, is_replaced) in [(1, false), (1, true), (120, false), (120, true)] {
        simulate(async {
            let mut tenant = Missing::new().await;
            let (handle, before) = (tenant.checked.tenant.clone(), tenant.checked.tip());
            let mut slow = Box::pin(read(&handle, &[PageNo(0)], before));
            assert!(poll!(&mut slow).is_pending());
            read(&handle, &Vec::from_iter((1..UNCHANGED.end).map(PageNo)), before).await.unwrap();
            if is_replaced {
                tenant.checked.fill([0]).await;
            }
            add_large_deltas(&mut tenant).await;
            assert!(slow.await.unwrap()[0] == tenant.checked.model.page(PageNo(0), before));
            // The table takes an old base only if it still has all the records above that.
            assert_eq!(handle.has_cached(before, &[PageNo(0)]), !is_replaced);

            tenant.checked.touch(vec![0; later_records]).await;
            tenant.add_delta().await;
            make_images(&tenant).await;
            assert_eq!(tenant.server.metric("images_from_tails_total"), 1);
            tenant.checked.check_at(tenant.checked.tip()).await;
            handle.evict().await;
            tenant.checked.check_at(tenant.checked.tip()).await;
            tenant.checked.check_history().await;
        });
    }
}
