//! How long a tenant's oldest log that is not durable has waited. It errs on the long side.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_types::Lsn;
use tokio::time::Instant;

/// Appends that come this close together count as one.
const GRAIN: Duration = Duration::from_secs(1);
/// Beyond this many, as in an outage of the store, the newest run takes in all that follow.
const MOST_RUNS: usize = 128;

/// When each run of appends began and where it ends, oldest first.
#[derive(Default)]
pub struct Lag(Mutex<VecDeque<(Instant, Lsn)>>);

impl Lag {
    pub fn record_ingested(&self, lsn: Lsn) {
        let (now, mut runs) = (Instant::now(), self.0.lock());
        let is_full = runs.len() >= MOST_RUNS;
        match runs.back_mut() {
            Some((began, end)) if is_full || now < *began + GRAIN => *end = lsn,
            _ => runs.push_back((now, lsn)),
        }
    }

    pub fn record_durable(&self, lsn: Lsn) {
        let mut runs = self.0.lock();
        runs.retain(|&(_, end)| end > lsn);
        runs.shrink_to_fit();
    }

    pub fn time(&self) -> Duration {
        self.0.lock().front().map_or(Duration::ZERO, |(began, _)| began.elapsed())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_lag_is_the_age_of_the_oldest_log_that_is_not_durable() {
        let lag = Lag::default();
        for lsn in [10, 20] {
            lag.record_ingested(Lsn(lsn));
            tokio::time::advance(Duration::from_secs(5)).await;
        }
        let after = |durable| {
            lag.record_durable(Lsn(durable));
            lag.time().as_secs()
        };
        assert_eq!([0, 10, 20].map(after), [10, 5, 0]);
    }
}
