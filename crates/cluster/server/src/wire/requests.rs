//! The requests of one connection, from their admission until their answers are ready to be sent.
//!
//! ```text
//!   read ──► admit ──► queue for the processor ──► run ──► answer
//!                       ▲  (skipped when idle)     │ │       ▲
//!                       └── wait for log, attach ◄─┘ └► wait for the disk or the store
//! ```
//!
//! The queue holds reads that have not begun. Those take little memory, expire at their deadlines
//! and are served newest first when the queue stands.
//!
//! **A hit never waits for a miss.** A miss leaves the queue as soon as its turn comes. It begins if the
//! disk can serve it in time, and is refused otherwise. So misses fill neither that queue nor its budget.
//! One that turns out to need the store must then find room among the reads that wait for the store.
//!
//! Waiting reads are futures that the connection polls itself, and not tasks of the runtime. So a
//! connection does a bounded amount of work in each *turn*, however many of its reads wake up at
//! once, and it begins no reads while its socket is full. Every wait is charged to a
//! [budget](crate::admission::budget) before it begins.

mod log;
#[cfg(test)]
mod tests;

use std::future::{pending, poll_fn};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidewell_auth::Grant;
use tidewell_auth::serving::BudgetLease;
use tidewell_protocol::wire::{Frame, Operation, Pages, Request, Response, Target};
use tidewell_resources::{Next, ReadQueue};
use tidewell_types::{Error, ErrorCode, PageNo, TenantName};
use tokio::task::JoinSet;
use tokio::time::Instant;

use self::log::LogAnswer;
use crate::admission::budget::{Reservation, WaitKind};
use crate::admission::caller::Caller;
use crate::server::ServerRef;
use crate::wire::buffer::Answer;
use crate::wire::handler::{Read, refusal};
use crate::wire::outbox::{self, Outbox};
use crate::wire::prefetch::Prefetched;

/// A turn ends after this many steps, or when the outbox is full. Running, resuming or refusing a
/// request takes one step, and one more for each [`STEP_TIME`] that it lasts.
const STEPS_PER_TURN: u32 = 48;
const STEP_TIME: Duration = Duration::from_micros(10);
/// A read may queue for the processor or the disk this long, even if it asked not to wait for log.
const SHORTEST_QUEUE_DEADLINE: Duration = Duration::from_secs(1);
/// What the future of a waiting request takes, and that of each page which it is building.
const FUTURE_BYTES: usize = 2 << 10;

/// A read that has not begun, with the number of its request and the memory that it takes.
type QueuedRead = (u64, Read, Reservation);

/// How a wait ends.
enum Resumed {
    /// A read that had begun has ended.
    Finished(u64, Result<Answer, Error>),
    Refused(u64, Error),
    /// Its tenant is attached and its position is ingested, so it goes back into the queue.
    Ready(u64, Read),
}

/// How many more steps the present turn allows. Clones share the count, and one thread uses them.
#[derive(Clone)]
struct Steps(Arc<AtomicU32>);

impl Steps {
    fn are_used_up(&self) -> bool {
        self.0.load(Relaxed) == 0
    }

    /// Counts a piece of work that has just ended.
    fn spend_since(&self, began: Instant) {
        let steps = 1 + began.elapsed().div_duration_f32(STEP_TIME) as u16 as u32;
        self.0.store(self.0.load(Relaxed).saturating_sub(steps), Relaxed);
    }

    /// Makes every poll of `future` count, and wait for the next turn if this one is used up.
    fn limit<F: Future + Unpin>(self, mut future: F) -> impl Future<Output = F::Output> {
        poll_fn(move |context| {
            if self.are_used_up() {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            let began = Instant::now();
            let polled = future.poll_unpin(context);
            self.spend_since(began);
            polled
        })
    }
}

pub struct Requests {
    pub server: ServerRef,
    pub caller: Caller,
    pub outbox: Outbox,
    /// Whether the connection runs on a thread that answers reads.
    pub is_among_reads: bool,
    queue: ReadQueue<QueuedRead>,
    /// One of them never ends. The set wakes its task again whenever it has polled all that it has,
    /// which would cost a lone miss an empty turn.
    waiting_reads: FuturesUnordered<BoxFuture<'static, Resumed>>,
    /// How many of those have begun, and wait for the disk or the store.
    storage_reads: usize,
    log_tasks: JoinSet<(u64, LogAnswer, Reservation)>,
    steps: Steps,
}

impl Requests {
    pub fn new(server: ServerRef, caller: Caller) -> Requests {
        Requests {
            server,
            caller,
            outbox: Outbox::default(),
            is_among_reads: false,
            queue: ReadQueue::default(),
            waiting_reads: FuturesUnordered::from_iter([pending().boxed()]),
            storage_reads: 0,
            log_tasks: JoinSet::new(),
            steps: Steps(Arc::new(STEPS_PER_TURN.into())),
        }
    }

