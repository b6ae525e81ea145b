//! Flushes that never reach the disk, and cuts that need files. Neither changes an answer.

use std::collections::BTreeSet;

use fastrand::Rng;
use tidewell_types::{ErrorCode, Lsn, PageNo};
use tokio::time::sleep;

use crate::checked::{Checked, WAIT, refusal};
use crate::compaction::depth;
use crate::long_jobs::{assert_all_is_exact, delay_requests};
use crate::server::{
    MINUTE, SECOND, Server, Setup, is_layer_read, is_layer_write, settle, simulate,
};

const PAGES: u64 = 100;

fn with_disk() -> Setup {
    Setup { disk_bytes: 64 << 20, ..Setup::manual() }
}

/// A tenant whose pages are all kept, and not yet flushed.
async fn keeping(server: &Server, name: &str, pages: u64) -> Checked {
    let mut checked = Checked::create(server, name).await;
    checked.fill(0..pages).await;
    checked.check_at(checked.tip()).await;
    settle().await;
    checked
}

/// While uploads are held.
async fn begin_flush(checked: &Checked) {
    let flushed = checked.tenant.flush(Some(checked.end()), 10 * SECOND).await;
    assert_eq!(refusal(flushed), ErrorCode::Unavailable);
}

#[test]
fn a_flush_that_gets_no_file_is_exact_at_every_stage() {
    // Reading brings layers to the disk, so each stage is looked at in a run of its own.
    for stage in ["unsaved", "unsaved and evicted", "saved", "evicted", "crashed"] {
        simulate(async {
            let mut server = Server::new(
                Setup::manual().without_disk().without_inline_layers().layers_of(1 << 20),
            );
            let mut checked = keeping(&server, "a", PAGES).await;
            checked.touch((0..PAGES).chain(0..PAGES)).await;
            let (uploads, tip) = (server.bucket.hold(is_layer_write), checked.tip());
            begin_flush(&checked).await;
            // The memtable is gone, so the staged extents are the only copy.
            let staged_bytes = server.cache.staged_bytes();
            let bookkeeping_bytes = server.host.usage().log_memory_bytes - staged_bytes;
            assert!(staged_bytes > 0 && bookkeeping_bytes < 8 << 10);
            if !stage.starts_with("unsaved") {
                drop(uploads);
                checked.flush().await;
                assert_eq!(server.cache.staged_bytes(), 0);
            }
            assert!(server.local_files().is_empty());
            if stage.ends_with("evicted") {
                checked.tenant.evict().await;
            } else if stage == "crashed" {
                server.restart().await;
                checked.reattach(&server).await;
                assert_eq!(checked.tip(), tip);
            }
            checked.check_history().await;
        });
    }
}

#[test]
fn a_crash_before_a_flush_without_a_file_is_uploaded_loses_only_what_was_not_durable() {
    simulate(async {
        let mut server = Server::new(Setup::manual().without_disk().without_inline_layers());
        let mut checked = keeping(&server, "a", PAGES).await;
        checked.flush().await;
        let (durable, uploads) = (checked.tip(), server.bucket.hold(is_layer_write));
        checked.touch(0..PAGES).await;
        begin_flush(&checked).await;
        server.restart().await;
        drop(uploads);
        checked.reattach(&server).await;
        assert_eq!(checked.tip(), durable);
        checked.touch(0..PAGES).await;
        checked.check_history().await;
    });
}

#[test]
fn while_the_store_is_down_flushes_without_files_stay_readable_and_memory_stays_bounded() {
    const LIMIT_BYTES: u64 = 8 << 20;
    simulate(async {
        let server = Server::new(
            Setup::manual()
                .without_disk()
                .without_inline_layers()
                .with(|config| config.log_memory_bytes = LIMIT_BYTES),
        );
        let mut checked = keeping(&server, "a", PAGES).await;
        let uploads = server.bucket.hold(is_layer_write);
        for round in 1.. {
            begin_flush(&checked).await;
            assert!(server.local_files().is_empty());
            // A lone tenant may hold half, and any room admits an append.
            let most_bytes = LIMIT_BYTES / 2 + PAGES * tidewell_types::PAGE_BYTES as u64;
            assert!(server.host.usage().log_memory_bytes <= most_bytes);
            let entries = checked.images(0..PAGES);
            if let Err(refusal) = checked.try_append(entries, SECOND).await {
                assert!(refusal.code == ErrorCode::Overloaded && round > 3, "round {round}");
                break;
            }
        }
        checked.tenant.evict().await;
        checked.check_history().await;
        drop(uploads);
        checked.flush().await;
        assert_eq!(server.cache.staged_bytes(), 0);
        checked.tenant.evict().await;
        checked.check_history().await;
    });
}

