//! What all threads of a run share: its plan, its clock, and what is known of each tenant.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{LazyLock, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_protocol::http::TenantState;
use tidewell_types::{Generation, Lsn};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::Instant;

use crate::Error;
use crate::plan::Plan;
use crate::progress::Progress;
use crate::record::{Receipts, now};
use crate::workload::Action;

#[derive(Debug)]
pub struct Run {
    pub plan: Plan,
    pub progress: Progress,
    /// One for each of the plan's tenants.
    pub(super) known: Vec<Known>,
    /// When the first phase starts, by the clock of [`now`].
    pub(super) origin: OnceLock<f64>,
    /// Whether the workload has a split, so that an owner may be sent other records than the true ones.
    pub(super) has_split: bool,
    /// The most that a writer has overslept since the last sample.
    pub(super) log_late_us: Highest,
}

impl Run {
    pub fn new(plan: Plan, progress: Progress) -> Run {
        let known = plan.tenants.iter().map(|_| Known::default()).collect();
        let has_split = plan.workload.events.iter().any(|event| event.action == Action::Split);
        Run {
            plan,
            progress,
            known,
            has_split,
            origin: OnceLock::new(),
            log_late_us: Highest::default(),
        }
    }

    pub fn receipts(&self) -> Vec<Receipts> {
        self.known.iter().map(|known| std::mem::take(&mut *known.log.receipts.lock())).collect()
    }

    /// A time of the workload, by the clock of [`now`].
    pub(super) fn time_of(&self, at_s: f64) -> f64 {
        self.origin.wait() + at_s
    }

    pub(super) fn elapsed_s(&self) -> f64 {
        now() - self.time_of(0.0)
    }

    /// When the wait for open work ends.
    pub(super) fn cutoff_s(&self) -> f64 {
        self.plan.end_s() + self.plan.timeout().as_secs_f64()
    }

    pub(super) async fn sleep_until(&self, at_s: f64) {
        // Tokio would round a time that has passed up to its next millisecond.
        if self.elapsed_s() < at_s {
            tokio::time::sleep_until(instant_of(self.time_of(at_s))).await;
        }
    }

    /// Waits for `at_s`, or says at once that the phases end first. It goes by the schedule and not
    /// by the clock, because a fault that began late must still be ended.
    pub(super) async fn reach(&self, at_s: f64) -> bool {
        let in_time = at_s < self.plan.end_s();
        if in_time {
            self.sleep_until(at_s).await;
        }
        in_time
    }
}

/// A time of [`now`] as Tokio takes it.
pub(super) fn instant_of(time: f64) -> Instant {
    // Both are the monotonic clock, so one reading of each serves for all times.
    static START: LazyLock<(f64, Instant)> = LazyLock::new(|| {
        // A thread that is preempted between the two readings would shift every later time.
        let readings = [(); 3].map(|()| (now(), Instant::now(), now()));
        let closest = readings.into_iter().min_by(|a, b| (a.2 - a.0).total_cmp(&(b.2 - b.0)));
        closest.map(|(before, instant, _)| (before, instant)).expect("there are three")
    });
    START.1 + Duration::from_secs_f64((time - START.0).max(0.0))
}

/// Runs each job as a task, at most `at_once` at a time. The first error ends them all.
pub(super) async fn run_all<T: Send + 'static>(
    at_once: usize,
    jobs: impl IntoIterator<Item = impl Future<Output = Result<T, Error>> + Send + 'static>,
) -> Result<Vec<T>, Error> {
    let (mut jobs, mut running, mut results) = (jobs.into_iter(), JoinSet::new(), Vec::new());
    loop {
        while running.len() < at_once {
            let Some(job) = jobs.next() else { break };
            running.spawn(job);
        }
        match running.join_next().await {
            Some(result) => results.push(result.map_err(|why| Error::System(why.into()))??),
            None => return Ok(results),
        }
    }
}

/// Does work that would hold up a task's thread on another.
pub async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Error> {
    spawn_blocking(work).await.map_err(|why| Error::System(why.into()))
}

/// A number that only rises.
#[derive(Debug, Default)]
pub(super) struct Highest(AtomicU64);

impl Highest {
    pub fn get(&self) -> u64 {
        self.0.load(SeqCst)
    }

    /// Also starts again from 0.
    pub fn take(&self) -> u64 {
        self.0.swap(0, SeqCst)
    }

    pub fn raise(&self, to: u64) {
        if to > self.get() {
            self.0.fetch_max(to, SeqCst);
        }
    }
}

/// What servers have said of one tenant, and what was asked of them.
///
/// A generation is noted before the marks that came with it, so whoever reads a mark and then the
/// generation has one that vouches for that mark.
#[derive(Debug, Default)]
pub(super) struct Known {
    pub generation: Highest,
    /// A read below it may be refused.
    pub horizon_asked: Highest,
    /// A read below it must be.
    pub horizon_confirmed: Highest,
    /// Generations below it may have been sent a split's different records.
    pub split_generation: Highest,
    pub log: KnownLog,
}

/// What changes with each append. It has cache lines of its own, which no reader needs.
#[derive(Debug, Default)]
#[repr(align(128))]
pub(super) struct KnownLog {
    pub acknowledged: Highest,
    pub receipts: Mutex<Receipts>,
}

impl Known {
    pub fn note_marks(&self, generation: Generation, ingested: Lsn, durable: Lsn) {
        let time = now();
        self.generation.raise(generation.0);
        self.log.acknowledged.raise(ingested.0);
        let mut receipts = self.log.receipts.lock();
        receipts.acknowledged.note(time, ingested);
        receipts.durable.note(time, durable);
    }

    /// An answer over HTTP is a durable report too. Only the writer hears acknowledgements.
    pub fn note_state(&self, state: &TenantState) {
        self.note_marks(state.generation, Lsn(0), state.durable_lsn);
    }
}
