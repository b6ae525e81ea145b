//! Which cores go to the servers, to the threads that read, and to everything else.

use std::fs;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::workload::Workload;

/// What a query and each of its reads cost a reading thread, roughly, in seconds.
const QUERY_COST_S: f64 = 10e-6;
const READ_COST_S: f64 = 4e-6;
/// What a TLS client of its own costs that thread when its tenant fails over.
const RECONNECTION_COST_S: f64 = 1e-3;
/// A thread that is busier than this adds its own queue to the waits that it measures.
const READER_LOAD: f64 = 0.3;
const MOST_WRITERS: usize = 8;

/// An empty list of cores means any.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cores {
    pub servers: Vec<Vec<usize>>,
    /// One element for each thread that reads.
    pub readers: Vec<Vec<usize>>,
    /// Of the store, the controller and the rest of the tool.
    pub others: Vec<usize>,
    /// How many threads write log.
    pub writers: usize,
}

impl Cores {
    /// Shares out the cores that this process may use.
    pub fn of_this_machine(workload: &Workload) -> Cores {
        let allowed = sched_getaffinity(None).unwrap_or_default();
        let mut cpus: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect();
        // The threads of one physical core stay together, or the tool would share the server's.
        cpus.sort_by_cached_key(|cpu| {
            let path = format!("/sys/devices/system/cpu/cpu{cpu}/topology/thread_siblings_list");
            let siblings = fs::read_to_string(path).unwrap_or_default();
            siblings.trim().split([',', '-']).next().and_then(|first| first.parse::<usize>().ok())
        });
        Cores::share(workload, &cpus)
    }

    /// For a machine that has only the tool on it, perhaps more than once.
    pub fn for_load_alone(workload: &Workload) -> Cores {
        let cpus = std::thread::available_parallelism().map_or(1, usize::from);
        Cores {
            servers: Vec::new(),
            readers: vec![Vec::new(); readers_wanted(workload).clamp(1, cpus.div_ceil(2))],
            others: Vec::new(),
            writers: (cpus / 4).clamp(2, MOST_WRITERS),
        }
    }

    /// How many cores it takes to keep the servers, the readers and the store apart.
    pub fn needed(workload: &Workload) -> usize {
        workload.cluster.servers * workload.cluster.cores + 2
    }

    pub fn pinned(&self) -> bool {
        !self.others.is_empty()
    }

    fn share(workload: &Workload, cpus: &[usize]) -> Cores {
        let (servers, each) = (workload.cluster.servers, workload.cluster.cores);
        let readers = |most: usize| readers_wanted(workload).clamp(1, most.max(1));
        if cpus.len() < Cores::needed(workload) {
            // A server starts several threads for each core that it may use, and a crowd has too many.
            let turn = |server| cpus.iter().copied().cycle().skip(server * each).take(each);
            let share =
                |server| if servers > cpus.len() { turn(server).collect() } else { Vec::new() };
            return Cores {
                servers: (0..servers).map(share).collect(),
                readers: vec![Vec::new(); readers(cpus.len() / 4)],
                others: Vec::new(),
                writers: (cpus.len() / 4).clamp(2, MOST_WRITERS),
            };
        }
        let (spare, of_servers) = cpus.split_at(cpus.len() - servers * each);
        let (others, of_readers) = spare.split_at(spare.len() - readers(spare.len() / 2));
        Cores {
            servers: of_servers.chunks(each).map(Vec::from).collect(),
            readers: of_readers.chunks(1).map(Vec::from).collect(),
            others: others.into(),
            writers: others.len().clamp(2, MOST_WRITERS),
        }
    }
}

fn readers_wanted(workload: &Workload) -> usize {
    let busy_cores = workload.phases.iter().map(|phase| {
        let groups = workload.groups.iter().flat_map(|g| Some((g, phase.reads.get(&g.name)?)));
        groups.map(|(g, rate)| rate * (READ_COST_S + QUERY_COST_S / f64::from(g.batch))).sum()
    });
    // A burst costs as much as it would if it were spread over a tenth of a second.
    let bursts = workload.events.iter().filter(|event| !event.group.is_empty());
    let bursts = bursts.map(|event| event.count as f64 * 10.0 * (READ_COST_S + QUERY_COST_S));
    // Such clients stand for as many machines, so all must be able to reconnect within a second.
    let clients = workload.groups.iter().filter(|_| workload.cluster.tls_clients);
    let reconnections: f64 = clients.map(|group| group.tenants as f64 * RECONNECTION_COST_S).sum();
    let steady = busy_cores.fold(0.0, f64::max) + bursts.fold(0.0, f64::max);
    (steady / READER_LOAD + reconnections).ceil() as usize
}

/// Confines the calling thread to `cpus`, unless that is empty.
pub fn pin_thread(cpus: &[usize]) {
    let mut set = CpuSet::new();
    cpus.iter().for_each(|&cpu| set.set(cpu));
    // The kernel refuses only an empty set: these cores came from this process's own.
    _ = sched_setaffinity(None, &set);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_core_is_given_twice_and_too_few_are_not_pinned() {
        let workload = include_str!("../../../../bench/workloads/failover.toml");
        let (workload, cpus) = (Workload::parse(workload).unwrap(), Vec::from_iter(0..18));
        let cores = Cores::share(&workload, &cpus);
        assert_eq!([cores.others, cores.readers.concat(), cores.servers.concat()].concat(), cpus);
        assert!(cores.servers.iter().all(|server| server.len() == 4));
        assert!(!Cores::share(&workload, &cpus[1..]).pinned());
    }
}