#[test]
fn a_cut_that_needs_files_is_made_at_once() {
    simulate(async {
        let server = Server::new(with_disk());
        let mut checked = Checked::create(&server, "a").await;
        checked.fill([7]).await;
        for (cuts, pause) in [(1, SECOND), (2, 2 * MINUTE)] {
            checked.flush().await;
            checked.tenant.evict().await;
            sleep(pause).await;
            checked.touch([7; 120]).await;
            sleep(SECOND).await;
            assert_eq!(server.metric("inline_images_total"), cuts);
        }
        checked.check_history().await;
    });
}

#[test]
fn a_chain_that_grew_long_in_a_burst_of_reads_is_cut_afterwards() {
    simulate(async {
        let server = Server::new(with_disk());
        let mut checked = Checked::create(&server, "a").await;
        checked.fill([7]).await;
        checked.flush().await;
        checked.tenant.evict().await;
        sleep(SECOND).await;
        server.host.pause_compaction(false);
        checked.touch([7; 120]).await;
        sleep(2 * MINUTE).await;
        let calls = server.redo.calls();
        checked.check_at(checked.tip()).await;
        assert!(server.redo.calls() - calls < 20, "the chain is still uncut");
    });
}

/// Gives page 7 so many records, and flushes them while its base cannot be read.
async fn flush_uncut(server: &Server, checked: &mut Checked, records: usize) {
    checked.tenant.evict().await;
    let bases = server.bucket.hold(is_layer_read);
    checked.touch(vec![7; records]).await;
    checked.flush().await;
    sleep(SECOND).await;
    bases.release();
}

#[test]
fn a_chain_that_was_flushed_uncut_is_cut_once_its_base_can_be_read() {
    for is_covered in [false, true] {
        simulate(async {
            let server = Server::new(with_disk().without_cache());
            let mut checked = Checked::create(&server, "a").await;
            checked.fill([7]).await;
            checked.flush().await;
            sleep(SECOND).await;
            flush_uncut(&server, &mut checked, 120).await;
            let end_of_chain = checked.tip();
            if is_covered {
                checked.fill([7]).await;
                checked.compact().await;
            }
            server.host.pause_compaction(false);
            let compactions = server.metric("compactions_total");
            sleep(10 * MINUTE).await;
            assert!(server.metric("compactions_total") <= compactions + 1);
            let calls = server.redo.calls();
            checked.try_check(PageNo(7), end_of_chain).await.unwrap();
            assert!(server.redo.calls() - calls < 20, "the chain is still uncut");
            checked.check_history().await;
            server.assert_bucket_is_tidy().await;
        });
    }
}

#[test]
fn late_cuts_are_exact_beside_other_jobs_rising_horizons_and_refusals() {
    for seed in 0..8 {
        simulate(async {
            let mut random = Rng::with_seed(seed);
            let layer_bytes = random.choice([1, 16 << 10, 1 << 20]).unwrap();
            let server = Server::new(with_disk().layers_of(layer_bytes).without_cache());
            let mut checked = Checked::create(&server, "a").await;
            checked.fill(0..4).await;
            checked.flush().await;
            server.host.pause_compaction(false);
            delay_requests(&server, random.u64(..400));
            for _ in 0..30 {
                let tenant = checked.tenant.clone();
                match random.u8(..10) {
                    0..4 => checked.touch(vec![random.u64(..4); random.usize(1..250)]).await,
                    4..7 => checked.flush().await,
                    7 => drop(tokio::spawn(async move { tenant.compact(WAIT).await })),
                    8 => {
                        let lsn = Lsn(random.u64(..=checked.tip().0 / 2));
                        tenant.raise_horizon(lsn, WAIT).await.unwrap();
                    }
                    _ => {
                        tenant.evict().await;
                        let _refused = server.bucket.refuse(is_layer_read);
                        sleep(random.u32(..20) * SECOND).await;
                    }
                }
                sleep(random.u32(..5) * SECOND).await;
            }
            delay_requests(&server, 0);
            sleep(30 * MINUTE).await;
            assert_all_is_exact(&server, &[checked]).await;
        });
    }
}

