//! The horizon: reads at it are exact, reads below it are refused, and it never falls.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tidewell_index::testing::Logged;
use tidewell_layer::StratumKind;
use tidewell_types::{ErrorCode, Lsn, PAGE_BYTES, PageNo, Retention, TenantSettings};
use tokio::time::sleep;

use crate::checked::{Checked, WAIT, refusal};
use crate::server::{
    HOUR, MINUTE, Server, Setup, outlast_old_indexes, settle, simulate, simulate_for,
};
use crate::timed_disk::TimedDisk;

async fn retaining(server: &Server, retention: Retention) -> Checked {
    let checked = Checked::create(server, "a").await;
    checked
        .tenant
        .configure(TenantSettings { retention, layer_bytes: None, ..Default::default() }, None)
        .await
        .unwrap();
    checked
}

#[test]
fn reads_at_a_moving_horizon_are_exact_and_just_below_it_refused_across_restarts() {
    simulate(async {
        let mut server = Server::new(Setup::roomy().layers_of(12 << 10));
        let mut checked = Checked::create(&server, "a").await;
        for round in 0..8 {
            checked.fill([round % 4]).await;
            checked.touch(0..4).await;
            checked.flush().await;
        }
        for horizon in (1..=checked.tip().0).map(Lsn) {
            checked.tenant.raise_horizon(horizon, WAIT).await.unwrap();
            match horizon.0 % 7 {
                0 => checked.compact().await,
                3 => settle().await,
                5 => {
                    server.wipe();
                    checked.reattach(&server).await;
                }
                _ => {}
            }
            checked.tenant.raise_horizon(Lsn(0), WAIT).await.unwrap();
            assert_eq!(checked.tenant.progress().horizon, horizon);
            checked.check_at(horizon).await;
            let below = checked.try_check(PageNo(0), Lsn(horizon.0 - 1)).await;
            assert_eq!(refusal(below), ErrorCode::BelowHorizon);
        }
        checked.compact().await;
        assert!(checked.tenant.layers().iter().all(|layer| layer.kind == StratumKind::Image));
        server.assert_bucket_is_tidy().await;
    });
}

#[test]
fn a_horizon_that_is_not_committed_is_not_reported_and_collects_nothing() {
    simulate(async {
        let mut server = Server::new(Setup::roomy());
        let mut checked = Checked::create(&server, "a").await;
        checked.touch(0..4).await;
        checked.compact().await;
        let commits = server.bucket.hold(Logged::is_index_put);
        let (tenant, tip) = (checked.tenant.clone(), checked.tip());
        let raise = tokio::spawn(async move { tenant.raise_horizon(tip, WAIT).await });
        sleep(MINUTE).await;
        assert!(!raise.is_finished());
        assert_eq!(checked.tenant.progress().horizon, Lsn(0));

        server.wipe();
        checked.reattach(&server).await;
        commits.release();
        assert_eq!(checked.tenant.progress().horizon, Lsn(0));
        checked.check_history().await;
    });
}

#[test]
fn a_horizon_above_the_durable_position_flushes_and_one_above_the_log_is_invalid() {
    simulate(async {
        let server = Server::new(Setup::roomy());
        let mut checked = Checked::create(&server, "a").await;
        checked.touch(0..4).await;
        let beyond = checked.tenant.raise_horizon(Lsn(checked.tip().0 + 1), WAIT).await;
        assert_eq!(refusal(beyond), ErrorCode::Invalid);
        checked.tenant.raise_horizon(checked.tip(), WAIT).await.unwrap();
        assert_eq!(checked.tenant.progress().durable, checked.end());
        checked.check_history().await;
    });
}

/// A server whose disk does not race with the writer, so that images always fall in the same places.
async fn retaining_100_positions() -> (Server, Checked) {
    let setup =
        Setup { wrap_files: |files| TimedDisk::wrap(files, Duration::ZERO), ..Setup::roomy() };
    let server = Server::new(setup.layers_of(64 << 10));
    let retention = Retention::Positions { positions: 100, min_seconds: 0 };
    let checked = retaining(&server, retention).await;
    (server, checked)
}

