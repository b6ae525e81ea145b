//! The retry budget: a token bucket that limits how many retries one server has to refuse.
//!
//! A read takes a token before it is sent again, and gives the token back if that retry succeeds.
//! Every read that succeeds adds a tenth of a token, and time adds a few. So retries that fail are
//! at most a tenth of the successes plus that floor, while a backlog that the server can answer
//! drains as fast as it does answer. The floor sinks while no retry succeeds, since a server may have
//! thousands of clients. A read that finds no token waits for one: the budget fails
//! nothing. `journal/retry-budget.md` has the reasons.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use crate::adaptive_lifo::{AdaptiveLifo, Origin, QueueKey};

/// How many successes earn one token. The bucket counts in successes.
const SUCCESSES_PER_TOKEN: u64 = 10;
/// Time adds a token this often, so that a server which answers nothing is still tried.
const FLOOR_INTERVAL: Duration = Duration::from_millis(10);
/// Once a full bucket has been spent in vain, the interval doubles after every so many more retries.
const RETRIES_PER_DOUBLING: u64 = 25;
/// The longest interval is still shorter than the pause between one read's attempts.
const MOST_DOUBLINGS: u64 = 3;
/// The bucket holds as many tokens as time adds in one second.
const CAPACITY_TOKENS: u64 = 100;

/// The arithmetic of the budget, with no clock and no waiting.
#[derive(Debug)]
struct TokenBucket {
    credit: u64,
    /// The time up to which the floor has been added.
    refilled_at: Instant,
    /// The tokens that have been taken since a retry last succeeded, or the bucket was last full.
    vain_retries: u64,
}

impl TokenBucket {
    const CAPACITY: u64 = CAPACITY_TOKENS * SUCCESSES_PER_TOKEN;

    fn add(&mut self, credit: u64) {
        self.credit = Self::CAPACITY.min(self.credit + credit);
    }

    fn floor_interval(&self) -> Duration {
        let doublings = self.vain_retries.saturating_sub(CAPACITY_TOKENS) / RETRIES_PER_DOUBLING;
        FLOOR_INTERVAL * (1 << doublings.min(MOST_DOUBLINGS))
    }

    fn take(&mut self, now: Instant) -> bool {
        let (elapsed, interval) =
            (now.saturating_duration_since(self.refilled_at), self.floor_interval());
        let tokens = (elapsed.as_micros() / interval.as_micros()) as u32;
        self.refilled_at += interval * tokens;
        self.add(u64::from(tokens) * SUCCESSES_PER_TOKEN);
        if self.credit == Self::CAPACITY {
            self.vain_retries = 0;
        }
        let Some(left) = self.credit.checked_sub(SUCCESSES_PER_TOKEN) else { return false };
        (self.credit, self.vain_retries) = (left, self.vain_retries + 1);
        true
    }

    fn record_success(&mut self, had_token: bool) {
        self.add(1);
        if had_token {
            self.add(SUCCESSES_PER_TOKEN);
            self.vain_retries = 0;
        }
    }

    fn next_refill(&self) -> Instant {
        self.refilled_at + self.floor_interval()
    }
}

/// One client's budget for one server. Its tenants take turns when they have to wait.
#[derive(Debug)]
pub(crate) struct RetryBudget {
    state: Mutex<State>,
    /// While the bucket is full, a success takes no lock and writes nothing.
    is_full: AtomicBool,
    /// Held by the one waiting read that keeps the timer for the floor.
    timekeeper: tokio::sync::Mutex<()>,
}

#[derive(Debug)]
struct State {
    bucket: TokenBucket,
    waiting: AdaptiveLifo<oneshot::Sender<()>>,
    serial: u64,
}

/// Takes a read out of the queue when it stops waiting.
struct Queued<'a>(&'a RetryBudget, QueueKey);

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        self.0.state.lock().waiting.remove(self.1);
    }
}

impl RetryBudget {
    pub fn new() -> Self {
        let bucket = TokenBucket {
            credit: TokenBucket::CAPACITY,
            refilled_at: Instant::now(),
            vain_retries: 0,
        };
        let state = Mutex::new(State { bucket, waiting: AdaptiveLifo::default(), serial: 0 });
        RetryBudget { state, is_full: AtomicBool::new(true), timekeeper: Default::default() }
    }

    /// Records a read that was answered with pages, and takes back its token if it `had_token`.
    pub fn record_success(&self, had_token: bool) {
        if !self.is_full.load(Relaxed) {
            self.change(|state| state.bucket.record_success(had_token));
        }
    }

