//! History expires only once its owners have measured the period, whatever the wall clocks say.

use tidewell_index::Edit;
use tidewell_types::{Retention, TenantSettings};

use super::{Clocked, DAY, HOUR, pass};

#[tokio::test(start_paused = true)]
async fn clocks_that_are_ahead_from_a_start_and_for_over_a_day_erase_nothing() {
    let mut tenant = Clocked::written_for(3).await;
    tenant.skew_by_days(40, 40);
    tenant.restart().await;
    pass(DAY + HOUR).await;
    assert_eq!(tenant.horizon(), 0, "history expired early");
    for (day, horizon) in [(31, 0), (32, 10), (34, 30)] {
        tenant.wait_for_day(day).await;
        assert_eq!(tenant.horizon(), horizon, "day {day}");
    }
}

#[tokio::test(start_paused = true)]
async fn clocks_that_are_further_ahead_at_each_of_two_starts_erase_nothing_within_hours() {
    let mut tenant = Clocked::written_for(3).await;
    for days in [40, 42] {
        tenant.skew_by_days(days, days);
        tenant.restart().await;
        tenant.owner.flush(1).await;
    }
    pass(2 * HOUR).await;
    assert_eq!(tenant.horizon(), 0, "history expired early");
}

/// To the servers, this is a machine that runs for eight hours a day.
#[tokio::test(start_paused = true)]
async fn clocks_that_are_further_ahead_at_every_start_erase_nothing() {
    let mut tenant = Clocked::new().await;
    for start in 1..=89 {
        tenant.skew_by_seconds(start * 16 * HOUR as i64, start * 16 * HOUR as i64);
        tenant.restart().await;
        pass(8 * HOUR).await;
        tenant.owner.flush(1).await;
        assert_eq!(tenant.horizon(), 0, "history expired early");
    }
}

#[tokio::test(start_paused = true)]
async fn a_step_of_both_clocks_that_lasts_erases_nothing() {
    let mut tenant = Clocked::written_for(20).await;
    tenant.skew_by_days(5, 5);
    tenant.owner.flush(1).await;
    for (day, horizon) in [(24, 0), (28, 0), (31, 0), (33, 20)] {
        tenant.wait_for_day(day).await;
        assert_eq!(tenant.horizon(), horizon, "day {day}");
    }
}

#[tokio::test(start_paused = true)]
async fn commits_that_clocks_dated_too_early_from_a_start_keep_their_period() {
    let mut tenant = Clocked::written_for(1).await;
    tenant.wait_for_day(20).await;
    tenant.skew_by_days(-10, -10);
    tenant.restart().await;
    tenant.owner.flush(1).await;
    tenant.skew_by_days(0, 0);
    tenant.restart().await;
    for (day, horizon) in [(50, 0), (51, 20)] {
        tenant.wait_for_day(day).await;
        assert_eq!(tenant.horizon(), horizon, "day {day}");
    }
}

/// This is what a monotonic clock that runs too fast looks like.
#[tokio::test(start_paused = true)]
async fn measured_time_alone_erases_nothing() {
    let tenant = Clocked::written_for(3).await;
    tenant.wait_for_day(40).await;
    for (local, store) in [(-20, 0), (0, -20), (-20, -20)] {
        tenant.skew_by_days(local, store);
        assert_eq!(tenant.horizon(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn history_expires_on_a_machine_that_runs_for_eight_hours_a_day() {
    let mut tenant = Clocked::new().await;
    for day in 1..=100 {
        tenant.wait_for_day(day).await;
        tenant.restart().await;
        pass(8 * HOUR).await;
        tenant.owner.flush(1).await;
        assert_eq!(tenant.horizon(), 10 * day.saturating_sub(91), "day {day}");
    }
}

#[tokio::test(start_paused = true)]
async fn history_expires_although_no_attachment_lasts_an_hour() {
    for gap_seconds in [0, DAY - HOUR / 2] {
        let mut tenant = Clocked::new().await;
        for attachments in 1..=48 * 31_u64 {
            pass(gap_seconds).await;
            tenant.restart().await;
            pass(HOUR / 2).await;
            tenant.owner.flush(1).await;
            let most = 10 * attachments.saturating_sub(48 * 30);
            assert!(tenant.horizon() <= most, "history expired early");
        }
        assert!(tenant.horizon() > 0, "nothing has expired");
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_tenants_history_expires_although_no_attachment_lasts_five_minutes() {
    let mut tenant = Clocked::new().await;
    let settings = TenantSettings {
        retention: Retention::Seconds(HOUR),
        layer_bytes: None,
        ..Default::default()
    };
    let edit = Edit { settings: Some(settings), ..tenant.owner.plan_flush(1).await };
    tenant.owner.commit(edit).await.unwrap();
    for _ in 0..100 {
        tenant.idle_for(4 * 60).await;
        tenant.restart().await;
    }
    assert!(tenant.horizon() > 0, "nothing has expired");
}

#[tokio::test(start_paused = true)]
async fn attachments_of_seconds_expire_nothing_early_and_commit_less_than_once_each() {
    for held_seconds in [5, 30, 100] {
        let mut tenant = Clocked::new().await;
        let retention = Retention::Seconds(10 * held_seconds);
        let settings = Some(TenantSettings { retention, layer_bytes: None, ..Default::default() });
        let edit = Edit { settings, ..tenant.owner.plan_flush(1).await };
        tenant.owner.commit(edit).await.unwrap();
        for attachments in 0..300 {
            assert!(attachments > 10 || tenant.horizon() == 0, "history expired early");
            tenant.idle_for(held_seconds).await;
            tenant.restart().await;
        }
        assert!(tenant.horizon() > 0, "nothing has expired in attachments of {held_seconds} s");
        let commits = tenant.owner.committer.index().number() - 301;
        assert!(commits <= 150, "{commits} commits");
    }
}

#[tokio::test(start_paused = true)]
async fn a_change_of_owner_loses_at_most_half_of_an_idle_attachment_and_at_most_a_day() {
    for (held_seconds, attachments) in [(HOUR / 2, 4 * 48), (5 * HOUR, 20), (3 * DAY, 1)] {
        let mut tenant = Clocked::new().await;
        let settings = TenantSettings {
            retention: Retention::Seconds(2 * DAY),
            layer_bytes: None,
            ..Default::default()
        };
        let edit = Edit { settings: Some(settings), ..tenant.owner.plan_flush(1).await };
        tenant.owner.commit(edit).await.unwrap();
        for _ in 0..attachments {
            tenant.idle_for(held_seconds).await;
            tenant.restart().await;
        }
        assert_eq!(tenant.horizon(), 10, "attachments of {held_seconds} s");
    }
}
