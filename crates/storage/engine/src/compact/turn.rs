//! One turn of a job: the time for which it holds its share of the memory for compaction.
//!
//! A turn ends between two layers of the output when another job should go first. It is cut short if
//! it stalls while another job waits. So no job, however long or stuck, keeps another from running.
//! Only a job that will soon be done keeps its turn, since its work helps nobody before its commit.
//!
//! A turn cannot end within a page, whose history may take minutes to read. One such turn at a time may
//! keep another job waiting, in the scheduler's place for a slow job. Any other is cut short too.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_cache::Error;
use tidewell_layer::{Layer, ObjectName};
use tidewell_resources::{Meter, PROCESS_MEMORY};
use tidewell_types::{Malformed, PageNo};
use tokio::time::{Instant, sleep};

use super::buffers::{Buffers, FULL_JOB_BYTES};
use super::depth::{JobProgress, is_urgent};
use super::parts::Part;
use super::requester::Requester;
use super::scheduler::JobPermit;
use crate::audit::{TableCopies, Unaccounted};
use crate::state::attachment::Attachment;
use crate::write::run_writer::RunWriter;

/// A job that waits for its turn looks at its tenant again this often.
pub(super) const REVIEW_PERIOD: Duration = Duration::from_millis(500);

/// The end of a turn wastes what had been read ahead, so a turn works for at least this long.
const SHORTEST_TURN: Duration = Duration::from_secs(2);
/// A job may read for minutes to fill one layer, so after this long it ends the layer early.
const LONGEST_TURN: Duration = Duration::from_secs(8);
/// A job that will be done within this time does not give way. The time grows with the server's debt, since
/// all jobs are slow then, and each that has begun takes room on the disk.
const FINISHING_TURN: Duration = Duration::from_secs(20);
/// The next inline run may be due in a second, so its merge spends at most this long on loads for cuts.
const INLINE_RUN_CUT_TIME: Duration = Duration::from_millis(500);
/// A turn ends when one load has failed this often.
const MOST_FAILURES: u32 = 4;
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// An input that could not be read.
#[derive(Debug)]
pub struct Unreadable {
    pub object: ObjectName,
    pub error: Error,
}

impl Unreadable {
    pub fn corrupt(layer: &Layer, why: Malformed) -> Unreadable {
        let object = layer.object.clone();
        Unreadable { error: Error::Corrupt(object.clone(), why), object }
    }
}

/// Why a turn has ended before the job's last page. Its output is incomplete, and must not be committed.
#[derive(Debug)]
pub enum Halt {
    /// The output has all the pages below this one, where the next turn can go on.
    Paused(PageNo),
    Unreadable(Unreadable),
    /// Its output needs more memory than it was admitted for.
    Outgrown,
    /// One page has too many runs for a table. The planner now knows that, and will not repeat the plan.
    TooManyRuns,
    Unaccounted(Unaccounted),
}

impl From<Unaccounted> for Halt {
    fn from(why: Unaccounted) -> Halt {
        Halt::Unaccounted(why)
    }
}

impl From<Unreadable> for Halt {
    fn from(unreadable: Unreadable) -> Halt {
        Halt::Unreadable(unreadable)
    }
}

pub struct Turn<'a> {
    pub attachment: &'a Attachment,
    pub buffers: Buffers,
    /// The block that each input has decoded. It can be hundreds of times as large as the input.
    pub decoded: Meter,
    /// They belong to the job, since a turn that fails leaves its pages for the next to audit.
    pub table_copies: &'a Arc<TableCopies>,
    pub requester: Requester,
    memory_bytes: u64,
    /// `None` if its memory covers its buffers, however much it writes.
    output_allowance: Option<u64>,
    /// Its pauses for flushes move this on. They are every job's, and so no reason to change jobs.
    began: Mutex<Instant>,
    /// When its first page was done. Until then it opens its inputs, which every turn must do anew.
    working_since: OnceLock<Instant>,
    /// Since [`Turn::stalled`] last looked.
    has_advanced: AtomicBool,
    has_begun_page: AtomicBool,
    /// What it found then, so that no page has to ask the scheduler.
    is_long_over: AtomicBool,
    job: &'a JobProgress<'a>,
    /// How much of the job's inputs this turn has read.
    read_bytes: AtomicU64,
}

impl<'a> Turn<'a> {
    pub fn begin(
        attachment: &'a Attachment,
        requester: Requester,
        memory_bytes: u64,
        job: &'a JobProgress<'a>,
    ) -> Self {
        let share_bytes = attachment.context.compactions.share_bytes();
        let is_small = memory_bytes < share_bytes.min(FULL_JOB_BYTES);
        Turn {
            attachment,
            buffers: Buffers::within(share_bytes, job.input_bytes),
            output_allowance: is_small
                .then(|| Buffers::output_allowance(memory_bytes, job.input_bytes)),
            decoded: Meter::default(),
            table_copies: &job.table_copies,
            requester,
            memory_bytes,
            began: Instant::now().into(),
            working_since: OnceLock::new(),
            has_advanced: false.into(),
            has_begun_page: false.into(),
            is_long_over: false.into(),
            job,
            read_bytes: 0.into(),
        }
    }

    pub fn memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    pub fn input_bytes(&self) -> u64 {
        self.job.input_bytes
    }

    pub fn part(&self) -> Part {
        self.job.part
    }

    pub fn is_for_readers(&self) -> bool {
        self.requester == Requester::Readers
    }

    pub fn elapsed(&self) -> Duration {
        self.began.lock().elapsed()
    }

