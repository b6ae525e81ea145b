//! An entry in parts obeys the same limits as any other append, whether or not it is ever finished.

use std::num::NonZeroU64;
use std::time::Duration;

use tidewell_types::{Change, ErrorCode, PAGE_BYTES, PageNo, TenantLimits, TenantSettings};
use tokio::time::{Instant, sleep};

use super::InParts;
use crate::checked::{Checked, WAIT, refusal};
use crate::server::{MINUTE, SECOND, Server, Setup, is_layer_write, settle, simulate};

async fn limited(server: &Server, limits: TenantLimits) -> Checked {
    let checked = Checked::create(server, "a").await;
    checked.tenant.configure(TenantSettings { limits, ..Default::default() }, None).await.unwrap();
    checked
}

fn rate_of(bytes_per_second: u64) -> TenantLimits {
    TenantLimits { log_bytes_per_second: NonZeroU64::new(bytes_per_second), ..Default::default() }
}

fn stored_layers(server: &Server) -> usize {
    server.bucket.keys().iter().filter(|key| key.starts_with("objects/")).count()
}

#[test]
fn entries_that_are_refused_or_replaced_do_not_pile_up_in_the_bucket() {
    for is_refused in [true, false] {
        simulate(async {
            let server = Server::new(Setup::manual());
            let limits = TenantLimits { stored_bytes: NonZeroU64::new(1000), ..Default::default() };
            let mut checked = limited(&server, limits).await;
            for _ in 0..20 {
                let entry = InParts::of(&mut checked, [0..30, 30..60]);
                entry.offer(&checked, 0, MINUTE).await.unwrap();
                sleep(SECOND / 100).await;
                assert!((1..=3).contains(&stored_layers(&server)));
                if is_refused {
                    assert_eq!(refusal(entry.offer(&checked, 1, WAIT).await), ErrorCode::Full);
                }
            }
            sleep(2 * MINUTE).await;
            assert_eq!(stored_layers(&server), 0);
            checked.touch([0]).await;
        });
    }
}

#[test]
fn each_part_waits_for_the_rate_and_the_entry_outlasts_that_wait() {
    for wait in [SECOND, 10 * MINUTE] {
        simulate(async {
            let server = Server::new(Setup::manual());
            let mut checked = limited(&server, rate_of(100)).await;
            let entry = InParts::of(&mut checked, [0..9, 9..18, 18..27]);
            let (began, mut taken_bytes) = (Instant::now(), 0);
            for number in 0..3 {
                while let Err(error) = entry.offer(&checked, number, wait).await {
                    assert_eq!(error.code, ErrorCode::RateLimited, "{error}");
                }
                assert!(began.elapsed().as_secs().abs_diff(taken_bytes / 100) <= 2);
                taken_bytes += entry.parts[number].1.len() as u64;
                if number < 2 {
                    // A copy is neither held nor charged.
                    entry.offer(&checked, number, Duration::ZERO).await.unwrap();
                }
            }
            checked.note_applied(vec![entry.whole]);
            checked.check_history().await;
        });
    }
}

#[test]
fn the_parts_of_an_entry_that_is_never_finished_count_against_the_rate() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = limited(&server, rate_of(100)).await;
        InParts::of(&mut checked, [0..9, 9..18]).send(&checked, [0]).await;
        sleep(11 * SECOND).await;
        let next = InParts::of(&mut checked, [0..9, 9..18]);
        assert_eq!(refusal(next.offer(&checked, 0, SECOND).await), ErrorCode::RateLimited);
    });
}

#[test]
fn its_parts_share_one_bound_on_tiny_layers_which_count_as_index_before_the_commit() {
    simulate(async {
        let server = Server::new(Setup::manual().layers_of(64 << 20).without_disk());
        let mut checked = Checked::create(&server, "a").await;
        let settings = TenantSettings { layer_bytes: Some(1), ..Default::default() };
        checked.tenant.configure(settings, None).await.unwrap();
        let entry = InParts::of(&mut checked, [0..6000, 6000..13_000, 13_000..15_000]);
        entry.send(&checked, 0..2).await;
        settle().await;
        let unfinished_bytes = server.host.usage().index_memory_bytes;
        entry.finish(&mut checked, 2).await;
        let layers = checked.tenant.layers().len();
        assert!((4096..=4096 + 3).contains(&layers), "{layers}");
        assert!(unfinished_bytes > 4096 * 184, "{unfinished_bytes}");
        checked.check_at(checked.tip()).await;
    });
}

