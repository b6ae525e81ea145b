//! The log that a writer holds, and what it believes the server has. Nothing here does I/O.
//!
//! ```text
//! durable          ingested                     appended
//!    | segment | segment | segment | segment | open |
//! ```
//!
//! Everything above `durable` is held. An append is always a run of whole segments, and a server's
//! marks are always ends of appends, so a mark is on this history exactly if it is `durable` or
//! the end of a segment. No other mark is ever believed.
//!
//! A writer may begin above `durable`, on other writers' log. That *foreign* log is a first segment
//! without entries. It cannot be sent again, and the marks within it are ignored.
//!
//! A server's log may also reach beyond `appended`. The buffer then takes no more entries, but the
//! other writer may have *continued* this history. That is so if the same generation has acknowledged
//! all of it, or if a flush through `appended` succeeds.

use std::collections::VecDeque;

use bytes::Bytes;
use tidewell_protocol::wire::{Flush, MAX_APPEND_BYTES, Marks, Operation};
use tidewell_types::{Cursor, EntryHeader, Error, Generation, LogEntry, Lsn, Mark};

use crate::pool::SHORT_APPEND_BYTES;
use crate::read::Position;

/// The most log in one append, unless a single entry is larger.
pub(super) const APPEND_BYTES: usize = 4 << 20;
/// The open segment's buffer is used again unless it has grown beyond this.
const KEPT_BUFFER_BYTES: usize = 16 << 10;
/// A writer gives up after this many answers in a row that bring no more of its foreign log. They take
/// about two seconds.
const MAX_ANSWERS_WITHOUT_FOREIGN_LOG: u32 = 24;
/// A server remembers the ends of this many durable appends, and anybody may flush through those.
const REMEMBERED_APPENDS: usize = 32;

/// Where a writer's log stands: `durable <= ingested <= appended`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// The generation of the attachment that was last heard from.
    pub generation: Generation,
    /// The end of what the writer has been given.
    pub appended: Mark,
    /// The end of what can be read. It falls after a crash or a move, until the log is resent.
    pub ingested: Mark,
    /// The end of what is saved. It never falls.
    pub durable: Mark,
    /// The size of the log between `durable` and `appended`, all of which the writer holds.
    pub held_bytes: usize,
}

impl Progress {
    /// The newest position that can be read.
    pub fn position(&self) -> Position {
        Position { lsn: self.ingested.lsn, generation: self.generation }
    }
}

/// What a writer should be doing about durability.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum NextAction {
    /// The server holds nothing that it could lose.
    Rest,
    /// Wait to hear that the server has saved or lost what it holds.
    Watch,
    /// Ask the server to save what it holds.
    Flush,
    /// Find out by a flush whether the server's log, which is longer, has all of this one.
    Confirm,
}

/// Appends that are sent together, each of which continues the one before it.
#[derive(Debug)]
pub(super) struct Appends {
    pub first: Operation,
    pub pipelined: Vec<Operation>,
    pub end: Mark,
}

#[derive(Debug)]
struct Segment {
    entries: Bytes,
    end: Mark,
    /// A full tenant takes an append of drops alone, so no later entry of another kind joins one.
    has_only_drops: bool,
}

#[derive(Debug)]
pub(super) struct ResendBuffer {
    generation: Generation,
    durable: Mark,
    segments: VecDeque<Segment>,
    /// How many of the segments the server holds.
    ingested_segments: usize,
    open: Vec<u8>,
    open_has_only_drops: bool,
    appended: Mark,
    held_bytes: usize,
    /// What the next flush must cover. It waits until that much is ingested, so it must not follow
    /// later requests, which could keep it out of reach for ever.
    flush_due: Lsn,
    /// What the flush after that must cover.
    flush_wanted: Lsn,
    /// The last entry whose append is to begin its flush. Later flushes are requests of their own.
    flushing_entry: Lsn,
    /// The last entry that was [committed](super::LogWriter::commit).
    committed: Lsn,
    /// The start and the end of the last entry that was sent [in parts](super::parts), which it does not hold.
    in_parts: Option<[Mark; 2]>,
    /// The end of the last append, until a server has given marks again.
    unanswered_end: Option<Lsn>,
    /// How far the foreign log has been sent again, and how many answers have said so.
    foreign_resent: Lsn,
    answers_without_foreign_log: u32,
    /// The ends of the acknowledged appends above `durable`. A resend never splits one of those,
    /// since a tenant that has become full takes only an append that it would have taken before.
    /// Nor does it join the last [`REMEMBERED_APPENDS`].
    acknowledged: VecDeque<Lsn>,
    /// The last generation whose log was seen to reach beyond `appended`, and how far.
    overtaken: Option<(Generation, Mark)>,
}

