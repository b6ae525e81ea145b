//! A small flush is saved inside its index with one request, and runs of such layers are merged.

use std::time::Duration;

use futures::future::join_all;
use tidewell_index::testing::{Faults, Kind, Logged};
use tidewell_types::{ErrorCode, PageNo};
use tokio::time::{Instant, sleep};

use crate::checked::{Checked, WAIT, refusal};
use crate::server::{
    MINUTE, SECOND, Server, Setup, is_layer_write, outlast_old_indexes, settle, simulate,
};
use crate::timed_disk::TimedDisk;

const ROUND_TRIP: Duration = Duration::from_millis(30);

fn distant() -> Setup {
    Setup { faults: Faults { latency: ROUND_TRIP, ..Faults::default() }, ..Setup::roomy() }
}

pub async fn commit_small_changes(checked: &mut Checked, commits: u64) {
    for commit in 0..commits {
        checked.touch([0, commit % 5]).await;
        checked.flush().await;
    }
}

/// How many of the tenant's layers are inline, and how many are objects of their own.
fn layer_counts(checked: &Checked) -> (usize, usize) {
    let layers = checked.tenant.layers();
    let inline = layers.iter().filter(|report| report.layer.is_inline()).count();
    (inline, layers.len() - inline)
}

#[test]
fn a_flush_of_up_to_1_mib_takes_one_request_and_a_larger_one_takes_two() {
    simulate(async {
        let mut server = Server::new(Setup::manual());
        let mut checked = Checked::create(&server, "a").await;
        for (pages, are_index_puts) in [(1, &[true][..]), (125, &[true]), (130, &[false, true])] {
            checked.fill(0..pages).await;
            server.bucket.take_log();
            checked.flush().await;
            let requests = server.bucket.take_log();
            assert_eq!(Vec::from_iter(requests.iter().map(Logged::is_index_put)), are_index_puts);
        }
        server.wipe();
        checked.reattach(&server).await;
        checked.check_history().await;
    });
}

/// The disk is not slow enough to count as stalled.
#[test]
fn the_merges_of_inline_runs_do_not_wait_for_a_slow_disk() {
    simulate(async {
        let wrap_files = |files| TimedDisk::wrap(files, 3 * SECOND);
        let server = Server::new(Setup { wrap_files, ..distant() });
        let mut checked = Checked::create(&server, "a").await;
        let began = Instant::now();
        // Whole pages need no base, so nothing here reads the disk.
        for page in 0..2 * 32 + 16 {
            let entries = checked.images([page]);
            checked.try_append(entries, WAIT).await.unwrap();
            checked.tenant.flush(None, WAIT).await.unwrap();
        }
        assert!(began.elapsed() < 3 * SECOND, "a write may have ended");
        assert_eq!(server.metric("inline_merges_total"), 2);
        checked.check_at(checked.tip()).await;
    });
}

#[test]
fn steady_commits_cost_one_put_each_and_one_more_for_32_and_are_never_slowed() {
    simulate(async {
        let server = Server::new(distant());
        let mut checked = Checked::create(&server, "a").await;
        server.bucket.take_log();
        commit_small_changes(&mut checked, 5 * 32 + 10).await;
        let requests = server.bucket.take_log();
        assert!(requests.iter().all(|request| request.kind == Kind::Put), "{requests:?}");
        assert_eq!(requests.len(), 5 * 32 + 10 + 5);
        assert_eq!(layer_counts(&checked), (10, 5));

        for _ in 0..100 {
            commit_small_changes(&mut checked, 20).await;
            assert!(layer_counts(&checked).0 < 48, "{:?}", layer_counts(&checked));
        }
        assert_eq!(server.metric("appends_throttled_by_compaction_total"), 0);
        checked.check_history().await;
    });
}

#[test]
fn a_run_of_4_mib_is_merged_before_it_has_32_layers() {
    simulate(async {
        let server = Server::new(Setup { disk_bytes: 64 << 20, ..Setup::roomy() });
        let mut checked = Checked::create(&server, "a").await;
        for _ in 0..5 {
            checked.fill(0..110).await;
            checked.flush().await;
        }
        settle().await;
        assert_eq!(layer_counts(&checked), (0, 1));
        checked.check_history().await;
    });
}

#[test]
fn flushes_that_are_asked_for_during_a_commit_share_the_next_even_if_their_callers_leave() {
    simulate(async {
        let server = Server::new(Setup::roomy());
        let mut checked = Checked::create(&server, "a").await;
        server.bucket.take_log();
        let commits = server.bucket.hold(Logged::is_index_put);
        for page in 0..20 {
            checked.touch([page]).await;
            let flushed = checked.tenant.flush(None, ROUND_TRIP).await;
            assert_eq!(refusal(flushed), ErrorCode::Unavailable);
        }
        commits.release();
        sleep(ROUND_TRIP).await;
        assert_eq!(checked.tenant.progress().durable, checked.end());
        assert_eq!(server.bucket.take_log().len(), 2);
        checked.check_history().await;
    });
}

#[test]
fn overlapping_flushes_each_wait_for_at_most_two_round_trips() {
    simulate(async {
        let server = Server::new(distant());
        let mut checked = Checked::create(&server, "a").await;
        let mut flushes = Vec::new();
        for page in 0..1000 {
            checked.touch([page % 50]).await;
            let tenant = checked.tenant.clone();
            flushes.push(tokio::spawn(async move {
                let began = Instant::now();
                tenant.flush(None, WAIT).await.unwrap();
                began.elapsed()
            }));
            sleep(Duration::from_millis(2)).await;
        }
        let slowest = join_all(flushes).await.into_iter().map(Result::unwrap).max().unwrap();
        assert!(slowest < 2 * ROUND_TRIP + ROUND_TRIP / 4, "{slowest:?}");
        assert!(server.metric("inline_merges_total") > 0);
        checked.check_history().await;
    });
}