    /// Waits for a token.
    pub async fn take_token(&self, origin: Origin) {
        let (sender, granted) = oneshot::channel();
        let key = self.change(|state| {
            state.serial += 1;
            let key = QueueKey { origin, serial: state.serial };
            state.waiting.push(key, sender);
            key
        });
        let _queued = Queued(self, key);
        let keep_time = async {
            let _timekeeper = self.timekeeper.lock().await;
            loop {
                let next_refill = self.state.lock().bucket.next_refill();
                sleep_until(next_refill).await;
                self.change(|_| ());
            }
        };
        tokio::select! { biased; _ = granted => {} () = keep_time => {} }
    }

    /// Makes a change, and then hands out the tokens that there are.
    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let outcome = change(&mut state);
        while !state.waiting.is_empty() && state.bucket.take(Instant::now()) {
            _ = state.waiting.pop_from_backlog().map(|(_, granted)| granted.send(()));
        }
        self.is_full.store(state.bucket.credit == TokenBucket::CAPACITY, Relaxed);
        outcome
    }
}

#[cfg(test)]
mod tests {
    use std::pin::Pin;

    use futures::FutureExt;
    use tokio::task::unconstrained;

    use super::*;
    use crate::adaptive_lifo::TURNS_PER_OLDEST;

    type Waiter<'a> = Pin<Box<dyn Future<Output = ()> + 'a>>;

    fn take(budget: &RetryBudget, tenant: u64) -> Waiter<'_> {
        Box::pin(unconstrained(budget.take_token(Origin { tenant, began: Instant::now() })))
    }

    /// Takes tokens until one would have to be waited for.
    fn drain(budget: &RetryBudget) -> u64 {
        std::iter::from_fn(|| take(budget, 0).now_or_never()).count() as u64
    }

    #[tokio::test(start_paused = true)]
    async fn ten_successes_earn_a_retry_and_one_that_succeeds_costs_nothing() {
        let budget = RetryBudget::new();
        (0..5000).for_each(|_| budget.record_success(false));
        assert_eq!(drain(&budget), CAPACITY_TOKENS);
        (0..200).for_each(|_| budget.record_success(false));
        assert_eq!(drain(&budget), 20);
        (0..20).for_each(|_| budget.record_success(true));
        assert_eq!(drain(&budget), 22);
    }

    #[tokio::test(start_paused = true)]
    async fn without_successes_retries_go_on_at_the_floor_even_if_the_timekeeper_gives_up() {
        let (budget, start) = (RetryBudget::new(), Instant::now());
        drain(&budget);
        let mut timekeeper = take(&budget, 0);
        assert!((&mut timekeeper).now_or_never().is_none());
        let mut others = futures::future::join_all((0..20).map(|_| take(&budget, 0)));
        assert!((&mut others).now_or_never().is_none());
        drop(timekeeper);
        others.await;
        assert_eq!(start.elapsed(), 20 * FLOOR_INTERVAL);
    }

    #[tokio::test(start_paused = true)]
    async fn the_floor_sinks_while_no_retry_succeeds_and_returns_with_the_first_that_does() {
        let budget = RetryBudget::new();
        let time_of = async |retries| {
            let start = Instant::now();
            futures::future::join_all((0..retries).map(|_| take(&budget, 0))).await;
            start.elapsed()
        };
        time_of(200).await;
        assert_eq!(time_of(10).await, 80 * FLOOR_INTERVAL);
        budget.record_success(true);
        assert_eq!(time_of(11).await, 10 * FLOOR_INTERVAL);
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_of_retries_serves_its_oldest_read_within_a_few_turns() {
        let budget = RetryBudget::new();
        drain(&budget);
        let mut older = take(&budget, 0);
        tokio::time::advance(Duration::from_millis(1)).await;
        let mut newer = Vec::from_iter((0..100).map(|_| take(&budget, 0)));
        assert!(newer.iter_mut().chain([&mut older]).all(|read| read.now_or_never().is_none()));
        (0..TURNS_PER_OLDEST).for_each(|_| budget.record_success(true));
        let granted = newer.iter_mut().filter_map(|read| read.now_or_never()).count() as u64;
        assert!(older.now_or_never().is_some() && granted == TURNS_PER_OLDEST - 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_tenant_gets_its_turn_beside_a_flood_of_newer_retries() {
        let budget = RetryBudget::new();
        drain(&budget);
        let mut modest = take(&budget, 1);
        assert!((&mut modest).now_or_never().is_none());
        tokio::time::advance(Duration::from_millis(1)).await;
        let mut flood: Vec<_> = (0..1000).map(|_| take(&budget, 0)).collect();
        assert!(flood.iter_mut().all(|it| it.now_or_never().is_none()));
        (0..2).for_each(|_| budget.record_success(true));
        assert!(modest.now_or_never().is_some());
    }
}
