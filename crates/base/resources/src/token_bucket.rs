//! A token bucket, kept as the time at which it will be full again.

use std::time::Duration;

use tokio::time::Instant;

/// Its tokens are measured in the time that it takes to earn them. A request may overdraw the
/// bucket, so none is too large for it, and the next one then waits for longer.
#[derive(Debug, Default)]
pub struct TokenBucket {
    full_at: Option<Instant>,
}

impl TokenBucket {
    /// How long the next request must wait, if requests may be `burst` ahead of the rate.
    pub fn delay(&self, burst: Duration, now: Instant) -> Duration {
        self.full_at.map_or(Duration::ZERO, |full_at| (full_at - now).saturating_sub(burst))
    }

    /// Takes the tokens that are earned in `cost`.
    pub fn take(&mut self, cost: Duration, now: Instant) {
        self.full_at = Some(self.full_at.map_or(now, |full_at| full_at.max(now)) + cost);
    }

    /// Returns tokens that were [taken](Self::take) and not used.
    pub fn give_back(&mut self, cost: Duration) {
        self.full_at = self.full_at.and_then(|full_at| full_at.checked_sub(cost));
    }

    /// Whether it is as good as new.
    pub fn is_full(&self, now: Instant) -> bool {
        self.full_at <= Some(now)
    }
}
