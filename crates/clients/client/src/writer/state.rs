//! What a writer's user and its two tasks share: the resend buffer, and who to wake when it
//! changes.
//!
//! Every change goes through [`WriterState::change`], which keeps the budget's accounts, asks for a
//! flush when memory calls for one, and wakes only those who have something new to do. A writer
//! that has failed stays failed, and holds no log. A refusal that may pass ends only the waits that
//! had begun before it came.
//!
//! A writer fails with `conflict` only if none of its entries above `durable` is in the log, or can
//! still get there. If another writer has stopped it and that is not certain, it says `outcome_unknown`.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tidewell_protocol::wire::{Flush, Marks};
use tidewell_types::{Error, ErrorCode, LogEntry, Lsn, Mark};
use tokio::sync::Notify;
use tokio::time::timeout;

use super::budget::{LogBudget, Share};
use super::resend_buffer::{Appends, NextAction, Progress, ResendBuffer, second_writer};
use super::sent_appends::{Outcome, SentAppends};

/// See [`WriterOptions::on_progress`].
pub type OnProgress = Arc<dyn Fn(Progress) + Send + Sync>;

/// How a [`LogWriter`](crate::LogWriter) behaves.
#[derive(Clone)]
pub struct WriterOptions {
    /// How much log the writer holds before it makes its user wait; the append that fills it may
    /// overshoot. It asks for a flush at half of this. The default is 256 MiB.
    pub capacity_bytes: usize,
    /// A further bound, shared with other writers.
    pub budget: Option<LogBudget>,
    /// Called, in order, whenever an answer moves the generation or a mark, and before any waiter
    /// is woken. It runs on the writer's tasks, so it must not block.
    pub on_progress: Option<OnProgress>,
}

impl Default for WriterOptions {
    fn default() -> Self {
        WriterOptions { capacity_bytes: 256 << 20, budget: None, on_progress: None }
    }
}

impl fmt::Debug for WriterOptions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("WriterOptions")
            .field("capacity_bytes", &self.capacity_bytes)
            .field("budget", &self.budget)
            .finish_non_exhaustive()
    }
}

pub(super) struct WriterState {
    guarded: Mutex<Guarded>,
    capacity_bytes: usize,
    share: Share,
    holds: Mutex<Holds>,
    /// Whether the last entries were taken although there was no room.
    is_overdrawn: AtomicBool,
    /// Locked from before marks are observed until they are reported, to keep reports in order.
    on_progress: Mutex<Option<OnProgress>>,
    /// Wakes the user.
    progressed: Notify,
    /// Wakes the task that sends appends.
    unsent: Notify,
    /// Wakes the task that sees to durability.
    action_changed: Notify,
    /// Wakes a task that pauses after a refusal, because the user has begun to wait.
    awaited: Notify,
}

struct Guarded {
    buffer: ResendBuffer,
    failure: Option<Error>,
    /// What holds up the task of each [`Role`].
    troubles: [Option<Error>; 2],
    /// The last refusal that may pass, and how many have come.
    refusal: Option<Error>,
    refusals: u64,
    sent: SentAppends,
    is_doubted: bool,
}

impl Guarded {
    fn is_settled(&self) -> bool {
        self.sent.are_settled_by(self.buffer.progress().durable.lsn)
    }

    /// What to tell of an `error`. The log is known to have none of the writer's unsaved entries at the marks
    /// `absent_at`, if those are given.
    fn judge(&self, error: Error, absent_at: Option<Marks>) -> Error {
        let is_lost = absent_at.is_some_and(|marks| self.sent.have_arrived_by(marks.durable.lsn));
        if error.code != ErrorCode::Conflict || is_lost || self.is_settled() {
            return error;
        }
        Error::outcome_unknown(format!(
            "{}; its own entries above {} may have been saved or not",
            error.message,
            self.buffer.progress().durable.lsn
        ))
    }
}

/// What one of a writer's two tasks does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    Appending,
    Saving,
}

/// An append that is on its way. Its `outcome` is recorded when this is dropped.
pub(super) struct AppendInFlight<'a> {
    state: &'a WriterState,
    previous: Lsn,
    can_extend_log: bool,
    pub outcome: Outcome,
}

impl Drop for AppendInFlight<'_> {
    fn drop(&mut self) {
        self.state.guarded.lock().sent.end(self.previous, self.can_extend_log, self.outcome);
    }
}

