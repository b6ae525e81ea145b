//! After clocks were wrong, `lsn-at` gives the true position or refuses.

use tidewell_remote::{Edit, TimeInDoubt};

use super::{Clocked, DAY, HOUR, START, pass};

#[tokio::test(start_paused = true)]
async fn a_slow_commit_that_the_store_dated_too_early_is_not_found_too_early_after_a_crash() {
    let mut tenant = Clocked::written_for(1).await;
    tenant.clocks.bucket.set_clock(tenant.clocks.now() - 300);
    pass(HOUR).await;
    let landed = tenant.flush_slowly().await;
    tenant.skew_by_days(0, 0);
    pass(HOUR).await;
    tenant.restart().await;
    assert_eq!([landed - 1, landed + 1].map(|at| tenant.lsn_at(at)), [10, 20].map(Some));
}

#[tokio::test(start_paused = true)]
async fn nor_is_one_that_the_store_dated_before_it_was_sent() {
    let mut tenant = Clocked::written_for(1).await;
    pass(HOUR).await;
    let landed = tenant.flush_slowly_while_the_store_steps_back(300).await;
    tenant.restart().await;
    assert_eq!([landed - 1, landed].map(|at| tenant.lsn_at(at)), [10, 20].map(Some));
}

#[tokio::test(start_paused = true)]
async fn a_new_owners_commits_are_found_by_time_once_a_clock_that_was_minutes_ahead_is_right() {
    for (local, store) in [(0, 600), (600, 0)] {
        let tenant = Clocked::moved_after_clocks_were_ahead(local, store).await;
        pass(5).await;
        let durable = tenant.owner.durable();
        assert_eq!(tenant.lsn_at(tenant.clocks.now() - 1), Some(durable), "lsn-at is too early");
    }
}

/// The clocks may as well have been right at the start, and be a year behind now.
#[tokio::test(start_paused = true)]
async fn no_position_is_too_old_after_clocks_that_were_ahead_from_a_start_are_right() {
    let mut tenant = Clocked::written_for(1).await;
    tenant.skew_by_days(365, 365);
    tenant.restart().await;
    tenant.skew_by_days(0, 0);
    tenant.wait_for_day(2).await;
    tenant.owner.flush(1).await;
    tenant.wait_for_day(9).await;
    let doubt = tenant.ask(START + 8 * DAY).expect_err("lsn-at is too early");
    assert_eq!((doubt.from_seconds, tenant.at_noon_of(1)), (START + 2 * DAY + 1, Some(10)));

    tenant.wait_for_day(33).await;
    tenant.owner.commit(Edit::default()).await.unwrap();
    assert_eq!(tenant.at_noon_of(8), Some(20), "the step has been believed");
}

