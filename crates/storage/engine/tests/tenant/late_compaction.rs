//! A server that has fallen behind does nothing that would keep it there.

use tidewell_types::{Change, PageNo, ThrottleCause};
use tokio::time::sleep;

use crate::compaction::depth;
use crate::image_demand::{PAGES, imaged, patch_every_page};
use crate::long_jobs::{keys, pile_up, reads_of};
use crate::server::{SECOND, Server, Setup, is_layer_write, settle, simulate};

#[test]
fn no_more_tails_are_shed_than_memory_demands_although_slow_reads_began_before() {
    simulate(async {
        let server = Server::new(Setup::manual().without_inline_layers());
        let mut slow_reads = Vec::new();
        for name in ["a", "b", "c", "d", "e", "f", "g", "h"] {
            let mut checked = imaged(&server, name).await;
            for _ in 0..10 {
                patch_every_page(&mut checked).await;
            }
            settle().await;
            let missing = &mut [(PageNo(PAGES), &mut [0; _], false)];
            let read = checked.tenant.begin_read(checked.tip(), missing, &mut []);
            slow_reads.push(read.unwrap().expect("it is a miss"));
        }
        // The memory that the log has lately needed would lower the limit too.
        sleep(600 * SECOND).await;
        let all_bytes = server.host.usage().tail_bytes;
        server.host.fit_process(0, all_bytes);
        sleep(60 * SECOND).await;
        let (shed, kept_bytes) =
            (server.metric("shed_tails_total"), server.host.usage().tail_bytes);
        assert!((1..=4 * PAGES).contains(&shed), "{shed}");
        assert!((all_bytes / 2..all_bytes).contains(&kept_bytes), "{kept_bytes} of {all_bytes}");
    });
}

#[test]
fn images_scan_only_the_deltas_that_the_tails_lack() {
    simulate(async {
        let server = Server::new(Setup::manual().without_disk().without_inline_layers());
        let mut checked = imaged(&server, "a").await;
        pile_up(&mut checked, 2, PAGES).await;
        checked.reattach(&server).await;
        checked.try_check(PageNo(0), checked.tip()).await.unwrap();
        let earlier = keys(&checked);
        pile_up(&mut checked, 20, PAGES).await;
        settle().await;
        checked.check_at(checked.tip()).await;

        let backlog = server.bucket.hold(reads_of(&keys(&checked) - &earlier));
        server.host.pause_compaction(false);
        sleep(5 * SECOND).await;
        assert_eq!(depth(&checked), 0, "its images need the whole backlog");
        drop(backlog);
        checked.tenant.evict().await;
        checked.check_at(checked.tip()).await;
    });
}

/// A server whose disk is too small for four deltas of all pages.
fn cramped() -> Server {
    Server::new(Setup { disk_bytes: 6 << 20, ..Setup::manual().without_inline_layers() })
}

#[test]
fn no_merge_begins_beside_images_that_are_late() {
    simulate(async {
        let server = cramped();
        let mut checked = imaged(&server, "a").await;
        pile_up(&mut checked, 8, PAGES).await;
        let images = server.hold_next_upload();
        server.host.pause_compaction(false);
        images.caught(1).await;
        sleep(3 * SECOND).await;
        let compactions = server.metric("compactions_total");
        pile_up(&mut checked, 30, 8).await;
        sleep(3 * SECOND).await;
        assert!(server.cache.debt().get().is_late());
        assert_eq!(server.metric("compactions_total"), compactions);

        drop(images);
        sleep(60 * SECOND).await;
        assert!(depth(&checked) < 6 && !server.cache.debt().get().is_late());
        checked.check_at(checked.tip()).await;
    });
}

#[test]
fn a_debt_slows_the_writer_that_causes_it_and_no_other_until_its_images_are_made() {
    simulate(async {
        let server = cramped();
        let (mut heavy, light) = (imaged(&server, "a").await, imaged(&server, "b").await);
        pile_up(&mut heavy, 8, PAGES).await;
        let images = server.hold_next_upload();
        server.host.pause_compaction(false);
        images.caught(1).await;
        sleep(3 * SECOND).await;
        assert_eq!(heavy.tenant.throttled_by(), Some(ThrottleCause::Compaction));
        assert_eq!(light.tenant.throttled_by(), None);

        drop(images);
        sleep(3 * SECOND).await;
        assert_eq!(heavy.tenant.throttled_by(), None);
    });
}

/// A tenant that has lost its tails takes no memory for them, and here the disk has room too.
#[test]
fn compaction_is_late_once_reads_through_the_deltas_have_cost_more_than_images() {
    simulate(async {
        let server = Server::new(Setup::manual().without_cache().without_inline_layers());
        let mut checked = imaged(&server, "a").await;
        server.host.fit_process(0, 0);
        for _ in 0..24 {
            patch_every_page(&mut checked).await;
        }
        let job = server.bucket.hold(is_layer_write);
        server.host.pause_compaction(false);
        job.caught(1).await;
        sleep(3 * SECOND).await;
        assert!(!server.cache.debt().get().is_late(), "nobody has read the deltas");

        checked.check_at(checked.tip()).await;
        sleep(3 * SECOND).await;
        assert!(server.cache.debt().get().is_late(), "the job still gives way to those reads");

        drop(job);
        sleep(60 * SECOND).await;
        assert!(depth(&checked) < 6 && !server.cache.debt().get().is_late());
    });
}

