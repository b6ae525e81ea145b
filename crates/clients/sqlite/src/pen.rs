//! A run of entries by one connection, with nobody else's in between.
//!
//! The client's writer resends them after a crash or a move. A pen adds the stamps, keeps the write
//! lock fresh, and can find out afterwards whether an entry made it into the saved history.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tidewell_client::{LargeEntry, LogWriter, Position, Progress, Tenant, WriterOptions};
use tidewell_types::{Change, Entry, Error, ErrorCode, Lsn, MAX_PARTS, PAGE_BYTES, PageNo};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::layout::{STAMP_PAGE, Stamp, next_commit};
use crate::snapshot::Witness;
use crate::spill::Spill;

/// A fifth of the lease.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// A wait that begins ends the writer's own pause after a refusal, so one that is repeated must pause.
const REFUSAL_PAUSE: Duration = Duration::from_millis(200);

pub struct Pen {
    nib: Arc<Nib>,
    /// The durable position that its first entry continues.
    start: Lsn,
    timeout: Duration,
    renewal: Option<AbortOnDropHandle<()>>,
}

/// What a pen shares with the task that renews its lock.
struct Nib {
    id: u64,
    writer: LogWriter,
    /// The lock's grace, if the last entry kept the lock. Held from choosing a position until it is
    /// appended.
    lock: Mutex<Option<Duration>>,
}

/// What became of an entry after its writer met another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Saved,
    /// The saved history has parted from this pen's below it, so it can never be.
    Displaced,
    /// The rival's entries were lost too, and a copy of this one may still be on its way. Or the
    /// history that would tell has expired.
    Open,
}

pub fn now_unix_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64)
}

/// Whether the writer keeps its log through this refusal, and goes on trying.
pub fn may_pass(refusal: &Error) -> bool {
    matches!(refusal.code, ErrorCode::Unauthorized | ErrorCode::Corrupt | ErrorCode::Invalid)
}

impl Pen {
    /// Continues the log where it ends, once that is saved.
    pub async fn open(tenant: &Tenant, timeout: Duration) -> Result<Pen, Error> {
        let id = getrandom::u64().map_err(|why| Error::unavailable(format!("no id: {why}")))?;
        let writer = tenant.open_writer(WriterOptions::default()).await?;
        let start = writer.progress().durable.lsn;
        let nib = Arc::new(Nib { id, writer, lock: Mutex::new(None) });
        Ok(Pen { nib, start, timeout, renewal: None })
    }

    pub fn progress(&self) -> Progress {
        self.nib.writer.progress()
    }

    pub fn durable(&self) -> Position {
        let Progress { generation, durable, .. } = self.progress();
        Position { lsn: durable.lsn, generation }
    }

    /// Its entry at `saved`, unless that is where it began.
    pub fn witness(&self, saved: Lsn) -> Option<Witness> {
        (saved > self.start).then_some(Witness { at: saved, entry: Some((self.nib.id, saved)) })
    }

    pub fn is_locked(&self) -> bool {
        self.renewal.is_some()
    }

    /// Takes or renews the write lock, with `grace` added to its lease. That the entry is accepted
    /// proves that nobody else has written.
    pub async fn lock(&mut self, grace: Duration) -> Result<(), Error> {
        let lsn = self.within(self.nib.append(Some(grace), Vec::new())).await?;
        self.renewal = Some(AbortOnDropHandle::new(tokio::spawn(self.nib.clone().renew())));
        self.ingested(lsn).await
    }

    /// Gives up the write lock, with `changes` if there are any, and returns the entry's position.
    /// It is on its way then, but no more.
    pub async fn unlock(&mut self, changes: Vec<(PageNo, Change<&[u8]>)>) -> Result<Lsn, Error> {
        self.renewal = None;
        self.within(self.nib.append(None, changes)).await
    }

    /// Gives up the write lock with an entry of all the pages in `spill`. Once that may be on its way, this
    /// returns its position, and whether it has been saved. Each of its parts has the whole timeout.
    pub async fn commit_in_parts(
        &mut self,
        spill: &Spill,
    ) -> Result<(Lsn, Result<(), Error>), Error> {
        self.renewal = None;
        *self.nib.lock.lock().await = None;
        if let Err(error) = self.save().await {
            _ = self.unlock(Vec::new()).await;
            return Err(error);
        }
        let (lsn, unix_ms) = (next_commit(self.progress().appended.lsn), now_unix_ms());
        let stamp = Stamp { pen: self.nib.id, lsn, locked_at_unix_ms: 0, grace_ms: 0 }.encode();
        let changes = || {
            let stamp = Change::Patch { offset: 0, data: stamp.clone() };
            let images = spill.pages().map(|read| match read {
                Ok((number, page)) => Ok((number, Change::Image { data: page.to_vec() })),
                Err(why) => Err(Error::unavailable(format!("the temporary file: {why}"))),
            });
            std::iter::once(Ok((STAMP_PAGE, stamp))).chain(images)
        };
        let part_pages = spill.page_count().div_ceil(usize::from(MAX_PARTS) - 1);
        let usual = LargeEntry::new(lsn);
        let part_bytes = usual.part_bytes.max(part_pages * PAGE_BYTES);
        let entry = LargeEntry { unix_ms: Some(unix_ms), part_bytes, ..usual };
        let outcome = self.nib.writer.append_in_parts(entry, changes).await.map(drop);
        if outcome.is_err() {
            // Either the commit or this entry can follow the last one, so this also ends the doubt.
            _ = self.unlock(Vec::new()).await;
        }
        Ok((lsn, outcome))
    }

