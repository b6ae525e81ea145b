//! How long a tenant's oldest log that is not durable has waited.
//!
//! A commit makes whole memtables durable, so that is the age of the oldest memtable that it lacks.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_types::Lsn;
use tokio::time::Instant;

/// When each memtable that is not durable was opened and where it starts, oldest first.
#[derive(Default)]
pub struct Lag(Mutex<VecDeque<(Instant, Lsn)>>);

impl Lag {
    pub fn record_opened(&self, start: Lsn) {
        self.0.lock().push_back((Instant::now(), start));
    }

    pub fn record_durable(&self, lsn: Lsn) {
        let mut memtables = self.0.lock();
        memtables.retain(|&(_, start)| start >= lsn);
        memtables.shrink_to_fit();
    }

    pub fn time(&self) -> Duration {
        self.0.lock().front().map_or(Duration::ZERO, |(opened, _)| opened.elapsed())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_lag_is_the_age_of_the_oldest_log_that_is_not_durable() {
        let lag = Lag::default();
        for start in [0, 10] {
            lag.record_opened(Lsn(start));
            tokio::time::advance(Duration::from_secs(5)).await;
        }
        let after = |durable| {
            lag.record_durable(Lsn(durable));
            lag.time().as_secs()
        };
        assert_eq!([0, 10, 20].map(after), [10, 5, 0]);
    }
}
