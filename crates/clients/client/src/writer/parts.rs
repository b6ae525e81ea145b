//! Sends an entry of any size in parts, and holds only two of them at a time.
//!
//! A server that loses the parts it has taken refuses the next one as a `conflict`. The writer has
//! no copy of them, so it asks its user for the changes again.

use std::iter::Peekable;
use std::sync::Arc;

use bytes::Bytes;
use tidewell_protocol::wire::{Flush, MAX_APPEND_BYTES, Marks, Operation};
use tidewell_types::{Change, EntryHeader, Error, ErrorCode, Lsn, MAX_PARTS, Mark, PageNo, Part};
use tokio::time::Instant;

use super::LogWriter;
use super::resend_buffer::lacks_append;
use super::send_task::ask_as_writer;
use crate::connection::transfer_time;
use crate::read::Position;
use crate::routes::Owner;
use crate::tenant::{Retries, Setback, Timing};

/// How often an entry is begun before the call gives up.
const MOST_ATTEMPTS: u32 = 8;
/// Room for the change that fills a part, so that its buffer commonly need not grow.
const SPARE_BYTES: usize = 64 << 10;

/// An entry for [`LogWriter::append_in_parts`], without its changes.
#[derive(Clone, Copy, Debug)]
pub struct LargeEntry {
    /// The entry's position.
    pub lsn: Lsn,
    /// Its time in milliseconds since 1970. With `None` the server dates it.
    pub unix_ms: Option<u64>,
    /// A part ends with the page that brings it to this size. An entry has at most 512 parts of at
    /// most 64 MiB, and its digest depends on where they end.
    pub part_bytes: usize,
}

impl LargeEntry {
    /// An undated entry in parts of 16 MiB, which can hold 8 GiB.
    pub fn new(lsn: Lsn) -> LargeEntry {
        LargeEntry { lsn, unix_ms: None, part_bytes: 16 << 20 }
    }
}

impl LogWriter {
    /// Appends one entry of up to 32 GiB, which becomes readable and durable at once, as this returns.
    /// Earlier log is saved first, and other appends of this writer wait meanwhile. If this call fails or
    /// is dropped, they take nothing and are `invalid`, so that they cannot overtake the entry.
    ///
    /// `changes` must give the entry's changes in ascending order of pages, and the same ones each time.
    /// It is called again if the server has lost the parts, as in a crash or a move.
    /// A drop counts as a change to its first page, and no part ends inside its range.
    ///
    /// Each part is retried for the tenant's [deadline](crate::Tenant::with_deadline). Once the first is
    /// taken, the others wait for as long as the tenant's `log_bytes_per_second` demands.
    ///
    /// The writer does not keep the entry. A final refusal means that this call has not appended it,
    /// unless that is `outcome_unknown`.
    /// After a retryable error, or if the future is dropped, it may be in the log: repeat
    /// the call to settle that. Any other entry would stop the writer with `conflict` if this one is there.
    pub async fn append_in_parts<D, Changes>(
        &self,
        entry: LargeEntry,
        mut changes: impl FnMut() -> Changes,
    ) -> Result<Position, Error>
    where
        D: AsRef<[u8]>,
        Changes: IntoIterator<Item = Result<(PageNo, Change<D>), Error>>,
    {
        let alone = self.state.hold_appends()?;
        self.flush().await?;
        let previous = self.state.start_of_parts(entry.lsn)?;
        let was_settled = self.state.is_settled();
        for _ in 0..MOST_ATTEMPTS {
            let changes = changes().into_iter().peekable();
            let mut parts =
                Parts { entry, changes, previous, count: 0, end: previous, spare: Vec::new() };
            let marks = match self.send_parts(&mut parts).await {
                Err(error) if error.code == ErrorCode::Conflict => self.tenant.marks().await,
                marks => marks,
            };
            // An earlier copy of the last part may have been taken, whatever a later one was told.
            let in_doubt = |error: Error| {
                let is_final = !error.code.is_retryable() && error.code != ErrorCode::NoSuchTenant;
                if is_final && was_settled && !self.state.is_settled() {
                    return error.in_doubt();
                }
                error
            };
            let marks = marks.map_err(in_doubt)?;
            if marks.ingested == previous {
                continue;
            }
            // An earlier attempt may have succeeded, which only the digest of the whole entry shows.
            let may_be_continued = marks.ingested.lsn > entry.lsn && !self.state.is_settled();
            while (marks.ingested.lsn == entry.lsn || may_be_continued)
                && parts.next_append().map_err(in_doubt)?.is_some()
            {}
            let end = parts.end;
            let saved = match parts.is_complete() && (marks.ingested == end || may_be_continued) {
                true if marks.durable == end => Some(marks),
                true => match self.tenant.save(end).await {
                    Err(error) if error.code == ErrorCode::Conflict => None,
                    saved => Some(saved.map_err(Error::in_doubt)?),
                },
                false => None,
            };
            let Some(saved) = saved else {
                let (lsn, is_own) = (entry.lsn, marks.ingested == self.progress().appended);
                if is_own {
                    let other = format!("entry {lsn} was appended with other changes");
                    return Err(Error::invalid(other));
                }
                let error = self.state.overtaken(marks, lacks_append(marks, previous, end));
                self.state.fail(error.clone());
                return Err(error);
            };
            self.state.expect_parts(end);
            self.state.observe(Marks { ingested: end, durable: end, ..saved })?;
            if saved.ingested != end {
                self.state.fail(self.state.overtaken(saved, true));
            }
            alone.release();
            return Ok(Position { lsn: entry.lsn, generation: saved.generation });
        }
        Err(Error::unavailable(format!("the parts of entry {} were lost each time", entry.lsn)))
    }

