//! Times that no server can know. Each test demands the promise, and is expected to fail.
//!
//! `journal/bug-lsn-at-cannot-know-the-time.md` pairs each with a history in which the same inputs
//! make the same answer right.

use super::{Clocked, HOUR, pass};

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
#[should_panic(expected = "lsn-at is too early")]
async fn clocks_that_stay_ahead_from_a_start_date_no_commit_too_late() {
    let mut tenant = Clocked::written_for(1).await;
    tenant.skew_by_days(10, 10);
    tenant.restart().await;
    tenant.wait_for_day(2).await;
    tenant.owner.flush(1).await;
    tenant.wait_for_day(3).await;
    assert_eq!(tenant.at_noon_of(2), Some(20), "lsn-at is too early");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "lsn-at is too late")]
async fn a_store_that_steps_back_only_while_a_commit_is_held_up_does_not_date_it_too_early() {
    let mut tenant = Clocked::written_for(1).await;
    pass(HOUR).await;
    let landed = tenant.flush_slowly_while_the_store_steps_back(8).await;
    tenant.restart().await;
    assert_eq!(tenant.lsn_at(landed - 1), Some(10), "lsn-at is too late");
}

/// It could as well be the other clock that is behind, and then the commit was made at the later time.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "lsn-at is too early")]
async fn a_clock_that_is_under_a_minute_ahead_makes_no_position_too_old() {
    let mut tenant = Clocked::written_for(1).await;
    pass(HOUR).await;
    tenant.skew_by_seconds(50, 0);
    tenant.restart().await;
    tenant.owner.flush(1).await;
    pass(60).await;
    assert_ne!(tenant.ask(tenant.clocks.now() - 20), Ok(Some(10)), "lsn-at is too early");
}