#[test]
fn a_chain_that_an_earlier_owner_left_uncut_is_cut_once_after_a_read_has_met_it() {
    simulate(async {
        let server = Server::new(with_disk().without_cache());
        let mut checked = Checked::create(&server, "a").await;
        checked.fill([7]).await;
        checked.flush().await;
        server.host.pause_compaction(false);
        sleep(SECOND).await;
        flush_uncut(&server, &mut checked, 1000).await;
        let (compactions, within) = (server.metric("compactions_total"), Lsn(900));
        for is_cut in [false, true, true] {
            checked.reattach(&server).await;
            let calls = server.redo.calls();
            checked.try_check(PageNo(7), within).await.unwrap();
            assert_eq!(server.redo.calls() - calls < 300, is_cut);
            checked.check_at(checked.tip()).await;
            sleep(10 * MINUTE).await;
            assert_eq!(server.metric("compactions_total"), compactions + 1);
        }
        checked.check_history().await;
    });
}

/// A known issue: the first read finds it uncut.
#[test]
#[should_panic(expected = "the chain is still uncut")]
fn a_chain_that_was_flushed_uncut_is_cut_although_its_owner_ends_first() {
    simulate(async {
        let server = Server::new(with_disk().without_cache());
        let mut checked = Checked::create(&server, "a").await;
        checked.fill([7]).await;
        checked.flush().await;
        server.host.pause_compaction(false);
        sleep(SECOND).await;
        flush_uncut(&server, &mut checked, 1000).await;
        checked.reattach(&server).await;
        sleep(10 * MINUTE).await;
        let calls = server.redo.calls();
        checked.try_check(PageNo(7), checked.tip()).await.unwrap();
        assert!(server.redo.calls() - calls < 300, "the chain is still uncut");
    });
}

#[test]
fn a_flush_whose_cuts_were_all_made_is_not_written_again() {
    simulate(async {
        let server =
            Server::new(with_disk().with(|config| config.max_undurable_age = 1000 * MINUTE));
        let mut checked = Checked::create(&server, "a").await;
        checked.fill([7]).await;
        checked.flush().await;
        server.host.pause_compaction(false);
        sleep(SECOND).await;
        checked.touch([7; 120]).await;
        sleep(2 * MINUTE).await;
        checked.flush().await;
        sleep(10 * MINUTE).await;
        let counts = ["inline_images_total", "compactions_total"].map(|it| server.metric(it));
        assert_eq!(counts, [1, 0]);
        checked.check_history().await;
    });
}

async fn due_for_images(server: &Server, name: &str) -> Checked {
    let mut checked = keeping(server, name, PAGES).await;
    checked.compact().await;
    for round in 0..6 {
        checked.fill(10 * round..10 * round + 10).await;
        checked.touch(0..PAGES).await;
        checked.flush().await;
    }
    checked
}

#[test]
fn images_of_flushes_without_files_are_exact_after_an_eviction_and_a_crash() {
    simulate(async {
        let mut server = Server::new(Setup::manual().without_disk().layers_of(256 << 10));
        let mut checked = due_for_images(&server, "a").await;
        server.host.pause_compaction(false);
        sleep(2 * MINUTE).await;
        assert_eq!(depth(&checked), 0);
        checked.tenant.evict().await;
        checked.check_history().await;
        server.restart().await;
        checked.reattach(&server).await;
        checked.check_history().await;
        server.assert_bucket_is_tidy().await;
    });
}

#[test]
fn an_image_job_waits_for_compaction_memory_and_gets_that_of_one_which_is_detached() {
    simulate(async {
        let setup =
            with_disk().layers_of(256 << 10).with(|config| config.compaction_memory_bytes = 2);
        let server = Server::new(setup);
        let mut tenants = Vec::new();
        for name in ["a", "b", "c"] {
            tenants.push(due_for_images(&server, name).await);
        }
        sleep(2 * MINUTE).await;
        let uploads = server.bucket.hold(is_layer_write);
        server.bucket.take_log();
        server.host.pause_compaction(false);
        settle().await;
        let mut writers = BTreeSet::new();
        let mut begun = || {
            let writes = server.bucket.take_log().into_iter().filter(is_layer_write);
            writers.extend(writes.map(|it| it.key.split('/').nth(1).unwrap().to_owned()));
            writers.clone()
        };
        assert_eq!(begun().len(), 2, "each job counts for half of the memory");

        let name = begun().pop_first().unwrap();
        let holds = |it: &Checked| it.tenant.namespace().tenant.to_string() == name;
        let holder = tenants.remove(tenants.iter().position(holds).unwrap());
        server.host.detach(&holder.tenant.namespace().tenant, holder.tenant.generation()).await;
        // Before the other job counts as stalled, which would also make room.
        sleep(SECOND).await;
        assert_eq!(begun().len(), 3);
        drop(uploads);
        settle().await;
        for checked in &tenants {
            assert_eq!(depth(checked), 0);
            checked.tenant.evict().await;
            checked.check_history().await;
        }
    });
}
