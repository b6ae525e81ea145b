//! A run of entries by one connection, with nobody else's in between.
//!
//! The client's writer resends them after a crash or a move. A pen adds the stamps, and can find out
//! afterwards whether an entry made it into the saved history.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tidewell_client::{LargeEntry, LogWriter, Position, Progress, Tenant, WriterOptions};
use tidewell_protocol::wire::Marks;
use tidewell_types::{Change, Entry, Error, ErrorCode, Lsn, MAX_PARTS, PAGE_BYTES, PageNo};
use tokio::time::timeout;

use crate::layout::{STAMP_PAGE, Stamp, drop_from, next_commit};
use crate::snapshot::Witness;
use crate::spill::Spill;

pub struct Pen {
    id: u64,
    writer: LogWriter,
    /// The position that its first entry continues.
    start: Lsn,
    timeout: Duration,
}

/// What became of an entry after its writer met another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Saved,
    /// The saved history has parted from this pen's below it, so it can never be.
    Displaced,
    /// The saved history ends below it, and a copy of it may still be on its way.
    Open,
    /// The history that would tell is below the horizon.
    Expired,
}

pub fn random() -> Result<u64, Error> {
    getrandom::u64().map_err(|why| Error::unavailable(format!("no random number: {why}")))
}

fn now_unix_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64)
}

impl Pen {
    /// Continues the log at `marks.ingested`, which must be durable.
    pub fn open(tenant: &Tenant, marks: Marks, timeout: Duration) -> Result<Pen, Error> {
        let writer = tenant.open_writer_at(marks, WriterOptions::default());
        Ok(Pen { id: random()?, writer, start: marks.ingested.lsn, timeout })
    }

    pub fn progress(&self) -> Progress {
        self.writer.progress()
    }

    pub fn durable(&self) -> Position {
        let Progress { generation, durable, .. } = self.progress();
        Position { lsn: durable.lsn, generation }
    }

    /// Its entry at `saved`, unless that is where it began.
    pub fn witness(&self, saved: Lsn) -> Option<Witness> {
        (saved > self.start).then_some(Witness { at: saved, entry: Some((self.id, saved)) })
    }

    /// Appends a commit and returns its position. The commit is on its way then, but no more.
    pub async fn commit(&mut self, changes: Vec<(PageNo, Change<&[u8]>)>) -> Result<Lsn, Error> {
        let lsn = next_commit(self.progress().appended.lsn);
        self.append(lsn, changes).await.map(|()| lsn)
    }

    /// Appends an entry that changes only the stamp, so that no other can arrive at or below `lsn`.
    pub async fn fence(&self, lsn: Lsn) -> Result<(), Error> {
        self.append(lsn, Vec::new()).await
    }

    /// The same for a full tenant, which takes only drops. It drops a page that no file reaches.
    pub async fn fence_without_stamp(&self, lsn: Lsn) -> Result<(), Error> {
        self.send(Entry { lsn, changes: vec![drop_from(PageNo(u64::MAX))] }).await
    }

    async fn append(&self, lsn: Lsn, changes: Vec<(PageNo, Change<&[u8]>)>) -> Result<(), Error> {
        let stamp = self.stamp(lsn);
        let mut entry = Entry { lsn, changes };
        entry.changes.push((STAMP_PAGE, Change::Patch { offset: 0, data: &stamp }));
        self.send(entry).await
    }

    async fn send(&self, entry: Entry<&[u8]>) -> Result<(), Error> {
        let (lsn, last) = (entry.lsn, self.progress().appended.lsn);
        let outcome = self.within(self.writer.append_and_flush(&entry.at(now_unix_ms()))).await;
        // The writer may take the entry and report that earlier ones were refused. So will the next wait.
        let is_taken = last < lsn && self.progress().appended.lsn == lsn;
        if is_taken { Ok(()) } else { outcome }
    }

    fn stamp(&self, lsn: Lsn) -> Vec<u8> {
        Stamp { pen: self.id, lsn }.encode()
    }

