//! How background work shares memory, time and the disk: first come, first served, and readers first.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until};

/// A pool of memory that jobs borrow from.
pub struct Pool {
    kibibytes: Semaphore,
    largest_loan: u64,
}

impl Pool {
    pub fn new(bytes: u64) -> Pool {
        let kibibytes = (bytes >> 10).clamp(2, u32::MAX.into());
        Pool { kibibytes: Semaphore::new(kibibytes as usize), largest_loan: kibibytes / 2 }
    }

    /// A pool of half the size. A tenant that borrows from its own half first cannot take all of
    /// this one, however many slow jobs it has.
    pub fn half(&self) -> Pool {
        Pool { kibibytes: Semaphore::new(self.largest_loan as usize), ..*self }
    }

    /// No loan counts for more than half, so any job fits and no slow job stops all the others.
    pub async fn borrow(&self, bytes: u64) -> SemaphorePermit<'_> {
        let loan = bytes.div_ceil(1024).min(self.largest_loan) as u32;
        self.kibibytes.acquire_many(loan).await.expect("the pool is never closed")
    }
}

/// Spreads work out so that it averages a number of bytes a second.
pub struct Pacer {
    bytes_per_second: f64,
    busy_until: Mutex<Instant>,
}

impl Pacer {
    /// Work may run this far ahead, since shorter sleeps cost more than they smooth.
    const SLACK: Duration = Duration::from_millis(10);

    pub fn new(bytes_per_second: u64) -> Pacer {
        let bytes_per_second = bytes_per_second.max(1) as f64;
        Pacer { bytes_per_second, busy_until: Mutex::new(Instant::now()) }
    }

    pub async fn wait_for(&self, bytes: u64) {
        let now = Instant::now();
        let turn = {
            let mut busy_until = self.busy_until.lock();
            let turn = now.max(*busy_until);
            *busy_until = turn + Duration::from_secs_f64(bytes as f64 / self.bytes_per_second);
            turn
        };
        if turn > now + Self::SLACK {
            sleep_until(turn).await;
        }
    }
}

/// Whether readers need so much of the disk that background work should leave it to them.
pub struct DiskPressure {
    high_reads_per_second: f64,
    /// How many reads had needed the disk at the last look, and how many a second have lately.
    reads: Mutex<(u64, f64)>,
    is_high: AtomicBool,
}

impl DiskPressure {
    const MEMORY: Duration = Duration::from_secs(1);

    pub fn new(high_reads_per_second: u64) -> DiskPressure {
        let high_reads_per_second = high_reads_per_second as f64;
        DiskPressure { high_reads_per_second, reads: Mutex::default(), is_high: false.into() }
    }

    pub fn note(&self, reads_so_far: u64, elapsed: Duration) {
        let (before, rate) = &mut *self.reads.lock();
        let reads = (reads_so_far - std::mem::replace(before, reads_so_far)) as f64;
        let memory = Self::MEMORY.as_secs_f64();
        *rate = (*rate * memory + reads) / (memory + elapsed.as_secs_f64());
        self.is_high.store(*rate >= self.high_reads_per_second, Relaxed);
    }

    pub fn is_high(&self) -> bool {
        self.is_high.load(Relaxed)
    }
}
