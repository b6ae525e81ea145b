//! A tenant that has fallen behind gets its images, which cost far less than merges of the same deltas.

use fastrand::Rng;
use tidewell_types::Lsn;
use tokio::time::sleep;

use crate::checked::{Checked, WAIT};
use crate::compaction::depth;
use crate::long_jobs::{assert_all_is_exact, cold, delay_requests, keys, pile_up, reads_of};
use crate::server::{
    HOUR, MINUTE, SECOND, Server, Setup, is_layer_read, settle, simulate, simulate_for,
};

#[test]
fn images_that_are_due_do_not_wait_for_a_merge_that_they_would_cover() {
    simulate(async {
        let server = Server::new(cold());
        let mut checked = Checked::create(&server, "a").await;
        pile_up(&mut checked, 6, 20).await;
        let images = server.hold_next_upload();
        server.host.pause_compaction(false);
        images.caught(1).await;
        server.host.pause_compaction(true);
        pile_up(&mut checked, 18, 20).await;
        let merge = server.hold_next_upload();
        server.host.pause_compaction(false);
        merge.caught(1).await;
        drop(images);
        sleep(5 * SECOND).await;
        assert_eq!(depth(&checked), 0, "the next images wait for the merge");
        drop(merge);
        assert_all_is_exact(&server, &[checked]).await;
    });
}

/// A tenant that has images of so many `pages`, all of them cached. Compaction is paused.
async fn warm(server: &Server, pages: u64) -> Checked {
    let mut checked = Checked::create(server, "a").await;
    checked.fill(0..pages).await;
    checked.compact().await;
    settle().await;
    checked.tenant.evict().await;
    checked.check_at(checked.tip()).await;
    checked
}

fn diskless() -> Setup {
    Setup::manual().without_disk().without_inline_layers()
}

/// Its expired deltas are worth a fold, which could never end here.
#[test]
fn a_tenant_that_fell_far_behind_catches_up_and_stays_there_without_reading_its_backlog() {
    simulate(async {
        let server = Server::new(diskless());
        let mut checked = warm(&server, 20).await;
        pile_up(&mut checked, 200, 20).await;
        checked.tenant.raise_horizon(Lsn(checked.tip().0 - 1), WAIT).await.unwrap();
        settle().await;
        let backlog = keys(&checked);
        let reads = server.bucket.hold(reads_of(backlog.clone()));
        server.host.pause_compaction(false);
        sleep(5 * SECOND).await;
        assert_eq!(depth(&checked), 0, "its images need the backlog");

        for _ in 0..30 {
            pile_up(&mut checked, 1, 20).await;
            settle().await;
            assert!(depth(&checked) < 12, "the fold postpones its images");
        }
        checked.tenant.raise_horizon(Lsn(checked.tip().0 - 1), WAIT).await.unwrap();
        sleep(5 * SECOND).await;
        let index = checked.tenant.index();
        let mut named = index.map().iter().flat_map(|it| it.tiles()).map(|it| it.layer.key());
        assert!(!named.any(|key| backlog.contains(&key)), "the fold postpones the collection");
        drop((named, reads));
        checked.tenant.evict().await;
        checked.check_at(checked.tip()).await;
    });
}

#[test]
fn a_merge_that_began_first_does_not_postpone_images() {
    simulate(async {
        let server = Server::new(diskless());
        let mut checked = warm(&server, 100).await;
        pile_up(&mut checked, 6, 1).await;
        let merge = server.hold_next_upload();
        server.host.pause_compaction(false);
        merge.caught(1).await;
        pile_up(&mut checked, 1, 100).await;
        sleep(5 * SECOND).await;
        assert_eq!(depth(&checked), 0, "the images wait for the merge");
        drop(merge);
        assert_all_is_exact(&server, &[checked]).await;
    });
}

#[test]
fn bases_that_are_replaced_or_evicted_during_an_image_job_are_not_read_one_at_a_time() {
    for evicts in [false, true] {
        simulate(async {
            let setup = Setup { part_bytes: 1 << 20, ..diskless() };
            let server = Server::new(setup.layers_of(64 << 20));
            let mut checked = warm(&server, 3000).await;
            for _ in 0..6 {
                pile_up(&mut checked, 1, 300).await;
            }
            settle().await;
            let end = checked.tip();
            let upload = server.hold_next_upload();
            server.host.pause_compaction(false);
            upload.caught(1).await;
            server.host.pause_compaction(true);
            checked.fill(2000..3000).await;
            checked.flush().await;
            settle().await;
            if evicts {
                checked.tenant.evict().await;
            }
            delay_requests(&server, 100);
            drop(upload);
            sleep(20 * SECOND).await;
            let reads = server.metric("image_base_reads_total");
            assert!(if evicts { reads >= 1000 } else { reads == 0 }, "{reads}");
            let index = checked.tenant.index();
            assert!(index.map().iter().any(|it| (it.start(), it.end()) == (end, end)));
            delay_requests(&server, 0);
            checked.tenant.evict().await;
            checked.check_at(end).await;
        });
    }
}