/// Whether compaction is late while a branch with 24 deltas is read, and a small tenant has a job.
async fn is_late_beside_an_unwritten_branch(server: Server, has_large_deltas: bool) -> bool {
    let elsewhere = server.neighbour();
    let mut parent = imaged(&elsewhere, "parent").await;
    for _ in 0..24 {
        match has_large_deltas {
            true => pile_up(&mut parent, 1, PAGES).await,
            false => patch_every_page(&mut parent).await,
        }
    }
    server.host.fit_process(0, 0);
    server.host.pause_compaction(false);
    let branch = parent.branch(&server, "branch").await;
    match has_large_deltas {
        true => branch.try_check(PageNo(0), branch.tip()).await.unwrap(),
        false => branch.check_at(branch.tip()).await,
    }
    let mut small = imaged(&server, "small").await;
    patch_every_page(&mut small).await;
    let job = server.bucket.hold(is_layer_write);
    let ((), is_late) = tokio::join!(small.compact(), async {
        job.caught(1).await;
        sleep(3 * SECOND).await;
        let is_late = server.cache.debt().get().is_late();
        drop(job);
        is_late
    });
    is_late
}

#[test]
fn reads_of_a_branch_that_gets_no_images_do_not_make_compaction_late() {
    let setup = Setup::manual().without_cache().without_inline_layers();
    assert!(!simulate(async {
        is_late_beside_an_unwritten_branch(Server::new(setup), false).await
    }));
}

#[test]
fn nor_does_the_disk_that_such_a_branch_needs() {
    assert!(!simulate(async { is_late_beside_an_unwritten_branch(cramped(), true).await }));
}

/// How many cuts read files when a page reaches 112 records, of which `last_records` are in the memtable
/// and the others in a dozen deltas or more, without tails.
async fn cold_cuts(is_late: bool, last_records: usize) -> u64 {
    let server = Server::new(Setup::manual().without_cache().without_inline_layers());
    let mut checked = imaged(&server, "a").await;
    server.host.fit_process(0, 0);
    let records = |count| vec![vec![(PageNo(0), Change::Add { offset: 0, value: 1 })]; count];
    for _ in 0..(112 - last_records) / 4 {
        checked.append(records(3)).await;
        patch_every_page(&mut checked).await;
    }
    // As in a burst, the page always has a record that is not flushed, so it keeps its count.
    checked.append(records(1)).await;
    let job = server.bucket.hold(is_layer_write);
    server.host.pause_compaction(false);
    job.caught(1).await;
    sleep(SECOND).await;
    if is_late {
        checked.check_at(checked.tip()).await;
    }
    sleep(3 * SECOND).await;
    assert_eq!(server.cache.debt().get().is_late(), is_late);
    checked.append(records(last_records - 1)).await;
    sleep(3 * SECOND).await;
    checked.check_at(checked.tip()).await;
    server.metric("cold_cuts_total")
}

#[test]
fn late_compaction_is_not_slowed_by_cuts_of_pages_that_trickle_through_many_deltas() {
    assert_eq!(simulate(cold_cuts(false, 4)), 1);
    assert_eq!(simulate(cold_cuts(true, 4)), 0);
    assert_eq!(simulate(cold_cuts(true, 20)), 1, "a busy page must still be cut");
}

#[test]
fn readers_do_not_give_way_to_compaction_that_cannot_work() {
    simulate(async {
        let server = cramped();
        let mut checked = imaged(&server, "a").await;
        pile_up(&mut checked, 8, PAGES).await;
        sleep(3 * SECOND).await;
        assert!(!server.cache.debt().get().is_late());
    });
}

/// The memory for log after 10 s in which reads of one page trail the tip by so many seconds.
async fn log_bytes_beside(lag_seconds: usize) -> u64 {
    let setup = Setup::manual().with(|config| config.memtable_memory_bytes = 64 << 20);
    let server = Server::new(setup);
    let mut checked = imaged(&server, "a").await;
    let mut tips = vec![checked.tip(); 10 * lag_seconds];
    for step in 0..100 {
        if step % 3 == 0 {
            pile_up(&mut checked, 1, PAGES / 2).await;
        }
        tips.push(checked.tip());
        checked.try_check(PageNo(0), tips[step]).await.unwrap();
        sleep(SECOND / 10).await;
    }
    server.host.usage().log_memory_bytes
}

#[test]
fn memtables_are_kept_for_a_lagging_reader_but_not_for_one_that_is_far_behind() {
    let [lagging, far_behind] = [3, 6].map(|seconds| simulate(log_bytes_beside(seconds)));
    assert!(2 * far_behind < lagging, "{far_behind} against {lagging}");
}
