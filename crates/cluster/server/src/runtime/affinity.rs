//! The division of the processor: which cores each thread runs on, and with what weight.
//!
//! Left to itself, the kernel wakes a thread on a core that another is using. So each read thread
//! has a core of its own. The other cores, three in eight, belong to the log: each has one thread for
//! ingest, beside the background work that flushes and compacts. However many reads arrive, they
//! cannot take those cores, so an overload of reads cannot make the log pile up.
//!
//! Background work also runs on the read threads' cores, at a lower weight, so the kernel lends it
//! whatever they leave idle. It has a thread for every core. The more flushes are waiting, the more of
//! those threads run, until they have a third of each read thread's core even when reads want it all.
//! While flushes keep up, the cores of busy read threads are [reserved](super::reservation) for them.

use std::io;
use std::num::NonZeroUsize;
use std::time::Duration;

use rustix::process::getpriority_process;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Ingest comes first, since every read of a tenant whose log is late must wait.
const READER_NICENESS: i32 = 3;
/// Any lower a priority, and flushes that borrow a busy core get too little of it.
const BACKGROUND_NICENESS: i32 = 6;
/// A thread that asks for shorter turns than another takes the core from it as soon as it wakes.
const SHORT_TURN: Duration = Duration::from_micros(100);
/// So the threads that carry out reads of the disk preempt ingest, and ingest preempts the background.
const INGEST_TURN: Duration = Duration::from_millis(1);

/// How one thread is to be scheduled.
#[derive(Clone, Debug)]
pub struct ThreadAffinity {
    pub cores: Vec<usize>,
    priority: i32,
    /// Zero for the system's usual length.
    turn: Duration,
}

/// An affinity for each thread.
pub struct AffinityPlan {
    pub readers: Vec<ThreadAffinity>,
    pub http: Vec<ThreadAffinity>,
    pub ingest: Vec<ThreadAffinity>,
    pub background: Vec<ThreadAffinity>,
    pub memory: ThreadAffinity,
    /// For a thread that makes blocking calls.
    pub disk: ThreadAffinity,
    /// Whether each read thread has a core of its own.
    pub is_tied: bool,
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
            priority: priority + niceness,
            turn,
        };
        let for_log = if is_tied { 3 * usable / 8 } else { usable.div_ceil(4) };
        let readers = if is_tied { usable - for_log } else { (3 * usable).div_ceil(4) };
        let (own, rest) = cores.split_at(readers.min(cores.len()));
        let log_cores = cores.rchunks(1).take(for_log);
        AffinityPlan {
            readers: own.chunks(1).map(|own| affinity(own, READER_NICENESS, SHORT_TURN)).collect(),
            http: vec![affinity(own, READER_NICENESS, SHORT_TURN); usable.div_ceil(4)],
            ingest: log_cores.map(|own| affinity(own, 0, INGEST_TURN)).collect(),
            background: vec![affinity(cores, BACKGROUND_NICENESS, Duration::ZERO); usable.max(2)],
            memory: affinity(rest, 0, Duration::ZERO),
            disk: affinity(cores, READER_NICENESS, SHORT_TURN),
            is_tied,
        }
    }
}

impl ThreadAffinity {
    /// Puts the calling thread here, as far as the system allows. Turns have a length since Linux 6.12.
    #[expect(unsafe_code, reason = "no library wraps this call")]
    pub fn apply(&self) {
        let mut cores = CpuSet::new();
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

    #[test]
    fn readers_and_the_log_have_cores_of_their_own_only_where_the_server_has() {
        let of = |threads: &[ThreadAffinity]| {
            threads.iter().map(|thread| thread.cores.clone()).collect::<Vec<_>>()
        };
        let tied = AffinityPlan::on(&[2, 3, 6, 7], 4, true, 0);
        assert_eq!(
            (of(&tied.readers), of(&tied.ingest)),
            (vec![vec![2], vec![3], vec![6]], vec![vec![7]])
        );
        let large = AffinityPlan::on(&Vec::from_iter(0..8), 8, true, 0);
        assert_eq!(of(&large.ingest), [[7], [6], [5]]);
        for (cores, owns_them) in [(&[2, 3, 6, 7][..], false), (&[2, 3], true), (&[2], true)] {
            let AffinityPlan { readers, ingest, .. } =
                AffinityPlan::on(cores, cores.len(), owns_them, 0);
            assert!(!readers.is_empty() && !ingest.is_empty());
            assert!(readers.iter().chain(&ingest).all(|thread| thread.cores == cores));
        }
    }
}