/// Writes 4 pages in about 8 positions for each flush, so that about 50 pages are retained.
async fn rewrite(checked: &mut Checked, flushes: usize) {
    for _ in 0..flushes {
        checked.fill(0..4).await;
        checked.flush().await;
        assert_eq!(checked.tenant.progress().horizon.0, checked.tip().0.saturating_sub(100));
    }
}

/// The size of the bucket in pages, once compaction has finished and every answer has been checked.
async fn settled_bucket_pages(server: &Server, checked: &Checked) -> usize {
    outlast_old_indexes().await;
    checked.check_history().await;
    let objects = server.bucket.keys().into_iter().filter_map(|key| server.bucket.object(&key));
    objects.map(|object| object.len()).sum::<usize>() / PAGE_BYTES
}

#[test]
fn retention_by_position_trails_the_durable_one_and_keeps_the_bucket_from_growing() {
    // The horizon stops at every place between two images.
    for flushes in 94..=106 {
        simulate(async {
            let (server, mut checked) = retaining_100_positions().await;
            rewrite(&mut checked, flushes).await;
            let pages = settled_bucket_pages(&server, &checked).await;
            assert!(pages < 120, "{pages} pages after {flushes} flushes");
        });
    }
}

/// A compaction that starts late leaves many deltas between two images. Those that expire wait for the
/// horizon to reach the upper image, unless they are more than twice what is retained.
#[test]
fn a_late_compaction_leaves_at_most_twice_as_much_expired_history_as_is_retained() {
    for late_flushes in (10..=70).step_by(4) {
        simulate(async {
            let (server, mut checked) = retaining_100_positions().await;
            rewrite(&mut checked, 30).await;
            server.host.pause_compaction(true);
            rewrite(&mut checked, late_flushes).await;
            server.host.pause_compaction(false);
            let pages = settled_bucket_pages(&server, &checked).await;
            let index = checked.tenant.index();
            let retained = index.map().iter().filter(|it| it.end() > index.horizon());
            let retained = retained.map(|it| it.bytes()).sum::<u64>() as usize / PAGE_BYTES;
            drop(index);
            // The oldest image has 4 pages.
            assert!(retained <= 64 && pages <= 3 * retained + 4, "{pages} pages for {retained}");

            rewrite(&mut checked, 20).await;
            assert!(settled_bucket_pages(&server, &checked).await < 120);
        });
    }
}

#[test]
fn retention_by_position_keeps_its_minimum_period_and_then_expires_only_what_is_far_enough() {
    simulate_for(6 * HOUR, async {
        let mut server = Server::new(Setup::roomy());
        let retention = Retention::Positions { positions: 10, min_seconds: HOUR.as_secs() };
        let mut checked = retaining(&server, retention).await;
        for _ in 0..20 {
            checked.fill(0..4).await;
            checked.flush().await;
        }
        sleep(55 * MINUTE).await;
        checked.compact().await;
        // That may have had nothing to do, but this commits, which saves the measured time.
        checked
            .tenant
            .configure(TenantSettings { retention, layer_bytes: None, ..Default::default() }, None)
            .await
            .unwrap();
        assert_eq!(checked.tenant.progress().horizon, Lsn(0));
        server.wipe();
        checked.reattach(&server).await;
        checked.check_history().await;

        // The new owner goes on from the 55 minutes that the former one has measured.
        sleep(4 * MINUTE).await;
        assert_eq!(checked.tenant.progress().horizon, Lsn(0));
        sleep(4 * MINUTE).await;
        assert_eq!(checked.tenant.progress().horizon.0, checked.tip().0 - 10);
        checked.check_history().await;
    });
}

#[test]
fn retention_by_time_keeps_its_period_and_expires_the_rest_even_when_the_tenant_is_idle() {
    simulate_for(6 * HOUR, async {
        let server = Server::new(Setup::roomy());
        let mut checked = retaining(&server, Retention::Seconds(HOUR.as_secs())).await;
        let mut tips = Vec::new();
        for step in 0..15 {
            checked.touch(0..4).await;
            checked.flush().await;
            tips.push(checked.tip());
            sleep(8 * MINUTE).await;
            // An hour ago, halfway between two writes, this was the tip.
            let an_hour_ago = usize::checked_sub(step, 7).map_or(Lsn(0), |step| tips[step]);
            assert_eq!(checked.tenant.progress().horizon, an_hour_ago);
        }
        checked.check_history().await;
        sleep(HOUR).await;
        assert_eq!(checked.tenant.progress().horizon, checked.tip());
        assert_eq!(checked.tenant.layers().len(), 1);
        checked.check_history().await;
    });
}