    /// Builds each part while the one before it is on its way, and returns the answer to the last.
    async fn send_parts<D, Changes>(&self, parts: &mut Parts<Changes>) -> Result<Marks, Error>
    where
        D: AsRef<[u8]>,
        Changes: Iterator<Item = Result<(PageNo, Change<D>), Error>>,
    {
        let mut next = parts.next_append()?;
        loop {
            let append =
                next.ok_or_else(|| Error::invalid("an entry must have at least one change"))?;
            if parts.is_complete() {
                self.state.expect_parts(parts.end);
                return self.send_part(append).await;
            }
            let (sent, built) =
                tokio::join!(biased; self.send_part(append.clone()), async { parts.next_append() });
            next = sent.and(built)?;
            if let Operation::Append { entries, .. } = append {
                parts.spare = entries.try_into_mut().unwrap_or_default().into();
            }
        }
    }

    async fn send_part(&self, append: Operation) -> Result<Marks, Error> {
        let (tenant, append) = (&self.tenant, &append);
        // The earlier parts have been charged, so an entry that gave up for the rate would do so at every
        // attempt. Each such refusal, which the server has paced, begins the deadline anew.
        let is_begun =
            matches!(append, Operation::Append { part: Some(part), .. } if part.number > 0);
        let send = |owner: Arc<Owner>, timing: Timing| async move {
            let timing = Timing { deadline: timing.deadline + transfer_time(append), ..timing };
            match ask_as_writer(&self.state, tenant, &owner, append.clone(), timing).await {
                // The marks settle a conflict. To take it as final would need a controller.
                Err(Setback::Refused(error, _))
                    if error.code == ErrorCode::Conflict
                        || is_begun && error.code == ErrorCode::RateLimited =>
                {
                    Ok(Err(error))
                }
                answer => answer.map(Ok),
            }
        };
        loop {
            let deadline = Instant::now() + tenant.context.deadline;
            match tenant.persist(Retries::Unbudgeted, deadline, send).await.0? {
                Err(error) if error.code == ErrorCode::RateLimited => {}
                answer => return answer,
            }
        }
    }
}

/// Cuts changes into the parts of an entry that continues `previous`.
struct Parts<Changes: Iterator> {
    entry: LargeEntry,
    changes: Peekable<Changes>,
    previous: Mark,
    /// How many parts it has made, and the mark that they lead to.
    count: u16,
    end: Mark,
    /// The buffer of a part that has been sent. A new one would take a page fault for every 4 KiB.
    spare: Vec<u8>,
}

impl<D: AsRef<[u8]>, Changes: Iterator<Item = Result<(PageNo, Change<D>), Error>>> Parts<Changes> {
    fn is_complete(&mut self) -> bool {
        self.changes.peek().is_none()
    }

    fn next_append(&mut self) -> Result<Option<Operation>, Error> {
        if self.is_complete() {
            return Ok(None);
        }
        let LargeEntry { lsn, unix_ms, part_bytes } = self.entry;
        let invalid = |why: &str| Error::invalid(format!("entry {lsn} {why}"));
        let mut encoded = std::mem::take(&mut self.spare);
        encoded.clear();
        encoded.reserve_exact(part_bytes.min(MAX_APPEND_BYTES) + SPARE_BYTES);
        EntryHeader { lsn, changes: 1, unix_ms }.encode(&mut encoded)?;
        let (mut changes, mut last_page) = (0, PageNo(0));
        while let Some(next) = self.changes.next() {
            let (page, change) = next?;
            let reached = change
                .check_at(page)
                .map_err(|why| invalid(&format!("has a change to page {page}: {why}")))?;
            last_page = last_page.max(reached);
            change.encode_in_entry(page, &mut encoded);
            changes += 1;
            if encoded.len() > MAX_APPEND_BYTES {
                return Err(invalid("has a part of over 64 MiB"));
            }
            match self.changes.peek() {
                Some(Ok((next, _))) if *next < page => {
                    return Err(invalid(&format!(
                        "must ascend by page, but {next} follows {page}"
                    )));
                }
                Some(Ok((next, _))) if *next > last_page && encoded.len() >= part_bytes => break,
                _ => {}
            }
        }
        let mut header = Vec::new();
        EntryHeader { lsn, changes, unix_ms }.encode(&mut header)?;
        encoded[..header.len()].copy_from_slice(&header);

        let part = Part { number: self.count, after: self.end.digest, is_last: self.is_complete() };
        (self.count, self.end) = (self.count + 1, Mark { lsn, digest: part.after.then(&encoded) });
        if self.count == MAX_PARTS && !part.is_last {
            return Err(invalid(&format!(
                "needs more than {MAX_PARTS} parts of {part_bytes} bytes"
            )));
        }
        let (previous, end_digest, entries) =
            (self.previous, self.end.digest, Bytes::from(encoded));
        Ok(Some(Operation::Append {
            previous,
            end_digest,
            part: Some(part),
            flush: Flush::Later,
            entries,
        }))
    }
}