impl ResendBuffer {
    /// A buffer that continues a durable history.
    pub fn new(generation: Generation, durable: Mark) -> Self {
        ResendBuffer {
            generation,
            durable,
            segments: VecDeque::new(),
            ingested_segments: 0,
            open: Vec::new(),
            open_has_only_drops: false,
            appended: durable,
            held_bytes: 0,
            flush_due: durable.lsn,
            flush_wanted: durable.lsn,
            flushing_entry: durable.lsn,
            committed: durable.lsn,
            in_parts: None,
            unanswered_end: None,
            foreign_resent: Lsn(0),
            answers_without_foreign_log: 0,
            acknowledged: VecDeque::new(),
            overtaken: None,
        }
    }

    /// A buffer that continues all the log that a server has ingested.
    pub fn continuing(marks: Marks) -> Self {
        let mut buffer = ResendBuffer::new(marks.generation, marks.durable);
        if marks.ingested != marks.durable {
            buffer.segments.push_back(Segment {
                entries: Bytes::new(),
                end: marks.ingested,
                has_only_drops: false,
            });
            (buffer.ingested_segments, buffer.appended) = (1, marks.ingested);
        }
        buffer
    }

    /// The end of the foreign log, until that is durable.
    fn foreign_end(&self) -> Option<Mark> {
        self.segments.front().filter(|first| first.entries.is_empty()).map(|first| first.end)
    }

