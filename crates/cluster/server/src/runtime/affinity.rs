//! The division of the processor: which cores each thread runs on, and with what weight.
//!
//! Left to itself, the kernel wakes a thread on a core that another is using, and may leave it waiting
//! there until the next tick. So the cores are divided once:
//!
//! - Nearly half of the cores have one read thread each. WAL of real pages needs the other half.
//! - On a large server, each eight of those share a core whose thread submits their reads of the disk.
//! - The rest belong to the log. Ingest has a thread on most of them, and upkeep takes what it leaves.
//!   Spare read threads sleep there, until [another program takes](super::balancer) a read thread's core.
//!
//! An overload of reads therefore cannot make the log pile up. Upkeep also [borrows](borrow_cores) the other
//! cores while they are idle, so that ingest cannot starve the flushes that it feeds, and a backlog can drain.

use std::io;
use std::num::NonZeroUsize;
use std::time::Duration;

use rustix::process::getpriority_process;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tidewell_resources::borrow_cores;

/// Where threads share a core, ingest comes first, since every read of a tenant whose log is late must wait.
const READER_NICENESS: i32 = 3;
/// Any lower a priority, and flushes get too little of a core that ingest is using.
const BACKGROUND_NICENESS: i32 = 6;
/// A thread that asks for shorter turns than another takes the core from it as soon as it wakes.
const SHORT_TURN: Duration = Duration::from_micros(100);
/// So the threads that carry out reads of the disk preempt ingest, and ingest preempts the background.
const INGEST_TURN: Duration = Duration::from_millis(1);
/// So many read threads share a submitter.
const READERS_PER_SUBMITTER: usize = 8;

/// How one thread is to be scheduled.
#[derive(Clone, Debug)]
pub struct ThreadAffinity {
    pub cores: Vec<usize>,
    /// Further cores, which it may use while their own threads do not.
    borrowed: Vec<usize>,
    priority: i32,
    /// Zero for the system's usual length.
    turn: Duration,
}

/// An affinity for each thread.
pub struct AffinityPlan {
    /// Whether threads have cores of their own.
    pub is_tied: bool,
    pub readers: Vec<ThreadAffinity>,
    pub spare_readers: Vec<ThreadAffinity>,
    pub submitters: Vec<ThreadAffinity>,
    pub http: Vec<ThreadAffinity>,
    pub ingest: Vec<ThreadAffinity>,
    pub background: Vec<ThreadAffinity>,
    pub memory: ThreadAffinity,
    /// For a thread that makes blocking calls.
    pub disk: ThreadAffinity,
}

impl AffinityPlan {
    /// For this process. If its cores `are_shared` with others, no thread is tied to any.
    pub fn here(are_shared: bool) -> io::Result<AffinityPlan> {
        let allowed = sched_getaffinity(None)?;
        let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
        let usable = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        // A quota of fewer cores than it may run on means that others run there too.
        let owns_them = !are_shared && usable == cores.len();
        Ok(AffinityPlan::on(&cores, usable, owns_them, getpriority_process(None)?))
    }

    fn on(cores: &[usize], usable: usize, owns_them: bool, priority: i32) -> AffinityPlan {
        let is_tied = owns_them && usable >= 4;
        let affinity = |own: &[usize], niceness, turn| ThreadAffinity {
            cores: if is_tied { own } else { cores }.to_vec(),
            borrowed: Vec::new(),
            priority: priority + niceness,
            turn,
        };
        let readers = if is_tied { (7 * usable).div_ceil(16) } else { (3 * usable).div_ceil(4) };
        let (for_reads, rest) = cores.split_at(readers.min(cores.len()));
        let submitters = if is_tied { (readers + 2) / READERS_PER_SUBMITTER } else { 0 };
        let (for_submitters, for_log) = rest.split_at(submitters);
        let ingest = if is_tied { 3 * usable / 8 } else { usable.div_ceil(4) };
        let background = if is_tied { for_log.len() } else { usable };
        // On its own core a read thread meets only upkeep and other programs. A spare one must leave flushes their share.
        let reader = |own| affinity(own, if is_tied { 0 } else { READER_NICENESS }, SHORT_TURN);
        let spare_reader = affinity(for_log, BACKGROUND_NICENESS, SHORT_TURN);
        let upkeep = ThreadAffinity {
            borrowed: if is_tied { [for_reads, for_submitters].concat() } else { Vec::new() },
            ..affinity(for_log, BACKGROUND_NICENESS, Duration::ZERO)
        };
        AffinityPlan {
            is_tied,
            readers: for_reads.chunks(1).map(reader).collect(),
            spare_readers: vec![spare_reader; if is_tied { readers } else { 0 }],
            submitters: for_submitters.chunks(1).map(reader).collect(),
            http: vec![reader(for_reads); usable.div_ceil(4)],
            ingest: cores.rchunks(1).take(ingest).map(|it| affinity(it, 0, INGEST_TURN)).collect(),
            background: vec![upkeep; background.max(2)],
            memory: affinity(for_log, 0, Duration::ZERO),
            disk: affinity(for_log, READER_NICENESS, SHORT_TURN),
        }
    }
}

