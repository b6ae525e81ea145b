//! Keeps all other threads off the cores of busy read threads.
//!
//! The kernel lets a waking thread take its core back only if it has not had more than its share
//! lately, and a busy read thread has. It would wait for the next tick, 4 ms later, whenever a
//! background thread had found its core idle. So that core is *reserved* for as long as the read thread is busy.
//!
//! Each submitter of disk reads then gets the core of a calm read thread, since every miss waits for it.
//!
//! The cores are given up one by one if the others have had next to no idle time for seconds, or ingest and
//! compaction would starve there. A burst of background work fills any number of cores, and is no reason.
//! A read thread that has given up its core also limits its [duty cycle](super::duty_cycle).

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use foldhash::HashSet;
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
use tokio::time::{Instant, sleep};

use crate::runtime::balancer::ThreadLoad;

const PERIOD: Duration = Duration::from_millis(100);
/// A core is reserved once its read thread is this busy, and until it is half as busy.
const BUSY: f32 = 0.15;
/// The other cores' idle time is averaged over about this many periods.
const PERIODS_AVERAGED: f32 = 30.0;
/// One core fewer is reserved after each period in which that average is below this range, and one more may be
/// while it is above.
const IDLE_ENOUGH: Range<f32> = 0.06..0.1;
/// The same while flushes are behind.
const IDLE_ENOUGH_FOR_FLUSHES: Range<f32> = 0.2..0.3;

/// The cores of a server whose threads are tied to them.
#[derive(Clone)]
pub struct CoreReservations {
    /// The core of each read thread.
    pub readers: Vec<(usize, Arc<ThreadLoad>)>,
    pub submitters: Vec<Pid>,
    pub all: Vec<usize>,
}

impl CoreReservations {
    /// Follows the load for ever.
    pub async fn maintain(self, flushes_are_behind: impl Fn() -> bool) {
        let (mut reserved, mut times, mut idle) = (Reserved::default(), Vec::new(), 1.0);
        let mut floating = HashSet::default();
        loop {
            sleep(PERIOD).await;
            let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
            let earlier = std::mem::replace(&mut times, core_times(&stat));
            let is_shared = |core| self.all.contains(&core) && !reserved.contains(&core);
            idle += (idle_share(&earlier, &times, is_shared) - idle) / PERIODS_AVERAGED;
            let enough = if flushes_are_behind() { IDLE_ENOUGH_FOR_FLUSHES } else { IDLE_ENOUGH };
            let most = match reserved.readers.len() + reserved.submitters.len() {
                cores if idle < enough.start => {
                    // This core gets most of a second to show its effect, unless flushes are behind.
                    idle = idle.max(IDLE_ENOUGH.start.midpoint(IDLE_ENOUGH.end));
                    cores.saturating_sub(1)
                }
                cores if idle > enough.end => cores + 1,
                cores => cores,
            };
            let now = Instant::now();
            let shares = self.readers.iter().map(|(core, load)| (*core, load.share(now)));
            let next = reserved.next(shares, self.submitters.len(), most);
            for (core, load) in &self.readers {
                load.duty_cycle.set_limited(idle <= enough.end && !next.contains(core));
            }
            // Threads start at any time.
            let is_needed = !reserved.readers.is_empty() || !next.readers.is_empty();
            if is_needed && let Ok(confined) = self.confine_others(&next, &floating) {
                (reserved, floating) = (next, confined);
            }
        }
    }

    /// Gives the cores that are not `reserved` to each *floating* thread, and returns those threads. They
    /// are the ones that are `known` already, and any that has both read threads' cores and the log's.
    fn confine_others(
        &self,
        reserved: &Reserved,
        known: &HashSet<Pid>,
    ) -> io::Result<HashSet<Pid>> {
        let is_readers = |core: &usize| self.readers.iter().any(|(own, _)| own == core);
        let shared = set_of(self.all.iter().filter(|core| !reserved.contains(core)));
        for (at, &thread) in self.submitters.iter().enumerate() {
            let cores = reserved.submitters.get(at).map_or(shared, |core| set_of([core]));
            let _ = sched_setaffinity(Some(thread), &cores);
        }
        let mut floating = HashSet::default();
        for entry in fs::read_dir("/proc/self/task")?.flatten() {
            let id = entry.file_name().to_str().and_then(|id| Pid::from_raw(id.parse().ok()?));
            let Some(thread) = id.filter(|id| !self.submitters.contains(id)) else { continue };
            // It may have ended since.
            let Ok(own) = sched_getaffinity(id) else { continue };
            let cores = || self.all.iter().filter(|&&core| own.is_set(core));
            if known.contains(&thread) || (cores().any(is_readers) && !cores().all(is_readers)) {
                floating.insert(thread);
                if own != shared {
                    let _ = sched_setaffinity(id, &shared);
                }
            }
        }
        Ok(floating)
    }
}

