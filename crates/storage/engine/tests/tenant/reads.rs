//! Reads beside background work, and how much work one read takes.

use std::collections::BTreeSet;
use std::pin::pin;

use futures::{FutureExt, poll};
use tidewell_index::testing::{Kind, Logged};
use tidewell_layer::StratumKind;
use tidewell_types::{Entry, ErrorCode, Lsn, PAGE_BYTES, PageNo, TenantSettings};
use tokio::time::{Instant, sleep, timeout};

use crate::checked::{Checked, WAIT, read, refusal};
use crate::model::{any_change, delta};
use crate::server::{MINUTE, SECOND, Server, Setup, is_layer_read, settle, simulate};

#[test]
fn a_read_whose_page_stays_locked_leaves_its_thread_to_other_reads() {
    simulate(async {
        let server = Server::new(Setup::roomy());
        let mut checked = Checked::create(&server, "a").await;
        // Of so many leaves, some share no lock with the first.
        let pages = [0, 64, 128, 192, 256];
        checked.touch(pages).await;
        let (tenant, tip) = (checked.tenant.clone(), checked.tip());
        checked.check_at(tip).await;

        let held = tenant.hold_in_memory(PageNo(0));
        let mut waiting = pin!(read(&tenant, &[PageNo(0)], tip));
        assert!(timeout(SECOND, &mut waiting).await.is_err());
        let is_answered = |page| read(&tenant, &[PageNo(page)], tip).now_or_never().is_some();
        assert!(pages.into_iter().any(is_answered));
        drop(held);
        assert!(waiting.await.unwrap()[0] == checked.model.page(PageNo(0), tip));
    });
}

#[test]
fn a_read_ahead_of_the_log_waits_for_it_and_is_then_refused() {
    simulate(async {
        let server = Server::new(Setup::roomy());
        let mut checked = Checked::create(&server, "a").await;
        let (tenant, asked) = (checked.tenant.clone(), Instant::now());
        assert_eq!(refusal(read(&tenant, &[PageNo(0)], Lsn(5)).await), ErrorCode::NotYetIngested);
        assert!(asked.elapsed() >= MINUTE);

        let mut waiting = pin!(read(&tenant, &[PageNo(0)], Lsn(5)));
        assert!(poll!(&mut waiting).is_pending());
        checked.touch([0; 9]).await;
        assert!(waiting.await.unwrap()[0] == checked.model.page(PageNo(0), Lsn(5)));
    });
}

/// A tenant whose only layer is in the store alone.
async fn cold_tenant(server: &Server) -> Checked {
    let mut checked = Checked::create(server, "a").await;
    checked.fill(0..20).await;
    checked.flush().await;
    checked.tenant.evict().await;
    checked
}

#[test]
fn a_read_that_waits_for_a_silent_store_is_refused_after_ten_seconds_or_its_longer_wait() {
    for (wait, limit) in [(0, 10), (15, 15)] {
        simulate(async {
            let server = Server::new(Setup::manual().without_cache().without_disk());
            let checked = cold_tenant(&server).await;
            let _held = server.bucket.hold(is_layer_read);
            let (asked, mut page) = (Instant::now(), [0; PAGE_BYTES]);
            let mut pages = [(PageNo(7), &mut page, false)];
            let outcome = checked.tenant.read(checked.tip(), &mut pages, wait * SECOND).await;
            assert_eq!(refusal(outcome), ErrorCode::Unavailable);
            assert_eq!(asked.elapsed().as_secs(), limit);
        });
    }
}

#[test]
fn a_read_that_waits_for_a_silent_store_is_sent_on_when_its_tenant_is_detached() {
    simulate(async {
        let server = Server::new(Setup::manual().without_cache().without_disk());
        let checked = cold_tenant(&server).await;
        let _held = server.bucket.hold(is_layer_read);
        let mut waiting = pin!(read(&checked.tenant, &[PageNo(7)], checked.tip()));
        assert!(poll!(&mut waiting).is_pending());

        let (name, asked) = (&checked.tenant.namespace().tenant, Instant::now());
        server.host.detach(name, checked.tenant.generation()).await;
        assert_eq!(refusal(waiting.await), ErrorCode::Moved);
        assert!(asked.elapsed() <= 2 * SECOND);
    });
}

#[test]
fn the_last_page_can_be_read_at_the_last_position() {
    simulate(async {
        let server = Server::new(Setup::roomy());
        let mut checked = Checked::create(&server, "a").await;
        for lsn in [1, u64::MAX - 1, u64::MAX].map(Lsn) {
            let changes = checked.deltas([u64::MAX]).remove(0);
            checked.try_append_at(vec![Entry { lsn, changes }], WAIT).await.unwrap();
            checked.check_history().await;
            checked.compact().await;
        }
        checked.tenant.evict().await;
        checked.check_history().await;
    });
}

