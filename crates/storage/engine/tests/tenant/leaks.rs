//! What a tenant leaves behind in the bucket, on the disk and in memory, and what it costs at rest.

use std::path::PathBuf;
use std::time::Duration;

use itertools::Itertools;
use tidewell_index::testing::{Kind, Logged};
use tidewell_types::{ErrorCode, Generation, PageNo};
use tokio::time::{sleep, timeout};

use crate::checked::{Checked, WAIT, refusal};
use crate::server::{
    HOUR, MINUTE, SECOND, Server, Setup, is_layer_read, is_layer_write, settle, simulate,
    simulate_for,
};
use crate::timed_disk::TimedDisk;

const DAY: Duration = HOUR.saturating_mul(24);

#[test]
fn an_idle_tenant_makes_no_requests_but_to_save_the_age_of_its_history() {
    simulate_for(11 * DAY, async {
        let server = Server::new(Setup::roomy());
        let _empty = Checked::create(&server, "empty").await;
        let mut written = Checked::create(&server, "written").await;
        written.touch(0..4).await;
        written.flush().await;
        server.bucket.take_log();
        sleep(DAY).await;
        let is_sweep = |it: &Logged| !it.is_write() && it.key.contains("written");
        // A save is followed by the deletion of the index that it has made too old, unless that has a layer.
        let take_saves = || {
            let mut log = server.bucket.take_log();
            let mut saves = Vec::new();
            let is_save = |it: &Logged| it.is_index_put() && it.key.contains("written");
            while let Some(at) = log.iter().position(is_save) {
                saves.push(log.remove(at));
                if log.get(at).is_some_and(|it| it.kind == Kind::Delete) {
                    assert!(log.remove(at).key.starts_with("index/written/"));
                }
            }
            (saves, log)
        };
        let (saves, requests) = take_saves();
        assert!(requests.len() <= 6 && requests.iter().all(is_sweep), "{requests:?}");
        assert!(saves.len() <= 14, "{saves:?}");

        sleep(3 * DAY).await;
        let (saves, requests) = take_saves();
        assert!(saves.len() <= 6 && requests.is_empty(), "{saves:?} {requests:?}");

        written.tenant.raise_horizon(written.tip(), SECOND).await.unwrap();
        // Collecting that history is writing, and each of its commits may be followed by a sweep.
        sleep(3 * DAY).await;
        server.bucket.take_log();
        sleep(3 * DAY).await;
        assert_eq!(server.bucket.take_log(), []);
    });
}

#[test]
fn what_a_crash_left_in_the_bucket_and_on_the_disk_goes_without_being_asked_for() {
    simulate(async {
        let mut server = Server::new(Setup::manual().without_inline_layers());
        let mut checked = Checked::create(&server, "a").await;
        checked.touch(0..4).await;
        checked.flush().await;
        let _commit = server.bucket.hold(Logged::is_index_put);
        checked.touch(0..4).await;
        assert_eq!(refusal(checked.tenant.flush(None, SECOND).await), ErrorCode::Unavailable);
        assert_eq!((server.bucket.orphans().len(), server.local_files().len()), (1, 2));

        server.restart().await;
        checked.reattach(&server).await;
        sleep(HOUR).await;
        assert_eq!((server.bucket.orphans().len(), server.local_files().len()), (0, 1));
        checked.check_history().await;
        assert!(server.bucket.take_log().iter().all(|it| it.range.is_none()), "it kept its copy");
    });
}

#[test]
fn dropped_layers_leave_the_bucket_and_the_disk_without_a_sweep() {
    simulate(async {
        let server = Server::new(Setup::roomy().layers_of(32 << 10));
        let mut checked = Checked::create(&server, "a").await;
        // A creation lists the name's objects.
        server.bucket.take_log();
        for _ in 0..20 {
            checked.fill(0..6).await;
            checked.touch([0; 120]).await;
        }
        checked.tenant.raise_horizon(checked.tip(), WAIT).await.unwrap();
        checked.compact().await;
        settle().await;
        assert!(server.bucket.take_log().iter().all(|request| request.kind != Kind::List));
        assert_eq!(server.bucket.orphans(), [""; 0]);
        let is_spare = |path: &&PathBuf| path.extension().is_some_and(|it| it == "tmp");
        let (files, layers) = (server.local_files(), checked.tenant.layers().len());
        assert_eq!(files.len() - files.iter().filter(is_spare).count(), layers);
        sleep(MINUTE).await;
        assert_eq!(server.local_files().len(), layers, "spares stay for under a minute");
    });
}

#[test]
fn a_detached_tenant_gives_back_its_memory_and_its_disk_and_its_next_owner_sweeps_after_it() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut old = Checked::create(&server, "a").await;
        old.fill(0..4).await;
        old.flush().await;
        let _commit = server.bucket.hold(Logged::is_index_put);
        old.fill(0..4).await;
        assert_eq!(refusal(old.tenant.flush(None, SECOND).await), ErrorCode::Unavailable);
        old.fill(0..4).await;
        server.host.detach(&old.tenant.namespace().tenant, old.tenant.generation()).await;

        let next = server.neighbour();
        let new = old.successor(&next).await;
        drop(old);
        settle().await;
        let usage = server.host.usage();
        assert_eq!((usage.attached_tenants, usage.undurable_bytes), (0, 0));
        assert_eq!((usage.log_memory_bytes, usage.cache_memory_bytes, usage.disk_bytes), (0, 0, 0));
        new.check_history().await;
        next.assert_bucket_is_tidy().await;
    });
}

