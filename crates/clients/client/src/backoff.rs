//! How long to pause between attempts.
//!
//! The cap is low because it is added to every recovery. What keeps a storm away is not a long
//! pause, but the retry budget, that lookups are batched, and that the reads of a lost tenant
//! retry in turns.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tidewell_types::Error;
use tokio::time::{Instant, sleep, timeout_at};

const FIRST_PAUSE_US: u64 = 4_000;
const LONGEST_PAUSE_US: u64 = 1_000_000;
const DOUBLINGS: u32 = 5;

/// A client's source of jittered pauses.
#[derive(Debug)]
pub(crate) struct Backoff {
    draws: AtomicU64,
}

impl Backoff {
    pub fn new(seed: u64) -> Self {
        Backoff { draws: AtomicU64::new(fastrand::Rng::with_seed(seed).u64(..)) }
    }

    /// The pause before a request that has been retried `retries` times is sent again.
    pub fn pause(&self, retries: u32) -> Duration {
        self.up_to(FIRST_PAUSE_US << retries.min(DOUBLINGS))
    }

    /// The pause after this many watches of a route in a row have been in vain. It grows to a
    /// second, since every client of a lost server asks the same controller.
    pub fn long_pause(&self, setbacks: u32) -> Duration {
        self.up_to(LONGEST_PAUSE_US >> DOUBLINGS.saturating_sub(setbacks))
    }

    fn up_to(&self, longest: u64) -> Duration {
        let mut random = fastrand::Rng::with_seed(self.draws.fetch_add(1, Ordering::Relaxed));
        Duration::from_micros(random.u64(longest / 2..=longest))
    }

    /// Makes attempts at `peer` until one is not worth retrying, or until the deadline.
    pub async fn retry<T, F: Future<Output = Result<T, Error>>>(
        &self,
        peer: &str,
        deadline: Instant,
        mut attempt: impl FnMut() -> F,
    ) -> Result<T, Error> {
        let mut last = Error::unavailable(format!("{peer} did not answer before the deadline"));
        let attempts = async {
            let mut retries = 0;
            loop {
                match attempt().await {
                    Err(error) if error.code.is_retryable() => last = error,
                    outcome => return outcome,
                }
                sleep(self.pause(retries)).await;
                retries += 1;
            }
        };
        timeout_at(deadline, attempts).await.unwrap_or(Err(last))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_grow_to_a_low_cap_and_follow_the_seed() {
        let pauses = |seed| {
            let backoff = Backoff::new(seed);
            [0, 3, 5, u32::MAX].map(|retries| backoff.pause(retries))
        };
        let [first, later, _, last] = pauses(1);
        assert!(first < later && later < last && last <= Duration::from_millis(128));
        assert_eq!(pauses(1), pauses(1));
        assert_ne!(pauses(1), pauses(2));
    }
}
