//! The thread that keeps the process within its memory budget, by making the cache give way.
//!
//! [`PROCESS_MEMORY`] wakes it when less than the margin is free. If the cache has little left to
//! give, the reclaimer cuts the budgets of the log, of compaction and of requests too.
//! It also decides when the heap is [trimmed](super::heap_trimmer).

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use tidewell_auth::serving::Budget;
use tidewell_engine::{Fit, Host};
use tidewell_resources::PROCESS_MEMORY;
use tokio::time::Instant;

use crate::config::LEAST_KEPT_MEMORY_BYTES;
use crate::runtime::heap_trimmer::{Heap, HeapTrimmer};

/// Nothing signals that memory has been freed, so the process is measured this often while any
/// budget is cut.
const SHORTAGE_POLL: Duration = Duration::from_millis(10);
/// Reads and ingest must go on with what is left, however short memory is.
const DEEPEST_CUT_PERCENT: f64 = 75.0;
/// A cut is lifted at this rate, which is slow beside the time that it takes to have an effect.
const LIFTED_PERCENT_PER_SECOND: f64 = 10.0;
/// The process is measured at least this often.
const QUIET_POLL: Duration = Duration::from_millis(500);
/// A restarted server's backlog of log and reads has filled memory at up to 1.6 GB a second.
const FASTEST_GROWTH_BYTES_PER_MS: u64 = 2_000_000;

/// The most that the process should ever take. The rest of the budget is for the error of the kernel's
/// counters and for bursts that no workload has shown, since a kernel's limit forgives nothing.
fn limit_bytes(budget_bytes: u64) -> u64 {
    budget_bytes - (budget_bytes / 64).min(budget_bytes / 256 + 30_000_000)
}

/// What is kept free below the limit for the time that reclaiming takes. Reads do not wait for it, and
/// buffers that were charged earlier are still being filled. The kernel also maps memory in huge pages.
/// How fast a large process can grow depends on its cores more than on its budget.
fn margin_bytes(budget_bytes: u64) -> u64 {
    (budget_bytes / 8).min(budget_bytes / 32 + 40_000_000).min(budget_bytes / 128 + 100_000_000)
}

/// Begins to call [`Host::fit_process`] whenever the memory of the process may have changed. It is
/// given the host and the budget for arriving requests.
pub type StartReclaimer = Box<dyn Fn(Arc<Host>, Budget) -> io::Result<()> + Send + Sync>;

pub struct Reclaimer {
    pub host: Arc<Host>,
    pub budget_bytes: u64,
    /// The buffers of requests that are arriving. Their senders decide when those become resident.
    pub arriving: Budget,
    pub heap: Heap,
}

impl Reclaimer {
    /// Starts its thread, which runs until the process ends. It may use any core, and has the
    /// priority of the calling thread, which no other thread of the server exceeds.
    pub fn start(self) -> io::Result<()> {
        let trimmer = HeapTrimmer::start(self.heap, self.budget_bytes)?;
        let run = move || {
            let (limit, margin) = (limit_bytes(self.budget_bytes), margin_bytes(self.budget_bytes));
            if PROCESS_MEMORY.enforce(limit, margin, || resident_bytes().unwrap_or(0)) {
                self.run(trimmer);
            }
        };
        thread::Builder::new().name("reclaimer".into()).spawn(run).map(drop)
    }

    fn run(&self, mut trimmer: HeapTrimmer) {
        let (mut cut_percent, mut fit, mut last_round_at) = (0.0, self.fit(), Instant::now());
        loop {
            let was_short = PROCESS_MEMORY.is_short();
            // Memory is not exhausted before the trim that follows the cache's last step.
            let was_drained = was_short && !fit.is_shrinking;
            trimmer.review(was_short, fit);
            fit = self.fit();
            let elapsed = std::mem::replace(&mut last_round_at, Instant::now()).elapsed();
            cut_percent = next_cut(cut_percent, fit.shortage, elapsed);
            PROCESS_MEMORY.measure(0);
            let is_short = PROCESS_MEMORY.is_short();
            let is_exhausted = was_drained && is_short && !fit.is_shrinking;
            PROCESS_MEMORY.report_reclaim(is_exhausted, cut_percent as u64);
            // A smaller server may be short for ever, and would then refuse large appends for ever.
            if self.budget_bytes >= LEAST_KEPT_MEMORY_BYTES {
                self.arriving.cut_by(cut_percent as u64);
            }
            if !fit.is_shrinking && (is_exhausted || !is_short) {
                let must_poll = is_short || cut_percent > 0.0;
                thread::park_timeout(if must_poll {
                    SHORTAGE_POLL
                } else {
                    quiet_time(fit.slack_bytes)
                });
            }
        }
    }

    fn fit(&self) -> Fit {
        let coming_bytes = self.arriving.unfilled() + PROCESS_MEMORY.expected_bytes();
        let used_bytes = resident_bytes().unwrap_or(0) + coming_bytes;
        let aim_bytes = limit_bytes(self.budget_bytes) - margin_bytes(self.budget_bytes);
        self.host.fit_process(used_bytes, aim_bytes)
    }
}

/// For how long no shortage can begin. Beside an empty cache, a shortage is complete by the time that
/// the margin is reached, so waiting to be woken would skip the gradual cut.
fn quiet_time(slack_bytes: u64) -> Duration {
    Duration::from_millis(slack_bytes / FASTEST_GROWTH_BYTES_PER_MS)
        .clamp(SHORTAGE_POLL, QUIET_POLL)
}

/// By how much the other budgets are cut. A cut takes effect at once, and is lifted gradually.
fn next_cut(cut_percent: f64, shortage: f64, elapsed: Duration) -> f64 {
    let lifted = cut_percent - LIFTED_PERCENT_PER_SECOND * elapsed.as_secs_f64();
    lifted.max(DEEPEST_CUT_PERCENT * shortage)
}

/// The memory that the process takes, unless the system does not tell. This allocates nothing.
pub fn resident_bytes() -> Option<u64> {
    static SIZES: OnceLock<Option<File>> = OnceLock::new();
    let sizes = SIZES.get_or_init(|| File::open("/proc/self/statm").ok()).as_ref()?;
    let mut text = [0; 128];
    let length = sizes.read_at(&mut text, 0).ok()?;
    let pages: u64 = str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_that_grows_fast_is_measured_soon_after_its_shortage_begins() {
        for bytes_per_ms in [100_000, 500_000, 1_600_000] {
            let mut slack_bytes = 790_000_000_i64;
            while slack_bytes > 0 {
                slack_bytes -= quiet_time(slack_bytes as u64).as_millis() as i64 * bytes_per_ms;
            }
            assert!(slack_bytes >= -10 * bytes_per_ms, "{slack_bytes}");
        }
        assert_eq!(quiet_time(1_000_000_000), QUIET_POLL);
    }

    #[test]
    fn budgets_are_cut_at_once_and_restored_gradually() {
        let second = Duration::from_secs(1);
        assert_eq!(next_cut(0.0, 0.0, second), 0.0);
        let cuts = [0.1, 0.3, 0.5, 1.0].map(|shortage| next_cut(0.0, shortage, Duration::ZERO));
        assert!(cuts[0] > 0.0 && cuts.is_sorted() && cuts[3] < 100.0, "{cuts:?}");
        assert!((1.0..cuts[3]).contains(&next_cut(cuts[3], 0.0, second)));
        assert_eq!(next_cut(cuts[3], 0.0, 10 * second), 0.0);
    }
}