impl ThreadAffinity {
    /// Puts the calling thread here, as far as the system allows. Turns have a length since Linux 6.12.
    #[expect(unsafe_code, reason = "no library wraps this call")]
    pub fn apply(&self) {
        let mut cores = CpuSet::new();
        self.borrowed.iter().for_each(|&core| cores.set(core));
        borrow_cores(cores);
        self.cores.iter().for_each(|&core| cores.set(core));
        let _ = sched_setaffinity(None, &cores);
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: libc::SCHED_OTHER as u32,
            sched_flags: 0,
            // Only root may rise above the thread that started this one, and the call would fail whole.
            sched_nice: self.priority.max(getpriority_process(None).unwrap_or(self.priority)),
            sched_priority: 0,
            sched_runtime: self.turn.as_nanos() as u64,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: the kernel only reads `attributes`, which has the size that it states.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cores_of(threads: &[ThreadAffinity]) -> Vec<Vec<usize>> {
        threads.iter().map(|thread| thread.cores.clone()).collect()
    }

    #[test]
    fn a_small_server_gives_half_of_its_cores_to_reads() {
        let plan = AffinityPlan::on(&[2, 3, 6, 7], 4, true, 0);
        assert_eq!(cores_of(&plan.readers), [[2], [3]]);
        assert_eq!(cores_of(&plan.ingest), [[7]]);
        assert_eq!(cores_of(&plan.background), [[6, 7], [6, 7]]);
        assert!(plan.background.iter().all(|thread| thread.borrowed == [2, 3]));
    }

    #[test]
    fn reads_and_the_log_share_no_core_and_leave_none_unused() {
        for count in 4..=128 {
            let plan = AffinityPlan::on(&Vec::from_iter(0..count), count, true, 0);
            let log = &plan.background[0].cores;
            let mut all = [
                cores_of(&plan.readers).concat(),
                cores_of(&plan.submitters).concat(),
                log.clone(),
            ]
            .concat();
            all.sort_unstable();
            assert_eq!(all, Vec::from_iter(0..count));
            let others =
                plan.ingest.iter().chain(&plan.spare_readers).chain([&plan.memory, &plan.disk]);
            assert!(others.flat_map(|it| &it.cores).all(|core| log.contains(core)), "{count}");
        }
    }

    #[test]
    fn no_read_thread_on_the_cores_of_the_log_comes_before_flushes() {
        let plan = AffinityPlan::on(&Vec::from_iter(0..16), 16, true, 0);
        assert_eq!(plan.spare_readers.len(), 7);
        assert!(plan.spare_readers.iter().all(|it| it.priority >= plan.background[0].priority));
    }

    #[test]
    fn no_thread_is_tied_where_the_cores_are_few_or_shared() {
        for (cores, owns_them) in [(&[2, 3, 6, 7][..], false), (&[2, 3], true), (&[2], true)] {
            let AffinityPlan { readers, ingest, background, .. } =
                AffinityPlan::on(cores, cores.len(), owns_them, 0);
            assert!(!readers.is_empty() && !ingest.is_empty());
            assert!(readers.iter().chain(&ingest).chain(&background).all(|it| it.cores == cores));
        }
    }
}
