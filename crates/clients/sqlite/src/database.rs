//! Which history a connection reads, and how it continues that history.
//!
//! - While there is a pen, its entries follow the snapshot's history with none of anyone else's in
//!   between. So the server's check of each append is a check that the snapshot is still the newest.
//! - A pen is put down only once the fate of its last commit is known. If one that was confirmed
//!   cannot be shown to be saved, the snapshot is of a history that never was, and all use ends.
//! - A commit is reported as busy only if it can never become part of the log.

use std::mem;
use std::time::Duration;

use tidewell_client::{Position, Progress};
use tidewell_protocol::wire::Marks;
use tidewell_types::{Change, Error, ErrorCode, Generation, Lsn, Mark, PAGE_BYTES, PageNo};
use tokio::time::{Instant, timeout};

use crate::address::Address;
use crate::draft::Draft;
use crate::failure::Failure;
use crate::layout::{STAMP_PAGE, Stamp, last_commit};
use crate::link::Link;
use crate::past;
use crate::pen::{Fate, Pen, may_pass, now_unix_ms};
use crate::process::Process;
use crate::snapshot::{Snapshot, Witness};
use crate::spill::Spill;

/// Past this many pages that only memory holds for us, a commit waits until they are saved.
const MOST_UNSAVED_PAGES: usize = 8192;
/// A stamp above durable may have been lost since the marks were read, and would never come.
const STAMP_WAIT: Duration = Duration::from_secs(2);
/// A witness may lie in a layer that only the store has. To do without it costs only the caches.
const WITNESS_WAIT: Duration = Duration::from_secs(10);
/// The slowest link on which a commit keeps its lock for as long as it takes to send.
const SLOWEST_BYTES_PER_SECOND: usize = 250_000;

/// How far a commit must have got before it is confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Confirm {
    Ingested,
    Durable,
}

pub struct Database {
    link: Link,
    timeout: Duration,
    is_past: bool,
    /// False if it was opened at a time from before entries had times, and so may be too old.
    pub is_exact: bool,
    pub snapshot: Snapshot,
    /// The end of the snapshot's saved history, and who reported it, while there is no pen.
    seen: (Generation, Mark),
    pen: Option<Pen>,
    /// The end of the log that the tenant began with, once a lock has made that matter.
    inherited: Option<Lsn>,
    /// The pen's last commit that was confirmed, and its last that SQLite was told had failed.
    confirmed: Option<Lsn>,
    in_doubt: Option<Lsn>,
    /// SQLite trusts its parsed schema while the schema cookie stays the same, and two histories count
    /// that up alike. So it is shown one that is higher by this, which is drawn anew for each history.
    pub cookie_shift: u32,
}

impl Database {
    pub async fn open(
        process: &Process,
        address: &Address,
        may_create: bool,
    ) -> Result<Database, Failure> {
        let (link, marks) = Link::open(process, address, may_create).await?;
        let (at, is_exact) = match address.past {
            None => (durable(marks), true),
            Some(past) => past::find(&link, past, address.timeout).await?,
        };
        Ok(Database {
            snapshot: Snapshot::new(link.tenant.clone(), at, address.cache_pages),
            link,
            timeout: address.timeout,
            is_exact,
            is_past: address.past.is_some(),
            seen: (marks.generation, marks.durable),
            pen: None,
            inherited: None,
            confirmed: None,
            in_doubt: None,
            cookie_shift: 0,
        })
    }

    /// Moves the snapshot to the newest commit, and says whether that may have changed any page.
    pub async fn refresh(&mut self) -> Result<bool, Failure> {
        self.link.keep_fresh().await;
        if self.is_past {
            return Ok(false);
        }
        let mut marks = self.link.tenant.marks().await?;
        if let Some(pen) = &self.pen {
            if self.in_doubt.is_none() && marks.ingested == pen.progress().appended {
                self.note_saved_by_pen();
                return Ok(false);
            }
            self.put_down_pen().await?;
            marks = self.link.tenant.marks().await?;
        }
        // The token may be replaced while the save is under way.
        let was_reader = self.link.has_read_token();
        let is_reader = || was_reader || self.link.has_read_token();
        let newest = match self.save_commits(marks).await {
            // One who may only read sees a commit when its writer or the server has saved it.
            // Any other token is refused because it has run out, which is no reason for an old snapshot.
            Err(error) if error.code == ErrorCode::Unauthorized && is_reader() => marks,
            newest => newest?,
        };
        let (is_continued, witness) = self.follow(newest).await;
        let has_changed = !is_continued || !self.is_unchanged_at(newest.generation, newest.durable);
        if !is_continued {
            let random = getrandom::u32()
                .map_err(|why| Error::unavailable(format!("no random number: {why}")))?;
            // The two highest bits stay clear, so that `PRAGMA schema_version` stays positive.
            self.cookie_shift = random >> 2;
        }
        self.snapshot.move_to(durable(newest), witness, has_changed);
        self.seen = (newest.generation, newest.durable);
        Ok(has_changed)
    }

