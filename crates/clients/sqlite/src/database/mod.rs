//! Which history a connection reads. [`writing`] continues that history.
//!
//! - No snapshot has a commit that is not durable. [`Database::move_to_durable`]
//!   is the only way to reach others' commits.
//! - A reader's snapshot has every commit that was confirmed before it began.
//! - A writer's snapshot is the end of the log, so a writer first waits until all of that is durable.

mod succession;
mod writing;

use std::time::Duration;

use tidewell_client::{Position, WriteLock};
use tidewell_protocol::wire::Marks;
use tidewell_types::{Error, ErrorCode, Generation, Lsn, Mark};
use tokio::time::{Instant, timeout};

use crate::address::Address;
use crate::failure::Failure;
use crate::layout::last_commit;
use crate::link::Link;
use crate::past;
use crate::pen::{Pen, random};
use crate::process::Process;
use crate::snapshot::{Snapshot, Witness};

/// A witness may lie in a layer that only the store has. To do without it costs only the caches.
const WITNESS_WAIT: Duration = Duration::from_secs(10);

/// What a transaction is going to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intent {
    Read,
    /// It begins as a reader, and may ask for the write lock later.
    Unknown,
    Write,
}

pub struct Database {
    link: Link,
    url: String,
    cache_pages: usize,
    /// The program has been told that the tenant is gone, so a restored one may take its place.
    pub may_follow: bool,
    timeout: Duration,
    pub is_past: bool,
    /// False if it was opened at a time from before entries had times, and so may be too old.
    pub is_exact: bool,
    pub snapshot: Snapshot,
    /// The end of the snapshot's history, and who reported it, while there is no pen.
    seen: (Generation, Mark),
    lock: WriteLock,
    /// When a transaction that began as a reader was last refused as a writer.
    refused_at: Option<Instant>,
    pen: Option<Pen>,
    /// The pen's last commit, if SQLite was told that it had failed.
    in_doubt: Option<Lsn>,
    /// Its last try to write has found another writer in its way, while the store is down.
    is_behind_outage: bool,
    /// SQLite trusts its cache while the version in the header stays the same, but two histories
    /// can have the same version. So SQLite is shown a false one whenever its cache may be wrong.
    pub is_cache_stale: bool,
    /// SQLite trusts its parsed schema while the schema cookie stays the same, and two histories count
    /// that up alike. So it must forget its schema whenever the history is not known to continue.
    pub is_schema_in_doubt: bool,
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
        let mut database = Database {
            snapshot: Snapshot::new(link.tenant.clone(), at, address.cache_pages),
            lock: WriteLock::new(link.tenant.clone(), random()?),
            link,
            url: address.url.clone(),
            cache_pages: address.cache_pages,
            may_follow: false,
            timeout: address.timeout,
            is_exact,
            is_past: address.past.is_some(),
            seen: (marks.generation, marks.durable),
            pen: None,
            refused_at: None,
            is_cache_stale: false,
            in_doubt: None,
            is_behind_outage: false,
            is_schema_in_doubt: false,
        };
        Box::pin(database.take_spare_cache(&process.spare_caches, marks)).await;
        Ok(database)
    }

    /// Moves the snapshot to where a new transaction starts.
    pub async fn begin(&mut self, intent: Intent) -> Result<(), Failure> {
        if self.may_follow && !self.is_past {
            Box::pin(self.follow_restore()).await?;
        }
        self.link.keep_fresh().await;
        // Either commit would have to be saved first.
        if self.in_doubt.is_some() || self.is_behind_outage && intent == Intent::Write {
            self.check_store().await?;
        }
        match intent {
            // The cache must not outlast the token or the tenant, which only the server can vouch for.
            _ if self.is_past => Ok(self.link.tenant.marks().await.map(drop)?),
            Intent::Write => self.begin_writing(Duration::MAX).await,
            Intent::Unknown if self.begin_retry().await? => Ok(()),
            _ => self.begin_reading().await,
        }
    }

    /// Fails while the controller says that the tenant's server cannot reach the store.
    pub async fn check_store(&mut self) -> Result<(), Failure> {
        self.link.keep_fresh().await;
        if self.link.is_storeless { Err(Failure::Storeless) } else { Ok(()) }
    }

    async fn begin_reading(&mut self) -> Result<(), Failure> {
        let marks = self.link.tenant.marks().await?;
        let Some(marks) = self.leave_own_log(marks).await? else { return Ok(()) };
        self.move_to_durable(marks).await
    }

    /// Returns `None` if the log ends with the pen's entries, so that the snapshot is the newest.
    /// Otherwise it puts the pen down, and returns marks that include whatever that has saved.
    async fn leave_own_log(&mut self, marks: Marks) -> Result<Option<Marks>, Failure> {
        let Some(pen) = &self.pen else { return Ok(Some(marks)) };
        let progress = pen.progress();
        if self.in_doubt.is_none() && marks.ingested == progress.appended {
            self.note_saved_by_pen();
            return Ok(None);
        }
        self.put_down_pen().await?;
        if marks.generation == progress.generation && marks.durable.lsn >= progress.appended.lsn {
            return Ok(Some(marks));
        }
        Ok(Some(self.link.tenant.marks().await?))
    }

    /// Moves the snapshot to the durable end of the log in `marks`.
    async fn move_to_durable(&mut self, marks: Marks) -> Result<(), Failure> {
        let (to, generation, mark) = (durable(marks), marks.generation, marks.durable);
        let ((is_continued, witness), changed) =
            tokio::join!(biased; self.follow(generation, mark), self.snapshot.changed_pages(to));
        let has_changed = !is_continued || !self.is_unchanged_at(generation, mark);
        self.is_schema_in_doubt |= !is_continued;
        if has_changed {
            // The list counts only if it describes the log that was found to continue the snapshot.
            let is_same_log = is_continued && self.link.tenant.generation() == generation;
            self.snapshot.invalidate(changed.filter(|_| is_same_log));
        }
        self.snapshot.move_to(to, witness);
        self.is_cache_stale |= has_changed;
        self.seen = (generation, mark);
        Ok(())
    }

    /// Has the snapshot read at the newest durable position, if the database is the same there.
    /// The horizon may have passed only fences.
    pub async fn catch_up(&mut self) -> Result<(), Failure> {
        match &self.pen {
            // The snapshot is at the end of what the pen has saved.
            Some(_) => {}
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

    /// Whether the log that ends at `mark` is known to continue the snapshot's, and if so its witness.
    /// That is read first, so it is of no later history than the one that was judged.
    async fn follow(&self, generation: Generation, mark: Mark) -> (bool, Option<Witness>) {
        let mut witness = self.snapshot.witness();
        if witness.is_some() && mark != self.seen.1 {
            let at = Position { lsn: mark.lsn, generation };
            witness = self.briefly(self.snapshot.read_witness(at)).await;
            if witness.is_none() {
                return (false, None);
            }
        }
        let is_continued = self.is_continued_by(generation, mark).await;
        (is_continued, witness.filter(|_| is_continued))
    }

    async fn briefly<T>(&self, read: impl Future<Output = Result<T, Error>>) -> Option<T> {
        timeout(WITNESS_WAIT.min(self.timeout / 2), read).await.ok()?.ok()
    }

    /// Marks in which the log of `marks` is durable through `lsn` or to its end. If it was lost, they are
    /// later marks of which that holds.
    async fn save_through(&self, lsn: Lsn, mut marks: Marks) -> Result<Marks, Error> {
        let deadline = Instant::now() + self.timeout;
        while marks.durable.lsn < lsn.min(marks.ingested.lsn) {
            match self.link.tenant.save_seen(marks).await {
                Err(error) if error.code == ErrorCode::Conflict && Instant::now() < deadline => {}
                saved => return saved,
            }
            marks = self.link.tenant.marks().await?;
        }
        Ok(marks)
    }
}

fn durable(marks: Marks) -> Position {
    Position { lsn: marks.durable.lsn, generation: marks.generation }
}