    /// Whether every request that was admitted has its answer in the outbox.
    pub fn are_all_answered(&self) -> bool {
        self.queue.is_empty() && self.waiting_reads.len() == 1 && self.log_tasks.is_empty()
    }

    /// Whether the connection should receive more. If not, it has reads to run or answers to send.
    pub fn has_room_for_arrivals(&self) -> bool {
        !self.outbox.is_full() && !self.queue.is_long()
    }

    /// Whether any append, flush or watch has yet to be answered.
    pub fn has_log_in_progress(&self) -> bool {
        !self.log_tasks.is_empty()
    }

    pub fn storage_reads(&self) -> usize {
        self.storage_reads
    }

    pub fn begin_turn(&mut self) {
        self.steps.0.store(STEPS_PER_TURN, Relaxed);
    }

    /// Whether the connection must send and let others run before it does any more work.
    pub fn is_turn_over(&self) -> bool {
        self.steps.are_used_up() || self.outbox.is_full()
    }

    /// Whether a read that arrives now would skip the queue.
    pub fn runs_arrivals_at_once(&self) -> bool {
        self.queue.is_empty() && !self.is_turn_over()
    }

    /// Answers, starts, queues or refuses a request that has just arrived, perhaps under a `lease`.
    /// `now` must have been taken after the frame was received, or a serving lease that has run out
    /// could still cover it.
    pub fn admit(&mut self, frame: &Frame, lease: Option<BudgetLease>, now: Instant) {
        let began = (!frame.is_read()).then(Instant::now);
        self.admit_frame(frame, lease, now);
        // A read counts when it is run. Queueing it must leave the turn to the reads ahead of it.
        began.inspect(|&began| self.steps.spend_since(began));
    }

    fn admit_frame(&mut self, frame: &Frame, lease: Option<BudgetLease>, now: Instant) {
        let id = frame.id;
        let admitted = match Request::decode(frame) {
            Ok(Request::Tenant { target, wait_ms, operation }) => {
                let wait = Duration::from_millis(wait_ms.into());
                self.admit_operation(frame, target, wait, operation, lease, now)
            }
            Ok(Request::Ping) => return self.outbox.push_pong(id, self.server.boot),
            // The connection has checked the id.
            Ok(Request::Cluster(_)) => return self.outbox.push(id, Response::Pong),
            Ok(Request::Token(token)) => (self.caller.present(&self.server.admission, &token))
                .map(|()| self.outbox.push(id, Response::Pong)),
            Err(why) => Err(Error::invalid(format!("the request is malformed: {why}"))),
        };
        self.refuse_on_error(id, admitted);
    }

    /// Goes on with reads that have woken up and with those in the queue, in alternation, until the
    /// turn is over. If it is not over on return, then `context` is woken when there is more to do.
    pub fn work(&mut self, context: &mut Context, now: Instant) -> std::io::Result<()> {
        while let Poll::Ready(Some(finished)) = self.log_tasks.poll_join_next(context) {
            let (id, answer, _reservation) = finished?;
            answer.push_to(&mut self.outbox, id);
        }
        let mut prefetched = Prefetched::default();
        while !self.is_turn_over() {
            let has_resumed = self.resume_a_read(context, now);
            let coming = self.queue.coming(now).map(|(_, Read { target, lsn, pages, .. }, _)| {
                (target.tenant.as_str(), *lsn, pages.iter().copied())
            });
            prefetched.before_read(&self.server.host, coming);
            let Some(next) = self.queue.pop(now) else {
                if has_resumed { continue } else { break }
            };
            self.run_or_expire(next, now);
        }
        Ok(())
    }

