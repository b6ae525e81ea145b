//! Keeps all other threads off the cores of busy read threads.
//!
//! The kernel lets a waking thread take its core back only if it has not had more than its share
//! lately, and a busy read thread has. It would wait for the next tick, 4 ms later, whenever a
//! background thread had found its core idle. So that core is *reserved* for as long as the read thread is busy.
//!
//! Each submitter of disk reads then gets the core of a calm read thread, since every miss waits for it.
//!
//! While the server is [short of cores](super::core_shortage), read threads give theirs up one by one, or
//! ingest and compaction would starve. Those threads then limit their [duty cycle](super::duty_cycle).
//! Each background worker is also tied to one core meanwhile, because the kernel does not move a waiting
//! thread to a core that is idle for such short times.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use parking_lot::Mutex;
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
use tokio::time::{Instant, sleep};

use crate::runtime::balancer::ThreadLoad;
use crate::runtime::core_shortage::{CoreShortage, thread_ids};

const PERIOD: Duration = Duration::from_millis(100);
/// A core is reserved once its read thread is this busy, and until it is half as busy.
const BUSY: f32 = 0.15;

/// The cores of a server whose threads are tied to them.
#[derive(Clone)]
pub struct CoreReservations {
    /// The core of each read thread.
    pub readers: Vec<(usize, Arc<ThreadLoad>)>,
    pub submitters: Vec<Pid>,
    /// The background runtime's workers, which add themselves as they start.
    pub workers: Arc<Mutex<Vec<Pid>>>,
    pub all: Vec<usize>,
}

impl CoreReservations {
    /// Follows the load for ever. `is_behind` tells whether flushes or compaction are.
    pub async fn maintain(self, is_behind: impl Fn() -> bool) {
        let (mut reserved, mut floating) = (Reserved::default(), HashSet::default());
        let mut shortage = CoreShortage::new(self.all.len(), Instant::now());
        let mut are_workers_tied = false;
        loop {
            sleep(PERIOD).await;
            let (now, count) = (Instant::now(), reserved.readers.len() + reserved.submitters.len());
            let most = shortage.most_reserved(now, count, is_behind());
            let shares = self.readers.iter().map(|(core, load)| (*core, load.share(now)));
            let next =
                reserved.next(shares.clone(), self.submitters.len(), most.unwrap_or(usize::MAX));
            for (core, load) in &self.readers {
                load.duty_cycle.set_limited(most.is_some() && !next.contains(core));
            }
            let ties_workers = most.is_some() && shares.into_iter().any(|it| it.1 >= BUSY);
            let is_needed =
                reserved.must_apply(&next, ties_workers) || ties_workers != are_workers_tied;
            if is_needed && let Ok(confined) = self.confine_others(&next, &floating, ties_workers) {
                (reserved, floating, are_workers_tied) = (next, confined, ties_workers);
            }
        }
    }

    /// Gives the cores that are not `reserved` to each *floating* thread, and returns those threads. They
    /// are the ones that are `known` already, and any that has both read threads' cores and the log's.
    fn confine_others(
        &self,
        reserved: &Reserved,
        known: &HashSet<Pid>,
        ties_workers: bool,
    ) -> io::Result<HashSet<Pid>> {
        let is_readers = |core: &usize| self.readers.iter().any(|(own, _)| own == core);
        let shared = set_of(self.all.iter().filter(|core| !reserved.contains(core)));
        for (at, &thread) in self.submitters.iter().enumerate() {
            let cores = reserved.submitters.get(at).map_or(shared, |core| set_of([core]));
            let _ = sched_setaffinity(Some(thread), &cores);
        }
        let tied = if ties_workers { self.workers.lock().clone() } else { Vec::new() };
        let mut floating = HashSet::default();
        for thread in thread_ids()?.filter(|id| !self.submitters.contains(id)) {
            // It may have ended since.
            let Ok(own) = sched_getaffinity(Some(thread)) else { continue };
            let cores = || self.all.iter().filter(|&&core| own.is_set(core));
            if known.contains(&thread) || (cores().any(is_readers) && !cores().all(is_readers)) {
                floating.insert(thread);
                let core = tied.iter().zip(&self.all).find(|it| *it.0 == thread).map(|it| it.1);
                let core = core.filter(|core| !reserved.contains(core));
                let wanted = core.map_or(shared, |core| set_of([core]));
                if own != wanted {
                    let _ = sched_setaffinity(Some(thread), &wanted);
                }
            }
        }
        Ok(floating)
    }
}

