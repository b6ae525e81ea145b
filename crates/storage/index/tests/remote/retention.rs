//! How far the horizon may go when clocks are wrong.

mod measured;
mod random;
mod sound;

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;
use tidewell_index::Edit;
use tidewell_index::testing::TestBucket;
use tidewell_store::{Store, StoreOptions};
use tidewell_types::{Retention, TenantSettings};
use tokio::time::{Instant, sleep, sleep_until};

use crate::owner::Owner;

const HOUR: u64 = 60 * 60;
const DAY: u64 = 24 * HOUR;
const START: u64 = 20_000 * DAY;

/// The true time, which is that of the test's paused clock, and two wall clocks.
#[derive(Clone)]
struct Clocks {
    origin: Instant,
    bucket: Arc<TestBucket>,
    local_skew: Arc<AtomicI64>,
}

impl Clocks {
    fn now(&self) -> u64 {
        START + self.origin.elapsed().as_secs()
    }

    async fn start_process(&self, generation: u64) -> Owner {
        let clocks = self.clone();
        let local = move || {
            Duration::from_secs(
                clocks.now().strict_add_signed(clocks.local_skew.load(Ordering::SeqCst)),
            )
        };
        let options = StoreOptions { wall_clock: Arc::new(local), ..self.bucket.options() };
        Owner::attach(Store::new(self.bucket.clone(), options), generation).await
    }
}

struct Clocked {
    owner: Owner,
    clocks: Clocks,
}

impl Clocked {
    async fn new() -> Clocked {
        let bucket = TestBucket::new(1);
        bucket.set_clock(START);
        let clocks = Clocks { origin: Instant::now(), bucket, local_skew: Arc::default() };
        Clocked { owner: clocks.start_process(1).await, clocks }
    }

    /// With a commit of 10 positions on each of the days from 1 to `days`.
    async fn written_for(days: u64) -> Clocked {
        let mut tenant = Clocked::new().await;
        for day in 1..=days {
            tenant.wait_for_day(day).await;
            tenant.owner.flush(1).await;
        }
        tenant
    }

    async fn restart(&mut self) {
        let generation = self.owner.committer.index().generation().0 + 1;
        self.owner = self.clocks.start_process(generation).await;
    }

    async fn wait_for_day(&self, day: u64) {
        sleep_until(self.clocks.origin + Duration::from_secs(day * DAY)).await;
    }

    /// Puts the server's clock and the store's so many days ahead of the true time.
    fn skew_by_days(&self, local: i64, store: i64) {
        self.skew_by_seconds(local * DAY as i64, store * DAY as i64);
    }

    fn skew_by_seconds(&self, local: i64, store: i64) {
        self.clocks.local_skew.store(local, Ordering::SeqCst);
        self.clocks.bucket.set_clock(self.clocks.now().strict_add_signed(store));
    }

    /// Lets time pass with the commits that an idle owner makes to save what it has measured.
    async fn idle_for(&mut self, seconds: u64) {
        let end = Instant::now() + Duration::from_secs(seconds);
        while let Some(due) = self.owner.committer.index().measured_time_due()
            && due <= end
        {
            sleep_until(due).await;
            self.owner.commit(Edit::default()).await.unwrap();
        }
        sleep_until(end).await;
    }

    fn horizon(&self) -> u64 {
        self.owner.committer.index().retention_horizon_now(&self.owner.store).0
    }
}

async fn pass(seconds: u64) {
    sleep(Duration::from_secs(seconds)).await;
}

#[tokio::test(start_paused = true)]
async fn thirty_days_are_kept_and_the_record_of_times_moves_with_the_tenant() {
    let mut tenant = Clocked::new().await;
    for day in 1..=40 {
        tenant.wait_for_day(day).await;
        tenant.owner.flush(1).await;
        assert_eq!(tenant.horizon(), 10 * day.saturating_sub(31));
    }
    tenant.restart().await;
    assert_eq!(tenant.horizon(), 90);
    pass(5 * DAY).await;
    assert_eq!(tenant.horizon(), 140);
}

