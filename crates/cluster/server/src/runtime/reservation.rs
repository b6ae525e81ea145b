//! Keeps all other threads off the cores of busy read threads.
//!
//! The kernel lets a waking thread take its core back only if it has not had more than its share
//! lately, and a busy read thread has. It would wait for the next tick, 4 ms later, whenever a
//! background thread had found its core idle. So that core is *reserved* for as long as the read thread is busy.
//!
//! At most half of the cores are reserved, and none while flushes are behind. They are also given up one
//! by one while the other cores have little idle time, or ingest and compaction would starve there.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
use tokio::time::{Instant, sleep};

use crate::runtime::balancer::ThreadLoad;

const PERIOD: Duration = Duration::from_millis(100);
/// A core is reserved once its read thread is this busy, and until it is half as busy.
const BUSY: f32 = 0.15;
/// One core fewer may be reserved after a period in which the others were idle for a smaller share of
/// their time than this, and one more after a period in which they were idle for a larger share.
const IDLE_ENOUGH: Range<f32> = 0.25..0.4;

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
        let most_cores = (self.all.len() / 2).min(self.readers.len() - 1);
        let (mut reserved, mut times) = (Vec::new(), Vec::new());
        loop {
            sleep(PERIOD).await;
            if tidewell_net::knobs::knob(6) == 1 { continue; }
            let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
            let earlier = std::mem::replace(&mut times, core_times(&stat));
            let is_shared = |core| self.all.contains(&core) && !reserved.contains(&core);
            let most = match idle_share(&earlier, &times, is_shared) {
                _ if flushes_are_behind() => 0,
                idle if idle < IDLE_ENOUGH.start => reserved.len().saturating_sub(1),
                idle if idle > IDLE_ENOUGH.end => most_cores.min(reserved.len() + 1),
                _ => reserved.len(),
            };
            let now = Instant::now();
            let shares = self.readers.iter().map(|(core, load)| (*core, load.share(now)));
            let next = choose(shares, &reserved, most);
            // Threads start at any time, the kernel's workers among them.
            let is_needed = !reserved.is_empty() || !next.is_empty();
            if is_needed && self.confine_others(&next).is_ok() {
                reserved = next;
            }
        }
    }

    /// Gives the cores that are not `reserved` to each thread that has both some of the read threads'
    /// and some of the log's. Fewer are reserved than there are read threads, so it remains such a thread.
    fn confine_others(&self, reserved: &[usize]) -> io::Result<()> {
        let is_readers = |core: &usize| self.readers.iter().any(|(own, _)| own == core);
        let mut shared = CpuSet::new();
        self.all.iter().filter(|core| !reserved.contains(core)).for_each(|&core| shared.set(core));
        for entry in fs::read_dir("/proc/self/task")?.flatten() {
            let thread = entry.file_name().to_str().and_then(|id| Pid::from_raw(id.parse().ok()?));
            // It may have ended since.
            let Some(Ok(own)) = thread.map(|id| sched_getaffinity(Some(id))) else { continue };
            let cores = || self.all.iter().filter(|&&core| own.is_set(core));
            if own != shared && cores().any(is_readers) && !cores().all(is_readers) {
                let _ = sched_setaffinity(thread, &shared);
            }
        }
        Ok(())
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
        let shares = || [0.0, 0.1, 0.5, 0.3, 0.4].into_iter().enumerate();
        assert_eq!(choose(shares(), &[], 4), [2, 4, 3]);
        assert_eq!(choose(shares(), &[0, 1], 4), [2, 4, 3, 1]);
        assert_eq!(choose(shares(), &[2, 3], 2), [2, 3]);
        assert!(choose(shares(), &[2, 3], 0).is_empty());
    }
}