/// The calls that send an entry in parts, which no other entry may pass.
#[derive(Clone, Copy, Default)]
struct Holds {
    is_held: bool,
    ended: u64,
    has_last_failed: bool,
}

/// See [`WriterState::hold_appends`].
pub(super) struct HeldAppends<'a> {
    state: &'a WriterState,
    has_succeeded: bool,
}

impl HeldAppends<'_> {
    /// Lets the waiting appends follow. If this is only dropped, they fail.
    pub fn release(mut self) {
        self.has_succeeded = true;
    }
}

impl Drop for HeldAppends<'_> {
    fn drop(&mut self) {
        let mut holds = self.state.holds.lock();
        *holds =
            Holds { is_held: false, ended: holds.ended + 1, has_last_failed: !self.has_succeeded };
        drop(holds);
        self.state.progressed.notify_waiters();
    }
}

impl WriterState {
    pub fn new(buffer: ResendBuffer, options: WriterOptions) -> Self {
        WriterState {
            guarded: Mutex::new(Guarded {
                buffer,
                failure: None,
                troubles: [None, None],
                refusal: None,
                refusals: 0,
                sent: SentAppends::default(),
                is_doubted: false,
            }),
            capacity_bytes: options.capacity_bytes.max(1),
            share: Share::of(options.budget.unwrap_or_else(|| LogBudget::new(usize::MAX))),
            holds: Mutex::default(),
            is_overdrawn: AtomicBool::new(false),
            on_progress: Mutex::new(options.on_progress),
            progressed: Notify::new(),
            unsent: Notify::new(),
            action_changed: Notify::new(),
            awaited: Notify::new(),
        }
    }

    fn change<T>(
        &self,
        change: impl FnOnce(&mut ResendBuffer) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut guarded = self.guarded.lock();
        guarded.failure.clone().map_or(Ok(()), Err)?;
        let buffer = &mut guarded.buffer;
        let (held, action, had_unsent) =
            (buffer.held_bytes(), buffer.next_action(), buffer.has_unsent());
        let outcome = change(buffer);
        self.share.account(held, buffer.held_bytes());
        self.flush_if_pressed(buffer);
        let (action_changed, has_unsent) = (buffer.next_action() != action, buffer.has_unsent());
        let outcome = outcome.map_err(|error| guarded.judge(error, None));
        drop(guarded);
        if action_changed {
            self.action_changed.notify_waiters();
        }
        if has_unsent && !had_unsent {
            self.unsent.notify_one();
        }
        outcome
    }

    fn flush_if_pressed(&self, buffer: &mut ResendBuffer) {
        let held = buffer.held_bytes();
        let is_pressed = held >= self.capacity_bytes / 2 || self.share.is_exceeded_by(held);
        if is_pressed && !buffer.is_flushing() {
            buffer.want_flush();
        }
    }

    pub fn progress(&self) -> Progress {
        self.guarded.lock().buffer.progress()
    }

    /// Takes the entries if there is room, and says whether there was.
    pub fn try_push(&self, entries: &[impl LogEntry]) -> Result<bool, Error> {
        let ended_holds = self.holds.lock().ended;
        self.take(entries, Flush::Later, ended_holds, false)
    }

    /// Also takes them without room if it `may_overdraw`, but never twice in a row.
    /// The user's call began after `ended_holds`, and must not pass an entry that has failed since.
    fn take(
        &self,
        entries: &[impl LogEntry],
        flush: Flush,
        ended_holds: u64,
        may_overdraw: bool,
    ) -> Result<bool, Error> {
        self.change(|buffer| {
            let holds = *self.holds.lock();
            if holds.is_held {
                return Ok(false);
            }
            if holds.has_last_failed && holds.ended > ended_holds {
                return Err(Error::invalid(
                    "this append is not taken, because the entry in parts before it has failed",
                ));
            }
            let has_room = buffer.held_bytes() < self.capacity_bytes && self.share.has_room();
            let may_take = has_room || may_overdraw && !self.is_overdrawn.load(SeqCst);
            if may_take {
                buffer.push(entries)?;
                match flush {
                    Flush::Later => {}
                    Flush::Begin => buffer.want_flushing_append(),
                    Flush::Await => buffer.want_commit(),
                }
                self.is_overdrawn.store(!has_room, SeqCst);
            }
            Ok(may_take)
        })
    }