#[test]
fn a_clock_that_jumps_a_year_erases_nothing() {
    const YEAR: i64 = 365 * 24 * 60 * 60;
    for (local_jump, store_jump) in [(YEAR, 0), (-YEAR, 0), (0, YEAR), (YEAR, YEAR), (-YEAR, -YEAR)]
    {
        simulate(async {
            let server = Server::new(Setup::roomy());
            let mut checked = retaining(&server, Retention::Seconds(HOUR.as_secs())).await;
            for sign in [0, 1, 0, -1] {
                let now = server.bucket.seconds();
                server.bucket.set_clock(now.strict_add_signed(sign * store_jump));
                server.clock_skew.fetch_add(sign * (local_jump - store_jump), Ordering::SeqCst);
                sleep(5 * MINUTE).await;
                checked.touch(0..4).await;
                checked.compact().await;
                sleep(5 * MINUTE).await;
                assert_eq!(checked.tenant.progress().horizon, Lsn(0));
            }
            checked.check_history().await;
            sleep(HOUR).await;
            assert_eq!(checked.tenant.progress().horizon, checked.tip());
        });
    }
}

#[test]
fn an_idle_tenants_history_expires_although_its_owner_changes_every_half_hour() {
    simulate_for(12 * HOUR, async {
        let mut server = Server::new(Setup::roomy());
        let mut checked = retaining(&server, Retention::Seconds(3 * HOUR.as_secs())).await;
        checked.touch(0..4).await;
        checked.flush().await;
        for half_hours in 1..=12 {
            sleep(30 * MINUTE).await;
            assert!(half_hours >= 6 || checked.tenant.progress().horizon == Lsn(0));
            server.wipe();
            checked.reattach(&server).await;
        }
        assert_eq!(checked.tenant.progress().horizon, checked.tip(), "nothing has expired");
    });
}

#[test]
fn an_idle_tenants_history_expires_although_its_owner_changes_every_two_minutes() {
    simulate_for(12 * HOUR, async {
        let mut server = Server::new(Setup::roomy());
        let mut checked = retaining(&server, Retention::Seconds(20 * MINUTE.as_secs())).await;
        checked.touch(0..4).await;
        checked.flush().await;
        for attachments in 1..=100 {
            sleep(2 * MINUTE).await;
            assert!(attachments >= 10 || checked.tenant.progress().horizon == Lsn(0));
            server.wipe();
            checked.reattach(&server).await;
        }
        assert_eq!(checked.tenant.progress().horizon, checked.tip(), "nothing has expired");
    });
}

#[test]
fn idle_tenants_save_their_measured_time_apart_and_ever_more_rarely_and_not_without_history() {
    simulate_for(40 * 24 * HOUR, async {
        let (server, mut tenants) = (Server::new(Setup::roomy()), Vec::new());
        for number in 0..20 {
            let mut checked = Checked::create(&server, &format!("t{number}")).await;
            checked.touch(0..4).await;
            checked.flush().await;
            tenants.push(checked);
        }
        let commits_in = async |time| {
            server.bucket.take_log();
            sleep(time).await;
            server.bucket.take_log().into_iter().filter(Logged::is_index_put).count()
        };
        assert_eq!(commits_in(4 * MINUTE).await, 0);
        for _ in 0..6 {
            assert!(commits_in(MINUTE).await <= 15);
        }
        assert!(commits_in(24 * HOUR).await <= 20 * 13);
        assert!((20 * 10..=20 * 21).contains(&commits_in(10 * 24 * HOUR).await));
        sleep(21 * 24 * HOUR).await;
        assert!(tenants.iter().all(|it| it.tenant.progress().horizon == it.tip()));
        assert_eq!(commits_in(3 * 24 * HOUR).await, 0);
    });
}
