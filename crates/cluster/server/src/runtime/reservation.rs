//! Keeps all other threads off the cores of busy read threads.
//!
//! The kernel lets a waking thread take its core back only if it has not had more than its share
//! lately, and a busy read thread has. It would wait for the next tick, 4 ms later, whenever a
//! background thread had found its core idle. So that core is *reserved* for as long as the read thread is busy.
//!
//! At most half of the cores are reserved, and none while flushes are behind.

use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
use tokio::time::{Instant, sleep};

use crate::runtime::balancer::ThreadLoad;

const PERIOD: Duration = Duration::from_millis(100);
/// A core is reserved once its read thread is this busy, and until it is half as busy.
const BUSY: f32 = 0.15;

/// The cores of a server whose threads are tied to them.
#[derive(Clone)]
pub struct CoreReservations {
    /// The core of each read thread.
    pub readers: Vec<(usize, Arc<ThreadLoad>)>,
    pub all: Vec<usize>,
}

impl CoreReservations {
    /// Follows the load for ever.
    pub async fn maintain(self, flushes_are_behind: impl Fn() -> bool) {
        let worker_count = switch("TIDEWELL_WORKER_CORES", 0) as usize;
        let most_cores =
            (self.all.len() / 2).min(self.readers.len().saturating_sub(1 + worker_count));
        let (mut reserved, mut for_workers) = (Vec::new(), Vec::new());
        loop {
            sleep(PERIOD).await;
            let most = if flushes_are_behind() { 0 } else { most_cores };
            let now = Instant::now();
            let shares = self.readers.iter().map(|(core, load)| (*core, load.share(now)));
            let next = choose(shares.clone(), &reserved, most);
            let weigh = |(core, share): (usize, f32)| {
                (core, if for_workers.contains(&core) { share / 2.0 } else { share + 0.02 })
            };
            let mut idlest = Vec::from_iter(shares.filter(|it| !next.contains(&it.0)).map(weigh));
            idlest.sort_by(|a, b| a.1.total_cmp(&b.1));
            let count = if next.is_empty() { 0 } else { worker_count };
            let next_for_workers = Vec::from_iter(idlest.iter().take(count).map(|it| it.0));
            // Threads start at any time, the kernel's workers among them.
            let is_needed = !reserved.is_empty() || !next.is_empty();
            let both = [&next[..], &next_for_workers].concat();
            if is_needed && self.confine_others(&both, &next_for_workers).is_ok() {
                (reserved, for_workers) = (next, next_for_workers);
            }
        }
    }

    /// Gives the cores that are not `reserved` to each thread that has both some of the read threads'
    /// and some of the log's. Fewer are reserved than there are read threads, so it remains such a thread.
    fn confine_others(&self, reserved: &[usize], for_workers: &[usize]) -> io::Result<()> {
        let is_readers = |core: &usize| self.readers.iter().any(|(own, _)| own == core);
        let mut shared = CpuSet::new();
        self.all.iter().filter(|core| !reserved.contains(core)).for_each(|&core| shared.set(core));
        for entry in fs::read_dir("/proc/self/task")?.flatten() {
            let thread = entry.file_name().to_str().and_then(|id| Pid::from_raw(id.parse().ok()?));
            // It may have ended since.
            let Some(Ok(own)) = thread.map(|id| sched_getaffinity(Some(id))) else { continue };
            if fs::read(entry.path().join("comm")).is_ok_and(|name| name.starts_with(b"iou-wrk")) {
                let mut wanted = if for_workers.is_empty() { shared } else { CpuSet::new() };
                for_workers.iter().for_each(|&core| wanted.set(core));
                if own != wanted {
                    let _ = sched_setaffinity(thread, &wanted);
                }
                continue;
            }
            let cores = || self.all.iter().filter(|&&core| own.is_set(core));
            if own != shared && cores().any(is_readers) && !cores().all(is_readers) {
                let _ = sched_setaffinity(thread, &shared);
            }
        }
        Ok(())
    }
}

/// The busiest cores, of which those that are `reserved` already count double.
fn choose(
    shares: impl Iterator<Item = (usize, f32)>,
    reserved: &[usize],
    most: usize,
) -> Vec<usize> {
    let weigh = |(core, share)| (core, if reserved.contains(&core) { 2.0 * share } else { share });
    let mut busy: Vec<(_, f32)> = shares.map(weigh).filter(|it| it.1 >= BUSY).collect();
    busy.sort_by(|a, b| b.1.total_cmp(&a.1));
    busy.into_iter().take(most).map(|(core, _)| core).collect()
}

/// A switch for timing variants.
fn switch(name: &str, usual: u64) -> u64 {
    std::env::var(name).map_or(usual, |it| it.parse().unwrap())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_busiest_cores_are_reserved_and_stay_so_until_they_are_much_calmer() {
        let shares = || [0.0, 0.1, 0.5, 0.3, 0.4].into_iter().enumerate();
        assert_eq!(choose(shares(), &[], 4), [2, 4, 3]);
        assert_eq!(choose(shares(), &[0, 1], 4), [2, 4, 3, 1]);
        assert_eq!(choose(shares(), &[2, 3], 2), [2, 3]);
        assert!(choose(shares(), &[2, 3], 0).is_empty());
    }
}