#[test]
fn refused_writers_that_have_gone_hold_up_another_tenant_for_half_a_minute_in_all() {
    simulate(async {
        let server =
            Server::new(Setup::manual().with(|config| config.write_through_memory_bytes = 1));
        let uploads = server.bucket.hold(is_layer_write);
        for number in 0..12 {
            let mut gone = Checked::create(&server, &format!("gone{number}")).await;
            let entry = InParts::of(&mut gone, [0..3, 3..6]);
            assert_eq!(entry.offer(&gone, 0, Duration::ZERO).await.is_ok(), number == 0);
        }
        uploads.release();
        let mut checked = Checked::create(&server, "a").await;
        let entry = InParts::of(&mut checked, [0..3, 3..6]);
        entry.offer(&checked, 0, 31 * SECOND).await.unwrap();
        entry.finish(&mut checked, 1).await;
    });
}

#[test]
fn a_writer_that_dies_while_its_part_waits_for_the_rate_is_silent_from_then_on() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = limited(&server, rate_of(100)).await;
        let entry = InParts::of(&mut checked, [0..9, 9..18]);
        entry.send(&checked, [0]).await;
        tokio::time::timeout(2 * SECOND, entry.offer(&checked, 1, MINUTE)).await.unwrap_err();
        checked.tenant.configure(TenantSettings::default(), None).await.unwrap();
        sleep(11 * SECOND).await;
        checked.touch([0]).await;
    });
}

#[test]
fn abandoned_parts_are_deleted_soon_after_an_outage_or_a_change_of_owner() {
    for is_moved in [false, true] {
        simulate(async {
            let mut server = Server::new(Setup::manual());
            let limits = TenantLimits { stored_bytes: NonZeroU64::new(1000), ..Default::default() };
            let mut checked = limited(&server, limits).await;
            let entry = InParts::of(&mut checked, [0..30, 30..60]);
            entry.send(&checked, [0]).await;
            sleep(SECOND).await;
            assert_eq!(stored_layers(&server), 1);
            if is_moved {
                server.wipe();
                checked.reattach(&server).await;
            }
            entry.offer(&checked, 1, WAIT).await.unwrap_err();
            server.bucket.set_down(!is_moved);
            sleep(MINUTE).await;
            server.bucket.set_down(false);
            sleep(2 * MINUTE).await;
            assert_eq!(stored_layers(&server), 0);
        });
    }
}

#[test]
fn a_change_of_limits_shortens_a_wait_only_as_far_as_the_rate_has_risen() {
    for (rate, share) in [(50, 1), (100, 1), (400, 4)] {
        simulate(async {
            let server = Server::new(Setup::manual());
            let mut checked = limited(&server, rate_of(100)).await;
            let entry = InParts::of(&mut checked, [0..9, 9..18]);
            entry.send(&checked, [0]).await;
            let limits = TenantLimits { reads_per_second: NonZeroU64::new(9), ..rate_of(rate) };
            let settings = TenantSettings { limits, ..Default::default() };
            checked.tenant.configure(settings, None).await.unwrap();
            let (began, seconds) = (Instant::now(), entry.parts[0].1.len() as u64 / 100 / share);
            entry.offer(&checked, 1, 60 * MINUTE).await.unwrap();
            assert!(seconds > 4 && began.elapsed().as_secs().abs_diff(seconds) <= 2, "{rate}");
        });
    }
}

#[test]
fn parts_count_against_stored_bytes_as_they_are_stored() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let limits = TenantLimits { stored_bytes: NonZeroU64::new(100_000), ..Default::default() };
        let mut checked = limited(&server, limits).await;
        let image = |page| (PageNo(page), Change::Image { data: vec![7; PAGE_BYTES] });
        let parts = (0..5).map(|part| (20 * part..20 * part + 20).map(image).collect());
        let entry = InParts::after(checked.end(), parts);
        let uploads = server.bucket.hold(is_layer_write);
        entry.send(&checked, [0]).await;
        assert_eq!(refusal(entry.offer(&checked, 1, SECOND).await), ErrorCode::Overloaded);
        uploads.release();
        entry.finish(&mut checked, 1).await;
        assert!(checked.tenant.index().map().bytes() < 100_000);
        checked.check_history().await;
    });
}

/// A known issue.
#[test]
#[should_panic(expected = "the debt was forgiven")]
fn a_wait_for_the_rate_outlasts_a_change_of_owner() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = limited(&server, rate_of(100)).await;
        checked.fill(0..9).await;
        checked.flush().await;
        checked.reattach(&server).await;
        let next = checked.images([0]);
        assert!(checked.try_append(next, SECOND).await.is_err(), "the debt was forgiven");
    });
}