    /// Goes on with reads that have begun, although the outbox is full. Their memory is reserved
    /// already, and they may hold files and locks that other connections are waiting for.
    pub fn finish_begun_reads(&mut self, context: &mut Context, now: Instant) {
        self.begin_turn();
        while self.resume_a_read(context, now) {}
    }

    fn admit_operation(
        &mut self,
        frame: &Frame,
        target: Target,
        wait: Duration,
        operation: Operation,
        lease: Option<BudgetLease>,
        now: Instant,
    ) -> Result<(), Error> {
        let id = frame.id;
        let Grant { time_left, subject } =
            self.caller.check(&self.server.admission, &target.tenant, &operation)?;
        let wait = wait.min(time_left);
        self.server.visits.note();
        let Operation::Read { lsn, pages } = operation else {
            return self.start_log_request(id, target, subject, wait, operation, lease);
        };
        // The outbox bounds the answers of small reads, but one large answer overshoots it by far.
        let mut reserved = None;
        if pages.len() * Pages::SLOT_BYTES > outbox::FULL_BYTES {
            let bytes = active_bytes(&pages);
            // Half of it counts in advance, or a few callers with one each would use up the reserve.
            let held = || {
                self.caller.held_bytes(&self.server.admission, &target.tenant, WaitKind::ActiveRead)
                    + bytes as u64 / 2
            };
            if !self.server.admission.waiting.has_room(WaitKind::ActiveRead, held) {
                return Err(self.no_room(WaitKind::ActiveRead));
            }
            reserved = Some(self.reserve(WaitKind::ActiveRead, &target.tenant, bytes));
        }
        let read = Read {
            target,
            subject,
            lsn,
            pages,
            arrived: now,
            wait_until: now + wait,
            reserved,
            may_pack: frame.accepts_packed_pages(),
            was_early: false,
        };
        if self.runs_arrivals_at_once() {
            return self.run(id, read, now);
        }
        self.check_room(WaitKind::QueuedRead, &read.target.tenant)?;
        tracing::trace!(target: "overload", "queueing a read");
        self.enqueue(id, read, now);
        Ok(())
    }

    fn enqueue(&mut self, id: u64, read: Read, now: Instant) {
        // A queue's storage may be twice its length.
        let bytes = 2 * size_of::<QueuedRead>() + size_of_val::<[PageNo]>(&read.pages);
        let tenant = read.target.tenant.clone();
        let reservation = self.reserve(WaitKind::QueuedRead, &tenant, bytes);
        let deadline = read.wait_until.max(now + SHORTEST_QUEUE_DEADLINE);
        self.queue.push(tenant, now, deadline, (id, read, reservation));
    }

    fn run_or_expire(&mut self, next: Next<QueuedRead>, now: Instant) {
        let (id, ran) = match next {
            Next::Run((id, read, _)) => (id, self.run(id, read, now)),
            Next::Expired((id, read, _)) => {
                self.steps.spend_since(Instant::now());
                self.server.admission.expired_reads.inc();
                let error = Error::overloaded("the read's deadline passed while it was queued");
                if let Ok(Some(tenant)) = read.tenant_if_ready(&self.server) {
                    read.note_queueing(&tenant, now, Some(&error));
                }
                (id, Err(error))
            }
        };
        self.refuse_on_error(id, ran);
    }

    fn run(&mut self, id: u64, read: Read, now: Instant) -> Result<(), Error> {
        let began = Instant::now();
        let started = self.start_read(id, read, now);
        self.steps.spend_since(began);
        started
    }