    /// Has the snapshot read at the newest durable position, if the database is the same there.
    /// The horizon may have passed only locks, or commits of this connection's own.
    pub async fn catch_up(&mut self) -> Result<(), Failure> {
        match &self.pen {
            Some(_) if self.in_doubt.is_some() => {}
            // A rival's commit may have the position of ours, so only the pen can tell what is saved.
            Some(pen) => {
                _ = pen.save().await;
                self.note_saved_by_pen();
            }
            None if self.is_past => {}
            None => {
                let marks = self.link.tenant.marks().await?;
                if self.is_unchanged_at(marks.generation, marks.durable) {
                    self.snapshot.note_saved(durable(marks));
                }
            }
        }
        Ok(())
    }

    /// Whether the snapshot has every commit that a new one could have.
    pub async fn is_newest(&self) -> Result<bool, Failure> {
        let Marks { generation, ingested, .. } = self.link.tenant.marks().await?;
        Ok(self.is_past || self.is_unchanged_at(generation, ingested))
    }

    /// Takes the write lock, provided that the snapshot is still the newest.
    pub async fn lock(&mut self) -> Result<(), Failure> {
        self.locked_pen(None).await.map(drop)
    }

    /// Checks that the draft could be committed now, and renews the lock so that it stays so. It
    /// changes no page. Returns whether there is anything to commit.
    pub async fn prepare(&mut self, draft: &Draft) -> Result<bool, Failure> {
        if !draft.has_changes() {
            return Ok(false);
        }
        self.renew_lock().await.map(|()| true)
    }

    pub async fn renew_lock(&mut self) -> Result<(), Failure> {
        self.locked_pen(Some(Duration::ZERO)).await.map(drop)
    }

    /// Gives up the write lock, if it is held. If that fails, the lock runs out by itself.
    pub async fn unlock(&mut self) {
        if let Some(pen) = self.pen.as_mut().filter(|pen| pen.is_locked())
            && let Ok(lsn) = pen.unlock(Vec::new()).await
        {
            _ = pen.ingested(lsn).await;
        }
    }

    /// Ends a write transaction that changed no byte. On a newer snapshot it might have changed
    /// some, so it too fails if it was overtaken. The entry that gives up the lock shows that.
    pub async fn commit_nothing(&mut self) -> Result<(), Failure> {
        let pen = self.locked_pen(None).await?;
        let outcome = match pen.unlock(Vec::new()).await {
            Ok(lsn) => pen.ingested(lsn).await,
            Err(error) => Err(error),
        };
        match outcome {
            Ok(()) => Ok(()),
            Err(error) => Err(self.refused(error).await),
        }
    }

    /// Makes the draft one entry, which also gives up the write lock. Returns whether it needed one.
    pub async fn commit(&mut self, draft: Draft, mut confirm: Confirm) -> Result<bool, Failure> {
        if !draft.has_changes() {
            return Ok(false);
        }
        if self.snapshot.unsaved_pages() >= MOST_UNSAVED_PAGES {
            confirm = Confirm::Durable;
        }
        let changes = draft.changes();
        let grace = time_to_send(&changes, draft.spill()).min(self.timeout);
        let pen = self.locked_pen(Some(grace).filter(|grace| !grace.is_zero())).await?;
        let sent = match draft.spill() {
            Some(spill) => pen.commit_in_parts(spill).await,
            None => match pen.unlock(changes).await {
                Ok(lsn) if confirm == Confirm::Ingested => Ok((lsn, pen.ingested(lsn).await)),
                Ok(lsn) => Ok((lsn, pen.save().await)),
                Err(error) => Err(error),
            },
        };
        let mut saved = pen.durable();
        let (lsn, outcome) = match sent {
            Ok(sent) => sent,
            Err(error) => return Err(self.refused(error).await),
        };
        if let Err(error) = outcome {
            self.in_doubt = Some(lsn);
            if error.code != ErrorCode::Conflict {
                return Err(Failure::InDoubt(lsn, error));
            }
            match self.put_down_pen().await {
                Ok(Some(Fate::Saved)) => saved.lsn = lsn,
                Ok(Some(Fate::Displaced)) => return Err(Failure::Overtaken),
                Ok(_) => return Err(Failure::InDoubt(lsn, error)),
                Err(Failure::Cluster(why) | Failure::Gone(why)) => {
                    return Err(Failure::InDoubt(lsn, why));
                }
                Err(failure) => return Err(failure),
            }
        } else {
            self.confirmed = Some(lsn);
        }
        if draft.spill().is_some() {
            self.snapshot.forget_pages();
        }
        self.snapshot.apply(lsn, draft.into_pages());
        self.snapshot.note_saved(saved);
        self.note_saved_by_pen();
        Ok(true)
    }

