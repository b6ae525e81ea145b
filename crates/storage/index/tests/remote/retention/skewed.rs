//! Among owners whose clocks start ahead or behind, `lsn-at` gives no position before its time.

use tidewell_index::Edit;
use tidewell_types::Lsn;

use super::{Clocked, HOUR, pass};

/// Seconds to minutes, either way, and often none.
fn any_skew(rng: &mut fastrand::Rng) -> i64 {
    let scale = rng.u32(0..11);
    rng.i64(1 - (1 << scale)..1 << scale)
}

/// `skews` draws how far a new owner's clock and the store's are ahead.
async fn check_history(seed: u64, skews: impl Fn(&mut fastrand::Rng) -> (i64, i64)) {
    let (mut rng, mut tenant) = (fastrand::Rng::with_seed(seed), Clocked::new().await);
    // For each ten positions, the second in which they became durable.
    let (mut landed, mut story) = (Vec::new(), Vec::new());
    for _ in 0..40 {
        let scale = rng.u32(0..9);
        let seconds = rng.u64(..1 << scale);
        match rng.u8(0..6) {
            0 => {
                let (local, store) = skews(&mut rng);
                tenant.skew_by_seconds(local, store);
                tenant.restart().await;
                story.push(format!("restart with {local} and {store}"));
            }
            1 => pass(seconds).await,
            2 => _ = tenant.owner.commit(Edit::default()).await.unwrap(),
            3 => {
                landed.push(tenant.flush_held_up(seconds, rng.bool()).await);
                story.push(format!("commit of {seconds} s at {:?}", landed.last()));
            }
            _ => {
                landed.push(tenant.clocks.now());
                tenant.owner.flush(1).await;
                story.push(format!("commit at {:?}", landed.last()));
            }
        }
        for asked in landed.iter().map(|second| second - 1) {
            let durable = 10 * landed.partition_point(|&it| it <= asked) as u64;
            let found = tenant.ask(asked).ok().flatten();
            assert!(found <= Some(durable), "seed {seed}: too late at {asked}: {story:#?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_position_is_too_new_while_no_clock_is_behind() {
    for seed in 0..300 {
        check_history(seed, |rng| (any_skew(rng).abs(), any_skew(rng).abs())).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_position_is_too_new_while_only_the_servers_clock_is_behind() {
    for seed in 0..300 {
        check_history(seed, |rng| (any_skew(rng), any_skew(rng).abs())).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_position_is_too_new_while_only_the_stores_clock_is_behind() {
    for seed in 0..300 {
        check_history(seed, |rng| (any_skew(rng).abs(), any_skew(rng))).await;
    }
}

/// The first owner's own clock is right, and dates its commits rightly.
async fn check_two_owners_of_a_store_that_is_behind(seconds: i64) {
    let mut tenant = Clocked::written_for(1).await;
    pass(HOUR).await;
    tenant.skew_by_seconds(0, -seconds);
    tenant.restart().await;
    let before = tenant.clocks.now();
    for _ in 0..10 {
        pass(2).await;
        tenant.owner.flush(1).await;
    }
    tenant.skew_by_seconds(-seconds, -seconds);
    tenant.restart().await;
    for _ in 0..seconds + 5 {
        let recorded = tenant.owner.committer.index().lsn_at(before);
        assert_eq!(recorded, Some(Lsn(10)), "lsn-at is too late");
        // The first owner's clock may as well have been ahead, and that position be too old.
        let found = tenant.ask(before);
        assert!(found == Ok(Some(10)) || found.is_err() && seconds > 4, "{found:?}");
        tenant.owner.commit(Edit::default()).await.unwrap();
        pass(1).await;
    }
    pass(10 * seconds as u64).await;
    assert_eq!(tenant.lsn_at(before), Some(10));
}

#[tokio::test(start_paused = true)]
async fn a_new_owner_whose_clocks_are_behind_keeps_the_dates_of_one_whose_store_was_behind() {
    for seconds in [3, 25, 55] {
        check_two_owners_of_a_store_that_is_behind(seconds).await;
    }
}

/// Given up: it looks the same if the first owner's clock was ahead, and all the others are right.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "lsn-at is too late")]
async fn a_new_owner_whose_clocks_are_minutes_behind_keeps_those_dates_too() {
    check_two_owners_of_a_store_that_is_behind(300).await;
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_was_seconds_ahead_delays_the_next_owners_dates_by_no_more() {
    for (local, store) in [(0, 30), (30, 0)] {
        let mut tenant = Clocked::moved_after_clocks_were_ahead(local, store).await;
        pass(27).await;
        tenant.owner.commit(Edit::default()).await.unwrap();
        assert_eq!(tenant.lsn_at(tenant.clocks.now()), Some(tenant.owner.durable()));
    }
}
