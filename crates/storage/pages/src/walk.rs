//! Shows a page's versions in order. Reads, flushes and image jobs all get their bytes this way.

use tidewell_layer::Version;
use tidewell_resources::prefetch_memory;
use tidewell_types::{Lsn, PageNo, Record};

use crate::entry::Entry;
use crate::span::{Base, Damaged, Origin, Span};

/// One step of a walk ends with the span that takes it past this many bytes.
const BYTES_PER_STEP: usize = 16 << 10;

/// Where a walk goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cursor {
    /// At the last base, so that the versions build the page.
    Base,
    /// The same for a page that will become durable, which must not rest on a reader's computation.
    ProvenBase,
    /// At the WAL above this LSN, which includes the pages that have been materialized there.
    After(Lsn),
    /// At the span with this rank among those that start at this LSN. One entry of the WAL can fill
    /// many spans. A rank holds only until its LSN has been flushed.
    Within(Lsn, usize),
}

/// How a step of a walk has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Walk {
    /// It has shown the last version.
    Done,
    /// The next step goes on from here.
    More(Cursor),
    /// The page must be read from the layers as of this LSN, or a later one that they have. A walk
    /// [after](Cursor::After) that LSN then gives the rest.
    Lacks(Lsn),
}

/// The walk of a page that has no entry, in a table with this `floor`.
pub fn walk_absent(floor: Lsn, from: Cursor, through: Lsn) -> Walk {
    let unchanged_above = floor.min(through);
    match from {
        Cursor::After(lsn) if lsn >= unchanged_above => Walk::Done,
        _ => Walk::Lacks(unchanged_above),
    }
}

impl Span {
    /// Whether its base will do for a walk that began at `from`.
    #[inline]
    pub fn will_do_for(&self, from: Cursor) -> bool {
        from == Cursor::Base || !self.is_computed
    }

    /// Its base, if that is in memory and will do.
    #[inline]
    fn base_for(&self, from: Cursor) -> Option<&Base> {
        self.base.as_ref().filter(|_| self.will_do_for(from))
    }
}

impl Entry {
    /// The span at which a walk from a base begins, if the entry reaches back that far.
    pub fn first_span(&self, from: Cursor, through: Lsn) -> Option<&Span> {
        let last = self.index_at(through)?;
        Some(self.span(match from {
            Cursor::ProvenBase => self.proven_base_beneath(last),
            _ => self.base_beneath(last),
        }))
    }

    /// What such a walk would [lack](Walk::Lacks) first. This touches neither bases nor tails.
    pub fn lacks(&self, from: Cursor, through: Lsn) -> Option<Lsn> {
        let Some(span) = self.first_span(from, through) else { return Some(through) };
        span.base_for(from).is_none().then_some(span.start)
    }

    /// One step of [`PageTable::walk_log`](crate::PageTable::walk_log).
    #[inline]
    pub fn walk(
        &self,
        page: PageNo,
        from: Cursor,
        through: Lsn,
        mut visit: impl FnMut(Version, bool),
    ) -> Result<Walk, Damaged> {
        if matches!(from, Cursor::After(lsn) if lsn >= through.min(self.changed_at)) {
            return Ok(Walk::Done);
        }
        let Some(last) = self.index_at(through) else { return Ok(Walk::Lacks(through)) };
        let (first, after) = match from {
            Cursor::Base => (Some(self.base_beneath(last)), None),
            Cursor::ProvenBase => (Some(self.proven_base_beneath(last)), None),
            Cursor::After(lsn) => (self.index_at(lsn), Some(lsn)),
            // A rank counts from the first span of its LSN, which only an earlier one proves to be there.
            Cursor::Within(lsn, rank) => {
                let earlier = self.count_starts(|start| start < lsn);
                ((earlier > 0).then_some(earlier + rank), None)
            }
        };
        let Some(first) = first else { return Ok(Walk::Lacks(self.span(0).start)) };
        // A read has prefetched only the newest span.
        if from == Cursor::Base && first + 1 < self.len() {
            self.span(first).base.as_ref().inspect(|base| prefetch_memory(&base.0[..]));
        }
        let (mut shown_bytes, mut reached) = (0, Lsn(0));
        for index in first..=last {
            let span = self.span(index);
            // The first span may have nothing new.
            if shown_bytes > BYTES_PER_STEP && index > first + 1 {
                return Ok(Walk::More(self.cursor_at(index, reached)));
            }
            span.tail.as_deref().inspect(|&tail| prefetch_memory(tail));
            // A checksum reads four parts of a base at once, which the processor would not follow.
            if let Some(next) = (index < last).then(|| self.span(index + 1))
                && let (Origin::Logged | Origin::Materialized, Some(base)) =
                    (next.origin, &next.base)
            {
                prefetch_memory(&base.0[..]);
            }
            let is_new = |lsn| after.is_none_or(|after| lsn > after);
            let is_base_wanted = match span.origin {
                _ if index == first && matches!(from, Cursor::Base | Cursor::ProvenBase) => true,
                Origin::Logged => is_new(span.start),
                Origin::Materialized => is_new(span.start) && span.base_for(from).is_some(),
                Origin::Cached | Origin::Continued => false,
            };
            if is_base_wanted {
                let Some(base) = span.base_for(from) else { return Ok(Walk::Lacks(span.start)) };
                let (lsn, record) = (span.start, Record::PackedBase(base.packed()?));
                visit(Version { page, lsn, record }, span.origin == Origin::Materialized);
                shown_bytes += base.memory_bytes();
            }
            reached = span.start.max(after.unwrap_or_default());
            for (lsn, record) in span.records()?.take_while(|&(lsn, _)| lsn <= through) {
                if is_new(lsn) {
                    visit(Version { page, lsn, record: Record::Plain(record) }, false);
                    reached = lsn;
                }
            }
            shown_bytes += span.tail_bytes();
        }
        Ok(Walk::Done)
    }

    /// The cursor that leads to span `index`, when all earlier versions have `reached` an LSN.
    fn cursor_at(&self, index: usize, reached: Lsn) -> Cursor {
        match self.span(index).start {
            start if start > reached => Cursor::After(reached),
            start => Cursor::Within(start, index - self.count_starts(|other| other < start)),
        }
    }
}