/// The ticks that one core has counted. Time that the host has withheld is not idle.
struct CoreTime {
    core: usize,
    idle: u64,
    all: u64,
}

/// Reads the text of `/proc/stat`.
fn core_times(stat: &str) -> Vec<CoreTime> {
    let parse = |line: &str| {
        let (core, ticks) = line.strip_prefix("cpu")?.split_once(' ')?;
        let ticks = ticks.split(' ').take(8).map(|it| it.parse().ok());
        let ticks: Vec<u64> = ticks.collect::<Option<_>>()?;
        // The second of these is idle time in which some thread waited for the disk.
        let idle = ticks.get(3..5)?.iter().sum();
        Some(CoreTime { core: core.parse().ok()?, idle, all: ticks.iter().sum() })
    };
    stat.lines().filter_map(parse).collect()
}

/// The share of the time between two readings for which some cores were idle, or 0 if that is unknown.
fn idle_share(earlier: &[CoreTime], later: &[CoreTime], counts: impl Fn(usize) -> bool) -> f32 {
    let pairs = earlier.iter().zip(later).filter(|(_, later)| counts(later.core));
    let (idle, all) = pairs.fold((0, 0), |(idle, all), (from, to)| {
        (idle + to.idle.saturating_sub(from.idle), all + to.all.saturating_sub(from.all))
    });
    idle as f32 / all.max(1) as f32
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

    /// At `most` so many cores: first those of the busiest read threads, and then those of the calmest for
    /// the `submitters`. A core keeps its role unless another is twice as well suited.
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
        let submitters = submitters.min(busy.len()).min(most.saturating_sub(busy.len()));
        Reserved {
            readers: busy.iter().take(most).map(|it| it.0).collect(),
            submitters: calm.iter().rev().take(submitters).map(|it| it.0).collect(),
        }
    }
}

fn set_of<'a>(cores: impl IntoIterator<Item = &'a usize>) -> CpuSet {
    let mut set = CpuSet::new();
    cores.into_iter().for_each(|&core| set.set(core));
    set
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_time_is_that_of_the_chosen_cores_and_excludes_what_the_host_withheld() {
        let earlier =
            "cpu  2 0 0 2 0 0 0 0 0 0\ncpu0 1 0 0 1 0 0 0 0 0 0\ncpu1 1 0 0 1 0 0 0 0 0 0";
        let later = "cpu  9 0 0 9 0 0 0 0 0 0\ncpu0 3 0 1 2 1 0 0 3 0 0\ncpu1 1 0 0 9 0 0 0 0 0 0";
        let [earlier, later] = [earlier, later].map(core_times);
        assert_eq!(idle_share(&earlier, &later, |core| core == 0), 0.25);
        assert_eq!(idle_share(&earlier, &later, |_| true), 0.625);
        assert_eq!(idle_share(&[], &later, |_| true), 0.0);
    }

    #[test]
    fn the_busiest_cores_are_reserved_and_stay_so_until_they_are_much_calmer() {
        assert_eq!(next(&[], &[], 4).readers, [2, 4, 3]);
        assert_eq!(next(&[0, 1], &[], 4).readers, [2, 4, 3, 1]);
        assert_eq!(next(&[2, 3], &[], 2).readers, [2, 3]);
        assert_eq!(next(&[2, 3], &[0], 0), Reserved::default());
    }

    #[test]
    fn a_submitter_keeps_a_calm_core_and_is_the_first_to_give_one_up() {
        assert_eq!(next(&[], &[], 4).submitters, [0]);
        assert_eq!(next(&[], &[1], 4).submitters, [1]);
        assert_eq!(next(&[], &[2], 4).submitters, [0]);
        assert!(next(&[2, 4, 3], &[0], 3).submitters.is_empty());
        let idle = [(0, 0.0), (1, 0.0)].into_iter();
        assert_eq!(Reserved::default().next(idle, 1, 1), Reserved::default());
    }

    fn next(readers: &[usize], submitters: &[usize], most: usize) -> Reserved {
        let reserved = Reserved { readers: readers.into(), submitters: submitters.into() };
        reserved.next([0.06, 0.1, 0.5, 0.3, 0.4].into_iter().enumerate(), 1, most)
    }
}
