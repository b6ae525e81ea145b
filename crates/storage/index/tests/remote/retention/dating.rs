//! After clocks were wrong, `lsn-at` gives the true position or refuses.

use tidewell_index::{Edit, TimeInDoubt};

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
async fn nor_is_one_that_the_store_dated_just_two_seconds_too_early() {
    let mut tenant = Clocked::written_for(1).await;
    tenant.skew_by_seconds(0, -2);
    pass(HOUR).await;
    let landed = tenant.flush_slowly().await;
    tenant.skew_by_days(0, 0);
    tenant.restart().await;
    assert_eq!([landed - 1, landed + 1].map(|at| tenant.lsn_at(at)), [10, 20].map(Some));
}

#[tokio::test(start_paused = true)]
async fn nor_is_one_of_a_store_whose_slow_replies_hide_that_its_clock_was_set_back() {
    // Either the owner that makes the commit has such replies, or only the next one has.
    for is_before_the_commit in [true, false] {
        let mut tenant = Clocked::written_for(1).await;
        pass(HOUR).await;
        let clocks = tenant.clocks.clone();
        let set_back = |seconds| {
            clocks.bucket.set_clock(clocks.now() - seconds);
            clocks.bucket.hide_clock_lag(seconds);
        };
        let step = async {
            pass(u64::from(!is_before_the_commit)).await;
            set_back(8);
        };
        set_back(if is_before_the_commit { 8 } else { 0 });
        let (landed, ()) = tokio::join!(tenant.flush_slowly(), step);
        set_back(if is_before_the_commit { 0 } else { 8 });
        tenant.restart().await;
        assert_ne!(tenant.ask(landed - 1), Ok(Some(20)), "lsn-at is too late");
        pass(100).await;
        assert_eq!([landed - 1, landed + 1].map(|at| tenant.lsn_at(at)), [10, 20].map(Some));
    }
}

#[tokio::test(start_paused = true)]
async fn nor_is_one_whose_next_owner_gets_a_reply_over_a_quarter_of_an_hour_late() {
    let mut tenant = Clocked::written_for(1).await;
    pass(HOUR).await;
    let landed = tenant.flush_slowly_while_the_store_steps_back(8).await;
    // The store is still 8 s behind, and the reply has waited for a paused process.
    tenant.skew_by_seconds(0, -1008);
    tenant.clocks.bucket.hide_clock_lag(1000);
    tenant.restart().await;
    assert_ne!(tenant.ask(landed - 1), Ok(Some(20)), "lsn-at is too late");
    pass(100).await;
    assert_eq!([landed - 1, landed + 1].map(|at| tenant.lsn_at(at)), [10, 20].map(Some));
}

#[tokio::test(start_paused = true)]
async fn nor_is_one_that_the_store_dated_before_it_was_sent() {
    let mut tenant = Clocked::written_for(1).await;
    pass(HOUR).await;
    let landed = tenant.flush_slowly_while_the_store_steps_back(300).await;
    tenant.restart().await;
    // Nothing shows when it landed, so the older position may be too old for any time since it was sent.
    assert_eq!(tenant.ask(landed - 1), Err(TimeInDoubt { from_seconds: landed - 10 }));
    assert_eq!([landed - 11, landed].map(|at| tenant.lsn_at(at)), [10, 20].map(Some));
    pass(100).await;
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
    assert_eq!((doubt.from_seconds, tenant.at_noon_of(1)), (START + 2 * DAY, Some(10)));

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

/// The machine may as well have been suspended for 30 s, and its clocks be behind now.
#[tokio::test(start_paused = true)]
async fn nor_too_early_and_its_refusals_pass_even_if_the_owner_changes() {
    for moves in [false, true] {
        let mut tenant = Clocked::written_for(1).await;
        tenant.skew_by_seconds(30, 30);
        tenant.owner.flush(1).await;
        tenant.skew_by_days(0, 0);
        pass(120).await;
        let landed = tenant.clocks.now();
        tenant.owner.flush(1).await;
        pass(60).await;
        if moves {
            tenant.restart().await;
        }
        assert!(tenant.ask(landed + 20).is_err(), "either position could be wrong");
        assert_eq!([landed - 1, landed + 32].map(|at| tenant.lsn_at(at)), [20, 30].map(Some));
        pass(200).await;
        assert_eq!(tenant.lsn_at(landed + 20), Some(20));
    }
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_is_under_a_minute_ahead_makes_no_position_too_old() {
    for (local, store) in [(50, 0), (0, 50)] {
        let mut tenant = Clocked::written_for(1).await;
        pass(HOUR).await;
        tenant.skew_by_seconds(local, store);
        tenant.restart().await;
        tenant.owner.flush(1).await;
        pass(60).await;
        assert_ne!(tenant.ask(tenant.clocks.now() - 20), Ok(Some(10)), "lsn-at is too early");
    }
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_creeps_minutes_ahead_makes_no_position_too_old() {
    for (local, store) in [(1, 0), (0, 1)] {
        let mut tenant = Clocked::written_for(1).await;
        for ahead in 1..=600 {
            pass(45).await;
            tenant.skew_by_seconds(local * ahead, store * ahead);
            tenant.owner.flush(1).await;
        }
        let found = tenant.ask(tenant.clocks.now() - 30);
        assert!(found.is_err(), "lsn-at is too early: {found:?} of {}", tenant.owner.durable());
    }
}

#[tokio::test(start_paused = true)]
async fn clocks_that_were_ahead_and_are_right_again_make_no_later_commit_too_old() {
    for ahead in [600, 3000] {
        let mut tenant = Clocked::written_for(1).await;
        tenant.skew_by_seconds(ahead, ahead);
        tenant.restart().await;
        tenant.owner.flush(1).await;
        tenant.skew_by_days(0, 0);
        for _ in 0..(ahead + 300) / 30 {
            pass(30).await;
            tenant.owner.flush(1).await;
        }
        let found = tenant.ask(tenant.clocks.now() - 45);
        assert!(found.is_err(), "lsn-at is too early: {found:?} of {}", tenant.owner.durable());
    }
}

#[tokio::test(start_paused = true)]
async fn an_undated_commit_that_the_next_owner_dates_seconds_late_stays_in_doubt() {
    let mut tenant = Clocked::written_for(1).await;
    tenant.skew_by_days(40, 0);
    tenant.owner.flush(1).await;
    tenant.skew_by_days(0, 0);
    pass(20).await;
    tenant.restart().await;
    assert_ne!(tenant.ask(tenant.clocks.now() - 5), Ok(Some(10)), "lsn-at is too early");
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_starts_with_wrong_clocks_thins_no_earlier_time_unnoticed() {
    for (local, store) in [(-365, 0), (0, -365), (365, 365)] {
        let mut tenant = Clocked::written_for(20).await;
        tenant.skew_by_days(local, store);
        tenant.restart().await;
        for _ in 0..1800 {
            pass(1).await;
            tenant.owner.flush(1).await;
        }
        tenant.skew_by_days(0, 0);
        tenant.owner.flush(1).await;
        for day in 1..20 {
            let found = tenant.ask(START + day * DAY + 12 * HOUR);
            // Two clocks that are a year ahead look like a year without an owner, so stamps are dropped.
            // A position that is too old by a tenth of the time's age is at most two days behind.
            let is_close = |found| (10 * day.saturating_sub(2)..=10 * day).contains(&found);
            let is_excused = local == store && found.ok().is_none_or(|it| it.is_some_and(is_close));
            assert!(
                found == Ok(Some(10 * day)) || is_excused,
                "{local}, {store}, {day}: {found:?}"
            );
        }
    }
}