#[test]
fn an_inline_layer_is_read_from_memory_until_its_commit_even_after_an_eviction() {
    simulate(async {
        let server = Server::new(Setup::manual().without_disk().without_cache());
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..8).await;
        server.bucket.set_down(true);
        assert_eq!(refusal(checked.tenant.flush(None, MINUTE).await), ErrorCode::Unavailable);
        checked.tenant.evict().await;
        checked.check_history().await;
        server.bucket.set_down(false);
        checked.flush().await;
        assert_eq!(server.cache.unuploaded_bytes(), 0);
        checked.check_history().await;
    });
}

#[test]
fn evictions_before_during_and_after_a_merge_change_no_answer_and_leave_no_file() {
    simulate(async {
        let server = Server::new(distant());
        let mut checked = Checked::create(&server, "a").await;
        for _ in 0..50 {
            commit_small_changes(&mut checked, 1).await;
            checked.tenant.evict().await;
            checked.check_at(checked.tip()).await;
        }
        assert_eq!(server.metric("inline_merges_total"), 1);
        checked.check_history().await;
        settle().await;
        checked.tenant.evict().await;
        assert_eq!(server.local_files().len(), 0);
        server.assert_bucket_is_tidy().await;
    });
}

#[test]
fn a_takeover_at_any_point_of_a_merge_keeps_every_commit_and_leaks_nothing() {
    for commits in 31..38 {
        for pause_ms in [0, 10, 40, 2010, 3000] {
            simulate(async {
                let server = Server::new(distant());
                let mut old = Checked::create(&server, "a").await;
                commit_small_changes(&mut old, commits).await;
                sleep(Duration::from_millis(pause_ms)).await;
                let mut next = server.neighbour();
                let mut new = old.successor(&next).await;
                assert_eq!(new.end(), old.end());
                commit_small_changes(&mut new, 40).await;
                next.assert_bucket_is_tidy().await;
                next.wipe();
                new.reattach(&next).await;
                new.check_history().await;
            });
        }
    }
}

#[test]
fn superseded_indexes_go_in_batches_and_without_a_sweep() {
    simulate(async {
        let server = Server::new(distant());
        let mut checked = Checked::create(&server, "a").await;
        commit_small_changes(&mut checked, 4 * 32).await;
        server.bucket.take_log();
        outlast_old_indexes().await;
        let requests = server.bucket.take_log();
        let deletions = requests.iter().filter(|request| request.kind == Kind::Delete).count();
        assert!(deletions <= 4, "{deletions} requests deleted 128 indexes");
        // The attach index and the newest two are always kept.
        let indexes = server.bucket.keys().into_iter().filter(|key| key.starts_with("index/"));
        assert_eq!(indexes.count(), 3);
        assert_eq!(server.bucket.orphans(), [""; 0]);
        assert!(requests.iter().all(Logged::is_write), "{requests:?}");
        checked.tenant.evict().await;
        checked.check_history().await;
    });
}

#[test]
fn the_index_around_an_inline_layer_is_kept_for_as_long_as_a_reader_holds_the_layer() {
    simulate(async {
        let server = Server::new(Setup::roomy());
        let mut checked = Checked::create(&server, "a").await;
        commit_small_changes(&mut checked, 1).await;
        let held = checked.tenant.index();
        let key = checked.tenant.layers()[0].layer.key();
        commit_small_changes(&mut checked, 40).await;
        outlast_old_indexes().await;
        checked.tenant.sweep().await.unwrap();
        assert!(checked.tenant.layers().iter().all(|report| report.layer.key() != key));
        assert!(server.bucket.object(&key).is_some());
        drop(held);
        outlast_old_indexes().await;
        assert!(server.bucket.object(&key).is_none());
    });
}

#[test]
fn a_tenant_whose_merges_the_store_refuses_is_held_at_a_bounded_depth_and_recovers() {
    simulate(async {
        let server = Server::new(distant());
        let mut checked = Checked::create(&server, "a").await;
        let refused = server.bucket.refuse(is_layer_write);
        loop {
            let entries = checked.deltas([0]);
            if let Err(error) = checked.try_append(entries, 20 * SECOND).await {
                break assert_eq!(error.code, ErrorCode::Overloaded);
            }
            checked.flush().await;
            assert!(checked.tenant.layers().len() <= 240 + 160);
        }
        refused.release();
        commit_small_changes(&mut checked, 100).await;
        checked.check_history().await;
        server.assert_bucket_is_tidy().await;
    });
}

#[test]
fn a_lost_or_replaced_index_around_a_layer_that_is_still_named_is_corrupt() {
    for is_replaced in [false, true] {
        simulate(async {
            let server = Server::new(Setup::manual());
            let mut checked = Checked::create(&server, "a").await;
            commit_small_changes(&mut checked, 1).await;
            let first = checked.tip();
            checked.fill(0..2).await;
            commit_small_changes(&mut checked, 2).await;
            let keys = Vec::from_iter(checked.tenant.layers().iter().map(|it| it.layer.key()));
            match is_replaced {
                true => server.bucket.plant(&keys[0], server.bucket.object(&keys[1]).unwrap()),
                false => server.bucket.lose(&keys[0]),
            }
            checked.tenant.evict().await;
            assert_eq!(refusal(checked.try_check(PageNo(0), first).await), ErrorCode::Corrupt);
        });
    }
}