    /// No later call could repeat the wait, so this one outlasts refusals that may pass.
    pub async fn close(&mut self) -> Result<(), Failure> {
        self.link.renew_token();
        self.unlock().await;
        if let (Some(pen), Some(lsn)) = (&self.pen, self.confirmed)
            && let Err(error) = pen.save_despite_refusals(lsn).await
            && error.code.is_retryable()
        {
            return Err(error.into());
        }
        self.save_confirmed().await
    }

    /// Saves the commits that only this process could send again.
    pub async fn save_confirmed(&mut self) -> Result<(), Failure> {
        if self.pen.as_ref().is_some_and(|pen| self.confirmed > Some(pen.durable().lsn)) {
            self.unlock().await;
            self.put_down_pen().await?;
        }
        Ok(())
    }

    fn note_saved_by_pen(&mut self) {
        if let Some(pen) = &self.pen {
            let saved = pen.durable();
            self.snapshot.note_saved(saved);
            self.snapshot.note_witness(pen.witness(saved.lsn));
        }
    }

    /// Whether a log that ends at `mark` has the snapshot's pages. After a rollback of the bucket, a
    /// later generation may have another commit at the same position, which only the digest shows.
    fn is_unchanged_at(&self, generation: Generation, mark: Mark) -> bool {
        last_commit(mark.lsn) == last_commit(self.snapshot.lsn())
            && (generation == self.seen.0 || mark == self.seen.1)
    }

    /// Whether a log that ends at `mark` has the snapshot's witness. No, if that cannot be read.
    async fn is_continued_by(&self, generation: Generation, mark: Mark) -> bool {
        self.snapshot.witness().is_none_or(|witness| witness.at <= mark.lsn)
            && (mark == self.seen.1
                || self.briefly(self.snapshot.is_witnessed_in(generation)).await == Some(true))
    }

    /// Whether the log in `marks` is known to continue the snapshot's, and if so the witness for its
    /// durable end. That is read first, so it is of no later history than the one that was judged.
    async fn follow(&self, marks: Marks) -> (bool, Option<Witness>) {
        let mut witness = self.snapshot.witness();
        if witness.is_some() && marks.durable != self.seen.1 {
            witness = self.briefly(self.snapshot.read_witness(durable(marks))).await;
            if witness.is_none() {
                return (false, None);
            }
        }
        let is_continued = self.is_continued_by(marks.generation, marks.durable).await;
        (is_continued, witness.filter(|_| is_continued))
    }

    async fn briefly<T>(&self, read: impl Future<Output = Result<T, Error>>) -> Option<T> {
        timeout(WITNESS_WAIT.min(self.timeout / 2), read).await.ok()?.ok()
    }

    /// With a `grace`, even a lock that is held already is renewed.
    async fn locked_pen(&mut self, grace: Option<Duration>) -> Result<&mut Pen, Failure> {
        if self.is_past {
            return Err(Failure::ReadOnly);
        }
        let mut pen = match self.pen.take() {
            Some(pen) => pen,
            None => self.pick_up_pen().await?,
        };
        if (!pen.is_locked() || grace.is_some())
            && let Err(error) = pen.lock(grace.unwrap_or_default()).await
        {
            _ = pen.unlock(Vec::new()).await;
            self.pen = Some(pen);
            return Err(self.refused(error).await);
        }
        Ok(self.pen.insert(pen))
    }

