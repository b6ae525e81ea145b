//! Keeps a small server's submitter of disk reads off the cores of flooded read threads.
//!
//! The kernel often wakes the submitter on the core of the read thread that called it. A read thread that
//! never sleeps then keeps that core until the next tick, up to 4 ms later, and every tenant's misses wait.
//!
//! A small server has no core to [reserve](super::reservation) for the submitter, which therefore falls
//! back on the log's. It does so only while ingest has time to spare, so a flood cannot delay the log.

use std::sync::Arc;
use std::time::Duration;

use rustix::thread::{Pid, sched_setaffinity};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

use crate::runtime::balancer::ThreadLoad;
use crate::runtime::reservation::set_of;

const PERIOD: Duration = Duration::from_millis(50);
/// A read thread whose turns take this share of its time hardly ever sleeps.
const FLOODED: f32 = 0.6;
/// The submitter takes up to half a core, which an ingest thread that is less busy than this can spare.
const INGEST_BUSY: f32 = 0.5;

/// The threads of a server that is too small for reservations.
#[derive(Clone)]
pub struct SubmitterCores {
    /// The core of each read thread.
    pub readers: Vec<(usize, Arc<ThreadLoad>)>,
    pub submitters: Vec<Pid>,
    pub all: Vec<usize>,
}

impl SubmitterCores {
    /// Follows the load for ever.
    pub async fn maintain(self, ingest: Handle) {
        let metrics = ingest.metrics();
        let workers = metrics.num_workers();
        let busy_time = || (0..workers).map(|it| metrics.worker_total_busy_duration(it)).sum();
        let (mut current, mut last) = (self.all.clone(), (Instant::now(), Duration::ZERO));
        loop {
            sleep(PERIOD).await;
            let (now, busy): (_, Duration) = (Instant::now(), busy_time());
            let ingest_share = (busy - last.1).div_duration_f32(now - last.0) / workers as f32;
            last = (now, busy);
            let shares = self.readers.iter().map(|(core, load)| (*core, load.share(now)));
            let cores = allowed_cores(&self.all, &Vec::from_iter(shares), ingest_share);
            if cores != current {
                for &thread in &self.submitters {
                    let _ = sched_setaffinity(Some(thread), &set_of(&cores));
                }
                current = cores;
            }
        }
    }
}

fn allowed_cores(all: &[usize], readers: &[(usize, f32)], ingest_share: f32) -> Vec<usize> {
    let is_flooded = |core| readers.iter().any(|&(own, share)| own == core && share >= FLOODED);
    all.iter().copied().filter(|&core| ingest_share >= INGEST_BUSY || !is_flooded(core)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_submitter_avoids_flooded_cores_only_while_ingest_has_time_to_spare() {
        let (all, readers) = ([0, 1, 2, 3], [(0, 0.95), (1, 0.3), (2, 0.9)]);
        assert_eq!(allowed_cores(&all, &readers, 0.15), [1, 3]);
        assert_eq!(allowed_cores(&all, &readers, 0.8), all);
    }
}