#[test]
fn what_a_failed_compaction_uploaded_is_swept_even_if_the_tenant_never_commits_again() {
    simulate_for(3 * DAY, async {
        let server = Server::new(Setup::manual().layers_of(1));
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..12).await;
        checked.flush().await;
        sleep(DAY).await;
        checked.tenant.evict().await;
        let key = checked.tenant.layers().pop().unwrap().layer.key();
        let whole = server.bucket.object(&key).unwrap();
        server.bucket.lose(&key);
        assert_eq!(refusal(checked.tenant.compact(WAIT).await), ErrorCode::Corrupt);
        assert!(!server.bucket.orphans().is_empty());
        // A sweep deletes nothing while a layer is missing.
        server.bucket.plant(&key, whole);
        sleep(DAY).await;
        assert_eq!(server.bucket.orphans(), [""; 0]);
    });
}

/// A tenant with two flushes, on a disk whose every piece of work takes a second.
async fn on_a_slow_disk() -> (Server, Checked) {
    let wrap_files = |files| TimedDisk::wrap(files, SECOND);
    let server = Server::new(Setup { wrap_files, ..Setup::manual() });
    let mut checked = Checked::create(&server, "a").await;
    for _ in 0..2 {
        checked.fill(0..4).await;
        checked.flush().await;
    }
    (server, checked)
}

#[test]
fn a_tenant_that_is_detached_at_any_moment_of_a_flush_or_a_compaction_leaves_no_file() {
    let waits: [fn(&Logged) -> bool; 2] = [is_layer_write, Logged::is_index_put];
    for (compacts, waits_for) in [false, true].into_iter().cartesian_product(waits) {
        for half_seconds in 0..16 {
            simulate(async {
                let (server, mut checked) = on_a_slow_disk().await;
                if !compacts {
                    checked.fill(0..4).await;
                }
                let _held = server.bucket.hold(waits_for);
                drop(timeout(half_seconds * SECOND / 2, checked.tenant.compact(WAIT)).await);
                let tenant = &checked.tenant;
                server.host.detach(&tenant.namespace().tenant, tenant.generation()).await;
                settle().await;
                let left = (server.local_files().len(), server.cache.index_bytes());
                assert_eq!(left, (0, 0), "compacts: {compacts}; after {half_seconds} half seconds");
            });
        }
    }
}

#[test]
fn a_compaction_that_fails_leaves_no_file() {
    simulate(async {
        let server = Server::new(Setup::manual().layers_of(1));
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..12).await;
        checked.flush().await;
        checked.tenant.evict().await;
        server.bucket.lose(&checked.tenant.layers().pop().unwrap().layer.key());
        assert_eq!(refusal(checked.tenant.compact(WAIT).await), ErrorCode::Corrupt);
        settle().await;
        assert!(!server.bucket.orphans().is_empty(), "it failed before it had written a layer");
        assert_eq!(server.local_files().len(), 0);
    });
}

#[test]
fn a_read_that_is_fetching_when_its_tenant_leaves_brings_no_file_back() {
    for is_fenced in [false, true] {
        for half_seconds in 0..6 {
            simulate(async {
                let (server, mut checked) = on_a_slow_disk().await;
                checked.touch(0..4).await;
                checked.flush().await;
                checked.tenant.evict().await;
                let (reads, next) = (server.bucket.hold(is_layer_read), server.neighbour());
                let leave = async {
                    reads.caught(1).await;
                    let tenant = &checked.tenant;
                    if is_fenced {
                        checked.successor(&next).await;
                        tenant.configure(tenant.index().settings(), None).await.unwrap_err();
                    } else {
                        server.host.detach(&tenant.namespace().tenant, tenant.generation()).await;
                    }
                    sleep(half_seconds * SECOND / 2).await;
                    reads.release();
                };
                drop(tokio::join!(checked.try_check(PageNo(0), checked.tip()), leave));
                settle().await;
                let left = server.local_files().len();
                assert_eq!(left, 0, "fenced: {is_fenced}; after {half_seconds} half seconds");
            });
        }
    }
}

#[test]
fn a_tenant_that_returns_before_its_loss_was_noticed_keeps_only_the_files_that_it_still_has() {
    for compacts in [false, true] {
        simulate(async {
            let (server, old) = on_a_slow_disk().await;
            settle().await;
            let next = server.neighbour();
            let away = old.successor(&next).await;
            if compacts {
                away.tenant.raise_horizon(away.tip(), WAIT).await.unwrap();
                away.compact().await;
            }
            let _back = away.successor(&server).await;
            settle().await;
            assert_eq!(server.local_files().len(), if compacts { 0 } else { 2 });
        });
    }
}

#[test]
fn a_tenant_that_is_detached_while_it_is_being_attached_again_leaves_no_file() {
    simulate(async {
        let (server, checked) = on_a_slow_disk().await;
        let (namespace, commit) =
            (checked.tenant.namespace(), server.bucket.hold(Logged::is_index_put));
        let next = Generation(checked.tenant.generation().0 + 1);
        drop(server.host.attach_alone(namespace.tenant.clone(), next, None));
        commit.caught(1).await;
        server.host.detach(&namespace.tenant, next).await;
        settle().await;
        assert_eq!(server.local_files().len(), 0);
    });
}

#[test]
fn cuts_that_wait_for_the_store_delay_a_flush_by_a_second_and_keep_no_memory_after_it() {
    simulate(async {
        let server = Server::new(Setup::manual().without_disk());
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..200).await;
        checked.check_at(checked.tip()).await;
        checked.flush().await;
        settle().await;
        checked.tenant.evict().await;
        let reads = server.bucket.hold(is_layer_read);
        checked.touch((0..200).flat_map(|page| [page; 120])).await;
        reads.caught(1).await;
        checked.tenant.flush(None, 2 * SECOND).await.unwrap();
        settle().await;
        assert_eq!(server.host.usage().log_memory_bytes, 0);
        drop(reads);
        checked.check_at(checked.tip()).await;
    });
}