    /// Answers a read at once if it can. One that would have to wait and has no room or no time for
    /// that is refused before it has asked anything of the disk or the store.
    fn start_read(&mut self, id: u64, mut read: Read, now: Instant) -> Result<(), Error> {
        let Some(tenant) = read.tenant_if_ready(&self.server)? else {
            return self.wait_until_ready(id, read);
        };
        read.note_queueing(&tenant, now, None);
        let name = &read.target.tenant;
        let patience = (read.wait_until - read.arrived).max(SHORTEST_QUEUE_DEADLINE);
        let may_miss = tenant.can_serve_miss(patience)
            && (read.reserved.is_some() || self.has_room(WaitKind::ActiveRead, name));
        if !may_miss && !tenant.has_cached(read.lsn, &read.pages) {
            return Err(self.no_room(WaitKind::ActiveRead));
        }
        // A frugal connection keeps only one page that no budget has admitted.
        let is_checked = self.outbox.is_frugal && read.pages.len() > 1 && read.reserved.is_none();
        if is_checked {
            self.check_room(WaitKind::ActiveRead, name)?;
        }
        let (begun, unfinished) = read.begin(&tenant)?;
        let Some(mut unfinished) = unfinished else {
            let was_active = is_checked || read.reserved.is_some();
            self.outbox.push_answer(read.answer(id, &tenant, begun, &[]), was_active);
            return Ok(());
        };
        if read.reserved.take().is_none() {
            // A read of cached pages begins without room, but a long chain can still make it wait.
            self.check_room(WaitKind::ActiveRead, name)?;
        }
        let bytes = active_bytes(&read.pages) + unfinished.extra_bytes(read.pages.len());
        let reservation = self.reserve(WaitKind::ActiveRead, name, bytes);
        unfinished.limit_by(Box::new(self.server.admission.waiting.begin_read(reservation)));
        let steps = self.steps.clone();
        self.waiting_reads.push(Box::pin(async move {
            let answer = steps.limit(pin!(read.finish(id, &tenant, begun, unfinished))).await;
            Resumed::Finished(id, answer)
        }));
        self.storage_reads += 1;
        Ok(())
    }

    fn wait_until_ready(&mut self, id: u64, read: Read) -> Result<(), Error> {
        self.check_room(WaitKind::EarlyRead, &read.target.tenant)?;
        let bytes = FUTURE_BYTES + size_of_val::<[PageNo]>(&read.pages);
        let reservation = self.reserve(WaitKind::EarlyRead, &read.target.tenant, bytes);
        let ready = self.steps.clone().limit(Box::pin(read.wait_until_ready(self.server.clone())));
        self.waiting_reads.push(Box::pin(async move {
            let _reservation = reservation;
            match ready.await {
                Ok(read) => Resumed::Ready(id, read),
                Err(error) => Resumed::Refused(id, error),
            }
        }));
        Ok(())
    }

    /// False if no waiting read has finished its wait.
    fn resume_a_read(&mut self, context: &mut Context, now: Instant) -> bool {
        let Poll::Ready(Some(resumed)) = self.waiting_reads.poll_next_unpin(context) else {
            return false;
        };
        match resumed {
            Resumed::Finished(id, answer) => {
                self.storage_reads -= 1;
                if answer.as_ref().is_err_and(|error| error.code == ErrorCode::Overloaded) {
                    self.server.admission.refused[WaitKind::StoreRead.refusal().0].inc();
                }
                let pushed = answer.map(|answer| self.outbox.push_answer(answer, true));
                self.refuse_on_error(id, pushed);
            }
            Resumed::Refused(id, error) => self.outbox.push(id, refusal(error)),
            Resumed::Ready(id, read) => self.enqueue(id, read, now),
        }
        true
    }

    fn has_room(&self, kind: WaitKind, tenant: &TenantName) -> bool {
        let held_bytes = || self.caller.held_bytes(&self.server.admission, tenant, kind);
        self.server.admission.waiting.has_room(kind, held_bytes)
    }

    fn check_room(&self, kind: WaitKind, tenant: &TenantName) -> Result<(), Error> {
        if self.has_room(kind, tenant) { Ok(()) } else { Err(self.no_room(kind)) }
    }

    fn no_room(&self, kind: WaitKind) -> Error {
        let (label, message) = kind.refusal();
        self.server.admission.refused[label].inc();
        Error::overloaded(message)
    }

    fn reserve(&mut self, kind: WaitKind, tenant: &TenantName, bytes: usize) -> Reservation {
        self.server.admission.waiting.reserve(
            kind,
            self.caller.holdings(&self.server.admission, tenant),
            bytes,
        )
    }

    fn refuse_on_error(&mut self, id: u64, result: Result<(), Error>) {
        if let Err(error) = result {
            self.outbox.push(id, refusal(error));
        }
    }
}

/// The memory that a read of these pages takes while it is in progress.
fn active_bytes(pages: &[PageNo]) -> usize {
    FUTURE_BYTES + pages.len() * (Pages::SLOT_BYTES + FUTURE_BYTES)
}