#[test]
fn a_paused_read_is_exact_after_its_layers_are_compacted_collected_and_swept() {
    simulate(async {
        let server = Server::new(Setup::manual().without_cache().without_disk());
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..20).await;
        checked.flush().await;
        settle().await;
        let (tenant, past) = (checked.tenant.clone(), checked.tip());
        let needed = tenant.layers()[0].layer.key();
        let mut paused = Box::pin(read(&tenant, &[PageNo(7)], past));
        assert!(poll!(&mut paused).is_pending());

        checked.fill(0..20).await;
        tenant.raise_horizon(checked.tip(), WAIT).await.unwrap();
        checked.compact().await;
        assert!(tenant.layers().iter().all(|layer| layer.kind == StratumKind::Image));
        sleep(MINUTE).await;
        tenant.sweep().await.unwrap();
        server.bucket.take_log();
        assert!(paused.await.unwrap()[0] == checked.model.page(PageNo(7), past));
        assert!(server.bucket.take_log().iter().any(|request| request.key == needed));

        settle().await;
        assert_eq!(server.bucket.orphans(), [""; 0], "they go once the read has ended");
    });
}

#[test]
fn every_page_at_every_position_of_random_layer_maps_agrees_with_brute_force() {
    for seed in 0..8 {
        simulate(async {
            let server = Server::new(Setup::manual().without_disk());
            let mut checked = Checked::create(&server, "a").await;
            let mut random = fastrand::Rng::with_seed(seed);
            for _ in 0..40 {
                // Strata are cut at different pages, and those 64 apart share a bit of a mask.
                let layer_bytes = Some(1 << random.u32(6..16));
                let settings = TenantSettings { layer_bytes, ..TenantSettings::default() };
                checked.tenant.configure(settings, None).await.unwrap();
                let entries = (0..random.usize(1..8)).map(|_| {
                    let page = PageNo(random.u64(..6) + 64 * random.u64(..4));
                    vec![(page, any_change(&mut random))]
                });
                checked.append(entries.collect()).await;
                match random.u8(..10) {
                    0 => checked.compact().await,
                    1 => server.host.pause_compaction(random.bool()),
                    2..8 => checked.flush().await,
                    _ => {}
                }
            }
            // Memory answers the first round, and the layers the second.
            for _ in 0..2 {
                for lsn in 0..=checked.tip().0 {
                    checked.check_at(Lsn(lsn)).await;
                }
                checked.flush().await;
                checked.tenant.evict().await;
            }
        });
    }
}

#[test]
fn reads_and_appends_go_on_while_a_collection_is_stuck() {
    for is_stuck in [Logged::is_index_put, |request: &Logged| request.kind == Kind::Delete] {
        simulate(async {
            let server = Server::new(Setup::manual());
            let mut checked = Checked::create(&server, "a").await;
            checked.touch(0..4).await;
            checked.compact().await;
            checked.tenant.raise_horizon(checked.tip(), WAIT).await.unwrap();
            let collection = server.bucket.hold(is_stuck);
            server.host.pause_compaction(false);
            collection.caught(1).await;

            checked.tenant.evict().await;
            checked.touch(0..4).await;
            checked.check_history().await;
        });
    }
}

#[test]
fn a_cold_read_among_a_thousand_layers_fetches_only_those_that_hold_its_page() {
    simulate(async {
        let server = Server::new(Setup::manual().layers_of(1).without_disk());
        let mut checked = Checked::create(&server, "a").await;
        for _ in 0..4 {
            checked.fill(0..250).await;
            checked.compact().await;
            checked.touch([7]).await;
        }
        checked.flush().await;
        assert!(checked.tenant.layers().len() > 1000);
        checked.tenant.evict().await;
        server.bucket.take_log();
        checked.try_check(PageNo(7), checked.tip()).await.unwrap();
        settle().await;
        let requests = server.bucket.take_log().into_iter();
        let requests: Vec<_> = requests.map(|it| it.key).collect();
        assert!(requests.len() <= 4, "more than a table and a block of each: {requests:?}");
        let fetched: BTreeSet<_> = requests.into_iter().collect();
        assert_eq!(fetched.len(), 2, "one delta and one image");
    });
}

