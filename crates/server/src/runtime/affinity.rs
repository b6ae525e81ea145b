//! Which cores each thread runs on, and who gives way to whom.
//!
//! Left to itself, the kernel wakes a reader on a core that another is using, or stops an append while it
//! holds a lock that readers need. So each reader has a core, and the log has the rest. Background
//! work has the time that they leave.
//!
//! A reader that is busy cannot count on taking its core back from such work before the kernel's next tick. So
//! while there are many reads, the background keeps to the log's cores and those of a few *reserve* readers,
//! unless the log piles up.

use std::io;
use std::num::NonZeroUsize;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::getpriority_process;
use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_setaffinity};

/// Log comes first, since every read of a tenant whose log is late must wait, and costs more too.
const READER_NICENESS: i32 = 3;
/// Any lower a priority, and flushes fall behind when the cores are nearly full.
const BACKGROUND_NICENESS: i32 = 6;
/// A thread that asks for shorter turns than another takes the core from it as soon as it wakes.
const READER_TURN: Duration = Duration::from_micros(100);

/// How one thread is to be scheduled.
#[derive(Clone, Debug)]
pub struct ThreadAffinity {
    cores: Vec<usize>,
    priority: i32,
    /// Zero for the system's usual length.
    turn: Duration,
}

/// A seat for each thread.
pub struct AffinityPlan {
    pub readers: Vec<ThreadAffinity>,
    pub ingest: Vec<ThreadAffinity>,
    pub background: Vec<ThreadAffinity>,
    /// For a thread that makes blocking calls.
    pub disk: ThreadAffinity,
    /// So many of the last readers are the reserve.
    pub reserve: usize,
    pub quarters: BackgroundCpuSet,
}

/// Where the background's threads may run.
#[derive(Default)]
pub struct BackgroundCpuSet {
    narrow: Vec<usize>,
    wide: Vec<usize>,
    /// The threads, and whether they have the narrow ones.
    threads: Mutex<(Vec<Pid>, bool)>,
}

impl BackgroundCpuSet {
    /// For the calling thread, which has taken its seat.
    pub fn move_in(&self) {
        let (threads, is_narrow) = &mut *self.threads.lock();
        threads.push(gettid());
        self.confine(gettid(), *is_narrow);
    }

    pub fn move_out(&self) {
        self.threads.lock().0.retain(|&thread| thread != gettid());
    }

    pub fn set_narrow(&self, narrow: bool) {
        let (threads, is_narrow) = &mut *self.threads.lock();
        if std::mem::replace(is_narrow, narrow) != narrow {
            threads.iter().for_each(|&thread| self.confine(thread, narrow));
        }
    }

    fn confine(&self, thread: Pid, is_narrow: bool) {
        tie(Some(thread), if is_narrow { &self.narrow } else { &self.wide });
    }
}

fn tie(thread: Option<Pid>, cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    let _ = sched_setaffinity(thread, &set);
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
        let seat = |own: &[usize], niceness, turn| ThreadAffinity {
            cores: if is_tied { own } else { cores }.to_vec(),
            priority: priority + niceness,
            turn,
        };
        let for_log = usable.div_ceil(4);
        let readers = if is_tied { usable - for_log } else { (3 * usable).div_ceil(4) };
        let (own, rest) = cores.split_at(readers.min(cores.len()));
        let reserve = if is_tied { readers / 6 } else { 0 };
        let narrow = if reserve > 0 { &cores[readers - reserve..] } else { cores }.to_vec();
        AffinityPlan {
            reserve,
            quarters: BackgroundCpuSet { narrow, wide: cores.to_vec(), threads: Mutex::default() },
            readers: own.chunks(1).map(|own| seat(own, READER_NICENESS, READER_TURN)).collect(),
            ingest: vec![seat(rest, 0, Duration::ZERO); for_log],
            background: vec![
                seat(cores, BACKGROUND_NICENESS, Duration::ZERO);
                usable.div_ceil(2).max(2)
            ],
            disk: seat(cores, READER_NICENESS, READER_TURN),
        }
    }
}

impl ThreadAffinity {
    /// Puts the calling thread here, as far as the system allows. Turns have a length since Linux 6.12.
    #[expect(unsafe_code, reason = "no library wraps this call")]
    pub fn take(&self) {
        tie(None, &self.cores);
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
    fn the_narrow_quarters_are_the_cores_of_the_log_and_of_the_reserve() {
        for count in 1..=64 {
            let cores = Vec::from_iter(100..100 + count);
            let AffinityPlan { readers, ingest, reserve, quarters, .. } =
                AffinityPlan::on(&cores, count, true, 0);
            assert!(reserve < readers.len() && (reserve > 0) == (count >= 8), "{count}");
            let shared = readers[readers.len() - reserve..].iter().chain(&ingest[..1]);
            let shared = Vec::from_iter(shared.flat_map(|seat| seat.cores.clone()));
            assert_eq!(&quarters.narrow, if reserve > 0 { &shared } else { &cores });
            assert_eq!(quarters.wide, cores);

            let AffinityPlan { reserve, quarters, .. } = AffinityPlan::on(&cores, count, false, 0);
            assert_eq!((reserve, quarters.narrow), (0, cores));
        }
    }

    #[test]
    fn a_thread_follows_its_quarters_from_moving_in_until_moving_out() {
        let allowed = || {
            let set = sched_getaffinity(None).unwrap();
            Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)))
        };
        let follow = move || {
            let (wide, narrow) = (allowed(), allowed()[..1].to_vec());
            let quarters = BackgroundCpuSet { narrow, wide, threads: Mutex::default() };
            quarters.set_narrow(true);
            assert_eq!(allowed(), quarters.wide);
            quarters.move_in();
            assert_eq!(allowed(), quarters.narrow);
            quarters.set_narrow(false);
            assert_eq!(allowed(), quarters.wide);
            quarters.move_out();
            quarters.set_narrow(true);
            assert_eq!(allowed(), quarters.wide);
        };
        std::thread::spawn(follow).join().unwrap();
    }

    #[test]
    fn readers_and_the_log_have_cores_of_their_own_only_where_the_server_has() {
        let of = |seats: &[ThreadAffinity]| {
            seats.iter().map(|seat| seat.cores.clone()).collect::<Vec<_>>()
        };
        let tied = AffinityPlan::on(&[2, 3, 6, 7], 4, true, 0);
        assert_eq!(
            (of(&tied.readers), of(&tied.ingest)),
            (vec![vec![2], vec![3], vec![6]], vec![vec![7]])
        );
        for (cores, owns_them) in [(&[2, 3, 6, 7][..], false), (&[2, 3], true), (&[2], true)] {
            let AffinityPlan { readers, ingest, .. } =
                AffinityPlan::on(cores, cores.len(), owns_them, 0);
            assert!(!readers.is_empty() && !ingest.is_empty());
            assert!(readers.iter().chain(&ingest).all(|seat| seat.cores == cores));
        }
    }
}
