//! How a connection takes its turn as a writer, and commits.
//!
//! - While there is a pen, its entries follow the snapshot's history with none of anyone else's in
//!   between. So the server's check of each append is a check that the snapshot is still the newest.
//! - A commit is confirmed only once it is durable, whatever `PRAGMA synchronous` says. So a pen has
//!   at most one commit that is not durable, and is put down only once the fate of that is known.
//! - A commit is reported as busy only if it can never become part of the log.
//! - The write lock is passed on once a commit is ingested, but the next writer reads nothing until
//!   that commit is durable. `journal/sqlite-reads-only-durable-commits.md` says why.

use std::time::Duration;

use tidewell_client::{Position, Progress, WriteLock};
use tidewell_protocol::wire::Marks;
use tidewell_types::{Error, ErrorCode, Lsn};
use tokio::time::{Instant, sleep, timeout};

use super::{Database, durable};
use crate::draft::Draft;
use crate::failure::Failure;
use crate::layout::HEADER_PAGE;
use crate::pen::{Fate, Pen, random};

/// A writer waits in the queue until one other has held the lock for this long. It is then busy, and
/// SQLite's `busy_timeout` takes over.
const PATIENCE: Duration = Duration::from_millis(250);
/// A transaction that begins this soon after one was refused is taken for its retry.
const RETRY_WINDOW: Duration = Duration::from_secs(1);
/// How long such a retry may read before it writes. This is under [`PATIENCE`], so that it makes
/// nobody busy if it only reads.
const RETRY_HEAD_START: Duration = Duration::from_millis(100);
const FENCE_RETRY_PAUSE: Duration = Duration::from_millis(50);

impl Database {
    pub fn holds_lock(&self) -> bool {
        self.lock.is_held()
    }

    /// Waits for the write lock, has the whole log saved, and moves the snapshot to its end. It is busy
    /// if that save takes longer than `save_limit`.
    pub(super) async fn begin_writing(&mut self, save_limit: Duration) -> Result<(), Failure> {
        let begin = async {
            if self.in_doubt.is_some() {
                self.put_down_pen().await?;
            }
            let Some(marks) = self.lock.acquire(PATIENCE).await? else {
                // Its holder may be waiting for the store.
                return self.check_store().await.and(Err(Failure::Locked));
            };
            let Some(marks) = self.leave_own_log(marks).await? else { return Ok(()) };
            if marks.durable != marks.ingested {
                self.check_store().await?;
            }
            let save = timeout(save_limit, self.save_through(marks.ingested.lsn, marks));
            let marks = save.await.map_err(|_| Failure::Locked)??;
            self.move_to_durable(marks).await?;
            self.pick_up_pen(marks).await
        };
        let outcome = begin.await;
        self.is_behind_outage = outcome == Err(Failure::Storeless);
        if outcome.is_err() {
            self.lock.release().await;
        }
        outcome
    }

    /// Begins a transaction under the write lock if it looks like the retry of one that was refused.
    /// It would otherwise never win against writers that queue. Returns whether it has begun.
    pub(super) async fn begin_retry(&mut self) -> Result<bool, Failure> {
        if self.refused_at.take().is_none_or(|at| at.elapsed() > RETRY_WINDOW) {
            return Ok(false);
        }
        // It may be a mere reader, which must not depend on the store.
        match self.begin_writing(RETRY_WINDOW).await {
            Ok(()) => self.lock.release_after(RETRY_HEAD_START).await,
            Err(Failure::Locked | Failure::Overtaken | Failure::Storeless) => return Ok(false),
            Err(failure) => return Err(failure),
        }
        Ok(true)
    }

    /// Takes the write lock unless it is held, provided that the snapshot is still the newest.
    pub async fn lock(&mut self) -> Result<(), Failure> {
        if self.lock.is_held() && self.pen.is_some() { Ok(()) } else { self.renew_lock().await }
    }

    /// Makes sure of the write lock, and that the snapshot is still the newest.
    pub async fn renew_lock(&mut self) -> Result<(), Failure> {
        if self.is_past {
            return Err(Failure::ReadOnly);
        }
        if self.is_behind_outage {
            self.check_store().await?;
        }
        let renew = async {
            let marks = self.lock.acquire(Duration::ZERO).await?.ok_or(Failure::Locked)?;
            if self.pen.as_ref().is_none_or(|pen| pen.progress().appended != marks.ingested)
                && let Some(marks) = self.leave_own_log(marks).await?
            {
                self.pick_up_pen(marks).await?;
            }
            Ok(())
        };
        let mut outcome = renew.await;
        if outcome.is_err() {
            self.lock.release().await;
        }
        if let Err(Failure::Locked | Failure::Overtaken) = outcome {
            // The writer in its way may be waiting for the store.
            outcome = self.check_store().await.and(outcome);
        }
        if outcome == Err(Failure::Overtaken) {
            _ = timeout(PATIENCE, self.save_whole_log()).await;
        }
        self.is_behind_outage = outcome == Err(Failure::Storeless);
        if let Err(failure) = &outcome {
            self.refused_at =
                matches!(failure, Failure::Locked | Failure::Overtaken).then(Instant::now);
        }
        outcome
    }

