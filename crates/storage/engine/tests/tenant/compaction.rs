//! Compaction keeps up or pushes back, wherever its inputs are and whatever else is running.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewell_index::testing::Hold;
use tidewell_layer::StratumKind;
use tidewell_types::{Change, ErrorCode, PAGE_BYTES, PageNo, TenantSettings};
use tokio::time::{Instant, sleep};

use crate::checked::{Checked, WAIT, refusal};
use crate::long_jobs::{delay_requests, pile_up};
use crate::server::{SECOND, Server, Setup, is_layer_read, is_layer_write, settle, simulate};

/// How many strata of deltas lie above the newest image.
pub fn depth(checked: &Checked) -> usize {
    let index = checked.tenant.index();
    index.map().iter().rev().take_while(|stratum| stratum.kind() == StratumKind::Delta).count()
}

fn objects(checked: &Checked) -> BTreeSet<String> {
    checked.tenant.layers().iter().map(|report| report.layer.key()).collect()
}

/// Lets a compaction start, and holds it at its first upload.
async fn stall_compaction(server: &Server) -> Hold {
    let upload = server.hold_next_upload();
    server.host.pause_compaction(false);
    upload.caught(1).await;
    upload
}

#[test]
fn compaction_reads_each_remote_input_once_while_the_disk_is_full_and_eviction_runs() {
    simulate(async {
        let setup = Setup { disk_bytes: 256 << 10, ..Setup::manual() };
        let server = Server::new(setup.layers_of(128 << 10).without_cache());
        let mut checked = Checked::create(&server, "a").await;
        for _ in 0..4 {
            checked.fill(0..40).await;
            checked.touch(0..40).await;
            checked.flush().await;
        }
        checked.tenant.evict().await;
        // Layers that are not uploaded cannot be evicted, so nothing more fits.
        let _uploads = server.bucket.hold(|it| is_layer_write(it) && it.key.contains("/filler/"));
        let mut filler = Checked::create(&server, "filler").await;
        filler.fill(0..60).await;
        settle().await;
        assert!(server.host.usage().disk_bytes > 128 << 10);

        let input_bytes = checked.tenant.index().map().bytes();
        server.bucket.take_log();
        let evict_all_along = async {
            loop {
                checked.tenant.evict().await;
                tokio::task::yield_now().await;
            }
        };
        tokio::select! { () = checked.compact() => {}, () = evict_all_along => {} }
        let ranges = server.bucket.take_log().into_iter().filter_map(|request| request.range);
        let fetched: u64 = ranges.map(|range| range.end - range.start).sum();
        assert!(fetched <= input_bytes + input_bytes / 10, "{fetched} of {input_bytes}");
        assert!(server.host.usage().disk_bytes <= 256 << 10);
        assert_eq!(depth(&checked), 0);
        checked.check_history().await;
    });
}

#[test]
fn a_job_does_not_wait_for_the_store_for_each_of_its_small_inputs() {
    simulate(async {
        let server =
            Server::new(Setup::manual().layers_of(32 << 10).without_cache().without_disk());
        let mut checked = Checked::create(&server, "a").await;
        pile_up(&mut checked, 1, 400).await;
        checked.compact().await;
        pile_up(&mut checked, 1, 400).await;
        let inputs = 200;
        checked.tenant.evict().await;
        delay_requests(&server, 20);
        let began = Instant::now();
        checked.compact().await;
        // One after another, each would take a request for its table and one for its blocks.
        assert!(began.elapsed() < inputs * Duration::from_millis(20), "{:?}", began.elapsed());
        assert_eq!(depth(&checked), 0);
        checked.check_history().await;
    });
}

