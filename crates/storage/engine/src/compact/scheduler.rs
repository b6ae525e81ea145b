//! The one queue in which all tenants' compactions wait for memory, most urgent first.
//!
//! A job's place is the time at which it became due, plus its tenant's
//! [handicap](super::depth::handicap). The first job in the queue starts as soon as the memory that it needs is free, and no job
//! passes it. A job holds its memory for one [turn](super::turn), and then queues again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_resources::PROCESS_MEMORY;
use tokio::sync::Notify;
use tokio::time::Instant;

/// No job counts for less than this share of the memory, which bounds how many run at once.
const MOST_JOBS: u64 = 32;

/// With a serial number, so that no two are equal.
type Rank = (Instant, u64);

struct Waiter {
    wake: Arc<Notify>,
}

#[derive(Default)]
struct State {
    used_bytes: u64,
    /// The part of that which is held by the one job that may stall for long, or 0.
    slow_bytes: u64,
    waiting: BTreeMap<Rank, Waiter>,
    serial: u64,
}

impl State {
    fn wake_first(&self) {
        self.waiting.first_key_value().inspect(|(_, first)| first.wake.notify_one());
    }
}

pub struct CompactionScheduler {
    memory_bytes: u64,
    state: Mutex<State>,
}

/// The right to run one turn of a job, and the memory for it.
pub struct JobPermit<'a> {
    scheduler: &'a CompactionScheduler,
    bytes: u64,
    is_slow: bool,
}

/// Takes a job out of the queue, however its wait ends.
struct Queued<'a>(&'a CompactionScheduler, Rank);

impl CompactionScheduler {
    pub fn new(memory_bytes: u64) -> CompactionScheduler {
        CompactionScheduler { memory_bytes: memory_bytes.max(2), state: Mutex::default() }
    }

    /// Waits for the turn of a job that needs `bytes` and has been due since `due_at`. No job counts
    /// for more than half of the memory, so any job fits, and one that is stuck stops no other.
    pub async fn admit(&self, bytes: u64, due_at: Instant, handicap: Duration) -> JobPermit<'_> {
        let bytes = bytes.clamp(self.memory_bytes.div_ceil(MOST_JOBS), self.share_bytes());
        let wake = Arc::new(Notify::new());
        let queued = {
            let mut state = self.state.lock();
            state.serial += 1;
            let rank = (due_at + handicap, state.serial);
            state.waiting.insert(rank, Waiter { wake: wake.clone() });
            Queued(self, rank)
        };
        while !self.try_start(queued.1, bytes) {
            tracing::trace!(target: "overload", "a compaction waits for its turn");
            wake.notified().await;
        }
        JobPermit { scheduler: self, bytes, is_slow: false }
    }

    /// The most that one job is counted for, to which it must fit its buffers.
    pub fn share_bytes(&self) -> u64 {
        self.memory_bytes / 2
    }

    /// Whether a waiting job would start before one with this handicap that came now.
    pub fn has_waiter_before(&self, handicap: Duration) -> bool {
        let place = Instant::now() + handicap;
        self.state.lock().waiting.keys().next().is_some_and(|&(first, _)| first <= place)
    }

    /// Whether any job has a turn.
    pub fn is_busy(&self) -> bool {
        self.state.lock().used_bytes > 0
    }

    /// How many jobs are waiting.
    pub fn waiting_jobs(&self) -> usize {
        self.state.lock().waiting.len()
    }

    fn try_start(&self, rank: Rank, bytes: u64) -> bool {
        let mut state = self.state.lock();
        let may_start = state.waiting.keys().next() == Some(&rank)
            && (state.used_bytes == state.slow_bytes
                || state.used_bytes + bytes <= PROCESS_MEMORY.allow(self.memory_bytes));
        state.used_bytes += if may_start { bytes } else { 0 };
        may_start
    }
}

impl JobPermit<'_> {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Takes the one place for a job that may stall for long, if that is free. Another job can always
    /// run beside it, even while the budget is cut.
    pub fn take_place_for_slow_job(&mut self) -> bool {
        let mut state = self.scheduler.state.lock();
        if state.slow_bytes == 0 {
            (state.slow_bytes, self.is_slow) = (self.bytes, true);
            state.wake_first();
        }
        self.is_slow
    }
}

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.waiting.remove(&self.1);
        state.wake_first();
    }
}

impl Drop for JobPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.scheduler.state.lock();
        state.used_bytes -= self.bytes;
        state.slow_bytes -= if self.is_slow { self.bytes } else { 0 };
        state.wake_first();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_deep_tenant_passes_thousands_that_were_due_earlier_but_not_one_that_is_long_overdue()
    {
        let (scheduler, began) = (CompactionScheduler::new(100), Instant::now());
        let running = [(); 2].map(|()| scheduler.admit(50, began, Duration::ZERO).now_or_never());
        let order = Mutex::new(Vec::new());
        let job = async |name, due_s, handicap_s| {
            let [due, handicap] = [due_s, handicap_s].map(Duration::from_secs);
            let _permit = scheduler.admit(50, began + due, handicap).await;
            order.lock().push(name);
        };
        let small = (0..2000).map(|_| job("small", 1000, 120));
        let jobs = join_all(small.chain([job("deep", 1060, 0), job("overdue", 0, 120)]));
        tokio::join!(jobs, async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            assert_eq!(scheduler.waiting_jobs(), 2002);
            drop(running);
        });
        assert_eq!(order.lock()[..3], ["overdue", "deep", "small"]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_job_that_leaves_the_head_of_the_queue_lets_the_next_one_start() {
        let (scheduler, now) = (CompactionScheduler::new(100), Instant::now());
        let _running =
            [50, 40].map(|bytes| scheduler.admit(bytes, now, Duration::ZERO).now_or_never());
        let large =
            tokio::time::timeout(Duration::from_secs(1), scheduler.admit(50, now, Duration::ZERO));
        let (large, _small) =
            tokio::join!(biased; large, scheduler.admit(10, now, Duration::from_secs(180)));
        assert!(large.is_err() && now.elapsed() == Duration::from_secs(1));
    }
}
