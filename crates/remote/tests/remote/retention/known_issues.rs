//! What wrong clocks can still do. Each test demands the promise, and is expected to fail.

use super::{Clocked, DAY, HOUR, START, pass};

#[tokio::test(start_paused = true)]
#[should_panic(expected = "history expired early")]
async fn clocks_that_are_ahead_from_a_start_and_for_over_a_day_erase_nothing() {
    let mut tenant = Clocked::written_for(3).await;
    tenant.skew_by_days(40, 40);
    tenant.restart().await;
    pass(DAY + HOUR).await;
    assert_eq!(tenant.horizon(), 0, "history expired early");
}

/// The second step looks like two days without an owner, during which the first has lasted.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "history expired early")]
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

#[tokio::test(start_paused = true)]
#[should_panic(expected = "lsn-at is too late")]
async fn clocks_that_are_behind_from_a_start_date_no_commit_too_early() {
    let mut tenant = Clocked::written_for(1).await;
    tenant.wait_for_day(20).await;
    tenant.skew_by_days(-10, -10);
    tenant.restart().await;
    tenant.owner.flush(1).await;
    tenant.skew_by_days(0, 0);
    assert_eq!(tenant.at_noon_of(19), Some(10), "lsn-at is too late");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "lsn-at is too late")]
async fn a_slow_commit_that_the_store_dated_too_early_is_not_found_too_early_after_a_crash() {
    let mut tenant = Clocked::written_for(1).await;
    tenant.clocks.bucket.set_clock(tenant.clocks.now() - 300);
    pass(HOUR).await;
    let landed = tenant.flush_slowly().await;
    tenant.skew_by_days(0, 0);
    pass(HOUR).await;
    tenant.restart().await;
    assert_eq!(tenant.lsn_at(landed - 1), Some(10), "lsn-at is too late");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "lsn-at is too early")]
async fn commits_are_found_by_time_once_clocks_that_were_ahead_from_a_start_are_right() {
    let mut tenant = Clocked::written_for(1).await;
    tenant.skew_by_days(365, 365);
    tenant.restart().await;
    tenant.skew_by_days(0, 0);
    tenant.wait_for_day(2).await;
    tenant.owner.flush(1).await;
    tenant.wait_for_day(9).await;
    assert_eq!(tenant.lsn_at(START + 8 * DAY), Some(20), "lsn-at is too early");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "nothing has expired")]
async fn history_expires_although_no_attachment_lasts_an_hour() {
    let mut tenant = Clocked::new().await;
    for day in 1..=40 {
        tenant.wait_for_day(day).await;
        tenant.restart().await;
        pass(HOUR / 2).await;
        tenant.owner.flush(1).await;
    }
    assert!(tenant.horizon() > 0, "nothing has expired");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "lsn-at is too early")]
async fn a_new_owners_commits_are_found_by_time_once_a_clock_that_was_minutes_ahead_is_right() {
    let tenant = Clocked::moved_after_a_clock_was_ahead(600).await;
    pass(5).await;
    let durable = tenant.owner.durable();
    assert_eq!(tenant.lsn_at(tenant.clocks.now() - 1), Some(durable), "lsn-at is too early");
}

/// The last commit is dated by the index's `Last-Modified`, which a copy renews.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "lsn-at is too early")]
async fn the_last_commit_is_found_by_time_after_its_index_was_copied_back() {
    let mut tenant = Clocked::written_for(2).await;
    tenant.wait_for_day(9).await;
    let bucket = tenant.clocks.bucket.clone();
    let key = bucket.keys().into_iter().find(|key| key.starts_with("indexes/")).unwrap();
    bucket.touch(&key);
    tenant.restart().await;
    assert_eq!(tenant.at_noon_of(8), Some(20), "lsn-at is too early");
}