#[test]
fn a_job_with_windows_smaller_than_its_layers_does_not_wait_for_the_store_for_each() {
    simulate(async {
        let setup = Setup::manual().layers_of(64 << 10).without_cache().without_disk();
        // As on a server of 500 MB.
        let server = Server::new(setup.with(|config| config.compaction_memory_bytes = 100_000_000));
        let mut checked = Checked::create(&server, "a").await;
        pile_up(&mut checked, 128, 80).await;
        let inputs = checked.tenant.layers().len() as u32;
        checked.tenant.evict().await;
        delay_requests(&server, 20);
        let began = Instant::now();
        checked.compact().await;
        assert!(began.elapsed() < inputs * Duration::from_millis(10), "{:?}", began.elapsed());
        assert_eq!(depth(&checked), 0);
        delay_requests(&server, 0);
        checked.check_history().await;
    });
}

#[test]
fn images_of_pages_that_have_not_changed_are_shared_and_outlive_their_first_stratum() {
    simulate(async {
        let mut server = Server::new(Setup::manual().layers_of(32 << 10));
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..60).await;
        checked.tenant.raise_horizon(checked.tip(), WAIT).await.unwrap();
        checked.compact().await;
        // The first layer, one in the middle, and the last with a page far beyond it.
        for page in [0, 31, u64::MAX] {
            let before = objects(&checked);
            checked.touch([page]).await;
            checked.tenant.raise_horizon(checked.tip(), WAIT).await.unwrap();
            checked.compact().await;
            let after = objects(&checked);
            assert!(after.len() >= 12);
            assert_eq!(checked.tenant.index().map().iter().count(), 1, "the first stratum is left");
            assert_eq!(before.difference(&after).count(), 1);
            assert!(after.difference(&before).count() <= 2);
            server.assert_bucket_is_tidy().await;
            server.wipe();
            checked.reattach(&server).await;
            checked.check_history().await;
        }
    });
}

#[test]
fn pages_that_become_zeros_do_not_show_through_from_older_images() {
    simulate(async {
        let server = Server::new(Setup::manual().layers_of(1));
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..8).await;
        checked.compact().await;
        for pages in [2..4, 0..8] {
            let zeros = |page| (PageNo(page), Change::Image { data: vec![0; PAGE_BYTES] });
            checked.append(vec![pages.map(zeros).collect()]).await;
            checked.compact().await;
            checked.tenant.evict().await;
            checked.check_history().await;
        }
        checked.touch([3]).await;
        checked.compact().await;
        checked.check_history().await;
    });
}

#[test]
fn a_tenant_that_trickles_keeps_few_files() {
    // One that commits every second has an inline run on top of them.
    for (pause, most_layers) in [(3 * SECOND, 32), (SECOND, 32 + 32)] {
        simulate(async {
            let server = Server::new(Setup::roomy());
            let mut checked = Checked::create(&server, "a").await;
            for round in 0..500 {
                checked.touch([round % 3]).await;
                checked.flush().await;
                sleep(pause).await;
                assert!(checked.tenant.layers().len() <= most_layers, "after {round} flushes");
            }
            checked.check_history().await;
        });
    }
}

#[test]
fn flushes_that_commit_during_a_compaction_are_compacted_with_no_further_wake_up() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = Checked::create(&server, "a").await;
        let flush_many = async |checked: &mut Checked| {
            for _ in 0..12 {
                checked.fill(0..2).await;
                checked.flush().await;
            }
        };
        flush_many(&mut checked).await;
        let job = stall_compaction(&server).await;
        flush_many(&mut checked).await;
        assert_eq!(depth(&checked), 24);
        job.release();
        settle().await;
        assert!(depth(&checked) < 6);
        checked.check_history().await;
    });
}

#[test]
fn fresh_deltas_are_merged_beside_a_long_job() {
    simulate(async {
        let mut server = Server::new(Setup::manual().without_inline_layers().layers_of(16 << 10));
        let mut checked = Checked::create(&server, "a").await;
        for _ in 0..6 {
            checked.fill(0..20).await;
            checked.flush().await;
        }
        let job = stall_compaction(&server).await;
        for _ in 0..40 {
            checked.touch(0..4).await;
            checked.flush().await;
            sleep(SECOND / 50).await;
            assert!(depth(&checked) <= 6 + 24, "{} deltas have piled up", depth(&checked));
        }
        assert!(checked.tenant.layers().iter().all(|layer| layer.kind == StratumKind::Delta));
        checked.check_history().await;

        job.release();
        settle().await;
        assert!(checked.tenant.layers().iter().any(|layer| layer.kind == StratumKind::Image));
        server.wipe();
        checked.reattach(&server).await;
        checked.check_history().await;
        server.assert_bucket_is_tidy().await;
    });
}

