//! Holds a tenant to its limit on reads or on log a second. A tenant without one never comes here.

use std::num::NonZeroU64;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_resources::TokenBucket;
use tidewell_types::Error;
use tokio::time::Instant;

/// How far ahead of its rate a tenant may be.
const BURST: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct RateLimiter(Mutex<TokenBucket>);

impl RateLimiter {
    /// How long the next request must wait.
    pub fn delay(&self) -> Duration {
        self.0.lock().delay(BURST, Instant::now())
    }

    pub fn charge(&self, amount: u64, per_second: NonZeroU64) {
        self.0.lock().take(cost(amount, per_second), Instant::now());
    }

    /// Charges `amount`, or else tells how long the request must wait.
    pub fn try_charge(&self, amount: u64, per_second: NonZeroU64) -> Result<(), Duration> {
        let (mut bucket, now) = (self.0.lock(), Instant::now());
        let delay = bucket.delay(BURST, now);
        delay.is_zero().then(|| bucket.take(cost(amount, per_second), now)).ok_or(delay)
    }

    /// Undoes a charge.
    pub fn refund(&self, amount: u64, per_second: NonZeroU64) {
        self.0.lock().give_back(cost(amount, per_second));
    }

    /// Lets a higher limit pay the debt off sooner. A lower one leaves the wait as it is, or a second's
    /// burst under the old limit could stop the tenant for days.
    pub fn change_limit(&self, before: Option<NonZeroU64>, after: Option<NonZeroU64>) {
        let (mut bucket, now) = (self.0.lock(), Instant::now());
        let debt = std::mem::take(&mut *bucket).delay(Duration::ZERO, now);
        if let Some((before, after)) = before.zip(after) {
            bucket.take(debt.mul_f64((before.get() as f64 / after.get() as f64).min(1.0)), now);
        }
    }
}

fn cost(amount: u64, per_second: NonZeroU64) -> Duration {
    Duration::from_nanos(amount.saturating_mul(1_000_000_000) / per_second)
}

/// The refusal by the limit that the settings call `name`.
pub fn over_rate(name: &str, limit: NonZeroU64, delay: Duration) -> Error {
    let ms = delay.as_nanos().div_ceil(1_000_000);
    Error::rate_limited(format!("the tenant is over its limit {name} of {limit}; retry in {ms} ms"))
}
