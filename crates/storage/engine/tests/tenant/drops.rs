//! Dropped pages read as zeros at once, and their bytes leave the bucket when the horizon passes.
//! `random.rs` mixes drops with everything else.

mod branch;
mod full;
mod repeated;

use std::time::Duration;

use tidewell_index::testing::Faults;
use tidewell_types::{
    Change, Entry, ErrorCode, Lsn, PAGE_BYTES, PageNo, Part, Retention, TenantSettings,
};
use tokio::time::{Instant, sleep};

use crate::checked::{Checked, WAIT, read, refusal};
use crate::server::{HOUR, MINUTE, Server, Setup, is_layer_read, is_layer_write, simulate};

fn drop_of(first: u64, last: u64) -> (PageNo, Change<Vec<u8>>) {
    (PageNo(first), Change::Drop { last_page: PageNo(last) })
}

fn add_to(page: u64) -> (PageNo, Change<Vec<u8>>) {
    (PageNo(page), Change::Add { offset: 0, value: 1 })
}

fn last_dropped_pages(checked: &Checked) -> u64 {
    checked.tenant.index().map().iter().next_back().unwrap().dropped_pages()
}

#[test]
fn a_drop_hides_images_deltas_cached_bases_tails_and_the_memtable_and_later_records_apply_to_zeros()
{
    simulate(async {
        let mut server = Server::new(Setup::roomy().layers_of(40 << 10));
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..30).await;
        checked.compact().await;
        for (first, last) in [(5, 34), (0, 0), (20, u64::MAX)] {
            checked.check_at(checked.tip()).await;
            checked.touch(25..33).await;
            checked.flush().await;
            checked.touch(31..40).await;
            checked.check_at(checked.tip()).await;
            checked.append(vec![vec![add_to(21), drop_of(first, last), add_to(22)]]).await;
            checked.check_at(checked.tip()).await;
            // These chains are long enough to be cut.
            checked.touch([6, 26, 34].repeat(130)).await;
            checked.check_at(checked.tip()).await;
        }
        checked.compact().await;
        checked.check_history().await;
        server.wipe();
        checked.reattach(&server).await;
        checked.check_history().await;
    });
}

#[test]
fn a_drop_takes_one_put_and_leaves_the_other_pages_in_the_cache() {
    simulate(async {
        let latency = Duration::from_millis(20);
        let setup = Setup::manual().without_disk();
        let mut server =
            Server::new(Setup { faults: Faults { latency, ..Faults::default() }, ..setup });
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..640).await;
        checked.check_at(checked.tip()).await;
        checked.touch(0..640).await;
        checked.flush().await;
        checked.check_at(checked.tip()).await;

        let (began, _uploads) = (Instant::now(), server.bucket.hold(is_layer_write));
        checked.append(vec![vec![add_to(3), drop_of(130, 250), drop_of(600, 9000)]]).await;
        assert!(began.elapsed() < 2 * latency, "it took {:?}", began.elapsed());
        let (hits, downloads) =
            (server.metric("page_cache_hits_total"), server.bucket.hold(is_layer_read));
        for page in (64..128).chain(256..576) {
            checked.try_check(PageNo(page), checked.tip()).await.unwrap();
        }
        assert_eq!(server.metric("page_cache_hits_total"), hits + 384);
        downloads.release();
        checked.check_at(checked.tip()).await;
        server.wipe();
        checked.reattach(&server).await;
        checked.check_at(checked.tip()).await;
    });
}

#[test]
fn a_drop_downloads_nothing_that_an_earlier_one_has_written() {
    simulate(async {
        let server = Server::new(Setup::manual().without_inline_layers());
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..20).await;
        let _downloads = server.bucket.hold(is_layer_read);
        for first in [10, 5, 0] {
            checked.append(vec![vec![drop_of(first, 30)]]).await;
            checked.check_at(checked.tip()).await;
        }
    });
}

#[test]
fn the_dropped_bytes_of_an_idle_tenant_are_freed_when_the_horizon_passes_even_by_a_later_owner() {
    for (kept_pages, later_flushes) in [(1, 0), (290, 0), (290, 30)] {
        simulate(async {
            let mut server = Server::new(Setup::roomy().layers_of(256 << 10));
            let mut checked = Checked::create(&server, "a").await;
            let settings = TenantSettings {
                layer_bytes: None,
                retention: Retention::Seconds(600),
                ..Default::default()
            };
            checked.tenant.configure(settings, None).await.unwrap();
            checked.fill(0..300).await;
            checked.compact().await;
            checked.append(vec![vec![drop_of(kept_pages, u64::MAX)]]).await;
            for _ in 0..later_flushes {
                checked.touch([0; 8]).await;
                checked.flush().await;
            }
            server.wipe();
            checked.reattach(&server).await;
            checked.check_history().await;
            sleep(HOUR).await;
            let stored_pages = checked.tenant.index().map().bytes() / PAGE_BYTES as u64;
            assert!(stored_pages <= kept_pages + 2, "{stored_pages} pages for {kept_pages}");
            checked.check_history().await;
            server.assert_bucket_is_tidy().await;
        });
    }
}

