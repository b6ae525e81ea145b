//! Falling behind makes no work dearer, and back-pressure reaches only the tenants that cause it.

use std::time::Duration;

use futures::future::join_all;
use tidewell_types::{ErrorCode, Lsn, TenantSettings, ThrottleCause};
use tokio::time::{Instant, sleep};

use crate::checked::{Checked, WAIT};
use crate::server::{HOUR, MINUTE, SECOND, Server, Setup, is_layer_read, settle, simulate};
use crate::timed_disk::TimedDisk;

const PAGES: u64 = 20;
const STEP: Duration = Duration::from_millis(100);

/// Changes every page in each of `steps` steps, flushes twice a second, and reads every page at the
/// position of `lag_steps` ago. The server has no disk, so this returns how many GETs that took.
async fn gets_while_reading_behind(
    server: &Server,
    checked: &mut Checked,
    tips: &mut Vec<Lsn>,
    steps: usize,
    lag_steps: usize,
) -> usize {
    server.bucket.take_log();
    for _ in 0..steps {
        checked.touch((0..PAGES).cycle().take(3 * PAGES as usize)).await;
        // Images keep the chains short, so that nothing but the reads needs a layer.
        checked.fill([tips.len() as u64 % PAGES]).await;
        tips.push(checked.tip());
        if tips.len().is_multiple_of(5) {
            checked.flush().await;
        }
        checked.check_at(tips[tips.len().saturating_sub(1 + lag_steps)]).await;
        sleep(STEP).await;
    }
    server.bucket.take_log().iter().filter(|request| is_layer_read(request)).count()
}

#[test]
fn reads_that_stay_seconds_behind_the_tip_need_no_layer_and_their_memory_is_freed_afterwards() {
    simulate(async {
        let server = Server::new(Setup::manual().without_disk());
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..PAGES).await;
        let mut tips = Vec::new();
        assert_eq!(gets_while_reading_behind(&server, &mut checked, &mut tips, 30, 1).await, 0);
        // The reader stands still for four seconds, and then keeps that distance.
        for lag_steps in 1..40 {
            let gets = gets_while_reading_behind(&server, &mut checked, &mut tips, 1, lag_steps);
            assert_eq!(gets.await, 0, "{lag_steps} steps behind");
        }
        assert_eq!(gets_while_reading_behind(&server, &mut checked, &mut tips, 150, 40).await, 0);
        // A reader of history is not waited for, which also shows that the count can be above 0.
        assert!(gets_while_reading_behind(&server, &mut checked, &mut tips, 5, 150).await > 0);
        checked.flush().await;
        settle().await;
        assert_eq!(server.host.usage().log_memory_bytes, 0);
    });
}

#[test]
fn memtables_that_are_kept_for_late_reads_never_hold_ingest_back() {
    simulate(async {
        const LIMIT: u64 = 2 << 20;
        let server = Server::new(Setup::manual().with(|config| config.log_memory_bytes = LIMIT));
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..PAGES).await;
        let late = checked.tip();
        for _ in 0..30 {
            let entries = checked.images(0..PAGES);
            checked.try_append(entries, Duration::ZERO).await.unwrap();
            checked.flush().await;
            checked.check_at(late).await;
            sleep(STEP).await;
            assert!(server.host.usage().log_memory_bytes <= LIMIT / 2);
        }
    });
}

#[test]
fn log_becomes_durable_while_the_disk_is_stalled_and_its_unwritten_layers_do_not_pile_up() {
    simulate(async {
        let setup = Setup {
            buffer_bytes: 1 << 20,
            wrap_files: |files| TimedDisk::wrap(files, HOUR),
            ..Setup::manual()
        };
        let (mut server, began) = (Server::new(setup), Instant::now());
        let mut checked = Checked::create(&server, "a").await;
        for _ in 0..200 {
            checked.fill(0..8).await;
            checked.tenant.flush(Some(checked.end()), WAIT).await.unwrap();
            sleep(STEP).await;
            assert!(server.cache.staged_bytes() <= 1 << 20, "of 13 MB that were flushed");
        }
        checked.check_at(checked.tip()).await;
        assert!(began.elapsed() < MINUTE && server.local_files().is_empty());
        let tip = checked.tip();
        server.wipe();
        checked.reattach(&server).await;
        checked.check_at(tip).await;
    });
}