    /// Lets new readers see every commit. One whose writer died before it asked for a flush would
    /// otherwise overtake each transaction that begins as a reader, until the server's timer saves it.
    async fn save_whole_log(&self) -> Result<Marks, Error> {
        let marks = self.link.tenant.marks().await?;
        self.save_through(marks.ingested.lsn, marks).await
    }

    /// Checks that the draft could be committed now, and renews the lock so that it stays so. It
    /// changes no page. Returns whether there is anything to commit.
    pub async fn prepare(&mut self, draft: &Draft) -> Result<bool, Failure> {
        if !draft.has_changes() {
            return Ok(false);
        }
        self.renew_lock().await.map(|()| true)
    }

    pub async fn release_lock(&mut self) {
        self.lock.release().await;
    }

    /// Ends a write transaction that changed no byte. On a newer snapshot it might have changed
    /// some, so it too fails if it was overtaken.
    pub async fn commit_nothing(&mut self) -> Result<(), Failure> {
        self.renew_lock().await?;
        self.lock.release().await;
        Ok(())
    }

    /// Makes the draft one entry, and gives up the write lock. Returns whether it needed an entry.
    pub async fn commit(&mut self, draft: Draft) -> Result<bool, Failure> {
        if !draft.has_changes() {
            return Ok(false);
        }
        self.append(draft).await.map(|()| true)
    }

    async fn append(&mut self, draft: Draft) -> Result<(), Failure> {
        self.lock().await?;
        let (pen, lock) = (self.pen.as_mut().ok_or(Failure::Overtaken)?, &mut self.lock);
        let send = async {
            if let Some(spill) = draft.spill() {
                return pen.commit_in_parts(spill, draft.dropped_from).await;
            }
            let lsn = pen.commit(draft.changes()).await?;
            let ingested = async {
                pen.ingested(lsn).await?;
                lock.release().await;
                Ok::<_, Error>(())
            };
            Ok((lsn, tokio::join!(biased; pen.save(), ingested).0))
        };
        let sent = send.await;
        // This comes before any wait, in which the writer would send the entry again.
        let is_withdrawn = matches!(&sent, Ok((lsn, Err(error))) if error.code == ErrorCode::Full
            && pen.withdraw()
            && pen.durable().lsn < *lsn);
        lock.release().await;
        let saved = pen.durable();
        let (lsn, outcome) = match sent {
            Ok(sent) => sent,
            Err(error) => return Err(self.refused(error).await),
        };
        if let Err(error) = outcome {
            if is_withdrawn {
                return Err(self.refused(error).await);
            }
            self.in_doubt = Some(lsn);
            if error.code != ErrorCode::Conflict {
                return Err(Failure::InDoubt(lsn, error));
            }
            match self.put_down_pen().await {
                Ok(Some(Fate::Saved)) => {}
                Ok(Some(Fate::Displaced)) => return Err(Failure::Overtaken),
                Ok(_) => return Err(Failure::InDoubt(lsn, error)),
                Err(Failure::Cluster(why) | Failure::Gone(why)) => {
                    return Err(Failure::InDoubt(lsn, why));
                }
                Err(failure) => return Err(failure),
            }
        }
        if let Some(first) = draft.spill().map(|_| HEADER_PAGE).or(draft.dropped_from) {
            self.snapshot.forget_pages_from(first);
        }
        self.snapshot.apply(Position { lsn, ..saved }, draft.into_pages());
        self.note_saved_by_pen();
        Ok(())
    }

    /// Opens a pen at the end of the log in `marks`, provided that the snapshot has all its commits.
    async fn pick_up_pen(&mut self, marks: Marks) -> Result<(), Failure> {
        let Marks { generation, ingested, .. } = marks;
        if !self.is_unchanged_at(generation, ingested)
            || !self.is_continued_by(generation, ingested).await
        {
            return Err(Failure::Overtaken);
        }
        let marks = Marks { ingested, ..self.save_through(ingested.lsn, marks).await? };
        if marks.durable != ingested {
            return Err(Failure::Overtaken);
        }
        let witness = match self.snapshot.witness().filter(|witness| witness.entry.is_some()) {
            Some(witness) => witness,
            None => self.snapshot.read_witness(durable(marks)).await?,
        };
        if ingested.lsn > Lsn(0) && witness.entry.is_none() {
            // A branch or a restore from before the first commit has a log, but no page.
            let end = durable(marks);
            let changed =
                self.link.tenant.changed_pages(Position { lsn: Lsn(0), ..end }, end).await;
            match changed.map(|changed| changed.pages) {
                Ok(Ok(pages)) if pages.is_empty() => {}
                Err(error) if error.code != ErrorCode::BelowHorizon => return Err(error.into()),
                _ => return Err(Failure::NotADatabase),
            }
        }
        self.pen = Some(Pen::open(&self.link.tenant, marks, self.timeout)?);
        Ok(())
    }