    async fn pick_up_pen(&mut self) -> Result<Pen, Failure> {
        let Marks { generation, ingested, .. } = self.link.tenant.marks().await?;
        if !self.is_unchanged_at(generation, ingested)
            || !self.is_continued_by(generation, ingested).await
        {
            return Err(Failure::Overtaken);
        }
        if ingested.lsn > Lsn(0) {
            let tip = Position { lsn: ingested.lsn, generation };
            let read =
                self.link.tenant.read_until(tip, &[STAMP_PAGE], Instant::now() + STAMP_WAIT).await;
            let page = match read.map_err(Error::from) {
                Err(error) if error.code.is_retryable() => return Err(Failure::Overtaken),
                read => read?.pages.pop(),
            };
            let stamp = page.and_then(|page| Stamp::decode(&page.bytes));
            if stamp.ok_or(Failure::NotADatabase)?.is_locked(now_unix_ms())
                && !self.is_inherited(ingested.lsn).await
            {
                return Err(Failure::Locked);
            }
        }
        match Pen::open(&self.link.tenant, self.timeout).await {
            Ok(pen) if pen.progress().durable == ingested => Ok(pen),
            Err(error) if error.code != ErrorCode::Conflict => Err(error.into()),
            _ => Err(Failure::Overtaken),
        }
    }

    /// Whether the entry at `lsn` came with a branch or a restore. Its writer holds no lock here.
    async fn is_inherited(&mut self, lsn: Lsn) -> bool {
        if self.inherited.is_none() {
            let state = timeout(STAMP_WAIT, self.link.tenant.state()).await;
            self.inherited = state.ok().and_then(Result::ok).map(|state| state.inherited_lsn);
        }
        Some(lsn) <= self.inherited
    }

    /// The failure to report for an entry that changed no page, or that the writer never took.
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
    /// If the cluster is out of reach the pen stays, and this is tried again.
    async fn put_down_pen(&mut self) -> Result<Option<Fate>, Failure> {
        let Some(pen) = &self.pen else { return Ok(None) };
        if let Err(error) = pen.save().await {
            let has_only_copy = self.confirmed > Some(pen.durable().lsn);
            if error.code.is_retryable() || may_pass(&error) && has_only_copy {
                return Err(error.into());
            }
        }
        if let Some(lsn) = self.confirmed
            && self.fate(pen, lsn).await? != Fate::Saved
        {
            return Err(Failure::Lost(lsn));
        }
        let fate = match self.in_doubt {
            Some(lsn) => Some(self.fate(pen, lsn).await?),
            None => None,
        };
        let Progress { generation, durable, .. } = pen.progress();
        self.seen = (generation, durable);
        let last_commit = self.in_doubt.filter(|_| fate == Some(Fate::Saved)).or(self.confirmed);
        self.snapshot.note_witness(pen.witness(durable.lsn.max(last_commit.unwrap_or_default())));
        (self.pen, self.confirmed, self.in_doubt) = (None, None, None);
        Ok(fate)
    }

    async fn fate(&self, pen: &Pen, lsn: Lsn) -> Result<Fate, Error> {
        if pen.durable().lsn >= lsn {
            return Ok(Fate::Saved);
        }
        let saved = self.save_all(self.link.tenant.marks().await?).await?;
        pen.fate(lsn, &self.link.tenant, durable(saved)).await
    }

    /// Marks in which every commit of `marks` is durable. Locks alone are not worth a flush.
    async fn save_commits(&self, marks: Marks) -> Result<Marks, Error> {
        if last_commit(marks.ingested.lsn) <= marks.durable.lsn {
            return Ok(marks);
        }
        self.save_all(marks).await
    }

    /// Marks in which all the log of `marks` is durable, or that of later ones if it was lost.
    async fn save_all(&self, mut marks: Marks) -> Result<Marks, Error> {
        let deadline = Instant::now() + self.timeout;
        while marks.durable != marks.ingested {
            match self.link.tenant.save(marks.ingested).await {
                Err(error) if error.code == ErrorCode::Conflict && Instant::now() < deadline => {}
                saved => return saved,
            }
            let asked = mem::replace(&mut marks, self.link.tenant.marks().await?);
            // A server forgets a mark soon after it has saved it.
            if marks.generation == asked.generation && marks.durable.lsn >= asked.ingested.lsn {
                break;
            }
        }
        Ok(marks)
    }
}

/// How long the entry may be on its way, in whole seconds.
fn time_to_send(changes: &[(PageNo, Change<&[u8]>)], spill: Option<&Spill>) -> Duration {
    let bytes = changes.iter().map(|(_, change)| match change {
        Change::Image { data } | Change::Patch { data, .. } => data.len(),
        _ => 0,
    });
    let bytes = bytes.sum::<usize>() + spill.map_or(0, Spill::page_count) * PAGE_BYTES;
    Duration::from_secs((bytes / SLOWEST_BYTES_PER_SECOND) as u64)
}

fn durable(marks: Marks) -> Position {
    Position { lsn: marks.durable.lsn, generation: marks.generation }
}