#[test]
fn only_an_answer_from_the_store_makes_a_layer_corrupt_and_only_for_its_own_pages() {
    simulate(async {
        let server = Server::new(Setup::manual().layers_of(1));
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..6).await;
        checked.flush().await;
        checked.tenant.evict().await;
        let layers = checked.tenant.layers();
        let first_page = |layer: usize| *layers[layer].pages.start();
        let check = async |layer| checked.try_check(first_page(layer), checked.tip()).await;

        let silence = server.bucket.hold(is_layer_read);
        assert_eq!(refusal(check(0).await), ErrorCode::Unavailable);
        silence.release();
        check(0).await.unwrap();
        settle().await;
        checked.tenant.evict().await;
        let key = |layer: usize| layers[layer].layer.key();
        server.bucket.lose(&key(0));
        let mut damaged = server.bucket.object(&key(1)).unwrap().to_vec();
        damaged[100] ^= 1;
        server.bucket.plant(&key(1), damaged);
        assert_eq!(refusal(check(0).await), ErrorCode::Corrupt);
        assert_eq!(refusal(check(1).await), ErrorCode::Corrupt);
        check(2).await.unwrap();
        assert_eq!(refusal(checked.tenant.compact(WAIT).await), ErrorCode::Corrupt);

        checked.tenant.evict().await;
        for page in (0..6).map(PageNo) {
            // The flipped bit spoils one block, and not the rest of its layer.
            let is_spoilt = layers[0].pages.contains(&page) || page == first_page(1);
            let refused = checked.try_check(page, checked.tip()).await.err().map(|it| it.code);
            assert_eq!(refused, is_spoilt.then_some(ErrorCode::Corrupt), "page {page}");
        }
    });
}

/// Reads `page` at each of its changes, and asserts that no read
/// applied more than `bound` records, which must be a bound of the histogram.
async fn assert_records_within(bound: u32, server: &Server, checked: &Checked, page: PageNo) {
    let mut expected = checked.model.replay(page);
    for lsn in checked.model.positions(page) {
        assert!(read(&checked.tenant, &[page], lsn).await.unwrap()[0] == expected(lsn));
    }
    let reads = server.metric("read_records_count");
    assert!(reads > 100);
    assert_eq!(server.metric(&format!("read_records_bucket{{le=\"{bound}.0\"}}")), reads);
}

#[test]
fn a_read_of_a_hot_page_applies_at_most_128_records_at_any_position() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = Checked::create(&server, "a").await;
        for round in 1..=100 {
            checked.touch([7; 50]).await;
            sleep(SECOND / 100).await;
            // Some flushes hold long chains, and others only parts of one.
            if round % 20 == 10 || (40..60).contains(&round) {
                checked.flush().await;
            }
        }
        assert_records_within(128, &server, &checked, PageNo(7)).await;
    });
}

#[test]
fn a_hot_pages_chain_is_cut_by_the_time_that_its_append_is_answered() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = Checked::create(&server, "a").await;
        checked.fill([7]).await;
        // Nothing here waits, so no other job gets a turn.
        checked.touch([7; 1200]).await;
        assert_eq!(server.metric("inline_images_total"), 10);
        checked.check_history().await;
    });
}

/// A busy thread can take longer to resume a read than the store takes to send a whole layer.
#[test]
fn a_read_that_resumes_after_its_stampede_and_an_eviction_fetches_nothing_again() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..400).await;
        checked.flush().await;
        settle().await;
        checked.tenant.evict().await;
        server.bucket.take_log();

        let check = |page| checked.try_check(PageNo(page), checked.tip());
        let mut late = Box::pin(check(399));
        assert!(poll!(&mut late).is_pending());
        futures::future::try_join_all((0..100).map(|reader| check(reader * 37 % 399)))
            .await
            .unwrap();
        settle().await;
        checked.tenant.evict().await;
        late.await.unwrap();
        // One request is for the table, and one for all the blocks.
        assert_eq!(server.bucket.take_log().into_iter().filter(is_layer_read).count(), 2);

        settle().await;
        assert_eq!(server.local_files().len(), 0, "the eviction was forgotten");
    });
}

#[test]
fn a_read_of_a_page_that_trickles_applies_at_most_128_records_at_any_position() {
    // A large tenant gets merges where a small one gets images.
    // Chains in an inline run are cut only when that is merged or has been quiet for a moment.
    let cases = [(false, false, 128), (true, true, 128), (true, false, 256)];
    for (pages, (is_inline, is_quiet, bound)) in itertools::iproduct!([0, 400], cases) {
        simulate(async {
            let setup = Setup::roomy().without_disk();
            let server = Server::new(if is_inline { setup } else { setup.without_inline_layers() });
            let mut checked = Checked::create(&server, "a").await;
            checked.fill(0..=pages).await;
            checked.compact().await;
            for _ in 0..700 {
                checked.touch([7; 3]).await;
                checked.flush().await;
                sleep(SECOND / 10).await;
            }
            if is_quiet {
                settle().await;
            }
            assert_records_within(bound, &server, &checked, PageNo(7)).await;
        });
    }
}

#[test]
fn a_read_after_one_entry_with_thousands_of_changes_to_its_page_applies_few_records() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = Checked::create(&server, "a").await;
        let changes = (0..5000).map(|_| (PageNo(7), delta(&mut checked.random))).collect();
        checked.append(vec![changes]).await;
        checked.flush().await;
        checked.tenant.evict().await;
        assert_records_within(128, &server, &checked, PageNo(7)).await;
    });
}