    pub async fn ingested(&self, lsn: Lsn) -> Result<(), Error> {
        self.within(self.nib.writer.wait_ingested(lsn)).await.map(drop)
    }

    /// Waits until all its entries are durable.
    pub async fn save(&self) -> Result<(), Error> {
        self.within(self.nib.writer.flush()).await.map(drop)
    }

    /// Waits until its entry at `lsn` is durable, and repeats the wait after a refusal that may pass.
    pub async fn save_despite_refusals(&self, lsn: Lsn) -> Result<(), Error> {
        let save = async {
            while self.durable().lsn < lsn {
                match self.nib.writer.flush().await {
                    Err(refusal) if may_pass(&refusal) => sleep(REFUSAL_PAUSE).await,
                    outcome => return outcome.map(drop),
                }
            }
            Ok(())
        };
        self.within(save).await
    }

    /// Looks in the history that is saved up to `durable` for this pen's entry at `lsn`.
    ///
    /// A conflict alone does not tell: the rival may have built on the entry, and the answer that
    /// would have said so may have been lost.
    pub async fn fate(&self, lsn: Lsn, tenant: &Tenant, durable: Position) -> Result<Fate, Error> {
        let at = Position { lsn: lsn.min(durable.lsn), ..durable };
        let stamp = match tenant.read_page(at, STAMP_PAGE).await.map_err(Error::from) {
            Err(error) if error.code == ErrorCode::BelowHorizon => return Ok(Fate::Open),
            page => Stamp::decode(&page?.bytes),
        };
        Ok(match stamp {
            Some(stamp) if stamp.pen == self.nib.id && stamp.lsn == lsn => Fate::Saved,
            Some(stamp) if stamp.pen != self.nib.id && stamp.lsn > self.start => Fate::Displaced,
            _ if durable.lsn >= lsn => Fate::Displaced,
            _ => Fate::Open,
        })
    }

    /// The writer retries for ever, but SQLite's caller must get an answer.
    async fn within<T>(&self, wait: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        timeout(self.timeout, wait).await.unwrap_or_else(|_| {
            let why = self.nib.writer.trouble().map_or("no answer".into(), |why| why.to_string());
            Err(Error::unavailable(format!("gave up after {:?}: {why}", self.timeout)))
        })
    }
}

impl Nib {
    async fn append(
        &self,
        lock: Option<Duration>,
        changes: Vec<(PageNo, Change<&[u8]>)>,
    ) -> Result<Lsn, Error> {
        let mut last = self.lock.lock().await;
        *last = lock;
        self.stamp_and_append(lock, changes).await
    }

    /// Aborting this task does not stop it at once, hence `lock`.
    async fn renew(self: Arc<Self>) {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            let lock = self.lock.lock().await;
            if lock.is_none() || self.stamp_and_append(*lock, Vec::new()).await.is_err() {
                return;
            }
        }
    }

    /// A long run of renewals reaches a multiple of 100, which then is a commit of nothing.
    async fn stamp_and_append(
        &self,
        lock: Option<Duration>,
        changes: Vec<(PageNo, Change<&[u8]>)>,
    ) -> Result<Lsn, Error> {
        let last = self.writer.progress().appended.lsn;
        let lsn =
            if changes.is_empty() { Lsn(last.0.saturating_add(1)) } else { next_commit(last) };
        let unix_ms = now_unix_ms();
        let locked_at_unix_ms = if lock.is_some() { unix_ms } else { 0 };
        let grace_ms = lock.unwrap_or_default().as_millis() as u64;
        let stamp = Stamp { pen: self.id, lsn, locked_at_unix_ms, grace_ms }.encode();
        let mut entry = Entry { lsn, changes };
        entry.changes.push((STAMP_PAGE, Change::Patch { offset: 0, data: &stamp }));
        // Locks are dated too, or the times of this clock and the server's would alternate.
        self.writer.append(&entry.at(unix_ms)).await.map(|()| lsn)
    }
}
