//! How many readers wait for the disk, now and on average.
//!
//! The average follows from the time that reads have waited (Little's law), so nothing has to sample it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A wait counts for `1/e` as much after this long.
const FADING_TIME: Duration = Duration::from_millis(320);
/// Waits are added up without a lock, and enter the average this often.
const PERIOD: Duration = Duration::from_millis(10);

pub struct Demand {
    readers: AtomicU64,
    /// What the reads that have ended in this period have waited.
    waited_nanos: AtomicU64,
    /// When that period began, as the time since `started`. It changes only under the lock of `mean`.
    period_nanos: AtomicU64,
    started: Instant,
    mean: Mutex<f32>,
}

/// Counts one reader's read until it is dropped.
pub struct CountedRead(Arc<Demand>, Instant);

impl Default for Demand {
    fn default() -> Demand {
        let (readers, waited_nanos, period_nanos, mean) = Default::default();
        Demand { readers, waited_nanos, period_nanos, started: Instant::now(), mean }
    }
}

impl Demand {
    pub fn count_read(self: &Arc<Self>) -> CountedRead {
        self.readers.fetch_add(1, Relaxed);
        CountedRead(self.clone(), Instant::now())
    }

    pub fn readers(&self) -> usize {
        self.readers.load(Relaxed) as usize
    }

    pub fn mean_readers(&self) -> f32 {
        let mean = &mut *self.mean.lock();
        self.end_period_if_due(mean, Instant::now());
        *mean
    }

    fn period_age(&self, now: Instant) -> Duration {
        now - (self.started + Duration::from_nanos(self.period_nanos.load(Relaxed)))
    }

    fn end_period_if_due(&self, mean: &mut f32, now: Instant) {
        let age = self.period_age(now);
        if age >= PERIOD {
            let waited = Duration::from_nanos(self.waited_nanos.swap(0, Relaxed));
            let fading = (-age.div_duration_f32(FADING_TIME)).exp();
            *mean = (*mean + waited.div_duration_f32(FADING_TIME)) * fading;
            self.period_nanos.fetch_add(age.as_nanos() as u64, Relaxed);
        }
    }
}

impl Drop for CountedRead {
    fn drop(&mut self) {
        let (CountedRead(demand, began), now) = (self, Instant::now());
        if demand.period_age(now) >= PERIOD
            && let Some(mut mean) = demand.mean.try_lock()
        {
            demand.end_period_if_due(&mut mean, now);
        }
        demand.waited_nanos.fetch_add((now - *began).as_nanos() as u64, Relaxed);
        demand.readers.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[tokio::test(start_paused = true)]
    async fn the_mean_follows_the_time_however_often_it_is_asked_for() {
        for questions in [0, 100] {
            let demand = Arc::<Demand>::default();
            let read = async |readers: usize, millis: usize| {
                for _ in 0..millis {
                    let _reads = Vec::from_iter((0..readers).map(|_| demand.count_read()));
                    (0..questions).for_each(|_| _ = demand.mean_readers());
                    advance(MS).await;
                }
                demand.mean_readers()
            };
            assert!(read(4, 20).await < 1.0, "a burst is no demand");
            assert!((3.8..4.2).contains(&read(4, 2000).await));
            assert!(read(0, 20).await > 3.0, "a pause does not end it");
            assert!(read(0, 1000).await < 1.0);
        }
    }
}