    /// Whether it should end here, when `output` has all the pages below `page`.
    pub fn ends_before(&self, output: &RunWriter, page: PageNo) -> bool {
        self.working_since.get_or_init(Instant::now);
        let may_end = self.is_long_over.load(Relaxed)
            || output.may_pause_at(page) && self.has_worked(SHORTEST_TURN) && self.is_over();
        may_end && !self.is_finishing() || self.is_outgrown_by(output)
    }

    /// Whether `output` and the decoded blocks have passed the [allowance](super::buffers) of a small job.
    pub fn is_outgrown_by(&self, output: &RunWriter) -> bool {
        self.output_allowance
            .is_some_and(|bytes| output.held_bytes() + self.decoded.bytes() > bytes)
    }

    /// Whether it reads fast enough to get through all of the job's inputs in [`FINISHING_TURN`].
    fn is_finishing(&self) -> bool {
        let done = self.read_bytes.load(Relaxed) as f64 / self.job.input_bytes.max(1) as f64;
        let debt = self.attachment.context.debt().share();
        self.elapsed() < FINISHING_TURN.mul_f64((1.0 + debt) * done.min(1.0))
    }

    pub fn note_read(&self, bytes: usize) {
        self.read_bytes.fetch_add(bytes as u64, Relaxed);
        self.job.note_read(bytes as u64);
    }

    fn has_worked(&self, time: Duration) -> bool {
        self.working_since.get().is_some_and(|since| since.elapsed() >= time)
    }

    /// Whether it is keeping another job from its turn. The merge of an inline run has memory of its own.
    fn is_over(&self) -> bool {
        let scheduler = &self.attachment.context.compactions;
        self.requester != Requester::InlineRun
            && self.elapsed() >= SHORTEST_TURN
            && scheduler.has_waiter_before(self.requester.handicap(self.attachment))
    }

    /// Whether it may load more layers beneath its inputs in order to cut chains, when it has `spent`
    /// so long on that.
    pub fn may_load_for_cuts(&self, spent: Duration) -> bool {
        match self.requester {
            Requester::InlineRun => spent < INLINE_RUN_CUT_TIME,
            _ => 2 * spent <= self.elapsed() || !self.is_in_a_hurry(),
        }
    }

    /// Whether the work that is optional would now delay somebody.
    fn is_in_a_hurry(&self) -> bool {
        is_urgent(self.attachment) || self.is_over()
    }

    /// Lets other tasks have the thread. While every turn for flushes is taken, a job of the server's own
    /// also queues behind the flushes that wait: late images cost misses, but late flushes stop the WAL.
    /// It goes on while budgets are cut, since the flushes may then be waiting for its memory.
    pub async fn give_way(&self) {
        let context = &self.attachment.context;
        context.give_way().await;
        if self.requester == Requester::Server
            && context.flush_turns.available_permits() == 0
            && PROCESS_MEMORY.cut_percent() == 0
        {
            let paused_at = Instant::now();
            drop(Box::pin(context.flush_turns.acquire()).await);
            let began = &mut *self.began.lock();
            *began = Instant::now().min(*began + paused_at.elapsed());
        }
    }

    pub fn note_progress(&self) {
        self.has_advanced.store(true, Relaxed);
    }

    /// Notes that it begins to read the history of a page.
    pub fn note_page(&self) {
        self.has_begun_page.store(true, Relaxed);
    }

    /// Resolves once it has made no progress for as long as `patience` while another job waits, or
    /// has kept one waiting that long for a single page. An outage of writes does not count, since the
    /// other job would fare no better. Failing reads do count, as they may be this job's own.
    pub async fn stalled(&self, permit: &mut JobPermit<'_>, patience: Duration) {
        let (context, mut advanced_at) = (&self.attachment.context, Instant::now());
        // Since when it has been both in one page and in somebody's way, once its inputs are open.
        let mut overdue_since = None;
        while advanced_at.elapsed() < patience || context.compactions.waiting_jobs() == 0 {
            sleep(REVIEW_PERIOD).await;
            let is_over = self.is_over();
            let is_down = context.store.seems_down_for_writes();
            self.is_long_over.store(self.has_worked(LONGEST_TURN) && is_over, Relaxed);
            let has_advanced = self.has_advanced.swap(false, Relaxed);
            if has_advanced || is_down {
                advanced_at = Instant::now();
            }
            if self.has_begun_page.swap(false, Relaxed)
                || overdue_since.is_some() && (!is_over || is_down)
            {
                overdue_since = Some(Instant::now());
            }
            if has_advanced
                && overdue_since.is_some_and(|since| since.elapsed() >= patience)
                && !permit.take_place_for_slow_job()
            {
                return;
            }
        }
    }

    /// Repeats `load` while `layer` is unavailable. A failure counts only if the tenant's index can be
    /// read just after it, so an outage is waited out here, however long. Only the server's own
    /// queued jobs wait like that.
    pub async fn load<T, F: Future<Output = Result<T, Error>>>(
        &self,
        layer: &Layer,
        mut load: impl FnMut() -> F,
    ) -> Result<T, Unreadable> {
        let (mut failures, mut pause) = (0, FIRST_PAUSE);
        loop {
            let error = match load().await {
                Ok(loaded) => return Ok(loaded),
                Err(error) => error,
            };
            let may_pass = error.unreadable().is_none();
            if may_pass {
                let probe = || Box::pin(self.attachment.check_owner());
                failures += u32::from(self.requester != Requester::Server || probe().await.is_ok());
            }
            if !may_pass || failures == MOST_FAILURES {
                return Err(Unreadable { object: layer.object.clone(), error });
            }
            tracing::debug!(%error, "a compaction waits for the store");
            sleep(pause.mul_f64(0.5 + self.attachment.context.jitter() / 2.0)).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }
}
