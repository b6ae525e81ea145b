//! Which cores go to the servers, to the threads that read, and to everything else.

use std::fs;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::workload::Workload;

/// The reads come from one client for each so many queries or reads a second, whichever thread runs
/// it. A client keeps few of its connections busy, so this decides how many the server has to serve.
const QUERIES_A_CLIENT: f64 = 30_000.0;
const READS_A_CLIENT: f64 = 75_000.0;
/// How many TLS clients of single tenants a thread can reconnect in a second.
const RECONNECTIONS_A_THREAD: f64 = 1000.0;
const MOST_WRITERS: usize = 8;

/// An empty list of cores means any.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cores {
    pub servers: Vec<Vec<usize>>,
    /// One element for each thread that reads.
    pub readers: Vec<Vec<usize>>,
    /// How many clients those threads run between them.
    pub read_clients: usize,
    /// Of the store, the controller and the rest of the tool.
    pub others: Vec<usize>,
    /// How many threads write log.
    pub writers: usize,
}

impl Cores {
    /// Shares out the cores that this process may use.
    ///
    /// Each client gets a thread, unless `read_threads` is fewer. Sharing saves a core for each thread
    /// that it spares, but such threads can fall behind for good (journal/cheaper-load-tool.md). It
    /// suits a machine that is short of cores.
    pub fn of_this_machine(workload: &Workload, read_threads: Option<usize>) -> Cores {
        let allowed = sched_getaffinity(None).unwrap_or_default();
        let mut cpus: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect();
        // The threads of one physical core stay together, or the tool would share the server's.
        cpus.sort_by_cached_key(|cpu| {
            let path = format!("/sys/devices/system/cpu/cpu{cpu}/topology/thread_siblings_list");
            let siblings = fs::read_to_string(path).unwrap_or_default();
            siblings.trim().split([',', '-']).next().and_then(|first| first.parse::<usize>().ok())
        });
        let mut cores = Cores::share(workload, &cpus);
        cores.keep_read_threads(read_threads.unwrap_or(cores.read_clients));
        cores
    }

    fn keep_read_threads(&mut self, threads: usize) {
        let spare = self.readers.drain(threads.min(self.read_clients)..);
        self.others.extend(spare.flatten());
    }

    /// For a machine that has only the tool on it, perhaps more than once.
    pub fn for_load_alone(workload: &Workload) -> Cores {
        let cpus = std::thread::available_parallelism().map_or(1, usize::from);
        let read_clients = read_clients(workload, cpus.div_ceil(2));
        Cores {
            servers: Vec::new(),
            readers: vec![Vec::new(); read_clients],
            read_clients,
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

    /// Gives each client that reads a thread.
    fn share(workload: &Workload, cpus: &[usize]) -> Cores {
        let (servers, each) = (workload.cluster.servers, workload.cluster.cores);
        if cpus.len() < Cores::needed(workload) {
            // A server starts several threads for each core that it may use, and a crowd has too many.
            let turn = |server| cpus.iter().copied().cycle().skip(server * each).take(each);
            let share =
                |server| if servers > cpus.len() { turn(server).collect() } else { Vec::new() };
            let read_clients = read_clients(workload, cpus.len() / 4);
            return Cores {
                servers: (0..servers).map(share).collect(),
                readers: vec![Vec::new(); read_clients],
                read_clients,
                others: Vec::new(),
                writers: (cpus.len() / 4).clamp(2, MOST_WRITERS),
            };
        }
        let (spare, of_servers) = cpus.split_at(cpus.len() - servers * each);
        let read_clients = read_clients(workload, spare.len() / 2);
        let (others, of_readers) = spare.split_at(spare.len() - read_clients);
        Cores {
            servers: of_servers.chunks(each).map(Vec::from).collect(),
            readers: of_readers.chunks(1).map(Vec::from).collect(),
            read_clients,
            others: others.into(),
            writers: others.len().clamp(2, MOST_WRITERS),
        }
    }
}

fn read_clients(workload: &Workload, most: usize) -> usize {
    (clients_wanted(workload).ceil() as usize).clamp(1, most.max(1))
}

fn clients_wanted(workload: &Workload) -> f64 {
    let load = |queries: f64, reads: f64| queries / QUERIES_A_CLIENT + reads / READS_A_CLIENT;
    let of_phases = workload.phases.iter().map(|phase| {
        let groups = workload.groups.iter().flat_map(|g| Some((g, phase.reads.get(&g.name)?)));
        groups.map(|(g, &rate)| load(rate / f64::from(g.batch), rate)).sum()
    });
    // A burst counts as it would if it were spread over a tenth of a second.
    let bursts = workload.events.iter().filter(|event| !event.group.is_empty());
    let bursts = bursts.map(|event| 10.0 * load(event.count as f64, event.count as f64));
    // Such clients stand for as many machines, so all must be able to reconnect within a second.
    let with_tls = workload.groups.iter().filter(|_| workload.cluster.tls_clients);
    let reconnections: f64 = with_tls.map(|it| it.tenants as f64 / RECONNECTIONS_A_THREAD).sum();
    of_phases.fold(0.0, f64::max) + bursts.fold(0.0, f64::max) + reconnections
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
    fn the_soak_has_eight_clients_however_few_threads_run_them() {
        let soak = include_str!("../../../../bench/workloads/soak.toml");
        let soak = Workload::parse(soak).unwrap();
        let mut cores = Cores::share(&soak, &Vec::from_iter(0..32));
        let counts = |it: &Cores| [it.read_clients, it.readers.len(), it.writers, it.others.len()];
        assert_eq!(counts(&cores), [8, 8, 8, 8]);
        cores.keep_read_threads(3);
        assert_eq!(counts(&cores), [8, 3, 8, 13]);
    }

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
