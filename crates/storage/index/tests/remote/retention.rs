//! How far the horizon may go, and which position a time gives, when clocks are wrong.

mod dating;
mod known_issues;
mod measured;
mod random;
mod skewed;
mod sound;

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;
use tidewell_index::testing::{Logged, TestBucket};
use tidewell_index::{Edit, Store, StoreOptions, TimeInDoubt};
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

    async fn start_process(&self, generation: u64, options: StoreOptions) -> Owner {
        let clocks = self.clone();
        let local =
            move || clocks.now().strict_add_signed(clocks.local_skew.load(Ordering::SeqCst));
        let options = StoreOptions { wall_clock: Arc::new(local), ..options };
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
        Clocked { owner: clocks.start_process(1, clocks.bucket.options()).await, clocks }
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

    /// Commits while the server's clock and the store's are so many seconds ahead, and again a moment
    /// later under a new owner.
    async fn moved_after_clocks_were_ahead(local: i64, store: i64) -> Clocked {
        let mut tenant = Clocked::written_for(1).await;
        tenant.skew_by_seconds(local, store);
        tenant.owner.flush(1).await;
        tenant.owner.flush(1).await;
        tenant.skew_by_days(0, 0);
        tenant.restart().await;
        pass(5).await;
        tenant.owner.flush(1).await;
        tenant
    }

    async fn restart(&mut self) {
        self.restart_with(self.clocks.bucket.options()).await;
    }

    async fn restart_with(&mut self, options: StoreOptions) {
        let generation = self.owner.committer.index().generation().0 + 1;
        self.owner = self.clocks.start_process(generation, options).await;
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

    /// Commits with a PUT that takes 10 s to reach the store, and tells in which second it landed.
    async fn flush_slowly(&mut self) -> u64 {
        let hold = self.clocks.bucket.hold(Logged::is_index_put);
        let release = async {
            pass(10).await;
            hold.release();
            self.clocks.now()
        };
        tokio::join!(release, self.owner.flush(1)).0
    }

    /// The same, but the store's clock is so far behind from just after the PUT is sent until it has landed.
    async fn flush_slowly_while_the_store_steps_back(&mut self, seconds: u64) -> u64 {
        let clocks = self.clocks.clone();
        let step = async {
            pass(1).await;
            clocks.bucket.set_clock(clocks.now() - seconds);
        };
        let (landed, ()) = tokio::join!(self.flush_slowly(), step);
        self.skew_by_days(0, 0);
        landed
    }

    fn copy_index_back(&self) {
        self.clocks.bucket.touch("indexes/t");
    }

    fn horizon(&self) -> u64 {
        self.owner.store.retention_horizon(self.owner.committer.index()).0
    }

    fn ask(&self, seconds: u64) -> Result<Option<u64>, TimeInDoubt> {
        let found = self.owner.store.lsn_at(self.owner.committer.index(), seconds);
        found.map(|found| found.map(|lsn| lsn.0))
    }

    #[track_caller]
    fn lsn_at(&self, seconds: u64) -> Option<u64> {
        self.ask(seconds).expect("lsn-at is refused")
    }

    fn at_noon_of(&self, day: u64) -> Option<u64> {
        self.lsn_at(START + day * DAY + 12 * HOUR)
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
    let times = [START - 1, START, START + 5 * DAY];
    assert_eq!(times.map(|seconds| tenant.lsn_at(seconds)), [None, Some(0), Some(50)]);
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
        assert_eq!([1, 4, 30].map(|day| tenant.at_noon_of(day)), [10, 40, 60].map(Some));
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
    assert_eq!((tenant.horizon(), tenant.lsn_at(START - DAY)), (0, None));
    assert_eq!([1, 2, 3, 8].map(|day| tenant.at_noon_of(day)), [10, 20, 30, 60].map(Some));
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
    assert_eq!((tenant.horizon(), tenant.at_noon_of(2)), (0, Some(20)));
}

#[tokio::test(start_paused = true)]
async fn stamps_that_an_earlier_process_left_in_the_future_go_only_if_the_operator_says_so() {
    let mut tenant = Clocked::written_for(3).await;
    tenant.skew_by_days(365, 365);
    tenant.owner.flush(1).await;
    tenant.skew_by_days(0, 0);
    for (drops_future_stamps, found) in [(false, None), (true, Some(Some(40)))] {
        tenant
            .restart_with(StoreOptions { drops_future_stamps, ..tenant.clocks.bucket.options() })
            .await;
        assert_eq!((tenant.at_noon_of(2), tenant.ask(tenant.clocks.now()).ok()), (Some(20), found));
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_an_inherited_stamp_keeps_undated_for_minutes_is_counted() {
    // One clock that was ahead keeps nothing undated.
    for (local, store, count) in [(0, 30, 0), (0, 600, 0), (30, 30, 0), (600, 600, 1)] {
        let tenant = Clocked::moved_after_clocks_were_ahead(local, store).await;
        let (mut registry, mut text) = (Registry::default(), String::new());
        tenant.owner.store.register_metrics(&mut registry);
        encode(&mut text, &registry).unwrap();
        assert!(text.contains(&format!("undated_commits_total {count}\n")), "{text}");
    }
}

#[tokio::test(start_paused = true)]
async fn both_clocks_stepping_back_date_no_commit_too_early() {
    let mut tenant = Clocked::written_for(1).await;
    tenant.wait_for_day(20).await;
    tenant.skew_by_days(-10, -10);
    tenant.owner.flush(1).await;
    assert_eq!([19, 20].map(|day| tenant.at_noon_of(day)), [10, 20].map(Some));
}

#[tokio::test(start_paused = true)]
async fn nor_do_they_by_a_fraction_of_a_second() {
    let mut tenant = Clocked::new().await;
    sleep(Duration::from_millis(500)).await;
    tenant.restart().await;
    tenant.wait_for_day(1).await;
    tenant.skew_by_days(-1, -1);
    tenant.owner.flush(1).await;
    assert_eq!([DAY - 1, DAY + 1].map(|at| tenant.lsn_at(START + at)), [0, 10].map(Some));
}

#[tokio::test(start_paused = true)]
async fn a_step_back_that_lasts_as_long_as_it_is_large_is_believed() {
    let mut tenant = Clocked::written_for(1).await;
    tenant.skew_by_days(5, 5);
    tenant.restart().await;
    tenant.skew_by_days(0, 0);
    for (day, found) in [(2, None), (6, None), (8, Some(Some(40)))] {
        tenant.wait_for_day(day).await;
        tenant.owner.flush(1).await;
        pass(5).await;
        assert_eq!(tenant.ask(tenant.clocks.now()).ok(), found, "day {day}");
    }
}

#[tokio::test(start_paused = true)]
async fn half_an_hour_of_clocks_that_are_a_year_ahead_spoils_no_earlier_time() {
    for (local, store) in [(0, 365), (365, 0), (365, 365)] {
        let mut tenant = Clocked::written_for(20).await;
        for ahead in [1; 1800].into_iter().chain([0]) {
            pass(1).await;
            tenant.skew_by_days(local * ahead, store * ahead);
            tenant.owner.flush(1).await;
        }
        assert_eq!([2, 5, 10, 15].map(|day| tenant.at_noon_of(day)), [20, 50, 100, 150].map(Some));
        assert_eq!(tenant.at_noon_of(20), Some(tenant.owner.durable()));
    }
}

#[tokio::test(start_paused = true)]
async fn an_attach_dates_what_was_committed_while_the_clocks_disagreed() {
    let mut tenant = Clocked::new().await;
    tenant.skew_by_days(0, 365);
    tenant.owner.flush(1).await;
    tenant.skew_by_days(0, 0);
    tenant.wait_for_day(2).await;
    tenant.restart().await;
    assert_eq!(tenant.at_noon_of(2), Some(10));
}

#[tokio::test(start_paused = true)]
async fn a_slow_commit_is_dated_by_when_it_landed_even_if_its_owner_then_crashes() {
    for crashes in [false, true] {
        let mut tenant = Clocked::written_for(1).await;
        pass(HOUR).await;
        let landed = tenant.flush_slowly().await;
        if crashes {
            tenant.wait_for_day(5).await;
            tenant.restart().await;
        }
        assert_eq!([landed - 1, landed + 1].map(|at| tenant.lsn_at(at)), [10, 20].map(Some));
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_whose_clock_stays_minutes_behind_does_not_date_a_slow_commit_too_early() {
    let mut tenant = Clocked::written_for(1).await;
    tenant.clocks.bucket.set_clock(tenant.clocks.now() - 300);
    pass(HOUR).await;
    let landed = tenant.flush_slowly().await;
    tenant.wait_for_day(5).await;
    tenant.restart().await;
    assert_eq!([landed - 1, landed + 2].map(|at| tenant.lsn_at(at)), [10, 20].map(Some));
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
    };
    let edit = Edit { settings: Some(settings), ..tenant.owner.plan_flush(2).await };
    tenant.owner.commit(edit).await.unwrap();
    assert_eq!(tenant.horizon(), 0);
    tenant.owner.flush(2).await;
    assert_eq!(tenant.horizon(), 15);
}
