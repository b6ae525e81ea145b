//! Where processor time goes: to a process's pools of threads, and to the host of a virtual machine.

use std::collections::{BTreeMap, HashMap};
use std::fs;

use rustix::param::clock_ticks_per_second;
use rustix::process::getpid;
use rustix::thread::{CpuSet, sched_getaffinity};

/// Follows the processor time of threads by their names, which needs no help from their program.
#[derive(Debug, Default)]
pub struct PoolMeter {
    /// The last reading of each thread, by its id.
    ticks: HashMap<u32, u64>,
}

impl PoolMeter {
    /// The seconds that each pool has used since the last call. What a thread used between that
    /// call and its end is lost.
    pub fn take(&mut self, pids: &[u32]) -> BTreeMap<String, f64> {
        let (before, mut pools) = (std::mem::take(&mut self.ticks), BTreeMap::new());
        let listings = pids.iter().flat_map(|pid| fs::read_dir(format!("/proc/{pid}/task")));
        for thread in listings.flatten().flatten() {
            let stat = fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
            let Some((id, name, ticks)) = parse_thread(&stat) else { continue };
            self.ticks.insert(id, ticks);
            let used = ticks.saturating_sub(before.get(&id).copied().unwrap_or(0));
            *pools.entry(pool_of(name)).or_default() += seconds_of(used);
        }
        pools
    }
}

/// A thread's id, its name, and its user and system time.
fn parse_thread(stat: &str) -> Option<(u32, &str, u64)> {
    let (id, rest) = stat.split_once(" (")?;
    let (name, fields) = rest.rsplit_once(')')?;
    let ticks = fields.split_whitespace().skip(11).take(2).flat_map(str::parse::<u64>).sum();
    Some((id.parse().ok()?, name, ticks))
}

/// A thread's name without its number, in a form that can be part of a key.
fn pool_of(name: &str) -> String {
    let name = name.trim_end_matches(|letter: char| !letter.is_ascii_alphabetic());
    name.to_ascii_lowercase().replace(|letter: char| !letter.is_ascii_alphanumeric(), "_")
}

pub(super) fn seconds_of(ticks: u64) -> f64 {
    ticks as f64 / clock_ticks_per_second() as f64
}

/// The cores that a run may use.
#[derive(Debug)]
pub struct Host(CpuSet);

impl Host {
    /// They are those of the main thread, which is never pinned.
    pub fn of_this_process() -> Host {
        Host(sched_getaffinity(Some(getpid())).unwrap_or_default())
    }

    /// For how many seconds in all they have had work, and waited for the hypervisor (steal).
    pub fn withheld_s(&self) -> f64 {
        seconds_of(self.steal_ticks(&fs::read_to_string("/proc/stat").unwrap_or_default()))
    }

    fn steal_ticks(&self, stat: &str) -> u64 {
        let of_line = |line: &str| {
            let mut fields = line.split_whitespace();
            let cpu = fields.next()?.strip_prefix("cpu")?.parse().ok()?;
            let is_ours = cpu < CpuSet::MAX_CPU && self.0.is_set(cpu);
            fields.nth(7).filter(|_| is_ours)?.parse::<u64>().ok()
        };
        stat.lines().filter_map(of_line).sum()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::thread;

    use rustix::time::{ClockId, clock_gettime};

    use super::*;

    #[test]
    fn only_the_steal_of_the_runs_own_cores_counts() {
        let mut cpus = CpuSet::new();
        [0, 2].into_iter().for_each(|cpu| cpus.set(cpu));
        let stat = "cpu  9 9 9 9 9 9 9 321 9 9\ncpu0 9 9 9 9 9 9 9 1 9 9\n\
                    cpu1 9 9 9 9 9 9 9 20 9 9\ncpu2 9 9 9 9 9 9 9 300 9 9\nintr 9 9 9 9 9 9 9 9 9\n";
        assert_eq!(Host(cpus).steal_ticks(stat), 301);
    }

    #[test]
    fn numbered_threads_are_one_pool_whose_time_is_counted_once() {
        let (mut meter, barrier) = (PoolMeter::default(), Barrier::new(3));
        let spin = || {
            while clock_gettime(ClockId::ThreadCPUTime).tv_nsec < 100_000_000 {}
            barrier.wait();
            barrier.wait();
        };
        let [first, second] = thread::scope(|scope| {
            for name in ["Spin (a)-1", "Spin (a)-22"] {
                thread::Builder::new().name(name.into()).spawn_scoped(scope, spin).unwrap();
            }
            barrier.wait();
            let readings = [(); 2].map(|()| meter.take(&[std::process::id()]));
            barrier.wait();
            readings.map(|pools| pools["spin__a"])
        });
        assert!((0.15..0.3).contains(&first) && second < 0.05, "{first} and {second}");
    }
}