#[test]
fn writes_that_queued_before_the_disk_was_known_to_have_stalled_are_dropped_too() {
    simulate(async {
        let setup = Setup {
            buffer_bytes: 1 << 20,
            wrap_files: |files| TimedDisk::wrap(files, HOUR),
            ..Setup::manual()
        };
        let server = Server::new(setup);
        let mut checked = Checked::create(&server, "a").await;
        checked
            .tenant
            .configure(
                TenantSettings { layer_bytes: Some(64 << 10), ..TenantSettings::default() },
                None,
            )
            .await
            .unwrap();
        checked.fill(0..800).await;
        checked.tenant.flush(Some(checked.end()), WAIT).await.unwrap();
        assert!(server.cache.unwritten_bytes() > 2 << 20);
        settle().await;
        assert!(server.cache.staged_bytes() <= 1 << 20);
        checked.check_at(checked.tip()).await;
    });
}

#[test]
fn writes_that_wait_for_a_slow_or_hung_disk_hold_no_append_however_small_the_logs_memory() {
    const LIMIT: u64 = 4 << 20;
    let slow: fn(_) -> _ = |files| TimedDisk::wrap(files, SECOND / 2);
    for wrap_files in [slow, |files| TimedDisk::wrap(files, HOUR)] {
        simulate(async {
            let setup = Setup { disk_bytes: 64 << 20, wrap_files, ..Setup::manual() };
            let server = Server::new(setup.with(|config| config.log_memory_bytes = LIMIT));
            let mut bulk = Checked::create(&server, "bulk").await;
            let mut modest = Checked::create(&server, "modest").await;
            for _ in 0..100 {
                let entries = bulk.images(0..16);
                bulk.try_append(entries, Duration::ZERO).await.unwrap();
                bulk.tenant.flush(None, WAIT).await.unwrap();
                let entries = modest.deltas([0]);
                modest.try_append(entries, Duration::ZERO).await.unwrap();
                assert!(server.host.usage().log_memory_bytes <= LIMIT);
                sleep(STEP / 10).await;
            }
            assert!(server.cache.unwritten_bytes() > 0);
            bulk.check_at(bulk.tip()).await;
        });
    }
}

#[test]
fn an_eviction_or_a_detach_during_a_layers_write_leaves_no_file() {
    for detaches in [false, true] {
        simulate(async {
            let setup =
                Setup { wrap_files: |files| TimedDisk::wrap(files, HOUR), ..Setup::manual() };
            let server = Server::new(setup);
            let mut checked = Checked::create(&server, "a").await;
            checked.fill(0..8).await;
            let tenant = &checked.tenant;
            tenant.flush(Some(checked.end()), WAIT).await.unwrap();
            assert!(server.cache.unwritten_bytes() > 0);
            if detaches {
                server.host.detach(&tenant.namespace().tenant, tenant.generation()).await;
            } else {
                tenant.evict().await;
            }
            assert_eq!((server.cache.unwritten_bytes(), server.local_files().len()), (0, 0));
        });
    }
}

#[test]
fn through_an_outage_only_the_bulk_writers_are_held_and_their_status_says_why() {
    simulate(async {
        let setup = Setup::roomy().with(|config| config.max_undurable_bytes = 8 << 20);
        let server = Server::new(Setup { disk_bytes: 64 << 20, ..setup });
        let create = async |name: String| Checked::create(&server, &name).await;
        let mut bulk = join_all((0..4).map(|number| create(format!("bulk{number}")))).await;
        let mut modest = join_all((0..50).map(|number| create(format!("modest{number}")))).await;
        server.bucket.set_down(true);

        join_all(bulk.iter_mut().map(async |checked| {
            loop {
                let entries = checked.images(0..4);
                if let Err(refusal) = checked.try_append(entries, SECOND).await {
                    return assert_eq!(refusal.code, ErrorCode::Overloaded);
                }
            }
        }))
        .await;
        for _ in 0..60 {
            for checked in &mut modest {
                let entries = checked.deltas(0..2);
                checked.try_append(entries, Duration::ZERO).await.unwrap();
                assert_eq!(checked.tenant.throttled_by(), None);
            }
            sleep(SECOND).await;
        }
        let throttled = server.host.usage().throttled;
        let is_bulk = |name: &str| name.starts_with("bulk");
        assert_eq!(throttled.len(), bulk.len());
        assert!(
            throttled
                .iter()
                .all(|it| is_bulk(it.0.as_str()) && it.1 == ThrottleCause::UndurableLog)
        );

        server.bucket.set_down(false);
        for checked in bulk.iter_mut().chain(&mut modest) {
            checked.fill(0..4).await;
            checked.check_at(checked.tip()).await;
        }
        settle().await;
        assert_eq!(server.host.usage().throttled, []);
    });
}
