//! The log writer: it keeps everything above the durable position, and sends it again if need be.
//!
//! The `ResendBuffer` holds that log and decides what to do next. The `WriterState` shares the
//! buffer between the user and two `SendTask`s, which make the requests.
//! `journal/who-keeps-the-log.md` says why this is the client's job.

mod budget;
mod lock;
mod parts;
mod resend_buffer;
mod send_task;
mod sent_appends;
mod state;

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use tidewell_protocol::wire::{Flush, Marks, Operation};
use tidewell_types::{Error, ErrorCode, LogEntry, Lsn, Mark};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::read::Position;
use crate::routes::Owner;
use crate::tenant::{Retries, Setback, Tenant, Timing};
pub use budget::LogBudget;
pub use lock::WriteLock;
pub use parts::LargeEntry;
pub use resend_buffer::Progress;
use resend_buffer::ResendBuffer;
pub(crate) use send_task::ask_for_marks;
use send_task::{READ_MARKS, SendTask};
pub use state::{OnProgress, WriterOptions};
use state::{Role, WriterState};

/// The one writer of a tenant's log, from [`Tenant::open_writer`].
///
/// It holds every entry until the server reports it durable. After a crash or a move it finds the
/// new owner and sends them again, whether or not its user is calling it. It retries for ever, so
/// its waits have no deadline; [`LogWriter::trouble`] tells what is holding them up.
///
/// It fails for good if the tenant is deleted, or if it meets a second writer's log. That is a `conflict`
/// if none of its own entries above [`Progress::durable`] is or will be saved, and `outcome_unknown` if it
/// cannot tell. If the second writer has only continued its whole log, it takes no more entries, but still
/// makes its own durable.
///
/// `unauthorized`, `full`, `corrupt` and a server's `invalid` may pass, as when a token is renewed or requests
/// were damaged in memory. A call that is waiting returns such a refusal, but the writer keeps its log
/// and goes on trying. So repeat the wait, and not an append that was taken. To give that log up, drop
/// the writer.
///
/// Dropping it stops the resending, so whatever is not durable by then may be lost. An append that was
/// already sent may also still arrive, and then counts as another writer's; [`LogWriter::withdraw`]
/// tells whether one can.
///
/// ```no_run
/// use tidewell_client::WriterOptions;
/// use tidewell_types::{Change, Entry, Lsn, PageNo};
///
/// # async fn example(tenant: tidewell_client::Tenant) -> Result<(), tidewell_types::Error> {
/// let writer = tenant.open_writer(WriterOptions::default()).await?;
/// let last = writer.progress().appended.lsn;
/// for step in 1..=1000 {
///     let count: Change = Change::Add { offset: 0, value: 1 };
///     writer.append(&Entry { lsn: Lsn(last.0 + step), changes: vec![(PageNo(0), count)] }).await?;
/// }
/// let saved = writer.flush().await?;
/// assert_eq!(saved.lsn, Lsn(last.0 + 1000));
/// # Ok(()) }
/// ```
pub struct LogWriter {
    tenant: Tenant,
    state: Arc<WriterState>,
    _tasks: [AbortOnDropHandle<()>; 2],
}

impl fmt::Debug for LogWriter {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("LogWriter").field(&self.progress()).finish()
    }
}

impl Tenant {
    /// The tenant's marks, in one round trip of the binary protocol. If they show another client's
    /// undurable WAL for the first time, the route is [checked](Tenant::check_route) too.
    pub async fn marks(&self) -> Result<Marks, Error> {
        let deadline = Instant::now() + self.context.deadline;
        let read_marks = |owner: Arc<Owner>, timing| async move {
            let timing = Timing { wait: Duration::ZERO, ..timing };
            let marks = ask_for_marks(self, &owner, READ_MARKS, timing).await?;
            self.check_marks(&owner, marks, deadline).await
        };
        self.persist(Retries::Unbudgeted, deadline, read_marks).await.0
    }

    /// Makes the log durable through a recent mark, whoever wrote it, and returns the marks then.
    /// It fails with `conflict` if that log was lost first, or if the mark is no longer recent.
    pub async fn save(&self, through: Mark) -> Result<Marks, Error> {
        let deadline = Instant::now() + self.context.deadline;
        let flush = |owner: Arc<Owner>, timing| async move {
            let marks = ask_for_marks(self, &owner, Operation::Flush { through }, timing).await?;
            self.check_marks(&owner, marks, deadline).await
        };
        self.persist(Retries::Unbudgeted, deadline, flush).await.0
    }

    /// Makes durable all the log that `seen` reported, and returns the marks then. Unlike
    /// [`save`](Tenant::save), it succeeds however long ago the same generation saved that log.
    pub async fn save_seen(&self, seen: Marks) -> Result<Marks, Error> {
        let deadline = Instant::now() + self.context.deadline;
        let flush = |owner: Arc<Owner>, timing| async move {
            let flush = Operation::Flush { through: seen.ingested };
            let mut outcome = ask_for_marks(self, &owner, flush, timing).await;
            // A server forgets a mark soon after it has saved it. To confirm that conflict would
            // take a controller.
            if let Err(Setback::Refused(Error { code: ErrorCode::Conflict, .. }, _)) = outcome {
                let timing = Timing { wait: Duration::ZERO, ..timing };
                let marks = ask_for_marks(self, &owner, READ_MARKS, timing).await?;
                if marks.generation == seen.generation && marks.durable.lsn >= seen.ingested.lsn {
                    outcome = Ok(marks);
                }
            }
            self.check_marks(&owner, outcome?, deadline).await
        };
        self.persist(Retries::Unbudgeted, deadline, flush).await.0
    }