    /// Commits all the pages in `spill`. Once the entry may be on its way, this returns its position,
    /// and whether it has been saved. Each of its parts has the whole timeout.
    pub async fn commit_in_parts(
        &self,
        spill: &Spill,
        dropped_from: Option<PageNo>,
    ) -> Result<(Lsn, Result<(), Error>), Error> {
        self.save().await?;
        let last = self.progress().appended.lsn;
        let (lsn, unix_ms) = (next_commit(last), now_unix_ms());
        let stamp = self.stamp(lsn);
        let changes = || {
            let stamp = Change::Patch { offset: 0, data: stamp.clone() };
            let images = spill.pages().map(|read| match read {
                Ok((number, page)) => Ok((number, Change::Image { data: page })),
                Err(why) => Err(Error::unavailable(format!("the temporary file: {why}"))),
            });
            std::iter::once(Ok((STAMP_PAGE, stamp)))
                .chain(images)
                .chain(dropped_from.map(drop_from).map(Ok))
        };
        let part_pages = spill.page_count().div_ceil(usize::from(MAX_PARTS) - 1);
        let usual = LargeEntry::new(lsn);
        let part_bytes = usual.part_bytes.max(part_pages * PAGE_BYTES);
        let entry = LargeEntry { unix_ms: Some(unix_ms), part_bytes, ..usual };
        let outcome = self.writer.append_in_parts(entry, changes).await;
        let outcome = outcome.map(drop).map_err(as_conflict);
        if outcome.as_ref().is_err_and(|error| error.code != ErrorCode::Full) {
            // Either the commit or this entry can follow the last one, so this also ends the doubt.
            _ = self.fence(Lsn(last.0.saturating_add(1))).await;
        }
        Ok((lsn, outcome))
    }

    /// Stops it, and returns `true`, if its entries that are not durable can never become so.
    pub fn withdraw(&self) -> bool {
        self.writer.withdraw()
    }

    pub async fn ingested(&self, lsn: Lsn) -> Result<(), Error> {
        self.within(self.writer.wait_ingested(lsn)).await.map(drop)
    }

    /// Waits until all its entries are durable.
    pub async fn save(&self) -> Result<(), Error> {
        self.within(self.writer.flush()).await.map(drop)
    }

    /// Looks in the history that is saved up to `durable` for this pen's entry at `lsn`.
    ///
    /// A conflict alone does not tell: the rival may have built on the entry, and the answer that
    /// would have said so may have been lost.
    pub async fn fate(&self, lsn: Lsn, tenant: &Tenant, durable: Position) -> Result<Fate, Error> {
        let at = Position { lsn: lsn.min(durable.lsn), ..durable };
        let stamp = match tenant.read_page(at, STAMP_PAGE).await.map_err(Error::from) {
            Err(error) if error.code == ErrorCode::BelowHorizon => return Ok(Fate::Expired),
            page => Stamp::decode(&page?.bytes),
        };
        Ok(match stamp {
            Some(stamp) if stamp.pen == self.id && stamp.lsn == lsn => Fate::Saved,
            Some(stamp) if stamp.pen != self.id && stamp.lsn > self.start => Fate::Displaced,
            _ if durable.lsn >= lsn => Fate::Displaced,
            _ => Fate::Open,
        })
    }

    /// The writer retries for ever, but SQLite's caller must get an answer.
    async fn within<T>(&self, wait: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        let outcome = timeout(self.timeout, wait).await.unwrap_or_else(|_| {
            let why = self.writer.trouble().map_or("no answer".into(), |why| why.to_string());
            Err(Error::unavailable(format!("gave up after {:?}: {why}", self.timeout)))
        });
        outcome.map_err(as_conflict)
    }
}

/// A pen learns an entry's [fate](Pen::fate) from the stamps, whatever its writer knows.
fn as_conflict(error: Error) -> Error {
    if error.code.is_overtaken() { Error::conflict(error.message) } else { error }
}