#[test]
fn only_the_tenant_that_outruns_compaction_is_held_back_and_only_until_that_catches_up() {
    simulate(async {
        let server = Server::new(Setup::roomy().layers_of(64 << 10).without_cache().without_disk());
        let mut fast = Checked::create(&server, "fast").await;
        let mut other = Checked::create(&server, "other").await;
        // Its jobs must not find their input in memory.
        fast.fill(0..2).await;
        fast.flush().await;
        fast.tenant.evict().await;
        let reads = server.bucket.hold(|it| is_layer_read(it) && it.key.contains("/fast/"));
        let refused = loop {
            assert!(depth(&fast) <= 240, "nothing pushes back");
            let entries = fast.images(0..2);
            match fast.try_append(entries, SECOND).await {
                Ok(()) => fast.flush().await,
                Err(refused) => break refused,
            }
        };
        assert_eq!(refused.code, ErrorCode::Overloaded);
        for _ in 0..64 {
            other.fill(0..2).await;
            other.flush().await;
        }
        let entries = fast.images(0..2);
        assert_eq!(refusal(fast.try_append(entries, Duration::ZERO).await), ErrorCode::Overloaded);

        reads.release();
        fast.fill(0..2).await;
        fast.check_history().await;
    });
}

#[test]
fn a_tenant_that_outruns_a_slow_compaction_takes_some_log_meanwhile() {
    simulate(async {
        let server = Server::new(Setup::roomy().layers_of(64 << 10).without_cache().without_disk());
        let mut fast = Checked::create(&server, "fast").await;
        let reads = server.bucket.hold(is_layer_read);
        loop {
            let entries = fast.images(0..64);
            match fast.try_append(entries, SECOND).await {
                Ok(()) => fast.flush().await,
                Err(_) => break,
            }
        }
        crate::long_jobs::delay_requests(&server, 10_000);
        reads.release();
        let entries = fast.images(0..2);
        fast.try_append(entries, 30 * SECOND).await.expect("it took no log for 30 s");
    });
}

#[test]
fn deltas_of_sizes_that_are_never_similar_do_not_hold_ingest_back_for_ever() {
    simulate(async {
        let server = Server::new(Setup::roomy().layers_of(1));
        let mut checked = Checked::create(&server, "a").await;
        let settings = TenantSettings { layer_bytes: Some(64 << 20), ..TenantSettings::default() };
        checked.tenant.configure(settings, None).await.unwrap();
        checked.fill(0..100).await;
        checked.compact().await;
        // In any six flushes or more in a row, the largest is over a third of the sum.
        for flush in 1..54 {
            match flush {
                18 | 36 => checked.fill(0..12).await,
                _ if flush % 6 == 0 => checked.fill([0]).await,
                _ => checked.touch([0]).await,
            }
            checked.flush().await;
        }
        checked.check_history().await;
    });
}

#[test]
fn one_tenants_stuck_compaction_leaves_memory_for_the_others() {
    simulate(async {
        let setup = Setup::manual().with(|config| config.compaction_memory_bytes = 1);
        let server = Server::new(setup);
        let mut stuck = Checked::create(&server, "stuck").await;
        let mut healthy = Checked::create(&server, "healthy").await;
        stuck.touch(0..4).await;
        stuck.flush().await;
        let uploads = server.bucket.hold(|it| is_layer_write(it) && it.key.contains("/stuck/"));
        tokio::spawn(async move { stuck.compact().await });
        uploads.caught(1).await;

        healthy.touch(0..4).await;
        tokio::time::timeout(WAIT, healthy.compact()).await.unwrap();
    });
}