/// The cores that other threads keep off.
#[derive(Debug, Default, PartialEq)]
struct Reserved {
    readers: Vec<usize>,
    submitters: Vec<usize>,
}

impl Reserved {
    fn contains(&self, core: &usize) -> bool {
        self.readers.contains(core) || self.submitters.contains(core)
    }

    /// Whether to confine the threads anew. They start at any time, so that is repeated while read threads
    /// have cores. Once those have none, the submitters stay where they are until the workers are untied.
    fn must_apply(&self, next: &Reserved, ties_workers: bool) -> bool {
        !self.readers.is_empty() || !next.readers.is_empty() || (!ties_workers && self != next)
    }

    /// The calmest read threads' cores for the `submitters`, whatever the limit, and then those of the busiest,
    /// up to the `most` in all. A core keeps its role unless another is twice as well suited.
    fn next(
        &self,
        shares: impl Iterator<Item = (usize, f32)>,
        submitters: usize,
        most: usize,
    ) -> Reserved {
        let mut shares = Vec::from_iter(shares.map(|(core, share)| match core {
            _ if self.readers.contains(&core) => (core, share * 2.0),
            _ if self.submitters.contains(&core) => (core, share / 2.0),
            _ => (core, share),
        }));
        shares.sort_by(|a, b| b.1.total_cmp(&a.1));
        let (busy, calm) = shares.split_at(shares.partition_point(|it| it.1 >= BUSY));
        let submitters = submitters.min(busy.len()).min(calm.len());
        Reserved {
            readers: busy.iter().take(most.saturating_sub(submitters)).map(|it| it.0).collect(),
            submitters: calm.iter().rev().take(submitters).map(|it| it.0).collect(),
        }
    }
}

pub fn set_of<'a>(cores: impl IntoIterator<Item = &'a usize>) -> CpuSet {
    let mut set = CpuSet::new();
    cores.into_iter().for_each(|&core| set.set(core));
    set
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_busiest_cores_are_reserved_and_stay_so_until_they_are_much_calmer() {
        assert_eq!(next(&[], &[], 5).readers, [2, 4, 3]);
        assert_eq!(next(&[0, 1], &[], 5).readers, [2, 4, 3, 1]);
        assert_eq!(next(&[2, 3], &[], 3).readers, [2, 3]);
        assert!(next(&[2, 3], &[0], 0).readers.is_empty());
    }

    #[test]
    fn a_submitter_keeps_a_calm_core_even_in_a_shortage() {
        assert_eq!(next(&[], &[], 4).submitters, [0]);
        assert_eq!(next(&[], &[1], 4).submitters, [1]);
        assert_eq!(next(&[], &[2], 4).submitters, [0]);
        assert_eq!(next(&[2, 4, 3], &[0], 0).submitters, [0]);
        let idle = [(0, 0.0), (1, 0.0)].into_iter();
        assert_eq!(Reserved::default().next(idle, 1, 1), Reserved::default());
    }

    #[test]
    fn a_submitter_gives_its_core_back_when_reads_end_in_a_shortage() {
        let fading = || [(0, 0.0), (1, 0.1)].into_iter();
        let kept = Reserved { readers: vec![1], submitters: vec![0] }.next(fading(), 1, 1);
        assert_eq!(kept, Reserved { readers: vec![], submitters: vec![0] });
        let none = kept.next(fading(), 1, 1);
        assert_eq!(none, Reserved::default());
        assert!(kept.must_apply(&none, false));
    }

    fn next(readers: &[usize], submitters: &[usize], most: usize) -> Reserved {
        let reserved = Reserved { readers: readers.into(), submitters: submitters.into() };
        reserved.next([0.06, 0.1, 0.5, 0.3, 0.4].into_iter().enumerate(), 1, most)
    }
}