    /// The error for entries whose wait for room has been ended by the `refusal` of earlier log. After
    /// such a refusal the user repeats only the wait, so the entries must be taken with it. `invalid`
    /// would say that they are at fault themselves.
    fn end_push(
        &self,
        entries: &[impl LogEntry],
        flush: Flush,
        ended_holds: u64,
        refusal: Error,
    ) -> Result<(), Error> {
        let is_invalid = refusal.code == ErrorCode::Invalid;
        match self.take(entries, flush, ended_holds, !is_invalid)? {
            true if is_invalid => Ok(()),
            true => Err(refusal),
            false => Err(Error::overloaded(format!(
                "the writer has no room and has not taken this append, because earlier WAL was \
                 refused with {refusal}"
            ))),
        }
    }

    pub async fn push(&self, entries: &[impl LogEntry], flush: Flush) -> Result<(), Error> {
        let (mut refusals, ended_holds) = (None, self.holds.lock().ended);
        loop {
            let (own, shared) = (self.progressed.notified(), self.share.room().notified());
            if self.take(entries, flush, ended_holds, false)? {
                return Ok(());
            }
            let waiting = self.go_on_waiting(&self.guarded.lock(), &mut refusals);
            if let Err(refusal) = waiting {
                return self.end_push(entries, flush, ended_holds, refusal);
            }
            tokio::select! { biased; () = own => {} () = shared => {} }
        }
    }