    /// Opens a writer that continues the log where the server's ends.
    ///
    /// Log that an earlier writer left above the durable position could not be sent again, so it is
    /// made durable first. If it is lost before that, this fails with `conflict`; opening again then
    /// continues from what was saved.
    pub async fn open_writer(&self, options: WriterOptions) -> Result<LogWriter, Error> {
        let mut marks = self.marks().await?;
        let start = marks.ingested;
        if marks.durable != start {
            let not_saved = || {
                Error::conflict(format!(
                    "the log of {} reached {start}, but was lost or changed before it was saved",
                    self.name()
                ))
            };
            marks = match self.save(start).await {
                Ok(marks) if marks.durable == start => marks,
                Err(error) if error.code != ErrorCode::Conflict => return Err(error),
                _ => return Err(not_saved()),
            };
        }
        Ok(self.open_writer_at(Marks { ingested: start, ..marks }, options))
    }

    /// Opens a writer that continues the log at `marks.ingested` without saving that first, so that
    /// writers which take turns under a [`WriteLock`] share their flushes.
    ///
    /// If the server loses the earlier log, this writer waits about two seconds for that log's own
    /// writers to send it again, and then fails with `conflict`.
    pub fn open_writer_at(&self, marks: Marks, options: WriterOptions) -> LogWriter {
        let state = Arc::new(WriterState::new(ResendBuffer::continuing(marks), options));
        let spawn = |role| tokio::spawn(SendTask::new(role, self.clone(), state.clone()).run());
        let tasks = [Role::Appending, Role::Saving].map(spawn);
        LogWriter { tenant: self.clone(), state, _tasks: tasks.map(AbortOnDropHandle::new) }
    }
}

impl LogWriter {
    /// Gives up the appended log that is not durable and stops the writer, provided that none of that
    /// log can reach the tenant any more. That is so after `full`, unless a request went unanswered.
    /// Otherwise this changes nothing and returns `false`.
    pub fn withdraw(&self) -> bool {
        self.state.withdraw()
    }

    /// Takes one entry, as [`LogWriter::append_all`] does. It is sent in the background.
    ///
    /// The server dates the entry, unless it has a time from [`Entry::at`](tidewell_types::Entry::at).
    pub async fn append(&self, entry: &impl LogEntry) -> Result<(), Error> {
        self.state.push(std::slice::from_ref(entry), Flush::Later).await
    }

    /// Takes several entries, waiting while the writer is full.
    ///
    /// It takes all or none: none if one is `invalid`, which leaves the writer usable, and none if
    /// the future is dropped. They may become readable and durable in parts, but never an entry.
    ///
    /// If earlier log is refused as `unauthorized`, `full` or `corrupt` during the wait, this returns
    /// that refusal and **has taken the entries**. The writer exceeds its capacity in that way only once
    /// until it has had room again. Any other wait that a refusal ends takes nothing, and is `overloaded`.
    pub async fn append_all(&self, entries: &[impl LogEntry]) -> Result<(), Error> {
        self.state.push(entries, Flush::Later).await
    }

    /// [`LogWriter::append`], but the request that carries the entry also begins its flush. It does
    /// not wait for that flush, and the entry is readable meanwhile.
    pub async fn append_and_flush(&self, entry: &impl LogEntry) -> Result<(), Error> {
        self.state.push(std::slice::from_ref(entry), Flush::Begin).await
    }

    /// Appends an entry and waits until it is durable, which takes one request. Later entries are not
    /// sent until then. After an error, [`LogWriter::progress`] tells whether the entry was taken.
    pub async fn commit(&self, entry: &impl LogEntry) -> Result<Position, Error> {
        self.state.push(std::slice::from_ref(entry), Flush::Await).await?;
        self.wait_durable(entry.lsn()).await
    }

    /// [`LogWriter::append_all`] without the wait: returns `false`, and takes nothing, if it is full.
    pub fn try_append_all(&self, entries: &[impl LogEntry]) -> Result<bool, Error> {
        self.state.try_push(entries)
    }

    /// Waits until `lsn` can be read, and returns the position to give to its readers.
    pub async fn wait_ingested(&self, lsn: Lsn) -> Result<Position, Error> {
        let progress = self.state.wait(|progress| progress.ingested.lsn >= lsn).await?;
        Ok(Position { lsn, generation: progress.generation })
    }

    /// Waits until `lsn` is saved, without hurrying the server, which may take a minute or more.
    pub async fn wait_durable(&self, lsn: Lsn) -> Result<Position, Error> {
        let progress = self.state.wait(|progress| progress.durable.lsn >= lsn).await?;
        Ok(Position { lsn, generation: progress.generation })
    }

    /// Has everything that was appended before this call saved now, and returns where that ends.
    pub async fn flush(&self) -> Result<Position, Error> {
        self.wait_durable(self.state.want_flush(ResendBuffer::want_flush).lsn).await
    }

    /// [`LogWriter::flush`] without the wait. If the last entry has not been sent, its request begins the flush.
    pub fn begin_flush(&self) {
        self.state.want_flush(ResendBuffer::want_flushing_append);
    }

    /// Where the log stands now.
    pub fn progress(&self) -> Progress {
        self.state.progress()
    }

    /// The error that stopped the writer, or else the one that it is retrying after, if any.
    pub fn trouble(&self) -> Option<Error> {
        self.state.trouble()
    }
}
