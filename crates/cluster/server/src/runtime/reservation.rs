//! Keeps all other threads off the cores of busy read threads.
//!
//! The kernel lets a waking thread take its core back only if it has not had more than its share
//! lately, and a busy read thread has. It would wait for the next tick, 4 ms later, whenever a
//! background thread had found its core idle. So that core is *reserved* for as long as the read thread is busy.
//!
//! The kernel's workers, which carry out the reads of the disk, would wait for ingest in the same way. So
//! while any core is reserved, they get the core of the idlest read thread.
//!
//! At most half of the cores are reserved for read threads, and none while flushes are behind.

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
        let most_cores = (self.all.len() / 2).min(self.readers.len().saturating_sub(2));
        let (mut reserved, mut for_workers) = (Vec::new(), None);
        loop {
            sleep(PERIOD).await;
            let most = if flushes_are_behind() { 0 } else { most_cores };
            let now = Instant::now();
            let shares = self.readers.iter().map(|(core, load)| (*core, load.share(now)));
            let next = choose(shares.clone(), &reserved, most);
            let others = shares.filter(|(core, _)| !next.is_empty() && !next.contains(core));
            for_workers = choose_for_workers(others, for_workers);
            // Threads start at any time, the kernel's workers among them.
            let is_needed = !reserved.is_empty() || !next.is_empty();
            if is_needed && self.confine_others(&next, for_workers).is_ok() {
                reserved = next;
            }
        }
    }

    /// Gives the cores that are not `reserved` to each thread that has both some of the read threads'
    /// and some of the log's. Fewer are reserved than there are read threads, so it remains such a thread.
    fn confine_others(&self, reserved: &[usize], for_workers: Option<usize>) -> io::Result<()> {
        let is_readers = |core: &usize| self.readers.iter().any(|(own, _)| own == core);
        let mut shared = CpuSet::new();
        self.all.iter().filter(|core| !reserved.contains(core)).for_each(|&core| shared.set(core));
        let mut of_workers = if for_workers.is_some() { CpuSet::new() } else { shared };
        if let Some(core) = for_workers {
            shared.unset(core);
            of_workers.set(core);
        }
        for entry in fs::read_dir("/proc/self/task")?.flatten() {
            let thread = entry.file_name().to_str().and_then(|id| Pid::from_raw(id.parse().ok()?));
            // It may have ended since.
            let Some(Ok(own)) = thread.map(|id| sched_getaffinity(Some(id))) else { continue };
            let cores = || self.all.iter().filter(|&&core| own.is_set(core));
            let name = fs::read(entry.path().join("comm")).unwrap_or_default();
            let is_worker = name.starts_with(b"iou-wrk");
            let wanted = if is_worker { of_workers } else { shared };
            if own != wanted && (is_worker || cores().any(is_readers) && !cores().all(is_readers)) {
                let _ = sched_setaffinity(thread, &wanted);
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

/// The idlest core, unless it is hardly idler than the `present` one, or is busy too.
fn choose_for_workers(
    shares: impl Iterator<Item = (usize, f32)>,
    present: Option<usize>,
) -> Option<usize> {
    let weigh = |(core, share)| (core, if Some(core) == present { share - BUSY } else { share });
    let calm = shares.map(weigh).filter(|&(_, share)| share < BUSY);
    calm.min_by(|a, b| a.1.total_cmp(&b.1)).map(|(core, _)| core)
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
