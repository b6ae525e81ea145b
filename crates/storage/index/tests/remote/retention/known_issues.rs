//! Times that no server can know. Each test demands the promise, and is expected to fail.
//!
//! `journal/bug-lsn-at-cannot-know-the-time.md` pairs each with a history in which the same inputs
//! make the same answer right.

use tidewell_index::Edit;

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

#[tokio::test(start_paused = true)]
#[should_panic(expected = "lsn-at is too late")]
async fn clocks_that_fall_behind_one_after_the_other_date_no_commit_too_early() {
    let mut tenant = Clocked::written_for(1).await;
    pass(HOUR).await;
    tenant.skew_by_seconds(-300, 0);
    tenant.restart().await;
    tenant.owner.flush(1).await;
    pass(HOUR).await;
    tenant.skew_by_seconds(-300, -200);
    tenant.owner.flush(1).await;
    assert_ne!(tenant.ask(tenant.clocks.now() - 100), Ok(Some(30)), "lsn-at is too late");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "lsn-at is too late")]
async fn clocks_that_step_back_and_stay_there_date_no_commit_too_early() {
    let mut tenant = Clocked::written_for(1).await;
    tenant.skew_by_seconds(-300, -300);
    tenant.owner.flush(1).await;
    pass(2 * HOUR).await;
    tenant.owner.flush(1).await;
    assert_ne!(tenant.ask(tenant.clocks.now() - 100), Ok(Some(30)), "lsn-at is too late");
}

/// A machine that has been suspended sees the same, and its clocks are right.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "lsn-at is too early")]
async fn clocks_that_step_ahead_and_stay_there_date_no_commit_too_late() {
    let mut tenant = Clocked::written_for(1).await;
    tenant.skew_by_seconds(300, 300);
    tenant.owner.flush(1).await;
    pass(200).await;
    assert_ne!(tenant.ask(tenant.clocks.now() - 10), Ok(Some(10)), "lsn-at is too early");
}

/// The commit may as well have been held up until then, with every clock right.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "lsn-at is too early")]
async fn an_index_that_is_copied_back_within_a_minute_makes_no_position_too_old() {
    let mut tenant = Clocked::written_for(1).await;
    pass(50).await;
    tenant.copy_index_back();
    tenant.restart().await;
    assert_ne!(tenant.ask(tenant.clocks.now() - 20), Ok(Some(0)), "lsn-at is too early");
}

/// Whole seconds make a right clock of the store seem nearly as far behind the server's.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "lsn-at is too early")]
async fn a_clock_that_is_four_seconds_ahead_makes_no_position_too_old() {
    let mut tenant = Clocked::written_for(1).await;
    pass(HOUR).await;
    tenant.skew_by_seconds(4, 0);
    tenant.restart().await;
    tenant.owner.flush(1).await;
    pass(5).await;
    assert_ne!(tenant.ask(tenant.clocks.now() - 2), Ok(Some(10)), "lsn-at is too early");
}

/// The clocks may as well have been right at first, and an hour behind for the second commit.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "lsn-at is too early")]
async fn clocks_that_were_an_hour_ahead_spoil_no_later_commit_although_its_owner_soon_ends() {
    let mut tenant = Clocked::written_for(1).await;
    tenant.skew_by_seconds(HOUR as i64, HOUR as i64);
    tenant.restart().await;
    tenant.owner.flush(1).await;
    tenant.skew_by_days(0, 0);
    pass(600).await;
    tenant.owner.flush(1).await;
    let asked = tenant.clocks.now() + HOUR / 2;
    pass(2 * HOUR).await;
    tenant.restart().await;
    assert!(tenant.ask(asked).unwrap_or(Some(30)) == Some(30), "lsn-at is too early");
}

/// It sees the same as after clocks that were ahead for a moment.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "lsn-at is too late")]
async fn clocks_that_go_back_by_the_length_of_a_suspension_date_no_commit_too_early() {
    let mut tenant = Clocked::written_for(1).await;
    // The true time is 300 s later than the test's from here on.
    tenant.skew_by_seconds(300, 300);
    tenant.owner.commit(Edit::default()).await.unwrap();
    tenant.skew_by_days(0, 0);
    pass(10).await;
    tenant.owner.flush(1).await;
    assert_ne!(tenant.ask(tenant.clocks.now() + 200), Ok(Some(20)), "lsn-at is too late");
}