    /// The failure to report for an entry that the writer never took.
    async fn refused(&mut self, error: Error) -> Failure {
        // After any other error the writer has stopped, or must not send the entry later.
        if !error.code.is_retryable()
            && let Err(failure) = self.put_down_pen().await
        {
            return failure;
        }
        if error.code == ErrorCode::Conflict { Failure::Overtaken } else { error.into() }
    }

    /// Saves what the pen wrote, if it still can be, and tells the fate of the commit in doubt.
    /// While that commit can still arrive the pen stays, and this is tried again.
    pub(super) async fn put_down_pen(&mut self) -> Result<Option<Fate>, Failure> {
        let Some(pen) = &self.pen else { return Ok(None) };
        if let Err(error) = pen.save().await
            && error.code.is_retryable()
        {
            return Err(error.into());
        }
        let fate = match self.in_doubt {
            Some(lsn) => Some(self.settle(pen, lsn).await.map_err(|error| match error.code {
                // "Full" would tell the program that the commit has not happened.
                ErrorCode::Full => Failure::InDoubt(lsn, error),
                _ => error.into(),
            })?),
            None => None,
        };
        let Progress { generation, durable, .. } = pen.progress();
        self.seen = (generation, durable);
        let last_commit = self.in_doubt.filter(|_| fate == Some(Fate::Saved));
        self.snapshot.note_witness(pen.witness(durable.lsn.max(last_commit.unwrap_or_default())));
        (self.pen, self.in_doubt) = (None, None);
        Ok(fate)
    }

    async fn fate(&self, pen: &Pen, lsn: Lsn) -> Result<Fate, Error> {
        if pen.durable().lsn >= lsn {
            return Ok(Fate::Saved);
        }
        let saved = self.save_through(lsn, self.link.tenant.marks().await?).await?;
        pen.fate(lsn, &self.link.tenant, durable(saved)).await
    }

    /// The fate of a commit, which is never [`Fate::Open`]. A refusal of one copy says nothing of another
    /// that went unanswered. So a log that ends below the commit is extended by a fence, after which no
    /// copy can arrive.
    async fn settle(&self, pen: &Pen, lsn: Lsn) -> Result<Fate, Error> {
        let (tenant, deadline) = (&self.link.tenant, Instant::now() + self.timeout);
        let mut lock = WriteLock::new(tenant.clone(), random()?);
        loop {
            let fate = self.fate(pen, lsn).await?;
            if fate != Fate::Open {
                return Ok(fate);
            }
            if Instant::now() >= deadline {
                return Err(Error::unavailable(format!("the commit at {lsn} can still arrive")));
            }
            let Some(marks) = lock.acquire(PATIENCE).await? else {
                sleep(FENCE_RETRY_PAUSE).await;
                continue;
            };
            let fence = async {
                let marks = self.save_through(lsn, marks).await?;
                if marks.durable.lsn >= lsn || marks.durable != marks.ingested {
                    return Ok(());
                }
                self.fence(lsn, marks).await
            };
            let outcome = fence.await;
            lock.release().await;
            if let Some(error) = outcome.err().filter(|error| error.code != ErrorCode::Conflict) {
                return Err(error);
            }
        }
    }

    /// Continues the log in `marks` with an entry at `lsn` that leaves the database as it is.
    async fn fence(&self, lsn: Lsn, marks: Marks) -> Result<(), Error> {
        let pen = Pen::open(&self.link.tenant, marks, self.timeout)?;
        let stamped = async {
            pen.fence(lsn).await?;
            pen.ingested(lsn).await
        };
        let full = match stamped.await {
            Err(error) if error.code == ErrorCode::Full => error,
            outcome => return outcome,
        };
        drop(pen);
        // A log without any stamp could later be taken for another program's.
        if self.snapshot.read_witness(durable(marks)).await?.entry.is_none() {
            return Err(full);
        }
        let pen = Pen::open(&self.link.tenant, marks, self.timeout)?;
        pen.fence_without_stamp(lsn).await?;
        pen.ingested(lsn).await
    }
}
