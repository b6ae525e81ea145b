//! The readers' reads that wait for a place in the device, and how long a further one would wait.
//!
//! Tenants take turns. The queue times the disk as it empties, so it needs to be told nothing of its speed.
//! It refuses no read itself: a request that has begun is carried out, however many reads it takes.
//! Instead, a request asks [`MissQueue::is_in_time`] before it begins.

use std::time::Duration;

use tidewell_types::TenantName;
use tokio::time::Instant;

use crate::io::fair_queue::FairQueue;

/// A queue that lasts is kept this short. That keeps the disk busy through any hiccup, and holds few
/// buffers. It is also about the time over which the disk's speed is averaged.
const STANDING_WAIT: Duration = Duration::from_millis(100);

pub struct MissQueue<T> {
    reads: FairQueue<T>,
    /// When it was last empty, and when a read last left or else that same time.
    empty_at: Instant,
    moved_at: Instant,
    /// Sums over the reads that have left, in which the older count for less.
    recent_seconds: f32,
    recent_reads: f32,
}

impl<T> Default for MissQueue<T> {
    fn default() -> Self {
        let (reads, now) = (FairQueue::default(), Instant::now());
        MissQueue { reads, empty_at: now, moved_at: now, recent_seconds: 0.0, recent_reads: 1.0 }
    }
}

impl<T> MissQueue<T> {
    pub fn reads(&self) -> &FairQueue<T> {
        &self.reads
    }

    pub fn push(&mut self, tenant: TenantName, read: T) {
        if self.reads.len() == 0 {
            self.empty_at = Instant::now();
            self.moved_at = self.empty_at;
        }
        self.reads.push(tenant, read);
    }

    /// Takes the next read, for which the device has room. A tenant's turn lasts for up to so many `reads`.
    pub fn pop_in_turns_of(&mut self, reads: usize) -> Option<T> {
        let (read, now) = (self.reads.pop_in_turns_of(reads)?, Instant::now());
        // A longer gap is more likely a pause of the process, and a disk that slow is the watchdog's.
        let seconds = (now - self.moved_at).min(STANDING_WAIT).as_secs_f32();
        let weight = 1.0 / (1.0 + seconds / STANDING_WAIT.as_secs_f32());
        self.recent_seconds = weight * self.recent_seconds + seconds;
        self.recent_reads = weight * self.recent_reads + 1.0;
        self.moved_at = now;
        Some(read)
    }

    /// Whether the disk would serve a further read of `tenant` in time.
    ///
    /// A burst may take all of the read's `patience`, which counts from when the queue was last empty.
    /// A queue that outlasts that is an overload, in which waiting longer would get no more reads served.
    pub fn is_in_time(&self, tenant: &TenantName, patience: Duration) -> bool {
        if self.reads.len() == 0 {
            return true;
        }
        let ahead = self.reads.len().min((self.reads.len_of(tenant) + 1) * self.reads.tenants());
        let allowed = patience.saturating_sub(self.empty_at.elapsed()).max(STANDING_WAIT);
        ahead as f32 * self.recent_seconds <= allowed.as_secs_f32() * self.recent_reads
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const PATIENCE: Duration = Duration::from_secs(2);

    #[derive(Default)]
    struct Outcome {
        refused: usize,
        waits: Vec<Duration>,
    }

    /// In each millisecond the disk takes two reads, and the first tenant offers `flood`. The second
    /// offers one in every tenth.
    async fn run(
        queue: &mut MissQueue<(usize, Instant)>,
        flood: usize,
        millis: u32,
    ) -> [Outcome; 2] {
        let names: [TenantName; 2] = ["flood", "calm"].map(|name| name.parse().unwrap());
        let mut outcomes = <[Outcome; 2]>::default();
        for step in 0..millis {
            for tenant in std::iter::repeat_n(0, flood).chain((step % 10 == 0).then_some(1)) {
                match queue.is_in_time(&names[tenant], PATIENCE) {
                    true => queue.push(names[tenant].clone(), (tenant, Instant::now())),
                    false => outcomes[tenant].refused += 1,
                }
            }
            advance(MS).await;
            for (tenant, since) in std::iter::from_fn(|| queue.pop_in_turns_of(1)).take(2) {
                outcomes[tenant].waits.push(since.elapsed());
            }
        }
        outcomes
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_that_the_disk_can_serve_by_its_deadline_is_not_refused() {
        let mut queue = MissQueue::default();
        let [flood, calm] = run(&mut queue, 30, 100).await;
        assert_eq!((flood.refused, calm.refused), (0, 0));
        assert!(queue.reads().len() > 2500);
    }

    #[tokio::test(start_paused = true)]
    async fn an_overload_of_any_size_keeps_the_disk_busy_and_the_queue_short_and_ends_at_once() {
        for flood in [3, 20] {
            let mut queue = MissQueue::default();
            let [onset, _] = run(&mut queue, flood, 3000).await;
            assert!(onset.waits.iter().all(|&wait| wait < PATIENCE + 2 * STANDING_WAIT));

            let [flood, calm] = run(&mut queue, flood, 3000).await;
            assert_eq!(flood.waits.len() + calm.waits.len(), 6000);
            assert!(flood.waits.iter().all(|&wait| wait < 3 * STANDING_WAIT / 2));
            assert!(calm.refused == 0 && calm.waits.iter().all(|&wait| wait <= 2 * MS));

            run(&mut queue, 1, 300).await;
            assert_eq!(queue.reads().len(), 0);
        }
    }
}