#[test]
fn each_of_very_many_pages_gets_zeros_once_however_many_drops_overlap() {
    simulate(async {
        let server = Server::new(Setup::manual().layers_of(64 << 10));
        let mut checked = Checked::create(&server, "a").await;
        for step in [2, 3] {
            checked.append(vec![(0..60_000).step_by(step).map(add_to).collect()]).await;
            checked.flush().await;
        }
        let drops = (0..5000).map(|at| drop_of(6 + at % 100, 59_993 - at));
        checked.append(vec![drops.collect()]).await;
        assert_eq!(last_dropped_pages(&checked), 40_000 - 8);
        checked.check_at(checked.tip()).await;
    });
}

#[test]
fn a_drop_that_ends_before_it_begins_or_that_reaches_into_the_next_part_is_invalid() {
    simulate(async {
        let server = Server::new(Setup::roomy());
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..12).await;
        let (previous, lsn) = (checked.end(), Lsn(1000));
        let encode = |change| {
            let mut encoded = Vec::new();
            Entry { lsn, changes: vec![change] }.encode(&mut encoded).map(|()| encoded)
        };
        assert_eq!(refusal(encode(drop_of(3, 2))), ErrorCode::Invalid);
        let first = encode(drop_of(3, 9)).unwrap();
        let reversed = [&first[..first.len() - 8], &2u64.to_le_bytes()].concat();
        let append = checked.tenant.append(previous.lsn, None, &reversed, WAIT);
        assert_eq!(refusal(append.await), ErrorCode::Invalid);

        let send = |number, after, entry: Vec<u8>| {
            let part = Part { number, after, is_last: number == 1 };
            checked.tenant.append_part(lsn, previous, part, None, entry.into(), WAIT)
        };
        let after = send(0, previous.digest, first).await.unwrap().1;
        assert_eq!(refusal(send(1, after, encode(add_to(9)).unwrap()).await), ErrorCode::Invalid);
        send(1, after, encode(drop_of(11, u64::MAX)).unwrap()).await.unwrap();
        checked
            .note_applied(vec![Entry { lsn, changes: vec![drop_of(3, 9), drop_of(11, u64::MAX)] }]);
        assert_eq!(last_dropped_pages(&checked), 8);
        checked.check_history().await;
    });
}

#[test]
fn a_drop_over_a_lost_layer_is_refused_as_corrupt_and_succeeds_once_that_is_back() {
    simulate(async {
        let server =
            Server::new(Setup::manual().without_inline_layers().without_cache().without_disk());
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..4).await;
        checked.flush().await;
        let key = checked.tenant.index().map().iter().next().unwrap().tiles()[0].layer.key();
        let whole = server.bucket.object(&key).unwrap();
        server.bucket.lose(&key);
        let refused = checked.try_append(vec![vec![drop_of(1, 2)]], WAIT).await;
        assert_eq!(refusal(refused), ErrorCode::Corrupt);
        assert_eq!(checked.tenant.progress().ingested, checked.end());
        server.bucket.plant(&key, whole.to_vec());
        sleep(HOUR).await;
        checked.append(vec![vec![drop_of(1, 2)]]).await;
        assert_eq!(
            read(&checked.tenant, &[PageNo(2)], checked.tip()).await.unwrap(),
            [[0; PAGE_BYTES]]
        );
        checked.check_history().await;
    });
}

#[test]
fn drops_and_records_at_the_edges_of_the_windows_of_stored_pages_are_exact() {
    const WINDOW_PAGES: u64 = 16 << 10;
    for seed in 0..4 {
        simulate(async {
            let mut random = fastrand::Rng::with_seed(seed);
            let server = Server::new(Setup::manual().layers_of(64 << 10));
            let mut checked = Checked::create(&server, "a").await;
            for parity in [0, 1] {
                checked.compact().await;
                let pages = (parity..2 * WINDOW_PAGES + 9).step_by(2).chain([u64::MAX - parity]);
                checked.append(vec![pages.map(add_to).collect()]).await;
                checked.flush().await;
            }
            let mut change = || {
                let [a, b] = [(); 2]
                    .map(|()| (random.u64(..3) * WINDOW_PAGES + random.u64(..5)).wrapping_sub(1));
                if random.bool() { add_to(a) } else { drop_of(a.min(b), a.max(b)) }
            };
            let entries = (1..=3).map(|step| Entry {
                lsn: Lsn(100 + step),
                changes: (0..4).map(|_| change()).collect(),
            });
            checked.try_append_at(entries.collect(), WAIT).await.unwrap();
            for lsn in 101..=103 {
                checked.check_at(Lsn(lsn)).await;
            }
        });
    }
}

#[test]
fn a_drop_that_an_outage_refuses_changes_nothing_and_may_go_to_the_next_owner() {
    for fails_over in [false, true] {
        simulate(async {
            let mut server = Server::new(Setup::manual().without_cache().without_disk());
            let mut checked = Checked::create(&server, "a").await;
            checked.fill(0..9).await;
            checked.flush().await;
            let entries = vec![Entry { lsn: Lsn(100), changes: vec![drop_of(2, 6), add_to(3)] }];
            server.bucket.set_down(true);
            for _ in 0..5 {
                assert!(
                    refusal(checked.try_append_at(entries.clone(), MINUTE).await).is_retryable()
                );
            }
            server.bucket.set_down(false);
            sleep(HOUR).await;
            assert_eq!(checked.tenant.progress().ingested, checked.end());
            if fails_over {
                server.wipe();
                checked.reattach(&server).await;
            }
            checked.try_append_at(entries, WAIT).await.unwrap();
            checked.check_history().await;
            server.assert_bucket_is_tidy().await;
        });
    }
}