/// A copy renews `Last-Modified`. The commit may as well have been held up until then.
#[tokio::test(start_paused = true)]
async fn no_position_is_too_old_after_an_index_was_copied_back() {
    let mut tenant = Clocked::written_for(2).await;
    tenant.wait_for_day(9).await;
    tenant.copy_index_back();
    tenant.restart().await;
    let doubt = Err(TimeInDoubt { from_seconds: START + 2 * DAY });
    for _ in 0..2 {
        assert_eq!(tenant.ask(START + 8 * DAY), doubt, "lsn-at is too early");
        assert_eq!([1, 9].map(|day| tenant.at_noon_of(day)), [10, 20].map(Some));
        tenant.restart().await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_last_commit_of_an_idle_tenant_is_found_by_time_after_its_index_was_copied_back() {
    let mut tenant = Clocked::written_for(2).await;
    tenant.idle_for(7 * DAY).await;
    tenant.copy_index_back();
    tenant.restart().await;
    assert_eq!(tenant.at_noon_of(8), Some(20), "lsn-at is too early");
}

#[tokio::test(start_paused = true)]
async fn clocks_that_start_behind_an_idle_owners_last_day_date_no_commit_too_early() {
    let mut tenant = Clocked::written_for(1).await;
    tenant.idle_for(19 * DAY).await;
    tenant.skew_by_days(-10, -10);
    tenant.restart().await;
    tenant.owner.flush(1).await;
    tenant.skew_by_days(0, 0);
    tenant.owner.commit(Edit::default()).await.unwrap();
    assert_eq!([18, 20].map(|day| tenant.at_noon_of(day)), [10, 20].map(Some));
    assert_ne!(tenant.ask(START + 20 * DAY - 1), Ok(Some(20)), "lsn-at is too late");
}

#[tokio::test(start_paused = true)]
async fn commits_under_wrong_clocks_are_refused_meanwhile_and_dated_afterwards() {
    for (local, store) in [(0, 365), (365, 0), (0, -365), (-365, 0), (365, 365)] {
        let mut tenant = Clocked::written_for(1).await;
        tenant.skew_by_days(local, store);
        for day in 2..=4 {
            tenant.wait_for_day(day).await;
            tenant.owner.flush(1).await;
        }
        tenant.wait_for_day(5).await;
        tenant.skew_by_days(0, 0);
        assert!(tenant.ask(START + 4 * DAY + 12 * HOUR).is_err(), "lsn-at is too early");
        tenant.owner.commit(Edit::default()).await.unwrap();
        assert_eq!([1, 2, 3, 4].map(|day| tenant.at_noon_of(day)), [10, 20, 30, 40].map(Some));
    }
}

#[tokio::test(start_paused = true)]
async fn a_time_whose_commits_were_dated_minutes_late_is_refused_until_that_is_a_tenth_of_its_age()
{
    for (local, store) in [(0, 600), (600, 600)] {
        let mut tenant = Clocked::written_for(1).await;
        tenant.skew_by_seconds(local, store);
        for _ in 0..30 {
            pass(60).await;
            tenant.owner.flush(1).await;
        }
        tenant.skew_by_days(0, 0);
        tenant.owner.flush(1).await;
        let asked = START + DAY + 15 * 60;
        assert!(tenant.ask(asked).is_err(), "lsn-at is too early");
        pass(2 * HOUR).await;
        assert_eq!(tenant.lsn_at(asked), Some(60));
    }
}

/// The owner knew the true time, and its successor must not correct it.
#[tokio::test(start_paused = true)]
async fn a_restart_while_both_clocks_have_stepped_back_moves_no_stamp() {
    let mut tenant = Clocked::written_for(10).await;
    tenant.skew_by_days(-15, -15);
    for day in 11..=20 {
        tenant.wait_for_day(day).await;
        tenant.owner.flush(1).await;
    }
    tenant.restart().await;
    tenant.owner.flush(1).await;
    tenant.skew_by_days(0, 0);
    assert_eq!([9, 14, 18].map(|day| tenant.at_noon_of(day)), [90, 140, 180].map(Some));
}

#[tokio::test(start_paused = true)]
async fn a_new_owner_whose_clocks_are_behind_dates_no_earlier_commit_anew() {
    for behind in [3, 25, 300] {
        let (mut tenant, mut truth) = (Clocked::written_for(1).await, Vec::new());
        for _ in 0..14 {
            tenant.owner.flush(1).await;
            truth.push((tenant.clocks.now() + 1, Some(tenant.owner.durable())));
            pass(2).await;
        }
        tenant.owner.flush(1).await;
        tenant.skew_by_seconds(-behind, -behind);
        tenant.restart().await;
        for _ in 0..behind + 5 {
            tenant.owner.commit(Edit::default()).await.unwrap();
            pass(1).await;
        }
        tenant.skew_by_days(0, 0);
        for (at, durable) in truth {
            // Clocks that are minutes behind may as well be right, and the earlier ones ahead.
            if behind < 60 || tenant.ask(at).is_ok() {
                assert_eq!(tenant.lsn_at(at), durable, "with clocks that were {behind} s behind");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "lsn-at is too early")]
async fn a_small_step_ahead_that_was_undone_dates_no_later_commit_too_late() {
    let mut tenant = Clocked::written_for(1).await;
    tenant.skew_by_seconds(30, 30);
    tenant.owner.flush(1).await;
    pass(5).await;
    tenant.skew_by_days(0, 0);
    pass(120).await;
    tenant.owner.flush(1).await;
    pass(20).await;
    assert_ne!(tenant.ask(tenant.clocks.now() - 10), Ok(Some(20)), "lsn-at is too early");
}