#[tokio::test(start_paused = true)]
async fn one_clock_or_both_jumping_a_year_either_way_erases_nothing() {
    for (local, store) in [(1, 0), (-1, 0), (0, 1), (0, -1), (1, 1), (-1, -1), (1, -1), (-1, 1)] {
        let mut tenant = Clocked::new().await;
        for (day, wrong) in [(1, 0), (2, 365), (3, 365), (4, 0), (30, 365), (30, 0)] {
            tenant.wait_for_day(day).await;
            tenant.skew_by_days(local * wrong, store * wrong);
            assert_eq!(tenant.horizon(), 0, "{local}, {store}");
            tenant.owner.flush(1).await;
            assert_eq!(tenant.horizon(), 0, "{local}, {store}");
        }
        tenant.wait_for_day(61).await;
        assert_eq!(tenant.horizon(), 60, "retention goes on afterwards");
    }
}

#[tokio::test(start_paused = true)]
async fn a_process_that_starts_with_both_clocks_behind_erases_nothing() {
    let mut tenant = Clocked::written_for(3).await;
    tenant.skew_by_days(-40, -40);
    tenant.restart().await;
    for day in 4..=6 {
        tenant.wait_for_day(day).await;
        tenant.owner.flush(1).await;
    }
    tenant.skew_by_days(0, 0);
    tenant.restart().await;
    tenant.wait_for_day(9).await;
    assert_eq!(tenant.horizon(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_process_that_starts_with_both_clocks_ahead_erases_nothing_for_a_day() {
    let mut tenant = Clocked::written_for(3).await;
    tenant.skew_by_days(40, 40);
    tenant.restart().await;
    for _ in 0..23 {
        tenant.owner.flush(1).await;
        pass(HOUR).await;
        assert_eq!(tenant.horizon(), 0);
    }
    tenant.skew_by_days(0, 0);
    tenant.wait_for_day(10).await;
    assert_eq!(tenant.horizon(), 0);
}

#[tokio::test(start_paused = true)]
async fn stamps_that_an_earlier_process_left_in_the_future_do_not_hold_retention_up() {
    let mut tenant = Clocked::written_for(3).await;
    tenant.skew_by_days(365, 365);
    tenant.owner.flush(1).await;
    tenant.owner.flush(1).await;
    tenant.skew_by_days(0, 0);
    tenant.restart().await;
    for (day, horizon) in [(31, 0), (33, 20), (34, 50)] {
        tenant.wait_for_day(day).await;
        assert_eq!(tenant.horizon(), horizon, "day {day}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_difference_between_the_two_wall_clocks_is_reported() {
    let mut tenant = Clocked::written_for(1).await;
    for (local, store, skew) in [(0, 30, 30), (0, -600, 600), (600, 600, 0)] {
        tenant.skew_by_seconds(local, store);
        tenant.owner.flush(1).await;
        let mut registry = Registry::default();
        tenant.owner.store.register_metrics(&mut registry);
        let mut text = String::new();
        encode(&mut text, &registry).unwrap();
        assert!(text.contains(&format!("clock_skew_seconds {skew}\n")), "{text}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_owner_whose_clocks_are_ahead_expires_only_what_is_truly_old() {
    let mut tenant = Clocked::written_for(35).await;
    tenant.skew_by_days(40, 40);
    tenant.restart().await;
    for _ in 0..23 {
        pass(HOUR).await;
        tenant.owner.flush(1).await;
        assert!(tenant.horizon() <= 50, "{}", tenant.horizon());
    }
}

#[tokio::test(start_paused = true)]
async fn commits_and_restarts_do_not_shorten_the_day_for_which_clocks_may_be_ahead() {
    let mut tenant = Clocked::written_for(3).await;
    tenant.skew_by_days(40, 40);
    for _ in 0..11 {
        tenant.owner.flush(1).await;
        tenant.restart().await;
        pass(2 * HOUR).await;
        assert_eq!(tenant.horizon(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn retention_by_position_trails_the_durable_one() {
    let mut tenant = Clocked::new().await;
    let settings = TenantSettings {
        retention: Retention::Positions { positions: 25, min_seconds: 0 },
        layer_bytes: None,
        ..Default::default()
    };
    let edit = Edit { settings: Some(settings), ..tenant.owner.plan_flush(2).await };
    tenant.owner.commit(edit).await.unwrap();
    assert_eq!(tenant.horizon(), 0);
    tenant.owner.flush(2).await;
    assert_eq!(tenant.horizon(), 15);
}
