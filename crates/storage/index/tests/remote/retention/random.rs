//! Random histories of steps, drift, suspensions, slow commits and changes of owner, judged by the true time.

use std::time::Duration;

use tidewell_index::Edit;
use tidewell_types::{Retention, TenantSettings};
use tokio::time::sleep_until;

use super::{Clocked, HOUR, pass};

const PERIOD: u64 = 2 * HOUR;

/// Which wall clocks a history lets go wrong.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Wrong {
    Neither,
    /// Either, in either direction, but never both at once.
    One,
    /// One as above, or both by the same amount ahead.
    BothAhead,
    /// Both, each by any amount.
    Both,
}

struct History {
    tenant: Clocked,
    rng: fastrand::Rng,
    wrong: Wrong,
    /// How far the server's clock and the store's are ahead of the true time.
    skews: (i64, i64),
    /// How far the true time is ahead of the monotonic clock.
    unmeasured_seconds: i64,
    /// The true second in which each commit landed. Each makes ten more positions durable.
    commits: Vec<u64>,
    story: Vec<String>,
}

impl History {
    async fn new(seed: u64, wrong: Wrong) -> History {
        let mut tenant = Clocked::new().await;
        let settings = TenantSettings {
            retention: Retention::Seconds(PERIOD),
            layer_bytes: None,
            ..Default::default()
        };
        tenant.owner.commit(Edit { settings: Some(settings), ..Edit::default() }).await.unwrap();
        let (rng, story) = (fastrand::Rng::with_seed(seed), vec![format!("seed {seed}")]);
        History { tenant, rng, wrong, skews: (0, 0), unmeasured_seconds: 0, commits: vec![], story }
    }

    fn now(&self) -> u64 {
        self.tenant.clocks.now().strict_add_signed(self.unmeasured_seconds)
    }

    /// From nothing to `2^bits`, with every order of magnitude as likely.
    fn any(&mut self, bits: u32) -> u64 {
        let scale = self.rng.u32(..=bits);
        self.rng.u64(..1 << scale)
    }

    fn any_skew(&mut self) -> i64 {
        self.any(15) as i64 * if self.rng.bool() { 1 } else { -1 }
    }

    fn set_clocks(&mut self, skews: (i64, i64)) {
        self.skews = skews;
        let unmeasured = self.unmeasured_seconds;
        self.tenant.skew_by_seconds(unmeasured + skews.0, unmeasured + skews.1);
    }

    fn step_clocks(&mut self) {
        let (skew, other) = (self.any_skew(), self.any_skew());
        let creep = |skew: i64| skew + skew.signum() * other.abs().min(30);
        let skews = match (self.wrong, self.rng.u8(0..7)) {
            (Wrong::Neither, _) | (_, 0 | 1) => (0, 0),
            (Wrong::BothAhead, 2 | 3) => (skew.abs(), skew.abs()),
            (Wrong::Both, 2) => (skew, skew),
            (Wrong::Both, 3) => (skew, other),
            (_, 4) => (creep(self.skews.0), creep(self.skews.1)),
            _ if self.rng.bool() => (skew, 0),
            _ => (0, skew),
        };
        self.set_clocks(skews);
    }

    async fn commit(&mut self, held_seconds: u64) {
        let landed = self.tenant.flush_held_up(held_seconds, self.rng.bool()).await;
        let landed = landed.strict_add_signed(self.unmeasured_seconds);
        self.commits.push(landed);
    }

    async fn step(&mut self) {
        let (seconds, began) = (self.any(11), self.now());
        let what = match self.rng.u8(0..12) {
            0 | 1 => {
                self.step_clocks();
                "step"
            }
            2 => {
                self.tenant.restart().await;
                "restart"
            }
            3 => {
                self.unmeasured_seconds += seconds as i64;
                self.set_clocks(self.skews);
                "suspension"
            }
            4 => {
                pass(seconds).await;
                // A fast monotonic clock raises doubts, and helps two that are ahead to erase history.
                let is_fast = self.wrong == Wrong::One && self.rng.bool();
                self.unmeasured_seconds += seconds as i64 / if is_fast { -100 } else { 100 };
                self.set_clocks(self.skews);
                "drift"
            }
            5 => {
                pass(seconds).await;
                "pause"
            }
            6 => {
                self.tenant.idle_for(4 * seconds).await;
                "idle"
            }
            7 => {
                self.tenant.owner.commit(Edit::default()).await.unwrap();
                "empty commit"
            }
            8 => {
                self.commit(seconds / 4).await;
                "slow commit"
            }
            _ => {
                self.commit(0).await;
                "commit"
            }
        };
        // The store's clock can be set only to a whole second.
        let origin = self.tenant.clocks.origin;
        let whole_seconds = origin.elapsed().as_millis().div_ceil(1000) as u64;
        sleep_until(origin + Duration::from_secs(whole_seconds)).await;
        let (now, skews, durable) = (self.now(), self.skews, self.tenant.owner.durable());
        self.story.push(format!("{began} to {now}: {what}, skews {skews:?}, durable {durable}"));
    }

    fn landed_by(&self, seconds: u64) -> u64 {
        10 * self.commits.partition_point(|&landed| landed <= seconds) as u64
    }

    fn check(&self) {
        let now = self.now();
        let (horizon, old) = (self.tenant.horizon(), self.landed_by(now - PERIOD));
        assert!(horizon <= old, "history expired early: {:#?}", self.story);
    }

    /// Puts the clocks right, after which all history must expire.
    async fn check_recovery(&mut self) {
        self.set_clocks((0, 0));
        for _ in 0..2 {
            self.tenant.owner.commit(Edit::default()).await.unwrap();
            self.tenant.idle_for(48 * HOUR).await;
        }
        let (before, story) = (self.tenant.owner.durable(), self.story.clone());
        assert_eq!(self.tenant.horizon(), before, "history is kept for good: {story:#?}");
    }
}

async fn check_histories(wrong: Wrong) {
    let seeds = std::env::var("TIDEWELL_CLOCK_SEEDS").map_or(200, |it| it.parse().unwrap());
    for seed in 0..seeds {
        let mut history = History::new(seed, wrong).await;
        // A long history fills the timeline, so that stamps are dropped.
        for _ in 0..if seed % 100 == 0 { 2000 } else { 80 } {
            history.step().await;
            history.check();
        }
        history.check_recovery().await;
    }
}

#[tokio::test(start_paused = true)]
async fn with_right_clocks_history_keeps_its_period_and_then_expires() {
    check_histories(Wrong::Neither).await;
}

#[tokio::test(start_paused = true)]
async fn one_wrong_clock_neither_erases_history_nor_keeps_it_for_good() {
    check_histories(Wrong::One).await;
}

#[tokio::test(start_paused = true)]
async fn two_clocks_that_are_ahead_neither_erase_history_nor_keep_it_for_good() {
    check_histories(Wrong::BothAhead).await;
}

#[tokio::test(start_paused = true)]
async fn no_clocks_erase_history_or_keep_it_for_good() {
    check_histories(Wrong::Both).await;
}