    /// Makes appends wait until the result is dropped.
    pub fn hold_appends(&self) -> Result<HeldAppends<'_>, Error> {
        match std::mem::replace(&mut self.holds.lock().is_held, true) {
            false => Ok(HeldAppends { state: self, has_succeeded: false }),
            true => Err(Error::invalid("this writer is sending another entry in parts")),
        }
    }

    pub fn start_of_parts(&self, lsn: Lsn) -> Result<Mark, Error> {
        self.change(|buffer| buffer.start_of_parts(lsn))
    }

    pub fn expect_parts(&self, end: Mark) {
        self.guarded.lock().buffer.expect_parts(end);
    }

    /// Asks for a flush in one of the buffer's ways, and returns the mark that it will cover.
    pub fn want_flush(&self, want: fn(&mut ResendBuffer)) -> Mark {
        let asked = self.change(|buffer| {
            want(buffer);
            Ok(buffer.progress())
        });
        asked.unwrap_or_else(|_| self.progress()).appended
    }

    /// Waits until `reached` holds, or the writer has failed short of it.
    pub async fn wait(&self, reached: impl Fn(&Progress) -> bool) -> Result<Progress, Error> {
        let mut refusals = None;
        loop {
            let progressed = self.progressed.notified();
            {
                let guarded = self.guarded.lock();
                let progress = guarded.buffer.progress();
                if reached(&progress) {
                    return Ok(progress);
                }
                self.go_on_waiting(&guarded, &mut refusals)?;
            }
            progressed.await;
        }
    }

    /// Fails if the writer has failed, or has been refused since this wait first called.
    fn go_on_waiting(&self, guarded: &Guarded, refusals: &mut Option<u64>) -> Result<(), Error> {
        if refusals.is_none() && guarded.refusals > 0 {
            self.awaited.notify_waiters();
        }
        let has_come = guarded.refusals > *refusals.get_or_insert(guarded.refusals);
        let refusal = guarded.refusal.as_ref().filter(|_| has_come);
        guarded.failure.as_ref().or(refusal).cloned().map_or(Ok(()), Err)
    }

    /// Ends the user's waits with a refusal that may pass. Then pauses, until the user waits again.
    pub async fn refuse(&self, refusal: Error, longest_pause: Duration) {
        let awaited = self.awaited.notified();
        {
            let mut guarded = self.guarded.lock();
            guarded.refusal = Some(refusal);
            guarded.refusals += 1;
        }
        self.progressed.notify_waiters();
        _ = timeout(longest_pause, awaited).await;
    }

    /// Waits until there is log that the server is not believed to hold, or until that belief is
    /// [doubted](WriterState::doubt_ingested). Returns whether it is.
    pub async fn unsent_or_doubt(&self) -> bool {
        loop {
            {
                let mut guarded = self.guarded.lock();
                if guarded.is_doubted || guarded.buffer.has_unsent() {
                    return std::mem::take(&mut guarded.is_doubted);
                }
                guarded.troubles[Role::Appending as usize] = None;
            }
            self.unsent.notified().await;
        }
    }

    /// Has the task that sends appends read the marks, because the tenant has a new owner.
    pub fn doubt_ingested(&self) {
        self.guarded.lock().is_doubted = true;
        self.unsent.notify_one();
    }

    pub fn next_appends(&self) -> Option<Appends> {
        let buffer = &mut self.guarded.lock().buffer;
        buffer.appends_after(buffer.progress().ingested)
    }

    pub fn appends_after(&self, previous: Mark) -> Option<Appends> {
        self.guarded.lock().buffer.appends_after(previous)
    }

    /// Must come before any append is sent. It fails if the writer has, as by a withdrawal.
    pub fn begin_append(
        &self,
        previous: Lsn,
        can_extend_log: bool,
    ) -> Result<AppendInFlight<'_>, Error> {
        let mut guarded = self.guarded.lock();
        guarded.failure.clone().map_or(Ok(()), Err)?;
        guarded.sent.begin(previous);
        Ok(AppendInFlight { state: self, previous, can_extend_log, outcome: Outcome::Unanswered })
    }

    /// Whether none of the appends that have been sent can extend the durable log.
    pub fn is_settled(&self) -> bool {
        self.guarded.lock().is_settled()
    }

    /// See [`LogWriter::withdraw`](super::LogWriter::withdraw).
    pub fn withdraw(&self) -> bool {
        let guarded = self.guarded.lock();
        let is_certain = guarded.is_settled() && !self.holds.lock().is_held;
        if is_certain {
            self.fail_under(guarded, Error::invalid("the writer has withdrawn its log"));
        }
        is_certain
    }

    /// Waits until the next action is not `current`.
    pub async fn action_other_than(&self, current: NextAction) -> Result<(), Error> {
        loop {
            let changed = self.action_changed.notified();
            let tightened = self.share.tightened().notified();
            if self.next_action()?.0 != current {
                return Ok(());
            }
            tokio::select! {
                biased;
                () = changed => {}
                () = tightened, if current != NextAction::Rest => {}
            }
        }
    }

    pub fn next_action(&self) -> Result<(NextAction, Progress), Error> {
        self.change(|buffer| {
            // The budget may have become tight through the appends of other writers.
            self.flush_if_pressed(buffer);
            Ok((buffer.next_action(), buffer.progress()))
        })
    }

    /// Learns from a server's marks, and says whether they were news.
    pub fn observe(&self, marks: Marks) -> Result<bool, Error> {
        let on_progress = self.on_progress.lock();
        let (before, verdict, after) = self
            .change(|buffer| Ok((buffer.progress(), buffer.observe(marks), buffer.progress())))?;
        let is_news = before != after;
        if is_news {
            on_progress.iter().for_each(|report| report(after));
            self.progressed.notify_waiters();
        }
        verdict.map(|()| is_news).map_err(|error| {
            let guarded = self.guarded.lock();
            guarded.judge(error, guarded.buffer.is_absent_from(marks).then_some(marks))
        })
    }

    /// The error of a writer whose `marks` show a second writer. See [`Guarded::judge`].
    pub fn overtaken(&self, marks: Marks, is_absent: bool) -> Error {
        self.guarded.lock().judge(second_writer(marks.ingested), is_absent.then_some(marks))
    }

    /// Notes what holds a task up, or that nothing does.
    pub fn set_trouble(&self, role: Role, trouble: Option<Error>) {
        self.guarded.lock().troubles[role as usize] = trouble;
    }

    pub fn trouble(&self) -> Option<Error> {
        let guarded = self.guarded.lock();
        guarded.failure.clone().or_else(|| guarded.troubles.iter().flatten().next().cloned())
    }

    /// Ends the writer for good. The first reason given is the one that is kept.
    pub fn fail(&self, error: Error) {
        self.fail_under(self.guarded.lock(), error);
    }

    fn fail_under(&self, mut guarded: MutexGuard<Guarded>, error: Error) {
        self.share.account(guarded.buffer.held_bytes(), 0);
        guarded.buffer.abandon();
        guarded.failure.get_or_insert(error);
        drop(guarded);
        self.progressed.notify_waiters();
        self.action_changed.notify_waiters();
    }
}