    pub fn progress(&self) -> Progress {
        let ResendBuffer { generation, appended, durable, held_bytes, .. } = *self;
        Progress { generation, appended, ingested: self.ingested(), durable, held_bytes }
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    fn ingested(&self) -> Mark {
        self.ingested_segments.checked_sub(1).map_or(self.durable, |last| self.segments[last].end)
    }

    /// Takes all of the entries, or none if one is invalid.
    pub fn push(&mut self, entries: &[impl LogEntry]) -> Result<(), Error> {
        self.check_not_overtaken()?;
        let before = self.open.len();
        // A buffer that grew by doubling would be copied at each step, and again when it is sealed.
        self.open
            .reserve(entries.iter().map(LogEntry::encoded_bytes).sum::<usize>().min(APPEND_BYTES));
        let (mut end, mut cuts, mut last_cut) = (self.appended, Vec::new(), 0);
        let mut has_only_drops = self.open_has_only_drops;
        for entry in entries {
            let start = self.open.len();
            let next = encode(entry, end, &mut self.open).inspect_err(|_| {
                self.open.truncate(before);
                self.open.shrink_to(APPEND_BYTES);
            })?;
            let is_drop = entry.has_only_drops();
            let is_apart = self.open.len() - last_cut > APPEND_BYTES
                || has_only_drops && !is_drop
                || is_dated(&self.open[last_cut..]) != is_dated(&self.open[start..]);
            if is_apart && start > last_cut {
                cuts.push((last_cut..start, end, has_only_drops));
                last_cut = start;
            }
            has_only_drops = is_drop && (has_only_drops || start == last_cut);
            end = next;
        }
        self.held_bytes += self.open.len() - before;
        (self.appended, self.open_has_only_drops) = (end, has_only_drops);
        for (range, end, has_only_drops) in cuts {
            let entries = Bytes::copy_from_slice(&self.open[range]);
            self.segments.push_back(Segment { entries, end, has_only_drops });
        }
        self.open.drain(..last_cut);
        Ok(())
    }

    pub fn has_unsent(&self) -> bool {
        (self.ingested_segments < self.segments.len() || !self.open.is_empty())
            && !self.is_overtaken()
    }

    /// Whether the present attachment's log reaches beyond `appended`.
    fn is_overtaken(&self) -> bool {
        self.overtaken.is_some_and(|(generation, _)| generation == self.generation)
    }

    fn check_not_overtaken(&self) -> Result<(), Error> {
        self.overtaken.map_or(Ok(()), |(_, mark)| Err(second_writer(mark)))
    }

    /// What to send after a mark of this history. Short appends that a resend may not join are
    /// pipelined, so that they still take one round trip. One that is executed too early is refused.
    pub fn appends_after(&mut self, previous: Mark) -> Option<Appends> {
        let bytes_of = |append: &Operation| match append {
            Operation::Append { entries, .. } => entries.len(),
            _ => 0,
        };
        let (first, mut end) = self.append_after(previous)?;
        let (mut bytes, mut pipelined) = (bytes_of(&first), Vec::new());
        while bytes < SHORT_APPEND_BYTES
            && self.acknowledged.back() > Some(&end.lsn)
            && let Some((next, reached)) = self.append_after(end)
        {
            bytes += bytes_of(&next);
            if bytes <= SHORT_APPEND_BYTES {
                pipelined.push(next);
                end = reached;
            }
        }
        Some(Appends { first, pipelined, end })
    }

    /// The append that continues a mark of this history, and the mark that it leads to.
    ///
    /// The retry of a refused append takes in no newer log. The server may be saving that append before
    /// it ingests it, as it does for a drop, and would begin anew for a different one.
    pub fn append_after(&mut self, previous: Mark) -> Option<(Operation, Mark)> {
        self.seal();
        let sent = self.segments_through(previous).ok()?;
        let start = if sent == 0 { self.foreign_end().unwrap_or(previous) } else { previous };
        let retried = self.unanswered_end.filter(|&end| end > previous.lsn);
        let next_acknowledged = count_leading(&self.acknowledged, |&end| end <= start.lsn);
        let first_remembered = self.acknowledged.len().saturating_sub(REMEMBERED_APPENDS);
        let remembered = self.acknowledged.get(next_acknowledged.max(first_remembered)).copied();
        let last = retried.into_iter().chain(remembered).min();
        let is_of_drops = self.segments.get(sent)?.has_only_drops;
        let dating = self.segments.range(sent..).find_map(|segment| is_dated(&segment.entries));
        let is_due = move |segment: &&Segment| {
            last.is_none_or(|end| segment.end.lsn <= end)
                && (segment.has_only_drops || !is_of_drops)
                && is_dated(&segment.entries).is_none_or(|it| Some(it) == dating)
        };
        let unsent = self.segments.range(sent..).take_while(is_due).map(|segment| &segment.entries);
        let first = unsent.clone().next()?;
        let mut size = 0;
        let fitting = unsent.take_while(move |entries| {
            size += entries.len();
            size <= APPEND_BYTES
        });
        let mut count = fitting.clone().count().max(1);
        let reached = self.segments[sent + count - 1].end.lsn;
        let within = count_leading(&self.acknowledged, |&end| end <= reached);
        if (1..self.acknowledged.len()).contains(&within)
            && let end = self.acknowledged[within - 1]
            && end > previous.lsn
        {
            count = self.segments.partition_point(|segment| segment.end.lsn <= end) - sent;
        }
        let entries = match count {
            1 => first.clone(),
            _ => {
                fitting.take(count).map(|entries| &entries[..]).collect::<Vec<_>>().concat().into()
            }
        };
        let end = self.segments[sent + count - 1].end;
        self.unanswered_end = Some(end.lsn);
        let (end_digest, flush) = (end.digest, self.flush_with(previous.lsn, end.lsn));
        Some((Operation::Append { previous: start, end_digest, part: None, flush, entries }, end))
    }

    /// The append that completes what a flush must cover begins that flush, if the user has asked
    /// for that. It waits for it only if it is a commit, and no log is queued behind it.
    fn flush_with(&self, after: Lsn, end: Lsn) -> Flush {
        let is_completed = |&lsn: &Lsn| after < lsn && lsn <= end;
        if self.flushing_entry <= after
            || ![self.flush_due, self.flush_wanted].iter().any(is_completed)
        {
            Flush::Later
        } else if end == self.committed && end == self.appended.lsn {
            Flush::Await
        } else {
            Flush::Begin
        }
    }

    /// Segments are held for a long time, so each gets an allocation of exactly its size.
    fn seal(&mut self) {
        if self.open.is_empty() {
            return;
        }
        let is_exact = self.open.len() == self.open.capacity();
        let entries = if is_exact || self.open.capacity() > KEPT_BUFFER_BYTES {
            std::mem::take(&mut self.open).into_boxed_slice().into()
        } else {
            Bytes::copy_from_slice(&self.open)
        };
        self.open.clear();
        self.segments.push_back(Segment {
            entries,
            end: self.appended,
            has_only_drops: self.open_has_only_drops,
        });
    }

    /// Asks that everything appended so far be made durable.
    pub fn want_flush(&mut self) {
        self.flush_wanted = self.appended.lsn;
        self.advance_flush();
    }

    /// The same, begun by the last entry's append if that has not been sent.
    pub fn want_flushing_append(&mut self) {
        self.flushing_entry = self.appended.lsn;
        self.want_flush();
    }

    /// The same, and that append is answered once it is durable.
    pub fn want_commit(&mut self) {
        self.committed = self.appended.lsn;
        self.want_flushing_append();
    }

    pub fn is_flushing(&self) -> bool {
        self.flush_due > self.durable.lsn
    }

    fn advance_flush(&mut self) {
        if !self.is_flushing() {
            self.flush_due = self.flush_wanted;
        }
    }

    pub fn next_action(&self) -> NextAction {
        if self.is_overtaken() {
            NextAction::Confirm
        } else if self.ingested_segments == 0 {
            NextAction::Rest
        } else if self.is_flushing() && self.flush_due <= self.ingested().lsn {
            NextAction::Flush
        } else {
            NextAction::Watch
        }
    }

    /// What an entry at `lsn` that is sent in parts continues. If an earlier call has turned out to have
    /// appended that entry, this is still the mark before it.
    pub fn start_of_parts(&self, lsn: Lsn) -> Result<Mark, Error> {
        self.check_not_overtaken()?;
        match self.in_parts {
            Some([start, end]) if end == self.appended && end.lsn == lsn => Ok(start),
            _ => check_follows(lsn, self.appended).map(|()| self.appended),
        }
    }

    /// From now on, believes a server whose log has gone on to `end` by an entry in parts.
    pub fn expect_parts(&mut self, end: Mark) {
        if self.appended.lsn < end.lsn {
            self.in_parts = Some([self.appended, end]);
        }
    }

    /// Learns from a server's marks, which may be older than some already seen.
    ///
    /// Fails if the server holds a history other than this one. Whatever part of this one it has
    /// saved is still noted.
    pub fn observe(&mut self, marks: Marks) -> Result<(), Error> {
        if marks.generation < self.generation {
            return Ok(());
        }
        self.unanswered_end = None;
        if self.in_parts == Some([self.appended, marks.ingested]) {
            if marks.durable == marks.ingested {
                let in_parts = self.in_parts;
                *self =
                    ResendBuffer { in_parts, ..ResendBuffer::new(marks.generation, marks.durable) };
            }
            return Ok(());
        }
        let is_new = marks.generation > self.generation;
        let mut marks = marks;
        if marks.ingested.lsn > self.appended.lsn && self.open.is_empty() {
            self.overtaken = Some((marks.generation, marks.ingested));
            marks = self.own_part_of(marks);
        }
        if marks.durable.lsn >= self.durable.lsn {
            let saved = self.segments_through(marks.durable);
            // The log of one attachment only grows, so a rival has built on all that it has acknowledged.
            let is_continued = !is_new && marks.durable.lsn > self.ingested().lsn;
            let continued = if is_continued { self.ingested_segments } else { 0 };
            self.note_saved(*saved.as_ref().unwrap_or(&continued));
            saved?;
        } else if is_new {
            return Err(Error::corrupt(format!(
                "generation {} has saved only {}, though {} was reported durable",
                marks.generation, marks.durable, self.durable,
            )));
        }
        // Within one attachment the marks only rise. A new one starts again from what was saved.
        if is_new {
            // The new attachment cannot know how long the log that was lost has waited to be saved.
            if self.ingested_segments > 0 {
                self.want_flush();
            }
            (self.generation, self.ingested_segments) = (marks.generation, 0);
        }
        if marks.ingested.lsn >= self.ingested().lsn {
            self.ingested_segments = self.segments_through(marks.ingested)?;
            let end = self.ingested().lsn;
            if end > self.acknowledged.back().copied().unwrap_or(self.durable.lsn) {
                self.acknowledged.push_back(end);
            }
        }
        if self.durable == self.appended {
            self.check_not_overtaken()?;
        }
        let is_missing = self.ingested_segments == 0 && !self.is_overtaken();
        if is_missing && let Some(end) = self.foreign_end() {
            if marks.ingested.lsn > self.foreign_resent {
                (self.foreign_resent, self.answers_without_foreign_log) = (marks.ingested.lsn, 0);
            }
            self.answers_without_foreign_log += 1;
            if self.answers_without_foreign_log > MAX_ANSWERS_WITHOUT_FOREIGN_LOG {
                return Err(Error::conflict(format!(
                    "it continued another writer's log at {end}, which was lost before it was saved"
                )));
            }
        }
        Ok(())
    }

    /// Lets go of the first `count` segments, which are durable.
    fn note_saved(&mut self, count: usize) {
        for Segment { entries, end, .. } in self.segments.drain(..count) {
            self.held_bytes -= entries.len();
            self.durable = end;
        }
        self.ingested_segments = self.ingested_segments.saturating_sub(count);
        self.acknowledged
            .drain(..self.acknowledged.partition_point(|&end| end <= self.durable.lsn));
        self.advance_flush();
    }

    /// Whether a log with these `marks` has none of the entries that this writer holds.
    pub fn is_absent_from(&self, marks: Marks) -> bool {
        let first = self.segments.iter().find(|segment| !segment.entries.is_empty());
        let start = self.foreign_end().unwrap_or(self.durable);
        first.is_none_or(|first| lacks_append(marks, start, first.end))
    }

    /// What marks that reach beyond `appended` prove of this history.
    fn own_part_of(&self, marks: Marks) -> Marks {
        // The log of one attachment only grows, so it still has whatever it has acknowledged.
        let known =
            if marks.generation == self.generation { self.ingested() } else { self.durable };
        let durable = if marks.durable.lsn > self.appended.lsn { known } else { marks.durable };
        Marks { ingested: durable, durable, ..marks }
    }

    /// Lets go of the log above `durable`, which then counts as neither held nor ingested.
    pub fn abandon(&mut self) {
        *self = ResendBuffer {
            appended: self.appended,
            ..ResendBuffer::new(self.generation, self.durable)
        };
    }

    /// How many segments lead up to a mark.
    fn segments_through(&self, mark: Mark) -> Result<usize, Error> {
        if mark == self.durable {
            return Ok(0);
        }
        match count_leading(&self.segments, |segment| segment.end.lsn <= mark.lsn) {
            0 if self.foreign_end().is_some() => Ok(0),
            count @ 1.. if self.segments[count - 1].end == mark => Ok(count),
            _ => Err(second_writer(mark)),
        }
    }
}

/// [`VecDeque::partition_point`] for a point that is nearly always at the newest append or the one
/// before it. Each step of a search through thousands of older ones would miss the processor's cache.
fn count_leading<T>(sorted: &VecDeque<T>, is_leading: impl Fn(&T) -> bool) -> usize {
    match sorted.iter().rev().take(2).position(&is_leading) {
        Some(trailing) => sorted.len() - trailing,
        None => sorted.partition_point(is_leading),
    }
}

/// Whether a log with these `marks` lacks every append that begins with the entries from `start` to `end`.
/// A mark is the end of an append, so none lies within one.
pub(super) fn lacks_append(marks: Marks, start: Mark, end: Mark) -> bool {
    let is_short = |mark: Mark| mark.lsn <= end.lsn && mark != end;
    is_short(marks.ingested) || is_short(marks.durable) && marks.durable.lsn > start.lsn
}

/// The error for a server whose log reaches a `mark` that this writer cannot account for.
pub(super) fn second_writer(mark: Mark) -> Error {
    Error::conflict(format!(
        "the server's log reaches {mark}, which this writer did not write: \
         the tenant has a second writer"
    ))
}

/// Whether the first of `entries` has a time. A server refuses an append in which only some have one.
fn is_dated(entries: &[u8]) -> Option<bool> {
    EntryHeader::decode(&mut Cursor::new(entries)).ok().map(|header| header.unix_ms.is_some())
}

/// Appends the entry's encoding to `out`, and returns the mark that it leads to from `previous`.
fn encode(entry: &impl LogEntry, previous: Mark, out: &mut Vec<u8>) -> Result<Mark, Error> {
    let (lsn, start) = (entry.lsn(), out.len());
    check_follows(lsn, previous)?;
    entry.encode(out)?;
    if out.len() - start > MAX_APPEND_BYTES {
        return Err(Error::invalid(format!("entry {lsn} is larger than 64 MiB; send it in parts")));
    }
    Ok(Mark { lsn, digest: previous.digest.then(&out[start..]) })
}

fn check_follows(lsn: Lsn, previous: Mark) -> Result<(), Error> {
    if lsn <= previous.lsn {
        return Err(Error::invalid(format!("entry {lsn} does not follow {}", previous.lsn)));
    }
    Ok(())
}

#[cfg(test)]
mod tests;