/// Late cuts, abandoned merges, probes of the store and jobs above damage all meet here.
#[test]
fn compaction_comes_to_rest_and_leaves_no_orphan_whatever_became_of_its_jobs() {
    for seed in 0..4 {
        simulate_for(30 * 24 * HOUR, async {
            let mut random = Rng::with_seed(seed);
            let setup = cold().layers_of(random.choice([1, 16 << 10, 1 << 20]).unwrap());
            let setup = Setup { disk_bytes: random.choice([0, 64 << 20]).unwrap(), ..setup };
            let server = Server::new(setup);
            let mut tenants = Vec::new();
            for name in ["a", "b", "c"] {
                let mut checked = Checked::create(&server, name).await;
                pile_up(&mut checked, 1, random.u64(1..60)).await;
                tenants.push(checked);
            }
            server.host.pause_compaction(false);
            let mut faults = Vec::new();
            for _ in 0..40 {
                let checked = &mut tenants[random.usize(..3)];
                let tenant = checked.tenant.clone();
                match random.u8(..14) {
                    0..6 => write_what_is_taken(checked, &mut random).await,
                    6 => drop(tokio::spawn(async move { tenant.compact(WAIT).await })),
                    7 => {
                        let lsn = Lsn(random.u64(..=checked.tip().0));
                        // The flush that it needs may be held.
                        let _ = tenant.raise_horizon(lsn, MINUTE).await;
                    }
                    8 => {
                        tenant.evict().await;
                        let old = reads_of(random.choice(keys(checked)).into_iter().collect());
                        faults.push(match random.u8(..3) {
                            0 => server.bucket.refuse(is_layer_read),
                            1 => server.bucket.refuse(old),
                            _ => server.bucket.hold(old),
                        });
                    }
                    9 => faults.push(server.hold_next_upload()),
                    10 => faults.clear(),
                    11 => delay_requests(&server, random.u64(..600)),
                    _ => sleep(random.u32(..90) * SECOND).await,
                }
            }
            faults.clear();
            delay_requests(&server, 0);
            sleep(HOUR).await;
            assert!(tenants.iter().all(|it| depth(it) < 24), "seed {seed}");
            let compactions = server.metric("compactions_total");
            sleep(HOUR).await;
            assert_eq!(server.metric("compactions_total"), compactions, "seed {seed}");
            assert_all_is_exact(&server, &tenants).await;
        });
    }
}

/// Flushes up to 40 times, with some long chains, unless the tenant is held.
async fn write_what_is_taken(checked: &mut Checked, random: &mut Rng) {
    for _ in 0..random.u8(1..40) {
        let entries = match random.u8(..4) {
            0 => checked.deltas(vec![random.u64(..4); random.usize(1..250)]),
            _ => checked.images(4..random.u64(5..10)),
        };
        if checked.try_append(entries, MINUTE).await.is_err() {
            return;
        }
        let _ = checked.tenant.flush(None, MINUTE).await;
    }
}

/// If the job took nearly all the deltas that the tenant may have, too few would fit above them to be merged.
#[test]
fn a_tenant_that_is_nearly_held_when_its_long_job_begins_takes_a_trickle_of_log() {
    simulate(async {
        let server = Server::new(cold());
        let mut checked = Checked::create(&server, "a").await;
        pile_up(&mut checked, 58, 30).await;
        delay_requests(&server, 500);
        server.host.pause_compaction(false);
        write_a_trickle(&server, &mut checked).await;
    });
}

#[test]
fn a_writer_that_comes_late_to_a_deep_tenant_is_not_held_for_the_length_of_its_long_job() {
    simulate(async {
        let server = Server::new(cold());
        let mut checked = Checked::create(&server, "a").await;
        pile_up(&mut checked, 70, 30).await;
        delay_requests(&server, 500);
        server.host.pause_compaction(false);
        sleep(4 * MINUTE).await;
        write_a_trickle(&server, &mut checked).await;
    });
}

async fn write_a_trickle(server: &Server, checked: &mut Checked) {
    for _ in 0..200 {
        let entries = checked.images([1 << 20]);
        let appended = checked.try_append(entries, 2 * MINUTE).await;
        appended.expect("it is held for the length of the job");
        checked.flush().await;
        sleep(5 * SECOND).await;
    }
    assert!(depth(checked) < 24, "it has got no images");
    delay_requests(server, 0);
    checked.check_at(checked.tip()).await;
}
